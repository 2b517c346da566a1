//! Decompresses an untrusted gzip file so that every reader would get the same text.
//!
//! A BGZF block says in its header how long it is. htslib goes by that size and gzip ignores it, so a
//! false one can hide rows from either.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use flate2::bufread::{GzDecoder, MultiGzDecoder};

/// The length of a block's header, which ends with the block's size less one.
const HEADER_BYTES: usize = 18;
/// The most text in one block, and the most bytes in a gzip header's extra field.
const MAX_BLOCK_BYTES: u64 = 1 << 16;
/// The bit among a gzip header's flags for an extra field.
const HAS_EXTRA: u8 = 4;

/// Returns the text of a gzip file. One that begins as BGZF must be true BGZF to its end.
pub(super) fn decompress(mut file: impl BufRead + 'static) -> io::Result<Box<dyn BufRead>> {
    let mut start = Vec::new();
    file.by_ref().take(12 + MAX_BLOCK_BYTES).read_to_end(&mut start)?;
    let is_bgzf = match &start[..] {
        [_, _, _, flags, _, _, _, _, _, _, low, high, rest @ ..] if flags & HAS_EXTRA != 0 => {
            // htslib looks at the first four bytes, whatever length the field claims.
            let length = usize::from(u16::from_le_bytes([*low, *high])).max(4);
            rest[..length.min(rest.len())].windows(4).any(|bytes| bytes == b"BC\x02\0")
        }
        _ => false,
    };
    let file = Cursor::new(start).chain(file);
    Ok(match is_bgzf {
        true => Box::new(BufReader::new(Blocks { file, text: Cursor::default() })),
        false => Box::new(BufReader::with_capacity(1 << 20, MultiGzDecoder::new(file))),
    })
}

struct Blocks<R> {
    file: R,
    /// The text of the current block.
    text: Cursor<Vec<u8>>,
}

impl<R: BufRead> Blocks<R> {
    fn next_block(&mut self) -> io::Result<Vec<u8>> {
        let mut header = [0; HEADER_BYTES];
        self.file.read_exact(&mut header)?;
        let [0x1f, 0x8b, 8, HAS_EXTRA, .., 6, 0, b'B', b'C', 2, 0, low, high] = header else {
            return Err(io::Error::other("it begins as BGZF, but a block has another header"));
        };
        let false_size = || io::Error::other("a BGZF block has a false size");
        let size = u64::from(u16::from_le_bytes([low, high])) + 1;
        let rest = size.checked_sub(HEADER_BYTES as u64).ok_or_else(false_size)?;
        let (mut body, mut text) = (self.file.by_ref().take(rest), Vec::new());
        GzDecoder::new(header.chain(&mut body)).take(MAX_BLOCK_BYTES + 1).read_to_end(&mut text)?;
        if body.limit() > 0 || text.len() as u64 > MAX_BLOCK_BYTES {
            return Err(false_size());
        }
        Ok(text)
    }
}

impl<R: BufRead> Read for Blocks<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.text.fill_buf()?.is_empty() && !self.file.fill_buf()?.is_empty() {
            self.text = Cursor::new(self.next_block()?);
        }
        self.text.read(buffer)
    }
}
