//! Ends an analyst's request when it takes too long or its client has gone, and limits the jobs that
//! requests run at the sites.

use std::time::Duration;

use cofit_core::defence::Defence;
use cofit_core::{Digest, SiteName, SiteSet};
use cofit_masking::PublicKey;
use cofit_protocol::analyst::{Request, RequestError, Response};
use cofit_transport::{Link, Sender};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::sites::Receipt;
use crate::{Coordinator, api};

/// The longest that an ordinary request may take. It is chosen to outlast a failover of the ledger.
const MAX_REQUEST_TIME: Duration = Duration::from_secs(120);
/// The same for a request whose work grows with the ledger, the variant list or the phenotypes.
const MAX_LARGE_REQUEST_TIME: Duration = Duration::from_secs(1800);
/// How often a request looks at its client and its sites.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The most lists of traits that are made at once. A gateway takes twice as many, and a refused job
/// breaks the epoch of every running scan.
const MAX_LISTS_AT_ONCE: usize = 4;
/// The most freezes and rebuilds at once. A gateway counts them together with scans' admissions.
const MAX_CHANGES_AT_ONCE: usize = 2;

/// Makes the jobs of analysts' requests take turns, so that they leave room for scans.
pub(crate) struct RequestPermits {
    lists: Semaphore,
    changes: Semaphore,
}

impl Default for RequestPermits {
    fn default() -> Self {
        Self {
            lists: Semaphore::new(MAX_LISTS_AT_ONCE),
            changes: Semaphore::new(MAX_CHANGES_AT_ONCE),
        }
    }
}

/// The kinds of request that run jobs at the sites.
#[derive(Clone, Copy)]
pub(crate) enum SiteRequest {
    Traits,
    Freeze,
    Rebuild,
}

impl SiteRequest {
    /// Returns how long a site may owe a reply. A list reads the phenotypes, which a gateway has
    /// usually read already, and it keeps replying while it counts them. A rebuild may compute the
    /// columns of every earlier scan.
    fn max_silence(self) -> Duration {
        Duration::from_secs(match self {
            Self::Traits => 30,
            Self::Freeze => 600,
            Self::Rebuild => 3600,
        })
    }
}

/// The reason that a request gave up its job.
pub(crate) enum SiteFault {
    /// The site has disconnected, or has no workers.
    Lost(SiteName),
    /// The site has owed a reply for this long.
    Silent(SiteName, Duration),
}

impl From<SiteFault> for RequestError {
    fn from(fault: SiteFault) -> Self {
        match fault {
            SiteFault::Lost(site) => Self::Unavailable(format!("site {site} was lost")),
            SiteFault::Silent(site, silence) => Self::Rejected(format!(
                "site {site} is connected, but has not answered for {} s; a file read may be slow \
                 or hung. Ask its operator to run `cofit doctor`, and then run this command again",
                silence.as_secs()
            )),
        }
    }
}

/// Answers one request within its time limit.
pub(crate) async fn answer(
    coordinator: &Coordinator,
    analyst: &PublicKey,
    request: Request,
) -> Response {
    let limit = match request {
        // These grow with the history of scans, so only a site's silence ends their jobs.
        Request::Freeze(..) | Request::Rebuild(_) => Duration::from_secs(24 * 3600),
        Request::List(..)
        | Request::KnownScans(..)
        | Request::Document(_)
        | Request::Variants(..)
        | Request::AcceptLoss(..)
        | Request::Traits(_) => MAX_LARGE_REQUEST_TIME,
        _ => MAX_REQUEST_TIME,
    };
    timeout(limit, api::answer(coordinator, analyst, request)).await.unwrap_or_else(|_| {
        Err(RequestError::Unavailable(format!(
            "coordinator {} did not finish the request in {} s; ask its operator to run `cofit doctor`",
            coordinator.name,
            limit.as_secs()
        )))
    })
}

async fn until_closed(link: &Sender) {
    while !link.is_closed() {
        sleep(POLL_INTERVAL).await;
    }
}

impl Coordinator {
    /// Answers the requests on an analyst's link until it closes, which also ends the last of them.
    pub(crate) async fn serve_analyst(&self, mut link: Link) {
        while let Ok(request) = link.receiver.recv().await {
            // These have a few short steps after their commit, such as telling the sites.
            let must_finish = matches!(
                request,
                Request::ScanControl(_)
                    | Request::Approve(..)
                    | Request::ControlScans(_)
                    | Request::ApproveScans(_)
                    | Request::AcceptLoss(..)
            );
            tokio::select! {
                biased;
                response = self.answer(&link.peer, request) => link.sender.send(&response),
                () = until_closed(&link.sender), if !must_finish => return,
            }
        }
    }

    /// Runs the job of the request with this digest, and gives up as soon as one of its sites is lost
    /// or silent. The job itself would wait for that site, even if it has left the consortium.
    pub(crate) async fn while_answering<T>(
        &self,
        (kind, request): (SiteRequest, Digest),
        sites: &SiteSet,
        job: impl Future<Output = T>,
    ) -> Result<T, SiteFault> {
        let RequestPermits { lists, changes } = &self.request_permits;
        let permits = if matches!(kind, SiteRequest::Traits) { lists } else { changes };
        let _permit =
            if Defence::RequestPermits.is_enabled() { permits.acquire().await.ok() } else { None };
        tokio::select! {
            biased;
            output = job => Ok(output),
            fault = self.first_fault(request, sites, kind.max_silence()) => Err(fault),
        }
    }

    /// Time is counted in polls, so that a pause of this coordinator is not blamed on a site.
    async fn first_fault(&self, request: Digest, sites: &SiteSet, limit: Duration) -> SiteFault {
        let mut accounts = vec![(Vec::<Receipt>::new(), Duration::ZERO); sites.len()];
        loop {
            sleep(POLL_INTERVAL).await;
            for (site, (owed, silence)) in sites.iter().zip(&mut accounts) {
                let now = self.site_connections.state(site);
                if now.health.worker_threads == 0 {
                    return SiteFault::Lost(site.clone());
                }
                let is_silent =
                    !now.is_computing && !owed.is_empty() && !owed.iter().any(Receipt::is_answered);
                *silence = if is_silent { *silence + POLL_INTERVAL } else { Duration::ZERO };
                if *silence >= limit {
                    return SiteFault::Silent(site.clone(), limit);
                }
                *owed = now.debts(|debts| debts.to_scans(|it| *it == request, sites));
            }
        }
    }
}
