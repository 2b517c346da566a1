//! Defines the masked vector, which is the only form in which a sum's data leaves a site.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::MaskError;
use crate::fixed_point::REAL_LIMBS;
use crate::limbs::{self, Sign};
use crate::packing::{self, Layout};

/// Whether a vector's words are 64-bit integers, 512-bit fixed-point numbers, or limbs of packed
/// fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum WordKind {
    Words,
    Reals,
    Residues(Layout),
}

impl WordKind {
    /// Returns the number of limbs in a word.
    pub(crate) const fn width(&self) -> usize {
        match self {
            Self::Words | Self::Residues(_) => 1,
            Self::Reals => REAL_LIMBS,
        }
    }

    /// Returns the number of limbs after the words. They hold the tag, which is one limb wider than
    /// a word, and the check word.
    pub(crate) const fn trailer(&self) -> usize {
        self.width() + 2
    }
}

/// The kind and number of a vector's words, on which all sites must agree in a round.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub(crate) struct VectorShape {
    pub(crate) kind: WordKind,
    pub(crate) words: u64,
}

/// One site's upload, or the sum of several. Without the epoch's keys it is indistinguishable from
/// random bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Masked {
    kind: WordKind,
    /// The words, followed by the tag and the check word.
    limbs: Vec<u64>,
}

/// A vector's limbs, split into its words, its tag and its check word.
pub(crate) struct VectorParts<'a> {
    pub(crate) body: &'a mut [u64],
    pub(crate) tag: &'a mut [u64],
    pub(crate) check: &'a mut u64,
}

impl Masked {
    /// Wraps plaintext words and appends an empty trailer. The result must be masked before it
    /// leaves this crate.
    pub(crate) fn unmasked(kind: WordKind, mut limbs: Vec<u64>) -> Self {
        limbs.reserve_exact(kind.trailer());
        limbs.resize(limbs.len() + kind.trailer(), 0);
        Self { kind, limbs }
    }

    /// Adds `other` to this vector. It needs no key, so the coordinator can do it.
    ///
    /// # Errors
    ///
    /// Returns [`MaskError::Shape`] if the vectors differ in length or in their words' sizes.
    pub fn add(&mut self, other: &Self) -> Result<(), MaskError> {
        if self.kind != other.kind || self.limbs.len() != other.limbs.len() {
            return Err(MaskError::Shape);
        }
        let VectorParts { body, tag, check } = self.parts();
        let (other_body, trailer) = other.limbs.split_at(body.len());
        match &other.kind {
            WordKind::Residues(layout) => {
                _ = packing::add(body, other_body, &layout.top_bits(), false)
            }
            kind => limbs::add_words(body, Sign::Plus, other_body, kind.width()),
        }
        limbs::add(tag, Sign::Plus, trailer);
        *check = check.wrapping_add(trailer[tag.len()]);
        Ok(())
    }

    /// Returns whether this is the sum of exactly one upload from each site, all for the same
    /// round.
    ///
    /// The check needs no key, so it catches only accidents. Deliberate changes are caught by the
    /// tag.
    pub fn masks_cancel(&self) -> bool {
        self.limbs.last() == Some(&0)
    }

    /// Returns the length of [`Masked::bytes`].
    pub fn size_bytes(&self) -> usize {
        self.bytes().len()
    }

    /// Returns the number of words, without the tag and the check word.
    pub fn words(&self) -> usize {
        (self.limbs.len() - self.kind.trailer()) / self.kind.width()
    }

    /// Returns the words, the tag and the check word as they appear on the wire.
    pub fn bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.limbs)
    }

    pub(crate) fn shape(&self) -> VectorShape {
        VectorShape { kind: self.kind.clone(), words: self.words() as u64 }
    }

    pub(crate) fn parts(&mut self) -> VectorParts<'_> {
        let (check, rest) = self.limbs.split_last_mut().expect("there is always a trailer");
        let (body, tag) = rest.split_at_mut(rest.len() + 1 - self.kind.trailer());
        VectorParts { body, tag, check }
    }

    pub(crate) fn into_body(mut self) -> Vec<u64> {
        self.limbs.truncate(self.limbs.len() - self.kind.trailer());
        self.limbs
    }
}

impl fmt::Debug for Masked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Masked({} {:?})", self.words(), self.kind)
    }
}

impl Serialize for Masked {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (&self.kind, serde_bytes::Bytes::new(self.bytes())).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Masked {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (kind, bytes) = <(WordKind, &[u8])>::deserialize(from)?;
        let body_bytes = bytes.len().checked_sub(8 * kind.trailer());
        let fits = |body: usize| match &kind {
            WordKind::Residues(layout) => layout.is_valid() && body == 8 * layout.limbs(),
            _ => body.is_multiple_of(8 * kind.width()),
        };
        if !body_bytes.is_some_and(fits) {
            return Err(de::Error::invalid_length(bytes.len(), &"whole words and a trailer"));
        }
        let limbs = bytes.as_chunks().0.iter().map(|&limb| u64::from_le_bytes(limb)).collect();
        Ok(Self { kind, limbs })
    }
}
