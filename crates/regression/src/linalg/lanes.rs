//! Arithmetic on several rows at once, and on polynomials with such coefficients.
//!
//! Every operation acts on each lane alone and is rounded as IEEE 754 says. So a row's result has the
//! same bits in any lane, beside any other rows, and with any vector instructions.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Div, Mul, Neg, Sub, SubAssign};

/// The number of rows that are computed together. Tuned for speed.
pub const LANES: usize = 8;

/// Is [`std::array::from_fn`], but is always inlined. `N` must not be zero.
#[inline(always)]
pub fn from_fn<T: Copy, const N: usize>(mut entry: impl FnMut(usize) -> T) -> [T; N] {
    let (mut all, mut index) = ([entry(0); N], 1);
    while index < N {
        all[index] = entry(index);
        index += 1;
    }
    all
}

/// Gives arrays a `map` that is always inlined.
pub(crate) trait Each<T, const N: usize> {
    fn each<U: Copy>(self, operation: impl Fn(T) -> U) -> [U; N];
}

impl<T: Copy, const N: usize> Each<T, N> for [T; N] {
    #[inline(always)]
    fn each<U: Copy>(self, operation: impl Fn(T) -> U) -> [U; N] {
        from_fn(
            #[inline(always)]
            |index| operation(self[index]),
        )
    }
}

/// Returns its argument. A closure can be marked for inlining only where it is one.
#[inline(always)]
pub fn inlined<F>(closure: F) -> F {
    closure
}

/// One number for each of several rows.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Lanes(pub [f64; LANES]);

impl Lanes {
    /// Zero in every lane.
    pub const ZERO: Self = Self::splat(0.0);

    /// Puts `value` in every lane.
    #[inline(always)]
    pub const fn splat(value: f64) -> Self {
        Self([value; LANES])
    }

    /// Collects one number from each lane's item.
    #[inline(always)]
    pub fn of<T>(items: &[T; LANES], number: impl Fn(&T) -> f64) -> Self {
        Self(from_fn(|lane| number(&items[lane])))
    }

    /// Applies `operation` to each lane.
    #[inline(always)]
    pub fn map(self, operation: impl Fn(f64) -> f64) -> Self {
        Self(from_fn(|lane| operation(self.0[lane])))
    }

    /// Applies `operation` to each lane and that of `other`.
    #[inline(always)]
    pub fn zip(self, other: impl Into<Self>, operation: impl Fn(f64, f64) -> f64) -> Self {
        let other = other.into();
        Self(from_fn(|lane| operation(self.0[lane], other.0[lane])))
    }

    /// Takes `self` in the lanes that are `chosen`, and `other` in the rest.
    #[inline(always)]
    pub fn where_else(self, chosen: [bool; LANES], other: impl Into<Self>) -> Self {
        let other = other.into();
        Self(from_fn(|lane| if chosen[lane] { self.0[lane] } else { other.0[lane] }))
    }

    /// Returns the absolute values.
    #[inline(always)]
    pub fn abs(self) -> Self {
        self.map(f64::abs)
    }

    /// Returns the square roots.
    #[inline(always)]
    pub fn sqrt(self) -> Self {
        self.map(f64::sqrt)
    }

    /// Returns the squares.
    #[inline(always)]
    pub fn squared(self) -> Self {
        self * self
    }

    /// Returns the greater number. Unlike [`f64::max`], it keeps a NaN, so that no bound loses one.
    #[inline(always)]
    pub fn max(self, other: impl Into<Self>) -> Self {
        self.zip(other, |a, b| if a > b || a.is_nan() { a } else { b })
    }

    /// Returns the lesser number, and keeps a NaN.
    #[inline(always)]
    pub fn min(self, other: impl Into<Self>) -> Self {
        self.zip(other, |a, b| if a < b || a.is_nan() { a } else { b })
    }

    /// Returns an upper bound on the exponential of a number that is not negative, which is
    /// (1 - x / 64)⁻⁶⁴. From 64 on, it is so large that no error bound with it holds.
    #[inline(always)]
    pub(crate) fn exp_bound(self) -> Self {
        (0..6).fold(64.0 / (64.0 - self.min(60.0)), |power, _| power.squared())
    }
}

impl From<f64> for Lanes {
    #[inline(always)]
    fn from(value: f64) -> Self {
        Self::splat(value)
    }
}

macro_rules! operators {
    ($($name:ident $method:ident),*) => {$(
        impl<T: Into<Lanes>> $name<T> for Lanes {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: T) -> Self {
                self.zip(other, f64::$method)
            }
        }

        impl $name<Lanes> for f64 {
            type Output = Lanes;

            #[inline(always)]
            fn $method(self, other: Lanes) -> Lanes {
                Lanes::splat(self).$method(other)
            }
        }
    )*};
}
operators!(Add add, Sub sub, Mul mul, Div div);

