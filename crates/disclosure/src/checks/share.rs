//! The share check: a scan's people and its trait must not be almost all one or two sites' own.
//!
//! A site's *weight* is its number of analysed people or, for the trait, its sum of squares about its
//! own mean. A site that fills the trait with a constant thus has no weight, and one that uses too
//! small a unit has nearly all. A column that fails needs the consent of the sites that it exposes.
//!
//! Like the outlier check, this runs before the columns are in the history, so it opens only totals of
//! rounded weights, and votes.

use std::collections::BTreeMap;

use cofit_core::defence::Defence;
use cofit_core::{MIN_SITE_SHARE, SecureSum};

use super::approval::Check;
use super::column::{ColumnSource, Role, ScanDefinition};
use super::job::{CheckJob, MIN_ANALYSED_PEOPLE, NewColumn, Target};
use super::pair::{Comparer, Pairs};
use super::verdict::Concentration;
use crate::counts::count_sites;
use crate::{Consortium, MIN_SITES};

/// The most that one site may weigh, as a multiple of all the others together. That is 90%.
const MAX_ODDS: f64 = 9.0;
/// The ratio between neighbouring values to which weights are rounded.
const GRID_RATIO: f64 = 1.2;
/// The largest weight that is added. It is far inside the range of a secure sum.
const MAX_WEIGHT: f64 = 1e66;
/// A site's vote for a share that counts in full. A smaller share gets a part of it, rounded down.
const FULL_VOTE: i64 = 16;
/// How much more than is needed of a scan three sites must have of the genotyped people, for the
/// consortium to count as balanced.
const BALANCE_MARGIN: f64 = 4.0;
/// In an unbalanced consortium, a site counts in full with this part of its share of the genotyped.
const MIN_PART_OF_OWN_SHARE: f64 = 0.1;

/// The results of the share check. Each column that was tested has an entry, which is `None` if it passed.
pub(crate) struct Shares(pub(crate) BTreeMap<usize, Option<Exposure>>);

/// A column that fails the share check.
pub(crate) struct Exposure {
    pub(crate) concentration: Concentration,
    /// Whether the scan's approval covers this, so that it waits only for consent.
    pub(crate) is_approved: bool,
    /// Whether some exposed site has not consented.
    pub(crate) is_objected_to: bool,
    /// Whether this site is exposed, and the history has no consent of it to that.
    pub(crate) needs_my_consent: bool,
}

/// This site's part of one column.
struct Part {
    /// Its share of the column's weight, or `None` if no site has any.
    share: Option<f64>,
    /// Its share of the genotyped people at the scan's sites.
    genotyped: f64,
    /// Whether it counts towards the number of sites that a scan needs.
    has_people: bool,
}

impl Part {
    /// Returns whether this site outweighs all others. A site that has most of the genotyped people
    /// may do so in proportion, or a consortium with one huge site could run nothing.
    fn dominates(&self) -> bool {
        let (share, genotyped) = (self.share.unwrap_or(0.0), self.genotyped.max(0.5));
        share * (1.0 - genotyped) > MAX_ODDS * (1.0 - share) * genotyped
    }

    /// Returns the share from which this site counts in full.
    fn full_share(&self, is_balanced: bool) -> f64 {
        let own = MIN_SITE_SHARE.min(MIN_PART_OF_OWN_SHARE * self.genotyped);
        if is_balanced || own == 0.0 { MIN_SITE_SHARE } else { own }
    }
}

/// For each weighed column, this site's share of the genotyped people at its scan's sites, and whether
/// those sites are balanced. Neither depends on the column's values, so no check need come first.
#[derive(Default)]
pub(crate) struct SiteSizes(BTreeMap<usize, (f64, bool)>);

impl SiteSizes {
    /// Compares this site's number of genotyped `people` with the others', in two rounds.
    pub(crate) async fn sum(
        job: &CheckJob<'_>,
        columns: &[usize],
        people: usize,
        sum: &mut impl SecureSum,
    ) -> Self {
        let tested = tested_columns(job, columns);
        if tested.is_empty() {
            return Self::default();
        }
        let genotyped =
            |&column: &usize| on_grid(own_scan(job, column).map_or(0, |_| people) as f64);
        let mine = Vec::from_iter(tested.iter().map(genotyped));
        let shares =
            Vec::from_iter(pool(mine, sum).await.into_iter().map(|share| share.unwrap_or(0.0)));
        let votes = shares.iter().map(|&share| vote(share, BALANCE_MARGIN * MIN_SITE_SHARE));
        let are_balanced = sum.sum_i64(votes.collect()).await.into_iter().map(are_enough);
        Self(tested.into_iter().zip(shares.into_iter().zip(are_balanced)).collect())
    }
}

