//! Finds a site's genotype files and their sidecar files by name.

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
            Self::Pgen => &[".pvar", ".pvar.zst", ".pvar.gz", ".bim"],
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
                && matches!(*suffix, ".bim" | ".fam")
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
    let matches = pattern.and_then(|pattern| glob::glob(pattern).ok()).into_iter().flatten();
    let matches: Vec<_> = matches.collect();
    if matches.iter().any(|found| found.as_ref().is_err_and(|e| is_disk_fault(e.error()))) {
        return vec![path.into()];
    }
    let mut found: Vec<_> =
        matches.into_iter().flatten().filter(|path| split_name(path).is_some()).collect();
    found.sort_by_key(|path| path.as_os_str().len());
    if found.is_empty() { vec![path.into()] } else { found }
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
