use std::io;
use std::path::PathBuf;

use cofit_protocol::site::LedgerPosition;
use cofit_protocol::{Charter, Signed};
use cofit_study::durable;
use tokio::sync::Mutex;

use crate::blocking::offload;

/// The newest ledger position that this site has been shown. A ledger that lacks it has gone back
/// in time, which the ledger alone could never tell.
pub struct Witness {
    path: PathBuf,
    newest: Mutex<Option<Signed<LedgerPosition>>>,
}

impl Witness {
    /// A missing or damaged file is an empty memory, and the site then says so.
    pub fn open(path: PathBuf, charter: &Charter) -> Self {
        let bytes = std::fs::read(&path).unwrap_or_default();
        let newest = postcard::from_bytes::<Signed<LedgerPosition>>(&bytes).ok();
        Self { path, newest: Mutex::new(newest.filter(|p| p.is_from_coordinator(charter))) }
    }

    pub async fn newest(&self) -> Option<Signed<LedgerPosition>> {
        self.newest.lock().await.clone()
    }

    pub async fn remember(&self, position: Signed<LedgerPosition>) -> io::Result<()> {
        let mut newest = self.newest.lock().await;
        if newest.as_ref().is_none_or(|old| old.body.sequence < position.body.sequence) {
            let bytes = postcard::to_stdvec(&position).expect("a position serialises");
            let path = self.path.clone();
            offload(move || durable::write(&path, &bytes)).await?;
            *newest = Some(position);
        }
        Ok(())
    }
}
