//! Counts sparse records, whose samples all have one code except for the few that are listed.
//!
//! The records go through the samples together, a *stretch* at a time. What each listed sample adds to a sum is
//! gathered once for all scans. Each scan then adds up those of its own samples, a vector at a time and in the
//! same order on every processor.

use std::array::from_fn;
use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast};
use cofit_genotypes::{Dosages, MISSING};
use cofit_regression::DosageCounts;
use cofit_regression::linalg::lanes::{LANES, Lanes, inlined};

use super::columns::Columns;
use super::counted_samples::{CountedSamples, SetSums};
use super::counts::CountTask;
use super::group::SparseRecord;
use super::members::Members;
use super::sample_list::LIST_COLUMNS;
use crate::simd::{MAX_LANES, SimdVector, Vectorised, prefetch};

/// The number of samples in a stretch. Tuned: with fewer, each record's sums are added up too often.
pub(super) const STRETCH: usize = 8192;
/// The number of terms in float32: the changes in both counts of carriers, and the products with the members'
/// columns. A stretch is too short for those counts to be rounded.
const SHORT_TERMS: usize = 2 + LIST_COLUMNS;
/// The number of all terms. Before the short ones come the change in the code, and its square.
const TERMS: usize = 2 + SHORT_TERMS;
/// The most entries that are decoded before they are counted, which limits the memory.
const MAX_ENTRIES: usize = 1 << 19;
/// The most entries of a stretch whose terms are gathered together, unless one record has more. They then fit
/// in the L2 cache.
const MAX_GATHERED: usize = STRETCH / 2;

/// The work of counting some sparse records into their rows of the replies. It gives `None` if one does not
/// decode.
pub(super) struct SparseCounting<'a> {
    pub tasks: &'a [CountTask<'a>],
    pub records: &'a [SparseRecord<'a>],
    pub replies: &'a mut [Vec<DosageCounts>],
    pub buffers: &'a mut SparseBuffers,
}

/// One thread's working memory, for the gathered entries.
#[derive(Default)]
pub(super) struct SparseBuffers(Vec<Entries>);

/// A vector of one record's listed samples in a stretch. A last one is padded with zeros.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Entries {
    /// Each one's code less the base, or 1 if it lacks a call.
    changes: [f64; MAX_LANES],
    /// The same in float32.
    short_changes: [f32; MAX_LANES],
    short_terms: [[f32; MAX_LANES]; SHORT_TERMS],
    /// Each one's index in the store.
    samples: [u32; MAX_LANES],
}

impl Vectorised for SparseCounting<'_> {
    type Output = Option<()>;

    fn run<V: SimdVector<Real = f32>>(self) -> Option<()> {
        let Self { tasks, records, replies, buffers } = self;
        let set = |record: &SparseRecord, row: usize| tasks[record.rows[row].request].samples;
        let mut records = records.iter().peekable();
        while let Some(members) = records.peek().map(|record| &set(record, 0).subset.members) {
            let (mut decoded, mut entries) = (Vec::new(), 0);
            let is_alike = |record: &SparseRecord| set(record, 0).subset.members.key == members.key;
            while let Some(record) = records.next_if(|it| entries < MAX_ENTRIES && is_alike(it)) {
                let listed = ListedRecord::decode(record)?;
                entries += listed.parts[0].samples.len() + listed.parts[1].samples.len();
                decoded.push(listed);
            }
            let mut scans = ScanSums::zeros(tasks, &decoded);
            for first in (0..members.flags.len()).step_by(STRETCH) {
                crate::pause::pause_point();
                add_stretch::<V>((first, members), &mut decoded, &mut scans, buffers);
            }
            let sums = &mut SetSums::default();
            for scan in &scans {
                V::enabled(
                    #[inline(always)]
                    || scan.write(&decoded, replies, sums),
                );
            }
        }
        Some(())
    }
}

/// A decoded sparse record.
struct ListedRecord<'a> {
    record: &'a SparseRecord<'a>,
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
    /// The number of samples that have been gathered.
    done: usize,
    /// Where the last ones are among the gathered entries.
    gathered: Range<usize>,
}

impl<'a> ListedRecord<'a> {
    fn decode(record: &'a SparseRecord<'a>) -> Option<Self> {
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
        Some(Self {
            record,
            base,
            one,
            parts: [Part { samples, changes, ..Part::default() }, missing],
        })
    }

