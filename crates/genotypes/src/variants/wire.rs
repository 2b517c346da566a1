//! The serialised form of a variant list, which is hashed and is sent between machines.

use std::io::{self, BufWriter, Read, Write};
use std::ops::Range;
use std::path::Path;

use cofit_core::Digest;
use cofit_core::decode::decode_first;
use cofit_core::format::{self, FormatError};
use serde::Deserialize;

use super::identities::overlapping;
use super::{GeneTable, NameTable, VariantList, chromosome_key};
use crate::InputError;

/// The version of the format in which a list with genes is stored. Any other list keeps the first.
const FORMAT: u8 = 2;
/// The largest factor by which a list may grow when it is decompressed, which defends against
/// decompression bombs. Real lists have a factor of about 5.
const MAX_COMPRESSION_RATIO: usize = 256;
/// The decompressed size that is allowed whatever the compression ratio.
const MIN_DECODE_LIMIT_BYTES: usize = 16 << 20;
/// The largest decompressed size. It allows about 80 bytes for each of 50 million variants, where
/// real lists need 20 to 30.
pub(super) const MAX_DECODE_LIMIT_BYTES: usize = 4 << 30;

/// The byte that follows a reference-aligned list. Other lists have none, and so keep the digests
/// that release 0.1.0 gave them.
const REFERENCE_ALIGNED: u8 = 1;
/// The byte that comes next if the list has genes, and is followed by their table.
const HAS_GENES: u8 = 2;

#[derive(Deserialize)]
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
            let mut hasher = blake3::Hasher::new_derive_key("cofit variant list");
            self.write_uncompressed(&[self.all()], &mut hasher).expect("hashing cannot fail");
            Digest(hasher.finalize().into())
        })
    }

    /// Serialises the list and compresses it with zstd.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.encode_runs(&[self.all()])
    }

    fn all(&self) -> Range<u32> {
        0..self.len()
    }

    /// Returns the genes, if `runs` are the whole list. A part has other indices.
    fn genes_within(&self, runs: &[Range<u32>]) -> Option<&GeneTable> {
        self.genes().filter(|_| runs.iter().map(Range::len).sum::<usize>() == self.len() as usize)
    }

    /// Returns the [bytes](Self::to_bytes) of the list that has only these ascending runs of variants.
    pub(super) fn encode_runs(&self, runs: &[Range<u32>]) -> Vec<u8> {
        let header = format::header(if self.genes_within(runs).is_some() { FORMAT } else { 1 });
        let compress = || {
            let length = self.write_uncompressed(runs, io::sink())?;
            // The room is reserved so that the bytes never move. What is not used takes no memory.
            let mut bytes = Vec::with_capacity(header.len() + length / 2);
            bytes.extend(header);
            let mut encoder = zstd::Encoder::new(bytes, 3)?;
            encoder.set_pledged_src_size(Some(length as u64))?;
            self.write_uncompressed(runs, &mut encoder)?;
            io::Result::Ok((length, encoder.finish()?))
        };
        let (length, mut bytes) = compress().expect("compressing in memory cannot fail");
        if length > decode_limit(&bytes[header.len()..]) {
            // A list that compresses unusually well is padded with a skippable zstd frame, so that
            // the reader does not take it for a decompression bomb.
            let padding = length / MAX_COMPRESSION_RATIO + 1;
            bytes.extend([0x184D_2A50, padding as u32].into_iter().flat_map(u32::to_le_bytes));
            bytes.resize(bytes.len() + padding, 0);
        }
        bytes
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

    /// Writes the [`WireList`] of these runs of variants piece by piece, and returns its length.
    fn write_uncompressed(&self, runs: &[Range<u32>], out: impl Write) -> io::Result<usize> {
        let mut chromosomes: Vec<(&str, Vec<Range<u32>>)> = Vec::new();
        for (name, all) in &self.chromosomes {
            for run in overlapping(runs, all) {
                let shared = run.start.max(all.start)..run.end.min(all.end);
                match chromosomes.last_mut() {
                    Some((last, parts)) if last == name => parts.push(shared),
                    _ => chromosomes.push((name, vec![shared])),
                }
            }
        }
        let mut out = WireWriter { out: BufWriter::with_capacity(1 << 16, out), length: 0 };
        out.number(chromosomes.len())?;
        for (name, parts) in chromosomes {
            out.number(name.len())?;
            out.bytes(name.as_bytes())?;
            out.number(parts.iter().map(Range::len).sum())?;
            let mut before = 0;
            for position in parts.into_iter().flatten().map(|index| self.position(index)) {
                out.number((position - std::mem::replace(&mut before, position)) as usize)?;
            }
        }
        let names = runs.iter().map(|run| self.names.text_of(run));
        out.number(names.clone().map(str::len).sum())?;
        names.into_iter().try_for_each(|text| out.bytes(text.as_bytes()))?;
        if self.is_reference_aligned {
            out.bytes(&[REFERENCE_ALIGNED])?;
        }
        if let Some(genes) = self.genes_within(runs) {
            out.bytes(&postcard::to_stdvec(&(HAS_GENES, genes)).map_err(io::Error::other)?)?;
        }
        // A flush would make a compressor end its block early.
        out.out.into_inner().map_err(io::IntoInnerError::into_error)?;
        Ok(out.length)
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let stated = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten().unwrap_or(0);
        let mut uncompressed = Vec::new();
        uncompressed.try_reserve_exact(decode_limit(bytes).min(stated as usize)).ok();
        let decoder = zstd::Decoder::with_buffer(bytes).ok()?;
        decoder.take(decode_limit(bytes) as u64).read_to_end(&mut uncompressed).ok()?;
        let limit_bytes = 2 * uncompressed.len() + MIN_DECODE_LIMIT_BYTES;
        let decoded = decode_first::<WireList>(&uncompressed, limit_bytes).ok()?;
        let (wire, is_reference_aligned) =
            (decoded.value, decoded.rest.starts_with(&[REFERENCE_ALIGNED]));
        let genes = match &decoded.rest[usize::from(is_reference_aligned)..] {
            [HAS_GENES, table @ ..] => {
                Some(decode_first::<GeneTable>(table, limit_bytes).ok()?.value)
            }
            _ => None,
        };
        let mut list = Self { is_reference_aligned, ..Self::default() };
        list.positions.reserve_exact(wire.chromosomes.iter().map(|(_, gaps)| gaps.len()).sum());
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
        // The names are nearly all of the bytes, so they stay where they are.
        let end = uncompressed.len() - decoded.rest.len();
        let start = end - wire.names.len();
        uncompressed.truncate(end);
        uncompressed.drain(..start);
        list.names = NameTable::from_text(String::from_utf8(uncompressed).ok()?)?;
        let is_sound =
            list.names.lines == list.positions.len() && genes.iter().all(|it| it.fits(&list));
        is_sound.then(|| Self { genes: genes.map(Into::into), ..list })
    }
}

/// Writes the parts of a postcard value, and counts their bytes.
struct WireWriter<W: Write> {
    out: BufWriter<W>,
    length: usize,
}

impl<W: Write> WireWriter<W> {
    fn bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.length += bytes.len();
        self.out.write_all(bytes)
    }

    /// Writes an unsigned integer or a length.
    fn number(&mut self, number: usize) -> io::Result<()> {
        self.bytes(postcard::to_slice(&number, &mut [0; 10]).map_err(io::Error::other)?)
    }
}

fn decode_limit(compressed: &[u8]) -> usize {
    (compressed.len() * MAX_COMPRESSION_RATIO).clamp(MIN_DECODE_LIMIT_BYTES, MAX_DECODE_LIMIT_BYTES)
}
