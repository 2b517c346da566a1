//! Reads the text files that people edit, in whatever encoding their tools saved them.

use std::io::{self, Read};
use std::path::Path;

use encoding_rs::WINDOWS_1252;
use flate2::read::MultiGzDecoder;

/// The most that gzip may shrink a file. Tables shrink far less, and this bounds the memory that a
/// small file can take.
const MAX_COMPRESSION_RATIO: u64 = 300;

/// Opens a file. Anything but a regular file is an error, because reading a pipe could block for
/// ever.
pub(crate) fn open(path: &Path) -> io::Result<std::fs::File> {
    if !std::fs::metadata(path)?.is_file() {
        return Err(io::Error::other("it is not a regular file"));
    }
    std::fs::File::open(path)
}

/// Returns the bytes of a regular file.
pub(crate) fn read_bytes(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open(path)?.read_to_end(&mut bytes).map(|_| bytes)
}

/// Returns whether a file that starts with `bytes` is compressed with gzip.
pub(crate) fn is_gzipped(bytes: &[u8]) -> bool {
    bytes.starts_with(&[0x1f, 0x8b])
}

/// Returns the text in `bytes`, with line feeds for line ends and without byte-order marks.
///
/// The bytes may be compressed with gzip, and in UTF-8, UTF-16 or Windows-1252.
///
/// # Errors
///
/// Fails if they are cut short in a way that shows, or are not text.
pub fn decode(bytes: Vec<u8>) -> io::Result<String> {
    decode_noting_unicode(bytes).map(|(text, _)| text)
}

/// Returns what [`decode`] does, and whether the bytes were Unicode. Nothing in other bytes says which
/// code page they are in.
pub(crate) fn decode_noting_unicode(mut bytes: Vec<u8>) -> io::Result<(String, bool)> {
    if is_gzipped(&bytes) {
        let limit = (1 << 20) + MAX_COMPRESSION_RATIO * bytes.len() as u64;
        let mut plain = Vec::new();
        if MultiGzDecoder::new(&bytes[..]).take(limit).read_to_end(&mut plain)? as u64 == limit {
            return Err(io::Error::other("it is too large once it is decompressed"));
        }
        bytes = plain;
    }
    let (mut text, is_unicode) = match bytes[..] {
        [0xff, 0xfe, ..] | [1..=0x7f, 0, ..] => (utf16(&bytes, u16::from_le_bytes)?, true),
        [0xfe, 0xff, ..] | [0, 1..=0x7f, ..] => (utf16(&bytes, u16::from_be_bytes)?, true),
        _ => match String::from_utf8(bytes) {
            Ok(text) => (text, true),
            Err(error) => (utf8_or_windows_1252(error.as_bytes()), false),
        },
    };
    if memchr::memchr(0, text.as_bytes()).is_some() {
        return Err(io::Error::other("it is not plain text in one encoding"));
    }
    if !text.is_ascii() {
        text = text.replace('\u{feff}', "");
    }
    if text.contains('\r') {
        text = text.replace("\r\n", "\n").replace('\r', "\n");
    }
    Ok((text, is_unicode))
}

fn utf16(bytes: &[u8], unit: fn([u8; 2]) -> u16) -> io::Result<String> {
    let (pairs, rest) = bytes.as_chunks();
    let text = char::decode_utf16(pairs.iter().copied().map(unit)).collect::<Result<String, _>>();
    // A line that was appended in another encoding would read as other characters, without an error.
    let is_mixed = matches!(bytes, [.., 1..=0xff, b'\n']);
    let whole = text.ok().filter(|_| rest.is_empty() && !is_mixed);
    whole.ok_or_else(|| {
        io::Error::other("it is in UTF-16, but is cut short or partly in another encoding")
    })
}

/// Reads each byte that is not valid UTF-8 as Windows-1252, since one file can mix the two.
fn utf8_or_windows_1252(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        text.push_str(chunk.valid());
        text.push_str(&WINDOWS_1252.decode_without_bom_handling(chunk.invalid()).0);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodings_and_line_ends_read_alike() {
        let wide = |text: &str, bytes: fn(u16) -> [u8; 2]| {
            text.encode_utf16().flat_map(bytes).collect::<Vec<_>>()
        };
        for bytes in [
            "\u{feff}a\r\nü\r\n".into(),
            b"a\r\xfc\r".to_vec(),
            wide("\u{feff}a\r\nü\r\n", u16::to_le_bytes),
            wide("\u{feff}a\nü\n", u16::to_be_bytes),
            wide("a\nü\n", u16::to_le_bytes),
        ] {
            assert_eq!(decode(bytes).unwrap(), "a\nü\n");
        }
        for bytes in
            [&b"\xff\xfea\0b"[..], b"\xff\xfea\0\n\0p17\n", b"PK\x03\x04\0\0", b"\x1f\x8b\x08"]
        {
            assert!(decode(bytes.into()).is_err());
        }
    }
}
