//! Checks an exported file, cell by cell, against the rows that the sites signed.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::marker::PhantomData;
use std::ops::Range;
use std::path::{Path, PathBuf};

use cofit_core::VariantIndex;
use cofit_genotypes::ChromosomeKey;
use serde::Serialize;

use super::earlier::{EarlierLayout, EarlierSsfLayout};
use super::layout::{Cell, InfoLayout, Layout, NativeLayout};
use super::ssf::{SsfInfoLayout, SsfLayout};
use super::{bgzf, parquet, text, unreadable};
use crate::{Results, VariantStatus};

/// Limits the memory that one line of an untrusted file can take.
const MAX_LINE_BYTES: u64 = 16 << 20;
/// Limits the memory that its header can take. No layout has this many columns.
const MAX_COLUMNS: usize = 64;
/// Limits the zeros before a number's first other digit. pandas 2 reads only 17 digits, zeros
/// included, so it would take a padded number for another. cofit writes at most 5.
const MAX_LEADING_ZEROS: usize = 9;

/// The row counts of an export that passed [`compare()`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Checked {
    /// The number of rows that are exactly what the sites signed.
    pub rows: u64,
    /// The number of `REFUSED` rows, which hold no result and are not signed.
    pub refused: u64,
    /// The number of `REFUSED` rows whose variant has since been published.
    pub superseded: u64,
    /// The number of published rows that the file omits although its format could hold them. The
    /// file was then filtered, or exported while the scan ran.
    pub lacking: u64,
    /// Whether the file's format has rows without an estimate, which GWAS-SSF does not.
    pub has_every_status: bool,
}

/// The reason why an export failed [`compare()`].
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", file.display())]
pub struct Mismatch {
    /// The file that was checked.
    pub file: PathBuf,
    /// The first problem found, with its line or row number if it has one.
    pub problem: String,
    /// The number of signed rows that matched before the problem.
    pub rows_matched: u64,
}

/// Checks that each row of an export is in `results`, and that the rows are in genome order with no
/// repeats.
///
/// # Errors
///
/// Fails at the first row that differs, or if the file cannot be read or is not an export.
pub fn compare(results: &Results, file: &Path) -> Result<Checked, Mismatch> {
    let attempt = |is_earlier| {
        let mut checked = Checked::default();
        match compare_file(results, file, is_earlier, &mut checked) {
            Ok(()) => Ok(checked),
            Err(problem) => {
                Err(Mismatch { file: file.into(), problem, rows_matched: checked.rows })
            }
        }
    };
    // The two releases' GWAS-SSF files have the same header, so only their rows tell them apart.
    attempt(false).or_else(|current| match results.has_earlier_exports.then(|| attempt(true)) {
        Some(Ok(checked)) => Ok(checked),
        Some(Err(earlier)) if earlier.rows_matched > current.rows_matched => Err(earlier),
        _ => Err(current),
    })
}

/// Returns whether `file` can be read as an export, and has a column with this name.
pub fn has_column(file: &Path, name: &str) -> bool {
    open(file).is_ok_and(|(names, _)| names.iter().any(|found| found == name))
}

/// An export that has been opened, and whose header has been read.
enum OpenExport {
    Table(File),
    Lines(LineReader<Box<dyn BufRead>>),
}

/// Detects the format from the file's content, whatever its name, and returns its columns' names.
fn open(path: &Path) -> Result<(Vec<String>, OpenExport), String> {
    let mut file = BufReader::with_capacity(1 << 20, File::open(path).map_err(unreadable)?);
    let reader: Box<dyn BufRead> = match file.fill_buf().map_err(unreadable)? {
        [b'P', b'A', b'R', b'1', ..] => {
            return Ok((
                parquet::column_names(file.get_ref())?,
                OpenExport::Table(file.into_inner()),
            ));
        }
        [0x1f, 0x8b, ..] => bgzf::decompress(file).map_err(unreadable)?,
        _ => Box::new(file),
    };
    let mut lines = LineReader { reader, line: String::new() };
    let header = lines.next().map_err(unreadable)?.unwrap_or_default();
    let names = header.splitn(MAX_COLUMNS, '\t').map(String::from).collect();
    Ok((names, OpenExport::Lines(lines)))
}

