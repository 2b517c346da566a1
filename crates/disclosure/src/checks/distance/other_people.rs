//! Regresses a trait on each earlier one of other people that it closely follows.
//!
//! A scan can be rescaled, and shifted by its own allele counts. So the people whom only one of two scans
//! analyses hide nobody if they share one value, as the controls do, or all below a limit of detection.
//!
//! The traits are taken one at a time. With many terms, a site's own coefficients would cancel those people by chance.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::SecureSum;
use rayon::prelude::*;

use super::MIN_DIFFERING_PEOPLE;
use super::remainder::{Remainder, remainder_of_last};
use crate::checks::column::Role;
use crate::checks::column_difference::count_people;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Vector, values_of_byte};
use crate::checks::job::{CheckJob, Target};
use crate::checks::outlier::{MIN_LEVEL_PEOPLE, Spread};
use crate::checks::pair::Pairs;
use crate::checks::versions::{self, Likeness, Pair};

/// Two traits are regressed if they have this correlation in a sample at some site. It only saves work.
const MIN_CORRELATION: f64 = 0.7;
/// The sample ends once each trait has shown this many values that are not zero.
const SAMPLED_VALUES: usize = 128;
/// A site needs this many people with both traits. Otherwise its fit could match by chance.
const MIN_SHARED_PEOPLE: usize = 3 * MIN_DIFFERING_PEOPLE;

