//! Serves a few variants of a freeze, so that a look-up need not download the whole list.

use std::sync::Arc;

use cofit_core::Digest;
use cofit_genotypes::{ExcerptSource, OfferedExcerpt, VariantList, VariantQuery};
use cofit_ledger::LedgerError;
use cofit_protocol::{Certified, Freeze, keys};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::Mutex;

use crate::Coordinator;

/// A larger compressed list is not loaded. It would have over 20 million variants.
const MAX_LIST_BYTES: usize = 128 << 20;

/// A shorter list loads in a fraction of a second.
const MIN_PRELOADED_VARIANTS: u32 = 500_000;

/// The list that was last asked for, with its freeze's digest. One of 9 million variants takes
/// about 300 MB, so no more are kept.
#[derive(Default)]
pub(crate) struct ExcerptCache(Mutex<Option<(Digest, Arc<ExcerptSource>)>>);

impl ExcerptCache {
    /// Answers `query`. It returns `None` if the query is too large or the freeze is unreadable, and
    /// the analyst then fetches the whole list, and so learns what is wrong with it.
    pub(crate) async fn answer(
        &self,
        coordinator: &Coordinator,
        freeze: Digest,
        query: &VariantQuery,
    ) -> Result<Option<OfferedExcerpt>, LedgerError> {
        let source = self.source(coordinator, freeze).await?;
        Ok(source.and_then(|source| block_in_place(|| source.answer(query))))
    }

    async fn source(
        &self,
        coordinator: &Coordinator,
        freeze: Digest,
    ) -> Result<Option<Arc<ExcerptSource>>, LedgerError> {
        let mut cached = self.0.lock().await;
        cached.take_if(|(other, _)| *other != freeze);
        if cached.is_none() {
            *cached = load(coordinator, freeze).await?.map(|source| (freeze, Arc::new(source)));
        }
        Ok(cached.as_ref().map(|(_, source)| source.clone()))
    }
}

/// Loads each new freeze's list if it is long, so that the first look-up does not wait for that.
pub(crate) async fn preload(coordinator: Arc<Coordinator>) {
    let (mut registry, mut last) = (coordinator.view.registry.subscribe(), None);
    loop {
        let newest = registry.borrow_and_update().freeze;
        if let Some(freeze) = newest.filter(|freeze| freeze.variants >= MIN_PRELOADED_VARIANTS)
            && last.replace(freeze.digest) != Some(freeze.digest)
        {
            // After a failure, the first look-up tries again.
            coordinator.excerpts.source(&coordinator, freeze.digest).await.ok();
        }
        if registry.changed().await.is_err() {
            return;
        }
    }
}

async fn load(
    coordinator: &Coordinator,
    freeze: Digest,
) -> Result<Option<ExcerptSource>, LedgerError> {
    let record = coordinator.document(&keys::freeze(&freeze)).await?;
    let outline = Certified::<Freeze>::from_bytes(&record)
        .and_then(|certified| certified.verify_outline(&coordinator.charter()));
    let Ok(outline) = outline else { return Ok(None) };
    let mut bytes = Vec::new();
    for part in &outline.parts {
        bytes.extend(coordinator.document(&keys::list_part(part)).await?);
        if bytes.len() > MAX_LIST_BYTES {
            return Ok(None);
        }
    }
    Ok(block_in_place(|| VariantList::from_bytes(&bytes).ok().map(ExcerptSource::new)))
}

/// Runs `work` without holding up the runtime's other tasks. The simulation has only one thread.
fn block_in_place<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => tokio::task::block_in_place(work),
        _ => work(),
    }
}
