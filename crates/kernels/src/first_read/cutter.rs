//! Cuts one block of one register of variants into its [planes](super::planes).
//!
//! This is a few short loops, because one long one would not keep its numbers in registers.

use std::array::from_fn;
use std::convert::identity;

use bytemuck::cast_slice_mut;
use cofit_genotypes::MISSING;

use super::ancestry::{DosageFit, PreparedAncestry, SampleBlock};
use super::columns::{BLOCK, RUN, RUNS};
use super::planes::{
    EXCESS_PLANE, FINE_PLANES, PLANE_REGISTERS, Plane, RANGED_PLANE, ROUNDED_PLANES,
    SAMPLED_PLANES, WORDS_PLANE,
};
use super::records::{DecodedSpan, DenseRecord};
use super::sums::ENERGIES;
use crate::simd::register::{Register, prefetch_line, prefetch_near};

/// Where the pairs of codes lie, which are centred in place.
const CODES: usize = Plane::Codes.slot().offset;
/// Where each sample's h lies, until its square replaces it.
const RESIDUALS: usize = Plane::Squares.slot().offset;

type Buffer<V> = [V; PLANE_REGISTERS];

/// Cuts the planes of one register of variants.
pub(super) struct PlaneCutter<V> {
    negated_intercept: V,
    /// The denominator and the mean code, in both words of each lane.
    denominator: V,
    centre: V,
    slopes: Vec<V>,
    scales: [V; ROUNDED_PLANES.len()],
    /// Says for each rounded plane whether any scan multiplies it.
    wanted: [bool; ROUNDED_PLANES.len()],
    /// The shifts of [`RANGED_PLANE`].
    shifts: V,
    /// The square of one dosage, negated.
    negated_one: V,
    /// Whether any sample may be set aside.
    has_gaps: bool,
    /// The largest h² so far.
    pub largest_square: V,
    /// The last block's sums of h², h⁴ and h⁶.
    pub energies: [V; ENERGIES],
}

impl<V: Register> PlaneCutter<V> {
    /// Prepares for at most `V::LANES` records, each with its regression. Planes that are not `wanted` may be
    /// left out.
    pub(super) fn new(
        records: &[DenseRecord],
        fits: &[DosageFit],
        wanted: [bool; ROUNDED_PLANES.len()],
    ) -> Self {
        let each = |value: &dyn Fn(usize) -> f32| {
            let mut register = [V::zeroed()];
            let lanes = cast_slice_mut(&mut register).iter_mut().take(records.len());
            lanes.enumerate().for_each(|(lane, number)| *number = value(lane));
            register[0]
        };
        let in_both_words = |code: u16| f32::from_bits(u32::from(code) * 0x1_0001);
        let slope = |column: usize| each(&|lane| fits[lane].slopes[column]);
        Self {
            negated_intercept: each(&|lane| -fits[lane].intercept),
            denominator: each(&|lane| in_both_words(records[lane].denominator)),
            centre: each(&|lane| in_both_words(fits[lane].centre)),
            slopes: (0..fits[0].slopes.len()).map(slope).collect(),
            scales: from_fn(|plane| each(&|lane| fits[lane].range.scale(plane))),
            wanted,
            shifts: each(&|lane| fits[lane].range.shift),
            negated_one: each(&|lane| -(u32::from(records[lane].denominator).pow(2) as f32)),
            has_gaps: records.iter().zip(fits).any(|(record, fit)| fit.sets_aside(record)),
            largest_square: V::zeroed(),
            energies: [V::zeroed(); ENERGIES],
        }
    }

    /// Writes one block's planes to `buffer`, and its part of the `sampled` ones. The variants are register number `register` of `span`.
    pub(super) fn cut(
        &mut self,
        ancestry: &PreparedAncestry,
        (span, register, block): (&DecodedSpan, usize, usize),
        has_fractions: bool,
        (buffer, sampled): (&mut [V], &mut [V]),
    ) {
        let buffer: &mut Buffer<V> =
            buffer.first_chunk_mut().expect("there is room for the planes");
        V::enabled(
            #[inline(always)]
            || {
                span.code_pairs((register, block), &mut buffer[CODES..], identity);
                if has_fractions {
                    span.fractions(register, block, &mut buffer[Plane::Fractions.slot().offset..]);
                }
            },
        );
        let regress = match (self.has_gaps, has_fractions) {
            (false, false) => Self::regress::<false, false>,
            (true, false) => Self::regress::<true, false>,
            (_, true) => Self::regress::<true, true>,
        };
        regress(self, (ancestry, block), buffer);
        self.cut_optional((&ancestry.blocks[block], block), buffer, sampled);
        match FINE_PLANES.iter().any(|&plane| self.wanted[plane]) {
            true => self.cut_powers::<true>(&ancestry.blocks[block], buffer),
            false => self.cut_powers::<false>(&ancestry.blocks[block], buffer),
        }
    }

