//! Goes through dense records once before their logistic first read. It counts each scan's calls and carriers,
//! measures how much its dosages vary, regresses the dosages on the ancestry columns, and reads linear scans.
//!
//! All of these are products of columns with a few planes of words, so the scans share the decoding.

use std::ops::Range;
use std::ptr;

use cofit_regression::DosageCounts;
use cofit_regression::linalg::lanes::{LANES, Lanes, from_fn, inlined};

use super::ancestry::{DosageFit, PreparedAncestry};
use super::columns::{BLOCK, Columns};
use super::counted_samples::{CountedSamples, SetSums};
use super::linear::{LinearColumns, LinearSums};
use super::members::{Members, Subset};
use super::product::{PlaneSlot, Planes, Product, WINDOW_REGISTERS};
use super::records::{DenseRecord, SPAN};
use super::sample_list::{LaneSums, ListSums};
use super::words::{CARRIES, CENTRED, FRACTIONS, PLANE_REGISTERS, UNCALLED, Wanted, WordCutter};
use super::{Buffers, sweeps};
use crate::simd::register::{Aligned, Register};

/// What a survey is for. All its scans must have the same members.
#[derive(Clone, Copy, Default)]
pub(super) struct Purpose<'a> {
    /// The sets of samples to count over.
    pub sets: &'a [&'a CountedSamples],
    /// The survey stops counting carriers once every set has this many of each allele.
    pub enough: u32,
    /// The ancestry to regress on.
    pub ancestry: Option<&'a PreparedAncestry>,
    /// The linear scans to read.
    pub linear: &'a [&'a LinearColumns],
}

