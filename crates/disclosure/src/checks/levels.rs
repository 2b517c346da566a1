//! The part of the distance check for the [sets of people](super::people_sets) that a shared covariate marks.
//!
//! A row with a covariate, less the row without it, gives the allele count of each of its levels. A fit gives their
//! numbers of cases. Two scans may differ in hundreds of people, and yet in only one user of a drug. So each level must
//! differ in nobody or in ten people from the same level in every earlier scan that had the covariate.
//! That also applies among the people who have calls at each [class of variants](Classes).

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;
use cofit_core::people_sets::{MIN_SET_PEOPLE, SETS_PER_COLUMN, are_few};
use rayon::prelude::*;

use super::column::{ColumnSpec, Role};
use super::column_difference::count_people;
use super::coverage::{covers_scores, repeated_entries};
use super::distance::Classes;
use super::evaluate::Evaluator;
use super::history::pack;
use super::job::{CheckJob, Target};
use super::pair::Pairs;
use super::people_sets::{ColumnSets, REFERENCE_SET, column_sets};
use super::versions::{Pair, differs_only_in_job};
use crate::counts::count_sites;

/// The most counts of one round, which bounds its messages.
const MAX_COUNTS: usize = 1 << 20;

/// One scan's use of a covariate.
#[derive(Clone)]
struct Use {
    people: Target,
    /// The covariate's column, or its dummies. An earlier scan has no entry of its own for a registered one.
    columns: Vec<Target>,
}

/// A set, as the place of its column in a [`Use`] and its place among that column's sets.
type Level = (usize, usize);

/// The covariate's name, and whether it is registered.
type Covariate<'a> = (&'a str, bool);

/// The results of the check. Each pair has a covariate's column, and the people of an earlier scan.
#[derive(Default)]
pub(crate) struct CloseLevels {
    /// The pairs in which a level differs in a few people, among everybody or in a class of variants.
    pub(crate) failed: BTreeSet<Pair>,
    /// This site's count for each level that differs in a few people at some site, which decides
    /// [each set of holders](super::holders).
    pub(crate) counts: Vec<(Pair, usize)>,
}

/// What the comparisons of one job share.
#[derive(Clone, Copy)]
pub(crate) struct Comparison<'a> {
    pub(crate) job: &'a CheckJob<'a>,
    pub(crate) pairs: &'a Pairs,
    pub(crate) classes: &'a Classes,
    pub(crate) has_holder_sets: bool,
    pub(crate) evaluator: &'a Evaluator<'a>,
}

/// A use in a scan of the job.
struct NewUse {
    of: Use,
    /// The column that a hold names.
    column: usize,
    /// Whether the history has this use already, for all its variants and scores.
    is_repeat: bool,
    /// The first of the history's uses that has the same people. Later scans were compared with that one.
    first: Option<Target>,
}

