//! The job that fits one part of a scan's burden masks.
//!
//! Neither the analyst nor the coordinator chooses a mask. The frozen list has the genes, and the sites repeat their
//! units' fits to learn which of those the scan publishes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, CallStats, Digest, Outcome, SecureSum, SiteSet, VariantIndex};
use cofit_genotypes::{GeneTable, GeneUnits, Unit};
use cofit_kernels::NonCarriers;
use cofit_protocol::{BATCH_VARIANTS, Masks, published_frequency};
use cofit_regression::{MaskModel, UnitPairs, WeightlessPeople};
use cofit_worker::list_query::ListQuery;

use super::batch::BatchJob;
use super::earlier_plans::PLANNED_BY_EARLIER_RELEASE;
use super::mask_blocks::{Block, BlockReader, Units, separate_groups};
use super::recipe::disallowed_column;
use super::site_job::SiteJob;
use super::{
    DeclineReason, GatewayState, VerifiedPlan, absent_sites, admitted_columns, frozen_genotypes,
    variant_list,
};
use crate::blocking::block_in_place_future;
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::rounds::RemoteSum;

/// The most units whose fits are repeated at once.
const UNITS_PER_STEP: usize = 4 * BATCH_VARIANTS as usize;
/// How often a job holds its scan's columns: as they were admitted, as a design, by rows, and twice for the kernels.
const COPIES_OF_COLUMNS: usize = 5;

/// Fits one part of the masks of this plan's scan.
pub(super) struct MasksJob {
    pub plan: Arc<VerifiedPlan>,
    pub part: u32,
    pub has_own_planes: bool,
}

impl SiteJob for MasksJob {
    fn subject(&self) -> Digest {
        Digest::of("cofit masks job", &(self.plan.digest, self.part, self.has_own_planes))
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        Some(&self.plan.scan.freeze)
    }

    fn reads(&self, chunk: u32) -> bool {
        let in_chunk = chunk * CHUNK_VARIANTS..(chunk + 1) * CHUNK_VARIANTS;
        self.plan.scan.request.variants.overlaps(&in_chunk)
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
        write!(f, "part {} of the burden masks of scan {:.12}", self.part, self.plan.scan.digest)
    }
}

impl MasksJob {
    /// Checks that the plan asks for masks, and may still be used.
    fn check(&self, site: &GatewayState, sites: &SiteSet) -> Result<(), DeclineReason> {
        let (plan, scan) = (&*self.plan, &*self.plan.scan);
        site.check_not_cancelled(scan.digest)?;
        if !scan.request.mask_parts().contains(&self.part)
            || *sites != plan.sites
            || *sites != scan.request.sites
        {
            return Err("the scan did not ask for these masks".into());
        } else if plan.is_from_earlier_release {
            return Err(PLANNED_BY_EARLIER_RELEASE.into());
        }
        scan.request.check_masks()?;
        let refusal = disallowed_column(site, &plan.admitted.recipe.model);
        if refusal.is_empty() { Ok(()) } else { Err(refusal.into()) }
    }

