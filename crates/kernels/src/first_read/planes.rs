//! Cuts one block of dosages into planes: the dosage g, and powers of its residual h on the ancestry
//! columns.
//!
//! Everything here is in units of a record's codes, and is zero for a sample without a call. The planes
//! depend on the record and the ancestry alone, so no scan affects what another multiplies.

use std::array::from_fn;

use bytemuck::cast_slice_mut;
use cofit_genotypes::MISSING;

use super::ancestry::{DosageFit, PreparedAncestry, SampleRun};
use super::columns::{BLOCK, Precision, RUN, RUNS};
use super::product::{MAX_SHORT_WORD, PlaneSlot};
use super::records::{DecodedSpan, DenseRecord};
use super::sums::ENERGIES;
use crate::simd::register::{Aligned, Register, prefetch_line};

/// The largest |h| that the rounded planes can hold, in dosages. A dosage less a mean is at most 2.
pub(super) const MAX_RESIDUAL: f64 = 2.25;
/// What is added to a signed plane of bytes, because the instruction needs unsigned ones.
const BYTE_OFFSET: f32 = 128.0;

/// One of the planes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Plane {
    /// The code, halved if it must be, less the intercept of its regression.
    Codes,
    /// What a float dosage has beyond its code, halved likewise.
    Fractions,
    /// h² in float32.
    Squares,
    /// The entry of [`ROUNDED_PLANES`] with this number.
    Rounded(usize),
}

/// A power of h that is rounded to integers, with a dither of its own.
#[derive(Clone, Copy)]
pub(super) struct RoundedPlane {
    pub power: usize,
    pub is_signed: bool,
    pub precision: Precision,
}

/// The rounded planes.
pub(super) const ROUNDED_PLANES: [RoundedPlane; 10] = [
    RoundedPlane { power: 1, is_signed: true, precision: Precision::Word },
    RoundedPlane { power: 1, is_signed: true, precision: Precision::Byte },
    RoundedPlane { power: 2, is_signed: false, precision: Precision::Byte },
    RoundedPlane { power: 2, is_signed: false, precision: Precision::Byte },
    RoundedPlane { power: 3, is_signed: true, precision: Precision::Word },
    RoundedPlane { power: 3, is_signed: true, precision: Precision::Byte },
    RoundedPlane { power: 4, is_signed: false, precision: Precision::Word },
    RoundedPlane { power: 5, is_signed: true, precision: Precision::Byte },
    RoundedPlane { power: 6, is_signed: false, precision: Precision::Byte },
    RoundedPlane { power: 3, is_signed: true, precision: Precision::SampledByte },
];
/// The plane of h in bytes, which has a [`ByteRange`] for each variant.
pub(super) const RANGED_PLANE: usize = 1;
/// The plane that holds only what h² has beyond the square of one dosage.
pub(super) const EXCESS_PLANE: usize = 2;
/// The plane that has one sample of each run.
pub(super) const SAMPLED_PLANE: usize = 9;

/// How one variant's h fits in bytes. It seldom spans much over half of what the other planes allow for.
#[derive(Clone, Copy)]
pub(super) struct ByteRange {
    /// What h is multiplied by.
    pub scale: f32,
    /// The whole number that is then added, beyond the plane's offset.
    pub shift: f32,
}

impl ByteRange {
    /// Takes bounds on h, in codes. They must be at least a dosage apart, and have zero between them.
    pub(super) fn new(denominator: u16, [low, high]: [f64; 2]) -> Self {
        let limit = MAX_RESIDUAL * f64::from(denominator);
        let (low, high) = (low.max(-limit), high.min(limit));
        // The spare steps are for the dither, and for making the shift whole.
        let scale = f64::from(u8::MAX - 3) / (high - low);
        Self { scale: scale as f32, shift: (1.0 - low * scale).ceil() as f32 - BYTE_OFFSET }
    }
}

impl RoundedPlane {
    /// Returns the largest size of the plane's integers, before any offset.
    pub(super) const fn top(self) -> f64 {
        match (self.precision.is_byte(), self.is_signed) {
            (true, true) => 127.0,
            (true, false) => 255.0,
            _ => MAX_SHORT_WORD as f64,
        }
    }

    /// Returns what is added to each of the plane's integers.
    pub(super) const fn offset(self) -> f32 {
        if self.is_signed && self.precision.is_byte() { BYTE_OFFSET } else { 0.0 }
    }

    /// Returns what a power of h is multiplied by before it is rounded.
    pub(super) fn scale(self, denominator: u16) -> f32 {
        let limit = MAX_RESIDUAL * f64::from(denominator);
        (0..self.power).fold(self.top() - 1.0, |scale, _| scale / limit) as f32
    }
}

impl Plane {
    /// All planes, in the order in which they are stored.
    pub(super) const ALL: [Self; 3 + ROUNDED_PLANES.len()] = {
        let (mut all, mut rounded) = ([Self::Codes; 3 + ROUNDED_PLANES.len()], 0);
        (all[1], all[2]) = (Self::Fractions, Self::Squares);
        while rounded < ROUNDED_PLANES.len() {
            all[3 + rounded] = Self::Rounded(rounded);
            rounded += 1;
        }
        all
    };

