//! The job that tests whether the effects at a scan's leads differ between the sites.

use std::path::Path;
use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, Digest, SecureSum, SiteSet, VariantIndex};
use cofit_protocol::{Heterogeneity, OfferedLeads};
use cofit_regression::{SiteScoreTest, test_heterogeneity};

use super::earlier_plans::PLANNED_BY_EARLIER_RELEASE;
use super::recipe::disallowed_column;
use super::site_job::SiteJob;
use super::{DeclineReason, GatewayState, VerifiedPlan, admitted_columns, frozen_genotypes};
use crate::blocking::block_in_place_future;
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::rounds::RemoteSum;

/// Tests these leads of this plan's scan.
pub(super) struct HeterogeneityJob {
    pub plan: Arc<VerifiedPlan>,
    pub leads: Box<OfferedLeads>,
}

impl SiteJob for HeterogeneityJob {
    fn subject(&self) -> Digest {
        Digest::of("cofit heterogeneity job", &(self.plan.digest, &self.leads))
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        Some(&self.plan.scan.freeze)
    }

    fn reads(&self, chunk: u32) -> bool {
        self.leads.rows.iter().any(|(lead, _)| lead / CHUNK_VARIANTS == chunk)
    }

    fn pins_its_inputs(&self) -> bool {
        true
    }

    async fn run(&self, sites: SiteSet, sum: &mut RemoteSum) {
        let site = sum.sender.site.clone();
        let record = block_in_place_future(self.test(&site, sites, sum)).await;
        super::finish(sum, record).await;
    }
}

impl std::fmt::Display for HeterogeneityJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (leads, scan) = (self.leads.rows.len(), self.plan.scan.digest);
        write!(f, "the tests of heterogeneity at {leads} leads of scan {scan:.12}")
    }
}

impl HeterogeneityJob {
    async fn test(
        &self,
        site: &GatewayState,
        sites: SiteSet,
        sum: &mut impl SecureSum,
    ) -> Result<Heterogeneity, DeclineReason> {
        let (plan, scan) = (&*self.plan, &*self.plan.scan);
        site.check_not_cancelled(scan.digest)?;
        if !scan.request.tests_heterogeneity() || sites != plan.sites || sites != scan.request.sites
        {
            return Err("the scan did not ask for these tests of heterogeneity".into());
        }
        if plan.is_from_earlier_release {
            return Err(PLANNED_BY_EARLIER_RELEASE.into());
        }
        scan.request.check_heterogeneity(&scan.freeze.record)?;
        let refusal = disallowed_column(site, &plan.admitted.recipe.model);
        if !refusal.is_empty() {
            return Err(refusal.into());
        }
        let manifest = frozen_genotypes(site, &scan.freeze).await?;

        // A study's scans end together, and each holds its columns meanwhile.
        let one_at_a_time = site.heterogeneity_lock.lock().await;
        let identities = scan.freeze.record.request.identities;
        let effects = self.leads.verify(plan.digest, identities, site.charter());
        let effects = effects.ok_or("the variants to test are not leads of the scan's loci")?;
        let leads = Vec::from_iter(effects.iter().map(|(lead, _)| *lead));
        pin_leads(&site.settings.history_dir, scan.digest, &leads)?;
        let columns = admitted_columns::get(site, plan, &manifest).await?;
        let reservation = scan.link.reserve(2 * columns.size_bytes());
        let segment_of = |lead| scan.request.analysis.segment_of(lead);
        let mut statistics = Vec::new();
        for effects in effects.chunk_by(|a, b| segment_of(a.0) == segment_of(b.0)) {
            let null = match segment_of(effects[0].0) {
                None => &plan.admitted.null_model,
                Some(at) => plan.admitted.segment_models.get(at).ok_or("the plan lacks a model")?,
            };
            let mut test = SiteScoreTest::new(null, &columns);
            for &(lead, effect) in effects {
                statistics.push(test.statistic(&site.pool.dosages(&manifest, lead).await, effect));
            }
        }
        let analysed = columns.analysed.clone();
        drop((columns, reservation, one_at_a_time));

        site.check_consent(&manifest, &analysed)?;
        let tests = test_heterogeneity(&statistics, sum).await;
        // Nothing is signed after a withdrawal, even if its rounds began before.
        site.check_consent(&manifest, &analysed)?;
        Ok(Heterogeneity::new(scan.digest, sites, leads, &tests))
    }
}

/// Holds a scan to the first leads that it was given. A coordinator could otherwise have every
/// significant variant tested in turn.
fn pin_leads(history_dir: &Path, scan: Digest, leads: &[VariantIndex]) -> Result<(), String> {
    let choice = Digest::of("cofit leads", leads);
    match super::first_choice::is_same(&history_dir.join("leads"), scan, choice)? {
        true => Ok(()),
        false => Err("it has already tested other leads of this scan; submit it again".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_is_tested_again_only_at_the_same_leads() {
        let folder = tempfile::tempdir().unwrap();
        let pin = |scan, lead| pin_leads(folder.path(), Digest([scan; 32]), &[3, lead]).is_ok();
        assert_eq!([pin(1, 7), pin(1, 8), pin(1, 7), pin(2, 8)], [true, false, true, true]);
    }
}
