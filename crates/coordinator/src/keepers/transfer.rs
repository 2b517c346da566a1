//! Brings one site's copy of a row set up to date with the ledger.

use std::sync::Arc;
use std::time::Duration;

use cofit_core::{Digest, LedgerPosition, SiteSet};
use cofit_ledger::{LedgerError, LedgerRecord, RecordFilter};
use cofit_protocol::keeping::{BatchList, KeeperReply, KeeperRequest, RowSet, SentBatch};
use cofit_protocol::{Batch, Certified, bundle};
use tokio::time::{Instant, timeout};

use super::link::KeeperLink;
use super::store::MAX_REPLY_TIME;
use super::{Holding, Keeper};
use crate::{Coordinator, lock};

/// How many batches are listed and sent at a time. Derived: about a megabyte, which delays a round
/// on a link of 100 Mbit/s by under a tenth of a second.
pub(super) const PAGE_BATCHES: usize = 128;
/// The most bytes of batches that are read from the ledger at once. A page usually has fewer.
const MAX_READ_BYTES: usize = 8 << 20;
/// How long to wait before looking again for a batch that nobody has, unless a site connects.
const LOST_BATCH_PAUSE: Duration = Duration::from_secs(600);
/// The same while a site that may have it has lately been away. It may only be paused.
const AWAITED_BATCH_PAUSE: Duration = Duration::from_secs(10);

/// A row set, as far as the ledger has it.
pub(super) struct LedgerRows {
    pub set: RowSet,
    pub signers: SiteSet,
    /// Whether the scan has other site sets too, whose batches the log does not tell apart.
    pub is_mixed: bool,
    /// The sequence number of the entry that submitted the scan.
    pub submitted: u64,
    /// A sequence number after which the set has no batch.
    pub upto: u64,
    /// Whether the scan has ended, so that its keepers no longer change with each batch.
    pub has_ended: bool,
}

/// The reason why a transfer stopped early. It is tried again.
#[derive(Debug, thiserror::Error)]
pub(super) enum Interruption {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("the site has gone, has no room, or has changed its copy")]
    Site,
}

/// Copies rows to one site, until its next report.
pub(super) struct Transfer<'a> {
    pub coordinator: &'a Coordinator,
    pub link: Arc<KeeperLink>,
    pub revision: u64,
}

