//! Reads REGENIE's `NAME_pred.list`, and finds the file of each trait's predictions.
//!
//! REGENIE writes absolute paths into its working folder. They go stale when the files are copied
//! beside the phenotypes, and a later run in that folder reuses the same file names for other traits.

use std::fs::Metadata;
use std::path::{Path, PathBuf};

use super::{LIST_SUFFIX, file_digest, if_usable, unreadable};
use crate::table::TableErrorKind;
use crate::{TableError, text};

/// A list of traits, each with the path of its predictions.
pub(super) struct PredictionList {
    path: PathBuf,
    entries: Vec<(String, PathBuf)>,
}

impl PredictionList {
    pub(super) fn read(path: &Path) -> Result<Self, TableError> {
        let text = text::read_bytes(path).and_then(text::decode);
        let text = text.map_err(|e| TableError::new(path, unreadable(e)))?;
        let entries = text.lines().filter_map(|line| line.trim().split_once(char::is_whitespace));
        let entries = entries.map(|(name, file)| (name.into(), file.trim().into())).collect();
        Ok(Self { path: path.into(), entries })
    }

    pub(super) fn traits(&self) -> impl Iterator<Item = &str> {
        self.entries.iter().map(|(name, _)| name.as_str())
    }

    /// Returns the file of the trait's predictions. The copy beside the list is preferred to an
    /// absolute path, and it is an error if that could be the wrong choice.
    pub(super) fn find(&self, phenotype: &str) -> Result<PathBuf, TableError> {
        let fail = |kind| TableError::new(&self.path, kind);
        let doubt = |cause| Err(fail(TableErrorKind::DoubtfulOffsets(phenotype.into(), cause)));
        let entry = self.entries.iter().find(|(name, _)| name == phenotype);
        let (_, listed) = entry.ok_or_else(|| fail(TableErrorKind::Unlisted(phenotype.into())))?;
        let as_listed = self.path.with_file_name("").join(listed);
        let beside = self.path.with_file_name(listed.file_name().unwrap_or_default());
        if as_listed == beside || (listed.is_relative() && metadata(&as_listed)?.is_some()) {
            return Ok(as_listed);
        }
        // One file beside the list cannot stand for several that have its name.
        let is_namesake =
            |other: &PathBuf| other != listed && other.file_name() == listed.file_name();
        let has_copy = metadata(&beside)?.is_some_and(|file| file.is_file())
            && !self.entries.iter().any(|(_, other)| is_namesake(other));
        if metadata(&as_listed)?.is_none() {
            return Ok(if has_copy { beside } else { as_listed });
        }
        match (has_copy, self.is_listed_at_origin(phenotype, listed)?) {
            (false, Some(false)) => {
                doubt("REGENIE's list in that folder gives the file to another trait")
            }
            (false, _) => Ok(as_listed),
            (true, Some(false)) if self.is_named_after_run(listed) => Ok(beside),
            (true, _) if have_same_bytes(&as_listed, &beside)? => Ok(beside),
            (true, _) => doubt("that file differs from the one of the same name beside the list"),
        }
    }

    /// Returns whether the list of the same name in `file`'s own folder gives it to this trait, or
    /// `None` if no such list names the file.
    fn is_listed_at_origin(
        &self,
        phenotype: &str,
        file: &Path,
    ) -> Result<Option<bool>, TableError> {
        let path = file.with_file_name(self.path.file_name().unwrap_or_default());
        let Some(origin) = if_usable(Self::read(&path))? else { return Ok(None) };
        let owner = origin.entries.iter().find(|(_, other)| other.file_name() == file.file_name());
        Ok(owner.map(|owner| owner.0 == phenotype))
    }

    /// Returns whether `file` is named as those of this list's run are, such as `step1_2.loco`.
    fn is_named_after_run(&self, file: &Path) -> bool {
        let name =
            |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        name(file).rsplit_once('_').map(|(run, _)| run)
            == name(&self.path).strip_suffix(LIST_SUFFIX)
    }
}

/// Describes what is at `path`, or returns `None` if that is missing or forbidden.
fn metadata(path: &Path) -> Result<Option<Metadata>, TableError> {
    if_usable(path.metadata().map_err(|error| TableError::new(path, unreadable(error))))
}

fn have_same_bytes(one: &Path, other: &Path) -> Result<bool, TableError> {
    Ok(file_digest(one)?.zip(file_digest(other)?).is_some_and(|(one, other)| one == other))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_file_in_regenies_folder_is_used_only_while_nothing_speaks_against_it() {
        let (site, work) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let [list, copy] = ["s_pred.list", "s_1.loco"].map(|name| site.path().join(name));
        let [origin, file] = ["s_pred.list", "s_1.loco"].map(|name| work.path().join(name));
        let write = |path: &Path, text: &str| fs::write(path, text).unwrap();
        let line = |name: &str| format!("{name} {}\n", file.display());
        let found = || PredictionList::read(&list).unwrap().find("y").ok();
        [&list, &origin].iter().for_each(|path| write(path, &line("y")));
        write(&file, "first");
        assert_eq!(found().as_ref(), Some(&file));
        write(&origin, &line("z"));
        assert_eq!(found(), None);
        write(&copy, "first");
        write(&file, "second");
        assert_eq!(found().as_ref(), Some(&copy));
        // Both files are said to be this trait's.
        write(&origin, &line("y"));
        assert_eq!(found(), None);
        write(&copy, "second");
        assert_eq!(found().as_ref(), Some(&copy));
        // The copy may be that of the other trait.
        write(&list, &format!("z /elsewhere/s_1.loco\n{}", line("y")));
        assert_eq!(found().as_ref(), Some(&file));
    }
}
