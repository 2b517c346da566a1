//! Goes through dense records once before their first read. It counts each scan's calls and carriers,
//! measures how much its dosages vary, and regresses the dosages on the ancestry columns.
//!
//! All of these are products of columns with six planes of words, so the scans share the decoding.

use bytemuck::cast_slice_mut;
use cofit_regression::DosageCounts;

use super::ancestry::{DosageFit, PreparedAncestry};
use super::columns::{BLOCK, Columns, Precision};
use super::counted_samples::{CountedSamples, SetProducts};
use super::product::{MAX_SHORT_WORD, PlaneSlot, Planes, Product};
use super::records::{DecodedSpan, DenseRecord, SPAN};
use super::{Buffers, sweeps};
use crate::simd::register::Register;

const fn slot(number: usize, precision: Precision) -> PlaneSlot {
    PlaneSlot { offset: number * (BLOCK / 2 + 1), precision, has_short_words: false }
}

/// The code less the denominator, or 0 if it is missing.
pub(super) const CENTRED: PlaneSlot = slot(0, Precision::Word);
/// Is -1 for a missing dosage, and otherwise 0.
pub(super) const UNCALLED: PlaneSlot = slot(1, Precision::Word);
/// The upper word of a centred code's square, and the lower word less [`LOW_WORD_OFFSET`].
pub(super) const SQUARES: [PlaneSlot; 2] = [slot(2, Precision::Word), slot(3, Precision::Word)];
const LOW_WORD_OFFSET: u32 = 1 << 15;
/// Are -1 for a dosage of at least 0.5, and for one of at most 1.5.
const CARRIES: [PlaneSlot; 2] = [slot(4, Precision::Word), slot(5, Precision::Word)];
/// What a float dosage has beyond its code, in two parts.
const FRACTIONS: [PlaneSlot; 2] = [slot(6, Precision::Double), slot(8, Precision::Double)];
/// The number of registers that hold the planes of words.
pub(super) const WORD_REGISTERS: usize = FRACTIONS[0].offset;
/// The number of registers that hold all planes of one register of variants.
const PLANE_REGISTERS: usize = FRACTIONS[1].offset + BLOCK + 1;

/// How much a survey has to count.
#[derive(Clone, Copy, Default)]
pub(super) struct Extent {
    /// It stops counting carriers once every set has this many of each allele.
    pub enough: u32,
    /// Whether it then stops altogether, because only the carriers are wanted.
    pub only_carriers: bool,
}

/// The sums of some records with each set of samples, then with the ancestry's columns, and then with each
/// set's basis.
pub(super) struct Survey<'a> {
    sets: &'a [&'a CountedSamples],
    ancestry: Option<&'a PreparedAncestry>,
    denominators: Vec<u16>,
    /// The number of the first column of each set's basis, unless only the carriers are wanted.
    bases: Vec<usize>,
    centred: Product<'a>,
    uncalled: Product<'a>,
    squares: Product<'a>,
    carries: Product<'a>,
    fractions: Product<'a>,
}

