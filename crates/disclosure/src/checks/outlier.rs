//! The outlier check: no person may carry much of a column, or its sums would show their genotypes. Nor may any
//! of the [sets of people](super::people_sets) that it marks have under ten. Both also apply within each privacy group.
//!
//! The check runs before the columns are in the history, so it must open nothing exact of a large set: the exact
//! means of two held scans that differ by one person would give that person's value. Each site
//! therefore rounds its moments before they are pooled.
//!
//! A scan's numeric site covariates are also tested together, by their [leverage](super::leverage).

use std::collections::BTreeMap;

use cofit_core::people_sets::{SETS_PER_COLUMN, are_few};
pub(crate) use cofit_core::shares::MAX_VARIANCE_SHARE;
use cofit_core::{SecureSum, side_by_side};

use super::column::Role;
use super::coverage;
use super::history::{Known, Values};
use super::job::CheckJob;
use super::pair::Pairs;
use crate::MIN_SITES;
use crate::counts::count_sites;

/// Under the strict policy, the most standard deviations that a person may lie from the mean.
const MAX_DEVIATIONS: f64 = 12.0;
/// How many of their site's standard deviations a person must have lain from its mean in a column
/// whose outliers were approved, to count as one of those outliers in a later scan.
const MIN_APPROVED_DEVIATIONS: f64 = MAX_DEVIATIONS / 2.0;
/// Under the strict policy, the fewest people who may share the variance of a registered covariate that
/// has two values, unless they lie within [`MAX_DEVIATIONS`]. The distance check sees such a covariate
/// only over everyone, and it may be rare among a scan's people.
const MIN_STRICT_PEOPLE: f64 = 50.0;
/// The share of its mean by which a constant column's values may seem to vary, through rounding.
const ROUNDING_SHARE: f64 = 1e-12;
/// The fewest people that a level of a site covariate may have.
pub(crate) const MIN_LEVEL_PEOPLE: usize = 5;
/// The fewest people whose moments a site contributes. A smaller site still tests its people.
const MIN_MOMENT_PEOPLE: usize = 10;
/// The ratio between neighbouring values to which counts and standard deviations are rounded.
const GRID_RATIO: f64 = 1.05;
/// A mean is rounded to this share of the rounded standard deviation.
const MEAN_STEP_DEVIATIONS: f64 = 0.125;
/// The largest value whose moments fit in a secure sum. Anything larger is an outlier.
const MAX_MAGNITUDE: f64 = 1e28;

/// How a column's values are spread among one site's analysed people, missing dosages aside.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spread {
    pub(crate) people: usize,
    pub(crate) mean: f64,
    pub(crate) deviation: f64,
    pub(crate) min: f64,
    pub(crate) max: f64,
    /// Whether some value lies strictly between the extremes.
    pub(crate) has_three_values: bool,
    /// The size of the rarest level, for a site covariate that has two or more levels.
    rarest_level: Option<usize>,
}

/// The number of partial sums over a column. Independent sums need no branches, and fill a vector register.
const LANES: usize = 4;

/// Calls `visit` with each person's lane, value, and 1 or 0 for whether they are analysed and have that value.
/// Anybody else is given the value `filler`.
#[inline(always)]
fn for_each_lane(
    values: &[f64],
    analysed: &[f64],
    filler: f64,
    mut visit: impl FnMut(usize, f64, f64),
) {
    let mut one = |lane, value: f64, is: f64| {
        let is_present = (is != 0.0) & !value.is_nan();
        visit(lane, if is_present { value } else { filler }, if is_present { 1.0 } else { 0.0 })
    };
    let ((values, last_values), (analysed, last)) =
        (values.as_chunks::<LANES>(), analysed.as_chunks::<LANES>());
    for (values, analysed) in values.iter().zip(analysed) {
        (0..LANES).for_each(|lane| one(lane, values[lane], analysed[lane]));
    }
    last_values.iter().zip(last).for_each(|(&value, &is)| one(0, value, is));
}

