use super::Figure;
use super::canvas::{ACCENT, Canvas, DARK, Frame, INK, MINUS_LOG10_P};
use super::scale::Scale;
use crate::Results;
use crate::summary::{Inflation, quantiles};

const SIDE: f64 = 430.0;
/// In -log10 p; about half a unit of the picture.
const RESOLUTION: f64 = 0.008;

pub fn qq(results: &Results, inflation: Option<Inflation>) -> Figure {
    let points = quantiles(results, RESOLUTION);
    let widest = points.first().map_or(1.0, |first| first.expected);
    let scale =
        Scale::reaching(points.first().map_or(1.0, |first| first.observed.max(first.band[1])));
    let frame = Frame { left: 66.0, right: SIDE - 16.0, top: 30.0, bottom: SIDE - 62.0, scale };
    let x = |expected: f64| frame.left + expected / widest.ceil() * (frame.right - frame.left);
    let mut canvas = Canvas::new(SIDE, SIDE, "Quantile-quantile plot");

    if !points.is_empty() {
        let edge = |side: usize| points.iter().map(move |q| (x(q.expected), frame.y(q.band[side])));
        canvas.path(&edge(0).chain(edge(1).rev()).collect::<Vec<_>>(), r##"fill="#e3e6ea""##);
    }
    canvas.line((x(0.0), frame.y(0.0)), (x(widest), frame.y(widest)), ACCENT);
    let dots = points.iter().map(|point| (x(point.expected), frame.y(point.observed)));
    canvas.dots(&dots.collect::<Vec<_>>(), 4.0, DARK);

    canvas.p_axis(&frame, &format!("Observed {MINUS_LOG10_P}"));
    canvas.line((frame.left, frame.bottom), (frame.right, frame.bottom), INK);
    for tick in 0..=widest.ceil() as u32 {
        let at = x(f64::from(tick));
        canvas.line((at, frame.bottom), (at, frame.bottom + 4.0), INK);
        canvas.text((at, frame.bottom + 19.0), "middle", &tick.to_string(), "");
    }
    let (middle, large) = (frame.left.midpoint(frame.right), r#"font-size="14""#);
    canvas.text((middle, SIDE - 16.0), "middle", &format!("Expected {MINUS_LOG10_P}"), large);
    if let Some(Inflation { lambda, .. }) = inflation {
        let label = format!(
            r#"λ<tspan dy="4" font-size="10">GC</tspan><tspan dy="-4"> = {lambda:.3}</tspan>"#
        );
        canvas.text((frame.left + 16.0, frame.top + 14.0), "start", &label, large);
    }
    canvas.finish()
}
