//! An analyst's client. It rides out restarts, and believes only what the sites have signed.

mod connection;
mod provenance;
mod reader;
mod results;

use std::sync::Arc;
use std::time::Duration;

use cofit_genotypes::VariantList;
use cofit_masking::Identity;
use cofit_protocol::analyst::{FreezeSummary, Overview, Reply, Request, ScanControl, ScanStatus};
use cofit_protocol::{
    Charter, FreezeRequest, ScanId, ScanRequest, Signed, VerificationError, keys,
};
use cofit_transport::{Dial, Link};

pub use reader::{
    CheckedBatch, CoordinatorApi, FrozenVariants, ScanReader, freeze, frozen, snapshot,
};

/// Well under a frame's limit, and a few seconds on a slow link.
const PIECE_BYTES: usize = 16 << 20;

pub struct Analyst {
    pub charter: Arc<Charter>,
    /// How long a request keeps trying while no coordinator can answer.
    pub retry_timeout: Duration,
    identity: Identity,
    dialer: Arc<dyn Dial>,
    link: Option<Link>,
    /// The coordinator to try first.
    preferred: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no coordinator could answer: {0}")]
    Unavailable(String),
    #[error("{0}")]
    Rejected(String),
    #[error("the consortium has no freeze yet; run `cofit freeze`")]
    NoFreeze,
    #[error("the coordinator's answer cannot be trusted: {0}")]
    Untrusted(String),
}

impl From<VerificationError> for Error {
    fn from(forgery: VerificationError) -> Self {
        Self::Untrusted(forgery.to_string())
    }
}

/// Asks, and takes the one kind of reply that answers the request.
macro_rules! ask {
    ($analyst:expr, $request:expr, $kind:ident) => {
        match $crate::CoordinatorApi::ask($analyst, $request).await? {
            cofit_protocol::analyst::Reply::$kind(reply) => reply,
            _ => return Err($crate::Error::Untrusted("it answers another question".into())),
        }
    };
}
use ask;

fn untrusted(what: impl ToString) -> Error {
    Error::Untrusted(what.to_string())
}

pub fn fresh_nonce() -> [u8; 16] {
    let mut nonce = [0; 16];
    getrandom::fill(&mut nonce).expect("the system has randomness");
    nonce
}

impl Analyst {
    pub fn new(charter: Arc<Charter>, identity: Identity, dialer: Arc<dyn Dial>) -> Self {
        Self {
            charter,
            identity,
            dialer,
            link: None,
            preferred: 0,
            retry_timeout: Duration::from_secs(60),
        }
    }

    pub async fn overview(&mut self) -> Result<Overview, Error> {
        Ok(ask!(self, Request::Overview, Overview))
    }

    pub async fn current_freeze(&mut self) -> Result<FreezeSummary, Error> {
        self.overview().await?.freeze.ok_or(Error::NoFreeze)
    }

    /// Has every site pin its genotypes against this list.
    pub async fn freeze(&mut self, list: &VariantList) -> Result<FreezeSummary, Error> {
        let mut pieces = Vec::new();
        for piece in list.to_bytes().chunks(PIECE_BYTES) {
            self.tell(Request::PutListPart(piece.to_vec().into())).await?;
            pieces.push(keys::list_part_digest(piece));
        }
        let request = FreezeRequest { nonce: fresh_nonce(), list: list.digest(), pieces };
        self.tell(Request::Freeze(Signed::new(request, &self.identity))).await?;
        self.current_freeze().await
    }

    /// Returns once the scan is durable.
    pub async fn submit(&mut self, request: ScanRequest) -> Result<ScanId, Error> {
        let id = request.id();
        self.tell(Request::Submit(Box::new(Signed::new(request, &self.identity)))).await?;
        Ok(id)
    }

    pub async fn status(&mut self, id: &ScanId) -> Result<ScanStatus, Error> {
        Ok(*ask!(self, Request::Status(id.clone()), Status))
    }

    pub async fn list(&mut self) -> Result<Vec<ScanStatus>, Error> {
        Ok(ask!(self, Request::List, List))
    }

    pub async fn control(&mut self, id: &ScanId, control: ScanControl) -> Result<(), Error> {
        self.tell(Request::ScanControl(id.clone(), control)).await
    }

    /// A link to the web page of the first coordinator that serves one.
    pub async fn web_login(&mut self) -> Result<Option<String>, Error> {
        for coordinator in 0..self.charter.coordinators.len() {
            (self.link, self.preferred) = (None, coordinator);
            if let Some(link) = ask!(self, Request::WebLogin, WebLogin) {
                return Ok(Some(link));
            }
        }
        Ok(None)
    }

    /// Waits for a scan to end, for as long as that takes, and tells `follow` how it goes.
    pub async fn wait(
        &mut self,
        id: &ScanId,
        mut follow: impl FnMut(Result<&ScanStatus, &Error>),
    ) -> Result<ScanStatus, Error> {
        let mut pause = Duration::from_millis(20);
        loop {
            let status = self.status(id).await;
            follow(status.as_ref());
            match status {
                Ok(status) if status.state.has_ended() => return Ok(status),
                Ok(_) | Err(Error::Unavailable(_)) => tokio::time::sleep(pause).await,
                Err(error) => return Err(error),
            }
            pause = (pause + Duration::from_millis(10)).min(Duration::from_millis(250));
        }
    }

    async fn tell(&mut self, request: Request) -> Result<(), Error> {
        match self.ask(request).await? {
            Reply::Done => Ok(()),
            _ => Err(Error::Untrusted("it answers another question".into())),
        }
    }
}
