//! Which files in a folder hold genotypes, and which belong together.

use std::path::{Path, PathBuf};

use crate::InputError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GenotypeFormat {
    Pgen,
    Bed,
    Bgen,
    Vcf,
    Bcf,
}

const STEM: &str = "genotypes";
const KNOWN: &str = ".pgen, .bed, .bgen, .vcf, .vcf.gz or .bcf";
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
    pub fn of(path: &Path) -> Result<Self, InputError> {
        let unknown =
            || InputError::new(path, format!("is in no known format; give a {KNOWN} file"));
        split_name(path).map(|(_, format)| format).ok_or_else(unknown)
    }

    pub(super) fn variant_suffixes(self) -> &'static [&'static str] {
        match self {
            Self::Pgen => &[".pvar", ".pvar.zst", ".pvar.gz", ".bim"],
            Self::Bed => &[".bim", ".bim.zst", ".bim.gz"],
            Self::Bgen | Self::Vcf | Self::Bcf => &[],
        }
    }

    pub(super) fn people_suffixes(self) -> &'static [&'static str] {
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

/// The file with the same stem and one of the suffixes. Files by chromosome may share the
/// `genotypes.sample` or the like that names their people.
pub(super) fn companion(path: &Path, suffixes: &[&str]) -> Option<PathBuf> {
    let (stem, format) = split_name(path)?;
    let shared = (stem.starts_with(STEM) && suffixes == format.people_suffixes()).then_some(STEM);
    let names = [stem]
        .into_iter()
        .chain(shared)
        .flat_map(|stem| suffixes.iter().map(move |s| [stem, s].concat()));
    names.map(|name| path.with_file_name(name)).find(|path| path.exists())
}

/// A genotype file, and those beside it that name its variants and people.
pub fn with_sidecar_files(path: &Path) -> Vec<PathBuf> {
    let suffixes = split_name(path).map(|(_, f)| [f.variant_suffixes(), f.people_suffixes()]);
    let companions = suffixes.into_iter().flatten().filter_map(|kind| companion(path, kind));
    std::iter::once(path.to_owned()).chain(companions).collect()
}

/// A site's `genotypes.pgen` or the like, or its `genotypes.chr1.pgen`, `genotypes.chr2.pgen`, ...
pub fn find_genotype_files(dir: &Path) -> Result<Vec<PathBuf>, InputError> {
    let unreadable = |error| InputError::unreadable(dir, error);
    let mut found = Vec::new();
    for entry in std::fs::read_dir(dir).map_err(unreadable)? {
        let path = entry.map_err(unreadable)?.path();
        if let Some((stem, _)) = split_name(&path).filter(|(stem, _)| stem.starts_with(STEM)) {
            // Shorter names first, so that chromosome 2 comes before 10.
            found.push((stem.len(), stem.to_owned(), path));
        }
    }
    found.sort();
    if let Some([one, other]) = found.windows(2).find(|two| two[0].1 == two[1].1) {
        let problem = format!("is there as {} too; keep only one of them", other.2.display());
        return Err(InputError::new(&one.2, problem));
    } else if found.is_empty() {
        return Err(InputError::new(dir, format!("has no genotypes; add a {STEM}{KNOWN} file")));
    }
    Ok(found.into_iter().map(|(_, _, path)| path).collect())
}
