//! Measures a scan's throughput. The driver stores it in the ledger with each batch, so that any
//! coordinator can report it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cofit_core::SiteName;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const AVERAGING_PERIOD: Duration = Duration::from_secs(60);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The statistics in a batch's ledger note. They are unsigned, and only the newest are read.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ProgressStats {
    pub bytes_up: BTreeMap<SiteName, u64>,
    pub variants_per_second: Option<f64>,
}

impl ProgressStats {
    /// Decodes a note. One that is empty or undecodable gives the default.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).unwrap_or_default()
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("counts serialise")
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
