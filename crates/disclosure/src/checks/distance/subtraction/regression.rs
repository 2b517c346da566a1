//! One site's side of the check: its own regressions, and what the sites' proposals leave here.
//!
//! With as many terms as people, a site could fit any column by chance. So it cuts its terms into *volumes* of a
//! quarter of its people, and regresses a column on its own volume together with each older one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use cofit_core::Digest;

use super::proposal::{self, Offer, Proposal};
use super::{Inputs, Test};
use crate::checks::column::Role;
use crate::checks::digest::ColumnDigest;
use crate::checks::distance::factor::{Factor, Reader};
use crate::checks::distance::remainder::{Remainder, remainders_of};
use crate::checks::distance::span::{Among, FactorKey, factor, read_among};
use crate::checks::distance::{MIN_DIFFERING_PEOPLE, common_people};
use crate::checks::history::{HistoryError, Values};
use crate::checks::job::Target;
use crate::checks::outlier::Spread;

/// The most terms of a volume. It bounds a factor's memory to 270 MB.
const MAX_VOLUME_TERMS: usize = 4096;
/// A site whose volumes would have fewer terms than this fits nothing, and only subtracts the others' proposals.
const MIN_VOLUME_TERMS: usize = 4;
/// A column is explained if under this share of its variation is left. Otherwise the outlier and share checks
/// have judged about the same.
const MAX_EXPLAINED_SHARE: f64 = 0.5;
/// A trait with under this share left proposes its whole terms, in case noise hides one site's difference.
const MAX_CLOSE_SHARE: f64 = 0.2;
/// A column of zeros and ones with this many squares left differs from its fit in somebody. Less can be the
/// rounding of a term.
const MIN_PERSON_SQUARES: f64 = 0.5;

/// The most traits of a sum that are compared with it. It bounds the work.
const MAX_SUMMANDS: usize = 8;

/// What a site's regression leaves of a column, and its offer if it finds the column explained.
pub(super) type Fit = (Remainder, Option<Offer>);

/// What each subject of a regression needs, which is the job's column that has its values.
type Subjects = BTreeMap<Target, usize>;

/// This site's terms and values.
pub(super) struct Site<'a> {
    pub(super) inputs: Inputs<'a>,
    pub(super) values: &'a Values<'a>,
    terms: &'a [Target],
    lost: BTreeSet<ColumnDigest>,
    /// The remainders that have been measured, since most classes have the same people at a site.
    measured: Mutex<BTreeMap<Digest, Remainder>>,
}

/// The distinct terms of one regression, in order, each as the first target that has its values.
struct Terms<'a> {
    among: &'a Among,
    firsts: Vec<(Target, ColumnDigest)>,
    positions: BTreeMap<ColumnDigest, usize>,
}

impl<'a> Site<'a> {
    pub(super) fn new(inputs: Inputs<'a>, terms: &'a [Target], values: &'a Values<'a>) -> Self {
        let lost = inputs.evaluator.restore(terms.iter().filter_map(|&term| match term {
            Target::Entry(index) => Some(&inputs.job.view.entries[index]),
            _ => None,
        }));
        Self { inputs, values, terms, lost, measured: Mutex::default() }
    }

    /// Regresses the subject of each test. Selections that have the same people here share a regression on all terms,
    /// which is repeated only if it uses a term that a selection excludes.
    pub(super) fn fit_all(&self, tests: &[Test]) -> Result<Vec<Fit>, HistoryError> {
        let (mut fits, none) = (vec![Fit::default(); tests.len()], BTreeSet::new());
        let mut pending = Vec::from_iter(0..tests.len());
        for is_first in [true, false] {
            let mut together = BTreeMap::<_, Vec<usize>>::new();
            for &index in &pending {
                let selection = tests[index].selection;
                let excluded = if is_first { &none } else { &selection.excluded };
                together.entry((&selection.among, excluded)).or_default().push(index);
            }
            for ((among, excluded), indices) in together {
                let subjects =
                    indices.iter().map(|&it| (tests[it].subject, tests[it].column)).collect();
                let found = self.fit(among, excluded, &subjects)?;
                for index in indices {
                    fits[index] = found.get(&tests[index].subject).cloned().unwrap_or_default();
                }
            }
            pending.retain(|&index| {
                let mut used = fits[index].1.iter().flat_map(Offer::terms);
                used.any(|term| tests[index].selection.excluded.contains(&term))
            });
        }
        tests.iter().zip(&mut fits).for_each(|(test, fit)| self.allow_for_losses(test, fit));
        Ok(fits)
    }

    /// Measures what a proposal leaves of a test's subject here.
    pub(super) fn remainder(&self, test: &Test, proposal: &Proposal) -> Remainder {
        let among = &test.selection.among;
        let key = Digest::of("cofit remainder", &(test.subject, proposal, among.as_deref()));
        let measured = || self.measured.lock().expect("no thread panicked");
        let known = measured().get(&key).copied();
        known.unwrap_or_else(|| {
            let left =
                proposal::remainder(self, test.subject, self.unit(test.column), among, proposal);
            *measured().entry(key).or_insert(left)
        })
    }

