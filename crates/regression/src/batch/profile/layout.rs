//! Chooses the width of each number in a profile round.
//!
//! The numbers have no range that is known beforehand. So the sites first count how many of them exceed
//! a fixed limit, and upload only if none does. They send nothing about their numbers' sizes: a size
//! would need a cap, and a site that sent the cap would leave a sum over the other sites alone.
//!
//! The choices here only affect speed, because the error bound accounts for every rounding.

use std::array::from_fn;

use super::packing::Field;
use super::pooled::ExpansionPoint;
use super::site_sums::{REMAINDER_BOUND, SCALARS};
use crate::SiteModel;

/// The bound on each number of one site. If any site has a larger one, no site uploads the variant's
/// numbers, and it falls back to Newton-Raphson. Tuned.
const MAX_SCALED_SUM: f64 = 32.0;
/// The error in β or SE that the rounding of one vector or scalar is meant to cause at most. Tuned.
const TARGET_ERROR: f64 = 6e-8;
/// The longest step that can end a fit whose point was guessed, and the longest that usually follows
/// a point that was solved for. Tuned.
const LONGEST_FINAL_STEPS: [f64; 2] = [0.03, 0.002];
/// The longest covariate score, cross information and slope with which a fit usually ends. The sites'
/// parts are longer, but cancel. Tuned.
const LONGEST_FINAL_VECTORS: [f64; 3] = [1e-4, 3e-3, 1.0];
/// The factor by which the covariates' step multiplies SE in the truncation error of SE. The rounding
/// lengthens that step, so it must be small for this reason too. Tuned.
const TRUNCATION_PER_STEP: f64 = 0.15;
/// The number of standard deviations, by Hoeffding's lemma, that a rounding error is taken to stay in.
const DEVIATIONS: f64 = 6.0;

/// What the sites know about a fit before its round.
#[derive(Clone, Copy)]
pub(super) struct Forecast {
    pub expansion_point: ExpansionPoint,
    /// The information at the null fit.
    pub scale: f64,
    pub beta: f64,
    pub se: f64,
    /// Whether the point was solved for from pooled derivatives, and not guessed.
    pub is_solved: bool,
}

/// Chooses the fields of one round.
pub(super) struct Planner<'a> {
    model: &'a SiteModel,
    site_count: usize,
    /// The factor by which this round's units are smaller than the first round's. It grows quickly,
    /// because few fits are left and rounding should not keep them for another round.
    refinement: f64,
    /// The bounds on the rounding error of a total, and on the length of a vector's, in units.
    scalar_noise: f64,
    vector_noise: f64,
}

/// The fields of one variant. A number that is not sent has none.
pub(super) struct Layout {
    pub scalars: [Option<Field>; SCALARS],
    pub vectors: [Option<Field>; 3],
}

impl<'a> Planner<'a> {
    /// Prepares the round with this index, which is 0 for the first.
    pub(super) fn new(model: &'a SiteModel, site_count: usize, round: usize) -> Self {
        let deviation = 0.5 * (site_count as f64).sqrt();
        let length = (model.null.lengths.len() as f64).sqrt();
        Self {
            model,
            site_count,
            refinement: libm::exp2((round * round) as f64),
            scalar_noise: (deviation * DEVIATIONS).min(site_count as f64),
            vector_noise: (deviation * (length + DEVIATIONS - 1.0)).min(site_count as f64 * length),
        }
    }

    /// Returns the usual magnitude of each scalar's total.
    fn magnitudes(&self, forecast: Forecast) -> [f64; SCALARS] {
        let effect = forecast.beta.abs() + forecast.se;
        let spread = 2.0 * (forecast.scale / self.model.null.leverage.weight).sqrt();
        let [gain, change, slope] = [effect * effect, effect * spread, spread * spread];
        [gain, effect, 1.0, 1.0, 1.0, 1.0, 2.0, spread, change, 1e-5, 1e-3, slope]
    }

