//! Two-sided p-values, computed as -log10 p so that they stay finite where p itself underflows.

use std::f64::consts::{LN_10, PI, SQRT_2};

use cofit_core::{Estimate, Method};
use libm::{erf, erfc, exp, lgamma, log, log1p};

/// Returns an estimate whose p-value is the tail of `chisq` on one degree of freedom. A `chisq` that
/// rounding has made negative counts as zero.
pub(crate) fn normal_estimate(beta: f64, se: f64, chisq: f64, method: Method) -> Estimate {
    let chisq = if chisq < 0.0 { 0.0 } else { chisq };
    Estimate { beta, se, chisq, log10p: normal_log10p(chisq.sqrt()), method }
}

/// Returns -log10 of the two-sided p-value of a standard normal statistic.
pub fn normal_log10p(z: f64) -> f64 {
    let x = z.abs() / SQRT_2;
    let log_p = if x < 0.5 {
        log1p(-erf(x))
    } else if x < 20.0 {
        log(erfc(x))
    } else {
        // Laplace's continued fraction (Abramowitz and Stegun 7.1.14).
        let fraction = (1..=20).rev().fold(x, |tail, k| x + 0.5 * f64::from(k) / tail);
        -x * x - log(fraction) - 0.5 * log(PI)
    };
    log_p.abs() / LN_10
}

/// Returns -log10 of the two-sided p-value of Student's t with `freedom` degrees of freedom.
///
/// p is the incomplete beta function I_x(freedom / 2, 1 / 2), at x = freedom / (freedom + t²).
pub fn student_log10p(t: f64, freedom: f64) -> f64 {
    let (a, ratio) = (0.5 * freedom, t * t / freedom);
    if ratio == 0.0 {
        return 0.0;
    }
    let (x, rest) = (1.0 / (1.0 + ratio), ratio / (1.0 + ratio));
    let log_front = -a * log1p(ratio) + 0.5 * log(rest) - log_beta_half(a);
    let log_p = if x < (a + 1.0) / (a + 2.5) {
        log_front - log(a * beta_fraction(a, 0.5, x))
    } else {
        log1p(-exp(log_front) / (0.5 * beta_fraction(0.5, a, rest)))
    };
    log_p.abs() / LN_10
}

/// Returns the upper tail of a chi-square statistic, by Abramowitz and Stegun 26.4.8. It is meant for
/// statistics of at most a few hundred, and underflows far beyond.
pub(crate) fn chi_square_tail(statistic: f64, freedom: u32) -> f64 {
    let x = 0.5 * statistic;
    if x == 0.0 {
        return 1.0;
    }
    let term = |k: u32| exp(0.5 * f64::from(k) * log(x) - x - lgamma(0.5 * f64::from(k) + 1.0));
    let first = if freedom % 2 == 1 { erfc(x.sqrt()) } else { 0.0 };
    (first + (freedom % 2..freedom).step_by(2).map(term).sum::<f64>()).min(1.0)
}

/// Returns ln B(a, 1/2). For large `a` the two log gammas would cancel, so it uses Stirling's
/// series.
fn log_beta_half(a: f64) -> f64 {
    if a < 500.0 {
        lgamma(a) + lgamma(0.5) - lgamma(a + 0.5)
    } else {
        0.5 * log(PI / a) + 1.0 / (8.0 * a) - 1.0 / (192.0 * a * a * a)
    }
}

/// Evaluates the continued fraction 1 + d1 / (1 + d2 / ...) of DLMF 8.17.22, by Lentz's method.
fn beta_fraction(a: f64, b: f64, x: f64) -> f64 {
    let away_from_zero = |value: f64| if value.abs() < 1e-300 { 1e-300 } else { value };
    let (mut value, mut upper, mut lower) = (1.0, 1.0, 0.0);
    for m in (0..20_000).map(f64::from) {
        let odd = -(a + m) * (a + b + m) * x / ((a + 2.0 * m) * (a + 2.0 * m + 1.0));
        let even = (m + 1.0) * (b - m - 1.0) * x / ((a + 2.0 * m + 1.0) * (a + 2.0 * m + 2.0));
        let before = value;
        for term in [odd, even] {
            lower = 1.0 / away_from_zero(1.0 + term * lower);
            upper = away_from_zero(1.0 + term / upper);
            value *= upper * lower;
        }
        if (value / before - 1.0).abs() < 1e-15 {
            break;
        }
    }
    value
}

#[cfg(test)]
mod tests {
    use super::*;

    // The expected values are from R's pnorm and pt, with log.p = TRUE.

    #[test]
    fn the_normal_tail_is_right_far_beyond_underflow() {
        for (z, expected) in [
            (0.3, 0.11680594929031836),
            (-1.96, 1.30106656222387),
            (28.0, 171.7892070675774),
            (29.0, 184.18180245305135),
            (-40.0, 349.13597646368186),
            (1e4, 21714728.19322253),
        ] {
            assert!((normal_log10p(z) / expected - 1.0).abs() < 1e-13, "at {z}");
        }
        assert_eq!(normal_log10p(0.0).to_bits(), 0);
    }

    #[test]
    fn the_t_tail_is_right_far_beyond_underflow() {
        for (t, freedom, expected) in [
            (0.01, 1.0, 0.00277354997359697),
            (300.0, 1.0, 2.67324274024015),
            (-1.7, 7.0, 0.876380599576092),
            (6.0, 999.0, 8.55967838856538),
            (1.7, 1001.0, 1.04846055537414),
            (300.0, 1001.0, 981.881338115304),
            (1.7, 619_986.0, 1.04996913985946),
            (1.8, 619_986.0, 1.14350599317503),
            (-300.0, 619_986.0, 18251.1834034235),
            (0.01, 5e6, 0.00347900822715629),
            (6.0, 5e6, 8.7048046439488),
        ] {
            let log10p = student_log10p(t, freedom);
            assert!((log10p / expected - 1.0).abs() < 1e-10, "{log10p} at {t} with {freedom}");
        }
        assert_eq!(student_log10p(0.0, 9.0).to_bits(), 0);
    }
}
