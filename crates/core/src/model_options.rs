//! Defines the options of a model that are numbered, and so can grow without a new format.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Coding, Tagged, VariantIndex, optional_field};

/// The numbered options of an [`Analysis`](crate::Analysis).
///
/// Give a new option the next number, the attribute that `info` has, and a default that means what
/// requests meant without it. Earlier requests then keep their bytes, their ids and their signatures.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[serde(from = "StoredOptions", into = "StoredOptions")]
#[cbor(map)]
pub struct ModelOptions {
    /// Whether rows report an imputation quality (INFO) score.
    #[cbor(n(0), with = "optional_field", has_nil)]
    pub info: bool,
    /// Whether the outcome is the inverse-normal ranks of the trait's residuals on the covariates, within
    /// each site.
    #[cbor(n(1), with = "optional_field", has_nil)]
    pub rint_residuals: bool,
    /// Whether rows report the frequency of the ALT allele among cases and among controls.
    #[cbor(n(2), with = "optional_field", has_nil)]
    pub case_frequencies: bool,
    /// How a scanned variant's dosage enters the model. Conditioning variants are always additive.
    #[cbor(n(3), with = "optional_field", has_nil)]
    pub coding: Coding,
    /// Whether the sites test each locus's lead for an effect that differs between them.
    #[cbor(n(4), with = "optional_field", has_nil)]
    pub heterogeneity: bool,
    /// Whether each site fits leave-one-chromosome-out offsets from its genotypes.
    #[cbor(n(5), with = "optional_field", has_nil)]
    pub polygenic: bool,
    /// How many principal components of its own genotypes each site adds to its site covariates.
    #[cbor(n(6), with = "optional_field", has_nil)]
    pub site_pcs: u8,
    /// The start and the end of the variants that those are computed from. The sites ignore a request's.
    /// They put the freeze's into the recipe, because a rebuild of the history has no freeze.
    #[cbor(n(7), with = "optional_field", has_nil)]
    pub autosomes: (VariantIndex, VariantIndex),
    /// Whether the sites also fit each gene's burden masks.
    #[cbor(n(8), with = "optional_field", has_nil)]
    pub masks: bool,
    /// The column with the time of each person's event or censoring, which makes the model Cox's. The
    /// trait is then the event, and is admitted as a logistic model's is.
    #[cbor(n(10), with = "optional_field", has_nil)]
    pub time: Option<String>,
    /// The column with the time after which each person is at risk, in a Cox model with delayed entry.
    #[cbor(n(11), with = "optional_field", has_nil)]
    pub entry: Option<String>,
}

/// The most components of [`ModelOptions::site_pcs`].
pub const MAX_SITE_PCS: u8 = 20;

/// Returns the name of a site's principal component, by its index from zero. No expression has that name.
pub fn site_pc_name(index: u8) -> String {
    format!("(site PC {})", usize::from(index) + 1)
}

/// The encoding of [`ModelOptions`]. The first two variants have the bytes of the flag that releases
/// up to 0.2.0 had in this place.
#[derive(Serialize, Deserialize)]
enum StoredOptions {
    Unset,
    OnlyInfo,
    Numbered(Tagged<ModelOptions>),
}

impl ModelOptions {
    /// Returns the options of which at most `info` is set.
    pub fn with_info(info: bool) -> Self {
        Self { info, ..Self::default() }
    }
}

impl From<ModelOptions> for StoredOptions {
    fn from(options: ModelOptions) -> Self {
        match options.info {
            _ if options != ModelOptions::with_info(options.info) => {
                Self::Numbered(Tagged(options))
            }
            true => Self::OnlyInfo,
            false => Self::Unset,
        }
    }
}

impl From<StoredOptions> for ModelOptions {
    fn from(stored: StoredOptions) -> Self {
        match stored {
            StoredOptions::Unset => Self::default(),
            StoredOptions::OnlyInfo => Self::with_info(true),
            StoredOptions::Numbered(Tagged(options)) => options,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_options_of_earlier_requests_keep_their_bytes() {
        for info in [false, true] {
            let (options, bytes) = (ModelOptions::with_info(info), [u8::from(info)]);
            assert_eq!(postcard::to_stdvec(&options).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(&bytes), Ok(options));
        }
    }

    #[test]
    fn an_option_that_is_not_set_takes_no_bytes() {
        const EMPTY_MAP: u8 = 0xa0;
        assert_eq!(minicbor::to_vec(ModelOptions::default()).unwrap(), [EMPTY_MAP]);
        let numbered = StoredOptions::Numbered(Tagged(ModelOptions::with_info(true)));
        let bytes = postcard::to_stdvec(&numbered).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok(ModelOptions::with_info(true)));
    }
}
