//! A tab-separated phenotype file. Only the cells that a scan asks for are ever parsed.

use std::collections::{BTreeSet, HashMap};
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use memchr::memchr_iter;

/// Larger values would take a sum beyond its range, and are not measurements anyway.
const LARGEST_VALUE: f64 = 1e60;

pub struct PhenotypeTable {
    file: String,
    bytes: Vec<u8>,
    names: Vec<String>,
    lines: Vec<Line>,
    /// Each IID's place in `lines`.
    places: HashMap<Box<[u8]>, usize>,
    /// Each column's numbers by line, once they have been asked for.
    parsed: Vec<OnceLock<Vec<f64>>>,
    last_roster: Mutex<Option<Arc<Roster>>>,
}

/// Some people, and where each is in a table's lines.
struct Roster {
    people: Vec<String>,
    places: Vec<Option<usize>>,
}

/// The last table that was read. A scan reads its file several times, and so does the next.
#[derive(Default)]
pub struct PhenotypeCache(Mutex<Option<Arc<PhenotypeTable>>>);

impl PhenotypeCache {
    /// A larger file is not worth its memory between scans.
    const MOST_BYTES: usize = 128 << 20;

    /// Always reads the file, and spares the parsing only if every byte is as it was.
    pub fn read(&self, path: &Path) -> Result<Arc<PhenotypeTable>, TableError> {
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let table = match last.take().filter(|table| table.is_in(path).unwrap_or(false)) {
            Some(table) => table,
            None => Arc::new(PhenotypeTable::read(path)?),
        };
        *last = Some(table.clone()).filter(|table| table.bytes.len() <= Self::MOST_BYTES);
        Ok(table)
    }
}

struct Line {
    number: usize,
    bytes: Range<usize>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{file}: {fault}")]
pub struct TableError {
    file: String,
    fault: Fault,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Fault {
    #[error("cannot be read: {0}. Check the path in the gateway's configuration")]
    Unreadable(String),
    #[error("line 1 has no IID column. It must name the columns, with tabs between them")]
    NoIdColumn,
    #[error(
        "line {line} has {found} columns but the header has {expected}. Check that the file is \
         whole and tab-separated, and write NA for a missing value"
    )]
    Ragged { line: usize, found: usize, expected: usize },
    #[error("line {line} has an empty IID. Fill it in or remove the line")]
    EmptyId { line: usize },
    #[error("line {line} has a duplicate IID, that of line {first}. Keep one line per person")]
    DuplicateId { line: usize, first: usize },
    #[error("line 1 has two columns named {0}. Rename one")]
    DuplicateColumn(String),
    #[error(
        "line {line}, column {column} is not a finite number. Write a number, or NA if missing; a covariate of labels goes in --cat-covar"
    )]
    NotANumber { line: usize, column: String },
    #[error("column {0} is no longer coded 0/1. Restore the file, or submit a new scan")]
    NotBinary(String),
    #[error(
        "column {0} has too many different values to pick people by. Add a column of broad classes"
    )]
    Identifying(String),
    #[error("cannot be read: {0}. Put the output of REGENIE's step 1 beside the phenotype file")]
    NoOffsets(String),
    #[error("does not list the trait {0}. Run REGENIE's step 1 for it")]
    Unlisted(String),
    #[error("line 1 does not start with FID_IID. Use a .loco file as REGENIE's step 1 wrote it")]
    NotPredictions,
    #[error("line 1, column {0} is a person who has an earlier column. Make the IIDs unique")]
    SamePerson(usize),
    #[error("has no line for chromosome {0}. Check that the file is whole")]
    NoChromosome(u8),
}

impl TableError {
    pub(crate) fn new(file: &Path, fault: Fault) -> Self {
        Self { file: file.display().to_string(), fault }
    }
}

impl PhenotypeTable {
    pub fn read(path: &Path) -> Result<Self, TableError> {
        let file = path.display().to_string();
        match std::fs::read(path) {
            Ok(bytes) => Self::index(file, bytes),
            Err(error) => Err(TableError { file, fault: Fault::Unreadable(error.to_string()) }),
        }
    }

