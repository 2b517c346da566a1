//! Judges the remainders from totals, and finds what each column that fails needs.
//!
//! A remainder of a few people needs an approval. It also needs their sites' consent if it is the plain difference of
//! two scans, as in the pair check. A remainder that one or two sites dominate needs those sites' consent.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{SecureSum, side_by_side};

use super::proposal::{Proposal, columns_among, is_only_value, unshared_people};
use super::regression::Site;
use super::selection::People;
use super::{Explained, FewPeople, Inputs, Subtractions, Test};
use crate::MIN_SITES;
use crate::checks::column::Role;
use crate::checks::distance::MIN_DIFFERING_PEOPLE;
use crate::checks::distance::combinations::are_of_few_people;
use crate::checks::distance::common_people;
use crate::checks::distance::remainder::Remainder;
use crate::checks::dominance::Dominance;
use crate::checks::job::{CheckJob, Target};
use crate::checks::pair::Comparer;
use crate::checks::share::dominating_sites;
use crate::checks::versions::Pair;
use crate::counts::{Counts, count_sites};

/// Whose a remainder is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Whose {
    Nobody,
    Many,
    FewPeople,
    FewSites,
}

/// What the sites have found of one remainder.
#[derive(Clone, Copy)]
pub(super) struct Judged {
    pub(super) whose: Whose,
    /// Whether some site has a part in it, but of only a few people.
    pub(super) has_small_part: bool,
    /// Whether it fails, and this site is one of those that it exposes.
    exposes_me: bool,
}

/// For each explained test, what was found of the sites' own remainders, and then of each proposal's.
pub(super) struct Totals(pub(super) Vec<Vec<Judged>>);

impl Explained<'_> {
    fn remainders(&self) -> impl Iterator<Item = Remainder> {
        [self.own].into_iter().chain(self.proposals.iter().map(|it| it.1))
    }

    /// Returns whether the sites' shares alone can fail a remainder. Otherwise it is enough if three sites have a part.
    ///
    /// A covariate's square or a hazard can have nearly all its remainder at the site with the widest range.
    fn is_weighed(&self, job: &CheckJob) -> bool {
        let spec = &job.columns[self.test.column].spec;
        spec.role == Role::Outcome
            && !spec.is_from_times()
            && !self.has_lost
            && self.test.selection.people != People::OfSomeGroups
    }
}

impl Totals {
    /// Takes one round, and four more if anything is left.
    pub(super) async fn sum(
        site: &Site<'_>,
        explained: &[Explained<'_>],
        sum: &mut impl SecureSum,
    ) -> Self {
        let job = site.inputs.job;
        let all = Vec::from_iter(
            explained.iter().flat_map(|it| it.remainders().map(move |left| (it, left))),
        );
        let flags = all.iter().flat_map(|(_, left)| {
            [left.people > 0, (1..MIN_DIFFERING_PEOPLE).contains(&left.people)]
        });
        let sites = count_sites(flags.collect(), sum).await;
        let sites: &[[usize; 2]] = sites.as_chunks().0;
        let open = Vec::from_iter(all.iter().zip(sites).filter(|it| it.1[0] > 0).map(|it| *it.0));
        let parts = &Vec::from_iter(open.iter().map(|it| it.1));

        let weights = &Vec::from_iter(
            open.iter().flat_map(|(it, left)| [left.squares, called_people(site, it.test)]),
        );
        let (few, dominated) = match open.is_empty() {
            true => Default::default(),
            false => {
                let secret = job.view.blur_secret;
                let few = |mut sum| async move { are_of_few_people(parts, &mut sum).await };
                let dominated =
                    |mut sum| async move { dominating_sites(weights, secret, &mut sum).await };
                side_by_side(sum, few, dominated).await
            }
        };
        let (mut few, mut dominated) = (few.into_iter(), dominated.chunks(2));
        let mut judged = all.iter().zip(sites).map(|(&(it, left), &[sites, small_parts])| {
            let has_part = left.people > 0;
            let by_count = (1..MIN_SITES).contains(&sites).then_some(has_part);
            let are_few = sites > 0 && few.next() == Some(true);
            let dominated = match (sites > 0).then(|| dominated.next()).flatten() {
                // Where one site has nearly all the people with calls, the rules for rows judge its share.
                Some(&[by_share, None]) if it.is_weighed(job) => by_share,
                // Other sites may have about as much left, but so little that it passes for rounding.
                Some(&[by_share, _]) => by_share.and(by_count),
                _ => None,
            };
            let (whose, exposes_me) = match dominated {
                _ if sites == 0 => (Whose::Nobody, false),
                _ if are_few => (Whose::FewPeople, has_part),
                Some(exposes_me) => (Whose::FewSites, exposes_me),
                None => (Whose::Many, false),
            };
            Judged { whose, has_small_part: small_parts > 0, exposes_me }
        });
        Self(
            explained
                .iter()
                .map(|it| judged.by_ref().take(1 + it.proposals.len()).collect())
                .collect(),
        )
    }
}

/// Returns how many of a test's analysed people here have calls, or zero unless it is of a class of variants.
fn called_people(site: &Site, test: &Test) -> f64 {
    let job = site.inputs.job;
    let analysed = job.columns[job.people_of(test.column)].summary.digests.used;
    let analysed =
        site.values.read_bits(analysed).filter(|_| test.selection.people == People::Called);
    analysed
        .map_or(0, |all| common_people(&all, test.selection.among.as_ref().unwrap_or(&all)))
        .into()
}

/// A remainder that fails.
struct Failure<'a> {
    explained: &'a Explained<'a>,
    judged: Judged,
    left: Remainder,
    /// The earlier column by which a hold names it.
    earlier: Target,
    /// Whether it is the difference of two scans, or may be because a site has lost one.
    is_plain: bool,
}

