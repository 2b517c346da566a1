//! Multiplies rounded dosages with blocks of vectors, for whole-genome regression and principal
//! components.
//!
//! If the vectors hold whole numbers and every sum stays below 2⁵³, the products are exact. They then
//! do not depend on how variants are divided among threads and workers. Other products are rounded, in
//! the same way on every processor.

use std::array::from_fn;
use std::ops::Range;

use bytemuck::{bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};
use cofit_genotypes::{Dosages, MISSING, SimdLevel};

use crate::simd::{Doubles, SimdVector, Vectorised, dispatch};

/// Dosages are rounded to this many steps for each allele, so that one fits a byte.
pub const STEPS_PER_ALLELE: u16 = 127;
/// The largest denominator that is a power of two, which is that of a PGEN.
const FINEST_GRID: u16 = 1 << Dosages::MAX_DENOMINATOR.ilog2();
/// The number of float64 in a vector.
const LANES: usize = 8;
/// The rows and the columns of one tile. Its 20 sums or weights stay in AVX-512's registers.
const TILE_ROWS: usize = 4;
const TILE_COLUMNS: usize = 5;
/// The samples of one tile, whose columns then stay in the second-level cache.
const TILE_SAMPLES: usize = 2048;

/// Some variants' dosages in whole steps, with a row for each variant and no missing calls.
pub struct DosageRows {
    level: SimdLevel,
    samples: usize,
    rows: usize,
    /// The rows, each padded with zeros to whole vectors. Their number is padded to whole tiles.
    steps: Vec<u16>,
}

/// Vectors with one number for each sample, in the layout that [`DosageRows`] multiplies.
pub struct SampleVectors {
    samples: usize,
    values: Vec<f64>,
}

fn padded(samples: usize) -> usize {
    samples.max(1).next_multiple_of(LANES)
}

impl SampleVectors {
    /// Returns `count` vectors of zeros.
    pub fn zeros(samples: usize, count: usize) -> Self {
        Self { samples, values: vec![0.0; padded(samples) * count] }
    }

    /// Returns the number of vectors.
    pub fn count(&self) -> usize {
        self.values.len() / padded(self.samples)
    }

    /// Iterates over the vectors.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut [f64]> {
        self.values.chunks_mut(padded(self.samples)).map(|vector| &mut vector[..self.samples])
    }
}

impl DosageRows {
    /// Returns a matrix without rows.
    pub fn new(samples: usize) -> Self {
        Self { level: SimdLevel::from_env(), samples, rows: 0, steps: Vec::new() }
    }

    /// Returns the number of rows.
    pub fn count(&self) -> usize {
        self.rows
    }

    /// Removes all rows, and keeps their memory.
    pub fn clear(&mut self) {
        self.rows = 0;
    }

    /// Iterates over the rows.
    pub fn iter(&self) -> impl Iterator<Item = &[u16]> {
        self.steps.chunks(padded(self.samples)).take(self.rows).map(|row| &row[..self.samples])
    }

    /// Appends a row, which the caller must fill.
    pub fn push_row(&mut self) -> &mut [u16] {
        let (stride, row) = (padded(self.samples), self.rows);
        self.rows += 1;
        let length = stride * self.rows.next_multiple_of(TILE_ROWS);
        self.steps.resize(length.max(self.steps.len()), 0);
        &mut self.steps[row * stride..][..self.samples]
    }

    /// Appends a variant. Samples that are not among `people` get zero, and the people's missing calls
    /// get the rounded mean of their other calls.
    pub fn push(&mut self, dosages: &Dosages, people: &[bool]) {
        dispatch(self.level, Round { dosages, people, row: self.push_row() });
    }

    /// Returns each row's products with the `vectors`, one row after another.
    ///
    /// # Panics
    ///
    /// Panics if the vectors have another number of samples.
    pub fn products(&self, vectors: &SampleVectors) -> Vec<f64> {
        assert_eq!(self.samples, vectors.samples);
        let columns = vectors.count();
        let mut sums = vec![0.0; self.rows.next_multiple_of(TILE_ROWS) * columns];
        let work = Products { vectors: &vectors.values, sums: &mut sums };
        dispatch(self.level, Tiles { rows: self, columns, work });
        sums.truncate(self.rows * columns);
        sums
    }

    /// Adds multiples of the rows to the `vectors`. `weights` has each row's multiple for each vector,
    /// one row after another.
    ///
    /// # Panics
    ///
    /// Panics if the sizes disagree.
    pub fn add_to(&self, vectors: &mut SampleVectors, mut weights: Vec<f64>) {
        let columns = vectors.count();
        assert_eq!((self.samples, self.rows * columns), (vectors.samples, weights.len()));
        weights.resize(self.rows.next_multiple_of(TILE_ROWS) * columns, 0.0);
        let work = Combinations { weights: &weights, vectors: &mut vectors.values };
        dispatch(self.level, Tiles { rows: self, columns, work });
    }
}

struct Round<'a> {
    dosages: &'a Dosages,
    people: &'a [bool],
    row: &'a mut [u16],
}