fn tested_columns(job: &CheckJob, columns: &[usize]) -> Vec<usize> {
    let is_tested =
        |&column: &usize| is_weighed(&job.columns[column]) && Defence::MinSampleCount.is_enabled();
    columns.iter().copied().filter(is_tested).collect()
}

/// Returns a column's scan, if this site is in it.
fn own_scan<'a>(job: &'a CheckJob, column: usize) -> Option<&'a ScanDefinition> {
    let scan = job.scan_of(column).map(|scan| &scan.submission.scan);
    scan.filter(|scan| scan.sites.contains(job.consortium.me))
}

/// Adds the sites' weights, and returns this site's share of each total that is not zero.
async fn pool(mine: Vec<f64>, sum: &mut impl SecureSum) -> Vec<Option<f64>> {
    let totals = sum.sum_f64(mine.clone()).await;
    let share = |(mine, total): (f64, f64)| (total > 0.0).then(|| (mine / total).min(1.0));
    Vec::from_iter(mine.into_iter().zip(totals).map(share))
}

fn vote(share: f64, full: f64) -> i64 {
    (FULL_VOTE as f64 * (share / full).min(1.0)) as i64
}

fn are_enough(votes: i64) -> bool {
    votes >= MIN_SITES as i64 * FULL_VOTE
}

/// Tests who is analysed and the trait among the job's `columns`, in at most three rounds.
pub(crate) async fn find_exposures(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: Vec<usize>,
    sizes: &SiteSizes,
    source: &impl ColumnSource,
    sum: &mut impl SecureSum,
) -> Shares {
    let mut shares = Shares(columns.iter().map(|&column| (column, None)).collect());
    let tested = tested_columns(job, &columns);
    if tested.is_empty() {
        return shares;
    }
    let parts = pool_weights(job, &tested, sizes, source, sum).await;
    let full_share = |index: usize| parts[index].full_share(sizes.0[&tested[index]].1);
    let votes = parts.iter().enumerate().flat_map(|(index, part)| {
        let capped = vote(part.share.unwrap_or(0.0), full_share(index));
        [part.dominates().into(), capped, part.has_people.into()]
    });
    let votes = sum.sum_i64(votes.collect()).await;

    let mut failed = Vec::new();
    for (index, &[dominating, capped, with_people]) in votes.as_chunks().0.iter().enumerate() {
        let (column, part) = (tested[index], &parts[index]);
        let Some(share) = part.share else { continue };
        let (concentration, is_exposed) = if with_people < needed_sites(job, column) as i64 {
            (Concentration::FewSites, share > 0.0)
        } else if dominating > 0 || !are_enough(capped) {
            let counts_in_full = !are_enough(capped) && share >= full_share(index);
            (Concentration::Dominated, part.dominates() || counts_in_full)
        } else {
            continue;
        };
        let [_, _, objects] = Comparer::new(job, column).compare(Target::Zero);
        failed.push((column, concentration, is_exposed && objects));
    }
    let objections = failed.iter().map(|&(column, _, needs_my_consent)| {
        needs_my_consent && !(is_approved(job, pairs, column) && consents(job, column))
    });
    let objections = count_sites(objections.collect(), sum).await;
    for ((column, concentration, needs_my_consent), sites) in failed.into_iter().zip(objections) {
        let (is_approved, is_objected_to) = (is_approved(job, pairs, column), sites > 0);
        let exposure = Exposure { concentration, is_approved, is_objected_to, needs_my_consent };
        shares.0.insert(column, Some(exposure));
    }
    shares
}

impl Shares {
    /// Returns those of a scan's columns that fail the check.
    pub(crate) fn of(
        &self,
        job: &CheckJob,
        scan: usize,
    ) -> impl Iterator<Item = (usize, &Exposure)> {
        let own = self.0.range(job.scans[scan].columns.clone());
        own.filter_map(|(&column, exposure)| Some((column, exposure.as_ref()?)))
    }

    /// Returns whether an approved scan waits for this site's consent.
    pub(crate) fn withholds_consent(&self, job: &CheckJob, scan: usize) -> bool {
        self.of(job, scan).any(|(column, exposure)| {
            exposure.is_approved && exposure.needs_my_consent && !consents(job, column)
        })
    }
}

/// Says for each of `columns` whether this site outweighs the rest of its privacy group, so that a
/// scan without the group would show nearly this site's own sum. It takes a round if there are several.
pub(crate) async fn dominates_its_group(
    consortium: &Consortium<'_>,
    columns: &[NewColumn],
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    let Consortium { groups, me, .. } = *consortium;
    let weighed = Vec::from_iter((0..columns.len()).filter(|&column| is_weighed(&columns[column])));
    let mut dominates = vec![false; columns.len()];
    if groups.len() < 2 || weighed.is_empty() {
        return dominates;
    }
    let in_each_group = |&column: &usize| {
        groups
            .iter()
            .map(move |group| if group.contains(me) { weight(&columns[column]) } else { 0.0 })
    };
    let mine = Vec::from_iter(weighed.iter().flat_map(in_each_group));
    let totals = sum.sum_f64(mine.clone()).await;
    for (index, (mine, total)) in mine.into_iter().zip(totals).enumerate() {
        dominates[weighed[index / groups.len()]] |= mine > 0.0 && mine > MAX_ODDS * (total - mine);
    }
    dominates
}