    fn unit(&self, column: usize) -> f64 {
        self.inputs.job.columns[column].summary.scale.unit
    }

    /// Proposes a column that this site has erased, if the digests show that it is the test's. The rules for
    /// versions judge the columns whose values are lost.
    fn allow_for_losses(&self, test: &Test, (left, offer): &mut Fit) {
        let job = self.inputs.job;
        let role = job.columns[test.column].spec.role;
        if role == Role::Analysed || left.people < MIN_DIFFERING_PEOPLE {
            return;
        }
        let is_comparable = |term: &Target| {
            *term < test.subject
                && job.spec_of(*term).is_some_and(|it| it.role == role)
                && !test.selection.excluded.contains(term)
        };
        let is_erased_copy = |&term: &Target| {
            job.stored_digest(term).is_none() && proposal::is_equal_here(job, test.subject, term)
        };
        let terms = || self.terms.iter().copied();
        if let Some(nearest) = terms().filter(is_erased_copy).find(is_comparable) {
            (*left, *offer) =
                (Remainder::default(), Some(Offer { has_lost: true, ..Offer::of(nearest) }));
        }
    }

    /// Regresses the `subjects` on the terms before them that are not `excluded`.
    fn fit(
        &self,
        among: &Among,
        excluded: &BTreeSet<Target>,
        subjects: &Subjects,
    ) -> Result<BTreeMap<Target, Fit>, HistoryError> {
        let job = self.inputs.job;
        let mut terms = Terms { among, firsts: Vec::new(), positions: BTreeMap::new() };
        for &term in
            self.terms.iter().filter(|it| !excluded.contains(it) || subjects.contains_key(it))
        {
            let digest = job.stored_digest(term).filter(|it| !self.lost.contains(it));
            if let Some(digest) = digest.filter(|it| !terms.positions.contains_key(it)) {
                terms.positions.insert(digest, terms.firsts.len());
                terms.firsts.push((term, digest));
            }
        }
        let people = among.as_ref().map_or(self.values.people, |it| common_people(it, it) as usize);
        let volume = (people / 4).saturating_sub(MIN_DIFFERING_PEOPLE / 2).min(MAX_VOLUME_TERMS);
        let (mut fits, mut by_volume) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (&subject, &column) in subjects.iter().filter(|_| people > 0) {
            let digest = job.stored_digest(subject).filter(|&it| it != ColumnDigest::ZERO);
            let Some(&position) = digest.and_then(|it| terms.positions.get(&it)) else { continue };
            let first = terms.firsts[position].0;
            if first < subject {
                let offer = Offer { proposal: Some(vec![(first, 1.0)]), ..Offer::of(first) };
                fits.insert(subject, (Remainder::default(), Some(offer)));
            } else if volume < MIN_VOLUME_TERMS {
                let whole =
                    proposal::remainder(self, subject, self.unit(column), among, &Vec::new());
                fits.insert(subject, (whole, None));
            } else {
                by_volume.entry((position / volume).max(1)).or_default().push((position, column));
            }
        }
        let of_volume = |at: usize| at * volume..terms.firsts.len().min((at + 1) * volume);
        for (own, subjects) in by_volume {
            let is_kept = excluded.is_empty() && of_volume(own).end == terms.firsts.len();
            for older in 0..own {
                let list = Vec::from_iter(of_volume(older).chain(of_volume(own)));
                let key = if is_kept {
                    FactorKey::Volumes(among.clone(), older)
                } else {
                    FactorKey::Other
                };
                for (subject, fit) in self.fit_on(&terms, &list, key, &subjects)? {
                    let rank = |(left, _): &Fit| (left.people, left.squares);
                    if fits
                        .get(&subject)
                        .is_none_or(|best| best.0.people > 0 && rank(&fit) < rank(best))
                    {
                        fits.insert(subject, fit);
                    }
                }
            }
        }
        Ok(fits)
    }

