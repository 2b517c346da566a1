//! Looks up a model's variants by position and alleles.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_genotypes::{AlleleMatch, ChromosomeKey, Variant, chromosome_key};

use crate::Error;
use crate::model::{Block, Model, ModelLocus};

/// A cursor over a model's variants. It keeps one chunk decoded, so lookups in genome order are
/// fast.
pub(super) struct VariantFinder<'a> {
    model: &'a Model,
    chromosomes: BTreeMap<ChromosomeKey, Range<usize>>,
    chunk: Option<usize>,
    blocks: Vec<Block>,
    /// The variants of the current chunk.
    loci: Vec<ModelLocus>,
    /// The model's index of the first of `loci`.
    first: u32,
}

impl<'a> VariantFinder<'a> {
    pub(super) fn new(model: &'a Model) -> Self {
        let mut chromosomes = BTreeMap::new();
        for (index, chunk) in model.manifest().chunks.iter().enumerate() {
            chromosomes.entry(chromosome_key(&chunk.chromosome)).or_insert(index..index).end =
                index + 1;
        }
        Self { model, chromosomes, chunk: None, blocks: Vec::new(), loci: Vec::new(), first: 0 }
    }

    /// Yields each of the model's chromosomes, with its name and the indices of its variants.
    pub(super) fn chromosomes(&self) -> impl Iterator<Item = (&ChromosomeKey, &str, Range<u32>)> {
        self.chromosomes.iter().map(|(key, chunks)| {
            let name = self.model.manifest().chunks[chunks.start].chromosome.as_str();
            (key, name, self.model.variants_of(chunks.clone()))
        })
    }

    /// Moves to the chunk that spans a position. Returns `false` if there is none.
    pub(super) fn seek(&mut self, chromosome: &str, position: u32) -> Result<bool, Error> {
        let Some(range) = self.chromosomes.get(&chromosome_key(chromosome)) else {
            return Ok(false);
        };
        let entries = &self.model.manifest().chunks[range.clone()];
        let index = entries.partition_point(|entry| entry.positions[1] < position);
        if entries.get(index).is_none_or(|entry| position < entry.positions[0]) {
            return Ok(false);
        }
        let chunk = range.start + index;
        if self.chunk != Some(chunk) {
            self.blocks = self.model.blocks(chunk)?;
            self.loci = self
                .blocks
                .iter()
                .flat_map(|block| &block.variants)
                .map(|v| v.locus.clone())
                .collect();
            (self.chunk, self.first) = (Some(chunk), self.model.variants_of(chunk..chunk).start);
        }
        Ok(true)
    }

    /// Compares the variant with those of the current chunk, which have their indices in the model.
    pub(super) fn find(&self, variant: &Variant) -> AlleleMatch {
        let (first, last) = (variant.position, variant.trimmed().position);
        let start = self.loci.partition_point(|locus| locus.position < first);
        let end = self.loci.partition_point(|locus| locus.position <= last);
        let listed = (start..end).map(|index| {
            let ModelLocus { position, id, reference, alternate } = &self.loci[index];
            (
                self.first + index as u32,
                Variant { position: *position, id, reference, alternate, ..*variant },
            )
        });
        AlleleMatch::find(*variant, listed)
    }

    /// Estimates the panel's frequency of ALT from the pooled counts of a variant in the current
    /// chunk, given its index in the model.
    pub(super) fn frequency(&self, number: u32) -> Result<f32, Error> {
        let mut variants =
            self.blocks.iter().flat_map(|block| block.variants.iter().map(move |v| (block, v)));
        let (block, variant) =
            variants.nth((number - self.first) as usize).expect("the index came from these blocks");
        let manifest = self.model.manifest();
        let alt_probabilities =
            block.tree().and_then(|tree| variant.alt_probabilities(&tree, manifest.min_pool));
        let (mut start, mut alt) = (0, 0.0);
        for step in alt_probabilities.map_err(|problem| self.model.damaged(problem))? {
            alt += block.states[start..step.end as usize]
                .iter()
                .map(|s| s.haplotypes as f32)
                .sum::<f32>()
                * step.alt;
            start = step.end as usize;
        }
        Ok(alt / manifest.haplotypes() as f32)
    }
}
