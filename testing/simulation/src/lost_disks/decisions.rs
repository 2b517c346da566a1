//! Makes a decision, lets a disaster strike as soon as it is confirmed, and checks that it holds.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_protocol::analyst::ScanState;
use cofit_protocol::{CharterChain, ScanId};
use tokio::time::{sleep, timeout};

use super::disaster::{Disaster, until_publishing};
use super::disks::Disks;
use crate::amendments::{self, Amendment};
use crate::client::{self, RETRY_INTERVAL};
use crate::cluster::Cluster;
use crate::dataset::{NEW_ANALYST, SITES};
use crate::{MAX_FAULTY_TIME, MAX_TIME_TO_FINISH, lock};

/// How often to look for a confirmation. It is less than any message takes.
const POLL_INTERVAL: Duration = Duration::from_millis(4);

/// Runs one decision and its disaster, and requires the earlier exports to stay the same.
pub(super) async fn make_and_check(disks: &mut Disks<'_>) -> Result<(), &'static str> {
    let cluster = disks.cluster;
    until_all_have_caught_up(cluster).await?;
    disks.behind.clear();
    let before = exports(cluster).await;
    disks.back_up();
    let has_grown = cluster.member_sites().len() > cluster.first_charter.sites.len();
    let (decision, three_sites) = (disks.rng.u8(..6), cluster.member_sites().try_into());
    if let (4.., Ok(sites)) = (decision, three_sites) {
        super::splits::inject(disks, sites).await;
        until_all_have_caught_up(cluster).await?;
    }
    match decision {
        1.. if has_grown => replace_the_founders(disks).await,
        1 => revoke_an_analyst(disks).await?,
        2 => withdraw_a_person(disks).await?,
        3 => approve_a_scan(disks).await?,
        _ => lose_spare_sites(disks).await,
    }
    until_publishing(cluster).await?;
    require_same_exports(cluster, before).await;
    Ok(())
}

type Exports = BTreeMap<ScanId, Result<Vec<(f64, f64)>, String>>;

pub(super) async fn require_same_exports(cluster: &Cluster, before: Exports) {
    let after = exports(cluster).await;
    if let Some((id, _)) = before.iter().find(|&(id, export)| after[id] != *export) {
        let errors = [&before, &after].map(|exports| exports[id].as_ref().err());
        lock(&cluster.trace).losses.push(format!("the export of {id} has changed: {errors:?}"));
    }
}

pub(super) async fn exports(cluster: &Cluster) -> Exports {
    client::export_all(cluster).await;
    lock(&cluster.trace).exports.clone()
}

pub(super) async fn until_all_have_caught_up(cluster: &Cluster) -> Result<(), &'static str> {
    let caught_up = async {
        while !cluster.health().await.is_some_and(|report| {
            report.sites_without_log.is_empty()
                && report.sites.iter().all(|site| site.is_ready() && !site.is_catching_up)
                && report.published_editions == cluster.newest_charter().editions().len()
        }) {
            sleep(RETRY_INTERVAL).await;
        }
    };
    timeout(MAX_TIME_TO_FINISH, caught_up).await.or(Err("a site never caught up"))
}

/// Waits until `cofit doctor` would say that `charter` is safe from any lost disk, and that no removed
/// site is needed.
async fn until_published(cluster: &Cluster, charter: &CharterChain) {
    let editions = charter.editions().len();
    while cluster.health().await.is_none_or(|report| {
        report.published_editions < editions || !report.unreleased_sites.is_empty()
    }) {
        sleep(POLL_INTERVAL).await;
    }
}

/// Decides nothing, but loses for good as many sites as a restart of all can do without.
async fn lose_spare_sites(disks: &mut Disks<'_>) {
    let (cluster, mut sites) = (disks.cluster, disks.cluster.member_sites());
    let charter = disks.rng.bool().then(|| cluster.first_charter.clone());
    Disaster { charter, ..Disaster::default() }.strike(disks).await;
    // Rows may wait for an absent keeper, so those that go have nothing that the others lack.
    let spare = sites.len() - (sites.len() / 2 + 1 + sites.len().div_ceil(4));
    sites.sort_by_key(|site| !disks.behind.contains_key(site));
    for site in &sites[..spare] {
        lock(&cluster.trace).count("disaster: a site is gone for good");
        cluster.retire(site);
    }
}

