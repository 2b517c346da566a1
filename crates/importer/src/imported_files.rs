//! Remembers which genotype files a store was imported from, so that a store is never replaced
//! unasked while it is the only copy of one of them.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf, absolute};

use cofit_genotypes::{Store, expand_pattern, matches_pattern};

use crate::store_source::{StoreSource, naming, write_record};

/// A genotype file as it was at the last import.
pub(crate) struct ImportedFile {
    pub path: PathBuf,
    size_and_date: (u64, i64),
}

impl ImportedFile {
    /// Returns whether `file` has this one's name, size and date.
    pub(crate) fn looks_like(&self, file: &Path) -> bool {
        file.file_name() == self.path.file_name()
            && size_and_date(file).is_ok_and(|now| now == self.size_and_date)
    }
}

/// Returns the path of the record, which has the size, date and path of one file on each line.
pub(crate) fn path(store: &Path) -> PathBuf {
    store.join("imported-files")
}

fn size_and_date(file: &Path) -> io::Result<(u64, i64)> {
    file.metadata().map(|metadata| (metadata.len(), metadata.mtime()))
}

/// Returns the text of a record of `files`.
pub(crate) fn describe(files: &[PathBuf]) -> io::Result<String> {
    let line = |file: &PathBuf| {
        let (size, date) = size_and_date(file)?;
        Ok(format!("{size}\t{date}\t{}\n", absolute(file)?.display()))
    };
    files.iter().map(line).collect()
}

/// Records `files`.
pub(crate) fn write(store: &Path, files: &[PathBuf]) -> io::Result<()> {
    write_text(store, &describe(files)?)
}

/// Makes `text` the record, unless it is that already.
pub(crate) fn write_text(store: &Path, text: &str) -> io::Result<()> {
    if std::fs::read(path(store)).is_ok_and(|earlier| earlier == text.as_bytes()) {
        return Ok(());
    }
    write_record(&path(store), text.as_bytes())
}

/// Reads the record, which is empty if it does not exist. A damaged line stands for a file that is gone.
/// The copy in the store's source comes first, since only that has a checksum.
pub(crate) fn read(store: &Path) -> io::Result<Vec<ImportedFile>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let bytes = match std::fs::read(path(store)) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(Vec::new()),
        bytes => bytes.map_err(naming(&path(store)))?,
    };
    let source =
        Store::open(store).ok().and_then(|open| StoreSource::read(store, open.inventory()));
    let copy = source.and_then(|source| Some(source.inputs()?.imported_files.clone()));
    let text = copy.unwrap_or_else(|| String::from_utf8_lossy(&bytes).into());
    let parse = |line: &str| {
        let mut fields = line.splitn(3, '\t');
        let size_and_date = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(ImportedFile { size_and_date, path: fields.next()?.into() })
    };
    let unknown = || ImportedFile {
        path: format!("a file that the damaged {} named", path(store).display()).into(),
        size_and_date: (0, 0),
    };
    let lines = text.strip_suffix('\n').unwrap_or(&text).split('\n');
    Ok(lines.map(|line| parse(line).unwrap_or_else(unknown)).collect())
}

/// Returns one spelling for a path, without links or `..` in those of its folders that exist.
fn resolved(path: &Path) -> PathBuf {
    let path = absolute(path).unwrap_or_else(|_| path.into());
    let through =
        |folder: &Path| Some(folder.canonicalize().ok()?.join(path.strip_prefix(folder).ok()?));
    path.ancestors().skip(1).find_map(through).unwrap_or_else(|| path.clone())
}

/// Returns whether `pattern` names `file`, however either spells their folder.
pub(crate) fn is_match(pattern: &Path, file: &Path) -> bool {
    let matches = |pattern: &Path, file: &Path| pattern == file || matches_pattern(pattern, file);
    absolute(pattern)
        .ok()
        .zip(absolute(file).ok())
        .is_some_and(|(pattern, file)| matches(&pattern, &file))
        || matches(&resolved(pattern), &resolved(file))
}

/// Returns the number of a pattern's parts from its first wildcard on.
pub(crate) fn wildcard_depth(pattern: &Path) -> usize {
    pattern.iter().skip_while(|part| !part.to_string_lossy().contains(['*', '?', '['])).count()
}

/// Returns the end of `path` that tells the files of `pattern` apart, and that a move keeps.
fn tail(path: &Path, pattern: &Path) -> PathBuf {
    let folders = path.iter().count().saturating_sub(wildcard_depth(pattern).max(1));
    path.iter().skip(folders).collect()
}

/// Returns those of the `earlier` files that `pattern` names, or would name if their folder had not moved.
///
/// A mistyped folder is no move: the pattern must find a file, or more of its path must exist than of
/// the old one.
pub(crate) fn named_by(pattern: &Path, earlier: &[ImportedFile]) -> Vec<PathBuf> {
    let paths = earlier.iter().map(|file| &file.path);
    let in_place = Vec::from_iter(paths.clone().filter(|file| is_match(pattern, file)).cloned());
    if !in_place.is_empty() {
        return in_place;
    }
    let finds_file = expand_pattern(pattern).iter().any(|file| file.exists());
    let absent_parts =
        |path: &Path| resolved(path).ancestors().take_while(|it| !it.exists()).count();
    let has_moved = |file: &&PathBuf| {
        is_match(&tail(pattern, pattern), &tail(file, pattern))
            && (finds_file || absent_parts(pattern) < absent_parts(file))
    };
    paths.filter(has_moved).cloned().collect()
}

/// Returns whether `file` was last written after the record in `store`.
pub(crate) fn is_newer(file: &Path, store: &Path) -> bool {
    let [file, record] =
        [file, &path(store)].map(|it| it.metadata().and_then(|it| it.modified()).ok());
    file.zip(record).is_some_and(|(file, record)| file > record)
}

/// Returns those of the `earlier` files that are gone, and whose place none of the `found` has taken.
/// Each of those comes with the pattern that found it.
///
/// A file of the same name in another folder may be another batch of people. It takes no place while
/// the old folder is in use, nor, unless it has the old size, while several folders have such names.
pub(crate) fn absent(earlier: &[ImportedFile], found: &[(&PathBuf, PathBuf)]) -> Vec<PathBuf> {
    let is_new = |file: &Path| !earlier.iter().any(|it| resolved(&it.path) == resolved(file));
    let mut gone =
        Vec::from_iter(earlier.iter().map(|it| it.path.clone()).filter(|it| !it.exists()));
    gone.sort();
    gone.dedup();
    let tails = BTreeSet::from_iter(found.iter().map(|(pattern, file)| tail(file, pattern)));
    let is_one_batch = tails.len() == BTreeSet::from_iter(found.iter().map(|it| &it.1)).len();
    let may_have_moved = |old: &PathBuf, new: &Path| {
        let uses_folder = |(pattern, file): &(&PathBuf, PathBuf)| {
            is_match(pattern, old) || resolved(file).parent() == resolved(old).parent()
        };
        let has_size =
            |it: &ImportedFile| size_and_date(new).is_ok_and(|now| now.0 == it.size_and_date.0);
        !found.iter().any(uses_folder)
            && (is_one_batch || earlier.iter().any(|it| it.path == *old && has_size(it)))
    };
    let mut successors = Vec::new();
    for (pattern, file) in found.iter().filter(|(_, file)| file.exists()) {
        let place = gone
            .iter()
            .position(|old| tail(old, pattern) == tail(file, pattern) && may_have_moved(old, file));
        if let Some(place) = place.filter(|_| !successors.contains(&file) && is_new(file)) {
            gone.remove(place);
            successors.push(file);
        }
    }
    gone
}
