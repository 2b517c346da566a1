//! Loads a tile: a few hundred samples' [`DesignRows`], as columns of vectors.

use cofit_core::Family;

use super::design_rows::{DesignRows, LEVERAGE, NULL_FIT, OWN_SOURCES};
use super::products::{MAX_TILE_SAMPLES, TILE_VECTORS, TileColumn, combine};
use super::row_matrix::RowMatrix;
use crate::simd::{HALF_LINE_WORDS, HalfLine, Real, SimdVector, gather_columns};

/// How many samples ahead rows are prefetched, so as to hide the memory latency.
const PREFETCH_DISTANCE_SAMPLES: usize = 64;
/// The number of design columns that are mixed from the sources together.
const MIXED_COLUMNS: usize = 4;

/// The samples from some point on, of which a tile takes the first.
#[derive(Clone, Copy)]
pub(super) enum Samples<'a> {
    /// All samples in the store, from this one on.
    From(usize),
    Listed(&'a [u32]),
}

/// One tile's columns, in the samples' flipped form. They are zero where nobody is analysed.
pub(super) struct Tile<V> {
    /// The null fit, the sources or the design's columns, and one more column for a kernel's use.
    store: Vec<TileColumn<V>>,
    /// Where the design's columns are mixed.
    mixed: Vec<TileColumn<V>>,
    columns: usize,
    derived: Box<Derived<V>>,
    /// The tile's samples and those after them. Beyond the last is the row of zeros.
    samples: Box<[u32; MAX_TILE_SAMPLES + PREFETCH_DISTANCE_SAMPLES]>,
    /// The number of vectors in use in each column.
    pub steps: usize,
}

/// What a tile computes from each row.
pub(super) struct Derived<V> {
    /// A logistic model's null probabilities, which are at most ½.
    pub probabilities: TileColumn<V>,
    /// |z|², including the constant's part.
    pub leverages: TileColumn<V>,
    pub signs: TileColumn<V>,
    /// What each dosage is multiplied by: the sign, which is halved if the dosage must be.
    pub dosage_factors: TileColumn<V>,
    /// The null residuals. Only a tile of float64 has them.
    pub residuals: TileColumn<V>,
}

impl<V: SimdVector> Tile<V> {
    pub(super) const SAMPLES: usize = TILE_VECTORS * V::COUNT;

    pub(super) fn new() -> Self {
        let zeros = [V::zeroed(); TILE_VECTORS];
        let derived = Box::new(Derived {
            probabilities: zeros,
            leverages: zeros,
            signs: zeros,
            dosage_factors: zeros,
            residuals: zeros,
        });
        let samples = Box::new([0; _]);
        Self { store: Vec::new(), mixed: Vec::new(), columns: 0, derived, samples, steps: 0 }
    }

    #[inline(always)]
    pub(super) fn derived(&self) -> &Derived<V> {
        &self.derived
    }

    /// Returns the rows' [`NULL_FIT`].
    #[inline(always)]
    pub(super) fn null_fits(&self) -> &TileColumn<V> {
        &self.store[NULL_FIT]
    }

    /// Returns the sources, or after [`Self::mix_design`] the design's columns.
    #[inline(always)]
    pub(super) fn columns(&self) -> &[TileColumn<V>] {
        &self.store[LEVERAGE..][..self.columns]
    }

    /// Returns the columns followed by a genotype column.
    #[inline(always)]
    pub(super) fn with_genotype(&self) -> &[TileColumn<V>] {
        &self.store[LEVERAGE..][..=self.columns]
    }

    /// Sets the genotype column to `dosages` plus a combination of the other columns.
    pub(super) fn set_genotype(&mut self, dosages: &TileColumn<V>, coefficients: &[V::Real]) {
        let (columns, rest) = self.store[LEVERAGE..].split_at_mut(self.columns);
        rest[0][..self.steps].copy_from_slice(&dosages[..self.steps]);
        let target = std::array::from_mut(&mut rest[0]);
        combine::<V, 1, true>(target, coefficients.as_chunks().0, columns, self.steps);
    }

    pub(super) fn load(&mut self, rows: &DesignRows, samples: Samples) {
        let width = OWN_SOURCES + rows.design_columns;
        if self.store.len() < width {
            self.store.resize(width, [V::zeroed(); TILE_VECTORS]);
        }
        self.columns = rows.sources.count;
        let ((own, shared), end) = (rows.matrices::<V::Real>(), rows.end_of_sources());
        V::enabled(
            #[inline(always)]
            move || {
                self.select(samples, rows.samples as u32);
                let steps = self.steps.min(TILE_VECTORS);
                let halves = usize::from(rows.male_share.is_some());
                transpose(own, &self.samples[..], steps, &mut self.store[..end + halves]);
                self.derive(rows, steps);
                if let Some(shared) = shared {
                    transpose(
                        shared,
                        &self.samples[..],
                        steps,
                        &mut self.store[end..=self.columns],
                    );
                }
                for column in &mut self.store[OWN_SOURCES..=self.columns] {
                    for (value, &sign) in column.iter_mut().zip(&self.derived.signs[..steps]) {
                        *value = *value * sign;
                    }
                }
            },
        );
    }

