//! Pools the sites' digests of a scan's columns into the plan's [`DataVersion`].

use std::collections::BTreeSet;

use cofit_core::decode::decode_within;
use cofit_core::sum::SharedSum;
use cofit_core::{Digest, SecureSum, SiteSet, side_by_side};
use cofit_disclosure::checks::ColumnSource;
use cofit_phenotypes::{column_digest, presence_digest};
use cofit_protocol::{ColumnVersion, DataVersion, VersionedColumn};

use super::Planning;
use crate::gateway::scores;

/// A site's digest has this many bits, so that the sum over any group fits a number of the secure sum.
const DIGEST_BITS: u32 = 48;
/// The most memory that one site's list of scores may take.
const MAX_SCORES_BYTES: usize = 1 << 20;

/// One site's part of a [`DataVersion`].
pub(super) struct OwnVersion {
    groups: Vec<SiteSet>,
    names: Vec<String>,
    /// For each column, whether it is categorical and whether a requested label is respelt, and then a number for each
    /// group, which is zero but for its own.
    numbers: Vec<i64>,
    scores: Vec<(String, String)>,
}

impl Planning<'_> {
    /// Reads this site's part of the version. This blocks the thread.
    pub(super) fn own_version(&self) -> OwnVersion {
        let Self { site, scan, sites, data, .. } = *self;
        let (request, table) = (&scan.request, &data.inputs.table);
        let all_groups = site.charter().groups.iter();
        let groups = Vec::from_iter(all_groups.filter(|it| it.is_subset(sites)).cloned());
        // A site's own components change with any withdrawal.
        let has_components = request.is_fit() && request.analysis.options.site_pcs > 0;
        let withdrawn = has_components.then(|| data.withdrawn());
        let (columns, mut numbers) = (request.versioned_columns(), Vec::new());
        let samples = data.samples_with_values();
        for column in &columns {
            let (name, values) = match column {
                VersionedColumn::Values(name) => (name, column_digest(table, samples, name)),
                VersionedColumn::Presence(name) => (name, presence_digest(table, samples, name)),
            };
            let unkeyed = Digest::of("cofit version of a column", &(name, values, withdrawn));
            let keyed = site.identity().keyed_digest("cofit version of a column", &unkeyed.0);
            let word = u64::from_le_bytes(std::array::from_fn(|index| keyed.0[index]));
            let digest = (word >> (u64::BITS - DIGEST_BITS)).cast_signed();
            numbers.push(table.is_categorical(name).into());
            numbers.push(table.respells_a_label(name, &request.analysis).into());
            numbers.extend(groups.iter().map(|it| digest * i64::from(it.contains(&site.name))));
        }
        let scores = scores::used_by(site, &request.analysis).into_iter();
        let scores = scores.map(|it| (it.name, it.digest)).collect();
        OwnVersion {
            groups,
            names: columns.iter().map(ToString::to_string).collect(),
            numbers,
            scores,
        }
    }
}

/// Hashes a total for the plan, since no total may leave the sites without its mask.
fn published(total: &i64) -> i64 {
    let Digest(hash) = Digest::of("cofit version of a group's column", total);
    i64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

impl OwnVersion {
    /// Adds up every site's part. It takes one round.
    pub(super) async fn pooled(self, sum: &mut impl SecureSum) -> DataVersion {
        let Self { groups, names, numbers, scores } = self;
        let scores = postcard::to_stdvec(&scores).expect("our own types serialise");
        let add = |mut sum: SharedSum| async move { sum.sum_i64(numbers).await };
        let gather = |mut sum: SharedSum| async move { sum.all_gather(scores).await };
        let (totals, scores) = side_by_side(sum, add, gather).await;
        let column = |(name, totals): (String, &[i64])| ColumnVersion {
            name,
            digests: totals[2..].iter().map(published).collect(),
            is_categorical: totals[0] > 0,
            keeps_spelling: totals[1] == 0,
        };
        let decode = |bytes: &Vec<u8>| decode_within::<Vec<_>>(bytes, MAX_SCORES_BYTES);
        DataVersion {
            columns: names.into_iter().zip(totals.chunks(2 + groups.len())).map(column).collect(),
            scores: BTreeSet::from_iter(scores.iter().filter_map(decode).flatten()),
            groups,
        }
    }
}
