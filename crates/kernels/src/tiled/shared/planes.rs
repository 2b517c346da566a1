//! Cuts functions of one tile of one variant's dosages into *planes*, which hold one unsigned byte
//! for each sample.

use bytemuck::{cast_slice, cast_slice_mut};
use cofit_genotypes::MISSING;

use super::columns::SQUARES_MARGIN;
use crate::simd::SimdVector;
use crate::simd::bytes::{ByteKernel, MAX_ROWS, TILE_SAMPLES, TileBytes, TileSingles};
use crate::tiled::dosage_slice::DosageValues;

/// The code for one allele copy of a dosage that is stored as a float.
pub(super) const FLOAT_DENOMINATOR: u16 = 1 << 14;
/// The byte for a square of 1 in [`Function::SquareFloor`]. That for a square of 4 still fits.
pub(super) const SQUARE_DENOMINATOR: f64 = 127.0 * 127.0 / 256.0;
/// The least range of a tile's h. It keeps the scale of h⁶ within float32.
const MIN_RANGE: f32 = 1e-4;

/// The planes of one byte of a function, for the rows of one product.
pub(super) type Plane = [TileBytes; MAX_ROWS];

/// A function of a sample's dosage. Unless it says otherwise, it is 0 for a missing dosage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Function {
    /// The distance from the major homozygote, as a code. It is exact in two bytes, except that a
    /// float needs two more for its fraction.
    Distance,
    /// The square of the distance in allele copies, times [`SQUARE_DENOMINATOR`], or slightly less.
    SquareFloor,
    /// Is 1 if the dosage is at least 0.5.
    AwayFromZero,
    /// Is 1 if the dosage is at most 1.5.
    AwayFromTwo,
    /// Is 1 if the dosage is missing.
    Missing,
    /// A power of h, in which a missing dosage has been filled in, rounded to some bytes.
    Power { exponent: i32, bytes: usize },
    /// The same where the dosage is missing, and 0 elsewhere.
    MissingPower { exponent: i32, bytes: usize },
}

impl Function {
    /// Returns the number of planes.
    pub(super) fn bytes(self) -> usize {
        match self {
            Self::Distance => 4,
            Self::Power { bytes, .. } | Self::MissingPower { bytes, .. } => bytes,
            _ => 1,
        }
    }

    /// Returns whether 128 is added to the highest byte, because the function can be negative.
    pub(super) fn is_signed(self) -> bool {
        matches!(self, Self::Power { exponent, .. } | Self::MissingPower { exponent, .. } if exponent % 2 == 1)
    }

    /// Returns whether the function is zero for a variant without missing dosages.
    pub(super) fn needs_missing(self) -> bool {
        matches!(self, Self::Missing | Self::MissingPower { .. })
    }
}

/// The scale of one function of one variant in one tile.
#[derive(Clone, Copy, Default)]
pub(super) struct PlaneScale {
    /// The value of a 1 in the lowest plane.
    pub unit: f64,
    /// The variance of one rounding.
    pub variance: f64,
    /// An upper bound on the sum of the function's squares.
    pub squares: f64,
}

/// One tile of one variant's dosages.
#[derive(Clone, Copy)]
pub(super) struct DosageTile<'a> {
    pub values: DosageValues<'a>,
    /// The dosage of the major homozygote, which is 0 or 2.
    pub base: f64,
}

/// Writes `$of_code` or `$of_float` for each dosage, whichever suits their form.
macro_rules! map_dosages {
    ($tile:expr, $to:expr, |$code:ident, $one:ident| $of_code:expr, |$float:ident| $of_float:expr) => {
        match $tile.values {
            DosageValues::Codes { codes, denominator: $one } => {
                for (to, &$code) in $to.iter_mut().zip(codes) {
                    *to = $of_code;
                }
            }
            DosageValues::Reals(floats) => {
                for (to, &$float) in $to.iter_mut().zip(floats) {
                    *to = $of_float;
                }
            }
        }
    };
}

