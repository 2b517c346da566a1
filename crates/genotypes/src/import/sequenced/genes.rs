//! Finds the genes that a batch was not sequenced in, as after a panel, another capture kit or a lost file.

use std::collections::BTreeSet;

use cofit_core::SiteWarning;

use super::batch::{Batch, Reach};
use super::{MIN_EXPECTED, MIN_SHOWN_CARRIERS, Sequenced};
use crate::import::matching::SourceRecord;
use crate::import::site_files::SiteFiles;
use crate::import::warnings::ImportWarnings;
use crate::variants::PoolMembers;
use crate::{GeneUnits, Variant, chromosome_key};

/// From this many records in a typical gene that has any, chance leaves hardly a gene without one.
const MIN_RECORDS_IN_FULL_GENE: u32 = 5;

/// A batch lacks part of a gene if chance leaves such a gap with less than this probability. Among 20,000 genes, that
/// doubts a sound one in one batch of fifty.
const MAX_GAP_PROBABILITY: f64 = 1e-6;

/// Counts each batch's records in each gene.
pub(super) struct GeneRecords {
    pub members: PoolMembers,
    /// For each batch, one record of each of the pools' variants that it has, in ascending order of those.
    pub held: Vec<Vec<SourceRecord>>,
    /// The number of each gene's variants, listed or pooled.
    sizes: Vec<u32>,
    /// For each batch, the number of each gene's variants that it has records of.
    counts: Vec<Vec<u32>>,
    /// For each gene, its pools' variants that any batch has records of, in ascending order.
    seen: Vec<Vec<u32>>,
}

fn genes_of<'a>(site: &'a SiteFiles) -> &'a [GeneUnits] {
    site.import.list.genes().map_or(&[], |table| &table.genes)
}

impl GeneRecords {
    pub(super) fn new(
        site: &SiteFiles,
        all: &Sequenced,
        members: PoolMembers,
        mut held: Vec<Vec<SourceRecord>>,
    ) -> Self {
        let count = |pooled: &mut dyn Iterator<Item = u32>, has_listed: &dyn Fn(u32) -> bool| {
            let listed = |gene: &GeneUnits| {
                gene.units.iter().filter(|it| !it.is_pool && has_listed(it.variant)).count() as u32
            };
            let mut counts = Vec::from_iter(genes_of(site).iter().map(listed));
            let genes = pooled.flat_map(|member| all.genes_of(members.pools[member as usize]));
            genes.for_each(|gene| counts[gene as usize] += 1);
            counts
        };
        let sizes = count(&mut (0..members.list.len()), &|_| true);
        let counts = all.batches.iter().zip(&mut held).map(|(batch, held)| {
            held.sort_by_key(|it| it.variant);
            held.dedup_by_key(|it| it.variant);
            count(&mut held.iter().map(|it| it.variant), &|variant| {
                batch.has_record_of(site, variant)
            })
        });
        let counts = counts.collect();
        let mut seen = vec![Vec::new(); sizes.len()];
        for member in BTreeSet::from_iter(held.iter().flatten().map(|it| it.variant)) {
            all.genes_of(members.pools[member as usize])
                .for_each(|gene| seen[gene as usize].push(member));
        }
        Self { members, held, sizes, counts, seen }
    }

