//! Rounds a member's columns to signed bytes, with one scale for each column in each tile.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};
use cofit_core::Digest;
use memmap2::MmapMut;

use crate::simd::SimdVector;
use crate::simd::bytes::{MAX_RUN_TOTAL, RUN_SAMPLES, TILE_SAMPLES, TileBytes, TileSingles, runs};

/// The factor by which a float32 sum of squares over one tile is raised, to cover its own rounding.
pub(super) const SQUARES_MARGIN: f64 = 1.001;

/// A secret stream of dithers. Each is uniform within ±0.5, so that a number plus its dither rounds
/// to the nearest integer without bias.
pub(super) struct Dither(blake3::OutputReader);

impl Dither {
    /// Starts the stream for one `purpose`. Streams for different purposes are independent.
    pub(super) fn new(key: &Digest, purpose: &str) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(&key.0);
        Self(hasher.update(b"cofit kernel dither ").update(purpose.as_bytes()).finalize_xof())
    }

    #[inline(always)]
    pub(super) fn next_tile(&mut self) -> TileSingles {
        let (mut words, mut tile) = ([0i16; TILE_SAMPLES], TileSingles::zeroed());
        self.0.fill(cast_slice_mut(&mut words));
        for (dither, &word) in tile.0.iter_mut().zip(&words) {
            *dither = (f32::from(word) + 0.5) / 65536.0;
        }
        tile
    }
}

/// How finely columns are stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Precision {
    /// Every value is 0 or 1, so one byte is exact.
    Indicator,
    /// Each value is rounded to this many bytes, from one to four.
    Bytes(usize),
    /// Each value is rounded to one byte, with a unit so coarse that the column is
    /// [small](MAX_RUN_TOTAL). For normal values the unit is about 2.5 times as large.
    Small,
    /// Each value is rounded to this many digits in base 32, at most six, which are always small.
    SmallDigits(usize),
}

impl Precision {
    /// Returns the number of digits, and the number of bits in each.
    fn digits(self) -> (usize, usize) {
        match self {
            Self::Indicator | Self::Small => (1, 8),
            Self::Bytes(digits) => (digits, 8),
            Self::SmallDigits(digits) => (digits, 5),
        }
    }
}

/// The definition of some columns: each is the weights times one of the factors.
#[derive(Clone, Copy)]
pub(super) struct ColumnSource<'a> {
    /// Says for each sample in the store whether it is analysed. The others get zeros.
    pub analysed: &'a [bool],
    /// One value for each analysed sample.
    pub weights: &'a [f64],
    /// Each column's constant and its values for the analysed samples. If there is no factor, the
    /// weights are the only column.
    pub factors: &'a [(f64, &'a [f64])],
}

/// The scale of one byte of one column in one tile.
#[derive(Clone, Copy)]
pub(super) struct DigitScale {
    /// The value of a byte of 1.
    pub unit: f64,
    /// The sum of the tile's bytes.
    pub total: i32,
    pub is_small: bool,
}

/// Columns whose values are written with signed digits, one in each byte.
pub(super) struct ByteColumns {
    count: usize,
    digits: usize,
    /// The digits by tile, then by column, and then from the lowest to the highest.
    bytes: MmapMut,
    scales: Vec<DigitScale>,
    /// The variance of one rounding, by tile and then by column.
    variances: Vec<f64>,
    /// For each tile, an upper bound on the squared length of the rounded columns' combination with
    /// any vector of length 1.
    squares: Vec<f64>,
}

impl ByteColumns {
    pub(super) fn new<V: SimdVector<Real = f32>>(
        source: ColumnSource,
        precision: Precision,
        mut dither: Dither,
    ) -> Self {
        let count = source.factors.len().max(1);
        let (digits, _) = precision.digits();
        let tiles = source.analysed.len().div_ceil(TILE_SAMPLES);
        let mut bytes = crate::tiled::rows::zeros(tiles * count * digits * TILE_SAMPLES / 4);
        let (mut scales, mut variances, mut squares) = (Vec::new(), Vec::new(), Vec::new());
        let mut rounded = vec![TileSingles::zeroed(); count];
        let mut first = 0;
        let stored = cast_slice_mut(&mut bytes).chunks_mut(count * digits);
        for (analysed, stored) in source.analysed.chunks(TILE_SAMPLES).zip(stored) {
            let places = Vec::from_iter((0..analysed.len()).filter(|&place| analysed[place]));
            let (weights, mut values) = (&source.weights[first..], [0.0; TILE_SAMPLES]);
            let mut units = Vec::with_capacity(count);
            for (column, stored) in stored.chunks_mut(digits).enumerate() {
                let slots = places.iter().zip(weights);
                match source.factors.get(column) {
                    None => slots.for_each(|(&place, &weight)| values[place] = weight),
                    Some(&(constant, factor)) => slots
                        .zip(&factor[first..])
                        .for_each(|((&place, w), x)| values[place] = constant * w * x),
                }
                let tile = RoundedTile { digits: stored, wholes: &mut rounded[column] };
                units.push(V::enabled(
                    #[inline(always)]
                    || tile.fill(&values, precision, &dither.next_tile(), &mut scales),
                ));
            }
            let is_rounded = f64::from(precision != Precision::Indicator);
            variances.extend(units.iter().map(|unit| is_rounded * unit * unit / 4.0));
            squares.push(V::enabled(
                #[inline(always)]
                || bound_largest_eigenvalue::<V>(&rounded, &units),
            ));
            first += places.len();
        }
        Self { count, digits, bytes, scales, variances, squares }
    }

