//! The schedules in which a scan is retired and recalled, and faults strike at every step of both.
//!
//! No site may delete a row before both archives have it. After every fault the export must be the same,
//! whether or not the approver's command has finished. Once a recall is confirmed, the archives are destroyed.

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cofit_core::{Digest, LogEntry};
use cofit_ledger::{Ledger, RecordFilter};
use cofit_protocol::ScanId;
use cofit_protocol::keeping::KEEPERS;
use fastrand::Rng;
use futures::future::join;
use tokio::time::{Instant, sleep, timeout};

use super::damaged_copies::Inventory;
use super::decisions::{exports, require_same_exports, until_all_have_caught_up};
use super::disaster::Disaster;
use super::disks::Disks;
use super::surplus::{COUNT_INTERVAL, count_copies, strike_once};
use crate::client::RETRY_INTERVAL;
use crate::cluster::Cluster;
use crate::dataset::SITES;
use crate::{InjectedBug, MAX_FAULTY_TIME, MAX_TIME_TO_FINISH, client, lock};

/// What the approver does.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Retire,
    Recall,
}

/// Runs one such schedule.
///
/// # Errors
///
/// Returns what did not end in time.
pub(crate) async fn run(cluster: &Cluster, mut rng: Rng) -> Result<(), &'static str> {
    lock(&cluster.trace).first_fault = SITES.map(|site| (site.into(), Instant::now())).into();
    let disks = &mut Disks::new(cluster, rng.fork());
    let scans =
        join(client::run(cluster, "analyst", rng.fork()), async { crate::faults::end(cluster) });
    timeout(MAX_FAULTY_TIME, scans).await.or(Err("a client never got a complete scan"))?;
    until_all_have_caught_up(cluster).await?;
    let before = exports(cluster).await;
    let id = before.keys().next().expect("there is a scan").clone();
    let digests = Vec::from_iter(Inventory::published(cluster).await.bodies);
    let bodies = bodies_at_sites(cluster, &digests);

    for _ in 0..rng.u8(1..=2) {
        all_archives(cluster).for_each(|it| fs::create_dir_all(it).expect("scratch is writable"));
        for command in [Command::Retire, Command::Recall] {
            for _ in 0..rng.u8(1..=3) {
                disks.back_up();
                let lost_disks = Cell::new(0);
                tokio::select! {
                    biased;
                    () = find_shortage(cluster, &bodies, &lost_disks) => return Ok(()),
                    ended = attempt_among_faults(disks, command, &id, &lost_disks) => ended?,
                }
                require_same_exports(cluster, before.clone()).await;
            }
            insist(cluster, command, &id).await?;
            if command == Command::Retire {
                until_nobody_has(cluster, &digests, &id).await?;
                let folders = cluster.member_sites().into_iter();
                let folders = Vec::from_iter(folders.map(|it| cluster.sites_archive().join(it)));
                let whole = folders.iter().filter(|it| archive_has(it, &bodies)).count();
                if whole < KEEPERS.min(folders.len()) {
                    let loss = format!("only {whole} sites have a retired scan in their archives");
                    lock(&cluster.trace).losses.push(loss);
                }
                disks.back_up();
                damage_an_archive(cluster, &mut rng);
                require_same_exports(cluster, before.clone()).await;
                insist(cluster, Command::Retire, &id).await?;
                if !archives_have(cluster, &bodies) {
                    lock(&cluster.trace).losses.push("a damaged archive was not mended".into());
                }
            }
        }
        all_archives(cluster).for_each(|it| fs::remove_dir_all(it).expect("scratch is writable"));
        Disaster { spares_histories: true, ..Disaster::default() }.strike(disks).await;
        recover(disks).await?;
        require_same_exports(cluster, before.clone()).await;
    }
    Ok(())
}

/// Runs a command once, and returns whether it was confirmed.
async fn attempt(cluster: &Cluster, command: Command, id: &ScanId) -> bool {
    let mut approver = cluster.analyst("analyst");
    let outcome = match command {
        Command::Retire => approver.retire(id, |_| {}).await.map(drop),
        Command::Recall => approver.recall(id, |_| {}).await,
    };
    tracing::info!("{command:?}: {outcome:?}");
    outcome.is_ok()
}

async fn insist(cluster: &Cluster, command: Command, id: &ScanId) -> Result<(), &'static str> {
    let confirmed = async {
        while !attempt(cluster, command, id).await {
            sleep(RETRY_INTERVAL).await;
        }
    };
    timeout(MAX_TIME_TO_FINISH, confirmed)
        .await
        .or(Err("a retirement or a recall was never confirmed"))
}

