//! Starts the Newton-Raphson fits of the rows that the pass leaves. A poor start can cost rounds, but
//! never accuracy.

use super::fit::{FitBuffers, GAIN_TERMS, SeriesFit};
use super::scan::Scan;
use crate::SiteModel;
use crate::batch::newton::{ExponentialProfile, NewtonFit};

/// From this mean dosage of the minor allele, the non-carriers give no baseline. Tuned for speed.
const MAX_RARE_MEAN_DOSAGE: f64 = 0.04;

/// Continues from the fit's point.
pub(super) fn from_point(model: &SiteModel, fit: &SeriesFit, buffers: &FitBuffers) -> NewtonFit {
    let mut start = on_own_columns(model, buffers.point(fit).0.iter().copied());
    start.extend(buffers.path(fit).iter().map(|path| path[0]).chain([fit.beta]));
    NewtonFit::new(model, fit.column.clone(), start, fit.profile)
}

/// Starts again, after the series of this `round` has led out of range.
pub(super) fn from_afar(
    model: &SiteModel,
    fit: &SeriesFit,
    buffers: &FitBuffers,
    round: usize,
) -> NewtonFit {
    let (column, profile) = (fit.column.clone(), fit.profile);
    // Where the carriers' weights shrink, even a distant guess changes the expected cases little.
    if !(round == 0 && profile.growth * fit.beta < 0.0) {
        return NewtonFit::new(model, column, vec![0.0; model.shape().columns + 1], profile);
    }
    // The genotype's regression on the design is the opposite of the coefficients' slopes at the null fit.
    let own = (0..model.basis.own).map(|column| {
        let vectors = buffers.expansion(fit).1;
        -vectors.tangent[column] - vectors.gamma[1][column]
    });
    let mut projection = on_own_columns(model, own);
    projection.extend(buffers.path(fit).iter().map(|path| 2.0 * fit.beta * path[2] - path[1]));
    NewtonFit::from_profile(model, column, fit.beta * f64::INFINITY, &projection, profile)
}

/// Takes coefficients of the site's basis, and returns those of the design's own columns. The two are the
/// same, except that the design's intercept is 1.
fn on_own_columns(model: &SiteModel, on_basis: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut own = Vec::from_iter(on_basis.take(model.basis.own));
    own.iter_mut().take(1).for_each(|intercept| *intercept /= model.basis.weight.sqrt());
    own.resize(model.own_columns(), 0.0);
    own
}

/// Returns the guess from which a penalised fit would start, given the aim's polynomial. `shared_intercept`
/// is the slope of the first shared coefficient.
pub(super) fn profile(
    scan: &Scan,
    fit: &SeriesFit,
    buffers: &FitBuffers,
    gain: &[f64; GAIN_TERMS],
    shared_intercept: f64,
) -> ExponentialProfile {
    let (null, information, growth) = (scan.null, -2.0 * gain[2], 3.0 * gain[3] / gain[2]);
    let flat = ExponentialProfile { score: gain[1], information, ..Default::default() };
    if fit.column.minor_mean() >= MAX_RARE_MEAN_DOSAGE || !growth.is_normal() {
        return flat;
    }
    let (mean, variance) = if scan.basis.own > 0 {
        let (expansion, vectors) = buffers.expansion(fit);
        let own = vectors.gamma[1][..scan.basis.own].iter().map(|slope| slope * slope);
        let (weight, slope) = (scan.basis.weight, vectors.tangent[0] + vectors.gamma[1][0]);
        (-slope / weight.sqrt(), (-2.0 * expansion.phi[2] - own.sum::<f64>()) / weight)
    } else {
        let mean =
            if null.site_intercepts { 0.0 } else { -shared_intercept * null.basis.constant() };
        (mean, information / null.weight())
    };
    let from_carriers = null.weight_growth() * variance / growth;
    let baseline = mean - from_carriers.clamp(-MAX_RARE_MEAN_DOSAGE, MAX_RARE_MEAN_DOSAGE);
    ExponentialProfile { growth, baseline, ..flat }
}