    pub fn parse(name: &str, bytes: &[u8]) -> Result<Self, TableError> {
        Self::index(name.to_owned(), bytes.to_vec())
    }

    fn index(file: String, bytes: Vec<u8>) -> Result<Self, TableError> {
        let fail = |fault| Err(TableError { file: file.clone(), fault });
        let mut lines = lines_of(&bytes);
        let header = if lines.is_empty() { &[] } else { &bytes[lines.remove(0).bytes] };
        let header = header.strip_prefix(b"#").unwrap_or(header);
        let names: Vec<String> = cells(header).map(|n| String::from_utf8_lossy(n).into()).collect();
        let Some(id_column) = names.iter().position(|name| name == "IID") else {
            return fail(Fault::NoIdColumn);
        };
        let mut places = HashMap::with_capacity(lines.len());
        for (place, &Line { number: line, bytes: ref span }) in lines.iter().enumerate() {
            let text = &bytes[span.clone()];
            let (found, expected) = (memchr_iter(b'\t', text).count() + 1, names.len());
            if found != expected {
                return fail(Fault::Ragged { line, found, expected });
            }
            let Some(id) = cells(text).nth(id_column).filter(|id| !id.is_empty()) else {
                return fail(Fault::EmptyId { line });
            };
            if let Some(first) = places.insert(id.into(), place) {
                return fail(Fault::DuplicateId { line, first: lines[first].number });
            }
        }
        let parsed = vec![OnceLock::new(); names.len()];
        Ok(Self { file, bytes, names, lines, places, parsed, last_roster: Mutex::default() })
    }

    /// Whether this is the table that the file now holds.
    fn is_in(&self, path: &Path) -> std::io::Result<bool> {
        let (mut file, mut rest) = (std::fs::File::open(path)?, &self.bytes[..]);
        let mut piece = vec![0; 1 << 17];
        loop {
            let read = file.read(&mut piece)?;
            match rest.strip_prefix(&piece[..read]) {
                Some(after) if read > 0 => rest = after,
                _ => return Ok(read == 0 && rest.is_empty() && Path::new(&self.file) == path),
            }
        }
    }

