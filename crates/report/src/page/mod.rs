//! A scan's report: one HTML file that needs no script and loads nothing.

mod html;
mod sections;

use std::io::{self, Write};
use std::path::Path;

use crate::Results;
use crate::export::write_whole;
use crate::plot::{Figure, escape, manhattan, qq};
use crate::summary::{GENOME_WIDE, Inflation, Locus, StatusCounts, inflation, loci};

pub struct Report<'a> {
    results: &'a Results,
    pub tally: StatusCounts,
    pub inflation: Option<Inflation>,
    pub loci: Vec<Locus>,
    pub manhattan: Figure,
    pub qq: Figure,
}

impl<'a> Report<'a> {
    pub fn new(results: &'a Results) -> Self {
        let (loci, inflation) = (loci(results, GENOME_WIDE), inflation(results));
        let (manhattan, qq) = (manhattan(results, &loci), qq(results, inflation));
        Self { results, tally: StatusCounts::of(results), inflation, loci, manhattan, qq }
    }

    pub fn write_html(&self, path: &Path) -> io::Result<()> {
        write_whole(path, |file| file.write_all(self.html().as_bytes()))
    }

    pub fn html(&self) -> String {
        let title = escape(self.results.provenance.field("phenotype").unwrap_or("Scan"));
        let sections = [
            self.overview(),
            self.warnings(),
            self.associations(),
            self.calibration(),
            self.outcomes(),
            self.site_sets(),
            self.provenance(),
        ];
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
{}
</main>
</html>
"#,
            include_str!("style.css"),
            sections.join("\n")
        )
    }
}
