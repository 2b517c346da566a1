//! Estimates how large a scan's rounds are, so that a coordinator can limit the work in flight.

use cofit_core::Firth;

use crate::{IterationBudget, NullModel};

/// A shorter row counts as this long, since the coordinator's window also bounds the number of rows that a gateway
/// holds.
const MIN_ROW_BYTES: usize = 40;

impl NullModel {
    /// Returns roughly how many bytes a site uploads for one row: in all of the short rounds together,
    /// or in one full Newton-Raphson round if the row needs those.
    pub fn expected_row_bytes(&self, budget: IterationBudget) -> usize {
        let columns = self.coefficients.len();
        let needs_newton = self.family.is_binary()
            && (budget != IterationBudget::FirstPass
                || !self.shortcuts
                || self.firth == Firth::All);
        // A full round carries the score and a triangle of the information matrix, in 8-byte words.
        let bytes = if needs_newton { 48 + 4 * (columns + 1) * (columns + 4) } else { 5 * columns };
        bytes.max(MIN_ROW_BYTES)
    }
}
