//! Reads a tab-separated phenotype file, and parses only the columns that a scan asks for.

mod cell;
mod error;

use std::collections::{BTreeSet, HashMap};
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use memchr::memchr_iter;

pub(crate) use self::cell::{MAX_ABS_VALUE, label_of, number};
use self::cell::{cells, unquoted};
pub use self::error::TableError;
pub(crate) use self::error::TableErrorKind;

/// A site's phenotype file, held in memory and indexed by IID.
///
/// It holds participant records, so it must not leave the site.
pub struct PhenotypeTable {
    file: String,
    bytes: Vec<u8>,
    names: Vec<String>,
    lines: Vec<TableLine>,
    /// The index in `lines` of each IID.
    places: HashMap<Box<[u8]>, usize>,
    /// Each column's numbers in the order of `lines`, once they have been asked for.
    parsed: Vec<OnceLock<Vec<f64>>>,
    last_sample_lines: Mutex<Option<Arc<SampleLines>>>,
}

/// A list of samples, and the index of each in a table's lines.
struct SampleLines {
    samples: Vec<String>,
    places: Vec<Option<usize>>,
}

/// Keeps the last table that was read, because every scan reads the same file several times.
#[derive(Default)]
pub struct PhenotypeCache(Mutex<Option<Arc<PhenotypeTable>>>);

impl PhenotypeCache {
    /// The largest file that is kept. This limits the memory that a gateway holds between scans.
    const MAX_CACHED_BYTES: usize = 128 << 20;

    /// Returns the table in the file. It always reads the file, and reuses the cached table only if
    /// every byte is unchanged.
    ///
    /// # Errors
    ///
    /// Fails as [`PhenotypeTable::read`] does.
    pub fn read(&self, path: &Path) -> Result<Arc<PhenotypeTable>, TableError> {
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let table = match last.take().filter(|table| table.matches_file(path).unwrap_or(false)) {
            Some(table) => table,
            None => Arc::new(PhenotypeTable::read(path)?),
        };
        *last = Some(table.clone()).filter(|table| table.bytes.len() <= Self::MAX_CACHED_BYTES);
        Ok(table)
    }
}

/// A line's number in the file, counted from 1, and the range of its bytes.
struct TableLine {
    number: usize,
    bytes: Range<usize>,
}

impl PhenotypeTable {
    /// Reads and indexes the file at `path`.
    ///
    /// # Errors
    ///
    /// Returns a [`TableError`] if the file cannot be read, or if [`Self::parse`] would reject it.
    pub fn read(path: &Path) -> Result<Self, TableError> {
        let file = path.display().to_string();
        match std::fs::read(path) {
            Ok(bytes) => Self::index(file, bytes),
            Err(error) => {
                Err(TableError { file, kind: TableErrorKind::Unreadable(error.to_string()) })
            }
        }
    }

    /// Indexes a file's contents. `name` stands for its path, in errors and when offsets are looked
    /// up.
    ///
    /// # Errors
    ///
    /// Returns a [`TableError`] if there is no IID column, if a line has the wrong number of cells,
    /// or if an IID is empty or repeated.
    pub fn parse(name: &str, bytes: &[u8]) -> Result<Self, TableError> {
        Self::index(name.to_owned(), bytes.to_vec())
    }

    fn index(file: String, bytes: Vec<u8>) -> Result<Self, TableError> {
        let fail = |kind| Err(TableError { file: file.clone(), kind });
        let mut lines = lines_of(&bytes);
        let header = if lines.is_empty() { &[] } else { &bytes[lines.remove(0).bytes] };
        let header = header.strip_prefix(b"#").unwrap_or(header);
        let names: Vec<String> = cells(header).map(|n| String::from_utf8_lossy(n).into()).collect();
        let Some(id_column) = names.iter().position(|name| name == "IID") else {
            return fail(TableErrorKind::NoIdColumn);
        };
        let mut places = HashMap::with_capacity(lines.len());
        for (place, &TableLine { number: line, bytes: ref span }) in lines.iter().enumerate() {
            let text = &bytes[span.clone()];
            let (found, expected) = (memchr_iter(b'\t', text).count() + 1, names.len());
            if found != expected {
                return fail(TableErrorKind::Ragged { line, found, expected });
            }
            let Some(id) = cells(text).nth(id_column).filter(|id| !id.is_empty()) else {
                return fail(TableErrorKind::EmptyId { line });
            };
            if let Some(first) = places.insert(id.into(), place) {
                return fail(TableErrorKind::DuplicateId { line, first: lines[first].number });
            }
        }
        let parsed = vec![OnceLock::new(); names.len()];
        Ok(Self { file, bytes, names, lines, places, parsed, last_sample_lines: Mutex::default() })
    }

