//! Connects to a coordinator, retries requests, and fails over to the other coordinators.

use std::fmt::Display;
use std::io::ErrorKind;
use std::time::Duration;

use cofit_masking::PublicKey;
use cofit_protocol::analyst::{Reply, Request, RequestError, Response, ScanState};
use cofit_protocol::{CharterChain, Coordinator};
use cofit_transport::{HandshakeError, KeyStanding, Link, ProxyError, UnexpectedKey, handshake};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use crate::{Analyst, CoordinatorApi, Error};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The delay before the next coordinator is tried in parallel, as in Happy Eyeballs (RFC 8305). A
/// paused coordinator accepts a connection and then never answers.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(300);
/// How long to wait for the answer to a small request before trying another coordinator. One that is
/// cut off from the ledger takes much longer to report that.
const SMALL_REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
const MAX_TIMEOUT_DOUBLINGS: u32 = 2;
/// How long to wait at an address that a coordinator has left, and where usually nothing answers.
const FORMER_ADDRESS_TIMEOUT: Duration = Duration::from_secs(2);

impl CoordinatorApi for Analyst {
    fn charter(&self) -> &CharterChain {
        &self.charter
    }

    fn accepts_doubted(&self, scan: &cofit_protocol::analyst::ScanStatus) -> bool {
        let named = cofit_protocol::ScanFilter::Meant(self.accepted_doubts.clone());
        named.matches(&scan.id, scan.name.as_deref(), scan.study.as_ref().map(|it| &*it.name))
    }

    async fn update_charter(&mut self) -> Result<(), Error> {
        let reply = match self.charter_reply.take() {
            Some(reply) => reply,
            None => self.ask(Request::Charter).await?,
        };
        let Reply::Charter(shown) = reply else {
            return Err(crate::untrusted("the reply does not match the request"));
        };
        self.follow(&shown);
        Ok(())
    }

    async fn ask(&mut self, request: Request) -> Result<Reply, Error> {
        match (self.ask_coordinators(&request).await?, request) {
            (Reply::Retired(notice), Request::Batches { scan, after, .. }) => {
                self.archived_batches(&scan, after, &notice).await
            }
            (reply, _) => Ok(reply),
        }
    }
}

impl Analyst {
    /// Sends a request until some coordinator answers it, or the time is up.
    pub(crate) async fn ask_coordinators(&mut self, request: &Request) -> Result<Reply, Error> {
        if let Some(index) = self.early_replies.iter().position(|it| it.0 == encode(request)) {
            return Ok(self.early_replies.remove(index).1);
        }
        let began = Instant::now();
        (self.failovers, self.is_in_doubt) = (0, false);
        loop {
            let before = self.failovers;
            let answer = self.ask_once(request).await;
            // However long one coordinator took to fail, the others are still asked.
            let has_untried = self.failovers > before && self.is_first_round();
            match answer {
                Err(Error::Unavailable(_))
                    if has_untried || began.elapsed() < self.retry_timeout =>
                {
                    sleep(RETRY_PAUSE).await
                }
                answer => return answer,
            }
        }
    }
}

fn encode(request: &Request) -> Vec<u8> {
    postcard::to_stdvec(request).expect("our own types serialise")
}

/// Returns whether a sound coordinator usually answers a request at once, and whether two may get it.
fn is_small(request: &Request) -> bool {
    match request {
        Request::Overview
        | Request::Status(_)
        | Request::Remembered(_)
        | Request::List(..)
        | Request::KnownScans(..)
        | Request::Snapshot(_)
        | Request::Submit(_)
        | Request::ControlNumber(_)
        | Request::ControlNumbers(_)
        | Request::ScanControl(_)
        | Request::WithKey(_)
        | Request::Study(..)
        | Request::Progress(_)
        | Request::StudyProgress(..)
        | Request::UsedKeys(_)
        | Request::Freezes
        | Request::Position
        | Request::LacksRows
        | Request::Charter
        | Request::WebLogin => true,
        Request::PutListPart(_)
        | Request::Freeze(..)
        | Request::Traits(_)
        | Request::Rebuild(_)
        | Request::Approve(..)
        | Request::ApproveScans(_)
        | Request::ControlScans(_)
        | Request::Confirm
        | Request::Archive(..)
        | Request::AcceptLoss(..)
        | Request::Batches { .. }
        | Request::Rows { .. }
        | Request::BatchesOfRows(_)
        | Request::Document(_)
        | Request::Variants(..) => false,
    }
}

