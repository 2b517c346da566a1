//! Parses BCF's typed values.

use crate::error::ParseError;
use crate::input::ByteCursor;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum BcfType {
    /// An integer of this many bytes.
    Integer(usize),
    Float,
    Text,
    Empty,
}

/// One element of a sample's vector. All vectors are padded to the length of the longest.
pub(super) enum Element<T> {
    Value(T),
    Missing,
    Padding,
}

impl<T: Into<f64>> Element<T> {
    #[inline]
    pub(super) fn widened(self) -> Element<f64> {
        match self {
            Self::Value(value) => Element::Value(value.into()),
            Self::Missing => Element::Missing,
            Self::Padding => Element::Padding,
        }
    }
}

impl BcfType {
    pub(super) fn bytes(self) -> usize {
        match self {
            Self::Integer(bytes) => bytes,
            Self::Float => 4,
            Self::Text => 1,
            Self::Empty => 0,
        }
    }

    fn of(descriptor: u8) -> Result<Self, ParseError> {
        Ok(match descriptor & 15 {
            0 => Self::Empty,
            code @ 1..=3 => Self::Integer(1 << (code - 1)),
            5 => Self::Float,
            7 => Self::Text,
            _ => return Err(ParseError::damaged("a field has an unknown type")),
        })
    }
}

/// Reads the type and the length of the vector that follows.
pub(super) fn descriptor(record: &mut ByteCursor) -> Result<(BcfType, usize), ParseError> {
    let byte = record.u8()?;
    let length = if byte >> 4 == 15 { natural(record)? } else { u32::from(byte >> 4) };
    Ok((BcfType::of(byte)?, length as usize))
}

/// Reads a single integer that must not be negative.
pub(super) fn natural(record: &mut ByteCursor) -> Result<u32, ParseError> {
    let byte = record.u8()?;
    if let (BcfType::Integer(bytes), 1) = (BcfType::of(byte)?, byte >> 4)
        && let Element::Value(value @ 0..) = integer(record.bytes(bytes)?)
    {
        return Ok(value as u32);
    }
    Err(ParseError::damaged("a key or a length is not a number"))
}

pub(super) fn string<'a>(record: &mut ByteCursor<'a>) -> Result<&'a str, ParseError> {
    let (kind, length) = descriptor(record)?;
    let string = crate::formats::text(record.bytes(length * kind.bytes())?)?.trim_end_matches('\0');
    Ok(if string.is_empty() { "." } else { string })
}

/// Parses one of the comma-separated numbers in a string. htslib marks a missing string with byte 7.
pub(super) fn number_in_text(text: &str) -> Result<Element<f64>, ParseError> {
    match text.parse::<f64>() {
        Ok(value) => Ok(if value.is_nan() { Element::Missing } else { Element::Value(value) }),
        Err(_) if matches!(text, "" | "." | "\x07") => Ok(Element::Missing),
        Err(_) => {
            Err(ParseError("a dosage or probability is not a number; fix it, or write `.`".into()))
        }
    }
}

#[inline]
pub(super) fn integer(bytes: &[u8]) -> Element<i32> {
    let (value, lowest) = match *bytes {
        [a] => (i32::from(a as i8), i8::MIN.into()),
        [a, b] => (i16::from_le_bytes([a, b]).into(), i16::MIN.into()),
        [a, b, c, d] => (i32::from_le_bytes([a, b, c, d]), i32::MIN),
        _ => return Element::Padding,
    };
    match value.wrapping_sub(lowest) {
        0 => Element::Missing,
        1 => Element::Padding,
        _ => Element::Value(value),
    }
}

#[inline]
pub(super) fn float(bytes: [u8; 4]) -> Element<f32> {
    const PADDING: u32 = 0x7f80_0002;
    match f32::from_le_bytes(bytes) {
        _ if u32::from_le_bytes(bytes) == PADDING => Element::Padding,
        value if value.is_nan() => Element::Missing,
        value => Element::Value(value),
    }
}