/// Reaches the results from the totals. It takes two rounds if a remainder fails.
pub(super) async fn judge(
    site: &Site<'_>,
    explained: &[Explained<'_>],
    totals: &Totals,
    sum: &mut impl SecureSum,
) -> Subtractions {
    let (job, mut results) = (site.inputs.job, Subtractions::default());
    let mut failing = Vec::new();
    for (it, judged) in explained.iter().zip(&totals.0) {
        let column = it.test.column;
        if it.test.subject != Target::Column(column) {
            continue;
        }
        // A combination that leaves nothing anywhere shows that the column reveals nothing new.
        let exact = it.proposals.iter().zip(&judged[1..]).filter(|it| it.1.whose == Whose::Nobody);
        let exact = exact.map(|((terms, _), _)| columns_among(terms.iter().map(|it| it.0))).min();
        let failures = if exact.is_some() { Vec::new() } else { failures(site.inputs, it, judged) };
        let rests_on = results.rests_on.entry(column).or_default();
        rests_on.extend(exact.into_iter().flatten());
        if !failures.is_empty() {
            rests_on.extend(site.inputs.columns.iter().filter(|&&earlier| earlier < column));
            failing.push(failures);
        }
    }
    let are_judged =
        are_judged_already(site, &Vec::from_iter(failing.iter().map(|it| it[0].explained)), sum)
            .await;
    let failures = failing.into_iter().zip(are_judged).filter(|it| !it.1).flat_map(|it| it.0);
    let failures = Vec::from_iter(failures);
    let mut mine = BTreeMap::<_, [bool; 3]>::new();
    for column in BTreeSet::from_iter(failures.iter().map(|it| it.explained.test.column)) {
        let own = || failures.iter().filter(|it| it.explained.test.column == column);
        let few = || own().filter(|it| it.judged.whose == Whose::FewPeople);
        let needs_consent =
            |it: &&Failure| it.is_plain && it.explained.test.selection.people != People::Called;
        let plain = Vec::from_iter(few().filter(needs_consent));
        if let Some(it) = few().next().filter(|_| plain.is_empty()) {
            let is_among_called = it.explained.test.selection.people == People::Called;
            results.failed.insert(column, FewPeople { earlier: it.earlier, is_among_called });
        }
        for it in plain.into_iter().chain(own().filter(|it| it.judged.whose == Whose::FewSites)) {
            let are_few = it.judged.whose == Whose::FewPeople;
            let is_exposed = it.judged.exposes_me && (are_few || !dominates_its_scan(site, column));
            let [exposed, few, many] = mine.entry((column, it.earlier)).or_default();
            *exposed |= is_exposed;
            *few |= is_exposed && are_few;
            *many |= is_exposed && it.left.people == MIN_DIFFERING_PEOPLE;
        }
    }
    let answer = |(&(column, earlier), &[is_exposed, few, many]): (&Pair, &[bool; 3])| {
        let comparer = Comparer::new(job, column);
        let needs_consent = is_exposed && !comparer.has_consented_to(earlier);
        [needs_consent, needs_consent && !comparer.has_consent, few, many]
    };
    let answers = Vec::from_iter(mine.iter().map(answer));
    let sites = count_sites(answers.concat(), sum).await;
    let all = mine.into_keys().zip(answers).zip(sites.as_chunks().0);
    for ((pair, answer), &[_, objectors, few, many]) in all.filter(|it| it.1[0] > 0) {
        results.exposing.insert(pair, Dominance::new(objectors, answer[0]));
        results.few_people.extend((few > 0 || many == 0).then_some(pair));
    }
    results
}

/// Returns the proposals that fail a test, or else the sites' own remainders if those do.
///
/// A set of people has been [compared with other sets](super::super::people) already, so only the combinations
/// with a trait or a covariate count for it.
fn failures<'a>(
    inputs: Inputs,
    explained: &'a Explained<'a>,
    judged: &[Judged],
) -> Vec<Failure<'a>> {
    let (job, test) = (inputs.job, explained.test);
    let role = job.columns[test.column].spec.role;
    let fails = |it: &Judged| matches!(it.whose, Whose::FewPeople | Whose::FewSites);
    let of_proposal = |(&(ref terms, left), &judged): (&(Proposal, Remainder), &Judged)| {
        let last_with = |is_wanted: &dyn Fn(Role) -> bool| {
            terms
                .iter()
                .map(|it| it.0)
                .rfind(|&it| job.spec_of(it).is_some_and(|it| is_wanted(it.role)))
        };
        let earlier = last_with(&|it| it != Role::Analysed);
        let earlier =
            earlier.or(last_with(&|_| role != Role::Analysed)).filter(|_| fails(&judged))?;
        let is_plain = role != Role::Covariate
            && terms.iter().all(|it| it.1.abs() == 1.0)
            && last_with(&|it| it == Role::Covariate).is_none()
            && (last_with(&|it| it == Role::Outcome).is_none() || is_only_value(job, terms));
        Some(Failure { explained, judged, left, earlier, is_plain })
    };
    // The null fit refuses a scan whose own columns leave each other to one or two sites.
    let is_refused = |((terms, _), judged): &(&(Proposal, Remainder), &Judged)| {
        judged.whose == Whose::FewSites
            && test.selection.people == People::Everyone
            && terms.iter().all(|it| is_in_scan(inputs, test.column, it.0))
    };
    let (refused, others): (Vec<_>, Vec<_>) =
        explained.proposals.iter().zip(&judged[1..]).partition(is_refused);
    let mut all = Vec::from_iter(others.into_iter().filter_map(of_proposal));
    let is_own_refused = !refused.is_empty() && judged[0].whose == Whose::FewSites;
    if all.is_empty() && !is_own_refused && role != Role::Analysed && fails(&judged[0]) {
        let (left, earlier, is_plain) = (explained.own, explained.nearest, explained.has_lost);
        all.push(Failure { explained, judged: judged[0], left, earlier, is_plain });
    }
    all
}

