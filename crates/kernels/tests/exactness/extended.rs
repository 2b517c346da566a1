//! Double-double arithmetic (Dekker 1971), which has about 31 digits, and Gram-Schmidt in it.

use std::iter::Sum;
use std::ops::{Add, Div, Mul, Range, Sub};

/// The unevaluated sum of a number and of what rounding left of it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extended(pub f64, pub f64);

fn exact_sum(a: f64, b: f64) -> Extended {
    let sum = a + b;
    let part = sum - a;
    Extended(sum, (a - (sum - part)) + (b - part))
}

fn exact_product(a: f64, b: f64) -> Extended {
    let halves = |x: f64| {
        let scaled = 134_217_729.0 * x;
        let high = scaled - (scaled - x);
        (high, x - high)
    };
    let (product, (a1, a2), (b1, b2)) = (a * b, halves(a), halves(b));
    Extended(product, (((a1 * b1 - product) + a1 * b2) + a2 * b1) + a2 * b2)
}

impl From<f64> for Extended {
    fn from(value: f64) -> Self {
        Self(value, 0.0)
    }
}

impl Add for Extended {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let sum = exact_sum(self.0, other.0);
        exact_sum(sum.0, sum.1 + (self.1 + other.1))
    }
}

impl Sub for Extended {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(Self(-other.0, -other.1))
    }
}

impl Mul for Extended {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let product = exact_product(self.0, other.0);
        exact_sum(product.0, product.1 + (self.0 * other.1 + self.1 * other.0))
    }
}

impl Div for Extended {
    type Output = Self;

    fn div(self, other: Self) -> Self {
        let first = self.0 / other.0;
        exact_sum(first, (self - other * first.into()).0 / other.0)
    }
}

impl Sum for Extended {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), Self::add)
    }
}

impl Extended {
    pub(crate) fn sqrt(self) -> Self {
        let first = self.0.sqrt();
        exact_sum(first, (self - exact_product(first, first)).0 / (2.0 * first))
    }
}

/// A column of the pooled design. It is zero outside one run of people.
#[derive(Clone)]
pub(crate) struct Column {
    pub people: Range<usize>,
    /// The values, rounded to float64.
    pub high: Vec<f64>,
    low: Vec<f64>,
}

impl Column {
    pub(crate) fn new<T: Into<Extended>>(people: Range<usize>, value: impl Fn(usize) -> T) -> Self {
        let (high, low) = people.clone().map(|i| value(i).into()).map(|x| (x.0, x.1)).unzip();
        Self { people, high, low }
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = Extended> {
        self.high.iter().zip(&self.low).map(|(&high, &low)| Extended(high, low))
    }

    /// Returns the inner product with a column of the same people.
    pub(crate) fn dot(&self, other: &Self) -> Extended {
        self.values().zip(other.values()).map(|(a, b)| a * b).sum()
    }

    /// Returns the inner product under `weights` in float64. One column's people must include the
    /// other's, or the two must have none in common.
    pub(crate) fn weighted_dot(&self, other: &Self, weights: &[f64]) -> f64 {
        let start = self.people.start.max(other.people.start);
        let end = self.people.end.min(other.people.end);
        if start >= end {
            return 0.0;
        }
        let [a, b] = [self, other].map(|it| &it.high[start - it.people.start..][..end - start]);
        let mut sums = [0.0; 8];
        let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<8>(), b.as_chunks::<8>());
        let (w, w_rest) = weights[start..end].as_chunks::<8>();
        for ((a, b), w) in a.iter().zip(b).zip(w) {
            (0..8).for_each(|lane| sums[lane] += a[lane] * b[lane] * w[lane]);
        }
        let rest = a_rest.iter().zip(b_rest).zip(w_rest).map(|((a, b), w)| a * b * w);
        sums.into_iter().chain(rest).sum()
    }

    /// Subtracts a multiple of a column whose people are among this one's.
    pub(crate) fn subtract(&mut self, factor: Extended, other: &Self) {
        let skipped = other.people.start - self.people.start;
        let mine = self.high[skipped..].iter_mut().zip(&mut self.low[skipped..]);
        for ((high, low), value) in mine.zip(other.values()) {
            Extended(*high, *low) = Extended(*high, *low) - factor * value;
        }
    }

    /// Returns what `basis`, which is orthonormal under `weights`, leaves of this column. Coefficients
    /// have only float64's digits, but each step keeps the span exact, and the second pass corrects them.
    pub(crate) fn residual(mut self, basis: &[Self], weights: &[f64]) -> Self {
        for unit in basis.iter().chain(basis) {
            let part = self.weighted_dot(unit, weights);
            if part != 0.0 {
                self.subtract(part.into(), unit);
            }
        }
        self
    }

    /// Returns this column with a length of 1 under `weights`, and the factor that gave it that.
    pub(crate) fn normalised(&self, weights: &[f64]) -> (Self, f64) {
        let (factor, start) = (self.weighted_dot(self, weights).sqrt().recip(), self.people.start);
        let value = |i: usize| Extended(self.high[i - start], self.low[i - start]) * factor.into();
        (Self::new(self.people.clone(), value), factor)
    }
}

#[test]
fn extended_numbers_have_thirty_digits() {
    let [one, two, three] = [1.0, 2.0, 3.0].map(Extended::from);
    for error in [one / three * three - one, two.sqrt() * two.sqrt() - two] {
        assert!(error.0.abs() < 1e-30, "{error:?}");
    }
    assert_eq!((one + 1e-25.into() - one).0, 1e-25);
    assert!((one / three).1 > 1e-17);
}
