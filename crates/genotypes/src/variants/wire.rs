//! The serialised form of a variant list, which is hashed and is sent between machines.

use std::io::{BufWriter, Read, Write};
use std::path::Path;

use cofit_core::Digest;
use cofit_core::decode::decode_first;
use cofit_core::format::{self, FormatError};
use serde::{Deserialize, Serialize};

use super::{NameTable, VariantList, chromosome_key};
use crate::InputError;

/// The version of the format in which a list is stored.
const FORMAT: u8 = 1;
/// The largest factor by which a list may grow when it is decompressed, which defends against
/// decompression bombs. Real lists have a factor of about 5.
const MAX_COMPRESSION_RATIO: usize = 256;
/// The decompressed size that is allowed whatever the compression ratio.
const MIN_DECODE_LIMIT_BYTES: usize = 16 << 20;
/// The largest decompressed size. It allows about 80 bytes for each of 50 million variants, where
/// real lists need 20 to 30.
const MAX_DECODE_LIMIT_BYTES: usize = 4 << 30;

/// The byte that follows a reference-aligned list. Other lists have none, and so keep the digests
/// that release 0.1.0 gave them.
const REFERENCE_ALIGNED: u8 = 1;

#[derive(Serialize, Deserialize)]
struct WireList<'a> {
    /// Each chromosome's name, and the gaps between its positions.
    chromosomes: Vec<(&'a str, Vec<u32>)>,
    names: &'a str,
}

impl VariantList {
    /// Returns the digest that identifies the list. It is computed once, from the uncompressed
    /// bytes.
    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| {
            let hasher = blake3::Hasher::new_derive_key("cofit variant list");
            let mut hasher = self.write_uncompressed(BufWriter::with_capacity(1 << 16, hasher));
            hasher.flush().expect("hashing cannot fail");
            Digest(hasher.get_ref().finalize().into())
        })
    }

    /// Serialises the list and compresses it with zstd.
    pub fn to_bytes(&self) -> Vec<u8> {
        let uncompressed = self.write_uncompressed(Vec::new());
        let mut bytes =
            zstd::bulk::compress(&uncompressed, 3).expect("compressing in memory cannot fail");
        if uncompressed.len() > decode_limit(&bytes) {
            // A list that compresses unusually well is padded with a skippable zstd frame, so that
            // the reader does not take it for a decompression bomb.
            let padding = uncompressed.len() / MAX_COMPRESSION_RATIO + 1;
            bytes.extend([0x184D_2A50, padding as u32].into_iter().flat_map(u32::to_le_bytes));
            bytes.resize(bytes.len() + padding, 0);
        }
        [&format::header(FORMAT)[..], &bytes].concat()
    }

    /// Parses the output of [`to_bytes`](Self::to_bytes). The bytes need not be trusted.
    ///
    /// # Errors
    ///
    /// Fails if the bytes are malformed or decompress to an implausible size.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InputError> {
        let (version, bytes) = format::split(bytes);
        if version > FORMAT {
            let newer = FormatError::Newer("it", version).to_string();
            return Err(InputError::new(Path::new("the variant list"), newer));
        }
        Self::parse(bytes).ok_or_else(|| {
            InputError::new(Path::new("the variant list"), "is damaged; make the freeze again")
        })
    }

    /// Writes the list to `out`, which must not fail.
    fn write_uncompressed<W: Write>(&self, out: W) -> W {
        let chromosomes = self.chromosomes.iter().map(|(name, range)| {
            let positions = &self.positions[range.start as usize..range.end as usize];
            let before = std::iter::once(&0).chain(positions);
            (name.as_str(), positions.iter().zip(before).map(|(at, before)| at - before).collect())
        });
        let wire = WireList { chromosomes: chromosomes.collect(), names: &self.names.text };
        let mut out = postcard::to_io(&wire, out).expect("our own types serialise");
        if self.is_reference_aligned {
            out.write_all(&[REFERENCE_ALIGNED]).expect("writing to memory cannot fail");
        }
        out
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let mut uncompressed = Vec::new();
        let decoder = zstd::Decoder::with_buffer(bytes).ok()?;
        decoder.take(decode_limit(bytes) as u64).read_to_end(&mut uncompressed).ok()?;
        let limit_bytes = 2 * uncompressed.len() + MIN_DECODE_LIMIT_BYTES;
        let decoded = decode_first::<WireList>(&uncompressed, limit_bytes).ok()?;
        let (wire, is_reference_aligned) = (decoded.value, decoded.rest == [REFERENCE_ALIGNED]);
        let mut list = Self { is_reference_aligned, ..Self::default() };
        for (name, gaps) in wire.chromosomes {
            let last = list.chromosomes.last().map(|(name, _)| chromosome_key(name));
            // A second run of one chromosome must go on from the position at which the first ended.
            let (before, after) = (list.positions.last(), gaps.first());
            if (last, before) > (Some(chromosome_key(name)), after)
                || gaps.is_empty()
                || name.contains(char::is_control)
            {
                return None;
            }
            let (start, mut position) = (list.len(), 0u32);
            for gap in gaps {
                position = position.checked_add(gap)?;
                list.positions.push(position);
            }
            list.chromosomes.push((name.into(), start..u32::try_from(list.positions.len()).ok()?));
        }
        let mut ends = Vec::with_capacity(list.positions.len());
        for line in wire.names.split_inclusive('\n') {
            if !line.ends_with('\n') || line.bytes().filter(|&byte| byte == b'\t').count() != 2 {
                return None;
            }
            ends.push(ends.last().unwrap_or(&0) + line.len());
        }
        // The names are nearly all of the bytes, so they stay where they are.
        let end = uncompressed.len() - decoded.rest.len();
        let start = end - wire.names.len();
        uncompressed.truncate(end);
        uncompressed.drain(..start);
        list.names = NameTable { text: String::from_utf8(uncompressed).ok()?, ends };
        (list.names.ends.len() == list.positions.len()).then_some(list)
    }
}

fn decode_limit(compressed: &[u8]) -> usize {
    (compressed.len() * MAX_COMPRESSION_RATIO).clamp(MIN_DECODE_LIMIT_BYTES, MAX_DECODE_LIMIT_BYTES)
}
