//! Lists the sums that a logistic scan's first read computes, and the precision of each.
//!
//! Each is Σ plane × weight × multiplier over the samples. `journal/recipes.md` and
//! `journal/leaner-first-read.md` say how the precisions were chosen.

use std::ops::{Mul, Sub};

use cofit_regression::Design;

use super::planes::Plane::{self, Codes, Rounded, Squares};
use super::planes::{EXCESS_PLANE, RANGED_PLANE, SAMPLED_PLANES, WORDS_PLANE};
use super::sketch::SKETCH_COLUMNS;

// These name the entries of [`ROUNDED_PLANES`](super::planes::ROUNDED_PLANES).
const H_WORDS: Plane = Rounded(WORDS_PLANE);
const H_BYTES: Plane = Rounded(RANGED_PLANE);
const EXCESS_BYTES: Plane = Rounded(EXCESS_PLANE);
const H2_BYTES: Plane = Rounded(3);
const H3_WORDS: Plane = Rounded(4);
const H3_BYTES: Plane = Rounded(5);
const H4_WORDS: Plane = Rounded(6);
const H5_BYTES: Plane = Rounded(7);
const H6_BYTES: Plane = Rounded(8);
const H3_SAMPLED: Plane = Rounded(SAMPLED_PLANES[0]);
const H5_SAMPLED: Plane = Rounded(SAMPLED_PLANES[1]);

/// One sum of the first read. Below, cⱼ is derivative j of the mean in the linear predictor, so that c₁
/// is the weight w.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sum {
    /// Σ r g, where r is cut into [`SCORE_DIGITS`] digits.
    Score,
    /// Σ cⱼ₋₁ hʲ, for j from 2.
    Phi(usize),
    /// Σ cⱼ hʲ z₀.
    Intercept(usize),
    /// Σ cⱼ hʲ z, for each column but the first.
    Covariates(usize),
    /// Σ c₂ h z z', for each pair of columns but the first. A pair of different ones counts √2 times, so the length of
    /// these sums is the matrix's Frobenius norm.
    Pairs,
    /// A few secret combinations of those sums, which bound the same norm: see [`super::sketch`].
    SketchedPairs,
    /// Σ w h⁶.
    SixthMoment,
    /// A bound on that, from each block's greatest w and its Σ h⁶. It has no column.
    SixthMomentBound,
    /// Σ w h² leverage.
    WeightedSquares,
    /// Σ w max(h² - 1, 0) leverage.
    ExcessSquares,
}

impl Sum {
    /// Returns the number of its columns, for a basis with so many.
    pub(super) fn entries(self, basis_columns: usize) -> usize {
        match self {
            Self::Covariates(_) => basis_columns - 1,
            Self::Pairs => basis_columns * (basis_columns - 1) / 2,
            Self::SketchedPairs => SKETCH_COLUMNS,
            Self::Score => SCORE_DIGITS,
            Self::SixthMomentBound => 0,
            _ => 1,
        }
    }
}

/// How one sum is computed. Its columns have the precision of its plane.
#[derive(Clone, Copy)]
pub(super) struct Term {
    pub sum: Sum,
    pub plane: Plane,
}

const fn term(sum: Sum, plane: Plane) -> Term {
    Term { sum, plane }
}

/// The digits of words in a residual. Derived: they leave a deviation of about 2e-10 SE in β. Two would leave
/// 3e-7 SE, and later reads keep the score even where SE is large.
pub(super) const SCORE_DIGITS: usize = 3;
/// The most terms in a recipe.
pub(super) const TERMS: usize = 16;
/// Up to this SE, for dosages with a variance of 1, few rows' β is large enough to need fine sums. Tuned for
/// speed, as are the next limits; they decide only how many rows are read again.
const MAX_COARSE_UNIT_SE: f64 = 0.0065;
/// The same for the first power of h, if the slopes on the components are shared.
const MAX_SHARED_UNIT_SE: f64 = 0.0045;
/// Bytes add as much error at a small site as at a large one, which has more of the tolerance. A site is large if
/// that SE is at most this for each of its samples.
const MAX_UNIT_SE_PER_SAMPLE: f64 = 1.5e-7;
/// [`Sum::Pairs`] cost a fifth of a second read, and spare more only from this SE on, at a site with up to so many samples
/// and columns. `journal/weight-slope.md` has the measurements.
const MIN_PAIRS_UNIT_SE: f64 = 0.014;
const MAX_PAIRS_SAMPLES: usize = 8000;
const MAX_PAIRS_COLUMNS: usize = 14;
/// [`Sum::SketchedPairs`] overstate that norm about eight times, and the norm falls with the root of the samples. So they
/// pay only from this many analysed samples on. `journal/fewer-later-reads.md` has the measurements.
const MIN_SKETCH_SAMPLES: usize = 12_000;
const MIN_SKETCH_UNIT_SE: f64 = 0.012;

