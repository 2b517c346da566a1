//! A tab-separated phenotype file. Only the cells that a scan asks for are ever parsed.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;

use memchr::memchr_iter;

/// Larger values would take a sum beyond its range, and are not measurements anyway.
const LARGEST_VALUE: f64 = 1e60;

pub struct Table {
    file: String,
    bytes: Vec<u8>,
    names: Vec<String>,
    lines: Vec<Line>,
    /// Each IID's place in `lines`.
    places: HashMap<Box<[u8]>, usize>,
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

impl Table {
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
        Ok(Self { file, bytes, names, lines, places })
    }

    /// The names in the header.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    pub fn has(&self, name: &str) -> bool {
        self.names.iter().any(|known| known == name)
    }

    /// How many people the file has a line for.
    pub fn people(&self) -> usize {
        self.lines.len()
    }

    pub fn has_person(&self, id: &str) -> bool {
        self.places.contains_key(id.as_bytes())
    }

    /// One vector per name, in the order of `people`. NaN stands for a missing value, a person
    /// who is not in the file, or a column that is not.
    pub(crate) fn numbers(
        &self,
        names: &[&str],
        people: &[String],
    ) -> Result<Vec<Vec<f64>>, TableError> {
        let mut wanted = Vec::new();
        for (slot, &name) in names.iter().enumerate() {
            wanted.extend(self.column(name)?.map(|column| (column, slot)));
        }
        wanted.sort_unstable();
        let mut by_line = vec![vec![f64::NAN; self.lines.len()]; names.len()];
        for (place, line) in self.lines.iter().enumerate() {
            let mut cells = self.bytes[line.bytes.clone()].split(|&byte| byte == b'\t');
            let mut next = 0;
            for slots in wanted.chunk_by(|a, b| a.0 == b.0) {
                let column = slots[0].0;
                let value =
                    cells.nth(column - next).map(bare).and_then(number).ok_or_else(|| {
                        self.error(Fault::NotANumber {
                            line: line.number,
                            column: self.names[column].clone(),
                        })
                    })?;
                slots.iter().for_each(|&(_, slot)| by_line[slot][place] = value);
                next = column + 1;
            }
        }
        let places: Vec<Option<usize>> =
            people.iter().map(|id| self.places.get(id.as_bytes()).copied()).collect();
        let reorder = |values: Vec<f64>| {
            places.iter().map(|place| place.map_or(f64::NAN, |place| values[place])).collect()
        };
        Ok(by_line.into_iter().map(reorder).collect())
    }

    /// A column as text, in the order of `people`.
    pub(crate) fn labels(
        &self,
        name: &str,
        people: &[String],
    ) -> Result<Vec<Option<String>>, TableError> {
        let column = self.column(name)?;
        let label = |id: &String| {
            let line = &self.lines[*self.places.get(id.as_bytes())?];
            label_of(cells(&self.bytes[line.bytes.clone()]).nth(column?)?)
        };
        Ok(people.iter().map(label).collect())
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
    str::from_utf8(cell).ok()?.parse().ok().filter(|value: &f64| value.abs() <= LARGEST_VALUE)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ages(text: &str) -> Result<String, String> {
        let people = ["b", "absent", "a"].map(String::from);
        let table = Table::parse("p.tsv", text.as_bytes());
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
