//! Computes a scan's columns from its recipe and this site's present files.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use cofit_core::format::Stored;
use cofit_core::{Analysis, Columns, Covariate, Digest, Expression, NamedVariant, VariantIndex};
use cofit_disclosure::checks::{Column, ColumnSource, Role, VariantSample, checked_columns};
use cofit_disclosure::{HolderSet, MissingCalls};
use cofit_phenotypes::columns_with_site_pcs;
use cofit_protocol::history::Recipe;
use cofit_protocol::{OnSiteLoss, SeparatedFit};
use cofit_regression::{conditioning_column, leave_out_separated};
use cofit_transport::{Reservation, Sender};

use super::site_job::read_dosages;
use super::{DeclineReason, GatewayState, VerifiedScan};
use crate::gateway::failed_read::FailedRead;
use crate::gateway::inputs::Inputs;
use crate::gateway::site_pcs::{SitePcSource, SitePcs};
use crate::gateway::worker_pool::SiteManifest;
use crate::gateway::{kept_columns, kept_tables, scores, withdrawn_scans};

/// All that this site's columns are computed from, as it was at one moment.
pub(super) struct SiteData {
    pub manifest: Arc<SiteManifest>,
    pub inputs: Inputs,
    pub failed_read: FailedRead,
    /// What the comparison of columns has made of the table.
    pub profiles: cofit_qc::ProfileCache,
    samples_with_values: OnceLock<Vec<String>>,
    registered: Vec<String>,
    /// The dosages of the conditioning variants that have been fetched, with NaN for missing calls.
    dosages: BTreeMap<VariantIndex, Vec<f64>>,
    /// The principal components of all who have not withdrawn, if they have been fetched.
    site_pcs: Option<SitePcs>,
    /// The patterns of missing calls, and the first variant after X.
    pub missing_calls: Option<(Arc<MissingCalls>, VariantIndex)>,
    /// The result of [`ColumnSource::unlisted_neighbours`], which only an admission has.
    pub unlisted_neighbours: Vec<[String; 2]>,
    /// The same for [`ColumnSource::holder_sets`].
    pub holder_sets: Vec<HolderSet>,
    /// The same for [`ColumnSource::variant_sample`].
    pub variant_sample: Option<Arc<VariantSample>>,
}

impl SiteData {
    /// Reads the phenotype files and the list of withdrawals.
    pub(super) fn read(
        site: &GatewayState,
        manifest: Arc<SiteManifest>,
    ) -> Result<Self, DeclineReason> {
        Ok(Self::new(site, site.inputs(&manifest)?, manifest))
    }

    /// Does the same, but takes the phenotypes that were kept when `scan` was first planned, if any.
    /// It ends the scan if somebody in its plans' `pinned` columns has withdrawn since.
    pub(super) fn read_for(
        site: &GatewayState,
        manifest: Arc<SiteManifest>,
        scan: &VerifiedScan,
        pinned: &[Digest],
    ) -> Result<Self, DeclineReason> {
        let present = || Ok(site.inputs(&manifest)?.table);
        let table = kept_tables::load(site, scan.digest, present);
        withdrawn_scans::check(site, &manifest, scan.digest, pinned)?;
        let Some(table) = table? else {
            return Self::read(site, manifest);
        };
        let withdrawn = site.withdrawn(&manifest)?;
        for columns in pinned.iter().filter_map(|&it| kept_columns::load(site, scan.digest, it)) {
            site.check_consent(&manifest, &columns.counted())?;
        }
        let table = table.for_people(&manifest.samples, &withdrawn.flags);
        table.set_scores(scores::source(site, &manifest));
        Ok(Self::new(site, Inputs { table: table.into(), withdrawn }, manifest))
    }

    fn new(site: &GatewayState, inputs: Inputs, manifest: Arc<SiteManifest>) -> Self {
        let registered = site.charter().registered.clone();
        let failed_read = FailedRead::of_job();
        Self {
            manifest,
            inputs,
            failed_read,
            profiles: Default::default(),
            samples_with_values: OnceLock::new(),
            registered,
            dosages: BTreeMap::new(),
            site_pcs: None,
            missing_calls: None,
            holder_sets: Vec::new(),
            variant_sample: None,
            unlisted_neighbours: Vec::new(),
        }
    }

    /// Returns the samples' ids, with those of withdrawn people replaced by ids that no file has.
    pub(super) fn samples_with_values(&self) -> &[String] {
        self.samples_with_values
            .get_or_init(|| self.inputs.withdrawn.without_values(&self.manifest.samples, 0))
    }

    /// Keeps a plan's `columns`, whose digest is `pinned`, and also the phenotypes if the scan may
    /// be rerun on other sites. This blocks the thread.
    pub(super) fn keep(
        &self,
        site: &GatewayState,
        scan: &VerifiedScan,
        pinned: Digest,
        columns: &Columns,
    ) -> Result<(), DeclineReason> {
        if scan.request.on_site_loss == OnSiteLoss::Reduce {
            kept_tables::keep(
                site,
                scan.digest,
                &self.inputs.table,
                self.people(),
                &scan.request.analysis,
            )?;
        }
        kept_columns::keep(site, scan.digest, pinned, columns, &self.manifest.samples)
    }

