//! Decodes a peer's bytes within a limit on the memory that the decoded value may take.
//!
//! A limit on the encoded size is not enough: an empty string is one byte on the wire and 24 in
//! memory. So each element of a sequence or a map is charged at its size in memory before it is
//! decoded, and each string at its length. The count is an estimate: a vector that grows by
//! doubling may reserve as much again, and a `Box` counts only as its pointer.

use std::cell::Cell;
use std::fmt;

use serde::de::{
    self, Deserialize, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// The allocator's own overhead that is assumed for each allocation.
const BLOCK_OVERHEAD_BYTES: usize = 16;

/// The reason why bytes could not be decoded.
#[derive(Debug, PartialEq, Eq)]
pub enum LimitedDecodeError {
    /// The bytes are not a valid encoding of the type.
    Malformed(postcard::Error),
    /// The decoded value would take more memory than the limit allows.
    OverLimit,
}

/// A decoded value, with its cost in memory and the bytes that were not used.
pub struct Decoded<'a, T> {
    /// The decoded value.
    pub value: T,
    /// The estimated heap memory that the value takes.
    pub memory_bytes: usize,
    /// The bytes that follow the value.
    pub rest: &'a [u8],
}

/// Decodes one postcard value from the start of `bytes`, using at most `limit_bytes` of memory.
///
/// # Errors
///
/// Fails if the bytes are malformed, or as soon as the limit is exceeded.
pub fn decode_first<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    limit_bytes: usize,
) -> Result<Decoded<'a, T>, LimitedDecodeError> {
    let mut postcard = postcard::Deserializer::from_bytes(bytes);
    let remaining = RemainingBytes(Cell::new(Some(limit_bytes)));
    let value = T::deserialize(remaining.wrap(&mut postcard));
    let memory_bytes = limit_bytes - remaining.0.get().ok_or(LimitedDecodeError::OverLimit)?;
    let value = value.map_err(LimitedDecodeError::Malformed)?;
    Ok(Decoded {
        value,
        memory_bytes,
        rest: postcard.finalize().map_err(LimitedDecodeError::Malformed)?,
    })
}

/// Decodes like [`decode_first`], but ignores trailing bytes and returns `None` on any failure.
pub fn decode_within<'a, T: Deserialize<'a>>(bytes: &'a [u8], limit_bytes: usize) -> Option<T> {
    decode_first(bytes, limit_bytes).ok().map(|decoded| decoded.value)
}

/// The bytes that may still be allocated, or `None` once the limit has been exceeded.
struct RemainingBytes(Cell<Option<usize>>);

impl RemainingBytes {
    fn wrap<T>(&self, inner: T) -> Limited<'_, T> {
        Limited { inner, remaining: self, has_elements: false }
    }

    fn charge<E: de::Error>(&self, bytes: usize) -> Result<(), E> {
        self.0.set(self.0.get().and_then(|left| left.checked_sub(bytes)));
        self.0.get().map(drop).ok_or_else(|| E::custom("over the limit"))
    }
}

/// Wraps a serde deserializer, visitor, seed or accessor, and charges its allocations to the limit.
///
/// Each wrapper wraps whatever it hands on, so the limit applies at every depth.
struct Limited<'m, T> {
    inner: T,
    remaining: &'m RemainingBytes,
    /// Whether the parts are a collection's elements, which take memory of their own. A struct's
    /// fields do not, as they are counted with the struct.
    has_elements: bool,
}

