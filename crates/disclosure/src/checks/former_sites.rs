//! Finds the sites of an earlier record that are not in a job, although names may have changed since.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Digest, SecureSum, SiteName, SiteSet};

use super::history::{HistoryError, Known};
use super::job::CheckJob;
use super::messages::gather;

/// Returns, for each record with entries, the members of its time that are absent from the job or have
/// left, under the names that they had then. It takes a round only if the charter lacks such a name.
pub(crate) async fn outside_job(
    job: &CheckJob<'_>,
    sum: &mut impl SecureSum,
) -> Result<BTreeMap<Digest, SiteSet>, HistoryError> {
    let records: BTreeMap<Digest, &Known> =
        job.view.entries.iter().map(|known| (known.record, known)).collect();
    let is_member = |site: &SiteName| job.consortium.groups.iter().any(|g| g.contains(site));
    let mut former_names = vec![BTreeMap::new(); job.consortium.sites.len()];
    if !records.values().flat_map(|known| members(known)).all(is_member) {
        let renamed = records.iter().filter(|(_, known)| known.my_name != job.consortium.me);
        let mine = renamed.map(|(&record, known)| (record, known.my_name.clone()));
        former_names = gather(BTreeMap::from_iter(mine), sum).await?;
    }
    let outside = |(record, known): (Digest, &Known)| {
        let sites = job.consortium.sites.iter().zip(&former_names);
        let present =
            BTreeSet::from_iter(sites.map(|(now, then)| then.get(&record).unwrap_or(now)));
        (record, members(known).filter(|site| !present.contains(site)).cloned().collect())
    };
    Ok(records.into_iter().map(outside).collect())
}

fn members<'a>(known: &Known<'a>) -> impl Iterator<Item = &'a SiteName> + use<'a> {
    known.body.groups.iter().flat_map(|group| group.iter())
}
