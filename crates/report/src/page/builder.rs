//! Builds a self-contained HTML page from headings, text, tables and figures.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use super::html;
use crate::export::write_atomically;
use crate::plot::{Figure, escape};

/// A page under construction. Every method escapes the text that it is given.
pub struct Page {
    title: String,
    body: String,
}

impl Page {
    /// Starts a page with this title.
    pub fn new(title: &str) -> Self {
        Self { title: escape(title), body: String::new() }
    }

    /// Starts a section.
    pub fn heading(&mut self, text: &str) {
        self.body += &format!("<h2>{}</h2>\n", escape(text));
    }

    /// Adds a paragraph of explanation.
    pub fn note(&mut self, text: &str) {
        self.body += &html::note(&escape(text));
    }

    /// Adds a paragraph that stands out.
    pub fn warning(&mut self, text: &str) {
        self.body += &format!("<p class=\"warning\">{}</p>\n", escape(text));
    }

    /// Adds a table. A heading that starts with `#` marks a numeric column.
    pub fn table<const N: usize>(
        &mut self,
        headings: [&str; N],
        rows: impl IntoIterator<Item = [String; N]>,
    ) {
        self.body += &html::table(headings, rows.into_iter().map(|row| row.map(|c| escape(&c))));
    }

    /// Adds a paragraph of links, each with its text and the relative path of its file.
    pub fn links(&mut self, links: impl IntoIterator<Item = (String, String)>) {
        let link = |(text, path): (String, String)| {
            let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"/.-_".contains(&it);
            let byte = |it| if is_plain(it) { char::from(it).into() } else { format!("%{it:02X}") };
            format!(
                "<a href=\"{}\">{}</a>",
                String::from_iter(path.bytes().map(byte)),
                escape(&text)
            )
        };
        self.body +=
            &format!("<p>{}</p>\n", Vec::from_iter(links.into_iter().map(link)).join(" · "));
    }

    /// Adds figures side by side, in as many rows as they need.
    pub fn figures(&mut self, figures: impl IntoIterator<Item = Figure>) {
        let figures: String = figures.into_iter().map(|figure| figure.svg).collect();
        self.body += &format!("<div class=\"charts\">{figures}</div>\n");
    }

    /// Adds a figure across the whole page.
    pub fn wide_figure(&mut self, figure: Figure) {
        self.body += &figure.svg;
    }

    /// Returns whether the file at `path` is a page with the same title.
    pub fn has_same_title(&self, path: &Path) -> bool {
        const MAX_HEAD_BYTES: u64 = 1024;
        let mut head = Vec::new();
        File::open(path).and_then(|file| file.take(MAX_HEAD_BYTES).read_to_end(&mut head)).is_ok()
            && String::from_utf8_lossy(&head).contains(&format!("<title>{} ·", self.title))
    }

    /// Writes the page to `path` atomically.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let document = super::document(&self.title, &self.body);
        write_atomically(path, |file| file.write_all(document.as_bytes()))
    }
}
