//! Regresses a trait or a covariate on the earlier columns of the same people, at one site.
//!
//! Their names do not matter, and the columns of strata that add up to these people are terms too. No total is
//! weighted by a site covariate, so those are compared only with each other.
//! Scans of other people differ by at least those, whom [`people`](super::people) has counted.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::Digest;
use rayon::prelude::*;

use super::MIN_DIFFERING_PEOPLE;
use super::people::close_fit;
use super::remainder::{Remainder, remainder_of_last, remainders_of};
use super::span::{FactorKey, Scope, Span, factor, update_span};
use crate::checks::column::Role;
use crate::checks::coverage::covers_variants;
use crate::checks::digest::ColumnDigest;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Values, Vector, pack};
use crate::checks::job::{CheckJob, Target};
use crate::checks::pair::Pairs;

/// A site needs this many people for each independent term and each person who may be left out. Otherwise
/// its fit could match a column by chance.
const MIN_PEOPLE_PER_TERM: usize = 2;
/// The most sets of people that are regressed at once, each with a batch of columns in memory. Tuned: it is a
/// gateway's usual number of threads.
const MAX_REGRESSIONS_AT_ONCE: usize = 4;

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
            let mut all = values.read(digest)?.into_vec(values.people);
            all.iter_mut().zip(analysed).for_each(|(x, is)| *x *= is);
            Ok::<_, HistoryError>(all)
        };
        Ok(match self {
            Self::Whole(digest) => values.read(digest)?,
            Self::Analysed(digest) => Vector::Reals(of_analysed(digest)?),
            Self::Level(digest, level) => Vector::Bits(
                pack(of_analysed(digest)?.into_iter().map(|x| x as u64 == level)).into(),
            ),
        })
    }
}

/// This site's side of the check.
pub(super) struct Regressions<'a> {
    pub(super) job: &'a CheckJob<'a>,
    pub(super) pairs: &'a Pairs,
    /// The job's columns that may be terms.
    pub(super) columns: &'a [usize],
    pub(super) evaluator: &'a Evaluator<'a>,
    pub(super) values: &'a Values<'a>,
}

