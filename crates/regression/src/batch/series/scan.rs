//! The numbers that all rows of one scan have in common at one site.

use cofit_core::Test;

use super::fit::SeriesFit;
use crate::{BasisSummary, NullModel, SiteModel};

/// The most error in β or SE that a row may have. Publishing rounds by a further 5e-8.
const TOLERANCE: f64 = 9e-7;
/// The same for a quantitative trait, where the margin costs only two bits a number.
const LINEAR_TOLERANCE: f64 = 2.4e-7;
/// An allowance for float64's relative rounding error in a site's sums. It is generous, because the
/// exact projection has a finer rule.
const FLOAT64_ALLOWANCE: f64 = 1e-11;
/// This much of the tolerance is divided equally among the sites, and the rest by their null weights. Tuned
/// for speed: a small site's people have larger leverages, so its errors are nearly a large site's.
const EQUAL_SHARE: f64 = 0.65;
/// The same where each site chooses whether to read again, for a |β| up to the first of [`CHOICE_BETAS`] and from the
/// second on. Tuned for speed: a small site's read is cheap, but a large site needs little of its share after a short step.
const EQUAL_SHARES_BY_CHOICE: [f64; 2] = [EQUAL_SHARE, 0.2];
const CHOICE_BETAS: [f64; 2] = [0.012, 0.035];

/// One scan's constants. All but `basis` and `weight_share` are the same at every site.
pub(super) struct Scan<'a> {
    pub null: &'a NullModel,
    pub basis: &'a BasisSummary,
    pub is_linear: bool,
    /// Whether the p-value comes from the gain in likelihood, and not from β / SE.
    pub uses_gain: bool,
    /// The number of sites.
    pub sites: f64,
    /// The number of columns of this site's basis.
    pub columns: usize,
    /// The number of coefficients that all sites share.
    pub shared: usize,
    /// The residual degrees of freedom.
    pub freedom: f64,
    /// The most error in β or SE that a row may have, on the design's scale.
    pub tolerance: f64,
    /// The relative error to allow for in a sum of squares, which includes that of the shared columns'
    /// whitening.
    pub float64_error: f64,
    /// The length of the rounding error in a quantitative trait's residuals.
    pub residual_error: f64,
    /// This site's share of the null weights.
    weight_share: f64,
}

impl<'a> Scan<'a> {
    pub(super) fn new(model: &'a SiteModel, site_count: usize) -> Self {
        let (null, is_linear) = (&model.null, model.null.family.is_quantitative());
        let condition = null.basis.norm() * null.weight().sqrt();
        let cancelled = null.basis.terms_along(&null.coefficients) + 1.0;
        Self {
            null,
            basis: &model.basis,
            is_linear,
            uses_gain: !is_linear && null.test == Test::LikelihoodRatio,
            sites: site_count as f64,
            columns: model.basis.null_score.len(),
            shared: null.coefficients.len(),
            freedom: null.residual_freedom().into(),
            tolerance: if is_linear { LINEAR_TOLERANCE } else { TOLERANCE } / null.trait_unit(),
            float64_error: FLOAT64_ALLOWANCE + 4.0 * f64::EPSILON * condition,
            residual_error: match is_linear {
                true => 4.0 * f64::EPSILON * cancelled / null.loss.sqrt(),
                false => 0.0,
            },
            weight_share: model.basis.weight / null.weight(),
        }
    }

    /// Returns this site's share of the tolerance of a `fit` whose latest maximum is at `beta`. All sites' shares add up to one.
    #[inline(always)]
    pub(super) fn share(&self, fit: &SeriesFit, beta: f64) -> f64 {
        let ([near, far], [first, last]) = (EQUAL_SHARES_BY_CHOICE, CHOICE_BETAS);
        let equal = match fit.is_at_point || self.is_linear {
            true => EQUAL_SHARE,
            false => near + (far - near) * ((beta.abs() - first) / (last - first)).clamp(0.0, 1.0),
        };
        equal / self.sites + (1.0 - equal) * self.weight_share
    }

    /// Returns the most error in β that a row with this SE may have. If the p-value comes from β / SE,
    /// that limits it too.
    #[inline(always)]
    pub(super) fn beta_tolerance(&self, se: f64, is_wald: bool) -> f64 {
        if is_wald { self.tolerance.min(1.1e-4 * se) } else { self.tolerance }
    }

    /// Returns the same for the error in SE. Derived: with both, LOG10P is within 9e-5 (1 + LOG10P).
    #[inline(always)]
    pub(super) fn se_tolerance(&self, se: f64, is_wald: bool) -> f64 {
        if is_wald { self.tolerance.min(3e-5 * se) } else { self.tolerance }
    }
}
