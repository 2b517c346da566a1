//! Answers the tasks that several scans share for sparse records, by visiting only the carriers.
//!
//! The members are in the vector lanes and each sample has one row, so a carrier is fetched once for
//! all members and nothing is transposed. The other samples' sums come from [`moments`]. Everything
//! is in float64, so every variance is zero.

mod answer;
mod carriers;
mod lanes;
mod moments;
mod series;
mod tally;

use std::sync::OnceLock;

use cofit_core::Family;
use cofit_genotypes::SimdLevel;
use cofit_regression::linalg::{dot, total};
use cofit_regression::{CovariateUnion, Design, DirectionColumns, GroupShape};

use self::carriers::Carriers;
use self::lanes::{BLOCK_COLUMNS, MEMBERS_PER_BYTE};
use self::moments::Moments;

/// The most columns of a group. The fourth moments grow as the fourth power of this.
const MAX_COLUMNS: usize = 32;

/// The members of a shared task, with one row for each sample in the store.
pub struct SparseGroup {
    level: SimdLevel,
    shape: GroupShape,
    members: Vec<Member>,
    /// The number of members, rounded up to whole bytes of `analysed`.
    lanes: usize,
    /// Is 1 in the lanes of binary traits, and 0 in the others.
    is_binary: Vec<f64>,
    /// For each sample, one bit for each lane, which is set if that member analyses the sample.
    analysed: Vec<u8>,
    /// For each sample and lane, the null fit's residual.
    residuals: Vec<f64>,
    /// For each sample, the leader's weight.
    leader_weights: Vec<f64>,
    /// For each sample, the columns of the [`CovariateUnion`], padded with zeros to `stride`.
    covariates: Vec<f64>,
    stride: usize,
    /// The number of the union's columns. The direction columns come first.
    columns: usize,

    /// The least and the greatest value of each direction column.
    extremes: Vec<[f64; 2]>,
    /// The leader's sums Σ w u over the union's columns u.
    leader_sums: Vec<f64>,
    /// The moments, which are computed when a series first needs them.
    moments: OnceLock<Moments>,
}

/// What is known of one member apart from its samples' rows.
struct Member {
    family: Family,
    samples: f64,
    residual_sum: f64,
    has_site_covariates: bool,
    /// Each whitened column as a combination of the union's columns.
    conversion: Vec<Vec<f64>>,
}

impl Member {
    /// Turns products with the union's columns into products with the whitened columns.
    fn convert<'a>(&'a self, products: &'a [f64]) -> impl Iterator<Item = f64> {
        self.conversion.iter().map(|terms| dot(terms, products))
    }
}

impl SparseGroup {
    /// Prepares the designs from which `direction` was made. Returns `None` if they have no
    /// [`CovariateUnion`], or so many columns that the moments would cost more than they save.
    pub fn new(
        designs: &[&Design],
        direction: &DirectionColumns,
        level: SimdLevel,
    ) -> Option<Self> {
        let (samples, direction_columns) = (direction.columns[0].len(), direction.columns.len());
        if direction_columns.pow(4) > 24 * samples {
            return None;
        }
        let CovariateUnion { others, conversions } = CovariateUnion::new(designs, direction)?;
        let union: Vec<&Vec<f64>> = direction.columns.iter().chain(&others).collect();
        if union.len() > MAX_COLUMNS {
            return None;
        }
        let stride = union.len().next_multiple_of(BLOCK_COLUMNS);
        let mut covariates = vec![0.0; samples * stride];
        for (sample, row) in covariates.chunks_exact_mut(stride).enumerate() {
            row.iter_mut().zip(&union).for_each(|(value, column)| *value = column[sample]);
        }
        let extremes = |column: &Vec<f64>| {
            column.iter().fold([f64::MAX, f64::MIN], |[low, high], &x| [low.min(x), high.max(x)])
        };
        let lanes = designs.len().next_multiple_of(MEMBERS_PER_BYTE);
        let mut group = Self {
            level,
            members: Vec::new(),
            lanes,
            is_binary: vec![0.0; lanes],
            analysed: vec![0; samples * lanes / MEMBERS_PER_BYTE],
            residuals: vec![0.0; samples * lanes],
            leader_weights: vec![0.0; samples],
            covariates,
            stride,
            columns: union.len(),
            shape: GroupShape::of(designs),
            extremes: direction.columns.iter().map(extremes).collect(),
            leader_sums: Vec::new(),
            moments: OnceLock::new(),
        };
        designs.iter().zip(conversions).for_each(|(design, terms)| group.push(design, terms));
        group.leader_sums = union.iter().map(|u| dot(u, &group.leader_weights)).collect();
        Some(group)
    }

    /// Fills the next lane.
    fn push(&mut self, design: &Design, mut conversion: Vec<Vec<f64>>) {
        let (lane, terms) = (self.members.len(), design.null_terms());
        let samples = (0..design.analysed.len()).filter(|&sample| design.analysed[sample]);
        for (index, sample) in samples.enumerate() {
            let place = sample * self.lanes + lane;
            self.residuals[place] = terms.residuals[index];
            self.analysed[place / MEMBERS_PER_BYTE] |= 1 << (place % MEMBERS_PER_BYTE);
            if lane == 0 {
                self.leader_weights[sample] = terms.weights[0][index];
            }
        }
        conversion[0].iter_mut().for_each(|term| *term *= terms.first_column_scale);
        self.is_binary[lane] = f64::from(design.family == Family::Logistic);
        self.members.push(Member {
            family: design.family,
            samples: terms.residuals.len() as f64,
            residual_sum: total(&terms.residuals),
            has_site_covariates: design.site_covariate_count > 0,
            conversion,
        });
    }

    /// Returns a sample's padded row of the union's columns.
    #[inline(always)]
    fn row(&self, sample: usize) -> &[f64] {
        &self.covariates[sample * self.stride..][..self.stride]
    }

    /// Returns the memory that the rows take, in bytes.
    pub fn memory_bytes(&self) -> usize {
        8 * (self.residuals.len() + self.covariates.len() + self.leader_weights.len())
    }
}
