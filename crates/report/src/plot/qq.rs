//! Draws the quantile-quantile plot of a scan's p-values.

use super::Figure;
use super::canvas::{ACCENT, Canvas, DARK, MINUS_LOG10_P, PlotArea, TEXT_COLOUR};
use super::scale::PValueAxis;
use crate::Results;
use crate::summary::{Inflation, quantiles};

const SIDE_LENGTH: f64 = 430.0;
/// The minimum distance between plotted points, which is about half an SVG unit.
const RESOLUTION_LOG10P: f64 = 0.008;

/// Draws the plot, with the 95% band and the inflation factor.
pub(crate) fn qq(results: &Results, inflation: Option<Inflation>) -> Figure {
    let points = quantiles(results, RESOLUTION_LOG10P);
    let widest = points.first().map_or(1.0, |first| first.expected);
    let scale =
        PValueAxis::covering(points.first().map_or(1.0, |first| first.observed.max(first.band[1])));
    let area = PlotArea {
        left: 66.0,
        right: SIDE_LENGTH - 16.0,
        top: 30.0,
        bottom: SIDE_LENGTH - 62.0,
        scale,
    };
    let x = |expected: f64| area.left + expected / widest.ceil() * (area.right - area.left);
    let mut canvas = Canvas::new(SIDE_LENGTH, SIDE_LENGTH, "Quantile-quantile plot");

    if !points.is_empty() {
        let edge = |side: usize| points.iter().map(move |q| (x(q.expected), area.y(q.band[side])));
        canvas.path(&edge(0).chain(edge(1).rev()).collect::<Vec<_>>(), r##"fill="#e3e6ea""##);
    }
    canvas.line((x(0.0), area.y(0.0)), (x(widest), area.y(widest)), ACCENT);
    let dots = points.iter().map(|point| (x(point.expected), area.y(point.observed)));
    canvas.dots(&dots.collect::<Vec<_>>(), 4.0, DARK);

    canvas.p_axis(&area, &format!("Observed {MINUS_LOG10_P}"));
    canvas.line((area.left, area.bottom), (area.right, area.bottom), TEXT_COLOUR);
    for tick in 0..=widest.ceil() as u32 {
        let at = x(f64::from(tick));
        canvas.line((at, area.bottom), (at, area.bottom + 4.0), TEXT_COLOUR);
        canvas.text((at, area.bottom + 19.0), "middle", &tick.to_string(), "");
    }
    let (middle, large) = (area.left.midpoint(area.right), r#"font-size="14""#);
    canvas.text(
        (middle, SIDE_LENGTH - 16.0),
        "middle",
        &format!("Expected {MINUS_LOG10_P}"),
        large,
    );
    if let Some(Inflation { lambda, .. }) = inflation {
        let label = format!(
            r#"λ<tspan dy="4" font-size="10">GC</tspan><tspan dy="-4"> = {lambda:.3}</tspan>"#
        );
        canvas.text((area.left + 16.0, area.top + 14.0), "start", &label, large);
    }
    canvas.finish()
}