    /// Returns the fields of a variant whose numbers are in range at every site.
    pub(super) fn layout(&self, forecast: Forecast) -> Layout {
        let range = MAX_SCALED_SUM * self.site_count as f64;
        let field = |error: f64, noise: f64| {
            let unit = error / (noise * self.refinement);
            (error > 0.0).then(|| Field::real(range, unit, self.site_count))
        };
        let (in_scalars, in_vectors) = self.errors(forecast, &self.magnitudes(forecast));
        let is_sent = |which: usize| self.sent_vectors(forecast).contains(&which);
        Layout {
            scalars: from_fn(|i| field(in_scalars[i], self.scalar_error(i))),
            vectors: from_fn(|i| field(in_vectors[i], self.vector_noise).filter(|_| is_sent(i))),
        }
    }

    /// Returns the rounding error that each scalar and each vector may have. It is zero for a scalar
    /// that is known to be zero.
    fn errors(
        &self,
        Forecast { expansion_point, scale, beta, se, is_solved }: Forecast,
        magnitudes: &[f64; SCALARS],
    ) -> ([f64; SCALARS], [f64; 3]) {
        let is_at_null = expansion_point == ExpansionPoint::Null;
        let t = if is_at_null {
            1.2 * beta.abs() + 0.1 * se
        } else {
            LONGEST_FINAL_STEPS[usize::from(is_solved)]
        };
        // The last factor is the information that is expected, in the units of the totals.
        let target = TARGET_ERROR / (scale * se * se);
        // The n-th derivative of the information changes β by tⁿ⁺¹/(n+1)!, and SE by SE tⁿ/n!/2.
        let powers = [1.0, t, t * t / 2.0, t * t * t / 6.0, t * t * t * t / 24.0];
        let derivative = |n: usize| 0.25 * target / (powers[n + 1] + 0.5 * se * powers[n]);
        let at_point = f64::from(!is_at_null);
        let own = f64::from(self.model.null.site_intercepts);
        let scalars = [
            at_point * se * (1e-5 * beta.abs() + 1e-8 * se),
            0.25 * target,
            derivative(0),
            derivative(1),
            derivative(2),
            (1.0 - at_point) * derivative(3),
            magnitudes[REMAINDER_BOUND] / 64.0,
            at_point * magnitudes[REMAINDER_BOUND + 1] / 64.0,
            at_point * magnitudes[REMAINDER_BOUND + 2] / 64.0,
            at_point * own * 1e-10,
            at_point * own * 1e-7,
            own * magnitudes[SCALARS - 1] / 64.0,
        ];
        let [g, b, s] = LONGEST_FINAL_VECTORS;
        // At the null fit, the columns that were left out give a cross information of up to this.
        let (g, b) = if is_at_null { (0.0, 0.005) } else { (g, b) };
        let (step, cross) = (g + t * b + powers[2] * s, b + t * s);
        let (by_step, by_cross) = (cross + 0.5 * se * s, step + se * cross);
        let by_slope = t * by_cross + powers[2] * by_step + 0.5 * se * step;
        let by_score = by_step.max(TRUNCATION_PER_STEP * se);
        (scalars, [by_score, by_cross + t * by_step, by_slope].map(|effect| target / effect))
    }

    fn sent_vectors(&self, forecast: Forecast) -> std::ops::Range<usize> {
        match (self.model.null.lengths.len(), forecast.expansion_point) {
            (0, _) => 0..0,
            (_, ExpansionPoint::Null) => 2..3,
            (_, ExpansionPoint::Current) => 0..3,
        }
    }

    /// Returns a bound on the rounding error in the total of the scalar at `index`, in units. For the
    /// upper bounds it is the worst case.
    pub(super) fn scalar_error(&self, index: usize) -> f64 {
        if index < REMAINDER_BOUND { self.scalar_noise } else { self.site_count as f64 }
    }

    /// Returns a bound on the length of the rounding error in a vector's total, in units.
    pub(super) fn vector_error(&self) -> f64 {
        self.vector_noise
    }
}

impl Layout {
    /// Returns the field of each of a site's numbers, if its vectors have this length.
    pub(super) fn fields(&self, length: usize) -> impl Iterator<Item = Option<Field>> {
        let entries =
            self.vectors.into_iter().flat_map(move |one| std::iter::repeat_n(one, length));
        self.scalars.into_iter().chain(entries)
    }
}

/// Returns whether all of one site's numbers for a variant are within the limit. NaN is not.
pub(super) fn is_in_range(numbers: &[f64]) -> bool {
    numbers.iter().all(|number| number.abs() < MAX_SCALED_SUM)
}
