//! Chooses the columns that are tested, the terms on which they are regressed, and the people who count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::{SecureSum, SiteSet};

use super::proposal::columns_among;
use super::{Inputs, Test};
use crate::checks::approval::Check;
use crate::checks::column::Role;
use crate::checks::coverage::{covers_variants, repeated_entries};
use crate::checks::distance::common_people;
use crate::checks::distance::span::Among;
use crate::checks::history::{Values, pack};
use crate::checks::job::{CheckJob, Target};
use crate::checks::site_sets::sites_of;
use crate::counts::count_sites;

/// The most uses of an unregistered covariate that are terms. It bounds the work.
const MAX_USES: usize = 16;
/// Two uses of a covariate count as one if the people of both are over this share of those of either.
const MAX_OVERLAP: f64 = 0.6;

/// The people whose sums some rows give.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum People {
    Everyone,
    /// Those who have calls in one class of variants.
    Called,
    /// Those of the sites of an earlier scan that lacked some privacy groups.
    OfSomeGroups,
}

/// Some people, and the columns that are compared among them.
#[derive(Clone)]
pub(super) struct Selection {
    pub(super) people: People,
    pub(super) among: Among,
    /// The terms that cannot be subtracted in those rows.
    pub(super) excluded: BTreeSet<Target>,
    tested: Vec<usize>,
}

/// What the sites will test. They all have the same tests, in the same order.
pub(super) struct Plan {
    /// This site's terms, which include every tested column.
    pub(super) terms: Vec<Target>,
    /// The first is that of everyone.
    selections: Vec<Selection>,
    /// The columns that repeat earlier ones, each with the first of those.
    repeats: Vec<(usize, Target)>,
    /// For each column that is not tested because of earlier ones of the job, those columns.
    pub(super) rests_on: BTreeMap<usize, BTreeSet<usize>>,
}

impl Plan {
    /// Makes the plan in one round.
    pub(super) async fn agree(
        inputs: Inputs<'_>,
        values: &Values<'_>,
        sum: &mut impl SecureSum,
    ) -> Self {
        let Inputs { job, pairs, columns, .. } = inputs;
        let is_shared = |&target: &Target| {
            job.spec_of(target).is_some_and(|it| !it.role.is_local() && !it.is_variant())
        };
        let everyone = (0..job.columns.len()).filter(|&it| job.columns[it].scan.is_none());
        let columns_and_everyone = Vec::from_iter(everyone.chain(columns.iter().copied()));
        let mut terms = Vec::from_iter(job.entries_and(&columns_and_everyone).filter(is_shared));
        let shared = columns.iter().copied().filter(|&it| is_shared(&Target::Column(it)));
        let shared = Vec::from_iter(shared);
        let seen = covariates_seen_before(job, &terms, values);
        let narrow = narrowly_approved(job, &shared);

        let is_repeat = |&column: &usize| repeated_entries(job, pairs, column).next().is_some();
        // A rebuild may have given up a scan whose people a site had lost.
        let is_given_up =
            |term| job.people_in(term).is_some_and(|it| job.stored_digest(it).is_none());
        let flags = shared.iter().map(is_repeat).chain([!narrow.is_empty()]);
        let flags = flags.chain(terms.iter().flat_map(|&it| [is_given_up(it), seen.contains(&it)]));
        let mut repeating = count_sites(flags.collect(), sum).await;
        let of_terms = repeating.split_off(shared.len() + 1);
        let mut are_kept = of_terms.chunks(2).map(|it| it[0] == 0 && 2 * it[1] <= sum.site_count());
        terms.retain(|_| are_kept.next() == Some(true));

        let (mut tested, mut rests_on) = (Vec::new(), BTreeMap::new());
        for (&column, _) in shared.iter().zip(&repeating).filter(|it| *it.1 == 0) {
            let is_term = terms.binary_search(&Target::Column(column)).is_ok();
            let reasons =
                if is_term { judged_beside(inputs, column) } else { namesakes(inputs, column) };
            if is_term && reasons.is_empty() {
                tested.push(column);
            } else if reasons.iter().all(|&it| !job.is_admitted(it)) {
                rests_on.insert(column, columns_among(reasons));
            }
        }
        let mut selections = selections(inputs, &terms, &tested);
        if repeating.last() > Some(&0) {
            let without_narrow = |it: &Selection| Selection {
                excluded: it.excluded.union(&narrow).copied().collect(),
                ..it.clone()
            };
            selections.extend(Vec::from_iter(selections.iter().map(without_narrow)));
        }
        let has_holders = !inputs.holder_sets.is_empty() && !job.is_strict();
        let first_repeat = |column: usize| {
            let role = Some(job.columns[column].spec.role).filter(|&it| it != Role::Covariate)?;
            let is_repeated = |&it: &Target| {
                pairs.pair(column, it).differs == 0
                    && job.spec_of(it).is_some_and(|spec| spec.role == role)
                    && terms.binary_search(&it).is_ok()
            };
            Some((column, pairs.notable_targets(column).find(is_repeated)?))
        };
        let repeats = shared.into_iter().filter(|_| has_holders).filter_map(first_repeat).collect();
        Self { terms, selections, repeats, rests_on }
    }

    pub(super) fn tests(&self) -> Vec<Test<'_>> {
        let new = self.selections.iter().flat_map(|selection| {
            let test = move |&column| Test { column, subject: Target::Column(column), selection };
            selection.tested.iter().map(test)
        });
        let selection = &self.selections[0];
        let repeats = self.repeats.iter();
        new.chain(repeats.map(|&(column, subject)| Test { column, subject, selection })).collect()
    }
}

