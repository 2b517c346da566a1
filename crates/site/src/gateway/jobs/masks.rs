//! The job that fits a scan's burden masks.
//!
//! Neither the analyst nor the coordinator chooses a mask. The frozen list has the genes, and the sites repeat their
//! units' fits to learn which of those the scan publishes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, CallStats, Digest, Outcome, SecureSum, SiteSet, VariantIndex};
use cofit_genotypes::GeneTable;
use cofit_protocol::{BATCH_VARIANTS, Masks, published_frequency};
use cofit_regression::{MaskColumn, MaskModel, WeightlessPeople};
use cofit_worker::list_query::ListQuery;
use futures::{StreamExt, stream};

use super::batch::BatchJob;
use super::earlier_plans::PLANNED_BY_EARLIER_RELEASE;
use super::recipe::disallowed_column;
use super::site_job::SiteJob;
use super::{
    DeclineReason, GatewayState, VerifiedPlan, admitted_columns, frozen_genotypes, variant_list,
};
use crate::blocking::block_in_place_future;
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::rounds::RemoteSum;

/// The most units whose fits are repeated at once.
const UNITS_PER_STEP: usize = 4 * BATCH_VARIANTS as usize;
/// The bytes that the masks of one step take at all sites together, unless that leaves fewer than the least number.
const BYTES_PER_STEP: usize = 1 << 28;
/// The least and the greatest number of masks in a step.
const MASKS_PER_STEP: (usize, usize) = (32, 1024);
/// The number of units whose dosages are on their way from the workers.
const UNITS_READ_AHEAD: usize = 16;

/// Fits the masks of this plan's scan.
pub(super) struct MasksJob(pub Arc<VerifiedPlan>);

impl SiteJob for MasksJob {
    fn subject(&self) -> Digest {
        Digest::of("cofit masks job", &self.0.digest)
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        Some(&self.0.scan.freeze)
    }

    fn reads(&self, chunk: u32) -> bool {
        let in_chunk = chunk * CHUNK_VARIANTS..(chunk + 1) * CHUNK_VARIANTS;
        self.0.scan.request.variants.overlaps(&in_chunk)
    }

    fn pins_its_inputs(&self) -> bool {
        true
    }

    async fn run(&self, sites: SiteSet, sum: &mut RemoteSum) {
        let site = sum.sender.site.clone();
        let record = block_in_place_future(self.fit(&site, sites, sum)).await;
        super::finish(sum, record).await;
    }
}

impl std::fmt::Display for MasksJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the burden masks of scan {:.12}", self.0.scan.digest)
    }
}

impl MasksJob {
    /// Checks that the plan asks for masks, and may still be used.
    fn check(&self, site: &GatewayState, sites: &SiteSet) -> Result<(), DeclineReason> {
        let (plan, scan) = (&*self.0, &*self.0.scan);
        site.check_not_cancelled(scan.digest)?;
        if !scan.request.fits_masks() || *sites != plan.sites || *sites != scan.request.sites {
            return Err("the scan did not ask for these masks".into());
        } else if plan.is_from_earlier_release {
            return Err(PLANNED_BY_EARLIER_RELEASE.into());
        }
        scan.request.check_masks()?;
        let refusal = disallowed_column(site, &plan.admitted.recipe.model);
        if refusal.is_empty() { Ok(()) } else { Err(refusal.into()) }
    }

