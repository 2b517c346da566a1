//! Decides whether the logistic likelihood has a maximum, and proves the answer.
//!
//! Let s be 1 for a case and -1 for a control, and x a person's row of the design. By Stiemke's
//! theorem exactly one of these exists, and each is a certificate that sums can check:
//!
//! - Positive numbers λ with Σ λ s x = 0. Then the likelihood has a maximum.
//! - A direction d with s x·d ≥ 0 for everybody and above 0 for somebody, who is then separated.
//!
//! A sample of [both classes](crate::logistic::BOTH_CLASSES) has s = 0 below. It stands for a case and a
//! control, so any move is against its outcome.
//!
//! This is a linear programme, and the search solves it as an interior-point method would. It takes
//! Newton-Raphson steps on a loss whose tail is logarithmic (Nesterov's ω function), and tests each
//! step for being either certificate. The logistic loss cannot serve, because its weights fall so
//! fast that rounding hides one separating direction before another shows.

use cofit_core::SecureSum;

use super::basis::{Basis, mix_columns};
use super::own_columns::{OwnRegression, largest};
use super::{AnalysedData, add, add_matrices, powers_of_two_above};
use crate::linalg::{PackedTriangle, add_scaled, dot, total};

/// The most steps of a search. Tuned: separation takes about 30, and a maximum about 5.
const MAX_STEPS: usize = 200;
/// The most times that one step is halved.
const MAX_HALVINGS: usize = 60;
/// A direction separates a person if it moves nobody against their outcome by more than this share
/// of that person's move, beyond rounding error. The value is part of the model's definition.
const MAX_ADVERSE_SHARE: f64 = 1e-12;
/// The rounding error of a person's move, as a share of the largest terms that make it up. Tuned.
const ROUNDING_SHARE: f64 = 64.0 * f64::EPSILON;
/// A separated person's move must be this many times the rounding error, unless it is among the
/// largest moves. Otherwise that error could hide the adverse moves that go with an extreme value.
const MIN_MOVE_OVER_ROUNDING: f64 = 1e9;
/// A move is among the largest if it is at least this share of the largest.
const LARGE_MOVE_SHARE: f64 = 1e-3;
/// After a step has separated somebody, this many more may be taken to separate everybody who still
/// moves, and to let people with extreme values come to rest. Each goes twice as far.
const MAX_FURTHER_STEPS: usize = 20;
/// A person whose predictor is larger than this counts as far out. Derived: the controls of a trait
/// with one case in 20,000 are that far.
const MAX_NEAR_PREDICTOR: f64 = 1e4;
/// [`moves_along`] moves the furthest person this far. Tuned: people with extreme values have then
/// come to rest, and everybody else's predictor still has some digits.
const DISTANCE_ALONG_DIRECTION: f64 = 1e13;

/// The result of a search.
pub(super) enum Finding {
    /// Nobody is separated, so the likelihood has a maximum.
    Maximum,
    /// Somebody is separated.
    Separated(Direction),
    /// Rounding error left neither certificate.
    Undecided,
}

/// A separating direction, scaled so that everybody whom it moves by 1/2 or more is separated.
pub(super) struct Direction {
    /// The basis to which `shared` refers.
    pub basis: Basis,
    /// The coefficients of the shared columns.
    pub shared: Vec<f64>,
    /// How far it moves each of this site's analysed samples towards their outcome.
    pub moves: Vec<f64>,
}

/// How much a search does against the rounding that a code for missing values brings.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effort {
    Usual,
    /// Each step computes the shared columns afresh, so that they do not keep the earlier steps'
    /// errors, and measures how far out is far.
    Careful,
}

