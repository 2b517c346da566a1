//! Gets the bodies of batches back from their keepers.

use std::sync::Arc;

use cofit_core::{Digest, LogEntry, SiteName, SiteSet};
use cofit_protocol::keeping::{KeeperReply, KeeperRequest, RowSet};
use tokio::time::sleep;

use super::link::KeeperLink;
use super::store::MAX_REPLY_TIME;
use super::{Keeper, Keepers};
use crate::{Coordinator, lock};

impl Coordinator {
    /// Calls [`Keepers::fetch`], and expects answers from the members and from any removed site
    /// that is not yet released.
    pub(crate) async fn fetch_kept(
        &self,
        scan: &str,
        digests: &[Digest],
    ) -> (Vec<Option<Vec<u8>>>, SiteSet) {
        let expected = self.charter().site_set().union(&self.unreleased_sites()).cloned().collect();
        self.keepers.fetch(scan, digests, &expected).await
    }
}

impl Keepers {
    /// Returns the bodies with these digests, which are batches of `scan`. It checks their hashes,
    /// and gives `None` for each that no reachable site has. The site set names the `expected` sites
    /// that did not answer, if a body is missing.
    ///
    /// It needs nothing from the ledger. Calls that run at once ask different keepers.
    pub(super) async fn fetch(
        &self,
        scan: &str,
        digests: &[Digest],
        expected: &SiteSet,
    ) -> (Vec<Option<Vec<u8>>>, SiteSet) {
        let mut bodies = vec![None; digests.len()];
        let (mut asked, mut answered) = (Vec::new(), Vec::new());
        while bodies.contains(&None)
            && let Some(link) = self.next_source(scan, &asked)
        {
            asked.push(link.site.clone());
            if fetch_in_time(&link, digests, &mut bodies).await {
                answered.push(link.site.clone());
            }
        }
        for link in self.waiting_links() {
            fetch_in_time(&link, digests, &mut bodies).await;
        }
        let absent = expected.iter().filter(|site| !answered.contains(*site));
        let is_lacking = bodies.contains(&None);
        (bodies, absent.filter(|_| is_lacking).cloned().collect())
    }

    /// Returns the least busy site that is known to keep the scan. The others come last, since
    /// another coordinator may have made them keepers.
    fn next_source(&self, scan: &str, asked: &[SiteName]) -> Option<Arc<KeeperLink>> {
        let first = RowSet { scan: scan.into(), signers: Digest::default() };
        let keeps_scan = |keeper: &Keeper| {
            keeper.holdings.range(&first..).next().is_some_and(|(set, _)| set.scan == scan)
        };
        lock(&self.sites)
            .values()
            .filter(|keeper| keeper.link.is_reachable() && !asked.contains(&keeper.link.site))
            .min_by_key(|it| (!keeps_scan(it), !it.link.is_prompt(), it.link.unanswered()))
            .map(|keeper| keeper.link.clone())
    }
}

/// Does what [`fetch_from`] does with a gateway's kept rows, but gives up if it is silent or slow.
async fn fetch_in_time(
    link: &KeeperLink,
    digests: &[Digest],
    bodies: &mut [Option<Vec<u8>>],
) -> bool {
    tokio::select! {
        biased;
        has_answered = fetch_from(|it| link.ask(KeeperRequest::Fetch(it)), digests, bodies) => has_answered,
        () = link.wait_until_unreachable() => false,
        () = sleep(MAX_REPLY_TIME) => {
            link.record_slowness();
            false
        }
    }
}

/// Fills in the missing `bodies` that one site has, and returns whether it answered for them all.
pub(super) async fn fetch_from<Reply: Future<Output = Option<KeeperReply>>>(
    ask: impl Fn(Vec<Digest>) -> Reply,
    digests: &[Digest],
    bodies: &mut [Option<Vec<u8>>],
) -> bool {
    let mut wanted: Vec<_> = (0..digests.len()).filter(|&index| bodies[index].is_none()).collect();
    while !wanted.is_empty() {
        let page = match ask(wanted.iter().map(|&index| digests[index]).collect()).await {
            Some(KeeperReply::Bodies(page)) if (1..=wanted.len()).contains(&page.len()) => page,
            _ => return false,
        };
        for (index, body) in wanted.drain(..page.len()).zip(page) {
            let sound = body.filter(|body| LogEntry::body_digest(body) == digests[index]);
            bodies[index] = sound.map(|body| body.into_vec());
        }
    }
    true
}