    /// Computes the [`RESIDUALS`], and the plane of codes. Without `GAPS`, no sample may be set aside.
    fn regress<const GAPS: bool, const FRACTIONS: bool>(
        &self,
        (ancestry, block): (&PreparedAncestry, usize),
        buffer: &mut Buffer<V>,
    ) {
        let (slopes, samples) = (&self.slopes[..], &ancestry.blocks[block]);
        let negated = &ancestry.negated[block * RUNS * slopes.len()..][..RUNS * slopes.len()];
        V::enabled(
            #[inline(always)]
            || {
                let (intercept, missing, mut rest) =
                    (self.negated_intercept, V::splat(MISSING.into()), negated);
                let (denominator, centre) = (self.denominator, self.centre);
                for first in (0..RUNS).map(|run| run * RUN) {
                    let mut h = [V::zeroed(); RUN];
                    for sample in first + RUN..first + 2 * RUN {
                        prefetch_near(buffer, (RESIDUALS + sample) * size_of::<V>());
                    }
                    for values in [&samples.factors, &samples.members] {
                        prefetch_line(&values[first], size_of::<SampleBlock>());
                    }
                    let columns = rest.split_off(..slopes.len()).unwrap_or_default();
                    for (slope, values) in slopes.iter().zip(columns) {
                        // Only the first register of variants finds these in memory, but it would wait long.
                        prefetch_line(values, size_of_val(negated));
                        for i in 0..RUN {
                            h[i] = slope.fma_f32(V::splat_f32(values[i]), h[i]);
                        }
                    }
                    let pairs: [V; RUN / 2] = buffer[CODES..].as_chunks().0[first / RUN];
                    for (i, mut pair) in pairs.into_iter().enumerate() {
                        if GAPS {
                            let is_missing = pair.equals_i16(V::splat(u32::MAX));
                            pair = is_missing.clear_in(pair).add_i32(is_missing.and(centre));
                        }
                        buffer[CODES + first / 2 + i] = pair.sub_i16(denominator);
                    }
                    for i in 0..RUN {
                        let (sample, pair) = (first + i, pairs[i / 2]);
                        let code = if i % 2 == 0 { pair.and(missing) } else { pair.high_words() };
                        let factor = V::splat_f32(samples.factors[sample]);
                        let is_missing = if GAPS { code.equals_i32(missing) } else { V::zeroed() };
                        let mut centred = code.i32_to_f32().fma_f32(factor, intercept);
                        if FRACTIONS {
                            let fraction = buffer[Plane::Fractions.slot().offset + sample];
                            centred = fraction.fma_f32(factor, centred);
                        }
                        let member = V::splat_f32(samples.members[sample]);
                        buffer[RESIDUALS + sample] =
                            is_missing.clear_in(centred.fma_f32(member, h[i]));
                    }
                }
            },
        );
    }

    /// Cuts the planes that every recipe has, with or without the [`FINE_PLANES`], and sums the energies.
    fn cut_powers<const FINE: bool>(&mut self, samples: &SampleBlock, buffer: &mut Buffer<V>) {
        V::enabled(
            #[inline(always)]
            || {
                let (scales, mut largest) = (self.scales, self.largest_square);
                let mut energies = [V::zeroed(); ENERGIES];
                for number in 0..BLOCK / 4 {
                    let h = residuals(buffer, number);
                    macro_rules! round {
                        ($values:expr, $($plane:literal)*) => {$(
                            prepare_to_write(buffer, $plane, number + 2);
                            let own = dithers(samples, $plane, number);
                            round::<V, $plane>($values, scales[$plane], own, number, buffer);
                        )*};
                    }
                    let squares = times(h, h);
                    buffer[Plane::Squares.slot().offset + 4 * number..][..4]
                        .copy_from_slice(&squares);
                    let [a, b, c, d] = squares;
                    largest = largest.max_f32(a.max_f32(b).max_f32(c.max_f32(d)));
                    energies[0] = energies[0].add_f32(total(squares));
                    round!(squares, 3);
                    let fourths = times(squares, squares);
                    energies[1] = energies[1].add_f32(total(fourths));
                    round!(fourths, 6);
                    let cubes = times(squares, h);
                    round!(cubes, 4);
                    for cube in cubes {
                        energies[2] = cube.fma_f32(cube, energies[2]);
                    }
                    if FINE {
                        round!(cubes, 5);
                        round!(times(cubes, squares), 7);
                        round!(times(cubes, cubes), 8);
                    }
                }
                (self.largest_square, self.energies) = (largest, energies);
            },
        );
    }