    /// Regresses the `subjects`, given by their positions and columns, on the terms at the positions in `list`.
    fn fit_on(
        &self,
        terms: &Terms,
        list: &[usize],
        key: FactorKey,
        subjects: &[(usize, usize)],
    ) -> Result<Vec<(Target, Fit)>, HistoryError> {
        let (job, people) = (self.inputs.job, self.values.people);
        let (targets, digests): (Vec<_>, Vec<_>) = list.iter().map(|&at| terms.firsts[at]).unzip();
        let read = |at: usize| read_among(self.values, digests[at], terms.among);
        // The factor may have been made among other people.
        let mask = Digest::of("cofit selection", &terms.among.as_deref());
        let masked =
            |it: &ColumnDigest| ColumnDigest(std::array::from_fn(|at| it.0[at] ^ mask.0[at]));
        let factor =
            factor(key, false, &Vec::from_iter(digests.iter().map(masked)), self.values, &read)?;

        let (mut found, mut unsure) = (Vec::new(), Vec::new());
        for &(position, column) in subjects {
            let at = list.partition_point(|&it| it < position);
            let (squares, variation) =
                (factor.residual_squares(at, at), self.variation(column, terms.among)?);
            let many = Remainder {
                people: MIN_DIFFERING_PEOPLE,
                squares,
                largest_square: squares,
                ..Remainder::default()
            };
            let is_bits = self.values.read_bits(digests[at]).is_some();
            if squares == 0.0 && is_bits {
                found.push((at, column, variation, Remainder::default()));
            } else if is_bits && squares >= MIN_PERSON_SQUARES {
                // Each person who differs adds at most one, and the subtraction keeps rounding errors out.
                let people = ((squares - 1e-6).ceil() as usize).min(MIN_DIFFERING_PEOPLE);
                found.push((at, column, variation, Remainder { people, ..many }));
            } else if variation > 0.0 && squares >= MAX_EXPLAINED_SHARE * variation {
                found.push((at, column, variation, many));
            } else {
                unsure.push((at, column, variation));
            }
        }
        let regressions = Vec::from_iter(unsure.iter().map(|it| (it.0, self.unit(it.1))));
        let looked = unsure.into_iter().zip(remainders_of(&factor, &regressions, people, &read)?);
        found.extend(looked.map(|((at, column, variation), left)| {
            (at, column, variation, left.in_units_of(self.unit(column)))
        }));
        let with_offer = |(at, column, variation, left): (usize, usize, f64, Remainder)| {
            let role = job.columns[column].spec.role;
            let are_few = left.people < MIN_DIFFERING_PEOPLE;
            let is_explained = match role {
                Role::Analysed => {
                    are_few && factor.residual_squares(at, 0) > left.squares + MIN_PERSON_SQUARES
                }
                _ => left.squares < MAX_EXPLAINED_SHARE * variation,
            };
            let is_close =
                are_few || role == Role::Outcome && left.squares < MAX_CLOSE_SHARE * variation;
            let offer = match is_explained {
                true => {
                    self.offer(&factor, &targets, (at, self.unit(column)), (left, is_close), &read)?
                }
                false => None,
            };
            Ok((targets[at], (left, offer)))
        };
        found.into_iter().map(with_offer).collect()
    }

    /// Returns the sum of a column's squares about its mean, over its people `among` these.
    fn variation(&self, column: usize, among: &Among) -> Result<f64, HistoryError> {
        let (job, own) = (self.inputs.job, &self.inputs.job.columns[column]);
        let read = |column: usize| {
            let digest = job.columns[column].summary.digests.used;
            Ok::<_, HistoryError>(
                read_among(self.values, digest, among)?.to_vec(self.values.people),
            )
        };
        let spread = match among {
            Some(_) if own.spec.role != Role::Analysed => {
                Spread::of(own.spec.role, &read(column)?, &read(job.people_of(column))?)
            }
            _ => own.summary.spread,
        };
        Ok(if spread.min < spread.max {
            spread.people as f64 * spread.deviation.powi(2)
        } else {
            0.0
        })
    }

    /// Returns what this site tells the others about an explained column, given by its position and unit.
    fn offer(
        &self,
        factor: &Factor,
        targets: &[Target],
        (position, unit): (usize, f64),
        (left, is_close): (Remainder, bool),
        read: &impl Reader,
    ) -> Result<Option<Offer>, HistoryError> {
        let fit = proposal::weighty_terms(factor, position, unit);
        let is_set = |at: usize| {
            self.inputs.job.spec_of(targets[at]).is_some_and(|it| it.role == Role::Analysed)
        };
        let Some(&(nearest, _)) = fit.iter().find(|it| !is_set(it.0)).or(fit.first()) else {
            return Ok(None);
        };
        let scaled = match left.people {
            0 => proposal::scaled_terms(&fit, (position, unit), self.values.people, read)?,
            _ => None,
        };

        let named = |mut terms: Vec<(usize, f64)>| -> Proposal {
            terms.sort_by_key(|it| it.0);
            terms.into_iter().map(|(at, coefficient)| (targets[at], coefficient)).collect()
        };
        let (scaled_terms, coefficients) = scaled.map(named).into_iter().flatten().unzip();
        let proposal = proposal::whole_terms(&fit).filter(|_| is_close).map(named);
        let is_summand = |&&(at, coefficient): &&(usize, f64)| {
            self.inputs.job.spec_of(targets[at]).is_some_and(|it| it.role == Role::Outcome)
                && coefficient.powi(2) * factor.residual_squares(at, at)
                    > factor.residual_squares(position, position)
        };
        let mut summands = Vec::from_iter(
            fit.iter().filter(is_summand).map(|it| targets[it.0]).take(MAX_SUMMANDS),
        );
        if !is_close || summands.len() < 2 {
            summands.clear();
        }
        Ok(Some(Offer {
            proposal,
            summands,
            scaled_terms,
            coefficients,
            ..Offer::of(targets[nearest])
        }))
    }
}
