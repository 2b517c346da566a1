//! Checks an exported file, cell by cell, against the rows that the sites signed.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::marker::PhantomData;
use std::ops::Range;
use std::path::{Path, PathBuf};

use cofit_core::VariantIndex;
use flate2::bufread::MultiGzDecoder;
use serde::Serialize;

use super::layout::{Cell, Layout, Native, WithInfo};
use super::ssf::Ssf;
use super::{parquet, text};
use crate::{Results, VariantStatus};

const MAX_LINE_BYTES: u64 = 16 << 20;

/// What a file that passed holds, and what it does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Checked {
    /// Rows that are exactly what the sites signed.
    pub rows: u64,
    /// `REFUSED` rows, which are no results and which nobody signs.
    pub refused: u64,
    /// Those of the `REFUSED` rows whose variant is now published.
    pub superseded: u64,
    /// Published rows that its format could hold and the file lacks: it was exported while the scan
    /// ran, or was filtered.
    pub lacking: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", file.display())]
pub struct Mismatch {
    pub file: PathBuf,
    pub problem: String,
    /// How many rows before the problem were right.
    pub rows_matched: u64,
}

/// Passes a file only if each of its rows is in `results`, once and in genome order.
pub fn compare(results: &Results, file: &Path) -> Result<Checked, Mismatch> {
    let mut checked = Checked::default();
    match compare_file(results, file, &mut checked) {
        Ok(()) => Ok(checked),
        Err(problem) => Err(Mismatch { file: file.into(), problem, rows_matched: checked.rows }),
    }
}

/// The content tells the format, whatever the file's name.
fn compare_file(results: &Results, path: &Path, checked: &mut Checked) -> Result<(), String> {
    let mut file = BufReader::with_capacity(1 << 20, File::open(path).map_err(unreadable)?);
    let reader: Box<dyn BufRead> = match file.fill_buf().map_err(unreadable)? {
        [b'P', b'A', b'R', b'1', ..] => {
            let compare = if results.has_info() {
                compare_table::<WithInfo>
            } else {
                compare_table::<Native>
            };
            return compare(results, file.into_inner(), checked);
        }
        [0x1f, 0x8b, ..] => Box::new(BufReader::with_capacity(1 << 20, MultiGzDecoder::new(file))),
        _ => Box::new(file),
    };
    let mut lines = Lines { reader, line: String::new() };
    match lines.next().map_err(unreadable)? {
        Some(header) if header == text::header::<Native>().trim_end() => {
            compare_lines(Checker::<Native>::new(results, checked), lines)
        }
        Some(header) if header == text::header::<WithInfo>().trim_end() => {
            compare_lines(Checker::<WithInfo>::new(results, checked), lines)
        }
        Some(header) if header == text::header::<Ssf>().trim_end() => {
            compare_lines(Checker::<Ssf>::new(results, checked), lines)
        }
        _ => Err("line 1 is not the header of a cofit export; export the scan again".into()),
    }
}

fn compare_table<L: Layout>(
    results: &Results,
    file: File,
    checked: &mut Checked,
) -> Result<(), String> {
    let mut checker = Checker::<L>::new(results, checked);
    parquet::for_each_row::<L>(file, |cells| checker.check(cells))?;
    checker.finish();
    Ok(())
}

pub(super) fn unreadable(error: impl std::fmt::Display) -> String {
    format!("cannot be read: {error}")
}

struct Lines<R> {
    reader: R,
    line: String,
}

impl<R: BufRead> Lines<R> {
    fn next(&mut self) -> std::io::Result<Option<&str>> {
        self.line.clear();
        let bytes = self.reader.by_ref().take(MAX_LINE_BYTES).read_line(&mut self.line)?;
        Ok((bytes > 0).then(|| self.line.trim_end_matches(['\n', '\r'])))
    }
}

fn compare_lines<L: Layout>(
    mut checker: Checker<L>,
    mut lines: Lines<impl BufRead>,
) -> Result<(), String> {
    for number in 2u64.. {
        let at = |problem| format!("line {number}: {problem}");
        let Some(line) = lines.next().map_err(unreadable).map_err(at)? else { break };
        let mut cells = Vec::with_capacity(L::COLUMNS.len() + 1);
        cells.extend(line.splitn(L::COLUMNS.len() + 1, '\t').map(Cell::from));
        checker.check(&cells).map_err(at)?;
    }
    checker.finish();
    Ok(())
}

