use std::collections::VecDeque;
use std::sync::Arc;

use cofit_core::Digest;
use cofit_ledger::LedgerError;
use cofit_protocol::site::JobContext;
use cofit_protocol::{Certified, Freeze, VerificationError, keys};
use tokio::sync::Mutex;

use crate::Coordinator;
use crate::sites::SharedJobContext;

/// The newest freeze, and the one before while its last scans finish.
const KEPT: usize = 2;

/// Freezes are megabytes, so all scans share one copy, and each site is sent it once.
#[derive(Default)]
pub struct FreezeCache(Mutex<VecDeque<Arc<CachedFreeze>>>);

pub struct CachedFreeze {
    digest: Digest,
    pub record: Freeze,
    pub brief: Arc<SharedJobContext>,
}

impl FreezeCache {
    pub async fn get(
        &self,
        coordinator: &Coordinator,
        digest: Digest,
    ) -> Result<Result<Arc<CachedFreeze>, VerificationError>, LedgerError> {
        let mut kept = self.0.lock().await;
        if let Some(known) = kept.iter().find(|known| known.digest == digest) {
            return Ok(Ok(known.clone()));
        }
        let bytes = coordinator.document(&keys::freeze(&digest)).await?;
        Ok(Certified::<Freeze>::from_bytes(&bytes).and_then(|certified| {
            let record = certified.verify(&coordinator.charter)?;
            let brief = SharedJobContext::new(
                &coordinator.switchboard,
                JobContext::Freeze(certified),
                None,
            );
            kept.push_front(Arc::new(CachedFreeze { digest, record, brief }));
            kept.truncate(KEPT);
            Ok(kept[0].clone())
        }))
    }
}

impl Coordinator {
    /// A document that an event has vouched for. Only a lagging database member can lack it.
    pub(crate) async fn document(&self, key: &str) -> Result<Vec<u8>, LedgerError> {
        let document = self.book.ledger.document(key).await?;
        document.ok_or_else(|| LedgerError::Unavailable(format!("it has no document {key}")))
    }
}
