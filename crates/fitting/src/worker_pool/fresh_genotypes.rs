//! Decides which genotypes a new freeze may pin.
//!
//! Scans read whichever store their freeze pins, however the files have changed since. A new freeze
//! needs more: the gateway and all workers must have one version, which is that of their present inputs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::scheduler::PoolEvent;
use super::{SiteManifest, WORKERS_DISAGREE, WorkerPool, or_pending};
use cofit_importer::StoreImporter;
use cofit_transport::blocking::run_blocking;

/// What a site says while its gateway has imported other genotypes than its workers.
const GATEWAY_DISAGREES: &str = "the site's gateway and its workers hold different versions of \
    its genotypes; give every machine the same files, list, declarations and exclusions, and restart \
    the nodes that had others";

/// What a site says while others read a shard from their own files, which may be older than its worker's.
const SHARD_IS_ABSENT: &str = "the worker of one of its shards is stopped or hung, so its files cannot \
    be compared; start it, or that shard on another machine";

/// A worker that was turned away counts as stopped after this time. It tries again every second, and
/// the margin is a choice.
const MAX_REJOIN_PAUSE: Duration = Duration::from_secs(10);

/// When each worker was last turned away, unless it has joined since. Such a worker may be the only one
/// with the site's corrected sample ids, while others stand in for it with the old ones.
#[derive(Default)]
pub(super) struct TurnedAway(Mutex<BTreeMap<String, Instant>>);

impl TurnedAway {
    /// Notes the outcome of a worker's attempt to join.
    pub(super) fn note(&self, name: &str, is_turned_away: bool) {
        let mut workers = self.0.lock();
        workers.retain(|other, last| other != name && last.elapsed() < MAX_REJOIN_PAUSE);
        workers.extend(is_turned_away.then(|| (name.into(), Instant::now())));
    }

    /// Returns whether such a worker is still running.
    fn any(&self) -> bool {
        self.0.lock().values().any(|last| last.elapsed() < MAX_REJOIN_PAUSE)
    }
}

impl WorkerPool {
    /// Returns the site's genotypes, or says what to restart or import first. `importer` is the gateway's.
    pub async fn fresh_genotypes(
        &self,
        importer: Option<Arc<StoreImporter>>,
    ) -> Result<Arc<SiteManifest>, String> {
        let mut own = None;
        if let Some(importer) = importer {
            let check = move || importer.check_before_freeze().map(|()| importer.identity());
            own = run_blocking(check).await.map_err(|problem| format!("its gateway {problem}"))?;
        }
        let manifest = loop {
            if let Some(manifest) = self.checked_manifest().await? {
                break manifest;
            }
        };
        match own.is_none_or(|own| own.agrees_with(&manifest.identity())) {
            true => Ok(manifest),
            false => Err(GATEWAY_DISAGREES.into()),
        }
    }

    /// Has every worker compare its store with its inputs. Returns `None` if the workers changed
    /// meanwhile, as one does that finds its store replaced and opens it again.
    async fn checked_manifest(&self) -> Result<Option<Arc<SiteManifest>>, String> {
        let (mut capacity, mut has_disagreement) = (self.capacity(), self.has_disagreement.clone());
        tokio::select! {
            biased;
            _ = capacity.wait_for(|&threads| threads > 0) => {}
            _ = has_disagreement.wait_for(|&has| has) => {}
        }
        let (before, (reply, answers)) = (self.known_manifest(), oneshot::channel());
        drop(self.events.send(PoolEvent::CheckStores(reply)));
        let (answers, has_stand_ins) = or_pending(answers.await.ok()).await;
        for answer in answers {
            let Ok(answer) = answer.await else { return Ok(None) };
            answer
                .map_err(|problem| format!("a worker, which its gateway's log names, {problem}"))?;
        }
        if *self.has_disagreement.borrow() || self.joining.turned_away.any() {
            return Err(WORKERS_DISAGREE.into());
        } else if has_stand_ins {
            return Err(SHARD_IS_ABSENT.into());
        } else if *capacity.borrow() == 0 {
            // The workers of the known manifest left before they could be asked.
            return Ok(None);
        }
        Ok(self.known_manifest().filter(|now| before.is_some_and(|before| before == *now)))
    }
}
