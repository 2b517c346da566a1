//! Keeps checking the site's copy of the ledger, and tells the coordinators while it fails.
//!
//! Each check writes, syncs and verifies a part of one store, so damage and a dead disk show at an
//! idle site too.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cofit_protocol::site::FromSite;
use metrics::gauge;
use tokio::time::{sleep, timeout};

use super::audit::AuditedSender;
use super::{GatewayState, keeper, ledger_log};
use crate::CHECK_INTERVAL;
use crate::blocking::run_blocking;
use crate::ledger_copy::{CopyError, Health};

/// How often a failing store is checked, and reported. A coordinator believes a report for a few
/// seconds.
const FAULT_INTERVAL: Duration = Duration::from_secs(1);
/// The pause between the checks of the first pass over a store, which leaves the disk to the scans.
const FIRST_PASS_PAUSE: Duration = Duration::from_millis(20);
/// How long a check may take before the disk counts as hung. A coordinator waits as long for a keeper.
const MAX_CHECK_TIME: Duration = Duration::from_secs(60);

/// Checks both stores. It never returns.
pub(super) async fn run(site: Arc<GatewayState>) {
    let copy = &site.settings.ledger_copy;
    tokio::join!(
        biased;
        keep_checking(&site, copy.log.health(), ledger_log::verify),
        keep_checking(&site, copy.rows.health(), |site| {
            let rows = &site.settings.ledger_copy.rows;
            let verified = rows.verify();
            keeper::measure(rows);
            verified
        }),
    );
}

/// Calls `check` from time to time, and at once after a new fault. That function returns whether it
/// has completed a pass over the store.
async fn keep_checking(
    site: &Arc<GatewayState>,
    health: &Health,
    check: fn(&GatewayState) -> Result<bool, CopyError>,
) {
    let (mut verdicts, mut pause) = (health.subscribe(), FIRST_PASS_PAUSE);
    let update_metric = || {
        gauge!("cofit_ledger_copy_failing").set(u8::from(site.settings.ledger_copy.is_failing()));
    };
    loop {
        let (checked_site, was_failing) = (site.clone(), health.verdict().fault.is_some());
        let mut checking = pin!(run_blocking(move || check(&checked_site)));
        let result = loop {
            let finished = timeout(MAX_CHECK_TIME, &mut checking).await;
            if finished.is_err() {
                let problem = format!("a check or a repair has taken over {MAX_CHECK_TIME:?}");
                health.record_fault(&CopyError::Unavailable(problem));
            }
            update_metric();
            if let Ok(result) = finished {
                break result;
            }
        };
        if result == Ok(true) {
            pause = CHECK_INTERVAL;
        }
        if was_failing {
            sleep(FAULT_INTERVAL).await;
        }
        drop(timeout(pause, verdicts.wait_for(|verdict| verdict.fault.is_some())).await);
    }
}

/// Tells one coordinator of a failing copy for as long as it fails. The message has no content, and
/// does not wait for the audit log, which may be on the same disk.
pub(super) async fn report_faults(sender: &AuditedSender) {
    let copy = &sender.site.settings.ledger_copy;
    let (mut log, mut rows) = (copy.log.health().subscribe(), copy.rows.health().subscribe());
    loop {
        while copy.is_failing() {
            sender.link.send(&FromSite::DiskError);
            sleep(FAULT_INTERVAL).await;
        }
        tokio::select! {
            biased;
            _ = log.changed() => {}
            _ = rows.changed() => {}
        }
    }
}
