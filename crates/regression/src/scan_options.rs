//! The options that change what a scan computes for each variant, but not its null fit.

use std::ops::Range;

use cofit_core::{Coding, Digest, Genotype, VariantIndex};
use serde::{Deserialize, Serialize};

/// The options that a site's workers need. The default is an ordinary scan.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanOptions {
    /// How a dosage becomes the column, before missing values are filled.
    pub coding: Coding,
    /// Whether rows give the frequencies among cases and among controls.
    pub case_frequencies: bool,
    /// Says for each sample in the store whether it has two X chromosomes. It is empty unless the scan
    /// has a dominant or recessive coding of X.
    pub diploid: Vec<bool>,
}

impl ScanOptions {
    /// Returns the mean by which tasks describe a dominant or recessive column that has this `mean`.
    ///
    /// The kernels are fastest for a column that is mostly 0 or mostly 2. So one is added to a column
    /// that is mostly 1, which changes only the intercept.
    pub(crate) fn shifted_mean(mean: f64) -> f64 {
        if mean > 0.5 { mean + 1.0 } else { mean }
    }

    /// Returns whether one is added to the dominant or recessive column that has this mean in a task.
    pub fn adds_one(shifted_mean: f64) -> bool {
        shifted_mean > 1.0
    }
}

/// What a gateway needs to apply the disclosure rules to each [`VariantPart`].
#[derive(Clone, Default)]
pub struct PartRules {
    /// The variants of the autosomes. At any other, some people may be haploid.
    pub autosomes: Range<VariantIndex>,
    /// For how many sites this one counts, in each set of analysing sites that alone set the scan apart from an
    /// earlier one. It is zero outside the set, and at most three.
    pub differing_sets: Vec<u32>,
    /// The secret with which the site rounds its cases' alleles. It must be the same in every scan, or
    /// averaging them would undo the rounding.
    pub rounding_key: Digest,
}

/// A column whose sums some scans reveal, so that it must pass the minimum-carrier filter by itself.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum VariantPart {
    /// The [weights](Genotype::weight) that the analysed samples' dosages give one genotype.
    Genotype(Genotype),
    /// The same among those of them who are [diploid](ScanOptions::diploid).
    DiploidGenotype(Genotype),
    /// The dosages of the cases.
    Cases,
    /// The dosages of the controls.
    Controls,
}

impl VariantPart {
    /// Returns the genotype, if the part is one.
    pub fn genotype(self) -> Option<Genotype> {
        match self {
            Self::Genotype(genotype) | Self::DiploidGenotype(genotype) => Some(genotype),
            _ => None,
        }
    }
}
