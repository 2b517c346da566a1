//! A minimal SVG writer, with the shapes that the plots need.

use super::Figure;
use super::scale::PValueAxis;

pub(super) const TEXT_COLOUR: &str = "#222222";
pub(super) const MUTED: &str = "#767676";
/// `DARK`, `LIGHT` and `ACCENT` are two blues and a vermilion, which stay distinct for colour-blind
/// readers and in greyscale.
pub(super) const DARK: &str = "#27476e";
pub(super) const LIGHT: &str = "#7fa8cf";
pub(super) const ACCENT: &str = "#d55e00";

pub(super) const MINUS_LOG10_P: &str = concat!(
    r#"−log<tspan dy="4" font-size="10">10</tspan>"#,
    r#"<tspan dy="-4" dx="2" font-style="italic">P</tspan>"#
);

/// The area within the axes, in SVG units. The vertical axis ends at `top`, and labels may extend
/// above it.
#[derive(Clone, Copy)]
pub(super) struct PlotArea {
    pub left: f64,
    pub right: f64,
    pub top: f64,
    pub bottom: f64,
    pub scale: PValueAxis,
}

impl PlotArea {
    pub(super) fn y(&self, log10p: f64) -> f64 {
        self.bottom - self.scale.height(log10p) * (self.bottom - self.top)
    }
}

/// An SVG document under construction.
pub(super) struct Canvas(String);

impl Canvas {
    pub(super) fn new(width: f64, height: f64, description: &str) -> Self {
        Self(format!(
            r#"<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" viewBox="0 0 {width} {height}" role="img" aria-label="{}" font-family="Helvetica, Arial, 'DejaVu Sans', sans-serif" font-size="12" fill="{TEXT_COLOUR}">
<rect width="{width}" height="{height}" fill="white"/>
"#,
            escape(description)
        ))
    }

    pub(super) fn path(&mut self, points: &[(f64, f64)], attributes: &str) {
        let points: String = points.iter().map(|(x, y)| format!(" {x:.1} {y:.1}")).collect();
        self.0 += &format!("<path d=\"M{points}\" {attributes}/>\n");
    }

    pub(super) fn line(&mut self, from: (f64, f64), to: (f64, f64), colour: &str) {
        self.path(&[from, to], &format!(r#"stroke="{colour}" stroke-linecap="square""#));
    }

    pub(super) fn dashes(&mut self, from: (f64, f64), to: (f64, f64), colour: &str) {
        self.path(&[from, to], &format!(r#"stroke="{colour}" stroke-dasharray="5 4""#));
    }

    pub(super) fn bar(&mut self, left: f64, right: f64, y: f64, colour: &str) {
        self.path(&[(left, y), (right, y)], &format!(r#"stroke="{colour}" stroke-width="4""#));
    }

    /// Draws dots as very short strokes with round caps, which take a quarter of the bytes of
    /// circles.
    pub(super) fn dots(&mut self, points: &[(f64, f64)], diameter: f64, colour: &str) {
        // Renderers slow down on one huge path.
        for points in points.chunks(200) {
            let path: String = points.iter().map(|(x, y)| format!("M{x:.1} {y:.1}h.01")).collect();
            self.0 += &format!(
                "<path d=\"{path}\" stroke=\"{colour}\" stroke-width=\"{diameter}\" \
                 stroke-linecap=\"round\"/>\n"
            );
        }
    }

    /// Draws text. `markup` is not escaped.
    pub(super) fn text(
        &mut self,
        (x, y): (f64, f64),
        anchor: &str,
        markup: &str,
        attributes: &str,
    ) {
        self.0 += &format!(
            "<text x=\"{x:.1}\" y=\"{y:.1}\" text-anchor=\"{anchor}\" {attributes}>{markup}</text>\n"
        );
    }

    /// Draws the vertical axis, with a break mark where it becomes logarithmic.
    pub(super) fn p_axis(&mut self, area: &PlotArea, title: &str) {
        let x = area.left;
        self.line((x, area.bottom), (x, area.top), TEXT_COLOUR);
        for tick in area.scale.ticks() {
            let y = area.y(tick);
            self.line((x - 4.0, y), (x, y), TEXT_COLOUR);
            self.text((x - 8.0, y + 4.0), "end", &tick.to_string(), "");
        }
        if let Some(axis_break) = area.scale.axis_break() {
            let y = area.y(axis_break) - 9.0;
            self.bar(x - 2.0, x + 2.0, y, "white");
            for y in [y - 2.0, y + 2.0] {
                self.line((x - 4.0, y + 2.0), (x + 4.0, y - 2.0), TEXT_COLOUR);
            }
        }
        let middle = area.top.midpoint(area.bottom);
        let upright = format!(r#"font-size="14" transform="rotate(-90 18 {middle:.1})""#);
        self.text((18.0, middle), "middle", title, &upright);
    }

    pub(super) fn finish(self) -> Figure {
        Figure { svg: self.0 + "</svg>\n" }
    }
}

/// Escapes text for SVG or HTML. Names come from other people's files, so they must never be read
/// as markup.
pub(crate) fn escape(text: &str) -> String {
    let text = text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    text.replace('"', "&quot;").replace(char::is_control, " ")
}