    /// The names in the header.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    pub fn has(&self, name: &str) -> bool {
        self.names.iter().any(|known| known == name)
    }

    /// How many people the file has a line for.
    pub fn sample_count(&self) -> usize {
        self.lines.len()
    }

    pub fn has_sample(&self, id: &str) -> bool {
        self.places.contains_key(id.as_bytes())
    }

    /// One vector per name, in the order of `people`. NaN stands for a missing value, a person
    /// who is not in the file, or a column that is not.
    pub(crate) fn numbers(
        &self,
        names: &[&str],
        people: &[String],
    ) -> Result<Vec<Vec<f64>>, TableError> {
        let columns = names.iter().map(|name| self.column(name)).collect::<Result<Vec<_>, _>>()?;
        self.parse_columns(columns.iter().flatten().copied().collect())?;
        let places = &self.roster(people).places;
        let reorder = |column: Option<usize>| {
            let values = column.and_then(|column| self.parsed[column].get());
            let value = |place: &Option<usize>| Some(values?[(*place)?]);
            places.iter().map(|place| value(place).unwrap_or(f64::NAN)).collect()
        };
        Ok(columns.into_iter().map(reorder).collect())
    }

    /// Every scan asks for the same people, and comparing them is far cheaper than finding them.
    fn roster(&self, people: &[String]) -> Arc<Roster> {
        let mut last = self.last_roster.lock().unwrap_or_else(PoisonError::into_inner);
        let roster = last.take().filter(|roster| roster.people == people).unwrap_or_else(|| {
            let places = people.iter().map(|id| self.places.get(id.as_bytes()).copied()).collect();
            Arc::new(Roster { people: people.to_vec(), places })
        });
        last.insert(roster).clone()
    }

    /// Parses those of the `columns` that no scan has asked for yet, in one pass.
    fn parse_columns(&self, mut columns: BTreeSet<usize>) -> Result<(), TableError> {
        columns.retain(|&column| self.parsed[column].get().is_none());
        let mut by_line = vec![Vec::with_capacity(self.lines.len()); columns.len()];
        let columns: Vec<usize> = columns.into_iter().collect();
        for line in self.lines.iter().filter(|_| !columns.is_empty()) {
            let mut cells = self.bytes[line.bytes.clone()].split(|&byte| byte == b'\t');
            let mut next = 0;
            for (&column, values) in columns.iter().zip(&mut by_line) {
                let value =
                    cells.nth(column - next).map(bare).and_then(number).ok_or_else(|| {
                        let (line, column) = (line.number, self.names[column].clone());
                        self.error(Fault::NotANumber { line, column })
                    })?;
                values.push(value);
                next = column + 1;
            }
        }
        for (column, values) in columns.into_iter().zip(by_line) {
            self.parsed[column].get_or_init(|| values);
        }
        Ok(())
    }

    /// A column as text, in the order of `people`.
    pub(crate) fn labels(
        &self,
        name: &str,
        people: &[String],
    ) -> Result<Vec<Option<String>>, TableError> {
        let column = self.column(name)?;
        let label = |place: &Option<usize>| {
            let line = &self.lines[(*place)?];
            label_of(cells(&self.bytes[line.bytes.clone()]).nth(column?)?)
        };
        Ok(self.roster(people).places.iter().map(label).collect())
    }

    pub(crate) fn folder(&self) -> &Path {
        Path::new(&self.file).parent().unwrap_or(Path::new(""))
    }

    pub(crate) fn error(&self, fault: Fault) -> TableError {
        TableError { file: self.file.clone(), fault }
    }

    fn column(&self, name: &str) -> Result<Option<usize>, TableError> {
        let mut matches = (0..self.names.len()).filter(|&column| self.names[column] == name);
        match (matches.next(), matches.next()) {
            (only, None) => Ok(only),
            _ => Err(self.error(Fault::DuplicateColumn(name.to_owned()))),
        }
    }
}

/// The lines that are not blank, without a byte-order mark or line ends.
fn lines_of(bytes: &[u8]) -> Vec<Line> {
    let mut start = if bytes.starts_with("\u{feff}".as_bytes()) { 3 } else { 0 };
    let mut lines = Vec::new();
    for (before, end) in memchr_iter(b'\n', bytes).chain([bytes.len()]).enumerate() {
        let text = &bytes[start..end];
        if !text.trim_ascii().is_empty() {
            lines.push(Line { number: before + 1, bytes: start..end });
        }
        start = end + 1;
    }
    lines
}

fn cells(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    line.split(|&byte| byte == b'\t').map(bare)
}

/// Without padding, a carriage return, or the quotes that R and spreadsheets add.
fn bare(cell: &[u8]) -> &[u8] {
    match cell.trim_ascii() {
        [b'"', inner @ .., b'"'] => inner,
        trimmed => trimmed,
    }
}

fn is_missing(cell: &[u8]) -> bool {
    matches!(cell, b"NA" | b"" | b"." | b"NaN" | b"nan" | b"na" | b"N/A")
}

/// Numbers are spelt one way, so that one site's 1.0 is another's 1.
pub(crate) fn label_of(cell: &[u8]) -> Option<String> {
    match number(cell) {
        Some(value) if value.is_nan() => None,
        Some(value) if value.abs() < 1e15 => Some(value.to_string()),
        _ => Some(String::from_utf8_lossy(cell).into()),
    }
}

pub(crate) fn number(cell: &[u8]) -> Option<f64> {
    if is_missing(cell) {
        return Some(f64::NAN);
    }
    let parsed = || str::from_utf8(cell).ok()?.parse().ok();
    short_decimal(cell).or_else(parsed).filter(|value: &f64| value.abs() <= LARGEST_VALUE)
}

