//! Masks one site's contributions to a job, and checks and unmasks the totals.
//!
//! Each round has a header, from which its masks are derived. The header is a hash of the job and
//! of every earlier total, so the masks cancel only if all sites have seen the same history.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use cofit_core::Digest;
use cofit_core::defence::{Defence, PlaintextVector, record_plaintext};

use crate::keys::{DEALER, EpochKeys};
use crate::limbs::Sign;
use crate::masked::{VectorShape, WordKind};
use crate::stream::{self, Keystream, KeystreamPurpose};
use crate::tag::tag_of;
use crate::{MaskError, Masked, fixed_point};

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
}

impl fmt::Debug for Contribution {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Words(words) => write!(f, "Words({} hidden)", words.len()),
            Self::Reals(reals) => write!(f, "Reals({} hidden)", reals.len()),
        }
    }
}

/// One site's masking state for one job. Each round is a call to [`mask`](Self::mask), followed by
/// one to [`unmask`](Self::unmask).
pub struct MaskingSession {
    keys: Arc<EpochKeys>,
    /// A hash of the epoch, the job's id and subject, and every header and total so far.
    transcript: Digest,
    round: u64,
    /// The shape of the last upload, until its total has arrived.
    pending_shape: Option<VectorShape>,
}

impl MaskingSession {
    pub(crate) fn new(keys: Arc<EpochKeys>, job: Digest) -> Self {
        Self { keys, transcript: job, round: 0, pending_shape: None }
    }

    /// Returns this site's index in the epoch's site set.
    pub fn site_index(&self) -> usize {
        self.keys.site_index
    }

    /// Returns the number of sites in the epoch.
    pub fn site_count(&self) -> usize {
        self.keys.pair_keys.len()
    }

    /// Returns a hash of the job so far. It is equal at two sites only if they have run the same
    /// job, in the same epoch, and have seen the same totals.
    pub fn transcript(&self) -> Digest {
        self.transcript
    }

    /// Starts a new round, and returns this site's masked and tagged upload.
    ///
    /// Every call uses a new header, whether or not the last total arrived. To send an upload
    /// again, keep the result instead of calling this again.
    pub fn mask(&mut self, mine: Contribution) -> Masked {
        let mut upload = match mine {
            Contribution::Words(words) => Masked::unmasked(WordKind::Words, cast_words(words)),
            Contribution::Reals(reals) => {
                Masked::unmasked(WordKind::Reals, fixed_point::encode_all(&reals))
            }
        };
        let shape = upload.shape();
        let header = Digest::of("cofit 1 header", &(self.transcript, self.round, shape));
        (self.transcript, self.round, self.pending_shape) = (header, self.round + 1, Some(shape));

        let parts = upload.parts();
        self.record_plaintext(false, parts.body);
        parts.tag.copy_from_slice(&tag_of(parts.body, shape.kind, &self.keys.group_key, header));
        if self.keys.site_index == DEALER {
            self.apply_group_mask(&mut upload, Sign::Plus, header);
        }
        if Defence::PairMasks.is_enabled() {
            stream::apply(&mut upload, header, &self.pair_streams(header));
        }
        upload
    }

    /// Checks the total of the current round, and removes its group mask.
    ///
    /// # Errors
    ///
    /// Fails if no upload is waiting for a total, or if the total has the wrong shape, check word
    /// or tag. Each round allows one attempt, so that a forger gets only one guess at the tag.
    pub fn unmask(&mut self, total: &Masked) -> Result<Contribution, MaskError> {
        let shape = self.pending_shape.take().ok_or(MaskError::NoPendingUpload)?;
        if total.shape() != shape {
            return Err(MaskError::Shape);
        }
        if !total.masks_cancel() {
            return Err(MaskError::MasksRemain);
        }
        let header = self.transcript;
        let mut plain = total.clone();
        self.apply_group_mask(&mut plain, Sign::Minus, header);
        let parts = plain.parts();
        let expected = tag_of(parts.body, shape.kind, &self.keys.group_key, header);
        let differences = expected.iter().zip(&*parts.tag).fold(0, |bits, (a, b)| bits | (a ^ b));
        if differences != 0 && Defence::Tag.is_enabled() {
            return Err(MaskError::Tag);
        }
        self.record_plaintext(true, parts.body);
        let total = Digest::of_bytes("cofit 1 total", total.bytes());
        self.transcript = Digest::of("cofit 1 transcript", &(header, total));
        Ok(match shape.kind {
            WordKind::Words => Contribution::Words(cast_words(plain.into_body())),
            WordKind::Reals => Contribution::Reals(fixed_point::decode_all(&plain.into_body())),
        })
    }

    /// Records a vector for the attack tests, and does nothing in any other build.
    fn record_plaintext(&self, is_total: bool, limbs: &[u64]) {
        let (header, site_index) = (self.transcript, self.keys.site_index);
        record_plaintext(|| PlaintextVector {
            header,
            site_index,
            is_total,
            limbs: limbs.to_vec(),
        });
    }

    /// Returns the pairwise masks. The site with the lower index adds each pair's keystream and the
    /// other subtracts it, so the two cancel in the total.
    fn pair_streams(&self, header: Digest) -> Vec<(Sign, Keystream)> {
        let mut streams = Vec::with_capacity(self.site_count());
        for (peer, key) in self.keys.pair_keys.iter().enumerate() {
            let sign = match self.keys.site_index.cmp(&peer) {
                Ordering::Less => Sign::Plus,
                Ordering::Equal => continue,
                Ordering::Greater => Sign::Minus,
            };
            streams.push((sign, Keystream::new(key, KeystreamPurpose::PairMask, header)));
        }
        streams
    }

    /// Adds or subtracts the group mask, which hides a total's words and tag from the coordinator.
    /// The check word is left readable.
    fn apply_group_mask(&self, vector: &mut Masked, sign: Sign, header: Digest) {
        if !Defence::GroupMask.is_enabled() {
            return;
        }
        let check = *vector.parts().check;
        let group_mask = Keystream::new(&self.keys.group_key, KeystreamPurpose::GroupMask, header);
        stream::apply(vector, header, &[(sign, group_mask)]);
        *vector.parts().check = check;
    }
}

fn cast_words<From: bytemuck::Pod, To: bytemuck::Pod>(words: Vec<From>) -> Vec<To> {
    words.into_iter().map(bytemuck::cast).collect()
}