impl Spread {
    pub(crate) fn of(role: Role, values: &[f64], analysed: &[f64]) -> Self {
        let present = || {
            let pairs = values.iter().zip(analysed);
            pairs.filter(|(value, is)| **is != 0.0 && !value.is_nan()).map(|(&value, _)| value)
        };
        let Some(first) = present().next() else { return Self::default() };
        let (mut counts, mut totals) = ([0.0; LANES], [0.0; LANES]);
        let (mut least, mut most) = ([first; LANES], [first; LANES]);
        for_each_lane(values, analysed, first, |lane, x, is_present| {
            counts[lane] += is_present;
            totals[lane] += x - first;
            least[lane] = if x < least[lane] { x } else { least[lane] };
            most[lane] = if x > most[lane] { x } else { most[lane] };
        });
        let (min, max) =
            (least.into_iter().fold(first, f64::min), most.into_iter().fold(first, f64::max));
        let people = counts.iter().sum::<f64>() as usize;
        let mean = first + totals.iter().sum::<f64>() / people as f64;
        let (mut squares, mut between) = ([0.0; LANES], [0.0; LANES]);
        for_each_lane(values, analysed, first, |lane, x, is_present| {
            squares[lane] += is_present * (x - mean) * (x - mean);
            between[lane] += if (min < x) & (x < max) { 1.0 } else { 0.0 };
        });
        let deviation = (squares.iter().sum::<f64>() / people as f64).sqrt();
        let has_three_values = between != [0.0; LANES];
        let has_levels = role == Role::SiteCategorical || role.is_local() && !has_three_values;
        let mut levels = BTreeMap::<u64, usize>::new();
        if has_levels && min < max {
            present().for_each(|x| *levels.entry((x + 0.0).to_bits()).or_default() += 1);
        }
        let rarest_level = levels.into_values().min();
        Self { people, mean, deviation, min, max, has_three_values, rarest_level }
    }

    /// Returns whether the values here show that the column is not binary. Two values that are
    /// further apart than any usual coding do so too, such as zeros and one mistyped 1000.
    pub(crate) fn is_quantitative(&self) -> bool {
        self.has_three_values || self.max - self.min > 2.0
    }

    /// Returns the size of the rarest level, if that is too small.
    pub(crate) fn rare_level(&self) -> Option<usize> {
        self.rarest_level.filter(|&people| people < MIN_LEVEL_PEOPLE)
    }

    fn is_in_range(&self) -> bool {
        self.min.abs().max(self.max.abs()) <= MAX_MAGNITUDE
    }

    /// Returns the rounded count, sum and sum of squares that this site contributes, and its sum of
    /// squares about its own mean.
    fn coarse_moments(&self) -> [f64; 4] {
        if self.people < MIN_MOMENT_PEOPLE || !self.is_in_range() {
            return [0.0; 4];
        }
        let on_grid = |x: f64| GRID_RATIO.powf(x.log(GRID_RATIO).round());
        let (people, deviation) = (on_grid(self.people as f64), on_grid(self.deviation));
        let step = MEAN_STEP_DEVIATIONS * deviation;
        let mean = if step > 0.0 { (self.mean / step).round() * step } else { self.mean };
        let within = people * deviation * deviation;
        [people, people * mean, people * mean * mean + within, within]
    }

    /// Returns whether somebody here is an outlier among `people` with this mean and variance.
    /// Nobody's squared distance from the mean may be over `limit` variances.
    fn has_outlier(&self, people: f64, mean: f64, variance: f64, limit: f64) -> bool {
        let furthest = (self.max - mean).max(mean - self.min);
        let is_constant = self.min == self.max && furthest <= ROUNDING_SHARE * mean.abs();
        let is_within = furthest.powi(2) <= limit.min(MAX_VARIANCE_SHARE * people) * variance;
        self.people > 0 && !(self.is_in_range() && (is_constant || is_within))
    }

    /// Applies the check to a site covariate, which no other site shares.
    fn has_local_outlier(&self, is_strict: bool) -> bool {
        match self.rarest_level {
            Some(people) => people < MIN_LEVEL_PEOPLE,
            None => {
                let limit = if is_strict { MAX_DEVIATIONS.powi(2) } else { f64::INFINITY };
                self.has_outlier(self.people as f64, self.mean, self.deviation.powi(2), limit)
            }
        }
    }
}

