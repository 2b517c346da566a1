//! The planning job, which fits the null model of an admitted scan on one site set.
//!
//! It has three steps. [`inputs`] checks that every site's data are fit to use, [`null_fit`] fits the null
//! models, and [`record`] makes the record that the sites sign.
//!
//! It is the first job to reveal exact totals of the scan's columns, so under a policy with checks
//! it runs only on columns that every site has signed into the history.

mod conditioning;
mod data_version;
mod inputs;
mod null_fit;
mod record;
mod score_variants;
mod source_offsets;

use cofit_core::defence::Defence;
use cofit_core::{Columns, Digest, SecureSum, SiteSet};
use cofit_disclosure::checks::ColumnSource;
use cofit_protocol::history::{CheckedScan, Decision, HistoryUpdate, Ruling};
use cofit_protocol::{Certified, InputPin, OffsetSource, Plan, Verdict};

use self::null_fit::NullOutcome;
pub(super) use self::null_fit::fit_segments;
pub(super) use self::record::columns_digest;
pub(in crate::gateway) use self::score_variants::CountCache;
use super::columns::SiteData;
use super::earlier_plans::{EarlierPlans, INPUTS_CHANGED, input_pin};
use super::recipe::{self, ColumnPermission, Rejection};
use super::site_job::{SiteJob, has_columns_from};
use super::{DeclineReason, GatewayState, VerifiedScan, frozen_genotypes};
use crate::blocking::block_in_place_future;
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::failed_read::watch_reads;
use crate::gateway::rounds::RemoteSum;

/// Fits the null model of a scan.
pub(super) struct PlanJob {
    pub scan: std::sync::Arc<VerifiedScan>,
    /// The update that admitted the scan.
    pub admission: Option<Certified<HistoryUpdate>>,
    /// The plans that the scan already has.
    pub earlier_plans: Vec<Certified<Plan>>,
    /// The scan whose polygenic offsets this one takes.
    pub source: Option<Box<OffsetSource>>,
}

impl SiteJob for PlanJob {
    fn subject(&self) -> Digest {
        let records = (&self.admission, &self.earlier_plans, &self.source);
        Digest::of("cofit plan job", &(self.scan.digest, records))
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        Some(&self.scan.freeze)
    }

    fn reads(&self, chunk: u32) -> bool {
        has_columns_from(&self.scan, chunk) || self.scan.request.analysis.options.polygenic
    }

    async fn run(&self, sites: SiteSet, sum: &mut RemoteSum) {
        let (Self { scan, admission, earlier_plans, source }, site) =
            (self, sum.sender.site.clone());
        let plan = async {
            let earlier = (&earlier_plans[..], source.as_deref());
            let plan = make(&site, scan, admission.clone(), earlier, sites, sum).await?;
            super::polygenic_plan::complete(&site, scan, plan, sum).await
        };
        let record = block_in_place_future(watch_reads(plan)).await;
        if let Ok(Plan { verdict, .. }) = &record {
            sum.sender.audit(&format!("verdict on {}: {verdict}", scan.request.id()));
        }
        super::finish(sum, record).await;
    }
}

impl std::fmt::Display for PlanJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the null fit of scan {:.12}", self.scan.digest)
    }
}