    /// Has the workers read the recipe's conditioning variants, unless it counts them in another variant
    /// list. It also gets its scores, and the principal components for the first recipe that has any.
    pub(super) async fn fetch_genotypes(
        &mut self,
        site: &GatewayState,
        recipe: &Recipe,
    ) -> Result<(), DeclineReason> {
        let (manifest, analysis) = (&self.manifest, recipe.model.analysis());
        scores::compute(site, manifest, analysis).await;
        if analysis.options.site_pcs > 0 && self.site_pcs.is_none() {
            let source = SitePcSource { site, manifest, withdrawn: self.withdrawn(), analysis };
            self.site_pcs = Some(source.get().await?);
        }
        for &NamedVariant { variant, .. } in &recipe.model.analysis().conditioning {
            if self.must_fetch(recipe, variant) {
                self.dosages.insert(variant, site.pool.dosages(&self.manifest, variant).await);
            }
        }
        Ok(())
    }

    /// Fetches what the `recipe` of an earlier scan needs, apart from unreadable variants and principal components
    /// that would have to be computed. A new scan must not fail or wait for hours because of those.
    pub(super) async fn fetch_available_genotypes(&mut self, site: &GatewayState, recipe: &Recipe) {
        let (manifest, analysis) = (&self.manifest, recipe.model.analysis());
        if analysis.options.site_pcs > 0 && self.site_pcs.is_none() {
            let source = SitePcSource { site, manifest, withdrawn: self.withdrawn(), analysis };
            self.site_pcs = source.kept();
        }
        for &NamedVariant { variant, .. } in &analysis.conditioning {
            if self.must_fetch(recipe, variant)
                && let Ok(dosages) = read_dosages(site, manifest, variant).await
            {
                self.dosages.insert(variant, dosages);
            }
        }
    }

    /// Returns whether a `variant` of `recipe` is in this site's list, and has not been fetched yet.
    fn must_fetch(&self, recipe: &Recipe, variant: VariantIndex) -> bool {
        recipe.list == Some(self.manifest.list)
            && variant < self.manifest.variants
            && !self.dosages.contains_key(&variant)
    }

    /// Returns the principal components that have been fetched. The checks also ask who was analysed in
    /// earlier scans, which needs none.
    pub(super) fn site_pcs(&self) -> &[Covariate] {
        self.site_pcs.as_deref().unwrap_or_default()
    }

    /// Counts this many columns against the budget of `link`, before they are computed. Fails if that
    /// has ended the link, so that they never are.
    pub(super) fn reserve_columns(
        &self,
        link: &Sender,
        columns: usize,
    ) -> Result<Reservation, DeclineReason> {
        let reservation = link.reserve(columns * self.people().len() * size_of::<f64>());
        match link.is_closed() {
            true => Err("its link ended before it had computed the columns".into()),
            false => Ok(reservation),
        }
    }

    /// Returns the fetched dosages of a conditioning variant.
    pub(super) fn dosages(&self, named: &NamedVariant) -> Result<&[f64], String> {
        let dosages = self.dosages.get(&named.variant).map(Vec::as_slice);
        dosages.ok_or_else(|| format!("variant {} is not in its genotypes", named.name))
    }

    /// Returns the scan's columns without its conditioning variants, and without anybody who is in
    /// `left_out` or whose case status the covariates predict exactly.
    pub(super) fn columns_without(
        &self,
        recipe: &Recipe,
        left_out: &[bool],
    ) -> Result<Columns, String> {
        self.without_separated(recipe, self.complete_cases(recipe, left_out)?)
    }

    /// Returns the columns of everybody who has all that the model needs and is not in `left_out`.
    /// Who they are does not depend on the other sites.
    pub(super) fn complete_cases(
        &self,
        recipe: &Recipe,
        left_out: &[bool],
    ) -> Result<Columns, String> {
        if recipe.list.is_some_and(|list| list != self.manifest.list) {
            return Err("the conditioning variants are those of another variant list".into());
        }
        let (table, people) = (&self.inputs.table, self.people());
        let columns =
            columns_with_site_pcs(table, people, &recipe.model, left_out, self.site_pcs());
        columns.inspect_err(|error| self.failed_read.note(error)).map_err(|e| e.to_string())
    }

    /// Leaves the people whose case status the covariates predict exactly out of the result of
    /// [`Self::complete_cases`].
    pub(super) fn without_separated(
        &self,
        recipe: &Recipe,
        mut columns: Columns,
    ) -> Result<Columns, String> {
        leave_out_separated(&mut columns);
        let covariates = columns.covariates.len();
        let uncounted = match recipe.separations.is_empty() {
            true => Vec::new(),
            false => Vec::from_iter(columns.counted().into_iter().map(|is_counted| !is_counted)),
        };
        let everybody = || {
            let model = recipe.model.with_shared_intercept();
            self.complete_cases(&Recipe { model, ..recipe.clone() }, &uncounted)
        };
        for SeparatedFit { conditioning_means, separation } in &recipe.separations {
            self.add_conditioning(recipe.model.analysis(), conditioning_means, &mut columns)?;
            separation.leave_out(&mut columns);
            separation.leave_out_weightless(&mut columns, everybody)?;
            columns.covariates.truncate(covariates);
        }
        Ok(columns)
    }

