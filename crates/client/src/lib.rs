//! An analyst's client, which submits scans and fetches their results.
//!
//! It retries requests across restarts and failovers of the coordinators. It does not trust them: a
//! row is accepted only if the sites signed it, for the scan that was requested.
//!
//! ```
//! use cofit_client::{Analyst, Error};
//! use cofit_protocol::ScanRequest;
//!
//! /// Runs a scan, and returns how many verified rows it published.
//! async fn run(analyst: &mut Analyst, request: ScanRequest) -> Result<u64, Error> {
//!     let id = analyst.submit(request).await?;
//!     analyst.wait(&id, |_status| {}).await?;
//!     Ok(analyst.results(&id).await?.published())
//! }
//!
//! // A nonce in each request lets the same analysis be submitted as a new scan.
//! assert_ne!(cofit_client::fresh_nonce(), cofit_client::fresh_nonce());
//! ```

pub mod agreement;
mod approver;
mod connection;
mod copied_rows;
mod evidence;
mod fit;
mod look_up;
mod position;
mod provenance;
mod reader;
mod results;
mod retirement;
mod significant;
mod spool;
pub mod stepwise;
pub mod strata;
mod study;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cofit_genotypes::VariantList;
use cofit_masking::Identity;
use cofit_protocol::analyst::{FreezeSummary, Overview, Reply, Request, ScanControl, ScanStatus};
use cofit_protocol::{
    CharterChain, FreezeRequest, LossAcceptance, LossDecision, ScanFilter, ScanId, ScanRequest,
    Signable, Signed, VerificationError, keys,
};
use cofit_transport::{Dial, Link};

pub use copied_rows::{checked_rows, copied_rows};
pub use evidence::{Evidence, EvidenceError, ProvenExport, SignedEvidence, prove};
pub use fit::fit;
pub use look_up::genome_build;
pub use provenance::provenance;
pub use reader::{
    CheckedBatch, CoordinatorApi, FrozenVariants, ScanReader, freeze, frozen, readable_rows,
    snapshot,
};
pub use results::read_results;
pub use retirement::Retired;
pub use spool::BatchSpool;
pub use study::require_whole_study;

/// The largest part in which a variant list is uploaded. It is well under the limit on a request,
/// and takes a few seconds on a slow link.
const MAX_LIST_PART_BYTES: usize = 16 << 20;
/// The most memory that the requests of one submission take, unless a single one takes more.
const MAX_SUBMISSION_BYTES: usize = 4 << 20;
/// How often a change to a scan is signed again because another came first. This only ends the loop.
const MAX_CONTROL_ATTEMPTS: usize = 100;
/// The shortest and the longest pause between two polls of a scan's status.
const MIN_POLL_PAUSE: Duration = Duration::from_millis(20);
const MAX_POLL_PAUSE: Duration = Duration::from_millis(250);

/// Stores a charter for the commands that come later.
pub type SaveCharterFn = Box<dyn Fn(&CharterChain) + Send + Sync>;

/// Tells the user which sites a recorded request is waiting for.
pub type ReportUnpublishedFn = Box<dyn FnMut(&str) + Send + Sync>;

