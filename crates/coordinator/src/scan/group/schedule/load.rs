//! Counts the places and the bytes that jobs take in the window, by kind.

use super::work::JobWork;

/// A job that has few rows left counts for one part in this many. Derived: a gateway keeps about 1,000 bytes
/// for an unfinished row, and under 100 for a finished one.
const FINISHING_DIVISOR: usize = 8;

/// A kind of job that has its own limit, so that slow jobs of one kind leave room for the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// The first pass over some batches.
    Batches,
    /// The same, once the sites have finished all but a few hard rows.
    Finishing,
    /// The deferred variants of one scan.
    Deferred,
    /// The halves of jobs that kept failing.
    Halves,
    /// The variants that were set aside while a site's workers could not read them.
    Parked,
}

/// Counts the places and the bytes of some jobs in each [`Lane`].
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    places: [usize; 5],
    bytes: [usize; 5],
}

impl Load {
    pub(super) fn add(&mut self, lane: Lane, work: &JobWork) {
        self.places[lane as usize] += work.places;
        self.bytes[lane as usize] += work.bytes;
    }

    pub(super) fn remove(&mut self, lane: Lane, work: &JobWork) {
        self.places[lane as usize] -= work.places;
        self.bytes[lane as usize] -= work.bytes;
    }

    /// Returns the places of a lane. Those of the batches include the share of the finishing ones.
    pub(super) fn places(&self, lane: Lane) -> usize {
        Self::of_lane(&self.places, lane)
    }

    /// Returns the bytes of a lane, as [`Self::places`] does.
    pub(super) fn bytes_in(&self, lane: Lane) -> usize {
        Self::of_lane(&self.bytes, lane)
    }

    /// Returns the bytes of all jobs but the parked ones, of which any number may be waiting.
    pub(super) fn bytes(&self) -> usize {
        [Lane::Batches, Lane::Deferred, Lane::Halves].map(|lane| self.bytes_in(lane)).iter().sum()
    }

    fn of_lane(counts: &[usize; 5], lane: Lane) -> usize {
        let finishing = if lane == Lane::Batches { counts[Lane::Finishing as usize] } else { 0 };
        counts[lane as usize] + finishing / FINISHING_DIVISOR
    }
}
