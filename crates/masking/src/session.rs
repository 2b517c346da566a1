//! One job's rounds at one site: mask, wait for the total, check it, and chain it into the next header.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use cofit_core::Digest;
use cofit_core::defence::{Defence, PlaintextVector, record_plaintext};

use crate::epoch::{DEALER, EpochKeys};
use crate::limbs::Sign;
use crate::masked::{Kind, Shape};
use crate::stream::{self, Purpose, Stream};
use crate::tag::tag_of;
use crate::{MaskError, Masked, fixed_point};

/// A site's plain vector, or a checked total. On purpose it cannot be serialised, nor its values printed.
#[derive(Clone, PartialEq)]
pub enum Contribution {
    /// A total outside `i64` fails its tag; it never wraps silently.
    Words(Vec<i64>),
    /// Added exactly to 2^-256, and rounded once. If any site has a value that is not finite or not
    /// below 2^240, the total is NaN throughout, at every site.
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

pub struct MaskingSession {
    keys: Arc<EpochKeys>,
    /// Hashes the epoch, the ticket, the subject, and every header and total so far.
    transcript: Digest,
    round: u64,
    /// The last upload's shape, until its total has come.
    waiting: Option<Shape>,
}

impl MaskingSession {
    pub(crate) fn new(keys: Arc<EpochKeys>, job: Digest) -> Self {
        Self { keys, transcript: job, round: 0, waiting: None }
    }

    pub fn site_index(&self) -> usize {
        self.keys.site_index
    }

    pub fn site_count(&self) -> usize {
        self.keys.pair_keys.len()
    }

    /// The same at two sites only if they have run the same job, in the same epoch, on the same totals.
    pub fn transcript(&self) -> Digest {
        self.transcript
    }

    /// Every call takes a new header, whether or not the last total came. To resend, keep the result.
    pub fn mask(&mut self, mine: Contribution) -> Masked {
        let mut upload = match mine {
            Contribution::Words(words) => Masked::unmasked(Kind::Words, cast_words(words)),
            Contribution::Reals(reals) => {
                Masked::unmasked(Kind::Reals, fixed_point::encode_all(&reals))
            }
        };
        let shape = upload.shape();
        let header = Digest::of("cofit 1 header", &(self.transcript, self.round, shape));
        (self.transcript, self.round, self.waiting) = (header, self.round + 1, Some(shape));

        let parts = upload.parts();
        self.record_plaintext(false, parts.body);
        parts.tag.copy_from_slice(&tag_of(parts.body, shape.kind, &self.keys.group_key, header));
        if self.keys.site_index == DEALER {
            self.apply_pad(&mut upload, Sign::Plus, header);
        }
        if Defence::PairMasks.is_enabled() {
            stream::apply(&mut upload, header, &self.pair_streams(header));
        }
        upload
    }

    /// Checks and opens the total of the last upload's round. Each round gets one try.
    pub fn unmask(&mut self, total: &Masked) -> Result<Contribution, MaskError> {
        let shape = self.waiting.take().ok_or(MaskError::NothingToOpen)?;
        if total.shape() != shape {
            return Err(MaskError::Shape);
        }
        if !total.masks_cancel() {
            return Err(MaskError::MasksRemain);
        }
        let header = self.transcript;
        let mut plain = total.clone();
        self.apply_pad(&mut plain, Sign::Minus, header);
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
            Kind::Words => Contribution::Words(cast_words(plain.into_body())),
            Kind::Reals => Contribution::Reals(fixed_point::decode_all(&plain.into_body())),
        })
    }

    /// Does nothing outside the attack suite.
    fn record_plaintext(&self, is_total: bool, limbs: &[u64]) {
        let (header, site_index) = (self.transcript, self.keys.site_index);
        record_plaintext(|| PlaintextVector {
            header,
            site_index,
            is_total,
            limbs: limbs.to_vec(),
        });
    }

    /// The lower site index of each pair adds their stream, and the higher one subtracts it.
    fn pair_streams(&self, header: Digest) -> Vec<(Sign, Stream)> {
        let mut streams = Vec::with_capacity(self.site_count());
        for (peer, key) in self.keys.pair_keys.iter().enumerate() {
            let sign = match self.keys.site_index.cmp(&peer) {
                Ordering::Less => Sign::Plus,
                Ordering::Equal => continue,
                Ordering::Greater => Sign::Minus,
            };
            streams.push((sign, Stream::new(key, Purpose::Mask, header)));
        }
        streams
    }

    /// The pad hides the words and the tag from the coordinator, and leaves it the check word.
    fn apply_pad(&self, vector: &mut Masked, sign: Sign, header: Digest) {
        if !Defence::Pad.is_enabled() {
            return;
        }
        let check = *vector.parts().check;
        let pad = Stream::new(&self.keys.group_key, Purpose::Pad, header);
        stream::apply(vector, header, &[(sign, pad)]);
        *vector.parts().check = check;
    }
}

fn cast_words<From: bytemuck::Pod, To: bytemuck::Pod>(words: Vec<From>) -> Vec<To> {
    words.into_iter().map(bytemuck::cast).collect()
}