/// Walks the variant list in step with a file's rows.
struct Checker<'a, L> {
    results: &'a Results,
    checked: &'a mut Checked,
    /// By the layout's spelling of their names.
    chromosomes: BTreeMap<String, Range<u32>>,
    /// The first variant that the file may still name.
    next: VariantIndex,
    expected: Vec<Cell<'a>>,
    layout: PhantomData<L>,
}

impl<'a, L: Layout> Checker<'a, L> {
    fn new(results: &'a Results, checked: &'a mut Checked) -> Self {
        let chromosomes = results.list.chromosomes().into_iter();
        let chromosomes =
            chromosomes.map(|(name, range)| (shown::<L>(&L::chromosome(&name)), range)).collect();
        Self { results, checked, chromosomes, next: 0, expected: Vec::new(), layout: PhantomData }
    }

    fn check(&mut self, found: &[Cell]) -> Result<(), String> {
        if found.len() != L::COLUMNS.len() {
            return Err(format!("the row does not have {} columns", L::COLUMNS.len()));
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
        L::fill(variant, self.results.get(index), &mut self.expected);
        let column = self.expected.iter().zip(found).position(|(e, f)| !same::<L>(e, f));
        let Some(column) = column.filter(|_| self.results.get(index).cohort().is_some()) else {
            return Err(format!("the sites have signed no such result for {variant}"));
        };
        let [found, signed] = [&found[column], &self.expected[column]].map(shown::<L>);
        let column = L::COLUMNS[column];
        Err(format!("{column} of {variant} is {found:.80}, but the sites signed {signed:.80}"))
    }

    /// Counts the row if it is variant `index`'s published one, or a bare refusal of it.
    fn accept(&mut self, index: VariantIndex, found: &[Cell]) -> bool {
        let standing = self.results.get(index);
        let published = standing.cohort().is_some();
        if published && self.matches(index, standing, found) {
            self.checked.rows += 1;
        } else if self.results.has_had_refusals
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

    fn matches(
        &mut self,
        index: VariantIndex,
        standing: VariantStatus<'a>,
        found: &[Cell],
    ) -> bool {
        L::fill(self.results.list.get(index), standing, &mut self.expected);
        !self.expected.is_empty() && self.expected.iter().zip(found).all(|(e, f)| same::<L>(e, f))
    }

    fn locate(&self, found: &[Cell]) -> Option<VariantIndex> {
        let list = &self.results.list;
        let chromosome = self.chromosomes.get(&shown::<L>(&found[0]))?;
        let position: u32 = shown::<L>(&found[1]).parse().ok()?;
        let [reference, alternate] = L::ALLELES.map(|column| shown::<L>(&found[column]));
        list.at_position(chromosome, position).find(|&i| {
            let variant = list.get(i);
            variant.reference.eq_ignore_ascii_case(&reference)
                && variant.alternate.eq_ignore_ascii_case(&alternate)
        })
    }

    fn finish(self) {
        let exportable = (0..self.results.list.len()).filter(|&index| {
            let standing = self.results.get(index);
            standing.cohort().is_some() && L::includes(&self.results.list.get(index), &standing)
        });
        self.checked.lacking = exportable.count() as u64 - self.checked.rows;
    }
}

/// Numbers are compared by value, so a file that another program has written again still passes.
fn same<L: Layout>(expected: &Cell, found: &Cell) -> bool {
    let equal = |a: f64, b: f64| a == b || (a.is_nan() && b.is_nan());
    match (expected, found) {
        (Cell::Missing, Cell::Text(text)) => text == L::MISSING,
        (Cell::Count(count), Cell::Text(text)) => text.parse() == Ok(f64::from(*count)),
        (Cell::Real(real), Cell::Text(text)) => text.parse().is_ok_and(|found| equal(*real, found)),
        (Cell::Real(real), Cell::Real(found)) => equal(*real, *found),
        _ => expected == found,
    }
}

fn shown<L: Layout>(cell: &Cell) -> String {
    let mut bytes = Vec::new();
    text::print::<L>(cell, &mut bytes);
    String::from_utf8(bytes).expect("cells print as UTF-8")
}
