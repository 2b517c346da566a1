//! The part of the pair check that applies to each variant.
//!
//! Two columns pass if they differ at three sites, in ten people. But a site adds nothing at a variant that it
//! does not carry, so its people hide nobody there. If two columns differ in under ten people at some site, and are
//! equal at another, the scan therefore records a [`CloseDifference`], by which each of its rows is judged.
//!
//! Where every site differs in nobody or in ten people, only a site's own sums could show, and [`super::dominance`]
//! judges that for the whole scan. The strict policy instead asks of every difference that three of its sites
//! carry a variant, or none. So does a scan that shows what the sample lacks: the sums of each genotype or of the
//! cases, or the products with a conditioning variant.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Coding, SecureSum, SiteName, SiteSet, VariantIndex};
use minicbor::{Decode, Encode};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::column_difference::differing_people;
use super::decide::JobVerdicts;
use super::digest::ColumnDigest;
use super::distance::MIN_DIFFERING_PEOPLE;
use super::evaluate::Evaluator;
use super::history::HistoryError;
use super::job::{CheckJob, Target};
use super::messages::gather;
use super::pair::{Comparer, Pairs};
use super::verdict::{CheckVerdict, Voters};
use super::versions::{self, Measured, Pair, are_few_people};
use crate::counts::{Counts, count_sites};
use crate::{MIN_SITES, VariantEligibility};

/// The sites at which a scan differs from an earlier one, some of them in only a few people.
///
/// A row is withheld if just one or two of these sites carry its variant, unless one of those is `hiding`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct CloseDifference {
    /// All the sites at which the scans differ.
    #[n(0)]
    pub sites: SiteSet,
    /// Those of them at which ten people or more do, also among those with calls at any batch of variants.
    #[n(1)]
    pub hiding: SiteSet,
}

impl CloseDifference {
    /// Returns for how many of the three sites that a variant needs this `site` counts, if it carries the variant.
    pub fn weight_of(&self, site: &SiteName) -> u32 {
        if self.hiding.contains(site) { MIN_SITES as u32 } else { self.sites.contains(site).into() }
    }

    /// Returns whether the sites whose files hold `variant` could pass the rule.
    pub fn allows(
        &self,
        census: &VariantEligibility,
        freeze_sites: &SiteSet,
        variant: VariantIndex,
    ) -> bool {
        census.holders_among(variant, freeze_sites, &self.hiding) > 0
            || census.holders_among(variant, freeze_sites, &self.sites) >= MIN_SITES
            || census.is_lacked_by(variant, freeze_sites, &self.sites)
    }
}

/// A column of an admitted scan that differs from an earlier one at some sites, and equals it at others.
struct PartialDifference {
    scan: usize,
    pair: Pair,
    differs_here: bool,
    /// Whether this site's differing people are enough to hide those of others.
    hides: bool,
}

