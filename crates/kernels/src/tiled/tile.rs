//! Loads a tile: a few hundred samples' design rows, transposed into columns of vectors. One tile
//! serves all the variants that a kernel is working on.

use std::ops::Range;

use cofit_core::Family;

use super::decoder::{DosageSource, VariantSlot};
use super::design::{
    COVARIATES, MIN_POORLY_FITTED_RESIDUAL, PREDICTOR, RESIDUAL, RowMajorDesign, weight_of,
};
use super::dosage_slice::DosageSlice;
use super::products::{MAX_TILE_SAMPLES, TILE_VECTORS, TileColumn};
use super::rows::SplitRows;
use crate::simd::{MAX_LANES, Real, SimdVector, reals, reals_mut};

/// How many samples ahead rows are prefetched, so as to hide the memory latency.
const PREFETCH_DISTANCE_SAMPLES: usize = 32;

/// A pseudo-random code for each sample position, for a whole number of tiles. They are hashed
/// because the multiples of a number would all be rounded the same way at some allele frequencies.
static DITHER_CODES: [u16; 16 * MAX_TILE_SAMPLES] = {
    let (mut codes, mut index) = ([0; 16 * MAX_TILE_SAMPLES], 0);
    while index < codes.len() {
        let mixed = (index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        codes[index] = ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 48) as u16;
        index += 1;
    }
    codes
};

/// The samples that a kernel visits.
#[derive(Clone, Copy)]
pub(super) enum SampleSelection<'a> {
    All,
    Listed(&'a [u32]),
}

impl SampleSelection<'_> {
    pub(crate) fn count(self, design: &RowMajorDesign) -> usize {
        match self {
            Self::All => design.samples(),
            Self::Listed(list) => list.len(),
        }
    }

    /// Returns the row of the selection's sample at `index`. Beyond the last sample it returns the
    /// row of zeros.
    #[inline(always)]
    pub(crate) fn row(self, index: usize, rows: &SplitRows) -> usize {
        let sample = match self {
            Self::All => index,
            Self::Listed(list) => list.get(index).map_or(usize::MAX, |&sample| sample as usize),
        };
        sample.min(rows.samples())
    }
}

/// The design, null residuals and null weights of one tile of samples.
pub(super) struct DesignTile<V> {
    /// The columns of the rows, with the constant inserted before the covariates. After them is
    /// room for the genotype, and for what the last transposed block reads beyond a row's end.
    store: Vec<TileColumn<V>>,
    columns: usize,
    family: Family,
    pub weight: Box<TileColumn<V>>,
    /// The indicator of males and their pooled share, if their dosages are halved.
    males: Option<(Box<TileColumn<V>>, f64)>,
    /// The index of the tile's first sample in the selection.
    start: usize,
    /// The number of vectors in use in each column. Unused lanes are filled from the row of zeros.
    pub steps: usize,
}

impl<V: SimdVector> DesignTile<V> {
    pub(crate) const SAMPLES: usize = TILE_VECTORS * V::COUNT;

    pub(crate) fn new(design: &RowMajorDesign) -> Self {
        let mut store =
            vec![[V::zeroed(); TILE_VECTORS]; design.rows.width().next_multiple_of(V::COUNT) + 2];
        store[COVARIATES] = [V::of(design.constant); TILE_VECTORS];
        let weight = Box::new([V::zeroed(); TILE_VECTORS]);
        Self {
            store,
            columns: design.columns,
            family: design.family,
            weight,
            males: design.males.map(|share| (Box::new([V::zeroed(); TILE_VECTORS]), share)),
            start: 0,
            steps: 0,
        }
    }

    pub(crate) fn residual(&self) -> &TileColumn<V> {
        &self.store[RESIDUAL]
    }

    pub(crate) fn predictor(&self) -> &TileColumn<V> {
        &self.store[PREDICTOR]
    }

    /// Returns the design's columns, starting with the constant.
    pub(crate) fn design(&self) -> &[TileColumn<V>] {
        &self.store[COVARIATES..][..self.columns]
    }

