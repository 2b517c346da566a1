//! The only form in which a sum travels.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::MaskError;
use crate::fixed_point::REAL_LIMBS;
use crate::limbs::{self, Sign};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Words,
    Reals,
}

impl Kind {
    /// Limbs in a word.
    pub const fn width(self) -> usize {
        match self {
            Self::Words => 1,
            Self::Reals => REAL_LIMBS,
        }
    }

    /// Limbs after the words: the tag, which is one limb wider than a word, and the check word.
    pub const fn trailer(self) -> usize {
        self.width() + 2
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub(crate) struct Shape {
    pub kind: Kind,
    pub words: u64,
}

/// One site's upload, or the sum of several. Without the epoch's keys it is indistinguishable from noise.
#[derive(Clone, PartialEq, Eq)]
pub struct Masked {
    kind: Kind,
    /// The words, the tag, the check word.
    limbs: Vec<u64>,
}

pub(crate) struct Parts<'a> {
    pub body: &'a mut [u64],
    pub tag: &'a mut [u64],
    pub check: &'a mut u64,
}

impl Masked {
    /// The plain words and an empty trailer, which must not leave the crate like this.
    pub(crate) fn unmasked(kind: Kind, mut limbs: Vec<u64>) -> Self {
        limbs.reserve_exact(kind.trailer());
        limbs.resize(limbs.len() + kind.trailer(), 0);
        Self { kind, limbs }
    }

    pub fn add(&mut self, other: &Self) -> Result<(), MaskError> {
        if self.shape() != other.shape() {
            return Err(MaskError::Shape);
        }
        let width = self.kind.width();
        let Parts { body, tag, check } = self.parts();
        let (other_body, trailer) = other.limbs.split_at(body.len());
        limbs::add_words(body, Sign::Plus, other_body, width);
        limbs::add(tag, Sign::Plus, trailer);
        *check = check.wrapping_add(trailer[tag.len()]);
        Ok(())
    }

    /// Whether this sums exactly one upload from each site, for one header. It needs no key, so it
    /// catches accidents only: the tag is what stops a liar.
    pub fn masks_cancel(&self) -> bool {
        self.limbs.last() == Some(&0)
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes().len()
    }

    pub fn words(&self) -> usize {
        (self.limbs.len() - self.kind.trailer()) / self.kind.width()
    }

    /// The limbs, as they are on the wire.
    pub fn bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.limbs)
    }

    pub(crate) fn shape(&self) -> Shape {
        Shape { kind: self.kind, words: self.words() as u64 }
    }

    pub(crate) fn parts(&mut self) -> Parts<'_> {
        let (check, rest) = self.limbs.split_last_mut().expect("there is always a trailer");
        let (body, tag) = rest.split_at_mut(rest.len() + 1 - self.kind.trailer());
        Parts { body, tag, check }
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
        (self.kind, serde_bytes::Bytes::new(self.bytes())).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Masked {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (kind, bytes) = <(Kind, &[u8])>::deserialize(from)?;
        let body_bytes = bytes.len().checked_sub(8 * kind.trailer());
        if body_bytes.is_none_or(|body| body % (8 * kind.width()) != 0) {
            return Err(de::Error::invalid_length(bytes.len(), &"whole words and a trailer"));
        }
        let limbs = bytes.as_chunks().0.iter().map(|&limb| u64::from_le_bytes(limb)).collect();
        Ok(Self { kind, limbs })
    }
}