/// Returns what is left of the `tested` columns after each such trait of the history, or among the job's
/// `columns`. It takes up to two rounds.
pub(super) async fn remainders(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    tested: &[usize],
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Result<Vec<(usize, Remainder)>, HistoryError> {
    let is_trait = |target| job.spec_of(target).is_some_and(|it| it.role == Role::Outcome);
    let tested = Vec::from_iter(tested.iter().copied().filter(|&it| is_trait(Target::Column(it))));
    let mut candidates = Vec::new();
    for target in job.entries_and(columns).filter(|&it| is_trait(it)) {
        let Some(theirs) = job.people_in(target) else { continue };
        let applies = |&pair: &Pair| {
            let ours = job.people_of(pair.0);
            theirs < Target::Column(ours)
                && pairs.pair(ours, theirs).differs > 0
                && versions::differs_only_in_job(pairs, pair)
                && !repeats_events(job, pairs, pair)
        };
        candidates.extend(tested.iter().map(|&column| (column, target)).filter(applies));
    }
    let read = |target| Trait::read(job, target, evaluator);
    let own = BTreeSet::from_iter(candidates.iter().map(|pair| pair.0));
    let own = BTreeMap::from_iter(own.into_iter().map(|it| (it, read(Target::Column(it)))));
    let compare_with_one = |pairs: &[Pair]| {
        let theirs = read(pairs[0].1);
        Vec::from_iter(pairs.iter().map(|pair| match own[&pair.0].as_ref().zip(theirs.as_ref()) {
            Some((ours, theirs)) if ours.follows(theirs) => Likeness::Alike,
            _ => Likeness::Unrelated,
        }))
    };
    let compare = |all: &[Pair]| {
        all.par_chunk_by(|a, b| a.1 == b.1).flat_map_iter(compare_with_one).collect()
    };
    let alike = versions::find_by(candidates, &BTreeSet::new(), compare, sum).await;
    let regress = |(column, target): Pair| {
        let (unit, people) = (job.columns[column].summary.scale.unit, evaluator.withdrawn().len());
        let both = own[&column].as_ref().zip(read(target));
        let left = both.map(|(ours, theirs)| ours.remainder_after(&theirs, unit, people));
        let is_lost = left.is_none()
            && job.stored_digest(target).is_some_and(|it| evaluator.stored(it).is_none());
        let unread = if is_lost { Remainder::UNKNOWN } else { Remainder::default() };
        Ok((column, left.transpose()?.unwrap_or(unread)))
    };
    alike.into_iter().map(|it| regress(it.pair)).collect()
}

/// Returns whether a column is made from a Cox model's events, and those already need consent beside the target.
/// Its residuals would show that difference again, and [its hazards](super::risk_sets) are checked themselves.
fn repeats_events(job: &CheckJob, pairs: &Pairs, (column, target): Pair) -> bool {
    let events = job.people_of(column) + 1;
    job.columns[column].spec.is_from_times()
        && target < Target::Column(events)
        && pairs.pair(events, target).needs_consent()
}

/// One site's part of a scanned trait.
struct Trait {
    values: Vector,
    /// One bit for each person.
    analysed: Arc<[u8]>,
}

/// What the first people who have two traits show of them.
#[derive(Default)]
struct Sample {
    people: usize,
    /// Whether anybody's two values differ.
    differs: bool,
    /// Is NaN if either trait is constant.
    correlation: f64,
}

impl Trait {
    fn read(job: &CheckJob, target: Target, evaluator: &Evaluator) -> Option<Self> {
        let stored = evaluator.values.as_ref()?;
        let analysed = stored.read_bits(job.stored_digest(job.people_in(target)?)?)?;
        Some(Self { values: stored.read(job.stored_digest(target)?).ok()?, analysed })
    }

    /// Counts the people whom only one of the two has, up to the number that is enough.
    fn unshared_people(&self, other: &Self) -> usize {
        count_people(self.analysed.iter().zip(&other.analysed[..]).map(|(a, b)| a ^ b))
    }

    /// Sums both traits' values over the first people who have both.
    fn sample(&self, other: &Self) -> Sample {
        let (mut sample, mut nonzero, mut origins) = (Sample::default(), [0, 0], None);
        let mut lanes = [[0.0; 8]; 5];
        let bytes = self.analysed.iter().zip(&other.analysed[..]).map(|(a, b)| a & b).enumerate();
        for (at, shared) in bytes.filter(|it| it.1 != 0) {
            let ([ours, theirs], counts) =
                ([self, other].map(|it| it.values.eight(at)), values_of_byte(shared));
            let first = shared.trailing_zeros() as usize;
            // Sums about one of the values keep their digits, and are zero for a constant.
            let [x0, y0] = *origins.get_or_insert([ours[first], theirs[first]]);
            let [mut of_ours, mut of_theirs, mut differing] = [0u8; 3];
            for lane in 0..8 {
                let (x, y) = ((ours[lane] - x0) * counts[lane], (theirs[lane] - y0) * counts[lane]);
                for (sums, term) in lanes.iter_mut().zip([x, y, x * x, y * y, x * y]) {
                    sums[lane] += term;
                }
                of_ours |= u8::from(ours[lane] != 0.0) << lane;
                of_theirs |= u8::from(theirs[lane] != 0.0) << lane;
                differing |= u8::from(ours[lane] != theirs[lane]) << lane;
            }
            let count = |flags: u8| (flags & shared).count_ones() as usize;
            nonzero = [nonzero[0] + count(of_ours), nonzero[1] + count(of_theirs)];
            sample.people += count(shared);
            sample.differs |= differing & shared != 0;
            if nonzero[0].min(nonzero[1]) >= SAMPLED_VALUES {
                break;
            }
        }
        let [x, y, xx, yy, xy] = lanes.map(|sums| sums.iter().sum::<f64>() / sample.people as f64);
        Sample { correlation: (xy - x * y) / ((xx - x * x) * (yy - y * y)).sqrt(), ..sample }
    }

    /// Returns whether the two are correlated, unless the pair check suffices. It does for two binary traits,
    /// and for equal values in nearly the same people.
    fn follows(&self, other: &Self) -> bool {
        if self.values.as_bits().and(other.values.as_bits()).is_some() {
            return false;
        }
        let Sample { people, differs, correlation } = self.sample(other);
        people >= MIN_SHARED_PEOPLE
            && correlation.abs() > MIN_CORRELATION
            && (differs || self.unshared_people(other) == MIN_DIFFERING_PEOPLE)
    }

    /// Returns the values less their median, which is the shift of a site that fits none. Some must be analysed.
    fn centred(&self, people: usize) -> Vector {
        let analysed = Vector::Bits(self.analysed.clone()).to_vec(people);
        let all = Vec::from_iter(self.values.to_vec(people).into_iter().zip(analysed));
        let mut own = Vec::from_iter(all.iter().filter(|it| it.1 != 0.0).map(|it| it.0));
        let middle = own.len() / 2;
        let median = *own.select_nth_unstable_by(middle, f64::total_cmp).1;
        Vector::Reals(all.into_iter().map(|(x, is)| x - median * is).collect())
    }

    /// Regresses this trait, whose `unit` is zero unless it varies here, on the `other`.
    fn remainder_after(
        &self,
        other: &Self,
        unit: f64,
        people: usize,
    ) -> Result<Remainder, HistoryError> {
        let unshared = self.unshared_people(other);
        if unit == 0.0 || self.sample(other).people < MIN_SHARED_PEOPLE {
            let (squares, largest_square) = (unshared as f64, f64::from(unshared > 0));
            return Ok(Remainder {
                people: unshared,
                squares,
                largest_square,
                ..Remainder::default()
            });
        }
        let [ours, theirs] = [self, other].map(|it| Vector::Bits(it.analysed.clone()));
        // A shift that this site chose for only a few people would always cancel one of them.
        let shift = (unshared >= MIN_LEVEL_PEOPLE).then_some(&theirs);
        let regress = |terms: Vec<&Vector>| {
            let read = |at: usize| Ok(terms.get(at).copied().unwrap_or(&self.values).clone());
            remainder_of_last(terms.len() + 1, unit, people, &read)
        };
        let left = regress([&ours, &other.centred(people)].into_iter().chain(shift).collect())?;
        let cancels =
            left.people < MIN_DIFFERING_PEOPLE && left.people < regress(vec![&ours])?.people;
        Ok(Remainder { cancels, ..left })
    }
}

/// Returns the correlation of two columns among the people who are one in `shared`.
pub(super) fn correlation(one: &[f64], other: &[f64], shared: &[f64]) -> f64 {
    let [a, b] = [one, other].map(|values| Spread::of(Role::Outcome, values, shared));
    let products =
        one.iter().zip(other).zip(shared).map(|((x, y), is)| is * (x - a.mean) * (y - b.mean));
    products.sum::<f64>() / (a.people as f64 * a.deviation * b.deviation)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checks::history::pack;

    #[test]
    fn a_sample_has_the_correlation_of_its_people_whatever_the_origin() {
        let shared = Vec::from_iter((0..1001).map(|at| f64::from(at % 5 != 0)));
        let cases = Vec::from_iter((0..1001).map(|at| f64::from(at % 50 == 1)));
        let bits = |all: &[f64]| Arc::<[u8]>::from(pack(all.iter().map(|&it| it == 1.0)));
        let disease = Trait { values: Vector::Bits(bits(&cases)), analysed: bits(&shared) };
        for origin in [0.0, 1e9] {
            let level = |(at, case)| origin + 9.0 * case + f64::from(at).sin();
            let levels = Vec::from_iter((0..).zip(cases.iter().copied()).map(level));
            let expected = correlation(&cases, &levels, &shared);
            let marker = Trait { values: Vector::Reals(levels), analysed: bits(&[1.0; 1001]) };
            let sample = disease.sample(&marker);
            assert!(sample.people == 800 && sample.differs && marker.follows(&disease));
            assert!((sample.correlation - expected).abs() < 1e-9, "{expected}");
        }
    }
}
