//! The combinations that sites name to each other, and what they leave.
//!
//! A site's own coefficients could be its mean, its slopes or even a person's value. So it names only those that
//! are 1 or -1. Others are rounded and opened as a mean over three sites or more, and only if nobody's leverage on the
//! terms exceeds a tenth.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;
use ndarray::Array1;
use serde::{Deserialize, Serialize};

use super::regression::Site;
use crate::MIN_SITES;
use crate::checks::column::Role;
use crate::checks::column_difference::MIN_SHARE_OF_LARGEST;
use crate::checks::distance::MIN_DIFFERING_PEOPLE;
use crate::checks::distance::ballot::MAX_TERMS;
use crate::checks::distance::factor::{Factor, Reader};
use crate::checks::distance::remainder::{
    MAX_ERROR_UNITS, MAX_ROUNDING_UNITS, MAX_SHARE_IF_SMALL, Remainder,
};
use crate::checks::distance::span::{Among, read_among};
use crate::checks::history::HistoryError;
use crate::checks::job::{CheckJob, Target};

/// How far a least-squares coefficient may be from 1 or -1, and still be exactly that.
const COEFFICIENT_TOLERANCE: f64 = 1e-7;
/// The most leverage that a person may have on opened coefficients. It lets exactly ten people pass.
const MAX_LEVERAGE: f64 = 1.01 / MIN_DIFFERING_PEOPLE as f64;

/// A coefficient is rounded in steps that change its term by about this many of the column's units at most.
const MAX_STEP_UNITS: f64 = 0.004;

/// The largest coefficient that is added up. It keeps the total within the range of a secure sum.
const MAX_COEFFICIENT: f64 = 1e20;

/// Earlier columns in order, with their coefficients.
pub(super) type Proposal = Vec<(Target, f64)>;

/// Positions in a factor, with their coefficients.
type Terms = Vec<(usize, f64)>;

/// What a site tells the others about a column that it finds explained.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Offer {
    /// The earlier column that explains most, or the one that the site has lost.
    pub(super) nearest: Target,
    /// The terms whose coefficients round to 1 or -1, if the fit is close.
    pub(super) proposal: Option<Proposal>,
    /// The terms of an exact fit with other coefficients, if there is one.
    pub(super) scaled_terms: Vec<Target>,
    /// Those coefficients, which stay at the site.
    #[serde(skip)]
    pub(super) coefficients: Vec<f64>,
    /// The traits that each explain more than the whole fit leaves, if there are several and the fit is close.
    pub(super) summands: Vec<Target>,
    pub(super) has_lost: bool,
}

impl Offer {
    /// Returns an offer that names only the `nearest` column.
    pub(super) fn of(nearest: Target) -> Self {
        Self {
            nearest,
            proposal: None,
            scaled_terms: Vec::new(),
            coefficients: Vec::new(),
            summands: Vec::new(),
            has_lost: false,
        }
    }

    pub(super) fn terms(&self) -> impl Iterator<Item = Target> {
        self.proposal
            .iter()
            .flatten()
            .map(|it| it.0)
            .chain(self.scaled_terms.iter().copied())
            .chain(self.summands.iter().copied())
            .chain([self.nearest])
    }

    /// Returns whether another site's offer has only columns that come before `subject`, and usable coefficients.
    pub(super) fn is_well_formed(&self, job: &CheckJob, subject: Target) -> bool {
        let exists = |term| match term {
            Target::Zero => false,
            Target::Entry(index) => index < job.view.entries.len(),
            Target::Column(_) => true,
        };
        let is_usable = |it: &Proposal| {
            (1..=MAX_TERMS).contains(&it.len()) && it.iter().all(|it| it.1.is_finite())
        };
        self.terms().all(|term| term < subject && exists(term))
            && self.proposal.as_ref().is_none_or(is_usable)
            && self.scaled_terms.len().max(self.summands.len()) <= MAX_TERMS
    }
}

/// Returns, for each test, the scaled terms that three sites have offered, with the means of their coefficients.
/// It takes one round if there are any. `mine` has this site's offer for each test.
pub(super) async fn pool_coefficients(
    offers: &BTreeMap<usize, Vec<Offer>>,
    mine: &[Option<Offer>],
    sum: &mut impl SecureSum,
) -> BTreeMap<usize, Vec<Proposal>> {
    let mut sites = BTreeMap::<_, usize>::new();
    for (&test, offers) in offers {
        for offer in offers.iter().filter(|it| !it.scaled_terms.is_empty()) {
            *sites.entry((test, &offer.scaled_terms)).or_default() += 1;
        }
    }
    sites.retain(|_, sites| *sites >= MIN_SITES);
    let mut pooled = BTreeMap::<_, Vec<_>>::new();
    if sites.is_empty() {
        return pooled;
    }
    let own = sites.keys().flat_map(|&(test, terms)| {
        let offer = mine[test].as_ref().filter(|it| it.scaled_terms == *terms);
        offer.map_or_else(|| vec![0.0; terms.len()], |it| it.coefficients.clone())
    });
    let mut totals = sum.sum_f64(own.collect()).await.into_iter();
    for ((test, terms), sites) in sites {
        let means = totals.by_ref().map(|total| total / sites as f64);
        pooled.entry(test).or_default().push(terms.iter().copied().zip(means).collect());
    }
    pooled
}

