//! Draws small histograms and scatter plots on linear axes.

use std::ops::RangeInclusive;

use super::Figure;
use super::canvas::{ACCENT, Canvas, DARK, LIGHT, TEXT_COLOUR, escape};

const WIDTH: f64 = 350.0;
const LEFT: f64 = 62.0;
const RIGHT: f64 = WIDTH - 18.0;
const TOP: f64 = 14.0;
/// The height of the ticks and the title below the horizontal axis.
const FOOT: f64 = 48.0;
const BINS: usize = 40;

/// A linear axis.
pub struct Axis<'a> {
    /// What it measures.
    pub title: &'a str,
    /// The values that it spans. Others are drawn at its ends.
    pub range: RangeInclusive<f64>,
}

impl Axis<'_> {
    /// Maps a value to its share of the axis's length.
    fn share(&self, value: f64) -> f64 {
        let length = (self.range.end() - self.range.start()).max(f64::MIN_POSITIVE);
        ((value - self.range.start()) / length).clamp(0.0, 1.0)
    }

    /// Returns up to six round values, each with its label.
    fn ticks(&self) -> Vec<(f64, String)> {
        let (start, end) = (*self.range.start(), *self.range.end());
        let least_step = (end - start).max(1e-9) / 5.0;
        let power = 10f64.powf(least_step.log10().floor());
        let lead = [1.0, 2.0, 5.0].into_iter().find(|lead| lead * power >= 0.999 * least_step);
        let step = lead.unwrap_or(10.0) * power;
        let decimals = (-step.log10()).ceil().max(0.0) as usize;
        let values = (0..6).map(|n| ((start / step).ceil() + f64::from(n)) * step);
        let values = values.filter(|&value| value <= end + 1e-6 * step);
        values.map(|value| (value, format!("{value:.decimals$}").replace('-', "−"))).collect()
    }
}

/// A canvas with two axes drawn on it.
struct Chart<'a> {
    canvas: Canvas,
    bottom: f64,
    axes: [&'a Axis<'a>; 2],
}

impl<'a> Chart<'a> {
    fn new(height: f64, x: &'a Axis, y: &'a Axis) -> Self {
        let canvas = Canvas::new(WIDTH, height, &format!("{} by {}", y.title, x.title));
        Self { canvas, bottom: height - FOOT, axes: [x, y] }
    }

    fn point(&self, (x, y): (f64, f64)) -> (f64, f64) {
        let (x, y) = (self.axes[0].share(x), self.axes[1].share(y));
        (LEFT + x * (RIGHT - LEFT), self.bottom - y * (self.bottom - TOP))
    }

    fn finish(mut self) -> Figure {
        let ([x, y], bottom) = (self.axes, self.bottom);
        self.canvas.line((LEFT, bottom), (RIGHT, bottom), TEXT_COLOUR);
        self.canvas.line((LEFT, bottom), (LEFT, TOP), TEXT_COLOUR);
        for (value, label) in x.ticks() {
            let (at, _) = self.point((value, 0.0));
            self.canvas.line((at, bottom), (at, bottom + 4.0), TEXT_COLOUR);
            self.canvas.text((at, bottom + 17.0), "middle", &label, "");
        }
        for (value, label) in y.ticks() {
            let (_, at) = self.point((0.0, value));
            self.canvas.line((LEFT - 4.0, at), (LEFT, at), TEXT_COLOUR);
            self.canvas.text((LEFT - 7.0, at + 4.0), "end", &label, "");
        }
        self.canvas.text((LEFT.midpoint(RIGHT), bottom + 36.0), "middle", &escape(x.title), "");
        let middle = TOP.midpoint(bottom);
        let upright = format!(r#"transform="rotate(-90 12 {middle:.1})""#);
        self.canvas.text((12.0, middle), "middle", &escape(y.title), &upright);
        self.canvas.finish()
    }
}

impl Figure {
    /// Draws a histogram of `values`. `counted` says what each is, such as "People".
    pub fn histogram(x: &Axis, counted: &str, values: impl IntoIterator<Item = f64>) -> Self {
        let mut counts = [0.0; BINS];
        for value in values {
            counts[((x.share(value) * BINS as f64) as usize).min(BINS - 1)] += 1.0;
        }
        let y = Axis { title: counted, range: 0.0..=counts.into_iter().fold(5.0, f64::max) };
        let mut chart = Chart::new(210.0, x, &y);
        let (width, bottom) = ((RIGHT - LEFT) / BINS as f64, chart.bottom);
        for (bin, count) in counts.into_iter().enumerate().filter(|&(_, count)| count > 0.0) {
            // A bar of a few outliers stays visible.
            let top = chart.point((0.0, count)).1.min(bottom - 2.0);
            let (left, right) = (LEFT + bin as f64 * width, LEFT + (bin + 1) as f64 * width - 0.5);
            let corners = [(left, bottom), (left, top), (right, top), (right, bottom)];
            chart.canvas.path(&corners, &format!(r#"fill="{LIGHT}""#));
        }
        chart.finish()
    }

    /// Draws a scatter plot, in which the points marked `true` stand out.
    pub fn scatter(x: &Axis, y: &Axis, points: &[((f64, f64), bool)]) -> Self {
        let mut chart = Chart::new(330.0, x, y);
        for (is_marked, colour) in [(false, DARK), (true, ACCENT)] {
            let chosen = points.iter().filter(|point| point.1 == is_marked);
            let dots: Vec<_> = chosen.map(|point| chart.point(point.0)).collect();
            chart.canvas.dots(&dots, 2.5, colour);
        }
        chart.finish()
    }
}