/// A client that acts for one analyst. It connects on first use, to any coordinator in the charter.
///
/// # Cancel safety
///
/// Any method's future can be dropped, and the client stays usable. The request may or may not have
/// taken effect.
pub struct Analyst {
    /// The consortium's charter, which gives the coordinators' addresses and the sites' keys.
    pub charter: Arc<CharterChain>,
    /// How long a request is retried while no coordinator can answer. The default is one minute.
    pub retry_timeout: Duration,
    /// How long the sites may take up a request after it is signed. By default there is no limit.
    pub request_lifetime: Option<Duration>,
    /// Is called when the client has learnt more of the charter. The chain that it is given may end
    /// in editions that are not trusted yet, so read it back with [`CharterChain::following_sites`].
    pub save_charter: Option<SaveCharterFn>,
    /// Is called every few seconds while a recorded request waits for the sites to store it.
    pub report_unpublished: Option<ReportUnpublishedFn>,
    /// The file in which to keep the ledger's position whenever rows are read or a request is
    /// confirmed, so that a ledger which later lacks them is not served. By default none is kept.
    pub position_file: Option<PathBuf>,
    /// The file of the analyst's key, for the message that the key was turned away.
    pub key_file: Option<PathBuf>,
    /// The folders to which scans are retired, and in which retired ones are looked for.
    pub archives: Vec<PathBuf>,
    /// The ids or names of the scans whose results are wanted even if a check has failed.
    pub accepted_doubts: Vec<String>,
    /// The retired scan that was last read.
    open_archive: Option<cofit_archive::ArchivedScan>,
    identity: Identity,
    dialer: Arc<dyn Dial>,
    link: Option<Link>,
    /// Whether the coordinator on `link` has compared the kept position with its ledger.
    is_position_checked: bool,
    has_asked_former_addresses: bool,
    /// The charter that came with the last reply, until it has been taken up.
    charter_reply: Option<Reply>,
    /// The replies that [`Self::read_ahead`] has fetched, each with its encoded request.
    early_replies: Vec<(Vec<u8>, Reply)>,
    /// The coordinator to try first.
    preferred: usize,
    /// How often a coordinator has failed to answer the present request.
    failovers: usize,
    /// How often a coordinator has been left for being slow, since one last answered in the usual time.
    slow_answers: u32,
    /// Whether a try of the present request may have taken effect without an answer that says so.
    is_in_doubt: bool,
}

/// The reason that a request failed. Every method that contacts a coordinator can return
/// `Unavailable`, `Rejected` or `Untrusted`, and one that changes something also `InDoubt`.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No coordinator answered within [`Analyst::retry_timeout`]. A later retry may succeed.
    #[error("no coordinator could answer: {0}")]
    Unavailable(String),
    /// A coordinator rejected the request or the analyst, for the given reason.
    #[error("{0}")]
    Rejected(String),
    /// The request has or may have taken effect, and a fault of the ledger prevents a confirmation.
    #[error("{0}")]
    InDoubt(String),
    /// The request needs a freeze, and the consortium has not made one.
    #[error(
        "the consortium has made no freeze under its present charter and this release of cofit; run `cofit freeze`"
    )]
    NoFreeze,
    /// The coordinator counts published rows that it does not send.
    #[error(
        "the coordinator counts rows that it does not have, as when a ledger entry does not match \
         its hash; ask its operator to run `cofit ledger check`"
    )]
    MissingRows,
    /// Neither the coordinator nor any site has some published rows of these scans.
    #[error(
        "neither the coordinator nor any site has some rows of scan {}; ask its operator to run \
         `cofit ledger check`",
        Vec::from_iter(.0.iter().map(ScanId::to_string)).join(", ")
    )]
    LostRows(Vec<ScanId>),
    /// The sites have not accepted this analyst's key, so others could not verify what it signs.
    #[error(
        "half of the sites have yet to accept the edition of the charter that lists your key, so \
         readers with an earlier edition could not verify this export; export it once they have run \
         `cofit charter accept`, or ask an earlier analyst to"
    )]
    KeyNotAccepted,
    /// A check has found an error in the data of a scan, which is not among [`Analyst::accepted_doubts`].
    #[error("{0}")]
    Doubted(String),
    /// An archive cannot be written, or none has the rows of a retired scan.
    #[error("{0}")]
    Archive(String),
    /// A reply has an invalid signature, or is inconsistent with the request.
    #[error("the coordinator's answer cannot be trusted: {0}")]
    Untrusted(String),
}

impl From<VerificationError> for Error {
    fn from(error: VerificationError) -> Self {
        Self::Untrusted(error.for_reader())
    }
}

/// Sends a request with [`reader::ask_with_charter`], and returns the contents of the expected kind
/// of reply. Any other kind is an error.
macro_rules! ask {
    ($analyst:expr, $request:expr, $kind:ident) => {
        match $crate::reader::ask_with_charter($analyst, $request).await? {
            cofit_protocol::analyst::Reply::$kind(reply) => reply,
            _ => {
                return Err($crate::Error::Untrusted("the reply does not match the request".into()))
            }
        }
    };
}
use ask;

