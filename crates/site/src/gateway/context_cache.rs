//! Freezes, scans and plans that a coordinator has shown, each checked before any job uses it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use cofit_core::{Digest, SiteSet};
use cofit_disclosure::Watch;
use cofit_protocol::site::{ContextId, JobContext};
use cofit_protocol::{Admitted, Certified, Freeze, Plan, ScanRequest, Signable, Signed, Verdict};
use cofit_transport::{Reservation, Sender};
use tokio::sync::OnceCell;

use super::Site;
use super::audit::Outlet;
use super::models::Models;

const MAX_BRIEFS: usize = 256;

#[derive(Default)]
pub struct Briefs {
    by_ticket: BTreeMap<ContextId, Result<Known, String>>,
    freezes: Alive<KnownFreeze>,
    plans: Alive<KnownPlan>,
}

/// Large records that a brief or a job still holds. Showing one again does not copy it.
struct Alive<T>(BTreeMap<Digest, Weak<T>>);

impl<T> Default for Alive<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Alive<T> {
    fn share(&mut self, digest: Digest, record: T) -> Result<Arc<T>, String> {
        self.0.retain(|_, record| record.strong_count() > 0);
        if let Some(alive) = self.0.get(&digest).and_then(Weak::upgrade) {
            return Ok(alive);
        }
        if self.0.len() >= MAX_BRIEFS {
            return Err("too many briefs".into());
        }
        let record = Arc::new(record);
        self.0.insert(digest, Arc::downgrade(&record));
        Ok(record)
    }
}

#[derive(Clone)]
enum Known {
    Freeze(Arc<KnownFreeze>),
    Scan(Arc<KnownScan>),
    Plan(Arc<KnownPlan>),
}

pub struct KnownFreeze {
    digest: Digest,
    pub record: Freeze,
    _held: [Reservation; 2],
}

pub struct KnownScan {
    pub digest: Digest,
    pub request: ScanRequest,
    pub freeze: Arc<KnownFreeze>,
    /// Of the coordinator that showed it, against which its jobs' memory counts.
    pub link: Sender,
    _held: Reservation,
}

pub struct KnownPlan {
    pub digest: Digest,
    pub scan: Arc<KnownScan>,
    pub sites: SiteSet,
    pub admitted: Admitted,
    pub models: Models,
    /// For variants with many missing calls: over everybody, and over the males alone.
    pub watches: [OnceCell<Watch>; 2],
    /// Withdrawn people who are known to be outside this plan.
    pub cleared: Mutex<BTreeSet<String>>,
    _held: Reservation,
}

impl Briefs {
    /// A brief that fails its checks is remembered as such, and its jobs are told why.
    pub fn learn(
        &mut self,
        outlet: &Outlet,
        ticket: ContextId,
        brief: JobContext,
        held: Reservation,
    ) {
        if self.by_ticket.len() >= MAX_BRIEFS {
            return;
        }
        let site = &outlet.site;
        let known = match brief {
            JobContext::Freeze(freeze) => self.check_freeze(outlet, &freeze, held),
            JobContext::Scan { freeze, request } => self.check_scan(outlet, freeze, *request, held),
            JobContext::Plan { scan, plan } => self.check_plan(site, scan, &plan, held),
        };
        self.by_ticket.insert(ticket, known);
    }

    pub fn forget(&mut self, ticket: ContextId) {
        self.by_ticket.remove(&ticket);
    }

    pub fn scan(&self, ticket: ContextId) -> Result<Arc<KnownScan>, String> {
        match self.get(ticket)? {
            Known::Scan(scan) => Ok(scan),
            _ => Err("a brief is not the scan that was expected".into()),
        }
    }

    pub fn plan(&self, ticket: ContextId) -> Result<Arc<KnownPlan>, String> {
        match self.get(ticket)? {
            Known::Plan(plan) => Ok(plan),
            _ => Err("a brief is not the plan that was expected".into()),
        }
    }

    fn get(&self, ticket: ContextId) -> Result<Known, String> {
        self.by_ticket.get(&ticket).ok_or("no such brief")?.clone()
    }

    fn check_scan(
        &self,
        outlet: &Outlet,
        freeze: ContextId,
        signed: Signed<ScanRequest>,
        held: Reservation,
    ) -> Result<Known, String> {
        let charter = outlet.site.charter();
        let analyst = signed.analyst(charter).map_err(|e| e.to_string())?;
        let request = signed.body;
        let freeze = match self.get(freeze)? {
            Known::Freeze(freeze) if freeze.digest == request.freeze => freeze,
            _ => return Err("the scan pins another freeze".into()),
        };
        charter.check_site_set(&request.sites)?;
        request.analysis.check_size()?;
        if !request.variants.is_within(freeze.record.census.variants()) {
            return Err("the scan's variants are not in its freeze".into());
        }
        let kind = if request.dry_run { "dry run" } else { "scan" };
        let ScanRequest { analysis, sites, .. } = &request;
        outlet
            .note_durably(&format!("{kind} {} by {analyst} on {sites}: {analysis}", request.id()));
        let (digest, link) = (request.digest(), outlet.sender.clone());
        Ok(Known::Scan(Arc::new(KnownScan { digest, request, freeze, link, _held: held })))
    }

    fn check_plan(
        &mut self,
        site: &Site,
        scan: ContextId,
        certified: &Certified<Plan>,
        held: Reservation,
    ) -> Result<Known, String> {
        let scan = self.scan(scan)?;
        let plan = certified.verify(site.charter()).map_err(|e| e.to_string())?;
        match plan.verdict {
            Verdict::Admitted(admitted) if plan.scan == scan.digest && !scan.request.dry_run => {
                let digest = certified.digest();
                let known = KnownPlan {
                    digest,
                    scan,
                    sites: plan.sites,
                    admitted: *admitted,
                    models: Models::default(),
                    watches: Default::default(),
                    cleared: Mutex::default(),
                    _held: held,
                };
                self.plans.share(digest, known).map(Known::Plan)
            }
            _ => Err("the plan does not admit this scan".into()),
        }
    }

    fn check_freeze(
        &mut self,
        outlet: &Outlet,
        certified: &Certified<Freeze>,
        held: Reservation,
    ) -> Result<Known, String> {
        let site = &outlet.site;
        let record = certified.verify(site.charter()).map_err(|e| e.to_string())?;
        if record.terms != site.charter().terms() || record.sites != site.charter().site_set() {
            return Err(
                "the charter's groups or rules changed since the freeze; run `cofit freeze`".into(),
            );
        }
        if record.model.as_deref() != site.charter().model() {
            return Err(
                "the charter's panel model changed since the freeze; run `cofit freeze`".into()
            );
        }
        let digest = certified.digest();
        let census = outlet.sender.reserve(record.census.unpacked_bytes());
        self.freezes
            .share(digest, KnownFreeze { digest, record, _held: [held, census] })
            .map(Known::Freeze)
    }
}
