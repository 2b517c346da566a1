//! The steps of modified Gram-Schmidt, for regressions that a site fits on its own people.

/// Returns what the orthogonal `basis` leaves of `column`, or `None` if that is next to nothing.
pub fn orthogonal_part(mut column: Vec<f64>, basis: &[Vec<f64>]) -> Option<Vec<f64>> {
    let before = dot(&column, &column);
    basis.iter().for_each(|earlier| project_out(&mut column, earlier));
    (dot(&column, &column) > 1e-10 * before).then_some(column)
}

/// Subtracts from `column` its projection on `direction`, which is not zero.
pub fn project_out(column: &mut [f64], direction: &[f64]) {
    let coefficient = dot(column, direction) / dot(direction, direction);
    column.iter_mut().zip(direction).for_each(|(x, d)| *x -= coefficient * d);
}

/// Returns the inner product, added up in order so that every processor gives the same bits.
pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}