/// Returns the sums of a logistic scan at this site. They depend on no other scan.
pub(super) fn recipe(design: &Design) -> impl Iterator<Item = Term> {
    let se = design.pooled.unit_se;
    let is_large = se <= MAX_UNIT_SE_PER_SAMPLE * design.outcome.len() as f64;
    // With shared components, Γ's errors are multiplied by the gap between the site's slopes and the pooled
    // ones, and its last coefficient is not even sent.
    let has_own_slopes =
        design.site_intercepts && design.ancestry.columns.len() <= design.site_covariate_count;
    let is_coarse = se <= MAX_COARSE_UNIT_SE;
    let is_coarsest = is_coarse && is_large && (has_own_slopes || se <= MAX_SHARED_UNIT_SE);
    let first_plane = if is_coarsest { H_BYTES } else { H_WORDS };
    let either = |coarse: Plane, fine: Plane| if is_coarse { coarse } else { fine };
    let all: [Term; TERMS] = [
        term(Sum::Score, Codes),
        term(Sum::Phi(2), Squares),
        term(Sum::Intercept(1), first_plane),
        term(Sum::Covariates(1), first_plane),
        term(Sum::Pairs, H_BYTES),
        term(Sum::SketchedPairs, H_BYTES),
        term(Sum::Intercept(2), H2_BYTES),
        term(Sum::Covariates(2), H2_BYTES),
        term(Sum::WeightedSquares, H2_BYTES),
        term(Sum::ExcessSquares, EXCESS_BYTES),
        term(Sum::Phi(3), H3_WORDS),
        term(Sum::Intercept(3), either(H3_SAMPLED, H3_BYTES)),
        match se <= MAX_COARSE_UNIT_SE || is_large && !has_own_slopes {
            true => term(Sum::Covariates(3), H3_SAMPLED),
            false => term(Sum::Covariates(3), H3_BYTES),
        },
        term(Sum::Phi(4), H4_WORDS),
        term(Sum::Phi(5), either(H5_SAMPLED, H5_BYTES)),
        term(if is_coarse { Sum::SixthMomentBound } else { Sum::SixthMoment }, H6_BYTES),
    ];
    let has_pairs = se >= MIN_PAIRS_UNIT_SE
        && design.analysed.len() <= MAX_PAIRS_SAMPLES
        && (2..=MAX_PAIRS_COLUMNS).contains(&design.basis_columns);
    let has_sketch = se >= MIN_SKETCH_UNIT_SE
        && design.outcome.len() >= MIN_SKETCH_SAMPLES
        && design.basis_columns >= 2;
    all.into_iter().filter(move |term| match term.sum {
        Sum::ExcessSquares => !is_coarse,
        Sum::Pairs => has_pairs,
        Sum::SketchedPairs => has_sketch,
        _ => true,
    })
}

/// Returns c₁ to c₄ for samples with the weight `w`, whose two probabilities differ by `q_less_p`.
/// `constant` gives a number of their type.
#[inline(always)]
pub(super) fn mean_derivatives<T>(w: T, q_less_p: T, constant: impl Fn(f64) -> T) -> [T; 4]
where
    T: Copy + Mul<Output = T> + Sub<Output = T>,
{
    let (one, slope) = (constant(1.0), w * q_less_p);
    [w, slope, w * (one - constant(6.0) * w), slope * (one - constant(12.0) * w)]
}
