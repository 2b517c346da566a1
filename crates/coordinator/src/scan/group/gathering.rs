//! Gathers a long scan's signed batches into [bundles](cofit_protocol::bundle), so that the ledger's log
//! gets one entry for many of them. `journal/ledger-growth.md` has the reasons.
//!
//! A batch that is gathered is neither stored nor published, so a crash only has it computed again.

use std::sync::Arc;
use std::time::Duration;

use cofit_core::{RowCounts, SiteSet, VariantIndex};
use cofit_protocol::keeping::RowSet;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::job::FittedPart;
use super::{GroupMember, MemberId};
use crate::Coordinator;
use crate::keepers::NewBody;
use crate::sites::JobFailure;

/// A shorter scan has an entry for each batch. The value is a choice: its log takes under 50 kB.
pub(super) const MIN_BATCHES_TO_GATHER: usize = 128;
/// A bundle is full at this many batches. The value is a choice: a look-up reads a whole bundle, of 350 kB.
const MAX_BUNDLE_BATCHES: usize = 32;
/// A batch waits for at most one part in this many of the time for which its scan has been running. So the
/// first rows come at once, and a crash costs at most that share of the work.
const WAIT_DIVISOR: u32 = 32;
/// Nor does it wait for longer than this, as after a long absence of a site. Derived: a pass of 256 scans
/// fills its bundles in about that time.
const MAX_WAIT: Duration = Duration::from_secs(30);
/// The most bytes that one call gives to the keepers, unless one bundle is larger. A site adds no more
/// records than 8 MB to a request.
const MAX_STORED_BYTES: usize = 4 << 20;
/// How often a wait for the keepers looks whether any of its scans still wants the rows.
const PRESENCE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The batches of one scan that wait for others.
pub(super) struct Gathering {
    /// When the scan joined, unless it is too short to gather batches.
    began: Option<Instant>,
    parts: Vec<FittedPart>,
    due: Option<Instant>,
}

/// The rows of one entry of the ledger.
pub(super) struct Bundle {
    pub id: MemberId,
    member: Arc<GroupMember>,
    pub variants: Vec<VariantIndex>,
    pub counts: RowCounts,
    pub body: NewBody,
}

impl Gathering {
    pub(super) fn new(is_long: bool, now: Instant) -> Self {
        Self { began: is_long.then_some(now), parts: Vec::new(), due: None }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub(super) fn add(&mut self, part: FittedPart, now: Instant) {
        let wait = self.began.map_or(Duration::ZERO, |began| (now - began) / WAIT_DIVISOR);
        self.due.get_or_insert(now + wait.min(MAX_WAIT));
        self.parts.push(part);
    }

    /// Takes all batches if the scan `is_ending`, if they fill a bundle, or if the first has waited enough.
    pub(super) fn take_due(&mut self, is_ending: bool, now: Instant) -> Vec<Vec<FittedPart>> {
        let is_full = self.parts.len() >= MAX_BUNDLE_BATCHES;
        if self.due.take_if(|due| is_ending || is_full || *due <= now).is_none() {
            return Vec::new();
        }
        // A job's last batches overfill the bundle, since an entry of their own would be nearly empty.
        let parts = std::mem::take(&mut self.parts);
        match self.began {
            Some(_) => vec![parts],
            None => parts.into_iter().map(|part| vec![part]).collect(),
        }
    }
}

impl Bundle {
    /// Joins `parts`, which `sites` have signed, and none of which is empty.
    pub(super) fn new(member: &Arc<GroupMember>, sites: &SiteSet, parts: Vec<FittedPart>) -> Self {
        let (id, scan) = (parts[0].id, &member.driver.scan);
        let (mut variants, mut counts, mut batches) =
            (Vec::new(), RowCounts::default(), Vec::new());
        for FittedPart { done, counts: own, batch, .. } in parts {
            batches.push((done[0]..=done[done.len() - 1], batch));
            variants.extend(done);
            counts += own;
        }
        let body =
            NewBody { set: RowSet::new(&scan.id, sites), submitted: scan.submitted, batches };
        Self { id, member: member.clone(), variants, counts, body }
    }
}

/// Returns once the keepers have stored all `bundles`, or all of their scans have left. A scan that has
/// left is never published again under the same registration.
pub(super) async fn store(
    coordinator: &Coordinator,
    sites: &SiteSet,
    bundles: &[Bundle],
) -> Result<(), JobFailure> {
    let (mut calls, mut bytes) = (Vec::<Vec<_>>::new(), MAX_STORED_BYTES);
    for Bundle { body, .. } in bundles {
        bytes += body.size_bytes();
        if bytes > MAX_STORED_BYTES {
            calls.push(Vec::new());
            bytes = body.size_bytes();
        }
        calls.last_mut().expect("the first bundle has begun a call").push(body);
    }
    let all_have_left = async {
        while bundles.iter().any(|bundle| bundle.member.is_present()) {
            sleep(PRESENCE_POLL_INTERVAL).await;
        }
    };
    let stored = try_join_all(calls.iter().map(|bodies| coordinator.keepers.store(sites, bodies)));
    tokio::select! {
        biased;
        stored = stored => stored.map(drop),
        () = all_have_left => Err(JobFailure::CheckFailed("the scan has left its pass".into())),
    }
}

#[cfg(test)]
mod tests {
    use cofit_protocol::Certified;

    use super::*;

    /// Returns the sizes of a scan's bundles, and the longest wait, if it gets a batch at each `interval`.
    fn bundles(is_long: bool, batches: u32, interval: Duration) -> (Vec<usize>, Duration) {
        let start = Instant::now();
        let (mut gathering, mut sizes) = (Gathering::new(is_long, start), Vec::new());
        let mut longest = Duration::ZERO;
        for batch in 1..=batches {
            let (done, deferred, counts) = (vec![batch], Vec::new(), RowCounts::default());
            let (now, certified) =
                (start + interval * batch, Certified::new(Vec::new(), Vec::new()));
            gathering
                .add(FittedPart { id: MemberId(0), batch: certified, counts, done, deferred }, now);
            for parts in gathering.take_due(batch == batches, now) {
                longest = longest.max(interval * (batch - parts[0].done[0]));
                assert!(longest <= (now - start) / WAIT_DIVISOR + interval);
                sizes.push(parts.len());
            }
        }
        assert!(gathering.is_empty() && sizes.iter().sum::<usize>() == batches as usize);
        (sizes, longest)
    }

    #[test]
    fn a_genome_takes_a_few_hundred_entries_at_any_pace_and_a_short_scan_one_for_each_batch() {
        for interval in [10, 75, 1000].map(Duration::from_millis) {
            let (sizes, longest) = bundles(true, 17_579, interval);
            assert!(sizes.len() < 700 && longest <= MAX_WAIT, "{} {longest:?}", sizes.len());
        }
        assert_eq!(bundles(false, 100, Duration::from_secs(1)).0, [1; 100]);
    }
}
