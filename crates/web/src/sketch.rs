//! Thins a scan to what a screen can show, in a time that hardly depends on the zoom.
//!
//! Each block of variants keeps its best point at each height. A block that is narrower than a
//! column of the view is drawn from those few; any other, of which a view has few, from its rows.

use std::ops::Range;

use cofit_core::VariantIndex;
use cofit_report::Results;
use cofit_report::summary::{Caveat, Point, caveat, thin, thin_points};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::genome::Chromosome;

const BLOCK_VARIANTS: u32 = 512;
const MAX_COLUMNS: u32 = 2000;
/// The plot is always at least this high, in -log10 p. Above it, rows grow with the value.
const KNEE: f64 = 10.0;
const ROWS_TO_KNEE: f64 = 140.0;

pub struct Sketch {
    blocks: Vec<Block>,
}

struct Block {
    /// On one chromosome.
    variants: Range<VariantIndex>,
    offset: f64,
    is_stale: bool,
    points: Vec<Point>,
    bands: Vec<Band>,
}

/// A stretch of the axis that is not to be read like the rest.
#[derive(Clone, Copy, Serialize)]
pub struct Band {
    caveat: Caveat,
    from: f64,
    to: f64,
}

#[derive(Clone, Copy, Deserialize)]
pub struct View {
    pub from: f64,
    pub to: f64,
    pub columns: u32,
}

fn row(log10p: f64) -> u16 {
    let height = log10p / KNEE;
    (ROWS_TO_KNEE * if height > 1.0 { 1.0 + height.ln().min(20.0) } else { height }) as u16
}

impl Sketch {
    pub fn new(genome: &[Chromosome], results: &Results) -> Self {
        let blocks = genome.iter().flat_map(|Chromosome { variants, offset, .. }| {
            variants.clone().step_by(BLOCK_VARIANTS as usize).map(|start| Block {
                variants: start..variants.end.min(start.saturating_add(BLOCK_VARIANTS)),
                offset: *offset,
                is_stale: true,
                points: Vec::new(),
                bands: Vec::new(),
            })
        });
        let mut sketch = Self { blocks: blocks.collect() };
        sketch.redraw(results);
        sketch
    }

    /// Says that this variant has changed.
    pub fn touch(&mut self, variant: VariantIndex) {
        let block = self.block_of(variant);
        self.blocks[block].is_stale = true;
    }

    pub fn touch_all(&mut self) {
        self.blocks.iter_mut().for_each(|block| block.is_stale = true);
    }

    pub fn redraw(&mut self, results: &Results) {
        let stale = self.blocks.par_iter_mut().filter(|block| block.is_stale);
        stale.for_each(|block| block.redraw(results));
    }

    /// In genome order. Every point is a real variant, and every variant lies within two columns
    /// and a row of a point that is at least as significant.
    pub fn points(&self, genome: &[Chromosome], results: &Results, view: View) -> Vec<Point> {
        let width =
            ((view.to - view.from) / f64::from(view.columns.clamp(1, MAX_COLUMNS))).max(1.0);
        let of_chromosome = |chromosome: &Chromosome| {
            let [first, last] = [view.from, view.to].map(|place| place - chromosome.offset);
            let shown = chromosome.between(&results.list, first, last);
            let blocks = self.blocks[self.block_of(shown.start)..].iter();
            let points = blocks
                .take_while(|block| block.variants.start < shown.end)
                .flat_map(|block| block.candidates(results, &shown, width));
            // Columns count from the chromosome's start, so that dots stay put as the view pans.
            thin_points(points, |at| ((f64::from(at.position) / width) as u32, row(at.log10p)))
        };
        genome.iter().flat_map(of_chromosome).collect()
    }

    /// Bands in neighbouring blocks are joined.
    pub fn bands(&self) -> Vec<Band> {
        let mut bands: Vec<Band> = Vec::new();
        for caveat in Caveat::ALL {
            let mut is_open = false;
            for block in &self.blocks {
                let found = block.bands.iter().find(|band| band.caveat == caveat);
                match (found, bands.last_mut()) {
                    (Some(band), Some(last)) if is_open => last.to = band.to,
                    _ => bands.extend(found),
                }
                is_open = found.is_some();
            }
        }
        bands
    }

    fn block_of(&self, variant: VariantIndex) -> usize {
        self.blocks.partition_point(|block| block.variants.end <= variant)
    }
}

