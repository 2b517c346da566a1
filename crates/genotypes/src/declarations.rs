//! What a site declares about its genotype files, where their format does not say it.
//!
//! A file's meaning comes only from its format, the variant list and these declarations. An
//! [`ImportTest`] can stop an import or set records aside, but never chooses between two readings.

use std::fmt;
use std::path::{Path, PathBuf};

use cofit_core::SiteWarning;
use serde::{Deserialize, Serialize};

/// The declarations for some of a site's files. Each that is absent has the format's default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Declarations {
    /// Which of a record's alleles is the reference genome's.
    #[serde(rename = "ref", skip_serializing_if = "Option::is_none")]
    pub reference: Option<RefAllele>,
    /// Which strand the alleles are on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub strand: Option<Strand>,
    /// Where each person's sex comes from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sex: Option<SexSource>,
    /// The range of a haploid person's `DS` in a VCF or BCF.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub haploid_ds: Option<HaploidScale>,
    /// What a listed variant is in a file that has no record of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub absent: Option<Absent>,
    /// Where the people of a sequenced file were sequenced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub targets: Option<Targets>,
    /// The site's own file of annotations, which says which pool each of its unlisted variants is in.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub annotations: Option<PathBuf>,
    /// A list of sets. An annotation then counts only if the set of its gene has its variant.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sets: Option<PathBuf>,
    /// The tests that the site waives.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub accept: Vec<ImportTest>,
}

impl Declarations {
    /// No declarations.
    pub const NONE: &'static Self = &Self {
        reference: None,
        strand: None,
        sex: None,
        haploid_ds: None,
        absent: None,
        targets: None,
        annotations: None,
        sets: None,
        accept: Vec::new(),
    };

    /// Takes what is not declared from `defaults`. The waivers of both apply.
    pub fn or(self, defaults: &Self) -> Self {
        let mut accept = [&self.accept[..], &defaults.accept].concat();
        accept.sort_unstable();
        accept.dedup();
        Self {
            reference: self.reference.or(defaults.reference),
            strand: self.strand.or(defaults.strand),
            sex: self.sex.or_else(|| defaults.sex.clone()),
            haploid_ds: self.haploid_ds.or(defaults.haploid_ds),
            absent: self.absent.or(defaults.absent),
            targets: self.targets.or_else(|| defaults.targets.clone()),
            annotations: self.annotations.or_else(|| defaults.annotations.clone()),
            sets: self.sets.or_else(|| defaults.sets.clone()),
            accept,
        }
    }

    /// Resolves the paths of the declared files against `folder`.
    pub fn relative_to(mut self, folder: &Path) -> Self {
        if let Some(SexSource::File(path)) = &mut self.sex {
            *path = folder.join(&*path);
        }
        if let Some(Targets::File(path)) = &mut self.targets {
            *path = folder.join(&*path);
        }
        self.annotations
            .iter_mut()
            .chain(&mut self.sets)
            .for_each(|path| *path = folder.join(&*path));
        self
    }

    /// Returns the declared files of annotations, of sets and of targets.
    pub fn gene_files(&self) -> impl Iterator<Item = &PathBuf> {
        let targets = if let Some(Targets::File(path)) = &self.targets { Some(path) } else { None };
        self.annotations.iter().chain(&self.sets).chain(targets)
    }

    /// Returns whether the files are declared to lack the variants that nobody in them carries.
    pub fn is_sequenced(&self) -> bool {
        self.absent == Some(Absent::Ref)
    }

    /// Returns the file of sexes, if one is declared.
    pub fn sex_file(&self) -> Option<&PathBuf> {
        if let Some(SexSource::File(path)) = &self.sex { Some(path) } else { None }
    }

    /// Returns whether the site waives `test`.
    pub fn accepts(&self, test: ImportTest) -> bool {
        self.accept.contains(&test)
    }
}

/// The place of the reference genome's allele among a record's alleles, as the file writes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RefAllele {
    /// The first allele of a BGEN, the fifth column of a `.bim`, or the REF column.
    First,
    /// The second allele of a BGEN, the sixth column of a `.bim`, or the ALT column.
    Last,
    /// Either, as when PLINK 1 has ordered the alleles by frequency.
    Unknown,
    /// Either, and it is the list's REF. The site so declares that no indel is a listed one's mirror.
    Listed,
}

/// Parses the value of `ref`.
impl std::str::FromStr for RefAllele {
    type Err = serde::de::value::Error;

    fn from_str(place: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(place))
    }
}

impl RefAllele {
    /// Returns whether REF has the same place in every record.
    pub fn is_fixed(self) -> bool {
        matches!(self, Self::First | Self::Last)
    }

    /// Returns the same place, counted from the other end.
    pub(crate) fn reversed(self) -> Self {
        match self {
            Self::First => Self::Last,
            Self::Last => Self::First,
            Self::Unknown | Self::Listed => self,
        }
    }
}

/// What a listed variant is in a file that has no record of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Absent {
    /// Its dosages are missing, as in a file from an array or from imputation.
    Missing,
    /// Everybody is homozygous REF where they were sequenced.
    Ref,
}

/// Where the people of a sequenced file were sequenced.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Targets {
    /// All of each chromosome that the file has records of.
    Genome,
    /// The list's genes on those chromosomes.
    Genes,
    /// The regions in a BED file, as of a capture kit.
    #[serde(untagged)]
    File(PathBuf),
}

/// The strand that a file's alleles are on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Strand {
    /// The reference genome's forward strand.
    Forward,
    /// Either, so that A/T and C/G SNPs cannot be used.
    Unknown,
}

/// The source of each person's sex.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SexSource {
    /// The `.psam`, `.fam` or `.sample`.
    Samples,
    /// The ploidy on X in a VCF, BCF or BGEN: anybody who has a haploid call is male.
    Ploidy,
    /// A table with the columns `IID` and `SEX`.
    #[serde(untagged)]
    File(PathBuf),
}

/// The range of a haploid person's `DS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HaploidScale {
    /// A carrier has 1, so the value is doubled.
    #[serde(rename = "0-1")]
    ZeroToOne,
    /// A carrier has 2.
    #[serde(rename = "0-2")]
    ZeroToTwo,
}

/// A test of an import, which a site may waive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ImportTest {
    /// SNPs have the declared REF, and are on the list's strand.
    Ref,
    /// Dosages agree with their calls.
    Calls,
    /// No cell has another dosage field in place of its record's.
    Fields,
    /// No haploid dosage comes from `GP`.
    HaploidGp,
    /// Calls have the ploidy of each person's sex.
    Ploidy,
    /// Haploid dosages are not halved.
    Scale,
    /// Two records of one variant and person agree.
    Duplicates,
    /// Every line of `exclude` names something.
    Exclude,
    /// No ambiguous variant has the opposite of the list's frequency, and none that of another batch.
    Frequency,
    /// The header records no step that made up calls.
    FilledCalls,
    /// No listed variant is missing because a sequenced file has a record of it with only a few carriers.
    Absent,
    /// A sequenced file has the list's variants where its people are taken to have been sequenced.
    Targets,
    /// The annotations fit the list's genes and classes, and each sequenced file's records.
    Annotations,
}

impl ImportTest {
    /// Returns the warning by which every scan learns that a site has waived this test.
    pub fn waiver(self, detail: &str) -> SiteWarning {
        let verdict = format!(
            "it has waived the import's test `{self}` for some of its genotype files, with `accept = \
             [\"{self}\"]`"
        );
        SiteWarning::new(&format!("accepted {self}"), verdict, detail)
    }
}

/// Formats the test's name, as `accept` has it.
impl fmt::Display for ImportTest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
