//! Draws the Manhattan plot. Sizes are in SVG units.

use std::ops::Range;

use cofit_core::VariantIndex;

use super::Figure;
use super::canvas::{
    ACCENT, Canvas, DARK, LIGHT, MINUS_LOG10_P, MUTED, PlotArea, TEXT_COLOUR, escape,
};
use super::scale::PValueAxis;
use crate::summary::{Caveat, GENOME_WIDE_LOG10P, Locus, caveat, thin};
use crate::{Results, VariantStatus};

const WIDTH: f64 = 1100.0;
const HEIGHT: f64 = 430.0;
const DOT_DIAMETER: f64 = 3.6;
/// The side of a thinning cell. It is small enough that the dots that are kept cover those that are
/// dropped.
const THINNING_CELL_SIZE: f64 = 1.5;
const MAX_LABELLED_LOCI: usize = 20;
/// An upper estimate of the width of a label's character, because the reader's font cannot be
/// measured.
const LABEL_CHARACTER_WIDTH: f64 = 6.6;

/// A chromosome's extent on the horizontal axis, from the scan's first variant on it to its last.
struct ChromosomeSpan {
    name: String,
    variants: Range<VariantIndex>,
    positions: Range<u32>,
    left: f64,
    units_per_base: f64,
}

impl ChromosomeSpan {
    fn x(&self, position: u32) -> f64 {
        self.left + f64::from(position - self.positions.start) * self.units_per_base
    }

    fn right(&self) -> f64 {
        self.x(self.positions.end)
    }
}

/// Draws the plot. The lead variants of `loci`, which come most significant first, are marked, and
/// labelled where they fit.
pub(crate) fn manhattan(results: &Results, loci: &[Locus]) -> Figure {
    let estimates = (0..results.list.len()).filter_map(|variant| results.estimate(variant));
    let scale =
        PValueAxis::covering(estimates.map(|estimate| estimate.log10p).fold(10.0, f64::max));
    let area =
        PlotArea { left: 66.0, right: WIDTH - 12.0, top: 30.0, bottom: HEIGHT - 62.0, scale };
    let bands = lay_out(results, &area);
    let mut canvas = Canvas::new(WIDTH, HEIGHT, "Manhattan plot");

    for (band, colour) in bands.iter().zip([DARK, LIGHT].into_iter().cycle()) {
        let points = thin(results, band.variants.clone(), |point| {
            (
                (band.x(point.position) / THINNING_CELL_SIZE) as u32,
                (area.y(point.log10p) / THINNING_CELL_SIZE) as u16,
            )
        });
        let dots = points.iter().map(|point| (band.x(point.position), area.y(point.log10p)));
        canvas.dots(&dots.collect::<Vec<_>>(), DOT_DIAMETER, colour);
    }
    let threshold = area.y(GENOME_WIDE_LOG10P);
    canvas.dashes((area.left, threshold), (area.right, threshold), ACCENT);
    mark_leads(&mut canvas, &area, &bands, results, loci);
    mark_caveats(&mut canvas, &area, &bands, results);
    canvas.p_axis(&area, MINUS_LOG10_P);
    match bands.as_slice() {
        [band] if band.variants.len() > 1 => position_axis(&mut canvas, &area, band),
        bands => chromosome_axis(&mut canvas, &area, bands),
    }
    canvas.finish()
}

fn lay_out(results: &Results, area: &PlotArea) -> Vec<ChromosomeSpan> {
    let list = &results.list;
    let is_asked =
        |variant: &VariantIndex| !matches!(results.get(*variant), VariantStatus::Unasked);
    let chromosomes = list.chromosomes().into_iter().filter_map(|(name, mut variants)| {
        Some((name, variants.clone().find(is_asked)?..variants.rfind(is_asked)? + 1))
    });
    let bands = chromosomes.map(|(name, variants)| ChromosomeSpan {
        name: name.trim_start_matches("chr").into(),
        positions: list.position(variants.start)..list.position(variants.end - 1),
        variants,
        left: 0.0,
        units_per_base: 0.0,
    });
    let mut bands: Vec<ChromosomeSpan> = bands.collect();
    let bases: f64 = bands.iter().map(|band| band.positions.len() as f64).sum();
    let width = area.right - area.left - 10.0;
    let gap = (width / 8.0 / bands.len() as f64).min(5.0);
    let units_per_base = (width - gap * bands.len() as f64) / bases.max(1.0);
    let mut left = area.left + 10.0;
    for band in &mut bands {
        (band.left, band.units_per_base) = (left, units_per_base);
        left = band.right() + gap;
    }
    bands
}