    /// Cuts those of the other planes that are wanted.
    fn cut_optional(
        &self,
        (samples, block): (&SampleBlock, usize),
        buffer: &mut Buffer<V>,
        sampled: &mut [V],
    ) {
        V::enabled(
            #[inline(always)]
            || {
                let Self { scales, shifts, negated_one, wanted, .. } = self;
                if wanted[WORDS_PLANE] {
                    let scale = scales[WORDS_PLANE];
                    for number in 0..BLOCK / 4 {
                        let (h, own) =
                            (residuals(buffer, number), dithers(samples, WORDS_PLANE, number));
                        round::<V, WORDS_PLANE>(h, scale, own, number, buffer);
                    }
                }
                if wanted[RANGED_PLANE] {
                    let (scale, shifts) = (scales[RANGED_PLANE], *shifts);
                    for number in 0..BLOCK / 4 {
                        let h = residuals(buffer, number);
                        let mut dithers = dithers::<V>(samples, RANGED_PLANE, number);
                        for dither in &mut dithers {
                            *dither = shifts.add_f32(*dither);
                        }
                        round::<V, RANGED_PLANE>(h, scale, dithers, number, buffer);
                    }
                }
                if wanted[EXCESS_PLANE] {
                    let (scale, negated_one) = (scales[EXCESS_PLANE], *negated_one);
                    for number in 0..BLOCK / 4 {
                        let h = residuals(buffer, number);
                        let (mut excess, dithers) = (h, dithers(samples, EXCESS_PLANE, number));
                        for value in &mut excess {
                            *value = value.fma_f32(*value, negated_one).max_f32(V::zeroed());
                        }
                        round::<V, EXCESS_PLANE>(excess, scale, dithers, number, buffer);
                    }
                }
                let is_sampled = SAMPLED_PLANES.iter().any(|&plane| wanted[plane]);
                prefetch_line(&samples.drawn, size_of::<SampleBlock>());
                for number in 0..if is_sampled { RUNS / 4 } else { 0 } {
                    let mut drawn = [V::zeroed(); 4];
                    for (run, drawn) in (4 * number..).zip(&mut drawn) {
                        *drawn =
                            buffer[RESIDUALS + run * RUN + usize::from(samples.drawn[run]) % RUN];
                    }
                    let (squares, place) = (times(drawn, drawn), block % RUN * (RUNS / 4) + number);
                    let cubes = times(squares, drawn);
                    macro_rules! round {
                        ($values:expr, $plane:expr) => {
                            let own = dithers(samples, $plane, number);
                            round::<V, { $plane }>($values, scales[$plane], own, place, sampled);
                        };
                    }
                    round!(cubes, SAMPLED_PLANES[0]);
                    round!(times(cubes, squares), SAMPLED_PLANES[1]);
                }
            },
        );
    }
}

/// Returns h for the four samples with this `number` in their block.
#[inline(always)]
fn residuals<V: Register>(buffer: &Buffer<V>, number: usize) -> [V; 4] {
    buffer[RESIDUALS..].as_chunks().0[number]
}

/// Fetches the lines to which four samples of a rounded plane will go. A store that misses the cache holds up
/// all later ones.
#[inline(always)]
fn prepare_to_write<V: Register>(buffer: &Buffer<V>, plane: usize, number: usize) {
    let registers =
        if V::MULTIPLIES_BYTES && ROUNDED_PLANES[plane].precision.is_byte() { 1 } else { 2 };
    let first = Plane::Rounded(plane).slot().offset + registers * number;
    for bytes in (0..registers * size_of::<V>()).step_by(64) {
        prefetch_near(buffer, first * size_of::<V>() + bytes);
    }
}

#[inline(always)]
fn times<V: Register>([a, b, c, d]: [V; 4], by: [V; 4]) -> [V; 4] {
    [a.mul_f32(by[0]), b.mul_f32(by[1]), c.mul_f32(by[2]), d.mul_f32(by[3])]
}

#[inline(always)]
fn total<V: Register>([a, b, c, d]: [V; 4]) -> V {
    a.add_f32(b).add_f32(c.add_f32(d))
}

/// Returns one plane's dithers for the four samples with this `number` in their block, and prefetches the next block's.
#[inline(always)]
fn dithers<V: Register>(samples: &SampleBlock, plane: usize, number: usize) -> [V; 4] {
    let four @ &[a, b, c, d] = &samples.dithers[plane].as_chunks().0[number];
    prefetch_line(four, size_of::<SampleBlock>());
    [V::splat_f32(a), V::splat_f32(b), V::splat_f32(c), V::splat_f32(d)]
}

/// Rounds one plane's values for the four samples with this `number` in their block.
#[inline(always)]
fn round<V: Register, const PLANE: usize>(
    mut whole: [V; 4],
    scale: V,
    dithers: [V; 4],
    number: usize,
    buffer: &mut [V],
) {
    let (plane, offset) = const { (ROUNDED_PLANES[PLANE], Plane::Rounded(PLANE).slot().offset) };
    for i in 0..4 {
        whole[i] = whole[i].fma_f32(scale, dithers[i]).f32_to_i32();
    }
    if V::MULTIPLIES_BYTES && plane.precision.is_byte() {
        buffer[offset + number] = V::pack_bytes(whole);
    } else {
        buffer[offset + 2 * number] = V::pack_words([whole[0], whole[1]]);
        buffer[offset + 2 * number + 1] = V::pack_words([whole[2], whole[3]]);
    }
}
