//! Thins a scan to the points that a screen can show, in a time that hardly depends on the zoom.
//!
//! For each block of variants, the index keeps the most significant point in each row of the plot.
//! A block that is narrower than a column of the viewport is drawn from those points. The few wider
//! or partly visible blocks are drawn from their results.

use std::convert::Infallible;
use std::ops::Range;

use cofit_core::VariantIndex;
use cofit_report::Results;
use cofit_report::summary::{Caveat, PlotPoint, caveat, thin, thin_points};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::genome::AxisChromosome;

const BLOCK_VARIANTS: u32 = 512;
/// The most bands of one caveat in a block, and in the whole plot.
const MAX_BLOCK_BANDS: usize = 4;
const MAX_BANDS: usize = 500;
const MAX_COLUMNS: u32 = 2000;
/// The plot's minimum height. Rows are evenly spaced up to this value, and logarithmically above
/// it.
const LINEAR_LIMIT_LOG10P: f64 = 10.0;
/// The number of rows in the evenly spaced part.
const LINEAR_ROWS: f64 = 140.0;

/// Precomputed points and caveats for each block of a scan's variants.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlotIndex {
    blocks: Vec<IndexBlock>,
}

#[derive(Serialize, Deserialize)]
struct IndexBlock {
    /// The block's variants, which all lie on one chromosome.
    variants: Range<VariantIndex>,
    offset: f64,
    /// The positions of the first and the last variant.
    ends: [u32; 2],
    points: Vec<PlotPoint>,
    #[serde(skip)]
    is_stale: bool,
    #[serde(skip)]
    bands: Vec<CaveatBand>,
}

/// A range of the axis to which a caveat applies.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct CaveatBand {
    caveat: Caveat,
    from: f64,
    to: f64,
    #[serde(skip)]
    first: VariantIndex,
    #[serde(skip)]
    last: VariantIndex,
}

/// Joins the bands that touch, and then ever more distant ones until at most `limit` are left.
fn joined(bands: impl Iterator<Item = CaveatBand>, limit: usize) -> Vec<CaveatBand> {
    let (mut bands, mut reach): (Vec<_>, u32) = (bands.collect(), 1);
    loop {
        bands.dedup_by(|next, band| {
            let is_near = next.first - band.last <= reach;
            if is_near {
                (band.to, band.last) = (next.to, next.last);
            }
            is_near
        });
        if bands.len() <= limit {
            return bands;
        }
        reach = reach.saturating_mul(2);
    }
}

/// The visible range of the axis, and the number of columns into which to thin it.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Viewport {
    pub from: f64,
    pub to: f64,
    pub columns: u32,
}

fn row(log10p: f64) -> u16 {
    let height = log10p / LINEAR_LIMIT_LOG10P;
    (LINEAR_ROWS * if height > 1.0 { 1.0 + height.ln().min(20.0) } else { height }) as u16
}

impl PlotIndex {
    pub(crate) fn new(genome: &[AxisChromosome], results: &Results) -> Self {
        let blocks = genome.iter().flat_map(|AxisChromosome { variants, offset, .. }| {
            variants.clone().step_by(BLOCK_VARIANTS as usize).map(|start| {
                let end = variants.end.min(start.saturating_add(BLOCK_VARIANTS));
                IndexBlock {
                    variants: start..end,
                    offset: *offset,
                    ends: [start, end - 1].map(|variant| results.list.position(variant)),
                    is_stale: true,
                    points: Vec::new(),
                    bands: Vec::new(),
                }
            })
        });
        let mut plot_index = Self { blocks: blocks.collect() };
        plot_index.refresh(results);
        plot_index
    }

    /// Records that a variant's result has changed.
    pub(crate) fn mark_stale(&mut self, variant: VariantIndex) {
        let block = self.block_of(variant);
        self.blocks[block].is_stale = true;
    }

    pub(crate) fn mark_all_stale(&mut self) {
        self.blocks.iter_mut().for_each(|block| block.is_stale = true);
    }

    /// Recomputes the blocks that are marked as stale.
    pub(crate) fn refresh(&mut self, results: &Results) {
        let stale = self.blocks.par_iter_mut().filter(|block| block.is_stale);
        stale.for_each(|block| block.refresh(results));
    }