/// Returns whether `reply` tells the analyst that a request, or a complete scan, is safe in the ledger.
fn confirms_entry(request: &Request, reply: &Reply) -> bool {
    match (request, reply) {
        // Too few sites may be left to publish an acceptance.
        (Request::AcceptLoss(..), _) => false,
        (_, Reply::WithKey(Some(_))) => true,
        (_, Reply::Status(scan)) => scan.state == ScanState::Complete,
        (_, Reply::List(scans, _)) => scans.iter().any(|scan| scan.state == ScanState::Complete),
        _ => request.has_effect(),
    }
}

impl Analyst {
    /// Takes in the editions of `shown` that the sites have endorsed.
    fn follow(&mut self, shown: &CharterChain) {
        let trusted = self.charter.following_sites(shown);
        if let Some(save) = self.save_charter.as_ref().filter(|_| trusted != *self.charter) {
            save(&trusted.merged_with(shown));
        }
        self.charter = trusted.into();
    }

    /// Asks for later editions at the coordinators' former addresses, in case a move was called off.
    /// Nothing else is asked there, since a machine that was left running has an old ledger.
    async fn ask_former_addresses(&mut self) {
        let charter = self.charter.clone();
        for coordinator in &charter.coordinators {
            let Some((address, _)) = charter.former_address(coordinator) else { continue };
            for key in charter.coordinator_keys(coordinator) {
                let asking = self.dialer.exchange(address, key, charter.root(), String::new());
                if let Ok(Ok(KeyStanding::Admitted(text))) =
                    timeout(FORMER_ADDRESS_TIMEOUT, asking).await
                    && let Ok(shown) = CharterChain::from_toml(&text)
                {
                    self.follow(&shown);
                }
            }
        }
    }

    /// Fetches in one round trip the replies to `requests` that are about to be made. Each must name
    /// something that never changes. If any fails, they are all made again in the usual way.
    pub(crate) async fn read_ahead(&mut self, requests: &[Request]) {
        if self.link.is_some() && self.is_position_checked {
            let replies = self.exchange_all(&Vec::from_iter(requests)).await.unwrap_or_default();
            self.early_replies = requests.iter().map(encode).zip(replies).collect();
        }
    }

    /// Returns whether some coordinator has yet to fail the present request.
    fn is_first_round(&self) -> bool {
        self.failovers < self.charter.coordinators.len()
    }

    /// Returns whether to leave a coordinator that is slow to answer `request` for another.
    ///
    /// Once all have been slow, the request may just be a long one, such as a list of very many
    /// scans. The client then waits for the coordinator's own time limit.
    fn may_fail_over(&self, request: &Request) -> bool {
        let is_never_long = matches!(
            request,
            Request::Overview | Request::Status(_) | Request::Progress(_) | Request::Remembered(_)
        );
        self.charter.coordinators.len() > 1
            && (is_never_long || (is_small(request) && self.is_first_round()))
    }