    /// Appends the listed samples of the stretch from `first` on to `all`, with these `rows` of columns.
    #[inline(always)]
    fn gather(&mut self, first: usize, rows: &[[f32; LIST_COLUMNS]], all: &mut Vec<Entries>) {
        let (base, one, at_base) = (self.base, self.one, carries(self.base, self.one));
        for Part { samples, changes, done, gathered } in &mut self.parts {
            let start = *done;
            *done += samples[start..].partition_point(|&it| (it as usize) < first + STRETCH);
            *gathered = all.len()..all.len() + (*done - start).div_ceil(MAX_LANES);
            all.resize(gathered.end, Entries::zeroed());
            let listed = samples[start..*done]
                .chunks(MAX_LANES)
                .zip(changes[start..*done].chunks(MAX_LANES));
            for (entries, (listed, changes)) in all[gathered.clone()].iter_mut().zip(listed) {
                entries.changes[..changes.len()].copy_from_slice(changes);
                for (lane, &sample) in listed.iter().enumerate().take(MAX_LANES) {
                    entries.samples[lane] = sample;
                    let row = rows.get(sample as usize).into_iter().flatten();
                    entries.short_terms[2..]
                        .iter_mut()
                        .zip(row)
                        .for_each(|(to, &it)| to[lane] = it);
                }
                for lane in 0..MAX_LANES {
                    let [from_zero, from_two] = carries(base + entries.changes[lane], one);
                    entries.short_changes[lane] = entries.changes[lane] as f32;
                    entries.short_terms[0][lane] = from_zero - at_base[0];
                    entries.short_terms[1][lane] = from_two - at_base[1];
                }
                for terms in &mut entries.short_terms[2..] {
                    terms.iter_mut().zip(&entries.short_changes).for_each(|(it, by)| *it *= by);
                }
            }
            // The next stretch's rows arrive while the scans take this one.
            for &sample in
                samples[*done..].iter().take(*done - start).take_while(|_| !rows.is_empty())
            {
                prefetch(rows, sample as usize);
            }
        }
    }
}

/// Returns whether a code is a dosage of at least 0.5, and whether it is one of at most 1.5.
#[inline(always)]
fn carries(code: f64, one: f64) -> [f32; 2] {
    [code >= 0.5 * one, code <= 1.5 * one].map(f32::from)
}

/// Adds the stretch from the sample `first` on to all scans' sums.
fn add_stretch<V: SimdVector<Real = f32>>(
    (first, members): (usize, &Members),
    records: &mut [ListedRecord],
    scans: &mut [ScanSums],
    SparseBuffers(entries): &mut SparseBuffers,
) {
    let shares = scans.iter().any(|scan| scan.set.columns.shared > 0);
    let (rows, mut next) = (if shares { &members.rows[..] } else { &[] }, 0);
    while next < records.len() {
        let start = next;
        entries.clear();
        V::enabled(
            #[inline(always)]
            || {
                while next < records.len() && entries.len() * MAX_LANES < MAX_GATHERED {
                    records[next].gather(first, rows, entries);
                    next += 1;
                }
            },
        );
        for number in 0..if entries.is_empty() { 0 } else { scans.len() } {
            let upcoming = scans.get(number + 1).map_or(&[][..], |it| &it.set.columns.marked);
            scans[number].add::<V>((first, start..next), (records, entries), upcoming);
        }
    }
}

/// One task's running sums.
struct ScanSums<'a> {
    set: &'a CountedSamples,
    request: usize,
    /// The task's rows in the order of their records, each with its record's number.
    rows: Vec<(usize, usize)>,
    /// For each of those and each part of its record, the [`TERMS`] and the products with the set's own columns.
    sums: Vec<f64>,
}

