//! Chooses the units of a Newton-Raphson round's numbers, and forecasts their totals.
//!
//! Newton's method squares its error in each step, so a round needs its information only as precisely
//! as it is near the maximum, and its score twice as precisely. All of this follows from the fit's
//! earlier totals. A poor choice costs bytes or a round and never accuracy, because
//! [`NewtonSystem::rounding`] is computed afterwards from the units that were used.

use super::limits::ML_TOLERANCE;
use super::log_f::LogFPenalty;
use super::system::{self, LOCAL_DECREMENT, LOCAL_LOG_INFORMATION, NewtonSystem};
use crate::NullModel;
use crate::fixed_point::{FixedPointLayout, Guess, power_of_two_below};
use crate::linalg::PackedTriangle;

/// The rounding error of a round, as a share of the square of the step before it. Tuned for bandwidth.
const ERROR_PER_SQUARED_STEP: f64 = 2e-3;
/// The most rounding error that is planned for, in standard errors. Tuned for bandwidth.
const MAX_PLANNED_ERROR: f64 = 1e-4;
/// A covariate's unit in the information may be coarser by up to this factor, if it is nearly uncorrelated
/// with the genotype. Tuned for bandwidth.
const MAX_COARSENING: f64 = 16.0;
/// The most that an adaptive round's rounding may change the loss. Derived: it is a quarter of what a step may lose.
const MAX_LOSS_ERROR: f64 = 2.5e-10;
/// The sums move by about this many standard errors where a site leaves its non-carriers' series. Tuned.
const MIN_SCORE_SPREAD: f64 = 1e-7;
/// The same, and the relative change of the information, where all sites stop using that series freely. Tuned.
const SERIES_JUMPS: [f64; 2] = [1e-4, 3e-5];
/// Firth's rounds alternate between two systems, so their forecasts allow for a step this long.
const FIRTH_STEP_SE: f64 = 1e3;
/// The first kind of these fields. The series has the lower ones, and those from 70.
const FIRST_KIND: u8 = 50;

/// How many bits a round's numbers get. A round that had too few is repeated at the next level.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Precision {
    /// As many as the distance from the maximum calls for.
    Adaptive,
    /// All that one word holds.
    OneWord,
    /// All that two words hold.
    TwoWords,
}

/// What a fit expects of its next round. It is the same at every site.
#[derive(Clone)]
pub(super) struct Outlook {
    loss: f64,
    information: PackedTriangle,
    /// The standard error of each shared coefficient, with the genotype's last.
    deviations: Vec<f64>,
    /// The size of each coefficient's correlation with the genotype's.
    correlations: Vec<f64>,
    /// The length of the last step, in standard errors.
    step: f64,
    /// The usual size of the last round's rounding error in each diagonal entry of the information.
    diagonal_noise: Vec<f64>,
    /// About how far that round's rounding has moved each coefficient, in standard errors.
    step_noise: f64,
    /// Whether the sites stop using their non-carriers' series freely, which moves the sums by itself.
    pub leaves_series: bool,
    /// Whether the numbers above are guesses, and not the last round's.
    is_first: bool,
}

impl Outlook {
    /// Returns the outlook of a fit that starts where the genotype's information is about this. The
    /// shared columns are orthonormal at the null fit.
    pub(super) fn at_start(null: &NullModel, information: f64) -> Self {
        let diagonal = |j: usize| if j < null.lengths.len() { 1.0 } else { information };
        let size = null.lengths.len() + 1;
        Self {
            loss: null.loss,
            information: PackedTriangle::from_fn(size, |i, j| diagonal(j) * f64::from(i == j)),
            deviations: (0..size).map(|j| 1.0 / diagonal(j).sqrt()).collect(),
            correlations: vec![1.0; size],
            step: 1.0,
            diagonal_noise: vec![0.0; size],
            step_noise: 0.0,
            leaves_series: false,
            is_first: true,
        }
    }

    /// Returns the outlook after a round that gave this system.
    pub(super) fn after(system: &NewtonSystem) -> Self {
        let with_genotype = system.inverse_factor.row(system.score.len() - 1);
        Self {
            correlations: with_genotype
                .iter()
                .zip(&system.deviations)
                .map(|(v, sd)| v.abs() / sd)
                .collect(),
            loss: system.loss,
            information: system.information.clone(),
            deviations: system.deviations.clone(),
            step: system.decrement(),
            diagonal_noise: system.diagonal_noise.clone(),
            step_noise: system.rounding_in_estimate / (3 * system.score.len()) as f64,
            leaves_series: false,
            is_first: false,
        }
    }

