//! Masks one site's contributions to a job, and checks and unmasks the totals.
//!
//! Each round has a header, from which its masks are derived. The header is a hash of the job and
//! of every earlier total, so the masks cancel only if all sites have seen the same history.

use std::cmp::Ordering;
use std::sync::Arc;

use bytemuck::cast_slice;
use cofit_core::Digest;
use cofit_core::defence::{Defence, PlaintextVector, record_plaintext};
use cofit_core::sum::Fields;

use crate::keys::{DEALER, EpochKeys};
use crate::limbs::Sign;
use crate::masked::{VectorShape, WordKind};
use crate::packing::Layout;
use crate::stream::{self, Keystream, KeystreamPurpose};
use crate::tag::{FIELD_TAG_SUMS, tag_of, tag_of_fields};
use crate::{Contribution, MaskError, Masked, Residues, fixed_point};

/// One site's masking state for one job. Each round is a call to [`mask`](Self::mask), followed by
/// one to [`unmask`](Self::unmask).
pub struct MaskingSession {
    keys: Arc<EpochKeys>,
    /// A hash of the epoch, the job's id and subject, and every header and total so far.
    transcript: Digest,
    round: u64,
    /// The shape of the last upload, until its total has arrived.
    pending_shape: Option<VectorShape>,
    /// The widths of its fields and of their tag, if it has packed fields.
    pending_widths: Vec<u8>,
}