impl Vectorised for Round<'_> {
    type Output = ();

    fn run<V: SimdVector<Real = f32>>(self) {
        V::enabled(
            #[inline(always)]
            || self.round(),
        );
    }
}

impl Round<'_> {
    #[inline(always)]
    fn round(self) {
        let Self { dosages, people, row } = self;
        match *dosages {
            Dosages::Dense { ref codes, denominator } if denominator.is_power_of_two() => {
                let shift = FINEST_GRID.ilog2() - denominator.ilog2();
                for (steps, &code) in row.iter_mut().zip(codes) {
                    *steps = if code == MISSING { MISSING } else { round_code(code << shift) };
                }
            }
            Dosages::Dense { ref codes, denominator } => {
                let unit = 1.0 / f64::from(denominator);
                for (steps, &code) in row.iter_mut().zip(codes) {
                    *steps = if code == MISSING { MISSING } else { round(f64::from(code) * unit) };
                }
            }
            Dosages::Sparse { base, ref indices, ref codes, denominator, .. } => {
                let steps = |code| match code {
                    MISSING => MISSING,
                    _ => round(f64::from(code) / f64::from(denominator)),
                };
                row.fill(steps(base));
                indices.iter().zip(codes).for_each(|(&at, &code)| row[at as usize] = steps(code));
            }
            Dosages::Float(ref values) => {
                for (steps, &dosage) in row.iter_mut().zip(values) {
                    *steps = if dosage.is_nan() { MISSING } else { round(dosage) };
                }
            }
        }
        let mut largest = 0;
        for (steps, &is_among) in row.iter_mut().zip(people) {
            *steps = if is_among { *steps } else { 0 };
            largest = largest.max(*steps);
        }
        if largest == MISSING {
            let (mut total, mut calls) = (0u64, 0u64);
            for (&steps, &is_among) in row.iter().zip(people) {
                let is_called = is_among & (steps != MISSING);
                total = total.wrapping_add(if is_called { steps.into() } else { 0 });
                calls = calls.wrapping_add(is_called.into());
            }
            let mean = ((total + calls / 2) / calls.max(1)) as u16;
            row.iter_mut().for_each(|steps| *steps = if *steps == MISSING { mean } else { *steps });
        }
    }
}

/// Rounds a dosage to the nearest step, and a half to an even one.
#[inline(always)]
fn round(dosage: f64) -> u16 {
    // Adding 2⁵² leaves the whole number in the lowest bits.
    (dosage * f64::from(STEPS_PER_ALLELE) + (1u64 << 52) as f64).to_bits() as u16
}

/// Does the same for a code whose denominator is [`FINEST_GRID`], in lanes that are a quarter as wide.
#[inline(always)]
fn round_code(code: u16) -> u16 {
    const FACTOR: u16 = STEPS_PER_ALLELE * (u16::MAX / FINEST_GRID + 1);
    let whole = ((u32::from(code) * u32::from(FACTOR)) >> 16) as u16;
    // The fraction is even, so its last bit is free to break a tie.
    whole.wrapping_add(u16::from(code.wrapping_mul(FACTOR) | (whole & 1) > 1 << 15))
}

/// Where a tile lies in the rows and in the vectors.
struct Tile<'a> {
    rows: [&'a [u16]; TILE_ROWS],
    /// The index of each row's first sum or weight.
    cells: [usize; TILE_ROWS],
    /// The tile's part of its first vector.
    values: Range<usize>,
    stride: usize,
}

trait TileWork {
    fn run<W: Doubles, const COLUMNS: usize>(&mut self, tile: Tile);
}

struct Tiles<'a, T> {
    rows: &'a DosageRows,
    columns: usize,
    work: T,
}

impl<T: TileWork> Vectorised for Tiles<'_, T> {
    type Output = ();

    fn run<V: SimdVector<Real = f32>>(self) {
        V::enabled(
            #[inline(always)]
            || self.visit::<V::Wide>(),
        );
    }
}

impl<T: TileWork> Tiles<'_, T> {
    #[inline(always)]
    fn visit<W: Doubles>(mut self) {
        let (steps, stride) = (&self.rows.steps, padded(self.rows.samples));
        for start in (0..stride).step_by(TILE_SAMPLES) {
            let end = stride.min(start + TILE_SAMPLES);
            for row in (0..self.rows.rows).step_by(TILE_ROWS) {
                let tile = |column| Tile {
                    rows: from_fn(|at| &steps[(row + at) * stride..][start..end]),
                    cells: from_fn(|at| (row + at) * self.columns + column),
                    values: column * stride + start..column * stride + end,
                    stride,
                };
                let in_wide_tiles = self.columns - self.columns % TILE_COLUMNS;
                for column in (0..in_wide_tiles).step_by(TILE_COLUMNS) {
                    self.work.run::<W, TILE_COLUMNS>(tile(column));
                }
                for column in in_wide_tiles..self.columns {
                    self.work.run::<W, 1>(tile(column));
                }
            }
        }
    }
}

#[inline(always)]
fn load<W: Doubles>(values: &[f64]) -> W {
    pod_read_unaligned(cast_slice(&values[..LANES]))
}