    /// Sends a request, after the kept ledger position if the link is new. The charter is asked for
    /// in the same round trip if the reply will need it.
    async fn ask_once(&mut self, request: &Request) -> Result<Reply, Error> {
        self.charter_reply = None;
        self.is_position_checked &= self.link.is_some();
        let checks_position = !self.is_position_checked && !matches!(request, Request::Charter);
        let mut checks = Vec::new();
        if checks_position {
            checks.extend(self.remembered_position().map(Request::Remembered));
            // A request that may take long is sent only to a coordinator that can read the ledger.
            // A loss is accepted while none can.
            let is_long = !is_small(request) && !matches!(request, Request::AcceptLoss(..));
            if is_long && self.may_fail_over(&Request::Freezes) {
                checks.push(Request::Freezes);
            }
        }
        let mut requests = Vec::from_iter(&checks);
        // Only a small read may leave before the checks have passed.
        if !requests.is_empty() && (request.has_effect() || !is_small(request)) {
            self.exchange_all(&std::mem::take(&mut requests)).await?;
            self.is_position_checked = true;
        }
        let needs_charter = matches!(request, Request::Overview | Request::Snapshot(_));
        requests.push(request);
        requests.extend(needs_charter.then_some(&Request::Charter));
        let mut replies = self.exchange_all(&requests).await?;
        self.is_position_checked |= checks_position;
        self.charter_reply = replies.pop_if(|_| needs_charter);
        let reply = replies.pop().expect("each request has a reply");
        if let Reply::Snapshot(snapshot) = &reply {
            self.remember_position(&snapshot.head);
        } else if self.position_file.is_some() && confirms_entry(request, &reply) {
            // Without its position, the request is not confirmed yet, and is sent again.
            self.is_in_doubt |= request.has_effect();
            match self.exchange_all(&[&Request::Position]).await?.pop() {
                Some(Reply::Position(position)) => self.remember_position(&position),
                _ => return Err(crate::untrusted("the reply does not match the request")),
            }
        }
        Ok(reply)
    }

    /// Sends the `requests` at once, and returns their replies. A coordinator serves them in order.
    async fn exchange_all(&mut self, requests: &[&Request]) -> Result<Vec<Reply>, Error> {
        // The link is put back only after the last reply, so that the reply to a cancelled request
        // is never read as the next one's.
        let mut link = match self.link.take() {
            Some(link) => link,
            None => self.connect().await?,
        };
        requests.iter().for_each(|request| link.sender.send(request));
        let mut replies = Vec::new();
        for request in requests {
            replies.push(self.receive(&mut link, request).await?);
        }
        self.link = Some(link);
        Ok(replies)
    }

    async fn receive(&mut self, link: &mut Link, request: &Request) -> Result<Reply, Error> {
        // If all coordinators are slow, as they are with slow disks at the sites, each gets longer in turn.
        let turns = self.slow_answers / self.charter.coordinators.len().max(1) as u32;
        let (limit, began) =
            (SMALL_REQUEST_TIMEOUT * (1 << turns.min(MAX_TIMEOUT_DOUBLINGS)), Instant::now());
        let answer = tokio::select! {
            biased;
            answer = link.receiver.recv::<Response>() => answer,
            () = sleep(limit), if self.may_fail_over(request) => {
                self.slow_answers += 1;
                Ok(Err(RequestError::Unavailable("a coordinator is slow to answer".into())))
            }
        };
        let reason = match answer {
            Ok(Ok(reply)) => {
                let is_check = matches!(request, Request::Remembered(_) | Request::Charter);
                if !is_check && began.elapsed() < SMALL_REQUEST_TIMEOUT {
                    self.slow_answers = 0;
                }
                return Ok(reply);
            }
            Ok(Err(RequestError::LedgerFault(reason))) if self.is_in_doubt => {
                let doubt = "an earlier try of this request may have reached the ledger";
                return Err(Error::InDoubt(format!("{doubt}, but now {reason}")));
            }
            Ok(Err(RequestError::Rejected(reason) | RequestError::LedgerFault(reason))) => {
                return Err(Error::Rejected(reason));
            }
            Ok(Err(RequestError::Unconfirmed(reason))) => return Err(Error::InDoubt(reason)),
            Ok(Err(RequestError::Unpublished(reason))) => {
                if let Some(report) = &mut self.report_unpublished {
                    report(&reason);
                }
                reason
            }
            Ok(Err(RequestError::Unavailable(reason))) => reason,
            Err(error) => error.to_string(),
        };
        self.is_in_doubt |= request.has_effect();
        self.preferred += 1;
        self.failovers += 1;
        Err(Error::Unavailable(reason))
    }

    async fn connect(&mut self) -> Result<Link, Error> {
        let (known, link) = (self.charter.clone(), self.connect_as_listed().await);
        if link.is_ok() || std::mem::replace(&mut self.has_asked_former_addresses, true) {
            return link;
        }
        self.ask_former_addresses().await;
        if self.charter.extends(&known) { self.connect_as_listed().await } else { link }
    }

