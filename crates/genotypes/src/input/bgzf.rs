//! BGZF: gzip members of at most 64 KiB that state their size, so that a reader can start at any.

use std::io::{self, BufWriter, Read, Write};
use std::path::Path;

use flate2::{Compression, GzBuilder, bufread::GzDecoder};
use rayon::prelude::*;

use super::{Input, Packing, Stream};
use crate::InputError;
use crate::error::Problem;

pub(super) const HEADER_BYTES: u64 = 18;
const MAX_BLOCK_BYTES: usize = 1 << 16;
/// What goes into a block. It leaves room for text that grows when it is compressed.
const PIECE_BYTES: usize = 48 << 10;
/// The empty block that ends every whole file.
pub const END: &[u8; 28] =
    b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";

/// The size of the block that starts with `header`, if it is one.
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

/// Whole blocks, at one of gzip's levels. A file is any number of these, and then [`END`].
pub fn compress(bytes: &[u8], level: u32) -> io::Result<Vec<u8>> {
    let mut blocks = Vec::new();
    for piece in bytes.chunks(PIECE_BYTES) {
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

impl Input {
    /// A BGZF copy of a file that can only be read from its start. The copy takes room in
    /// `scratch`, but has no name there, so not even a crash leaves it behind.
    pub fn copy_as_bgzf(&self, packing: Packing, scratch: &Path) -> Result<Input, InputError> {
        let no_room = |error: io::Error| {
            let problem = format!("cannot be unpacked in {} ({error})", scratch.display());
            InputError::new(&self.path, problem + "; make room there, or compress it with bgzip")
        };
        let damaged = |error: io::Error| Problem::from(error).in_file(&self.path);
        std::fs::create_dir_all(scratch).map_err(no_room)?;
        let mut copy = BufWriter::new(tempfile::tempfile_in(scratch).map_err(no_room)?);
        let mut stream = Stream::sequential(self, packing);
        let mut batch = Vec::new();
        loop {
            batch.clear();
            (&mut stream)
                .take(128 * PIECE_BYTES as u64)
                .read_to_end(&mut batch)
                .map_err(damaged)?;
            if batch.is_empty() {
                break;
            }
            let blocks = batch.par_chunks(PIECE_BYTES).map(|piece| compress(piece, 1));
            for block in blocks.collect::<Vec<_>>() {
                block.and_then(|block| copy.write_all(&block)).map_err(no_room)?;
            }
        }
        let file = copy.into_inner().map_err(|error| no_room(error.into_error()))?;
        Input::of_file(&self.path, file).map_err(no_room)
    }
}
