//! Counts each remainder's people again for each set of holders, which are the sites whose files have a variant.
//!
//! [The difference of two scans](crate::checks::holders) is counted elsewhere, so this is for other combinations.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;

use super::selection::People;
use super::verdict::{Totals, Whose};
use super::{Explained, Inputs};
use crate::checks::distance::MIN_DIFFERING_PEOPLE;
use crate::counts::Counts;

/// The most counts of one round, which bounds its messages.
const MAX_COUNTS: usize = 1 << 20;

/// Returns, for each column, the numbers of the sets of holders among whom a proposal that passes leaves only a few
/// people. It takes no round unless such a proposal leaves only a few at some site.
pub(super) async fn withheld(
    Inputs { job, holder_sets, .. }: Inputs<'_>,
    explained: &[Explained<'_>],
    totals: &Totals,
    sum: &mut impl SecureSum,
) -> BTreeMap<usize, BTreeSet<u16>> {
    let mut withheld = BTreeMap::<usize, BTreeSet<u16>>::new();
    if holder_sets.is_empty() || job.is_strict() || job.consortium.rules.min_carriers == 0 {
        return withheld;
    }
    let mut remainders = Vec::new();
    for (Explained { test, proposals, .. }, judged) in explained.iter().zip(&totals.0) {
        let is_new = judged[1..].iter().all(|it| it.whose != Whose::Nobody);
        for ((terms, left), judged) in proposals.iter().zip(&judged[1..]) {
            let role = Some(job.columns[test.column].spec.role);
            let is_pair =
                matches!(terms[..], [(term, 1.0)] if job.spec_of(term).map(|it| it.role) == role);
            let is_counted = test.selection.people == People::Everyone && is_new && !is_pair;
            if is_counted && judged.whose == Whose::Many && judged.has_small_part {
                remainders.push((test.column, left.people));
            }
        }
    }
    for remainders in remainders.chunks(MAX_COUNTS.div_ceil(holder_sets.len())) {
        let all = || remainders.iter().flat_map(|&it| holder_sets.iter().map(move |set| (it, set)));
        let mut counts = Counts::new(MIN_DIFFERING_PEOPLE * sum.site_count());
        all().for_each(|((_, people), set)| {
            counts.push(people * usize::from(set.holds[sum.site_index()]))
        });
        let totals = counts.sum(sum).await;
        for (at, ((column, _), set)) in all().enumerate() {
            if (1..MIN_DIFFERING_PEOPLE).contains(&totals.get(at)) {
                withheld.entry(column).or_default().insert(set.number);
            }
        }
    }
    withheld
}
