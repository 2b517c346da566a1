//! One site's side of the distance check: its votes, and the combinations it proposes and confirms.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::factor::Factor;
use super::span::{Scope, Span, update_span};
use super::{has_relative_threshold, must_retest};
use crate::checks::column::Role;
use crate::checks::digest::ColumnDigest;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Values, Vector};
use crate::checks::job::{CheckJob, Target};
use crate::checks::pair::Pairs;

/// The most terms that a combination may have, and the largest size of a coefficient.
pub(super) const MAX_TERMS: usize = 64;
/// How far a least-squares coefficient may be from a whole number, and still be proposed as one.
const COEFFICIENT_TOLERANCE: f64 = 1e-4;
/// The relative rounding error up to which a person's value equals a combination's.
const COMBINATION_TOLERANCE: f64 = 1e-12;

/// Earlier columns with whole-number coefficients.
pub(super) type Combination = Vec<(Target, i8)>;

/// What a site tells the others about one column.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ballot {
    /// Whether enough of the column is left here after regressing on all earlier ones.
    pub(super) vote: bool,
    /// The combination that the column is here, if it is one.
    pub(super) proposal: Option<Combination>,
}

/// This site's view of the columns of a job.
pub(super) struct Voter<'a> {
    job: &'a CheckJob<'a>,
    pairs: &'a Pairs,
    values: &'a Values<'a>,
    /// The factorised columns, or `None` if some of the history's values are lost.
    span: Option<Span>,
    /// The job's columns that are in the span.
    columns: &'a [usize],
}

impl<'a> Voter<'a> {
    pub(super) fn new(
        job: &'a CheckJob<'a>,
        pairs: &'a Pairs,
        columns: &'a [usize],
        evaluator: &Evaluator,
        values: &'a Values<'a>,
    ) -> Result<Self, HistoryError> {
        let new: Vec<_> = columns.iter().map(|&c| job.columns[c].summary.digests.used).collect();
        let span =
            update_span(job.view.entries.iter(), Scope::Shared, None, &new, evaluator, values)?;
        Ok(Self { job, pairs, values, span: span.lost.is_empty().then_some(span), columns })
    }

    /// Returns this site's ballot on each column, given with its threshold.
    pub(super) fn ballots(&self, tests: &[(usize, f64)]) -> Result<Vec<Ballot>, HistoryError> {
        let mut ballots: Vec<Ballot> = tests.iter().map(|_| Ballot::default()).collect();
        let Some(span) = &self.span else { return Ok(ballots) };
        let (mut candidates, mut regressions) = (Vec::new(), Vec::new());
        for (index, &(column, threshold)) in tests.iter().enumerate() {
            let (position, unit) = (span.positions[&self.digest(column)], self.unit(column));
            let mut earlier = self.columns.iter().take_while(|&&earlier| earlier < column);
            let is_known = match position < span.history_length {
                true => !self.is_retested(column),
                false => earlier.any(|&c| self.digest(c) == self.digest(column)),
            };
            if is_known {
                continue;
            }
            // The capped sum is at most the plain one, which the factor gives for nothing.
            let squares = span.factor.residual_squares(position, position);
            if squares == 0.0 {
                ballots[index].proposal = self.propose(span, column, position);
            } else if squares >= threshold * unit * unit {
                candidates.push(index);
                regressions.push((position, unit));
            }
        }
        let counts = span.factor.capped_residuals(
            &regressions,
            self.values.people,
            &span.reader(self.values),
        )?;
        let registered = self.registered_covariates()?;
        for (index, count) in candidates.into_iter().zip(counts) {
            let (column, threshold) = tests[index];
            ballots[index].vote = count >= threshold
                && (!has_relative_threshold(self.job, column)
                    || self.count_beyond(&registered, column)? >= threshold);
        }
        Ok(ballots)
    }

    /// Returns whether the first entry with a column's values here is one that must be tested again.
    fn is_retested(&self, column: usize) -> bool {
        let first = self.job.view.entries.iter().position(|known| {
            !known.entry.spec.role.is_local() && known.current == Some(self.digest(column))
        });
        first.map(Target::Entry).is_some_and(|target| {
            self.pairs.pair(column, target).differs == 0
                && must_retest(self.job, self.pairs, column, target)
        })
    }

    /// Returns whether the history alone leaves enough of a column that a vote is not ruled out.
    pub(super) fn might_vote_on_history_alone(&self, column: usize, threshold: f64) -> bool {
        self.span.as_ref().is_some_and(|span| {
            let position = span.positions[&self.digest(column)];
            span.factor.residual_squares(position, span.history_length)
                > threshold * self.unit(column).powi(2)
        })
    }