    /// Returns the units of each mask that has several, and the calls of each unit that has an estimate.
    async fn find_masks(
        &self,
        site: &GatewayState,
        mut table: GeneTable,
        sum: &mut impl SecureSum,
    ) -> Result<(Vec<Vec<VariantIndex>>, BTreeMap<VariantIndex, CallStats>), DeclineReason> {
        let request = &self.0.scan.request;
        // A scan of part of a gene would choose its masks, and so learn how many people carry any two units.
        table
            .genes
            .retain(|gene| gene.units.iter().all(|it| request.variants.contains(it.variant)));
        let units = table.genes.iter().flat_map(|gene| &gene.units).map(|unit| unit.variant);
        let (units, mut calls) = (Vec::from_iter(BTreeSet::from_iter(units)), BTreeMap::new());
        for units in units.chunks(UNITS_PER_STEP) {
            for row in Box::pin(BatchJob::unsigned_rows(site, &self.0, units, sum)).await? {
                if let Outcome::Fitted(stats, _) = row.outcome {
                    calls.insert(row.variant, stats);
                }
            }
        }
        let frequency = |unit| Some(published_frequency(calls.get(&unit)?.alt_frequency));
        let segment_of = |unit: &VariantIndex| request.analysis.segment_of(*unit);
        let has_one_model =
            |units: &Vec<_>| units.iter().all(|it| segment_of(it) == segment_of(&units[0]));
        let masks = table.genes.iter().flat_map(|gene| table.masks(gene, frequency));
        let masks = masks.map(|mask| mask.units).filter(|it| it.len() > 1 && has_one_model(it));
        Ok((Vec::from_iter(BTreeSet::from_iter(masks)), calls))
    }

    async fn fit(
        &self,
        site: &GatewayState,
        sites: SiteSet,
        sum: &mut impl SecureSum,
    ) -> Result<Masks, DeclineReason> {
        self.check(site, &sites)?;
        let (plan, scan, admitted) = (&*self.0, &*self.0.scan, &self.0.admitted);
        let manifest = &frozen_genotypes(site, &scan.freeze).await?;
        let table = variant_list::ask_once(site, manifest, ListQuery::Genes, sum).await?;
        let (masks, calls) = self.find_masks(site, table, sum).await?;

        let columns = admitted_columns::get(site, plan, manifest).await?;
        let step_bytes = 8 * admitted.null_model.sample_count().max(1) as usize;
        let per_step = (BYTES_PER_STEP / step_bytes).clamp(MASKS_PER_STEP.0, MASKS_PER_STEP.1);
        let dosage_bytes =
            8 * columns.analysed.len() * (per_step.min(masks.len()) + UNITS_READ_AHEAD);
        let _reservation = scan.link.reserve(3 * columns.size_bytes() + dosage_bytes);
        let weightless = admitted.details.0.weightless.as_ref();
        let weightless =
            weightless.map(|it| WeightlessPeople { people: it.people, cases: it.cases });
        let mut record = Masks::new(scan.digest, sites, admitted.null_model.residual_freedom());
        let segment_of = |units: &Vec<VariantIndex>| scan.request.analysis.segment_of(units[0]);
        for masks in masks.chunk_by(|a, b| segment_of(a) == segment_of(b)) {
            let null = match segment_of(&masks[0]) {
                None => &admitted.null_model,
                Some(at) => admitted.segment_models.get(at).ok_or("the plan lacks a model")?,
            };
            let model = MaskModel::new(null, &columns, weightless);
            for masks in masks.chunks(per_step) {
                let mut holders = BTreeMap::<_, Vec<_>>::new();
                for (place, units) in masks.iter().enumerate() {
                    units.iter().for_each(|&unit| holders.entry(unit).or_default().push(place));
                }
                let read = |(unit, places)| async move {
                    (unit, places, site.pool.dosages(manifest, unit).await)
                };
                let mut units = stream::iter(holders).map(read).buffered(UNITS_READ_AHEAD);
                let mut sums = vec![MaskColumn::default(); masks.len()];
                while let Some((unit, places, dosages)) = units.next().await {
                    let column = model.unit(dosages, calls[&unit]);
                    places.into_iter().for_each(|place: usize| sums[place].add(&column));
                }
                self.check(site, &record.sites)?;
                site.check_consent(manifest, &columns.counted())?;
                let estimates = model.fit(&sums, sum).await.map_err(|it| it.to_string())?;
                for (units, estimate) in masks.iter().zip(estimates) {
                    estimate.inspect(|&it| record.push(units, it));
                }
            }
        }
        // Nothing is signed after a withdrawal, even if its rounds began before.
        site.check_consent(manifest, &columns.counted())?;
        Ok(record)
    }
}
