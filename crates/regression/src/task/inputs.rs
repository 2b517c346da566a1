//! The inputs of a task for one variant: how to code its genotype, and where to evaluate the
//! likelihood.

use serde::{Deserialize, Serialize};

use super::ExactCoding;
use crate::linalg::PackedTriangle;

/// Says how a variant's dosages become a column of the regression.
///
/// The column is `dosage - fill`, or zero where the dosage is missing (mean imputation), minus a
/// linear combination of the design's columns. By the Frisch-Waugh-Lovell theorem, that combination
/// changes neither β nor its standard error.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct GenotypeCoding {
    /// The mean that replaces missing dosages, and is subtracted from all. With site intercepts it may be this
    /// site's own, so nothing that the sites must agree on may depend on it.
    pub fill: f64,
    /// The coefficient of each of the design's columns in the combination. Empty if there is none.
    #[serde(with = "super::wire::mostly_zeros")]
    pub projection_coefficients: Vec<f64>,
    /// Is set if the column starts from an exact coding, and not from `dosage - fill` in float64.
    pub exact: Option<Box<ExactCoding>>,
}

impl GenotypeCoding {
    /// Returns the coding that only subtracts `fill`.
    pub fn centred(fill: f64) -> Self {
        Self { fill, projection_coefficients: Vec::new(), exact: None }
    }
}

/// A point at which a Newton-Raphson round needs an [`Evaluation`](crate::Evaluation).
#[derive(Clone, Serialize, Deserialize)]
pub struct NewtonPoint {
    /// The coding of the genotype column.
    pub genotype: GenotypeCoding,
    /// The change of each coefficient from the null fit: the design's columns, then the genotype.
    pub coefficients: Vec<f64>,
    /// For Firth's fit, the matrix A that gives a sample the hat value h = w |Ax|².
    ///
    /// With it, each sample adds h (1/2 - p) x to the score, and its weight in the information
    /// becomes w (1 + h).
    pub hat_root: Option<PackedTriangle>,
    /// The worker may take the non-carriers' sums from a Taylor series at the null fit, if no
    /// non-carrier's linear predictor has changed by more than this. Zero forbids the series.
    pub series_radius: f64,
    /// How exact the sums over the dosages within [`Self::MAX_RESIDUE`] of the major homozygote must be.
    pub residues: Residues,
}

/// What a worker may do with a rare variant's *residues*, which imputation leaves in the dosages of clear
/// non-carriers.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Residues {
    /// They count like any dosage.
    Exact,
    /// Their terms may be estimated, and left out of the information on the design's columns.
    Estimated,
    /// They may be taken for the major homozygote. A worker does so at all points of a variant, or at none.
    Dropped,
}

/// A point at which a round of Cox regression needs an [`Evaluation`](crate::Evaluation) of the partial likelihood.
#[derive(Clone, Serialize, Deserialize)]
pub struct CoxPoint {
    /// The coding of the genotype column, which must not be exact.
    pub genotype: GenotypeCoding,
    /// The change of each coefficient from the null fit: the design's columns, then the genotype.
    pub coefficients: Vec<f64>,
    /// Whether the information on the design's columns is computed at this point. Otherwise it is the null fit's.
    pub is_full: bool,
}

impl NewtonPoint {
    /// The largest of the [`Residues`]. Tuned.
    pub const MAX_RESIDUE: f64 = 1.0 / 256.0;
}
