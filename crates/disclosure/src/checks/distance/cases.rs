//! Asks one or two sites of a privacy group with [people without weight](crate::checks::weightless) for consent, once sets of people
//! nearly give the cases of that trait.
//!
//! A score less the cases' alleles is nearly a multiple of the allele count of the people with weight, and
//! `ALT_FREQ` adds only those sites' own. Any scan gives the alleles of its people, and those can be added and
//! subtracted. So each site regresses the trait on all sets, in their order, and the sites add what is left. A set
//! needs consent each time that it takes this below the next of the [`LIMITS`]. Other sets need none.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::shares::rounded;
use cofit_core::{SecureSum, VariantIndex};

use super::factor::{common_people, dot};
use super::span::{FactorKey, factor};
use crate::MIN_SITES;
use crate::checks::column::Role;
use crate::checks::coverage::{has_consented_to_same, repeated_entries};
use crate::checks::digest::ColumnDigest;
use crate::checks::dominance::Dominance;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Values};
use crate::checks::job::{CheckJob, Target};
use crate::checks::messages::gather;
use crate::checks::pair::Pairs;
use crate::checks::tested_variants::{Extent, TestedVariants};
use crate::checks::versions::Pair;
use crate::counts::count_sites;

/// The shares of a trait's variation below which what is left needs a consent. They are a policy choice. The first
/// lets a scan of half the cases pass, and the others keep a consent to part of the cases from covering all.
const LIMITS: [f64; 3] = [1.0 / 4.0, 1.0 / 16.0, 1.0 / 64.0];
/// A site adds no less than this share of its variation, so that no total counts a few people.
const MIN_SHARE_LEFT: f64 = 1.0 / 256.0;

/// The results of the check.
#[derive(Default)]
pub(crate) struct ShownByCases {
    /// The pairs of a trait and a set that need a consent.
    pub(crate) pairs: BTreeMap<Pair, Dominance>,
    /// For each column, the job's earlier sets on whose admission its result depends.
    pub(crate) rests_on: BTreeMap<usize, BTreeSet<usize>>,
}

/// A binary trait of which some people have no weight.
#[derive(Clone, Copy)]
struct Trait {
    column: Target,
    /// Who has weight.
    people: Target,
    has_weightless_here: bool,
}

/// One site's regression of a trait on the sets.
struct Regression {
    of: Trait,
    /// How many of the sets have been judged beside the trait already.
    judged: usize,
    /// The rounded variation that the first so many sets leave, starting with none.
    left: Vec<f64>,
}

