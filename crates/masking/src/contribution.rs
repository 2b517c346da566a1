//! Defines the plaintext of a round: what a site adds, and the total that it gets back.

use std::fmt;

use bytemuck::{cast_slice, pod_collect_to_vec};
use cofit_core::Digest;

use crate::packing::Layout;

/// A site's plaintext vector, or a total that has been checked and unmasked.
///
/// It cannot be serialised and its `Debug` output hides the values, so it cannot leak by accident.
#[derive(Clone, PartialEq)]
pub enum Contribution {
    /// Signed integers. A total outside the range of `i64` fails its tag instead of wrapping.
    Words(Vec<i64>),
    /// Real numbers, which are added exactly to 2^-256 and rounded once. If any site has a value
    /// that is not finite or not below 2^240, the whole total is NaN at every site.
    Reals(Vec<f64>),
    /// Integers that are each added modulo a power of two.
    Residues(Residues),
}

/// One round of a [`NarrowSum`](crate::NarrowSum).
#[derive(Clone, Default, PartialEq)]
pub struct Residues {
    /// The integers. Only the low bits of each are sent, and in a total the others are zero.
    pub values: Vec<u64>,
    /// The number of those bits for each, from 0 to 64.
    pub widths: Vec<u8>,
    /// One more integer, which is added modulo 2^128. It is masked, but the tag does not cover it.
    pub checksum: u128,
}

impl fmt::Debug for Contribution {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Words(words) => write!(f, "Words({} hidden)", words.len()),
            Self::Reals(reals) => write!(f, "Reals({} hidden)", reals.len()),
            Self::Residues(residues) => write!(f, "Residues({} hidden)", residues.values.len()),
        }
    }
}

impl Contribution {
    /// Returns a digest of the shape and the values. It is as secret as they are.
    pub fn digest(&self) -> Digest {
        let mut hasher = blake3::Hasher::new_derive_key("cofit 1 contribution");
        match self {
            Self::Words(words) => hasher.update(&[0]).update(cast_slice(words)),
            Self::Reals(reals) => hasher.update(&[1]).update(cast_slice(reals)),
            Self::Residues(Residues { values, widths, checksum }) => hasher
                .update(&[2])
                .update(&checksum.to_le_bytes())
                .update(cast_slice(values))
                .update(widths),
        };
        Digest(hasher.finalize().into())
    }

    /// Returns the total of this contribution's round from its [saved bytes](crate::MaskingSession::unmask_for_saving),
    /// or `None` if they do not fit its shape.
    pub fn total_from_bytes(&self, bytes: &[u8]) -> Option<Self> {
        let (total, length) = match self {
            Self::Words(words) => (Self::Words(pod_collect_to_vec(bytes)), 8 * words.len()),
            Self::Reals(reals) => (Self::Reals(pod_collect_to_vec(bytes)), 8 * reals.len()),
            Self::Residues(Residues { widths, .. }) => {
                let (layout, (checksum, packed)) = (Layout::of(widths), bytes.split_first_chunk()?);
                let values = layout.unpack(&pod_collect_to_vec(packed), widths);
                let (widths, checksum) = (widths.clone(), u128::from_le_bytes(*checksum));
                (Self::Residues(Residues { values, widths, checksum }), 16 + 8 * layout.limbs())
            }
        };
        (bytes.len() == length).then_some(total)
    }
}
