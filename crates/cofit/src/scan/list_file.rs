//! A file of names that an option gives.

use std::convert::Infallible;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use cofit_phenotypes::decode_text;

/// A file that is read only once, since it may be a pipe.
#[derive(Clone)]
pub(crate) struct ListFile {
    pub path: PathBuf,
    text: OnceLock<String>,
}

impl FromStr for ListFile {
    type Err = Infallible;

    fn from_str(path: &str) -> Result<Self, Infallible> {
        Ok(Self { path: path.into(), text: OnceLock::new() })
    }
}

impl ListFile {
    pub(crate) fn text(&self) -> Result<&str> {
        if let Some(text) = self.text.get() {
            return Ok(text);
        }
        let text = std::fs::read(&self.path)
            .and_then(decode_text)
            .with_context(|| format!("cannot read {}", self.path.display()))?;
        Ok(self.text.get_or_init(|| text))
    }
}
