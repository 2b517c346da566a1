//! Divides a chromosome into blocks as its variants are read, with only a few megabases of the
//! panel in memory.

use std::cmp::Reverse;
use std::ops::Range;

use rayon::prelude::*;

use super::PanelVariant;
use super::alleles::pool_alleles;
use super::cluster::{Clustering, cluster};
use super::edges::pool_edges;
use crate::haplotype_set::HaplotypeSet;
use crate::model::Block;

/// How far outside a block, in [`PanelVariant::blended_cm`], a variant may be and still be used to
/// split its states.
const FLANK_CM: f64 = 0.6;
/// The number of blocks that are pooled in parallel at a time.
const BLOCKS_PER_PARALLEL_STEP: usize = 64;

/// Returns a block's maximum length, which applies both in cM and in Mb.
///
/// Shorter blocks impute better, but a large panel has more states in each and gains less. The
/// length is 0.01 for 1,000 haplotypes, and 0.028 for 65,000. It was tuned for r²
/// (`journal/panel-clustering.md`).
fn block_length(haplotypes: usize) -> f64 {
    0.015 * (haplotypes as f64 / 5000.0).sqrt().sqrt()
}

/// Buffers one chromosome's variants, and turns them into pooled blocks.
pub(super) struct BlockPartitioner {
    haplotypes: usize,
    min_pool: u32,
    variants: Vec<PanelVariant>,
    /// The blocks not yet pooled, as ranges of `variants`. The last is still growing.
    waiting: Vec<Range<usize>>,
    previous: Option<Clustering>,
}

impl BlockPartitioner {
    pub(super) fn new(haplotypes: usize, min_pool: u32) -> Self {
        Self { haplotypes, min_pool, variants: Vec::new(), waiting: Vec::new(), previous: None }
    }

    /// Adds the next variant, and returns any blocks that were pooled because their flanks are now
    /// complete.
    pub(super) fn push(&mut self, variant: PanelVariant) -> Vec<Block> {
        let index = self.variants.len();
        let near = |first: &PanelVariant| {
            let megabases = f64::from(variant.locus.position - first.locus.position) / 1e6;
            (variant.cm - first.cm).max(megabases) < block_length(self.haplotypes)
        };
        match self.waiting.last_mut() {
            Some(block) if near(&self.variants[block.start]) => block.end += 1,
            _ => self.waiting.push(index..index + 1),
        }
        let blended_cm = variant.blended_cm();
        self.variants.push(variant);
        match self.waiting.get(BLOCKS_PER_PARALLEL_STEP) {
            Some(next) if blended_cm - self.variants[next.start].blended_cm() > FLANK_CM => {
                self.pool(BLOCKS_PER_PARALLEL_STEP)
            }
            _ => Vec::new(),
        }
    }

    /// Pools the blocks that remain at the end of the chromosome.
    pub(super) fn finish(mut self) -> Vec<Block> {
        self.pool(self.waiting.len())
    }

    fn pool(&mut self, blocks: usize) -> Vec<Block> {
        let ranges: Vec<Range<usize>> = self.waiting.drain(..blocks).collect();
        let mut clusterings: Vec<Clustering> = ranges
            .par_iter()
            .map(|own| {
                cluster(self.candidates(own.clone()).into_iter(), self.haplotypes, self.min_pool)
            })
            .collect();
        let pooled =
            ranges.par_iter().zip(&clusterings).enumerate().map(|(index, (own, clustering))| {
                let own = &self.variants[own.clone()];
                let before = index
                    .checked_sub(1)
                    .map(|index| &clusterings[index])
                    .or(self.previous.as_ref());
                Block {
                    centre_cm: (own[0].cm + own[own.len() - 1].cm) / 2.0,
                    shape: clustering.shape.clone(),
                    states: clustering.states.clone(),
                    edges: before.map_or_else(Vec::new, |before| {
                        pool_edges(before, clustering, self.min_pool)
                    }),
                    variants: own
                        .iter()
                        .map(|variant| pool_alleles(variant, clustering, self.min_pool))
                        .collect(),
                }
            });
        let pooled = pooled.collect();
        self.previous = clusterings.pop();
        self.drop_passed_variants();
        pooled
    }

    /// Lists the variants on which to split a block's haplotypes, in the order in which to try
    /// them.
    ///
    /// The block's own come first, by decreasing frequency, which roughly follows the genealogy
    /// from its root. The flanking variants follow, by increasing distance.
    fn candidates(&self, own: Range<usize>) -> Vec<&HaplotypeSet> {
        let (start, end) =
            (self.variants[own.start].blended_cm(), self.variants[own.end - 1].blended_cm());
        let before = self.variants[..own.start]
            .iter()
            .rev()
            .map(|variant| (start - variant.blended_cm(), variant));
        let after =
            self.variants[own.end..].iter().map(|variant| (variant.blended_cm() - end, variant));
        let within = |&(distance, _): &(f64, _)| distance <= FLANK_CM;
        let mut flanks: Vec<_> =
            before.take_while(within).chain(after.take_while(within)).collect();
        flanks.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut own: Vec<&HaplotypeSet> =
            self.variants[own].iter().map(|variant| &variant.minor).collect();
        own.sort_by_cached_key(|minor| Reverse(minor.count()));
        own.extend(flanks.iter().map(|(_, variant)| &variant.minor));
        own
    }

    fn drop_passed_variants(&mut self) {
        let Some(next) = self.waiting.first() else { return };
        let start = self.variants[next.start].blended_cm();
        let passed =
            self.variants.partition_point(|variant| start - variant.blended_cm() > FLANK_CM);
        self.variants.drain(..passed);
        self.waiting.iter_mut().for_each(|block| *block = block.start - passed..block.end - passed);
    }
}
