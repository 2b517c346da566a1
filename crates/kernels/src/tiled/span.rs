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
    pub fn new<V: Lanes>(values: Values<'a>, has_missing: bool) -> Self {
        let any_missing = has_missing
            && V::enabled(
                #[inline(always)]
                move || match values {
                    Values::Codes { codes, .. } => {
                        codes.iter().fold(0, |most, &code| code.max(most)) == MISSING
                    }
                    Values::Reals(reals) => reals.iter().fold(false, |any, x| any | x.is_nan()),
                },
            );
        Self { values, any_missing }
    }

    /// Writes `dosage - centre`, and zero where the dosage is missing.
    pub fn centre<V: Lanes>(self, centre: f64, to: &mut Column<V>) {
        V::enabled(
            #[inline(always)]
            move || match self.values {
                Values::Codes { codes, denominator } => {
                    let centring = Centring::new(denominator, centre);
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
                        *slot = Real::of(if value.is_nan() { 0.0 } else { value - centre });
                    }
                }
            },
        );
    }

    /// Writes one where the dosage is missing, and zero elsewhere.
    pub fn mark_missing<V: Lanes>(self, to: &mut Column<V>) {
        V::enabled(
            #[inline(always)]
            move || match self.values {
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
            },
        );
    }
}

#[inline(always)]
fn is_missing<V: Lanes>(codes: V) -> V {
    (codes - V::of(f64::from(MISSING - 1))).max(V::of(0.0))
}

/// Turns codes into dosages less a centre.
///
/// The nearest code is taken off exactly. A centre near 2 rounded to float32 would shift this
/// site's column by 1e-7, which is much beside a rare allele's frequency.
#[derive(Clone, Copy)]
pub(super) struct Centring<V> {
    nearest: V,
    scale: V,
    shift: V,
}

impl<V: Lanes> Centring<V> {
    #[inline(always)]
    pub fn new(denominator: u16, centre: f64) -> Self {
        let denominator = f64::from(denominator);
        let (nearest, scale) = ((centre * denominator + 0.5).floor(), 1.0 / denominator);
        Self {
            nearest: V::of(nearest),
            scale: V::of(scale),
            shift: V::of(nearest / denominator - centre),
        }
    }

    #[inline(always)]
    pub fn apply(self, codes: V) -> V {
        (codes - self.nearest).mul_add(self.scale, self.shift)
    }
}