impl Block {
    fn redraw(&mut self, results: &Results) {
        self.points = thin(results, self.variants.clone(), |point| (0, row(point.log10p)));
        self.points.shrink_to_fit();
        self.bands.clear();
        for variant in self.variants.clone() {
            let Some(caveat) = caveat(results, variant) else { continue };
            let place = self.offset + f64::from(results.list.position(variant));
            match self.bands.iter_mut().find(|band| band.caveat == caveat) {
                Some(band) => band.to = place,
                None => self.bands.push(Band { caveat, from: place, to: place }),
            }
        }
        // Hard variants come late in most blocks, which is no reason to grey those out.
        self.bands.retain(|band| band.caveat != Caveat::Pending || self.points.is_empty());
        self.is_stale = false;
    }

    fn candidates(
        &self,
        results: &Results,
        shown: &Range<VariantIndex>,
        column_width: f64,
    ) -> impl Iterator<Item = Point> {
        let visible = self.variants.start.max(shown.start)..self.variants.end.min(shown.end);
        let bases = results.list.position(self.variants.end - 1)
            - results.list.position(self.variants.start);
        let (kept, rows) = match visible == self.variants && f64::from(bases) <= column_width {
            true => (&self.points[..], 0..0),
            false => (&[][..], visible),
        };
        kept.iter().copied().chain(rows.filter_map(|variant| Point::of(results, variant)))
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

    /// Two chromosomes with uneven gaps. Only the first half has its results when it is sketched.
    fn scan_in_two_halves() -> (Vec<Chromosome>, Results, Sketch) {
        let variant = |index: u32| Variant {
            chromosome: if index < 41_000 { "1" } else { "2" },
            position: 7 + index * 10 + index / 9000 * 200_000,
            id: ".",
            reference: "A",
            alternate: "C",
        };
        let list = Arc::new((0..VARIANTS).map(variant).collect());
        let mut results = Results::new(list, Provenance { scan: "s".into(), fields: Vec::new() });
        let (genome, cohort) =
            (lay_out(&results.list), results.add_site_set(SiteSet::default(), 9));
        let mut sketch = Sketch::new(&genome, &results);
        for half in [0..VARIANTS / 2, VARIANTS / 2..VARIANTS] {
            assert_eq!(sketch.bands().len(), 1, "what is left is one pending stretch");
            for variant in half {
                let uniform = (f64::from(variant.wrapping_mul(0x9e37_79b9)) + 1.0) / 2f64.powi(32);
                let log10p = -uniform.log10() * if variant % 7001 == 5 { 500.0 } else { 1.0 };
                let estimate = Estimate { beta: 0.0, se: 1.0, log10p, method: Method::Firth };
                let calls = CallStats { people: 9, alt_frequency: 0.5, info: None };
                let outcome = Outcome::Fitted(calls, estimate);
                results.insert(cohort, Row { variant, outcome }).unwrap();
                sketch.touch(variant);
            }
            sketch.redraw(&results);
        }
        assert!(sketch.bands().is_empty());
        (genome, results, sketch)
    }

    #[test]
    fn every_variant_in_view_has_a_point_near_it_at_any_zoom() {
        let (genome, results, sketch) = scan_in_two_halves();
        let place = |point: &Point| {
            genome[usize::from(point.variant >= 41_000)].offset + f64::from(point.position)
        };
        for (from, to) in [(-1e5, 2e6), (1e4, 1.3e6), (3e4, 9e4), (500.0, 800.0)] {
            let points = sketch.points(&genome, &results, View { from, to, columns: 50 });
            assert!(points.len() < 52 * 100 && points.is_sorted_by_key(|point| point.variant));
            assert!(points.iter().all(|point| (from..=to).contains(&place(point))));
            let all = (0..VARIANTS).filter_map(|variant| Point::of(&results, variant));
            for hidden in all.filter(|point| (from..=to).contains(&place(point))) {
                let stands_in = |point: &Point| {
                    point.log10p >= hidden.log10p
                        && row(point.log10p) == row(hidden.log10p)
                        && (place(point) - place(&hidden)).abs() <= 2.0 * (to - from) / 50.0
                };
                assert!(points.iter().any(stands_in), "{hidden:?} is lost from {from}..{to}");
            }
        }
    }

    #[test]
    fn no_view_can_bring_the_coordinator_down() {
        let (genome, results, sketch) = scan_in_two_halves();
        let odd = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 0.0, 5e5, 1e300];
        for (from, to) in odd.into_iter().flat_map(|from| odd.map(|to| (from, to))) {
            for columns in [0, u32::MAX] {
                sketch.points(&genome, &results, View { from, to, columns });
            }
        }
    }
}
