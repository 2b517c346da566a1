//! Finds a site's genotype files and their sidecar files by name.

use std::io;
use std::path::{Path, PathBuf};

use cofit_core::durable::is_disk_fault;

use crate::InputError;

/// The format of a genotype file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GenotypeFormat {
    /// PLINK 2's `.pgen`, with a `.pvar` and a `.psam`.
    Pgen,
    /// PLINK 1's `.bed`, with a `.bim` and a `.fam`.
    Bed,
    /// BGEN 1.2 or 1.3, with or without a `.sample`.
    Bgen,
    /// Text VCF, compressed or not.
    Vcf,
    /// BCF 2, the binary form of VCF.
    Bcf,
}

const FILE_STEM: &str = "genotypes";
const KNOWN_SUFFIXES: &str = ".pgen, .bed, .bgen, .vcf, .vcf.gz or .bcf";
const SUFFIXES: [(&str, GenotypeFormat); 7] = [
    (".pgen", GenotypeFormat::Pgen),
    (".bed", GenotypeFormat::Bed),
    (".bgen", GenotypeFormat::Bgen),
    (".vcf", GenotypeFormat::Vcf),
    (".vcf.gz", GenotypeFormat::Vcf),
    (".vcf.bgz", GenotypeFormat::Vcf),
    (".bcf", GenotypeFormat::Bcf),
];

impl GenotypeFormat {
    /// Returns the format that a file's name indicates.
    ///
    /// # Errors
    ///
    /// Fails if the name has no known suffix.
    pub fn of(path: &Path) -> Result<Self, InputError> {
        let unknown = || {
            InputError::new(
                path,
                format!("is not in a supported format; give a {KNOWN_SUFFIXES} file"),
            )
        };
        split_name(path).map(|(_, format)| format).ok_or_else(unknown)
    }

    pub(super) fn variant_suffixes(self) -> &'static [&'static str] {
        match self {
            Self::Pgen => &[".pvar", ".pvar.zst", ".pvar.gz", ".bim", ".bim.zst", ".bim.gz"],
            Self::Bed => &[".bim", ".bim.zst", ".bim.gz"],
            Self::Bgen | Self::Vcf | Self::Bcf => &[],
        }
    }

    pub(super) fn sample_suffixes(self) -> &'static [&'static str] {
        match self {
            Self::Pgen => &[".psam", ".fam"],
            Self::Bed => &[".fam"],
            Self::Bgen => &[".sample"],
            Self::Vcf | Self::Bcf => &[],
        }
    }
}

fn split_name(path: &Path) -> Option<(&str, GenotypeFormat)> {
    let name = path.file_name()?.to_str()?;
    SUFFIXES.iter().find_map(|&(suffix, format)| Some((name.strip_suffix(suffix)?, format)))
}

/// Finds the files that have the same stem as `path` and one of the `suffixes`. The first is the one
/// to read. The others leave out the `.bim` and `.fam` of a `.bed` that lies beside a `.pgen`.
///
/// Per-chromosome files may instead share one sample file, such as `genotypes.sample`.
pub(super) fn sidecar_files(path: &Path, suffixes: &[&str]) -> Vec<PathBuf> {
    let Some((stem, format)) = split_name(path) else { return Vec::new() };
    let shared =
        (stem.starts_with(FILE_STEM) && suffixes == format.sample_suffixes()).then_some(FILE_STEM);
    // A file that the disk fails to describe may be there, so no other may stand in for it.
    let may_exist = |path: PathBuf| path.try_exists().unwrap_or_else(|e| is_disk_fault(&e));
    let named = |stem: &str, suffix: &str| path.with_file_name([stem, suffix].concat());
    let mut found = Vec::new();
    for stem in [stem].into_iter().chain(shared) {
        for suffix in suffixes.iter().filter(|suffix| may_exist(named(stem, suffix))) {
            let is_of_bed = format == GenotypeFormat::Pgen
                && (suffix.starts_with(".bim") || *suffix == ".fam")
                && named(stem, ".bed").exists();
            if found.is_empty() || !is_of_bed {
                found.push(named(stem, suffix));
            }
        }
        if !found.is_empty() {
            break;
        }
    }
    found
}

/// Returns `path`, followed by the existing sidecar files that list its variants and samples.
pub fn with_sidecar_files(path: &Path) -> Vec<PathBuf> {
    let suffixes = split_name(path).map(|(_, f)| [f.variant_suffixes(), f.sample_suffixes()]);
    let sidecars = suffixes.into_iter().flatten().flat_map(|kind| sidecar_files(path, kind));
    std::iter::once(path.to_owned()).chain(sidecars).collect()
}

/// Returns the genotype files that a shell pattern such as `chr*.pgen` matches, with chromosome 2
/// before 10. A path that exists or matches no genotype file is returned as it is, and so is one whose
/// matches a disk fails to list.
pub fn expand_pattern(path: &Path) -> Vec<PathBuf> {
    let pattern = path.to_str().filter(|_| !path.exists());
    let Some(pattern) = pattern.filter(|pattern| glob::Pattern::new(pattern).is_ok()) else {
        return vec![path.into()];
    };
    let parts = Path::new(pattern).iter().filter_map(|part| part.to_str());
    let (parts, mut found) = (Vec::from_iter(parts.filter(|&part| part != ".")), Vec::new());
    if find_matches(Path::new(""), &parts, &mut found).is_err() {
        return vec![path.into()];
    }
    found.retain(|path| split_name(path).is_some());
    found.sort();
    found.dedup();
    found.sort_by_key(|path| path.as_os_str().len());
    if found.is_empty() { vec![path.into()] } else { found }
}

