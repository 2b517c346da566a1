//! Finds out which other coordinators use this one's database.
//!
//! Its contents cannot show that, since a standby may have been given a copy. So each coordinator takes
//! a lease with a random name as a challenge, and those that see it answer with a lease of their own.

use std::collections::BTreeSet;

use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::SHARING_PREFIX;
use cofit_protocol::Charter;
use tokio::time::Instant;

use super::{POLL_INTERVAL, nonce};
use crate::Coordinator;
use crate::lease::LEASE_DURATION;

/// The coordinators that have answered one challenge.
pub(super) struct Sharers {
    challenge: String,
    names: BTreeSet<String>,
    next_poll: Instant,
}

impl Sharers {
    pub(super) fn new(coordinator: &Coordinator) -> Self {
        let challenge = format!("challenge/{:016x}", nonce(coordinator));
        Self { challenge, names: [coordinator.name.clone()].into(), next_poll: Instant::now() }
    }

    pub(super) fn include(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    pub(super) fn include_another(&self) -> bool {
        self.names.len() > 1
    }

    pub(super) fn include_all(&self, charter: &Charter) -> bool {
        charter.coordinators.iter().all(|other| self.names.contains(&other.name))
    }

    /// Reads the answers, and answers the others' challenges. On a full disk it only reads.
    pub(super) async fn poll(&mut self, coordinator: &Coordinator) -> Result<(), LedgerError> {
        if Instant::now() < self.next_poll {
            return Ok(());
        }
        self.next_poll = Instant::now() + POLL_INTERVAL;
        let (ledger, me) = (&coordinator.view.ledger, &coordinator.name);
        let (leases, mut wanted) = (ledger.leases().await?, Vec::new());
        for (name, holder) in &leases {
            if *name == answer(&self.challenge, holder) {
                self.names.insert(holder.clone());
            } else if name.starts_with("challenge/") && holder != me {
                wanted.push(answer(name, me));
            }
        }
        if !self.include_all(&coordinator.charter()) {
            wanted.push(self.challenge.clone());
        }
        for name in wanted.iter().filter(|&name| leases.iter().all(|(held, _)| held != name)) {
            match ledger.lease(name, me, LEASE_DURATION).await {
                Ok(_) => coordinator.view.forget_old_write_error(),
                full @ Err(LedgerError::DiskFull(_)) => {
                    drop(coordinator.view.record_write_error(full))
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

fn answer(challenge: &str, coordinator: &str) -> String {
    format!("{SHARING_PREFIX}{coordinator}/{challenge}")
}