    /// Returns where the plane lies in the buffer of one register of variants.
    #[inline(always)]
    pub(super) const fn slot(self) -> PlaneSlot {
        // One register of padding keeps the planes from competing for the same cache sets.
        let (float, word) = (BLOCK + 1, BLOCK / 2 + 1);
        let (offset, precision) = match self {
            Self::Codes => (0, Precision::Double),
            Self::Fractions => (float, Precision::Double),
            Self::Squares => (2 * float, Precision::Single),
            Self::Rounded(number) => (3 * float + number * word, ROUNDED_PLANES[number].precision),
        };
        PlaneSlot { offset, precision, has_short_words: matches!(precision, Precision::Word) }
    }
}

/// The number of registers that hold all planes of one register of variants.
pub(super) const PLANE_REGISTERS: usize =
    Plane::Rounded(ROUNDED_PLANES.len() - 1).slot().offset + BLOCK / 2 + 1;

/// Cuts the planes of one register of variants.
pub(super) struct PlaneCutter<V> {
    negated_intercept: V,
    slopes: Vec<V>,
    scales: [V; ROUNDED_PLANES.len()],
    /// The shifts of [`RANGED_PLANE`].
    shifts: V,
    /// The square of one dosage, negated.
    negated_one: V,
    has_missing: bool,
    /// The largest h² so far.
    pub largest_square: V,
    /// The last block's sums of h², h⁴ and h⁶.
    pub energies: [V; ENERGIES],
}

impl<V: Register> PlaneCutter<V> {
    /// Prepares for at most `V::LANES` records, each with its regression.
    pub(super) fn new(records: &[DenseRecord], fits: &[DosageFit]) -> Self {
        let each = |value: &dyn Fn(usize) -> f32| {
            let mut register = [V::zeroed()];
            let lanes = cast_slice_mut(&mut register).iter_mut().take(records.len());
            lanes.enumerate().for_each(|(lane, number)| *number = value(lane));
            register[0]
        };
        let slope = |column: usize| each(&|lane| fits[lane].slopes[column]);
        Self {
            negated_intercept: each(&|lane| -fits[lane].intercept),
            slopes: (0..fits[0].slopes.len()).map(slope).collect(),
            scales: from_fn(|plane| match plane {
                RANGED_PLANE => each(&|lane| fits[lane].range.scale),
                _ => each(&|lane| ROUNDED_PLANES[plane].scale(records[lane].denominator)),
            }),
            shifts: each(&|lane| fits[lane].range.shift),
            negated_one: each(&|lane| -(u32::from(records[lane].denominator).pow(2) as f32)),
            has_missing: records.iter().any(|record| record.has_missing),
            largest_square: V::zeroed(),
            energies: [V::zeroed(); ENERGIES],
        }
    }

    /// Writes one block's planes to `buffer`. The variants are register number `register` of `span`.
    pub(super) fn cut(
        &mut self,
        ancestry: &PreparedAncestry,
        (span, register, block): (&DecodedSpan, usize, usize),
        has_fractions: bool,
        (pairs, buffer): (&mut Aligned, &mut [V]),
    ) {
        let pairs = pairs.view_mut();
        V::enabled(
            #[inline(always)]
            || {
                span.code_pairs(register, block, pairs);
                if has_fractions {
                    span.fractions(register, block, &mut buffer[Plane::Fractions.slot().offset..]);
                }
            },
        );
        let cut_block = match (self.has_missing, has_fractions) {
            (false, false) => Self::cut_block::<false, false>,
            (true, false) => Self::cut_block::<true, false>,
            (_, true) => Self::cut_block::<true, true>,
        };
        cut_block(self, ancestry, block, pairs, buffer);
    }

