//! The part of the distance check for polygenic offsets that are fitted again after a freeze.
//!
//! If a freeze corrects a few people's genotypes, their offsets move most. The difference of the two scans
//! then follows their genotypes at every variant. No site keeps its earlier genotypes, so none can count
//! those people, and every such repeat needs an approval.

use std::collections::BTreeMap;

use cofit_core::SecureSum;

use crate::checks::column::Role;
use crate::checks::coverage::repeated_entries;
use crate::checks::evaluate::Evaluator;
use crate::checks::job::{CheckJob, Target};
use crate::checks::pair::Pairs;
use crate::checks::versions;

/// Returns those of `columns` that are the trait of such a repeat, each with its latest
/// [version](versions) on earlier genotypes. It takes no round unless both had polygenic offsets.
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
    let versions = versions::find(job, candidates.collect(), &repeats, evaluator, sum).await;
    versions.into_iter().filter(|it| it.is_evident).map(|it| it.pair).collect()
}
