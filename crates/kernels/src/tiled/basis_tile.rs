//! Loads a tile: a few hundred samples' [`BasisRows`], as columns of vectors.

use bytemuck::cast_slice_mut;
use cofit_core::Family;

use super::basis_rows::{BasisRows, LEVERAGE, NULL_FIT, sign_of};
use super::products::{TILE_VECTORS, TileColumn};
use crate::simd::{MAX_LANES, Real, SimdVector};

/// How many samples ahead rows are prefetched, so as to hide the memory latency.
pub(super) const PREFETCH_DISTANCE_SAMPLES: usize = 64;

/// The samples from some point on, of which a tile takes the first.
#[derive(Clone, Copy)]
pub(super) enum Samples<'a> {
    /// All samples in the store, from this one on.
    From(usize),
    Listed(&'a [u32]),
}

impl Samples<'_> {
    /// Returns the sample at `place`, which may lie beyond the store's last.
    #[inline(always)]
    fn at(self, place: usize) -> usize {
        match self {
            Self::From(first) => first + place,
            Self::Listed(list) => list.get(place).map_or(u32::MAX, |&sample| sample) as usize,
        }
    }
}

/// One tile's columns, each in the samples' flipped form. They are zero where nobody is analysed.
pub(super) struct BasisTile<V> {
    /// The entries of the rows, with the sign in place of the leverage.
    store: Vec<TileColumn<V>>,
    columns: usize,
    derived: Box<[TileColumn<V>; 4]>,
    /// The number of vectors in use in each column.
    pub steps: usize,
}

impl<V: SimdVector> BasisTile<V> {
    pub(super) const SAMPLES: usize = TILE_VECTORS * V::COUNT;

    pub(super) fn new() -> Self {
        let derived = Box::new([[V::zeroed(); TILE_VECTORS]; 4]);
        Self { store: Vec::new(), columns: 0, derived, steps: 0 }
    }

    /// Returns the columns that span the basis, starting with the sign.
    /// [`BasisRows::tile_coefficients`] says how.
    #[inline(always)]
    pub(super) fn columns(&self) -> &[TileColumn<V>] {
        &self.store[LEVERAGE..][..self.columns]
    }

    /// Returns a logistic model's null probabilities, which are at most ½.
    #[inline(always)]
    pub(super) fn probabilities(&self) -> &TileColumn<V> {
        &self.derived[0]
    }

    /// Returns |z|², including the constant's part.
    #[inline(always)]
    pub(super) fn leverages(&self) -> &TileColumn<V> {
        &self.derived[1]
    }

    /// Returns what each dosage is multiplied by: the sign, which is halved if the dosage must be.
    #[inline(always)]
    pub(super) fn dosage_factors(&self) -> &TileColumn<V> {
        &self.derived[2]
    }

    /// Returns the null residuals. Only a float64 tile has them.
    #[inline(always)]
    pub(super) fn residuals(&self) -> &TileColumn<V> {
        &self.derived[3]
    }

    pub(super) fn load(&mut self, rows: &BasisRows, samples: Samples) {
        let count = match samples {
            Samples::From(first) => rows.samples - first,
            Samples::Listed(list) => list.len(),
        };
        self.columns = rows.columns;
        self.steps = count.min(Self::SAMPLES).div_ceil(V::COUNT);
        let width = rows.width().next_multiple_of(MAX_LANES);
        if self.store.len() < width {
            self.store.resize(width, [V::zeroed(); TILE_VECTORS]);
        }
        match samples {
            _ if !V::Real::IS_SINGLE => self.load_doubles(rows, samples),
            Samples::From(first) => self.load_singles(rows, move |place| first + place),
            Samples::Listed(list) => {
                self.load_singles(rows, move |place| Samples::Listed(list).at(place))
            }
        }
    }