/// Most cells. With at most 15 digits both sides of the division are exact, so it rounds rightly.
fn short_decimal(cell: &[u8]) -> Option<f64> {
    let (sign, text) = cell.strip_prefix(b"-").map_or((1.0, cell), |text| (-1.0, text));
    if text.len() > 15 || !text.last()?.is_ascii_digit() {
        return None;
    }
    let (mut digits, mut divisor) = (0i64, 0i64);
    for &byte in text {
        match byte {
            b'0'..=b'9' => (digits, divisor) = (10 * digits + i64::from(byte - b'0'), 10 * divisor),
            b'.' if divisor == 0 => divisor = 1,
            _ => return None,
        }
    }
    Some(sign * digits as f64 / divisor.max(1) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ages(text: &str) -> Result<String, String> {
        let people = ["b", "absent", "a"].map(String::from);
        let table = PhenotypeTable::parse("p.tsv", text.as_bytes());
        let numbers = table.and_then(|table| table.numbers(&["age"], &people));
        numbers.map(|numbers| format!("{:?}", numbers[0])).map_err(|error| error.to_string())
    }

    #[test]
    fn the_usual_dialects_read_alike() {
        for text in [
            "IID\tage\na\t1.5\nextra\t7\nb\tNA",
            "\u{feff}#IID\tage\r\na\t15e-1\r\n\r\nb\t\r\n",
            "#FID\tIID\tnote\tage\nb\ta\twords\t1.5\na\tb\t\tnan\n",
            "\"age\"\t\"IID\"\n 1.5\t\"a\"\n",
        ] {
            assert_eq!(ages(text).as_deref(), Ok("[NaN, NaN, 1.5]"), "{text:?}");
        }
    }

    #[test]
    fn short_decimals_are_read_as_any_other_number() {
        for text in [
            "0",
            "-0",
            "-.5",
            "0.3",
            "-0.0042712",
            "999999999999999",
            "1.0000000000001",
            "1.2.3",
            "-",
            "5.",
        ] {
            let wanted = text.parse::<f64>().ok().map(f64::to_bits);
            assert_eq!(number(text.as_bytes()).map(f64::to_bits), wanted, "{text}");
        }
    }

    #[test]
    fn a_table_is_kept_only_while_its_file_is_unchanged() {
        let (folder, last) = (tempfile::tempdir().unwrap(), PhenotypeCache::default());
        let path = folder.path().join("p.tsv");
        for (age, wanted) in [("12", 12.0), ("12", 12.0), ("13", 13.0), ("1", 1.0), ("14", 14.0)] {
            std::fs::write(&path, format!("IID\tage\na\t{age}")).unwrap();
            let numbers = last.read(&path).unwrap().numbers(&["age"], &["a".into()]);
            assert_eq!(numbers.unwrap(), [[wanted]]);
        }
    }

    #[test]
    fn one_table_answers_for_different_people_in_turn() {
        let table = PhenotypeTable::parse("p.tsv", b"IID\tage\na\t1\nb\t2").unwrap();
        let ages = |people: [&str; 2]| table.numbers(&["age"], &people.map(String::from)).unwrap();
        assert_eq!(ages(["a", "b"]), [[1.0, 2.0]]);
        assert_eq!(ages(["b", "a"]), [[2.0, 1.0]]);
    }

    #[test]
    fn errors_give_the_place_and_never_the_content() {
        for (text, place) in [
            ("", "line 1 has no IID"),
            ("IID age\nsecret 1\n", "line 1 has no IID"),
            ("IID\tage\na\t1\nsecret", "line 3 has 1 columns"),
            ("IID\tage\nsecret\t1\n\nsecret\t2\n", "line 4 has a duplicate IID, that of line 2"),
            ("IID\tage\n\t1\n", "line 2 has an empty IID"),
            ("IID\tage\na\tsecret\n", "line 2, column age"),
            ("IID\tage\na\tinf\n", "line 2, column age"),
            ("IID\tage\tage\na\t1\t2\n", "two columns named age"),
        ] {
            let error = ages(text).unwrap_err();
            assert!(error.starts_with("p.tsv: ") && error.contains(place), "{error}");
            assert!(!error.contains("secret"), "{error}");
        }
    }
}
