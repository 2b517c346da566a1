//! Holds what the planes need of an [`Ancestry`], once for all scans that share it.

use std::array::from_fn;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use cofit_core::Digest;
use cofit_regression::Ancestry;
use cofit_regression::linalg::total;

use super::aside::kept_codes;
use super::columns::{BLOCK, Dither, RUN, RUNS};
use super::members::Members;
use super::planes::{PlaneRange, ROUNDED_PLANES};
use super::records::DenseRecord;

/// The most regressions that are remembered in each of two generations. That is many more than a worker
/// has between their counts and their first reads.
const MAX_REMEMBERED_FITS: usize = 1 << 14;

/// An ancestry in the layouts that the first read uses.
pub(super) struct PreparedAncestry {
    pub key: Digest,
    /// The number of samples in the store.
    pub samples: usize,
    /// For each run of samples, the negated values of each ancestry column in turn.
    pub negated: Vec<[f32; RUN]>,
    /// For each block of samples, what else the planes need of them.
    pub blocks: Vec<SampleBlock>,
    /// The least number that a dosage is multiplied by.
    least_factor: f64,
    /// The members, whose columns give the slopes.
    pub members: Arc<Members>,
    /// The least and the greatest value of each ancestry column.
    extremes: Vec<[f64; 2]>,
    /// The greatest length of a sample's values in those columns.
    longest_row: f64,
    /// The members' mean factor.
    mean_factor: f64,
    /// The newer and the older generation of regressions, by their records' checksums.
    fits: Mutex<[HashMap<u128, DosageFit>; 2]>,
}

/// What the planes need of one block of samples, besides their ancestry columns.
#[repr(C, align(64))]
pub(super) struct SampleBlock {
    /// Is 1 for the members, and 0 for the others.
    pub members: [f32; BLOCK],
    /// What each sample's dosage is multiplied by: ½ if it is halved, and otherwise 1.
    pub factors: [f32; BLOCK],
    /// Each rounded plane's dither, plus its offset.
    pub dithers: [[f32; BLOCK]; ROUNDED_PLANES.len()],
    /// The sample that stands for each run in the sampled planes.
    pub drawn: [u8; RUNS],
}

/// The regression of one variant's codes on an intercept and the ancestry columns.
///
/// It is only the point around which the likelihood is expanded, so it need not be accurate. It does
/// have the same bits wherever it is computed.
#[derive(Clone)]
pub(super) struct DosageFit {
    pub intercept: f32,
    pub slopes: Box<[f32]>,
    pub range: PlaneRange,
    /// The members' mean code, rounded.
    pub centre: u16,
    /// A bound on the length of their called codes less `centre`, fractions included.
    pub spread: f64,
    /// The least and the greatest code that the planes hold, if the variant is so rare that the others are
    /// [set aside](super::aside).
    pub kept: Option<[u16; 2]>,
}

impl DosageFit {
    /// Returns whether any of the record's samples may be set aside.
    pub(super) fn sets_aside(&self, record: &DenseRecord) -> bool {
        record.has_missing || self.kept.is_some()
    }
}

impl PreparedAncestry {
    /// Prepares `ancestry`, unless some design in this process already has. Its vectors must have one
    /// entry for each sample.
    pub(super) fn shared(ancestry: &Ancestry) -> Arc<Self> {
        static PREPARED: Mutex<Vec<Weak<PreparedAncestry>>> = Mutex::new(Vec::new());
        crate::find_or_add(&PREPARED, |one| one.key == ancestry.key, || Self::new(ancestry))
    }

    fn new(ancestry: &Ancestry) -> Self {
        let Ancestry { key, members, columns, halved } = ancestry;
        let samples = members.len();
        let is_halved =
            |sample: usize| halved.as_ref().and_then(|all| all.get(sample)) == Some(&true);
        let factor = |sample: usize| if is_halved(sample) { 0.5 } else { 1.0 };
        let value = |column: &[f64], sample: usize| column.get(sample).copied().unwrap_or(0.0);

        let (mut dither, mut negated, mut blocks) =
            (Dither::new(key, "planes"), Vec::new(), Vec::new());
        for start in (0..samples).step_by(BLOCK) {
            let dithers =
                ROUNDED_PLANES.map(|plane| dither.next_block().map(|it| it + plane.offset()));
            let draws = dither.next_block();
            for first in (start..start + BLOCK).step_by(RUN) {
                let run_of = |column: &Vec<f64>| from_fn(|i| -value(column, first + i) as f32);
                negated.extend(columns.iter().map(run_of));
            }
            blocks.push(SampleBlock {
                members: from_fn(|i| (members.get(start + i) == Some(&true)).into()),
                factors: from_fn(|i| factor(start + i) as f32),
                dithers,
                drawn: from_fn(|run| ((draws[run] + 0.5) * RUN as f32) as u8),
            });
        }
        let factors = Vec::from_iter((0..samples).filter(|&sample| members[sample]).map(factor));
        let widen = |[low, high]: [f64; 2], &value: &f64| [low.min(value), high.max(value)];
        let squared_length = |sample: usize| columns.iter().map(|it| it[sample] * it[sample]).sum();
        let member_count = factors.len() as f64;
        Self {
            key: *key,
            samples,
            negated,
            blocks,
            least_factor: factors.iter().copied().fold(1.0, f64::min),
            members: Members::shared(ancestry),
            extremes: columns.iter().map(|it| it.iter().fold([0.0; 2], widen)).collect(),
            longest_row: (0..samples).map(squared_length).fold(0.0, f64::max).sqrt(),
            mean_factor: total(&factors) / member_count.max(1.0),
            fits: Mutex::default(),
        }
    }

