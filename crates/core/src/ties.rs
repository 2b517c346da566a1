//! When two computed numbers count as equal.

/// The relative difference that rounding in a short computation can explain.
const RELATIVE_ERROR: f64 = 1e-12;
/// A difference has the errors of its operands, which can be as large as dates in years or days.
const ERROR_OF_DIFFERENCES: f64 = 1e-10;
/// No greater relative difference is a tie, so that tiny values stay apart. R's `coxph` allows 1.5e-8.
const MAX_RELATIVE_ERROR: f64 = 1e-8;

/// Returns whether two numbers are equal but for rounding, as 0.1 + 0.2 and 2009.4 - 2009.1 are.
pub fn are_tied(a: f64, b: f64) -> bool {
    let size = a.abs().min(b.abs());
    let tolerance = ERROR_OF_DIFFERENCES.max(RELATIVE_ERROR * size).min(MAX_RELATIVE_ERROR * size);
    a == b || (a - b).abs() < tolerance
}

/// Returns the number with the fewest decimals that is tied with `value`.
pub fn without_rounding_error(value: f64) -> f64 {
    let units = std::iter::successors(Some(1.0), |unit| Some(10.0 * unit));
    let mut rounded = units.take(f64::DIGITS as usize).map(|unit| (value * unit).round() / unit);
    rounded.find(|&short| are_tied(short, value)).unwrap_or(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn differences_of_dates_are_tied_and_distinct_values_are_not() {
        assert!(are_tied(2009.38 - 2009.37, 0.01) && are_tied(45000.35 - 45000.25, 0.1));
        assert!(!are_tied(1e-12, 1.000001e-12) && !are_tied(1.6e9, 1.6e9 + 0.01));
        assert_eq!(without_rounding_error(2009.4 - 2009.1), 0.3);
        assert_eq!(without_rounding_error(12345678901231.0), 12345678901231.0);
    }
}