impl AddAssign for Lanes {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Lanes {
    #[inline(always)]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Neg for Lanes {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        self.map(f64::neg)
    }
}

impl Sum for Lanes {
    #[inline(always)]
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::ZERO, Add::add)
    }
}

/// Returns each lane's inner product. If one vector is longer, its extra entries are ignored.
#[inline(always)]
pub fn dot<T: Copy + Into<Lanes>>(a: &[Lanes], b: &[T]) -> Lanes {
    let mut sum = Lanes::ZERO;
    for (&a, &b) in a.iter().zip(b) {
        sum += a * b;
    }
    sum
}

/// Returns the factor that differentiating `times` times puts in front of the term with this power.
#[inline(always)]
pub(crate) fn falling_factorial(power: usize, times: usize) -> f64 {
    (0..times).map(|i| power as f64 - i as f64).product()
}

/// Evaluates a derivative of a polynomial, whose coefficients go from the constant up, by Horner's rule.
#[inline(always)]
pub(crate) fn at<const N: usize>(polynomial: &[Lanes; N], t: Lanes, derivative: usize) -> Lanes {
    let (mut sum, mut power) = (polynomial[N - 1] * falling_factorial(N - 1, derivative), N - 1);
    while power > derivative {
        power -= 1;
        sum = sum * t + polynomial[power] * falling_factorial(power, derivative);
    }
    sum
}

/// Returns a derivative of each of 1, t, t² and so on.
#[inline(always)]
pub(crate) fn powers<const N: usize>(t: Lanes, derivative: usize) -> [Lanes; N] {
    let (mut all, mut power) = ([Lanes::ZERO; N], Lanes::splat(1.0));
    for (exponent, entry) in all.iter_mut().enumerate().skip(derivative) {
        *entry = power * falling_factorial(exponent, derivative);
        power = power * t;
    }
    all
}

/// Returns the coefficients of the same polynomial around `t`, by repeated synthetic division.
#[inline(always)]
pub(crate) fn shifted<const N: usize>(mut polynomial: [Lanes; N], t: Lanes) -> [Lanes; N] {
    for done in 0..N - 1 {
        for power in (done..N - 1).rev() {
            polynomial[power] += polynomial[power + 1] * t;
        }
    }
    polynomial
}

/// Adds `factor` times the square of `polynomial` to `sum`.
#[inline(always)]
pub(crate) fn add_square<const N: usize>(sum: &mut [Lanes], factor: f64, polynomial: &[Lanes; N]) {
    for i in 0..N {
        let scaled = polynomial[i] * factor;
        sum[2 * i] += scaled * polynomial[i];
        for j in 0..i {
            sum[i + j] += (scaled + scaled) * polynomial[j];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first<const N: usize>(all: [Lanes; N]) -> [f64; N] {
        all.map(|lanes| lanes.0[0])
    }

    #[test]
    fn a_shifted_polynomial_has_the_derivatives_as_its_coefficients() {
        let (cubic, two) = ([5.0, -1.0, 3.0, 2.0].map(Lanes::splat), Lanes::splat(2.0));
        assert_eq!(
            first([0, 1, 2, 3].map(|times| at(&cubic, two, times))),
            [31.0, 35.0, 30.0, 12.0]
        );
        assert_eq!(first(shifted(cubic, two)), [31.0, 35.0, 15.0, 2.0]);
        assert_eq!(first(powers::<5>(two, 2)), [0.0, 0.0, 2.0, 12.0, 48.0]);
    }

    #[test]
    fn squares_are_added_term_by_term() {
        let mut sum = [Lanes::splat(1.0); 5];
        add_square(&mut sum, 0.5, &[2.0, 4.0, 6.0].map(Lanes::splat));
        assert_eq!(first(sum), [3.0, 9.0, 21.0, 25.0, 19.0]);
    }

    #[test]
    fn bounds_keep_a_nan_and_exceed_the_exponential() {
        let (nan, one) = (Lanes::splat(f64::NAN), Lanes::splat(1.0));
        let all = [nan.max(one), one.max(nan), nan.min(one), one.min(nan), nan.exp_bound()];
        assert!(first(all).iter().all(|value| value.is_nan()));
        for x in [0.0, 0.01, 1.0, 20.0, 150.0] {
            assert!(Lanes::splat(x).exp_bound().0[0] >= libm::exp(x));
        }
        assert!(one.exp_bound().0[0] < 2.75);
    }
}
