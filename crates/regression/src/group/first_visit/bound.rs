//! Bounds the error of an estimate from the series, and publishes the rows whose bound is small.
//!
//! The bound needs each site's own columns and its most extreme people. So each site bounds its own
//! part, and sends two capped shares of the tolerance: one for truncation and bias, which adds over
//! the sites, and one for rounding noise, whose square does. `docs/shared-pass.md` has the derivation.

use cofit_core::{Family, Outcome};

use super::series::SeriesFields;
use super::solve::Maximum;
use super::{FirstVisit, SharedFit};
use crate::batch::wants_firth;
use crate::design::NamedCovariate;
use crate::group::GroupError;
use crate::group::columns::named_by_all;
use crate::group::packing::{CappedField, Field, Totals, Upload};
use crate::group::series::{
    CROSS_VARIANCE, FOURTH, LARGEST, SCORE, SECOND, SIXTH, SLOPE_VARIANCE, THIRD, VARIANCE, VECTORS,
};
use crate::linalg::dot;
use crate::null::Norms;
use crate::{NullModel, SiteModel};

/// The largest bound on the error of β or SE that is accepted. Tuned: the promise is 1e-6, rounding
/// the published digits takes 5e-8, and true errors stay below half of the bound.
const MAX_ERROR: f64 = 6e-7;
/// The largest bound on the error of z, the root of the chi-square, as a share of max(2.2, z / 2).
/// Derived: 1e-4 keeps -log10 p within 1e-4 (1 - log10 p), and the rest is left for its rounding.
const MAX_Z_ERROR_SHARE: f64 = 7e-5;
/// The number of standard deviations of rounding noise that the bound covers. Derived: the noise is
/// larger with a probability below 4e-8.
const SIGMAS: f64 = 6.0;
/// The allowance for the relative error of a power of h in float32. Derived for h²: it has the
/// rounding of h twice, and its own.
const F32_POWER_ERROR: f64 = 2e-7;
/// The largest relative error of a dosage in float32. Derived: the value of one code is rounded, and
/// so is its product with the code.
const F32_DOSAGE_ERROR: f64 = 1.2e-7;
/// The allowance for the error of a combination of the covariates in float32, as a share of the sum
/// of its terms' sizes. It has the rounding of each covariate, and of one partial sum for each.
const F32_TERM_ERROR: f64 = 1.2e-7;
/// The sites' rounding adds at most 1 divided by these to the two totals. Tuned for the fewest bytes.
const RESOLUTIONS: [u64; 2] = [16, 256];

/// Returns the error in β or SE that an estimate may have, on the design's scale.
pub(super) fn tolerance(null: &NullModel, se: f64) -> f64 {
    (MAX_ERROR / null.trait_unit()).min(2.2 * MAX_Z_ERROR_SHARE * se)
}

/// Bounds on the errors of the first six derivatives of the profile log-likelihood at the null fit.
type DerivativeErrors = [f64; 6];

/// One of a fit's two vectors, with the noise that rounding has left in it.
struct NoisyVector<'a> {
    entries: &'a [f64],
    /// The variances of this site's kernel and of its upload. Only the shared entries have the second.
    variances: [f64; 2],
    /// Bounds on the true length of the whole vector and of its shared entries.
    lengths: [f64; 2],
    /// This site's share of the expected squared length of the noise.
    squared_noise: f64,
    /// An allowance for the 2-norm, at this site, of the noise's combination of the columns.
    slack: f64,
}

impl<'a> NoisyVector<'a> {
    fn new(model: &SiteModel, entries: &'a [f64], kernel: f64, field: Field, sites: f64) -> Self {
        let (own, shared) = entries.split_at(model.own_columns());
        let upload = if shared.is_empty() { 0.0 } else { field.variance() };
        let (in_kernel, in_upload) = (entries.len() as f64 * kernel, shared.len() as f64 * upload);
        let (squares, noise) = (dot(shared, shared), 3.0 * (in_kernel + sites * in_upload).sqrt());
        Self {
            entries,
            variances: [kernel, upload],
            lengths: [(dot(own, own) + squares).sqrt() + noise, squares.sqrt() + noise],
            squared_noise: in_kernel + in_upload,
            slack: 2.0 * (in_kernel + sites * upload * model.norms.shared_trace).sqrt(),
        }
    }

