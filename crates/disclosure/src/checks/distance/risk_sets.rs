//! Compares a Cox model's cumulative hazards with the scans of its risk sets, at one site.
//!
//! A Cox score is the sum of one logistic score for each event time. Scans of all the large risk sets
//! thus leave the few people in the last ones. The hazards are a combination of the risk sets, so those
//! people remain when the hazards are regressed on the sets that have been scanned.

use std::collections::{BTreeSet, HashMap};

use super::MIN_DIFFERING_PEOPLE;
use super::remainder::{Remainder, remainder_of_last};
use crate::checks::column::Role;
use crate::checks::digest::ColumnDigest;
use crate::checks::history::{HistoryError, Values};
use crate::checks::job::{CheckJob, Target};
use crate::checks::outlier::Spread;

/// Returns what is left of the `hazards` once each of the `tested` columns has been scanned too. Those are
/// the hazards themselves, or later ones among the `sets` of people.
pub(super) fn remainders(
    job: &CheckJob,
    hazards: Target,
    sets: &[Target],
    tested: &[usize],
    values: &Values,
) -> Result<Vec<Remainder>, HistoryError> {
    let stored = |target| job.stored_digest(target).filter(|&digest| values.has(digest));
    let Some(digest) = stored(hazards).filter(|_| !tested.is_empty()) else {
        return Ok(vec![Remainder::default(); tested.len()]);
    };
    let all = values.read(digest)?.to_vec(values.people);
    let unit = Spread::of(Role::Outcome, &all, &all).deviation;

    // People with equal hazards are in the same risk sets.
    let mut firsts = HashMap::new();
    let with_first = |(at, x): (usize, &f64)| (at, *firsts.entry(x.to_bits()).or_insert(at));
    let tied = Vec::from_iter(all.iter().enumerate().map(with_first).filter(|(a, b)| a != b));
    let (mut risk_sets, mut seen) = (Vec::new(), BTreeSet::from([ColumnDigest::ZERO]));
    let has_ties = tied.iter().any(|&(at, _)| all[at] != 0.0);
    for &set in sets.iter().filter(|_| has_ties) {
        let Some(digest) = stored(set).filter(|&digest| seen.insert(digest)) else { continue };
        let members = values.read(digest)?;
        let has = |at: usize| members.as_bits().map(|bits| bits[at / 8] >> (at % 8) & 1);
        risk_sets.extend(tied.iter().all(|&(a, b)| has(a) == has(b)).then_some((set, digest)));
    }
    let remaining = |terms: &[(Target, ColumnDigest)]| {
        let read = |at: usize| values.read(terms.get(at).map_or(digest, |it| it.1));
        remainder_of_last(terms.len() + 1, unit, values.people, &read)
    };
    let remainder = |&column: &usize| {
        let own = Target::Column(column);
        let terms = &risk_sets[..risk_sets.partition_point(|it| it.0 <= own)];
        let left = if unit > 0.0 { remaining(terms)? } else { return Ok(Remainder::default()) };
        let analysed = [(own, job.columns[job.people_of(column)].summary.digests.used)];
        let before = match own == hazards {
            true => &analysed,
            false => &terms[..terms.partition_point(|it| it.0 < own)],
        };
        let cancels = left.people < MIN_DIFFERING_PEOPLE && left.people < remaining(before)?.people;
        Ok(Remainder { cancels, ..left })
    };
    // A column that is no risk set leaves what the one before it did.
    let mut found = Vec::<Remainder>::new();
    for column in tested {
        let is_risk_set = risk_sets.iter().any(|it| it.0 == Target::Column(*column));
        found.push(match found.last().filter(|_| !is_risk_set) {
            Some(&last) => Remainder { cancels: false, ..last },
            None => remainder(column)?,
        });
    }
    Ok(found)
}