/// Checks a file's rows in the layout that has its columns, among this release's or 0.1.0's.
fn compare_file(
    results: &Results,
    path: &Path,
    is_earlier: bool,
    checked: &mut Checked,
) -> Result<(), String> {
    let (names, export) = open(path)?;
    let layouts = match (is_earlier, results.has_info()) {
        (false, false) => [comparer::<NativeLayout>(), comparer::<SsfLayout>()],
        (false, true) => [comparer::<InfoLayout>(), comparer::<SsfLayout>()],
        (true, false) => [comparer::<EarlierLayout<false>>(), comparer::<EarlierSsfLayout>()],
        (true, true) => [comparer::<EarlierLayout<true>>(), comparer::<EarlierSsfLayout>()],
    };
    // Releases up to 0.4.0 wrote GWAS-SSF without the imputation quality.
    let with_info = results.has_info().then(comparer::<SsfInfoLayout>);
    let layout =
        layouts.into_iter().chain(with_info).find(|(columns, _)| names == columns(results));
    let unknown = "its columns are not those of a cofit export of this scan; export the scan again";
    layout.ok_or(unknown)?.1(results, export, checked)
}

type ListColumns = fn(&Results) -> Vec<&'static str>;
type CompareRows = fn(&Results, OpenExport, &mut Checked) -> Result<(), String>;

/// Returns a layout's columns, and the function that checks rows in that layout.
fn comparer<L: Layout>() -> (ListColumns, CompareRows) {
    (L::columns, |results, export, checked| {
        let mut checker = RowChecker::<L>::new(results, checked);
        match export {
            OpenExport::Table(file) => {
                parquet::for_each_row(file, &L::columns(results), |row| checker.check(row))?
            }
            OpenExport::Lines(lines) => compare_lines(&mut checker, lines)?,
        }
        checker.finish();
        Ok(())
    })
}

struct LineReader<R> {
    reader: R,
    line: String,
}

impl<R: BufRead> LineReader<R> {
    fn next(&mut self) -> std::io::Result<Option<&str>> {
        self.line.clear();
        let bytes = self.reader.by_ref().take(MAX_LINE_BYTES).read_line(&mut self.line)?;
        if bytes as u64 == MAX_LINE_BYTES && !self.line.ends_with('\n') {
            return Err(std::io::Error::other("a line is longer than any in an export"));
        }
        Ok((bytes > 0).then(|| self.line.trim_end_matches(['\n', '\r'])))
    }
}

fn compare_lines<L: Layout>(
    checker: &mut RowChecker<L>,
    mut lines: LineReader<impl BufRead>,
) -> Result<(), String> {
    for number in 2u64.. {
        let at = |problem| format!("line {number}: {problem}");
        let Some(line) = lines.next().map_err(unreadable).map_err(at)? else { break };
        let mut cells = Vec::with_capacity(checker.columns.len() + 1);
        cells.extend(line.splitn(checker.columns.len() + 1, '\t').map(Cell::from));
        checker.check(&cells).map_err(at)?;
    }
    Ok(())
}

/// Advances through the variant list in step with a file's rows, and checks each row.
struct RowChecker<'a, L> {
    results: &'a Results,
    checked: &'a mut Checked,
    columns: Vec<&'static str>,
    /// Each chromosome's variants.
    chromosomes: BTreeMap<ChromosomeKey, Range<u32>>,
    /// The first variant that the file may still name.
    next: VariantIndex,
    expected: Vec<Cell<'a>>,
    layout: PhantomData<L>,
}

impl<'a, L: Layout> RowChecker<'a, L> {
    fn new(results: &'a Results, checked: &'a mut Checked) -> Self {
        let chromosomes = results.list.chromosomes().into_iter();
        let chromosomes = chromosomes
            .map(|(name, range)| (L::chromosome_key(&cell_text::<L>(&L::chromosome(&name))), range))
            .collect();
        let columns = L::columns(results);
        Self {
            results,
            checked,
            columns,
            chromosomes,
            next: 0,
            expected: Vec::new(),
            layout: PhantomData,
        }
    }

    fn check(&mut self, found: &[Cell]) -> Result<(), String> {
        if found.len() != self.columns.len() {
            return Err(format!("the row does not have {} columns", self.columns.len()));
        }
        if self.next < self.results.list.len() && self.accept(self.next, found) {
            return Ok(());
        }
        let index = self.locate(found).ok_or("the row's variant is not in the scan's freeze")?;
        let variant = self.results.list.get(index);
        if index < self.next {
            return Err(format!("{variant} is repeated, or out of genome order"));
        }
        if self.accept(index, found) {
            return Ok(());
        }
        L::fill(self.results, index, self.results.get(index), &mut self.expected);
        let column = self.expected.iter().zip(found).position(|(e, f)| !cells_equal::<L>(e, f));
        let Some(column) = column.filter(|_| self.results.get(index).site_set().is_some()) else {
            return Err(format!("the sites have signed no such result for {variant}"));
        };
        let [found, signed] = [&found[column], &self.expected[column]].map(cell_text::<L>);
        let column = self.columns[column];
        Err(format!("{column} of {variant} is {found:.80}, but the sites signed {signed:.80}"))
    }