/// Applies the check to the sorted `columns`. It takes one round, and up to four more for each covariate with levels.
pub(crate) async fn compare(
    comparison: Comparison<'_>,
    columns: &[usize],
    sum: &mut impl SecureSum,
) -> CloseLevels {
    let Comparison { job, pairs, evaluator, .. } = comparison;
    let new = uses(job, columns.iter().map(|&it| Target::Column(it)));
    let own_columns = |it: &Use| Vec::from_iter(it.columns.iter().filter_map(|&it| in_job(it)));
    let has_levels = |all: &Vec<Use>| {
        all.iter().flat_map(own_columns).any(|it| job.columns[it].summary.has_common_value())
    };
    let mut sites = count_sites(new.values().map(has_levels).collect(), sum).await.into_iter();
    let new = BTreeMap::from_iter(new.into_iter().filter(|_| sites.next() > Some(0)));
    let is_wanted = |&it: &Target| covariate_of(job, it).is_some_and(|it| new.contains_key(&it));
    let mut history = uses(job, job.entries_and(&[]).filter(is_wanted));

    let mut found = CloseLevels::default();
    for (covariate @ (name, is_registered), mut new) in new {
        let mut earlier = history.remove(&covariate).unwrap_or_default();
        let named = Vec::from_iter(new.iter().map(|it| own_columns(it)[0]));
        if is_registered {
            // Its values are everyone's, so every use can be given all of its dummies that any scan has had.
            let all = earlier.iter().chain(&new).flat_map(|it| &it.columns);
            let columns = BTreeMap::from_iter(all.map(|&it| (job.spec_of(it), it)));
            let columns = Vec::from_iter(columns.into_values());
            let had_it = |&people: &Target| {
                job.spec_of(people)
                    .is_some_and(|it| it.is_analysed_people() && !it.is_counted_people())
                    && job.definition_in(people).is_some_and(|it| evaluator.has_covariate(it, name))
            };
            let people = job.entries_and(&[]).filter(had_it);
            earlier = people.map(|people| Use { people, columns: columns.clone() }).collect();
            new.iter_mut().for_each(|it| it.columns = columns.clone());
        }
        let scanned = BTreeSet::from_iter(earlier.iter().map(|it| it.people));
        let is_repeat = |&column: &usize| {
            repeated_entries(job, pairs, job.people_of(column))
                .any(|it| scanned.contains(&it) && covers_scores(job, column, it))
        };
        let repeats = count_sites(named.iter().map(is_repeat).collect(), sum).await;
        let new = new.into_iter().zip(named).zip(repeats).map(|((of, column), sites)| {
            let is_same = |&it: &Target| pairs.pair(job.people_of(column), it).differs == 0;
            NewUse {
                of,
                column,
                is_repeat: sites > 0,
                first: scanned.iter().copied().find(is_same),
            }
        });
        let new = Vec::from_iter(new.filter(|it| !it.is_repeat || comparison.has_holder_sets));
        if !new.is_empty() {
            comparison.compare_uses(&new, earlier, &mut found, sum).await;
        }
    }
    found
}

fn in_job(target: Target) -> Option<usize> {
    if let Target::Column(at) = target { Some(at) } else { None }
}

/// Returns the shared covariate to which a column belongs, if any.
fn covariate_of<'a>(job: &'a CheckJob, column: Target) -> Option<Covariate<'a>> {
    let spec = job.spec_of(column).filter(|it| it.role == Role::Covariate && it.has_sets())?;
    Some((spec.categorical().unwrap_or(spec.name_in_both_sexes()), spec.registered))
}

/// Groups those of the `columns` that are shared covariates by the covariate, and then by their people.
fn uses<'a>(
    job: &'a CheckJob,
    columns: impl Iterator<Item = Target>,
) -> BTreeMap<Covariate<'a>, Vec<Use>> {
    let mut all = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for column in columns {
        if let Some(covariate) = covariate_of(job, column) {
            let people = job.people_in(column).unwrap_or(Target::Zero);
            all.entry(covariate).or_default().entry(people).or_default().push(column);
        }
    }
    let of_people =
        |it: BTreeMap<_, _>| it.into_iter().map(|(people, columns)| Use { people, columns });
    all.into_iter().map(|(covariate, it)| (covariate, of_people(it).collect())).collect()
}

impl NewUse {
    /// Returns whether a use of these `people` came before any that equals this one.
    fn follows(&self, people: Target) -> bool {
        self.first.is_none_or(|first| people < first)
    }
}

/// This site's counts of the people by whom one level differs in two uses, and of all by whom those differ. Each list has
/// the count among everybody, and then that in each class of variants.
struct Counted<'a> {
    new: &'a NewUse,
    earlier: Target,
    of_level: Vec<u32>,
    of_people: Vec<u32>,
}