    /// Returns the points to draw, in genome order. `read` gives all points of a range of variants.
    ///
    /// Every point is a real variant. Every fitted variant in view lies within two columns and one
    /// row of a point that is at least as significant.
    pub(crate) fn points<E>(
        &self,
        view: Viewport,
        read: impl Fn(Range<VariantIndex>) -> Result<Vec<PlotPoint>, E>,
    ) -> Result<Vec<PlotPoint>, E> {
        let width =
            ((view.to - view.from) / f64::from(view.columns.clamp(1, MAX_COLUMNS))).max(1.0);
        let mut points = Vec::new();
        for chromosome in self.blocks.chunk_by(|a, b| a.offset == b.offset) {
            let place = |position: u32| chromosome[0].offset + f64::from(position);
            let is_shown = |place: f64| (view.from..=view.to).contains(&place);
            let mut candidates = Vec::new();
            for block in chromosome {
                let [from, to] = block.ends.map(place);
                if is_shown(from) && is_shown(to) && to - from <= width {
                    candidates.extend(&block.points);
                } else if from <= view.to && to >= view.from && !block.points.is_empty() {
                    let all = read(block.variants.clone())?.into_iter();
                    candidates.extend(all.filter(|point| is_shown(place(point.position))));
                }
            }
            // Columns count from the chromosome's start, so that dots stay put as the view pans.
            let cell = |at: &PlotPoint| ((f64::from(at.position) / width) as u32, row(at.log10p));
            points.extend(thin_points(candidates.into_iter(), cell));
        }
        Ok(points)
    }

    /// Returns [`Self::points`] for results that are in memory.
    pub(crate) fn points_of(&self, results: &Results, view: Viewport) -> Vec<PlotPoint> {
        let Ok(points) = self.points(view, |variants| {
            Ok::<_, Infallible>(variants.filter_map(|at| PlotPoint::of(results, at)).collect())
        });
        points
    }

    /// Returns the most significant variant, and the first of them if several tie.
    pub(crate) fn strongest(&self) -> Option<VariantIndex> {
        let points = self.blocks.iter().flat_map(|block| &block.points);
        points.min_by(|a, b| b.log10p.total_cmp(&a.log10p)).map(|point| point.variant)
    }

    /// Returns the caveat bands, with those of adjacent blocks merged.
    pub(crate) fn bands(&self) -> Vec<CaveatBand> {
        let of_caveat = |caveat| {
            let bands = self.blocks.iter().flat_map(|block| &block.bands);
            joined(bands.filter(|band| band.caveat == caveat).copied(), MAX_BANDS)
        };
        Caveat::ALL.into_iter().flat_map(of_caveat).collect()
    }

    fn block_of(&self, variant: VariantIndex) -> usize {
        self.blocks.partition_point(|block| block.variants.end <= variant)
    }
}

