//! Holds a scan's later plans to the model and the data of its earlier ones.
//!
//! The earlier plans come from the ledger, and the pins in them need only the site's key. So the
//! check works whatever the site has kept on its disk.

use std::sync::Arc;

use cofit_core::{Columns, Digest, Family, SiteSet};
use cofit_disclosure::checks::ColumnSource;
use cofit_protocol::history::Recipe;
use cofit_protocol::site::StoppedScans;
use cofit_protocol::{Admitted, Certified, InputPin, Plan, SourceInputs, Verdict};

use super::columns::SiteData;
use super::{DeclineReason, GatewayState, VerifiedScan};
use crate::gateway::worker_pool::SiteManifest;

/// The reason to decline of a site whose data no longer give its pin.
pub(super) const INPUTS_CHANGED: &str = "its phenotypes or offsets have changed since the scan \
    began, and it has no copy of the earlier ones; put the old files back, or submit the scan again";

/// The same, for a plan that adds sites.
const CHANGED_BEFORE_JOINING: &str = "its phenotypes or offsets have changed since the scan \
    began, and the sites that were away then would add their present data to its earlier data; put \
    the old files back, or submit the scan again";

/// The reason to decline any work that rests on a plan in an earlier format.
pub(super) const PLANNED_BY_EARLIER_RELEASE: &str =
    "an earlier release of cofit planned this scan; submit it again";

/// The verified plans that a scan already has on other site sets.
pub(super) struct EarlierPlans(Vec<(SiteSet, Admitted)>);

impl EarlierPlans {
    /// Verifies that each of `plans` admits `scan`, on a site set of its own and with one family.
    pub(super) fn verify(
        site: &GatewayState,
        scan: &VerifiedScan,
        plans: &[Certified<Plan>],
    ) -> Result<Self, String> {
        let mut verified = Self(Vec::new());
        for plan in plans {
            if plan.is_from_earlier_release() {
                return Err(PLANNED_BY_EARLIER_RELEASE.into());
            }
            let plan = plan.verify_published(site.charter()).map_err(|e| e.to_string())?;
            let is_new = verified.0.iter().all(|(sites, _)| *sites != plan.sites);
            match plan.verdict {
                Verdict::Admitted(admitted)
                    if plan.scan == scan.digest && is_new && verified.allows(&admitted.recipe) =>
                {
                    verified.0.push((plan.sites, *admitted));
                }
                _ => return Err("the earlier plans are not those of one scan".into()),
            }
        }
        Ok(verified)
    }

    /// Returns the kind of regression with which the scan began, if it has begun.
    pub(super) fn family(&self) -> Option<Family> {
        self.0.first().map(|(_, admitted)| admitted.recipe.model.family())
    }

    /// Returns whether one plan has had all of `sites`.
    pub(super) fn covers(&self, sites: &SiteSet) -> bool {
        self.0.iter().any(|(earlier, _)| sites.is_subset(earlier))
    }

    /// Returns whether `recipe` is of the kind of regression with which the scan began.
    pub(super) fn allows(&self, recipe: &Recipe) -> bool {
        self.family().is_none_or(|family| family == recipe.model.family())
    }

    /// Returns the data for the scan's next plan, which is on `sites`, and the pin that it must have
    /// if this site took part in an earlier one.
    ///
    /// A rerun on some of an earlier plan's sites tries the kept copy of the phenotypes first, and
    /// then the files. Any other plan has a site with only its present files, so every site must
    /// read its own. The rows are then those of a scan that is submitted now.
    ///
    /// # Errors
    ///
    /// Declines if the data are not what the earlier plans analysed, and ends the scan if the cause is a
    /// withdrawal.
    pub(super) async fn read_data(
        &self,
        site: &GatewayState,
        manifest: Arc<SiteManifest>,
        scan: &VerifiedScan,
        sites: &SiteSet,
    ) -> Result<(SiteData, Option<InputPin>), DeclineReason> {
        let is_rerun = self.0.iter().any(|(earlier, _)| sites.is_subset(earlier));
        if is_rerun {
            let pinned = self.0.iter().flat_map(|(sites, plan)| plan.columns_at(sites, &site.name));
            let mut kept =
                SiteData::read_for(site, manifest.clone(), scan, &Vec::from_iter(pinned))?;
            match self.check(site, scan, &mut kept, is_rerun).await {
                Err(DeclineReason::UntilFixed(_) | DeclineReason::Permanent(_)) => {}
                pin => return Ok((kept, pin?)),
            }
        }
        let mut present = SiteData::read(site, manifest)?;
        let pin = self.check(site, scan, &mut present, is_rerun).await?;
        Ok((present, pin))
    }

