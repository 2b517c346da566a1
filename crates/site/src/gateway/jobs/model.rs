//! Builds the model with which a site fits the variants of one segment of a scan.

use std::sync::Arc;

use cofit_core::{Coding, Columns, Covariate, ModelOptions, VariantIndex};
use cofit_phenotypes::{has_level, values};
use cofit_protocol::{ScanRequest, Selection};
use cofit_regression::{PartRules, ScanOptions, SiteModel, WeightlessPeople};

use super::absent_sites::{self, counted_groups};
use super::called_people;
use super::diploid::diploid_people;
use super::planes::Planes;
use super::{DeclineReason, GatewayState, VerifiedPlan, admitted_columns, frozen_genotypes};
use crate::blocking::block_in_place_future;
use crate::gateway::inputs::Inputs;
use crate::gateway::models::{ModelChoice, ReservedModel};
use crate::gateway::site_pcs::SitePcSource;
use crate::gateway::worker_pool::SharedModel;
use cofit_worker::memory_needs::ModelSize;
use cofit_worker::model_inputs::{ModelInputs, covariates_mut};

/// Returns the plan's model of this `choice`, which the first caller builds.
pub(super) async fn get(
    site: &GatewayState,
    plan: &VerifiedPlan,
    choice: ModelChoice,
) -> Result<ReservedModel, DeclineReason> {
    // Few jobs build a model, so the others should not carry that large future.
    let build = async { Box::pin(block_in_place_future(build(site, plan, choice))).await };
    plan.models.get(choice, build).await
}

/// Builds the site's model from the signed plan and the admitted columns, unless it exists already.
async fn build(
    site: &GatewayState,
    plan: &VerifiedPlan,
    choice: ModelChoice,
) -> Result<ReservedModel, DeclineReason> {
    let manifest = frozen_genotypes(site, &plan.scan.freeze).await?;
    super::notices::check_import_is_confirmed(&plan.scan, &manifest)?;
    let reserve = |model: Arc<SharedModel>| {
        let reservation = plan.scan.link.reserve_shared(model.size_bytes(), &model.charge);
        (model, Arc::new(reservation))
    };
    if let Some(model) = site.pool.find_model((plan.digest, choice)) {
        return Ok(reserve(model));
    }
    let ModelOptions { coding, case_frequencies, .. } = plan.scan.request.analysis.options;
    let variants = variants_of(&plan.scan.request, choice.segment);
    let x = &plan.scan.layout().x;
    let diploid = match coding != Coding::Additive && variants.overlaps(x) {
        true => diploid_people(site, &manifest, x).await?,
        false => Vec::new(),
    };
    let missing = match absent_sites::applies(site) {
        true => super::missing_calls::find(site, &manifest, &[&variants]).await?,
        false => Arc::default(),
    };
    let _permit;
    let mut columns;
    // Lost polygenic offsets take long to fit again, and other scans must not wait for that.
    if plan.admitted.details.0.source_scan.is_some() {
        columns = admitted_columns::get(site, plan, &manifest).await?;
        _permit = site.model_permits.acquire().await;
    } else {
        _permit = site.model_permits.acquire().await;
        columns = admitted_columns::get(site, plan, &manifest).await?;
    }
    let (null, segment) = match choice.segment {
        None => (&plan.admitted.null_model, None),
        Some(index) => (
            plan.admitted.segment_models.get(index).ok_or("the plan lacks a model")?,
            plan.scan.request.analysis.segments.get(index),
        ),
    };
    let cox = plan.admitted.details.0.cox.clone();
    let is_needed = |key: u8| cox.is_some() || segment.is_some_and(|it| it.chromosome == key);
    columns.offsets.retain(|&key, _| is_needed(key));

    // The scan goes on from its kept columns while the files are unreadable.
    let (files, samples) = (site.inputs(&manifest).ok(), &manifest.samples);
    let is_hemizygous = segment.is_some_and(|segment| segment.hemizygous);
    let planes = Planes { site, plan, is_hemizygous, are_own: choice.has_own_planes };
    let site_pcs = files.as_ref().and_then(|files| {
        let (withdrawn, analysis) = (&files.withdrawn.flags, plan.admitted.recipe.model.analysis());
        let source = SitePcSource { site, manifest: &manifest, withdrawn, analysis };
        (analysis.options.site_pcs > 0).then(|| source.kept())?
    });
    let files = files.as_ref().map(|files| (files, site_pcs.as_deref().unwrap_or_default()));
    let (ancestry, ancestry_parts) = planes.ancestry(files, samples, &columns)?;
    let dither_key = planes.dither_key(null)?;
    let consents = absent_sites::has_consented(site, &plan.admitted.details.0);
    let part_rules = PartRules {
        autosomes: plan.scan.layout().autosomes.clone(),
        differing_sets: absent_sites::differing_sets(site, plan),
        rounding_key: site.identity().keyed_digest("cofit rounding of cases' alleles", &[]),
    };
    let (patterns, all) =
        (|| missing.patterns().map(|it| |sample| it.is_called(sample)), missing.clone());
    let pattern_of = Arc::new(move |variant| all.pattern_of(variant));
    let share_rule = absent_sites::share_rule(site, &plan.scan, &columns, consents)
        .map(|rule| rule.with_batches(&columns, patterns(), pattern_of.clone()));
    let analysis = &plan.scan.request.analysis;
    let halved =
        Vec::from_iter(analysis.conditioning.iter().map(|it| analysis.is_hemizygous(it.variant)));
    let weightless = plan.admitted.details.0.weightless.as_ref();
    let weightless = weightless.map(|it| WeightlessPeople { people: it.people, cases: it.cases });
    let model = SiteModel::with_ancestry(null, &columns, ancestry)
        .with_options(ScanOptions { coding, case_frequencies, diploid }, part_rules)
        .with_cox(cox)
        .with_weightless(weightless)
        .with_dither_key(dither_key)
        .with_conditioning(&columns, &halved, &plan.admitted.conditioning_means)
        .with_share_rule(share_rule)
        .with_privacy_groups(counted_groups(site, plan));
    let called_people = absent_sites::applies(site).then(|| {
        let own = called_people::of_model(&columns, model.design(), is_hemizygous);
        called_people::tally(own, analysis, patterns(), pattern_of)
    });
    let model = model.with_called_people(called_people);

    let mut share = |samples: &[String]| {
        let covariates = take_covariates(&mut columns, files, samples);
        Vec::from_iter(covariates.map(|values| site.pool.share_covariate(values)))
    };
    let mut parts = match files {
        Some((files, _)) => files.table.with_samples(samples, share),
        None => share(samples),
    };
    let (covariates, size) =
        (parts.iter().map(|part| part.id).collect(), ModelSize::of(&columns, 0, coding));
    let inputs = ModelInputs {
        null: null.clone(),
        columns,
        covariates,
        ancestry: ancestry_parts.last().expect("an ancestry has a part").id,
        size,
        choices: model.design_choices(),
    };
    for part in ancestry_parts {
        if parts.iter().all(|other| other.id != part.id) {
            parts.push(part);
        }
    }
    let key = (plan.digest, choice);
    Ok(reserve(site.pool.register_model(key, manifest.clone(), model, inputs, parts, variants)))
}

