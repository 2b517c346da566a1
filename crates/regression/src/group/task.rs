//! The tasks that several scans share, and the workers' replies as flat arrays.
//!
//! A task applies to a list of designs, its *members*, of which the first is the *leader*. All have
//! the same samples in the store and the same choice of site intercepts, and none halves males.
//!
//! Notation, for one member: `g` is a sample's dosage, `z` its row of the whitened design (see
//! [`NullTerms`](crate::NullTerms)), `r` its residual at the null fit, and `w`, `w'` and `w''` its
//! weight and that weight's derivatives. Sums are over the member's analysed samples.
//! `docs/shared-pass.md` has the derivation.

use cofit_core::{Family, VariantIndex};
use serde::{Deserialize, Serialize};

use crate::design::raw;

/// A request for all members' sums over some variants of one chunk.
#[derive(Clone, Serialize, Deserialize)]
pub struct SharedTask {
    /// The index of the chunk that holds the variants.
    pub chunk: u32,
    /// The variants, in ascending order.
    pub variants: Vec<VariantIndex>,
    /// The sums to compute.
    pub work: SharedWork,
}

/// The kind of sums that a [`SharedTask`] asks for.
#[derive(Clone, Serialize, Deserialize)]
pub enum SharedWork {
    /// Asks for the [`Tally`].
    Tally {
        /// The worker may stop counting a member's carriers once it has found this many.
        enough: u32,
    },
    /// Asks for the sums of the Taylor series at each member's null fit.
    Series(SeriesRequest),
}

/// Defines the residualised genotype `h` of each variant: the dosage minus a combination of the
/// [`DirectionColumns`](crate::DirectionColumns).
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SeriesRequest {
    /// For each variant, the coefficient of each direction column. Each is exactly a float32.
    #[serde(with = "raw")]
    pub coefficients: Vec<f64>,
    /// For each variant and then each member, the dosage that replaces a missing one. NaN means that
    /// this member's sums are not wanted, and they may then have any value.
    #[serde(with = "raw")]
    pub means: Vec<f64>,
}

/// A worker's reply to a [`SharedTask`]. It holds one site's unmasked sums.
#[derive(Clone, Serialize, Deserialize)]
pub enum SharedPartials {
    /// Answers [`SharedWork::Tally`].
    Tally(Tally),
    /// Answers [`SharedWork::Series`]. For each variant and then each member, it holds the
    /// [`series::length`] numbers that the module [`series`] describes.
    Series(#[serde(with = "raw")] Vec<f64>),
}

/// The sums that need no pooled total: the members' counts, and the leader's cross products.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    /// For each variant and then each member, three numbers that are defined as in
    /// [`DosageCounts`](crate::DosageCounts): `called`, `dosage` and `counted_carriers`.
    #[serde(with = "raw")]
    pub counts: Vec<f64>,
    /// For each variant, the leader's vector Σ w z g and then its vector Σ w z, both over the
    /// samples that have a dosage.
    ///
    /// They only choose `h`, so two digits of g and of w z are enough, provided that both vectors
    /// use the same rounded w z.
    #[serde(with = "raw")]
    pub leader_products: Vec<f64>,
    /// A copy of [`DirectionColumns::is_common`](crate::DirectionColumns::is_common).
    pub is_common: Vec<bool>,
}

/// The positions of one member's sums for one variant in [`SharedPartials::Series`].
///
/// A missing dosage is replaced by the member's mean before `h` is formed. For a quantitative trait,
/// `w` is 1, and the sums with `w'`, `w''` or h⁶ are not read, and nor is `LARGEST`.
///
/// A kernel may round its factors, if it does so without bias, with a secret dither that derives
/// from [`Design::dither_key`](crate::Design::dither_key). It then reports a *variance* for each
/// sum, such that the error's tails are no heavier than those of a normal with that variance. A
/// rounding that is confined to one unit has the variance unit² / 4 (Hoeffding's lemma). A vector's
/// variance must hold for its inner product with any vector of length 1. Forming `h` and its powers
/// in float32 needs no variance, because the bound allows for that.
pub mod series {
    use super::Family;

    /// The score Σ r (g - mean), over the samples that have a dosage.
    pub const SCORE: usize = 0;
    /// The information Σ w h².
    pub const SECOND: usize = 1;
    /// Its derivative Σ w' h³.
    pub const THIRD: usize = 2;
    /// Its second derivative Σ w'' h⁴.
    pub const FOURTH: usize = 3;
    /// The sum Σ w h⁶, which bounds the remainder.
    pub const SIXTH: usize = 4;
    /// The variance of each of those five sums is this many places after the sum.
    pub const VARIANCE: usize = 5;
    /// The variance of the cross information.
    pub const CROSS_VARIANCE: usize = 10;
    /// The variance of the slope of the cross information.
    pub const SLOPE_VARIANCE: usize = 11;
    /// An upper bound on |h|.
    pub const LARGEST: usize = 12;
    /// The start of the cross information Σ w h z. For a binary trait, its slope Σ w' h² z follows.
    pub const VECTORS: usize = 13;

    /// Returns how many numbers a member has, if its design has this many columns.
    pub fn length(family: Family, columns: usize) -> usize {
        VECTORS + columns * if family == Family::Logistic { 2 } else { 1 }
    }
}

/// The dimensions of a list of members, against which its tasks and replies are checked.
#[derive(Clone, Debug)]
pub struct GroupShape {
    /// The number of the leader's design columns.
    pub leader_columns: usize,
    /// The number of direction columns.
    pub direction_columns: usize,
    /// The start of each member's numbers among one variant's series sums, followed by their end.
    pub series_starts: Vec<usize>,
}

impl GroupShape {
    /// Returns the number of members.
    pub fn members(&self) -> usize {
        self.series_starts.len() - 1
    }

    /// Returns the number of series sums that all members together have for one variant.
    pub fn series_length(&self) -> usize {
        self.series_starts[self.members()]
    }
}

impl SharedTask {
    /// Returns whether the task's arrays have the right lengths.
    pub fn suits(&self, shape: &GroupShape) -> bool {
        match &self.work {
            SharedWork::Tally { .. } => true,
            SharedWork::Series(SeriesRequest { coefficients, means }) => {
                coefficients.len() == self.variants.len() * shape.direction_columns
                    && means.len() == self.variants.len() * shape.members()
            }
        }
    }
}

impl SharedPartials {
    /// Returns whether this reply has the kind and the lengths that `task` asks for.
    pub fn answers(&self, task: &SharedTask, shape: &GroupShape) -> bool {
        let variants = task.variants.len();
        match (self, &task.work) {
            (Self::Tally(tally), SharedWork::Tally { .. }) => {
                tally.counts.len() == variants * shape.members() * 3
                    && tally.leader_products.len() == variants * 2 * shape.leader_columns
                    && tally.is_common.len() == shape.direction_columns
            }
            (Self::Series(sums), SharedWork::Series(_)) => {
                sums.len() == variants * shape.series_length()
            }
            _ => false,
        }
    }

    /// Returns roughly how much memory the reply takes.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Tally(tally) => 8 * (tally.counts.len() + tally.leader_products.len()),
            Self::Series(sums) => 8 * sums.len(),
        }
    }
}
