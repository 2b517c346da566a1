//! Starts the Newton-Raphson fits of the rows that the pass leaves. A poor start can cost rounds, but
//! never accuracy.

use super::fit::{FitBuffers, GAIN_TERMS, SeriesFit};
use super::lanes::{LANES, Lanes};
use super::point::points_of;
use super::replies::BlockExpansions;
use super::scan::Scan;
use crate::SiteModel;
use crate::batch::newton::{ExponentialProfile, NewtonFit};

/// From this mean dosage of the minor allele, the non-carriers give no baseline. Tuned for speed.
const MAX_RARE_MEAN_DOSAGE: f64 = 0.04;

/// Continues from the fit's point.
pub(super) fn from_point(
    (model, scan): (&SiteModel, &Scan),
    fit: &SeriesFit,
    buffers: &FitBuffers,
) -> NewtonFit {
    let point = points_of(scan, &[fit], buffers);
    let mut start = on_own_columns(model, point.row(0).1.iter().copied());
    start.extend(buffers.path(fit).iter().map(|path| path[0]).chain([fit.beta]));
    NewtonFit::new(model, fit.column.clone(), start, fit.profile)
}

/// Starts again, after the series of this `round` has led out of range.
pub(super) fn from_afar(
    (model, scan): (&SiteModel, &Scan),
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
    let mut rows = BlockExpansions::new(scan);
    rows.load(&[fit; LANES], &buffers.replies);
    let own = (0..model.basis.own).map(|column| -own_slope(&rows, column).0[0]);
    let mut projection = on_own_columns(model, own);
    projection.extend(buffers.path(fit).iter().map(|path| 2.0 * fit.beta * path[2] - path[1]));
    NewtonFit::from_profile(model, column, fit.beta * f64::INFINITY, &projection, profile)
}

/// Returns the slope in β of the coefficient of one of the site's own columns, at the expansions' points.
fn own_slope(rows: &BlockExpansions, column: usize) -> Lanes {
    rows.line(column, Lanes::ZERO)[1] + rows.gamma(column)[1]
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
    (rows, lane): (&BlockExpansions, usize),
    gain: &[f64; GAIN_TERMS],
    shared_intercept: f64,
) -> ExponentialProfile {
    let (null, information, growth) = (scan.null, -2.0 * gain[2], 3.0 * gain[3] / gain[2]);
    let flat = ExponentialProfile { score: gain[1], information, ..Default::default() };
    if fit.column.minor_mean() >= MAX_RARE_MEAN_DOSAGE || !growth.is_normal() {
        return flat;
    }
    let (mean, variance) = if scan.basis.own > 0 {
        let own = (0..scan.basis.own).map(|column| rows.gamma(column)[1].squared().0[lane]);
        let (weight, slope) = (scan.basis.weight, own_slope(rows, 0).0[lane]);
        (-slope / weight.sqrt(), (-2.0 * rows.scalars.phi[2].0[lane] - own.sum::<f64>()) / weight)
    } else {
        let mean =
            if null.site_intercepts { 0.0 } else { -shared_intercept * null.basis.constant() };
        (mean, information / null.weight())
    };
    let from_carriers = null.weight_growth() * variance / growth;
    let baseline = mean - from_carriers.clamp(-MAX_RARE_MEAN_DOSAGE, MAX_RARE_MEAN_DOSAGE);
    ExponentialProfile { growth, baseline, ..flat }
}
