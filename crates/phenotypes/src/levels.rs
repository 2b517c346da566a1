//! Finds the levels of the categorical covariates across all sites.
//!
//! A site names a level only if several of its samples have it, so that a column of ids, dates or
//! notes never leaves the site.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;
use cofit_core::decode::decode_within;

use crate::ModelError;
use crate::limits::{MAX_LEVELS, MAX_MESSAGE_BYTES, MIN_SAMPLES};
use crate::records::SampleRecords;

/// Returns the sorted levels of each named column, which are the same at every site.
pub(crate) async fn resolve_levels(
    names: &[String],
    records: &SampleRecords,
    sum: &mut impl SecureSum,
) -> Result<Vec<Vec<String>>, ModelError> {
    let mut all = Vec::new();
    for (name, labels) in names.iter().zip(&records.categorical) {
        let mut counts = BTreeMap::<&String, usize>::new();
        for (label, _) in labels.iter().zip(&records.complete).filter(|(_, is)| **is) {
            label.iter().for_each(|label| *counts.entry(label).or_default() += 1);
        }
        let common = counts.iter().filter(|(_, samples)| **samples >= MIN_SAMPLES);
        let named: Vec<_> =
            common.map(|(label, _)| label).filter(|_| counts.len() <= MAX_LEVELS).collect();

        let mut levels = BTreeSet::new();
        for bytes in sum.all_gather(postcard::to_stdvec(&named).expect("strings serialise")).await {
            levels.extend(
                decode_within::<Vec<String>>(&bytes, MAX_MESSAGE_BYTES)
                    .ok_or(ModelError::UndecodableMessage)?,
            );
        }
        let has_unnamed = counts.keys().any(|&label| !levels.contains(label));
        match sum.sum_i64(vec![(counts.len() > MAX_LEVELS).into(), has_unnamed.into()]).await[..] {
            [0, 0] if levels.len() <= MAX_LEVELS => all.push(levels.into_iter().collect()),
            [0, (1..)] => return Err(ModelError::RareLevel(name.clone())),
            _ => return Err(ModelError::ManyLevels(name.clone())),
        }
    }
    Ok(all)
}