    /// Returns the design's columns followed by the genotype column.
    pub(crate) fn with_genotype(&self) -> &[TileColumn<V>] {
        &self.store[COVARIATES..][..=self.columns]
    }

    pub(crate) fn genotype(&self) -> &TileColumn<V> {
        &self.store[COVARIATES + self.columns]
    }

    #[inline(always)]
    pub(crate) fn parts(&self) -> TileParts<'_, V> {
        TileParts {
            design: self.design(),
            males: &self.males,
            start: self.start,
            steps: self.steps,
        }
    }

    pub(crate) fn genotype_mut(&mut self) -> (TileParts<'_, V>, &mut TileColumn<V>) {
        let (design, rest) = self.store[COVARIATES..].split_at_mut(self.columns);
        (
            TileParts { design, males: &self.males, start: self.start, steps: self.steps },
            &mut rest[0],
        )
    }

    /// Returns, for each lane, whether it holds an analysed sample.
    #[inline(always)]
    pub(crate) fn analysed(&self) -> impl Iterator<Item = bool> {
        let indicator = if self.family == Family::Logistic { RESIDUAL } else { PREDICTOR };
        reals(&self.store[indicator][..self.steps]).iter().map(|number| number.wide() != 0.0)
    }

    /// Writes w (1 - 2p), the derivative of each null weight.
    pub(crate) fn write_slopes(&self, to: &mut TileColumn<V>) {
        V::enabled(
            #[inline(always)]
            move || {
                for (step, &residual) in self.residual()[..self.steps].iter().enumerate() {
                    to[step] = self.weight[step] * (residual + residual - residual.sign());
                }
            },
        );
    }

    /// Writes two parts that add up to each residual, in a proportion that differs by sample. This
    /// is a form of dithering.
    ///
    /// Without continuous covariates most terms of a score are equal. In float32 they would all be
    /// rounded the same way, which has moved BETA by 3e-7.
    pub(crate) fn split_residuals(&self, [larger, smaller]: [&mut TileColumn<V>; 2]) {
        V::enabled(
            #[inline(always)]
            move || {
                let codes = &DITHER_CODES[self.start % DITHER_CODES.len()..];
                for (step, &residual) in self.residual()[..self.steps].iter().enumerate() {
                    // The quadratic term keeps the shares from being evenly spaced, which would
                    // also correlate their rounding errors.
                    let draw = V::from_codes(&codes[step * V::COUNT..]) * V::of(1.0 / 65_537.0);
                    let share = draw.mul_add(draw.mul_add(V::of(0.2), V::of(0.29)), V::of(0.5));
                    larger[step] = residual * share;
                    smaller[step] = residual - larger[step];
                }
            },
        );
    }

    /// Loads the tile that starts at index `start` of `samples`.
    pub(crate) fn load(&mut self, design: &RowMajorDesign, samples: SampleSelection, start: usize) {
        self.start = start;
        self.steps = (samples.count(design) - start).min(Self::SAMPLES).div_ceil(V::COUNT);
        let rows = &design.rows;
        let in_a_row = match samples {
            SampleSelection::All => ((rows.samples() - start) / V::COUNT).min(self.steps),
            SampleSelection::Listed(_) => 0,
        };
        for from in (0..rows.width()).step_by(V::COUNT) {
            let (store, first) = (&mut self.store[..], |step| start + step * V::COUNT);
            transpose(
                store,
                from,
                0..in_a_row,
                #[inline(always)]
                |step, block| {
                    if from == 0 {
                        rows.prefetch_all::<V>(
                            first(step) + PREFETCH_DISTANCE_SAMPLES
                                ..first(step + 1) + PREFETCH_DISTANCE_SAMPLES,
                        );
                    }
                    rows.vectors(first(step), from, block);
                },
            );
            transpose(
                store,
                from,
                in_a_row..self.steps,
                #[inline(always)]
                |step, block| {
                    for (index, vector) in (first(step)..).zip(&mut block[..V::COUNT]) {
                        if from == 0 {
                            rows.prefetch::<V>(
                                samples.row(index + PREFETCH_DISTANCE_SAMPLES, rows),
                            );
                        }
                        *vector = rows.vector(samples.row(index, rows), from);
                    }
                },
            );
        }
        V::enabled(
            #[inline(always)]
            || {
                for step in 0..self.steps.min(TILE_VECTORS) {
                    let magnitude = self.store[RESIDUAL][step].abs();
                    self.weight[step] = match self.family {
                        Family::Logistic => magnitude * (V::of(1.0) - magnitude),
                        Family::Linear => self.store[PREDICTOR][step],
                    };
                }
            },
        );
        if V::Real::IS_SINGLE && self.family == Family::Logistic {
            self.correct_weights(rows, samples);
        }
        if let Some((males, _)) = &mut self.males {
            **males = self.store[COVARIATES + self.columns];
        }
    }

    /// Computes the poorly fitted samples' weights again, in float64.
    ///
    /// Such a weight is about one minus the residual, which float32 may round to zero. A sample with an
    /// outlying covariate can have so large a residualised genotype that it matters all the same.
    fn correct_weights(&mut self, rows: &SplitRows, samples: SampleSelection) {
        let residuals = reals(&self.store[RESIDUAL][..self.steps]);
        let lanes = reals_mut(&mut self.weight[..]).iter_mut().zip(residuals);
        for (index, (weight, residual)) in (self.start..).zip(lanes) {
            if residual.wide().abs() > MIN_POORLY_FITTED_RESIDUAL
                && let Some(exact) = rows.get(samples.row(index, rows)).nth(RESIDUAL)
            {
                *weight = Real::of(weight_of(exact));
            }
        }
    }
}