/// Returns whether the scan of `column` has `term`, or a column that equals it at every site.
fn is_in_scan(Inputs { job, pairs, .. }: Inputs, column: usize, term: Target) -> bool {
    let is_term = |own| {
        term == Target::Column(own)
            || term < Target::Column(own) && pairs.pair(own, term).differs == 0
    };
    job.scan_of(column).is_some_and(|scan| scan.columns.clone().any(is_term))
}

/// Says for each of the `failing` tests whether some proposal leaves only what a difference of a few people, or of one
/// or two sites, between the scans' analysed people explains. The other checks have judged that difference.
async fn are_judged_already(
    site: &Site<'_>,
    failing: &[&Explained<'_>],
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    let mut counts = Counts::new(MIN_DIFFERING_PEOPLE * sum.site_count());
    for Explained { test, proposals, .. } in failing {
        for (proposal, left) in proposals {
            let people = unshared_people(site, test.subject, &test.selection.among, proposal);
            let is_unexplained = people == 0 && left.people > 0
                || people >= MIN_DIFFERING_PEOPLE
                    && differs_in_weight(site.inputs, test.column, proposal);
            [people, people.min(1), is_unexplained.into()]
                .into_iter()
                .for_each(|it| counts.push(it));
        }
    }
    let totals = counts.sum(sum).await;
    let mut are_judged = (0..).map(|at| {
        let [people, sites, unexplained] = [0, 1, 2].map(|field| totals.get(3 * at + field));
        unexplained == 0 && people > 0 && (people < MIN_DIFFERING_PEOPLE || sites < MIN_SITES)
    });
    let of_test =
        |it: &&Explained| are_judged.by_ref().take(it.proposals.len()).filter(|&is| is).count() > 0;
    failing.iter().map(of_test).collect()
}

/// Returns whether the pair check has let a column's people differ from a term's at one or two sites, since they do so
/// only in who has weight.
fn differs_in_weight(Inputs { job, pairs, .. }: Inputs, column: usize, terms: &Proposal) -> bool {
    let mut theirs = terms.iter().filter_map(|it| job.people_in(it.0));
    theirs.any(|it| pairs.differing_in_weight.contains(&(job.people_of(column), it)))
}

/// Returns whether this site has nearly all the people or the trait of a column's scan. Its consent to that also
/// covers what other scans leave of it.
fn dominates_its_scan(site: &Site, column: usize) -> bool {
    let (job, shares) = (site.inputs.job, site.inputs.shares);
    job.columns[column].scan.is_some_and(|scan| shares.of(job, scan).any(|it| it.1.is_nearly_mine))
}
