//! Follows a scan until it ends, and shows its progress.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use cofit_client::{Analyst, Error};
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use indicatif::{ProgressBar, ProgressStyle};

use super::full_ids;
use super::status::time_left;

/// How long no coordinator may answer before the analyst is told.
const MAX_UNREPORTED_OUTAGE: Duration = Duration::from_secs(5);

/// Expands each prefix to a scan's id, and waits without a time limit for a coordinator to answer.
pub(super) async fn wait_for_ids(
    analyst: &mut Analyst,
    prefixes: &[String],
) -> Result<Vec<ScanId>> {
    let retry_timeout = std::mem::replace(&mut analyst.retry_timeout, MAX_UNREPORTED_OUTAGE);
    let mut printed = BTreeSet::new();
    let ids = loop {
        match full_ids(analyst, prefixes).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable(_))) => {
                if printed.insert(error.to_string()) {
                    eprintln!("notice: still trying: {error}");
                }
            }
            ids => break ids,
        }
    };
    analyst.retry_timeout = retry_timeout;
    ids
}

/// Waits for a scan to end, and returns its final status. It prints each notice once, and shows a
/// progress bar if standard error is a terminal.
pub(crate) async fn follow(analyst: &mut Analyst, id: &ScanId) -> Result<ScanStatus> {
    follow_printing(analyst, id, true).await
}

/// Does what [`follow`] does. Unless `with_notices`, it prints only what the scan is waiting for.
pub(super) async fn follow_printing(
    analyst: &mut Analyst,
    id: &ScanId,
    with_notices: bool,
) -> Result<ScanStatus> {
    let template = "{bar:30} {human_pos}/{human_len} variants{msg}";
    let bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(template)?);
    let mut printed = BTreeSet::new();
    let mut print_once = |notice: String| {
        if printed.insert(notice.clone()) {
            bar.suspend(|| eprintln!("notice: {notice}"));
        }
    };
    let retry_timeout = std::mem::replace(&mut analyst.retry_timeout, MAX_UNREPORTED_OUTAGE);
    let status = analyst.wait(id, |status| match status {
        Err(error @ Error::Unavailable(_)) => print_once(format!("still trying: {error}")),
        Err(_) => {}
        Ok(status) => {
            let reason = status.reason.iter().filter(|_| !status.state.has_ended());
            status
                .notices
                .iter()
                .filter(|_| with_notices)
                .chain(reason)
                .cloned()
                .for_each(&mut print_once);
            bar.set_length(status.variants);
            bar.set_position(status.published);
            let left = time_left(status).map_or(String::new(), |left| format!(", {left} left"));
            bar.set_message(match (&status.waiting_for, status.state) {
                (Some(site), ScanState::Running) => format!("{left}  (slowest: {site})"),
                (Some(site), state) => format!("  ({state}; waiting for {site})"),
                (None, state) => format!("{left}  ({state})"),
            });
        }
    });
    let status = status.await;
    analyst.retry_timeout = retry_timeout;
    bar.finish_and_clear();
    Ok(status?)
}