/// Returns the requested variants in this segment, or those in none.
fn variants_of(request: &ScanRequest, segment: Option<usize>) -> Selection {
    let ScanRequest { analysis, variants, .. } = request;
    let edges = analysis.segments.iter().flat_map(|it| [it.variants.start, it.variants.end]);
    let mut edges = Vec::from_iter(edges.chain([0, VariantIndex::MAX]));
    edges.sort_unstable();
    let stretches = edges.windows(2).filter(|pair| analysis.segment_of(pair[0]) == segment);
    variants.within(stretches.map(|pair| pair[0]..pair[1]))
}

/// Takes the numeric covariates out of `columns`. Each gets everybody's values from the `files` if
/// those agree with it, so that scans of other people have the same vector.
fn take_covariates<'a>(
    columns: &'a mut Columns,
    files: Option<(&'a Inputs, &'a [Covariate])>,
    samples: &'a [String],
) -> impl Iterator<Item = Vec<f64>> + 'a {
    let analysed = columns.analysed.clone();
    covariates_mut(columns).map(move |(name, own)| {
        let agrees = |whole: &Vec<f64>| {
            let mut pairs = whole.iter().zip(&*own).zip(&analysed);
            pairs.all(|((a, b), &is_analysed)| !is_analysed || a.to_bits() == b.to_bits())
        };
        let whole = files.and_then(|files| whole_column(files, samples, name)).filter(agrees);
        let own = std::mem::take(own);
        whole.unwrap_or(own)
    })
}

/// Returns the values of the covariate or the dummy with this name, for all who have not withdrawn.
fn whole_column(
    (files, site_pcs): (&Inputs, &[Covariate]),
    samples: &[String],
    name: &str,
) -> Option<Vec<f64>> {
    let mut whole = match (site_pcs.iter().find(|it| it.name == name), name.split_once('=')) {
        (Some(component), _) => Ok(component.values.clone()),
        (_, Some((column, level))) => has_level(&files.table, samples, column, level),
        _ => values(&files.table, samples, name),
    }
    .ok()?;
    let withdrawn = whole.iter_mut().zip(&files.withdrawn.flags).filter(|(_, has)| **has);
    withdrawn.for_each(|(value, _)| *value = 0.0);
    Some(whole)
}
