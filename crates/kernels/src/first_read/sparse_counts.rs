//! Counts sparse records, whose samples all have one code except for the few that are listed.
//!
//! What each listed sample adds to a sum is gathered once for all scans. Each scan then adds up those of its
//! own samples, eight at a time and in the same order on every processor.

use std::array::from_fn;

use bytemuck::cast;
use cofit_genotypes::{Dosages, MISSING};
use cofit_regression::DosageCounts;

use super::counted_samples::{CountedSamples, SetSums};
use super::counts::CountTask;
use super::group::SparseRecord;
use super::members::Members;
use super::sample_list::LIST_COLUMNS;
use crate::simd::{SimdVector, Vectorised, prefetch};

/// All records take this many samples in turn, so that all scans' columns for those stay in the L2 cache.
const STRETCH: u32 = 8192;
/// The most listed samples whose terms are gathered together. Those then fit in the L1 cache.
const TILE: usize = 256;
/// The number of lanes in a float64 vector.
const LANES: usize = 8;
/// The number of terms that need no column: a change, its square, and the changes in both counts of carriers.
const COUNTS: usize = 4;
/// The number of terms, with the products with the members' columns.
const TERMS: usize = COUNTS + LIST_COLUMNS;
/// The most entries that are decoded before they are counted, which limits the memory.
const MAX_ENTRIES: usize = 1 << 19;

/// The work of counting some sparse records into their rows of the replies. It gives `None` if one does not
/// decode.
pub(super) struct SparseCounting<'a> {
    pub tasks: &'a [CountTask<'a>],
    pub records: &'a [SparseRecord<'a>],
    pub replies: &'a mut [Vec<DosageCounts>],
}

impl Vectorised for SparseCounting<'_> {
    type Output = Option<()>;

    fn run<V: SimdVector<Real = f32>>(self) -> Option<()> {
        let Self { tasks, records, replies } = self;
        let (mut records, mut tile) = (records.iter().peekable(), Box::new(Tile::new()));
        while let Some(samples) = records.peek().map(|record| record.chunk.sample_count()) {
            let (mut decoded, mut entries) = (Vec::new(), 0);
            while let Some(record) = records.next_if(|_| entries < MAX_ENTRIES) {
                let sets = record.rows.iter().map(|row| tasks[row.request].samples).collect();
                let listed = ListedRecord::decode(record, sets)?;
                entries += listed.parts[0].samples.len() + listed.parts[1].samples.len();
                decoded.push((record, listed));
            }
            for end in (0..samples).step_by(STRETCH as usize).map(|it| it.saturating_add(STRETCH)) {
                decoded
                    .iter_mut()
                    .for_each(|(_, listed)| listed.add_until::<V::Wide>(end, &mut tile));
            }
            for (record, listed) in decoded {
                for (row, counts) in record.rows.iter().zip(listed.counts()) {
                    replies[row.request][row.row] = counts;
                }
            }
        }
        Some(())
    }
}

/// A sparse record, with its running sums over some sets that have the same members.
struct ListedRecord<'a> {
    sets: Vec<&'a CountedSamples>,
    /// The code of a sample that is not listed, which is NaN if nobody has a dosage.
    base: f64,
    /// The code of a dosage of 1.
    one: f64,
    /// The listed samples that have a call, and the others.
    parts: [Part; 2],
}

/// Some of a record's listed samples.
#[derive(Default)]
struct Part {
    samples: Vec<u32>,
    /// Each one's code less the base, or 1 if it lacks a call.
    changes: Vec<f64>,
    /// The number of samples that have been added.
    done: usize,
    /// For each set in turn, the sums of the [`TERMS`] and the products with its own columns.
    sums: Vec<f64>,
}

fn sums_of(set: &CountedSamples) -> usize {
    TERMS + set.columns.own.count()
}

