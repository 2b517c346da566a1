//! Finds exact totals from totals modulo narrow widths.
//!
//! A total modulo 2^width gives the one candidate in a window around its forecast. If the true total is
//! outside, the field has *wrapped*. A checksum over each block of fields shows that, and the block's
//! integers are then sent again in wider fields. One 128-bit checksum over all of them is tested before
//! any total is returned.
//!
//! Every message is a fixed linear function of the same integers, and its shape follows from the
//! forecasts and from earlier totals. So the rounds show the sites nothing that the exact totals do not,
//! and a job that is replayed takes the same rounds. `journal/narrow-fields.md` has the measurements.

use std::ops::Range;

use cofit_core::defence::Defence;
use cofit_core::sum::{Fields, Forecast};

use crate::packing::low_bits;
use crate::tag::FIELD_TAG_SUMS;
use crate::widths::{LearntSpreads, width_for};
use crate::{Contribution, Residues};

/// The most fields that share a checksum, and are sent again together. Tuned for bytes.
const BLOCK_FIELDS: usize = 32;
/// The bits that a block's checksum costs. It misses a wrap about once in 2^16 times, and the whole
/// message is then sent again in words.
const CHECKSUM_BITS: u8 = 16;
/// The bits by which a block's fields grow for its second try. Its third is in whole words.
const WIDENING_BITS: u8 = 10;
/// One block in this many is sent a round ahead, so that the others can use what it shows.
const BLOCKS_PER_SAMPLE: usize = 16;
/// With fewer blocks than this, a sample would save too few bytes for its round.
const MIN_BLOCKS_TO_LEARN: usize = 128;

/// One site's state in one exact sum of [`Fields`], which usually takes one to three rounds.
///
/// Call [`Self::contribution`] and [`Self::accept`] in turn, until that returns the totals.
pub struct NarrowSum {
    fields: Fields,
    /// The candidate for each total.
    totals: Vec<i64>,
    /// The indices of the fields whose range is proved. They go in the first round.
    proved: Vec<u32>,
    /// The indices of the other fields.
    near: Vec<u32>,
    /// The blocks of the present round.
    sent: Vec<Block>,
    /// The blocks that wait for the sample.
    held_back: Vec<Block>,
    spreads: LearntSpreads,
    /// The total of the sites' checksums over all fields, once the first round has brought it.
    checksum: Option<u128>,
    is_in_words: bool,
}

/// Neighbouring fields of one part, which share a checksum.
struct Block {
    /// The block's place in [`NarrowSum::near`].
    range: Range<usize>,
    part: usize,
    failed_tries: u8,
}

impl NarrowSum {
    /// Prepares the first round. All sites must have the same forecasts.
    pub fn new(fields: Fields) -> Self {
        let (mut proved, mut blocks) = (Vec::new(), Vec::new());
        let mut near = Vec::with_capacity(fields.len());
        for (part, indices) in fields.parts().enumerate() {
            let start = near.len();
            for index in indices {
                let is_near = matches!(fields.forecasts()[index], Forecast::Near { .. });
                if is_near { &mut near } else { &mut proved }.push(index as u32);
            }
            blocks.extend((start..near.len()).step_by(BLOCK_FIELDS).map(|first| Block {
                range: first..near.len().min(first + BLOCK_FIELDS),
                part,
                failed_tries: 0,
            }));
        }
        let (learns, mut number) = (blocks.len() >= MIN_BLOCKS_TO_LEARN, 0..);
        let waits =
            |_: &mut Block| learns && number.next().is_some_and(|n| n % BLOCKS_PER_SAMPLE > 0);
        let held_back = blocks.extract_if(.., waits).collect();
        Self {
            is_in_words: false,
            totals: vec![0; fields.len()],
            fields,
            proved,
            near,
            sent: blocks,
            held_back,
            spreads: LearntSpreads::default(),
            checksum: None,
        }
    }

    /// Returns what this site adds in the next round.
    pub fn contribution(&self) -> Contribution {
        let (values, forecasts) = (self.fields.values(), self.fields.forecasts());
        if self.is_in_words {
            return Contribution::Words(values.to_vec());
        }
        let checksum = if self.checksum.is_none() { checksum_of(values) } else { 0 };
        let count = self.proved.len() + self.sent.iter().map(|it| it.range.len()).sum::<usize>();
        // The masking appends its tag to both vectors.
        let room = count + FIELD_TAG_SUMS;
        let mut mine = Residues {
            values: Vec::with_capacity(room),
            widths: Vec::with_capacity(room),
            checksum,
        };
        for &index in &self.proved {
            mine.values.push(values[index as usize] as u64);
            mine.widths.push(match forecasts[index as usize] {
                Forecast::AtMost(limit) => (64 - limit.leading_zeros()) as u8,
                _ => 64,
            });
        }
        for block in &self.sent {
            let (start, indices) = (mine.values.len(), &self.near[block.range.clone()]);
            mine.values.extend(indices.iter().map(|&index| values[index as usize] as u64));
            mine.widths.extend(indices.iter().map(|&index| {
                let limit = self.spreads.limit(block.part, forecasts[index as usize]);
                width_for(limit) + WIDENING_BITS * block.failed_tries
            }));
            let (values, widths) = (&mut mine.values[start..], &mut mine.widths[start..]);
            let widest = first_widest(widths);
            if block.failed_tries > 1 || widths[widest] + CHECKSUM_BITS >= 64 {
                widths.fill(64);
            } else {
                // The checksum rides on the widest field, so that it is wider than every wrap and
                // still costs only its own bits.
                values[widest] = values[widest].wrapping_add(mix_of_others(values, widest));
                widths[widest] += CHECKSUM_BITS;
            }
        }
        Contribution::Residues(mine)
    }