/// Fetches a whole list of statuses. `request` asks for the page that follows so many of them.
///
/// # Errors
///
/// Fails if no coordinator answers.
pub async fn read_pages(
    source: &mut impl CoordinatorApi,
    request: impl Fn(usize) -> Request,
) -> Result<Vec<ScanStatus>, Error> {
    let mut all = Vec::new();
    loop {
        match reader::ask_with_charter(source, request(all.len())).await? {
            cofit_protocol::analyst::Reply::List(page, has_more)
                if !(has_more && page.is_empty()) =>
            {
                all.extend(page);
                if !has_more {
                    return Ok(all);
                }
            }
            _ => return Err(untrusted("the reply does not match the request")),
        }
    }
}

fn untrusted(what: impl ToString) -> Error {
    Error::Untrusted(what.to_string())
}

/// Returns 16 random bytes, which make a request distinct from otherwise identical ones.
///
/// # Panics
///
/// Panics if the operating system cannot supply random bytes.
pub fn fresh_nonce() -> [u8; 16] {
    let mut nonce = [0; 16];
    getrandom::fill(&mut nonce).expect("the system has randomness");
    nonce
}

impl Analyst {
    /// Creates a client that signs requests with `identity` and opens links with `dialer`.
    pub fn new(charter: Arc<CharterChain>, identity: Identity, dialer: Arc<dyn Dial>) -> Self {
        Self {
            charter,
            identity,
            dialer,
            save_charter: None,
            position_file: None,
            key_file: None,
            archives: Vec::new(),
            accepted_doubts: Vec::new(),
            open_archive: None,
            report_unpublished: None,
            link: None,
            is_position_checked: false,
            has_asked_former_addresses: false,
            charter_reply: None,
            early_replies: Vec::new(),
            preferred: 0,
            failovers: 0,
            slow_answers: 0,
            is_in_doubt: false,
            request_lifetime: None,
            retry_timeout: Duration::from_secs(60),
        }
    }

    /// Returns the current freeze and the health of every site.
    pub async fn overview(&mut self) -> Result<Overview, Error> {
        Ok(ask!(self, Request::Overview, Overview))
    }

    /// Returns the summary of the newest freeze, and brings the charter up to date with it.
    ///
    /// # Errors
    ///
    /// Returns [`Error::NoFreeze`] if there is none.
    pub async fn current_freeze(&mut self) -> Result<FreezeSummary, Error> {
        self.overview().await?.freeze.ok_or(Error::NoFreeze)
    }

    /// Uploads a variant list, and has every site freeze its genotypes against it.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Unavailable`] if a site stays unready, and [`Error::Rejected`] if one
    /// declines.
    pub async fn freeze(&mut self, list: &VariantList) -> Result<FreezeSummary, Error> {
        self.freeze_with_nonce(list, fresh_nonce()).await
    }

    /// Does what [`Analyst::freeze`] does, with a nonce that no earlier freeze may have had. The
    /// simulation draws it from its seed, so that the scans' ids replay.
    pub async fn freeze_with_nonce(
        &mut self,
        list: &VariantList,
        nonce: [u8; 16],
    ) -> Result<FreezeSummary, Error> {
        let mut parts = Vec::new();
        for part in list.to_bytes().chunks(MAX_LIST_PART_BYTES) {
            self.ask_for_done(Request::PutListPart(part.to_vec().into())).await?;
            parts.push(keys::list_part_digest(part));
        }
        let request = FreezeRequest {
            nonce,
            list: list.digest(),
            identities: list.identities(),
            layout: list.layout(),
            parts,
        };
        self.ask_for_done(Request::Freeze(self.sign(request), list.into())).await?;
        self.current_freeze().await
    }

    /// Asks the sites which columns they can scan, and checks their signatures on the answer.
    ///
    /// # Errors
    ///
    /// Fails if no privacy group is whole, or if a site cannot read its phenotypes.
    pub async fn traits(&mut self) -> Result<cofit_protocol::TraitList, Error> {
        self.columns(None).await
    }

    /// Does what [`Self::traits`] does, but asks for the levels of one column instead.
    ///
    /// # Errors
    ///
    /// Fails in the same ways.
    pub async fn levels(&mut self, column: &str) -> Result<cofit_protocol::TraitList, Error> {
        self.columns(Some(column.into())).await
    }

