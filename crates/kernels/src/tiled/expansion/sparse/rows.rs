//! Turns the carriers' sums into expansions at the null fit, with one of a task's rows in each lane.
//!
//! The tangent makes h the residual of the genotype on the basis, so Γ has no slope. The bounds are those of
//! a later read's [`NonCarriers`](super::super::non_carriers::NonCarriers), where δ is zero, and where φ and
//! Γ have one more coefficient each.

use cofit_regression::linalg::lanes::{LANES, Lanes, dot, from_fn};
use cofit_regression::{Expansion, GAMMA_TERMS, PackedPart, Packer, Precision};

use super::SparseRow;
use super::sums::{POWER_SUMS, Projection};
use crate::simd::SimdVector;
use crate::tiled::design_rows::DesignRows;
use crate::tiled::expansion::moments::{MIN_DEGREE, gradient_at_null};
use crate::tiled::expansion::{FACTORIALS, FLOAT32_ALLOWANCE};

/// A first expansion needs no fourth moments if φ₄'s slack is below this share of the information.
/// Derived: the information then changes by 1e-8 of itself at β = 0.04, beyond which a row is read again.
const MAX_QUARTIC_SHARE: f64 = 5e-7;
/// The numbers that [`RowSums::push_projection`] stores before the tangent.
const LEADING: usize = 5;

type Scalars = Expansion<Lanes, [u8; LANES]>;

/// The sums of one task's rows.
pub(super) struct RowSums<'a> {
    design: &'a DesignRows,
    /// Each row's place in the task.
    places: Vec<usize>,
    /// Each row's numbers in turn: the [`LEADING`] ones and the tangent. A logistic row goes on with the tangent in
    /// terms of the sources, the greatest |h|, and the sums of [`Powers`](super::sums::Powers).
    numbers: Vec<f64>,
    vector: Vec<f64>,
}

impl<'a> RowSums<'a> {
    pub(super) fn new(design: &'a DesignRows, rows: usize) -> Self {
        let numbers = Vec::with_capacity(rows * (LEADING + POWER_SUMS + 1 + 4 * design.columns()));
        Self { design, places: Vec::with_capacity(rows), numbers, vector: Vec::new() }
    }

    /// Starts a row. For a logistic one, returns the coefficient of each source in h.
    pub(super) fn push_projection(&mut self, row: &SparseRow, sums: Projection) -> &[f64] {
        let (Self { design, places, numbers, vector }, genotype) = (self, row.genotype);
        let carriers = genotype.carrier_count.unwrap_or(0) as f64;
        numbers.extend([sums.squares, sums.score, genotype.level(), carriers, row.degree as f64]);
        places.push(row.place.1);
        vector.clear();
        vector.extend(sums.products.iter().map(|product| -product));
        design.to_basis_products(vector);
        numbers.extend_from_slice(vector);
        if design.family.is_binary() {
            design.sources.to_coefficients(vector);
            numbers.extend_from_slice(vector);
        }
        vector
    }

    /// Completes a logistic row.
    pub(super) fn push_powers(&mut self, (largest, sums): (f64, &[f64])) {
        self.numbers.push(largest);
        self.numbers.extend_from_slice(sums);
    }

    /// Returns the rows' expansions for a mean of zero, if there are any.
    pub(super) fn expand<V: SimdVector<Real = f32>>(
        &self,
        own_columns: usize,
        packer: &mut Packer,
    ) -> Option<PackedPart> {
        let (columns, summary) = (self.design.columns(), &self.design.summary);
        let width = self.numbers.len().checked_div(self.places.len())?;
        let mut numbers = vec![Lanes::ZERO; width + 2 * columns];
        let mut vectors = vec![Lanes::ZERO; (GAMMA_TERMS + 2) * columns];
        vectors.iter_mut().zip(&summary.null_score).for_each(|(to, &it)| *to = Lanes::splat(it));
        for (places, rows) in self.places.chunks(LANES).zip(self.numbers.chunks(LANES * width)) {
            V::enabled(
                #[inline(always)]
                || {
                    let rows: [_; LANES] =
                        from_fn(|lane| &rows[lane.min(places.len() - 1) * width..][..width]);
                    let (numbers, spare) = numbers.split_at_mut(width);
                    for (place, numbers) in numbers.iter_mut().enumerate() {
                        *numbers = Lanes::of(&rows, |row| row[place]);
                    }
                    let mut scalars = self.expand_block::<V>(numbers, spare, &mut vectors);
                    let places = from_fn(|lane| places.get(lane).copied());
                    let precision = match self.design.family.is_binary() {
                        true => Precision::at_null(scalars.phi[2], self.design.sample_share),
                        false => Precision::default(),
                    };
                    packer.push(places, (&mut scalars, &vectors), (&precision, own_columns));
                },
            );
        }
        Some(packer.finish())
    }