/// Plans `scan` on `sites`. A scan that is refused or cannot be fitted still gets a plan, whose
/// verdict says so.
///
/// # Errors
///
/// Declines if the analyst did not request this site set, if the scan was not admitted on it, or if
/// this site's own files are unreadable or no longer match the freeze or the `earlier` plans.
pub(super) async fn make(
    site: &GatewayState,
    scan: &VerifiedScan,
    admission: Option<Certified<HistoryUpdate>>,
    (earlier, source): (&[Certified<Plan>], Option<&OffsetSource>),
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Plan, DeclineReason> {
    if !scan.request.may_run_on(&sites) && Defence::AsRequested.is_enabled() {
        return Err("the analyst did not ask for this site set".into());
    }
    site.check_not_cancelled(scan.digest)?;
    let has_checks = site.charter().rules.policy.has_checks() && Defence::Admission.is_enabled();
    let is_earlier_admission = admission.as_ref().is_some_and(Certified::is_from_earlier_release);
    let admitted = has_checks.then(|| admitted_scan(site, scan, admission, &sites)).transpose()?;
    let earlier = EarlierPlans::verify(site, scan, earlier)?;
    let manifest = frozen_genotypes(site, &scan.freeze).await?;
    super::notices::check_import_is_confirmed(scan, &manifest)?;
    let (mut data, pinned) = earlier.read_data(site, manifest, scan, &sites).await?;
    let checked = match admitted {
        // That release may have lacked a check, or have found the wrong people separated.
        Some(_) if is_earlier_admission => Err(Verdict::Outdated),
        // The scan was admitted on these sites before it began on others.
        Some(checked) if !earlier.allows(&checked.recipe) => Err(Verdict::Outdated),
        Some(checked) => Ok(checked),
        None => {
            let permission = ColumnPermission::ask(site, &data, scan, sum).await;
            match recipe::for_scan(site, &data, scan, permission, &earlier, &sites, sum).await {
                Ok(recipe) => Ok(CheckedScan::new(recipe)),
                Err(Rejection::Refused(reason)) => Err(Verdict::Refused(reason)),
                Err(Rejection::Failed(reason)) => Err(Verdict::Failed(reason)),
            }
        }
    };
    let checked = match checked {
        Ok(checked) => checked,
        Err(verdict) => return Ok(Plan { scan: scan.digest, sites, verdict }),
    };
    data.inputs.log_left_out(&scan.request.id(), &data.manifest, &checked.recipe.model);
    let _reservation = data.reserve_columns(&scan.link, checked.recipe.model.column_count())?;
    data.fetch_genotypes(site, &checked.recipe).await?;
    let known_separations = checked.recipe.separations.len();
    let planning =
        Planning { site, scan, sites: &sites, data: &data, pinned, checked, known_separations };
    let verdict = match planning.run(source, sum).await {
        Ok(verdict) | Err(Stop::Verdict(verdict)) => verdict,
        Err(Stop::Declined(reason)) => return Err(reason),
    };
    Ok(Plan { scan: scan.digest, sites, verdict })
}

/// Returns what the checks established, provided that `admission` admits this scan on these sites.
fn admitted_scan(
    site: &GatewayState,
    scan: &VerifiedScan,
    admission: Option<Certified<HistoryUpdate>>,
    sites: &SiteSet,
) -> Result<CheckedScan, String> {
    let update = admission.ok_or("the scan has not been admitted")?;
    let update = update.verify_published(site.charter()).map_err(|e| e.to_string())?;
    match update.into_decision(scan.digest) {
        Some(Decision { ruling: Ruling::Admitted(checked), sites: on, .. }) if on == *sites => {
            Ok(*checked)
        }
        _ => Err("the scan has not been admitted on these sites".into()),
    }
}

/// The reason why planning ends before the scan has a null model.
enum Stop {
    /// All sites sign a plan with this verdict.
    Verdict(Verdict),
    /// This site declines the job.
    Declined(DeclineReason),
}

impl Stop {
    /// The disclosure rules forbid the scan.
    fn refused(reason: impl ToString) -> Self {
        Self::Verdict(Verdict::Refused(reason.to_string()))
    }

    /// The model cannot be fitted to the sites' columns.
    fn failed(reason: impl ToString) -> Self {
        Self::Verdict(Verdict::Failed(reason.to_string()))
    }
}

impl From<DeclineReason> for Stop {
    fn from(reason: DeclineReason) -> Self {
        Self::Declined(reason)
    }
}

impl From<String> for Stop {
    fn from(reason: String) -> Self {
        Self::Declined(reason.into())
    }
}

/// This site's columns of a scan, without its conditioning variants, and the pin of their inputs.
struct PinnedColumns {
    columns: Columns,
    pin: InputPin,
}

/// All that the steps of planning work from, at one site.
struct Planning<'a> {
    site: &'a GatewayState,
    scan: &'a VerifiedScan,
    sites: &'a SiteSet,
    data: &'a SiteData,
    /// The pin that the inputs must have, if this site took part in an earlier plan of the scan.
    pinned: Option<InputPin>,
    checked: CheckedScan,
    /// The number of separations that the recipe had when this job began.
    known_separations: usize,
}

impl Planning<'_> {
    /// Takes the three steps. If the null fit leaves out more people and the scan was checked, the verdict
    /// sends it back to admission.
    async fn run(
        mut self,
        source: Option<&OffsetSource>,
        sum: &mut impl SecureSum,
    ) -> Result<Verdict, Stop> {
        let mut read = self.read_columns();
        let mut inputs = self.check_inputs(read.as_ref().map(|it| &it.columns), sum).await?;
        loop {
            let mut mine = read?;
            if self.pinned.is_some_and(|pinned| pinned != mine.pin) {
                return Err(Stop::Declined(INPUTS_CHANGED.into()));
            }
            if self.scan.request.offset_source().is_some() {
                self.add_source_offset(source, &mut mine.columns).await?;
                inputs.earlier_fit = None;
            }
            match self.fit_null(&mut mine.columns, inputs.earlier_fit.take(), sum).await? {
                NullOutcome::Fitted(null) => {
                    let admitted = self.record(mine, *null, inputs, sum).await?;
                    return Ok(Verdict::Admitted(Box::new(admitted)));
                }
                NullOutcome::Separated(fit) => self.checked.recipe.separations.push(fit),
            }
            if self.was_checked() {
                return Ok(Verdict::Separated(Box::new(self.checked)));
            }
            read = self.read_columns();
        }
    }

    /// Computes the columns. Offsets are read from their file each time, so the pin is taken from the
    /// same reading.
    fn read_columns(&self) -> Result<PinnedColumns, String> {
        let (data, recipe) = (self.data, &self.checked.recipe);
        let inputs = data.complete_cases(recipe, data.withdrawn())?;
        let pin = input_pin(self.site, self.scan.digest, data, recipe, &inputs)?;
        Ok(PinnedColumns { columns: data.without_separated(recipe, inputs)?, pin })
    }

    /// Returns whether the scan has been through the disclosure checks.
    fn was_checked(&self) -> bool {
        !self.checked.fingerprints.is_empty()
    }

    /// Returns whether this site allows results of the scan that are nearly its own.
    fn consents(&self) -> bool {
        self.site.settings.allows_founder_variants
            || self.checked.findings.0.dominant_sites.contains(&self.site.name)
    }
}
