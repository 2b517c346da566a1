//! Damages the files of a running site's copy of the ledger, and interrupts their repair.

use std::fs;
use std::path::Path;
use std::time::Duration;

use clap::ValueEnum;
use cofit_core::Digest;
use fastrand::Rng;
use tokio::time::sleep;

use super::inventory::Inventory;
use crate::cluster::Cluster;
use crate::faults::copy_of;
use crate::lock;

const PAGE_BYTES: usize = 4096;
/// Long enough for a site to find damage, and to repair its file.
const REPAIR_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum CopyFault {
    /// One bit of a database or of its write-ahead log is flipped.
    Bit,
    /// One entry or one body is damaged.
    Record,
    /// One page of a file is zeroed.
    Page,
    Cut,
    FileDeleted,
    FolderDeleted,
    /// Every use of the folder's path fails for a while.
    Unreachable,
}

/// Injects one fault. If the coordinators are away meanwhile, the site must end with all that the
/// fault itself has left.
pub(super) async fn inject(cluster: &Cluster, site: &str, rng: &mut Rng) {
    let fault = *rng.choice(CopyFault::value_variants()).expect("there are several");
    let is_alone = rng.u8(..3) == 0;
    if is_alone {
        cluster.coordinators().iter().for_each(|coordinator| cluster.kill(coordinator));
        sleep(REPAIR_TIME).await;
    }
    let (all, folder) = (Inventory::published(cluster).await, cluster.copy_folder(site));
    let name = ["log.sqlite", "rows.sqlite", "log.sqlite-wal", "rows.sqlite-wal"][rng.usize(..4)];
    tracing::info!("FAULT: {fault:?} at {site}, in {name}");
    lock(&cluster.trace).count(&format!("fault: copy: {fault:?}"));

    let (mut sound, file) = (all.held_by(cluster, site), folder.join(name));
    match fault {
        CopyFault::Bit => edit(&file, rng, |bytes, at| bytes[at] ^= 1 << (at / 8 % 8)),
        CopyFault::Record => {
            let records = Vec::from_iter(if rng.bool() { &all.entries } else { &all.bodies });
            rng.choice(records).into_iter().for_each(|digest| flip_wherever(&folder, *digest));
        }
        CopyFault::Page => edit(&file, rng, |bytes, at| {
            bytes.chunks_mut(PAGE_BYTES).nth(at / PAGE_BYTES).expect("it has that byte").fill(0);
        }),
        CopyFault::Cut => edit(&file, rng, Vec::truncate),
        CopyFault::FileDeleted => fs::remove_file(file).expect("scratch is writable"),
        CopyFault::FolderDeleted => fs::remove_dir_all(&folder).expect("scratch is writable"),
        CopyFault::Unreachable => {
            let length = Duration::from_millis(rng.u64(..90_000));
            while_unreachable(cluster, site, sleep(length)).await;
        }
    }
    if matches!(fault, CopyFault::Bit | CopyFault::Record | CopyFault::Page | CopyFault::Cut) {
        sound = all.held_by(cluster, site);
    }
    match rng.u8(..4) {
        0 if fault != CopyFault::FolderDeleted => crash_during_repair(cluster, site, rng).await,
        1 => {
            sound = all.held_by(cluster, site);
            cluster.kill(site);
        }
        _ => {}
    }
    sleep(Duration::from_millis(1)).await;
    cluster.ensure_running(site);
    if is_alone {
        sleep(REPAIR_TIME).await;
        if !sound.is_subset(&all.held_by(cluster, site)) {
            let loss = format!("{site} gave up sound copies after {fault:?} in {name}");
            lock(&cluster.trace).losses.push(loss);
        }
        cluster.ensure_all_running();
    }
}

/// Stops any repair before the old file is set aside, and kills the site there or a step earlier.
async fn crash_during_repair(cluster: &Cluster, site: &str, rng: &mut Rng) {
    let obstacle = || cluster.copy_folder(site).join("set-aside");
    fs::remove_dir_all(obstacle()).ok();
    fs::write(obstacle(), "").expect("scratch is writable");
    sleep(REPAIR_TIME).await;
    cluster.kill(site);
    fs::remove_file(obstacle()).expect("scratch is writable");
    for name in ["log.sqlite-rebuilt", "rows.sqlite-rebuilt"] {
        let rebuilt = cluster.copy_folder(site).join(name);
        if rebuilt.exists() {
            lock(&cluster.trace).count("fault: copy: a crash during a repair");
            if rng.bool() && rebuilt.with_extension("sqlite").exists() {
                let draft = rebuilt.with_extension("sqlite-draft");
                fs::rename(rebuilt, &draft).expect("scratch is writable");
                edit(&draft, rng, Vec::truncate);
            }
        }
    }
}

/// Puts a file in the place of the site's folder until `outage` ends.
pub(super) async fn while_unreachable(cluster: &Cluster, site: &str, outage: impl Future) {
    let folder = cluster.copy_folder(site);
    let hidden = folder.with_extension("hidden");
    fs::rename(&folder, &hidden).and(fs::write(&folder, "")).expect("scratch is writable");
    outage.await;
    fs::remove_file(&folder).and(fs::rename(hidden, folder)).expect("scratch is writable");
}

/// Flips a bit wherever a file in `folder` has `digest`.
pub(super) fn flip_wherever(folder: &Path, digest: Digest) {
    for (path, mut bytes) in copy_of(folder) {
        while let Some(at) = bytes.windows(digest.0.len()).position(|found| found == digest.0) {
            bytes[at] ^= 1;
        }
        fs::write(path, bytes).expect("scratch is writable");
    }
}

/// Changes a file in place, at a random offset.
fn edit(file: &Path, rng: &mut Rng, change: impl FnOnce(&mut Vec<u8>, usize)) {
    let mut bytes = fs::read(file).expect("the site has made its files");
    let at = rng.usize(..bytes.len());
    tracing::info!("FAULT: at byte {at} of {}", bytes.len());
    change(&mut bytes, at);
    fs::write(file, bytes).expect("scratch is writable");
}