    /// Sets those of a block's `vectors` that differ between rows, and returns its scalars.
    #[inline(always)]
    fn expand_block<V: SimdVector<Real = f32>>(
        &self,
        numbers: &[Lanes],
        spare: &mut [Lanes],
        vectors: &mut [Lanes],
    ) -> Scalars {
        let (columns, summary) = (self.design.columns(), &self.design.summary);
        let (&[squares, score, level, carriers, degree], rest) =
            numbers.split_first_chunk::<LEADING>().expect("a row starts with them");
        let (slope, rest) = rest.split_at(columns);
        let (explained, centring) = (dot(slope, slope), level * summary.weight.sqrt());
        let mut scalars = Scalars {
            score: score + centring * summary.null_score[0],
            phi_degree: [2; LANES],
            gamma_degree: [[1; LANES]; 2],
            ..Scalars::default()
        };
        scalars.phi[1] = score + dot(slope, &summary.null_score);
        let tangent = &mut vectors[(GAMMA_TERMS + 1) * columns..];
        tangent.copy_from_slice(slope);
        tangent[0] -= centring;
        if self.design.family.is_quantitative() {
            scalars.phi[2] = -0.5 * (squares - explained);
            return scalars;
        }

        let (sources, rest) = rest.split_at(columns);
        let (largest, (sums, products)) = (rest[0], rest[1..].split_at(POWER_SUMS));
        let h = Norms::of(self.design, slope);
        let has_quartic = self.has_quartic(&h, degree, squares - explained);
        for j in 2..6 {
            scalars.phi[j] = sums[j - 2] * (-1.0 / FACTORIALS[j]);
        }
        scalars.phi[2] -= 0.5 * explained;
        // The non-carriers' loss of degree n is in φ's coefficient n, and its gradient in Γ's one before.
        let (gradient, others) = spare.split_at_mut(columns);
        for n in MIN_DEGREE..=MIN_DEGREE + 1 {
            let is_wanted = if n == MIN_DEGREE { [true; LANES] } else { has_quartic };
            if is_wanted.contains(&true) {
                gradient_at_null::<V>(self.design, n, sources, others);
            }
            for (column, (sum, other)) in gradient.iter_mut().zip(&mut *others).enumerate() {
                *other = other.where_else(is_wanted, 0.0);
                let own = products[2 * column + n - MIN_DEGREE];
                *sum = own * (-1.0 / FACTORIALS[n - 1]) - *other;
            }
            scalars.phi[n] -= dot(sources, others) * (1.0 / n as f64);
            self.design.sources.write_products(gradient, &mut vectors[(n - 1) * columns..]);
        }
        self.write_slack(&h, has_quartic, [squares, carriers], [slope, sources], &mut scalars);
        self.write_bounds(&h, largest, &sums[4..], &mut scalars);
        scalars
    }

    /// Returns the allowance for the moments' rounding, as a share of their terms.
    #[inline(always)]
    fn allowance(&self) -> f64 {
        FLOAT32_ALLOWANCE * self.design.sources.amplification
    }

    /// Says which rows take the fourth moments, given the `degree` that each can afford.
    #[inline(always)]
    fn has_quartic(&self, h: &Norms, degree: Lanes, information: Lanes) -> [bool; LANES] {
        let slack = h.fourths * (1.0 / FACTORIALS[4] + self.allowance());
        let excess = slack - MAX_QUARTIC_SHARE * information;
        from_fn(|lane| excess.0[lane] > 0.0 && degree.0[lane] > MIN_DEGREE as f64)
    }

