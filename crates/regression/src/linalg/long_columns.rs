//! Linear algebra on a few columns that have an entry for each sample.
//!
//! Together they are far larger than a cache, so each function goes through them once, a block at a time.
//! They use the widest vectors, without fused operations, and so give the same bits on any CPU.

use super::{BLOCK, PackedTriangle, add_scaled, block_dot, block_dots, lanes, vectorised};

/// A column is made orthonormal through the Gram matrix only if the terms of the result have at most this
/// sum of squares. Derived: the first pass then leaves errors of about 1e-11, which the second removes.
const MAX_SQUARED_TERMS: f64 = 1e4;
/// Up to this sum, one pass leaves no more error than the Gram matrix itself has.
const MAX_SQUARED_TERMS_OF_LAST_PASS: f64 = 2.0;

/// Runs `work` for each block of the samples, with the widest vectors as far as it is inlined.
#[inline(always)]
fn for_each_block(samples: usize, mut work: impl FnMut(std::ops::Range<usize>)) {
    vectorised(
        #[inline(always)]
        || {
            for start in (0..samples).step_by(BLOCK) {
                work(start..samples.min(start + BLOCK));
            }
        },
    );
}

/// Returns the [`dot`](super::dot) of each column with `values`.
pub(crate) fn dots(columns: &[Vec<f64>], values: &[f64]) -> Vec<f64> {
    let mut sums = vec![0.0; columns.len()];
    for_each_block(
        values.len(),
        #[inline(always)]
        |block| add_dots(&mut sums, columns, block.start, &values[block]),
    );
    sums
}

/// Returns the weighted inner products of each of `rows` with all `columns`.
pub fn cross_products(rows: &[Vec<f64>], columns: &[Vec<f64>], weights: &[f64]) -> Vec<Vec<f64>> {
    let (mut all, mut weighted) = (vec![vec![0.0; columns.len()]; rows.len()], [0.0; BLOCK]);
    for_each_block(
        if columns.is_empty() { 0 } else { weights.len() },
        #[inline(always)]
        |block| {
            for (row, sums) in rows.iter().zip(&mut all) {
                let weighted = weigh(&row[block.clone()], &weights[block.clone()], &mut weighted);
                add_dots(sums, columns, block.start, weighted);
            }
        },
    );
    all
}

/// Returns the weighted Gram matrix of the columns, and the [`dots`] of each of the `others` with them, from one
/// pass over the samples.
pub(crate) fn gram_and_dots(
    columns: &[Vec<f64>],
    weights: &[f64],
    others: &[&[f64]],
) -> (PackedTriangle, Vec<Vec<f64>>) {
    let mut gram = PackedTriangle::zeros(columns.len());
    let (mut dots, mut weighted) = (vec![vec![0.0; columns.len()]; others.len()], [0.0; BLOCK]);
    for_each_block(
        weights.len(),
        #[inline(always)]
        |block| {
            for (row, column) in columns.iter().enumerate() {
                let weighted =
                    weigh(&column[block.clone()], &weights[block.clone()], &mut weighted);
                let sums = &mut gram.packed_mut()[row * (row + 1) / 2..][..=row];
                add_dots(sums, columns, block.start, weighted);
            }
            for (sums, other) in dots.iter_mut().zip(others) {
                add_dots(sums, columns, block.start, &other[block.clone()]);
            }
        },
    );
    (gram, dots)
}

/// Writes the products of a block's `values` and `weights`, and returns them.
#[inline(always)]
fn weigh<'a>(values: &[f64], weights: &[f64], to: &'a mut [f64; BLOCK]) -> &'a [f64] {
    for ((product, value), weight) in to.iter_mut().zip(values).zip(weights) {
        *product = value * weight;
    }
    &to[..values.len()]
}

/// Adds the product of `values` with each column's block at `start` to one of the `sums`.
#[inline(always)]
fn add_dots(sums: &mut [f64], columns: &[Vec<f64>], start: usize, values: &[f64]) {
    let count = sums.len().min(columns.len());
    let ((sums, last_sums), (fours, rest)) =
        (sums[..count].as_chunks_mut::<4>(), columns[..count].as_chunks::<4>());
    for (sums, columns) in sums.iter_mut().zip(fours) {
        let parts: [f64; 4] =
            block_dots(lanes::from_fn(|i| [&columns[i][start..], values]), values.len());
        sums.iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
    }
    for (sum, column) in last_sums.iter_mut().zip(rest) {
        *sum += block_dot(&column[start..], values);
    }
}

/// Adds each of the `terms`, which are a factor and a column, to the block of `target` that begins at `start`.
/// A run of the target stays in registers meanwhile.
#[inline(always)]
fn add_terms<'a>(
    target: &mut [f64],
    start: usize,
    terms: impl Iterator<Item = (f64, &'a Vec<f64>)> + Clone,
) {
    const RUN: usize = 64;
    let (runs, rest) = target.as_chunks_mut::<RUN>();
    let end = start + RUN * runs.len();
    for (run, first) in runs.iter_mut().zip((start..).step_by(RUN)) {
        let mut sums = *run;
        for (factor, column) in terms.clone() {
            let values: &[f64; RUN] =
                column[first..].first_chunk().expect("it is as long as the target");
            for i in 0..RUN {
                sums[i] += factor * values[i];
            }
        }
        *run = sums;
    }
    for (factor, column) in terms {
        add_scaled(rest, factor, &column[end..]);
    }
}

