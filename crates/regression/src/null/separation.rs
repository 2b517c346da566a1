//! Leaves out the people whose fitted probability in the null model tends to 0 or 1.
//!
//! If covariates predict some people's case status exactly, the likelihood has no maximum (Albert
//! and Anderson 1984). Its supremum is the maximum for the other people, so that is the fit which
//! cofit reports. [`search`] proves who is separated.

use std::collections::BTreeMap;

use cofit_core::sum::local_sums;
use cofit_core::{Columns, Covariate, SecureSum, SiteCovariate, SiteValues};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::basis::Basis;
use super::codes::{has_vast_site_value, with_fewest_site_codes, without_site_covariates};
use super::data::null_outcome;
use super::search::{Direction, Effort, Finding, Moves, moves_along, search};
use super::sharing::{covariate_of, with_reference_levels};
use super::{AnalysedData, NullFitError, add};
use crate::cox::isolated_samples;
use crate::logistic::LogisticTerms;

/// A person is separated if a [`Direction`] moves them towards their outcome by more than this.
const MIN_SEPARATED_MOVE: f64 = 0.5;
/// A direction that a site has recomputed is wrong if it moves somebody against their outcome by more
/// than this.
const MAX_ADVERSE_MOVE: f64 = 1e-2;
/// Without one of the site covariates, a direction still separates if it moves nobody against their
/// outcome by more than this. Tuned: a site's recomputed direction has errors of up to 1e-9.
const MAX_ADVERSE_MOVE_WITH_FEWER: f64 = 1e-8;
/// A direction needs a site covariate, however small its coefficient, if without it nobody is separated
/// and most people move this many times as far. Tuned.
const MIN_NEEDED_RATIO: f64 = 100.0;
/// In a separation that release 0.2.0 found, a separated person's residual is also below this.
const MAX_SEPARATED_RESIDUAL: f64 = 1e-6;

/// The values by which a covariate can mark a level: those of an indicator, and PLINK's 2 for women.
const LEVEL_CODES: [f64; 3] = [0.0, 1.0, 2.0];

/// A site with this many people first seeks separation in a sample. Tuned for speed.
const MIN_PEOPLE_TO_SAMPLE: usize = 16_000;
/// The most cases, and the most controls, of that sample. Tuned so that it has each of a hundred batches.
const SAMPLED_OF_EACH_CLASS: usize = 2000;

/// A combination of shared covariates that predicts some people's case status exactly.
///
/// It holds only pooled quantities, and each site can find its separated people from it alone, also
/// after a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Separation {
    /// This is empty, except in records of release 0.2.0. There it holds the coefficients of a nearly
    /// converged logistic fit, in the same form as `step`.
    coefficients: Vec<f64>,
    /// The separating direction: the intercept's coefficient, and then each covariate's on its own
    /// scale. Release 0.2.0 took the fit's next Newton-Raphson step.
    ///
    /// From 0.6.0, a pair follows for each column that the separation has left constant: its index among the covariates
    /// and their reference levels, and its value. Earlier records have none, and so keep their people.
    step: Vec<f64>,
    /// The covariates or levels that separate.
    pub(super) covariates: Vec<String>,
}

impl Separation {
    /// Leaves this site's separated people out of `columns`, which must be those whose null fit
    /// gave this separation.
    pub fn leave_out(&self, columns: &mut Columns) {
        // Which of them the site's own columns then separate depends on the direction that was found, so none counts in N.
        let weightless = columns.weightless.clone();
        remove(columns, &self.moves(columns));
        leave_out_separated(columns);
        columns.weightless = weightless;
    }

