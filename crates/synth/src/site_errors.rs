//! Plants at one site the errors that real cohorts' files have, for `--site-error`.

use std::str::FromStr;

use clap::ValueEnum;

use crate::consortium::SyntheticSite;
use crate::dosages::{self, MISSING, ONE, TWO};
use crate::genome::{SyntheticVariant, VariantLocus};
use crate::random::{RandomStream, StreamPurpose};
use crate::samples::OutputColumn;

/// The number of bases by which [`SiteError::Build`] moves every position.
const BUILD_SHIFT_BASES: u32 = 64_621;

/// An error in one site's files.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum SiteError {
    /// Missing traits are written as -9
    MinusNine,
    /// Quantitative traits have the wrong sign, and cases and controls are exchanged
    TraitSign,
    /// Quantitative traits are in a unit that is 2.54 times as large, as inches are
    TraitUnit,
    /// Sex is coded the other way round
    SexCoding,
    /// Each row of phenotypes has another person's id
    ShuffledIds,
    /// The genotype files name each sample FID_IID
    JoinedIds,
    /// All alleles are on the other strand
    Strand,
    /// A/T and C/G variants are on the other strand, and the rest are right
    AmbiguousStrand,
    /// Dosages count the minor allele, even where that is REF
    MinorAsAlt,
    /// Positions are those of another genome build
    Build,
    /// Each indel is replaced by its mirror image, a different variant
    MirroredIndels,
    /// A quarter of the calls are missing
    MissingCalls,
    /// Most heterozygotes are called as homozygotes
    LostHeterozygotes,
}

/// One `--site-error`: an error, and the site that makes it.
#[derive(Clone, Debug)]
pub struct PlantedError {
    /// The site's name.
    pub site: String,
    /// What is wrong with its files.
    pub error: SiteError,
}

impl FromStr for PlantedError {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parsed = text.split_once(':').and_then(|(site, error)| {
            Some(Self { site: site.into(), error: SiteError::from_str(error, false).ok()? })
        });
        parsed.ok_or_else(|| format!("write it as site02:ERROR. {}", describe_all()))
    }
}

/// Lists every error with its meaning, for the command's help.
pub(crate) fn describe_all() -> String {
    let values = SiteError::value_variants().iter().filter_map(ValueEnum::to_possible_value);
    let line = |value: clap::builder::PossibleValue| {
        format!("\n  {:<20}{}", value.get_name(), value.get_help().cloned().unwrap_or_default())
    };
    format!("The errors are:{}", values.map(line).collect::<String>())
}

impl SyntheticSite<'_> {
    pub(crate) fn has(&self, error: SiteError) -> bool {
        self.consortium.errors.iter().any(|e| e.site == self.name && e.error == error)
    }

    /// Returns the sample ids as the genotype files have them.
    pub(crate) fn genotype_ids(&self) -> Vec<String> {
        let is_joined = self.has(SiteError::JoinedIds);
        self.ids().into_iter().map(|id| if is_joined { format!("{id}_{id}") } else { id }).collect()
    }

    /// Applies this site's errors to a variant's position and alleles.
    pub(crate) fn plant_in_locus(&self, locus: &mut VariantLocus) {
        if self.has(SiteError::Build) {
            locus.position += BUILD_SHIFT_BASES;
        }
        let is_ambiguous = complement(locus.reference) == locus.alternate;
        if locus.is_indel() {
            if self.has(SiteError::MirroredIndels) {
                std::mem::swap(&mut locus.reference, &mut locus.alternate);
            }
        } else if self.has(SiteError::Strand)
            || (is_ambiguous && self.has(SiteError::AmbiguousStrand))
        {
            locus.reference = complement(locus.reference);
            locus.alternate = complement(locus.alternate);
        }
    }

    /// Applies this site's errors to its dosages of the consortium's ALT allele.
    pub(crate) fn plant_in_dosages(&self, variant: &SyntheticVariant, codes: &mut [u16]) {
        let address = [self.number, variant.index];
        let mut random = RandomStream::new(self.consortium.seed, StreamPurpose::Error, &address);
        if variant.alternate_is_major && self.has(SiteError::MinorAsAlt) {
            dosages::flip(codes);
        }
        if self.has(SiteError::LostHeterozygotes) {
            for code in codes.iter_mut().filter(|code| dosages::call(**code, ONE / 2) == Some(1)) {
                *code = [0, TWO, 0, TWO, *code][random.below(5) as usize];
            }
        }
        if self.has(SiteError::MissingCalls) {
            codes.iter_mut().filter(|_| random.chance(0.25)).for_each(|code| *code = MISSING);
        }
    }

    /// Applies this site's errors to the columns of its phenotype file, of which the first `traits`
    /// are traits.
    pub(crate) fn plant_in_phenotypes(&self, columns: &mut [OutputColumn], traits: usize) {
        for (position, column) in columns.iter_mut().enumerate() {
            let (is_trait, is_binary) = (position < traits, column.decimals == 0);
            let mut apply = |error, applies: bool, change: &dyn Fn(f64) -> f64| {
                if applies && self.has(error) {
                    column.values.iter_mut().for_each(|value| *value = change(*value));
                }
            };
            apply(SiteError::TraitSign, is_trait, &|y| f64::from(is_binary) - y);
            apply(SiteError::TraitUnit, is_trait && !is_binary, &|y| y / 2.54);
            apply(SiteError::MinusNine, is_trait, &|y| if y.is_nan() { -9.0 } else { y });
            apply(SiteError::SexCoding, column.name == "sex", &|sex| 1.0 - sex);
            if self.has(SiteError::ShuffledIds) {
                column.values.rotate_left(1);
            }
        }
    }
}

/// Returns a base's complement, and any other allele unchanged.
fn complement(allele: &'static str) -> &'static str {
    match allele {
        "A" => "T",
        "T" => "A",
        "C" => "G",
        "G" => "C",
        other => other,
    }
}