/// Returns the squared length of each of the `samples`' rows.
pub(crate) fn squared_lengths(columns: &[Vec<f64>], samples: usize) -> Vec<f64> {
    let mut all = vec![0.0; samples];
    for_each_block(
        samples,
        #[inline(always)]
        |block| {
            for column in columns {
                for (square, value) in all[block.clone()].iter_mut().zip(&column[block.clone()]) {
                    *square += value * value;
                }
            }
        },
    );
    all
}

/// Adds each column times its factor to `target`.
pub(crate) fn add_combination(target: &mut [f64], factors: &[f64], columns: &[Vec<f64>]) {
    add_combinations(&mut [target], &[factors], columns);
}

/// Adds a combination of the `columns` to each of the `targets`, with one list of `factors` for each.
pub fn add_combinations(
    targets: &mut [impl AsMut<[f64]>],
    factors: &[impl AsRef<[f64]>],
    columns: &[Vec<f64>],
) {
    let samples = targets.first_mut().map_or(0, |target| target.as_mut().len());
    for_each_block(
        samples,
        #[inline(always)]
        |block| {
            for (target, factors) in targets.iter_mut().zip(factors) {
                let target = &mut target.as_mut()[block.clone()];
                let terms = factors.as_ref().iter().copied().zip(columns);
                add_terms(target, block.start, terms.filter(|term| term.0 != 0.0));
            }
        },
    );
}

/// Multiplies the columns by the inverse of the triangular `factor`, in place. Forward substitution keeps
/// each old column a combination of the new ones to its last digits, however nearly collinear they were.
pub(crate) fn substitute_columns(factor: &PackedTriangle, columns: &mut [Vec<f64>]) {
    for_each_block(
        columns.first().map_or(0, Vec::len),
        #[inline(always)]
        |block| {
            for i in 0..columns.len() {
                let (earlier, rest) = columns.split_at_mut(i);
                let column = &mut rest[0][block.clone()];
                add_terms(
                    column,
                    block.start,
                    factor.row(i).iter().map(|part| -part).zip(&*earlier),
                );
                let scale = factor[(i, i)].recip();
                for value in column {
                    *value *= scale;
                }
            }
        },
    );
}

/// Makes the columns orthonormal under `weights`, up to the first that is nearly a combination of those before
/// it. Returns the factors that it has [substituted](substitute_columns), in order. They have a row for each column
/// that was changed, and [their product](product_of) gives the old one in terms of the new.
///
/// This is the Cholesky QR method, repeated if once is not enough. It gives what the Gram-Schmidt process does,
/// in two or four passes over the samples instead of four for each column.
pub(crate) fn orthonormalise_leading(
    columns: &mut [Vec<f64>],
    weights: &[f64],
) -> Vec<PackedTriangle> {
    let gram = PackedTriangle::gram(columns, weights);
    let mut factor = PackedTriangle::zeros(columns.len());
    for i in 0..columns.len() {
        factor[(i, i)] = factor.eliminate_row(&gram, i).sqrt();
    }
    let inverse = factor.inverse();
    let squared_terms =
        |i: usize| (0..=i).map(|j| inverse[(i, j)] * gram[(j, j)] * inverse[(i, j)]).sum::<f64>();
    // Far smaller sums of squares may have lost digits to underflow.
    let is_clear = |&i: &usize| gram[(i, i)] > 1e-200 && squared_terms(i) <= MAX_SQUARED_TERMS;
    let count = (0..columns.len()).take_while(is_clear).count();
    let (factor, columns) =
        (PackedTriangle::from_fn(count, |i, j| factor[(i, j)]), &mut columns[..count]);
    substitute_columns(&factor, columns);
    if (0..count).all(|i| squared_terms(i) <= MAX_SQUARED_TERMS_OF_LAST_PASS) {
        return vec![factor];
    }
    let second = PackedTriangle::gram(columns, weights)
        .cholesky()
        .expect("the columns are nearly orthonormal");
    substitute_columns(&second, columns);
    vec![factor, second]
}

/// Returns the product of some triangular matrices.
pub(crate) fn product_of(factors: &[PackedTriangle]) -> PackedTriangle {
    factors.iter().cloned().reduce(|product, next| product.compose(&next)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leading_columns_become_orthonormal_and_a_collinear_one_stops_the_work() {
        let each = |value: fn(f64) -> f64| Vec::from_iter((0..1000).map(|i| value(i.into())));
        let near = each(|x| libm::sin(x) + 0.03 * libm::cos(x));
        let old = [each(|_| 2.0), each(libm::sin), near, each(libm::cos), each(|x| x)];
        let (mut new, weights) = (old.clone(), each(|x| 1.0 + x % 7.0));
        let factor = product_of(&orthonormalise_leading(&mut new, &weights));
        assert_eq!((factor.dimension(), &new[3..]), (3, &old[3..]));
        let gram = PackedTriangle::gram(&new[..3], &weights);
        for (i, old) in old[..3].iter().enumerate() {
            assert!((0..=i).all(|j| (gram[(i, j)] - f64::from(i == j)).abs() < 4e-15));
            let mut error = Vec::from_iter(old.iter().map(|value| -value));
            add_combination(&mut error, factor.row(i), &new);
            assert!(error.iter().all(|error| error.abs() < 2e-15));
        }
    }
}
