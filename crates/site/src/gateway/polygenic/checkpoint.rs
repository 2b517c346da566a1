//! Saves how far the planning of a scan with polygenic offsets has come, since that job starts again whenever
//! any site reconnects.

use std::path::PathBuf;

use cofit_core::{Digest, SecureSum};
use cofit_protocol::PooledScore;
use serde::{Deserialize, Serialize};

use crate::gateway::context_cache::VerifiedPlan;
use crate::gateway::{GatewayState, cache_file, kept_columns};

/// What earlier attempts at one plan have computed.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::gateway) struct Checkpoint {
    /// The scores of each finished step of the source scan, which are the same at all sites.
    pub steps: Vec<Vec<Option<PooledScore>>>,
    /// The digest under which the site has kept its columns with their offsets, once it has.
    pub columns: Option<Digest>,
    #[serde(skip)]
    path: PathBuf,
}

impl Checkpoint {
    /// Reads the checkpoint of a source scan's `plan`. It is empty if the file is missing or damaged.
    pub(in crate::gateway) fn open(site: &GatewayState, plan: &VerifiedPlan) -> Self {
        let inputs = (site.charter().terms(), &plan.sites, &plan.admitted);
        let inputs = Digest::of("cofit source scan", &inputs);
        let path = kept_columns::path(site, plan.scan.digest, inputs).with_extension("scores");
        let saved = cache_file::read(&path).unwrap_or_default();
        Self { path, ..saved }
    }

    /// Returns how many of the `count` steps every site has finished. This takes one round.
    pub(in crate::gateway) async fn steps_of_all(
        &self,
        count: usize,
        sum: &mut impl SecureSum,
    ) -> usize {
        let lacking = (0..count).map(|step| i64::from(step >= self.steps.len()));
        let sites_lacking = sum.sum_i64(lacking.collect()).await;
        sites_lacking.iter().take(self.steps.len()).take_while(|&&sites| sites == 0).count()
    }

    /// Writes the checkpoint, which blocks the thread.
    pub(in crate::gateway) fn save(&self) {
        if let Err(error) = cache_file::write(&self.path, self) {
            tracing::warn!("cannot keep a source scan's scores, so a restart loses them: {error}");
        }
    }
}