/// Says whether one or two sites have nearly all of each weight, in two rounds like the first two of
/// [`find_exposures`]. Each of `weights` names the column whose scan it belongs to.
pub(crate) async fn are_dominated(
    weights: &[(usize, f64)],
    sizes: &SiteSizes,
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    if !Defence::MinSampleCount.is_enabled() {
        return vec![false; weights.len()];
    }
    let shares = pool(weights.iter().map(|it| on_grid(it.1)).collect(), sum).await;
    let votes = weights.iter().zip(&shares).flat_map(|((column, _), &share)| {
        let (genotyped, is_balanced) = sizes.0[column];
        let part = Part { share, genotyped, has_people: true };
        [part.dominates().into(), vote(share.unwrap_or(0.0), part.full_share(is_balanced))]
    });
    let votes = sum.sum_i64(votes.collect()).await;
    let fails = |(&[dominating, capped], share): (&[i64; 2], Option<f64>)| {
        share.is_some() && (dominating > 0 || !are_enough(capped))
    };
    votes.as_chunks().0.iter().zip(shares).map(fails).collect()
}

fn is_weighed(NewColumn { scan, spec, .. }: &NewColumn) -> bool {
    scan.is_some() && matches!(spec.role, Role::Analysed | Role::Outcome)
}

/// Returns this site's rounded weight in a column.
fn weight(column: &NewColumn) -> f64 {
    let spread = &column.summary.spread;
    let each = match column.spec.role {
        _ if spread.people < MIN_ANALYSED_PEOPLE => 0.0,
        Role::Analysed => 1.0,
        _ => spread.deviation.powi(2),
    };
    on_grid(spread.people as f64 * each)
}

fn on_grid(weight: f64) -> f64 {
    GRID_RATIO.powf(weight.min(MAX_WEIGHT).log(GRID_RATIO).round())
}

/// Adds the sites' rounded weights, and returns this site's part of each column.
async fn pool_weights(
    job: &CheckJob<'_>,
    columns: &[usize],
    sizes: &SiteSizes,
    source: &impl ColumnSource,
    sum: &mut impl SecureSum,
) -> Vec<Part> {
    let weights = columns.iter().map(|&column| weight(&job.columns[column]));
    let shares = pool(weights.collect(), sum).await;
    let part = |(index, &column): (usize, &usize)| {
        // A rare trait often has no case at a site, and an ordinary scan must not be held for that.
        let people = match (job.columns[column].summary.spread.people, own_scan(job, column)) {
            (0, Some(scan)) if !job.is_strict() && needed_sites(job, column) > 0 => {
                source.people_of_one_class(&scan.recipe)
            }
            (people, _) => people,
        };
        Part {
            share: shares[index],
            genotyped: sizes.0[&column].0,
            has_people: people >= MIN_ANALYSED_PEOPLE,
        }
    };
    columns.iter().enumerate().map(part).collect()
}

/// Returns how many sites must have people, if `column` is the first of its scan, and otherwise zero.
///
/// With fewer than a privacy group has, one of them could solve the totals for the others' allele
/// counts. A smaller consortium has accepted that.
fn needed_sites(job: &CheckJob, column: usize) -> usize {
    let group = job.consortium.rules.min_group_size as usize;
    match job.scan_of(column).filter(|scan| scan.columns.start == column) {
        Some(scan) if scan.submission.scan.sites.len() >= group => group,
        _ => 0,
    }
}

/// Returns whether an approved hold covers a column's failure. A hold for its outliers does, and one
/// for its being zero at nearly every site, since each shows the approver that few supply the column.
fn is_approved(job: &CheckJob, pairs: &Pairs, column: usize) -> bool {
    let spec = Some(&job.columns[column].spec);
    job.scan_of(column).is_some_and(|scan| {
        scan.is_exempt_from(Check::Share, spec)
            || scan.is_exempt_from(Check::Outlier, spec)
            || scan.is_exempt_from(Check::Pair, None)
                && pairs.pair(column, Target::Zero).needs_consent()
    })
}

/// Returns whether this site's operator has consented to the column's scan.
fn consents(job: &CheckJob, column: usize) -> bool {
    let approval = job.scan_of(column).and_then(|scan| scan.submission.approval.as_ref());
    approval.is_some_and(|approval| approval.consent)
}
