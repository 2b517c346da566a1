//! Defines the columns that only some scans' rows have.

use minicbor::{Decode, Encode};

/// A numeric column that follows the fixed ones in a scan's exports.
///
/// Give a new column the next number. Batches store it, and exports write and verify it, with no
/// other change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum ExtraColumn {
    /// The frequency of the ALT allele among the cases.
    #[n(0)]
    AltFrequencyInCases,
    /// The frequency of the ALT allele among the controls.
    #[n(1)]
    AltFrequencyInControls,
    /// The sum of the sites' capped score statistics, at a locus's lead.
    #[n(2)]
    HeterogeneityQ,
    /// Its degrees of freedom.
    #[n(3)]
    HeterogeneityFreedom,
    /// Its p-value.
    #[n(4)]
    HeterogeneityP,
}

/// How much of a number is published.
#[derive(Clone, Copy, Debug)]
pub enum Precision {
    /// This many digits after the decimal point.
    DecimalPlaces(i16),
    /// This many significant digits.
    SignificantDigits(i16),
}

/// The extra columns of some rows, each with one cell for each row. `None` is exported as `NA`.
pub type ExtraCells = Vec<(ExtraColumn, Vec<Option<f64>>)>;

impl ExtraColumn {
    /// Returns the column's name in exports.
    pub fn name(self) -> &'static str {
        match self {
            Self::AltFrequencyInCases => "ALT_FREQ_CASES",
            Self::AltFrequencyInControls => "ALT_FREQ_CONTROLS",
            Self::HeterogeneityQ => "HET_Q",
            Self::HeterogeneityFreedom => "HET_DF",
            Self::HeterogeneityP => "HET_P",
        }
    }

    /// Returns the digits to which the sites round the column before they sign it.
    pub fn precision(self) -> Precision {
        match self {
            Self::AltFrequencyInCases | Self::AltFrequencyInControls => Precision::DecimalPlaces(6),
            Self::HeterogeneityQ | Self::HeterogeneityFreedom => Precision::DecimalPlaces(0),
            Self::HeterogeneityP => Precision::SignificantDigits(7),
        }
    }
}