impl MaskingSession {
    pub(crate) fn new(keys: Arc<EpochKeys>, job: Digest) -> Self {
        Self { keys, transcript: job, round: 0, pending_shape: None, pending_widths: Vec::new() }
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

    /// Goes on after `rounds` rounds of an earlier attempt, whose last transcript was `earlier`. The
    /// masks then cancel only if every site has replayed those very rounds.
    pub fn resume(&mut self, rounds: u32, earlier: Digest) {
        self.transcript = Digest::of("cofit 1 resumed job", &(self.transcript, rounds, earlier));
        self.round = rounds.into();
    }

    /// Starts a new round, and returns this site's masked and tagged upload.
    ///
    /// Every call uses a new header, whether or not the last total arrived. To send an upload
    /// again, keep the result instead of calling this again.
    pub fn mask(&mut self, mine: Contribution) -> Masked {
        let mut upload = match mine {
            Contribution::Words(words) => self.tagged(WordKind::Words, cast_words(words)),
            Contribution::Reals(reals) => {
                self.tagged(WordKind::Reals, fixed_point::encode_all(&reals))
            }
            Contribution::Residues(residues) => self.tagged_fields(residues),
        };
        let header = self.transcript;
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
        self.unmask_for_saving(total).map(|(opened, _)| opened)
    }

    /// Does what [`Self::unmask`] does, and has the same errors. It also returns the total's values without
    /// their shape, from which [`Contribution::total_from_bytes`] makes it again.
    pub fn unmask_for_saving(
        &mut self,
        total: &Masked,
    ) -> Result<(Contribution, Vec<u8>), MaskError> {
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
        let (opened, differences) = match &shape.kind {
            WordKind::Residues(layout) => self.open_fields(&mut plain, layout),
            kind => self.open(&mut plain, kind),
        };
        if differences != 0 && Defence::Tag.is_enabled() {
            return Err(MaskError::Tag);
        }
        let total = Digest::of_bytes("cofit 1 total", total.bytes());
        self.transcript = Digest::of("cofit 1 transcript", &(header, total));
        let bytes = match (&opened, &shape.kind) {
            (Contribution::Words(words), _) => cast_slice(words).to_vec(),
            (Contribution::Reals(reals), _) => cast_slice(reals).to_vec(),
            (Contribution::Residues(total), WordKind::Residues(layout)) => {
                let limbs = layout.without_last(FIELD_TAG_SUMS, plain.into_body());
                [&total.checksum.to_le_bytes(), cast_slice(&limbs)].concat()
            }
            (Contribution::Residues(_), _) => unreachable!("only packed fields open as residues"),
        };
        Ok((opened, bytes))
    }

    /// Makes the transcript the header of a new round.
    fn start_round(&mut self, shape: VectorShape) {
        self.transcript = Digest::of("cofit 1 header", &(self.transcript, self.round, &shape));
        (self.round, self.pending_shape) = (self.round + 1, Some(shape));
    }

    /// Starts a round, and returns its words with their tag.
    fn tagged(&mut self, kind: WordKind, limbs: Vec<u64>) -> Masked {
        let mut upload = Masked::unmasked(kind.clone(), limbs);
        self.start_round(upload.shape());
        let parts = upload.parts();
        self.record_plaintext(false, parts.body);
        parts.tag.copy_from_slice(&tag_of(
            parts.body,
            &kind,
            &self.keys.group_key,
            self.transcript,
        ));
        upload
    }

    /// Returns a total's words, and bits that are all zero if they match their tag.
    fn open(&self, plain: &mut Masked, kind: &WordKind) -> (Contribution, u64) {
        let parts = plain.parts();
        let expected = tag_of(parts.body, kind, &self.keys.group_key, self.transcript);
        let differences = differences(&expected, parts.tag);
        if differences == 0 || !Defence::Tag.is_enabled() {
            self.record_plaintext(true, parts.body);
        }
        let opened = match kind {
            WordKind::Reals => Contribution::Reals(fixed_point::decode_all(parts.body)),
            _ => Contribution::Words(cast_slice(parts.body).to_vec()),
        };
        (opened, differences)
    }

    /// Starts a round, and packs its fields. Their tag follows them as more fields of the greatest
    /// width, and the checksum takes the place of a tag of words.
    fn tagged_fields(&mut self, Residues { mut values, mut widths, checksum }: Residues) -> Masked {
        let tag_width = widths.iter().copied().fold(1, u8::max);
        widths.extend([tag_width; FIELD_TAG_SUMS]);
        let layout = Layout::of(&widths);
        let kind = WordKind::Residues(layout.clone());
        self.start_round(VectorShape { kind: kind.clone(), words: layout.limbs() as u64 });
        values.extend(tag_of_fields(
            &values,
            &widths,
            tag_width,
            &self.keys.group_key,
            self.transcript,
        ));
        let mut upload = Masked::unmasked(kind, layout.pack(&values, &widths));
        upload.parts().tag.copy_from_slice(&[checksum as u64, (checksum >> 64) as u64]);
        self.pending_widths = widths;
        upload
    }

    /// Does what [`Self::open`] does, for packed fields.
    fn open_fields(&mut self, plain: &mut Masked, layout: &Layout) -> (Contribution, u64) {
        let (parts, mut widths) = (plain.parts(), std::mem::take(&mut self.pending_widths));
        let mut values = layout.unpack(parts.body, &widths);
        let count = widths.len() - FIELD_TAG_SUMS;
        let (tag, tag_width) = (values.split_off(count), widths[count]);
        widths.truncate(count);
        let expected =
            tag_of_fields(&values, &widths, tag_width, &self.keys.group_key, self.transcript);
        let checksum = u128::from(parts.tag[0]) | u128::from(parts.tag[1]) << 64;
        (
            Contribution::Residues(Residues { values, widths, checksum }),
            differences(&expected, &tag),
        )
    }

    /// Records a vector for the attack tests, and does nothing in any other build. Residues are not
    /// recorded by themselves, because the exact integers behind them say more.
    pub fn record_plaintext<T: bytemuck::Pod>(&self, is_total: bool, limbs: &[T]) {
        let (header, site_index) = (self.transcript, self.keys.site_index);
        let limbs = || cast_slice(limbs).to_vec();
        record_plaintext(|| PlaintextVector {
            header,
            site_index,
            is_total,
            limbs: limbs(),
            forecasts: Vec::new(),
        });
    }

    /// Records this site's fields in the same way.
    pub fn record_fields(&self, mine: &Fields) {
        let (header, site_index) = (self.transcript, self.keys.site_index);
        record_plaintext(|| {
            let (limbs, forecasts) = mine.iter().map(|(value, it)| (value as u64, it)).unzip();
            PlaintextVector { header, site_index, is_total: false, limbs, forecasts }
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

/// Compares two tags in constant time.
fn differences(expected: &[u64], tag: &[u64]) -> u64 {
    expected.iter().zip(tag).fold(0, |bits, (a, b)| bits | (a ^ b))
}

fn cast_words<From: bytemuck::Pod, To: bytemuck::Pod>(words: Vec<From>) -> Vec<To> {
    words.into_iter().map(bytemuck::cast).collect()
}
