//! Says where the autosomes and X lie in the consortium's variant list.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::VariantIndex;

/// The variants of the autosomes and of X. A gateway needs these, and may not have the list itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChromosomeLayout {
    /// The variants of all numbered chromosomes.
    pub autosomes: Range<VariantIndex>,
    /// The variants of X, with its pseudoautosomal regions.
    pub x: Range<VariantIndex>,
}
