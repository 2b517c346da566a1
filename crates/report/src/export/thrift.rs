//! Reads Thrift's compact encoding strictly, so that whatever passes has only one reading.
//!
//! Parsers differ on a field of the wrong type, a repeated or unknown field, and an oversized number.
//! The Parquet library goes by a field's number alone, and others go by the type that the file gives it.

use std::io::{self, Read};

/// The type that a value must have.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Bool,
    Byte,
    I16,
    I32,
    I64,
    Binary,
    List(&'static Kind),
    /// A struct or a union, with the number and the type of each field that it may have.
    Struct(&'static [(u8, Kind)]),
}

/// A value that has been read.
#[derive(PartialEq)]
pub(super) enum Node {
    Number(i64),
    Bytes(Vec<u8>),
    List(Vec<Node>),
    Struct(Vec<(u8, Node)>),
}

impl Node {
    /// Returns a field of a struct.
    pub(super) fn field(&self, number: u8) -> Option<&Node> {
        let Self::Struct(fields) = self else { return None };
        fields.iter().find(|field| field.0 == number).map(|field| &field.1)
    }

    /// Returns a field that is a number.
    pub(super) fn number(&self, field: u8) -> Option<i64> {
        if let Some(&Self::Number(number)) = self.field(field) { Some(number) } else { None }
    }

    /// Returns the items of a field that is a list. A missing field has none.
    pub(super) fn items(&self, field: u8) -> &[Node] {
        if let Some(Self::List(items)) = self.field(field) { items } else { &[] }
    }
}

impl Kind {
    /// Returns whether `code` is how the encoding writes this type.
    fn has_code(self, code: u8) -> bool {
        match self {
            Self::Bool => code == 1 || code == 2,
            Self::Byte => code == 3,
            Self::I16 => code == 4,
            Self::I32 => code == 5,
            Self::I64 => code == 6,
            Self::Binary => code == 8,
            Self::List(_) => code == 9,
            Self::Struct(_) => code == 12,
        }
    }

    /// Reads one value of this type.
    pub(super) fn read(self, input: &mut impl Read) -> io::Result<Node> {
        let signed = |n: u64| Node::Number((n >> 1).cast_signed() ^ -(n & 1).cast_signed());
        Ok(match self {
            Self::Bool | Self::Byte => Node::Number(byte(input)?.into()),
            Self::I16 => signed(unsigned(input, 16)?),
            Self::I32 => signed(unsigned(input, 32)?),
            Self::I64 => signed(unsigned(input, 64)?),
            Self::Binary => {
                let (length, mut bytes) = (unsigned(input, 31)?, Vec::new());
                require(input.take(length).read_to_end(&mut bytes)? as u64 == length)?;
                Node::Bytes(bytes)
            }
            Self::List(item) => {
                let head = byte(input)?;
                let count = if head >> 4 == 15 { unsigned(input, 31)? } else { (head >> 4).into() };
                require(count == 0 || item.has_code(head & 15))?;
                Node::List((0..count).map(|_| item.read(input)).collect::<io::Result<_>>()?)
            }
            Self::Struct(known) => Node::Struct(read_fields(known, input)?),
        })
    }
}

/// Reads a struct's fields. Each must give its number as a step up from the last, so none repeats.
fn read_fields(known: &[(u8, Kind)], input: &mut impl Read) -> io::Result<Vec<(u8, Node)>> {
    let (mut fields, mut number) = (Vec::new(), 0);
    loop {
        let (step, code) = match byte(input)? {
            0 => return Ok(fields),
            head => (head >> 4, head & 15),
        };
        number += step;
        let field = known.iter().find(|field| field.0 == number && field.1.has_code(code));
        let value = match field.filter(|_| step > 0).ok_or_else(ambiguous)?.1 {
            Kind::Bool => Node::Number((code == 1).into()),
            kind => kind.read(input)?,
        };
        fields.push((number, value));
    }
}

fn byte(input: &mut impl Read) -> io::Result<u8> {
    let mut byte = [0];
    input.read_exact(&mut byte).map(|()| byte[0])
}

/// Reads a number of at most `bits` bits.
fn unsigned(input: &mut impl Read, bits: u32) -> io::Result<u64> {
    let mut value = 0u128;
    for shift in (0..bits).step_by(7) {
        let byte = byte(input)?;
        value |= u128::from(byte & 127) << shift;
        if byte < 128 {
            return require(value >> bits == 0).map(|()| value as u64);
        }
    }
    Err(ambiguous())
}

/// Fails unless a condition holds, without which readers could differ.
pub(super) fn require(holds: bool) -> io::Result<()> {
    if holds { Ok(()) } else { Err(ambiguous()) }
}

pub(super) fn ambiguous() -> io::Error {
    io::Error::other(
        "its metadata has a field that is unknown or that readers may take differently; export the \
         scan again",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_plain_encoding_of_known_fields_is_read() {
        const KIND: Kind = Kind::Struct(&[(1, Kind::I32), (2, Kind::List(&Kind::I64))]);
        let read = |mut bytes: &[u8]| KIND.read(&mut bytes);
        let plain = read(&[0x15, 3, 0x19, 0x16, 4, 0]).unwrap();
        assert!(plain.number(1) == Some(-2) && plain.items(2) == [Node::Number(2)]);
        for (what, bytes) in [
            ("a field of another type", &[0x18, 0, 0][..]),
            ("items of another type", &[0x29, 0x18, 0, 0]),
            ("a repeated field", &[0x15, 3, 0x05, 2, 4, 0]),
            ("an unknown field", &[0x35, 3, 0]),
            ("an end with a step", &[0x10]),
            ("a number of 33 bits", &[0x15, 0x80, 0x80, 0x80, 0x80, 0x10, 0]),
        ] {
            assert!(read(bytes).is_err(), "{what}");
        }
    }
}