    /// Returns the genes of this part. Those that overlap are in one part, so that the rule on pairs sees all masks
    /// of a unit.
    fn genes<'a>(&self, table: &'a GeneTable) -> Vec<&'a GeneUnits> {
        let request = &self.plan.scan.request;
        // A scan of part of a gene would choose its masks, and so learn how many people carry any two units. One that
        // lacks a gene could part the pairs of another with which it shares a unit.
        let (mut genes, mut lacking) = (Vec::from_iter(&table.genes), BTreeSet::new());
        loop {
            let is_lacking =
                |it: &Unit| !request.variants.contains(it.variant) || lacking.contains(&it.variant);
            let partial =
                Vec::from_iter(genes.extract_if(.., |gene| gene.units.iter().any(is_lacking)));
            if partial.is_empty() {
                break;
            }
            lacking.extend(partial.iter().flat_map(|gene| &gene.units).map(|it| it.variant));
        }
        let span =
            |gene: &&GeneUnits| [gene.units[0].variant, gene.units[gene.units.len() - 1].variant];
        genes.sort_by_key(span);
        let groups =
            separate_groups(&genes, span, genes.len().div_ceil(request.mask_parts().len()));
        groups.get(self.part as usize).map_or(Vec::new(), |it| it.to_vec())
    }

    /// Returns the units of each mask that has several, in ascending order, and the calls of each unit that has an
    /// estimate.
    async fn find_masks(
        &self,
        site: &GatewayState,
        table: &GeneTable,
        sum: &mut impl SecureSum,
    ) -> Result<(Vec<Units>, BTreeMap<VariantIndex, CallStats>), DeclineReason> {
        let (request, genes) = (&self.plan.scan.request, self.genes(table));
        let units = genes.iter().flat_map(|gene| &gene.units).map(|unit| unit.variant);
        let (units, mut calls) = (Vec::from_iter(BTreeSet::from_iter(units)), BTreeMap::new());
        for units in units.chunks(UNITS_PER_STEP) {
            let rows = BatchJob::unsigned_rows(site, &self.plan, units, self.has_own_planes, sum);
            for row in Box::pin(rows).await? {
                if let Outcome::Fitted(stats, _) = row.outcome {
                    calls.insert(row.variant, stats);
                }
            }
        }
        let frequency = |unit| Some(published_frequency(calls.get(&unit)?.alt_frequency));
        let segment_of = |unit: &VariantIndex| request.analysis.segment_of(*unit);
        let has_one_model =
            |units: &Vec<_>| units.iter().all(|it| segment_of(it) == segment_of(&units[0]));
        let masks = genes.into_iter().flat_map(|gene| table.masks(gene, frequency));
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
        let (plan, scan, admitted) = (&*self.plan, &*self.plan.scan, &self.plan.admitted);
        let manifest = &frozen_genotypes(site, &scan.freeze).await?;
        let table = variant_list::ask_once(site, manifest, ListQuery::Genes, sum).await?;
        let (masks, calls) = self.find_masks(site, &table, sum).await?;
        drop(table);

        let columns = admitted_columns::get(site, plan, manifest).await?;
        let _reservation = scan.link.reserve(COPIES_OF_COLUMNS * columns.size_bytes());
        let weightless = admitted.details.0.weightless.as_ref();
        let weightless =
            weightless.map(|it| WeightlessPeople { people: it.people, cases: it.cases });
        let mut record =
            Masks::new(&scan.request, sites, self.part, admitted.null_model.residual_freedom());
        let segment_of = |units: &Units| scan.request.analysis.segment_of(units[0]);
        for masks in masks.chunk_by(|a, b| segment_of(a) == segment_of(b)) {
            let null = match segment_of(&masks[0]) {
                None => &admitted.null_model,
                Some(at) => admitted.segment_models.get(at).ok_or("the plan lacks a model")?,
            };
            let model = MaskModel::new(null, &columns, weightless);
            let mut non_carriers = NonCarriers::new(model.design());
            let mut blocks = BlockReader::new(site, manifest, (&model, &calls), masks);
            while let Some(step) = blocks.next_step(sum).await {
                let _reservation = scan.link.reserve(step.iter().map(Block::size_bytes).sum());
                self.check(site, &record.sites)?;
                site.check_consent(manifest, &columns.counted())?;
                let (masks, pairs): (Vec<_>, Vec<_>) =
                    step.into_iter().map(|it| (it.masks, it.pairs)).unzip();
                let mut masks = Vec::from_iter(masks.into_iter().flatten());
                if absent_sites::applies(site) {
                    let mut allowed = UnitPairs::allow(&pairs, sum)
                        .await
                        .map_err(|it| it.to_string())?
                        .into_iter();
                    record.withheld +=
                        masks.extract_if(.., |_| allowed.next() != Some(true)).count() as u32;
                }
                let (units, sums): (Vec<_>, Vec<_>) = masks.into_iter().unzip();
                let estimates =
                    model.fit(&sums, &mut non_carriers, sum).await.map_err(|it| it.to_string())?;
                for (units, estimate) in units.into_iter().zip(estimates) {
                    estimate.inspect(|&it| record.push(units, it));
                }
            }
        }
        // Nothing is signed after a withdrawal, even if its rounds began before.
        site.check_consent(manifest, &columns.counted())?;
        Ok(record)
    }
}
