//! Computes the site's own principal components once, and keeps them for all scans.
//!
//! They are a function of the store, of who has withdrawn and of where the autosomes lie, with the same
//! bits on any processors. So no analyst chooses their people or their variants, and a file that is lost
//! or damaged only costs time. `journal/site-pcs.md` gives the reasons.

mod decomposition;
mod lanczos;
mod long_linkage;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cofit_core::{Analysis, Covariate, Digest, site_pc_name};
use cofit_transport::{AbortOnDrop, spawn};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::decline::DeclineReason;
use super::worker_pool::SiteManifest;
use super::{GatewayState, cache_file};
use crate::blocking::block_in_place_future;

/// A site's components, the leading one first. A site with very few people or variants has fewer than
/// scans may ask for.
pub(super) type SitePcs = Arc<[Covariate]>;

/// The components that the site has or is computing, by the names of their files.
pub(super) struct SitePcCache {
    folder: PathBuf,
    entries: Mutex<BTreeMap<String, CacheEntry>>,
}

/// One computation. It belongs to no job, since jobs start again whenever any site reconnects.
struct CacheEntry {
    result: watch::Receiver<Option<SitePcs>>,
    _task: AbortOnDrop<()>,
}

impl SitePcCache {
    pub(super) fn new(state_dir: &Path) -> Self {
        Self { folder: state_dir.join("site-pcs"), entries: Mutex::default() }
    }

    /// Ends the computations, and deletes the components, of other genotypes or other `withdrawn` samples.
    /// This blocks the thread.
    pub(super) fn delete_outdated(&self, manifest: &SiteManifest, withdrawn: &[usize]) {
        let present = name_of_people(manifest, withdrawn);
        self.entries.lock().retain(|name, _| name.contains(&present));
        for file in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            if !file.file_name().to_string_lossy().contains(&present) {
                fs::remove_file(file.path()).ok();
            }
        }
    }
}

fn name_of_people(manifest: &SiteManifest, withdrawn: &[usize]) -> String {
    // The text differs from that of releases up to 0.5.0, whose components may be regions of long linkage.
    Digest::of("cofit people of genome-wide site PCs", &(manifest.digest, withdrawn)).to_string()
}

/// All that a scan's components are computed from.
#[derive(Clone, Copy)]
pub(super) struct SitePcSource<'a> {
    pub site: &'a GatewayState,
    pub manifest: &'a Arc<SiteManifest>,
    pub withdrawn: &'a [bool],
    /// The analysis of the scan's recipe, which says where the autosomes lie.
    pub analysis: &'a Analysis,
}

impl SitePcSource<'_> {
    /// Returns the components, once they have been read or computed.
    ///
    /// # Errors
    ///
    /// Declines if the genotypes or the withdrawals change in the meantime.
    ///
    /// # Cancel safety
    ///
    /// The computation goes on if the future is dropped.
    pub(super) async fn get(self) -> Result<SitePcs, DeclineReason> {
        let mut result = self.find_or_start();
        let components = result.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        components.ok_or_else(|| {
            "its genotypes or withdrawals have just changed, so it computes its principal components \
             again"
                .into()
        })
    }

    /// Returns the components if they need no computing. This blocks the thread.
    pub(super) fn kept(self) -> Option<SitePcs> {
        let (cache, name) = (&self.site.site_pcs, self.name());
        let in_memory = cache.entries.lock().get(&name).map(|it| it.result.borrow().clone());
        in_memory.unwrap_or_else(|| cache_file::read(&cache.folder.join(name)).map(named))
    }

    fn name(self) -> String {
        let withdrawn = Vec::from_iter((0..self.withdrawn.len()).filter(|&it| self.withdrawn[it]));
        let (start, end) = self.analysis.options.autosomes;
        format!("{}-{start}-{end}", name_of_people(self.manifest, &withdrawn))
    }

    fn find_or_start(self) -> watch::Receiver<Option<SitePcs>> {
        let (Self { site, manifest, withdrawn, analysis }, kept) = (self, self.kept());
        let start = |name: &String| {
            let is_among = |sample| withdrawn.get(sample) != Some(&true);
            let people = (0..manifest.samples.len()).map(is_among).collect();
            let (pool, computing) = (site.pool.clone(), site.computing.clone());
            let path = site.site_pcs.folder.join(name);
            // Reversing a variant changes no component, so they need not depend on what a freeze sets aside.
            let (manifest, (start, end)) = (manifest.whole().clone(), analysis.options.autosomes);
            let (sender, result) = watch::channel(kept);
            let compute = async move {
                if sender.borrow().is_none() {
                    tracing::info!("begins to compute its principal components");
                    let computation = computing.begin();
                    let all = decomposition::components(&pool, &manifest, people, start..end).await;
                    drop(computation);
                    if let Err(error) = cache_file::write(&path, &all) {
                        tracing::warn!(
                            "cannot keep its principal components, so a restart loses them: {error}"
                        );
                    }
                    sender.send_replace(Some(named(all)));
                }
            };
            CacheEntry { result, _task: spawn(Box::pin(block_in_place_future(compute))) }
        };
        site.site_pcs.entries.lock().entry(self.name()).or_insert_with_key(start).result.clone()
    }
}

fn named(components: Vec<Vec<f64>>) -> SitePcs {
    let named = |(values, index)| Covariate { name: site_pc_name(index), values };
    components.into_iter().zip(0..).map(named).collect()
}