fn mark_leads(
    canvas: &mut Canvas,
    area: &PlotArea,
    bands: &[ChromosomeSpan],
    results: &Results,
    loci: &[Locus],
) {
    let place = |locus: &Locus| {
        let band = &bands[bands.partition_point(|band| band.variants.end <= locus.lead)];
        (band.x(results.list.position(locus.lead)), area.y(locus.log10p))
    };
    let leads: Vec<_> = loci.iter().map(place).collect();
    canvas.dots(&leads, DOT_DIAMETER + 3.6, "white");
    canvas.dots(&leads, DOT_DIAMETER + 2.4, ACCENT);

    let mut labels: Vec<(Range<f64>, f64)> = Vec::new();
    for (locus, &(x, y)) in loci.iter().zip(&leads).take(MAX_LABELLED_LOCI) {
        let variant = results.list.get(locus.lead);
        let name = match variant.id {
            id if id != "." && id.len() <= 16 => id.to_owned(),
            _ => format!("{}:{}", variant.chromosome, variant.position),
        };
        let half = name.len().min(40) as f64 * LABEL_CHARACTER_WIDTH / 2.0;
        // Centre the label, or else shift it to one side, clear of other labels and of higher
        // peaks.
        let spans = [x, x + half - 4.0, x - half + 4.0].map(|middle| middle - half..middle + half);
        let is_clear = |span: &Range<f64>| {
            let overlaps = |other: &Range<f64>| span.start < other.end && other.start < span.end;
            span.start > area.left + 4.0
                && span.end < WIDTH
                && !labels.iter().any(|(other, at)| overlaps(other) && (at - y).abs() < 13.0)
                && !leads.iter().any(|&(at, top)| top < y - 2.0 && overlaps(&(at - 4.0..at + 4.0)))
        };
        if let Some(span) = spans.into_iter().find(is_clear) {
            canvas.text(
                (span.start + half, y - 8.0),
                "middle",
                &escape(&name),
                r#"font-size="11""#,
            );
            labels.push((span, y));
        }
    }
}

/// Draws a bar under the axis for each caveat, so that missing or weaker results are not read as a
/// lack of association.
fn mark_caveats(canvas: &mut Canvas, area: &PlotArea, bands: &[ChromosomeSpan], results: &Results) {
    let mut spans = Caveat::ALL.map(|_| Vec::<Range<f64>>::new());
    for band in bands {
        for variant in band.variants.clone() {
            let Some(caveat) = caveat(results, variant) else { continue };
            let (x, spans) = (band.x(results.list.position(variant)), &mut spans[caveat as usize]);
            match spans.last_mut().filter(|span| x - span.end < THINNING_CELL_SIZE) {
                Some(span) => span.end = x,
                None => spans.push(x..x),
            }
        }
    }
    let kinds = Caveat::ALL.into_iter().zip(["#e69f00", "#b0307c", "#bbbbbb"]).zip(spans);
    let mut legend = area.left + 10.0;
    for (row, ((caveat, colour), spans)) in (0..).zip(kinds.filter(|(_, spans)| !spans.is_empty()))
    {
        for span in spans {
            let y = area.bottom + 6.0 + 4.0 * f64::from(row);
            canvas.bar(span.start - 0.5, span.end + 0.5, y, colour);
        }
        canvas.bar(legend, legend + 14.0, HEIGHT - 14.0, colour);
        let style = format!(r#"font-size="11" fill="{MUTED}""#);
        canvas.text((legend + 19.0, HEIGHT - 10.0), "start", caveat.label(), &style);
        legend += 30.0 + caveat.label().len() as f64 * 6.0;
    }
}

fn chromosome_axis(canvas: &mut Canvas, area: &PlotArea, bands: &[ChromosomeSpan]) {
    let mut free_from = 0.0;
    for band in bands {
        let (middle, half) = (band.left.midpoint(band.right()), band.name.len() as f64 * 3.6);
        if middle - half >= free_from {
            let name = escape(&band.name);
            canvas.text((middle, area.bottom + 28.0), "middle", &name, r#"font-size="11""#);
            free_from = middle + half + 3.0;
        }
    }
    axis_title(canvas, area, "Chromosome");
}

fn position_axis(canvas: &mut Canvas, area: &PlotArea, band: &ChromosomeSpan) {
    let steps = (0..10).flat_map(|power| [1, 2, 5].map(|lead| lead * 10u64.pow(power)));
    let (start, end) = (u64::from(band.positions.start), u64::from(band.positions.end));
    let step = steps.into_iter().find(|step| (end - start) / step < 10).unwrap_or(1);
    for tick in (start.next_multiple_of(step)..=end).step_by(step as usize) {
        let (x, y) = (band.x(tick as u32), area.bottom + 12.0);
        canvas.line((x, y), (x, y + 4.0), TEXT_COLOUR);
        canvas.text((x, y + 17.0), "middle", &(tick as f64 / 1e6).to_string(), "");
    }
    canvas.line((band.left, area.bottom + 12.0), (band.right(), area.bottom + 12.0), TEXT_COLOUR);
    axis_title(canvas, area, &format!("Position on chromosome {} (Mb)", escape(&band.name)));
}

fn axis_title(canvas: &mut Canvas, area: &PlotArea, title: &str) {
    let middle = area.left.midpoint(area.right);
    canvas.text((middle, HEIGHT - 10.0), "middle", title, r#"font-size="14""#);
}
