//! The part of the distance check for polygenic offsets that are fitted again after a freeze.
//!
//! If a freeze corrects a few people's genotypes, their offsets move most. The difference of the two scans
//! then follows their genotypes at every variant. No site keeps its earlier genotypes, so none can count
//! those people, and every such repeat needs an approval.

use std::collections::BTreeMap;

use cofit_core::SecureSum;
use cofit_core::gram_schmidt::dot;
use rayon::prelude::*;

use super::other_people;
use crate::checks::column::Role;
use crate::checks::coverage::repeated_entries;
use crate::checks::evaluate::Evaluator;
use crate::checks::job::{CheckJob, Target};
use crate::checks::pair::{Comparer, Pairs};
use crate::checks::versions::{self, Likeness, Pair};

/// Two traits count as one if they have this correlation at some site, as in another unit or as ranks.
const MIN_CORRELATION: f64 = 0.8;
/// The fewest people on whom that may rest.
const MIN_SHARED_PEOPLE: f64 = 100.0;

/// Returns those of `columns` that are the trait of such a repeat, each with the latest
/// like it on earlier genotypes. It takes no round unless both had polygenic offsets.
pub(crate) async fn refitted(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> BTreeMap<usize, Target> {
    let is_polygenic = |target| {
        job.spec_of(target).is_some_and(|it| it.role == Role::Outcome && !it.is_among_males())
            && job
                .definition_in(target)
                .and_then(|scan| evaluator.analysis(scan))
                .is_some_and(|it| it.options.polygenic)
    };
    let is_earlier = |target| matches!(target, Target::Entry(at) if job.view.entries[at].body.number < job.view.genotypes_since);
    let own =
        Vec::from_iter(columns.iter().copied().filter(|&it| is_polygenic(Target::Column(it))));
    let entries = (0..job.view.entries.len()).map(Target::Entry);
    let earlier = entries.filter(|&it| !own.is_empty() && is_earlier(it) && is_polygenic(it));
    let candidates = earlier.flat_map(|target| own.iter().map(move |&column| (column, target)));
    let is_repeat = |&column: &usize| {
        repeated_entries(job, pairs, column).any(|it| !is_earlier(it) && is_polygenic(it))
    };
    let repeats = own.iter().copied().filter(is_repeat).collect();
    let likeness = |&(column, target): &Pair| {
        let is_same =
            !Comparer::new(job, column).compare(target)[0] && job.columns[column].summary.varies;
        let is_close = || {
            correlation(job, [Target::Column(column), target], evaluator)
                .is_some_and(|r| r.abs() > MIN_CORRELATION)
        };
        if is_same || is_close() { Likeness::Alike } else { Likeness::Unrelated }
    };
    let compare = |pairs: &[Pair]| pairs.par_iter().map(likeness).collect();
    let alike = versions::find_by(candidates.collect(), &repeats, compare, sum).await;
    alike.into_iter().map(|it| it.pair).collect()
}

/// Returns the correlation of two `traits` among this site's people who have both, if there are enough.
fn correlation(job: &CheckJob, traits: [Target; 2], evaluator: &Evaluator) -> Option<f64> {
    let read = |target| evaluator.stored(job.stored_digest(target)?);
    let [ours, theirs] = traits.map(|it| read(job.people_in(it)?));
    let both = Vec::from_iter(ours?.into_iter().zip(theirs?).map(|(a, b)| a * b));
    let [one, other] = traits.map(read);
    let correlation = other_people::correlation(&one?, &other?, &both);
    (dot(&both, &both) >= MIN_SHARED_PEOPLE).then_some(correlation)
}
