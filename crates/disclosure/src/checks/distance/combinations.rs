//! The part of the distance check that compares a trait or a covariate with combinations of earlier ones.
//!
//! Scans can be scaled and added, so a column must not equal such a combination in all but a few people.
//! Each site regresses it on the earlier columns of the same people, whatever their names and roles, and
//! on those of strata that add up to these people. Scans of other people differ by at least those, whom
//! [`people`](super::people) has counted.
//!
//! Each site has its own coefficients, so none is opened. The sites open how many of them find that most
//! people cancel, and only then how many people remain.
//!
//! The strict policy's votes cover shared columns, so there this applies only to site covariates.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Digest, SecureSum};

use super::MIN_DIFFERING_PEOPLE;
use super::factor::Factor;
use super::people::close_fit;
use super::remainder::remaining_people;
use super::span::{FactorKey, Scope, Span, factor, update_span};
use crate::checks::column::Role;
use crate::checks::coverage::{covers_variants, repeated_entries};
use crate::checks::digest::ColumnDigest;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Values, Vector, pack};
use crate::checks::job::{CheckJob, Target};
use crate::checks::outlier::MIN_LEVEL_PEOPLE;
use crate::checks::pair::Pairs;
use crate::counts::{Counts, count_sites};

/// A site needs this many people for each independent term, or its fit would match any column by chance.
const MIN_PEOPLE_PER_TERM: usize = 2;

/// What one site finds of a column. The default hides nobody, and holds nothing.
#[derive(Clone, Copy, Default)]
struct Remainder {
    /// In how many people it is known to differ from the closest combination, up to the number that is enough.
    people: usize,
    /// Whether those are fewer than differ from a constant.
    cancels: bool,
}

/// Returns those of the sorted `columns` that differ from a combination in only a few people. It takes up
/// to two rounds.
pub(crate) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Result<BTreeSet<usize>, HistoryError> {
    let is_local = |column: usize| job.columns[column].spec.role.is_local();
    let is_tested = |&column: &usize| {
        let spec = &job.columns[column].spec;
        (is_local(column) || !job.is_strict())
            && !(spec.role == Role::Analysed || spec.is_variant())
    };
    let tested = Vec::from_iter(columns.iter().copied().filter(is_tested));
    let Some(values) = evaluator.values.as_ref().filter(|_| !tested.is_empty()) else {
        return Ok(BTreeSet::new());
    };
    let is_new = |&column: &usize| repeated_entries(job, pairs, column).next().is_none();
    let new = Vec::from_iter(tested.iter().copied().filter(is_new));
    let found = Regressions { job, pairs, columns, evaluator, values }.remainders(&new)?;

    let flags = tested.iter().flat_map(|column| {
        // A site covariate has its own coefficient, so other sites' people hide nobody.
        let is_notable = |it: &Remainder| {
            it.cancels && (!is_local(*column) || (1..MIN_LEVEL_PEOPLE).contains(&it.people))
        };
        [!found.contains_key(column), found.get(column).is_some_and(is_notable)]
    });
    let totals = count_sites(flags.collect(), sum).await;
    let notable = tested.into_iter().zip(totals.chunks(2)).filter(|(_, it)| it[0] == 0 && it[1] > 0);
    let (mut failed, shared): (BTreeSet<_>, BTreeSet<_>) =
        notable.map(|it| it.0).partition(|&column| is_local(column));
    if !shared.is_empty() {
        let mut people = Counts::new(MIN_DIFFERING_PEOPLE * sum.site_count());
        shared.iter().for_each(|column| people.push(found[column].people));
        let people = people.sum(sum).await;
        let are_few = |&(at, _): &(usize, _)| (1..MIN_DIFFERING_PEOPLE).contains(&people.get(at));
        failed.extend(shared.into_iter().enumerate().filter(are_few).map(|it| it.1));
    }
    Ok(failed)
}

/// A stored column, as a term of a regression.
#[derive(Clone, Copy)]
enum Term {
    Whole(ColumnDigest),
    /// A registered covariate, among the analysed people.
    Analysed(ColumnDigest),
    /// The analysed people who have this level of a categorical covariate.
    Level(ColumnDigest, u64),
}