/// Applies the check to the sorted `columns`. It takes no round unless a trait has people without weight, and
/// then usually one or two.
pub(crate) async fn shown_by_cases(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Result<ShownByCases, HistoryError> {
    let traits = Vec::from_iter(job.entries_and(columns).filter_map(|it| Trait::of(job, it)));
    let Some(values) = evaluator.values.as_ref().filter(|_| !traits.is_empty()) else {
        return Ok(ShownByCases::default());
    };
    let is_set = |&it: &Target| {
        job.spec_of(it).is_some_and(|it| it.role == Role::Analysed && !it.is_weighted_people())
    };
    let mut new = Vec::from_iter(columns.iter().copied().filter(|&it| is_set(&Target::Column(it))));
    let repeats = new.iter().map(|&it| repeated_entries(job, pairs, it).next().is_some());
    // A scan without a privacy group leaves that group's sites, so they are counted in each group.
    let groups = job.consortium.groups;
    let is_member = || groups.iter().map(|it| it.contains(job.consortium.me));
    let in_groups = traits.iter().flat_map(|it| is_member().map(|is| is && it.has_weightless_here));
    let flags = repeats.chain(in_groups);
    let mut sites = count_sites(flags.collect(), sum).await.into_iter();
    new.retain(|_| sites.next() == Some(0));
    let sites = sites.as_slice().chunks(groups.len());
    let traits = Vec::from_iter(traits.into_iter().zip(sites).filter_map(|(mut it, sites)| {
        let has_news = !new.is_empty() || matches!(it.column, Target::Column(_));
        let are_few = |sites: &usize| (1..MIN_SITES).contains(sites);
        it.has_weightless_here &= is_member().zip(sites).any(|(is, sites)| is && are_few(sites));
        (has_news && sites.iter().any(are_few)).then_some(it)
    }));
    if traits.is_empty() {
        return Ok(ShownByCases::default());
    }

    let sets = Vec::from_iter(job.entries_and(&new).filter(is_set));
    let of_all = regress(job, &traits, &sets, None, evaluator, values)?;
    let (mut crossings, explained) = find_crossings(of_all, sum).await;
    // A consent for some variants must not cover the others, so the sets that share a variant are also taken alone.
    if !explained.is_empty() && !new.is_empty() {
        let (scans, mut regressions) = (distinct_variants(job, &new), Vec::new());
        let mine = Vec::from_iter(scans.iter().map(|it| telling_variants(job, &sets, it)));
        let all = gather(mine, sum).await?;
        for (at, scan) in scans.into_iter().enumerate() {
            for &variant in BTreeSet::from_iter(all.iter().filter_map(|it| it.get(at)).flatten()) {
                let kept = testing(job, &sets, scan, variant);
                regressions.extend(regress(
                    job,
                    &explained,
                    &sets,
                    Some(&kept),
                    evaluator,
                    values,
                )?);
            }
        }
        crossings.extend(find_crossings(regressions, sum).await.0);
    }
    let crossings = Vec::from_iter(crossings.into_iter().map(|(it, at)| (it, sets[at])));
    Ok(ask_for_consents(job, pairs, columns, &crossings, sum).await)
}

impl Trait {
    fn of(job: &CheckJob, column: Target) -> Option<Self> {
        job.spec_of(column).filter(|it| it.role == Role::Outcome && !it.is_from_times())?;
        let people = job.people_in(column)?;
        let counted = Some(job.counted_beside(people)).filter(|&it| it != people)?;
        let has_weightless_here = job.stored_digest(people) != job.stored_digest(counted);
        Some(Self { column, people, has_weightless_here })
    }
}

/// Regresses each of the `traits` on the `sets`, or on those that are `kept`.
/// A column that this site has lost counts as zeros.
fn regress(
    job: &CheckJob,
    traits: &[Trait],
    sets: &[Target],
    kept: Option<&[bool]>,
    evaluator: &Evaluator,
    values: &Values,
) -> Result<Vec<Regression>, HistoryError> {
    let used = traits.iter().flat_map(|it| [it.column, it.people]).chain(sets.iter().copied());
    let lost = evaluator.restore(used.filter_map(|it| match it {
        Target::Entry(at) => Some(&job.view.entries[at]),
        _ => None,
    }));
    let stored =
        |it| job.stored_digest(it).filter(|it| !lost.contains(it)).unwrap_or(ColumnDigest::ZERO);
    // Equal sets are one term, so each number of sets has its own number of terms.
    let (mut terms, mut seen, mut lengths) = (Vec::new(), BTreeSet::new(), vec![0]);
    for (at, &set) in sets.iter().enumerate() {
        let is_term = kept.is_none_or(|it| it[at]) && seen.insert(stored(set));
        terms.extend(is_term.then(|| stored(set)));
        lengths.push(terms.len());
    }
    let read = |at: usize| values.read(terms[at]);
    let factor = factor(FactorKey::Counted(kept.is_some()), false, &terms, values, &read)?;
    let cases = traits.iter().map(|it| values.read(stored(it.column)));
    let cases = cases.collect::<Result<Vec<_>, _>>()?;
    let coordinates = factor.coordinates(&cases, values.people, &read)?;

    let count = |it| values.read_bits(stored(it)).map_or(0.0, |it| common_people(&it, &it).into());
    let regression = |(&of, coordinates): (&Trait, Vec<f64>)| {
        let (cases, people): (f64, f64) = (count(of.column), count(of.people));
        let variation = cases * (1.0 - cases / people.max(cases).max(1.0));
        let (mut squares, mut rank) = (cases, 0);
        let left = lengths.iter().map(|&length| {
            let added = &coordinates[rank..factor.rank(length)];
            (squares, rank) = (squares - dot(added, added), rank + added.len());
            // Each term fits one person's share by chance, so a long history explains nothing at a small site.
            let left = match values.people.saturating_sub(rank) {
                0 => variation,
                free => squares * values.people as f64 / free as f64,
            };
            rounded(left.clamp(MIN_SHARE_LEFT * variation, variation))
        });
        let is_judged = |set: &Target| matches!(of.column.max(*set), Target::Entry(_));
        Regression { of, judged: sets.partition_point(is_judged), left: left.collect() }
    };
    Ok(traits.iter().zip(coordinates).map(regression).collect())
}

/// Returns the variants of the scans of these `columns`, without repeats.
fn distinct_variants<'a>(job: &CheckJob<'a>, columns: &[usize]) -> Vec<&'a TestedVariants> {
    let mut all = Vec::<&TestedVariants>::new();
    for own in columns.iter().filter_map(|&it| job.scan_of(it)).map(|it| &it.submission.variants) {
        if !all.iter().any(|it| it.includes(own) && own.includes(it)) {
            all.push(own);
        }
    }
    all
}

