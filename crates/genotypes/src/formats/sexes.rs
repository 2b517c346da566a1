//! Reads people's sexes, from a sidecar file's column or from a table of their own.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use cofit_core::people::Matches;
use cofit_core::people::ids::split_id;
use encoding_rs_io::DecodeReaderBytes;

use super::{GenotypeFile, GenotypeFormat};
use crate::InputError;
use crate::error::ParseError;
use crate::input::{Compression, InputFile, InputStream};

/// A person's chromosomal sex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Sex {
    /// One copy each of X and Y.
    Male,
    /// Two copies of X.
    Female,
}

impl Sex {
    /// Reads PLINK's codes. Any other text stands for an unknown sex.
    pub(super) fn parse(code: &str) -> Option<Self> {
        match code.trim_matches('"').to_ascii_lowercase().as_str() {
            "1" | "1.0" | "m" | "male" => Some(Self::Male),
            "2" | "2.0" | "f" | "female" => Some(Self::Female),
            _ => None,
        }
    }
}

/// A table with the columns `IID` and `SEX`, and perhaps `FID`, such as a `.psam`.
pub struct SexTable {
    /// The sex under each FID and IID. It is `None` where two lines disagree.
    sexes: BTreeMap<(String, String), Option<Sex>>,
}

impl SexTable {
    /// Reads the table at `path`.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, or lacks a column or a cell.
    pub fn read(path: &Path) -> Result<Self, InputError> {
        let (input, mut text) = (InputFile::open(path)?, Vec::new());
        DecodeReaderBytes::new(InputStream::sequential(&input, Compression::of(&input)?))
            .read_to_end(&mut text)
            .map_err(|error| ParseError::from(error).in_file(path))?;
        let mut rows = rows_of(&text);
        let header = rows.next().unwrap_or_default();
        let column = |name| {
            header.iter().position(|cell| cell.trim_start_matches('#').eq_ignore_ascii_case(name))
        };
        let (family, Some(id), Some(sex)) = (column("FID"), column("IID"), column("SEX")) else {
            let problem = "line 1: a table of sexes needs the columns IID and SEX";
            return Err(InputError::new(path, problem));
        };
        let mut sexes = BTreeMap::new();
        for (number, cells) in (1..).zip(rows) {
            // R writes a row's name before its cells, and gives that column no header.
            let Some(skipped @ 0..=1) = cells.len().checked_sub(header.len()) else {
                let problem =
                    format!("row {number} does not have a cell for each column; correct it");
                return Err(InputError::new(path, problem));
            };
            let has = |at: usize, name| {
                cells[skipped + at].trim_matches(['\u{feff}', '"', '#']).eq_ignore_ascii_case(name)
            };
            if has(id, "IID") && !has(sex, "SEX") {
                let problem = format!(
                    "row {number} is a second header, with other columns; correct the table"
                );
                return Err(InputError::new(path, problem));
            }
            let (id, sex) = (&cells[skipped + id], Sex::parse(&cells[skipped + sex]));
            let family = family.map_or_else(String::new, |family| cells[skipped + family].clone());
            let known = sexes.entry((family, id.clone())).or_insert(sex);
            *known = sex.filter(|_| *known == sex);
        }
        Ok(Self { sexes })
    }

    /// Returns the sex of each sample of a file. `families` has their FIDs, or is empty.
    pub fn sexes_of(&self, samples: &[String], families: &[String]) -> Vec<Option<Sex>> {
        let (people, sexes): (Vec<_>, Vec<_>) =
            self.sexes.iter().map(|((family, id), &sex)| ((&family[..], &id[..]), sex)).unzip();
        Matches::new(&people, samples, families).lines.iter().map(|&line| sexes[line?]).collect()
    }
}

/// Returns the sex that the `.psam`, `.fam` or `.sample` beside any of the genotype `files` gives each of
/// `samples`. `families` has their FIDs, or is empty. A file that cannot be opened gives none.
pub fn sexes_in_sample_files(
    files: &[PathBuf],
    samples: &[String],
    families: &[String],
) -> Vec<Option<Sex>> {
    let has_sample_file =
        |path: &&PathBuf| GenotypeFormat::of(path).is_ok_and(|it| !it.sample_suffixes().is_empty());
    let mut sexes = vec![None; samples.len()];
    for path in files.iter().filter(has_sample_file) {
        if !sexes.contains(&None) {
            break;
        }
        let Ok(file) = GenotypeFile::open(path) else { continue };
        let people = file.sample_ids().iter().enumerate();
        let people = Vec::from_iter(people.map(|(at, id)| split_id(id, file.family_ids().get(at))));
        for (sex, line) in sexes.iter_mut().zip(Matches::new(&people, samples, families).lines) {
            *sex = sex.or(line.and_then(|line| *file.sexes.get(line)?));
        }
    }
    sexes
}

/// Splits a table at the tabs, commas or semicolons of its first line, or else at runs of spaces.
fn rows_of(text: &[u8]) -> impl Iterator<Item = Vec<String>> {
    let first_line = text.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let separator = *b"\t,;".iter().find(|it| first_line.contains(it)).unwrap_or(&b' ');
    let reader = csv::ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .from_reader(text);
    // Reading bytes of any row length from memory cannot fail.
    reader.into_byte_records().map_while(Result::ok).map(move |row| {
        let cells = row.iter().filter(|cell| separator != b' ' || !cell.is_empty());
        cells.map(|cell| String::from_utf8_lossy(cell.trim_ascii()).into()).collect()
    })
}
