//! The share check: a scan's people and its trait must not be almost all one or two sites' own.
//!
//! A site's *weight* is its number of analysed people or, for the trait, its sum of squares about its
//! own mean. A site that fills the trait with a constant thus has no weight, and one that uses too
//! small a unit has nearly all. A column that fails needs the consent of the sites that it exposes.
//!
//! The pair check sees a registered site covariate only over everyone. So here each site at which it varies
//! among the analysed people weighs one, and the same rule asks for three of them or none.
//!
//! Like the outlier check, this runs before the columns are in the history, so it opens only blurred totals of
//! rounded weights, and votes.

use std::collections::BTreeMap;

use cofit_core::defence::Defence;
use cofit_core::shares::{MIN_ANALYSED_PEOPLE, Share, compare_weights, rounded, site_weight};
use cofit_core::{Digest, SecureSum, side_by_side};

use super::approval::Check;
use super::column::{HAZARD_SUFFIX, Role};
use super::coverage::covers_variants;
use super::distance::common_people;
use super::evaluate::Evaluator;
use super::job::{CheckJob, NewColumn, Target};
use super::pair::{Comparer, Pairs};
use super::verdict::Concentration;
use crate::counts::count_sites;
use crate::{Consortium, MIN_SITES};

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
    /// Whether this site, alone or with one other, has nearly all of the people or the trait.
    pub(crate) is_nearly_mine: bool,
}

/// How one sum is divided among the sites.
#[derive(Clone, Copy)]
struct Division {
    own: Share,
    has_dominant_site: bool,
    counting_sites: usize,
}

impl Division {
    /// Compares the sites' rounded `weights`, and then counts the dominant and the counting sites of each.
    async fn of_each(weights: Vec<f64>, secret: Digest, sum: &mut impl SecureSum) -> Vec<Self> {
        let shares =
            Vec::from_iter(compare_weights(&weights, secret, sum).await.into_iter().map(|it| it.0));
        let votes = shares.iter().flat_map(|&share| [share == Share::Dominant, share.counts()]);
        let votes = count_sites(votes.collect(), sum).await;
        let division = |(own, &[dominant, counting_sites]): (Share, &[usize; 2])| Self {
            own,
            has_dominant_site: dominant > 0,
            counting_sites,
        };
        shares.into_iter().zip(votes.as_chunks().0).map(division).collect()
    }

    /// Returns whether one or two sites have nearly all of the sum.
    fn is_dominated(self) -> bool {
        self.has_dominant_site || (1..MIN_SITES).contains(&self.counting_sites)
    }

    /// Returns whether this site is one of them.
    fn exposes_me(self) -> bool {
        self.own == Share::Dominant || self.own.counts() && self.counting_sites < MIN_SITES
    }
}

