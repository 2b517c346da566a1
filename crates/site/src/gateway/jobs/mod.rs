//! The three jobs. Every site runs the same code over its own data, and signs the same record.

mod admission;
mod batch;
mod conditioning;
mod freeze;
mod gaps;
mod plan;

use std::fmt;
use std::sync::Arc;

use cofit_core::{Digest, SecureSum, SiteSet, VariantIndex};
use cofit_disclosure::GenotypeFingerprint;
use cofit_protocol::site::{Job, Reply, record_sender};
use cofit_protocol::{FreezeRequest, Plan, Record, Signable, Signed};
use cofit_regression::IterationBudget;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Site;
use super::context_cache::{Briefs, KnownFreeze, KnownPlan, KnownScan};
use super::rounds::LinkedSum;
use crate::blocking::heavy;
use crate::gateway::worker_pool::Catalog;

/// A job, with the briefs that it names looked up.
pub enum Assignment {
    Freeze(Box<Signed<FreezeRequest>>),
    Plan(Arc<KnownScan>),
    Batch(Arc<KnownPlan>, Vec<VariantIndex>, IterationBudget),
}

/// Why this site will not finish a job. The text leaves the site.
#[derive(Clone)]
pub struct Stop(String);

impl<T: Into<String>> From<T> for Stop {
    fn from(reason: T) -> Self {
        Self(reason.into())
    }
}

impl Assignment {
    pub fn new(briefs: &Briefs, job: Job) -> Result<Self, String> {
        Ok(match job {
            Job::Freeze(request) => Self::Freeze(request),
            Job::Plan { scan } => Self::Plan(briefs.scan(scan)?),
            Job::Batch { plan, variants, budget: patience } => {
                Self::Batch(briefs.plan(plan)?, variants, patience)
            }
        })
    }

    /// Goes into every header, so masks cancel only among sites that were told the same job.
    pub fn subject(&self) -> Digest {
        match self {
            Self::Freeze(request) => request.body.digest(),
            Self::Plan(scan) => scan.digest,
            Self::Batch(plan, variants, patience) => {
                Digest::of("cofit batch job", &(plan.digest, variants, patience))
            }
        }
    }

    pub async fn carry_out(self, sites: SiteSet, mut sum: LinkedSum) {
        let site = sum.outlet.site.clone();
        match self {
            Self::Freeze(request) => {
                let link = sum.outlet.sender.clone();
                let record = heavy(freeze::take(&site, *request, sites, &link, &mut sum)).await;
                finish(&sum, record);
            }
            Self::Plan(scan) => {
                let record = heavy(plan::make(&site, &scan, sites, &mut sum)).await;
                if let Ok(Plan { verdict, .. }) = &record {
                    sum.outlet.note(&format!("verdict on {}: {verdict}", scan.request.id()));
                }
                finish(&sum, record);
            }
            Self::Batch(plan, variants, patience) => {
                let record = batch::fit(&site, &plan, &variants, patience, sites, &mut sum).await;
                finish(&sum, record);
            }
        }
    }
}

impl fmt::Display for Assignment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Freeze(_) => write!(f, "a freeze"),
            Self::Plan(scan) => write!(f, "the admission and null fit of scan {:.12}", scan.digest),
            Self::Batch(plan, variants, _) => {
                let (count, first) = (variants.len(), variants.first().unwrap_or(&0));
                write!(f, "{count} variants of scan {:.12}, from number {first}", plan.scan.digest)
            }
        }
    }
}

fn finish<R: Record>(sum: &LinkedSum, record: Result<R, Stop>) {
    let reply = match record {
        Ok(record) => {
            let bytes = postcard::to_stdvec(&record).expect("our own records serialise");
            let signature = sum.outlet.site.identity().sign(&Digest::of_bytes(R::DOMAIN, &bytes));
            let is_scribe = sum.site_index == record_sender(sum.ticket, sum.site_count);
            Reply::Finished { signature, record: is_scribe.then(|| bytes.into()) }
        }
        Err(Stop(reason)) => {
            tracing::warn!("staying out: {reason}");
            Reply::Declined(reason)
        }
    };
    sum.outlet.reply(sum.ticket, reply);
}

/// Keyed, so that nobody can test a guess at the site's genotypes against it.
fn seal(site: &Site, catalog: &Catalog) -> GenotypeFingerprint {
    let keyed = |domain, bytes: &[u8]| site.identity().keyed_digest(domain, bytes);
    GenotypeFingerprint {
        key: keyed("cofit seal", &[]),
        store: keyed("cofit genotypes", &catalog.digest.0),
    }
}

/// The site's genotypes, if they are still those of the freeze.
async fn frozen_genotypes(site: &Site, freeze: &KnownFreeze) -> Result<Arc<Catalog>, Stop> {
    let catalog = site.crew.catalog().await;
    let pinned = freeze
        .record
        .sites
        .index_of(&site.name)
        .and_then(|site_index| freeze.record.genotypes.get(site_index));
    if pinned != Some(&seal(site, &catalog)) {
        return Err("its genotypes or its key are no longer those of the freeze; \
                    put them back, or run `cofit freeze` and submit the scan again"
            .into());
    }
    Ok(catalog)
}

/// Every site's statement, of a type of fixed size, in site order. One that cannot be read is the default.
async fn gather<T: Serialize + DeserializeOwned + Default + Copy>(
    mine: T,
    sum: &mut impl SecureSum,
) -> Vec<T> {
    let all = sum.all_gather(postcard::to_stdvec(&mine).expect("our own types serialise")).await;
    all.iter().map(|bytes| postcard::from_bytes(bytes).unwrap_or_default()).collect()
}