impl<'a> ScanSums<'a> {
    /// Returns zeros for each task that asks about any of the `records`.
    fn zeros(tasks: &[CountTask<'a>], records: &[ListedRecord]) -> Vec<Self> {
        let new = |(request, task): (usize, &CountTask<'a>)| Self {
            set: task.samples,
            request,
            rows: Vec::with_capacity(records.len().min(task.variants.len())),
            sums: Vec::new(),
        };
        let mut scans = Vec::from_iter(tasks.iter().enumerate().map(new));
        for (number, listed) in records.iter().enumerate() {
            listed.record.rows.iter().for_each(|it| scans[it.request].rows.push((it.row, number)));
        }
        scans.retain(|scan| !scan.rows.is_empty());
        scans.iter_mut().for_each(|it| it.sums = vec![0.0; it.rows.len() * 2 * it.width()]);
        scans
    }

    fn width(&self) -> usize {
        TERMS + self.set.columns.own.count()
    }

    /// Adds the stretch from `first` on, of the records with these `numbers`. It prefetches their
    /// entries in the `upcoming` scan's [`marked`](super::counted_samples::SetColumns::marked).
    fn add<V: SimdVector<Real = f32>>(
        &mut self,
        (first, numbers): (usize, Range<usize>),
        (records, entries): (&[ListedRecord], &[Entries]),
        upcoming: &[u32],
    ) {
        let (set, width) = (self.set, self.width());
        let [start, end] =
            [numbers.start, numbers.end].map(|at| self.rows.partition_point(|it| it.1 < at));
        let (rows, sums) = (&self.rows[start..end], &mut self.sums[2 * start * width..]);
        let parts = || {
            rows.iter()
                .flat_map(|row| &records[row.1].parts)
                .map(|it| &entries[it.gathered.clone()])
        };
        let marked = set.columns.marked[first..].first_chunk().expect("it is padded");
        let own = &set.columns.own;
        V::enabled(
            #[inline(always)]
            || {
                for (entries, sums) in parts().zip(sums.chunks_exact_mut(width)) {
                    if entries.is_empty() {
                        continue;
                    }
                    match set.columns.shared {
                        0 => add_terms::<V, 2>(entries, (marked, upcoming), sums),
                        _ => add_terms::<V, SHORT_TERMS>(entries, (marked, upcoming), sums),
                    }
                }
                for column in usize::from(set.columns.marks_first())..own.count() {
                    for (entries, sums) in parts().zip(sums.chunks_exact_mut(width)) {
                        sums[TERMS + column] += product::<V>(entries, own, column);
                    }
                }
            },
        );
    }

    /// Writes the task's counts, once all samples have been added. `sums` is working memory.
    #[inline(always)]
    fn write(
        &self,
        records: &[ListedRecord],
        replies: &mut [Vec<DosageCounts>],
        sums: &mut SetSums,
    ) {
        let (set, width) = (self.set, self.width());
        for (rows, all) in self.rows.chunks(LANES).zip(self.sums.chunks(LANES * 2 * width)) {
            // The last row fills any spare lanes.
            let places: [usize; LANES] = from_fn(|lane| lane.min(rows.len() - 1));
            let records = places.map(|place| &records[rows[place].1]);
            let sum = inlined(
                #[inline(always)]
                |number: usize| Lanes::of(&places, |place| all[2 * width * place + number]),
            );
            (sums.missing, sums.total, sums.squares) = (sum(width), sum(0), sum(1));
            for (part, to) in [(0, &mut sums.products), (width, &mut sums.of_missing)] {
                to.clear();
                for first in (part + TERMS..part + width).step_by(set.columns.digits) {
                    to.push((first..first + set.columns.digits).map(sum).sum());
                }
                for column in 0..set.columns.shared {
                    to.push(sum(part + TERMS - LIST_COLUMNS + column));
                }
            }
            let codes = [Lanes::of(&records, |it| it.base), Lanes::of(&records, |it| it.one)];
            for (lane, (&(row, _), counts)) in rows.iter().zip(set.counts(codes, sums)).enumerate()
            {
                let ListedRecord { base, one, .. } = *records[lane];
                let (changes, at_base) = (&all[2 * width * lane + 2..], carries(base, one));
                let [away_from_zero, away_from_two] = from_fn(|i| {
                    (changes[i] + f64::from(at_base[i]) * f64::from(counts.called)) as u32
                });
                if !base.is_nan() {
                    replies[self.request][row] =
                        DosageCounts { away_from_zero, away_from_two, ..counts };
                }
            }
        }
    }
}

/// Returns the product of the entries' changes with one of some `columns` of words.
#[inline(always)]
fn product<V: SimdVector>(all: &[Entries], columns: &Columns, column: usize) -> f64 {
    let (mut sum, mut values) = (V::Wide::zeroed(), [0.0; MAX_LANES]);
    for entries in all {
        columns.gather(column, &entries.samples, &mut values);
        let [changes, values]: [[V::Wide; 2]; 2] = [cast(entries.changes), cast(values)];
        sum = changes[0].mul_add(values[0], changes[1].mul_add(values[1], sum));
    }
    sum.total()
}

/// Adds the terms of those entries that are `marked` to `sums`, without all but `N` of the short ones. It also
/// adds the product with the values in `marked`, to the sum of the set's first own column.
#[inline(always)]
fn add_terms<V: SimdVector<Real = f32>, const N: usize>(
    all: &[Entries],
    (marked, upcoming): (&[u32; STRETCH], &[u32]),
    sums: &mut [f64],
) {
    let (mut long, mut short, mut product) =
        ([V::Wide::zeroed(); 2], [V::zeroed(); N], V::zeroed());
    for entries in all {
        let values: [u32; MAX_LANES] = from_fn(|it| marked[entries.samples[it] as usize % STRETCH]);
        product =
            cast::<_, V>(entries.short_changes).mul_add(cast(values.map(|it| it & !1)), product);
        for &sample in &entries.samples[..if upcoming.is_empty() { 0 } else { MAX_LANES }] {
            prefetch(upcoming, sample as usize);
        }
        let weights = values.map(|it| (it & 1) as i32);
        let [changes, long_weights]: [[V::Wide; 2]; 2] =
            [cast(entries.changes), cast(weights.map(f64::from))];
        let [low, high] = [changes[0] * long_weights[0], changes[1] * long_weights[1]];
        long = [long[0] + (low + high), low.mul_add(low, high.mul_add(high, long[1]))];
        let weights: V = cast(weights.map(|it| it as f32));
        for (sum, &terms) in short.iter_mut().zip(&entries.short_terms) {
            *sum = weights.mul_add(cast(terms), *sum);
        }
    }
    for term in 0..2 {
        sums[term] += long[term].total();
    }
    for term in 0..N {
        sums[2 + term] += short[term].total();
    }
    if let Some(sum) = sums.get_mut(TERMS) {
        *sum += product.total();
    }
}