    /// Cuts the planes from transposed codes. Without `GAPS`, no sample may lack a call.
    fn cut_block<const GAPS: bool, const FRACTIONS: bool>(
        &mut self,
        ancestry: &PreparedAncestry,
        block: usize,
        pairs: &[V],
        buffer: &mut [V],
    ) {
        let columns = self.slopes.len();
        let runs = &ancestry.runs[block * RUNS..][..RUNS];
        let negated = &ancestry.negated[block * RUNS * columns..][..RUNS * columns];
        V::enabled(
            #[inline(always)]
            || {
                let (pairs, buffer) = (&pairs[..BLOCK / 2], &mut buffer[..PLANE_REGISTERS]);
                let (mut largest_square, mut energies) = (V::zeroed(), [V::zeroed(); ENERGIES]);
                let (mut cubes, mut drawn) = ([V::zeroed(); RUN], [V::zeroed(); RUNS]);
                for (number, run) in runs[..RUNS].iter().enumerate() {
                    // Only the first register of variants finds these in memory, but it would wait long.
                    for line in (0..size_of::<SampleRun>()).step_by(64) {
                        prefetch_line(run, RUNS * size_of::<SampleRun>() + line);
                    }
                    let mut h = [V::zeroed(); RUN];
                    for (slope, values) in self.slopes.iter().zip(&negated[number * columns..]) {
                        prefetch_line(values, size_of_val(negated));
                        for i in 0..RUN {
                            h[i] = slope.fma_f32(V::splat_f32(values[i]), h[i]);
                        }
                    }
                    for (i, h) in h.iter_mut().enumerate() {
                        let sample = number * RUN + i;
                        let (pair, missing) = (pairs[sample / 2], V::splat(MISSING.into()));
                        let code = if i % 2 == 0 { pair.and(missing) } else { pair.high_words() };
                        let factor = V::splat_f32(run.factors[i]);
                        let is_missing = if GAPS { code.equals_i32(missing) } else { V::zeroed() };
                        let mut centred = code.i32_to_f32().fma_f32(factor, self.negated_intercept);
                        buffer[Plane::Codes.slot().offset + sample] = is_missing.clear_in(centred);
                        if FRACTIONS {
                            let fraction = &mut buffer[Plane::Fractions.slot().offset + sample];
                            *fraction = fraction.mul_f32(factor);
                            centred = centred.add_f32(*fraction);
                        }
                        *h = is_missing.clear_in(centred.fma_f32(V::splat_f32(run.members[i]), *h));
                    }
                    for half in 0..RUN / 4 {
                        let first = number * RUN + 4 * half;
                        let mut powers = [[V::zeroed(); 4]; 7];
                        for i in 0..4 {
                            let h = h[4 * half + i];
                            let square = h.mul_f32(h);
                            let (cube, fourth) = (square.mul_f32(h), square.mul_f32(square));
                            let (fifth, sixth) = (cube.mul_f32(square), cube.mul_f32(cube));
                            for (power, value) in
                                [h, square, cube, fourth, fifth, sixth].into_iter().enumerate()
                            {
                                powers[power + 1][i] = value;
                            }
                            buffer[Plane::Squares.slot().offset + first + i] = square;
                            cubes[4 * half + i] = cube;
                        }
                        let [a, b, c, d] = powers[2];
                        largest_square = largest_square.max_f32(a.max_f32(b).max_f32(c.max_f32(d)));
                        for energy in 0..ENERGIES {
                            let [a, b, c, d] = powers[2 * energy + 2];
                            energies[energy] =
                                energies[energy].add_f32(a.add_f32(b).add_f32(c.add_f32(d)));
                        }
                        macro_rules! round {
                            ($($plane:literal)*) => {$({
                                let mut dithers = [self.shifts; 4];
                                for (i, dither) in dithers.iter_mut().enumerate() {
                                    let own = V::splat_f32(run.dithers[$plane][4 * half + i]);
                                    *dither = if $plane == RANGED_PLANE { dither.add_f32(own) } else { own };
                                }
                                let mut values = powers[ROUNDED_PLANES[$plane].power];
                                for value in &mut values[..if $plane == EXCESS_PLANE { 4 } else { 0 }] {
                                    *value = value.add_f32(self.negated_one).max_f32(V::zeroed());
                                }
                                round::<V, $plane>(values, self.scales[$plane], dithers, first, buffer);
                            })*};
                        }
                        round!(0 1 2 3 4 5 6 7 8);
                    }
                    drawn[number] = cubes[usize::from(run.drawn) % RUN];
                }
                for (first, &cubes) in (0..).step_by(4).zip(drawn.as_chunks().0) {
                    let mut dithers = cubes;
                    for (dither, run) in dithers.iter_mut().zip(&runs[first..]) {
                        *dither = V::splat_f32(run.drawn_dither);
                    }
                    round::<V, SAMPLED_PLANE>(
                        cubes,
                        self.scales[SAMPLED_PLANE],
                        dithers,
                        first,
                        buffer,
                    );
                }
                self.largest_square = self.largest_square.max_f32(largest_square);
                self.energies = energies;
            },
        );
    }
}

/// Rounds one plane's values for four samples, of which the first is number `first` in its block.
#[inline(always)]
fn round<V: Register, const PLANE: usize>(
    mut whole: [V; 4],
    scale: V,
    dithers: [V; 4],
    first: usize,
    buffer: &mut [V],
) {
    let (plane, offset) = const { (ROUNDED_PLANES[PLANE], Plane::Rounded(PLANE).slot().offset) };
    for i in 0..4 {
        whole[i] = whole[i].fma_f32(scale, dithers[i]).f32_to_i32();
    }
    if V::MULTIPLIES_BYTES && plane.precision.is_byte() {
        buffer[offset + first / 4] = V::pack_bytes(whole);
    } else {
        buffer[offset + first / 2] = V::pack_words([whole[0], whole[1]]);
        buffer[offset + first / 2 + 1] = V::pack_words([whole[2], whole[3]]);
    }
}
