//! Verifies and keeps the freezes, scans and plans that a coordinator sends ahead of its jobs.
//!
//! Many jobs have the same context, so the coordinator sends it once and the jobs name it by id.
//! The gateway checks the signatures and the charter's rules when the context arrives. A job can
//! only obtain the `Verified` types of this module, and so never sees an unchecked record.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use cofit_core::{Digest, SiteSet};
use cofit_protocol::site::{ContextId, JobContext};
use cofit_protocol::{
    Admitted, Certified, Deadline, Freeze, Plan, ScanRequest, Signable, Signed, Verdict,
};
use cofit_transport::{Reservation, Sender};

use super::GatewayState;
use super::audit::AuditedSender;
use super::decline::Rejection;
use super::models::ModelCache;
use super::worker_pool::SiteManifest;

/// The most contexts that one coordinator can make the gateway keep. A scan has a request and a plan, and
/// may have a freeze of its own. A job that names a further context fails.
const MAX_CONTEXTS: usize = 3 * cofit_protocol::room::MAX_DRIVEN_SCANS;

/// The job contexts of one link, each either verified or with the reason why it was rejected.
#[derive(Default)]
pub(super) struct ContextCache {
    by_id: BTreeMap<ContextId, Result<VerifiedContext, String>>,
    freezes: WeakCache<VerifiedFreeze>,
    plans: WeakCache<VerifiedPlan>,
}

/// The large records that a context or a job still holds, by digest. A record that is sent again is
/// shared instead of being kept twice.
struct WeakCache<T>(BTreeMap<Digest, Weak<T>>);

impl<T> Default for WeakCache<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> WeakCache<T> {
    /// Returns the live record with this digest, or else `record`. Fails if too many are alive.
    fn intern(&mut self, digest: Digest, record: T) -> Result<Arc<T>, String> {
        self.0.retain(|_, record| record.strong_count() > 0);
        if let Some(existing) = self.0.get(&digest).and_then(Weak::upgrade) {
            return Ok(existing);
        }
        if self.0.len() >= MAX_CONTEXTS {
            return Err("too many job contexts".into());
        }
        let record = Arc::new(record);
        self.0.insert(digest, Arc::downgrade(&record));
        Ok(record)
    }
}

#[derive(Clone)]
enum VerifiedContext {
    Freeze(Arc<VerifiedFreeze>),
    Scan(Arc<VerifiedScan>),
    Plan(Arc<VerifiedPlan>),
}

/// A freeze that every site has signed, and that matches the gateway's charter.
pub(super) struct VerifiedFreeze {
    digest: Digest,
    pub record: Freeze,
    /// The genotypes that its scans last read, without the variants that it sets aside here.
    pub genotypes: parking_lot::Mutex<Option<Arc<SiteManifest>>>,
    /// Counts the message and its unpacked form against the coordinator's memory budget.
    _reservation: [Reservation; 2],
}

/// A scan request that one of the charter's analysts has signed, with the freeze that it pins.
pub(super) struct VerifiedScan {
    /// A scan that has been admitted or planned goes on after this.
    pub deadline: Deadline,
    pub digest: Digest,
    pub request: ScanRequest,
    /// Says who asks for what, for the audit log.
    pub description: String,
    pub freeze: Arc<VerifiedFreeze>,
    /// The link to the coordinator that sent the request, against whose budget its jobs reserve
    /// memory.
    pub link: Sender,
    /// Counts the request and its description.
    _reservation: [Reservation; 2],
}

/// A signed plan that admits a scan on a site set, with the state that its batches share.
pub(super) struct VerifiedPlan {
    pub digest: Digest,
    pub scan: Arc<VerifiedScan>,
    pub sites: SiteSet,
    pub admitted: Admitted,
    /// Whether an earlier release made the plan, which then gives no more rows.
    pub is_from_earlier_release: bool,
    pub models: ModelCache,
    _reservation: Reservation,
}

impl VerifiedScan {
    /// Wraps the `request` of an earlier scan on the same freeze, whose plan the caller has verified.
    pub(super) fn for_earlier(&self, digest: Digest, request: ScanRequest) -> Self {
        Self {
            deadline: self.deadline,
            digest,
            request,
            description: String::new(),
            freeze: self.freeze.clone(),
            link: self.link.clone(),
            _reservation: [size_of::<Self>(), 0].map(|bytes| self.link.reserve(bytes)),
        }
    }
}

impl VerifiedPlan {
    /// Wraps a plan that this site's planning job has just computed. No other job can name it.
    pub(super) fn unsigned(scan: Arc<VerifiedScan>, sites: SiteSet, admitted: Admitted) -> Self {
        Self {
            digest: Digest::of("cofit unsigned plan", &(scan.digest, &sites, &admitted)),
            _reservation: scan.link.reserve(size_of::<Self>()),
            scan,
            sites,
            admitted,
            is_from_earlier_release: false,
            models: ModelCache::default(),
        }
    }
}

/// Checks that a request has not expired, or that this site saw it before it did.
pub(super) fn take_up(
    site: &GatewayState,
    request: Digest,
    deadline: Deadline,
) -> Result<(), Rejection> {
    // Either folder may be lost, so both have the note.
    let folders =
        [&site.settings.history_dir, &site.settings.state_dir].map(|d| d.join("requests"));
    let name = request.to_string();
    if !folders.iter().any(|folder| folder.join(&name).exists()) {
        deadline.check().or(Err(Rejection::Expired))?;
    }
    for folder in folders.iter().filter(|folder| !folder.join(&name).exists()) {
        // Losing the notes can only make the site decline the request once it has expired.
        cofit_core::private_folder::create_dir_all(folder)
            .and_then(|()| std::fs::write(folder.join(&name), []))
            .ok();
    }
    Ok(())
}

