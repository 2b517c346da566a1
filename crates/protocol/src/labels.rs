//! Defines the parts of a scan request that do not affect its results.

use cofit_core::{Digest, Tagged};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::SourceInputs;

/// What an analyst and their client note about a scan. A new field takes the next number, and is
/// optional, so that earlier requests keep their bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[serde(from = "StoredLabels", into = "StoredLabels")]
#[cbor(map)]
pub struct ScanLabels {
    /// A name to show in lists of scans.
    #[n(0)]
    pub name: Option<String>,
    /// An idempotency key. An analyst's later request with the same key gets this scan.
    #[n(1)]
    pub request_key: Option<String>,
    /// A digest of the command's options that chose the variants and the sites.
    #[n(2)]
    pub selection_options: Option<Digest>,
    /// The inputs that the sites must still have, or else the scan fails.
    #[n(3)]
    pub source: Option<SourceInputs>,
    /// Whether a model without site intercepts runs although the sites differ in the trait.
    #[cbor(n(4), with = "cofit_core::optional_field", has_nil)]
    pub allows_site_differences: bool,
    /// Whether the scan is a stratum of a column whose levels have no order, even if they are numbers.
    #[cbor(n(12), with = "cofit_core::optional_field", has_nil)]
    pub is_unordered_stratum: bool,
    /// The options that chose the variants, which a rerun applies to a later list. Releases up to 0.5.0 have none.
    #[n(20)]
    pub selected_by: Option<SelectedBy>,
}

/// The options that chose a scan's variants. Without any, it has the whole list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct SelectedBy {
    /// The values of `--region`, as they were written.
    #[n(0)]
    pub regions: Vec<String>,
    /// Whether `--extract` named the variants one by one.
    #[n(1)]
    pub has_extract: bool,
}

/// The encoding of [`ScanLabels`]. The first two variants have the bytes of the optional name and key
/// that releases up to 0.2.0 had in this place.
#[derive(Serialize, Deserialize)]
enum StoredLabels {
    Unnamed(Option<String>),
    Named(String, Option<String>),
    Numbered(Tagged<ScanLabels>),
}

impl ScanLabels {
    const MAX_BYTES: usize = 2048;

    fn of_texts(name: Option<String>, request_key: Option<String>) -> Self {
        Self { name, request_key, ..Self::default() }
    }

    /// Checks that the labels can be stored and shown.
    ///
    /// # Errors
    ///
    /// Fails, with a message for the analyst, if one is empty, too long or has a control character.
    pub fn check(&self) -> Result<(), String> {
        let is_valid = |text: &String| {
            (1..=Self::MAX_BYTES).contains(&text.len()) && !text.contains(char::is_control)
        };
        if self.name.iter().chain(&self.request_key).all(is_valid) {
            return Ok(());
        }
        Err(format!("--name and --request-key take one line of 1 to {} bytes", Self::MAX_BYTES))
    }
}

impl From<ScanLabels> for StoredLabels {
    fn from(labels: ScanLabels) -> Self {
        if labels != ScanLabels::of_texts(labels.name.clone(), labels.request_key.clone()) {
            return Self::Numbered(Tagged(labels));
        }
        match labels.name {
            Some(name) => Self::Named(name, labels.request_key),
            None => Self::Unnamed(labels.request_key),
        }
    }
}

impl From<StoredLabels> for ScanLabels {
    fn from(stored: StoredLabels) -> Self {
        match stored {
            StoredLabels::Unnamed(request_key) => Self::of_texts(None, request_key),
            StoredLabels::Named(name, request_key) => Self::of_texts(Some(name), request_key),
            StoredLabels::Numbered(Tagged(labels)) => labels,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_labels_keep_their_bytes_and_new_ones_are_read_back() {
        let texts = [None, Some("text".to_owned())];
        for (name, key) in texts.iter().flat_map(|name| texts.iter().map(move |key| (name, key))) {
            let earlier = postcard::to_stdvec(&(name, key)).unwrap();
            let labels: ScanLabels = postcard::from_bytes(&earlier).unwrap();
            assert_eq!((&labels.name, &labels.request_key), (name, key));
            assert_eq!(postcard::to_stdvec(&labels).unwrap(), earlier);

            let labels = ScanLabels { selection_options: Some(Digest([7; 32])), ..labels };
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&labels).unwrap()), Ok(labels));
        }
    }
}
