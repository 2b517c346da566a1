//! How fast a scan goes. Its driver notes this beside each batch, so that any coordinator can tell.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cofit_core::SiteName;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const WINDOW: Duration = Duration::from_secs(60);
const SAMPLE_GAP: Duration = Duration::from_secs(1);

/// Kept in the ledger with each batch. Only the newest is read, and nobody signs it.
#[derive(Default, Serialize, Deserialize)]
pub struct ProgressStats {
    pub bytes_up: BTreeMap<SiteName, u64>,
    pub variants_per_second: Option<f64>,
}

impl ProgressStats {
    pub fn read(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).unwrap_or_default()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("counts serialise")
    }
}

pub struct ThroughputMeter {
    variants: usize,
    /// `variants` as it was at earlier times, the oldest first. Never empty.
    samples: VecDeque<(Instant, usize)>,
}

impl ThroughputMeter {
    pub fn start() -> Self {
        Self { variants: 0, samples: [(Instant::now(), 0)].into() }
    }

    /// Counts variants that have just finished, and gives the variants a second.
    pub fn count(&mut self, variants: usize) -> Option<f64> {
        self.variants += variants;
        while self.samples.get(1).is_some_and(|(at, _)| at.elapsed() > WINDOW) {
            self.samples.pop_front();
        }
        if self.samples.back().is_some_and(|(at, _)| at.elapsed() >= SAMPLE_GAP) {
            self.samples.push_back((Instant::now(), self.variants));
        }
        let (since, before) = self.samples[0];
        let is_known = since.elapsed() >= SAMPLE_GAP && self.variants > before;
        is_known.then(|| (self.variants - before) as f64 / since.elapsed().as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_pace_forgets_what_is_older_than_its_window() {
        let mut pace = ThroughputMeter::start();
        assert_eq!(pace.count(0), None);
        for each_second in [1000, 50] {
            let mut told = None;
            for _ in 0..100 {
                tokio::time::advance(Duration::from_secs(1)).await;
                told = pace.count(each_second);
            }
            assert_eq!(told, Some(each_second as f64));
        }
    }
}