impl<'a> ListedRecord<'a> {
    fn decode(record: &SparseRecord, sets: Vec<&'a CountedSamples>) -> Option<Self> {
        let (chunk, variant) = (record.chunk, record.variant);
        let value = |code: u16| if code == MISSING { f64::NAN } else { code.into() };
        crate::pause::pause_point();
        let (base, one, (mut samples, mut changes)) = match chunk.sparse_floats(variant) {
            Some(listed) => (chunk.major_homozygote(variant).into(), 1.0, listed),
            None => {
                let mut decoded = Dosages::default();
                chunk.decode(variant, &mut decoded).ok()?;
                let Dosages::Sparse { base, indices, codes, denominator, .. } = decoded else {
                    return None;
                };
                (value(base), denominator.into(), (indices, codes.into_iter().map(value).collect()))
            }
        };
        let mut missing = Part::default();
        if chunk.has_missing(variant) {
            let mut is_missing = changes.iter().map(|code: &f64| code.is_nan());
            missing.samples.extend(samples.extract_if(.., |_| is_missing.next() == Some(true)));
            missing.changes.resize(missing.samples.len(), 1.0);
            changes.retain(|code| !code.is_nan());
        }
        changes.iter_mut().for_each(|code| *code -= base);
        let mut parts = [Part { samples, changes, ..Part::default() }, missing];
        let sums = sets.iter().map(|set| sums_of(set)).sum();
        parts.iter_mut().for_each(|part| part.sums.resize(sums, 0.0));
        Some(Self { sets, base, one, parts })
    }

    /// Adds the listed samples before `end` that have not been added yet.
    fn add_until<D: SimdVector<Real = f64>>(&mut self, end: u32, tile: &mut Tile) {
        let members = self.sets.iter().find(|set| set.columns.shared > 0).map(|set| &*set.members);
        for Part { samples, changes, done, sums } in &mut self.parts {
            let start = *done;
            *done += samples[start..].partition_point(|&sample| sample < end);
            let tiles = samples[start..*done].chunks(TILE).zip(changes[start..*done].chunks(TILE));
            for (listed, changes) in tiles {
                D::enabled(
                    #[inline(always)]
                    || {
                        tile.gather((listed, changes), [self.base, self.one], members);
                        let mut rest = &mut sums[..];
                        for set in &self.sets {
                            let sums =
                                rest.split_off_mut(..sums_of(set)).expect("each set has sums");
                            tile.add::<D>(listed, set, sums);
                        }
                    },
                );
            }
            // The next stretch's rows arrive while the other records take this one.
            for &sample in samples[*done..].iter().take(TILE) {
                members.inspect(|members| prefetch(&members.rows, sample as usize));
            }
        }
    }

    /// Returns the counts over each set, once all samples have been added.
    fn counts(&self) -> impl Iterator<Item = DosageCounts> {
        let (mut sums, mut first, at_base) = (SetSums::default(), 0, carries(self.base, self.one));
        self.sets.iter().map(move |set| {
            let [called, missing] =
                self.parts.each_ref().map(|it| &it.sums[first..][..sums_of(set)]);
            first += sums_of(set);
            if self.base.is_nan() {
                return DosageCounts::default();
            }
            (sums.missing, sums.total, sums.squares) = (missing[0], called[0], called[1]);
            for (from, to) in [(called, &mut sums.products), (missing, &mut sums.of_missing)] {
                to.clear();
                to.extend(
                    from[TERMS..].chunks(set.columns.digits).map(|it| it.iter().sum::<f64>()),
                );
                to.extend(&from[COUNTS..][..set.columns.shared]);
            }
            let counts = set.counts([self.base, self.one], &mut sums);
            let [away_from_zero, away_from_two] =
                from_fn(|i| (called[2 + i] + at_base[i] * f64::from(counts.called)) as u32);
            DosageCounts { away_from_zero, away_from_two, ..counts }
        })
    }
}

