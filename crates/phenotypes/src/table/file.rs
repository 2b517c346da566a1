//! Splits one phenotype or covariate file into lines and cells, whatever separates its columns.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use memchr::memchr_iter;

use super::cell::label_of;
use super::decimal_mark::DecimalMarks;
use super::separators::{Separator, is_named, with_tabs};
use super::{TableError, TableErrorKind};
use crate::text;

/// How many cells may be passed over to reach one. Without marks, reading a column would take longer
/// the more traits the file has.
const CELLS_PER_MARK: usize = 32;

/// One file's text, with tabs between its cells.
pub(crate) struct TableFile {
    pub path: PathBuf,
    pub names: Vec<String>,
    pub lines: Vec<Line>,
    pub text: String,
    /// Whether nothing shows that the last value is whole: neither a line break nor a checksum.
    pub has_open_end: bool,
    /// Whether the file was in UTF-8 or UTF-16, so that its characters are certain.
    pub is_unicode: bool,
    /// How each column writes its numbers.
    pub marks: DecimalMarks,
    id_column: usize,
    family_column: Option<usize>,
}

/// A line's number in the file, counted from 1, and the range of its bytes.
pub(crate) struct Line {
    pub number: usize,
    bytes: Range<usize>,
    /// Where every [`CELLS_PER_MARK`]th cell starts, apart from the first.
    marks: Box<[usize]>,
}

impl TableFile {
    /// Decodes and parses the `bytes` of the file at `path`.
    pub(crate) fn read(path: &Path, bytes: Vec<u8>) -> Result<Self, TableError> {
        let is_gzipped = text::is_gzipped(&bytes);
        let (text, is_unicode) =
            text::decode_noting_unicode(bytes).map_err(|error| TableError::io(path, &error))?;
        let last_line = text.rsplit('\n').next().unwrap_or_default();
        let has_open_end = !is_gzipped && !lines_of(last_line).is_empty();
        Ok(Self { has_open_end, is_unicode, ..Self::parse(path, text)? })
    }

    /// Splits the text at the separator that its header has.
    fn parse(path: &Path, text: String) -> Result<Self, TableError> {
        let separator = Separator::of(header_of(&text), "IID");
        let file = Self::index(path, text).or_else(|(text, _)| Self::split(path, &text, separator));
        let mut file = file.map_err(|problem| TableError::new(path, problem))?;
        file.settle_decimal_mark(separator == Separator::Each(';'));
        Ok(file)
    }

    /// Splits text that does not simply have tabs between its cells.
    ///
    /// A run of white space can hide an empty cell, and a row's name can make up for the lost cell. So
    /// such text is refused if single spaces give other values.
    fn split(path: &Path, text: &str, separator: Separator) -> Result<Self, TableErrorKind> {
        let read = |separator| Self::index(path, with_tabs(text, separator)).map_err(|it| it.1);
        let file = match (separator, read(separator)) {
            (Separator::WhiteSpace, file) => file?,
            // PLINK takes any mixture of tabs and spaces.
            (Separator::Each('\t'), Err(ragged @ TableErrorKind::Ragged { .. })) => {
                read(Separator::WhiteSpace).map_err(|_| ragged)?
            }
            (_, file) => return file,
        };
        match read(Separator::Each(' ')) {
            Err(TableErrorKind::TwoReadings) => Err(TableErrorKind::TwoReadings),
            Ok(other) if other.names_somebody() && !other.named_cells().eq(file.named_cells()) => {
                Err(TableErrorKind::TwoReadings)
            }
            _ => Ok(file),
        }
    }

    fn names_somebody(&self) -> bool {
        self.lines.iter().any(|line| !self.cell(line, self.id_column).is_empty())
    }

    /// Returns the cells of all columns that have a name, line by line.
    fn named_cells(&self) -> impl Iterator<Item = (&str, &String)> {
        let cells = self.lines.iter().flat_map(|line| self.cells(line).zip(&self.names));
        cells.filter(|(_, name)| !name.is_empty())
    }

