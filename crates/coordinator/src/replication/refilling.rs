//! Fetches the entries that the database lacks from the sites' copies of the log.
//!
//! Nothing is written before the entries are known to lead to a position that a coordinator signed,
//! so a site cannot add any of its own.

use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_core::{LedgerPosition, LogEntry, SiteSet};
use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::marks_beyond;
use cofit_protocol::log::Piece;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use super::Replicator;
use super::sources::Sources;
use crate::ledger_view::LedgerStatus;
use crate::lock;

/// How long a site may take over one piece: first briefly, and then for long enough to send the
/// largest entry at 1 Mbit/s.
pub(super) const FETCH_LIMITS: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(300)];
/// The most bytes of fetched entries that wait in memory until the whole log has been checked. The
/// rest is fetched again afterwards.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// The number of entries in a *span*, whose pieces are fetched one after the other. Derived: that
/// many batches take half a megabyte at 14 sites, and so fit in one piece.
const SPAN_ENTRIES: u64 = 2048;
/// The most pieces that are fetched at once. Derived: they fill a link of 200 Mbit/s whose round trip
/// takes 160 ms.
const MAX_PARALLEL_FETCHES: usize = 8;

/// The outcome of a refill.
#[derive(PartialEq)]
pub(super) enum Refill {
    Done,
    /// The sites did not have the entries.
    Failed,
    /// They lack an entry that must be kept, so the database is unchanged.
    Forked,
}

/// Where a refill begins.
pub(super) struct Base {
    /// The database's head.
    own: LedgerPosition,
    /// The last of its entries that must be kept.
    kept: LedgerPosition,
    /// The last one that the sites' log has too, on one site's word.
    pub shared: LedgerPosition,
}

/// Entries that continue the database, and lead to a signed position.
pub(super) struct CheckedLog {
    pieces: Vec<CheckedPiece>,
    /// The sequence number up to which the sites know them to be published.
    published: u64,
}

/// A part of a site's log that has been checked.
struct CheckedPiece {
    after: LedgerPosition,
    end: LedgerPosition,
    /// Whether it has the position that must be kept.
    has_kept: bool,
    /// Whether it has the newest position that a site knows to be published.
    has_published: bool,
    /// The entries, if there was room to keep them.
    entries: Option<Vec<LogEntry>>,
}