/// Adds the paths below `folder` that match the remaining `parts` of a pattern to `found`. It fails on
/// a fault of the disk, which `glob::glob` takes for a file or folder that is not there.
fn find_matches(folder: &Path, parts: &[&str], found: &mut Vec<PathBuf>) -> io::Result<()> {
    let Some((&part, rest)) = parts.split_first() else {
        found.push(folder.into());
        return Ok(());
    };
    if !part.contains(['*', '?', '[']) {
        let path = folder.join(part);
        let is_absent = rest.is_empty() && unless_absent(path.symlink_metadata())?.is_none();
        return if is_absent { Ok(()) } else { find_matches(&path, rest, found) };
    }
    let Some(entries) = unless_absent(folder.join(".").read_dir())? else { return Ok(()) };
    let names = entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    if part == "**" {
        if !rest.is_empty() {
            find_matches(folder, rest, found)?;
        }
        return names.iter().try_for_each(|name| find_matches(&folder.join(name), parts, found));
    }
    let pattern = glob::Pattern::new(part).map_err(io::Error::other)?;
    let mut names =
        names.iter().filter(|name| name.to_str().is_some_and(|name| pattern.matches(name)));
    names.try_for_each(|name| find_matches(&folder.join(name), rest, found))
}

/// Turns an error into `None` if it shows that a path is missing, forbidden or a loop of links.
fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    /// Linux's error number for a loop of links, which has no stable [`io::ErrorKind`].
    const ELOOP: i32 = 40;
    match outcome {
        Err(error) if is_disk_fault(&error) && error.raw_os_error() != Some(ELOOP) => Err(error),
        outcome => Ok(outcome.ok()),
    }
}

/// Returns whether `pattern` would match a file at `path`.
pub fn matches_pattern(pattern: &Path, path: &Path) -> bool {
    let options = glob::MatchOptions { require_literal_separator: true, ..Default::default() };
    let pattern = pattern.to_str().and_then(|pattern| glob::Pattern::new(pattern).ok());
    pattern.is_some_and(|pattern| pattern.matches_path_with(path, options))
}

/// Returns whether a folder has any file that [`find_genotype_files`] would consider.
pub fn has_genotype_files(dir: &Path) -> bool {
    let is_genotypes =
        |path: PathBuf| split_name(&path).is_some_and(|(stem, _)| stem.starts_with(FILE_STEM));
    std::fs::read_dir(dir).into_iter().flatten().flatten().any(|entry| is_genotypes(entry.path()))
}

/// Finds the genotype files in `dir` whose names start with `genotypes`.
///
/// That is one file, such as `genotypes.pgen`, or several, such as `genotypes.chr1.pgen` and
/// `genotypes.chr2.pgen`.
///
/// # Errors
///
/// Fails if the folder cannot be read, has no such file, or has two that differ only in their
/// format.
pub fn find_genotype_files(dir: &Path) -> Result<Vec<PathBuf>, InputError> {
    let unreadable = |error| InputError::unreadable(dir, error);
    let mut found = Vec::new();
    for entry in std::fs::read_dir(dir).map_err(unreadable)? {
        let path = entry.map_err(unreadable)?.path();
        if let Some((stem, _)) = split_name(&path).filter(|(stem, _)| stem.starts_with(FILE_STEM)) {
            // Shorter names first, so that chromosome 2 comes before 10.
            found.push((stem.len(), stem.to_owned(), path));
        }
    }
    found.sort();
    if let Some([one, other]) = found.windows(2).find(|two| two[0].1 == two[1].1) {
        let problem = format!(
            "has the same name as {} in another format; keep only one of them",
            other.2.display()
        );
        return Err(InputError::new(&one.2, problem));
    } else if found.is_empty() {
        return Err(InputError::new(
            dir,
            format!("has no genotypes; add a {FILE_STEM}{KNOWN_SUFFIXES} file"),
        ));
    }
    Ok(found.into_iter().map(|(_, _, path)| path).collect())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_sound_disk_gives_the_matches_of_the_glob_crate() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        for name in "1.vcf 2.vcf 10.vcf .3.vcf notes a/1.vcf a/c/2.vcf b/1.vcf b/c/1.bed".split(' ')
        {
            std::fs::create_dir_all(at(name).parent().unwrap()).unwrap();
            std::fs::write(at(name), "").unwrap();
        }
        for (link, target) in [("link", "a"), ("loop", "loop"), ("b/gone.vcf", "nowhere")] {
            symlink(target, at(link)).unwrap();
        }
        let patterns = "* *.vcf ?.vcf [!1].vcf */1.vcf */gone.vcf */c/* */*/2.vcf a/../*.vcf \
                        ./*.vcf */../1.vcf ** **/*.vcf **/**/1.vcf a/**/2.vcf none/*.vcf [.vcf 4.vcf";
        for pattern in patterns.split(' ').map(at) {
            let matches = glob::glob(pattern.to_str().unwrap()).into_iter().flatten().flatten();
            let mut expected = Vec::from_iter(matches.filter(|path| split_name(path).is_some()));
            expected.sort_by_key(|path| path.as_os_str().len());
            if expected.is_empty() {
                expected.push(pattern.clone());
            }
            assert_eq!(expand_pattern(&pattern), expected, "{}", pattern.display());
        }
    }
}