/// Runs a command, which may itself be killed, while a few faults strike.
async fn attempt_among_faults(
    disks: &mut Disks<'_>,
    command: Command,
    id: &ScanId,
    lost_disks: &Cell<usize>,
) -> Result<(), &'static str> {
    let cluster = disks.cluster;
    if cluster.bug == Some(InjectedBug::DeletedBeforeArchived) {
        let digests = Vec::from_iter(Inventory::published(cluster).await.bodies);
        for copy in cluster.member_sites().into_iter().map(|site| cluster.ledger_copy(site)) {
            copy.rows.forget_marks(&id.0).expect("memory is writable");
            copy.rows.delete_retired(&id.0, &digests).expect("memory is writable");
        }
        sleep(2 * COUNT_INTERVAL).await;
    }
    // The steps of a command are milliseconds apart, and those of a deletion seconds.
    let mut pause = || {
        let most_ms = 1 << disks.rng.u8(5..14);
        Duration::from_millis(disks.rng.u64(..most_ms))
    };
    let (lifetime, pauses) = (8 * pause(), [pause(), pause(), pause()]);
    let faults = async {
        for pause in pauses {
            sleep(pause).await;
            strike_once(disks, lost_disks).await;
        }
    };
    let outcome = match join(timeout(lifetime, attempt(cluster, command, id)), faults).await.0 {
        Ok(true) => "confirmed",
        Ok(false) => "failed",
        Err(_) => "killed",
    };
    lock(&cluster.trace).count(&format!("{command:?} among faults: {outcome}"));
    recover(disks).await
}

async fn recover(disks: &mut Disks<'_>) -> Result<(), &'static str> {
    until_all_have_caught_up(disks.cluster).await?;
    disks.behind.clear();
    Ok(())
}

fn bodies_at_sites(cluster: &Cluster, digests: &[Digest]) -> Vec<Vec<u8>> {
    let at_any_site = |digest: &Digest| {
        let mut copies = cluster.member_sites().into_iter().map(|site| cluster.ledger_copy(site));
        copies.find_map(|copy| copy.rows.bodies(&[*digest], 0).ok()?.pop()?)
    };
    digests.iter().map(|digest| at_any_site(digest).expect("it is published")).collect()
}

fn all_archives(cluster: &Cluster) -> impl Iterator<Item = PathBuf> {
    cluster.archives().into_iter().chain([cluster.sites_archive()])
}

fn archives_have(cluster: &Cluster, bodies: &[Vec<u8>]) -> bool {
    cluster.archives().iter().all(|archive| archive_has(archive, bodies))
}

/// Returns whether an archive has a finished file with the bytes of all `bodies`.
fn archive_has(archive: &Path, bodies: &[Vec<u8>]) -> bool {
    let has_all = |file: fs::DirEntry| {
        let bytes = fs::read(file.path()).unwrap_or_default();
        file.path().extension().is_some_and(|it| it == "rows")
            && bodies.iter().all(|body| bytes.windows(body.len()).any(|it| it == body))
    };
    fs::read_dir(archive).into_iter().flatten().flatten().any(has_all)
}

/// Returns once a batch has too few copies and is not in both archives, and records that.
async fn find_shortage(cluster: &Cluster, bodies: &[Vec<u8>], lost_disks: &Cell<usize>) {
    let digests = Vec::from_iter(bodies.iter().map(|body| LogEntry::body_digest(body)));
    while !archives_have(cluster, bodies) {
        let fewest = count_copies(cluster, &digests).into_iter().min().unwrap_or(KEEPERS);
        if fewest + lost_disks.get() < KEEPERS.min(cluster.member_sites().len()) {
            let loss = format!("a batch has {fewest} copies, and is not in both archives");
            return lock(&cluster.trace).losses.push(loss);
        }
        sleep(COUNT_INTERVAL).await;
    }
    std::future::pending().await
}

/// Waits until no site and no running coordinator has any of a retired scan's rows, or looks for them.
async fn until_nobody_has(
    cluster: &Cluster,
    digests: &[Digest],
    id: &ScanId,
) -> Result<(), &'static str> {
    let has_rows = async || {
        let mut has_rows = count_copies(cluster, digests).iter().any(|&copies| copies > 0);
        for (node, database) in cluster.coordinators().iter().zip(&cluster.databases) {
            let batches = RecordFilter::Batches(id.0.clone());
            let records = database.server.records(batches, 0, u64::MAX, usize::MAX).await;
            let records = records.expect("memory is readable");
            let held = records.iter().filter(|it| it.missing_body().is_none()).count();
            let seeks = database.server.missing_bodies(0, 1).await != Ok(Vec::new());
            tracing::debug!(node, held, seeks, "the retired scan's bodies");
            has_rows |= !cluster.is_retired(node) && (held > 0 || seeks);
        }
        has_rows
    };
    let emptied = async {
        while has_rows().await {
            sleep(RETRY_INTERVAL).await;
        }
    };
    timeout(MAX_TIME_TO_FINISH, emptied).await.or(Err("a retired scan's rows were never deleted"))
}

/// Flips a bit of one archive's file, cuts it short or deletes it.
fn damage_an_archive(cluster: &Cluster, rng: &mut Rng) {
    for file in fs::read_dir(&cluster.archives()[rng.usize(..2)]).into_iter().flatten().flatten() {
        let mut bytes = fs::read(file.path()).expect("scratch is readable");
        fs::remove_file(file.path()).expect("scratch is writable");
        let at = rng.usize(..bytes.len());
        match rng.u8(..3) {
            0 => bytes[at] ^= 1,
            1 => bytes.truncate(at),
            _ => continue,
        }
        fs::write(file.path(), bytes).expect("scratch is writable");
    }
}