    /// Lists the tile's samples and those to prefetch. `none` is the number of the row of zeros.
    #[inline(always)]
    fn select(&mut self, samples: Samples, none: u32) {
        let count = match samples {
            Samples::From(first) => none as usize - first,
            Samples::Listed(list) => list.len(),
        };
        self.steps = count.min(Self::SAMPLES).div_ceil(V::COUNT);
        let all = &mut self.samples[..self.steps * V::COUNT + PREFETCH_DISTANCE_SAMPLES];
        let (used, unused) = all.split_at_mut(count.min(all.len()));
        match samples {
            Samples::From(first) => {
                used.iter_mut().enumerate().for_each(|(i, to)| *to = first as u32 + i as u32)
            }
            Samples::Listed(list) => used.copy_from_slice(&list[..used.len()]),
        }
        unused.fill(none);
    }

    /// Computes the derived columns from the own rows' entries, and puts the sign in the leverage's place.
    #[inline(always)]
    fn derive(&mut self, rows: &DesignRows, steps: usize) {
        let (Derived { probabilities, leverages, signs, dosage_factors, residuals }, one) =
            (&mut *self.derived, V::of(1.0));
        for step in 0..steps {
            let (null_fit, signed) = (self.store[NULL_FIT][step], self.store[LEVERAGE][step]);
            let sign = (signed * V::of(1e30)).max(V::of(-1.0)).min(one);
            (self.store[LEVERAGE][step], signs[step], leverages[step]) = (sign, sign, signed.abs());
            dosage_factors[step] = match rows.male_share {
                Some(_) => sign * self.store[rows.end_of_sources()][step],
                None => sign,
            };
            match rows.family {
                _ if V::Real::IS_SINGLE => probabilities[step] = null_fit.abs(),
                Family::Linear => residuals[step] = null_fit,
                Family::Logistic => {
                    let odds = null_fit.or(V::of(-0.0)).exp().0 * sign.abs();
                    let outcome = null_fit.sign().max(V::zeroed()) * sign.abs();
                    probabilities[step] = odds / (one + odds);
                    residuals[step] = outcome - probabilities[step];
                }
            }
        }
    }

    /// Replaces the sources by the design's columns.
    pub(super) fn mix_design(&mut self, rows: &DesignRows) {
        let (steps, design) = (self.steps, &rows.sources.design);
        if design.is_empty() {
            let (constant, signs) = ([[Real::of(rows.design_constant)]], &self.derived.signs);
            let first = std::array::from_mut(&mut self.store[LEVERAGE]);
            return combine::<V, 1, false>(first, &constant, std::slice::from_ref(signs), steps);
        }
        self.mixed
            .resize(self.store.len().max(LEVERAGE + design.len() + MIXED_COLUMNS), self.store[0]);
        self.mixed[NULL_FIT] = self.store[NULL_FIT];
        let mut factors = Vec::with_capacity(self.columns);
        for (targets, group) in
            self.mixed[LEVERAGE..].as_chunks_mut().0.iter_mut().zip(design.chunks(MIXED_COLUMNS))
        {
            let is_used = |&source: &usize| group.iter().any(|column| column[source] != 0.0);
            let of_source = |source: usize| {
                std::array::from_fn(|i| Real::of(group.get(i).map_or(0.0, |column| column[source])))
            };
            factors.clear();
            factors.extend((0..=(0..self.columns).rfind(is_used).unwrap_or(0)).map(of_source));
            combine::<V, MIXED_COLUMNS, false>(targets, &factors, &self.store[LEVERAGE..], steps);
        }
        std::mem::swap(&mut self.store, &mut self.mixed);
        self.columns = design.len();
    }
}

/// Fills `columns` with the first entries of the rows of `steps` vectors of `samples`.
#[inline(always)]
fn transpose<V: SimdVector>(
    matrix: &RowMatrix,
    samples: &[u32],
    steps: usize,
    columns: &mut [TileColumn<V>],
) {
    let together = size_of::<HalfLine>() / size_of::<V::Real>();
    for step in 0..steps {
        let samples = &samples[step * V::COUNT..];
        matrix.prefetch(&samples[PREFETCH_DISTANCE_SAMPLES..][..V::COUNT]);
        for (offset, columns) in columns.chunks_mut(together).enumerate() {
            let vectors: [V; _] =
                gather_columns(&matrix.words()[offset * HALF_LINE_WORDS..], matrix.stride, samples);
            for (place, vector) in vectors.into_iter().enumerate().take(together) {
                if let Some(column) = columns.get_mut(place) {
                    column[step] = vector;
                }
            }
        }
    }
}