    /// Bounds the moments that are left out, and allows for float32.
    #[inline(always)]
    fn write_slack(
        &self,
        h: &Norms,
        has_quartic: [bool; LANES],
        [squares, carriers]: [Lanes; 2],
        [slope, sources]: [&[Lanes]; 2],
        to: &mut Scalars,
    ) {
        let (design, allowance) = (self.design, self.allowance());
        let lacks_quartic = Lanes::ZERO.where_else(has_quartic, 1.0);
        let mut explained = Lanes::ZERO;
        for (&part, &squares) in sources.iter().zip(&design.sources.squares) {
            explained += part.squared() * squares;
        }
        let explained = explained.max(dot(slope, slope));
        let cancelled = 0.5 * (explained * 2.0 * to.phi[2].abs()).sqrt() + explained;
        // The root bounds Σ w |g| |z|, by the Cauchy-Schwarz inequality.
        let longest = design.summary.longest;
        let leverages = (carriers * (longest * longest)).min(design.columns() as f64);
        to.gamma_slack[1] = allowance * (squares * leverages).sqrt();
        to.gamma_slack[2] = allowance * h.by_columns * h.second;
        to.gamma_slack[3] = (lacks_quartic + allowance) * h.top * h.fourths.sqrt() / FACTORIALS[3];
        to.phi_slack[2] = 0.5 * FLOAT32_ALLOWANCE * cancelled;
        to.phi_slack[3] = h.second * to.gamma_slack[2];
        to.phi_slack[4] = (lacks_quartic / FACTORIALS[4] + allowance) * h.fourths;
        to.phi_slack[5] = (1.0 + allowance) / FACTORIALS[5] * h.top * h.fourths;
    }

    /// Bounds what the expansion leaves out. The carriers have the `largest` |h|, and their `sums` are Σ w h⁴,
    /// Σ w h⁶, and Σ w h² and Σ w |h| with each sample's leverage.
    #[inline(always)]
    fn write_bounds(&self, h: &Norms, largest: Lanes, sums: &[Lanes], to: &mut Scalars) {
        let summary = &self.design.summary;
        let (fourth, sixth) = (sums[0] + h.fourths, sums[1] + h.top.squared() * h.fourths);
        let (second, largest) = (2.0 * to.phi[2].abs() + h.second.squared(), largest.max(h.top));
        let by_leverage = (sums[2] + h.squares_by_columns.squared()).sqrt();
        to.weighted_h = [(second / summary.weight).sqrt(), by_leverage.min(largest)];
        let first_row = to.gamma_slack[1]
            .zip(to.weighted_h[0], |plain, size| summary.intercept_row(plain, size, 0.0));
        to.weight_slope = [to.weighted_h[0].min(first_row), (sums[3] + h.by_columns).min(largest)];
        (to.phi_degree, to.gamma_degree) = ([5; LANES], [[3; LANES]; 2]);
        to.gamma_tail = [fourth / summary.weight.sqrt(), sixth.sqrt() * to.weighted_h[1]];
        (to.phi_tail, to.largest) = (sixth, largest);
    }
}

/// Bounds on the non-carriers' h, which is a combination of the columns z.
struct Norms {
    /// The greatest |h|.
    top: Lanes,
    /// The square root of Σ w h².
    second: Lanes,
    /// Σ w h⁴.
    fourths: Lanes,
    /// The norm of Σ w |h| z z'.
    by_columns: Lanes,
    /// The square root of the norm of Σ w h² z z', without the first column.
    squares_by_columns: Lanes,
}

impl Norms {
    #[inline(always)]
    fn of(rows: &DesignRows, coefficients: &[Lanes]) -> Self {
        let (summary, rest) = (&rows.summary, &coefficients[1..]);
        let (first, rest) = (coefficients[0].abs(), dot(rest, rest).sqrt());
        let (constant, root) = (first * rows.constant, summary.fourth.sqrt());
        Self {
            top: constant + rest * summary.longest,
            second: (first.squared() + rest.squared()).sqrt(),
            fourths: (first * rows.constant.sqrt() + rest * root.sqrt()).squared().squared(),
            by_columns: constant + rest * summary.longest.min(rows.constant + root),
            squares_by_columns: constant + rest * root,
        }
    }
}
