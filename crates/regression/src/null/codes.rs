//! Keeps covariates with extreme values, such as codes for missing values, out of a separating
//! direction that does not need them.
//!
//! A trace of such a covariate moves the people who have those values, while rounding hides that it
//! moves others back. They would be left out although they are not separated. Whatever separates people
//! without some covariates also does so with them, so going without is always sound.

use cofit_core::{Columns, SecureSum, SiteValues};

use super::basis::Basis;
use super::{AnalysedData, add};

/// A covariate has extreme values, such as a code for missing ones, if they widen its range this many
/// times. Tuned.
const MIN_EXTREME_RATIO: f64 = 5e3;

/// Looks for a result that does without as many of the coded covariates as possible.
///
/// It first tries without all of them. If that gives nothing, it takes them away one after the other,
/// and puts back each one without which there is no result.
pub(super) struct FewestCodes<T> {
    coded: Vec<usize>,
    trials: usize,
    /// The best result so far, and the covariates that it does without.
    best: Option<(T, Vec<usize>)>,
}

impl<T> FewestCodes<T> {
    /// Starts with the shared covariates of `basis` that have an extreme value at any site.
    pub(super) async fn of_shared(
        basis: &Basis,
        data: &AnalysedData<'_>,
        sum: &mut impl SecureSum,
    ) -> Self {
        let is_coded =
            |(place, mean)| f64::from(has_extreme_value(data.covariate(place), Some(mean)));
        let sites = add(sum, basis.covariate_means().map(is_coded).collect()).await;
        let coded = basis.covariates().zip(sites).filter(|&(_, sites)| sites > 0.0);
        Self { coded: coded.map(|(place, _)| place).collect(), trials: 0, best: None }
    }

    /// Returns the covariates that the next trial goes without.
    pub(super) fn next_trial(&mut self) -> Option<Vec<usize>> {
        self.trials += 1;
        if self.trials == 1 {
            return Some(self.coded.clone()).filter(|all| !all.is_empty());
        }
        let mut left_out = self.best.as_ref().map_or_else(Vec::new, |(_, those)| those.clone());
        left_out.push(*self.coded.get(self.trials - 2)?);
        (left_out.len() < self.coded.len()).then_some(left_out)
    }

    /// Records that a trial had a result.
    pub(super) fn found(&mut self, result: T, left_out: Vec<usize>) {
        self.best = Some((result, left_out));
    }

    /// Returns the best result, and the covariates that it does without. There is none if no trial had
    /// one, or if no covariate is coded.
    pub(super) fn best(self) -> Option<(T, Vec<usize>)> {
        self.best
    }
}

/// Runs the trials of [`FewestCodes`] for this site's own covariates.
pub(super) fn with_fewest_site_codes<T>(
    columns: &Columns,
    trial: impl Fn(&Columns) -> Option<T>,
) -> Option<T> {
    let is_coded = |&place: &usize| match &columns.site_covariates[place].values {
        SiteValues::Numbers(values) => has_extreme_value(columns.of_analysed(values), None),
        SiteValues::Absent | SiteValues::Levels(_) => false,
    };
    let coded = (0..columns.site_covariates.len()).filter(is_coded).collect();
    let mut fewest = FewestCodes { coded, trials: 0, best: None };
    while let Some(left_out) = fewest.next_trial() {
        if let Some(result) = trial(&without_site_covariates(columns, &left_out)) {
            fewest.found(result, left_out);
        }
    }
    fewest.best().map(|(result, _)| result)
}

/// Returns `columns` without the site covariates at these `places`, which must be in ascending order.
pub(super) fn without_site_covariates(columns: &Columns, places: &[usize]) -> Columns {
    let mut fewer = columns.clone();
    for &place in places.iter().rev() {
        fewer.site_covariates.remove(place);
    }
    fewer
}

/// Says whether `values`, together with their `pooled_mean`, span [`MIN_EXTREME_RATIO`] times as much as
/// the closest half of them. Equal values count once, since most people can have the code.
fn has_extreme_value(mut values: Vec<f64>, pooled_mean: Option<f64>) -> bool {
    values.sort_by(f64::total_cmp);
    values.dedup();
    let [lowest, .., highest] = values[..] else { return false };
    let mean = pooled_mean.unwrap_or(lowest);
    let half = ((values.len() - 1) / 2).max(1);
    let span = highest.max(mean) - lowest.min(mean);
    values.windows(half + 1).any(|some| span > MIN_EXTREME_RATIO * (some[half] - some[0]))
}
