//! Says whom a long request is waiting for.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use cofit_client::{Analyst, ReportUnpublishedFn};
use cofit_core::SiteName;
use tokio::time::sleep;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The number of polls in a row at which a site must owe a reply or be away, and have advanced no job. A site
/// whose workers are going through its store is not silent.
const SILENT_POLLS: u32 = 5;

/// Returns a function that prints what a recorded request is waiting for, whenever that changes.
pub(crate) fn print_once() -> ReportUnpublishedFn {
    let mut last = String::new();
    Box::new(move |reason| {
        if std::mem::replace(&mut last, reason.into()) != reason {
            eprintln!("{reason}");
        }
    })
}

/// Awaits `request`, and meanwhile names each site that goes silent. A sound site can compute for a
/// long time, so the coordinator gives up on a silent one only much later.
///
/// `observer` is a second client, since the first one's link is busy with the request.
pub(crate) async fn naming_silent_sites<T>(
    observer: Analyst,
    request: impl Future<Output = T>,
) -> T {
    tokio::select! {
        output = request => output,
        never = watch(observer) => match never {},
    }
}

async fn watch(mut observer: Analyst) -> Infallible {
    let mut silences = BTreeMap::<SiteName, (u64, u32)>::new();
    loop {
        sleep(POLL_INTERVAL).await;
        for site in observer.overview().await.into_iter().flat_map(|overview| overview.sites) {
            let is_awaited = site.pending_rounds > 0 && !site.is_computing || !site.is_ready();
            let (useful_uploads, polls) = silences.entry(site.name.clone()).or_default();
            *polls =
                if is_awaited && *useful_uploads == site.useful_uploads { *polls + 1 } else { 0 };
            *useful_uploads = site.useful_uploads;
            if *polls == SILENT_POLLS {
                eprintln!(
                    "waiting for site {}, which has not answered for {} s. It may be stopped or \
                     computing, or a file read may be hung; if this lasts, ask its operator to run `cofit doctor`",
                    site.name,
                    (POLL_INTERVAL * SILENT_POLLS).as_secs()
                );
            }
        }
    }
}