/// Forwards methods to the wrapped value. The `plain` form is for scalars, which allocate nothing,
/// and the other form wraps the visitor.
macro_rules! forward {
    (plain: $($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method(visitor)
        }
    )*};
    (has_elements $has:literal: $($method:ident($($name:ident: $kind:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $kind,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method($($name,)* Limited { has_elements: $has, ..self.remaining.wrap(visitor) })
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Limited<'_, D> {
    type Error = D::Error;

    forward!(plain: deserialize_bool deserialize_char deserialize_f32 deserialize_f64
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128
        deserialize_unit deserialize_identifier deserialize_any deserialize_ignored_any);
    forward!(has_elements true: deserialize_seq() deserialize_map());
    forward!(has_elements false: deserialize_str() deserialize_string() deserialize_bytes()
        deserialize_byte_buf() deserialize_option() deserialize_tuple(length: usize)
        deserialize_unit_struct(name: &'static str) deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: Names)
        deserialize_enum(name: &'static str, variants: Names));

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! count_length {
    ($($method:ident: $kind:ty),*) => {$(
        fn $method<E: de::Error>(self, bytes: $kind) -> Result<V::Value, E> {
            self.remaining.charge(bytes.len() + BLOCK_OVERHEAD_BYTES)?;
            self.inner.$method(bytes)
        }
    )*};
}

/// Scalars never arrive here, because the deserializer passes them straight to the inner visitor.
impl<'de, V: Visitor<'de>> Visitor<'de> for Limited<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.inner.expecting(f)
    }

    count_length!(visit_str: &str, visit_borrowed_str: &'de str, visit_string: String,
        visit_bytes: &[u8], visit_borrowed_bytes: &'de [u8], visit_byte_buf: Vec<u8>);

    fn visit_unit<E: de::Error>(self) -> Result<V::Value, E> {
        self.inner.visit_unit()
    }

    fn visit_none<E: de::Error>(self) -> Result<V::Value, E> {
        self.inner.visit_none()
    }

    fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<V::Value, D::Error> {
        self.inner.visit_some(self.remaining.wrap(from))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<V::Value, D::Error> {
        self.inner.visit_newtype_struct(self.remaining.wrap(from))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, from: A) -> Result<V::Value, A::Error> {
        self.remaining.charge(if self.has_elements { BLOCK_OVERHEAD_BYTES } else { 0 })?;
        self.inner
            .visit_seq(Limited { has_elements: self.has_elements, ..self.remaining.wrap(from) })
    }

    fn visit_map<A: MapAccess<'de>>(self, from: A) -> Result<V::Value, A::Error> {
        self.inner.visit_map(Limited { has_elements: true, ..self.remaining.wrap(from) })
    }

    fn visit_enum<A: EnumAccess<'de>>(self, from: A) -> Result<V::Value, A::Error> {
        self.inner.visit_enum(self.remaining.wrap(from))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Limited<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<S::Value, D::Error> {
        if self.has_elements {
            self.remaining.charge(size_of::<S::Value>().max(1))?;
        }
        self.inner.deserialize(self.remaining.wrap(from))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Limited<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_element_seed(Limited {
            has_elements: self.has_elements,
            ..self.remaining.wrap(seed)
        })
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Limited<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_key_seed(Limited { has_elements: true, ..self.remaining.wrap(seed) })
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.next_value_seed(Limited { has_elements: true, ..self.remaining.wrap(seed) })
    }
}

impl<'de, 'm, A: EnumAccess<'de>> EnumAccess<'de> for Limited<'m, A> {
    type Error = A::Error;
    type Variant = Limited<'m, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        let (tag, variant) = self.inner.variant_seed(seed)?;
        Ok((tag, self.remaining.wrap(variant)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Limited<'_, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(self.remaining.wrap(seed))
    }

    forward!(has_elements false: tuple_variant(length: usize) struct_variant(fields: Names));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Serialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    enum Nest {
        Empty,
        Named { names: Option<Vec<String>> },
        Pair(u8, BTreeMap<u64, Nest>),
    }

    #[test]
    fn elements_count_at_their_size_in_memory_however_deep_they_are() {
        let names = Nest::Named { names: Some(vec![String::new(); 1000]) };
        let nest = Nest::Pair(1, [(0, Nest::Empty), (1, names)].into());
        let bytes = [postcard::to_stdvec(&nest).unwrap(), vec![7]].concat();
        assert!(bytes.len() < 1020);

        let Decoded { value, memory_bytes, rest } = decode_first::<Nest>(&bytes, 1 << 20).unwrap();
        assert_eq!((value, rest), (nest, &[7][..]));
        assert!((40_000..40_200).contains(&memory_bytes), "{memory_bytes}");
        assert_eq!(
            decode_first::<Nest>(&bytes, memory_bytes - 1).err(),
            Some(LimitedDecodeError::OverLimit)
        );
    }

    #[test]
    fn zero_sized_elements_count_against_the_limit() {
        let endless = postcard::to_stdvec(&u64::MAX).unwrap();
        assert_eq!(
            decode_first::<Vec<()>>(&endless, 1000).err(),
            Some(LimitedDecodeError::OverLimit)
        );
    }
}