/// Returns the distinct combinations that all sites subtract for their `offers`, of which some have been `pooled`.
///
/// Sets of people can cancel a small difference at the site that proposes them, and add many people elsewhere. So
/// each proposal is also tried without its sets, and the nearest column by itself.
pub(super) fn candidates(job: &CheckJob, offers: &[Offer], pooled: &[Proposal]) -> Vec<Proposal> {
    let has_values =
        |term: &(Target, f64)| job.spec_of(term.0).is_some_and(|it| it.role != Role::Analysed);
    let proposed = || offers.iter().filter_map(|it| it.proposal.as_ref()).chain(pooled).cloned();
    let nearest = offers.iter().map(|it| vec![(it.nearest, 1.0)]);
    let simpler =
        proposed().chain(nearest).map(|it| Proposal::from_iter(it.into_iter().filter(has_values)));
    let mut all = Vec::new();
    for proposal in proposed().chain(simpler) {
        if !proposal.is_empty() && !all.contains(&proposal) {
            all.push(proposal);
        }
    }
    all
}

/// Returns those of the `targets` that are columns of the job.
pub(super) fn columns_among(targets: impl IntoIterator<Item = Target>) -> BTreeSet<usize> {
    let column = |target| if let Target::Column(index) = target { Some(index) } else { None };
    targets.into_iter().filter_map(column).collect()
}

/// Returns the terms of a column's fit that add more than rounding, with the weightiest first.
pub(super) fn weighty_terms(factor: &Factor, position: usize, unit: f64) -> Terms {
    let weighed = factor.coefficients(position).map(|(at, coefficient)| {
        (coefficient.abs() * factor.residual_squares(at, 0).sqrt(), (at, coefficient))
    });
    let mut weighed = Vec::from_iter(weighed.filter(|it| it.0 > MAX_ROUNDING_UNITS * unit));
    weighed.sort_by(|a, b| b.0.total_cmp(&a.0));
    weighed.into_iter().map(|it| it.1).collect()
}

/// Returns the terms of a `fit` whose coefficients round to 1 or -1, unless there are none or too many.
pub(super) fn whole_terms(fit: &Terms) -> Option<Terms> {
    let rounded = fit.iter().map(|&(at, coefficient)| (at, coefficient.round()));
    let whole = Terms::from_iter(rounded.filter(|it| it.1.abs() == 1.0));
    (1..=MAX_TERMS).contains(&whole.len()).then_some(whole)
}

/// Returns the rounded combination that gives a column of which a `fit` leaves nothing, unless its coefficients are
/// all 1 or -1, or rest on a few people.
pub(super) fn scaled_terms(
    fit: &Terms,
    (position, unit): (usize, f64),
    people: usize,
    read: &impl Reader,
) -> Result<Option<Terms>, HistoryError> {
    if fit.iter().all(|it| (it.1.abs() - 1.0).abs() < COEFFICIENT_TOLERANCE) {
        return Ok(None);
    }
    // The leverages come from an orthonormal basis of the terms, by modified Gram-Schmidt.
    let (mut kept, mut basis, mut leverages) =
        (Vec::new(), Vec::<Array1<f64>>::new(), Array1::<f64>::zeros(people));
    let mut steps = Vec::new();
    for &(at, coefficient) in fit.iter().take(MAX_TERMS) {
        let mut term = Array1::from(read(at)?.to_vec(people));
        if term.iter().any(|x| (coefficient * x).abs() > MAX_ROUNDING_UNITS * unit) {
            let mean_square = term.dot(&term) / term.iter().filter(|&&x| x != 0.0).count() as f64;
            let step = (MAX_STEP_UNITS * unit / mean_square.sqrt()).log2().floor().exp2();
            for earlier in &basis {
                let along = earlier.dot(&term);
                term.scaled_add(-along, earlier);
            }
            let length = term.dot(&term).sqrt();
            term /= length;
            leverages += &term.pow2();
            basis.push(term);
            kept.push(at);
            steps.push(step);
        }
    }
    if kept.is_empty() || !leverages.iter().all(|&it| it <= MAX_LEVERAGE) {
        return Ok(None);
    }
    let mut refit = Factor::default();
    refit.extend(kept.len() + 1, people, &|at: usize| {
        read(kept.get(at).copied().unwrap_or(position))
    })?;
    let rounded =
        |(at, coefficient): (usize, f64)| (kept[at], (coefficient / steps[at]).round() * steps[at]);
    let terms = Terms::from_iter(refit.coefficients(kept.len()).map(rounded));
    Ok(terms.iter().all(|it| it.1.abs() < MAX_COEFFICIENT).then_some(terms))
}

