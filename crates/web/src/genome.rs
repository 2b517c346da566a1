//! The plot's horizontal axis: the chromosomes end to end, in bases.

use std::ops::Range;

use cofit_core::VariantIndex;
use cofit_genotypes::VariantList;
use serde::Serialize;

/// The gap between chromosomes, as a share of all their lengths.
const GAP: f64 = 0.003;

#[derive(Serialize)]
pub struct Chromosome {
    pub name: String,
    pub variants: Range<VariantIndex>,
    /// Added to a position, it gives the place on the axis.
    pub offset: f64,
    /// The places of the first and the last variant.
    pub from: f64,
    pub to: f64,
}

pub fn lay_out(list: &VariantList) -> Vec<Chromosome> {
    let mut chromosomes = list.chromosomes();
    chromosomes.retain(|(_, variants)| !variants.is_empty());
    let ends = |variants: &Range<u32>| {
        [variants.start, variants.end - 1].map(|variant| f64::from(list.position(variant)))
    };
    let lengths = chromosomes.iter().map(|(_, variants)| ends(variants));
    let gap = (GAP * lengths.map(|[first, last]| last - first).sum::<f64>()).ceil().max(1.0);
    let mut next = 0.0;
    let place = |(name, variants)| {
        let ([first, last], from) = (ends(&variants), next);
        let to = from + last - first;
        next = to + gap;
        Chromosome { name, variants, offset: from - first, from, to }
    };
    chromosomes.into_iter().map(place).collect()
}

impl Chromosome {
    /// Its variants from one position to another, ends included.
    pub fn between(&self, list: &VariantList, first: f64, last: f64) -> Range<VariantIndex> {
        let start = list.partition_point(&self.variants, |at| f64::from(at) < first);
        start..list.partition_point(&self.variants, |at| f64::from(at) <= last)
    }
}