impl Transfer<'_> {
    /// Gives the site every batch of `rows` that it lacks, and that the ledger or any site has.
    pub(super) async fn complete(&self, rows: &LedgerRows) -> Result<(), Interruption> {
        let mut absent = SiteSet::default();
        let copied = self.copy(rows, &mut absent).await;
        if let Ok(is_whole) = copied {
            self.with_keeper(|keeper| match is_whole {
                true => keeper.silent_sources.remove(&rows.set),
                false => keeper.silent_sources.insert(rows.set.clone(), absent.clone()),
            })?;
        }
        match copied {
            Ok(true) => self.update(rows, |holding| {
                *holding = Holding { mark: holding.mark, checked: rows.upto, ..Holding::default() };
            }),
            Ok(false) => self.update(rows, |holding| {
                let since = holding.awaited_since.unwrap_or_else(Instant::now);
                holding.awaited_since = (!absent.is_empty()).then_some(since);
                let pause =
                    if holding.is_awaited() { AWAITED_BATCH_PAUSE } else { LOST_BATCH_PAUSE };
                holding.retry = Some(Instant::now() + pause);
            }),
            Err(Interruption::Ledger(error)) => {
                Err(self.coordinator.view.invalidate_if_corrupt(error).into())
            }
            Err(Interruption::Site) => {
                if let Some(keeper) = lock(&self.coordinator.keepers.sites).get_mut(&self.link.site)
                    && let Some(holding) = keeper.holdings.get_mut(&rows.set)
                {
                    holding.refused_since.get_or_insert_with(Instant::now);
                }
                self.update(rows, |holding| holding.is_refused |= self.link.is_open())?;
                Err(Interruption::Site)
            }
        }
    }

    /// Returns whether the site now has every batch. Its mark stops before the first that it lacks.
    /// The sites that did not answer when a batch was sought are added to `absent`.
    async fn copy(&self, rows: &LedgerRows, absent: &mut SiteSet) -> Result<bool, Interruption> {
        let view = &self.coordinator.view;
        let mut mark = self.update(rows, |holding| holding.mark)?;
        // A mark beyond the head may belong to entries that were lost before they were published.
        let is_valid = view.ledger.contains(mark).await?;
        let (mut after, mut is_whole) = (if is_valid { mark.sequence } else { 0 }, true);
        // A mark is never checked again, so it must pass no batch that a damaged index hides. A site
        // that has just been given all new batches is spared the long check.
        let mut has_checked_claims = after == 0;
        if has_checked_claims {
            view.check_claims(&rows.set.scan).await?;
        }
        loop {
            let page = view.ledger.batch_digests(&rows.set.scan, after, rows.upto, PAGE_BATCHES);
            let mut page = page.await?;
            let Some(&(last, _)) = page.last() else { return Ok(is_whole) };
            is_whole &= self.keep_own_batches(rows, &mut page, absent).await?;
            let digests = page.iter().map(|&(_, digest)| digest).collect();
            let next_mark = if is_whole { last } else { mark };
            let list = BatchList { set: rows.set.clone(), digests, mark, next_mark };
            let mut missing = self.check(rows, &list).await?;
            if !missing.is_empty() {
                if !std::mem::replace(&mut has_checked_claims, true) {
                    view.check_claims(&rows.set.scan).await?;
                }
                page.retain(|(_, digest)| missing.contains(digest));
                self.send(rows, self.bodies(rows, &page, absent).await?).await?;
                missing = self.check(rows, &list).await?;
            }
            is_whole &= missing.is_empty();
            (after, mark) = (last.sequence, if is_whole { last } else { mark });
        }
    }

    /// Removes from a `page` of a scan's batches those of its other site sets. Returns false if it has
    /// also removed one that nobody has.
    pub(super) async fn keep_own_batches(
        &self,
        rows: &LedgerRows,
        page: &mut Vec<(LedgerPosition, Digest)>,
        absent: &mut SiteSet,
    ) -> Result<bool, LedgerError> {
        if !rows.is_mixed {
            return Ok(true);
        }
        let bodies = self.bodies(rows, page, absent).await?;
        let mut belongs = bodies.iter().map(|body| {
            let batch = body
                .as_ref()
                .and_then(|it| Certified::<Batch>::from_bytes(bundle::split(it)[0].1).ok());
            batch.is_some_and(|batch| batch.stated_sites().as_ref() == Some(&rows.signers))
        });
        page.retain(|_| belongs.next() == Some(true));
        Ok(!bodies.contains(&None))
    }

    /// Returns which of the listed batches the site lacks, and records its mark.
    async fn check(
        &self,
        rows: &LedgerRows,
        list: &BatchList,
    ) -> Result<Vec<Digest>, Interruption> {
        let KeeperReply::Checked(mark, missing) =
            self.ask(KeeperRequest::Check(list.clone())).await?
        else {
            return Err(Interruption::Site);
        };
        self.update(rows, |holding| holding.mark = mark)?;
        let expected = if missing.is_empty() { list.next_mark } else { list.mark };
        if mark == expected { Ok(missing) } else { Err(Interruption::Site) }
    }

    async fn send(
        &self,
        rows: &LedgerRows,
        bodies: Vec<Option<Vec<u8>>>,
    ) -> Result<(), Interruption> {
        let bodies = bodies.into_iter().flatten();
        let batches: Vec<_> = bodies
            .map(|body| (rows.set.clone(), vec![(0..=0, SentBatch::Whole(body.into()))]))
            .collect();
        let count = batches.len() as u64;
        let KeeperReply::Stored = self.ask(KeeperRequest::Store(batches)).await? else {
            return Err(Interruption::Site);
        };
        metrics::counter!("cofit_copied_batches_total").increment(count);
        self.update(rows, |holding| holding.refused_since = None)
    }

    /// Reads bodies from the ledger, or from the sites if they are missing or damaged there.
    async fn bodies(
        &self,
        rows: &LedgerRows,
        page: &[(LedgerPosition, Digest)],
        absent: &mut SiteSet,
    ) -> Result<Vec<Option<Vec<u8>>>, LedgerError> {
        let view = &self.coordinator.view;
        let (mut bodies, mut missing) = (Vec::new(), Vec::new());
        let (mut stored, last) = (
            Vec::<LedgerRecord>::new().into_iter().peekable(),
            page.last().map_or(0, |it| it.0.sequence),
        );
        for &(position, digest) in page {
            // One call reads the following batches too.
            while stored.next_if(|it| it.position.sequence < position.sequence).is_some() {}
            if stored.peek().is_none() {
                let batches = RecordFilter::Batches(rows.set.scan.clone());
                let read =
                    view.ledger.records(batches, position.sequence - 1, last, MAX_READ_BYTES);
                stored = read.await?.into_iter().peekable();
            }
            let body =
                stored.next_if(|it| it.position == position).and_then(LedgerRecord::into_body);
            missing.extend(body.is_none().then_some(digest));
            bodies.push(body);
        }
        let (fetched, silent) = self.coordinator.fetch_kept(&rows.set.scan, &missing).await;
        *absent = absent.union(&silent).cloned().collect();
        let mut fetched = fetched.into_iter();
        Ok(bodies.into_iter().map(|body| body.or_else(|| fetched.next()?)).collect())
    }

    /// Asks the site. One that does not answer counts as full until it does, so it is replaced.
    pub(super) async fn ask(&self, request: KeeperRequest) -> Result<KeeperReply, Interruption> {
        let reply = timeout(MAX_REPLY_TIME, self.link.ask(request)).await;
        if reply.is_err() {
            self.with_keeper(|keeper| keeper.space.free_bytes = 0)?;
        }
        reply.ok().flatten().ok_or(Interruption::Site)
    }

    fn update<T>(
        &self,
        rows: &LedgerRows,
        change: impl FnOnce(&mut Holding) -> T,
    ) -> Result<T, Interruption> {
        self.with_keeper(|keeper| change(keeper.holdings.entry(rows.set.clone()).or_default()))
    }

    fn with_keeper<T>(&self, change: impl FnOnce(&mut Keeper) -> T) -> Result<T, Interruption> {
        let mut sites = lock(&self.coordinator.keepers.sites);
        let keeper = sites.get_mut(&self.link.site).filter(|it| it.revision == self.revision);
        keeper.map(change).ok_or(Interruption::Site)
    }
}