    async fn connect_as_listed(&mut self) -> Result<Link, Error> {
        let (this, count) = (&*self, self.charter.coordinators.len());
        let attempt = |rank: usize| async move {
            let index = (this.preferred + rank) % count;
            sleep(CONNECTION_ATTEMPT_DELAY * rank as u32).await;
            Ok((index, this.dial(&this.charter.coordinators[index]).await?))
        };
        let mut attempts: FuturesUnordered<_> = (0..count).map(attempt).collect();
        let mut error = None;
        while let Some(attempt) = attempts.next().await {
            match attempt {
                Ok((index, link)) => {
                    drop(attempts);
                    self.preferred = index;
                    return Ok(link);
                }
                // The result is a rejection only if every coordinator rejects the client.
                Err(rejection @ Error::Rejected(_)) => error = error.or(Some(rejection)),
                Err(unavailable) => error = Some(unavailable),
            }
        }
        Err(error.expect("a charter has a coordinator"))
    }

    /// Connects to a coordinator whose key is newer than this client's charter. The link is used only
    /// if the coordinator shows an edition that lists the key, and that the sites have endorsed.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Unavailable`] if the coordinator could not be asked, so that the caller tries
    /// again and does not take it for an impostor.
    async fn dial_new_key(&self, address: &str, key: PublicKey) -> Result<Option<Link>, Error> {
        let unavailable = |error: &dyn Display| {
            Error::Unavailable(format!("{address} has a new key, and shows no charter: {error}"))
        };
        let mut link = match self.dialer.dial(address, key).await {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(None),
            link => link.map_err(|error| unavailable(&error))?,
        };
        match handshake(&mut link, Some(self.charter.root())).await {
            Err(HandshakeError::Version(_) | HandshakeError::Charter { .. }) => return Ok(None),
            greeted => greeted.map_err(|error| unavailable(&error))?,
        }
        link.sender.send(&Request::Charter);
        let reply = timeout(SMALL_REQUEST_TIMEOUT, link.receiver.recv::<Response>()).await;
        let reply = reply.map_err(|error| unavailable(&error))?;
        let trusted = match reply.map_err(|error| unavailable(&error))? {
            Ok(Reply::Charter(shown)) => self.charter.following_sites(&self.charter.screen(&shown)),
            Err(RequestError::Unavailable(reason)) => return Err(unavailable(&reason)),
            _ => return Ok(None),
        };
        Ok(matches!(trusted.user_of(&key), Some(("coordinator", _))).then_some(link))
    }

    async fn dial(&self, coordinator: &Coordinator) -> Result<Link, Error> {
        let Coordinator { name, address, .. } = coordinator;
        let describe = |error: &dyn std::error::Error| format!("{name} at {address}: {error}");
        let dialled =
            self.dialer.dial_any(address, &self.charter.coordinator_keys(coordinator)).await;
        if let Err(error) = &dialled
            && let Some(found) = UnexpectedKey::found_in(error)
            && let Some(link) = self.dial_new_key(address, found).await?
        {
            return Ok(link);
        }
        let key = self.identity.public();
        let file = self
            .key_file
            .as_ref()
            .map(|path| format!(" in {}", path.display()))
            .unwrap_or_default();
        let mut link = dialled.map_err(|error| match error.kind() {
            _ if ProxyError::of(&error).is_some_and(ProxyError::is_permanent) => {
                Error::Rejected(error.to_string())
            }
            _ if ProxyError::of(&error).is_some() => Error::Unavailable(error.to_string()),
            ErrorKind::PermissionDenied if self.charter.analyst_with_key(&key).is_none() => {
                Error::Rejected(format!(
                    "your key{file} ({key}) is no analyst's key in the charter; have it added with \
                     `cofit charter add` ({})",
                    describe(&error)
                ))
            }
            ErrorKind::PermissionDenied => Error::Rejected(describe(&error)),
            _ => Error::Unavailable(format!(
                "{}; is it running? If it has moved, get the newest charter",
                describe(&error)
            )),
        })?;
        handshake(&mut link, Some(self.charter.root())).await.map_err(|error| match error {
            HandshakeError::Version(_) | HandshakeError::Charter { .. } => {
                Error::Rejected(describe(&error))
            }
            _ => Error::Unavailable(describe(&error)),
        })?;
        Ok(link)
    }
}
