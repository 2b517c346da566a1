//! Multiplies planes by the columns of a scan that leaves out many samples, without the zeros of those.
//!
//! Its [steps](picks) take the analysed samples in another order than the store's. But a block's sum of integers is
//! exact, so the sums have the bits of the plain [product](super::product). `journal/absent-samples.md` has the
//! measurements.

mod picks;
mod product;

use std::ops::Range;

use bytemuck::{cast, cast_slice};

use self::picks::{Picks, StepSamples};
pub(super) use self::product::CompactProduct;
use super::columns::{BLOCK, Columns, Precision};
use super::panel::MAX_PANEL_COLUMNS;
use super::product::PlaneSlot;

/// The greatest share of analysed samples with which the spared products outweigh the blending. Tuned, as is the next.
const MAX_ANALYSED_SHARE: f64 = 0.75;
/// The fewest columns of one plane that repay its blending.
const MIN_COMPACT_COLUMNS: usize = 5;

/// Returns whether a scan with these samples gains by compact columns.
pub(super) fn is_worth_compacting(analysed: &[bool]) -> bool {
    analysed.iter().filter(|&&is| is).count() as f64 <= MAX_ANALYSED_SHARE * analysed.len() as f64
}

/// Says which of some sets of columns with the same plane should be compact, given their sizes. The small ones only
/// fill the others' panels, because a narrow panel spends too much of its time on blending.
pub(super) fn choose_compact(sizes: &[usize]) -> Vec<bool> {
    let wide: usize = sizes.iter().filter(|&&size| size >= MIN_COMPACT_COLUMNS).sum();
    let mut room = wide.next_multiple_of(MAX_PANEL_COLUMNS) - wide;
    let mut fits = |size: usize| room.checked_sub(size).inspect(|&rest| room = rest).is_some();
    sizes.iter().map(|&size| size >= MIN_COMPACT_COLUMNS || size > 0 && fits(size)).collect()
}

/// Some columns of bytes or words, with values only for the analysed samples.
#[derive(Default)]
pub(super) struct CompactColumns {
    /// The steps for bytes and for words, if a panel has such.
    picks: [Option<Picks>; 2],
    panels: Vec<CompactPanel>,
}

/// A few columns that multiply the same plane.
struct CompactPanel {
    /// Its precision is that of the `values`.
    plane: PlaneSlot,
    columns: Range<usize>,
    /// A block has each column's step in float64, and then the columns' lanes for each of its steps.
    values: Vec<u32>,
}

impl CompactColumns {
    /// Takes columns that are zero outside the `analysed` samples, and the plane that each range of them multiplies.
    /// Bytes become words, unless the processor `multiplies_bytes`.
    pub(super) fn new(
        all: &Columns,
        analysed: &[bool],
        planes: impl Iterator<Item = (PlaneSlot, Range<usize>)>,
        multiplies_bytes: bool,
    ) -> Self {
        let (mut new, mut samples) = (Self::default(), [Vec::new(), Vec::new()]);
        for (mut plane, mut rest) in planes {
            plane.precision = if multiplies_bytes { plane.precision } else { Precision::Word };
            let kind = usize::from(!plane.precision.is_byte());
            let picks = new.picks[kind].get_or_insert_with(|| {
                let picks;
                (picks, samples[kind]) = Picks::new(analysed, [4, 2][kind]);
                picks
            });
            for left in (1..=rest.len().div_ceil(MAX_PANEL_COLUMNS)).rev() {
                let columns = rest.start..rest.start + rest.len().div_ceil(left);
                rest.start = columns.end;
                new.panels.push(CompactPanel::new(all, (plane, columns), picks, &samples[kind]));
            }
        }
        new
    }

    fn picks(&self, panel: &CompactPanel) -> &Picks {
        let picks = &self.picks[usize::from(!panel.plane.precision.is_byte())];
        picks.as_ref().expect("they were made for the panel")
    }
}

impl CompactPanel {
    fn new(
        all: &Columns,
        (plane, columns): (PlaneSlot, Range<usize>),
        picks: &Picks,
        samples: &[StepSamples],
    ) -> Self {
        let (width, blocks) = (columns.len(), picks.starts.len() - 1);
        let values = vec![0; width * (picks.picks.len() + 2 * blocks)];
        let mut new = Self { plane, columns: columns.clone(), values };
        for block in 0..blocks {
            let (of_block, mut words) =
                (picks.starts[block]..picks.starts[block + 1], [0i16; BLOCK + 1]);
            let samples = &samples[of_block.clone()];
            let (steps, lanes) =
                new.values[place_of_block(width, block, of_block)].split_at_mut(2 * width);
            for (number, column) in columns.clone().enumerate() {
                let step = all.copy_integers((block, column), &mut words[..BLOCK]);
                steps[2 * number..][..2].copy_from_slice(cast_slice(&[step]));
                for (lanes, samples) in lanes.chunks_exact_mut(width).zip(samples) {
                    let word = |place: usize| words[usize::from(samples[place])];
                    lanes[number] = match plane.precision.is_byte() {
                        true => cast([word(0) as i8, word(1) as i8, word(2) as i8, word(3) as i8]),
                        false => cast([word(0), word(1)]),
                    };
                }
            }
        }
        new
    }
}

/// Returns where a block with these `steps` lies in the values of a panel of this `width`.
#[inline(always)]
fn place_of_block(width: usize, block: usize, steps: Range<usize>) -> Range<usize> {
    width * (steps.start + 2 * block)..width * (steps.end + 2 * (block + 1))
}
