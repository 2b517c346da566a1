//! Reads and writes `variants.tsv`, which has the columns CHROM, POS, ID, REF and ALT.
//!
//! An anchored list also has SHIFT, and may have AF. A site's own list may have PROVISIONAL_REF.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::ops::RangeInclusive;
use std::path::Path;

use encoding_rs_io::DecodeReaderBytes;

use super::annotation::{Anchor, Annotation, UNKNOWN_SHIFT};
use super::genes::GeneLines;
use super::symbolic::sized_by_info;
use super::wire::MAX_DECODE_LIMIT_BYTES;
use super::{Variant, VariantList, VariantListBuilder};
use crate::InputError;

const COLUMNS: [&str; 5] = ["CHROM", "POS", "ID", "REF", "ALT"];
const SHIFT: &str = "SHIFT";
const FREQUENCY: &str = "AF";
const PROVISIONAL: &str = "PROVISIONAL_REF";
/// The start of the line which declares that REF is the reference genome's allele, as in a VCF.
const REFERENCE_LINE: &str = "##reference";
/// The start of the line that gives the pseudoautosomal regions of X.
const PSEUDOAUTOSOMAL_LINE: &str = "##pseudoautosomal=";

impl VariantList {
    /// Reads a list from a text file. If the file has a header line, its columns may be in any
    /// order, and may have the quotes and row names that R and pandas add. A line with several ALT
    /// alleles gives one trimmed variant for each. Of a SNP that is listed with its alleles in both
    /// orders, the first line is kept.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, has no variants, lacks a column or has a malformed number.
    pub fn read_tsv(path: &Path) -> Result<Self, InputError> {
        let unreadable = |error: io::Error| match error.kind() {
            io::ErrorKind::InvalidData => {
                InputError::new(path, "is not plain text; save it uncompressed, in UTF-8")
            }
            _ => InputError::unreadable(path, error),
        };
        let file = File::open(path).map_err(unreadable)?;
        let bytes = file.metadata().map_err(unreadable)?.len() as usize;
        let text = BufReader::new(DecodeReaderBytes::new(file));
        let (mut parser, mut number) = (ListParser::default(), 0u64);
        parser.builder.reserve_for_file(bytes.min(MAX_DECODE_LIMIT_BYTES));
        for lines in text.lines() {
            for line in lines.map_err(unreadable)?.split('\r') {
                number += 1;
                let located = |problem| InputError::new(path, format!("line {number}: {problem}"));
                parser.read_line(line).map_err(located)?;
            }
        }
        let ListParser { builder, layout, anchor, is_reference_aligned, genes } = parser;
        if builder.len() == 0 {
            return Err(InputError::new(path, "the list has no variants; is it the right file?"));
        }
        let anchor = layout.shift.map(|_| anchor);
        let mut list =
            Self { is_reference_aligned, anchor, ..builder.finish().with_each_snp_once() };
        genes.add_to(&mut list).map_err(|problem| InputError::new(path, problem))?;
        Ok(list)
    }

    /// Writes the list, with a header line, atomically and durably.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn write_tsv(&self, path: &Path) -> io::Result<()> {
        let mut text = Vec::new();
        let Anchor { build, pseudoautosomal } = self.anchor.clone().unwrap_or_default();
        if self.is_reference_aligned {
            writeln!(text, "{REFERENCE_LINE}{}{build}", if build.is_empty() { "" } else { "=" })?;
        }
        for region in pseudoautosomal {
            writeln!(text, "{PSEUDOAUTOSOMAL_LINE}{}-{}", region.start(), region.end())?;
        }
        GeneLines::write(self, &mut text)?;
        let has_frequency = self.annotations.any(|it| it.alt_frequency.is_some());
        let has_provisional = self.annotations.any(|it| it.is_ref_provisional);
        let mut columns = COLUMNS.to_vec();
        columns.extend(self.is_anchored().then_some(SHIFT));
        columns.extend(has_frequency.then_some(FREQUENCY));
        columns.extend(has_provisional.then_some(PROVISIONAL));
        writeln!(text, "{}", columns.join("\t"))?;
        for index in 0..self.len() {
            let Variant { chromosome, position, id, reference, alternate } = self.get(index);
            write!(text, "{chromosome}\t{position}\t{id}\t{reference}\t{alternate}")?;
            match self.shift(index) {
                Some(shift) => write!(text, "\t{shift}")?,
                None if self.is_anchored() => write!(text, "\tNA")?,
                None => {}
            }
            match self.alt_frequency(index) {
                Some(frequency) => write!(text, "\t{frequency}")?,
                None if has_frequency => write!(text, "\tNA")?,
                None => {}
            }
            if has_provisional {
                write!(text, "\t{}", if self.is_ref_provisional(index) { "Y" } else { "N" })?;
            }
            writeln!(text)?;
        }
        cofit_core::durable::follow_links(path)
            .and_then(|target| cofit_core::durable::write(&target, &text))
    }
}

/// The place of each column in a line, counted from 0.
struct Layout {
    required: [usize; 5],
    shift: Option<usize>,
    frequency: Option<usize>,
    provisional: Option<usize>,
    /// The INFO column of a VCF or a `.pvar` that serves as a list.
    info: Option<usize>,
    /// The number of names in the header, if there is one.
    width: Option<usize>,
    has_row_names: bool,
}

