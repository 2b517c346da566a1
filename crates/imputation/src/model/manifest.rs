use std::io::Read;

use cofit_core::Digest;
use cofit_core::decode::decode_within;
use cofit_masking::{Identity, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use super::{Block, place};

/// The most that a chunk may take, packed or unpacked.
pub(super) const MAX_CHUNK_BYTES: u32 = 128 << 20;
/// What a chunk may take once decoded.
const MAX_BLOCKS_BYTES: usize = 1 << 30;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub people: u32,
    /// The fewest people behind any published count.
    pub min_pool: u32,
    /// Chromosome by chromosome, in order of position. Variants are numbered in this order too.
    pub chunks: Vec<ChunkEntry>,
}

impl Manifest {
    /// Names the whole model, whoever signs it.
    pub fn digest(&self) -> Digest {
        Digest::of("cofit panel model 1", self)
    }

    pub fn haplotypes(&self) -> u32 {
        self.people.saturating_mul(2)
    }

    pub fn variants(&self) -> u64 {
        self.chunks.iter().map(|chunk| u64::from(chunk.variants)).sum()
    }
}

/// Some consecutive blocks of one chromosome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkEntry {
    pub digest: Digest,
    pub bytes: u32,
    pub chromosome: String,
    /// Of the first variant and the last.
    pub positions: [u32; 2],
    /// Of the first block's centre and the last's.
    pub cm: [f64; 2],
    pub variants: u32,
    pub states: u32,
}

impl ChunkEntry {
    /// `blocks` must not be empty, and nor must any of them.
    pub fn pack(chromosome: &str, blocks: &[Block]) -> (Self, Vec<u8>) {
        let plain = postcard::to_stdvec(blocks).expect("our own types serialise");
        let bytes = zstd::bulk::compress(&plain, 6).expect("compressing into memory cannot fail");
        (Self::describe(chromosome, blocks, &bytes).expect("blocks have variants"), bytes)
    }

    fn describe(chromosome: &str, blocks: &[Block], bytes: &[u8]) -> Option<Self> {
        let (first, last) = (blocks.first()?, blocks.last()?);
        Some(Self {
            digest: address(bytes),
            bytes: bytes.len() as u32,
            chromosome: chromosome.into(),
            positions: [
                first.variants.first()?.locus.position,
                last.variants.last()?.locus.position,
            ],
            cm: [first.centre_cm, last.centre_cm],
            variants: blocks.iter().map(|block| block.variants.len() as u32).sum(),
            states: blocks.iter().map(|block| block.states.len() as u32).sum(),
        })
    }

    pub fn matches_digest(&self, bytes: &[u8]) -> bool {
        address(bytes) == self.digest
    }

    pub(super) fn unpack(&self, bytes: &[u8]) -> Option<Vec<Block>> {
        let mut plain = Vec::new();
        zstd::Decoder::new(bytes)
            .ok()?
            .take(MAX_CHUNK_BYTES.into())
            .read_to_end(&mut plain)
            .ok()?;
        let blocks: Vec<Block> = decode_within(&plain, MAX_BLOCKS_BYTES)?;
        let sorted = blocks
            .iter()
            .flat_map(|block| &block.variants)
            .is_sorted_by_key(|variant| variant.locus.position);
        (sorted && Self::describe(&self.chromosome, &blocks, bytes)? == *self).then_some(blocks)
    }

    /// Of the start (0) or the end (1).
    pub(crate) fn place(&self, end: usize) -> f64 {
        place(self.cm[end], self.positions[end])
    }
}

fn address(bytes: &[u8]) -> Digest {
    Digest::of_bytes("cofit panel chunk", bytes)
}

/// A manifest with its custodian's signature, which covers every chunk through its digest.
#[derive(Clone, Serialize, Deserialize)]
pub struct Release {
    pub manifest: Manifest,
    pub custodian: PublicKey,
    pub signature: Signature,
}

impl Release {
    pub fn sign(manifest: Manifest, custodian: &Identity) -> Self {
        Self {
            signature: custodian.sign(&manifest.digest()),
            custodian: custodian.public(),
            manifest,
        }
    }

    pub fn check(&self) -> Result<(), &'static str> {
        let Manifest { people, chunks, .. } = &self.manifest;
        if !self.custodian.verify(&self.manifest.digest(), &self.signature) {
            return Err("the custodian's signature does not match the model");
        }
        let oversized = chunks.iter().any(|chunk| chunk.bytes > MAX_CHUNK_BYTES);
        if *people == 0
            || chunks.is_empty()
            || oversized
            || self.manifest.variants() > u32::MAX.into()
        {
            return Err("the model is empty or impossibly large");
        }
        Ok(())
    }
}
