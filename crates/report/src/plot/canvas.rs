//! The few SVG shapes that the plots are made of.

use super::Figure;
use super::scale::Scale;

pub const INK: &str = "#222222";
pub const MUTED: &str = "#767676";
/// Blues and a vermilion, which stay apart for colour-blind readers and in grey print.
pub const DARK: &str = "#27476e";
pub const LIGHT: &str = "#7fa8cf";
pub const ACCENT: &str = "#d55e00";

pub const MINUS_LOG10_P: &str = concat!(
    r#"−log<tspan dy="4" font-size="10">10</tspan>"#,
    r#"<tspan dy="-4" dx="2" font-style="italic">P</tspan>"#
);

/// The area within the axes. `top` is where the scale ends; labels may use the room above it.
#[derive(Clone, Copy)]
pub struct Frame {
    pub left: f64,
    pub right: f64,
    pub top: f64,
    pub bottom: f64,
    pub scale: Scale,
}

impl Frame {
    pub fn y(&self, log10p: f64) -> f64 {
        self.bottom - self.scale.height(log10p) * (self.bottom - self.top)
    }
}

pub struct Canvas(String);

impl Canvas {
    pub fn new(width: f64, height: f64, description: &str) -> Self {
        Self(format!(
            r#"<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" viewBox="0 0 {width} {height}" role="img" aria-label="{}" font-family="Helvetica, Arial, 'DejaVu Sans', sans-serif" font-size="12" fill="{INK}">
<rect width="{width}" height="{height}" fill="white"/>
"#,
            escape(description)
        ))
    }

    pub fn path(&mut self, points: &[(f64, f64)], attributes: &str) {
        let points: String = points.iter().map(|(x, y)| format!(" {x:.1} {y:.1}")).collect();
        self.0 += &format!("<path d=\"M{points}\" {attributes}/>\n");
    }

    pub fn line(&mut self, from: (f64, f64), to: (f64, f64), colour: &str) {
        self.path(&[from, to], &format!(r#"stroke="{colour}" stroke-linecap="square""#));
    }

    pub fn dashes(&mut self, from: (f64, f64), to: (f64, f64), colour: &str) {
        self.path(&[from, to], &format!(r#"stroke="{colour}" stroke-dasharray="5 4""#));
    }

    pub fn bar(&mut self, left: f64, right: f64, y: f64, colour: &str) {
        self.path(&[(left, y), (right, y)], &format!(r#"stroke="{colour}" stroke-width="4""#));
    }

    /// Dots as strokes of next to no length with round ends, a quarter of the bytes of circles.
    pub fn dots(&mut self, points: &[(f64, f64)], diameter: f64, colour: &str) {
        // Renderers slow down on one huge path.
        for points in points.chunks(200) {
            let path: String = points.iter().map(|(x, y)| format!("M{x:.1} {y:.1}h.01")).collect();
            self.0 += &format!(
                "<path d=\"{path}\" stroke=\"{colour}\" stroke-width=\"{diameter}\" \
                 stroke-linecap=\"round\"/>\n"
            );
        }
    }

    /// `markup` is not escaped.
    pub fn text(&mut self, (x, y): (f64, f64), anchor: &str, markup: &str, attributes: &str) {
        self.0 += &format!(
            "<text x=\"{x:.1}\" y=\"{y:.1}\" text-anchor=\"{anchor}\" {attributes}>{markup}</text>\n"
        );
    }

    /// The vertical axis, broken by two strokes where it turns logarithmic.
    pub fn p_axis(&mut self, frame: &Frame, title: &str) {
        let x = frame.left;
        self.line((x, frame.bottom), (x, frame.top), INK);
        for tick in frame.scale.ticks() {
            let y = frame.y(tick);
            self.line((x - 4.0, y), (x, y), INK);
            self.text((x - 8.0, y + 4.0), "end", &tick.to_string(), "");
        }
        if let Some(knee) = frame.scale.knee() {
            let y = frame.y(knee) - 9.0;
            self.bar(x - 2.0, x + 2.0, y, "white");
            for y in [y - 2.0, y + 2.0] {
                self.line((x - 4.0, y + 2.0), (x + 4.0, y - 2.0), INK);
            }
        }
        let middle = frame.top.midpoint(frame.bottom);
        let upright = format!(r#"font-size="14" transform="rotate(-90 18 {middle:.1})""#);
        self.text((18.0, middle), "middle", title, &upright);
    }

    pub fn finish(self) -> Figure {
        Figure { svg: self.0 + "</svg>\n" }
    }
}

/// For SVG and HTML alike: names come from other people's files.
pub fn escape(text: &str) -> String {
    let text = text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    text.replace('"', "&quot;").replace(char::is_control, " ")
}