impl<'a> Survey<'a> {
    /// Reads the records of a group, which have this many `samples`. Returns `None` if a record is malformed.
    pub(super) fn of<V: Register>(
        records: &[DenseRecord],
        samples: usize,
        (sets, Extent { enough, only_carriers }): (&'a [&'a CountedSamples], Extent),
        ancestry: Option<&'a PreparedAncestry>,
        buffers: &mut Buffers,
    ) -> Option<Self> {
        let indicators = || sets.iter().map(|set| &set.indicator);
        let regressors = ancestry.iter().flat_map(|it| [&it.members, &it.regressors]);
        let (counted, mut all): (Vec<&Columns>, Vec<&Columns>) =
            (indicators().collect(), indicators().chain(regressors).collect());
        let mut bases = Vec::new();
        for set in sets.iter().filter(|_| !only_carriers) {
            bases.push(all.iter().map(|columns| columns.count()).sum());
            all.push(&set.basis);
        }
        let Buffers { span, planes: buffer, spare, .. } = buffers;
        let mut product = |planes: &[PlaneSlot], columns: &[&'a Columns]| {
            let mut product = Product::new(records.len().next_multiple_of(V::LANES));
            planes.iter().for_each(|&plane| {
                drop(product.push(plane, columns.iter().map(|&set| (set, 0..set.count()))))
            });
            product.start(spare)
        };
        let has_short_words = records.iter().all(|record| record.denominator <= MAX_SHORT_WORD);
        let mut survey = Self {
            sets,
            ancestry,
            denominators: records.iter().map(|record| record.denominator).collect(),
            bases,
            centred: product(&[PlaneSlot { has_short_words, ..CENTRED }], &all),
            uncalled: product(&[UNCALLED], &all),
            squares: product(if only_carriers { &[] } else { &SQUARES }, &counted),
            carries: product(&CARRIES, &counted),
            fractions: product(&FRACTIONS, &counted),
        };
        let mut records = records.to_vec();
        let registers = records.chunks(V::LANES).map(Thresholds::<V>::new).collect::<Vec<_>>();
        buffer.grow::<V>(registers.len() * PLANE_REGISTERS);
        for start in (0..samples).step_by(SPAN) {
            let end = samples.min(start + SPAN);
            for (mut sweep, mut lanes) in sweeps::<V>(records.len(), 1) {
                let first_lacking = (0..2 * sets.len()).filter_map(|column| {
                    let counts = &survey.carries.sums(column)[lanes.clone()];
                    counts.iter().position(|count| -count < f64::from(enough))
                });
                let first_lacking = first_lacking.min();
                if only_carriers {
                    let Some(skipped) = first_lacking.map(|lane| lane / V::LANES) else { continue };
                    sweep.start += skipped;
                    lanes.start += skipped * V::LANES;
                }
                let (records, lacks_carriers) = (&mut records[lanes], first_lacking.is_some());
                span.decode::<V>(records, end - start)?;
                let has_fractions = records.iter().any(DenseRecord::has_fractions);
                for block in start / BLOCK..end.div_ceil(BLOCK) {
                    let buffers = buffer.view_mut().chunks_exact_mut(PLANE_REGISTERS);
                    for (register, (thresholds, buffer)) in
                        registers[sweep.clone()].iter().zip(buffers).enumerate()
                    {
                        thresholds.cut(
                            (span, register, block),
                            [lacks_carriers, has_fractions],
                            buffer,
                        );
                        if !only_carriers {
                            cut_squares(buffer);
                        }
                    }
                    let planes = Planes::<V> {
                        buffers: buffer.view(),
                        stride: PLANE_REGISTERS,
                        block,
                        registers: sweep.clone(),
                    };
                    survey.centred.add(&planes);
                    survey.squares.add(&planes);
                    survey.uncalled.add(&planes.with_missing(records));
                    if lacks_carriers {
                        survey.carries.add(&planes);
                    }
                    if has_fractions {
                        survey.fractions.add(&planes);
                    }
                }
            }
        }
        Some(survey)
    }

    /// Gives the survey's memory back.
    pub(super) fn finish(self, buffers: &mut Buffers) {
        for product in [self.fractions, self.carries, self.squares, self.uncalled, self.centred] {
            product.finish(&mut buffers.spare);
        }
    }

    /// Returns one record's counts among one set of samples. Carriers may be counted only up to what was
    /// called enough.
    pub(super) fn counts(&self, set: usize, record: usize) -> DosageCounts {
        let sum = |product: &Product, column: usize| product.sums(column)[record];
        let both = |product| [set, self.sets.len() + set].map(|column| sum(product, column));
        let [away_from_zero, away_from_two] = both(&self.carries).map(|negated| -negated as u32);
        let mut counts = DosageCounts::default();
        if let Some(&basis) = self.bases.get(set) {
            let products = [&self.centred, &self.uncalled].map(|product| SetProducts {
                product,
                indicator: set,
                basis,
            });
            let (denominator, [high, low]) = (self.denominators[record], both(&self.fractions));
            counts = self.sets[set].counts((record, denominator), &products, both(&self.squares));
            counts.dosage += (high + low) / f64::from(denominator);
        }
        DosageCounts { away_from_zero, away_from_two, ..counts }
    }

    /// Returns each record's regression, or nothing if the survey had no ancestry.
    pub(super) fn fits(&self) -> impl Iterator<Item = DosageFit> {
        let fit = |(record, &denominator): (usize, &u16)| {
            let sums =
                |column| [self.centred.sums(column)[record], -self.uncalled.sums(column)[record]];
            let (ancestry, members) = (self.ancestry?, self.sets.len());
            let regressors = (1..=ancestry.columns()).map(|column| sums(members + column));
            Some(ancestry.fit(denominator, sums(members), regressors))
        };
        self.denominators.iter().enumerate().filter_map(fit)
    }
}

