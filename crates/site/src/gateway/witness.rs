use std::io;
use std::path::PathBuf;

use cofit_core::{LedgerPosition, durable};
use cofit_protocol::site::WitnessState;
use cofit_protocol::{Charter, Signed};
use tokio::sync::Mutex;

use crate::blocking::offload;

/// The newest ledger position that this site has been shown. A ledger that lacks it has gone back
/// in time, which the ledger alone could never tell.
pub struct Witness {
    path: PathBuf,
    memory: Mutex<WitnessState>,
}

impl Witness {
    /// A missing or damaged file is an empty memory, and the site then says so.
    pub fn open(path: PathBuf, charter: &Charter) -> Self {
        let bytes = std::fs::read(&path).unwrap_or_default();
        let position = postcard::from_bytes::<Signed<LedgerPosition>>(&bytes).ok();
        let position = position.filter(|position| position.is_from_coordinator(charter));
        Self { path, memory: Mutex::new(WitnessState { position, has_caught_up: false }) }
    }

    pub async fn memory(&self) -> WitnessState {
        self.memory.lock().await.clone()
    }

    pub async fn remember(&self, position: Signed<LedgerPosition>) -> io::Result<()> {
        let mut memory = self.memory.lock().await;
        if memory.position.as_ref().is_none_or(|old| old.body.sequence < position.body.sequence) {
            let bytes = postcard::to_stdvec(&position).expect("a position serialises");
            let path = self.path.clone();
            offload(move || durable::write(&path, &bytes)).await?;
            memory.position = Some(position);
        }
        memory.has_caught_up = true;
        Ok(())
    }
}
