use std::ops::Range;

use cofit_core::VariantIndex;

use super::Figure;
use super::canvas::{ACCENT, Canvas, DARK, Frame, INK, LIGHT, MINUS_LOG10_P, MUTED, escape};
use super::scale::Scale;
use crate::summary::{Caveat, GENOME_WIDE, Locus, caveat, thin};
use crate::{Results, VariantStatus};

const WIDTH: f64 = 1100.0;
const HEIGHT: f64 = 430.0;
const DOT: f64 = 3.6;
/// The side of a thinning cell, small enough for the dots kept to cover those dropped.
const CELL: f64 = 1.5;
const LABELLED_LOCI: usize = 20;
/// A generous width of one character of a label, since we cannot measure the reader's font.
const CHARACTER: f64 = 6.6;

/// A chromosome's place on the horizontal axis, from the scan's first variant on it to its last.
struct Band {
    name: String,
    variants: Range<VariantIndex>,
    positions: Range<u32>,
    left: f64,
    units_per_base: f64,
}

impl Band {
    fn x(&self, position: u32) -> f64 {
        self.left + f64::from(position - self.positions.start) * self.units_per_base
    }

    fn right(&self) -> f64 {
        self.x(self.positions.end)
    }
}

/// `loci` come strongest first; their lead variants are marked, and labelled where there is room.
pub fn manhattan(results: &Results, loci: &[Locus]) -> Figure {
    let estimates = (0..results.list.len()).filter_map(|variant| results.estimate(variant));
    let scale = Scale::reaching(estimates.map(|estimate| estimate.log10p).fold(10.0, f64::max));
    let frame = Frame { left: 66.0, right: WIDTH - 12.0, top: 30.0, bottom: HEIGHT - 62.0, scale };
    let bands = lay_out(results, &frame);
    let mut canvas = Canvas::new(WIDTH, HEIGHT, "Manhattan plot");

    for (band, colour) in bands.iter().zip([DARK, LIGHT].into_iter().cycle()) {
        let points = thin(results, band.variants.clone(), |point| {
            ((band.x(point.position) / CELL) as u32, (frame.y(point.log10p) / CELL) as u16)
        });
        let dots = points.iter().map(|point| (band.x(point.position), frame.y(point.log10p)));
        canvas.dots(&dots.collect::<Vec<_>>(), DOT, colour);
    }
    let threshold = frame.y(GENOME_WIDE);
    canvas.dashes((frame.left, threshold), (frame.right, threshold), ACCENT);
    mark_leads(&mut canvas, &frame, &bands, results, loci);
    mark_caveats(&mut canvas, &frame, &bands, results);
    canvas.p_axis(&frame, MINUS_LOG10_P);
    match bands.as_slice() {
        [band] if band.variants.len() > 1 => position_axis(&mut canvas, &frame, band),
        bands => chromosome_axis(&mut canvas, &frame, bands),
    }
    canvas.finish()
}

fn lay_out(results: &Results, frame: &Frame) -> Vec<Band> {
    let list = &results.list;
    let is_asked =
        |variant: &VariantIndex| !matches!(results.get(*variant), VariantStatus::Unasked);
    let chromosomes = list.chromosomes().into_iter().filter_map(|(name, mut variants)| {
        Some((name, variants.clone().find(is_asked)?..variants.rfind(is_asked)? + 1))
    });
    let bands = chromosomes.map(|(name, variants)| Band {
        name: name.trim_start_matches("chr").into(),
        positions: list.position(variants.start)..list.position(variants.end - 1),
        variants,
        left: 0.0,
        units_per_base: 0.0,
    });
    let mut bands: Vec<Band> = bands.collect();
    let bases: f64 = bands.iter().map(|band| band.positions.len() as f64).sum();
    let width = frame.right - frame.left - 10.0;
    let gap = (width / 8.0 / bands.len() as f64).min(5.0);
    let units_per_base = (width - gap * bands.len() as f64) / bases.max(1.0);
    let mut left = frame.left + 10.0;
    for band in &mut bands {
        (band.left, band.units_per_base) = (left, units_per_base);
        left = band.right() + gap;
    }
    bands
}

