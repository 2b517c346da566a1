use std::cell::Cell;
use std::fmt::Display;
use std::io::Write;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;

/// Standard output: text for people, or exactly one JSON object.
pub struct Output {
    is_json: bool,
    has_printed: Cell<bool>,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json, has_printed: Cell::new(false) }
    }

    pub fn show(&self, value: &(impl Display + Serialize)) -> Result<()> {
        self.either(value, value)
    }

    pub fn either(&self, text: &impl Display, object: &impl Serialize) -> Result<()> {
        self.has_printed.set(true);
        let line = if self.is_json { serde_json::to_string(object)? } else { text.to_string() };
        if line.is_empty() {
            return Ok(());
        }
        match writeln!(std::io::stdout(), "{}", line.trim_end()) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub fn fail(&self, error: &anyhow::Error) {
        eprintln!("error: {error:#}");
        if self.is_json && !self.has_printed.get() {
            self.either(&"", &json!({ "error": format!("{error:#}") })).ok();
        }
    }
}

/// Lines up rows under their first, which is the header.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    let line = |row: &[String; N]| {
        let cells: Vec<_> =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}