    /// Returns the standard deviation that this site's rounding gives to the product with `other`.
    fn deviation_along(&self, other: &Self) -> f64 {
        let variance = |i: usize| self.variances[i] * other.lengths[i] * other.lengths[i];
        (variance(0) + variance(1)).sqrt()
    }
}

/// Returns this site's weighted length of each direction column but the first, which is constant.
fn direction_lengths(model: &SiteModel, covariates: &[&NamedCovariate]) -> Vec<f64> {
    let length = |covariate: &&NamedCovariate| {
        let mut whitened = model.design().coefficients_of(covariate);
        if model.own_columns() > 0 {
            whitened[0] *= model.ones_products.with_itself.sqrt();
        }
        model.norms.of(&whitened, 0.0).two
    };
    covariates[1..].iter().map(length).collect()
}

/// Returns this site's part of the systematic errors, and of the noise's standard deviations.
/// `terms` is the sum of the weighted lengths of the covariates' terms in h.
fn errors(
    model: &SiteModel,
    fit: &SharedFit,
    fields: &SeriesFields,
    sums: &[f64],
    terms: f64,
    step: f64,
    sites: f64,
) -> [DerivativeErrors; 2] {
    let deviation = |sum: usize, field: Field| (sums[sum + VARIANCE] + field.variance()).sqrt();
    let (cross, slope) = sums[VECTORS..].split_at(model.shape().columns);
    let cross = NoisyVector::new(model, cross, sums[CROSS_VARIANCE], fields.cross, sites);
    let squares = sums[SECOND].max(0.0) + SIGMAS * sums[SECOND + VARIANCE].sqrt();
    let dosage_length = fit.mean * model.ones_products.with_itself.sqrt();
    let (mut error, mut noise) = ([0.0; 6], [0.0; 6]);
    // The mean's rounding is the same for everybody who lacks a dosage, so it does not average out.
    let missing = f64::from(model.null.sample_count().saturating_sub(fit.called));
    let missing_residual = missing.sqrt() * model.null.max_residual_length();
    error[0] = SIGMAS * fit.mean_deviation * missing_residual / sites;
    // Nor does that of h in float32, for people with the same dosage and covariates. It grows with the
    // terms that cancel in h, as a year of birth does with the intercept where the sites differ in it.
    let in_h = F32_DOSAGE_ERROR * (dosage_length + squares.sqrt()) + F32_TERM_ERROR * terms;
    error[1] = cross.squared_noise + F32_POWER_ERROR * squares + 2.0 * in_h * squares.sqrt();
    noise[0] = deviation(SCORE, fit.score_field);
    noise[1] = deviation(SECOND, fields.moments[0]) + 2.0 * cross.deviation_along(&cross);
    if model.null.family == Family::Linear {
        return [error, noise];
    }
    let slope = NoisyVector::new(model, slope, sums[SLOPE_VARIANCE], fields.slope, sites);
    noise[2] = deviation(THIRD, fields.moments[1])
        + 3.0 * (cross.deviation_along(&slope) + slope.deviation_along(&cross));
    noise[3] = deviation(FOURTH, fields.moments[2]) + 6.0 * slope.deviation_along(&slope);

    // The series was taken along h = k + f, where f is the part that the covariates still explain.
    // The covariates' coefficients curve along q. Hölder's inequality bounds each term that was left
    // out, because no derivative of w up to the fourth exceeds w.
    let f = model.norms.of(cross.entries, cross.slack);
    let sixth = sums[SIXTH].max(0.0) + SIGMAS * sums[SIXTH + VARIANCE].sqrt();
    let fourth = (squares * sixth).sqrt();
    let (k2, k4) = (squares.sqrt() + f.two, fourth.sqrt().sqrt() + f.four);
    let k6 = libm::cbrt(sixth.sqrt()) + f.six;
    let q = model.norms.of(slope.entries, slope.slack + 2.0 * k4 * f.four);
    let with_k = |u: &Norms, v: &Norms| {
        (k2 * u.four * v.four).min(k6 * (u.two * v.three).min(u.three * v.two))
    };
    let (k6_squared, k6_cubed) = (k6 * k6, k6 * k6 * k6);
    error[2] = 3.0 * with_k(&f, &f)
        + 3.0 * (cross.squared_noise * slope.squared_noise).sqrt()
        + 2.0 * F32_POWER_ERROR * (squares * fourth).sqrt()
        + 3.0 * in_h * fourth.sqrt();
    error[3] = 4.0 * k6_cubed * f.two
        + 12.0 * (with_k(&q, &f) + (k4 * f.four).powi(2))
        + 3.0 * slope.squared_noise
        + 3.0 * F32_POWER_ERROR * fourth
        + 4.0 * in_h * sixth.sqrt();
    error[4] = k6_cubed * (k4 * k4 + 10.0 * q.two) + 15.0 * with_k(&q, &q);
    // The sixth derivative is bounded at the null fit, doubled, and multiplied by the most that a
    // weight can grow on the way to the estimate. That is an allowance, and not a proof.
    let growth = libm::exp(step * (sums[LARGEST] + f.largest + 0.5 * step * q.largest));
    let (k, q) = (k6_squared, q.three);
    error[5] = 2.0 * growth * (k * k * (11.0 * k + 75.0 * q) + q * q * (135.0 * k + 15.0 * q));
    [error, noise]
}

