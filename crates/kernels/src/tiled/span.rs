//! One variant's dosages for one tile of people.

use cofit_genotypes::MISSING;

use super::products::Column;
use crate::simd::{Lanes, Real, reals_mut};

/// They fill whole vectors. Those beyond the tile's people mean nothing.
#[derive(Clone, Copy)]
pub(super) struct Span<'a> {
    pub values: Values<'a>,
    pub any_missing: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Values<'a> {
    Codes { codes: &'a [u16], denominator: u16 },
    Reals(&'a [f64]),
}

impl<'a> Span<'a> {
    /// Looks for missing dosages only if the variant `has_missing`.
    #[inline(always)]
    pub fn new(values: Values<'a>, has_missing: bool) -> Self {
        let any_missing = has_missing
            && match values {
                Values::Codes { codes, .. } => {
                    codes.iter().fold(0, |most, &code| code.max(most)) == MISSING
                }
                Values::Reals(reals) => reals.iter().fold(false, |any, x| any | x.is_nan()),
            };
        Self { values, any_missing }
    }

    /// Writes `dosage - centre`, and zero where the dosage is missing.
    #[inline(always)]
    pub fn centre<V: Lanes>(self, centre: &mut Centre<V::Real>, to: &mut Column<V>) {
        match self.values {
            Values::Codes { codes, denominator } => {
                let centring = centre.on_grid::<V>(denominator);
                let slots = to.iter_mut().zip(codes.chunks_exact(V::COUNT));
                if self.any_missing {
                    for (slot, codes) in slots {
                        let codes = V::from_codes(codes);
                        *slot = centring.apply(codes) * (V::of(1.0) - is_missing(codes));
                    }
                } else {
                    for (slot, codes) in slots {
                        *slot = centring.apply(V::from_codes(codes));
                    }
                }
            }
            Values::Reals(values) => {
                for (slot, &value) in reals_mut(to).iter_mut().zip(values) {
                    *slot = Real::of(if value.is_nan() { 0.0 } else { value - centre.dosage });
                }
            }
        }
    }

    /// Writes one where the dosage is missing, and zero elsewhere.
    #[inline(always)]
    pub fn mark_missing<V: Lanes>(self, to: &mut Column<V>) {
        match self.values {
            Values::Codes { codes, .. } => {
                for (slot, codes) in to.iter_mut().zip(codes.chunks_exact(V::COUNT)) {
                    *slot = is_missing(V::from_codes(codes));
                }
            }
            Values::Reals(values) => {
                for (slot, value) in reals_mut(to).iter_mut().zip(values) {
                    *slot = Real::of(if value.is_nan() { 1.0 } else { 0.0 });
                }
            }
        }
    }
}

#[inline(always)]
fn is_missing<V: Lanes>(codes: V) -> V {
    (codes - V::of(f64::from(MISSING - 1))).max(V::of(0.0))
}

/// A dosage to take off a variant's.
///
/// The nearest code is taken off exactly. A centre near 2 rounded to float32 would shift this
/// site's column by 1e-7, which is much beside a rare allele's frequency.
#[derive(Clone, Copy)]
pub(super) struct Centre<R> {
    pub dosage: f64,
    /// For this denominator: the nearest code, the size of a code, and what is left to add.
    known: (u16, [R; 3]),
}

impl<R: Real> Centre<R> {
    pub fn at(dosage: f64) -> Self {
        Self { dosage, known: (0, [R::of(0.0); 3]) }
    }

    #[inline(always)]
    pub fn on_grid<V: Lanes<Real = R>>(&mut self, denominator: u16) -> Centring<V> {
        if self.known.0 != denominator {
            let one = f64::from(denominator);
            let nearest = (self.dosage * one + 0.5).floor();
            self.known =
                (denominator, [nearest, 1.0 / one, nearest / one - self.dosage].map(R::of));
        }
        let [nearest, scale, shift] = self.known.1;
        Centring { nearest: V::splat(nearest), scale: V::splat(scale), shift: V::splat(shift) }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Centring<V> {
    nearest: V,
    scale: V,
    shift: V,
}

impl<V: Lanes> Centring<V> {
    #[inline(always)]
    pub fn apply(self, codes: V) -> V {
        (codes - self.nearest).mul_add(self.scale, self.shift)
    }
}
