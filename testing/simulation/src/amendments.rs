//! Amends the charter while scans run, in the steps that its members' operators would take.

use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use cofit_core::SiteSet;
use cofit_masking::Identity;
use cofit_protocol::{Charter, CharterChain, Member};
use fastrand::Rng;
use futures::future::join_all;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::dataset::{COORDINATORS, JOINING_SITE, NEW_ANALYST, SITES, identity};
use crate::{InjectedBug, lock};

/// The longest pause before an amendment, and before a site's operator accepts it.
const MAX_PAUSE_MS: u64 = 9_000;

/// The kinds of amendment. The skipped ones are never drawn, and belong to schedules of lost disks.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub(crate) enum Amendment {
    AddAnalyst,
    RotateSiteKey,
    RotateCoordinatorKey,
    /// A seventh site joins the second privacy group.
    SiteJoins,
    /// The second privacy group leaves. Its gateways are not stopped.
    GroupLeaves,
    /// Three sites join as a new privacy group.
    #[value(skip)]
    GroupJoins,
    /// Every privacy group but the last leaves.
    #[value(skip)]
    FoundersLeave,
    #[value(skip)]
    RevokeAnalyst,
}

/// Draws one to three different amendments.
pub(crate) fn draw(rng: &mut Rng, bug: Option<InjectedBug>) -> Vec<Amendment> {
    if bug == Some(InjectedBug::SecondHistoryServed) {
        // Of six sites that restart, all are needed to elect a leader.
        return vec![Amendment::SiteJoins];
    }
    let mut amendments = Amendment::value_variants().to_vec();
    rng.shuffle(&mut amendments);
    amendments.truncate(rng.usize(1..=3));
    amendments
}

/// Makes the amendments in order. Each is finished when every site has accepted it.
pub(crate) async fn make(cluster: &Cluster, amendments: &[Amendment], mut rng: Rng) {
    for &amendment in amendments {
        sleep(Duration::from_millis(rng.u64(..MAX_PAUSE_MS))).await;
        let before = cluster.newest_charter();
        let (amended, rotation) = propose(cluster, amendment, &mut rng);
        let staying: SiteSet =
            amended.site_set().intersection(&before.site_set()).cloned().collect();
        if 2 * staying.len() < before.sites.len() {
            // Too few sites are left to vouch for this edition, so the analysts are sent a copy.
            *lock(&cluster.analysts_charter) = Arc::new(amended.clone());
        }
        join_all(staying.iter().map(|site| accept(cluster, site.as_str(), &amended, rng.fork())))
            .await;
        if let Some((node, key)) = rotation {
            switch_key(cluster, node, key).await;
        }
    }
}