    /// Returns whether this table was read from `path`, and the file still has the same bytes.
    fn matches_file(&self, path: &Path) -> std::io::Result<bool> {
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

    /// Returns the column names in the header.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Returns whether the header has a column with this name.
    pub fn has(&self, name: &str) -> bool {
        self.names.iter().any(|known| known == name)
    }

    /// Returns the number of samples that the file has a line for.
    pub fn sample_count(&self) -> usize {
        self.lines.len()
    }

    /// Returns whether the file has a line with this IID.
    pub fn has_sample(&self, id: &str) -> bool {
        self.places.contains_key(id.as_bytes())
    }

    /// Returns one vector per name, in the order of `samples`. An entry is NaN if the value is
    /// missing, or if the file lacks the sample or the column.
    pub(crate) fn numbers(
        &self,
        names: &[&str],
        samples: &[String],
    ) -> Result<Vec<Vec<f64>>, TableError> {
        let columns = names.iter().map(|name| self.column(name)).collect::<Result<Vec<_>, _>>()?;
        self.parse_columns(columns.iter().flatten().copied().collect())?;
        let places = &self.sample_lines(samples).places;
        let reorder = |column: Option<usize>| {
            let values = column.and_then(|column| self.parsed[column].get());
            let value = |place: &Option<usize>| Some(values?[(*place)?]);
            places.iter().map(|place| value(place).unwrap_or(f64::NAN)).collect()
        };
        Ok(columns.into_iter().map(reorder).collect())
    }

    /// Parses these columns in one pass, so that asking for them one by one is fast.
    pub(crate) fn parse_numbers(&self, names: &[&str]) -> Result<(), TableError> {
        let columns = names.iter().map(|name| self.column(name)).collect::<Result<Vec<_>, _>>()?;
        self.parse_columns(columns.into_iter().flatten().collect())
    }

    /// Finds each sample's line. The result is cached, because every scan asks for the same
    /// samples, and comparing the lists is much cheaper than looking them up.
    fn sample_lines(&self, samples: &[String]) -> Arc<SampleLines> {
        let mut last = self.last_sample_lines.lock().unwrap_or_else(PoisonError::into_inner);
        let sample_lines = last
            .take()
            .filter(|sample_lines| sample_lines.samples == samples)
            .unwrap_or_else(|| {
                let places =
                    samples.iter().map(|id| self.places.get(id.as_bytes()).copied()).collect();
                Arc::new(SampleLines { samples: samples.to_vec(), places })
            });
        last.insert(sample_lines).clone()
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
                    cells.nth(column - next).map(unquoted).and_then(number).ok_or_else(|| {
                        let (line, column) = (line.number, self.names[column].clone());
                        self.error(TableErrorKind::NotANumber { line, column })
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

    /// Returns a column as labels, in the order of `samples`.
    pub(crate) fn labels(
        &self,
        name: &str,
        samples: &[String],
    ) -> Result<Vec<Option<String>>, TableError> {
        let column = self.column(name)?;
        let label = |place: &Option<usize>| {
            let line = &self.lines[(*place)?];
            label_of(cells(&self.bytes[line.bytes.clone()]).nth(column?)?)
        };
        Ok(self.sample_lines(samples).places.iter().map(label).collect())
    }

    pub(crate) fn folder(&self) -> &Path {
        Path::new(&self.file).parent().unwrap_or(Path::new(""))
    }

    pub(crate) fn error(&self, kind: TableErrorKind) -> TableError {
        TableError { file: self.file.clone(), kind }
    }

    fn column(&self, name: &str) -> Result<Option<usize>, TableError> {
        let mut matches = (0..self.names.len()).filter(|&column| self.names[column] == name);
        match (matches.next(), matches.next()) {
            (only, None) => Ok(only),
            _ => Err(self.error(TableErrorKind::DuplicateColumn(name.to_owned()))),
        }
    }
}

/// Returns the lines that are not blank, without a byte-order mark or line feeds.
fn lines_of(bytes: &[u8]) -> Vec<TableLine> {
    let mut start = if bytes.starts_with("\u{feff}".as_bytes()) { 3 } else { 0 };
    let mut lines = Vec::new();
    for (before, end) in memchr_iter(b'\n', bytes).chain([bytes.len()]).enumerate() {
        let text = &bytes[start..end];
        if !text.trim_ascii().is_empty() {
            lines.push(TableLine { number: before + 1, bytes: start..end });
        }
        start = end + 1;
    }
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ages(text: &str) -> Result<String, String> {
        let samples = ["b", "absent", "a"].map(String::from);
        let table = PhenotypeTable::parse("p.tsv", text.as_bytes());
        let numbers = table.and_then(|table| table.numbers(&["age"], &samples));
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
    fn one_table_answers_for_different_samples_in_turn() {
        let table = PhenotypeTable::parse("p.tsv", b"IID\tage\na\t1\nb\t2").unwrap();
        let ages =
            |samples: [&str; 2]| table.numbers(&["age"], &samples.map(String::from)).unwrap();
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