    /// Indexes tab-separated text, or gives it back with what is wrong.
    fn index(path: &Path, text: String) -> Result<Self, (String, TableErrorKind)> {
        let mut lines = lines_of(&text);
        let header_start = lines.first().map_or(0, |header| header.bytes.start);
        let header = if lines.is_empty() { "" } else { &text[lines.remove(0).bytes] };
        let names: Vec<String> = header.split('\t').map(|name| unquoted(name).into()).collect();
        let position = |wanted| names.iter().position(|name| is_named(name, wanted));
        let (Some(id_column), family_column) = (position("IID"), position("FID")) else {
            return Err((text, TableErrorKind::NoIdColumn));
        };
        let width =
            |line: &Line| memchr_iter(b'\t', text[line.bytes.clone()].as_bytes()).count() + 1;
        // R writes no name in the header for its row names, which are all different.
        let mut row_names = HashSet::new();
        let has_row_name = |line: &Line| {
            width(line) == names.len() + 1
                && row_names.insert(text[line.bytes.clone()].split('\t').next())
        };
        if !lines.is_empty() && lines.iter().all(has_row_name) {
            if lines.iter().all(|line| text[line.bytes.clone()].ends_with('\t')) {
                return Err((text, TableErrorKind::TwoReadings));
            }
            return Self::index(path, [&text[..header_start], &text[header_start..]].join("\t"));
        }
        for line in &lines {
            let (number, found) = (line.number, width(line));
            if found != names.len() {
                let ragged = TableErrorKind::Ragged { line: number, found, expected: names.len() };
                return Err((text, ragged));
            }
        }
        for line in lines.iter_mut().filter(|_| names.len() > CELLS_PER_MARK) {
            let tabs = memchr_iter(b'\t', text[line.bytes.clone()].as_bytes());
            let marked = tabs.skip(CELLS_PER_MARK - 1).step_by(CELLS_PER_MARK);
            line.marks = marked.map(|tab| line.bytes.start + tab + 1).collect();
        }
        let mut file = Self {
            path: path.into(),
            names,
            lines,
            text,
            has_open_end: false,
            is_unicode: true,
            marks: DecimalMarks::default(),
            id_column,
            family_column,
        };
        file.names[0] = file.names[0].trim_start_matches('#').into();
        file.names[id_column] = "IID".into();
        family_column.into_iter().for_each(|column| file.names[column] = "FID".into());
        Ok(file)
    }

    /// Returns a line's cells, without padding or quotes.
    pub(super) fn cells(&self, line: &Line) -> impl Iterator<Item = &str> {
        self.text[line.bytes.clone()].split('\t').map(unquoted)
    }

