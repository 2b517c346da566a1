//! Lays the chromosomes end to end along the plot's horizontal axis. Coordinates on the axis are in
//! bases.

use std::ops::Range;

use cofit_core::VariantIndex;
use cofit_genotypes::VariantList;
use serde::Serialize;

/// The gap between chromosomes, as a share of their total length.
const GAP_SHARE: f64 = 0.003;

/// A chromosome's extent on the axis.
#[derive(Serialize)]
pub(crate) struct AxisChromosome {
    pub name: String,
    pub variants: Range<VariantIndex>,
    /// The number to add to a base-pair position to get its coordinate.
    pub offset: f64,
    /// The coordinate of the first variant.
    pub from: f64,
    /// The coordinate of the last variant.
    pub to: f64,
}

pub(crate) fn lay_out(list: &VariantList) -> Vec<AxisChromosome> {
    let mut chromosomes = list.chromosomes();
    chromosomes.retain(|(_, variants)| !variants.is_empty());
    let ends = |variants: &Range<u32>| {
        [variants.start, variants.end - 1].map(|variant| f64::from(list.position(variant)))
    };
    let lengths = chromosomes.iter().map(|(_, variants)| ends(variants));
    let gap = (GAP_SHARE * lengths.map(|[first, last]| last - first).sum::<f64>()).ceil().max(1.0);
    let mut next = 0.0;
    let place = |(name, variants)| {
        let ([first, last], from) = (ends(&variants), next);
        let to = from + last - first;
        next = to + gap;
        AxisChromosome { name, variants, offset: from - first, from, to }
    };
    chromosomes.into_iter().map(place).collect()
}

/// Returns the variants between two coordinates on the axis, inclusive.
pub(crate) fn variants_between(
    genome: &[AxisChromosome],
    list: &VariantList,
    from: f64,
    to: f64,
) -> Range<VariantIndex> {
    let parts = genome.iter().map(|it| it.between(list, from - it.offset, to - it.offset));
    parts.filter(|part| !part.is_empty()).reduce(|all, next| all.start..next.end).unwrap_or(0..0)
}

impl AxisChromosome {
    /// Returns the chromosome's variants between two base-pair positions, inclusive.
    pub(crate) fn between(&self, list: &VariantList, first: f64, last: f64) -> Range<VariantIndex> {
        let start = list.partition_point(&self.variants, |at| f64::from(at) < first);
        start..list.partition_point(&self.variants, |at| f64::from(at) <= last)
    }
}