impl Replicator<'_> {
    /// Makes the database end at `target`, if the sites have the entries. It asks
    /// `sites` first. The database's first `keep` entries must be among those entries.
    pub(super) async fn refill(
        &mut self,
        target: LedgerPosition,
        sites: &SiteSet,
        keep: u64,
    ) -> Result<Refill, LedgerError> {
        let (view, began) = (&self.coordinator.view, Instant::now());
        let obstacle =
            format!("is fetching the ledger's {} entries from the sites", target.sequence);
        self.coordinator.replication.set_obstacle(obstacle);
        for limit in FETCH_LIMITS {
            let mut sources = Sources::new(sites, &self.links.alive(), limit);
            // The first attempt shares a long log among the sites, so the first site gets one alone too.
            for _ in 0..sources.count() + usize::from(target.sequence > SPAN_ENTRIES) {
                let outcome = self.refill_from(&sources, target, keep).await?;
                if outcome == Refill::Forked {
                    return Ok(outcome);
                } else if outcome == Refill::Done {
                    let (entries, seconds) = (target.sequence, began.elapsed().as_secs_f64());
                    tracing::warn!(entries, seconds, "refilled the ledger's log");
                    return view.catch_up().await.map(|()| Refill::Done);
                }
                sources.rotate();
            }
        }
        self.links.record_failed_refill(target);
        Ok(Refill::Failed)
    }

    async fn refill_from(
        &mut self,
        sources: &Sources,
        target: LedgerPosition,
        keep: u64,
    ) -> Result<Refill, LedgerError> {
        let Some(base) = self.find_base(sources, target, keep).await? else {
            return Ok(Refill::Failed);
        };
        let published = self.links.newest_published().map(|it| it.1).unwrap_or_default();
        match self.prepare_import(base, sources, target, published).await? {
            Ok(log) => self.import(log, sources).await,
            Err(outcome) => Ok(outcome),
        }
    }

    /// Asks a site how much of the database its log has: all of it, the first `keep` entries, or less.
    pub(super) async fn find_base(
        &self,
        sources: &Sources,
        target: LedgerPosition,
        keep: u64,
    ) -> Result<Option<Base>, LedgerError> {
        let ledger = &self.coordinator.view.ledger;
        let (own, kept) =
            (ledger.head().await?, ledger.position_at(keep).await?.unwrap_or_default());
        let may_drop_tail = kept.sequence > 0 && ledger.witnessed().await? <= keep;
        for shared in [Some(own), may_drop_tail.then_some(kept)].into_iter().flatten() {
            let at = shared.sequence.min(target.sequence);
            match self.fetch_from_any(sources, (at, at), &mut 0).await {
                Some(theirs) if theirs.after == shared => {
                    return Ok(Some(Base { own, kept, shared }));
                }
                Some(_) => {}
                None => return Ok(None),
            }
        }
        Ok(Some(Base { own, kept, shared: LedgerPosition::default() }))
    }

    /// Checks the sites' log from `base` to `target`, and then removes what follows `base` in the database.
    /// The inner error is the outcome of a refill that cannot go on.
    pub(super) async fn prepare_import(
        &mut self,
        Base { own, kept, shared }: Base,
        sources: &Sources,
        target: LedgerPosition,
        published: LedgerPosition,
    ) -> Result<Result<CheckedLog, Refill>, LedgerError> {
        let ledger = &self.coordinator.view.ledger;
        let Some(pieces) = self.check_log(sources, [shared, target], [kept, published]).await
        else {
            return Ok(Err(Refill::Failed));
        };
        if kept.sequence > shared.sequence && !pieces.iter().any(|piece| piece.has_kept) {
            return Ok(Err(Refill::Forked));
        }
        // A coordinator that shares the database may have refilled it meanwhile.
        if shared != own && ledger.head().await? != own {
            return Ok(Err(Refill::Failed));
        } else if shared != own && shared.sequence > 0 {
            self.drop_tail(own, shared).await?;
        } else if shared != own {
            let reason = "the ledger has entries that the sites' log does not have";
            self.set_aside(reason, marks_beyond(&**ledger, target).await?, target).await?;
        }
        let has_published = pieces.iter().any(|piece| piece.has_published);
        Ok(Ok(CheckedLog { pieces, published: if has_published { published.sequence } else { 0 } }))
    }

    /// Appends checked entries to the database.
    pub(super) async fn import(
        &self,
        CheckedLog { pieces, published }: CheckedLog,
        sources: &Sources,
    ) -> Result<Refill, LedgerError> {
        let view = &self.coordinator.view;
        let pieces = pieces.into_iter().map(|piece| self.with_entries(sources, piece));
        let mut pieces = stream::iter(pieces).buffered(MAX_PARALLEL_FETCHES);
        while let Some(piece) = pieces.next().await {
            let Some(Piece { after, entries }) = piece else { return Ok(Refill::Failed) };
            let head = view.ledger.import(after, entries, published).await?;
            view.set_status(LedgerStatus::Unverified);
            crate::pause::point("imported", head.sequence).await;
        }
        Ok(Refill::Done)
    }

    /// Gives up the entries after `kept`, which nobody knows to be published. The database ends at `head`.
    async fn drop_tail(
        &self,
        head: LedgerPosition,
        kept: LedgerPosition,
    ) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        view.set_status(LedgerStatus::Unverified);
        view.ledger.drop_tail(head, kept.sequence).await?;
        crate::pause::point("dropped-tail", view.resets()).await;
        let entries = head.sequence - kept.sequence;
        tracing::warn!(
            entries,
            "dropped an unpublished end, in whose place the sites have another"
        );
        self.reset_view().await;
        Ok(())
    }

    /// Returns a checked piece with its entries, which it fetches again if they were not kept.
    async fn with_entries(
        &self,
        sources: &Sources,
        CheckedPiece { after, end, entries, .. }: CheckedPiece,
    ) -> Option<Piece> {
        if let Some(entries) = entries {
            return Some(Piece { after, entries });
        }
        let (range, mut length) = ((after.sequence, end.sequence), end.sequence - after.sequence);
        let piece = self.fetch_from_any(sources, range, &mut length).await?;
        (piece.after == after && piece.end() == end).then_some(piece)
    }

    /// Fetches a site's log after `base`, and returns it if it leads to `target`.
    async fn check_log(
        &self,
        sources: &Sources,
        [base, target]: [LedgerPosition; 2],
        sought: [LedgerPosition; 2],
    ) -> Option<Vec<CheckedPiece>> {
        // Each span goes to the site that has been idle for longest, so a slow link holds up only its own.
        let (bytes, idle) =
            (&AtomicUsize::new(0), &Mutex::new(sources.spread(MAX_PARALLEL_FETCHES)));
        let spans = (base.sequence..target.sequence).step_by(SPAN_ENTRIES as usize);
        let spans = stream::iter(spans).map(|after| async move {
            let upto = after.saturating_add(SPAN_ENTRIES).min(target.sequence);
            let sources = lock(idle).pop_front().expect("there is an order for each fetch");
            let span = self.fetch_span(&sources, (after, upto), sought, bytes).await;
            lock(idle).push_back(sources);
            span
        });
        let (mut spans, mut pieces) = (spans.buffer_unordered(MAX_PARALLEL_FETCHES), Vec::new());
        while let Some(span) = spans.next().await {
            pieces.extend(span?);
        }
        pieces.sort_by_key(|piece| piece.after.sequence);
        let link = |reached, piece: &CheckedPiece| (piece.after == reached).then_some(piece.end);
        (pieces.iter().try_fold(base, link) == Some(target)).then_some(pieces)
    }

    /// Fetches the entries with `after < sequence <= upto`, and looks for two positions in them. It adds
    /// their size to `bytes`. The caller must check that each piece continues the one before.
    async fn fetch_span(
        &self,
        sources: &Sources,
        (mut after, upto): (u64, u64),
        [kept, published]: [LedgerPosition; 2],
        bytes: &AtomicUsize,
    ) -> Option<Vec<CheckedPiece>> {
        let (mut pieces, mut borrowed) = (Vec::new(), 0);
        while after < upto {
            let piece = self.fetch_from_any(sources, (after, upto), &mut borrowed).await?;
            let positions = piece.positions();
            let end = *positions.last().filter(|end| end.sequence > after)?;
            let size = piece.entries.iter().map(LogEntry::size_bytes).sum::<usize>();
            let has_room = bytes.fetch_add(size, Relaxed) + size <= MAX_BUFFERED_BYTES;
            pieces.push(CheckedPiece {
                after: piece.after,
                end,
                has_kept: positions.contains(&kept),
                has_published: positions.contains(&published),
                entries: has_room.then_some(piece.entries),
            });
            after = end.sequence;
        }
        Some(pieces)
    }
}