fn mark_leads(
    canvas: &mut Canvas,
    frame: &Frame,
    bands: &[Band],
    results: &Results,
    loci: &[Locus],
) {
    let place = |locus: &Locus| {
        let band = &bands[bands.partition_point(|band| band.variants.end <= locus.lead)];
        (band.x(results.list.position(locus.lead)), frame.y(locus.log10p))
    };
    let leads: Vec<_> = loci.iter().map(place).collect();
    canvas.dots(&leads, DOT + 3.6, "white");
    canvas.dots(&leads, DOT + 2.4, ACCENT);

    let mut labels: Vec<(Range<f64>, f64)> = Vec::new();
    for (locus, &(x, y)) in loci.iter().zip(&leads).take(LABELLED_LOCI) {
        let variant = results.list.get(locus.lead);
        let name = match variant.id {
            id if id != "." && id.len() <= 16 => id.to_owned(),
            _ => format!("{}:{}", variant.chromosome, variant.position),
        };
        let half = name.len().min(40) as f64 * CHARACTER / 2.0;
        // Centred if it can be, or else to one side, clear of other labels and of taller towers.
        let spans = [x, x + half - 4.0, x - half + 4.0].map(|middle| middle - half..middle + half);
        let is_clear = |span: &Range<f64>| {
            let overlaps = |other: &Range<f64>| span.start < other.end && other.start < span.end;
            span.start > frame.left + 4.0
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

/// Bars under the axis, so that a gap or a weaker stretch is not mistaken for biology.
fn mark_caveats(canvas: &mut Canvas, frame: &Frame, bands: &[Band], results: &Results) {
    let mut spans = Caveat::ALL.map(|_| Vec::<Range<f64>>::new());
    for band in bands {
        for variant in band.variants.clone() {
            let Some(caveat) = caveat(results, variant) else { continue };
            let (x, spans) = (band.x(results.list.position(variant)), &mut spans[caveat as usize]);
            match spans.last_mut().filter(|span| x - span.end < CELL) {
                Some(span) => span.end = x,
                None => spans.push(x..x),
            }
        }
    }
    let kinds = Caveat::ALL.into_iter().zip(["#e69f00", "#b0307c", "#bbbbbb"]).zip(spans);
    let mut legend = frame.left + 10.0;
    for (row, ((caveat, colour), spans)) in (0..).zip(kinds.filter(|(_, spans)| !spans.is_empty()))
    {
        for span in spans {
            let y = frame.bottom + 6.0 + 4.0 * f64::from(row);
            canvas.bar(span.start - 0.5, span.end + 0.5, y, colour);
        }
        canvas.bar(legend, legend + 14.0, HEIGHT - 14.0, colour);
        let style = format!(r#"font-size="11" fill="{MUTED}""#);
        canvas.text((legend + 19.0, HEIGHT - 10.0), "start", caveat.label(), &style);
        legend += 30.0 + caveat.label().len() as f64 * 6.0;
    }
}

fn chromosome_axis(canvas: &mut Canvas, frame: &Frame, bands: &[Band]) {
    let mut free_from = 0.0;
    for band in bands {
        let (middle, half) = (band.left.midpoint(band.right()), band.name.len() as f64 * 3.6);
        if middle - half >= free_from {
            let name = escape(&band.name);
            canvas.text((middle, frame.bottom + 28.0), "middle", &name, r#"font-size="11""#);
            free_from = middle + half + 3.0;
        }
    }
    axis_title(canvas, frame, "Chromosome");
}

fn position_axis(canvas: &mut Canvas, frame: &Frame, band: &Band) {
    let steps = (0..10).flat_map(|power| [1, 2, 5].map(|lead| lead * 10u64.pow(power)));
    let (start, end) = (u64::from(band.positions.start), u64::from(band.positions.end));
    let step = steps.into_iter().find(|step| (end - start) / step < 10).unwrap_or(1);
    for tick in (start.next_multiple_of(step)..=end).step_by(step as usize) {
        let (x, y) = (band.x(tick as u32), frame.bottom + 12.0);
        canvas.line((x, y), (x, y + 4.0), INK);
        canvas.text((x, y + 17.0), "middle", &(tick as f64 / 1e6).to_string(), "");
    }
    canvas.line((band.left, frame.bottom + 12.0), (band.right(), frame.bottom + 12.0), INK);
    axis_title(canvas, frame, &format!("Position on chromosome {} (Mb)", escape(&band.name)));
}

fn axis_title(canvas: &mut Canvas, frame: &Frame, title: &str) {
    let middle = frame.left.midpoint(frame.right);
    canvas.text((middle, HEIGHT - 10.0), "middle", title, r#"font-size="14""#);
}