impl Term {
    /// Returns a digest that identifies the term's values among one set of people.
    fn digest(self) -> ColumnDigest {
        let part = |digest: ColumnDigest, level: Option<u64>| {
            let hash = Digest::of("cofit history term", &(digest, level));
            ColumnDigest(std::array::from_fn(|index| hash.0[index]))
        };
        match self {
            Self::Whole(digest) => digest,
            Self::Analysed(digest) => part(digest, None),
            Self::Level(digest, level) => part(digest, Some(level)),
        }
    }

    fn read(self, values: &Values, analysed: &[f64]) -> Result<Vector, HistoryError> {
        let of_analysed = |digest| {
            let all = values.read(digest)?.to_vec(values.people);
            Ok::<_, HistoryError>(all.into_iter().zip(analysed).map(|(x, is)| x * is))
        };
        Ok(match self {
            Self::Whole(digest) => values.read(digest)?,
            Self::Analysed(digest) => Vector::Reals(of_analysed(digest)?.collect()),
            Self::Level(digest, level) => {
                Vector::Bits(pack(of_analysed(digest)?.map(|x| x as u64 == level)).into())
            }
        })
    }
}

/// This site's side of the check.
struct Regressions<'a> {
    job: &'a CheckJob<'a>,
    pairs: &'a Pairs,
    /// The job's columns that may be terms.
    columns: &'a [usize],
    evaluator: &'a Evaluator<'a>,
    values: &'a Values<'a>,
}

