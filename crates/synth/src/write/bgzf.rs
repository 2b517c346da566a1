//! BGZF: gzip members of under 64 KiB, each of which says its own length.

use flate2::{Compression, GzBuilder};
use std::io::{self, Write};

const BLOCK_BYTES: usize = 0xff00;
/// Where a member's length, less one, goes: at the end of its header's extra field.
const LENGTH_AT: usize = 16;

/// The empty member that ends a file.
pub const END: [u8; 28] = [
    0x1f, 0x8b, 8, 4, 0, 0, 0, 0, 0, 0xff, 6, 0, b'B', b'C', 2, 0, 27, 0, 3, 0, 0, 0, 0, 0, 0, 0,
    0, 0,
];

pub fn compress(plain: Vec<u8>) -> io::Result<Vec<u8>> {
    let mut out = vec![];
    for block in plain.chunks(BLOCK_BYTES) {
        let header = GzBuilder::new().extra([b'B', b'C', 2, 0, 0, 0]);
        let mut encoder = header.write(vec![], Compression::new(2));
        encoder.write_all(block)?;
        let mut member = encoder.finish()?;
        let length = u16::try_from(member.len() - 1).map_err(io::Error::other)?;
        member[LENGTH_AT..LENGTH_AT + 2].copy_from_slice(&length.to_le_bytes());
        out.extend(member);
    }
    Ok(out)
}