/// Returns each admitted scan's close differences. Under the strict policy, it adds the sites of every difference
/// to the scan's voters instead. It takes no round if every new column is a repeat or differs everywhere.
pub(crate) async fn close_differences(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    outcome: &mut JobVerdicts,
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Result<BTreeMap<usize, BTreeSet<CloseDifference>>, HistoryError> {
    let mut partial = partial_differences(job, pairs, outcome, sum).await;
    if !job.is_strict() {
        keep_close(job, pairs, evaluator, &mut partial, sum).await;
    }
    let mut found = BTreeMap::<_, BTreeSet<_>>::new();
    if partial.is_empty() {
        return Ok(found);
    }
    let mine = partial.iter().map(|it| [it.differs_here, it.hides]);
    let answers = gather(Vec::from_iter(mine), sum).await?;
    if answers.iter().any(|answer| answer.len() != partial.len()) {
        return Err(HistoryError::Peer);
    }
    let (sites, absent) = (job.consortium.sites, job.consortium.absent_sites());
    for (index, PartialDifference { scan, pair: (_, target), .. }) in
        partial.into_iter().enumerate()
    {
        let [present, hiding] = [0, 1].map(|flag| {
            sites.iter().zip(&answers).filter(move |it| it.1[index][flag]).map(|it| it.0)
        });
        let absent = absent.iter().filter(|site| match target {
            Target::Entry(entry) if pairs.involves_absent_site(target) => {
                job.view.entries[entry].sites().contains(site)
            }
            _ => false,
        });
        let (differing, hiding): (_, SiteSet) =
            (present.chain(absent).cloned().collect(), hiding.cloned().collect());
        match &mut outcome.verdicts[scan] {
            CheckVerdict::Admitted(voters) if job.is_strict() => {
                voters.include(&Voters(vec![differing]))
            }
            // Every row has carriers at three sites, so it would have one at a hiding site.
            _ if sites.len() - hiding.len() < MIN_SITES => {}
            _ => drop(
                found.entry(scan).or_default().insert(CloseDifference { sites: differing, hiding }),
            ),
        }
    }
    Ok(found)
}

/// Lists the partial differences of the columns that join the history, in up to one round.
async fn partial_differences(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    outcome: &JobVerdicts,
    sum: &mut impl SecureSum,
) -> Vec<PartialDifference> {
    let (mut candidates, mut agrees) = (Vec::new(), Vec::new());
    for column in (0..job.columns.len()).filter(|&column| outcome.standings[column].is_some()) {
        let Some(scan) = job.columns[column].scan else { continue };
        let (comparer, summary) = (Comparer::new(job, column), &job.columns[column].summary);
        let is_visible = |target: &Target| match *target {
            // The sites at which a shared column varies are counted with the variant's carriers.
            Target::Zero => job.columns[column].spec.role.is_local(),
            Target::Entry(_) => true,
            Target::Column(index) => outcome.standings[index].is_some(),
        };
        // A column that came after the first of this one's repeats has withheld those variants itself.
        let earlier = pairs.notable_targets(column).filter(is_visible);
        for target in earlier.take_while(|&target| pairs.pair(column, target).differs > 0) {
            let totals = pairs.pair(column, target);
            // The rules for privacy groups cover a difference of whole groups.
            if totals.counts >= MIN_SITES
                && !(job.is_strict() && pairs.differing_in_weight.contains(&(column, target)))
                && pairs.differing_in_job(column, target) < sum.site_count()
                && !pairs.site_sets.equal_where_shared.contains(&(column, target))
            {
                let has_part = match target {
                    Target::Zero => summary.spread.people > 0,
                    _ => summary.digests.used != ColumnDigest::ZERO,
                };
                let ([_, differs_here, _], pair) = (comparer.compare(target), (column, target));
                candidates.push(PartialDifference { scan, pair, differs_here, hides: false });
                agrees.push(has_part && !differs_here);
            }
        }
    }
    let mut agreeing = count_sites(agrees, sum).await.into_iter();
    candidates.retain(|_| agreeing.next() > Some(0));
    candidates
}

/// Keeps the differences in which some site has only a few people, in up to one round.
async fn keep_close(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    evaluator: &Evaluator<'_>,
    partial: &mut Vec<PartialDifference>,
    sum: &mut impl SecureSum,
) {
    let measure = |it: &PartialDifference| {
        (measure(job, evaluator, it.pair), has_few_with_calls(job, evaluator, it.pair))
    };
    let measured: Vec<_> = partial.par_iter().map(measure).collect();
    let mut mine = Counts::new(MIN_DIFFERING_PEOPLE * sum.site_count());
    let shows_parts = |difference: &PartialDifference| {
        let analysis = evaluator.analysis(&job.scans[difference.scan].submission.scan);
        let (column, target) = difference.pair;
        // The parts are added up over everybody in `N`, whose set has its own differences.
        let is_opened =
            !job.is_only_weighted(Target::Column(column)) && !job.is_only_weighted(target);
        let is_waived = pairs.differing_in_weight.contains(&difference.pair);
        analysis.filter(|it| is_opened || !it.conditioning.is_empty() && !is_waived).is_some_and(
            |it| {
                it.options.coding != Coding::Additive
                    || it.options.case_frequencies
                    || !it.conditioning.is_empty()
            },
        )
    };
    for (difference, (counts @ [people, weighted, _], has_few_with_calls)) in
        partial.iter_mut().zip(measured)
    {
        let is_few = people > 0 && weighted < MIN_DIFFERING_PEOPLE || has_few_with_calls;
        difference.hides = difference.differs_here && !is_few && !shows_parts(difference);
        counts.into_iter().chain([is_few.into()]).for_each(|it| mine.push(it));
    }
    let totals = mine.sum(sum).await;
    let mut totals = (0..).map(|at| [0, 1, 2, 3].map(|field| totals.get(4 * at + field)));
    partial.retain(|difference| {
        let [people @ .., sites_with_few] = totals.next().unwrap_or_default();
        // A pair that differs in a few people altogether was admitted only by an approval of just that.
        let is_approved = are_few_people(people) && !pairs.involves_absent_site(difference.pair.1);
        sites_with_few > 0 && !is_approved || shows_parts(difference)
    });
}

/// Returns this site's [counts](Measured::counts) of the people in whom a pair differs.
fn measure(job: &CheckJob, evaluator: &Evaluator, pair @ (column, target): Pair) -> [usize; 3] {
    let measured = match target {
        Target::Zero => evaluator
            .stored(job.columns[column].summary.digests.used)
            .map_or(Measured::LOST, |own| {
                Measured::of(&own, &vec![0.0; own.len()], evaluator.withdrawn())
            }),
        _ => versions::measure(job, evaluator, pair),
    };
    measured.counts()
}

/// Returns whether only a few of the people in whom a pair differs here have calls, at the variants that some lack.
fn has_few_with_calls(job: &CheckJob, evaluator: &Evaluator, pair: Pair) -> bool {
    let missing =
        evaluator.missing_calls().map(|it| it.0).filter(|it| it.patterns().next().is_some());
    let values = || Some((missing?, versions::differing_values(job, evaluator, pair)?));
    values().is_some_and(|(missing, [own, other])| {
        let people = Vec::from_iter(differing_people(&own, &other));
        missing.patterns().any(|pattern| {
            let called = people.iter().filter(|&&person| pattern.is_called(person));
            (1..MIN_DIFFERING_PEOPLE).contains(&called.take(MIN_DIFFERING_PEOPLE).count())
        })
    })
}
