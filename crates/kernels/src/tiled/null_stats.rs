//! Computes the first pass over a variant: its counts and its products with the null fit.
//!
//! The pooled mean is not known yet, so dosages are centred on the site's major homozygote. A rare
//! variant's non-carriers then contribute zero to every product, and only its carriers are visited.

use cofit_regression::{CrossProducts, DosageCounts, NullStats};

use super::counts::{CallCounter, SampleMask};
use super::decoder::{CarrierList, DosageSource, VariantSlot};
use super::design::RowMajorDesign;
use super::dosage_slice::{Centre, DosageValues};
use super::products::{GROUP_VARIANTS, TILE_VECTORS, TileColumn, add_each, add_products};
use super::tile::DesignTile;
use super::tile_loop::{Kernel, TileLoop, zeroed_columns};
use super::{FusedRun, VariantRequest, VariantResult, VariantResults};
use crate::simd::{Real, SimdVector};

/// Only the carriers are visited if there is at most one in this many samples. Tuned, not derived:
/// it is roughly the cost of a carrier relative to a sample that is read in order.
const MIN_SAMPLES_PER_CARRIER: usize = 25;

// These are the indices of a column's scalar accumulators.
const WITH_RESIDUAL: usize = 0;
const SQUARES: usize = 1;
const THIRD_MOMENT: usize = 2;
const SCALARS: usize = 3;

/// Answers the requests on rare and absent variants at once, and adds a visitor to `fused` for the
/// others. Each request gives the number beyond which carriers need not be counted.
pub(super) fn plan<'a, V: SimdVector>(
    design: &'a RowMajorDesign,
    requests: Vec<VariantRequest<'a, u32>>,
    fused: &mut FusedRun<'a, '_>,
) -> Option<()> {
    let mut tile_loop = TileLoop::new(design, NullStatsKernel::<V, 1>::new(design));
    let mut groups: Vec<Vec<NullStatsVariant<V>>> = Vec::new();
    for VariantRequest { id, slot, parameters: &enough } in requests {
        if fused.decoder.is_absent(slot) {
            fused.results[id] = Some(VariantResult::NullStats(absent(design)));
        } else if let Some(carriers) = fused.decoder.rare(slot, MIN_SAMPLES_PER_CARRIER) {
            fused.results[id] =
                Some(VariantResult::NullStats(rare(&mut tile_loop, design, carriers)?));
        } else {
            let (major_homozygote, counter) =
                (Centre::at(fused.decoder.major_homozygote(slot)), CallCounter::new(enough));
            let variant = NullStatsVariant { id, slot, major_homozygote, counter };
            match groups.last_mut() {
                Some(group) if group.len() < GROUP_VARIANTS => group.push(variant),
                _ => groups.push(vec![variant]),
            }
        }
    }
    let answer = |group: &Vec<NullStatsVariant<V>>, sums: &[f64], results: &mut VariantResults| {
        for (index, NullStatsVariant { id, major_homozygote, counter, .. }) in
            group.iter().enumerate()
        {
            let null_stats = null_stats::<GROUP_VARIANTS>(
                design,
                major_homozygote.dosage,
                counter.finish(),
                sums,
                index,
            );
            results[*id] = Some(VariantResult::NullStats(null_stats));
        }
    };
    fused.visitors.extend(
        TileLoop::new(design, NullStatsKernel::<V, GROUP_VARIANTS>::new(design))
            .into_visitor(groups, answer),
    );
    Some(())
}

/// Returns the statistics of a variant for which no sample has a dosage.
fn absent(design: &RowMajorDesign) -> NullStats {
    let centred = CrossProducts::zeros(design.columns);
    NullStats {
        counts: DosageCounts::default(),
        major_homozygote: 0.0,
        centred,
        third_moment: 0.0,
        missing: None,
    }
}

/// Sums over the carriers only, and adds the other analysed samples to the counts.
fn rare<'a, V: SimdVector>(
    tile_loop: &mut TileLoop<'a, V, NullStatsKernel<'a, V, 1>>,
    design: &RowMajorDesign,
    carriers: &CarrierList,
) -> Option<NullStats> {
    let (major_homozygote, counter) = (carriers.base, CallCounter::new(u32::MAX));
    let mut group = [vec![NullStatsVariant {
        id: 0,
        slot: CarrierList::OWN,
        major_homozygote: Centre::at(major_homozygote),
        counter,
    }]];
    let totals = tile_loop.carriers(carriers, &mut group)?;
    let (mut counts, others) =
        (group[0][0].counter.finish(), design.analysed - group[0][0].counter.visited);
    counts.called += others;
    counts.dosage += major_homozygote * f64::from(others);
    counts.away_from_zero += if major_homozygote >= 0.5 { others } else { 0 };
    counts.away_from_two += if major_homozygote <= 1.5 { others } else { 0 };
    Some(null_stats::<1>(design, major_homozygote, counts, totals, 0))
}

