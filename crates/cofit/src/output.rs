//! Prints the result of a command, as text or as JSON.

use std::cell::Cell;
use std::fmt::Display;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;

/// Writes to standard output either text for people or, with `--json`, exactly one JSON object.
pub(crate) struct Printer {
    is_json: bool,
    has_printed: Cell<bool>,
    is_stdout_taken: Cell<bool>,
}

impl Printer {
    /// Creates a printer that prints JSON if `is_json` is set, and text otherwise.
    pub(crate) fn new(is_json: bool) -> Self {
        Self { is_json, has_printed: Cell::new(false), is_stdout_taken: Cell::new(false) }
    }

    /// Prints to standard error from now on, if `file`, which the command writes, is standard output.
    pub(crate) fn keep_out_of(&self, file: &Path) {
        let identity = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
        let is_null = identity(file) == identity("/dev/null".as_ref());
        if !is_null && identity(file).is_some_and(|id| Some(id) == identity("/dev/stdout".as_ref()))
        {
            self.is_stdout_taken.set(true);
        }
    }

    /// Prints a value that has both a text form and a JSON form.
    pub(crate) fn print_value(&self, value: &(impl Display + Serialize)) -> Result<()> {
        self.print(value, value)
    }

    /// Prints `text`, or `object` with `--json`. A closed pipe, as after `| head`, is not an error.
    pub(crate) fn print(&self, text: &impl Display, object: &impl Serialize) -> Result<()> {
        self.has_printed.set(true);
        let line = if self.is_json {
            serde_json::to_string(object)?
        } else {
            printable(&text.to_string())
        };
        if line.is_empty() {
            return Ok(());
        }
        let stream: &mut dyn Write = if self.is_stdout_taken.get() {
            &mut std::io::stderr()
        } else {
            &mut std::io::stdout()
        };
        match writeln!(stream, "{}", line.trim_end()) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Prints an error to standard error. With `--json` it also becomes the command's JSON object,
    /// unless one has already been printed.
    pub(crate) fn print_error(&self, error: &anyhow::Error) {
        eprintln!("error: {}", printable(&format!("{error:#}")));
        if self.is_json && !self.has_printed.get() {
            self.print(&"", &json!({ "error": format!("{error:#}") })).ok();
        }
    }
}

/// Prints a notice that may hold somebody else's text to standard error.
pub(crate) fn print_notice(text: &str) {
    eprintln!("notice: {}", printable(text));
}

/// Escapes the control characters with which somebody else's text could rewrite a terminal.
fn printable(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for c in text.chars() {
        match c.is_control() && !matches!(c, '\n' | '\t') {
            true => escaped.extend(c.escape_default()),
            false => escaped.push(c),
        }
    }
    escaped
}

/// Formats rows as left-aligned columns.
pub(crate) fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let width = |column: usize| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0).min(u16::MAX.into())
    };
    let widths: [usize; N] = std::array::from_fn(width);
    let line = |row: &[String; N]| {
        let cells: Vec<_> =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}