    /// Transposes the rows of the samples at each place.
    fn load_singles(&mut self, rows: &BasisRows, sample_at: impl Fn(usize) -> usize) {
        V::enabled(
            #[inline(always)]
            move || {
                let steps = self.steps.min(TILE_VECTORS);
                for from in (0..rows.width()).step_by(MAX_LANES) {
                    let columns = &mut self.store[from..][..MAX_LANES];
                    for step in 0..steps {
                        let mut block = [V::zeroed(); MAX_LANES];
                        for (lane, vector) in block.iter_mut().enumerate() {
                            let place = step * MAX_LANES + lane;
                            if from == 0 {
                                rows.prefetch(sample_at(place + PREFETCH_DISTANCE_SAMPLES));
                            }
                            *vector = V::from_split(&rows.row(sample_at(place))[from..], &[]);
                        }
                        V::transpose(&mut block);
                        for (column, vector) in columns.iter_mut().zip(block) {
                            column[step] = vector;
                        }
                    }
                }
                let [probabilities, leverages, factors, _] = &mut *self.derived;
                for step in 0..steps {
                    let signed = self.store[LEVERAGE][step];
                    let sign = (signed * V::of(1e30)).max(V::of(-1.0)).min(V::of(1.0));
                    (self.store[LEVERAGE][step], leverages[step]) = (sign, signed.abs());
                    probabilities[step] = self.store[NULL_FIT][step].abs();
                    factors[step] = match rows.male_share {
                        Some(_) => sign * self.store[LEVERAGE + self.columns][step],
                        None => sign,
                    };
                }
            },
        );
    }

    /// Gathers the source columns, and takes from the rows only what float32 holds well enough.
    fn load_doubles(&mut self, rows: &BasisRows, samples: Samples) {
        V::enabled(
            #[inline(always)]
            move || {
                let steps = self.steps.min(TILE_VECTORS);
                let [probabilities, leverages, factors, residuals] = &mut *self.derived;
                let [null_fits, _, signs, sources @ ..] = &mut self.store[..] else { return };
                for place in 0..steps * V::COUNT {
                    rows.prefetch(samples.at(place + PREFETCH_DISTANCE_SAMPLES));
                    let row = rows.row(samples.at(place));
                    let copies = rows.male_share.map_or(1.0, |_| row[LEVERAGE + self.columns]);
                    lanes(signs)[place] = sign_of(row);
                    lanes(factors)[place] = sign_of(row) * f64::from(copies);
                    lanes(leverages)[place] = row[LEVERAGE].abs().into();
                    lanes(residuals)[place] = f64::from(row[NULL_FIT] > 0.0);
                }
                gather(&rows.exact.null_fit, samples, &mut lanes(null_fits)[..steps * V::COUNT]);
                for (column, source) in sources.iter_mut().zip(rows.exact.sources()) {
                    gather(source, samples, &mut lanes(column)[..steps * V::COUNT]);
                    for step in 0..steps {
                        column[step] = column[step] * signs[step];
                    }
                }
                for step in 0..steps {
                    residuals[step] = match rows.family {
                        Family::Linear => null_fits[step],
                        Family::Logistic => {
                            let odds = null_fits[step].exp().0 * signs[step].abs();
                            probabilities[step] = odds / (V::of(1.0) + odds);
                            residuals[step] - probabilities[step]
                        }
                    };
                }
            },
        );
    }
}

/// Views a float64 column as its numbers.
#[inline(always)]
fn lanes<V: SimdVector>(column: &mut TileColumn<V>) -> &mut [f64] {
    cast_slice_mut(column)
}

/// Copies the first samples' values of a column, and zero beyond the last sample.
#[inline(always)]
fn gather(column: &[f64], samples: Samples, to: &mut [f64]) {
    let (values, rest);
    match samples {
        Samples::From(first) => {
            (values, rest) = to.split_at_mut(to.len().min(column.len() - first));
            values.copy_from_slice(&column[first..][..values.len()]);
        }
        Samples::Listed(list) => {
            (values, rest) = to.split_at_mut(to.len().min(list.len()));
            values.iter_mut().zip(list).for_each(|(to, &sample)| *to = column[sample as usize]);
        }
    }
    rest.fill(0.0);
}
