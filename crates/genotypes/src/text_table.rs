//! Reads a table of any size line by line, as other programs and spreadsheets write it.
//!
//! The file may be a pipe, compressed with gzip or zstd, and in UTF-8 or UTF-16. Its header decides whether
//! tabs, semicolons, commas or spaces part the cells.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;

use crate::InputError;
use crate::input::{Compression, InputFile};

/// How many lines that are no comments may come before the header. A title takes a few.
const MAX_TITLE_LINES: usize = 20;
/// The longest line, which bounds the memory that a file of another kind takes. A large gene's line in a
/// list of sets has 2 MB.
const MAX_LINE_BYTES: usize = 64 << 20;
const BUFFER_BYTES: usize = 1 << 18;
/// The ways to write a missing number, in any case.
const MISSING: [&str; 9] = ["", "NA", "#NA", "#N/A", "N/A", "NaN", "-NaN", ".", "NULL"];

/// A text file, read one line at a time.
pub struct TextLines<'a> {
    path: PathBuf,
    reader: Box<dyn BufRead + 'a>,
    line: String,
    number: u64,
    is_after_return: bool,
}

impl<'a> TextLines<'a> {
    /// Opens a file.
    ///
    /// # Errors
    ///
    /// Fails if it cannot be read, or is bgzipped and cut short.
    pub fn open(path: &Path) -> Result<Self, InputError> {
        if path.is_file() {
            Compression::of(&InputFile::open(path)?)?;
        }
        let open = || -> io::Result<Box<dyn Read>> {
            let mut file = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
            Ok(match file.fill_buf()? {
                [0x1f, 0x8b, ..] => Box::new(MultiGzDecoder::new(file)),
                [0x28, 0xb5, 0x2f, 0xfd, ..] => Box::new(zstd::Decoder::with_buffer(file)?),
                _ => Box::new(file),
            })
        };
        Ok(Self::new(path, open().map_err(|error| InputError::unreadable(path, error))?))
    }

    /// Reads `bytes`, which are the uncompressed contents of the file at `path`.
    pub fn new(path: &Path, bytes: impl Read + 'a) -> Self {
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
        let reader = Box::new(BufReader::with_capacity(BUFFER_BYTES, text));
        Self { path: path.into(), reader, line: String::new(), number: 0, is_after_return: false }
    }

    /// Moves to the next line, and returns whether there is one.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read to its end.
    pub fn advance(&mut self) -> Result<bool, InputError> {
        let mut line = std::mem::take(&mut self.line).into_bytes();
        line.clear();
        self.number += 1;
        let has_line = self.read_line(&mut line).map_err(|error| {
            self.error(format!("it is damaged or cut short ({error}); copy the file again"))
        })?;
        self.line = String::from_utf8(line)
            .unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into());
        Ok(has_line)
    }

    fn read_line(&mut self, line: &mut Vec<u8>) -> io::Result<bool> {
        if std::mem::take(&mut self.is_after_return) && self.reader.fill_buf()?.starts_with(b"\n") {
            self.reader.consume(1);
        }
        while line.len() <= MAX_LINE_BYTES {
            let bytes = self.reader.fill_buf()?;
            let (end, length) = (memchr::memchr2(b'\n', b'\r', bytes), bytes.len());
            line.extend_from_slice(&bytes[..end.unwrap_or(length)]);
            self.is_after_return = end.is_some_and(|end| bytes[end] == b'\r');
            self.reader.consume(end.map_or(length, |end| end + 1));
            if end.is_some() || length == 0 {
                return Ok(end.is_some() || !line.is_empty());
            }
        }
        Err(io::Error::other("the line does not end"))
    }

    /// Returns the present line, without its end.
    pub fn line(&self) -> &str {
        &self.line
    }

    /// Returns the present line's number, from 1.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Returns an error that names the file and the present line.
    pub fn error(&self, problem: impl std::fmt::Display) -> InputError {
        InputError::new(&self.path, format!("line {}: {problem}", self.number))
    }
}

/// The names of a table's columns.
pub struct Header {
    names: Vec<String>,
    keys: Vec<String>,
}

impl Header {
    /// Returns the column with the first of `names` that any has. Only letters and digits count, in
    /// either case, since R and spreadsheets change the rest.
    pub fn find(&self, names: &[&str]) -> Option<usize> {
        names.iter().map(|name| key(name)).find_map(|it| self.keys.iter().position(|k| *k == it))
    }

    /// Returns the names as the file has them.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Returns a column's name as the file has it.
    pub fn name(&self, column: usize) -> &str {
        &self.names[column]
    }
}

