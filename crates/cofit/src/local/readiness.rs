//! Waits until a local cluster's sites can work, and says which of them take long.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use cofit_protocol::analyst::{Overview, SiteHealth};

use super::{LocalCluster, NodeRole};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the wait may last before the user is told what it is for.
const MAX_UNREPORTED_WAIT: Duration = Duration::from_secs(10);

impl LocalCluster {
    /// Returns once every site is ready. It has no time limit, since an import can take hours, but
    /// fails if a node stops or cannot import.
    pub(super) async fn wait_for_sites(&self) -> Result<Overview> {
        let mut analyst = self.analyst()?;
        analyst.retry_timeout = Duration::ZERO;
        // A running coordinator may not have read an amended charter yet.
        let sites = analyst.charter.site_set();
        let is_complete = |overview: &Overview| {
            overview.sites.iter().map(|site| &site.name).eq(&*sites)
                && overview.sites.iter().all(is_ready)
        };
        let (began, mut printed) = (Instant::now(), BTreeSet::new());
        loop {
            let obstacles = match analyst.overview().await {
                Ok(overview) if is_complete(&overview) => return Ok(overview),
                Ok(overview) => overview.sites.iter().filter_map(|it| self.obstacle(it)).collect(),
                Err(error @ cofit_client::Error::Unavailable(_)) => vec![error.to_string()],
                Err(error) => bail!(error),
            };
            self.check_all_alive()?;
            self.check_imports()?;
            for obstacle in obstacles {
                if began.elapsed() > MAX_UNREPORTED_WAIT && printed.insert(obstacle.clone()) {
                    eprintln!("notice: still waiting: {obstacle}");
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Names the node that keeps a site from being ready, if it is not.
    fn obstacle(&self, site: &SiteHealth) -> Option<String> {
        let lacks_workers = site.reachable && site.worker_threads == 0;
        let role = if lacks_workers { NodeRole::Worker } else { NodeRole::Gateway };
        let mut nodes = self.node_list.nodes.iter().filter(|node| node.role == role);
        let name = &nodes.find(|node| node.site.as_deref() == Some(site.name.as_str()))?.name;
        (!is_ready(site)).then(|| {
            let settings = self.config_path(name);
            format!("{name} is not ready; `cofit doctor {}` checks it", settings.display())
        })
    }
}

fn is_ready(site: &SiteHealth) -> bool {
    site.is_ready() && !site.is_catching_up
}