    /// Returns the number of ancestry columns.
    pub(super) fn columns(&self) -> usize {
        self.extremes.len()
    }

    /// Regresses a variant's codes, with their mean in place of the missing ones.
    ///
    /// `members` and each of `regressors` give two sums for that column: its product with the called
    /// codes less their denominator, and its total over the samples without a call. `squares` is the
    /// sum of those codes' squares.
    pub(super) fn fit(
        &self,
        record: &DenseRecord,
        (members, squares): ([f64; 2], f64),
        regressors: impl Iterator<Item = [f64; 2]>,
    ) -> DosageFit {
        let denominator = record.denominator;
        let called = self.members.count as f64 - members[1];
        let centred_mean = members[0] / called.max(1.0);
        let mean = centred_mean + f64::from(denominator);
        let slope = |([product, uncalled], [exact, rounded]): ([f64; 2], &[f64; 2])| {
            (product - centred_mean * (rounded - uncalled) + mean * exact) as f32
        };
        // With so few bits, a code less the intercept is exact in float32.
        let unit = f64::from(denominator.next_power_of_two()) / f64::from(1 << 20);
        let intercept = (mean * self.mean_factor / unit).round() * unit;
        let slopes: Box<[f32]> = regressors.zip(&self.members.totals).map(slope).collect();
        let [below, above] = [-1.0, 1.0].map(|sign| self.reach(&slopes, sign));
        let kept = kept_codes(record, mean);
        let [least, greatest] =
            kept.map_or([0.0, 2.0 * f64::from(denominator)], |it| it.map(f64::from));
        let bounds = [self.least_factor * least - intercept - above, greatest - intercept + below];
        // The last term is more than float64 can have lost in the others.
        let shift = centred_mean.round();
        let about_centre = squares + shift * (shift * called - 2.0 * members[0]) + 1e-14 * squares;
        DosageFit {
            centre: (shift + f64::from(denominator)) as u16,
            spread: about_centre.sqrt() + f64::from(record.has_fractions()) * called.sqrt(),
            intercept: intercept as f32,
            slopes,
            range: PlaneRange::new(denominator, bounds),
            kept,
        }
    }

    /// Returns a bound on any sample's ancestry columns times `slopes` and `sign`. It is not negative.
    fn reach(&self, slopes: &[f32], sign: f64) -> f64 {
        let (mut in_box, mut squares) = (0.0, 0.0);
        for (&slope, [low, high]) in slopes.iter().zip(&self.extremes) {
            let slope = sign * f64::from(slope);
            in_box += (slope * low).max(slope * high);
            squares += slope * slope;
        }
        in_box.min(squares.sqrt() * self.longest_row)
    }

    /// Returns the regression of the record with this checksum, if it is remembered.
    pub(super) fn recall(&self, checksum: u128) -> Option<DosageFit> {
        self.fits().iter().find_map(|generation| generation.get(&checksum)).cloned()
    }

    /// Keeps a regression for a while, which saves the first read a pass over the record.
    pub(super) fn remember(&self, checksum: u128, fit: DosageFit) {
        let [newer, older] = &mut *self.fits();
        if newer.len() >= MAX_REMEMBERED_FITS {
            *older = std::mem::take(newer);
        }
        newer.insert(checksum, fit);
    }

    fn fits(&self) -> MutexGuard<'_, [HashMap<u128, DosageFit>; 2]> {
        self.fits.lock().expect("no holder panicked")
    }

    /// Returns what one sample's code is multiplied by, and the value that `fit` gives the result.
    #[inline(always)]
    pub(super) fn factor_and_fitted(&self, sample: usize, fit: &DosageFit) -> (f32, f64) {
        let (run, place) = (sample / RUN, sample % RUN);
        let terms = self.negated[run * self.columns()..].iter().zip(&fit.slopes);
        let term =
            |(values, &slope): (&[f32; RUN], &f32)| f64::from(values[place]) * f64::from(slope);
        let fitted = f64::from(fit.intercept) - terms.map(term).sum::<f64>();
        (self.blocks[sample / BLOCK].factors[sample % BLOCK], fitted)
    }
}