fn key(name: &str) -> String {
    // R renames #CHROM to X.CHROM.
    let letters = name.trim_start_matches("X.").chars().filter(char::is_ascii_alphanumeric);
    letters.map(|letter| letter.to_ascii_uppercase()).collect()
}

/// A table with a header, read one row at a time.
pub struct TextTable<'a> {
    /// The file, at the present row's line.
    pub lines: TextLines<'a>,
    /// The columns.
    pub header: Header,
    header_line: String,
    separator: u8,
    /// Whether each row starts with a name for which the header has no cell, as R writes it. The first row decides.
    has_row_names: Option<bool>,
    cells: Vec<Range<usize>>,
}

impl<'a> TextTable<'a> {
    /// Reads up to the first line that `is_header`. Returns `None` if none near the file's start is.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read.
    pub fn find(
        mut lines: TextLines<'a>,
        is_header: impl Fn(&Header) -> bool,
    ) -> Result<Option<Self>, InputError> {
        let (mut titles, mut cells) = (0, Vec::new());
        while titles <= MAX_TITLE_LINES && lines.advance()? {
            let line = lines.line();
            if line.starts_with("##") {
                continue;
            }
            let separator = b"\t;,".iter().find(|it| line.as_bytes().contains(it));
            let separator = *separator.unwrap_or(&b' ');
            split(line, separator, &mut cells);
            let mut names = Vec::from_iter(cells.iter().map(|cell| line[cell.clone()].to_owned()));
            while names.pop_if(|name| name.is_empty()).is_some() {}
            let header = Header { keys: names.iter().map(|name| key(name)).collect(), names };
            if is_header(&header) {
                let (header_line, has_row_names) = (line.into(), None);
                return Ok(Some(Self {
                    lines,
                    header,
                    header_line,
                    separator,
                    has_row_names,
                    cells,
                }));
            }
            titles += usize::from(!line.starts_with('#'));
        }
        Ok(None)
    }

