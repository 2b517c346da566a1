//! A model's manifest, which lists its chunks by digest, and the custodian's signature on it.

use std::io::Read;

use cofit_core::Digest;
use cofit_core::decode::decode_within;
use cofit_masking::{Identity, PublicKey, Signature};
use serde::{Deserialize, Serialize};

use super::{Block, blended_cm};

/// The maximum size of a chunk, both before and after decompression.
pub(super) const MAX_CHUNK_BYTES: u32 = 128 << 20;
/// The maximum memory that a chunk's decoded blocks may take.
const MAX_DECODED_CHUNK_BYTES: usize = 1 << 30;

/// A model's table of contents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The number of people in the reference panel.
    pub people: u32,
    /// The minimum number of people in any published count.
    pub min_pool: u32,
    /// The chunks, by chromosome and then by position. Variants are numbered in this order too.
    pub chunks: Vec<ChunkEntry>,
}

impl Manifest {
    /// Returns the digest that identifies the whole model. It does not depend on who signs it.
    pub fn digest(&self) -> Digest {
        Digest::of("cofit panel model 1", self)
    }

    /// Returns the number of haplotypes in the reference panel.
    pub fn haplotypes(&self) -> u32 {
        self.people.saturating_mul(2)
    }

    /// Returns the number of variants in the model.
    pub fn variants(&self) -> u64 {
        self.chunks.iter().map(|chunk| u64::from(chunk.variants)).sum()
    }
}

/// The manifest's description of a chunk, which holds consecutive blocks of one chromosome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkEntry {
    /// The digest of the chunk's compressed bytes.
    pub digest: Digest,
    /// The chunk's compressed size.
    pub bytes: u32,
    /// The chromosome's name, as the panel spells it.
    pub chromosome: String,
    /// The base-pair positions of the first and the last variant.
    pub positions: [u32; 2],
    /// The genetic positions of the centres of the first and the last block.
    pub cm: [f64; 2],
    /// The number of variants in the chunk.
    pub variants: u32,
    /// The total number of states in the chunk's blocks.
    pub states: u32,
}

impl ChunkEntry {
    /// Serialises and compresses blocks, and returns the chunk's entry and its bytes.
    ///
    /// # Panics
    ///
    /// Panics if `blocks` is empty, or if its first or last block has no variants.
    pub fn pack(chromosome: &str, blocks: &[Block]) -> (Self, Vec<u8>) {
        let plain = postcard::to_stdvec(blocks).expect("our own types serialise");
        let bytes = zstd::bulk::compress(&plain, 6).expect("compressing into memory cannot fail");
        (Self::describe(chromosome, blocks, &bytes).expect("blocks have variants"), bytes)
    }

    fn describe(chromosome: &str, blocks: &[Block], bytes: &[u8]) -> Option<Self> {
        let (first, last) = (blocks.first()?, blocks.last()?);
        Some(Self {
            digest: chunk_digest(bytes),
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

    /// Returns whether `bytes` are the chunk that this entry describes.
    pub fn matches_digest(&self, bytes: &[u8]) -> bool {
        chunk_digest(bytes) == self.digest
    }

    /// Decodes a chunk. Returns `None` if it is malformed, or differs from this entry's
    /// description.
    pub(super) fn decode(&self, bytes: &[u8]) -> Option<Vec<Block>> {
        let mut plain = Vec::new();
        zstd::Decoder::new(bytes)
            .ok()?
            .take(MAX_CHUNK_BYTES.into())
            .read_to_end(&mut plain)
            .ok()?;
        let blocks: Vec<Block> = decode_within(&plain, MAX_DECODED_CHUNK_BYTES)?;
        let sorted = blocks
            .iter()
            .flat_map(|block| &block.variants)
            .is_sorted_by_key(|variant| variant.locus.position);
        (sorted && Self::describe(&self.chromosome, &blocks, bytes)? == *self).then_some(blocks)
    }

    /// Returns the [`blended_cm`] of the chunk's start if `end` is 0, or of its end if `end` is 1.
    pub(crate) fn blended_cm(&self, end: usize) -> f64 {
        blended_cm(self.cm[end], self.positions[end])
    }
}

fn chunk_digest(bytes: &[u8]) -> Digest {
    Digest::of_bytes("cofit panel chunk", bytes)
}

/// A manifest with its custodian's signature, which covers every chunk through its digest.
#[derive(Clone, Serialize, Deserialize)]
pub struct Release {
    /// The signed manifest.
    pub manifest: Manifest,
    /// The signer's public key.
    pub custodian: PublicKey,
    /// The signature on the manifest's digest.
    pub signature: Signature,
}

impl Release {
    /// Signs a manifest with the custodian's key.
    pub fn sign(manifest: Manifest, custodian: &Identity) -> Self {
        Self {
            signature: custodian.sign(&manifest.digest()),
            custodian: custodian.public(),
            manifest,
        }
    }

    /// Verifies the signature against the release's own key, and checks the manifest's sizes.
    ///
    /// # Errors
    ///
    /// Fails if the signature is wrong, or if the model is empty or exceeds the format's limits.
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
