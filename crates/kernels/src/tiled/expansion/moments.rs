//! Computes a scan's moments of z, and from them the Taylor series of everybody's loss.
//!
//! If nobody carried a variant, each linear predictor would change by z·y for some vector y. The loss
//! of degree n is then a polynomial in y, whose coefficients are the sums of n-fold products of z,
//! weighted by the n-th derivative of a sample's loss. They never leave the worker.
//!
//! A *monomial* is a list of column numbers in ascending order. Lists of monomials are in
//! lexicographic order, so the extensions of one monomial by a further column are adjacent.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use bytemuck::{Pod, Zeroable, cast, cast_slice};
use cofit_regression::linalg::lanes::{LANES, Lanes};
use cofit_regression::linalg::{ShortVector, add_scaled, dot};

use super::Taylor;
use crate::simd::{MAX_LANES, SimdVector, reals};
use crate::tiled::accumulators::Accumulators;
use crate::tiled::design_rows::DesignRows;
use crate::tiled::products::{TILE_VECTORS, add_products, multiply};
use crate::tiled::tile::{Samples, Tile};

/// The lowest degree that needs moments. Those of degree two are the identity.
pub(super) const MIN_DEGREE: usize = 3;
pub(super) const MAX_DEGREE: usize = 5;
/// The number of weighted monomials that go through a product together.
const GROUP_MONOMIALS: usize = 3;

/// One vector of float32, at any instruction set.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([f32; MAX_LANES]);

/// A scan's moments of each degree, which are computed when they are first needed.
#[derive(Default)]
pub(in crate::tiled) struct Moments([OnceLock<Gradient>; MAX_DEGREE - MIN_DEGREE + 1]);

/// The gradient of everybody's loss of one degree, as a polynomial in y.
struct Gradient {
    /// For each 16 columns, the coefficient of each monomial of one degree less.
    coefficients: Vec<Vec<Line>>,
    /// For each lower degree from zero up, the last column of each monomial.
    last_columns: Vec<Vec<u16>>,
}

/// Returns the number of vectors of moments that a series of this degree reads.
pub(super) fn series_vectors(columns: usize, degree: usize) -> usize {
    let count = |degree: usize| (0..degree).fold(1, |count, i| count * (columns + i) / (i + 1));
    (MIN_DEGREE..=degree).map(|n| count(n - 1)).sum::<usize>() * columns.div_ceil(MAX_LANES)
}

/// Adds the quadratic part of everybody's loss, where the linear predictors have changed by
/// z·(`shift` + t `slope`).
pub(super) fn add_quadratic([shift, slope]: [&[f64]; 2], to: &mut Taylor) {
    add_scaled(&mut to.loss, 0.5, &[dot(shift, shift), 2.0 * dot(shift, slope), dot(slope, slope)]);
    add_scaled(&mut to.gradient[0], 1.0, shift);
    add_scaled(&mut to.gradient[1], 1.0, slope);
}

/// Evaluates the higher parts of everybody's loss, and keeps the buffers for that.
pub(super) struct HigherTerms<V> {
    /// Each source's coefficient at t = 0, and its slope.
    line: Vec<[f32; 2]>,
    /// The results of successive steps of Horner's rule.
    levels: [Vec<V>; 2],
}

impl<V> Default for HigherTerms<V> {
    fn default() -> Self {
        Self { line: Vec::new(), levels: Default::default() }
    }
}

impl<V: SimdVector<Real = f32>> HigherTerms<V> {
    /// Adds the parts up to `degree`. The line and the gradient are in terms of the sources.
    pub(super) fn add(
        &mut self,
        rows: &DesignRows,
        degree: usize,
        [shift, slope]: &[ShortVector; 2],
        to: &mut Taylor,
    ) {
        self.line.clear();
        self.line
            .extend(shift.iter().zip(slope).map(|(&shift, &slope)| [shift as f32, slope as f32]));
        for (n, moments) in (MIN_DEGREE..=degree).zip(&rows.moments.0) {
            let moments = moments.get_or_init(|| Gradient::new::<V>(rows, n));
            for (block, first) in moments.coefficients.iter().zip((0..).step_by(MAX_LANES)) {
                let terms = self.along(block, &moments.last_columns);
                for (power, term) in reals(terms).as_chunks::<MAX_LANES>().0.iter().enumerate() {
                    let term = &term.map(f64::from);
                    if power == 0 {
                        // This is Euler's theorem on homogeneous polynomials.
                        to.loss[0] += dot(&shift[first..], term) / n as f64;
                    }
                    to.loss[power + 1] += dot(&slope[first..], term) / (power + 1) as f64;
                    let gradient =
                        to.gradient[..3].get_mut(power).and_then(|all| all.get_mut(first..));
                    if let Some(gradient) = gradient {
                        add_scaled(gradient, 1.0, term);
                    }
                }
            }
        }
    }