/// The sums of some records. A pair has those of [`CENTRED`] and of [`UNCALLED`].
pub(super) struct Survey<'a> {
    purpose: Purpose<'a>,
    pub records: &'a [DenseRecord<'a>],
    /// The sums over all members, if anything needs them.
    everybody: Option<[ListSums<'a>; 2]>,
    /// The sums over each set's list, unless a linear scan has the same list.
    listed: Vec<Option<[ListSums<'a>; 2]>>,
    /// The products with all sets' own columns, and the number of each set's first.
    own: [Product<'a>; 2],
    first_own: Vec<usize>,
    carries: Product<'a>,
    fractions: Product<'a>,
    pub linear: Option<LinearSums<'a>>,
}

impl<'a> Survey<'a> {
    /// Reads the records of a group, which have this many `samples`. Returns `None` if a record is malformed.
    pub(super) fn of<V: Register>(
        records: &'a [DenseRecord<'a>],
        samples: usize,
        purpose: Purpose<'a>,
        Buffers { span, planes: buffer, spare, .. }: &mut Buffers,
    ) -> Option<Self> {
        let mut survey = Self::zeros::<V>(records, purpose, spare);
        let (mut records, with_missing) = (records.to_vec(), registers_with_missing::<V>(records));
        let cutters = Vec::from_iter(records.chunks(V::LANES).map(WordCutter::<V>::new));
        let mut lacking = Vec::from_iter(0..records.len());
        buffer.grow::<V>(cutters.len() * PLANE_REGISTERS + WINDOW_REGISTERS);
        for start in (0..samples).step_by(SPAN) {
            let end = samples.min(start + SPAN);
            for (sweep, lanes) in sweeps::<V>(records.len(), purpose.linear.len()) {
                let records = &mut records[lanes.clone()];
                span.decode::<V>(records, end - start)?;
                let fractions = records.iter().any(DenseRecord::has_fractions);
                let fractions = fractions && !purpose.sets.is_empty();
                for block in start / BLOCK..end.div_ceil(BLOCK) {
                    // Most variants have enough carriers after a block or two.
                    if start == 0 || block == start / BLOCK {
                        lacking.retain(|&it| !lanes.contains(&it) || survey.lacks_carriers(it));
                    }
                    let searched = registers_of::<V>(&lacking, &lanes);
                    let buffers = buffer.view_mut().chunks_exact_mut(PLANE_REGISTERS);
                    for (register, buffer) in sweep.clone().zip(buffers) {
                        let wanted = Wanted { carries: searched.contains(&register), fractions };
                        cutters[register].cut(
                            (span, register - sweep.start, block),
                            wanted,
                            buffer,
                        );
                    }
                    let (buffers, registers) = (buffer.view(), sweep.clone());
                    let all = Planes::<V> { buffers, stride: PLANE_REGISTERS, block, registers };
                    survey.add([&all, &all.only(before(&sweep, with_missing))]);
                    survey.carries.add(&all.only(searched.clone()));
                    if fractions {
                        survey.fractions.add(&all);
                    }
                }
            }
        }
        survey.linear.iter_mut().for_each(LinearSums::collect::<V>);
        Some(survey)
    }

    fn zeros<V: Register>(
        records: &'a [DenseRecord<'a>],
        purpose: Purpose<'a>,
        spare: &mut Vec<Aligned>,
    ) -> Self {
        let (Purpose { sets, ancestry, linear, .. }, registers) =
            (purpose, records.len().div_ceil(V::LANES));
        let (slots, lanes) = ([CENTRED, UNCALLED], registers * V::LANES);
        let subsets =
            sets.iter().map(|set| &*set.subset).chain(linear.iter().map(|it| &*it.analysed));
        let mut subtracted = subsets.filter(|subset| subset.subtracts).map(|it| &*it.members);
        let members: Option<&Members> = ancestry.map(|it| &*it.members).or(subtracted.next());
        let has_columns = ancestry.is_some()
            || sets.iter().any(|set| set.subset.subtracts && set.columns.shared > 0);
        let mut over = |list| slots.map(|slot| ListSums::new::<V>(list, slot, registers, spare));
        let everybody =
            members.map(|it| over((&it.list, if has_columns { usize::MAX } else { 0 })));
        let listed = sets.iter().map(|set| {
            let is_own = !linear.iter().any(|it| ptr::eq(&*it.analysed, &*set.subset));
            is_own.then(|| over((&set.subset.list, set.columns.shared)))
        });
        let listed = listed.collect();
        let sweeps = [registers, registers_with_missing::<V>(records)].map(|end| {
            Vec::from_iter(sweeps::<V>(records.len(), linear.len()).map(|it| before(&it.0, end)))
        });

        let mut product = |planes: &[PlaneSlot], columns: fn(&CountedSamples) -> &Columns| {
            let (mut product, mut firsts) = (Product::new(lanes), Vec::new());
            for &plane in planes {
                firsts = product.push(plane, sets.iter().map(|it| columns(it).all()));
            }
            (product.start(spare), firsts)
        };
        let [(centred, first_own), (uncalled, _)] =
            slots.map(|slot| product(&[slot], |set| &set.columns.own));
        Self {
            purpose,
            records,
            everybody,
            listed,
            own: [centred, uncalled],
            first_own,
            carries: product(&CARRIES, |set| &set.indicator).0,
            fractions: product(&FRACTIONS, |set| &set.indicator).0,
            linear: (!linear.is_empty())
                .then(|| LinearSums::new::<V>(linear, registers, sweeps, spare)),
        }
    }

    /// Adds one block, given all its registers and those that lack calls.
    fn add<V: Register>(&mut self, planes: [&Planes<V>; 2]) {
        for (number, planes) in planes.into_iter().enumerate() {
            for sums in self.everybody.iter_mut().chain(self.listed.iter_mut().flatten()) {
                sums[number].add(planes);
            }
            self.own[number].add(planes);
        }
        if let Some(linear) = &mut self.linear {
            linear.add(planes);
        }
    }

    fn lacks_carriers(&self, lane: usize) -> bool {
        let Purpose { sets, enough, .. } = self.purpose;
        (0..2 * sets.len()).any(|column| -self.carries.sums(column)[lane] < f64::from(enough))
    }

    /// Gives the survey's memory back, in the reverse of the order in which it took it.
    pub(super) fn finish(self, Buffers { spare, .. }: &mut Buffers) {
        self.linear.into_iter().for_each(|linear| linear.finish(spare));
        let products = self.own.into_iter().chain([self.carries, self.fractions]);
        products.rev().for_each(|product| product.finish(spare));
        let lists = self.everybody.into_iter().chain(self.listed.into_iter().flatten()).flatten();
        lists.rev().for_each(|sums| sums.finish(spare));
    }

    /// Returns the counts of the records from number `first` on, among the set with this `number`. Carriers may be
    /// counted only up to what was called enough. `sums` is working memory.
    #[inline(always)]
    pub(super) fn counts(
        &self,
        number: usize,
        first: usize,
        sums: &mut SetSums,
    ) -> [DosageCounts; LANES] {
        let (set, sets) = (self.purpose.sets[number], self.purpose.sets.len());
        let (digits, first_own) = (set.columns.digits, self.first_own[number]);
        let listed = match &self.listed[number] {
            Some(own) => own.each_ref(),
            None => self.linear.as_ref().expect("a scan has the list").over(&set.subset),
        };
        let over_set = inlined(
            #[inline(always)]
            |plane: usize| self.over(&set.subset, (plane, listed[plane]), first),
        );
        for (plane, sign, to) in [(0, 1.0, &mut sums.products), (1, -1.0, &mut sums.of_missing)] {
            to.clear();
            for column in (first_own..first_own + set.columns.own.count()).step_by(digits) {
                let mut sum = Lanes::ZERO;
                for digit in column..column + digits {
                    sum += self.own[plane].lanes(digit, first);
                }
                to.push(sign * sum);
            }
            for column in 0..set.columns.shared {
                to.push(sign * over_set(plane).product(column));
            }
        }
        (sums.missing, sums.total) = (-over_set(1).total(), over_set(0).total());
        sums.squares = over_set(0).squares(0) + over_set(0).squares(1);
        let one = self.denominators(first);
        let fractions =
            self.fractions.lanes(number, first) + self.fractions.lanes(sets + number, first);
        let (fractions, mut all) = (fractions / one, set.counts([one; 2], sums));
        let [from_zero, from_two] =
            [-self.carries.lanes(number, first), -self.carries.lanes(sets + number, first)];
        for (lane, counts) in all.iter_mut().enumerate() {
            counts.away_from_zero = from_zero.0[lane] as u32;
            counts.away_from_two = from_two.0[lane] as u32;
            counts.dosage += fractions.0[lane];
        }
        all
    }

    /// Returns the denominators of the records from number `first` on. The last fills any spare lanes.
    #[inline(always)]
    pub(super) fn denominators(&self, first: usize) -> Lanes {
        let last = self.records.len() - 1;
        Lanes(from_fn(|lane| self.records[last.min(first + lane)].denominator.into()))
    }

    /// Returns some records' sums over all members, of the first or the second of a pair of planes.
    #[inline(always)]
    fn of_members(&self, plane: usize, first: usize) -> LaneSums<'_> {
        self.everybody.as_ref().expect("the survey's purpose needs them")[plane].of(first)
    }

    /// Does the same for a `subset` of the members, given that plane's sums over its list.
    #[inline(always)]
    pub(super) fn over<'b>(
        &'b self,
        subset: &Subset,
        (plane, listed): (usize, &'b ListSums),
        first: usize,
    ) -> LaneSums<'b> {
        match subset.subtracts {
            true => self.of_members(plane, first).less(listed.of(first)),
            false => listed.of(first),
        }
    }

    /// Returns each record's regression, or nothing if the survey had no ancestry.
    pub(super) fn fits(&self) -> impl Iterator<Item = DosageFit> {
        let fit = |(lane, record)| {
            let ancestry = self.purpose.ancestry?;
            let [centred, uncalled] = [0, 1].map(|plane| self.of_members(plane, lane));
            let sums = |column| [centred.product(column).0[0], -uncalled.product(column).0[0]];
            let regressors = (0..ancestry.columns()).map(sums);
            let (totals, squares) =
                ([centred.total(), -uncalled.total()], centred.squares(0) + centred.squares(1));
            Some(ancestry.fit(record, (totals.map(|it| it.0[0]), squares.0[0]), regressors))
        };
        self.records.iter().enumerate().filter_map(fit)
    }
}

/// Returns the number of registers with a record that lacks calls. A group has such records first.
fn registers_with_missing<V: Register>(records: &[DenseRecord]) -> usize {
    records.partition_point(|record| record.has_missing).div_ceil(V::LANES)
}

/// Returns those of some `registers` that come before the `end`.
fn before(registers: &Range<usize>, end: usize) -> Range<usize> {
    registers.start..end.clamp(registers.start, registers.end)
}

/// Returns the shortest range of registers that holds all of the ascending `chosen` lanes among `lanes`.
fn registers_of<V: Register>(chosen: &[usize], lanes: &Range<usize>) -> Range<usize> {
    let [first, end] = [lanes.start, lanes.end].map(|at| chosen.partition_point(|&lane| lane < at));
    match first < end {
        true => chosen[first] / V::LANES..chosen[end - 1] / V::LANES + 1,
        false => lanes.start / V::LANES..lanes.start / V::LANES,
    }
}