/// Returns the selections of everyone, of each class of variants, and of each smaller set of sites among the `terms`.
fn selections(inputs: Inputs, terms: &[Target], tested: &[usize]) -> Vec<Selection> {
    let Inputs { job, evaluator, classes, .. } = inputs;
    let tested_if =
        |keep: &dyn Fn(usize) -> bool| tested.iter().copied().filter(|&it| keep(it)).collect();
    // People whose withdrawal is pending are in the earlier columns only, and hide nobody.
    let remaining = pack(evaluator.withdrawn().iter().map(|is| !is));
    let whole: Among = evaluator.has_pending_withdrawals().then(|| remaining[..].into());
    let among = |called: &[u8]| {
        let kept: Arc<[u8]> = called.iter().zip(&remaining).map(|(a, b)| a & b).collect();
        if *kept == *remaining { whole.clone() } else { Some(kept) }
    };
    let mut all = vec![Selection {
        people: People::Everyone,
        among: whole.clone(),
        excluded: BTreeSet::new(),
        tested: tested.into(),
    }];
    for class in &classes.all {
        let entries = class.unrelated_entries(job).into_iter().map(Target::Entry);
        let columns = (0..job.columns.len()).filter(|&it| !class.has_rows(job, it));
        all.push(Selection {
            people: People::Called,
            among: among(&class.called),
            excluded: entries.chain(columns.map(Target::Column)).collect(),
            tested: tested_if(&|it| class.has_rows(job, it) && !job.columns[it].spec.registered),
        });
    }
    let members =
        SiteSet::from_iter(job.consortium.groups.iter().flat_map(|it| it.iter().cloned()));
    let sites = |target| sites_of(job, &members, target);
    let is_within = |part: &SiteSet, whole: &SiteSet| part != whole && part.is_subset(whole);
    let parts = BTreeSet::from_iter(terms.iter().map(|&it| sites(it)));
    for part in parts.into_iter().filter(|it| is_within(it, job.consortium.sites)) {
        all.push(Selection {
            people: People::OfSomeGroups,
            among: match part.contains(job.consortium.me) {
                true => whole.clone(),
                false => Some(vec![0; remaining.len()].into()),
            },
            excluded: terms.iter().copied().filter(|&it| sites(it) != part).collect(),
            tested: tested_if(&|it| {
                job.columns[it].spec.role == Role::Outcome
                    && is_within(part, sites(Target::Column(it)))
            }),
        });
    }
    all
}

/// Returns the columns beside which another check has judged a column already: those that it equals at all but one or
/// two sites. A set of people whose distance is approved is given with itself.
fn judged_beside(Inputs { job, pairs, columns, .. }: Inputs, column: usize) -> Vec<Target> {
    let spec = &job.columns[column].spec;
    let is_approved =
        job.scan_of(column).is_some_and(|it| it.is_exempt_from(Check::Distance, Some(spec)));
    // A Cox model's residuals and hazards show the difference of its events again.
    let events = spec.is_from_times().then(|| job.people_of(column) + 1);
    let near = [column].into_iter().chain(events).flat_map(|own| {
        pairs.notable_targets(own).filter(move |&target| {
            pairs.pair(own, target).is_near()
                && (job.is_admitted(target)
                    || matches!(target, Target::Column(at) if columns.contains(&at)))
        })
    });
    near.chain((is_approved && spec.role == Role::Analysed).then_some(Target::Column(column)))
        .collect()
}

/// Returns the earlier columns that have a column's name and role.
fn namesakes(Inputs { job, columns, .. }: Inputs, column: usize) -> Vec<Target> {
    let spec = &job.columns[column].spec;

    let earlier = job.entries_and(columns).filter(|&it| it < Target::Column(column));
    earlier.filter(|&it| job.spec_of(it) == Some(spec)).collect()
}

/// Finds the uses of unregistered covariates that have mostly the people of an earlier use.
///
/// Those are no terms. Otherwise each covariate would add a term for the people by whom two scans differ, and a dozen
/// covariates would cancel a dozen people by chance. The regression of the [same people](super::super::same_people)
/// has every use.
fn covariates_seen_before(job: &CheckJob, terms: &[Target], values: &Values) -> BTreeSet<Target> {
    let (mut first_uses, mut seen) = (BTreeMap::<_, Vec<Arc<[u8]>>>::new(), BTreeSet::new());
    for &term in terms {
        let spec = job.spec_of(term).filter(|it| it.role == Role::Covariate && !it.registered);
        let people = || values.read_bits(job.stored_digest(job.people_in(term)?)?);
        let Some((spec, people)) = spec.and_then(|it| Some((it, people()?))) else { continue };
        let (uses, count) = (first_uses.entry(spec).or_default(), common_people(&people, &people));
        let is_alike = |earlier: &Arc<[u8]>| {
            let both = common_people(&people, earlier);
            f64::from(both)
                > MAX_OVERLAP * f64::from(count + common_people(earlier, earlier) - both)
        };
        if uses.len() == MAX_USES || uses.iter().any(is_alike) {
            seen.insert(term);
        } else {
            uses.push(people);
        }
    }
    seen
}

/// Returns the entries whose differences from earlier ones were approved for fewer variants than some of these
/// `columns` have. A multiple of such an entry must also pass without it.
fn narrowly_approved(job: &CheckJob, columns: &[usize]) -> BTreeSet<Target> {
    let is_narrow = |&index: &usize| {
        let known = &job.view.entries[index];
        known.variants.is_some()
            && !known.entry.standing.outliers_approved
            && !columns.iter().all(|&column| covers_variants(job, column, index))
    };
    (0..job.view.entries.len()).filter(is_narrow).map(Target::Entry).collect()
}