    /// Gives `layout` its forecasts, and at [`Precision::Adaptive`] its coarser units. `penalty` is
    /// what the sites will add to the totals, or `None` in Firth's fit.
    pub(super) fn narrow(
        &self,
        layout: FixedPointLayout,
        (null, site_count): (&NullModel, usize),
        precision: Precision,
        penalty: Option<LogFPenalty>,
    ) -> FixedPointLayout {
        let (size, is_firth) = (self.deviations.len(), penalty.is_none());
        let penalty = penalty.unwrap_or_default();
        let (last, se) = (size - 1, self.deviations[size - 1]);
        let step = if is_firth { FIRTH_STEP_SE } else { self.step };
        let next_step = step.min(step * step);
        let finest = 0.1 * ML_TOLERANCE / se.max(1.0);
        let planned = (ERROR_PER_SQUARED_STEP * next_step * se.min(1.0)).min(MAX_PLANNED_ERROR);
        let [in_score, in_information] = match precision {
            Precision::Adaptive if is_firth => [0.0, planned],
            Precision::Adaptive => [planned * next_step.min(1.0), planned].map(|e| e.max(finest)),
            _ => [0.0; 2],
        };
        // `NewtonSystem::rounding` adds up half a unit for each site and number.
        let half_units = 0.5 * (site_count * size) as f64;
        let [in_score, in_information] =
            [in_score / half_units, in_information / (half_units * size as f64)];
        let scales = Vec::from_iter(self.deviations.iter().map(|sd| power_of_two_below(1.0 / sd)));
        let most = (MAX_PLANNED_ERROR / planned.max(finest)).sqrt().min(MAX_COARSENING);
        let coarser =
            |(scale, r): (&f64, &f64)| scale * power_of_two_below((0.5 / r).min(most).max(1.0));
        let in_matrix = Vec::from_iter(scales.iter().zip(&self.correlations).map(coarser));
        // These factors are tuned so that a field usually holds its total before any spread is learnt.
        let [in_covariates, in_products, in_scores] = match (is_firth, self.is_first) {
            (true, _) => [1.0; 3],
            (false, true) => [0.003, 0.3, 0.01],
            (false, false) => [0.1, 0.2, 0.5],
        };
        let lengths = Vec::from_iter((0..size).map(|j| self.information[(j, j)].sqrt()));

        let guess = |kind: u8, centre: f64, spread: f64, unit: f64| Guess {
            centre,
            spread,
            unit,
            kind: FIRST_KIND + 10 * u8::from(self.is_first) + kind,
        };
        let [least_in_score, least_change] =
            if self.leaves_series { SERIES_JUMPS } else { [MIN_SCORE_SPREAD, 0.0] };
        let score_spread = (in_scores * next_step).max(least_in_score) + self.step_noise;
        let in_loss = if in_score > 0.0 { 2.0 * MAX_LOSS_ERROR / site_count as f64 } else { 0.0 };
        let mut head = [guess(0, self.loss - penalty.loss, step * step + 1e-7, in_loss); 3];
        // Only Firth's penalty uses the determinant.
        head[LOCAL_LOG_INFORMATION] =
            if is_firth { guess(1, 0.0, step, 0.0) } else { guess(1, 0.0, 0.0, 1e9) };
        head[LOCAL_DECREMENT] = guess(2, 0.0, score_spread, 0.0);
        let score = (0..size).map(|j| {
            let unit = in_score * scales[j];
            match j == last {
                true => guess(3, -penalty.score, next_step.max(score_spread) * lengths[j], unit),
                false => guess(4, 0.0, score_spread * lengths[j], unit),
            }
        });
        let per_covariate = step / null.weight().sqrt();
        let information = (0..size).flat_map(|i| (0..=i).map(move |j| (i, j))).map(|(i, j)| {
            let (kind, known, change) = match (i == last, j == last) {
                (false, _) => (5, 0.0, in_covariates * per_covariate),
                (true, false) => (6, 0.0, in_products * per_covariate),
                (true, true) => (7, penalty.information, step * se),
            };
            let spread = change.min(1.0).max(least_change) * lengths[i] * lengths[j]
                + (self.diagonal_noise[i] * self.diagonal_noise[j]).sqrt();
            let centre = self.information[(i, j)] - known;
            guess(kind, centre, spread, in_information * in_matrix[i] * in_matrix[j])
        });
        let head = head.into_iter().take(system::score_start(null));
        layout.with_guesses(head.chain(score).chain(information), site_count)
    }
}
