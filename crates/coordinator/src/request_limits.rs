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
    /// Returns how long the job may go without progress. A site says while it reads or counts its phenotypes, and
    /// while its workers go through its store. A rebuild may compute the columns of every earlier scan.
    fn max_stall(self) -> Duration {
        Duration::from_secs(match self {
            Self::Traits => 30,
            Self::Freeze => 600,
            Self::Rebuild => 3600,
        })
    }

    /// Returns how long a site may be away at a time. The values are chosen to outlast a restart. A list can go on
    /// without the site's privacy group, and so waits less.
    fn max_absence(self) -> Duration {
        Duration::from_secs(match self {
            Self::Traits => 10,
            Self::Freeze | Self::Rebuild => 25,
        })
    }
}

/// The reason that a request gave up its job.
pub(crate) struct SiteFault {
    pub site: SiteName,
    kind: FaultKind,
}

#[derive(Debug, PartialEq)]
enum FaultKind {
    /// The site stays disconnected, or without workers.
    Lost,
    /// The site has owed a reply for this long.
    Silent(Duration),
    /// The site has disconnected twice, this long apart, without taking the job further in between.
    Restarting(Duration),
}

impl From<SiteFault> for RequestError {
    fn from(SiteFault { site, kind }: SiteFault) -> Self {
        match kind {
            FaultKind::Lost => Self::Unavailable(format!("site {site} was lost")),
            FaultKind::Silent(silence) => Self::Rejected(format!(
                "site {site} is connected, but has not answered for {} s; a file read may be slow \
                 or hung. Ask its operator to run `cofit doctor`, and then run this command again",
                silence.as_secs()
            )),
            FaultKind::Restarting(stall) => Self::Rejected(format!(
                "site {site} keeps reconnecting, and the work has not advanced for {} s. Ask its \
                 operator to run `cofit doctor`, and then run this command again",
                stall.as_secs()
            )),
        }
    }
}

/// What one site has cost a request's job since that site last took it further.
#[derive(Clone, Default)]
struct Delay {
    owed: Vec<Receipt>,
    /// The length of its present absence.
    away: Duration,
    /// How long it has owed a reply while it was not computing.
    silence: Duration,
    /// The time since it first disconnected, if it has.
    since_disconnection: Option<Duration>,
    disconnections: Option<u64>,
}

/// What a poll shows of one site.
struct SitePoll {
    is_away: bool,
    is_computing: bool,
    disconnections: u64,
    owed: Vec<Receipt>,
}

impl Delay {
    /// Takes the next poll, and returns the site's fault if it now has one.
    fn poll(&mut self, now: SitePoll, kind: SiteRequest) -> Option<FaultKind> {
        if self.owed.iter().any(|reply| reply.is_progress && reply.is_answered()) {
            (self.silence, self.since_disconnection) = Default::default();
        } else if now.is_computing {
            self.silence = Duration::ZERO;
        } else if !self.owed.is_empty() {
            self.silence += POLL_INTERVAL;
        }
        self.away = if now.is_away { self.away + POLL_INTERVAL } else { Duration::ZERO };
        let mut has_stalled = false;
        self.since_disconnection = self.since_disconnection.map(|time| time + POLL_INTERVAL);
        if self.disconnections.replace(now.disconnections).is_some_and(|it| it < now.disconnections)
        {
            has_stalled = *self.since_disconnection.get_or_insert_default() >= kind.max_stall();
        }
        self.owed = now.owed;
        if self.away >= kind.max_absence() {
            Some(FaultKind::Lost)
        } else if has_stalled {
            Some(FaultKind::Restarting(kind.max_stall()))
        } else {
            (self.silence >= kind.max_stall()).then_some(FaultKind::Silent(kind.max_stall()))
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

    /// Runs the job of the request with this digest, and gives up once one of its sites stays away, is silent or
    /// keeps undoing its work. The job itself would wait for that site, even if it has left the consortium.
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
            fault = self.first_fault(request, sites, kind) => Err(fault),
        }
    }

    /// Time is counted in polls, so that a pause of this coordinator is not blamed on a site.
    async fn first_fault(&self, request: Digest, sites: &SiteSet, kind: SiteRequest) -> SiteFault {
        let mut delays = vec![Delay::default(); sites.len()];
        loop {
            sleep(POLL_INTERVAL).await;
            for (site, delay) in sites.iter().zip(&mut delays) {
                let state = self.site_connections.state(site);
                let now = SitePoll {
                    is_away: state.health.worker_threads == 0,
                    is_computing: state.is_computing,
                    disconnections: state.disconnections,
                    owed: state.debts(|debts| debts.to_scans(|it| *it == request, sites)),
                };
                let has_left = self.charter().site(site).is_none().then_some(FaultKind::Lost);
                if let Some(kind) = has_left.or(delay.poll(now, kind)) {
                    return SiteFault { site: site.clone(), kind };
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first fault in an hour of a site that restarts every 5 s, and answers once in between.
    fn fault_under_restarts(is_progress: bool) -> Option<FaultKind> {
        let mut delay = Delay::default();
        (0..14_400).find_map(|poll| {
            let mut reply = Receipt::default();
            reply.is_progress = is_progress;
            reply.mark_answered();
            let (is_away, owed) =
                (poll % 20 < 4, Vec::from_iter((poll % 20 == 9).then_some(reply)));
            let now = SitePoll { is_away, is_computing: !is_away, disconnections: poll / 20, owed };
            delay.poll(now, SiteRequest::Freeze)
        })
    }

    #[test]
    fn restarts_end_a_request_only_if_the_site_merely_repeats_its_work() {
        assert_eq!(fault_under_restarts(true), None);
        let stall = SiteRequest::Freeze.max_stall();
        assert_eq!(fault_under_restarts(false), Some(FaultKind::Restarting(stall)));
    }

    #[test]
    fn a_site_that_stays_away_or_silent_ends_a_request_and_one_that_computes_does_not() {
        let fault = |is_away, is_computing| {
            let (mut delay, owed) = (Delay::default(), vec![Receipt::default()]);
            let now = || SitePoll { is_away, is_computing, disconnections: 0, owed: owed.clone() };
            (0..14_400).find_map(|_| delay.poll(now(), SiteRequest::Traits))
        };
        assert_eq!(fault(true, false), Some(FaultKind::Lost));
        assert_eq!(fault(false, false), Some(FaultKind::Silent(SiteRequest::Traits.max_stall())));
        assert_eq!(fault(false, true), None);
    }
}
