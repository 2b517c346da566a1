//! Caches verified freezes. A freeze takes megabytes, so its scans share one copy, and each site is
//! sent it once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use cofit_core::{Digest, SiteName, VariantIndex};
use cofit_ledger::LedgerError;
use cofit_protocol::analyst::FreezeSummary;
use cofit_protocol::site::JobContext;
use cofit_protocol::{Certified, CharterChain, Freeze, ScanRequest, VerificationError, keys};
use tokio::sync::Mutex;

use crate::ledger_view::LedgerView;
use crate::lock;
use crate::sites::{SharedJobContext, SiteConnections};

/// The cache has room for the newest freeze, and for the previous one while its last scans finish.
const MAX_CACHED_FREEZES: usize = 2;

/// Reads freezes from the ledger, and keeps the latest.
pub(crate) struct FreezeCache {
    view: Arc<LedgerView>,
    site_connections: Arc<SiteConnections>,
    /// The most recently loaded freezes, newest first.
    loaded: Mutex<VecDeque<Arc<CachedFreeze>>>,
    /// Where the autosomes lie in each freeze that has been asked about. Release 0.1.0 did not record that.
    autosomes: std::sync::Mutex<BTreeMap<Digest, Range<VariantIndex>>>,
}

/// A verified freeze, with the job context that carries it to the sites.
pub(crate) struct CachedFreeze {
    digest: Digest,
    certified: Certified<Freeze>,
    /// The edition against which [`Self::check`] last found the signatures valid.
    valid_under: std::sync::Mutex<Option<Digest>>,
    pub record: Freeze,
    pub context: Arc<SharedJobContext>,
}

impl FreezeCache {
    pub(crate) fn new(view: Arc<LedgerView>, site_connections: Arc<SiteConnections>) -> Self {
        Self { view, site_connections, loaded: Mutex::default(), autosomes: Default::default() }
    }

    /// Returns a freeze from the cache or the ledger. The outer error is the ledger's, and the
    /// inner one means that the freeze verifies under no edition of the charter. Whether scans can
    /// still run on it is for [`CachedFreeze::check`] to say.
    pub(crate) async fn get(
        &self,
        digest: Digest,
    ) -> Result<Result<Arc<CachedFreeze>, VerificationError>, LedgerError> {
        let mut cache = self.loaded.lock().await;
        if let Some(cached) = cache.iter().find(|cached| cached.digest == digest) {
            return Ok(Ok(cached.clone()));
        }
        let bytes = self.view.document(&keys::freeze(&digest)).await?;
        Ok(Certified::<Freeze>::from_bytes(&bytes).and_then(|certified| {
            let record = certified.verify_published(&self.view.charter())?;
            let context = SharedJobContext::new(
                &self.site_connections,
                JobContext::Freeze(certified.clone()),
                None,
            );
            cache.push_front(Arc::new(CachedFreeze {
                digest,
                certified,
                valid_under: Default::default(),
                record,
                context,
            }));
            cache.truncate(MAX_CACHED_FREEZES);
            Ok(cache[0].clone())
        }))
    }

    /// Returns whether a scan is known to cover every autosomal variant of its freeze. It evicts no freeze.
    pub(crate) async fn has_all_autosomes(&self, request: &ScanRequest) -> bool {
        let covers = |all: &Range<_>| !all.is_empty() && request.variants.covers(all);
        if let Some(known) = lock(&self.autosomes).get(&request.freeze) {
            return covers(known);
        }
        let Ok(bytes) = self.view.document(&keys::freeze(&request.freeze)).await else {
            return false;
        };
        let freeze = Certified::<Freeze>::from_bytes(&bytes)
            .and_then(|certified| certified.verify_published(&self.view.charter()));
        let all = freeze.map(|freeze| freeze.request.layout.autosomes).unwrap_or_default();
        covers(lock(&self.autosomes).entry(request.freeze).or_insert(all))
    }

    /// Returns the `newest` freeze, unless an amendment of the charter has made it unusable.
    pub(crate) async fn usable(
        &self,
        newest: Option<FreezeSummary>,
    ) -> Result<Option<FreezeSummary>, LedgerError> {
        let charter = self.view.charter();
        let Some(summary) = newest.filter(|_| charter.editions().len() > 1) else {
            return Ok(newest);
        };
        let freeze = self.get(summary.digest).await?;
        Ok(newest.filter(|_| freeze.is_ok_and(|freeze| freeze.check(&charter).is_ok())))
    }

    /// Returns whether the newest freeze pins other genotypes at `site` than an `earlier` one does.
    pub(crate) async fn has_frozen_anew(
        &self,
        site: &SiteName,
        earlier: &Freeze,
    ) -> Result<bool, LedgerError> {
        let Some(newest) = self.view.registry.borrow().freeze else { return Ok(false) };
        let pinned = |freeze: &Freeze| freeze.genotypes.get(freeze.sites.index_of(site)?).copied();
        let newest = self.get(newest.digest).await?.ok().and_then(|it| pinned(&it.record));
        Ok(newest.is_some() && newest != pinned(earlier))
    }
}

impl CachedFreeze {
    /// Checks that the sites can still run scans on this freeze, or says why they cannot.
    pub(crate) fn check(&self, charter: &CharterChain) -> Result<(), &'static str> {
        charter.check_freeze(&self.record)?;
        let mut valid_under = lock(&self.valid_under);
        if *valid_under != Some(charter.fingerprint()) && !self.certified.is_signed_under(charter) {
            return Err("a key that signed the freeze was revoked; run `cofit freeze`");
        }
        *valid_under = Some(charter.fingerprint());
        Ok(())
    }
}