    /// Notes in each batch which genes it lacks, and warns about those within its targets.
    ///
    /// A batch lacks a run of genes in which it has no record, although it should have many. It then also lacks
    /// the adjacent genes in which it has only a few, so that no rare record decides where the run ends.
    ///
    /// One gene can differ between cases and controls. So where the regions are known, one gene that the site's other
    /// batches have, or a part of it, is no evidence.
    pub(super) fn doubt_lacking(
        &self,
        site: &SiteFiles,
        batches: &mut [Batch],
        warnings: &mut ImportWarnings,
    ) {
        let (list, genes) = (site.import.list, genes_of(site));
        let mut in_order = Vec::from_iter(0..genes.len());
        in_order.sort_by_key(|&gene| genes[gene].place());
        let people = Vec::from_iter(batches.iter().map(|it| it.people));
        for (number, batch) in batches.iter_mut().enumerate() {
            let (counts, chromosome_of) =
                (&self.counts[number], |gene: usize| list.get(genes[gene].place()).chromosome);
            let is_targeted = |&gene: &usize| match &batch.reach {
                Reach::Regions(regions) => {
                    regions.meet(chromosome_of(gene), self.members.genes[gene].span.clone())
                }
                Reach::Nowhere | Reach::Genes | Reach::Genome => true,
            };
            let has_chromosome = |&gene: &usize| !batch.files_at(genes[gene].place()).is_empty();
            let (targeted, outside): (Vec<_>, Vec<_>) =
                in_order.iter().copied().filter(has_chromosome).partition(is_targeted);
            let share = self.share_of_variants(counts, &targeted);
            let expected = |&gene: &usize| {
                // The number of distinct variants grows more slowly than that of the people.
                let scaled = |(counts, &others): (&Vec<u32>, &usize)| {
                    f64::from(counts[gene]) * (batch.people as f64 / others as f64).min(1.0)
                };
                self.counts
                    .iter()
                    .zip(&people)
                    .map(scaled)
                    .fold(share * f64::from(self.sizes[gene]), f64::max)
            };
            let is_sparse = |gene: usize| counts[gene] < MIN_SHOWN_CARRIERS as u32;
            let knows_regions = matches!(batch.reach, Reach::Genome | Reach::Regions(_));
            let may_differ =
                |gene: &&usize| knows_regions && self.counts.iter().any(|it| it[**gene] > 0);
            let has_lost_genes = |run: &&[usize]| {
                run.split(|&gene| counts[gene] > 0).any(|empty| {
                    let explained =
                        empty.iter().filter(may_differ).map(expected).fold(0.0, f64::max);
                    empty.iter().map(expected).sum::<f64>() - explained >= MIN_EXPECTED
                })
            };
            let runs = targeted.chunk_by(|&a, &b| {
                is_sparse(a) && is_sparse(b) && chromosome_of(a) == chromosome_of(b)
            });
            let mut lacking = Vec::from_iter(runs.filter(has_lost_genes).flatten().copied());
            lacking.extend(targeted.iter().filter(|&&gene| self.lacks_part(batch, number, gene)));
            lacking.sort_unstable();
            lacking.dedup();
            if let Some(&first) = lacking.first() {
                let verdict = "some of its sequenced people lack genes, or parts of genes, in which they should have \
                               records, and have no dosages in those genes; the site should check that its files are \
                               whole and that its annotations fit them, or declare the regions that were sequenced \
                               as `targets`, and import again";
                let file = site.import.files[batch.files[0] as usize].display();
                let detail =
                    format!("{} genes in {file}, such as {}", lacking.len(), genes[first].name);
                let keys =
                    Vec::from_iter(lacking.iter().map(|&it| chromosome_key(chromosome_of(it))));
                warnings.add(SiteWarning::new("lacking genes", verdict, detail), &keys);
            }
            batch.lacking_genes.extend(lacking.into_iter().chain(outside).map(|it| it as u32));
            batch
                .empty_genes
                .extend(targeted.into_iter().filter(|&it| counts[it] == 0).map(|it| it as u32));
        }
    }

    /// Returns whether the batch with this `number` lacks a part of `gene` in which the site's others have many
    /// records. Its pools would then have fewer carriers than theirs.
    fn lacks_part(&self, batch: &Batch, number: usize, gene: usize) -> bool {
        let (seen, is_held) = (&self.seen[gene], |it: &u32| {
            self.held[number].binary_search_by_key(it, |it| it.variant).is_ok()
        });
        let held = seen.iter().filter(|it| is_held(it)).count();
        let longest = seen.split(is_held).map(<[u32]>::len).max().unwrap_or(0);
        let is_outside = |it: &&u32| {
            let Variant { chromosome, position, .. } = self.members.list.get(**it);
            matches!(&batch.reach, Reach::Regions(regions) if !regions.meet(chromosome, position..=position))
                && !is_held(it)
        };
        let outside = seen.iter().filter(is_outside).count();
        // Kits differ a little in most genes, which counts once the records missed exceed the others' standard deviation.
        let missed = (outside * held) as f64 / (seen.len() - outside).max(1) as f64;
        let probability =
            (held + 1) as f64 * (1.0 - longest as f64 / seen.len() as f64).powi(held as i32);
        matches!(batch.reach, Reach::Genes) && probability < MAX_GAP_PROBABILITY
            || outside >= MIN_SHOWN_CARRIERS && missed * missed >= held as f64
    }

    /// Returns the share of a sequenced gene's variants that a batch with these `counts` has records of.
    fn share_of_variants(&self, counts: &[u32], genes: &[usize]) -> f64 {
        let records: u32 = genes.iter().map(|&gene| counts[gene]).sum();
        let with_records = genes.iter().filter(|&&gene| counts[gene] > 0).count() as u32;
        let are_full = records >= MIN_RECORDS_IN_FULL_GENE * with_records;
        let sequenced = genes.iter().filter(|&&gene| counts[gene] > 0 || !are_full);
        f64::from(records) / f64::from(sequenced.map(|&gene| self.sizes[gene]).sum::<u32>().max(1))
    }
}
