//! Loads a tile: a few hundred samples' [`DesignRows`], as columns of vectors.

use std::ops::Range;

use cofit_core::Family;

use super::design_rows::{DesignRows, LEVERAGE, NULL_FIT, OWN_SOURCES, sign_of};
use super::products::{MAX_TILE_SAMPLES, TILE_VECTORS, TileColumn, combine};
use super::row_matrix::RowMatrix;
use crate::simd::{Gather, HALF_LINE_WORDS, HalfLine, Real, SimdVector};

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
    /// Where each sample's row starts in the matrix that is being read.
    starts: Box<[u32; MAX_TILE_SAMPLES]>,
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
    /// The null residuals. A tile of float32 instead has what that type leaves of [`NULL_FIT`].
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
        let starts = Box::new([0; _]);
        Self { store: Vec::new(), mixed: Vec::new(), columns: 0, derived, starts, steps: 0 }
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
        // A half line is always stored whole.
        let width = OWN_SOURCES + rows.design_columns + HALF_LINE_WORDS;
        if self.store.len() < width {
            self.store.resize(width, [V::zeroed(); TILE_VECTORS]);
        }
        self.columns = rows.sources.count;
        let count = match samples {
            Samples::From(first) => rows.samples - first,
            Samples::Listed(list) => list.len(),
        };
        self.steps = count.min(Self::SAMPLES).div_ceil(V::COUNT);
        let ((own, shared), end) = (rows.matrices::<V::Real>(), rows.end_of_sources());
        let later = usize::from(rows.male_share.is_some()) + usize::from(V::Real::IS_SINGLE);
        self.transpose::<false>(own, (samples, rows.samples), 0..end + later);
        V::enabled(
            #[inline(always)]
            || self.derive(rows, self.steps.min(TILE_VECTORS)),
        );
        if let Some(shared) = shared {
            self.transpose::<true>(shared, (samples, rows.samples), end..self.columns + 1);
        }
    }

    /// Fills some columns with the first entries of the samples' rows, times their signs if `FLIPS` is
    /// true. Unused lanes get row number `none`.
    fn transpose<const FLIPS: bool>(
        &mut self,
        matrix: &RowMatrix,
        (samples, none): (Samples, usize),
        columns: Range<usize>,
    ) {
        let (together, stride) =
            (size_of::<HalfLine>() / size_of::<V::Real>(), matrix.stride as u32);
        let (store, signs, steps) = (&mut self.store[..], &self.derived.signs, self.steps);
        let starts = &mut self.starts[..steps * V::COUNT];
        V::enabled(
            #[inline(always)]
            move || {
                match samples {
                    Samples::From(first) => {
                        for (i, start) in starts.iter_mut().enumerate() {
                            *start = (first as u32 + i as u32).min(none as u32) * stride;
                        }
                    }
                    Samples::Listed(list) => {
                        starts
                            .iter_mut()
                            .zip(list)
                            .for_each(|(start, sample)| *start = sample * stride);
                        starts
                            .iter_mut()
                            .skip(list.len())
                            .for_each(|start| *start = none as u32 * stride);
                    }
                }
                for (offset, first) in columns.step_by(together).enumerate() {
                    let gather = Gather::new(&matrix.words()[offset * HALF_LINE_WORDS..], starts);
                    let columns = &mut store[first..first + together];
                    for step in 0..steps.min(TILE_VECTORS) {
                        let vectors = gather.columns::<V>(step);
                        for place in 0..together {
                            columns[place][step] =
                                if FLIPS { vectors[place] * signs[step] } else { vectors[place] };
                        }
                    }
                }
            },
        );
    }

    /// Computes the derived columns from the own rows' entries, puts the sign in the leverage's place,
    /// and flips the own sources.
    #[inline(always)]
    fn derive(&mut self, rows: &DesignRows, steps: usize) {
        let (Derived { probabilities, leverages, signs, dosage_factors, residuals }, one) =
            (&mut *self.derived, V::of(1.0));
        let (end, halves) = (rows.end_of_sources(), usize::from(rows.male_share.is_some()));
        for step in 0..steps {
            let (null_fit, signed) = (self.store[NULL_FIT][step], self.store[LEVERAGE][step]);
            let sign = sign_of(signed);
            (self.store[LEVERAGE][step], signs[step], leverages[step]) = (sign, sign, signed.abs());
            dosage_factors[step] = match rows.male_share {
                Some(_) => sign * self.store[end][step],
                None => sign,
            };
            match rows.family {
                _ if V::Real::IS_SINGLE => {
                    (probabilities[step], residuals[step]) =
                        (null_fit.abs(), self.store[end + halves][step])
                }
                Family::Linear => residuals[step] = null_fit,
                Family::Logistic => {
                    let odds = null_fit.or(V::of(-0.0)).exp().0 * sign.abs();
                    let outcome = null_fit.sign().max(V::zeroed()) * sign.abs();
                    probabilities[step] = odds / (one + odds);
                    residuals[step] = outcome - probabilities[step];
                }
            }
        }
        for column in &mut self.store[OWN_SOURCES..end] {
            for step in 0..steps {
                column[step] = column[step] * signs[step];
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
