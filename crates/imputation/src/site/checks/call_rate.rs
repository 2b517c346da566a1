//! Finds markers with a low call rate, and blocks of people who lack the same markers.
//!
//! Such a block is usually a batch from a sparser array. Its dosages are imputed less well than the
//! others', and if the batch is mostly cases, that difference looks like an association.

use super::super::markers::{CallFile, ChromosomeMarkers, Fault, Marker};
use super::{ArrayChecks, FlaggedMarkers, percentile};
use crate::Error;

/// A marker is left out if its missing rate is this much above the median marker's.
const MAX_EXCESS_MISSING_RATE: f64 = 0.1;
/// The fewest people whose missing calls count, as a block or against a marker.
const MIN_MISSING_PEOPLE: u32 = 10;
/// The share of markers, in thousandths, that may have a low call rate without a warning.
const MAX_LOW_RATE_THOUSANDTHS: usize = 50;
/// Two markers are lacked by the same people if their missing calls have this correlation.
const MIN_CORRELATION: f64 = 0.4;
/// That correlation must also be this many standard errors from zero.
const MIN_STANDARD_ERRORS: f64 = 6.0;
/// A block lacks at least this many markers.
const MIN_BLOCK_MARKERS: u32 = 5;
/// The share of markers, in thousandths, that blocks may lack without a warning. The carriers of a
/// deletion are a block too, but lack only a few markers.
const MAX_BLOCK_THOUSANDTHS: usize = 10;
/// The number of candidates for blocks that are remembered, which bounds the time for each marker.
const MAX_CANDIDATES: usize = 128;

/// The people who have no call at one marker.
struct MissingCalls {
    /// One bit for each of their haplotypes.
    haplotypes: Vec<u16>,
    people: u32,
}

impl MissingCalls {
    /// Returns `None` if the marker has no variant, or too few missing calls to matter.
    fn of(marker: &Marker, calls: &CallFile) -> Result<Option<Self>, Error> {
        let people = missing_people(marker, calls.people);
        if marker.variant.is_none() || people < MIN_MISSING_PEOPLE {
            return Ok(None);
        }
        let groups = calls.read(marker.row, false)?;
        let mut haplotypes: Vec<_> = groups.iter().map(|g| !(g.reference | g.alternate)).collect();
        let padding = 16 * haplotypes.len() - 2 * calls.people;
        haplotypes.last_mut().into_iter().for_each(|last| *last &= u16::MAX >> padding);
        Ok(Some(Self { haplotypes, people }))
    }

    /// Returns whether much the same people, out of `everyone`, lack both markers.
    fn resembles(&self, other: &Self, everyone: usize) -> bool {
        let pairs = self.haplotypes.iter().zip(&other.haplotypes);
        let shared = pairs.map(|(a, b)| (a & b).count_ones()).sum::<u32>() / 2;
        let n = everyone as f64;
        let [a, b, both] = [self.people, other.people, shared].map(|count| f64::from(count) / n);
        let correlation = (both - a * b) / (a * (1.0 - a) * b * (1.0 - b)).sqrt();
        shared >= MIN_MISSING_PEOPLE
            && correlation >= MIN_CORRELATION.max(MIN_STANDARD_ERRORS / n.sqrt())
    }
}

fn missing_people(marker: &Marker, everyone: usize) -> u32 {
    everyone as u32 - marker.called() / 2
}

impl ArrayChecks<'_> {
    /// Leaves out the markers that a block of people lacks, and those with a low call rate. Everyone
    /// is then imputed from the same markers.
    pub(super) fn check_call_rates(&mut self) -> Result<(), Error> {
        let (blocks, everyone, matched) = (self.blocks()?, self.calls.people, self.matched());
        let mut lacked = FlaggedMarkers::default();
        for ChromosomeMarkers { name, markers, .. } in self.chromosomes.iter_mut() {
            for marker in markers.iter_mut().filter(|_| !blocks.is_empty()) {
                let missing = MissingCalls::of(marker, self.calls)?;
                if missing.is_some_and(|m| blocks.iter().any(|block| m.resembles(block, everyone)))
                {
                    marker.leave_out(Fault::CallRate);
                    lacked.add(name, marker.position);
                }
            }
        }
        if lacked.exceeds(MAX_BLOCK_THOUSANDTHS, matched) {
            let verdict = "a block of its people lacks the same markers, as when batches from \
                           different arrays are merged. Those markers were imputed for everyone, \
                           which costs power; the site should keep only the markers that all \
                           batches have before it phases them, and impute again";
            self.warn("array batches", verdict, "markers", lacked);
        }

        let rate = |marker: &Marker| f64::from(missing_people(marker, everyone)) / everyone as f64;
        let usable = self.markers().filter(|marker| marker.usable().is_some());
        let median = percentile(usable.map(rate).collect(), 50).unwrap_or(0.0);
        let is_above = |marker: &Marker, limit: f64| {
            missing_people(marker, everyone) >= MIN_MISSING_PEOPLE && rate(marker) > limit
        };
        let low = self.find(|m| m.usable().is_some() && is_above(m, MAX_EXCESS_MISSING_RATE));
        self.leave_out(Fault::CallRate, |m| is_above(m, median + MAX_EXCESS_MISSING_RATE));
        if low.exceeds(MAX_LOW_RATE_THOUSANDTHS, matched) {
            let verdict = "many markers of its array have a call rate under 90%, and the worst were \
                           imputed instead; the site should remove the failed samples and markers \
                           before it phases the array, and impute again";
            self.warn("array call rate", verdict, "markers", low);
        }
        Ok(())
    }

    /// Clusters the markers by who lacks them, with Hartigan's leader algorithm, and returns the
    /// leaders of the large clusters.
    fn blocks(&self) -> Result<Vec<MissingCalls>, Error> {
        let mut leaders: Vec<(MissingCalls, u32)> = Vec::new();
        for marker in self.markers() {
            let Some(missing) = MissingCalls::of(marker, self.calls)? else { continue };
            match leaders
                .iter_mut()
                .find(|(leader, _)| missing.resembles(leader, self.calls.people))
            {
                Some((_, markers)) => *markers += 1,
                None => {
                    // The oldest of the smallest clusters makes room.
                    let smallest = (0..leaders.len()).min_by_key(|&index| leaders[index].1);
                    if let Some(index) = smallest.filter(|_| leaders.len() == MAX_CANDIDATES) {
                        leaders.remove(index);
                    }
                    leaders.push((missing, 1));
                }
            }
        }
        let large = leaders.into_iter().filter(|&(_, markers)| markers >= MIN_BLOCK_MARKERS);
        Ok(large.map(|(leader, _)| leader).collect())
    }
}
