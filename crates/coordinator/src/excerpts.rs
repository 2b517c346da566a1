//! Serves a few variants of a freeze, so that a look-up need not download the whole list. It
//! also checks the list of each new freeze.

use std::sync::Arc;

use cofit_core::Digest;
use cofit_genotypes::{ExcerptSource, OfferedExcerpt, VariantList, VariantQuery};
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::analyst::RequestError;
use cofit_protocol::{Certified, Freeze, FreezeRequest, keys};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::Mutex;

use crate::Coordinator;
use crate::api::{rejected, request_error};

/// A compressed list of this size, about 20 million variants, is loaded whatever the settings.
const MIN_LIST_LIMIT_BYTES: usize = 128 << 20;

/// The most parts of one list. The command line's parts of 16 MiB reach a reader's limit with 128.
const MAX_LIST_PARTS: usize = 128;

/// About how much more memory a list takes while it is parsed than when it is compressed. It was
/// chosen, from the size of a parsed list of 9 million variants.
const LIST_EXPANSION: usize = 16;

/// A shorter list loads in a fraction of a second.
const MIN_PRELOADED_VARIANTS: u32 = 500_000;

/// The list that was last asked for or checked, with the digest of its freeze once that is known. One of
/// 9 million variants takes about 300 MB, so no more are kept.
#[derive(Default)]
pub(crate) struct ExcerptCache(Mutex<Option<(Option<Digest>, Arc<ExcerptSource>)>>);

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

    /// Rejects a freeze unless its parts are in the ledger, and make up the list that it describes.
    /// No scan on any other freeze could be exported. One list is checked at a time.
    ///
    /// It returns the entry that spares every coordinator the hashing of a long list.
    pub(crate) async fn check_list(
        &self,
        coordinator: &Coordinator,
        request: &FreezeRequest,
    ) -> Result<Option<Entry>, RequestError> {
        let mut cached = self.0.lock().await;
        let bytes = list_bytes(coordinator, &request.parts).await;
        let bytes = bytes.map_err(request_error)?.ok_or_else(|| {
            rejected(
                "the variant list is too large for the memory that the coordinator allows one \
                 analyst; ask its operator to raise `peer_memory_mb`",
            )
        })?;
        let is_described = |source: &ExcerptSource| {
            (source.list().digest(), source.identities()) == (request.list, request.identities)
                && source.list().layout() == request.layout
        };
        let check =
            || VariantList::from_bytes(&bytes).ok().map(ExcerptSource::new).filter(is_described);
        let source = block_in_place(check).ok_or_else(|| {
            rejected(
                "the freeze's parts are not the variant list that it describes; run `cofit freeze`",
            )
        })?;
        if source.list().len() < MIN_PRELOADED_VARIANTS {
            return Ok(None);
        }
        let (key, body) = (keys::list_hashes(&request.list), source.block_hashes());
        *cached = Some((None, Arc::new(source)));
        Ok(Some(Entry::Document { key, body }))
    }

    /// Returns a freeze's whole list, or `None` if it is too large or unreadable.
    pub(crate) async fn source(
        &self,
        coordinator: &Coordinator,
        freeze: Digest,
    ) -> Result<Option<Arc<ExcerptSource>>, LedgerError> {
        let mut cached = self.0.lock().await;
        if cached.as_ref().is_none_or(|(known, _)| *known != Some(freeze)) {
            let last = cached.take().map(|(_, source)| source);
            *cached = load(coordinator, freeze, last).await?.map(|source| (Some(freeze), source));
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

/// Reads a freeze's list, unless it is the `last` one.
async fn load(
    coordinator: &Coordinator,
    freeze: Digest,
    last: Option<Arc<ExcerptSource>>,
) -> Result<Option<Arc<ExcerptSource>>, LedgerError> {
    let record = coordinator.view.document(&keys::freeze(&freeze)).await?;
    let outline = Certified::<Freeze>::from_bytes(&record)
        .and_then(|certified| certified.verify_outline(&coordinator.charter()));
    let Ok(outline) = outline else { return Ok(None) };
    if let Some(same) = last.filter(|it| it.list().digest() == outline.list) {
        return Ok(Some(same));
    }
    let bytes = list_bytes(coordinator, &outline.parts).await?;
    let hashes = coordinator.view.ledger.document(&keys::list_hashes(&outline.list)).await;
    let hashes = hashes.map_err(|error| coordinator.view.invalidate_if_corrupt(error))?;
    Ok(block_in_place(|| {
        let list =
            VariantList::from_bytes(&bytes?).ok().filter(|it| it.digest() == outline.list)?;
        Some(Arc::new(match hashes.zip(outline.identities) {
            Some((hashes, identities)) => {
                ExcerptSource::with_block_hashes(list, &hashes, identities)
            }
            None => ExcerptSource::new(list),
        }))
    }))
}

/// Joins the parts of a list, or returns `None` if it is too large for one peer's memory.
pub(crate) async fn list_bytes(
    coordinator: &Coordinator,
    parts: &[Digest],
) -> Result<Option<Vec<u8>>, LedgerError> {
    let limit_bytes =
        MIN_LIST_LIMIT_BYTES.max(coordinator.peer_memory.limit_bytes() / LIST_EXPANSION);
    if parts.len() > MAX_LIST_PARTS {
        return Ok(None);
    }
    let mut bytes = Vec::new();
    for part in parts {
        bytes.extend(coordinator.view.document(&keys::list_part(part)).await?);
        if bytes.len() > limit_bytes {
            return Ok(None);
        }
    }
    Ok(Some(bytes))
}

/// Runs `work` without holding up the runtime's other tasks. The simulation has only one thread.
pub(crate) fn block_in_place<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => tokio::task::block_in_place(work),
        _ => work(),
    }
}