    async fn columns(
        &mut self,
        levels_of: Option<String>,
    ) -> Result<cofit_protocol::TraitList, Error> {
        let request = cofit_protocol::TraitsRequest { nonce: fresh_nonce(), levels_of };
        let request = self.sign(request);
        let digest = request.digest();
        let list = ask!(self, Request::Traits(request), Traits).verify(&self.charter)?;
        if list.request != digest {
            return Err(Error::Rejected(
                "the coordinator answered with an old list of traits".into(),
            ));
        }
        Ok(list)
    }

    /// Signs and submits a scan, and returns its id once half of the sites have stored the request.
    ///
    /// Submitting the same request again has no further effect. If this analyst has used the
    /// request's key before, the id is that of the earlier scan.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if the request is invalid or does not name the newest freeze.
    pub async fn submit(&mut self, request: ScanRequest) -> Result<ScanId, Error> {
        Ok(self.submit_some(&[request]).await?.remove(0))
    }

    /// Submits some of the first `requests` together, and returns their ids. That is at least one, if
    /// there are any, and it stops before one that is rejected.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::submit`] does for the first request.
    pub async fn submit_some(&mut self, requests: &[ScanRequest]) -> Result<Vec<ScanId>, Error> {
        let (mut signed, mut bytes) = (Vec::new(), 0);
        for request in requests.iter().take(cofit_protocol::analyst::MAX_SUBMISSIONS) {
            let request = self.sign(request.clone());
            bytes += request.size_bytes();
            if bytes > MAX_SUBMISSION_BYTES && !signed.is_empty() {
                break;
            }
            signed.push(request);
        }
        loop {
            match self.ask(Request::Submit(signed.clone())).await {
                Ok(Reply::Submitted(ids)) if ids.len() == signed.len() => return Ok(ids),
                Ok(_) => return Err(untrusted("the reply does not match the request")),
                Err(Error::Rejected(_)) if signed.len() > 1 => signed.truncate(signed.len() / 2),
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns those of the request `keys` that this analyst has used.
    pub async fn used_keys(&mut self, keys: Vec<String>) -> Result<Vec<String>, Error> {
        Ok(ask!(self, Request::UsedKeys(keys), UsedKeys))
    }

    /// Signs and records an approver's decision to carry on with a ledger that was rolled back.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if this analyst is no approver, or the ledger lacks nothing.
    pub async fn accept_loss(&mut self, loss: LossAcceptance) -> Result<(), Error> {
        self.accept_loss_keeping(loss, None).await
    }

    /// Does what [`Self::accept_loss`] does. With the hash that the coordinator's refusal shows, it gives
    /// up the sites' log for the history that has this hash.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::accept_loss`] does, and if nobody has that history.
    pub async fn accept_loss_keeping(
        &mut self,
        loss: LossAcceptance,
        hash: Option<String>,
    ) -> Result<(), Error> {
        let decision = LossDecision { acceptance: loss, keep: hash };
        self.ask_for_done(Request::AcceptLoss(Signed::new(decision, &self.identity))).await
    }

    /// Returns a scan's state and progress, which are [unconfirmed](ScanStatus::unconfirmed) while
    /// most sites are away.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if there is no such scan.
    pub async fn status(&mut self, id: &ScanId) -> Result<ScanStatus, Error> {
        Ok(*ask!(self, Request::Status(id.clone()), Status))
    }

    /// Returns the status of every scan, in the order of submission.
    pub async fn list(&mut self) -> Result<Vec<ScanStatus>, Error> {
        self.find_scans(&ScanFilter::All).await
    }

    /// Does the same for the scans that pass `filter`.
    pub async fn find_scans(&mut self, filter: &ScanFilter) -> Result<Vec<ScanStatus>, Error> {
        read_pages(self, |skip| Request::List(filter.clone(), skip)).await
    }

    /// Does what [`Analyst::find_scans`] does, but may lack the newest scans while most sites are away.
    pub async fn known_scans(&mut self, filter: &ScanFilter) -> Result<Vec<ScanStatus>, Error> {
        read_pages(self, |skip| Request::KnownScans(filter.clone(), skip)).await
    }

    /// Cancels, resumes or reprioritises a scan. The change takes effect once, however often it is
    /// sent, and a cancelled scan gets no more rows once this has returned.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] on an attempt to change another analyst's scan without the right
    /// to, or to resume one that was refused or failed.
    pub async fn control(&mut self, id: &ScanId, control: ScanControl) -> Result<(), Error> {
        self.numbered_control(id, control).await.map(drop)
    }

    /// Resumes a scan, also at any site that has seen a cancel which was never confirmed, and which the ledger
    /// has lost. That site obeys only a higher number than the cancel's, so a second resume follows the first.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::control`] does.
    pub async fn resume(&mut self, id: &ScanId) -> Result<(), Error> {
        use cofit_protocol::analyst::ScanState::{Incomplete, Queued, Running};
        let state = self.progress(id).await.map(|status| status.state);
        let number = self.numbered_control(id, ScanControl::Resume).await?.saturating_add(1);
        if matches!(state, Ok(Queued | Running | Incomplete)) {
            // If anybody else has taken the number, or the scan has failed meanwhile, that stands.
            match self.send_control(id, number, ScanControl::Resume).await {
                Ok(_) | Err(Error::Rejected(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn send_control(
        &mut self,
        id: &ScanId,
        number: u64,
        control: ScanControl,
    ) -> Result<Reply, Error> {
        let request = cofit_protocol::ControlRequest { scan: id.clone(), number, control };
        self.ask(Request::ScanControl(Signed::new(request, &self.identity))).await
    }

    /// Does what [`Self::control`] does, and returns the request's number.
    async fn numbered_control(&mut self, id: &ScanId, control: ScanControl) -> Result<u64, Error> {
        let mut number = ask!(self, Request::ControlNumber(id.clone()), ControlNumber);
        for _ in 0..MAX_CONTROL_ATTEMPTS {
            match self.send_control(id, number, control).await? {
                Reply::Done => return Ok(number),
                Reply::ControlNumber(next) => number = next,
                _ => return Err(untrusted("the reply does not match the request")),
            }
        }
        Err(Error::Unavailable(format!("other commands keep changing scan {id}; try again")))
    }

    /// Returns a login link to the web page of the first coordinator that serves one.
    pub async fn web_login(&mut self) -> Result<Option<String>, Error> {
        for coordinator in 0..self.charter.coordinators.len() {
            (self.link, self.preferred) = (None, coordinator);
            if let Some(link) = ask!(self, Request::WebLogin, WebLogin) {
                return Ok(Some(link));
            }
        }
        Ok(None)
    }

    /// Polls a scan until it ends, and passes each status or error to `on_status`.
    ///
    /// # Errors
    ///
    /// Fails on any error except [`Error::Unavailable`], which is retried without a time limit.
    pub async fn wait(
        &mut self,
        id: &ScanId,
        mut on_status: impl FnMut(Result<&ScanStatus, &Error>),
    ) -> Result<ScanStatus, Error> {
        let began = tokio::time::Instant::now();
        loop {
            // Polling adds about a hundredth to the wait.
            let pause = (began.elapsed() / 100).clamp(MIN_POLL_PAUSE, MAX_POLL_PAUSE);
            let status = self.progress(id).await;
            on_status(status.as_ref());
            match status {
                Ok(status) if status.state.has_ended() => return Ok(status),
                Ok(_) | Err(Error::Unavailable(_)) => tokio::time::sleep(pause).await,
                Err(error) => return Err(error),
            }
        }
    }

    async fn progress(&mut self, id: &ScanId) -> Result<ScanStatus, Error> {
        Ok(*ask!(self, Request::Progress(id.clone()), Status))
    }

    fn sign<T: Signable>(&self, request: T) -> Signed<T> {
        match self.request_lifetime.and_then(|lifetime| SystemTime::now().checked_add(lifetime)) {
            Some(deadline) => Signed::expiring(request, &self.identity, deadline),
            None => Signed::new(request, &self.identity),
        }
    }

    async fn ask_for_done(&mut self, request: Request) -> Result<(), Error> {
        match self.ask(request).await? {
            Reply::Done => Ok(()),
            _ => Err(Error::Untrusted("the reply does not match the request".into())),
        }
    }
}