impl ContextCache {
    /// Verifies a context and stores it under `id`. If it is rejected, the reason is stored
    /// instead, and any job that names it fails with that reason.
    pub(super) fn verify_and_insert(
        &mut self,
        sender: &AuditedSender,
        id: ContextId,
        context: JobContext,
        reservation: Reservation,
    ) {
        if self.by_id.len() >= MAX_CONTEXTS {
            return tracing::warn!(
                "a coordinator has sent over {MAX_CONTEXTS} job contexts at once"
            );
        }
        let site = &sender.site;
        let verified = match context {
            JobContext::Freeze(freeze) => self.verify_freeze(sender, &freeze, reservation),
            JobContext::Scan { freeze, request } => {
                self.verify_scan(sender, freeze, *request, reservation).map(|scan| {
                    sender.audit_durably(&scan.description);
                    VerifiedContext::Scan(scan)
                })
            }
            JobContext::Plan { scan, plan } => self.verify_plan(site, scan, &plan, reservation),
        };
        self.by_id.insert(id, verified);
    }

    /// Drops a context. Jobs that are already running keep their own reference to it.
    pub(super) fn remove(&mut self, id: ContextId) {
        self.by_id.remove(&id);
    }

    /// Returns the scan with this id. Fails if the id is unknown, rejected or of another kind.
    pub(super) fn scan(&self, id: ContextId) -> Result<Arc<VerifiedScan>, String> {
        match self.get(id)? {
            VerifiedContext::Scan(scan) => Ok(scan),
            _ => Err("the job context is not a scan".into()),
        }
    }

    /// Returns the plan with this id. Fails if the id is unknown, rejected or of another kind.
    pub(super) fn plan(&self, id: ContextId) -> Result<Arc<VerifiedPlan>, String> {
        match self.get(id)? {
            VerifiedContext::Plan(plan) => Ok(plan),
            _ => Err("the job context is not a plan".into()),
        }
    }

    /// Returns whether the plan with this digest has lately been in use on this link.
    pub(super) fn has_plan(&self, digest: &Digest) -> bool {
        self.plans.0.contains_key(digest)
    }

    fn get(&self, id: ContextId) -> Result<VerifiedContext, String> {
        self.by_id.get(&id).ok_or("no job context has this id")?.clone()
    }

    /// Verifies a request against the charter, and the freeze with this id.
    pub(super) fn verify_scan(
        &self,
        sender: &AuditedSender,
        freeze: ContextId,
        signed: Signed<ScanRequest>,
        reservation: Reservation,
    ) -> Result<Arc<VerifiedScan>, String> {
        let charter = sender.site.charter();
        let analyst = signed.analyst(charter).map_err(|e| e.to_string())?;
        if signed.is_from_earlier_release() {
            return Err("the scan was submitted to an earlier release; submit it again".into());
        }
        charter.check_policy_is_chosen()?;
        let deadline = signed.deadline();
        // Each job that depends on the deadline checks it again, since the clock may be set meanwhile.
        take_up(&sender.site, signed.digest(), deadline).ok();
        let request = signed.body;
        let freeze = match self.get(freeze)? {
            VerifiedContext::Freeze(freeze) if freeze.digest == request.freeze => freeze,
            _ => return Err("the scan pins another freeze".into()),
        };
        charter.check_site_set(&request.sites)?;
        request.analysis.check_size()?;
        if !request.variants.is_within(freeze.record.eligibility.variants()) {
            return Err("the scan's variants are not in its freeze".into());
        }
        let kind = if request.dry_run {
            "dry run"
        } else if request.is_fit() {
            "fit"
        } else {
            "scan"
        };
        let ScanRequest { analysis, sites, .. } = &request;
        let description = format!("{kind} {} by {analyst} on {sites}: {analysis}", request.id());
        let (digest, link) = (request.digest(), sender.link.clone());
        let _reservation = [reservation, link.reserve(description.len())];
        Ok(Arc::new(VerifiedScan {
            deadline,
            description,
            digest,
            request,
            freeze,
            link,
            _reservation,
        }))
    }

    fn verify_plan(
        &mut self,
        site: &GatewayState,
        scan: ContextId,
        certified: &Certified<Plan>,
        reservation: Reservation,
    ) -> Result<VerifiedContext, String> {
        let scan = self.scan(scan)?;
        let plan = certified.verify(site.charter()).map_err(|e| e.to_string())?;
        match plan.verdict {
            Verdict::Admitted(admitted) if plan.scan == scan.digest && !scan.request.dry_run => {
                let digest = certified.digest();
                let verified = VerifiedPlan {
                    digest,
                    scan,
                    sites: plan.sites,
                    admitted: *admitted,
                    is_from_earlier_release: certified.is_from_earlier_release(),
                    models: ModelCache::default(),
                    _reservation: reservation,
                };
                self.plans.intern(digest, verified).map(VerifiedContext::Plan)
            }
            _ => Err("the plan does not admit this scan".into()),
        }
    }

    fn verify_freeze(
        &mut self,
        sender: &AuditedSender,
        certified: &Certified<Freeze>,
        reservation: Reservation,
    ) -> Result<VerifiedContext, String> {
        let site = &sender.site;
        let record = certified.verify(site.charter()).map_err(|e| e.to_string())?;
        site.charter().check_freeze(&record)?;
        let digest = certified.digest();
        let census = sender.link.reserve(record.eligibility.unpacked_bytes());
        self.freezes
            .intern(
                digest,
                VerifiedFreeze {
                    digest,
                    record,
                    genotypes: Default::default(),
                    _reservation: [reservation, census],
                },
            )
            .map(VerifiedContext::Freeze)
    }
}
