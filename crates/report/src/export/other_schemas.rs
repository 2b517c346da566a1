//! Checks the second schemas that Arrow and pandas add to a Parquet file's metadata.
//!
//! Readers prefer these to Parquet's own schema, so they must give the same names and types.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use parquet::basic::Type;
use serde_json::Value;

use super::parquet::PROVENANCE_KEY;

/// The name and the stored type of each column.
type ParquetColumns<'a> = [(&'a str, Type)];

/// Returns whether an entry of the metadata is a known kind of schema that describes `columns`.
pub(super) fn agrees(key: &str, text: &str, columns: &ParquetColumns) -> bool {
    match key {
        "ARROW:schema" => arrow_agrees(text, columns) == Some(true),
        "pandas" => pandas_agrees(text.as_bytes(), columns) == Some(true),
        _ => false,
    }
}

fn pandas_agrees(json: &[u8], columns: &ParquetColumns) -> Option<bool> {
    let schema: Value = serde_json::from_slice(json).ok()?;
    let is_same = |(given, &(name, stored)): (&Value, &(&str, Type))| {
        let types: &[&str] = match stored {
            Type::BYTE_ARRAY => {
                &["object", "str", "string", "string[pyarrow]", "large_string[pyarrow]"]
            }
            Type::INT64 => &["int64", "Int64", "int64[pyarrow]", "float64", "object"],
            _ => &["float64", "Float64", "double[pyarrow]", "object"],
        };
        let is_plain = |kind| ["unicode", "object", "int64", "float64", "empty"].contains(&kind);
        given["name"] == name
            && given["field_name"] == name
            && given["numpy_type"].as_str().is_some_and(|given| types.contains(&given))
            && given["pandas_type"].as_str().is_some_and(is_plain)
    };
    let (given, index) = (schema["columns"].as_array()?, schema["index_columns"].as_array()?);
    let only_numbers_rows = |index: &Value| index["kind"] == "range" && index["name"].is_null();
    Some(
        given.len() == columns.len()
            && given.iter().zip(columns).all(is_same)
            && index.iter().all(only_numbers_rows),
    )
}

/// Reads a `Message` that holds a `Schema`. The numbers of the fields and the types are those in
/// Arrow's `Message.fbs` and `Schema.fbs`.
fn arrow_agrees(base64: &str, columns: &ParquetColumns) -> Option<bool> {
    let bytes = STANDARD.decode(base64).ok()?;
    // A marker and the length come before the message.
    let bytes = bytes.strip_prefix(&[0xff; 4])?.get(4..)?;
    let message = Offset { bytes, at: 0 }.follow()?;
    let schema = message.field(2)?.follow()?;
    let is_same = |field: &Offset, (name, stored): (&str, Type)| {
        let (kind, details) = (field.byte(2), field.field(3)?.follow()?);
        let is_same_type = match stored {
            // These are Utf8, LargeUtf8 and Utf8View.
            Type::BYTE_ARRAY => [5, 20, 24].contains(&kind),
            // This is a signed Int of 64 bits.
            Type::INT64 => (kind, details.byte(0), details.byte(1)) == (2, 64, 1),
            // This is a FloatingPoint of double precision.
            _ => (kind, details.byte(0)) == (3, 2),
        };
        // A field's own metadata can name an extension type.
        Some(is_same_type && field.text(0)? == name.as_bytes() && field.tables(6)?.is_empty())
    };
    let is_harmless = |pair: &Offset| match pair.text(0)? {
        b"pandas" => pandas_agrees(pair.text(1)?, columns),
        key => Some(key == PROVENANCE_KEY.as_bytes()),
    };
    let fields = schema.tables(1)?;
    Some(
        (message.byte(1), schema.byte(0), fields.len()) == (1, 0, columns.len())
            && fields.iter().zip(columns).all(|(field, &c)| is_same(field, c) == Some(true))
            && schema.tables(2)?.iter().all(|pair| is_harmless(pair) == Some(true)),
    )
}

/// A position in an untrusted FlatBuffer. Its methods return `None` for anything out of bounds.
#[derive(Clone, Copy)]
struct Offset<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> Offset<'a> {
    fn read<const N: usize>(self) -> Option<[u8; N]> {
        self.bytes.get(self.at..)?.first_chunk().copied()
    }

    fn plus(self, bytes: isize) -> Option<Self> {
        Some(Self { at: self.at.checked_add_signed(bytes)?, ..self })
    }

    fn number(self) -> Option<isize> {
        self.read().map(|bytes| u32::from_le_bytes(bytes) as isize)
    }

    /// Returns the position that the reference here points to.
    fn follow(self) -> Option<Self> {
        self.plus(self.number()?)
    }

    /// Returns the position of a field of the table here, if it has that field.
    fn field(self, number: isize) -> Option<Self> {
        let vtable = self.plus(-(i32::from_le_bytes(self.read()?) as isize))?;
        let entry = |at| Some(u16::from_le_bytes(vtable.plus(at)?.read()?) as isize);
        let (size, at) = (entry(0)?, 4 + 2 * number);
        self.plus(entry(at).filter(|&offset| at < size && offset > 0)?)
    }

    /// Returns the lowest byte of a scalar field, which is 0 by default.
    fn byte(self, number: isize) -> u8 {
        self.field(number).and_then(Self::read).map_or(0, |[byte]| byte)
    }

    fn text(self, number: isize) -> Option<&'a [u8]> {
        let text = self.field(number)?.follow()?;
        self.bytes.get(text.at + 4..)?.get(..text.number()? as usize)
    }

    /// Returns the tables in a vector field, which is empty by default.
    fn tables(self, number: isize) -> Option<Vec<Self>> {
        let Some(vector) = self.field(number) else { return Some(Vec::new()) };
        let vector = vector.follow()?;
        (1..=vector.number()?).map(|place| vector.plus(4 * place)?.follow()).collect()
    }
}