    pub(super) fn count(&self) -> usize {
        self.count
    }

    pub(super) fn are_small(&self) -> bool {
        self.scales.first().is_some_and(|scale| scale.is_small)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns every digit in one tile, with the index of its column and its scale.
    pub(super) fn digits(
        &self,
        tile: usize,
    ) -> impl Iterator<Item = (usize, &TileBytes, DigitScale)> {
        let (bytes, first): (&[TileBytes], _) =
            (cast_slice(&self.bytes), tile * self.count * self.digits);
        (0..self.count * self.digits)
            .map(move |at| (at / self.digits, &bytes[first + at], self.scales[first + at]))
    }

    #[inline(always)]
    pub(super) fn variance(&self, tile: usize, column: usize) -> f64 {
        self.variances[tile * self.count + column]
    }

    pub(super) fn largest_variance(&self) -> f64 {
        self.variances.iter().copied().fold(0.0, f64::max)
    }

    pub(super) fn squares(&self, tile: usize) -> f64 {
        self.squares[tile]
    }

    /// Returns the sum of each rounded column.
    pub(super) fn totals(&self) -> Vec<f64> {
        let mut totals = vec![0.0; self.count];
        for (column, _, scale) in (0..self.squares.len()).flat_map(|tile| self.digits(tile)) {
            totals[column] += scale.unit * f64::from(scale.total);
        }
        totals
    }
}

/// Where one tile of one column goes: as digits, and as whole multiples of its unit.
struct RoundedTile<'a> {
    digits: &'a mut [TileBytes],
    wholes: &'a mut TileSingles,
}

impl RoundedTile<'_> {
    /// Rounds `values`, appends the digits' scales, and returns the unit of the rounding.
    #[inline(always)]
    fn fill(
        self,
        values: &[f64; TILE_SAMPLES],
        precision: Precision,
        dither: &TileSingles,
        scales: &mut Vec<DigitScale>,
    ) -> f64 {
        // Adding this leaves the nearest integer in the lowest bits.
        const ROUNDER: f64 = 1.5 * (1u64 << 52) as f64;
        let (digits, bits) = precision.digits();
        let half = 1 << (bits - 1);
        let unit = match precision {
            Precision::Indicator => 1.0,
            Precision::Small => {
                let mut largest = 1e-100;
                for run in runs() {
                    let (mut sum, mut size) = (0.0f64, 0.0);
                    for sample in run {
                        (sum, size) = (sum + values[sample], size + values[sample].abs());
                    }
                    largest = f64::max(largest, (size + sum.abs()) / 2.0);
                }
                // Rounding moves each value of a run by less than one unit, and keeps its sign.
                largest / (MAX_RUN_TOTAL - RUN_SAMPLES) as f64
            }
            Precision::Bytes(_) | Precision::SmallDigits(_) => {
                let largest = values.iter().fold(0, |most, x| x.abs().to_bits().max(most));
                f64::from_bits(largest).max(1e-100) / f64::from((half - 1) << (bits * (digits - 1)))
            }
        };
        let (mut wholes, scale) = ([0; TILE_SAMPLES], 1.0 / unit);
        for i in 0..TILE_SAMPLES {
            wholes[i] = (values[i] * scale + f64::from(dither.0[i]) + ROUNDER).to_bits() as i32;
            self.wholes.0[i] = wholes[i] as f32;
        }
        for (place, digits) in self.digits.iter_mut().enumerate() {
            let mut total = 0i32;
            for (digit, whole) in digits.0.iter_mut().zip(&mut wholes) {
                let higher = whole.wrapping_add(half) >> bits;
                let value = whole.wrapping_sub(higher << bits);
                (*digit, *whole, total) = (value as u8, higher, total.wrapping_add(value));
            }
            let is_small = !matches!(precision, Precision::Bytes(_));
            scales.push(DigitScale {
                unit: unit * f64::from(1 << (bits * place)),
                total,
                is_small,
            });
        }
        unit
    }
}

/// Bounds the largest eigenvalue of the columns' Gram matrix, by its trace and by Gershgorin's
/// circle theorem.
#[inline(always)]
fn bound_largest_eigenvalue<V: SimdVector<Real = f32>>(
    wholes: &[TileSingles],
    units: &[f64],
) -> f64 {
    let (mut trace, mut row_sums) = (0.0, vec![0.0; units.len()]);
    for i in 0..units.len() {
        for j in 0..=i {
            let (a, b): (&[[V; 4]], &[[V; 4]]) =
                (cast_slice(&wholes[i].0), cast_slice(&wholes[j].0));
            let mut parts = [V::zeroed(); 4];
            for (a, b) in a.iter().zip(b) {
                for k in 0..4 {
                    parts[k] = a[k].mul_add(b[k], parts[k]);
                }
            }
            let sum = (parts[0] + parts[1] + parts[2] + parts[3]).total();
            let entry = sum.abs() * units[i] * units[j];
            row_sums[i] += entry;
            *(if i == j { &mut trace } else { &mut row_sums[j] }) += entry;
        }
    }
    SQUARES_MARGIN * row_sums.into_iter().fold(0.0, f64::max).min(trace)
}
