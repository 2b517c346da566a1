//! A copy of a table that can be stored, and that no later edit of the files changes.

use std::path::Path;

use cofit_core::format::Stored;
use serde::{Deserialize, Serialize};

use super::{DICTIONARY_NAME, FileContents, PhenotypeTable, TableError};
use crate::OffsetsCopy;

/// All that a [`PhenotypeTable`] is made from. It holds participant records, so it must not leave
/// the site.
#[derive(Serialize, Deserialize)]
pub struct TableCopy {
    /// The path and the text of each of the table's files, and then of any dictionary.
    files: Vec<(String, String)>,
    recode: Option<(String, Vec<u8>)>,
    families: Vec<String>,
}

impl Stored for TableCopy {
    const NAME: &'static str = "a copy of the phenotypes";
    const FORMAT: u8 = 1;
}

impl TableCopy {
    /// Copies `table`.
    pub fn of(table: &PhenotypeTable) -> Self {
        let name = |path: &Path| path.to_string_lossy().into_owned();
        let files = table.files.iter().map(|file| (name(&file.path), file.text.clone()));
        let dictionary = Some(&table.dictionary).filter(|it| !it.text.is_empty());
        Self {
            files: files.chain(dictionary.map(|it| (name(&it.path), it.text.clone()))).collect(),
            recode: table.recode.as_ref().map(|(path, bytes)| (name(path), bytes.clone())),
            families: table.families.clone(),
        }
    }

    /// Makes the table again. It takes any `kept_offsets` in place of their file.
    ///
    /// # Errors
    ///
    /// Fails only if the copy is damaged.
    pub fn into_table(
        self,
        kept_offsets: Option<OffsetsCopy>,
    ) -> Result<PhenotypeTable, TableError> {
        let files = self.files.into_iter().map(|(path, text)| (path.into(), text.into_bytes()));
        let recode = self.recode.map(|(path, bytes)| (path.into(), bytes));
        let mut files: Vec<FileContents> = files.collect();
        let dictionary = files.extract_if(1.., |(path, _)| path.ends_with(DICTIONARY_NAME)).next();
        let table =
            PhenotypeTable::new(files, recode, self.families)?.with_dictionary(dictionary)?;
        Ok(PhenotypeTable { is_copy: true, kept_offsets, ..table })
    }
}

impl PhenotypeTable {
    pub(crate) fn kept_offsets(&self) -> Option<&OffsetsCopy> {
        self.kept_offsets.as_ref()
    }
}
