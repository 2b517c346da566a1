//! Defines the units in which a site says how many scans and rows its memory holds.

use cofit_core::Analysis;
use serde::{Deserialize, Serialize};

/// The most scans that have a slot at once, whatever the sites' memory.
pub const MAX_SLOTS: usize = 1024;
/// The most scans that a coordinator drives at once. Some need no slot, such as a few look-ups.
pub const MAX_DRIVEN_SCANS: usize = MAX_SLOTS + 128;
/// The most models that a site keeps of one plan. Batches arrive in genome order, so a few are enough,
/// while one for every chromosome could take a gigabyte.
pub const MAX_MODELS_PER_PLAN: usize = 4;
/// The columns of a usual model. A narrower one counts the same, and a wider one in proportion.
pub const USUAL_MODEL_COLUMNS: usize = 16;
/// The largest [`RowRoom`]. No coordinator has more rows in flight.
const MAX_ROW_ROOM: usize = 1 << 22;

/// The number of usual models that fit in a site's memory.
///
/// It is a power of two up to [`MAX_SLOTS`]. An exact number would give the site's size to a coordinator
/// that guesses its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Room {
    exponent: u8,
}

impl Room {
    /// What is assumed of a site that has not said. A week's thirty scans fit.
    pub const ASSUMED: Self = Self { exponent: 5 };

    /// Returns the room of `bytes`, if a usual model takes `model_bytes`. One model always fits.
    pub fn of(bytes: usize, model_bytes: usize) -> Self {
        Self { exponent: (bytes / model_bytes.max(1)).clamp(1, MAX_SLOTS).ilog2() as u8 }
    }

    /// Returns the number of models.
    pub fn models(self) -> usize {
        1 << MAX_SLOTS.ilog2().min(self.exponent.into())
    }

    /// Returns how many usual models a scan is worth, if each of its own has this many `columns`.
    pub fn needed_by(analysis: &Analysis, columns: usize) -> f64 {
        let models = MAX_MODELS_PER_PLAN.min(1 + analysis.segments.len());
        (models * columns.max(USUAL_MODEL_COLUMNS)) as f64 / USUAL_MODEL_COLUMNS as f64
    }
}

/// The number of one scan's unfinished rows that fit in a gateway's memory. Like [`Room`], it is a power of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowRoom {
    exponent: u8,
}

impl RowRoom {
    /// Rounds a number of `rows` down. One row always fits.
    pub fn of(rows: u64) -> Self {
        Self { exponent: rows.clamp(1, MAX_ROW_ROOM as u64).ilog2() as u8 }
    }

    /// Returns the number of rows.
    pub fn rows(self) -> usize {
        1 << MAX_ROW_ROOM.ilog2().min(self.exponent.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_a_power_of_two_within_the_limits() {
        let models = [0, 639, 640, usize::MAX].map(|bytes| Room::of(bytes, 10).models());
        assert_eq!(models, [1, 32, 64, MAX_SLOTS]);
        assert_eq!(Room { exponent: u8::MAX }.models(), MAX_SLOTS);
    }
}