impl DosageTile<'_> {
    /// Returns a code's distance from the major homozygote, or 0 if it is missing.
    #[inline(always)]
    fn distance(self, code: u16, denominator: u16) -> u16 {
        let base = if self.base > 1.0 { denominator.wrapping_mul(2) } else { 0 };
        if code == MISSING { 0 } else { code.abs_diff(base) }
    }

    #[inline(always)]
    fn float_distance(self, dosage: f64) -> f64 {
        if dosage.is_nan() { 0.0 } else { (dosage - self.base).abs() }
    }

    /// Writes each dosage less the major homozygote's, with `fill` in place of a missing dosage.
    #[inline(always)]
    pub(super) fn write_filled(self, fill: f64, to: &mut TileSingles) {
        let (fill, sign) = ((fill - self.base) as f32, (1.0 - self.base) as f32);
        map_dosages!(
            self,
            to.0,
            |code, one| {
                let value = f32::from(self.distance(code, one)) * (sign / f32::from(one));
                if code == MISSING { fill } else { value }
            },
            |g| if g.is_nan() { fill } else { (g - self.base) as f32 }
        );
    }

    /// Writes 1 for each missing dosage, and 0 for the others.
    #[inline(always)]
    pub(super) fn write_missing(self, to: &mut TileSingles) {
        map_dosages!(self, to.0, |code, _one| (code == MISSING).into(), |g| g.is_nan().into());
    }

    /// Writes the planes of one of the functions that need no h into `row`.
    #[inline(always)]
    pub(super) fn cut(
        self,
        function: Function,
        dither: &TileSingles,
        planes: &mut [Plane],
        row: usize,
    ) -> PlaneScale {
        let (to, mut squares) = (&mut planes[0][row].0, TILE_SAMPLES as f64);
        match function {
            Function::Distance => return self.cut_distance(dither, planes, row),
            Function::SquareFloor => map_dosages!(
                self,
                to,
                |code, one| {
                    // The shift lets the product be the high half of a 16-bit multiplication.
                    let shift = (one | 1).leading_zeros().saturating_sub(1);
                    let step = ((127 << 16) / u32::from(one << shift).max(1 << 14)) as u16;
                    let shifted = self.distance(code, one) << shift;
                    let root = ((u32::from(shifted) * u32::from(step)) >> 16) as u16;
                    (root.wrapping_mul(root) >> 8) as u8
                },
                |g| (self.float_distance(g).powi(2) * SQUARE_DENOMINATOR) as u8
            ),
            Function::AwayFromZero => map_dosages!(
                self,
                to,
                |code, one| u8::from((code >= one.div_ceil(2)) & (code != MISSING)),
                |g| u8::from(g >= 0.5)
            ),
            Function::AwayFromTwo => map_dosages!(
                self,
                to,
                |code, one| u8::from(code <= one.wrapping_add(one / 2)),
                |g| u8::from(g <= 1.5)
            ),
            Function::Missing => {
                to.fill(0);
                map_dosages!(self, to, |code, _one| u8::from(code == MISSING), |g| g
                    .is_nan()
                    .into());
                squares = to.iter().fold(0u16, |count, &one| count.wrapping_add(one.into())).into();
            }
            Function::Power { .. } | Function::MissingPower { .. } => unreachable!("these need h"),
        }
        PlaneScale { unit: 1.0, variance: 0.0, squares }
    }

    /// Writes the planes of [`Function::Distance`], without the lower two unless the dosages are
    /// floats. It leaves the sum of squares at 0.
    #[inline(always)]
    fn cut_distance(self, dither: &TileSingles, planes: &mut [Plane], row: usize) -> PlaneScale {
        const UNIT: f64 = 1.0 / 65536.0;
        let mut variance = 0.0;
        match self.values {
            DosageValues::Codes { codes, denominator } => {
                let [_, _, low, high] = planes else { unreachable!("there are four planes") };
                for ((low, high), &code) in low[row].0.iter_mut().zip(&mut high[row].0).zip(codes) {
                    [*low, *high] = self.distance(code, denominator).to_le_bytes();
                }
            }
            DosageValues::Reals(floats) => {
                // Adding this leaves the nearest integer in the lowest bits.
                const ROUNDER: f64 = 1.5 * (1u64 << 52) as f64;
                let mut wholes = [0u32; TILE_SAMPLES];
                for ((whole, &g), &dither) in wholes.iter_mut().zip(floats).zip(&dither.0) {
                    let scaled = self.float_distance(g) * (f64::from(FLOAT_DENOMINATOR) / UNIT);
                    *whole = (scaled + f64::from(dither) + ROUNDER).to_bits() as u32;
                }
                for (place, plane) in planes.iter_mut().enumerate() {
                    for (byte, whole) in plane[row].0.iter_mut().zip(&wholes) {
                        *byte = (whole >> (8 * place)) as u8;
                    }
                }
                variance = UNIT * UNIT / 4.0;
            }
        }
        PlaneScale { unit: UNIT, variance, squares: 0.0 }
    }
}