    /// Returns whether a column equals a combination of earlier ones for every person here.
    pub(super) fn confirms(&self, column: usize, combination: &Combination) -> bool {
        let people = self.values.people;
        let (mut differences, mut sizes) = (vec![0.0; people], vec![0.0; people]);
        let terms =
            combination.iter().map(|&(term, factor)| (self.earlier_digest(column, term), factor));
        for (digest, factor) in terms.chain([(Some(self.digest(column)), -1)]) {
            let Some(vector) = digest.and_then(|digest| self.values.read(digest).ok()) else {
                return false;
            };
            for (person, value) in vector.to_vec(people).into_iter().enumerate() {
                differences[person] += f64::from(factor) * value;
                sizes[person] += (f64::from(factor) * value).abs();
            }
        }
        differences
            .iter()
            .zip(sizes)
            .all(|(difference, size)| difference.abs() <= COMBINATION_TOLERANCE * size)
    }

    /// Returns the combination that a column without a residual is, if its coefficients are whole.
    fn propose(&self, span: &Span, column: usize, position: usize) -> Option<Combination> {
        let terms =
            span.factor.coefficients(position).filter(|(_, c)| c.abs() > COEFFICIENT_TOLERANCE);
        let combination = terms.map(|(position, coefficient)| {
            let whole = coefficient.round();
            let is_whole = (coefficient - whole).abs() <= COEFFICIENT_TOLERANCE
                && whole.abs() <= MAX_TERMS as f64;
            let is_term =
                |&t: &Target| self.earlier_digest(column, t) == Some(span.digests[position]);
            Some((is_whole.then(|| self.job.targets(column).find(is_term))??, whole as i8))
        });
        combination
            .collect::<Option<Combination>>()
            .filter(|terms| (1..=MAX_TERMS).contains(&terms.len()))
    }

    /// Returns the latest values of each registered covariate.
    fn registered_covariates(&self) -> Result<Vec<Vector>, HistoryError> {
        let known = self.job.view.entries.iter().filter_map(|k| Some((&k.entry.spec, k.current?)));
        let new = self.columns.iter().map(|&c| (&self.job.columns[c].spec, self.digest(c)));
        let registered = known.chain(new).filter(|(spec, digest)| {
            spec.registered && !spec.role.is_local() && *digest != ColumnDigest::ZERO
        });
        registered.collect::<BTreeMap<_, _>>().into_values().map(|d| self.values.read(d)).collect()
    }

    /// Returns the weight that is left of a column after regressing on the `registered` covariates
    /// of its analysed people. Totals weighted by those are opened too, but have no entries.
    fn count_beyond(&self, registered: &[Vector], column: usize) -> Result<f64, HistoryError> {
        let people = self.values.people;
        let is_analysed = |&earlier: &usize| self.job.columns[earlier].spec.role == Role::Analysed;
        let analysed = self
            .digest((0..column).rfind(is_analysed).expect("a scan starts with who is analysed"));
        let mask = self.values.read(analysed)?.to_vec(people);
        let last = registered.len() + 1;
        let read = |position: usize| match registered.get(position) {
            Some(vector) => Ok(Vector::Reals(
                vector.to_vec(people).iter().zip(&mask).map(|(x, m)| x * m).collect(),
            )),
            None => self.values.read(if position == last { self.digest(column) } else { analysed }),
        };
        let mut factor = Factor::default();
        factor.extend(last + 1, people, &read)?;
        Ok(factor.capped_residuals(&[(last, self.unit(column))], people, &read)?[0])
    }

    /// Returns the digest of a target's values, if it comes before `column` and can lend votes.
    fn earlier_digest(&self, column: usize, target: Target) -> Option<ColumnDigest> {
        match target {
            Target::Zero => None,
            _ if !self.pairs.changes.may_combine(self.job, target) => None,
            Target::Entry(index) => {
                self.job.view.entries.get(index).filter(|k| k.voters().is_some())?.current
            }
            Target::Column(index) => (index < column && self.columns.binary_search(&index).is_ok())
                .then(|| self.digest(index)),
        }
    }

    fn digest(&self, column: usize) -> ColumnDigest {
        self.job.columns[column].summary.digests.used
    }

    fn unit(&self, column: usize) -> f64 {
        self.job.columns[column].summary.scale.unit
    }
}