    /// Takes the checked total of the sites' contributions, and returns the exact totals if that was
    /// the last round.
    ///
    /// # Panics
    ///
    /// Panics if `total` does not have the shape of the contribution.
    pub fn accept(&mut self, total: Contribution) -> Option<Vec<i64>> {
        let Residues { mut values, widths, checksum } = match total {
            Contribution::Words(totals) => return Some(totals),
            Contribution::Residues(total) => total,
            Contribution::Reals(_) => panic!("a total has the shape of its contributions"),
        };
        let checksum = *self.checksum.get_or_insert(checksum);
        let mut start = self.proved.len();
        for (index, &total) in self.proved.drain(..).zip(&values) {
            self.totals[index as usize] = total as i64;
        }
        let mut next = std::mem::take(&mut self.held_back);
        let mut sample = Vec::new();
        let learns = !next.is_empty();
        for block in std::mem::take(&mut self.sent) {
            let place = start..start + block.range.len();
            start = place.end;
            if !self.decode(&block, &mut values[place.clone()], &widths[place]) {
                next.push(Block { failed_tries: block.failed_tries + 1, ..block });
            } else if learns {
                sample.extend(self.near[block.range].iter().map(|&index| {
                    (
                        block.part,
                        self.fields.forecasts()[index as usize],
                        self.totals[index as usize],
                    )
                }));
            }
        }
        if learns {
            self.spreads = LearntSpreads::from_sample(&sample);
        }
        self.sent = next;
        if self.sent.is_empty() {
            if checksum_of(&self.totals) == checksum || !Defence::Tag.is_enabled() {
                return Some(std::mem::take(&mut self.totals));
            }
            self.is_in_words = true;
        }
        None
    }

    /// Stores a block's candidates, and returns whether they match its checksum.
    fn decode(&mut self, block: &Block, residues: &mut [u64], widths: &[u8]) -> bool {
        let indices = &self.near[block.range.clone()];
        let centre = |place: usize| match self.fields.forecasts()[indices[place] as usize] {
            Forecast::Near { centre, .. } => centre,
            _ => 0,
        };
        for (place, (residue, &width)) in residues.iter_mut().zip(widths).enumerate() {
            *residue = nearest(*residue, width, centre(place));
        }
        let (widest, mut matches) = (first_widest(widths), true);
        if widths[widest] < 64 {
            let own = residues[widest].wrapping_sub(mix_of_others(residues, widest));
            residues[widest] = nearest(own, widths[widest], centre(widest));
            matches =
                residues[widest] == nearest(own, widths[widest] - CHECKSUM_BITS, centre(widest));
        }
        for (&index, &total) in indices.iter().zip(&*residues) {
            self.totals[index as usize] = total as i64;
        }
        matches
    }
}

/// Returns the integer nearest to `centre` that equals `residue` modulo 2^`width`.
#[inline]
fn nearest(residue: u64, width: u8, centre: i64) -> u64 {
    let lowest = (centre as u64).wrapping_sub((1u128 << width >> 1) as u64);
    lowest.wrapping_add(low_bits(residue.wrapping_sub(lowest), width))
}

fn first_widest(widths: &[u8]) -> usize {
    let widest = widths.iter().max();
    widths.iter().position(|width| Some(width) == widest).expect("a block is not empty")
}

/// Returns the public coefficient for a place, which is odd. The generator is SplitMix64 (Steele et
/// al. 2014).
#[inline]
const fn coefficient(place: usize) -> u64 {
    let z = (place as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (z ^ z >> 31) | 1
}

/// Returns a linear combination of a block's values, without the one at `left_out`.
fn mix_of_others(values: &[u64], left_out: usize) -> u64 {
    const COEFFICIENTS: [u64; BLOCK_FIELDS] = {
        let (mut all, mut place) = ([0; BLOCK_FIELDS], 0);
        while place < BLOCK_FIELDS {
            all[place] = coefficient(place);
            place += 1;
        }
        all
    };
    let products = values.iter().zip(&COEFFICIENTS).map(|(value, c)| value.wrapping_mul(*c));
    let own = values[left_out].wrapping_mul(COEFFICIENTS[left_out]);
    products.fold(0, u64::wrapping_add).wrapping_sub(own)
}

/// Returns a linear combination of whole integers, in a ring 64 bits wider than they are. It changes
/// if one of them does, and with probability 1 - 2^-63 if several do.
fn checksum_of(values: &[i64]) -> u128 {
    let product = |(place, &value)| (i128::from(value) * i128::from(coefficient(place))) as u128;
    values.iter().enumerate().map(product).fold(0, u128::wrapping_add)
}