/// What one register of variants' codes are compared with, in both words of each lane.
pub(super) struct Thresholds<V> {
    denominator: V,
    /// The greatest centred code of a dosage below 0.5.
    low: V,
    /// The least centred code of a dosage above 1.5.
    high: V,
    has_missing: bool,
}

impl<V: Register> Thresholds<V> {
    pub(super) fn new(records: &[DenseRecord]) -> Self {
        let each = |value: fn(i16) -> i16| {
            let mut register = [V::zeroed()];
            let lanes = cast_slice_mut::<_, [i16; 2]>(&mut register).iter_mut().zip(records);
            lanes.for_each(|(lane, record)| *lane = [value(record.denominator as i16); 2]);
            register[0]
        };
        Self {
            denominator: each(|one| one),
            low: each(|one| -(one / 2) - 1),
            high: each(|one| one / 2 + 1),
            has_missing: records.iter().any(|record| record.has_missing),
        }
    }

    /// Writes [`CENTRED`], [`UNCALLED`] if a record lacks a call, and those of [`CARRIES`] and [`FRACTIONS`]
    /// that are `wanted`.
    pub(super) fn cut(
        &self,
        (span, register, block): (&DecodedSpan, usize, usize),
        wanted: [bool; 2],
        buffer: &mut [V],
    ) {
        V::enabled(
            #[inline(always)]
            || {
                assert!(buffer.len() >= WORD_REGISTERS, "the planes of words fit");
                span.code_pairs(register, block, buffer);
                for step in 0..BLOCK / 2 {
                    let is_missing = buffer[step].equals_i16(V::splat(u32::MAX));
                    let centred = buffer[step].sub_i16(self.denominator);
                    buffer[CENTRED.offset + step] = is_missing.clear_in(centred);
                    if self.has_missing {
                        buffer[UNCALLED.offset + step] = is_missing;
                    }
                    if wanted[0] {
                        buffer[CARRIES[0].offset + step] =
                            is_missing.clear_in(centred.exceeds_i16(self.low));
                        buffer[CARRIES[1].offset + step] =
                            is_missing.clear_in(self.high.exceeds_i16(centred));
                    }
                }
                if wanted[1] {
                    span.fractions(register, block, &mut buffer[FRACTIONS[0].offset..]);
                    span.remainders(register, block, &mut buffer[FRACTIONS[1].offset..]);
                }
            },
        );
    }
}

/// Writes [`SQUARES`] from [`CENTRED`].
pub(super) fn cut_squares<V: Register>(buffer: &mut [V]) {
    V::enabled(
        #[inline(always)]
        || {
            let buffer = &mut buffer[..WORD_REGISTERS];
            let offset = V::splat(LOW_WORD_OFFSET << 16 | LOW_WORD_OFFSET);
            for step in 0..BLOCK / 2 {
                let code = buffer[CENTRED.offset + step];
                buffer[SQUARES[0].offset + step] = code.mul_high_i16(code);
                buffer[SQUARES[1].offset + step] = code.mul_low_i16(code).sub_i16(offset);
            }
        },
    );
}

/// Returns a column's product with the squared codes, given those with [`SQUARES`] and its own `total`.
pub(super) fn joined_squares([high, low]: [f64; 2], total: f64) -> i64 {
    ((high as i64) << 16) + (low + f64::from(LOW_WORD_OFFSET) * total) as i64
}
