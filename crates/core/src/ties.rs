//! When two computed numbers count as equal.

/// The relative difference that rounding in a short computation can explain.
const TOLERANCE: f64 = 1e-12;

/// Returns whether two numbers are equal but for rounding, as 0.1 + 0.2 and 0.3 are.
pub fn are_tied(a: f64, b: f64) -> bool {
    a == b || (a - b).abs() < TOLERANCE * a.abs().min(b.abs())
}