    /// Takes out of `N` the people without weight who are in a level that this separation has emptied.
    ///
    /// `columns` no longer have those people's covariates. `everybody` gives the columns of all who count in `N`, with
    /// weight and without conditioning variants, and is called only if they are needed.
    ///
    /// # Errors
    ///
    /// Fails if `everybody` does.
    pub fn leave_out_weightless<E>(
        &self,
        columns: &mut Columns,
        everybody: impl FnOnce() -> Result<Columns, E>,
    ) -> Result<(), E> {
        let (constants, _) = self.split_step(columns).1.as_chunks();
        if constants.is_empty() || columns.weightless.is_empty() {
            return Ok(());
        }
        let everybody = everybody()?;
        let (named, known) = (with_reference_levels(columns), with_reference_levels(&everybody));
        let constants = Vec::from_iter(constants.iter().filter_map(|&[index, value]| {
            let name = &named.get(index as usize)?.name;
            Some((&known.iter().find(|column| column.name == *name)?.values, value))
        }));
        let stays =
            |sample: usize| constants.iter().all(|(values, value)| values[sample] == *value);
        columns.weightless.retain(|sample| stays(sample.index as usize));
        Ok(())
    }

    /// Returns the direction, and the pairs that follow it.
    fn split_step(&self, columns: &Columns) -> (&[f64], &[f64]) {
        self.step.split_at(self.step.len().min(1 + columns.covariates.len()))
    }

    /// Returns how far the direction moves each analysed sample towards their outcome.
    ///
    /// A code for missing values in a site covariate can leave the moves of those who have it in doubt.
    /// They count if the direction also separates those people without that covariate. A later search
    /// may not find them, since the code can make the column that separates them collinear.
    fn moves(&self, columns: &Columns) -> Vec<f64> {
        let with_all = self.moves_with_doubts(columns);
        if let Some(plain) = self.moves_without_codes(columns, &with_all) {
            return plain;
        }
        let Moves { mut certain, mut doubtful } = with_all;
        doubtful.retain(|&(_, moved)| moved > MIN_SEPARATED_MOVE);
        for place in (0..columns.site_covariates.len()).filter(|_| !doubtful.is_empty()) {
            let other = self.moves_with_doubts(&without_site_covariates(columns, &[place])).certain;
            if other.iter().all(|&moved| moved >= -MAX_ADVERSE_MOVE_WITH_FEWER) {
                doubtful.iter().for_each(|&(at, _)| certain[at] = certain[at].max(other[at]));
            }
        }
        certain
    }

    /// Returns the moves without those site covariates with extreme values that the direction does not
    /// need. In the moves `with_all`, a change that is lost in the others' rounding error can move the
    /// people who have those values either way.
    fn moves_without_codes(&self, columns: &Columns, with_all: &Moves) -> Option<Vec<f64>> {
        if !self.coefficients.is_empty() {
            return None;
        }
        let error = worst_adverse(&with_all.certain);
        let allowed = (10.0 * error).clamp(MAX_ADVERSE_MOVE_WITH_FEWER, MAX_ADVERSE_MOVE);
        with_fewest_site_codes(columns, |fewer| {
            let moves = self.moves_with_doubts(fewer);
            let adverse = worst_adverse(&moves.certain);
            // A direction that separates only those who have the code is tiny for everybody else.
            let needs_code = adverse > error
                && moves.certain.iter().all(|&moved| moved <= MIN_SEPARATED_MOVE)
                && moves.median_size() > MIN_NEEDED_RATIO * with_all.median_size();
            (adverse <= allowed && !needs_code).then_some(moves.certain)
        })
    }

    fn moves_with_doubts(&self, columns: &Columns) -> Moves {
        let data = AnalysedData::of(columns, None);
        let combine = |coefficients: &[f64]| {
            let (intercept, slopes) = coefficients.split_first().unwrap_or((&0.0, &[]));
            let mut values = data.combine(&Vec::from_iter(data.covariates()), slopes);
            values.iter_mut().for_each(|value| *value += intercept);
            data.own.unweighted().residualise(&mut values);
            values
        };
        let mut change = combine(self.split_step(columns).0);
        if self.coefficients.is_empty() {
            return moves_along(&data, change);
        }
        let predictor = data.logistic_predictor(combine(&self.coefficients));
        let (_, residuals, weights) = LogisticTerms::of_all(&predictor, &data.outcome);
        data.own.weighted(weights).residualise(&mut change);
        let moved = |((change, residual), y): ((&f64, f64), &f64)| {
            (2.0 * y - 1.0) * change * f64::from(residual.abs() < MAX_SEPARATED_RESIDUAL)
        };
        let certain = change.iter().zip(residuals).zip(&data.outcome).map(moved).collect();
        Moves { certain, doubtful: Vec::new() }
    }

