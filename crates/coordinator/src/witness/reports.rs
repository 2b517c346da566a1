//! Compares the sites' reports, and the ledger's own note, with the ledger.

use cofit_core::SiteName;
use cofit_ledger::LedgerError;
use cofit_ledger::maintenance::{SeenPosition, positions_in_leases};
use cofit_protocol::{Signed, WitnessedPosition};
use tokio::time::Instant;

use super::{RECOVERY_INTERVAL, WitnessQuorum};
use crate::evidence::{Finding, seen};
use crate::lock;

/// A site's report that gives no reason to stop the ledger.
#[derive(PartialEq)]
pub(super) struct CheckedReport {
    /// The position on the site's disk.
    pub position: Option<WitnessedPosition>,
    /// The entry up to which the site is a witness. It is zero if its position was given up.
    pub sequence: u64,
    pub has_caught_up: bool,
    /// Whether the site has had the present announcement since this report, if it needed it.
    pub is_answered: bool,
}

impl CheckedReport {
    /// Returns whether showing `announced` would help the site. It is never shown less than it has.
    pub(super) fn needs(&self, announced: &WitnessedPosition) -> bool {
        self.sequence <= announced.position.sequence
            && !(self.has_caught_up && self.position == Some(*announced))
    }
}

impl WitnessQuorum<'_> {
    /// Checks the positions that a coordinator has noted in the ledger as missing, and removes the
    /// note once they are settled.
    pub(super) async fn check_note(&mut self) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        if self.has_quorum && Instant::now() < self.next_note_check {
            return Ok(());
        }
        let leases = view.ledger.leases().await?;
        let noted = positions_in_leases(&leases);
        self.coordinator.read_charter_notes(leases);
        for seen in &noted {
            self.check(seen.clone(), "a note in the ledger").await?;
        }
        if !noted.is_empty() {
            match view.update_note(Vec::new(), &self.coordinator.charter()).await {
                Ok(_) | Err(LedgerError::DiskFull(_)) => {}
                Err(error) => return Err(error),
            }
        }
        self.next_note_check = Instant::now() + RECOVERY_INTERVAL;
        Ok(())
    }

    /// Checks that the ledger contains every reported position. After an error, the unchecked
    /// reports are queued again.
    pub(super) async fn check_reports(&mut self) -> Result<(), LedgerError> {
        let Self { coordinator, .. } = *self;
        let mut reports = std::mem::take(&mut self.doubtful);
        reports.append(&mut lock(&coordinator.witnesses.unchecked));
        let head = *coordinator.view.head.borrow();
        let mut present = vec![coordinator.view.witnessed_form(head)];
        while let Some((site, state)) = reports.pop_first() {
            let sequence = match &state.position {
                Some(signed) => self.check_position(&site, signed, &mut present).await,
                None => Ok(Some(0)),
            };
            match sequence {
                Ok(Some(sequence)) => {
                    let position = state.position.map(|signed| signed.body);
                    let has_caught_up = state.has_caught_up;
                    let report =
                        CheckedReport { position, sequence, has_caught_up, is_answered: true };
                    if self.reports.get(&site) != Some(&report) {
                        self.reports.insert(site, CheckedReport { is_answered: false, ..report });
                    }
                }
                Ok(None) => {
                    self.reports.remove(&site);
                    self.doubtful.insert(site, state);
                }
                Err(error) => {
                    reports.insert(site, state);
                    let mut unchecked = lock(&coordinator.witnesses.unchecked);
                    reports.append(&mut unchecked);
                    *unchecked = reports;
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Returns the entry up to which a site is a witness, or `None` if its report is doubtful.
    /// `present` holds the positions that the ledger is already known to have.
    async fn check_position(
        &mut self,
        site: &SiteName,
        signed: &Signed<WitnessedPosition>,
        present: &mut Vec<WitnessedPosition>,
    ) -> Result<Option<u64>, LedgerError> {
        let (view, charter) = (&self.coordinator.view, self.coordinator.charter());
        let (seen, sequence) =
            (seen(signed.body, Some(signed.signer)), signed.body.position.sequence);
        if present.contains(&signed.body) {
            return Ok(Some(sequence));
        }
        let finding = match signed.past_coordinator(&charter) {
            // A position that a coordinator invented looks like one that was lost, so the error
            // names the signer.
            Some(by) => {
                let key = signed.signer;
                let witness = format!("site {site}, with the signature of {by} (key {key}),");
                self.check(seen, &witness).await?
            }
            // Only a coordinator's signature can stop the ledger, or any one site could.
            None => view.judge(&seen, &charter).await?,
        };
        Ok(match finding {
            Finding::Present => {
                present.push(signed.body);
                Some(sequence)
            }
            Finding::GivenUp => Some(0),
            Finding::Revoked(_) if signed.past_coordinator(&charter).is_some() => Some(0),
            Finding::Revoked(_) | Finding::Missing | Finding::Unreadable => None,
        })
    }

    /// Judges a genuine position that `witness` has seen, and fails if the ledger was rolled back.
    async fn check(&mut self, seen: SeenPosition, witness: &str) -> Result<Finding, LedgerError> {
        let (view, charter) = (&self.coordinator.view, self.coordinator.charter());
        let mut finding = view.judge(&seen, &charter).await?;
        if matches!(finding, Finding::Missing | Finding::Revoked(_)) {
            // Another coordinator may just have added the entry, or recorded its loss.
            view.confirm(0).await?;
            finding = view.judge(&seen, &charter).await?;
        }
        match finding {
            Finding::Missing => {
                view.require_position(seen, witness).await.map(|()| Finding::Present)
            }
            Finding::Revoked(key) => {
                let lost_upto = self.revoked.entry(key).or_default();
                *lost_upto = seen.position.sequence.max(*lost_upto);
                Ok(finding)
            }
            Finding::Present | Finding::GivenUp | Finding::Unreadable => Ok(finding),
        }
    }
}