/// Measures what a `proposal` leaves of the `subject` here. Its `unit` is zero if it is zero at this site.
pub(super) fn remainder(
    site: &Site,
    subject: Target,
    unit: f64,
    among: &Among,
    proposal: &Proposal,
) -> Remainder {
    let job = site.inputs.job;
    if matches!(proposal[..], [(term, 1.0)] if is_equal_here(job, subject, term)) {
        return Remainder::default();
    }
    let Some((left, size)) =
        combine(site, among, proposal.iter().copied().chain([(subject, -1.0)]))
    else {
        return Remainder::UNKNOWN.in_units_of(if unit > 0.0 { unit } else { 1.0 });
    };
    let (unit, largest) = (if unit > 0.0 { unit } else { size }, largest_of(&left));
    // A small difference counts only if a few people stand out in it, which they do not in rounding.
    let is_small = largest < MAX_ROUNDING_UNITS * unit;
    let least = largest * if is_small { MAX_SHARE_IF_SMALL } else { MIN_SHARE_OF_LARGEST };
    let people = left.iter().filter(|it| it.abs() > least).take(MIN_DIFFERING_PEOPLE).count();
    let is_rounding =
        largest <= MAX_ERROR_UNITS * unit || is_small && people == MIN_DIFFERING_PEOPLE;
    Remainder {
        people: if is_rounding { 0 } else { people },
        squares: left.dot(&left),
        largest_square: largest * largest,
        ..Remainder::default()
    }
}

/// Returns whether the `subject` has the values of an earlier column here. Its digest tells that even if a rebuild
/// has erased those values.
pub(super) fn is_equal_here(job: &CheckJob, subject: Target, earlier: Target) -> bool {
    match (job.stored_digest(earlier), earlier) {
        (None, Target::Entry(at)) => {
            job.view.entries[at].versions().any(|it| Some(it) == job.stored_digest(subject))
        }
        (digest, _) => digest == job.stored_digest(subject),
    }
}

/// Counts the people here by whom the `subject`'s scan differs from those of a `proposal`'s traits and covariates,
/// up to the number that is enough. It returns that number if a term has no known people.
pub(super) fn unshared_people(
    site: &Site,
    subject: Target,
    among: &Among,
    proposal: &Proposal,
) -> usize {
    let job = site.inputs.job;
    let count = || {
        let mut sets = vec![(job.people_in(subject)?, -1.0)];
        for &(term, coefficient) in proposal {
            let spec = job.spec_of(term).filter(|it| !it.registered)?;
            if spec.role != Role::Analysed {
                let sign = if is_only_value(job, proposal) { 1.0 } else { coefficient.signum() };
                sets.push((job.people_in(term)?, sign));
            }
        }
        let (left, _) = combine(site, among, sets.into_iter())?;
        Some(left.iter().filter(|&&it| it != 0.0).take(MIN_DIFFERING_PEOPLE).count())
    };
    count().unwrap_or(MIN_DIFFERING_PEOPLE)
}

/// Returns whether a proposal has exactly one term that is not a set of people.
pub(super) fn is_only_value(job: &CheckJob, proposal: &Proposal) -> bool {
    let specs = proposal.iter().filter_map(|it| job.spec_of(it.0));
    specs.filter(|it| it.role != Role::Analysed).count() == 1
}

/// Returns each person's value of a combination, and the largest value of any term, unless one is lost.
fn combine(
    site: &Site,
    among: &Among,
    terms: impl Iterator<Item = (Target, f64)>,
) -> Option<(Array1<f64>, f64)> {
    let (mut total, mut size) = (Array1::zeros(site.values.people), 0f64);
    for (term, coefficient) in terms {
        let values = read_among(site.values, site.inputs.job.stored_digest(term)?, among).ok()?;
        let values = Array1::from(values.to_vec(site.values.people));
        size = size.max(coefficient.abs() * largest_of(&values));
        total.scaled_add(coefficient, &values);
    }
    Some((total, size))
}

fn largest_of(values: &Array1<f64>) -> f64 {
    values.fold(0.0, |largest, x| if x.abs() > largest { x.abs() } else { largest })
}