    /// Returns the coefficients of up to t³ in one block of a gradient along the line, by Horner's rule.
    fn along(&mut self, block: &[Line], last_columns: &[Vec<u16>]) -> &[V] {
        let (Self { line, levels: [odd, even] }, mut levels) = (self, last_columns.iter().rev());
        let mut next = || levels.next().map(Vec::as_slice);
        let sums = contract::<V, 1, 2>(cast_slice(block), next().unwrap_or_default(), line, odd);
        let sums = contract::<V, 2, 3>(sums, next().unwrap_or_default(), line, even);
        let Some(level) = next() else { return &even[..3] };
        let sums = contract::<V, 3, 4>(sums, level, line, odd);
        let Some(level) = next() else { return &odd[..4] };
        contract::<V, 4, 4>(sums, level, line, even)
    }
}

/// Writes the gradient of everybody's loss of `degree` three or four, where the linear predictors have changed
/// from the null fit by the sources times `slopes`. Each lane is a row of its own.
pub(super) fn gradient_at_null<V: SimdVector<Real = f32>>(
    rows: &DesignRows,
    degree: usize,
    slopes: &[Lanes],
    to: &mut [Lanes],
) {
    let moments =
        rows.moments.0[degree - MIN_DEGREE].get_or_init(|| Gradient::new::<V>(rows, degree));
    V::enabled(
        #[inline(always)]
        || {
            let slopes = Vec::from_iter(slopes.iter().map(|all| all.0.map(|one| one as f32)));
            for (block, to) in moments.coefficients.iter().zip(to.chunks_mut(MAX_LANES)) {
                let mut sums = [V::zeroed(); LANES];
                for part in 0..V::PARTS {
                    let mut lines = cast_slice::<_, V>(block);
                    let mut parts = [V::Part::zeroed(); LANES];
                    if degree == MIN_DEGREE {
                        parts = quadratic_form((&mut lines, part), &slopes);
                    } else {
                        for first in 0..slopes.len() {
                            let inner = quadratic_form((&mut lines, part), &slopes[first..]);
                            add_terms(&mut parts, inner, &slopes[first]);
                        }
                    }
                    sums.iter_mut().zip(parts).for_each(|(sum, new)| *sum.part_mut(part) = new);
                }
                let sums: [[f32; MAX_LANES]; LANES] = sums.map(cast);
                for (column, to) in to.iter_mut().enumerate() {
                    *to = Lanes::of(&sums, |sums| sums[column].into());
                }
            }
        },
    );
}

/// Evaluates one `part` of a vector of quadratic forms at several points, by Horner's rule. It takes their
/// coefficients off the front of the `lines`.
#[inline(always)]
fn quadratic_form<V: SimdVector<Real = f32>>(
    (lines, part): (&mut &[V], usize),
    points: &[[f32; LANES]],
) -> [V::Part; LANES] {
    let mut sums = [V::Part::zeroed(); LANES];
    for first in 0..points.len() {
        let own = lines.split_off(..points.len() - first).expect("each monomial has a line");
        let mut inner = [V::Part::zeroed(); LANES];
        for (line, factors) in own.iter().zip(&points[first..]) {
            add_terms(&mut inner, [line.part(part); LANES], factors);
        }
        add_terms(&mut sums, inner, &points[first]);
    }
    sums
}

#[inline(always)]
fn add_terms<P: SimdVector<Real = f32>>(
    sums: &mut [P; LANES],
    terms: [P; LANES],
    by: &[f32; LANES],
) {
    for lane in 0..LANES {
        sums[lane] = terms[lane].mul_add(P::splat(by[lane]), sums[lane]);
    }
}

impl Gradient {
    fn new<V: SimdVector<Real = f32>>(rows: &DesignRows, degree: usize) -> Self {
        let sums = sum_monomials::<V>(rows, degree);
        let coefficient = |monomial: &[u16], column: usize| {
            let mut whole = [monomial, &[column as u16]].concat();
            whole.sort_unstable();
            let repeats = monomial.chunk_by(|a, b| a == b);
            let orderings: usize = repeats.map(|run| (1..=run.len()).product::<usize>()).product();
            sums.get(&whole).map_or(0.0, |sum| (sum / orderings as f64) as f32)
        };
        let lower = monomials(rows.columns(), degree - 1);
        let block = |first: usize| {
            let line = |of: &Vec<u16>| Line(std::array::from_fn(|i| coefficient(of, first + i)));
            lower.iter().map(line).collect()
        };
        let lasts =
            |degree| monomials(rows.columns(), degree).iter().map(|m| last_column(m)).collect();
        Self {
            coefficients: (0..rows.columns()).step_by(MAX_LANES).map(block).collect(),
            last_columns: (0..degree - 1).map(lasts).collect(),
        }
    }
}