    /// Returns the cells of a line in the ascending `columns`, still with any padding and quotes.
    pub(super) fn raw_cells_in<'a>(
        &'a self,
        line: &'a Line,
        columns: &'a [usize],
    ) -> impl Iterator<Item = &'a [u8]> {
        let is_tab = |&byte: &u8| byte == b'\t';
        let (mut cells, mut next) = (self.text.as_bytes()[line.bytes.clone()].split(is_tab), 0);
        columns.iter().map(move |&column| {
            let marked = column - column % CELLS_PER_MARK;
            if marked > next {
                (cells, next) = (self.text_from(line, marked).as_bytes().split(is_tab), marked);
            }
            cells.nth(column - std::mem::replace(&mut next, column + 1)).unwrap_or_default()
        })
    }

    /// Returns one cell of a line, without padding or quotes.
    pub(crate) fn cell(&self, line: &Line, column: usize) -> &str {
        let mut cells = self.text_from(line, column).split('\t');
        unquoted(cells.nth(column % CELLS_PER_MARK).unwrap_or_default())
    }

    /// Returns the rest of a line, from the last marked cell up to `column`.
    fn text_from(&self, line: &Line, column: usize) -> &str {
        let mark = (column / CELLS_PER_MARK).checked_sub(1);
        &self.text[mark.map_or(line.bytes.start, |mark| line.marks[mark])..line.bytes.end]
    }

    /// Returns each line's FID, which is empty if the file has none, and its IID.
    pub(crate) fn ids(&self) -> Vec<(&str, &str)> {
        let family = |line| self.family_column.map_or("", |column| self.cell(line, column));
        self.lines.iter().map(|line| (family(line), self.cell(line, self.id_column))).collect()
    }

    /// Returns whether `other` has the same columns and the same values on the same lines, however
    /// it separates or spells them.
    pub(crate) fn has_same_cells(&self, other: &Self) -> bool {
        let is_same = |(own, others): (&str, &str)| {
            own == others || label_of(own.as_bytes()) == label_of(others.as_bytes())
        };
        let mut lines = self.lines.iter().zip(&other.lines);
        self.names == other.names
            && self.ids() == other.ids()
            && lines.all(|(own, others)| self.cells(own).zip(other.cells(others)).all(is_same))
    }

    /// Returns whether a line is a header that differs from the first, as when two tables were concatenated.
    fn is_other_header(&self, line: &Line) -> bool {
        let bare =
            |cell| unquoted(str::trim_start_matches(cell, '\u{feff}')).trim_start_matches('#');
        let repeats = |(cell, name): (_, &String)| match &name[..] {
            "FID" | "IID" => is_named(bare(cell), name),
            name => bare(cell) == name.trim_start_matches('#'),
        };
        ["FID", "IID"].iter().any(|name| is_named(bare(self.cell(line, self.id_column)), name))
            && !self.cells(line).zip(&self.names).all(repeats)
    }

    /// Checks that each line names a person, and that no two name the same one.
    pub(super) fn check_ids(&self) -> Result<(), TableError> {
        if let Some(line) = self.lines.iter().find(|line| self.is_other_header(line)) {
            return Err(self.error(TableErrorKind::OtherHeader { line: line.number }));
        }
        let mut seen = HashMap::with_capacity(self.lines.len());
        for (id, &Line { number: line, .. }) in self.ids().into_iter().zip(&self.lines) {
            // PLINK writes 0, or the IID again, for somebody who is in no family.
            let id = if id.0 == "0" || id.0 == id.1 { ("", id.1) } else { id };
            if id.1.is_empty() {
                return Err(self.error(TableErrorKind::EmptyId { line }));
            } else if let Some(first) = seen.insert(id, line) {
                return Err(self.error(TableErrorKind::DuplicateId { line, first }));
            }
        }
        Ok(())
    }

    /// Returns the index of the column with this name, if the file has one.
    pub(super) fn column(&self, name: &str) -> Result<Option<usize>, TableError> {
        let mut matches = (0..self.names.len()).filter(|&column| self.names[column] == name);
        match (matches.next(), matches.next()) {
            (only, None) => Ok(only),
            _ => Err(self.error(TableErrorKind::DuplicateColumn(name.to_owned()))),
        }
    }

    pub(super) fn error(&self, kind: TableErrorKind) -> TableError {
        TableError::new(&self.path, kind)
    }
}

pub(super) fn unquoted(cell: &str) -> &str {
    cofit_core::unquoted(cell.trim_ascii()).trim_ascii()
}

/// Returns the first line that has more than separators, and is not a `##` comment.
pub(super) fn header_of(text: &str) -> &str {
    text.lines().find(|line| is_row(line.trim_matches([',', ';']))).unwrap_or_default()
}

fn is_row(line: &str) -> bool {
    let line = line.trim_ascii();
    !line.is_empty() && !line.starts_with("##")
}

/// Returns the lines that are neither blank nor `##` comments.
fn lines_of(text: &str) -> Vec<Line> {
    let (mut lines, mut start) = (Vec::new(), 0);
    for (before, end) in memchr_iter(b'\n', text.as_bytes()).chain([text.len()]).enumerate() {
        if is_row(&text[start..end]) {
            lines.push(Line { number: before + 1, bytes: start..end, marks: Box::default() });
        }
        start = end + 1;
    }
    lines
}