/// Searches the span of the own columns and those of `basis`. `rate` is the pooled case rate.
pub(super) async fn search(
    data: &AnalysedData<'_>,
    mut basis: Basis,
    rate: f64,
    effort: Effort,
    sum: &mut impl SecureSum,
) -> Finding {
    let signs = signs(data);
    let mut predictor = vec![starting_point(data, rate); signs.len()];
    let mut loss = add(sum, vec![total_loss(&predictor, &signs)]).await[0];
    let (mut columns, mut duals) = (basis.columns(data), slopes(&predictor));
    let (mut found, mut further_steps, mut all_rounding) = (None, 0, 0.0);
    for _ in 0..MAX_STEPS {
        let (residuals, regression) = linearise(data, &predictor, &duals, &signs);
        if !whiten(&mut basis, &mut columns, &regression, sum).await {
            break;
        }
        let shared = add(sum, columns.iter().map(|c| dot(c, &residuals)).collect()).await;
        let mut change = data.combine(&columns, &shared);
        add_scaled(&mut change, 1.0, &regression.newton_step(&residuals).0);
        let moves: Vec<f64> = change.iter().zip(&signs).map(towards_outcome).collect();

        // The normal equations say that Σ λ s x = 0 for λ = |residual| - weight × move. These are
        // the moves of the people whose λ is not safely positive.
        let terms = moves.iter().zip(regression.weights()).zip(&residuals);
        let unsettled =
            terms.filter(|((moved, w), r)| **moved > 0.0 && *moved * *w >= 0.5 * r.abs());
        let nearest = unsettled.map(|((&moved, _), _)| moved).fold(f64::INFINITY, f64::min);
        let rounding = ROUNDING_SHARE * basis.largest_terms(data, &shared, &change);
        let flags = [nearest.is_finite(), !total(&moves).is_finite(), all_rounding > 1.0];
        let sites = add(sum, flags.map(f64::from).into()).await;
        if sites[1] != 0.0 {
            break;
        }
        // Far out, the columns' rounding errors bend a direction, and can make a false maximum.
        let (is_settled, is_too_far) = (sites[0] == 0.0, sites[2] != 0.0);
        if is_too_far && (is_settled || found.is_some()) {
            break;
        }
        if is_settled {
            return Finding::Maximum;
        }

        let far = match effort {
            Effort::Usual => MAX_NEAR_PREDICTOR,
            Effort::Careful => worst_misfit(&predictor, &signs, sum).await.min(MAX_NEAR_PREDICTOR),
        };
        let bounds = MoveBounds::pooled(&moves, &predictor, far, rounding, nearest, sum).await;
        if let Some(threshold) = bounds.separating_move() {
            let scaled = |values: &[f64]| values.iter().map(|value| value / threshold).collect();
            let (shared, moves) = (scaled(&shared), scaled(&moves));
            found = Some(Direction { basis: basis.clone(), shared, moves });
            if bounds.exact_threshold() <= bounds.nearest {
                break;
            }
        }
        further_steps += usize::from(found.is_some());
        if further_steps > MAX_FURTHER_STEPS {
            break;
        }
        duals = next_duals(&predictor, &change, regression.weights());
        let Some(length) = descend(&mut predictor, &mut loss, &change, &signs, sum).await else {
            break;
        };
        all_rounding += length * rounding;
        if effort == Effort::Careful {
            columns = basis.columns(data);
        }
    }
    found.map_or(Finding::Undecided, Finding::Separated)
}

/// Returns a pooled bound, of at least 1, on how far the predictor puts anybody on the wrong side.
///
/// Somebody who is n times that far on the right side may be moved back by n times the tolerance. Adding
/// a little of the predictor would undo that move, and cost the others no more than the tolerance.
async fn worst_misfit(predictor: &[f64], signs: &[f64], sum: &mut impl SecureSum) -> f64 {
    let mine = predictor.iter().zip(signs).map(|it| -towards_outcome(it)).fold(1.0, f64::max);
    powers_of_two_above([mine], sum).await[0]
}

/// How far a direction moves each analysed sample towards their outcome.
pub(super) struct Moves {
    pub certain: Vec<f64>,
    /// The samples whose move may be rounding error, with that move. It is zero in `certain`.
    pub doubtful: Vec<(usize, f64)>,
}

impl Moves {
    /// Returns the median size of all the moves, the doubtful ones included.
    pub(super) fn median_size(&self) -> f64 {
        let mut sizes = Vec::from_iter(self.certain.iter().map(|moved| moved.abs()));
        self.doubtful.iter().for_each(|&(sample, moved)| sizes[sample] = moved.abs());
        sizes.sort_by(f64::total_cmp);
        sizes.get(sizes.len() / 2).copied().unwrap_or(0.0)
    }
}

