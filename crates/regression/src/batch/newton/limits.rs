//! The tolerances and limits of Newton-Raphson fits.
//!
//! The tuned values are checked by the `pooled` tests of `cofit-kernels` and by
//! `bench/accuracy.py`. `journal/firth.md` and `journal/numerics-review.md` have the measurements
//! behind them.

/// The maximum-likelihood estimate is published if |β| and SE are at most this, and otherwise a
/// penalised one. The value is part of the model's definition.
pub(crate) const MAX_ML_BETA_OR_SE: f64 = 5.0;
/// Beyond that limit, a maximum-likelihood step moves β outwards by at most this. Derived: it exceeds
/// the largest step that the series' error can explain.
pub(super) const MAX_STEP_BEYOND_LIMIT: f64 = 0.025;
/// The most that the logarithm of SE changes for each unit of β on the way to the maximum. Derived: it is
/// half the residualised genotype, which is within 2 for all but outlying people, with a margin of 3.
pub(super) const MAX_SE_CHANGE_RATE: f64 = 3.0;
/// A maximum-likelihood or log-F fit ends when its remaining step is this small, in units of β. Tuned.
pub(super) const ML_TOLERANCE: f64 = 1e-8;
/// Or it ends when that step would change an SE below 1 by at most this. Tuned.
pub(super) const SMALL_SE_TOLERANCE: f64 = 5e-8;
/// No such fit ends at a larger Newton decrement than this. Derived: the likelihood ratio is then off
/// by its square, which changes the ratio's square root by under 1e-6.
pub(super) const MAX_FINAL_DECREMENT: f64 = 4e-5;
/// Firth's fit ends when its remaining step is this small, in units of β. Tuned.
pub(super) const FIRTH_TOLERANCE: f64 = 2e-9;
/// The tolerance for a rare variant, in units of β. It is looser because the last steps read every
/// sample, and cost more than all earlier ones. Tuned.
pub(super) const BOUNDED_STAGE_TOLERANCE: f64 = 2e-8;
/// The fit of the penalised null model ends at a Newton decrement this small. Derived: only its
/// objective is used, whose error is half the decrement's square.
pub(super) const PENALISED_NULL_DECREMENT: f64 = 2e-5;
/// The approximate stage ends at a Newton decrement this small, in standard errors. Tuned for
/// speed.
pub(super) const APPROXIMATE_STAGE_DECREMENT: f64 = 5e-4;
/// Coarse units are used while their rounding error is below this, and in Firth's fit while the Newton
/// decrement is above it, both in standard errors. Tuned for bandwidth.
pub(super) const MAX_COARSE_ROUNDING: f64 = 1e-2;
/// The tolerance, in units of β, once rounding keeps Firth's steps from shrinking. Tuned.
pub(super) const STALLED_TOLERANCE: f64 = 1e-7;
/// Firth's fit counts as stalled after this many rounds without a new shortest step. Tuned.
pub(super) const MAX_ROUNDS_WITHOUT_PROGRESS: u32 = 40;
/// The smallest Newton decrement that a fit must reach, in standard errors. Shorter steps are lost
/// in the rounding of the sums. Tuned.
pub(super) const MIN_DECREMENT: f64 = 1e-12;
/// The size of the perturbation that moves Firth's steps off saddle points, relative to the step.
/// Tuned.
pub(super) const PERTURBATION_SHARE: f64 = 1e-4;
/// In one of Firth's steps, the covariates may always move by this share of their distance from the
/// null fit, or of one standard error if that is more. Tuned.
pub(super) const MIN_COVARIATE_STEP_SHARE: f64 = 0.05;
/// The genotype is residualised again once its SE has grown by this factor, and exceeds this value.
/// Tuned.
pub(super) const MAX_SE_GROWTH: f64 = 30.0;
/// Before the last steps of the exact path, this factor is enough for that. Tuned.
pub(super) const MAX_FINAL_SE_GROWTH: f64 = 1.5;
/// Firth's fit uses Fisher scoring while its steps are longer than this, in standard errors. Tuned.
pub(super) const MIN_SCORING_STEP_SE: f64 = 0.5;
/// Fisher scoring ends after this many rounds, because it can oscillate around a maximum for ever.
/// Tuned.
pub(super) const MAX_SCORING_ROUNDS: u32 = 400;
/// A maximum-likelihood or log-F climb from a guess starts again from the null fit after this many
/// rounds. Tuned for speed.
pub(super) const MAX_ROUNDS_FROM_GUESS: u32 = 30;
/// One from the null fit has stalled after this many rounds in a row that gained nothing. Derived: its
/// step is then too short for float64, or has long been lost in the rounding of the sums.
pub(super) const MAX_ROUNDS_WITHOUT_GAIN: u32 = 400;
/// A step of such a climb may move the shared covariates this many times as far as the last. Tuned for speed.
pub(super) const TRUST_GROWTH: f64 = 3.0;
/// It may always move the log odds by this root mean square. Tuned, so that no ordinary step is shortened.
pub(super) const MIN_TRUSTED_MOVE: f64 = 10.0;
/// It must gain this share of what its slope promises (Armijo's rule, with the usual constant). It could
/// otherwise swing between two equally likely points for ever.
pub(super) const MIN_GAIN_PER_SLOPE: f64 = 1e-4;
/// Such a climb raises each site covariate's information by this share. Derived: it is twice the share
/// below which elimination takes a column for singular.
pub(super) const OWN_DAMPING_SHARE: f64 = 2e-13;
/// A smaller rise of the objective counts as nothing. Tuned to exceed the rounding of the sums.
pub(super) const MIN_GAIN: f64 = 1e-6;
/// A climb is reported as not converged after this many rounds.
pub(super) const MAX_CLIMB_ROUNDS: u32 = 6000;
/// Firth's climb is not followed from a null fit whose Σ w leverage² is larger than this. A column for a
/// few people of weight W adds 1 / W to that sum, and can start the climb on a ridge. A change of about W in
/// their log odds then chooses its side. Tuned: see `journal/bugs/nearly-separated-site-stalls.md`.
pub(super) const MAX_TRACED_KURTOSIS: f64 = 1e6;
/// The tolerances of successive attempts to follow Firth's climb, relative to its speed. Tuned.
pub(super) const FLOW_TOLERANCES: [f64; 4] = [4e-3, 2.5e-4, 1.5e-5, 1e-6];
/// A climb that has not come near a maximum after this many rounds is reported as not converged.
pub(super) const MAX_FLOW_ROUNDS: u32 = 40_000;
/// The climb's path is first left when the maximum seems this near, in standard errors. Tuned.
pub(super) const FINISH_DISTANCE_SE: f64 = 0.02;
/// From there, the objective may gain this many times as much as expected. Tuned.
pub(super) const MAX_FINISH_GAIN_FACTOR: f64 = 4.0;
/// The path is left for good at this speed, in standard errors, where rounding begins to hide the
/// rate at which it slows. Tuned.
pub(super) const MIN_FLOW_SPEED: f64 = 1e-8;
/// From this SE on, Firth's fit takes the exact path, which measures the curvature that the estimate
/// of its rounding error needs. Tuned.
pub(super) const MAX_UNTRACED_SE: f64 = 100.0;
/// That estimate allows for this error in the terms that cancel, in units of float64's precision. Tuned
/// to twice the most seen: see `journal/bugs/firth-proxy-of-own-columns.md`.
pub(super) const CANCELLED_ROUNDINGS: f64 = 7.0;
/// A measured curvature counts as at least this share of the information. Derived: a flatter
/// objective does not converge within [`MAX_CLIMB_ROUNDS`].
pub(super) const MIN_CURVATURE_SHARE: f64 = 1e-3;
/// The shares of a step of Fisher scoring with which the damped climb begins, as in the reference fit.
pub(super) const FIRST_DAMPED_SHARES: [f64; 3] = [0.01, 0.05, 0.25];
/// It takes this many steps with each of them.
pub(super) const STEPS_PER_FIRST_SHARE: usize = 5;
/// The share of its later steps, in successive attempts to make it settle.
pub(super) const LATER_DAMPED_SHARES: [f64; 3] = [0.7, 0.3, 0.1];
/// An attempt is given up after as many steps as make this many whole ones.
pub(super) const MAX_DAMPED_TIME: f64 = 300.0;
/// It has settled at a step this short, in standard errors. Derived: at any curvature above
/// [`MIN_CURVATURE_SHARE`], its objective is then within 1e-7 of the maximum's.
pub(super) const SETTLED_STEP_SE: f64 = 1e-5;
/// It has reached the known end if it has that objective, and a β this near, in standard errors.
/// Derived: this is [`SETTLED_STEP_SE`] over [`MIN_CURVATURE_SHARE`].
pub(super) const SAME_END_DISTANCE_SE: f64 = 1e-2;
/// It is on its way to another maximum, however slowly, once its objective exceeds the known end's by
/// this much. Derived: that is a hundred times the tolerance of either.
pub(super) const HIGHER_MAXIMUM_GAIN: f64 = 1e-4;