impl Comparison<'_> {
    /// Compares the `new` uses of one covariate with each other and with the `earlier` ones.
    async fn compare_uses(
        self,
        new: &[NewUse],
        mut earlier: Vec<Use>,
        found: &mut CloseLevels,
        sum: &mut impl SecureSum,
    ) {
        let Self { job, pairs, classes, evaluator, .. } = self;
        let used = earlier.iter().flat_map(|it| it.columns.iter().chain([&it.people]));
        evaluator.restore(BTreeSet::from_iter(used).into_iter().filter_map(|it| match *it {
            Target::Entry(at) => Some(&job.view.entries[at]),
            _ => None,
        }));
        earlier.extend(new.iter().map(|it| it.of.clone()));
        let (reader, scopes) = (Reader::new(job, evaluator, &new[0].of), 1 + classes.all.len());
        let own_sets = Vec::from_par_iter(new.par_iter().map(|it| reader.sets(&it.of)));
        let unrelated = Vec::from_iter(classes.all.iter().map(|it| it.unrelated_entries(job)));
        let against = |other: &Use| {
            let is_tested = |it: &NewUse| {
                (!it.is_repeat || it.follows(other.people))
                    && is_candidate(job, pairs, it.column, other.people)
            };
            let tested = Vec::from_iter(new.iter().zip(&own_sets).filter(|it| is_tested(it.0)));
            let theirs = if tested.is_empty() { None } else { reader.sets(other) };
            let mut counted = Vec::new();
            for (new, ours) in tested {
                let called = classes.all.iter().zip(&unrelated).map(|(class, unrelated)| {
                    let is_related = match other.people {
                        Target::Column(at) => class.has_rows(job, at),
                        Target::Entry(at) => !unrelated.contains(&at),
                        Target::Zero => false,
                    };
                    (is_related && class.has_rows(job, new.column)).then_some(&class.called[..])
                });
                let scopes =
                    Vec::from_iter([Some(&reader.remaining[..])].into_iter().chain(called));
                let both = ours.as_ref().zip(theirs.as_ref());
                let of_people = differing(both.map(|(a, b)| [&a.people, &b.people]), &scopes);
                counted.extend(same_levels(job, &new.of, other).into_iter().map(|[one, two]| {
                    let sets =
                        both.map(|(a, b)| [&a.columns[one.0][one.1], &b.columns[two.0][two.1]]);
                    let (of_level, of_people) = (differing(sets, &scopes), of_people.clone());
                    Counted { new, earlier: other.people, of_level, of_people }
                }));
            }
            counted
        };
        let each = new.iter().map(|it| 2 * scopes * SETS_PER_COLUMN * it.of.columns.len()).sum();
        for some in earlier.chunks(MAX_COUNTS.div_ceil(each)) {
            let mut counted = Vec::from_par_iter(some.par_iter().flat_map_iter(against));
            let has_few =
                |it: &Counted| it.of_level.iter().any(|it| (1..MIN_SET_PEOPLE).contains(it));
            let mut sites =
                count_sites(counted.iter().map(has_few).collect(), sum).await.into_iter();
            counted.retain(|_| sites.next() > Some(0));
            let counts = counted.iter().flat_map(|it| it.of_level.iter().chain(&it.of_people));
            let are_few = are_few(&Vec::from_iter(counts.copied()), sum).await;
            for (it, are_few) in counted.iter().zip(are_few.chunks(2 * scopes)) {
                let (pair, (of_level, of_people)) =
                    ((it.new.column, it.earlier), are_few.split_at(scopes));
                // The other checks have judged two scans that differ in a few people altogether.
                let fails = of_level.iter().zip(of_people).any(|(&level, &all)| level && !all);
                found.failed.extend((fails && !it.new.is_repeat).then_some(pair));
                found
                    .counts
                    .extend(it.new.follows(it.earlier).then_some((pair, it.of_level[0] as usize)));
            }
        }
    }
}

/// Returns whether the scan of a `column` follows that of these `people`, and differs from it in more than who has weight.
fn is_candidate(job: &CheckJob, pairs: &Pairs, column: usize, people: Target) -> bool {
    let ours = job.people_of(column);
    let [one, two] = [Target::Column(ours), people].map(|it| job.counted_beside(it));
    let count_alike = in_job(one).is_some_and(|it| two < one && pairs.pair(it, two).differs == 0);
    Target::Zero < people
        && people < Target::Column(ours)
        && differs_only_in_job(pairs, (ours, people))
        && !count_alike
}

