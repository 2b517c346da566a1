//! Splits the lines of a `.psam`, `.fam` or `.sample` into their columns.
//!
//! PLINK splits them at runs of white space. That would hide the empty cells that pandas and spreadsheets
//! write, and divide a label that has a space, so that another column would be read as the sex.

/// The number of a file's columns, and the place of the sex among them.
#[derive(Clone, Copy)]
struct Layout {
    width: usize,
    sex: Option<usize>,
}

/// The columns of a file of samples.
pub(super) struct SampleColumns {
    of_words: Layout,
    /// The columns if only tabs separate them, unless the file rules that out.
    of_tabs: Option<Layout>,
}

/// Splits a line at its tabs, and drops the empty cells at its end beyond the first `width`.
fn tab_cells(line: &str, width: usize) -> Vec<&str> {
    let mut cells = Vec::from_iter(line.split('\t').map(str::trim_ascii));
    while cells.len() > width && cells.last() == Some(&"") {
        cells.pop();
    }
    cells
}

impl SampleColumns {
    /// Returns the columns of a file without a header, once each line has gone through [`Self::fit_fam_line`].
    pub(super) fn of_fam() -> Self {
        let sex = Some(4);
        Self { of_words: Layout { width: 0, sex }, of_tabs: Some(Layout { width: 6, sex }) }
    }

    pub(super) fn fit_fam_line(&mut self, line: &str) {
        self.of_words.width = self.of_words.width.max(line.split_ascii_whitespace().count());
        self.of_tabs.take_if(|it| tab_cells(line, it.width).len() != it.width);
    }

    /// Returns the columns under a `header`, which has the IID among its words at `iid_column`.
    pub(super) fn of_header(header: &str, iid_column: usize, is_sex: fn(&str) -> bool) -> Self {
        let (words, cells) =
            (Vec::from_iter(header.split_ascii_whitespace()), tab_cells(header, 0));
        let [of_words, of_tabs] = [&words, &cells].map(|names| Layout {
            width: names.len(),
            sex: names.iter().position(|name| is_sex(name)),
        });
        let has_same_names = cells.len() > 1
            && cells.get(..=iid_column) == words.get(..=iid_column)
            && of_tabs.sex.is_some() == of_words.sex.is_some();
        Self { of_words, of_tabs: has_same_names.then_some(of_tabs) }
    }

    /// Returns a line's cells, and the one that has the sex.
    pub(super) fn split<'a>(&self, line: &'a str) -> (Vec<&'a str>, Option<&'a str>) {
        let words = Vec::from_iter(line.split_ascii_whitespace());
        let lacks_words = words.len() < self.of_words.width;
        let at_tabs = self.of_tabs.map(|it| (tab_cells(line, it.width), it));
        // An editor may have stripped the empty cells at the line's end.
        let at_tabs = at_tabs.filter(|(cells, Layout { width, .. })| {
            cells.len() == *width || cells.len() < *width && lacks_words && cells.contains(&"")
        });
        // Words that fit outrank tabs that would leave the first id empty, or give it a space.
        let at_tabs = at_tabs.filter(|(cells, _)| {
            words.len() != self.of_words.width || words.first() == cells.first()
        });
        let (cells, layout) = at_tabs.unwrap_or_else(|| {
            let cells = Vec::from_iter(line.split(['\t', ' ']).map(str::trim_ascii));
            let has_empty_cells = lacks_words && cells.len() == self.of_words.width;
            (if has_empty_cells { cells } else { words }, self.of_words)
        });
        let sex = layout.sex.and_then(|column| cells.get(column).copied());
        (cells, sex)
    }
}