impl Regressions<'_> {
    fn remainders(&self, tested: &[usize]) -> Result<BTreeMap<usize, Remainder>, HistoryError> {
        let Self { job, evaluator, values, .. } = *self;
        let digest = |column: usize| job.columns[column].summary.digests.used;
        let mut by_people = BTreeMap::<_, Vec<usize>>::new();
        tested.iter().for_each(|&it| by_people.entry(digest(job.people_of(it))).or_default().push(it));
        let sets = Vec::from_iter(self.columns.iter().map(|&it| digest(job.people_of(it))));
        let sets = update_span(job.view.entries.iter(), Scope::People, None, &sets, evaluator, values)?;
        let sums = exact_sums(&sets);
        let entries = (0..job.view.entries.len()).map(Target::Entry);
        let targets = entries.chain(self.columns.iter().copied().map(Target::Column));
        let targets = Vec::from_iter(targets.filter_map(|it| Some((it, self.people_in(it)?))));

        let mut found = BTreeMap::new();
        for (people, tested) in by_people {
            let related = sums.iter().filter(|sets| sets.contains(&people)).flatten();
            let related = BTreeSet::from_iter(related.chain([&people]));
            let terms = targets.iter().filter(|&&(target, of)| {
                of.is_none_or(|it| related.contains(&it)) && !self.is_narrowly_approved(target, &tested)
            });
            let remainders = self.regress(people, &Vec::from_iter(terms.map(|it| it.0)), &tested)?;
            found.extend(tested.into_iter().zip(remainders));
        }
        Ok(found)
    }

    /// Returns `None` unless `target` can be a term, and then its people, unless it is registered for everyone.
    fn people_in(&self, target: Target) -> Option<Option<ColumnDigest>> {
        match self.job.spec_of(target)? {
            spec if spec.is_variant() => None,
            spec if spec.registered => Some(None),
            _ => self.job.stored_digest(self.job.people_in(target)?).map(Some),
        }
    }

    /// Returns whether the differences of `target` from earlier columns were approved for fewer variants than
    /// the `tested` columns have. A multiple of it must then be compared with those earlier ones.
    fn is_narrowly_approved(&self, target: Target, tested: &[usize]) -> bool {
        let Target::Entry(index) = target else { return false };
        let known = &self.job.view.entries[index];
        known.variants.is_some()
            && !known.entry.standing.outliers_approved
            && !tested.iter().all(|&column| covers_variants(self.job, column, index))
    }

    /// Regresses each of the `tested` columns, which all have these `people`, on the `targets` before it.
    fn regress(
        &self,
        people: ColumnDigest,
        targets: &[Target],
        tested: &[usize],
    ) -> Result<Vec<Remainder>, HistoryError> {
        let Self { job, pairs, values, .. } = *self;
        if people == ColumnDigest::ZERO {
            return Ok(vec![Remainder::default(); tested.len()]);
        }
        let lost = self.evaluator.restore(targets.iter().filter_map(|&target| match target {
            Target::Entry(index) => Some(&job.view.entries[index]),
            _ => None,
        }));
        // Each term is listed once, with its position and the first target that has it.
        let mut terms = vec![Term::Whole(people)];
        let mut firsts = BTreeMap::from([(people, (0, Target::Zero))]);
        for &target in targets {
            for term in self.terms_of(target, &lost)? {
                firsts.entry(term.digest()).or_insert_with(|| {
                    terms.push(term);
                    (terms.len() - 1, target)
                });
            }
        }
        let analysed = values.read(people)?.to_vec(values.people);
        let read = |position: usize| terms[position].read(values, &analysed);
        let digests = Vec::from_iter(terms.iter().map(|term| term.digest()));
        let factor = factor(FactorKey::Values(people), false, &digests, values, &read)?;

        let (mut places, mut regressions) = (Vec::new(), Vec::new());
        for (place, &column) in tested.iter().enumerate() {
            let (own, summary) = (Target::Column(column), &job.columns[column].summary);
            let (position, first) = firsts[&self.terms_of(own, &lost)?[0].digest()];
            // The pair check judges a column that equals another at only some sites.
            let is_first = first == own || pairs.pair(column, first).differs == 0;
            let has_room = summary.spread.people >= MIN_PEOPLE_PER_TERM * factor.rank(position);
            if is_first && has_room && summary.spread.min < summary.spread.max {
                places.push(place);
                regressions.push((position, summary.scale.unit));
            }
        }
        let counts = remaining_people(&factor, &regressions, values.people, &read)?;
        let mut remainders = vec![Remainder::default(); tested.len()];
        for ((place, (position, unit)), people) in places.into_iter().zip(regressions).zip(counts) {
            if people < MIN_DIFFERING_PEOPLE {
                let (mut constant, read) = (Factor::default(), |at: usize| read(at * position));
                constant.extend(2, values.people, &read)?;
                let alone = remaining_people(&constant, &[(1, unit)], values.people, &read)?[0];
                remainders[place] = Remainder { people, cancels: people < alone };
            } else if lost.is_empty() {
                remainders[place].people = people;
            }
        }
        Ok(remainders)
    }

    /// Returns the values of `target`, and then its levels if it has any. There are none if it is `lost`.
    fn terms_of(&self, target: Target, lost: &BTreeSet<ColumnDigest>) -> Result<Vec<Term>, HistoryError> {
        let digest = self.job.stored_digest(target).filter(|it| !lost.contains(it));
        let Some((spec, digest)) = self.job.spec_of(target).zip(digest) else { return Ok(Vec::new()) };
        let mut terms = vec![if spec.registered { Term::Analysed(digest) } else { Term::Whole(digest) }];
        if spec.role == Role::SiteCategorical {
            let numbers = self.values.read(digest)?.to_vec(self.values.people);
            let levels = BTreeSet::from_iter(numbers.into_iter().map(|x| x as u64));
            terms.extend(levels.range(1..).map(|&level| Term::Level(digest, level)));
        }
        Ok(terms)
    }
}

/// Returns each list of sets of which one is an exact combination of the others, such as everyone, men and women.
fn exact_sums(sets: &Span) -> Vec<Vec<ColumnDigest>> {
    let exact = (0..sets.digests.len()).filter(|&at| sets.factor.residual_squares(at, at) == 0.0);
    let with_terms = |at: usize| {
        let terms = close_fit(sets, at)?.into_iter().map(|(term, _)| term);
        Some(terms.chain([at]).map(|it| sets.digests[it]).collect())
    };
    exact.filter_map(with_terms).collect()
}