/// Returns how far a separating direction moves each analysed sample towards their outcome, given
/// only the part of it that the `shared` columns make up.
///
/// The site fits its own columns ever further along the direction, where the separated people lose
/// their weights. What those columns then leave of the direction is zero for all other people.
pub(super) fn moves_along(data: &AnalysedData, mut shared: Vec<f64>) -> Moves {
    let signs = signs(data);
    let mut at_start = vec![starting_point(data, 0.5); signs.len()];
    if data.own.rank() > 0 && largest(&shared) > 0.0 {
        fit_own_columns(data, &mut at_start, &signs);
        let (mut predictor, mut distance) = (at_start.clone(), largest(&shared).max(1.0).recip());
        add_scaled(&mut predictor, distance, &shared);
        loop {
            fit_own_columns(data, &mut predictor, &signs).residualise(&mut shared);
            let reached = distance * largest(&shared).clamp(1.0, 1e6);
            if distance == 0.0 || reached >= DISTANCE_ALONG_DIRECTION {
                break;
            }
            add_scaled(&mut predictor, 3.0 * distance, &shared);
            distance *= 4.0;
        }
    }
    let mut moves: Vec<f64> = shared.iter().zip(&signs).map(towards_outcome).collect();
    // Somebody with an extreme value of a site covariate starts far out, and the errors of those who
    // are near move them in proportion. Such a move does not count.
    let near = moves.iter().zip(&at_start).filter(|(_, at)| at.abs() < MAX_NEAR_PREDICTOR);
    let error = near.map(|(moved, _)| -moved).fold(0.0, f64::max);
    let mut doubtful = Vec::new();
    for (sample, (moved, at)) in moves.iter_mut().zip(&at_start).enumerate() {
        if at.abs() >= MAX_NEAR_PREDICTOR && moved.abs() < 100.0 * error * at.abs() {
            doubtful.push((sample, std::mem::take(moved)));
        }
    }
    Moves { certain: moves, doubtful }
}

/// Pooled bounds on how a step moves people, each within a factor of two.
struct MoveBounds {
    /// The largest move against somebody's outcome.
    adverse: f64,
    /// The same, less its site's rounding error.
    unexplained: f64,
    /// The largest rounding error of a move.
    rounding: f64,
    /// The smallest move among the people who have not come to rest.
    nearest: f64,
    /// The largest move towards somebody's outcome.
    furthest: f64,
}

impl MoveBounds {
    async fn pooled(
        moves: &[f64],
        predictor: &[f64],
        far: f64,
        rounding: f64,
        nearest: f64,
        sum: &mut impl SecureSum,
    ) -> Self {
        // Somebody with an extreme value is far out, and the step's own errors move them the more.
        let adverse = |(moved, at): (&f64, &f64)| -moved / (1.0 + at.abs() / far);
        let adverse = moves.iter().zip(predictor).map(adverse).fold(0.0, f64::max);
        let furthest = moves.iter().copied().fold(0.0, f64::max);
        let mine = [adverse, adverse - rounding, rounding, nearest.recip(), furthest];
        let [adverse, unexplained, rounding, nearness, furthest] =
            powers_of_two_above(mine, sum).await;
        Self { adverse, unexplained, rounding, nearest: nearness.recip(), furthest: 0.5 * furthest }
    }

    /// Returns how far a person must move to be separated, without any allowance for rounding.
    fn exact_threshold(&self) -> f64 {
        (self.adverse / MAX_ADVERSE_SHARE).max(1e3 * self.rounding)
    }

    /// Returns how far a person must move to be separated by the step, if anybody moves so far.
    fn separating_move(&self) -> Option<f64> {
        let beyond_rounding = (MIN_MOVE_OVER_ROUNDING * self.rounding)
            .min(LARGE_MOVE_SHARE * self.furthest)
            .max(1e3 * self.rounding);
        let allowing = (self.unexplained / MAX_ADVERSE_SHARE).max(beyond_rounding);
        let threshold = allowing.min(self.exact_threshold());
        (threshold < self.furthest).then(|| threshold.max(self.nearest))
    }
}

/// Makes the shared `columns` orthonormal under the regression's weights, and orthogonal to the own
/// ones. Returns whether that succeeded.
async fn whiten(
    basis: &mut Basis,
    columns: &mut [Vec<f64>],
    regression: &OwnRegression<'_>,
    sum: &mut impl SecureSum,
) -> bool {
    // This is shifted Cholesky QR (Fukaya et al. 2020), which needs one pass unless the weights
    // have changed by many orders of magnitude.
    for _ in 0..4 {
        columns.iter_mut().for_each(|column| regression.residualise(column));
        let mut gram = add_matrices(sum, PackedTriangle::gram(columns, regression.weights())).await;
        (0..columns.len()).for_each(|j| gram[(j, j)] *= 1.0 + 1e-13);
        let Some(factor) = gram.cholesky() else { return false };
        let whitener = factor.inverse();
        mix_columns(&whitener, columns);
        basis.remix(&whitener);
        if super::basis::is_well_conditioned(&gram, &factor) {
            return true;
        }
    }
    false
}

