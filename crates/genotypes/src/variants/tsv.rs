//! Reads and writes `variants.tsv`, which has the columns CHROM, POS, ID, REF and ALT.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;

use super::{Variant, VariantList, VariantListBuilder};
use crate::InputError;

const COLUMNS: [&str; 5] = ["CHROM", "POS", "ID", "REF", "ALT"];
/// The start of the line which declares that REF is the reference genome's allele, as in a VCF.
const REFERENCE_LINE: &str = "##reference";

impl VariantList {
    /// Reads a list from a text file. If the file has a header line, its columns may be in any
    /// order. A line with several ALT alleles gives one trimmed variant for each. Of a SNP that is
    /// listed with its alleles in both orders, the first line is kept.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, a column is missing, or a position is not a whole number.
    pub fn read_tsv(path: &Path) -> Result<Self, InputError> {
        let file = File::open(path).map_err(|error| InputError::unreadable(path, error))?;
        let mut builder = VariantListBuilder::default();
        let (mut columns, mut is_reference_aligned) = ([0, 1, 2, 3, 4], false);
        for (line, number) in BufReader::new(file).lines().zip(1u64..) {
            let line = line.map_err(|error| InputError::unreadable(path, error))?;
            let line = line.trim_start_matches('\u{feff}');
            is_reference_aligned |= line.starts_with(REFERENCE_LINE);
            let bad = |problem: &str| InputError::new(path, format!("line {number}: {problem}"));
            let fields: Vec<&str> = line.trim_start_matches('#').split_ascii_whitespace().collect();
            if line.starts_with("##") || fields.is_empty() {
                continue;
            }
            if builder.len() == 0 && fields.contains(&"POS") {
                for (column, name) in columns.iter_mut().zip(COLUMNS) {
                    let found = fields.iter().position(|&field| field == name);
                    *column = found.ok_or_else(|| bad(&format!("no column {name}; add it")))?;
                }
                continue;
            }
            let [Some(chromosome), Some(position), Some(id), Some(reference), Some(alternate)] =
                columns.map(|column| fields.get(column).copied())
            else {
                return Err(bad("too few columns; give CHROM POS ID REF ALT"));
            };
            let position =
                position.parse().map_err(|_| bad("POS is not a whole number; fix it"))?;
            let variant = Variant { chromosome, position, id, reference, alternate };
            if alternate.contains(',') {
                let split = alternate.split(',').map(|alternate| Variant { alternate, ..variant });
                split.for_each(|variant| builder.push(variant.trimmed()));
            } else {
                builder.push(variant);
            }
        }
        Ok(Self { is_reference_aligned, ..builder.finish().with_each_snp_once() })
    }

    /// Writes the list, with a header line, atomically and durably.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn write_tsv(&self, path: &Path) -> io::Result<()> {
        let mut text = Vec::new();
        if self.is_reference_aligned {
            writeln!(text, "{REFERENCE_LINE}")?;
        }
        writeln!(text, "{}", COLUMNS.join("\t"))?;
        for Variant { chromosome, position, id, reference, alternate } in self.iter() {
            writeln!(text, "{chromosome}\t{position}\t{id}\t{reference}\t{alternate}")?;
        }
        cofit_core::durable::follow_links(path)
            .and_then(|target| cofit_core::durable::write(&target, &text))
    }
}
