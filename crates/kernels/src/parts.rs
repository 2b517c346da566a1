//! Counts the [parts](VariantPart) of variants: their genotypes, or their dosages in cases and controls.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use cofit_core::{Coding, Genotype};
use cofit_genotypes::{Dosages, MISSING, SimdLevel};
use cofit_regression::linalg::{compensated_total, dot};
use cofit_regression::{
    CarrierLimit, Design, DosageCounts, SampleGroup, VariantPart, Variation, Work,
};

use crate::simd::register::{OnRegisters, Register, with_registers};
use crate::{ChunkTask, KernelError, PreparedDesign};

/// The number of samples that a search for carriers tests at a time. It was not tuned.
const SEARCH_SAMPLES: usize = 64;

/// The sets of samples over which a design's parts are counted. An ordinary scan has none.
#[derive(Default)]
pub(crate) struct PartSets {
    analysed: Option<SampleSet>,
    /// Those of them who have two X chromosomes. Their limit is made when a variant first needs it.
    diploid: Option<(SampleSet, OnceLock<CarrierLimit>)>,
    /// The controls and then the cases. A frequency is not adjusted, so their limits have no covariates.
    by_status: Option<[(SampleSet, CarrierLimit); 2]>,
}

/// Some of the store's samples.
struct SampleSet {
    is_member: Vec<bool>,
    count: usize,
    /// The members if they are the fewer, and otherwise all others.
    minority: Vec<u32>,
}

impl SampleSet {
    fn new(is_member: Vec<bool>) -> Self {
        let count = is_member.iter().filter(|&&is| is).count();
        let mut set = Self { is_member, count, minority: Vec::new() };
        let minority = (0..).zip(&set.is_member).filter(|(_, is)| **is == set.is_minority());
        set.minority = minority.map(|(sample, _)| sample).collect();
        set
    }

    fn is_minority(&self) -> bool {
        2 * self.count < self.is_member.len()
    }
}

impl PartSets {
    /// Prepares the sets that the options of `design` call for.
    pub(crate) fn new(design: &Design) -> Self {
        let with_status = |status: f64| {
            let mut outcomes = design.outcome.iter();
            let flags = design.analysed.iter().map(|&is| is && outcomes.next() == Some(&status));
            let set = SampleSet::new(flags.collect());
            let limit = CarrierLimit::new(&set.is_member, &[]);
            (set, limit)
        };
        let is_coded = design.options.coding != Coding::Additive;
        let is_diploid =
            |(sample, &is): (usize, _)| is && design.options.diploid.get(sample) == Some(&true);
        let diploid =
            || SampleSet::new(design.analysed.iter().enumerate().map(is_diploid).collect());
        Self {
            diploid: is_coded.then(|| (diploid(), OnceLock::new())),
            analysed: is_coded.then(|| SampleSet::new(design.analysed.clone())),
            by_status: design.options.case_frequencies.then(|| [0.0, 1.0].map(with_status)),
        }
    }
}

impl PreparedDesign {
    fn samples_of(&self, part: VariantPart) -> Option<(&SampleSet, &CarrierLimit)> {
        let PartSets { analysed, diploid, by_status } = &self.part_sets;
        if let VariantPart::Cases | VariantPart::Controls = part {
            let (set, limit) = &by_status.as_ref()?[usize::from(part == VariantPart::Cases)];
            return Some((set, limit));
        }
        let (analysed, all) =
            (analysed.as_ref()?, self.carrier_limits.as_ref()?.of(SampleGroup::All));
        if let VariantPart::DiploidGenotype(_) = part {
            let (set, limit) = diploid.as_ref()?;
            let chosen = set.is_member.iter().zip(&analysed.is_member).filter(|it| *it.1);
            return Some((set, limit.get_or_init(|| all.among(chosen.map(|it| *it.0)))));
        }
        Some((analysed, all))
    }
}

/// Answers those of the `tasks` that ask for [`Work::CountParts`], with one decoding of each record.
pub(crate) fn count(tasks: &[ChunkTask]) -> Result<Vec<Vec<DosageCounts>>, KernelError> {
    let (mut replies, mut by_record) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for one in tasks {
        let Work::CountParts { parts, enough } = one.task.work() else { continue };
        for (row, &variant) in one.task.variants().iter().enumerate() {
            let readers = by_record.entry((std::ptr::from_ref(one.chunk), variant)).or_default();
            readers.push((one, parts, *enough, (replies.len(), row * parts.len())));
        }
        replies.push(vec![DosageCounts::default(); one.task.variants().len() * parts.len()]);
    }
    let mut decoded = Dosages::default();
    let (mut quantised, mut floats) = (Members::default(), Members::default());
    for ((_, variant), readers) in by_record {
        let chunk = readers[0].0.chunk;
        chunk.decode(variant, &mut decoded)?;
        let homozygote = chunk.major_homozygote(variant).into();
        for (ChunkTask { design, .. }, parts, enough, (reply, first)) in readers {
            let (level, mut selected) = (design.level().unwrap_or(SimdLevel::Portable), None);
            for (counts, &part) in replies[reply][first..].iter_mut().zip(parts) {
                let (set, limit) = design.samples_of(part).ok_or(KernelError::Malformed)?;
                if selected.replace(std::ptr::from_ref(set)) != Some(set) {
                    match &decoded {
                        Dosages::Float(values) => floats.select(level, set, values, 1.0),
                        Dosages::Dense { codes, denominator } => {
                            quantised.select(level, set, codes, *denominator)
                        }
                        Dosages::Sparse { base, indices, codes, denominator, .. } => {
                            let listed = indices.iter().copied().zip(codes.iter().copied());
                            quantised.select_listed(level, set, listed, *base, *denominator)
                        }
                    }
                }
                *counts = match decoded {
                    Dosages::Float(_) => floats.counts(part, enough, limit, homozygote),
                    _ => quantised.counts(part, enough, limit, homozygote),
                };
            }
        }
    }
    Ok(replies)
}

