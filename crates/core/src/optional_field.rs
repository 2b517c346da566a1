//! Leaves a numbered field out of the encoding while it has its default value.
//!
//! Write `#[cbor(n(…), with = "optional_field", has_nil)]` on a field of a `#[cbor(map)]` record. A
//! record from before the field was added then encodes as it did, so its digest stays the same.

use minicbor::encode::{self, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};

/// Encodes the field's value.
///
/// # Errors
///
/// Fails if the writer does.
pub fn encode<C, T: Encode<C>, W: Write>(
    value: &T,
    encoder: &mut Encoder<W>,
    context: &mut C,
) -> Result<(), encode::Error<W::Error>> {
    value.encode(encoder, context)
}

/// Decodes the field's value.
///
/// # Errors
///
/// Fails if the bytes are not such a value.
pub fn decode<'b, C, T: Decode<'b, C>>(
    decoder: &mut Decoder<'b>,
    context: &mut C,
) -> Result<T, minicbor::decode::Error> {
    T::decode(decoder, context)
}

/// Returns the value of a field that was left out.
pub fn nil<T: Default>() -> Option<T> {
    Some(T::default())
}

/// Returns whether the field is left out.
pub fn is_nil<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
