//! The part of the distance check for earlier conditioning variants that the variant list no longer has.
//!
//! No site can read such a variant, so none can tell whether a new one nearby differs from it in only a
//! few people. The new one needs an approval.

use std::collections::BTreeMap;

use crate::checks::column::{Column, ColumnSource, ColumnSpec};
use crate::checks::job::{CheckJob, Target};

/// Returns the job's columns that are such new variants, each with an earlier one.
pub(crate) fn beside_unlisted(
    job: &CheckJob,
    source: &impl ColumnSource,
) -> BTreeMap<usize, Target> {
    let (entries, mut found) = (&job.view.entries, BTreeMap::new());
    for names in source.unlisted_neighbours() {
        let [is_new, is_earlier] = names.each_ref().map(|name| {
            let name = Column::name_of_variant(name);
            move |spec: &ColumnSpec| spec.name == name
        });
        let has_passed =
            entries.iter().any(|it| is_new(&it.entry.spec) && it.entry.standing.voters.is_some());
        let earlier = entries.iter().position(|it| is_earlier(&it.entry.spec));
        if let Some(earlier) = earlier.filter(|_| !has_passed) {
            let columns = (0..job.columns.len()).filter(|&at| is_new(&job.columns[at].spec));
            found.extend(columns.map(|column| (column, Target::Entry(earlier))));
        }
    }
    found
}
