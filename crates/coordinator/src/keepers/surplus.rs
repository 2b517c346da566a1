//! Has a site delete its copy of a row set that five better keepers have.
//!
//! The site does not take the coordinator's word for that. It is shown five [receipts](Receipt).

use cofit_core::{Digest, LedgerPosition, SiteSet};
use cofit_protocol::keeping::{BatchList, Discard, KeeperReply, KeeperRequest, Receipt};
use futures::future::try_join_all;

use super::transfer::{Interruption, LedgerRows, PAGE_BATCHES, Transfer};
use crate::lock;

impl Transfer<'_> {
    /// Has the site delete all that it has of `rows`, for which `keepers` vouch.
    pub(super) async fn delete_surplus(
        &self,
        rows: &LedgerRows,
        keepers: &[Transfer<'_>],
    ) -> Result<(), Interruption> {
        let (ledger, mut after) = (&self.coordinator.view.ledger, 0);
        loop {
            let mut page =
                ledger.batch_digests(&rows.set.scan, after, rows.upto, PAGE_BATCHES).await?;
            let Some(&(last, _)) = page.last() else { break };
            after = last.sequence;
            if !self.keep_own_batches(rows, &mut page, &mut SiteSet::default()).await? {
                return Err(Interruption::Site);
            }
            let digests = self.held(rows, page.into_iter().map(|(_, it)| it).collect()).await?;
            if digests.is_empty() {
                continue;
            }
            let KeeperReply::Challenge(challenge) = self.ask(KeeperRequest::Challenge).await?
            else {
                return Err(Interruption::Site);
            };
            let receipts = keepers.iter().map(|keeper| keeper.receipt(challenge, &digests));
            let receipts = try_join_all(receipts).await?;
            crate::pause::point("surplus", after).await;
            self.discard(Discard { set: rows.set.clone(), digests, receipts }).await?;
        }
        let (digests, receipts) = Default::default();
        self.discard(Discard { set: rows.set.clone(), digests, receipts }).await?;
        if let Some(keeper) = lock(&self.coordinator.keepers.sites).get_mut(&self.link.site) {
            keeper.holdings.remove(&rows.set);
            keeper.silent_sources.remove(&rows.set);
        }
        tracing::info!(site = %self.link.site, scan = %rows.set.scan, "deleted a surplus copy");
        Ok(())
    }

    /// Returns those of `digests` that the site has.
    async fn held(
        &self,
        rows: &LedgerRows,
        mut digests: Vec<Digest>,
    ) -> Result<Vec<Digest>, Interruption> {
        let (set, mark) = (rows.set.clone(), LedgerPosition::default());
        let list = BatchList { set, digests: digests.clone(), mark, next_mark: mark };
        let KeeperReply::Checked(_, missing) = self.ask(KeeperRequest::Check(list)).await? else {
            return Err(Interruption::Site);
        };
        digests.retain(|digest| !missing.contains(digest));
        Ok(digests)
    }

    async fn receipt(
        &self,
        challenge: Digest,
        digests: &[Digest],
    ) -> Result<Receipt, Interruption> {
        match self.ask(KeeperRequest::Vouch(challenge, digests.into())).await? {
            KeeperReply::Receipt(receipt) => Ok(receipt),
            _ => Err(Interruption::Site),
        }
    }

    async fn discard(&self, discard: Discard) -> Result<(), Interruption> {
        match self.ask(KeeperRequest::Discard(discard)).await? {
            KeeperReply::Done => Ok(()),
            _ => Err(Interruption::Site),
        }
    }
}
