//! Converts one variant's decoded dosages for one tile into centred floating-point columns.

use cofit_genotypes::MISSING;

use super::products::TileColumn;
use crate::simd::{Real, SimdVector, reals, reals_mut};

/// One variant's dosages for one tile. They fill whole vectors, and those beyond the tile's samples
/// are unspecified.
#[derive(Clone, Copy)]
pub(super) struct DosageSlice<'a> {
    pub values: DosageValues<'a>,
    pub any_missing: bool,
}

/// Dosages as integer codes, where `denominator` is one allele copy, or as floats with NaN for
/// missing.
#[derive(Clone, Copy)]
pub(super) enum DosageValues<'a> {
    Codes { codes: &'a [u16], denominator: u16 },
    Reals(&'a [f64]),
}

impl<'a> DosageSlice<'a> {
    /// Wraps `values`. It searches them for missing dosages only if the variant `has_missing`.
    #[inline(always)]
    pub(crate) fn new(values: DosageValues<'a>, has_missing: bool) -> Self {
        let any_missing = has_missing
            && match values {
                DosageValues::Codes { codes, .. } => {
                    codes.iter().fold(0, |most, &code| code.max(most)) == MISSING
                }
                DosageValues::Reals(reals) => reals.iter().fold(false, |any, x| any | x.is_nan()),
            };
        Self { values, any_missing }
    }

    /// Writes `dosage - centre`, or `imputed` where the dosage is missing, times the `factors`.
    #[inline(always)]
    pub(crate) fn write<V: SimdVector>(
        self,
        (centre, imputed): (&mut Centre<V::Real>, f64),
        factors: &[V],
        to: &mut TileColumn<V>,
    ) {
        match self.values {
            DosageValues::Codes { codes, denominator } => {
                let (centring, imputed) = (centre.quantised::<V>(denominator), V::of(imputed));
                let slots = to.iter_mut().zip(factors).zip(codes.chunks_exact(V::COUNT));
                if self.any_missing {
                    for ((slot, &factor), codes) in slots {
                        let codes = V::from_codes(codes);
                        let called = centring.apply(codes) * (V::of(1.0) - is_missing(codes));
                        *slot = is_missing(codes).mul_add(imputed, called) * factor;
                    }
                } else {
                    for ((slot, &factor), codes) in slots {
                        *slot = centring.apply(V::from_codes(codes)) * factor;
                    }
                }
            }
            DosageValues::Reals(values) => {
                for ((slot, factor), &value) in
                    reals_mut(to).iter_mut().zip(reals(factors)).zip(values)
                {
                    let centred = if value.is_nan() { imputed } else { value - centre.dosage };
                    *slot = Real::of(centred * factor.wide());
                }
            }
        }
    }
}

/// Returns one in the lanes that hold the missing code, and zero in the others.
#[inline(always)]
fn is_missing<V: SimdVector>(codes: V) -> V {
    (codes - V::of(f64::from(MISSING - 1))).max(V::of(0.0))
}

/// A dosage to subtract from a variant's dosages.
///
/// The nearest code is subtracted first, which is exact. Rounding a centre near 2 to float32 would
/// instead shift this site's column by 1e-7, which is large relative to a rare allele's frequency.
#[derive(Clone, Copy)]
pub(super) struct Centre<R> {
    pub dosage: f64,
    /// The last denominator used, and for it the nearest code, the dosage of one code, and the
    /// shift that is left to add.
    cached: (u16, [R; 3]),
}

impl<R: Real> Centre<R> {
    pub(crate) fn at(dosage: f64) -> Self {
        Self { dosage, cached: (0, [R::of(0.0); 3]) }
    }

    /// Returns the map from codes with this denominator to centred dosages.
    #[inline(always)]
    pub(crate) fn quantised<V: SimdVector<Real = R>>(&mut self, denominator: u16) -> Centring<V> {
        if self.cached.0 != denominator {
            let one = f64::from(denominator);
            let nearest = (self.dosage * one + 0.5).floor();
            self.cached =
                (denominator, [nearest, 1.0 / one, nearest / one - self.dosage].map(R::of));
        }
        let [nearest, scale, shift] = self.cached.1;
        Centring { nearest: V::splat(nearest), scale: V::splat(scale), shift: V::splat(shift) }
    }
}

/// The affine map from dosage codes to centred dosages, with its constants in vectors.
#[derive(Clone, Copy)]
pub(super) struct Centring<V> {
    nearest: V,
    scale: V,
    shift: V,
}

impl<V: SimdVector> Centring<V> {
    #[inline(always)]
    pub(crate) fn apply(self, codes: V) -> V {
        (codes - self.nearest).mul_add(self.scale, self.shift)
    }
}