/// Returns the share of the tolerance that such errors in the derivatives take.
fn share_of_tolerance(null: &NullModel, fit: &SharedFit, at: &Maximum, errors: &[f64; 6]) -> f64 {
    let step = at.beta.abs();
    let taylor = |terms: &[f64]| {
        terms.iter().enumerate().rfold(0.0, |sum, (j, term)| term + sum * (step / (j + 1) as f64))
    };
    let in_beta = taylor(errors) / at.information;
    let [_, third, fourth] = fit.solution.map_or([0.0; 3], |solution| solution.moments);
    let in_information = taylor(&errors[1..]) + (third + at.beta * fourth).abs() * in_beta;
    let mut relative_in_se = 0.5 * in_information / at.information;
    if null.family == Family::Linear {
        // The residual sum of squares is 1 - β score.
        relative_in_se += fit.score.abs() * in_beta / (1.0 - at.beta * fit.score);
    }
    let z = at.chisq.sqrt();
    let in_z = in_beta / at.se + z * relative_in_se;
    let in_estimate = in_beta.max(relative_in_se * at.se) * null.trait_unit() / MAX_ERROR;
    let share = in_estimate.max(in_z / (MAX_Z_ERROR_SHARE * (0.5 * z).max(2.2)));
    // A maximum ignores NaN.
    if in_z >= 0.0 { share } else { f64::INFINITY }
}

/// Returns the fit's fields and its maximum, if its bound is to be pooled.
fn candidate(fit: &SharedFit) -> Option<(&SeriesFields, Maximum)> {
    fit.fields.as_ref().filter(|fields| fields.is_hopeful).zip(fit.solution?.maximum)
}

impl FirstVisit<'_> {
    pub(super) fn write_bounds(&self, upload: &mut Upload) -> Result<(), GroupError> {
        let capped = RESOLUTIONS.map(|resolution| CappedField::new(resolution, self.site_count));
        let covariates = named_by_all(&self.subgroup.designs());
        let members = self.subgroup.members.iter();
        let lengths = Vec::from_iter(members.map(|one| direction_lengths(one.model, &covariates)));
        for fit in &self.fits {
            let Some((fields, at)) = candidate(fit) else { continue };
            let (model, sites) = (self.model(fit), self.site_count as f64);
            let coefficients = &self.coefficients[fit.at * covariates.len() + 1..];
            let terms = coefficients.iter().zip(&lengths[fit.member]).map(|(c, l)| c.abs() * l);
            let errors =
                errors(model, fit, fields, self.sums_of(fit), terms.sum(), at.beta.abs(), sites);
            let [error, noise] =
                errors.map(|each| share_of_tolerance(&model.null, fit, &at, &each));
            upload.push_capped(capped[0], error);
            upload.push_capped(capped[1], (SIGMAS * noise).powi(2));
        }
        Ok(())
    }

    pub(super) fn read_bounds(&mut self, totals: &mut Totals) {
        let capped = RESOLUTIONS.map(|resolution| CappedField::new(resolution, self.site_count));
        self.finish_where(|model, fit| {
            let (_, at) = candidate(fit)?;
            let [error, squared_noise] = capped.map(|field| totals.take_capped(field));
            let estimate =
                (error + squared_noise.sqrt() < 1.0).then(|| at.estimate(&model.null))?;
            let is_final = !wants_firth(model.null.firth, &estimate);
            is_final.then(|| Outcome::Fitted(fit.calls(), estimate))
        });
    }
}
