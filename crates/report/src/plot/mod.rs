//! Draws Manhattan and QQ plots as SVG, and renders PNG files from the SVG.

mod canvas;
mod charts;
mod manhattan;
mod qq;
mod scale;

use std::io::{self, Write};
use std::path::Path;

use resvg::{tiny_skia, usvg};

pub(crate) use canvas::escape;
pub use charts::Axis;
pub(crate) use manhattan::manhattan;
pub(crate) use qq::qq;

use crate::export::write_atomically;

/// The number of pixels for each SVG unit. A Manhattan plot is then 3,300 pixels wide, or 460 dpi
/// across a journal's page.
const PNG_SCALE: f32 = 3.0;

/// A finished plot.
pub struct Figure {
    /// The plot as an SVG document.
    pub svg: String,
}

impl Figure {
    /// Writes the plot to `path` as SVG, atomically.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn write_svg(&self, path: &Path) -> io::Result<()> {
        write_atomically(path, |file| file.write_all(self.svg.as_bytes()))
    }

    /// Writes the plot to `path` as PNG, atomically.
    ///
    /// The font is built in, so the image is the same on a server that has no fonts.
    ///
    /// # Errors
    ///
    /// Fails if the SVG cannot be rendered, or the file cannot be written.
    pub fn write_png(&self, path: &Path) -> io::Result<()> {
        let font = usvg::FontdbResolver::new(|| {
            let mut fonts = usvg::fontdb::Database::new();
            fonts.load_font_data(dejavu::sans::regular().to_vec());
            fonts.load_font_data(dejavu::sans::oblique().to_vec());
            fonts
        });
        let resolvers = usvg::Resolvers { font: &font, ..Default::default() };
        let tree = usvg::Tree::from_str(&self.svg, &usvg::Options::default(), &resolvers);
        let tree = tree.map_err(io::Error::other)?;
        let size =
            tree.size().to_int_size().scale_by(PNG_SCALE).expect("figures have a fixed size");
        let mut pixels =
            tiny_skia::Pixmap::new(size.width(), size.height()).expect("figures are not empty");
        let transform = tiny_skia::Transform::from_scale(PNG_SCALE, PNG_SCALE);
        resvg::render(&tree, transform, &mut pixels.as_mut());
        let png = pixels.encode_png().map_err(io::Error::other)?;
        write_atomically(path, |file| file.write_all(&png))
    }
}
