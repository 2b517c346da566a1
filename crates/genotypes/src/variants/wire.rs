//! The list as it is hashed, and as it travels between machines.

use std::io::Read;
use std::path::Path;

use cofit_core::Digest;
use cofit_core::decode::decode_within;
use serde::{Deserialize, Serialize};

use super::{Names, VariantList, chromosome_key};
use crate::InputError;

/// Real lists shrink about fivefold. The limit keeps a peer's few bytes from filling our memory.
const MAX_EXPANSION: usize = 256;
const MIN_LIMIT_BYTES: usize = 16 << 20;
/// Some 80 bytes for each of 50 million variants, where real lists take 20 to 30.
const MAX_LIMIT_BYTES: usize = 4 << 30;

#[derive(Serialize, Deserialize)]
struct Wire<'a> {
    /// Each chromosome's name, and the gaps between its positions.
    chromosomes: Vec<(&'a str, Vec<u32>)>,
    names: &'a str,
}

impl VariantList {
    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| Digest::of_bytes("cofit variant list", &self.plain_bytes()))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let plain = self.plain_bytes();
        let mut bytes = zstd::bulk::compress(&plain, 3).expect("compressing in memory cannot fail");
        if plain.len() > limit(&bytes) {
            // A skippable zstd frame makes room for a list that compresses unusually well.
            let padding = plain.len() / MAX_EXPANSION + 1;
            bytes.extend([0x184D_2A50, padding as u32].into_iter().flat_map(u32::to_le_bytes));
            bytes.resize(bytes.len() + padding, 0);
        }
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InputError> {
        Self::parse(bytes).ok_or_else(|| {
            InputError::new(Path::new("the variant list"), "is damaged; make the freeze again")
        })
    }

    fn plain_bytes(&self) -> Vec<u8> {
        let chromosomes = self.chromosomes.iter().map(|(name, range)| {
            let positions = &self.positions[range.start as usize..range.end as usize];
            let before = std::iter::once(&0).chain(positions);
            (name.as_str(), positions.iter().zip(before).map(|(at, before)| at - before).collect())
        });
        let wire = Wire { chromosomes: chromosomes.collect(), names: &self.names.text };
        postcard::to_stdvec(&wire).expect("our own types serialise")
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let mut plain = Vec::new();
        let decoder = zstd::Decoder::with_buffer(bytes).ok()?;
        decoder.take(limit(bytes) as u64).read_to_end(&mut plain).ok()?;
        let wire: Wire = decode_within(&plain, 2 * plain.len() + MIN_LIMIT_BYTES)?;
        let mut list = Self::default();
        for (name, gaps) in wire.chromosomes {
            let last = list.chromosomes.last().map(|(name, _)| chromosome_key(name));
            if last >= Some(chromosome_key(name)) || name.contains(char::is_control) {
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
        list.names = Names { text: wire.names.into(), ends };
        (list.names.ends.len() == list.positions.len()).then_some(list)
    }
}

fn limit(compressed: &[u8]) -> usize {
    (compressed.len() * MAX_EXPANSION).clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES)
}