/// The parts of a tile that are needed to build a genotype column. They can be borrowed while that
/// column is written.
#[derive(Clone, Copy)]
pub(super) struct TileParts<'a, V> {
    pub design: &'a [TileColumn<V>],
    pub males: &'a Option<(Box<TileColumn<V>>, f64)>,
    start: usize,
    pub steps: usize,
}

impl<V: SimdVector> TileParts<'_, V> {
    #[inline(always)]
    pub(crate) fn slice<'a>(
        self,
        source: &'a mut DosageSource,
        slot: VariantSlot,
    ) -> Option<DosageSlice<'a>> {
        source.slice(slot, self.start..self.start + self.steps * V::COUNT)
    }

    /// Halves the males' dosages in a centred column, if the design asks for that. Halving also
    /// moves the mean, so the column is shifted to stay centred.
    #[inline(always)]
    pub(crate) fn halve_males(self, mean: f64, centred: &mut TileColumn<V>) {
        let Some((males, share)) = self.males else { return };
        V::enabled(
            #[inline(always)]
            move || {
                for (centred, &male) in centred.iter_mut().zip(&males[..self.steps]) {
                    let shift = male.mul_add(V::of(-0.5 * mean), V::of(0.5 * share * mean));
                    *centred = centred.mul_add(male.mul_add(V::of(-0.5), V::of(1.0)), shift);
                }
            },
        );
    }
}

/// Fills the given `steps` of the tile's columns from the rows' entries at `from` and after. `read`
/// loads one step's rows.
fn transpose<V: SimdVector>(
    store: &mut [TileColumn<V>],
    from: usize,
    steps: Range<usize>,
    read: impl Fn(usize, &mut [V; MAX_LANES]),
) {
    V::enabled(
        #[inline(always)]
        move || {
            let columns = &mut store[from..][..=V::COUNT];
            for step in steps.take_while(|&step| step < TILE_VECTORS) {
                let mut block = [V::zeroed(); MAX_LANES];
                read(step, &mut block);
                V::transpose(&mut block);
                for (lane, &numbers) in block[..V::COUNT].iter().enumerate() {
                    columns[lane + usize::from(from + lane >= COVARIATES)][step] = numbers;
                }
            }
        },
    );
}
