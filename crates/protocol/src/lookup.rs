//! Defines the answer to a look-up of some variants in many scans.

use cofit_core::{ExtraCells, Row, Tagged};
use serde::{Deserialize, Serialize};

use crate::Cohort;

/// The most scans times variants in one request. The reply then has a few megabytes.
pub const MAX_LOOKUP_ROWS: usize = 50_000;
/// The most signed batches in one request, and so the most against which a look-up is checked. They
/// have about 5 MB.
pub const MAX_SIGNED_BATCHES: usize = 500;

/// Published rows that a coordinator has copied out of one batch.
///
/// The sites sign whole batches, which are hundreds of times larger. A reader checks these against
/// up to [`MAX_SIGNED_BATCHES`] of them.
#[derive(Serialize, Deserialize)]
pub struct CopiedRows {
    /// The people in the fits.
    pub cohort: Cohort,
    /// The rows, in genome order.
    pub rows: Vec<Row>,
    /// The rows' extra columns.
    pub extra_cells: Tagged<ExtraCells>,
}