/// Unpacks one variant's statistics from the accumulators of a group of `G`.
///
/// They hold each variant's scalars, then the variants' products with each design column, and then
/// for each variant the scalars and products of its missingness indicator.
fn null_stats<const G: usize>(
    design: &RowMajorDesign,
    major_homozygote: f64,
    counts: DosageCounts,
    sums: &[f64],
    index: usize,
) -> NullStats {
    let products = |scalars: &[f64], with_columns: &[f64], every: usize| CrossProducts {
        with_columns: with_columns.iter().step_by(every).take(design.columns).copied().collect(),
        with_outcome: scalars[WITH_RESIDUAL],
        with_itself: scalars[SQUARES],
    };
    let (scalars, missing_indicator) =
        (&sums[index * SCALARS..], &sums[(G + index) * (SCALARS + design.columns)..]);
    NullStats {
        counts,
        major_homozygote,
        centred: products(scalars, &sums[G * SCALARS + index..], G),
        third_moment: scalars[THIRD_MOMENT],
        missing: (1..design.analysed)
            .contains(&counts.called)
            .then(|| products(missing_indicator, &missing_indicator[SCALARS..], 1)),
    }
}

struct NullStatsVariant<V: SimdVector> {
    id: usize,
    slot: VariantSlot,
    major_homozygote: Centre<V::Real>,
    counter: CallCounter,
}

struct NullStatsKernel<'a, V, const G: usize> {
    design: &'a RowMajorDesign,
    genotypes: Box<[TileColumn<V>; G]>,
    /// The null weights' derivatives, and the missingness indicator.
    columns: Box<[TileColumn<V>; 2]>,
    sample_mask: Box<SampleMask>,
}

impl<'a, V: SimdVector, const G: usize> NullStatsKernel<'a, V, G> {
    fn new(design: &'a RowMajorDesign) -> Self {
        let sample_mask = Box::new(SampleMask::new());
        Self { design, genotypes: zeroed_columns(), columns: zeroed_columns(), sample_mask }
    }
}

/// Adds a column's scalar sums, and replaces the column with its product with the weights.
///
/// `at` gives the column's value at a step, from the step and what the column holds there. This
/// lets the caller convert codes in the same loop.
#[inline(always)]
fn weigh<V: SimdVector>(
    tile: &DesignTile<V>,
    slopes: &TileColumn<V>,
    column: &mut TileColumn<V>,
    sums: &mut [V],
    at: impl Fn(usize, V) -> V,
) {
    let (residual, weight) = (tile.residual(), &*tile.weight);
    let mut partial = [V::zeroed(); SCALARS];
    for step in 0..tile.steps.min(TILE_VECTORS) {
        let g = at(step, column[step]);
        let (weighted, square) = (weight[step] * g, g * g);
        column[step] = weighted;
        partial = [
            residual[step].mul_add(g, partial[WITH_RESIDUAL]),
            weighted.mul_add(g, partial[SQUARES]),
            // Only a linear trait uses float64 here, and it does not need the third moment.
            if V::Real::IS_SINGLE {
                (slopes[step] * g).mul_add(square, partial[THIRD_MOMENT])
            } else {
                partial[THIRD_MOMENT]
            },
        ];
    }
    add_each(sums, partial);
}

impl<V: SimdVector, const G: usize> Kernel<V> for NullStatsKernel<'_, V, G> {
    type Item = Vec<NullStatsVariant<V>>;

    fn sums(&self) -> usize {
        2 * G * (SCALARS + self.design.columns)
    }

    fn begin(&mut self, tile: &DesignTile<V>) {
        tile.write_slopes(&mut self.columns[0]);
        self.sample_mask.set::<V>(tile.analysed());
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut DesignTile<V>,
        group: &mut Self::Item,
        source: &mut DosageSource,
        sums: &mut [V],
    ) -> Option<()> {
        let ([slopes, missing_indicator], each) =
            (&mut *self.columns, SCALARS + self.design.columns);
        for (index, (variant, genotype)) in group.iter_mut().zip(&mut *self.genotypes).enumerate() {
            let slice = tile.parts().slice(source, variant.slot)?;
            variant.counter.add(slice, &self.sample_mask);
            let scalars = &mut sums[index * SCALARS..];
            if let (DosageValues::Codes { codes, denominator }, false) =
                (slice.values, slice.any_missing)
            {
                let centring = variant.major_homozygote.quantised::<V>(denominator);
                let codes = &codes[..tile.steps.min(TILE_VECTORS) * V::COUNT];
                weigh(
                    tile,
                    slopes,
                    genotype,
                    scalars,
                    #[inline(always)]
                    |step, _| centring.apply(V::from_codes(&codes[step * V::COUNT..])),
                );
                continue;
            }
            slice.centre(&mut variant.major_homozygote, genotype);
            weigh(
                tile,
                slopes,
                genotype,
                scalars,
                #[inline(always)]
                |_, g| g,
            );
            if slice.any_missing {
                let sums = &mut sums[(G + index) * each..];
                slice.mark_missing(missing_indicator);
                weigh(
                    tile,
                    slopes,
                    missing_indicator,
                    sums,
                    #[inline(always)]
                    |_, mark| mark,
                );
                add_products(&mut sums[SCALARS..], [missing_indicator], tile.design(), tile.steps);
            }
        }
        add_products(
            &mut sums[G * SCALARS..],
            self.genotypes.each_ref(),
            tile.design(),
            tile.steps,
        );
        Some(())
    }
}
