//! Decodes a peer's bytes within a limit on the memory that they may come to take.
//!
//! A limit on the bytes alone is none: an empty string is one byte on the wire and 24 in memory,
//! and a row can be two. So each element of a sequence or a map is counted at its size in
//! memory before it is decoded, and each string at its length. A vector that grows by doubling may
//! reserve as much again, and a `Box` counts only as its pointer.

use std::cell::Cell;
use std::fmt;

use serde::de::{
    self, Deserialize, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// What the allocator takes for itself from each block.
const BLOCK_OVERHEAD_BYTES: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub enum Undecodable {
    Malformed(postcard::Error),
    OverLimit,
}

pub struct Decoded<'a, T> {
    pub value: T,
    pub memory_bytes: usize,
    /// What follows the value.
    pub rest: &'a [u8],
}

pub fn decode_first<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    limit_bytes: usize,
) -> Result<Decoded<'a, T>, Undecodable> {
    let mut postcard = postcard::Deserializer::from_bytes(bytes);
    let meter = Meter(Cell::new(Some(limit_bytes)));
    let value = T::deserialize(meter.on(&mut postcard));
    let memory_bytes = limit_bytes - meter.0.get().ok_or(Undecodable::OverLimit)?;
    let value = value.map_err(Undecodable::Malformed)?;
    Ok(Decoded { value, memory_bytes, rest: postcard.finalize().map_err(Undecodable::Malformed)? })
}

/// For callers to whom all failures are alike.
pub fn decode_within<'a, T: Deserialize<'a>>(bytes: &'a [u8], limit_bytes: usize) -> Option<T> {
    decode_first(bytes, limit_bytes).ok().map(|decoded| decoded.value)
}

/// The bytes left, or `None` once they have run out.
struct Meter(Cell<Option<usize>>);

impl Meter {
    fn on<T>(&self, inner: T) -> Metered<'_, T> {
        Metered { inner, meter: self, has_elements: false }
    }

    fn spend<E: de::Error>(&self, bytes: usize) -> Result<(), E> {
        self.0.set(self.0.get().and_then(|left| left.checked_sub(bytes)));
        self.0.get().map(drop).ok_or_else(|| E::custom("over the limit"))
    }
}

/// Stands in for each of serde's parties in turn, and passes the meter down.
struct Metered<'m, T> {
    inner: T,
    meter: &'m Meter,
    /// A sequence's elements take memory of their own. A struct's fields are counted with it.
    has_elements: bool,
}

/// For numbers, which take no memory of their own, and for all that has parts.
macro_rules! pass_down {
    (plain: $($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method(visitor)
        }
    )*};
    (has_elements $has:literal: $($method:ident($($name:ident: $kind:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $kind,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method($($name,)* Metered { has_elements: $has, ..self.meter.on(visitor) })
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Metered<'_, D> {
    type Error = D::Error;

    pass_down!(plain: deserialize_bool deserialize_char deserialize_f32 deserialize_f64
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128
        deserialize_unit deserialize_identifier deserialize_any deserialize_ignored_any);
    pass_down!(has_elements true: deserialize_seq() deserialize_map());
    pass_down!(has_elements false: deserialize_str() deserialize_string() deserialize_bytes()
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
            self.meter.spend(bytes.len() + BLOCK_OVERHEAD_BYTES)?;
            self.inner.$method(bytes)
        }
    )*};
}

/// Numbers go straight to the inner visitor.
impl<'de, V: Visitor<'de>> Visitor<'de> for Metered<'_, V> {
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
        self.inner.visit_some(self.meter.on(from))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<V::Value, D::Error> {
        self.inner.visit_newtype_struct(self.meter.on(from))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, from: A) -> Result<V::Value, A::Error> {
        self.meter.spend(if self.has_elements { BLOCK_OVERHEAD_BYTES } else { 0 })?;
        self.inner.visit_seq(Metered { has_elements: self.has_elements, ..self.meter.on(from) })
    }

    fn visit_map<A: MapAccess<'de>>(self, from: A) -> Result<V::Value, A::Error> {
        self.inner.visit_map(Metered { has_elements: true, ..self.meter.on(from) })
    }

    fn visit_enum<A: EnumAccess<'de>>(self, from: A) -> Result<V::Value, A::Error> {
        self.inner.visit_enum(self.meter.on(from))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Metered<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<S::Value, D::Error> {
        if self.has_elements {
            self.meter.spend(size_of::<S::Value>().max(1))?;
        }
        self.inner.deserialize(self.meter.on(from))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.inner
            .next_element_seed(Metered { has_elements: self.has_elements, ..self.meter.on(seed) })
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_key_seed(Metered { has_elements: true, ..self.meter.on(seed) })
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.next_value_seed(Metered { has_elements: true, ..self.meter.on(seed) })
    }
}

impl<'de, 'm, A: EnumAccess<'de>> EnumAccess<'de> for Metered<'m, A> {
    type Error = A::Error;
    type Variant = Metered<'m, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        let (tag, variant) = self.inner.variant_seed(seed)?;
        Ok((tag, self.meter.on(variant)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(self.meter.on(seed))
    }

    pass_down!(has_elements false: tuple_variant(length: usize) struct_variant(fields: Names));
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
            Some(Undecodable::OverLimit)
        );
    }

    #[test]
    fn elements_without_bytes_do_not_go_on_for_ever() {
        let endless = postcard::to_stdvec(&u64::MAX).unwrap();
        assert_eq!(decode_first::<Vec<()>>(&endless, 1000).err(), Some(Undecodable::OverLimit));
    }
}