/// Takes one step of Horner's rule. Each monomial gets the sum of its extensions' polynomials in t,
/// each times its further column's coefficient. The polynomials have `IN` and then `OUT` terms.
fn contract<'a, V: SimdVector<Real = f32>, const IN: usize, const OUT: usize>(
    extensions: &[V],
    last_columns: &[u16],
    line: &[[f32; 2]],
    buffer: &'a mut Vec<V>,
) -> &'a [V] {
    buffer.resize(buffer.len().max(OUT * last_columns.len()), V::zeroed());
    let sums = &mut buffer[..OUT * last_columns.len()];
    V::enabled(
        #[inline(always)]
        || {
            let mut extensions = extensions.as_chunks::<IN>().0;
            for (&last, total) in last_columns.iter().zip(sums.as_chunks_mut().0) {
                let (factors, mut sum) = (&line[usize::from(last)..], [V::zeroed(); OUT]);
                let own;
                (own, extensions) = extensions.split_at(factors.len());
                for (terms, &[constant, slope]) in own.iter().zip(factors) {
                    for power in 0..IN {
                        sum[power] = terms[power].mul_add(V::splat(constant), sum[power]);
                        if power + 1 < OUT {
                            sum[power + 1] = terms[power].mul_add(V::splat(slope), sum[power + 1]);
                        }
                    }
                }
                *total = sum;
            }
        },
    );
    sums
}

fn last_column(monomial: &[u16]) -> u16 {
    monomial.last().copied().unwrap_or(0)
}

fn monomials(columns: usize, degree: usize) -> Vec<Vec<u16>> {
    (0..degree).fold(vec![Vec::new()], |lower, _| {
        let extensions = |start: Vec<u16>| {
            (last_column(&start)..columns as u16).map(move |next| [&start[..], &[next]].concat())
        };
        lower.into_iter().flat_map(extensions).collect()
    })
}

/// Returns the weighted sum of each monomial of this degree.
///
/// Each is split into a *head* and its last two columns. Heads that end in the same column go with the
/// same pairs, so their sums are a matrix product.
fn sum_monomials<V: SimdVector>(rows: &DesignRows, degree: usize) -> BTreeMap<Vec<u16>, f64> {
    let (pairs, mut heads) = (monomials(rows.columns(), 2), monomials(rows.columns(), degree - 2));
    heads.sort_by_key(|head| last_column(head));
    let groups = heads.chunk_by(|a, b| a.last() == b.last());
    let groups = groups.flat_map(|alike| alike.chunks(GROUP_MONOMIALS));
    let first_pair = |head: &[u16]| pairs.partition_point(|pair| pair[0] < last_column(head));
    let groups = Vec::from_iter(groups.map(|group| (group, first_pair(&group[0]))));
    let count = |first_pair: usize| GROUP_MONOMIALS * (pairs.len() - first_pair);
    let mut sums = Accumulators::new(groups.iter().map(|&(_, first)| count(first)).sum());

    let zeros = [V::zeroed(); TILE_VECTORS];
    let (mut tile, mut pair_columns) = (Tile::<V>::new(), vec![zeros; pairs.len()]);
    let (mut weights, mut head_columns) = (Box::new(zeros), Box::new([zeros; GROUP_MONOMIALS]));
    for first in (0..rows.samples).step_by(Tile::<V>::SAMPLES) {
        tile.load(rows, Samples::From(first));
        let (steps, column) =
            (tile.steps.min(TILE_VECTORS), |j: u16| &tile.columns()[usize::from(j)]);
        for (product, pair) in pair_columns.iter_mut().zip(&pairs) {
            multiply(product, column(pair[0]), column(pair[1]), steps);
        }
        let mut sums = sums.for_next_tile();
        V::enabled(
            #[inline(always)]
            || {
                for step in 0..steps {
                    weights[step] =
                        null_derivatives(tile.derived().probabilities[step])[degree - 2];
                }
                for &(group, first_pair) in &groups {
                    for (product, head) in head_columns.iter_mut().zip(group) {
                        *product = *weights;
                        for factor in head.iter().map(|&j| column(j)) {
                            for step in 0..TILE_VECTORS {
                                product[step] = product[step] * factor[step];
                            }
                        }
                    }
                    add_products(sums, head_columns.each_ref(), &pair_columns[first_pair..], steps);
                    sums = &mut std::mem::take(&mut sums)[count(first_pair)..];
                }
            },
        );
    }

    let (mut totals, mut by_monomial) = (sums.totals().chunks(GROUP_MONOMIALS), BTreeMap::new());
    for (group, first_pair) in groups {
        for (pair, totals) in pairs[first_pair..].iter().zip(&mut totals) {
            by_monomial.extend(
                group.iter().zip(totals).map(|(head, &sum)| ([&head[..], pair].concat(), sum)),
            );
        }
    }
    by_monomial
}

/// Returns the second to fifth derivatives of the loss of samples with the probability `p`.
#[inline(always)]
pub(in crate::tiled) fn null_derivatives<V: SimdVector>(p: V) -> [V; 4] {
    let one = V::of(1.0);
    let weight = p * (one - p);
    let slope = weight * p.mul_add(V::of(-2.0), one);
    [
        weight,
        slope,
        weight * weight.mul_add(V::of(-6.0), one),
        slope * weight.mul_add(V::of(-12.0), one),
    ]
}