/// Pairs the sets of two uses that may be the same level. The reference level of one may have a dummy in the other.
fn same_levels(job: &CheckJob, one: &Use, other: &Use) -> Vec<[Level; 2]> {
    let names = |it: &Use| {
        Vec::from_iter(
            it.columns.iter().map(|&it| job.spec_of(it).map(ColumnSpec::name_in_both_sexes)),
        )
    };
    let (ours, theirs, reference) = (names(one), names(other), (0, REFERENCE_SET));
    let mut found = vec![[reference; 2]];
    for (at, name) in ours.iter().enumerate() {
        match theirs.iter().position(|it| it == name) {
            Some(place) => found.extend((0..REFERENCE_SET).map(|set| [(at, set), (place, set)])),
            None => found.push([(at, 0), reference]),
        }
    }
    let only_theirs = (0..theirs.len()).filter(|&it| !ours.contains(&theirs[it]));
    found.extend(only_theirs.map(|it| [reference, (it, 0)]));
    found
}

/// Counts the people in only one of two `sets`, among those of each of the `scopes`, up to the number that is enough.
/// A site that has lost the sets counts one person.
fn differing(sets: Option<[&Vec<u8>; 2]>, scopes: &[Option<&[u8]>]) -> Vec<u32> {
    let are_equal = sets.is_some_and(|[one, other]| one == other);
    let count = |scope: &Option<&[u8]>| match (sets, scope.filter(|_| !are_equal)) {
        (_, None) => 0,
        (None, Some(_)) => 1,
        (Some([one, other]), Some(among)) => {
            count_people(one.iter().zip(other).zip(among).map(|((a, b), all)| (a ^ b) & all)) as u32
        }
    };
    scopes.iter().map(count).collect()
}

/// The sets of one [`Use`] at this site, without the people who have withdrawn.
struct Sets {
    people: Vec<u8>,
    columns: Vec<ColumnSets>,
}

/// Reads the sets of one covariate's uses.
struct Reader<'a> {
    job: &'a CheckJob<'a>,
    evaluator: &'a Evaluator<'a>,
    remaining: Vec<u8>,
    /// The sets among everyone, if the covariate is registered.
    registered: Option<Vec<ColumnSets>>,
}

impl<'a> Reader<'a> {
    fn new(job: &'a CheckJob<'a>, evaluator: &'a Evaluator<'a>, any: &Use) -> Self {
        let values = |&it: &Target| evaluator.registered_values(job.spec_of(it)?);
        let registered = any.columns.iter().map(values).collect::<Option<Vec<_>>>().map(|all| {
            let has_value = Vec::from_iter(all[0].iter().map(|it| f64::from(!it.is_nan())));
            sets_of(job, any, &all, &has_value)
        });
        let remaining = pack(evaluator.withdrawn().iter().map(|is| !is));
        Self { job, evaluator, remaining, registered }
    }

    /// Returns the sets of a use, unless this site has lost its values.
    fn sets(&self, of: &Use) -> Option<Sets> {
        let Self { job, evaluator, .. } = *self;
        let among =
            |set: &[u8], all: &[u8]| Vec::from_iter(set.iter().zip(all).map(|(a, b)| a & b));
        let people = evaluator.values.as_ref()?.read_bits(job.stored_digest(of.people)?)?;
        let people = among(&people, &self.remaining);
        let restrict = |all: &[ColumnSets]| {
            Vec::from_iter(all.iter().map(|sets| sets.each_ref().map(|it| among(it, &people))))
        };
        let columns = match &self.registered {
            Some(all) => restrict(all),
            None => {
                let read = |&it: &Target| evaluator.stored(job.stored_digest(it)?);
                let values = of.columns.iter().map(read).collect::<Option<Vec<_>>>()?;
                restrict(&sets_of(job, of, &values, &read(&of.people)?))
            }
        };
        Some(Sets { people, columns })
    }
}

/// Lists the sets of a use whose columns have these `values`.
fn sets_of(job: &CheckJob, of: &Use, values: &[Vec<f64>], analysed: &[f64]) -> Vec<ColumnSets> {
    // A registered covariate that some scan has had as a number has that column too.
    let is_dummy = |&it: &Target| job.spec_of(it).is_some_and(|it| it.categorical().is_some());
    let dummies = of.columns.iter().zip(values).filter(|it| is_dummy(it.0));
    let dummies = Vec::from_iter(dummies.map(|it| it.1.as_slice()));
    let sets = |(at, own): (usize, &Vec<f64>)| {
        column_sets(own, if at == 0 { &dummies } else { &[] }, analysed)
    };
    values.iter().enumerate().map(sets).collect()
}
