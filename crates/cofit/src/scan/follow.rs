use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use cofit_analyst::Analyst;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use indicatif::{ProgressBar, ProgressStyle};

/// Waits for a scan to end, with a progress bar on a terminal, and notices either way.
pub async fn follow(analyst: &mut Analyst, id: &ScanId) -> Result<ScanStatus> {
    let template = "{bar:30} {human_pos}/{human_len} variants, {eta} left  {msg}";
    let bar = ProgressBar::new(0).with_style(ProgressStyle::with_template(template)?);
    let mut told = BTreeSet::new();
    let mut tell = |notice: String| {
        if told.insert(notice.clone()) {
            bar.suspend(|| eprintln!("notice: {notice}"));
        }
    };
    let patience = std::mem::replace(&mut analyst.patience, Duration::from_secs(5));
    let status = analyst.wait(id, |status| match status {
        Err(error @ cofit_analyst::Error::Unavailable(_)) => tell(format!("still trying: {error}")),
        Err(_) => {}
        Ok(status) => {
            let trouble = status.reason.iter().filter(|_| !status.state.has_ended());
            status.notices.iter().chain(trouble).cloned().for_each(&mut tell);
            bar.set_length(status.variants);
            let is_first_news = bar.position() == 0;
            bar.set_position(status.published);
            if is_first_news {
                bar.reset_eta();
            }
            bar.set_message(match (&status.waiting_for, status.state) {
                (Some(site), ScanState::Running) => format!("(slowest: {site})"),
                (Some(site), state) => format!("({state}; waiting for {site})"),
                (None, state) => format!("({state})"),
            });
        }
    });
    let status = status.await;
    analyst.patience = patience;
    bar.finish_and_clear();
    Ok(status?)
}