    /// Appends each conditioning variant's column to the covariates. Missing calls get the variant's entry in
    /// the pooled `means`, or this site's own mean if there are none.
    pub(super) fn add_conditioning(
        &self,
        analysis: &Analysis,
        means: &[f64],
        columns: &mut Columns,
    ) -> Result<(), String> {
        for (place, named) in analysis.conditioning.iter().enumerate() {
            let (halved, mean) = (analysis.is_hemizygous(named.variant), means.get(place).copied());
            let values = conditioning_column(self.dosages(named)?, halved, mean, columns);
            columns.covariates.push(Covariate { name: named.name.clone(), values });
        }
        columns.restore_invariants();
        Ok(())
    }

    /// Converts the result of [`Self::columns_without`] to the form that the disclosure checks
    /// examine.
    pub(super) fn to_checked(
        &self,
        analysis: &Analysis,
        mut columns: Columns,
    ) -> Result<Vec<Column>, String> {
        // Missing calls stay NaN, because a pooled mean would change with any site's data.
        let first = columns.covariates.len();
        self.add_conditioning(
            analysis,
            &vec![f64::NAN; analysis.conditioning.len()],
            &mut columns,
        )?;
        // The analyst chooses a variant's name, so it must not pass for a registered covariate's.
        for variant in &mut columns.covariates[first..] {
            variant.name = Column::name_of_variant(&variant.name);
        }
        let is_registered = |column: &str| {
            let level_of = column.split_once('=').map(|(name, _)| name);
            let level_of = level_of.filter(|name| analysis.categorical.iter().any(|c| c == name));
            is_registered(&self.registered, level_of.unwrap_or(column))
        };
        Ok(checked_columns(columns, analysis, is_registered))
    }
}

/// Returns whether `covariate` is among the `registered` ones. Ranks depend on who is analysed, so
/// they cannot be checked once for all scans.
pub(super) fn is_registered(registered: &[String], covariate: &str) -> bool {
    registered.iter().any(|name| name == covariate)
        && cofit_core::decile_argument(covariate).is_none()
        && !Expression::parse(covariate).is_ok_and(|expression| expression.has_rint())
}

impl ColumnSource for SiteData {
    fn people(&self) -> &[String] {
        &self.manifest.samples
    }

    fn withdrawn(&self) -> &[bool] {
        &self.inputs.withdrawn.flags
    }

    fn scan(&self, recipe: &[u8], left_out: &[bool]) -> Result<Vec<Column>, String> {
        let recipe = Recipe::from_stored(recipe).map_err(|e| e.to_string())?;
        self.to_checked(recipe.model.analysis(), self.columns_without(&recipe, left_out)?)
    }

    fn earlier_scan(&self, stored: &[u8], left_out: &[bool]) -> Vec<Column> {
        // Only a separation lets the other columns depend on the conditioning variants.
        let without_variants = || {
            let recipe = Recipe::from_stored(stored).ok().filter(|it| it.separations.is_empty())?;
            let recipe = Recipe { list: None, ..recipe };
            let analysis = Analysis { conditioning: Vec::new(), ..recipe.model.analysis().clone() };
            self.to_checked(&analysis, self.columns_without(&recipe, left_out).ok()?).ok()
        };
        self.scan(stored, left_out).ok().or_else(without_variants).unwrap_or_default()
    }

    fn analysis(&self, recipe: &[u8]) -> Option<Analysis> {
        Some(Recipe::from_stored(recipe).ok()?.model.analysis().clone())
    }

    fn missing_calls(&self) -> Option<(&MissingCalls, VariantIndex)> {
        self.missing_calls.as_ref().map(|(missing, after_x)| (&**missing, *after_x))
    }

    fn variant_sample(&self) -> Option<&VariantSample> {
        self.variant_sample.as_deref()
    }

    fn holder_sets(&self) -> &[HolderSet] {
        &self.holder_sets
    }

    fn unlisted_neighbours(&self) -> &[[String; 2]] {
        &self.unlisted_neighbours
    }

    fn registered(&self, name: &str, role: Role) -> Result<Vec<f64>, String> {
        let (table, people) = (&*self.inputs.table, self.people());
        let level = name.split_once('=').filter(|_| !self.registered.iter().any(|r| r == name));
        let values = match (role, level) {
            (Role::SiteCategorical, _) => cofit_phenotypes::levels(table, people, name),
            (_, Some((column, level))) => cofit_phenotypes::has_level(table, people, column, level),
            (_, None) => cofit_phenotypes::values(table, people, name),
        };
        values.map_err(|e| e.to_string())
    }
}
