//! The `[genotypes]` table of a gateway's or a worker's settings, with the site's declarations.

use std::fmt;
use std::path::{Path, PathBuf};

use cofit_genotypes::{
    Absent, Declarations, HaploidScale, ImportTest, RefAllele, SexSource, Strand, Targets,
    matches_pattern,
};
use serde::de::{self, value::MapAccessDeserializer};
use serde::{Deserialize, Serialize};

/// The `[genotypes]` table, which says what a store is imported from. Its declarations apply to
/// each of `files` that lacks its own.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenotypesConfig {
    /// The genotype files, or patterns such as `chr*.pgen`. A change to them or to a declaration
    /// means a new import when the node next starts.
    pub files: Vec<FilePattern>,
    /// The consortium's variant list.
    pub variants: PathBuf,
    /// `[i, n]` keeps every nth chunk from the ith, counting from 0. By default, all are kept.
    pub shard: Option<(u32, u32)>,
    /// A file that names variants and chromosomes to leave out.
    pub exclude: Option<PathBuf>,
    /// Whether to leave out all A/T and C/G SNPs.
    pub exclude_palindromic: Option<bool>,
    // These are the fields of `Declarations`. If that were flattened into this table, the error for
    // a misspelt setting would no longer list the known ones.
    /// The place of the genome's allele: `first`, `last` or `unknown`, or `listed` if it has either
    /// place but is always the list's REF. The default is what a file states, which for BED and
    /// BGEN is `unknown`.
    #[serde(rename = "ref")]
    reference: Option<RefAllele>,
    /// `forward` or `unknown`. The default is `forward` where REF is known.
    strand: Option<Strand>,
    /// Where sexes come from: `samples` for the `.psam`, `.fam` or `.sample`, `ploidy` if all men
    /// and no women have haploid calls on X, or a table of `IID` and `SEX` (1 or M, 2 or F). The
    /// default is `samples`.
    sex: Option<SexSource>,
    /// The range of a haploid person's `DS`: `0-1` or `0-2`. The default is `0-1` if each has a
    /// haploid call.
    haploid_ds: Option<HaploidScale>,
    /// `ref` if the files are from sequencing, so that everybody is homozygous REF at a listed
    /// variant that they lack within their targets. The default is `missing`.
    absent: Option<Absent>,
    /// Where the people of such files were sequenced: `genome`, `genes` for the list's genes, or a
    /// BED file of regions. Without it, the import stops unless the files and the list show that.
    targets: Option<Targets>,
    /// The classes of the site's own variants, in REGENIE's format, from which it fills the list's pools.
    annotations: Option<PathBuf>,
    /// REGENIE's list of sets, if annotations are to count only for the variants that it has.
    sets: Option<PathBuf>,
    /// The import's tests that the site waives.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    accept: Vec<ImportTest>,
}

impl GenotypesConfig {
    /// Makes a table of `files` that share their `declarations`.
    pub(crate) fn new(
        files: &[PathBuf],
        declarations: Declarations,
        variants: PathBuf,
        exclude: Option<PathBuf>,
    ) -> Self {
        let mut table = Self { variants, exclude, ..Self::default() };
        table.set_files(files);
        table.declare(declarations);
        table
    }

    /// Replaces `files`. Each keeps the declarations of the entry that matched it before.
    pub(crate) fn set_files(&mut self, files: &[PathBuf]) {
        let entry = |path: &PathBuf| {
            let earlier =
                self.files.iter().find(|it| it.path == *path || matches_pattern(&it.path, path));
            let declarations = earlier.map(|it| it.declarations.clone()).unwrap_or_default();
            FilePattern { path: path.clone(), declarations }
        };
        self.files = files.iter().map(entry).collect();
    }

    /// Replaces the declarations that all files share.
    pub(crate) fn declare(&mut self, declarations: Declarations) {
        Declarations {
            reference: self.reference,
            strand: self.strand,
            sex: self.sex,
            haploid_ds: self.haploid_ds,
            absent: self.absent,
            targets: self.targets,
            annotations: self.annotations,
            sets: self.sets,
            accept: self.accept,
        } = declarations;
    }

    /// Returns each pattern with all the declarations that apply to it. Relative paths are resolved
    /// against `folder`.
    pub(crate) fn declared_patterns(&self, folder: &Path) -> Vec<(PathBuf, Declarations)> {
        let Self { reference, strand, haploid_ds, absent, .. } = *self;
        let (annotations, sets) = (self.annotations.clone(), self.sets.clone());
        let (sex, targets, accept) = (self.sex.clone(), self.targets.clone(), self.accept.clone());
        let shared = Declarations {
            reference,
            strand,
            sex,
            haploid_ds,
            absent,
            targets,
            annotations,
            sets,
            accept,
        };
        let declared = |FilePattern { path, declarations }: FilePattern| {
            (folder.join(path), declarations.or(&shared).relative_to(folder))
        };
        self.files.iter().cloned().map(declared).collect()
    }
}

/// An entry of `files`, which is written as a path or as `{ path = "...", ref = "first" }`.
#[derive(Clone, PartialEq)]
pub struct FilePattern {
    /// A file's path, or a pattern with `*`, `?` or `[...]`.
    pub path: PathBuf,
    /// The declarations for those files alone.
    pub declarations: Declarations,
}

impl Serialize for FilePattern {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Table<'a> {
            path: &'a Path,
            #[serde(flatten)]
            declarations: &'a Declarations,
        }
        let Self { path, declarations } = self;
        match declarations == Declarations::NONE {
            true => path.serialize(serializer),
            false => Table { path, declarations }.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for FilePattern {
    fn deserialize<D: de::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(FilePatternVisitor)
    }
}

/// Reads either form of a [`FilePattern`]. An untagged enum would hide the cause of an error.
struct FilePatternVisitor;

impl<'de> de::Visitor<'de> for FilePatternVisitor {
    type Value = FilePattern;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a path, or a table with `path` and declarations")
    }

    fn visit_str<E>(self, path: &str) -> Result<FilePattern, E> {
        Ok(FilePattern { path: path.into(), declarations: Declarations::default() })
    }

    fn visit_map<A: de::MapAccess<'de>>(self, map: A) -> Result<FilePattern, A::Error> {
        let mut table = toml::Table::deserialize(MapAccessDeserializer::new(map))?;
        let path = table.remove("path").ok_or_else(|| de::Error::missing_field("path"))?;
        Ok(FilePattern {
            path: path.try_into().map_err(de::Error::custom)?,
            declarations: table.try_into().map_err(de::Error::custom)?,
        })
    }
}
