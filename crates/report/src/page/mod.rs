//! A scan's report, as one self-contained HTML file with no scripts.

mod builder;
mod genes;
mod html;
mod scope;
mod sections;

use std::io::{self, Write};
use std::path::Path;

pub use self::builder::Page;
pub use self::html::rounded;
use crate::Results;
use crate::export::write_atomically;
use crate::plot::{Figure, escape, manhattan, qq};
use crate::summary::{GENOME_WIDE_LOG10P, Inflation, Locus, StatusCounts, inflation, loci};

/// The summaries and plots of a scan, which can be rendered as an HTML page.
pub struct Report<'a> {
    results: &'a Results,
    /// The number of variants with each status.
    pub status_counts: StatusCounts,
    /// The genomic inflation, or `None` if no variant was fitted.
    pub inflation: Option<Inflation>,
    /// The genome-wide significant loci, the most significant first.
    pub loci: Vec<Locus>,
    /// The Manhattan plot.
    pub manhattan: Figure,
    /// The quantile-quantile plot.
    pub qq: Figure,
}

impl<'a> Report<'a> {
    /// Computes the summaries and draws the plots.
    pub fn new(results: &'a Results) -> Self {
        let (loci, inflation) = (loci(results, GENOME_WIDE_LOG10P), inflation(results));
        let (manhattan, qq) = (manhattan(results, &loci), qq(results, inflation));
        Self { results, status_counts: StatusCounts::of(results), inflation, loci, manhattan, qq }
    }

    /// Writes the page to `path` atomically.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn write_html(&self, path: &Path) -> io::Result<()> {
        write_atomically(path, |file| file.write_all(self.html().as_bytes()))
    }

    /// Renders the page.
    pub fn html(&self) -> String {
        let title = escape(self.results.provenance.field("phenotype").unwrap_or("Scan"));
        let sections = [
            self.overview(),
            self.warnings(),
            self.associations(),
            self.genes(),
            self.calibration(),
            self.outcomes(),
            self.site_sets(),
            self.provenance(),
        ];
        document(&title, &sections.join("\n"))
    }
}

/// Wraps a page's title and body, which are markup, in a document.
fn document(title: &str, body: &str) -> String {
    format!(
        r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>{title} · cofit report</title>
<style>{}</style>
<main>
<h1>{title}</h1>
{body}
</main>
</html>
"#,
        include_str!("style.css"),
    )
}
