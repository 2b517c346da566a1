//! Defines the genetic models by which a dosage becomes a column of the regression.

use std::fmt;
use std::ops::RangeInclusive;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// How a variant's effect depends on the number of ALT alleles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum Coding {
    /// Each copy has the same effect.
    #[default]
    #[n(0)]
    Additive,
    /// One copy has the whole effect.
    #[n(1)]
    Dominant,
    /// Only two copies have an effect.
    #[n(2)]
    Recessive,
}

impl Coding {
    /// Returns the column's value for a dosage, as in plink2. A missing dosage is NaN, and stays so.
    pub fn apply(self, dosage: f64) -> f64 {
        match self {
            Self::Additive => dosage,
            Self::Dominant => dosage.clamp(0.0, 1.0),
            Self::Recessive => dosage.clamp(1.0, 2.0) - 1.0,
        }
    }
}

impl fmt::Display for Coding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Additive => "additive",
            Self::Dominant => "dominant",
            Self::Recessive => "recessive",
        })
    }
}

/// A genotype, numbered by its ALT alleles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Genotype {
    /// Two REF alleles.
    HomozygousRef = 0,
    /// One of each.
    Heterozygous = 1,
    /// Two ALT alleles.
    HomozygousAlt = 2,
}

impl Genotype {
    /// The genotypes, in the order of their numbers.
    pub const ALL: [Self; 3] = [Self::HomozygousRef, Self::Heterozygous, Self::HomozygousAlt];

    /// Returns the dosages that round to this genotype.
    pub fn dosages(self) -> RangeInclusive<f64> {
        let alleles = f64::from(self as u8);
        (alleles - 0.5).max(0.0)..=(alleles + 0.5).min(2.0)
    }

    /// Returns the weight, from 0 to 1, that a dosage gives this genotype. The three weights add up to
    /// one, and every [`Coding`] is a combination of them.
    pub fn weight(self, dosage: f64) -> f64 {
        1.0 - (dosage - f64::from(self as u8)).abs().clamp(0.0, 1.0)
    }
}
