//! Generates keystreams with AES-128 in counter mode, under a separate key for each secret, purpose
//! and header.

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use cofit_core::Digest;
use zeroize::Zeroize;

use crate::Masked;
use crate::limbs::{self, Sign};
use crate::masked::{VectorParts, WordKind};
use crate::packing;
use crate::secret::Secret;

/// The number of limbs in a tile. All keystreams are applied to one tile before the next, so that a
/// vector passes through the CPU cache only once.
pub(crate) const TILE_LIMBS: usize = 512;
/// Keystreams are generated in multiples of this many limbs. The widest AES implementation takes 64
/// blocks at once, and is far slower on fewer.
const AES_BATCH_LIMBS: usize = 128;
/// The first counter for the masks of the tag and check word, which no vector's words can reach.
const TRAILER_BLOCK: u64 = 1 << 63;

/// What a keystream is used for. The number is an input to the key's derivation.
#[derive(Clone, Copy)]
pub(crate) enum KeystreamPurpose {
    PairMask = 0,
    GroupMask = 1,
    Coefficients = 2,
}

/// The cipher for one secret, purpose and header.
pub(crate) struct Keystream(Aes128Enc);

impl Keystream {
    pub(crate) fn new(secret: &Secret, purpose: KeystreamPurpose, header: Digest) -> Self {
        let mut input = [purpose as u8; 33];
        input[1..].copy_from_slice(&header.0);
        let mut key = blake3::keyed_hash(secret.expose(), &input);
        let cipher = Aes128Enc::new_from_slice(&key.as_bytes()[..16]).expect("16 bytes are a key");
        key.zeroize();
        Self(cipher)
    }
}

/// One tile of counter blocks, which all keystreams of a header share, and a buffer for their
/// output.
#[repr(align(64))]
pub(crate) struct KeystreamTile {
    counters: [u64; TILE_LIMBS],
    output: [u64; TILE_LIMBS],
    limbs: usize,
}

impl KeystreamTile {
    pub(crate) fn new(header: Digest) -> Self {
        // The nonce keeps a search for any one of very many keys as hard as a search for one.
        let nonce = u64::from_le_bytes(header.0.as_chunks().0[0]);
        Self { counters: [nonce; TILE_LIMBS], output: [0; TILE_LIMBS], limbs: 0 }
    }

    /// Moves to tile number `tile`, of which only the first `limbs` limbs are needed.
    pub(crate) fn seek(&mut self, tile: usize, limbs: usize) {
        self.count_from((tile * TILE_LIMBS / 2) as u64, limbs.next_multiple_of(AES_BATCH_LIMBS));
    }

    fn count_from(&mut self, first_block: u64, limbs: usize) {
        self.limbs = limbs;
        let blocks = self.counters[..limbs].chunks_exact_mut(2);
        blocks.zip(first_block..).for_each(|(block, counter)| block[0] = counter);
    }

    /// Returns the part of `stream` that belongs to the current tile.
    pub(crate) fn read(&mut self, stream: &Keystream) -> &[u64] {
        let counters = Block::slice_as_chunks(bytemuck::cast_slice(&self.counters[..self.limbs])).0;
        let output = bytemuck::cast_slice_mut(&mut self.output[..self.limbs]);
        let output = Block::slice_as_chunks_mut(output).0;
        stream.0.encrypt_blocks_b2b(counters, output).expect("the lengths are equal");
        &self.output[..self.limbs]
    }
}

impl Drop for KeystreamTile {
    fn drop(&mut self) {
        self.output.zeroize();
    }
}

/// Adds or subtracts each stream over the vector's words, tag and check word.
pub(crate) fn apply(vector: &mut Masked, header: Digest, streams: &[(Sign, Keystream)]) {
    let kind = vector.shape().kind;
    let VectorParts { body, tag, check } = vector.parts();
    let mut tile = KeystreamTile::new(header);
    if let WordKind::Residues(layout) = &kind {
        apply_to_fields(body, &layout.top_bits(), &mut tile, streams);
    } else {
        for (number, words) in body.chunks_mut(TILE_LIMBS).enumerate() {
            tile.seek(number, words.len());
            for (sign, stream) in streams {
                limbs::add_words(words, *sign, tile.read(stream), kind.width());
            }
        }
    }
    tile.count_from(TRAILER_BLOCK, kind.trailer().next_multiple_of(2));
    for (sign, stream) in streams {
        let (for_tag, for_check) = tile.read(stream).split_at(tag.len());
        limbs::add(tag, *sign, for_tag);
        limbs::add(std::slice::from_mut(check), *sign, for_check);
    }
}

/// Adds or subtracts each stream over packed fields, each modulo its own width.
fn apply_to_fields(
    body: &mut [u64],
    top_bits: &[u64],
    tile: &mut KeystreamTile,
    streams: &[(Sign, Keystream)],
) {
    let mut carries = vec![false; streams.len()];
    let tiles = body.chunks_mut(TILE_LIMBS).zip(top_bits.chunks(TILE_LIMBS));
    for (number, (limbs, top_bits)) in tiles.enumerate() {
        tile.seek(number, limbs.len());
        // Subtracting from a field is adding to its complement.
        for wanted in [Sign::Plus, Sign::Minus] {
            for ((_, stream), carry) in
                streams.iter().zip(&mut carries).filter(|(s, _)| s.0 == wanted)
            {
                *carry = packing::add(limbs, tile.read(stream), top_bits, *carry);
            }
            limbs.iter_mut().for_each(|limb| *limb = !*limb);
        }
    }
}