impl Regressions<'_> {
    /// Returns what is left of each of the `tested` columns.
    pub(super) fn remainders(
        &self,
        tested: &[usize],
    ) -> Result<BTreeMap<usize, Remainder>, HistoryError> {
        let Self { job, evaluator, values, .. } = *self;
        let digest = |column: usize| job.columns[column].summary.digests.used;
        let is_local = |column: usize| job.columns[column].spec.role.is_local();
        let mut by_people = BTreeMap::<_, Vec<usize>>::new();
        tested.iter().for_each(|&it| {
            by_people.entry((digest(job.people_of(it)), is_local(it))).or_default().push(it)
        });
        let sets = Vec::from_iter(self.columns.iter().map(|&it| digest(job.people_of(it))));
        let sets =
            update_span(job.view.entries.iter(), Scope::People, None, &sets, evaluator, values)?;
        let sums = exact_sums(&sets);
        let targets = job.entries_and(self.columns);
        let targets = Vec::from_iter(targets.filter_map(|it| Some((it, self.people_in(it)?))));

        let of_people = |((people, is_local), tested): &((ColumnDigest, bool), Vec<usize>)| {
            let mut related = BTreeSet::from([*people]);
            let is_linked = |sets: &&BTreeSet<_>, to: &BTreeSet<_>| {
                !sets.is_disjoint(to) && !sets.is_subset(to)
            };
            while let Some(sets) = sums.iter().find(|sets| is_linked(sets, &related)) {
                related.extend(sets);
            }
            let terms = targets.iter().filter(|&&(target, of)| {
                of.is_none_or(|it| related.contains(&it))
                    && job.spec_of(target).is_some_and(|it| {
                        it.role == Role::Analysed || it.role.is_local() == *is_local
                    })
                    && !self.is_narrowly_approved(target, tested)
            });
            Vec::from_iter(terms.map(|it| it.0))
        };
        // Two threads must not restore the same values, so that comes first.
        let regressions = Vec::from_iter(by_people.into_iter().map(|set| {
            let terms = of_people(&set);
            let entries = terms.iter().filter_map(|&target| match target {
                Target::Entry(index) if set.0.0 != ColumnDigest::ZERO => {
                    Some(&job.view.entries[index])
                }
                _ => None,
            });
            (evaluator.restore(entries), set.0.0, terms, set.1)
        }));
        let mut found = BTreeMap::new();
        for some in regressions.chunks(MAX_REGRESSIONS_AT_ONCE) {
            let regress = |(lost, people, terms, tested): &(_, _, Vec<_>, Vec<_>)| {
                self.regress(*people, terms, lost, tested)
            };
            let remainders: Vec<_> = some.par_iter().map(regress).collect();
            for ((.., tested), remainders) in some.iter().zip(remainders) {
                found.extend(tested.iter().copied().zip(remainders?));
            }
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

    /// Regresses each of the `tested` columns, which all have these `people`, on the `targets` before it. The values
    /// of some of those are `lost`.
    fn regress(
        &self,
        people: ColumnDigest,
        targets: &[Target],
        lost: &BTreeSet<ColumnDigest>,
        tested: &[usize],
    ) -> Result<Vec<Remainder>, HistoryError> {
        let Self { job, pairs, values, .. } = *self;
        if people == ColumnDigest::ZERO {
            return Ok(vec![Remainder::default(); tested.len()]);
        }
        // Each term is listed once, with its position and the first target that has it.
        let mut terms = vec![Term::Whole(people)];
        let mut firsts = BTreeMap::from([(people, (0, Target::Zero))]);
        for &target in targets {
            for term in self.terms_of(target, lost)? {
                firsts.entry(term.digest()).or_insert_with(|| {
                    terms.push(term);
                    (terms.len() - 1, target)
                });
            }
        }
        let analysed = values.read(people)?.to_vec(values.people);
        let read = |position: usize| terms[position].read(values, &analysed);
        let digests = Vec::from_iter(terms.iter().map(|term| term.digest()));
        let key = FactorKey::Values(people, job.columns[tested[0]].spec.role.is_local());
        let factor = factor(key, false, &digests, values, &read)?;

        let (mut places, mut regressions) = (Vec::new(), Vec::new());
        for (place, &column) in tested.iter().enumerate() {
            let (own, summary) = (Target::Column(column), &job.columns[column].summary);
            let (position, first) = firsts[&self.terms_of(own, lost)?[0].digest()];
            // The pair check judges a column that equals another at only some sites.
            let is_first = first == own || pairs.pair(column, first).differs == 0;
            let has_room = summary.spread.people
                >= MIN_PEOPLE_PER_TERM * (factor.rank(position) + MIN_DIFFERING_PEOPLE);
            if is_first && has_room && summary.spread.min < summary.spread.max {
                places.push(place);
                regressions.push((position, summary.scale.unit));
            }
        }
        let all = remainders_of(&factor, &regressions, values.people, &read)?;
        let mut remainders = vec![Remainder::default(); tested.len()];
        for ((place, (position, unit)), mut left) in places.into_iter().zip(regressions).zip(all) {
            let spread = &job.columns[tested[place]].summary.spread;
            left.share_left =
                Some(left.squares * (unit / spread.deviation).powi(2) / spread.people as f64);
            if left.people < MIN_DIFFERING_PEOPLE {
                let alone = || {
                    remainder_of_last(2, unit, values.people, &|at: usize| read([0, position][at]))
                };
                let cancels = left.people == 0 || left.people < alone()?.people;
                remainders[place] = Remainder { cancels, ..left };
            } else {
                remainders[place] = if lost.is_empty() { left } else { Remainder::UNKNOWN };
            }
        }
        Ok(remainders)
    }

    /// Returns the values of `target`, and then its levels if it has any. There are none if it is `lost`.
    fn terms_of(
        &self,
        target: Target,
        lost: &BTreeSet<ColumnDigest>,
    ) -> Result<Vec<Term>, HistoryError> {
        let digest = self.job.stored_digest(target).filter(|it| !lost.contains(it));
        let Some((spec, digest)) = self.job.spec_of(target).zip(digest) else {
            return Ok(Vec::new());
        };
        let mut terms =
            vec![if spec.registered { Term::Analysed(digest) } else { Term::Whole(digest) }];
        if spec.role == Role::SiteCategorical {
            let numbers = self.values.read(digest)?.to_vec(self.values.people);
            let levels = BTreeSet::from_iter(numbers.into_iter().map(|x| x as u64));
            terms.extend(levels.range(1..).map(|&level| Term::Level(digest, level)));
        }
        Ok(terms)
    }
}

/// Returns each list of sets of which one is an exact combination of the others, such as everyone, men and women.
fn exact_sums(sets: &Span) -> Vec<BTreeSet<ColumnDigest>> {
    let exact = (0..sets.digests.len()).filter(|&at| sets.factor.residual_squares(at, at) == 0.0);
    let with_terms = |at: usize| {
        let terms = close_fit(sets, at)?.into_iter().map(|(term, _)| term);
        Some(terms.chain([at]).map(|it| sets.digests[it]).collect())
    };
    exact.filter_map(with_terms).collect()
}