/// Adds `change` to `predictor`, halved until the pooled `loss` does not rise. Returns the share of
/// it that was added.
async fn descend(
    predictor: &mut Vec<f64>,
    loss: &mut f64,
    change: &[f64],
    signs: &[f64],
    sum: &mut impl SecureSum,
) -> Option<f64> {
    for length in step_lengths() {
        let mut trial = predictor.clone();
        add_scaled(&mut trial, length, change);
        let trial_loss = add(sum, vec![total_loss(&trial, signs)]).await[0];
        if trial_loss <= *loss {
            (*predictor, *loss) = (trial, trial_loss);
            return Some(length);
        }
    }
    None
}

/// Nearly minimises the loss over the own columns, and returns the regression at that point.
fn fit_own_columns<'a>(
    data: &'a AnalysedData,
    predictor: &mut Vec<f64>,
    signs: &[f64],
) -> OwnRegression<'a> {
    let mut duals = slopes(predictor);
    for _ in 0..MAX_STEPS {
        let (residuals, regression) = linearise(data, predictor, &duals, signs);
        let (change, squared_decrement) = regression.newton_step(&residuals);
        if squared_decrement < 1e-3 {
            return regression;
        }
        duals = next_duals(predictor, &change, regression.weights());
        let loss = total_loss(predictor, signs);
        let trial = |length| predictor.iter().zip(&change).map(|(p, c)| p + length * c).collect();
        match step_lengths().map(trial).find(|trial: &Vec<f64>| total_loss(trial, signs) < loss) {
            Some(better) => *predictor = better,
            None => return regression,
        }
    }
    linearise(data, predictor, &duals, signs).1
}

fn step_lengths() -> impl Iterator<Item = f64> + Send {
    (0..MAX_HALVINGS).map(|halvings| libm::ldexp(1.0, -(halvings as i32)))
}

/// Returns how far a change of the predictor moves a sample with this sign towards its outcome.
fn towards_outcome((change, &sign): (&f64, &f64)) -> f64 {
    if sign == 0.0 { -change.abs() } else { change * sign }
}

fn signs(data: &AnalysedData) -> Vec<f64> {
    data.outcome.iter().map(|outcome| 2.0 * outcome - 1.0).collect()
}

/// Returns the intercept that minimises the loss. A shared intercept depends on `pooled_rate` alone.
fn starting_point(data: &AnalysedData, pooled_rate: f64) -> f64 {
    let own_rate = (total(&data.outcome) + 0.5) / (data.outcome.len() as f64 + 1.0);
    let mean_sign = 2.0 * if data.site_intercepts { own_rate } else { pooled_rate } - 1.0;
    mean_sign / (1.0 - mean_sign.abs())
}

/// Returns Σ |η| - log(1 + |η|) - s η. As in the logistic loss, the outcome is only in a term that is
/// linear in η, so the weights do not depend on it.
fn total_loss(predictor: &[f64], signs: &[f64]) -> f64 {
    let loss = |(at, sign): (&f64, &f64)| (at.abs() - sign * at) - libm::log1p(at.abs());
    total(&predictor.iter().zip(signs).map(loss).collect::<Vec<_>>())
}

/// Returns the derivative of |η| - log(1 + |η|) for each sample.
fn slopes(predictor: &[f64]) -> Vec<f64> {
    predictor.iter().map(|at| at / (1.0 + at.abs())).collect()
}

/// Returns the [`slopes`] that the linearised loss predicts after a step.
fn next_duals(predictor: &[f64], change: &[f64], weights: &[f64]) -> Vec<f64> {
    let terms = slopes(predictor).into_iter().zip(change).zip(weights);
    terms.map(|((slope, change), weight)| (slope + weight * change).clamp(-1.0, 1.0)).collect()
}

/// Returns the loss's residuals, and the regression on the own columns under its weights.
///
/// The loss is nearly |η|, on which plain Newton-Raphson steps swing from side to side. So a sample
/// whose slope is not as the `duals` predicted gets more weight (the primal-dual method of Chan,
/// Golub and Mulet 1999). The certificates hold for any positive weights.
fn linearise<'a>(
    data: &'a AnalysedData,
    predictor: &[f64],
    duals: &[f64],
    signs: &[f64],
) -> (Vec<f64>, OwnRegression<'a>) {
    let terms = |((at, dual), sign): ((&f64, &f64), &f64)| {
        let tail = (1.0 + at.abs()).recip();
        let residual = (sign - at.signum()) + at.signum() * tail;
        (residual, tail * tail.max(1.0 - dual * at.signum()))
    };
    let (residuals, weights) = predictor.iter().zip(duals).zip(signs).map(terms).unzip();
    (residuals, data.own.weighted(weights))
}
