//! Estimates an allele frequency from a chunk's table, without reading the dosages.

use serde::{Deserialize, Serialize};

use super::chunk::TableEntry;

/// A variant's allele frequency over all the site's samples, as its number of carriers implies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RoughFrequency {
    /// The frequency of the minor allele, in 255ths.
    minor: u8,
    /// Whether the mean dosage is over one. This is exact.
    pub is_alt_major: bool,
}

impl RoughFrequency {
    /// Describes a variant whose `minor` allele has this frequency.
    pub fn new(minor: f64, is_alt_major: bool) -> Self {
        Self { minor: (255.0 * minor).round() as u8, is_alt_major }
    }

    /// Assumes Hardy-Weinberg equilibrium. Returns `None` for fewer than `min_calls` calls.
    pub(super) fn of(entry: &TableEntry, samples: u32, min_calls: u32) -> Option<Self> {
        let called = samples.saturating_sub(entry.missing);
        let homozygous = 1.0 - f64::from(entry.carriers) / f64::from(called.max(1));
        (entry.length > 0 && called >= min_calls)
            .then(|| Self::new(1.0 - homozygous.max(0.0).sqrt(), entry.major_homozygote == 2))
    }

    /// Returns the frequency that the same carriers imply if everybody has one copy, as males have of X.
    #[must_use]
    pub fn if_haploid(self) -> Self {
        Self::new(1.0 - (1.0 - self.minor()).powi(2), self.is_alt_major)
    }

    /// Returns the frequency of the minor allele. It can be over one half if nearly all are carriers.
    pub fn minor(self) -> f64 {
        f64::from(self.minor) / 255.0
    }
}
