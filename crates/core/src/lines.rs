//! Reads lines with a limit on their length.
//!
//! A few megabytes of a compressed file can hold one line of many gigabytes.

use std::io::{self, BufRead, Read};

/// Iterates like [`BufRead::lines`], but yields an error for a line of more than `max_bytes`.
pub fn lines_within(
    mut text: impl BufRead,
    max_bytes: u64,
) -> impl Iterator<Item = io::Result<String>> {
    std::iter::from_fn(move || {
        let mut limited = text.by_ref().take(max_bytes + 1);
        let line = limited.by_ref().lines().next()?;
        let too_long = || {
            io::Error::other(format!("a line has over {max_bytes} bytes; is it the right file?"))
        };
        Some(if limited.limit() == 0 { Err(too_long()) } else { line })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_without_end_is_an_error() {
        let mut lines = lines_within(io::BufReader::new(b"one\r\n\n".chain(io::repeat(b'x'))), 9);
        assert_eq!([(); 2].map(|()| lines.next().unwrap().unwrap()), ["one", ""]);
        assert!(lines.next().unwrap().is_err());
    }
}
