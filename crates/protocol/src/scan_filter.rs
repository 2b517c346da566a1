//! Chooses the scans of a list at the coordinator, so that finding one does not fetch them all.

use serde::{Deserialize, Serialize};

use crate::ScanId;

/// The scans that a list is to have.
#[derive(Clone, Serialize, Deserialize)]
pub enum ScanFilter {
    /// Every scan.
    All,
    /// Those that any of these words may mean: the start of an id, a name, or `STUDY/NAME`.
    Meant(Vec<String>),
    /// Those of the study with this name.
    Study(String),
}

impl ScanFilter {
    /// Asks for the scan with this id.
    pub fn id(id: &ScanId) -> Self {
        Self::Meant(vec![id.0.clone()])
    }

    /// Returns whether the list has the scan with this id, name and study.
    pub fn matches(&self, id: &ScanId, name: Option<&str>, study: Option<&str>) -> bool {
        let is_meant = |word: &String| {
            let in_study = study.and_then(|it| word.strip_prefix(it)?.strip_prefix('/'));
            id.has_prefix(word) || name.is_some_and(|it| it == word || Some(it) == in_study)
        };
        match self {
            Self::All => true,
            Self::Meant(words) => words.iter().any(is_meant),
            Self::Study(wanted) => study == Some(wanted),
        }
    }
}