impl IndexBlock {
    fn refresh(&mut self, results: &Results) {
        self.points = thin(results, self.variants.clone(), |point| (0, row(point.log10p)));
        self.points.shrink_to_fit();
        let of_variant = |variant| {
            let caveat = caveat(results, variant)?;
            let place = self.offset + f64::from(results.list.position(variant));
            Some(CaveatBand { caveat, from: place, to: place, first: variant, last: variant })
        };
        let bands: Vec<_> = self.variants.clone().filter_map(of_variant).collect();
        let of_caveat = |caveat| {
            joined(bands.iter().filter(|band| band.caveat == caveat).copied(), MAX_BLOCK_BANDS)
        };
        self.bands = Caveat::ALL.into_iter().flat_map(of_caveat).collect();
        self.is_stale = false;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cofit_core::{CallStats, Estimate, Method, Outcome, Row, SiteSet};
    use cofit_genotypes::Variant;
    use cofit_report::Provenance;

    use super::*;
    use crate::genome::lay_out;

    const VARIANTS: u32 = 60_000;

    /// Builds two chromosomes with uneven gaps, and adds their results to the index in two halves.
    fn scan_in_two_halves() -> (Vec<AxisChromosome>, Results, PlotIndex) {
        let variant = |index: u32| Variant {
            chromosome: if index < 41_000 { "1" } else { "2" },
            position: 7 + index * 10 + index / 9000 * 200_000,
            id: ".",
            reference: "A",
            alternate: "C",
        };
        let list = Arc::new((0..VARIANTS).map(variant).collect());
        let mut results = Results::new(list, Provenance { scan: "s".into(), fields: Vec::new() });
        let (genome, site_set) =
            (lay_out(&results.list), results.add_site_set(SiteSet::default(), 9, None));
        let mut plot_index = PlotIndex::new(&genome, &results);
        for half in [0..VARIANTS / 2, VARIANTS / 2..VARIANTS] {
            assert_eq!(plot_index.bands().len(), 1, "what is left is one pending stretch");
            for variant in half {
                let uniform = (f64::from(variant.wrapping_mul(0x9e37_79b9)) + 1.0) / 2f64.powi(32);
                let log10p = -uniform.log10() * if variant % 7001 == 5 { 500.0 } else { 1.0 };
                let estimate =
                    Estimate { beta: 0.0, se: 1.0, chisq: 0.0, log10p, method: Method::Firth };
                let calls = CallStats { samples: 9, alt_frequency: 0.5, info: None };
                let outcome = Outcome::Fitted(calls, estimate);
                results.insert(site_set, Row { variant, outcome }).unwrap();
                plot_index.mark_stale(variant);
            }
            plot_index.refresh(&results);
        }
        assert!(plot_index.bands().is_empty());
        (genome, results, plot_index)
    }

    #[test]
    fn every_variant_in_view_has_a_point_near_it_at_any_zoom() {
        let (genome, results, plot_index) = scan_in_two_halves();
        let place = |point: &PlotPoint| {
            genome[usize::from(point.variant >= 41_000)].offset + f64::from(point.position)
        };
        for (from, to) in [(-1e5, 2e6), (1e4, 1.3e6), (3e4, 9e4), (500.0, 800.0)] {
            let points = plot_index.points_of(&results, Viewport { from, to, columns: 50 });
            assert!(points.len() < 52 * 100 && points.is_sorted_by_key(|point| point.variant));
            assert!(points.iter().all(|point| (from..=to).contains(&place(point))));
            let all = (0..VARIANTS).filter_map(|variant| PlotPoint::of(&results, variant));
            for hidden in all.filter(|point| (from..=to).contains(&place(point))) {
                let stands_in = |point: &PlotPoint| {
                    point.log10p >= hidden.log10p
                        && row(point.log10p) == row(hidden.log10p)
                        && (place(point) - place(&hidden)).abs() <= 2.0 * (to - from) / 50.0
                };
                assert!(points.iter().any(stands_in), "{hidden:?} is lost from {from}..{to}");
            }
        }
    }

    #[test]
    fn only_the_variants_without_a_row_are_shaded() {
        let (genome, whole, _) = scan_in_two_halves();
        let shaded = |is_pending: fn(u32) -> bool| {
            let mut results = Results::new(whole.list.clone(), Provenance::default());
            let site_set = results.add_site_set(SiteSet::default(), 9, None);
            let outcome =
                Outcome::Fitted(whole.get(0).calls().unwrap(), whole.estimate(0).unwrap());
            for variant in (0..VARIANTS).filter(|&variant| !is_pending(variant)) {
                results.insert(site_set, Row { variant, outcome }).unwrap();
            }
            let bands = PlotIndex::new(&genome, &results).bands();
            bands.iter().map(|band| (band.first, band.last)).collect::<Vec<_>>()
        };
        let few = shaded(|variant| matches!(variant, 3 | 400 | 1000..=2000));
        assert_eq!(few, [(3, 3), (400, 400), (1000, 2000)]);
        let many = shaded(|variant| variant % 7 == 0);
        let is_shaded = |at| many.iter().any(|&(first, last)| (first..=last).contains(&at));
        assert!(many.len() <= MAX_BANDS && (0..VARIANTS).step_by(7).all(is_shaded));
    }

    #[test]
    fn no_viewport_causes_a_panic() {
        let (_, results, plot_index) = scan_in_two_halves();
        let odd = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 0.0, 5e5, 1e300];
        for (from, to) in odd.into_iter().flat_map(|from| odd.map(|to| (from, to))) {
            for columns in [0, u32::MAX] {
                plot_index.points_of(&results, Viewport { from, to, columns });
            }
        }
    }
}