    /// Checks `data` against each plan that this site took part in, and returns its pin.
    async fn check(
        &self,
        site: &GatewayState,
        scan: &VerifiedScan,
        data: &mut SiteData,
        is_rerun: bool,
    ) -> Result<Option<InputPin>, DeclineReason> {
        let if_changed = if is_rerun { INPUTS_CHANGED } else { CHANGED_BEFORE_JOINING };
        // Only a rerun could have used the copy that a cancel deletes.
        let decline =
            |reason| if is_rerun { site.final_if_cancelled(scan.digest, reason) } else { reason };
        let mut agreed = None;
        for (sites, admitted) in &self.0 {
            let Some(index) = sites.index_of(&site.name) else { continue };
            if agreed.is_some() && admitted.inputs.get(index) == agreed.as_ref() {
                continue;
            }
            data.fetch_genotypes(site, &admitted.recipe).await?;
            super::planes::check_site_pcs(site, scan, data, admitted, index)?;
            let pin = check_plan(site, scan, data, admitted, index, if_changed).map_err(decline)?;
            if *agreed.get_or_insert(pin) != pin {
                return Err(if_changed.into());
            }
        }
        Ok(agreed)
    }
}

/// Returns the pin of `data`, provided that it is the data that the site at `index` of this plan had.
fn check_plan(
    site: &GatewayState,
    scan: &VerifiedScan,
    data: &SiteData,
    admitted: &Admitted,
    index: usize,
    if_changed: &str,
) -> Result<InputPin, DeclineReason> {
    let inputs = data.complete_cases(&admitted.recipe, data.withdrawn());
    let pin = inputs.and_then(|it| input_pin(site, scan.digest, data, &admitted.recipe, &it));
    let reason = match pin {
        Ok(pin) if admitted.inputs.get(index) == Some(&pin) => return Ok(pin),
        Ok(_) => if_changed.into(),
        Err(error) => format!("{error}; {if_changed}"),
    };
    data.failed_read.check()?;
    Err(final_after_withdrawal(site, scan.digest, data, (admitted, index), &reason))
}

/// Takes the `reason` why `data` are not those of the site at `index` of a plan, and ends the scan if
/// anybody has withdrawn since. A site is never asked for old files that may have such a person's values.
pub(super) fn final_after_withdrawal(
    site: &GatewayState,
    scan: Digest,
    data: &SiteData,
    (admitted, index): (&Admitted, usize),
    reason: &str,
) -> DeclineReason {
    let has_withdrawn = match admitted.details.0.withdrawals.get(index) {
        Some(&pin) => pin != withdrawal_pin(site, scan, data),
        // A plan of 0.3.0 has no such pins.
        None => data.withdrawn().contains(&true),
    };
    if has_withdrawn {
        DeclineReason::Permanent(StoppedScans::REASON.into())
    } else {
        reason.into()
    }
}

/// Returns the pin of who has withdrawn. It is specific to the scan, like an [`input_pin`].
pub(super) fn withdrawal_pin(site: &GatewayState, scan: Digest, data: &SiteData) -> InputPin {
    let unkeyed = Digest::of("cofit withdrawals of a scan", &(scan, data.withdrawn()));
    InputPin::of(site.identity().keyed_digest("cofit withdrawal pin", &unkeyed.0))
}

/// Returns whether `data` give `recipe` the inputs that this one of `sites` had in the `source` scan.
pub(super) fn has_inputs_of(
    source: &SourceInputs,
    site: &GatewayState,
    sites: &SiteSet,
    data: &SiteData,
    recipe: &Recipe,
) -> bool {
    let model = recipe.model.reading_offsets_of(source.chromosomes.iter().copied());
    let recipe = Recipe { model, ..recipe.clone() };
    let inputs = data.complete_cases(&recipe, data.withdrawn());
    let present = inputs.and_then(|inputs| input_pin(site, source.scan, data, &recipe, &inputs));
    let earlier = sites.index_of(&site.name).and_then(|index| source.pins.get(index));
    present.is_ok_and(|pin| earlier == Some(&pin))
}

/// Returns the pin of `inputs`, which are the [`SiteData::complete_cases`] of `recipe`. It is specific
/// to the scan, so that nobody else learns whether the data changed between two scans.
pub(super) fn input_pin(
    site: &GatewayState,
    scan: Digest,
    data: &SiteData,
    recipe: &Recipe,
    inputs: &Columns,
) -> Result<InputPin, String> {
    let digest =
        cofit_phenotypes::input_digest(&data.inputs.table, data.people(), &recipe.model, inputs);
    let unkeyed = [scan.0, digest.map_err(|e| e.to_string())?.0].concat();
    Ok(InputPin::of(site.identity().keyed_digest("cofit input pin", &unkeyed)))
}