    /// Counts the row and returns `true` if it is the published row of variant `index`, or a
    /// permitted `REFUSED` row for it.
    fn accept(&mut self, index: VariantIndex, found: &[Cell]) -> bool {
        let status = self.results.get(index);
        let published = status.site_set().is_some();
        if published && self.matches(index, status, found) {
            self.checked.rows += 1;
        } else if self.results.has_had_refusals
            && (status != VariantStatus::Unasked || self.results.has_earlier_exports)
            && self.matches(index, VariantStatus::Refused, found)
        {
            self.checked.refused += 1;
            self.checked.superseded += u64::from(published);
        } else {
            return false;
        }
        self.next = index + 1;
        true
    }

    fn matches(&mut self, index: VariantIndex, status: VariantStatus<'a>, found: &[Cell]) -> bool {
        L::fill(self.results, index, status, &mut self.expected);
        !self.expected.is_empty()
            && self.expected.iter().zip(found).all(|(e, f)| cells_equal::<L>(e, f))
    }

    fn locate(&self, found: &[Cell]) -> Option<VariantIndex> {
        let list = &self.results.list;
        let chromosome = self.chromosomes.get(&L::chromosome_key(&cell_text::<L>(&found[0])))?;
        let position: u32 = cell_text::<L>(&found[1]).parse().ok()?;
        let [reference, alternate] = L::ALLELES.map(|column| cell_text::<L>(&found[column]));
        list.at_position(chromosome, position).find(|&i| {
            let variant = list.get(i);
            variant.reference.eq_ignore_ascii_case(&reference)
                && variant.alternate.eq_ignore_ascii_case(&alternate)
        })
    }

    fn finish(self) {
        let exportable = (0..self.results.list.len()).filter(|&index| {
            let status = self.results.get(index);
            status.site_set().is_some() && L::includes(&self.results.list.get(index), &status)
        });
        self.checked.has_every_status = L::COLUMNS.contains(&"STATUS");
        self.checked.lacking = exportable.count() as u64 - self.checked.rows;
    }
}

/// Compares two cells. Numbers are compared by value, so that a file still passes after another
/// program has rewritten it.
fn cells_equal<L: Layout>(expected: &Cell, found: &Cell) -> bool {
    let equal = |a: f64, b: f64| a == b || (a.is_nan() && b.is_nan());
    match (expected, found) {
        (Cell::Missing, Cell::Text(text)) => text == L::MISSING || text.is_empty(),
        (Cell::Count(count), Cell::Text(text)) => number(text) == Some(f64::from(*count)),
        (Cell::Real(real), Cell::Text(text)) => {
            number(text).is_some_and(|found| equal(*real, found))
        }
        (Cell::Count(count), Cell::Real(found)) => f64::from(*count) == *found,
        (Cell::Real(real), Cell::Real(found)) => equal(*real, *found),
        (Cell::TinyP(log10p), Cell::Text(text)) => {
            // A copy of a Parquet export has the double. Other tiny numbers would be read as zero too.
            let is_double = |found: f64| {
                found == libm::exp10(-log10p) && (found > 0.0 || matches!(&**text, "0" | "0.0"))
            };
            *text == cell_text::<L>(expected) || number(text).is_some_and(is_double)
        }
        (Cell::TinyP(log10p), Cell::Real(found)) => libm::exp10(-log10p) == *found,
        _ => expected == found,
    }
}

/// Parses a number, unless it is padded so that other programs may read it differently.
fn number(text: &str) -> Option<f64> {
    let zeros = text.bytes().filter(u8::is_ascii_digit).take_while(|&digit| digit == b'0').count();
    text.parse().ok().filter(|&number| number == 0.0 || zeros <= MAX_LEADING_ZEROS)
}

fn cell_text<L: Layout>(cell: &Cell) -> String {
    let mut bytes = Vec::new();
    text::print::<L>(cell, &mut bytes);
    String::from_utf8(bytes).expect("cells print as UTF-8")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tiny_p_may_be_written_as_its_double() {
        let passes =
            |log10p, text: &str| cells_equal::<NativeLayout>(&Cell::TinyP(log10p), &text.into());
        assert!(passes(846.5, "0.0") && passes(305.5, &format!("{:e}", libm::exp10(-305.5))));
        assert!(!passes(846.5, "1e-900") && !passes(305.5, "0.0") && !passes(305.5, "3e-306"));
    }
}