impl Tile<'_> {
    #[inline(always)]
    fn dosages<W: Doubles>(&self, at: usize) -> [W; TILE_ROWS] {
        let mut dosages = [W::of(0.0); TILE_ROWS];
        for (dosages, row) in dosages.iter_mut().zip(self.rows) {
            *dosages = W::from_codes(&row[at..]);
        }
        dosages
    }
}

struct Products<'a> {
    vectors: &'a [f64],
    sums: &'a mut [f64],
}

impl TileWork for Products<'_> {
    #[inline(always)]
    fn run<W: Doubles, const COLUMNS: usize>(&mut self, tile: Tile) {
        let mut sums = [[W::of(0.0); TILE_ROWS]; COLUMNS];
        for at in (0..tile.values.len()).step_by(LANES) {
            let dosages = tile.dosages::<W>(at);
            for (column, sums) in sums.iter_mut().enumerate() {
                let values = load(&self.vectors[tile.values.start + column * tile.stride + at..]);
                for (sum, dosages) in sums.iter_mut().zip(dosages) {
                    *sum = dosages.mul_add(values, *sum);
                }
            }
        }
        for (column, sums) in sums.iter().enumerate() {
            for (cell, sum) in tile.cells.iter().zip(sums) {
                self.sums[cell + column] += sum.total();
            }
        }
    }
}

struct Combinations<'a> {
    weights: &'a [f64],
    vectors: &'a mut [f64],
}

impl TileWork for Combinations<'_> {
    #[inline(always)]
    fn run<W: Doubles, const COLUMNS: usize>(&mut self, tile: Tile) {
        let weights: [_; COLUMNS] =
            from_fn(|column| tile.cells.map(|cell| self.weights[cell + column]));
        for at in (0..tile.values.len()).step_by(LANES) {
            let dosages = tile.dosages::<W>(at);
            for (column, weights) in weights.iter().enumerate() {
                let values = &mut self.vectors[tile.values.start + column * tile.stride + at..];
                let mut sum = load::<W>(values);
                for (&weight, dosages) in weights.iter().zip(dosages) {
                    sum = dosages.mul_add(W::splat(weight), sum);
                }
                cast_slice_mut(&mut values[..LANES]).copy_from_slice(bytes_of(&sum));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_call_gets_the_mean_of_the_people_alone() {
        let (mut rows, people) = (DosageRows::new(4), [true, true, true, false]);
        rows.push(&Dosages::Dense { codes: vec![0, 2, MISSING, 2], denominator: 1 }, &people);
        rows.push(&Dosages::Float(vec![0.1, 0.3, f64::NAN, 2.0]), &people);
        assert_eq!(Vec::from_iter(rows.iter()), [[0, 254, 127, 0], [13, 38, 26, 0]]);
    }

    #[test]
    fn every_code_rounds_as_its_dosage_does() {
        for denominator in (0..=FINEST_GRID.ilog2()).map(|power| 1 << power) {
            let codes = Vec::from_iter((0..=2 * denominator).chain([MISSING]));
            let (sample_count, mut floats) = (codes.len() as u32, Vec::new());
            let dense = Dosages::Dense { codes: codes.clone(), denominator };
            let (indices, codes) = ((1..sample_count).collect(), codes[1..].to_vec());
            let sparse = Dosages::Sparse { sample_count, base: 0, indices, codes, denominator };
            dense.to_f64(&mut floats);
            let (mut rows, people) = (DosageRows::new(floats.len()), vec![true; floats.len()]);
            [Dosages::Float(floats), dense, sparse].iter().for_each(|it| rows.push(it, &people));
            let rows = Vec::from_iter(rows.iter());
            assert!(rows[0] == rows[1] && rows[0] == rows[2], "{denominator}");
        }
    }

    #[test]
    fn products_with_whole_numbers_are_exact_at_every_level() {
        let (samples, variants, columns) = (2 * TILE_SAMPLES + 3, 7, TILE_COLUMNS + 2);
        let mut random = fastrand::Rng::with_seed(1);
        for level in [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512] {
            let mut rows = DosageRows { level, ..DosageRows::new(samples) };
            (0..variants).for_each(|_| rows.push_row().fill_with(|| random.u16(0..255)));
            let weights = Vec::from_iter((0..variants * columns).map(|_| random.i64(-9999..9999)));
            let mut vectors = SampleVectors::zeros(samples, columns);
            rows.add_to(&mut vectors, weights.iter().map(|&weight| weight as f64).collect());
            let products = rows.products(&vectors);
            for (column, vector) in vectors.iter_mut().enumerate() {
                let weighted = || rows.iter().zip(weights[column..].iter().step_by(columns));
                let at =
                    |sample: usize| weighted().map(|(row, w)| i64::from(row[sample]) * w).sum();
                let expected: Vec<i64> = (0..samples).map(at).collect();
                assert!(vector.iter().zip(&expected).all(|(&got, &sum)| got == sum as f64));
                for (row, steps) in rows.iter().enumerate() {
                    let sum: i64 =
                        steps.iter().zip(&expected).map(|(&a, b)| i64::from(a) * b).sum();
                    assert_eq!(products[row * columns + column], sum as f64);
                }
            }
        }
    }
}