/// A dosage as a record holds it. `one` is always the value of a dosage of 1.
trait Value: Copy + Default + PartialOrd {
    const MISSING: Self;

    fn dosage(self, one: Self) -> f64;

    /// Returns the least and the greatest value whose dosages are in `range`.
    fn bounds(range: RangeInclusive<f64>, one: Self) -> [Self; 2];

    /// Returns the number of calls, the sums of their additive and their recessive codings, and the sums of
    /// those codings' squares.
    fn sums(level: SimdLevel, values: &[Self], one: Self) -> [f64; 5];

    fn is_within(self, [least, most]: [Self; 2]) -> bool {
        (least <= self) & (self <= most)
    }
}

impl Value for u16 {
    const MISSING: Self = MISSING;

    fn dosage(self, one: Self) -> f64 {
        if self == MISSING { f64::NAN } else { f64::from(self) / f64::from(one) }
    }

    fn bounds(range: RangeInclusive<f64>, one: Self) -> [Self; 2] {
        [(range.start() * f64::from(one)).ceil() as u16, (range.end() * f64::from(one)) as u16]
    }

    fn sums(level: SimdLevel, codes: &[Self], one: Self) -> [f64; 5] {
        let (sums, one) = (with_registers(level, CodeSums(codes, one)), f64::from(one));
        let units = [1.0, one, one, one * one, one * one];
        std::array::from_fn(|i| sums[i] / units[i])
    }
}

impl Value for f64 {
    const MISSING: Self = f64::NAN;

    fn dosage(self, _: Self) -> f64 {
        self
    }

    fn bounds(range: RangeInclusive<f64>, _: Self) -> [Self; 2] {
        range.into_inner().into()
    }

    fn sums(_: SimdLevel, dosages: &[Self], _: Self) -> [f64; 5] {
        let mut called = dosages.to_vec();
        called.retain(|dosage| !dosage.is_nan());
        let (additive, squares) = (compensated_total(&called), dot(&called, &called));
        called.iter_mut().for_each(|dosage| *dosage = Coding::Recessive.apply(*dosage));
        [called.len() as f64, additive, compensated_total(&called), squares, dot(&called, &called)]
    }
}

/// The work of [`Value::sums`] on codes, in units of a code.
struct CodeSums<'a>(&'a [u16], u16);

impl OnRegisters for CodeSums<'_> {
    type Output = [f64; 5];

    fn run<V: Register>(self) -> [f64; 5] {
        let Self(codes, one) = self;
        let [mut missing, mut additive, mut recessive] = [0.0; 3];
        // A block's sums cannot overflow.
        for block in codes.chunks(1 << 15) {
            let sums = V::enabled(
                #[inline(always)]
                || {
                    block.iter().fold((0u16, 0u32, 0u32), |sums, &code| {
                        let missing = sums.0.wrapping_add((code == MISSING).into());
                        let above_one = code.saturating_sub(one).into();
                        (missing, sums.1.wrapping_add(code.into()), sums.2.wrapping_add(above_one))
                    })
                },
            );
            missing += f64::from(sums.0);
            additive += f64::from(sums.1);
            recessive += f64::from(sums.2);
        }
        let squares = V::enabled(
            #[inline(always)]
            || {
                let square = |code: u16| u64::from(u32::from(code) * u32::from(code));
                codes.iter().fold((0u64, 0u64), |sums, &code| {
                    let code = if code == MISSING { 0 } else { code };
                    let above_one = square(code.saturating_sub(one));
                    (sums.0.wrapping_add(square(code)), sums.1.wrapping_add(above_one))
                })
            },
        );
        [
            codes.len() as f64 - missing,
            additive - missing * f64::from(MISSING),
            recessive - missing * f64::from(MISSING - one),
            squares.0 as f64,
            squares.1 as f64,
        ]
    }
}

/// One variant's dosages among the members of one set.
#[derive(Default)]
struct Members<T> {
    /// A sample outside the set is either left out, or has a missing value.
    values: Vec<T>,
    /// The values' samples. It is empty if every sample of the store has a value.
    samples: Vec<u32>,
    one: T,
    /// The number of called members that a sparse record does not list, and their value.
    unlisted: (u32, T),
    /// The [`Value::sums`] of all members.
    sums: [f64; 5],
}

