//! Cuts a chromosome into blocks as its variants stream past, holding only a few megabases of the panel.

use std::cmp::Reverse;
use std::ops::Range;

use rayon::prelude::*;

use super::PanelVariant;
use super::alleles::pool_alleles;
use super::cluster::{Clustering, cluster};
use super::edges::pool_edges;
use crate::bits::Haplotypes;
use crate::model::Block;

/// How far from a block, in [`PanelVariant::place`], a variant may still split its states.
const FLANK: f64 = 0.6;
/// Blocks are pooled this many at a time, in parallel.
const BATCH: usize = 64;

/// In cM or Mb, whichever comes first. Shorter blocks impute better, but a large panel has more states in each to
/// pay for, and gains less: 0.01 for 1,000 haplotypes, and 0.028 for 65,000.
fn block_length(haplotypes: usize) -> f64 {
    0.015 * (haplotypes as f64 / 5000.0).sqrt().sqrt()
}

pub struct Blocker {
    haplotypes: usize,
    min_pool: u32,
    variants: Vec<PanelVariant>,
    /// The blocks not yet pooled, as ranges of `variants`. The last is still growing.
    waiting: Vec<Range<usize>>,
    previous: Option<Clustering>,
}

impl Blocker {
    pub fn new(haplotypes: usize, min_pool: u32) -> Self {
        Self { haplotypes, min_pool, variants: Vec::new(), waiting: Vec::new(), previous: None }
    }

    /// Takes the next variant, and returns the blocks that have now seen all of their flanks.
    pub fn push(&mut self, variant: PanelVariant) -> Vec<Block> {
        let index = self.variants.len();
        let near = |first: &PanelVariant| {
            let megabases = f64::from(variant.locus.position - first.locus.position) / 1e6;
            (variant.cm - first.cm).max(megabases) < block_length(self.haplotypes)
        };
        match self.waiting.last_mut() {
            Some(block) if near(&self.variants[block.start]) => block.end += 1,
            _ => self.waiting.push(index..index + 1),
        }
        let place = variant.place();
        self.variants.push(variant);
        match self.waiting.get(BATCH) {
            Some(next) if place - self.variants[next.start].place() > FLANK => self.pool(BATCH),
            _ => Vec::new(),
        }
    }

    pub fn finish(mut self) -> Vec<Block> {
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
        self.forget_passed();
        pooled
    }

    /// The block's own variants by falling frequency, which follows the genealogy down, then its flanks outwards.
    fn candidates(&self, own: Range<usize>) -> Vec<&Haplotypes> {
        let (start, end) = (self.variants[own.start].place(), self.variants[own.end - 1].place());
        let before = self.variants[..own.start]
            .iter()
            .rev()
            .map(|variant| (start - variant.place(), variant));
        let after = self.variants[own.end..].iter().map(|variant| (variant.place() - end, variant));
        let within = |&(distance, _): &(f64, _)| distance <= FLANK;
        let mut flanks: Vec<_> =
            before.take_while(within).chain(after.take_while(within)).collect();
        flanks.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut own: Vec<&Haplotypes> =
            self.variants[own].iter().map(|variant| &variant.minor).collect();
        own.sort_by_cached_key(|minor| Reverse(minor.count()));
        own.extend(flanks.iter().map(|(_, variant)| &variant.minor));
        own
    }

    fn forget_passed(&mut self) {
        let Some(next) = self.waiting.first() else { return };
        let start = self.variants[next.start].place();
        let passed = self.variants.partition_point(|variant| start - variant.place() > FLANK);
        self.variants.drain(..passed);
        self.waiting.iter_mut().for_each(|block| *block = block.start - passed..block.end - passed);
    }
}