    /// Moves to the next row, and returns whether there is one. It passes over empty rows, comments, and the
    /// header where it comes again, as in files that were joined.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, if the row has more or fewer cells than the header, or at another header.
    pub fn advance(&mut self) -> Result<bool, InputError> {
        while self.lines.advance()? {
            let (line, width) = (self.lines.line(), self.header.names.len());
            let is_comment = line.starts_with("##") || line.starts_with("# ");
            if is_comment || line == self.header_line || !line.contains(char::is_alphanumeric) {
                continue;
            }
            split(line, self.separator, &mut self.cells);
            while self.cells.len() > width && self.cells.pop_if(|it| Range::is_empty(it)).is_some()
            {
            }
            if self.is_like_header() {
                let keys = self.cells.iter().map(|cell| key(&line[cell.clone()]));
                if keys.eq(self.header.keys.iter().map(String::as_str)) {
                    continue;
                }
                return Err(self.lines.error(
                    "it is a header, but not the file's first; join only parts that have the same columns",
                ));
            }
            let is_numbered = |first: &Range<usize>| line[first.clone()].parse::<u64>().is_ok();
            let looks_named = || line.starts_with('"') || is_numbered(&self.cells[0]);
            let count = self.cells.len();
            if *self.has_row_names.get_or_insert_with(|| count == width + 1 && looks_named()) {
                self.cells.remove(0);
            }
            if self.cells.len() != width {
                return Err(self.lines.error(format!(
                    "it has {} cells, and the header has {width}; correct the line, or copy the \
                     file again if it is cut short",
                    self.cells.len()
                )));
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Returns whether most cells of the present line are the names of columns.
    fn is_like_header(&self) -> bool {
        let is_name = |cell: &&Range<usize>| {
            let cell = &self.lines.line()[(*cell).clone()];
            !cell.is_empty() && self.header.names.iter().any(|name| name == cell)
        };
        // Another header nearly always shares a first or last name, which spares other lines the count.
        self.cells.iter().take(2).chain(self.cells.last()).any(|cell| is_name(&cell))
            && 2 * self.cells.iter().filter(is_name).count() > self.cells.len()
    }

    /// Returns a cell of the present row, without quotes and outer spaces.
    pub fn cell(&self, column: usize) -> &str {
        &self.lines.line()[self.cells[column].clone()]
    }

    /// Returns a cell, unless it is missing.
    pub fn text(&self, column: usize) -> Option<&str> {
        Some(self.cell(column)).filter(|it| !MISSING.iter().any(|no| it.eq_ignore_ascii_case(no)))
    }

    /// Returns a cell's number, or `None` if it is missing. A file with semicolons may have decimal commas.
    ///
    /// # Errors
    ///
    /// Fails if the cell holds anything else.
    pub fn number(&self, column: usize) -> Result<Option<f64>, InputError> {
        if let Ok(number) = self.cell(column).parse::<f64>() {
            return Ok(Some(number).filter(|it| !it.is_nan()));
        }
        let Some(text) = self.text(column) else { return Ok(None) };
        let text = text.replace('\u{2212}', "-");
        let text = if self.separator == b';' { text.replace(',', ".") } else { text };
        text.parse().map(Some).map_err(|_| self.bad_cell(column, "a number such as -0.05, or NA"))
    }

    /// Returns a cell's base-pair position, or `None` if it is missing. R writes some as 1e+05.
    ///
    /// # Errors
    ///
    /// Fails if the cell holds anything else.
    pub fn position(&self, column: usize) -> Result<Option<u32>, InputError> {
        let Some(text) = self.text(column) else { return Ok(None) };
        // A spreadsheet's 1.23E+08 has lost digits, and 123.000 may have a thousands separator.
        let is_exact = !text.contains('E') && !text.ends_with(".000");
        let is_whole = |it: &f64| is_exact && f64::from(*it as u32) == *it;
        let position =
            text.parse().ok().or_else(|| Some(text.parse().ok().filter(is_whole)? as u32));
        position
            .map(Some)
            .ok_or_else(|| self.bad_cell(column, "a whole number with all its digits"))
    }

    /// Returns the error for a cell of the present row that is not what it `must_be`.
    pub fn bad_cell(&self, column: usize, must_be: &str) -> InputError {
        let (name, cell) = (self.header.name(column), self.cell(column));
        let cell = String::from_iter(cell.chars().take(40));
        self.lines.error(format!("{name:.40} is {cell:?}, but must be {must_be}"))
    }
}

/// Replaces `cells` with the place of each cell in `line`. Spaces part cells in runs, along with tabs.
fn split(line: &str, separator: u8, cells: &mut Vec<Range<usize>>) {
    cells.clear();
    let (bytes, mut start) = (line.as_bytes(), 0);
    let other = if separator == b' ' { b'\t' } else { separator };
    for end in memchr::memchr2_iter(separator, other, bytes).chain([bytes.len()]) {
        let cell = line[start..end].trim_ascii_start();
        let (from, cell) = (end - cell.len(), cell.trim_ascii_end());
        let is_quoted = cell.starts_with('"');
        if is_quoted && cell.matches('"').count() % 2 == 1 && end < bytes.len() {
            continue;
        }
        let quotes = usize::from(is_quoted && cell.len() > 1 && cell.ends_with('"'));
        if separator != b' ' || !cell.is_empty() {
            cells.push(from + quotes..from + cell.len() - quotes);
        }
        start = end + 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<Vec<(String, Option<f64>)>, InputError> {
        let lines = TextLines::new("table".as_ref(), text.as_bytes());
        let mut table = TextTable::find(lines, |it| it.find(&["ID"]).is_some())?.unwrap();
        let [id, beta] = ["id", "beta"].map(|name| table.header.find(&[name]).unwrap());
        let mut rows = Vec::new();
        while table.advance()? {
            rows.push((table.cell(id).into(), table.number(beta)?));
        }
        Ok(rows)
    }

    #[test]
    fn the_usual_ways_to_write_a_table_read_alike() {
        for text in [
            "#ID\tBETA\nrs1\t-0.5\nrs2\t\n",
            "\u{feff}Table 2, continued\r\n\r\nID,Beta,\r\nrs1,-.5,\r\n,,\r\nrs2,#N/A,",
            "##a\r  ID  BETA\r rs1  -5e-1 \r  ID  BETA\r rs2    NA\r",
            "\"X.ID\" \"BETA\"\n\"1\" \"rs1\" -0.5\n\"2\" \"rs2\" NA\n",
            "note;ID;BETA\n\"a;\"\"b\";rs1;\u{2212}0,5\n;rs2;nan\n",
        ] {
            let expected = [("rs1".to_owned(), Some(-0.5)), ("rs2".to_owned(), None)];
            assert_eq!(read(text).unwrap(), expected, "{text:?}");
        }
    }

    #[test]
    fn an_error_names_the_line_and_the_cell() {
        let error = |text| read(text).unwrap_err().to_string();
        assert!(error("ID BETA\r\na 1\r\nb 0,5").starts_with("table: line 3: BETA is \"0,5\""));
        assert!(error("ID BETA\na 1\nb").starts_with("table: line 3: it has 1 cells"));
        assert!(error("ID BETA SE\na 1 1\nID OR SE").starts_with("table: line 3: it is a header"));
        assert!(error("ID,BETA\na,0,5").starts_with("table: line 2: it has 3 cells"));
    }
}
