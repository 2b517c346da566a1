//! The first step of planning, which checks that every site's data are fit to use for the scan.
//!
//! A dry run ends here, before any exact total is opened.

use cofit_core::format::Stored;
use cofit_core::sum::SharedSum;
use cofit_core::{Columns, Digest, SecureSum, side_by_side};
use cofit_disclosure::checks::{ColumnSource, fingerprint};
use cofit_protocol::{FitDefinition, SourceInputs, Verdict};
use cofit_regression::count_voters;
use cofit_worker::memory_needs::ModelSize;

use super::{Planning, Stop};
use crate::blocking::poll_with_permit;
use crate::gateway::jobs::earlier_plans::has_inputs_of;
use crate::gateway::jobs::{diploid, genome_build, notices, recipe};
use crate::gateway::null_fits::NullFit;
use crate::gateway::worker_pool::MODEL_EXCEEDS_WORKER;

/// What the sites have found while they checked their inputs.
pub(super) struct CheckedInputs {
    /// The warnings for the analyst.
    pub notices: Vec<String>,
    /// A digest of all that this site puts into the null fit, under which the fit is remembered.
    pub fit_inputs: Digest,
    /// The fit that every site remembers for its present inputs.
    pub earlier_fit: Option<NullFit>,
}

impl Planning<'_> {
    /// Checks the sites' files and their `columns`, which this site may have failed to compute.
    pub(super) async fn check_inputs(
        &self,
        columns: Result<&Columns, &String>,
        sum: &mut impl SecureSum,
    ) -> Result<CheckedInputs, Stop> {
        let Self { site, scan, sites, data, .. } = *self;
        let inputs = self.check_files(columns.ok(), sum).await?;
        self.check_source(sum).await?;
        if let Some(failure) = genome_build::contradiction(site, scan, &data.manifest, sum).await? {
            return Err(Stop::failed(failure));
        }
        // All that follows opens exact totals. A dry run is in no history, so nothing would keep two of them
        // from differing by one person.
        if scan.request.dry_run {
            if self.was_checked() {
                count_voters(columns.map_err(String::clone)?, sum).await.map_err(Stop::refused)?;
            }
            let notices = [self.checked.recipe.model.notices(), &inputs.notices].concat();
            return Err(Stop::Verdict(Verdict::Admissible(notices)));
        }
        if *sites == scan.request.sites {
            diploid::check_label_of_males(site, scan, data, sum).await.map_err(Stop::failed)?;
        }
        Ok(inputs)
    }

    /// Stops if any site's files have been edited since the admission, which checked their values. The same
    /// rounds gather the notices and look for an earlier fit.
    async fn check_files(
        &self,
        columns: Option<&Columns>,
        sum: &mut impl SecureSum,
    ) -> Result<CheckedInputs, Stop> {
        let Self { site, scan, data, .. } = *self;
        let (manifest, permits) = (&data.manifest, &site.planning_permits);
        let compare =
            async { self.was_checked() && !columns.is_some_and(|it| self.is_unchanged(it)) };
        let is_outdated = poll_with_permit(permits, compare).await;
        let analysis = &scan.request.analysis;
        let size = columns
            .map(|it| ModelSize::of(it, analysis.conditioning.len(), analysis.options.coding));
        let unfit = size.filter(|&it| !site.pool.holds(it)).map(|_| MODEL_EXCEEDS_WORKER.into());
        let find_problem = || data.inputs.report_value_problem(manifest, analysis).or(unfit);
        let problem = self.pinned.is_none().then(find_problem).flatten();
        let problem = problem.map(|problem| format!("at site {}, {problem}", site.name));
        let fit_inputs = poll_with_permit(permits, async { self.fit_inputs(columns) }).await;

        let noise =
            Digest::of("cofit no null fit", &(site.history_secret(), scan.digest, fit_inputs));
        let objects = vec![(is_outdated || problem.is_some()).into()];
        let vote = |mut sum| async move {
            let object = |mut sum: SharedSum| async move { sum.sum_i64(objects).await };
            let find_fit =
                |mut sum| async move { site.null_fits.agreed(fit_inputs, noise, &mut sum).await };
            side_by_side(&mut sum, object, find_fit).await
        };
        let warnings = [data.inputs.warnings(manifest), self.score_warnings().await].concat();
        let warn = |mut sum| async move {
            notices::gather(site, scan, manifest, warnings, &mut sum).await
        };
        let (notices, (objections, earlier_fit)) = side_by_side(sum, warn, vote).await;
        if objections != [0] {
            let problems = sum.all_gather(problem.unwrap_or_default().into_bytes()).await;
            let problem = problems.iter().find(|text| !text.is_empty());
            let problem = problem.map(|text| String::from_utf8_lossy(text).into());
            return Err(Stop::Verdict(problem.map_or(Verdict::Outdated, Verdict::Failed)));
        }
        Ok(CheckedInputs { notices, fit_inputs, earlier_fit })
    }

    /// Stops a follow-up of another scan if any site no longer has that scan's inputs.
    async fn check_source(&self, sum: &mut impl SecureSum) -> Result<(), Stop> {
        let Self { site, scan, sites, data, .. } = *self;
        let Some(source) = &scan.request.labels.source else { return Ok(()) };
        if source.definition != Some(FitDefinition::CURRENT) {
            return Err(Stop::failed(SourceInputs::OTHER_DEFINITION));
        }
        let compare = async { has_inputs_of(source, site, sites, data, &self.checked.recipe) };
        let has_changed = !poll_with_permit(&site.planning_permits, compare).await;
        match sum.sum_i64(vec![has_changed.into()]).await == [0] {
            true => Ok(()),
            false => Err(Stop::failed(SourceInputs::CHANGED)),
        }
    }

    /// Returns whether this site's `columns` are those that passed the checks, and are still allowed.
    fn is_unchanged(&self, columns: &Columns) -> bool {
        let Self { site, scan, data, ref checked, .. } = *self;
        let (secret, id) = (site.history_secret(), scan.request.id());
        let now = data.to_checked(&scan.request.analysis, columns.clone());
        let now = now.map(|columns| fingerprint(&secret, &id.0, data.people(), &columns));
        now.is_ok_and(|now| checked.fingerprints.get(&site.name) == Some(&now))
            && checked.recipe.model.has_formulas_of(&data.inputs.table)
            && recipe::disallowed_column(site, &checked.recipe.model).is_empty()
    }

    /// Returns a digest of all that this site puts into a null fit and its tests. The genotypes stand for
    /// the dosages of any conditioning variants.
    fn fit_inputs(&self, columns: Option<&Columns>) -> Digest {
        let Self { site, sites, data, .. } = *self;
        let public = (site.charter().fingerprint(), sites, self.checked.recipe.to_stored());
        Digest::of(
            "cofit inputs of a null fit",
            &(site.history_secret(), public, data.manifest.digest, columns, self.consents()),
        )
    }
}