/// Returns the variants that the scan of a `set` is known to have tested, or `None` if it may have tested all.
fn known_variants<'a>(job: &CheckJob<'a>, set: Target) -> Option<&'a TestedVariants> {
    match set {
        Target::Zero => None,
        Target::Column(at) => job.scan_of(at).map(|it| &it.submission.variants),
        Target::Entry(at) => {
            let known = &job.view.entries[at];
            known.variants.or(known.extent.map(Extent::longest))
        }
    }
}

/// Says for each of the `sets` whether its scan has tested one `variant` of a new `scan`.
fn testing(
    job: &CheckJob,
    sets: &[Target],
    scan: &TestedVariants,
    variant: VariantIndex,
) -> Vec<bool> {
    let one = scan.only(variant);
    let has_all = |at: usize| job.view.entries[at].extent.is_some_and(|it| it.includes(scan));
    let has_tested = |&set: &Target| {
        known_variants(job, set).is_none_or(|it| it.includes(&one))
            || matches!(set, Target::Entry(at) if has_all(at))
    };
    sets.iter().map(has_tested).collect()
}

/// Returns one variant of a new `scan` for each choice of the `sets` that [have tested](testing) some.
fn telling_variants(job: &CheckJob, sets: &[Target], scan: &TestedVariants) -> Vec<VariantIndex> {
    let edges = sets.iter().filter_map(|&it| known_variants(job, it)).flat_map(|it| it.edges());
    let candidates = BTreeSet::from_iter(edges.filter_map(|it| scan.first_from(it)));
    let mut seen = BTreeSet::new();
    candidates.into_iter().filter(|&it| seen.insert(testing(job, sets, scan, it))).collect()
}

/// Returns each trait with the place of each set that takes what is left below a further limit, and then the traits
/// that end below any. It takes one round, and another if there are such sets.
async fn find_crossings(
    regressions: Vec<Regression>,
    sum: &mut impl SecureSum,
) -> (Vec<(Trait, usize)>, Vec<Trait>) {
    let passed = |left: f64, all: f64| LIMITS.iter().filter(|&&it| left < it * all).count();
    let ends =
        regressions.iter().flat_map(|it| [0, it.judged, it.left.len() - 1].map(|at| it.left[at]));
    let totals = sum.sum_f64(ends.collect()).await;
    let mut open = Vec::from_iter(regressions.iter().zip(totals.as_chunks().0));
    open.retain(|&(_, &[all, _, to])| passed(to, all) > 0);
    let explained = open.iter().map(|it| it.0.of).collect();
    open.retain(|&(_, &[all, from, to])| passed(to, all) > passed(from, all));
    if open.is_empty() {
        return (Vec::new(), explained);
    }
    let steps = open.iter().flat_map(|(it, _)| &it.left[it.judged + 1..]);
    let mut steps = sum.sum_f64(steps.copied().collect()).await.into_iter();
    let mut found = Vec::new();
    for (it, &[all, from, _]) in open {
        let mut before = passed(from, all);
        for (set, left) in (it.judged..it.left.len() - 1).zip(&mut steps) {
            found.extend((passed(left, all) > before).then_some((it.of, set)));
            before = before.max(passed(left, all));
        }
    }
    (found, explained)
}

/// Keeps the `crossings` of a trait and a set to which some site has yet to consent. It takes one round if there are any.
async fn ask_for_consents(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    crossings: &[(Trait, Target)],
    sum: &mut impl SecureSum,
) -> ShownByCases {
    let (mut found, mut answers) = (ShownByCases::default(), BTreeMap::new());
    for &(of, set) in crossings {
        let (Target::Column(column), target) = (of.column.max(set), of.column.min(set)) else {
            continue;
        };
        let needs_consent =
            of.has_weightless_here && !has_consented_to_same(job, pairs, (column, target));
        let consents_now = job.scan_of(column).is_some_and(|it| it.has_consent());
        answers.insert((column, target), (set, [needs_consent, needs_consent && !consents_now]));
    }
    let totals = count_sites(answers.values().flat_map(|it| it.1).collect(), sum).await;
    let all = answers.into_iter().zip(totals.as_chunks().0);
    for ((pair, (set, [needs_my_consent, _])), &[unconsented, objectors]) in all {
        found.pairs.extend(
            (unconsented > 0).then_some((pair, Dominance::new(objectors, needs_my_consent))),
        );
        // If this set is held, a later one may take its place.
        if let Target::Column(set) = set {
            let is_affected = |&&it: &&usize| {
                it > set && (it == pair.0 || job.columns[it].spec.role == Role::Analysed)
            };
            for &later in columns.iter().filter(is_affected) {
                found.rests_on.entry(later).or_default().insert(set);
            }
        }
    }
    found
}