/// Returns whether a code is a dosage of at least 0.5, and whether it is one of at most 1.5.
#[inline(always)]
fn carries(code: f64, one: f64) -> [f64; 2] {
    [code >= 0.5 * one, code <= 1.5 * one].map(f64::from)
}

/// The terms of some listed samples.
#[repr(C, align(64))]
struct Tile {
    terms: [[f64; TILE + LANES]; TERMS],
    /// Each sample's bit in its word of a set's [`bits`](CountedSamples::bits), or zero beyond the last.
    masks: [u64; TILE],
    /// Those words of one set.
    words: [u64; TILE],
    /// The samples' values in one of that set's own columns.
    own: [f64; TILE],
}

impl Tile {
    fn new() -> Self {
        Self { terms: [[0.0; _]; _], masks: [0; _], words: [0; _], own: [0.0; _] }
    }

    #[inline(always)]
    fn gather(
        &mut self,
        (samples, changes): (&[u32], &[f64]),
        [base, one]: [f64; 2],
        members: Option<&Members>,
    ) {
        let (count, at_base) = (samples.len().min(TILE), carries(base, one));
        for (i, (&sample, &change)) in samples[..count].iter().zip(changes).enumerate() {
            let [from_zero, from_two] = carries(base + change, one);
            (self.terms[0][i], self.terms[1][i]) = (change, change * change);
            (self.terms[2][i], self.terms[3][i]) = (from_zero - at_base[0], from_two - at_base[1]);
            self.masks[i] = 1 << (sample % 64);
        }
        self.masks[count..count.next_multiple_of(LANES)].fill(0);
        let Some(members) = members else { return };
        for (i, (&sample, &change)) in samples[..count].iter().zip(changes).enumerate() {
            for (terms, value) in self.terms[COUNTS..].iter_mut().zip(members.rows[sample as usize])
            {
                terms[i] = change * f64::from(value);
            }
        }
    }

    /// Adds the terms of those of the gathered `samples` that are in `set` to its `sums`.
    #[inline(always)]
    fn add<D: SimdVector<Real = f64>>(
        &mut self,
        samples: &[u32],
        set: &CountedSamples,
        sums: &mut [f64],
    ) {
        for (word, &sample) in self.words.iter_mut().zip(samples) {
            *word = set.bits[sample as usize / 64];
        }
        let steps = samples.len().min(TILE).div_ceil(LANES);
        match set.columns.shared {
            0 => self.add_terms::<D, COUNTS>(steps, sums),
            _ => self.add_terms::<D, TERMS>(steps, sums),
        }
        for (column, sum) in sums[TERMS..].iter_mut().enumerate() {
            self.own[LANES * (steps - 1)..][..LANES].fill(0.0);
            set.columns.own.gather(column, samples, &mut self.own);
            let mut product = D::zeroed();
            for (&change, &value) in self.terms[0]
                .as_chunks::<LANES>()
                .0
                .iter()
                .zip(&self.own.as_chunks::<LANES>().0[..steps])
            {
                product = cast::<_, D>(change).mul_add(cast(value), product);
            }
            *sum += product.total();
        }
    }

    #[inline(always)]
    fn add_terms<D: SimdVector<Real = f64>, const N: usize>(&self, steps: usize, sums: &mut [f64]) {
        let mut parts = [D::zeroed(); N];
        for first in (0..steps.min(TILE / LANES)).map(|step| step * LANES) {
            let is_in = |lane: usize| self.words[first + lane] & self.masks[first + lane] != 0;
            let weights: D =
                cast::<[f64; LANES], _>(from_fn(|lane| if is_in(lane) { 1.0 } else { 0.0 }));
            for (part, terms) in parts.iter_mut().zip(&self.terms) {
                *part = weights
                    .mul_add(cast::<[f64; LANES], _>(from_fn(|it| terms[first + it])), *part);
            }
        }
        sums.iter_mut().zip(&parts).for_each(|(sum, part)| *sum += part.total());
    }
}