    /// Returns the notice that tells the analyst of an admitted scan who was left out.
    pub fn notice(&self) -> String {
        format!(
            "people were left out because their case status follows exactly from {}, as in a level \
             with no cases or no controls. They add nothing to the fit, and are not counted in N",
            self.covariates.join(", ")
        )
    }
}

/// Returns the error for a null model that `direction` separates.
///
/// Each site finds its separated people as it will later, from the [`Separation`] alone. The sites
/// check that this is still a separating direction, whether it leaves anybody, and which levels it
/// empties.
pub(super) async fn explain(
    direction: Direction,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> NullFitError {
    let Direction { basis, shared, .. } = direction;
    let along = basis.covariates_along(&shared).into_iter();
    let along: Vec<String> = along.map(|place| columns.covariates[place].name.clone()).collect();
    let step = basis.on_raw_scales(&shared, columns.covariates.len());
    let mut separation = Separation { coefficients: Vec::new(), step, covariates: Vec::new() };
    let (moves, mut rest) = (separation.moves(columns), columns.clone());
    let is_sound = moves.iter().all(|&moved| moved >= -MAX_ADVERSE_MOVE);
    remove(&mut rest, &moves);
    leave_out_separated(&mut rest);

    let (before, after) = (with_reference_levels(columns), with_reference_levels(&rest));
    let has_other = |column: &Covariate, of: &Columns, code: f64| {
        f64::from(
            column.values.iter().zip(&of.analysed).any(|(&value, &is_in)| is_in && value != code),
        )
    };
    let remaining = rest.analysed_count();
    let loses_people = remaining < columns.analysed_count();
    let mut mine = [loses_people, remaining > 0, !is_sound].map(f64::from).to_vec();
    for (was, is) in before.iter().zip(&after) {
        let votes = |code| [has_other(was, columns, code), has_other(is, &rest, code)];
        mine.extend(LEVEL_CODES.into_iter().flat_map(votes));
    }
    let totals = add(sum, mine).await;
    if totals[0] == 0.0 || totals[2] != 0.0 {
        return NullFitError::Inaccurate;
    }
    if totals[1] == 0.0 {
        return NullFitError::Separation { covariates: along };
    }
    let mut covariates = Vec::new();
    let by_column = before.iter().zip(totals[3..].chunks(2 * LEVEL_CODES.len()));
    for (index, (column, totals)) in by_column.enumerate() {
        let mut codes = LEVEL_CODES.into_iter().zip(totals.chunks(2));
        if let Some((code, _)) = codes.find(|(_, sites)| sites[0] > 0.0 && sites[1] == 0.0) {
            separation.step.extend([index as f64, code]);
            covariates.extend((code == 0.0).then(|| column.name.clone()));
        }
    }
    for name in along.iter().map(|name| covariate_of(name)) {
        if covariates.iter().all(|named| covariate_of(named) != name) {
            covariates.push(name.into());
        }
    }
    NullFitError::Separated(Separation { covariates, ..separation })
}

/// Takes the weight of the people whose case status follows exactly from this site's own columns, and sets
/// `columns.has_separated_people` if site covariates were the cause. It needs no other site.
///
/// In a Cox model, they are those whom an infinite coefficient leaves without any part in the likelihood.
pub fn leave_out_separated(columns: &mut Columns) {
    columns.restore_invariants();
    if !columns.family.is_binary() || columns.site_covariates.is_empty() {
        return;
    }
    loop {
        let outcome = null_outcome(columns);
        let in_level = in_level_of_one_class(columns, &outcome);
        let mut moves = if in_level.contains(&true) {
            in_level.into_iter().map(f64::from).collect()
        } else if is_sample_unseparated(columns) || has_vast_site_value(columns) {
            // With a vast value, the null fit proves a maximum or fails.
            return;
        } else {
            moves_along_own_columns(columns)
        };
        let separates = |moves: &[f64]| moves.iter().any(|&moved| moved > MIN_SEPARATED_MOVE);
        if !separates(&moves) {
            moves = isolated_samples(columns).into_iter().map(f64::from).collect();
        }
        if !separates(&moves) {
            return;
        }
        columns.has_separated_people = true;
        remove(columns, &moves);
    }
}

/// Returns each analysed sample's move along a separating combination of the own columns, or nothing
/// if none is found. The null fit checks these columns again, so an undecided search goes no further.
///
/// A code for missing values can keep the search undecided, by the rounding that it brings. Whatever
/// separates people without one of the covariates also does so with it, so each is left out in turn.
fn moves_along_own_columns(columns: &Columns) -> Vec<f64> {
    let moves = |finding| match finding {
        Finding::Separated(Direction { moves, .. }) => Some(moves),
        Finding::Maximum | Finding::Undecided => None,
    };
    if let Some(moves) = with_fewest_site_codes(columns, |fewer| moves(search_own_columns(fewer))) {
        return moves;
    }
    let without = |place| moves(search_own_columns(&without_site_covariates(columns, &[place])));
    match search_own_columns(columns) {
        Finding::Undecided => (0..columns.site_covariates.len()).find_map(without),
        finding => moves(finding),
    }
    .unwrap_or_default()
}

/// Returns whether a sample of a large site's cases and controls proves that its own columns separate nobody.
///
/// A direction that separates anybody moves nobody the wrong way. In a sample whose likelihood has a maximum it thus
/// moves nobody at all, and so it is zero if the sample has all the columns' dimensions.
fn is_sample_unseparated(columns: &Columns) -> bool {
    let people = columns.analysed_samples();
    if people.len() < MIN_PEOPLE_TO_SAMPLE || columns.has_times() {
        return false;
    }
    let (cases, controls): (Vec<_>, Vec<_>) =
        people.into_iter().partition(|&it| columns.outcome[it] == 1.0);
    let spaced = |all: Vec<usize>| {
        let step = all.len().div_ceil(SAMPLED_OF_EACH_CLASS).max(1);
        all.into_iter().step_by(step)
    };
    let chosen = Vec::from_iter(spaced(cases).chain(spaced(controls)));
    let of_chosen = |values: &[f64]| Vec::from_iter(chosen.iter().map(|&it| values[it]));
    let mut dimensions = 1;
    let site_covariates = Vec::from_iter(columns.site_covariates.iter().map(|it| {
        let values = match &it.values {
            SiteValues::Absent => SiteValues::Absent,
            SiteValues::Numbers(values) => {
                dimensions += 1;
                SiteValues::Numbers(of_chosen(values))
            }
            SiteValues::Levels(levels) => {
                dimensions += levels.iter().max().map_or(0, |last| last.saturating_sub(1) as usize);
                SiteValues::Levels(chosen.iter().map(|&it| levels[it]).collect())
            }
        };
        SiteCovariate { name: it.name.clone(), values }
    }));
    let (analysed, outcome) = (vec![true; chosen.len()], of_chosen(&columns.outcome));
    let mut sample =
        Columns { site_intercepts: true, analysed, outcome, site_covariates, ..Columns::default() };
    sample.restore_invariants();
    AnalysedData::of(&sample, None).own.rank() == dimensions
        && matches!(search_own_columns(&sample), Finding::Maximum)
}

/// Returns the largest move against somebody's outcome.
fn worst_adverse(moves: &[f64]) -> f64 {
    moves.iter().map(|moved| -moved).fold(0.0, f64::max)
}

fn search_own_columns(columns: &Columns) -> Finding {
    let (data, mut alone) = (AnalysedData::of(columns, None), local_sums(1).remove(0));
    let finding = search(&data, Basis::empty(), 0.5, Effort::Usual, &mut alone);
    finding.now_or_never().expect("a sum over one site does not wait")
}

/// Says for each analysed sample whether it is in a level, of a categorical or two-valued site
/// covariate, that has no cases or no controls. Counting is exact and costs less than a fit.
fn in_level_of_one_class(columns: &Columns, outcome: &[f64]) -> Vec<bool> {
    let mut is_separated = vec![false; outcome.len()];
    for covariate in &columns.site_covariates {
        let (values, max_levels) = match &covariate.values {
            SiteValues::Absent => continue,
            SiteValues::Levels(all) => (all.iter().copied().map(f64::from).collect(), usize::MAX),
            SiteValues::Numbers(all) if has_three_values(all, &columns.analysed) => continue,
            SiteValues::Numbers(all) => (all.clone(), 2),
        };
        // Adding zero turns -0 into 0, so that equal numbers have equal bits.
        let levels: Vec<u64> =
            columns.of_analysed(&values).iter().map(|value| (value + 0.0).to_bits()).collect();
        let mut classes = BTreeMap::<u64, [bool; 2]>::new();
        let is_categorical = levels.iter().zip(outcome).all(|(&level, &y)| {
            let seen = classes.entry(level).or_default();
            *seen = [seen[0] || y < 1.0, seen[1] || y > 0.0];
            classes.len() <= max_levels
        });
        for (is, level) in is_separated.iter_mut().zip(&levels).filter(|_| is_categorical) {
            *is |= classes[level] != [true; 2];
        }
    }
    is_separated
}

/// Returns whether the analysed samples have more than two different `values`.
fn has_three_values(values: &[f64], analysed: &[bool]) -> bool {
    let mut values = values.iter().zip(analysed).filter(|it| *it.1).map(|it| it.0);
    let first = values.next();
    let second = values.find(|&value| Some(value) != first);
    values.any(|value| Some(value) != first && Some(value) != second)
}

/// Takes the weight of the analysed samples whose `moves` show that they are separated.
fn remove(columns: &mut Columns, moves: &[f64]) {
    let samples = columns.analysed_samples().into_iter().zip(moves);
    let stays = |moved: f64| moved <= MIN_SEPARATED_MOVE;
    columns.remove_weight(samples.filter(|it| !stays(*it.1)).map(|it| it.0));
    columns.restore_invariants();
}

#[cfg(test)]
mod tests {
    use cofit_core::Family;

    use super::*;

    #[test]
    fn a_sample_does_not_hide_the_few_people_whom_a_site_covariate_separates() {
        let people = MIN_PEOPLE_TO_SAMPLE;
        let own = |values: Vec<f64>| SiteCovariate {
            name: String::new(),
            values: SiteValues::Numbers(values),
        };
        for has_dose_in_a_case in [false, true] {
            let mut dose = vec![0.0; people];
            (dose[1], dose[2], dose[20]) = (1.0, 2.0, f64::from(has_dose_in_a_case) * 1.5);
            let mut columns = Columns {
                site_intercepts: true,
                analysed: vec![true; people],
                outcome: (0..people).map(|i| f64::from(i % 10 == 0)).collect(),
                site_covariates: vec![own((0..people).map(|i| (i % 97) as f64).collect())],
                ..Columns::default()
            };
            assert!(is_sample_unseparated(&columns));
            columns.site_covariates.push(own(dose));
            leave_out_separated(&mut columns);
            assert_eq!(columns.weightless.len(), if has_dose_in_a_case { 0 } else { 2 });
        }
    }

    #[test]
    fn a_separation_that_release_0_2_0_stored_leaves_out_the_same_people() {
        let in_level = |i: usize| i % 10 == 1;
        let values = (0..100).map(|i| f64::from(in_level(i))).collect();
        let mut columns = Columns {
            family: Family::Logistic,
            analysed: vec![true; 100],
            outcome: (0..100).map(|i| f64::from(i % 2 == 0)).collect(),
            covariates: vec![Covariate { name: "level".into(), values }],
            ..Columns::default()
        };
        // The step moves everybody, but only those whose residuals have vanished count.
        let (coefficients, step) = (vec![0.2, -25.0], vec![0.6, -1.6]);
        Separation { coefficients, step, covariates: Vec::new() }.leave_out(&mut columns);
        assert!((0..100).all(|i| columns.analysed[i] != in_level(i)));
    }
}
