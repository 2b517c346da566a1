//! Keeps covariates with extreme values, such as codes for missing values, out of a separating
//! direction that does not need them.
//!
//! A trace of such a covariate moves the people who have those values, while rounding hides that it
//! moves others back. They would be left out although they are not separated. Whatever separates people
//! without some covariates also does so with them, so going without is always sound.
//!
//! Beside a *vast* value not even that can be told from rounding error. No search then leaves anybody
//! out, and a model without a maximum fails.

use cofit_core::{Columns, MAX_SITE_PCS, SecureSum, SiteValues, are_tied, site_pc_name};

use super::basis::Basis;
use super::{AnalysedData, add};

/// A covariate has extreme values, such as a code for missing ones, if they widen its range this many
/// times. Tuned.
const MIN_EXTREME_RATIO: f64 = 5e3;
/// Extreme values are vast if they widen the range this many times. Measured: see
/// `journal/bugs/coded-people-left-out.md`.
pub(super) const MIN_VAST_RATIO: f64 = 1e9;
/// Beyond this, centring leaves the other values too few digits for a fit in which the extreme ones have lost
/// their weight. Measured: see `journal/bugs/vast-value-rounds-the-others.md`.
pub(super) const MAX_FITTED_RATIO: f64 = 1e10;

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
        let is_coded = |ratio| f64::from(ratio > MIN_EXTREME_RATIO);
        let sites = add(sum, shared_ratios(basis, data).map(is_coded).collect()).await;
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
    let coded = site_ratios(columns).enumerate().filter(|&(_, ratio)| ratio > MIN_EXTREME_RATIO);
    let coded = coded.map(|(place, _)| place).collect();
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

/// Says whether a site covariate has a vast value at this site.
pub(super) fn has_vast_site_value(columns: &Columns) -> bool {
    site_ratios(columns).any(|ratio| ratio > MIN_VAST_RATIO)
}

/// Returns the names of the covariates, of either kind, whose range some site's extreme values widen over
/// `max_ratio` times.
pub(super) async fn vast_covariates(
    max_ratio: f64,
    basis: &Basis,
    data: &AnalysedData<'_>,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Vec<String> {
    let ratios = shared_ratios(basis, data).chain(site_ratios(columns));
    let mine = ratios.map(|ratio| f64::from(ratio > max_ratio)).collect();
    let sites = add(sum, mine).await;
    let names = basis.covariates().map(|place| &columns.covariates[place].name);
    let names = names.chain(columns.site_covariates.iter().map(|covariate| &covariate.name));
    names.zip(sites).filter(|&(_, sites)| sites > 0.0).map(|(name, _)| name.clone()).collect()
}

fn shared_ratios(basis: &Basis, data: &AnalysedData<'_>) -> impl Iterator<Item = f64> {
    basis.covariate_means().map(|(place, mean)| range_ratio(data.covariate(place), Some(mean)))
}

fn site_ratios(columns: &Columns) -> impl Iterator<Item = f64> {
    let is_pc = |name: &str| (0..MAX_SITE_PCS).any(|index| site_pc_name(index) == name);
    columns.site_covariates.iter().map(move |covariate| match &covariate.values {
        // A computed component has no codes, and its equal values differ by the search's error.
        _ if is_pc(&covariate.name) => 1.0,
        SiteValues::Numbers(values) => range_ratio(columns.of_analysed(values), None),
        SiteValues::Absent | SiteValues::Levels(_) => 1.0,
    })
}

/// Returns how many times as much `values` span, together with their `pooled_mean`, as the closest half
/// of them. Values that are equal but for rounding count once, since most people can have the code.
///
/// It may return 1 for any ratio below [`MIN_EXTREME_RATIO`].
fn range_ratio(values: Vec<f64>, pooled_mean: Option<f64>) -> f64 {
    if is_spread_out(&values, pooled_mean) { 1.0 } else { exact_range_ratio(values, pooled_mean) }
}

/// Returns true only if the values' [`range_ratio`] is below [`MIN_EXTREME_RATIO`]. It needs no sorting, and
/// settles most continuous covariates.
///
/// A greater ratio means that half of the distinct values lie in two neighbouring coarse bins. The occupied
/// fine bins show that there are too many distinct values for that.
fn is_spread_out(values: &[f64], pooled_mean: Option<f64>) -> bool {
    const COARSE_BINS: usize = 1 << 12;
    const FINE_BINS: usize = 1 << 20;
    const _: () = assert!(COARSE_BINS as f64 * 1.1 < MIN_EXTREME_RATIO);
    let widen = |(low, high): (f64, f64), &value: &f64| (low.min(value), high.max(value));
    let (low, high) =
        values.iter().chain(&pooled_mean).fold((f64::INFINITY, f64::NEG_INFINITY), widen);
    let (width, size) = ((high - low) / FINE_BINS as f64, low.abs().max(high.abs()));
    if !width.is_normal() || are_tied(size, size + 0.5 * width) {
        return false;
    }
    let (mut counts, mut is_occupied) = (vec![0; COARSE_BINS], vec![0u64; FINE_BINS / 64]);
    let per_width = width.recip();
    for value in values {
        let bin = (((value - low) * per_width) as usize).min(FINE_BINS - 1);
        counts[bin / (FINE_BINS / COARSE_BINS)] += 1;
        is_occupied[bin / 64] |= 1 << (bin % 64);
    }
    // Values that count as one lie within half a bin of the first of them, and so in at most two bins.
    let distinct = is_occupied.iter().map(|bits| bits.count_ones()).sum::<u32>() / 2;
    distinct > 2 && counts.windows(2).all(|pair| pair[0] + pair[1] < distinct / 2)
}

fn exact_range_ratio(mut values: Vec<f64>, pooled_mean: Option<f64>) -> f64 {
    values.sort_unstable_by(f64::total_cmp);
    values.dedup_by(|a, b| are_tied(*a, *b));
    let [lowest, .., highest] = values[..] else { return 1.0 };
    let mean = pooled_mean.unwrap_or(lowest);
    let half = ((values.len() - 1) / 2).max(1);
    let span = highest.max(mean) - lowest.min(mean);
    values.windows(half + 1).map(|some| span / (some[half] - some[0])).fold(1.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_values_without_extreme_ones_count_as_spread_out() {
        let mut settled = 0;
        for (count, origin) in [(9, 0.0), (500, 0.0), (20_000, -3.0), (20_000, 2e9)] {
            for (power, codes) in (0..40).flat_map(|power| [(power, 1), (power, count * 2)]) {
                let code = origin + 1.4f64.powi(power);
                let usual = (0..count).map(|index| origin + f64::from(index).sin().powi(3));
                let values = Vec::from_iter(usual.chain((0..codes).map(|_| code)));
                for mean in [None, Some(code * 3.0)] {
                    if is_spread_out(&values, mean) {
                        assert!(exact_range_ratio(values.clone(), mean) < MIN_EXTREME_RATIO);
                        settled += 1;
                    }
                }
            }
        }
        assert!(settled > 40, "{settled}");
    }
}
