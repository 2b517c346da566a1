//! Finds the numbers whose point or comma could separate thousands, and reads decimal commas.
//!
//! `2.150` is 2.15 in an English table and 2150 in a German one. Only a number such as `1,5` or `0.125`
//! shows which mark is the decimal one.

use super::file::{TableFile, unquoted};

/// The decimal point and the decimal comma.
const MARKS: [char; 2] = ['.', ','];

/// What a file shows about the [`MARKS`].
#[derive(Clone, Default)]
pub(crate) struct DecimalMarks {
    uses: Vec<[MarkUse; 2]>,
    has_semicolons: bool,
}

/// What one column's numbers show about one of the [`MARKS`].
#[derive(Clone, Copy, Default)]
struct MarkUse {
    /// Whether it stands in a number where it cannot separate thousands.
    is_decimal: bool,
    /// Whether it stands in a number where it can only separate thousands.
    is_grouping: bool,
    /// Whether it stands twice in a cell.
    is_repeated: bool,
    /// The index of the first line on which it could be either.
    first_unclear: Option<usize>,
    /// Whether such a number ends in a zero.
    is_padded: bool,
    /// A bit for the first two digits of each number of three that has no mark and looks like no code.
    bare_hundreds: u128,
}

impl MarkUse {
    /// Returns whether no writer of decimals gives these numbers, as with `3.150`, `980` and `870`.
    fn is_uneven(&self) -> bool {
        self.is_padded && self.bare_hundreds.count_ones() > 1
    }
}

/// Returns a number that has a decimal comma with a point instead, or `None` for any other text.
pub(super) fn with_point(cell: &str) -> Option<String> {
    let respelt = cell.contains(',').then(|| cell.replacen(',', ".", 1))?;
    unquoted(&respelt).parse::<f64>().is_ok().then_some(respelt)
}

/// Returns whether `mark` stands in `number` where a separator of thousands would.
fn may_separate_thousands(number: &str, mark: char) -> bool {
    number.trim_start_matches(['-', '+']).split_once(mark).is_some_and(|(before, after)| {
        (1..=3).contains(&before.len()) && !before.starts_with('0') && is_three_digits(after)
    })
}

/// Returns which of the [`MARKS`] separates the thousands of a number that has several marks, such as
/// `1,380.5` or `1.380.245`.
fn grouping_mark(cell: &str) -> Option<usize> {
    let (second, _) = cell.match_indices(MARKS).nth(1)?;
    let mark = MARKS.iter().position(|&mark| may_separate_thousands(&cell[..second], mark))?;
    let whole = cell.split(MARKS[1 - mark]).next()?;
    let is_number = cell.replace(MARKS, "").parse::<i128>().is_ok();
    (is_number && whole.split(MARKS[mark]).skip(1).all(|group| group.len() == 3)).then_some(mark)
}

/// Returns the first two of a number's three digits, unless they are equal as in the codes 888 and 998.
fn uncoded_tens(cell: &str) -> Option<u32> {
    is_three_digits(cell).then(|| cell[..2].parse().ok())?.filter(|tens| tens % 11 != 0)
}

fn is_three_digits(text: &str) -> bool {
    text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_digit())
}

impl TableFile {
    /// Returns the index of a line on which a column's number may have a separator of thousands.
    ///
    /// A column that has a cell such as `1,2,3` and `is_categorical` holds lists, and so shows no decimal
    /// mark. Without that declaration, the cell may be a mistyped number.
    pub(super) fn unclear_number(
        &self,
        column: usize,
        is_categorical: impl Fn(&str) -> bool,
    ) -> Option<usize> {
        let DecimalMarks { ref uses, has_semicolons } = self.marks;
        let own = uses
            .get(column)
            .filter(|own| own.iter().any(|it| it.first_unclear.is_some() && !it.is_decimal))?;
        let numeric = uses
            .iter()
            .zip(&self.names)
            .filter(|([_, comma], name)| !(comma.is_repeated && is_categorical(name)));
        let [has_points, has_commas] =
            [0, 1].map(|mark| numeric.clone().any(|it| it.0[mark].is_decimal));
        let groups = [0, 1].map(|mark| uses.iter().any(|it| it[mark].is_grouping));
        let is_doubted = [
            has_commas || (has_semicolons || groups[0]) && !has_points,
            has_semicolons && (has_points || groups[1]),
        ];
        let doubted = own
            .iter()
            .zip(is_doubted)
            .filter(|(it, doubted)| (*doubted || it.is_uneven()) && !it.is_decimal);
        doubted.filter_map(|(it, _)| it.first_unclear).min()
    }

    /// Notes how each column writes its numbers, and turns decimal commas into points if the
    /// file `has_semicolons`, as R's `write.csv2` and spreadsheets write it.
    pub(super) fn settle_decimal_mark(&mut self, has_semicolons: bool) {
        self.marks = DecimalMarks { uses: self.mark_uses(), has_semicolons };
        if has_semicolons {
            let cells = self.text.split_inclusive(['\t', '\n']);
            self.text = cells.map(|cell| with_point(cell).unwrap_or_else(|| cell.into())).collect();
        }
    }

    fn mark_uses(&self) -> Vec<[MarkUse; 2]> {
        let mut uses = vec![[MarkUse::default(); 2]; self.names.len()];
        for (index, line) in self.lines.iter().enumerate() {
            for ((cell, uses), name) in self.cells(line).zip(&mut uses).zip(&self.names) {
                if matches!(&name[..], "FID" | "IID") {
                    continue;
                } else if let Some(mark) = grouping_mark(cell) {
                    uses[mark].is_grouping = true;
                } else if let Some(tens) = uncoded_tens(cell) {
                    uses.iter_mut().for_each(|it| it.bare_hundreds |= 1 << tens);
                }
                let Some(mark) = MARKS.iter().position(|&mark| cell.contains(mark)) else {
                    continue;
                };
                let seen = &mut uses[mark];
                seen.is_repeated |= cell.matches(MARKS[mark]).nth(1).is_some();
                if seen.is_decimal || cell.replacen(',', ".", 1).parse::<f64>().is_err() {
                    continue;
                } else if may_separate_thousands(cell, MARKS[mark]) {
                    seen.first_unclear.get_or_insert(index);
                    seen.is_padded |= cell.ends_with('0');
                } else {
                    seen.is_decimal = true;
                }
            }
        }
        uses
    }
}