impl<T: Value> Members<T> {
    fn select(&mut self, level: SimdLevel, set: &SampleSet, all: &[T], one: T) {
        self.values.clear();
        self.samples.clear();
        if set.is_minority() {
            self.samples.extend(&set.minority);
            self.values.extend(set.minority.iter().map(|&sample| all[sample as usize]));
        } else {
            self.values.extend(all);
            set.minority.iter().for_each(|&sample| self.values[sample as usize] = T::MISSING);
        }
        (self.one, self.unlisted, self.sums) = (one, (0, one), T::sums(level, &self.values, one));
    }

    fn select_listed(
        &mut self,
        level: SimdLevel,
        set: &SampleSet,
        listed: impl Iterator<Item = (u32, T)>,
        base: T,
        one: T,
    ) {
        (self.samples, self.values) = listed.filter(|it| set.is_member[it.0 as usize]).unzip();
        let others = (set.count - self.values.len()) as f64;
        let [listed, each] = [&self.values[..], &[base]].map(|it| T::sums(level, it, one));
        self.sums = std::array::from_fn(|i| listed[i] + others * each[i]);
        (self.one, self.unlisted) = (one, ((others * each[0]) as u32, base));
    }

    /// Counts the members whose dosages are in `range`, up to `enough`.
    fn count_within(&self, range: RangeInclusive<f64>, enough: u32) -> u32 {
        let bounds = T::bounds(range, self.one);
        let mut count = if self.unlisted.1.is_within(bounds) { self.unlisted.0 } else { 0 };
        for block in self.values.chunks(SEARCH_SAMPLES) {
            if count >= enough {
                break;
            }
            count += count_in_block(block, bounds) as u32;
        }
        count.min(enough)
    }

    /// Yields the indices of the values that are in `range` if `is_within`, and otherwise of the rest.
    fn find(&self, range: RangeInclusive<f64>, is_within: bool) -> impl Iterator<Item = usize> {
        let bounds = T::bounds(range, self.one);
        let blocks = (0..).step_by(SEARCH_SAMPLES).zip(self.values.chunks(SEARCH_SAMPLES));
        blocks
            .filter(move |(_, it)| count_in_block(it, bounds) != usize::from(!is_within) * it.len())
            .flat_map(|(first, block)| (first..).zip(block))
            .filter(move |(_, value)| value.is_within(bounds) == is_within)
            .map(|(index, _)| index)
    }

    /// Returns the counts of `part`. `homozygote` is the record's major one.
    fn counts(
        &self,
        part: VariantPart,
        enough: u32,
        limit: &CarrierLimit,
        homozygote: f64,
    ) -> DosageCounts {
        let [calls, additive, recessive, additive_squares, recessive_squares] = self.sums;
        let (called, genotype) = (calls as u32, part.genotype());
        let total = match genotype {
            None => additive,
            Some(Genotype::HomozygousRef) => (calls - additive + recessive).clamp(0.0, calls),
            Some(Genotype::Heterozygous) => (additive - 2.0 * recessive).clamp(0.0, calls),
            Some(Genotype::HomozygousAlt) => recessive,
        };
        // A dosage is its recessive coding plus a part that is one wherever that coding is not zero.
        let squares = match genotype {
            None => additive_squares,
            Some(Genotype::HomozygousRef) => {
                calls - 2.0 * additive + additive_squares - recessive_squares
            }
            Some(Genotype::Heterozygous) => additive_squares - 4.0 * recessive,
            Some(Genotype::HomozygousAlt) => recessive_squares,
        };
        let variation = Variation::unadjusted(squares - total * total / calls.max(1.0), called);
        let carrying = if total <= calls { 0.5..=2.0 } else { 0.0..=1.5 };
        let carrying = genotype.map_or(carrying, Genotype::dosages);
        let carriers = self.count_within(carrying.clone(), enough);

        let column = |dosage| genotype.map_or(dosage, |it| it.weight(dosage));
        let entry = |index: usize| {
            let sample = self.samples.get(index).map_or(index, |&sample| sample as usize);
            (sample, column(self.values[index].dosage(self.one)) - column(homozygote))
        };
        // The other homozygote has no weight up to a dosage of 1, which leaves few samples to visit.
        let is_flat = column(1.0) == column(homozygote);
        let edge = if is_flat { 1.0 } else { homozygote };
        let differing = self.find(homozygote.min(edge)..=homozygote.max(edge), false);
        let large = self.find(carrying.clone(), !carrying.contains(&homozygote));
        let large = large.map(entry).filter(|(_, difference)| !difference.is_nan());
        let counted_carriers = limit.apply(carriers, differing.map(entry), large);
        let (away_from_zero, away_from_two) =
            if total <= calls { (carriers, 0) } else { (0, carriers) };
        DosageCounts {
            called,
            dosage: total,
            away_from_zero,
            away_from_two,
            counted_carriers,
            variation,
            denominator: None,
        }
    }
}

fn count_in_block<T: Value>(block: &[T], bounds: [T; 2]) -> usize {
    block.iter().fold(0u16, |count, it| count.wrapping_add(it.is_within(bounds).into())).into()
}