/// The results of the outlier check, which are the same at every site.
pub(crate) struct Outliers {
    /// Whether each column that was tested has an outlier at some site.
    pub(crate) found: BTreeMap<usize, bool>,
    /// The first entry of the history whose approval covers a column, for each that has one.
    pub(crate) approved_in: BTreeMap<usize, usize>,
}

/// Tests the `columns` of the job, in at most four rounds.
pub(crate) async fn find_outliers(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: Vec<usize>,
    values: Option<&Values<'_>>,
    sum: &mut impl SecureSum,
) -> Outliers {
    let spread = |column: usize| &job.columns[column].summary.spread;
    let is_shared =
        |&c: &usize| matches!(job.columns[c].spec.role, Role::Outcome | Role::Covariate);
    let pooled = columns.iter().copied().filter(is_shared);
    let pooled = Vec::from_iter(
        pooled.flat_map(|column| site_sets(job, pairs, column).map(move |is| (column, is))),
    );
    let moments =
        pooled.iter().flat_map(
            |&(column, is_member)| {
                if is_member { spread(column).coarse_moments() } else { [0.0; 4] }
            },
        );
    let moments = Vec::from_iter(moments);
    let sizes = &Vec::from_iter(pooled.iter().flat_map(|&(column, is_member)| {
        job.columns[column].summary.set_sizes.map(|size| size * u32::from(is_member))
    }));
    let (moments, are_few) = side_by_side(
        sum,
        async |mut sum| if moments.is_empty() { moments } else { sum.sum_f64(moments).await },
        async |mut sum| are_few(sizes, &mut sum).await,
    )
    .await;
    let mut fails_here = BTreeMap::new();
    let totals = moments.as_chunks().0.iter().zip(are_few.chunks(SETS_PER_COLUMN));
    for (&(column, is_member), (&[people, total, squares, within], are_few)) in
        pooled.iter().zip(totals)
    {
        let mean = total / people;
        let variance = squares / people - mean * mean;
        let own = spread(column);
        let fails = |limit| own.has_outlier(people, mean, variance, limit);
        // Site intercepts remove the variance between sites, so it hides nobody.
        let fails_within = own.has_outlier(people, own.mean, within / people, f64::INFINITY);
        let are_approved = |values| are_approved_outliers(job, column, mean, variance, values);
        let is_whole = !fails_here.contains_key(&column);
        *fails_here.entry(column).or_default() |= are_few.contains(&true)
            || is_member && (fails(f64::INFINITY) || fails_within)
            || is_whole
                && fails(policy_limit(job, pairs, column, people))
                && !values.is_some_and(are_approved);
    }
    let has_outlier = |&column: &usize| match fails_here.get(&column) {
        _ if job.columns[column].summary.marks_somebody => true,
        Some(&fails) => fails,
        None => {
            job.columns[column].spec.role.is_local()
                && spread(column).has_local_outlier(job.is_strict())
        }
    };
    let candidates = columns.iter().flat_map(|&column| {
        coverage::candidates(job, pairs, column).into_iter().map(move |entry| (column, entry))
    });
    let candidates: Vec<_> = candidates.collect();
    let changes =
        candidates.iter().map(|&(column, entry)| coverage::has_changed(job, column, entry));
    let sites = count_sites(columns.iter().map(has_outlier).chain(changes).collect(), sum).await;
    let (with_outlier, with_change) = sites.split_at(columns.len());
    let mut approved_in = BTreeMap::new();
    for ((column, entry), _) in candidates.into_iter().zip(with_change).filter(|(_, n)| **n == 0) {
        approved_in.entry(column).or_insert(entry);
    }
    let found = columns.into_iter().zip(with_outlier).map(|(column, &sites)| (column, sites > 0));
    Outliers { found: found.collect(), approved_in }
}

