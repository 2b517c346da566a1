//! Manhattan and QQ plots. Each is drawn once, as SVG, and the PNG is rendered from that.

mod canvas;
mod manhattan;
mod qq;
mod scale;

use std::io::{self, Write};
use std::path::Path;

use resvg::{tiny_skia, usvg};

pub(crate) use canvas::escape;
pub use manhattan::manhattan;
pub use qq::qq;

use crate::export::write_whole;

/// Pixels per SVG unit. A Manhattan plot then has 3,300, which is 460 dpi across a journal's page.
const PNG_SCALE: f32 = 3.0;

pub struct Figure {
    pub svg: String,
}

impl Figure {
    pub fn write_svg(&self, path: &Path) -> io::Result<()> {
        write_whole(path, |file| file.write_all(self.svg.as_bytes()))
    }

    /// The font is built in, so the picture is the same on a server that has none.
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
        let mut pixels = tiny_skia::Pixmap::new(size.width(), size.height()).expect("likewise");
        let transform = tiny_skia::Transform::from_scale(PNG_SCALE, PNG_SCALE);
        resvg::render(&tree, transform, &mut pixels.as_mut());
        let png = pixels.encode_png().map_err(io::Error::other)?;
        write_whole(path, |file| file.write_all(&png))
    }
}
