//! The part of the ledger that analysts may see.
//!
//! An event can be lost until half of the sites have stored it. The coordinator acts on it at once, but
//! answers from a second registry, which is replayed only up to the watermark.

use std::collections::VecDeque;

use cofit_protocol::CharterChain;
use tokio::time::Instant;

use crate::ledger_view::{LedgerEvent, RegisteredScan, ScanRegistry, WITNESS_TIMEOUT};

/// The state at the watermark, and the events that follow it.
#[derive(Default)]
pub(crate) struct Published {
    pub registry: ScanRegistry,
    /// The sequence number of the last entry that `registry` reflects.
    pub upto: u64,
    /// The later events with their sequence numbers, and when each was read.
    later: VecDeque<(u64, LedgerEvent, Instant)>,
}

impl Published {
    /// Keeps the ledger's next event until the watermark reaches it.
    pub(crate) fn push(&mut self, sequence: u64, event: LedgerEvent) {
        self.later.push_back((sequence, event, Instant::now()));
    }

    /// Applies the events up to entry `upto`, all of which must have been pushed.
    pub(crate) fn advance(&mut self, upto: u64, charter: &CharterChain) {
        let due = self.later.partition_point(|&(sequence, ..)| sequence <= upto);
        for (sequence, event, _) in self.later.drain(..due) {
            self.registry.apply(sequence, event, charter);
        }
        self.upto = self.upto.max(upto);
    }

    /// Returns the watermark at which every event that has been read is published.
    pub(crate) fn last_event(&self) -> u64 {
        self.later.back().map_or(0, |&(sequence, ..)| sequence)
    }

    /// Returns whether an event has waited for the sites for longer than is usual.
    pub(crate) fn is_stalled(&self) -> bool {
        self.later.front().is_some_and(|(.., read_at)| read_at.elapsed() > WITNESS_TIMEOUT)
    }

    /// Returns what is published of a scan, with the sites for which it is waiting now. A scan whose
    /// submission is not published has nothing but its request.
    pub(crate) fn part_of(&self, recorded: &RegisteredScan) -> RegisteredScan {
        let published = self.registry.scans.get(&recorded.id).cloned();
        let scan = published.unwrap_or_else(|| RegisteredScan {
            priority: 0,
            site_sets: Vec::new(),
            cohort: None,
            notices: Vec::new(),
            terminal_status: None,
            admission: Default::default(),
            ..recorded.clone()
        });
        RegisteredScan { waits: recorded.waits.clone(), ..scan }
    }
}