/// Tests those of the job's `columns` that are weighed, in about four rounds.
pub(crate) async fn find_exposures(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: Vec<usize>,
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Shares {
    let mut shares = Shares(columns.iter().map(|&column| (column, None)).collect());
    let weighed = columns.into_iter().filter_map(|at| Some((at, weight(&job.columns[at])?)));
    let (tested, weights): (Vec<usize>, Vec<f64>) = weighed.unzip();
    if tested.is_empty() || !Defence::MinSampleCount.is_enabled() {
        return shares;
    }
    let has_people =
        |column: usize| job.columns[column].summary.spread.people >= MIN_ANALYSED_PEOPLE;
    let mine = tested.iter().map(|&column| needed_sites(job, column) > 0 && has_people(column));
    let mine = Vec::from_iter(mine);
    let (divisions, with_people) = side_by_side(
        sum,
        |mut sum| async move { Division::of_each(weights, job.view.blur_secret, &mut sum).await },
        |mut sum| async move { count_sites(mine, &mut sum).await },
    )
    .await;

    let mut failed = Vec::new();
    for ((column, division), with_people) in tested.into_iter().zip(divisions).zip(with_people) {
        let (concentration, is_exposed) = if (1..needed_sites(job, column)).contains(&with_people) {
            (Concentration::FewSites, has_people(column))
        } else if division.is_dominated() {
            (Concentration::Dominated, division.exposes_me())
        } else {
            continue;
        };
        let [_, _, objects] = Comparer::new(job, column).compare(Target::Zero);
        let objects = objects
            && (division.is_dominated()
                || !has_consented_to_stratum(job, pairs, evaluator, column));
        let is_nearly_mine = division.exposes_me() && is_people_or_trait(&job.columns[column]);
        failed.push((column, (concentration, is_nearly_mine), is_exposed && objects));
    }
    let objections = failed.iter().map(|&(column, _, needs_my_consent)| {
        needs_my_consent && !(is_approved(job, pairs, column) && consents(job, column))
    });
    let objections = count_sites(objections.collect(), sum).await;
    for ((column, (concentration, is_nearly_mine), needs_my_consent), sites) in
        failed.into_iter().zip(objections)
    {
        let (is_approved, is_objected_to) = (is_approved(job, pairs, column), sites > 0);
        let exposure = Exposure {
            concentration,
            is_approved,
            is_objected_to,
            needs_my_consent,
            is_nearly_mine,
        };
        shares.0.insert(column, Some(exposure));
    }
    shares
}

/// Returns whether this site has consented to an earlier scan of the stratum that `column` has, at as many sites and
/// of mostly the same people. Each trait has gaps of its own, so no later set of people would repeat that one exactly.
fn has_consented_to_stratum(
    job: &CheckJob,
    pairs: &Pairs,
    evaluator: &Evaluator,
    column: usize,
) -> bool {
    let selection = |set| {
        let analysis = evaluator.analysis(job.definition_in(set)?).unwrap_or_default();
        Some((analysis.stratum, analysis.filters))
    };
    let people = |set| evaluator.values.as_ref()?.read_bits(job.stored_digest(set)?);
    let (own, sites) = (Target::Column(column), pairs.column(column).nonzero);
    let has_most = |earlier| {
        let (ours, theirs) = (people(own)?, people(earlier)?);
        let larger = common_people(&ours, &ours).max(common_people(&theirs, &theirs));
        Some(2 * common_people(&ours, &theirs) > larger)
    };
    job.view.consents.iter().filter(|it| it.other.is_none()).any(|consent| {
        let (earlier, entry) =
            (Target::Entry(consent.approved), &job.view.entries[consent.approved].entry);
        entry.spec.is_analysed_people()
            && entry.nonzero == sites
            && covers_variants(job, column, consent.approved)
            && selection(earlier) == selection(own)
            && has_most(earlier) == Some(true)
    })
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

/// Says for each of `columns` whether this site, alone or else with one other, has nearly all of its privacy
/// group's people or trait. A scan without the group would show their sum. It takes about three rounds if there
/// are several groups.
pub(crate) async fn dominates_its_group(
    consortium: &Consortium<'_>,
    columns: &[NewColumn],
    secret: Digest,
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    let Consortium { groups, me, .. } = *consortium;
    let weighed = columns.iter().enumerate().filter(|(_, column)| is_people_or_trait(column));
    let weighed = Vec::from_iter(weighed.filter_map(|(at, column)| Some((at, weight(column)?))));
    let mut dominates = vec![false; columns.len()];
    if groups.len() < 2 || weighed.is_empty() {
        return dominates;
    }
    let in_each_group = |&(_, weight): &(usize, f64)| {
        groups.iter().map(move |group| if group.contains(me) { weight } else { 0.0 })
    };
    let divisions =
        Division::of_each(weighed.iter().flat_map(in_each_group).collect(), secret, sum).await;
    for (index, division) in divisions.into_iter().enumerate() {
        dominates[weighed[index / groups.len()].0] |= match division.has_dominant_site {
            true => division.own == Share::Dominant,
            false => division.exposes_me(),
        };
    }
    dominates
}

/// Says whether one or two sites have nearly all of each of the `weights`, in about three rounds.
pub(crate) async fn are_dominated(
    weights: &[f64],
    secret: Digest,
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    dominating_sites(weights, secret, sum).await.iter().map(Option::is_some).collect()
}

/// Does the same, and says for each weight that is dominated whether this site is one of those.
pub(crate) async fn dominating_sites(
    weights: &[f64],
    secret: Digest,
    sum: &mut impl SecureSum,
) -> Vec<Option<bool>> {
    if weights.is_empty() || !Defence::MinSampleCount.is_enabled() {
        return vec![None; weights.len()];
    }
    let divisions =
        Division::of_each(weights.iter().copied().map(rounded).collect(), secret, sum).await;
    divisions.into_iter().map(|it| it.is_dominated().then(|| it.exposes_me())).collect()
}

fn is_people_or_trait(column: &NewColumn) -> bool {
    matches!(column.spec.role, Role::Analysed | Role::Outcome)
}

/// Returns this site's rounded weight in a column, or `None` if no site weighs that column.
fn weight(NewColumn { scan, spec, summary }: &NewColumn) -> Option<f64> {
    let spread = &summary.spread;
    match spec.role {
        _ if scan.is_none() => None,
        // The hazards' variance grows with the square of the event rate, and a site's information only with the rate.
        Role::Outcome if spec.name.contains(HAZARD_SUFFIX) => {
            Some(site_weight(spread.people, spread.deviation))
        }
        Role::Analysed => Some(site_weight(spread.people, 1.0)),
        Role::Outcome => Some(site_weight(spread.people, spread.deviation.powi(2))),
        role => (role.is_local() && spec.registered).then(|| (spread.min < spread.max).into()),
    }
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