impl Default for Layout {
    fn default() -> Self {
        let usual = Self::of_header(&COLUMNS).expect("these are the required columns");
        Self { width: None, ..usual }
    }
}

impl Layout {
    fn of_header(names: &[&str]) -> Result<Self, String> {
        let find = |wanted: &str| {
            // R renames #CHROM to X.CHROM.
            let bare = names.iter().map(|it| it.trim_start_matches('#').trim_start_matches("X."));
            bare.into_iter().position(|name| name.eq_ignore_ascii_case(wanted))
        };
        let mut required = [0; 5];
        for (column, name) in required.iter_mut().zip(COLUMNS) {
            *column = find(name).ok_or_else(|| format!("no column {name}; add it"))?;
        }
        Ok(Self {
            required,
            shift: find(SHIFT),
            // In a list that is not anchored, a column of this name could count either allele.
            frequency: find(SHIFT).and(find(FREQUENCY)),
            provisional: find(PROVISIONAL),
            info: find("INFO"),
            width: Some(names.len()),
            has_row_names: false,
        })
    }

    fn annotation(&self, cells: &[&str]) -> Result<Annotation, String> {
        let cell = |column: Option<usize>| column.map(|at| cells.get(at).copied().unwrap_or(""));
        let bad = |name| {
            format!("{name} is missing or wrong; remove the column, and anchor the list again")
        };
        let shift = match cell(self.shift) {
            Some("NA") => UNKNOWN_SHIFT,
            text => text.map_or(Ok(0), str::parse).map_err(|_| bad(SHIFT))?,
        };
        let alt_frequency = match cell(self.frequency) {
            None | Some("" | "." | "NA") => None,
            Some(text) => {
                let frequency = text.parse().ok().filter(|it| (0.0..=1.0).contains(it));
                Some(frequency.ok_or_else(|| bad(FREQUENCY))?)
            }
        };
        let is_ref_provisional = cell(self.provisional) == Some("Y")
            || cell(self.info).is_some_and(|info| info.split(';').any(|flag| flag == "PR"));
        Ok(Annotation { shift, alt_frequency, is_ref_provisional })
    }
}

/// Collects a list from the lines of its file.
#[derive(Default)]
struct ListParser {
    builder: VariantListBuilder,
    layout: Layout,
    anchor: Anchor,
    is_reference_aligned: bool,
    genes: GeneLines,
}

impl ListParser {
    fn read_line(&mut self, line: &str) -> Result<(), String> {
        if self.genes.read(line)? {
            return Ok(());
        }
        let mut cells: Vec<&str> = line.split('\t').collect();
        if cells.len() < COLUMNS.len() {
            cells = line.split_ascii_whitespace().collect();
        }
        cells.iter_mut().for_each(|cell| *cell = cell.trim_ascii().trim_matches('"'));
        let is_first = self.builder.len() == 0;
        if cells.iter().all(|cell| cell.is_empty()) {
            Ok(())
        } else if cells[0].starts_with("##") {
            self.read_declaration(cells[0])
        } else if is_first && cells.iter().any(|cell| cell.eq_ignore_ascii_case("POS")) {
            let names = cells.strip_prefix(&["#"]).unwrap_or(&cells);
            Layout::of_header(names).map(|layout| self.layout = layout)
        } else {
            if is_first {
                // R writes no name in the header for its row names.
                self.layout.has_row_names =
                    self.layout.width == Some(cells.len() - 1) && cells.last() != Some(&"");
            }
            self.read_variant(&cells[usize::from(self.layout.has_row_names)..])
        }
    }

    fn read_declaration(&mut self, line: &str) -> Result<(), String> {
        if let Some(build) = line.strip_prefix(REFERENCE_LINE) {
            self.is_reference_aligned = true;
            self.anchor.build = build.trim_start_matches('=').into();
        } else if let Some(region) = line.strip_prefix(PSEUDOAUTOSOMAL_LINE) {
            let region = parse_region(region).ok_or("give the region as FIRST-LAST")?;
            self.anchor.pseudoautosomal.push(region);
        }
        Ok(())
    }

    fn read_variant(&mut self, cells: &[&str]) -> Result<(), String> {
        let [Some(chromosome), Some(position), Some(id), Some(reference), Some(alternates)] =
            self.layout.required.map(|column| cells.get(column).copied())
        else {
            return Err("too few columns; give CHROM POS ID REF ALT, separated by tabs".into());
        };
        let position = position.parse().map_err(|_| match self.layout.width {
            None if self.builder.len() == 0 => {
                "POS is not a whole number; if this is a header, name the columns CHROM POS ID REF ALT"
            }
            _ => "POS is not a whole number; fix it",
        })?;
        let (chromosome, annotation) =
            (chromosome.trim_start_matches('#'), self.layout.annotation(cells)?);
        let info = self.layout.info.and_then(|column| cells.get(column)).unwrap_or(&".");
        for (alternate, allele) in alternates.split(',').zip(1..) {
            let is_split = alternate.len() < alternates.len();
            let alternate = &sized_by_info(alternate, allele, position, info);
            let variant = Variant { chromosome, position, id, reference, alternate };
            self.builder
                .push_annotated(if is_split { variant.trimmed() } else { variant }, annotation);
        }
        Ok(())
    }
}

fn parse_region(text: &str) -> Option<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}
