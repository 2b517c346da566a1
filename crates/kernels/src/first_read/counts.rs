//! Counts each scan's calls, dosages and carriers, with one decoding of a record for all scans.

use cofit_core::{Digest, VariantIndex};
use cofit_genotypes::{Chunk, Dosages, MISSING};
use cofit_regression::DosageCounts;
use cofit_regression::linalg::BLOCK;

use super::Buffers;
use super::counted_samples::CountedSamples;
use super::group::{Request, group};
use super::scan::ScanColumns;
use super::survey::{Extent, Survey};
use crate::simd::register::{OnRegisters, Register};

/// Asks for some variants' counts.
pub(crate) struct CountTask<'a> {
    pub chunk: &'a Chunk,
    pub variants: &'a [VariantIndex],
    pub samples: &'a CountedSamples,
    /// Carriers are counted up to this number.
    pub enough: u32,
    /// The scan's columns, if a logistic first read will follow. Its regressions are then computed on the way.
    pub scan: Option<&'a ScanColumns>,
    /// Each variant's calls, dosage and variation, if a first read has counted them already.
    pub known: Vec<Option<DosageCounts>>,
}

/// The work of counting, which gives `None` if a record does not decode.
pub(crate) struct Counting<'a>(pub &'a [CountTask<'a>], pub &'a mut Buffers);

impl OnRegisters for Counting<'_> {
    type Output = Option<Vec<Vec<DosageCounts>>>;

    fn run<V: Register>(self) -> Self::Output {
        let Self(tasks, buffers) = self;
        // A record whose calls are known is read only until it has shown enough carriers.
        let [(known, _), (others, sparse)] = [true, false].map(|is_known| {
            let requests = Vec::from_iter(tasks.iter().map(|task| {
                let rows = task.variants.iter().copied().enumerate();
                Request {
                    chunk: task.chunk,
                    key: task.scan.map_or(Digest::default(), |scan| scan.ancestry.key),
                    scan: std::ptr::from_ref(task.samples).addr(),
                    variants: rows.filter(|row| task.known[row.0].is_some() == is_known).collect(),
                }
            }));
            group(&requests, |_| true)
        });
        let mut replies = Vec::from_iter(
            tasks.iter().map(|task| vec![DosageCounts::default(); task.variants.len()]),
        );
        for (number, group) in known.iter().chain(&others).enumerate() {
            let readers =
                Vec::from_iter(group.readers.iter().map(|rows| &tasks[rows[0].0.request]));
            let sets = Vec::from_iter(readers.iter().map(|task| task.samples));
            let enough =
                group.readers.iter().flatten().map(|(row, _)| tasks[row.request].enough).max()?;
            let ancestry = readers[0].scan.map(|scan| &*scan.ancestry);
            let ancestry = ancestry
                .filter(|it| group.records.iter().any(|one| it.recall(one.checksum).is_none()));
            let samples = readers[0].chunk.sample_count() as usize;
            let extent = Extent { enough, only_carriers: number < known.len() };
            let survey =
                Survey::of::<V>(&group.records, samples, (&sets, extent), ancestry, buffers)?;
            for (record, fit) in group.records.iter().zip(survey.fits()) {
                ancestry?.remember(record.checksum, fit);
            }
            for (set, rows) in group.readers.iter().enumerate() {
                for &(row, lane) in rows {
                    let counts = survey.counts(set, lane);
                    let DosageCounts { called, dosage, variation, .. } =
                        tasks[row.request].known[row.row].unwrap_or(counts);
                    replies[row.request][row.row] =
                        DosageCounts { called, dosage, variation, ..counts };
                }
            }
            survey.finish(buffers);
        }
        let mut listed = ListedSamples::default();
        for record in sparse {
            listed.decode(record.chunk, record.variant)?;
            for row in record.rows {
                replies[row.request][row.row] = listed.counts(tasks[row.request].samples);
            }
        }
        for (task, reply) in tasks.iter().zip(&mut replies) {
            for counts in reply {
                counts.away_from_zero = counts.away_from_zero.min(task.enough);
                counts.away_from_two = counts.away_from_two.min(task.enough);
            }
        }
        Some(replies)
    }
}

/// A sparse record, as what its listed samples change in the counts.
#[derive(Default)]
struct ListedSamples {
    decoded: Dosages,
    denominator: f64,
    /// The [`counts_of`] a sample that is not listed.
    base: [f64; 4],
    indices: Vec<u32>,
    /// What each listed sample adds beyond `base`.
    changes: Vec<[f64; 4]>,
    /// The dosage of a sample that is not listed, and those of the listed ones.
    dosages: (f64, Vec<f64>),
}

impl ListedSamples {
    fn decode(&mut self, chunk: &Chunk, variant: VariantIndex) -> Option<()> {
        let value = |code: u16| if code == MISSING { f64::NAN } else { code.into() };
        let (base, codes): (f64, Vec<f64>);
        if let Some((indices, dosages)) = chunk.sparse_floats(variant) {
            (self.indices, self.denominator) = (indices, 1.0);
            (base, codes) = (chunk.major_homozygote(variant).into(), dosages);
        } else {
            chunk.decode(variant, &mut self.decoded).ok()?;
            let Dosages::Sparse { base: code, indices, codes: listed, denominator, .. } =
                &mut self.decoded
            else {
                return None;
            };
            std::mem::swap(&mut self.indices, indices);
            self.denominator = (*denominator).into();
            (base, codes) = (value(*code), listed.iter().copied().map(value).collect());
        }
        let one = self.denominator;
        self.base = counts_of(base, one);
        self.dosages = (base / one, codes.iter().map(|code| code / one).collect());
        self.changes.clear();
        self.changes.extend(
            codes
                .into_iter()
                .map(|code| counts_of(code, one))
                .map(|all| std::array::from_fn(|i| all[i] - self.base[i])),
        );
        Some(())
    }

    fn counts(&self, samples: &CountedSamples) -> DosageCounts {
        let mut sums = [0.0; 4];
        for (indices, changes) in self.indices.chunks(BLOCK).zip(self.changes.chunks(BLOCK)) {
            let mut part = [0.0; 4];
            for (&sample, change) in indices.iter().zip(changes) {
                let bit = samples.bits[sample as usize / 64] >> (sample % 64) & 1;
                let factor = [0.0, 1.0][bit as usize];
                part = std::array::from_fn(|i| part[i] + factor * change[i]);
            }
            sums = std::array::from_fn(|i| sums[i] + part[i]);
        }
        let [called, codes, from_zero, from_two] =
            std::array::from_fn(|i| sums[i] + self.base[i] * f64::from(samples.count));
        let listed = self.indices.iter().map(|&at| at as usize).zip(self.dosages.1.iter().copied());
        DosageCounts {
            called: called as u32,
            dosage: (codes / self.denominator).clamp(0.0, 2.0 * called),
            away_from_zero: from_zero as u32,
            away_from_two: from_two as u32,
            counted_carriers: 0,
            variation: samples.regression.variation_of(self.dosages.0, listed),
            denominator: None,
        }
    }
}

/// Returns what a sample with this code, or NaN, adds to the calls, the codes and the two counts of
/// carriers. `one` is the code of a dosage of 1.
fn counts_of(code: f64, one: f64) -> [f64; 4] {
    let is_called = !code.is_nan();
    let carries = [code >= 0.5 * one, code <= 1.5 * one];
    [is_called.into(), if is_called { code } else { 0.0 }, carries[0].into(), carries[1].into()]
}
