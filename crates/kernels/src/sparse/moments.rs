//! Computes the members' sums as if no sample carried the variant, without visiting any sample.
//!
//! A non-carrier's `h` is a combination of the direction columns x. The sums of its powers are
//! therefore polynomials in that combination, whose coefficients are the weighted moments of x.

use super::SparseGroup;
use super::lanes::{BLOCK_COLUMNS, BLOCK_SAMPLES, add_products, combine};
use crate::simd::{Doubles, reals};

/// The moments for each vector of members in turn.
pub(super) struct Moments(Vec<LaneMoments>);

/// The moments of one vector of members, as rows of vectors. A *pair* is a product xᵢ xⱼ with j ≤ i,
/// and u is a column of the union. Each moment is multiplied by the number of its terms' orderings.
struct LaneMoments {
    /// For each u, Σ w u x by column.
    second: Vec<Vec<f64>>,
    /// For each u, Σ w' u x x by pair.
    third: Vec<Vec<f64>>,
    /// For each pair xᵢ xⱼ, Σ w'' xᵢ xⱼ xₖ xₗ by those pairs in which k ≤ j.
    fourth: Vec<Vec<f64>>,
}

/// Returns the indices (i, j) of the pairs of this many columns, in order.
fn pairs(columns: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..columns).flat_map(|i| (0..=i).map(move |j| (i, j)))
}

/// Writes the pairs of `values`.
#[inline(always)]
pub(super) fn write_pairs(values: &[f64], mut to: &mut [f64]) {
    for (i, &value) in values.iter().enumerate() {
        let row;
        (row, to) = to.split_at_mut(i + 1);
        row.iter_mut().zip(values).for_each(|(pair, other)| *pair = value * other);
    }
}

/// Returns the number of different orderings of `sorted`.
fn orderings(sorted: &[usize]) -> f64 {
    let factorial = |n: usize| (1..=n).product::<usize>() as f64;
    let repeats: f64 = sorted.chunk_by(usize::eq).map(|run| factorial(run.len())).product();
    factorial(sorted.len()) / repeats
}

/// Multiplies the first `sums` by the `factors`, and drops the others.
fn finish<V: Doubles>(sums: &[V], factors: impl Iterator<Item = f64>) -> Vec<f64> {
    let rows = reals(sums).chunks(V::COUNT).zip(factors);
    rows.flat_map(|(lanes, factor)| lanes.iter().map(move |sum| factor * sum)).collect()
}

impl Moments {
    /// Takes one pass over the samples for each vector of members.
    pub(super) fn new<V: Doubles>(group: &SparseGroup) -> Self {
        let lanes = (0..group.members.len()).step_by(V::COUNT);
        Self(lanes.map(|lane| LaneMoments::new::<V>(group, lane)).collect())
    }

    /// Sums over all samples for the members from `lane` on, with `h` as the `combination` of the
    /// direction columns, whose pairs are `products`.
    ///
    /// It writes Σ w h u to `cross` and Σ w' h² u to `slope`, and returns Σ w h², Σ w' h³ and Σ w'' h⁴.
    #[inline(always)]
    pub(super) fn evaluate<V: Doubles>(
        &self,
        lane: usize,
        (combination, products): (&[f64], &[f64]),
        cross: &mut [V],
        slope: &mut [V],
    ) -> [V; 3] {
        let LaneMoments { second, third, fourth } = &self.0[lane / V::COUNT];
        for (column, (second, third)) in second.iter().zip(third).enumerate() {
            (cross[column], slope[column]) =
                (combine(second, combination), combine(third, products));
        }
        let mut quartic = V::zeroed();
        for (row, &product) in fourth.iter().zip(products) {
            quartic = combine::<V>(row, products).mul_add(V::splat(product), quartic);
        }
        [combine(reals(cross), combination), combine(reals(slope), combination), quartic]
    }
}

impl LaneMoments {
    fn new<V: Doubles>(group: &SparseGroup, lane: usize) -> Self {
        let (direction, samples) = (group.shape.direction_columns, group.leader_weights.len());
        let zeros = |count: usize| vec![V::zeroed(); count.next_multiple_of(BLOCK_COLUMNS)];
        let stride = pairs(direction).count().next_multiple_of(BLOCK_COLUMNS);
        let mut second = vec![zeros(direction); group.columns];
        let mut third = vec![zeros(stride); group.columns];
        let mut fourth: Vec<_> =
            pairs(direction).map(|(_, j)| zeros(pairs(j + 1).count())).collect();
        let has_binary = group.is_binary[lane..lane + V::COUNT].contains(&1.0);
        let mut products = vec![0.0; BLOCK_SAMPLES * stride];
        V::enabled(
            #[inline(always)]
            || {
                let mut terms = [[V::zeroed(); BLOCK_SAMPLES]; 3];
                for start in (0..samples).step_by(BLOCK_SAMPLES) {
                    let count = BLOCK_SAMPLES.min(samples - start);
                    for (i, products) in products.chunks_mut(stride).take(count).enumerate() {
                        [_, terms[0][i], terms[1][i], terms[2][i]] =
                            group.null_terms(start + i, lane);
                        write_pairs(&group.row(start + i)[..direction], products);
                    }
                    let rows = (&group.covariates[start * group.stride..], group.stride);
                    add_moments(&mut second, &terms[0][..count], rows, rows);
                    if has_binary {
                        let products = (&products[..], stride);
                        add_moments(&mut third, &terms[1][..count], rows, products);
                        add_moments(&mut fourth, &terms[2][..count], products, products);
                    }
                }
            },
        );
        let by_pair = || pairs(direction).map(|(i, j)| orderings(&[i, j]));
        let by_quadruple = |(i, j)| pairs(j + 1).map(move |(k, l)| orderings(&[i, j, k, l]));
        Self {
            second: second.iter().map(|row| finish(row, (0..direction).map(|_| 1.0))).collect(),
            third: third.iter().map(|row| finish(row, by_pair())).collect(),
            fourth: (fourth.iter().zip(pairs(direction)))
                .map(|(row, pair)| finish(row, by_quadruple(pair)))
                .collect(),
        }
    }
}

/// Adds Σᵢ `weights[i] left[i][a] right[i][b]` to `sums[a][b]`. Each matrix comes with its stride.
#[inline(always)]
fn add_moments<V: Doubles>(
    sums: &mut [Vec<V>],
    weights: &[V],
    (left, left_stride): (&[f64], usize),
    (right, right_stride): (&[f64], usize),
) {
    let mut factors = [V::zeroed(); BLOCK_SAMPLES];
    for (a, sums) in sums.iter_mut().enumerate() {
        for (i, (factor, &weight)) in factors.iter_mut().zip(weights).enumerate() {
            *factor = weight * V::splat(left[i * left_stride + a]);
        }
        add_products(sums, &factors[..weights.len()], right, right_stride);
    }
}