/// Signs an amendment, gives it to a coordinator, and starts any new sites. For a rotation, it also
/// returns the node and its new key.
pub(crate) fn propose(
    cluster: &Cluster,
    amendment: Amendment,
    rng: &mut Rng,
) -> (CharterChain, Option<(&'static str, Identity)>) {
    tracing::info!("AMENDMENT: {amendment:?}");
    lock(&cluster.trace).count(&format!("amendment: {amendment:?}"));
    let before = cluster.newest_charter();
    let mut charter = Charter::clone(&before);
    let rotation = edit(cluster, &mut charter, amendment, rng);
    let mut amended = before.amended(charter).expect("the amendment is valid");
    amended.endorse(&identity("analyst"));
    if amended.groups != before.groups {
        lock(&cluster.trace).record_groups(&amended.groups);
    }
    *lock(&cluster.newest_charter) = Arc::new(amended.clone());

    let install = |node| cluster.members[node].charter.update(|own| own.merged_with(&amended));
    install(cluster.coordinators()[rng.usize(..cluster.coordinators().len())]);
    if cluster.has_standby {
        cluster.coordinators().iter().copied().for_each(install);
    }
    if amended.sites.len() > before.sites.len() {
        let is_new = |site: &&str| !before.site_set().contains(&(*site).into());
        cluster.member_sites().into_iter().filter(is_new).for_each(install);
        cluster.ensure_all_running();
    }
    (amended, rotation)
}

/// Changes `charter`. For a rotation, it returns the node and its new key.
fn edit(
    cluster: &Cluster,
    charter: &mut Charter,
    amendment: Amendment,
    rng: &mut Rng,
) -> Option<(&'static str, Identity)> {
    let member = |name| Member::new(name, identity(name).public());
    let rotate = |node: &'static str, key: &mut _, former_keys: &mut Vec<_>| {
        let rotated = cluster.members[node].identity.get().rotated();
        former_keys.push(std::mem::replace(key, rotated.public()));
        Some((node, rotated))
    };
    match amendment {
        Amendment::AddAnalyst => charter.analysts.push(member(NEW_ANALYST)),
        Amendment::RotateSiteKey => {
            let index = rng.usize(..3);
            let site = &mut charter.sites[index];
            return rotate(SITES[index], &mut site.key, &mut site.former_keys);
        }
        Amendment::RotateCoordinatorKey => {
            let coordinator = &mut charter.coordinators[0];
            return rotate(COORDINATORS[0], &mut coordinator.key, &mut coordinator.former_keys);
        }
        Amendment::SiteJoins => {
            charter.sites.push(member(JOINING_SITE));
            let group = charter.groups.last_mut().expect("a charter has a group");
            *group = group.iter().cloned().chain([JOINING_SITE.into()]).collect();
        }
        Amendment::GroupJoins => {
            let joining = &SITES[if cluster.dataset.has_loci { 9..12 } else { 6..9 }];
            charter.sites.extend(joining.iter().map(|site| member(site)));
            charter.groups.push(joining.iter().map(|&site| site.into()).collect());
        }
        Amendment::FoundersLeave => {
            let staying: SiteSet = charter.groups.pop().expect("a charter has a group");
            charter.sites.retain(|site| staying.contains(&site.name.as_str().into()));
            charter.groups = vec![staying];
        }
        Amendment::RevokeAnalyst => charter.analysts.retain(|analyst| analyst.name != NEW_ANALYST),
        Amendment::GroupLeaves => {
            let leaving: SiteSet = charter.groups.pop().expect("a charter has a group");
            charter.sites.retain(|site| !leaving.contains(&site.name.as_str().into()));
        }
    }
    None
}

/// Has a site accept an edition, some time after a coordinator has shown it.
async fn accept(cluster: &Cluster, site: &str, amended: &CharterChain, mut rng: Rng) {
    let member = &cluster.members[site];
    let approved = |proposed: &CharterChain| member.charter.get().following_approvers(proposed);
    let is_amended = |charter: &CharterChain| charter.includes(amended);
    let approved =
        member.proposed.wait_for_some(|shown| Some(approved(shown)).filter(is_amended)).await;
    let longest = [200, MAX_PAUSE_MS][rng.usize(..2)];
    sleep(Duration::from_millis(rng.u64(..longest))).await;
    member.charter.update(|own| own.merged_with(&approved));
    if cluster.bug == Some(InjectedBug::ScanStoppedByAmendment) {
        crate::faults::crash(cluster, site, Duration::from_secs(5), None).await;
    }
}

/// Has a node use its new key, once it knows that every site that it needs has accepted it.
async fn switch_key(cluster: &Cluster, node: &str, key: Identity) {
    let member = &cluster.members[node];
    let lists_key = |edition: &Charter| edition.holder_of(&key.public()).is_some();
    let is_known =
        |charter: &CharterChain| lists_key(charter) && charter.sites_behind(lists_key).is_empty();
    member.charter.wait_for(is_known).await;
    while cluster.may_need_removed_sites(node) {
        sleep(Duration::from_millis(200)).await;
    }
    member.identity.set(key);
}
