//! Reads and writes BGZF, the blocked gzip format that `bgzip` writes.
//!
//! Each block is a gzip member of at most 64 KiB that states its own size, so a reader can start at
//! any block. Section 4.1 of the SAM specification defines the format.

use std::io::{self, Read, Write};

use flate2::{Compression, GzBuilder, bufread::GzDecoder};

pub(super) const HEADER_BYTES: u64 = 18;
const MAX_BLOCK_BYTES: usize = 1 << 16;
/// The number of bytes that are compressed into one block. It leaves room for data that grows when
/// it is compressed.
pub(super) const BLOCK_INPUT_BYTES: usize = 48 << 10;
/// The empty block that ends every complete file.
pub const END: &[u8; 28] =
    b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";

/// Returns the size of the block that starts with `header`, if that is a BGZF header.
pub(super) fn block_size(header: &[u8]) -> Option<u64> {
    match *header {
        [0x1f, 0x8b, 8, 4, _, _, _, _, _, _, _, _, b'B', b'C', 2, 0, low, high, ..] => {
            Some(u64::from(u16::from_le_bytes([low, high])) + 1)
        }
        _ => None,
    }
}

pub(super) fn inflate(block: &[u8]) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(MAX_BLOCK_BYTES + 1);
    let mut decoder = GzDecoder::new(block).take(MAX_BLOCK_BYTES as u64 + 1);
    decoder.read_to_end(&mut bytes)?;
    if bytes.len() > MAX_BLOCK_BYTES || !decoder.get_ref().get_ref().is_empty() {
        return Err(io::Error::other("a compressed block has the wrong size"));
    }
    Ok(bytes)
}

/// Compresses `bytes` into whole blocks, at a gzip `level` from 0 to 9.
///
/// A file consists of any number of such outputs, followed by [`END`].
///
/// # Errors
///
/// Fails only if the compressor does, or if a block exceeds 64 KiB, which no input should cause.
pub fn compress(bytes: &[u8], level: u32) -> io::Result<Vec<u8>> {
    let mut blocks = Vec::new();
    for piece in bytes.chunks(BLOCK_INPUT_BYTES) {
        let header = GzBuilder::new().extra(*b"BC\x02\0\0\0");
        let mut encoder = header.write(Vec::new(), Compression::new(level));
        encoder.write_all(piece)?;
        let mut block = encoder.finish()?;
        let size = u16::try_from(block.len() - 1).map_err(io::Error::other)?;
        block[16..18].copy_from_slice(&size.to_le_bytes());
        blocks.append(&mut block);
    }
    Ok(blocks)
}
