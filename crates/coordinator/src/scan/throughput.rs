//! Measures a scan's throughput. The driver stores it in the ledger with each batch, so that any
//! coordinator can report it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{RowCounts, SiteName};
use cofit_ledger::LedgerError;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const AVERAGING_PERIOD: Duration = Duration::from_secs(60);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The statistics in a batch's ledger note. They are unsigned, and only the newest are read.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ProgressStats {
    pub bytes_up: BTreeMap<SiteName, u64>,
    pub variants_per_second: Option<f64>,
    /// The counts of all of the scan's rows so far.
    pub counts: RowCounts,
}

impl Stored for ProgressStats {
    const NAME: &'static str = "a batch's note";
    const FORMAT: u8 = 2;

    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        let (bytes_up, variants_per_second) = decode(Self::NAME, body)?;
        Ok(Self { bytes_up, variants_per_second, counts: RowCounts::default() })
    }
}

impl ProgressStats {
    /// Decodes a note. A scan with no batch yet has an empty one, which gives the default.
    pub(crate) fn from_note(note: &[u8]) -> Result<Self, LedgerError> {
        if note.is_empty() {
            return Ok(Self::default());
        }
        Self::from_stored(note).map_err(|error| LedgerError::Corrupt(error.to_string()))
    }
}

/// Computes a moving average of variants per second over [`AVERAGING_PERIOD`].
pub(crate) struct ThroughputMeter {
    variants: usize,
    /// Earlier values of `variants` with their times, oldest first. There is always at least one.
    samples: VecDeque<(Instant, usize)>,
}

impl ThroughputMeter {
    pub(crate) fn start() -> Self {
        Self { variants: 0, samples: [(Instant::now(), 0)].into() }
    }

    /// Counts variants that have just finished, and returns the variants per second if that is
    /// known.
    pub(crate) fn count(&mut self, variants: usize) -> Option<f64> {
        self.variants += variants;
        while self.samples.get(1).is_some_and(|(at, _)| at.elapsed() > AVERAGING_PERIOD) {
            self.samples.pop_front();
        }
        if self.samples.back().is_some_and(|(at, _)| at.elapsed() >= SAMPLE_INTERVAL) {
            self.samples.push_back((Instant::now(), self.variants));
        }
        let (since, before) = self.samples[0];
        let is_known = since.elapsed() >= SAMPLE_INTERVAL && self.variants > before;
        is_known.then(|| (self.variants - before) as f64 / since.elapsed().as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_rate_ignores_samples_older_than_the_averaging_period() {
        let mut throughput = ThroughputMeter::start();
        assert_eq!(throughput.count(0), None);
        for each_second in [1000, 50] {
            let mut rate = None;
            for _ in 0..100 {
                tokio::time::advance(Duration::from_secs(1)).await;
                rate = throughput.count(each_second);
            }
            assert_eq!(rate, Some(each_second as f64));
        }
    }
}