/// One tile of one variant's residualised genotype.
#[derive(Clone, Copy)]
pub(super) struct ResidualTile<'a> {
    /// The values of h, in whole cache lines of samples.
    pub values: &'a [f32],
    /// The largest |h|.
    pub range: f32,
    pub dither: &'a TileSingles,
}

impl ResidualTile<'_> {
    /// Writes the planes of a power of h into `row`. The largest value sets their unit, so that none
    /// overflows.
    pub(super) fn cut<K: ByteKernel>(
        self,
        exponent: i32,
        planes: &mut [Plane],
        row: usize,
    ) -> PlaneScale {
        macro_rules! instances {
            ($($power:literal: $($bytes:literal)*),*) => {
                match (exponent, planes.len()) {
                    $($(($power, $bytes) => K::Singles::enabled(
                        #[inline(always)]
                        || self.cut_power::<K, $power, $bytes>(planes, row),
                    ),)*)*
                    _ => unreachable!("no sum uses this function"),
                }
            };
        }
        instances!(1: 1 2, 2: 1 2 3, 3: 1 2, 4: 1, 5: 1, 6: 1)
    }

    #[inline(always)]
    fn cut_power<K: ByteKernel, const EXPONENT: i32, const BYTES: usize>(
        self,
        planes: &mut [Plane],
        row: usize,
    ) -> PlaneScale {
        // The largest whole numbers leave room for the dither and for the rounding of float32.
        let (largest, offset) = match EXPONENT % 2 {
            0 => ([254.0, 65_000.0, 4e6][BYTES - 1], 0),
            _ => ([126.5, 32_500.0, 2e6][BYTES - 1], 128 << (8 * (BYTES - 1))),
        };
        let scale = (largest / f64::from(self.range.max(MIN_RANGE)).powi(EXPONENT)) as f32;
        let planes: &mut [Plane; BYTES] = planes.try_into().expect("the caller counted them");
        let to: [&mut [K::Singles]; BYTES] =
            planes.each_mut().map(|p| cast_slice_mut(&mut p[row].0));
        let values: &[[K::Singles; 4]] = cast_slice(self.values);
        let dither: &[[K::Singles; 4]] = cast_slice(&self.dither.0);
        // The small start keeps the sums away from subnormal numbers, which are slow.
        let (factor, mut squares) = (K::Singles::splat(scale), [K::Singles::splat(1e-6); 4]);
        for (i, (values, dither)) in values.iter().zip(dither).enumerate() {
            let mut lanes = *values;
            for k in 0..4 {
                let (h, square) = (values[k], values[k] * values[k]);
                let scaled = match EXPONENT {
                    1 => factor * h,
                    2 => factor * square,
                    3 => factor * h * square,
                    4 => factor * square * square,
                    5 => factor * h * square * square,
                    _ => factor * square * square * square,
                };
                squares[k] = scaled.mul_add(scaled, squares[k]);
                lanes[k] = scaled + dither[k];
            }
            let bytes = K::round::<BYTES>(lanes, offset);
            for place in 0..BYTES {
                to[place][i] = bytes[place];
            }
        }
        let unit = 1.0 / f64::from(scale);
        let squares = (squares[0] + squares[1] + squares[2] + squares[3]).total();
        PlaneScale {
            unit,
            variance: unit * unit / 4.0,
            squares: SQUARES_MARGIN * squares * unit * unit,
        }
    }
}