/// Removes every site that can have kept the first scans' rows, and switches them off. The
/// database may just have been lost, so that some rows are nowhere but at those sites.
async fn replace_the_founders(disks: &mut Disks<'_>) {
    let (cluster, before) = (disks.cluster, disks.cluster.member_sites());
    if disks.rng.u8(..3) == 0 {
        Disaster::default().strike(disks).await;
    }
    amendments::make(cluster, &[Amendment::FoundersLeave], disks.rng.fork()).await;
    until_published(cluster, &cluster.newest_charter()).await;
    let leaving = before.iter().filter(|site| !cluster.member_sites().contains(site));
    leaving.for_each(|site| cluster.retire(site));
    Disaster::default().strike(disks).await;
}

/// No site has accepted the revocation when the disaster strikes, so only the ledger has it.
async fn revoke_an_analyst(disks: &mut Disks<'_>) -> Result<(), &'static str> {
    let (cluster, before) = (disks.cluster, disks.cluster.newest_charter());
    cluster
        .analyst(NEW_ANALYST)
        .list()
        .await
        .or(Err("an analyst was refused before its revocation"))?;
    let (amended, _) = amendments::propose(cluster, Amendment::RevokeAnalyst, &mut disks.rng);
    until_published(cluster, &amended).await;
    Disaster { charter: Some(before), ..Disaster::default() }.strike(disks).await;
    let answered = async {
        while cluster.analyst(NEW_ANALYST).list().await.is_err() {
            sleep(RETRY_INTERVAL / 10).await;
        }
        lock(&cluster.trace).losses.push("a revoked analyst was answered".into());
    };
    let recovered = async {
        until_publishing(cluster).await?;
        sleep(2 * RETRY_INTERVAL).await;
        Ok(())
    };
    tokio::select! {
        biased;
        () = answered => Ok(()),
        recovered = recovered => recovered,
    }
}

/// The site loses every record of the withdrawal, and the next scan must leave the person out all the
/// same.
async fn withdraw_a_person(disks: &mut Disks<'_>) -> Result<(), &'static str> {
    let (cluster, site) = (disks.cluster, SITES[0]);
    std::fs::write(cluster.withdrawals(site), "0\n").expect("scratch is writable");
    while !lock(&cluster.trace).has_confirmed_withdrawal {
        sleep(POLL_INTERVAL).await;
    }
    lock(&cluster.trace).count("withdrawals confirmed before a disaster");
    Disaster { victim: Some(site), ..Disaster::default() }.strike(disks).await;
    until_all_have_caught_up(cluster).await?;
    client::run(cluster, "analyst", disks.rng.fork()).await;
    Ok(())
}

/// The scan is held, since it differs from an earlier one by the oldest person.
async fn approve_a_scan(disks: &mut Disks<'_>) -> Result<(), &'static str> {
    let (cluster, mut analyst) = (disks.cluster, disks.cluster.analyst("analyst"));
    let mut request =
        client::draw_request(cluster, "analyst", client::freeze(cluster).await, &mut disks.rng);
    let people = request.sites.iter().flat_map(|site| &cluster.dataset.samples[site]);
    let oldest = people.map(|person| person.age).fold(0.0, f64::max);
    request.analysis.filters.push(format!("age < {oldest}").parse().expect("it is a filter"));
    request.site_timeout = MAX_FAULTY_TIME;
    analyst
        .rebuild_history_without(Vec::new())
        .await
        .or(Err("a rebuild failed without a fault"))?;
    let id = analyst.submit(request).await.or(Err("a scan was rejected without a fault"))?;
    let mut outcome = async || loop {
        match analyst.status(&id).await.map(|status| status.state) {
            Ok(ScanState::Queued | ScanState::Running) | Err(_) => sleep(RETRY_INTERVAL).await,
            Ok(state) => return state,
        }
    };
    if outcome().await != ScanState::Held {
        return Err("a scan that singles out one person was not held");
    }
    let approved = cluster.analyst("analyst").approve(&id, "it is a test").await;
    approved.or(Err("an approval failed without a fault"))?;
    lock(&cluster.trace).count("approvals confirmed before a disaster");
    Disaster { spares_histories: true, ..Disaster::default() }.strike(disks).await;
    let state = outcome().await;
    if state != ScanState::Complete {
        lock(&cluster.trace).losses.push(format!("the approved scan {id} is {state}"));
    }
    Ok(())
}