/// Says whether this site is in each set of sites over which a column's totals could be opened: all of them, and then
/// each privacy group that another scan could leave out.
///
/// The pair check holds such a scan if under three of the group's sites have the people or the trait, and the rules
/// for rows judge a conditioning variant in each group.
fn site_sets(job: &CheckJob, pairs: &Pairs, column: usize) -> impl Iterator<Item = bool> {
    let is_trait = job.columns[column].spec.role == Role::Outcome;
    let [people, own] = [job.people_of(column), column].map(|it| pairs.column(it).nonzero);
    let groups = job.consortium.groups;
    let has_groups = groups.len() > 1 && job.columns[column].spec.has_sets();
    let is_separable = move |&at: &usize| {
        has_groups && people[at] >= MIN_SITES && (!is_trait || own[at] >= MIN_SITES)
    };
    let separable = (0..groups.len()).filter(is_separable);
    [true].into_iter().chain(separable.map(|at| groups[at].contains(job.consortium.me)))
}

/// Returns how many variances the policy allows a person's squared distance from the mean to be.
fn policy_limit(job: &CheckJob, pairs: &Pairs, column: usize, people: f64) -> f64 {
    match (job.is_strict(), pairs.column(column).is_quantitative) {
        (true, true) => MAX_DEVIATIONS.powi(2),
        (true, false) if job.columns[column].spec.registered => {
            MAX_DEVIATIONS.powi(2).max(people / MIN_STRICT_PEOPLE)
        }
        _ => f64::INFINITY,
    }
}

/// Returns the history's entries with a column's name and role whose outliers were approved, each
/// with its index.
pub(crate) fn approved_versions<'a>(
    job: &'a CheckJob<'a>,
    column: usize,
) -> impl Iterator<Item = (usize, &'a Known<'a>)> {
    let spec = &job.columns[column].spec;
    let approved = job.view.with_approved_outliers.iter().map(|&at| (at, &job.view.entries[at]));
    approved.filter(move |(_, Known { entry, .. })| {
        (&entry.spec.name, entry.spec.role) == (&spec.name, spec.role)
    })
}

/// Returns whether everyone here who lies beyond [`MAX_DEVIATIONS`] in a column was analysed and
/// already far out, with the same value, in a column whose outliers were approved. A skewed trait then
/// needs one approval, and not another for each stratum and each set of covariates.
fn are_approved_outliers(
    job: &CheckJob,
    column: usize,
    mean: f64,
    variance: f64,
    values: &Values,
) -> bool {
    let read = |digest| Some(values.read(digest).ok()?.to_vec(values.people));
    let read_new = |column: usize| read(job.columns[column].summary.digests.used);
    // Values that a rebuild has replaced are not those that the approver saw held.
    let read_old =
        |known: &Known| read(known.approved.filter(|_| known.approved == known.current)?);
    let Some((new, is_analysed)) = read_new(column).zip(read_new(job.people_of(column))) else {
        return false;
    };
    let is_far = |&person: &usize| {
        is_analysed[person] != 0.0
            && (new[person] - mean).powi(2) > MAX_DEVIATIONS.powi(2) * variance
    };
    let far: Vec<usize> = (0..values.people).filter(is_far).collect();
    let approved = approved_versions(job, column)
        .filter(|&(index, _)| coverage::covers_variants(job, column, index));
    let mut approved = approved.filter_map(|(index, known)| {
        Some((read_old(known)?, read_old(&job.view.entries[job.view.people_of(index)?])?))
    });
    approved.any(|(old, was_analysed)| {
        let then = Spread::of(job.columns[column].spec.role, &old, &was_analysed);
        let was_far = |x: f64| (x - then.mean).abs() > MIN_APPROVED_DEVIATIONS * then.deviation;
        far.iter().all(|&p| was_analysed[p] != 0.0 && new[p] == old[p] && was_far(old[p]))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_more_person_seldom_changes_the_moments_that_a_site_contributes() {
        let values: Vec<f64> = (0..1100).map(|i| 170.0 + 10.0 * f64::from(i * i).sin()).collect();
        let moments = |n| Spread::of(Role::Outcome, &values[..n], &vec![1.0; n]).coarse_moments();
        assert!((1000..1100).filter(|&n| moments(n) != moments(n + 1)).count() <= 10);
        assert_eq!(moments(MIN_MOMENT_PEOPLE - 1), [0.0; 4]);
    }
}
