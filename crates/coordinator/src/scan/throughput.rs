//! Measures a scan's throughput. The driver stores it in the ledger with each batch, so that any
//! coordinator can report it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use cofit_core::format::{FormatError, decode, encode, split};
use cofit_core::{RowCounts, SiteName, SiteSet};
use cofit_ledger::LedgerError;
use cofit_protocol::ScanId;
use minicbor::{Decode, Encode};
use tokio::time::Instant;

use crate::lock;

const AVERAGING_PERIOD: Duration = Duration::from_secs(60);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Rows count as steady once they have come in this many intervals without a long gap. The value is a choice.
const MIN_STEADY_SAMPLES: usize = 20;
/// How long an estimate of the time left is still shown once it has passed. The value is a choice.
const ESTIMATE_GRACE: Duration = Duration::from_secs(5);

/// What messages call a note.
const NOTE_NAME: &str = "a batch's note";
/// The format of a [`Note`]. Formats 1 and 2 are postcard, and name every site.
const NOTE_FORMAT: u8 = 3;

/// The statistics in a batch's ledger note. They are unsigned, and only the newest are read.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct ProgressStats {
    pub bytes_up: BTreeMap<SiteName, u64>,
    pub variants_per_second: Option<f64>,
    /// The counts of all of the scan's rows so far.
    pub counts: RowCounts,
}

/// The stored form of [`ProgressStats`]. It is short, because every site keeps one for each batch.
#[derive(Encode, Decode)]
#[cbor(map)]
struct Note {
    /// For each of the scan's sites in order, how many more bytes it has sent than the one before.
    /// Sites send nearly the same amounts.
    #[n(0)]
    bytes_up_steps: Vec<i64>,
    #[n(1)]
    variants_per_second: Option<f64>,
    #[n(2)]
    counts: RowCounts,
}

impl ProgressStats {
    /// Encodes the statistics of a scan that asked for `sites`.
    pub(crate) fn to_note(&self, sites: &SiteSet) -> Vec<u8> {
        let mut before = 0;
        let step = |site| {
            let bytes = self.bytes_up.get(site).copied().unwrap_or(0);
            bytes.wrapping_sub(std::mem::replace(&mut before, bytes)).cast_signed()
        };
        let Self { variants_per_second, counts, .. } = *self;
        let note =
            Note { bytes_up_steps: sites.iter().map(step).collect(), variants_per_second, counts };
        let mut stored = encode(NOTE_FORMAT, &());
        minicbor::encode(note, &mut stored).expect("writing to a vector cannot fail");
        stored
    }

    /// Decodes a note of any release. A scan with no batch yet has an empty one, which gives the
    /// default.
    pub(crate) fn from_note(note: &[u8], sites: &SiteSet) -> Result<Self, LedgerError> {
        Self::decode(note, sites).map_err(|error| LedgerError::Corrupt(error.to_string()))
    }

    fn decode(note: &[u8], sites: &SiteSet) -> Result<Self, FormatError> {
        let ((bytes_up, variants_per_second), counts) = match split(note) {
            _ if note.is_empty() => Default::default(),
            (1, body) => (decode(NOTE_NAME, body)?, RowCounts::default()),
            (2, body) => decode(NOTE_NAME, body)?,
            (NOTE_FORMAT, body) => {
                let note: Note = minicbor::decode(body).or(Err(FormatError::Damaged(NOTE_NAME)))?;
                let totals = note.bytes_up_steps.iter().scan(0_u64, |bytes, &step| {
                    *bytes = bytes.wrapping_add_signed(step);
                    Some(*bytes)
                });
                (
                    (sites.iter().cloned().zip(totals).collect(), note.variants_per_second),
                    note.counts,
                )
            }
            (format, _) => return Err(FormatError::Newer(NOTE_NAME, format)),
        };
        Ok(Self { bytes_up, variants_per_second, counts })
    }
}

/// When this coordinator last published rows of each scan, or else first reported its throughput.
#[derive(Default)]
pub(crate) struct PublicationTimes(Mutex<BTreeMap<ScanId, (Instant, Option<f64>)>>);

impl PublicationTimes {
    /// Notes that a scan has new rows.
    pub(crate) fn note(&self, scan: &ScanId) {
        lock(&self.0).insert(scan.clone(), (Instant::now(), None));
    }

    /// Returns whether a scan has had no new row for longer than its estimate of `seconds_left`, or than
    /// the period that its throughput is measured over. That predicts neither the time of a scan's last
    /// rows, which are the hard ones, nor how long it gives way to other scans.
    pub(crate) fn has_outlived(&self, scan: &ScanId, seconds_left: f64) -> bool {
        let mut times = lock(&self.0);
        let (since, estimate) = times.entry(scan.clone()).or_insert((Instant::now(), None));
        // Another coordinator's rows show here only as a new estimate.
        if estimate.replace(seconds_left).is_some_and(|earlier| earlier != seconds_left) {
            *since = Instant::now();
        }
        let valid_for = seconds_left.min(AVERAGING_PERIOD.as_secs_f64());
        since.elapsed().as_secs_f64() > valid_for + ESTIMATE_GRACE.as_secs_f64()
    }
}

/// Computes a moving average of variants per second over [`AVERAGING_PERIOD`].
pub(crate) struct ThroughputMeter {
    variants: usize,
    /// Earlier values of `variants` with their times, oldest first. There is always at least one.
    samples: VecDeque<(Instant, usize)>,
    /// The number of samples since the last whole period without rows.
    steady_samples: usize,
}

impl ThroughputMeter {
    pub(crate) fn start() -> Self {
        Self { variants: 0, samples: [(Instant::now(), 0)].into(), steady_samples: 0 }
    }

    /// Leaves out a whole period without rows that followed steady ones, since it says nothing about the
    /// rows to come.
    fn skip_outage(&mut self) {
        let gap = self.samples[self.samples.len() - 1].0.elapsed();
        if gap > AVERAGING_PERIOD && std::mem::take(&mut self.steady_samples) >= MIN_STEADY_SAMPLES
        {
            self.samples.iter_mut().for_each(|(at, _)| *at += gap - SAMPLE_INTERVAL);
        }
    }

    /// Counts variants that have just finished, and returns the variants per second if that is
    /// known.
    pub(crate) fn count(&mut self, variants: usize) -> Option<f64> {
        self.variants += variants;
        self.skip_outage();
        while self.samples.get(1).is_some_and(|(at, _)| at.elapsed() > AVERAGING_PERIOD) {
            self.samples.pop_front();
        }
        if self.samples.back().is_some_and(|(at, _)| at.elapsed() >= SAMPLE_INTERVAL) {
            self.samples.push_back((Instant::now(), self.variants));
            self.steady_samples += 1;
        }
        let (since, before) = self.samples[0];
        let is_known = since.elapsed() >= SAMPLE_INTERVAL && self.variants > before;
        is_known.then(|| (self.variants - before) as f64 / since.elapsed().as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_of_a_hundred_sites_is_short_and_earlier_notes_are_read() {
        let site =
            |index: u64| (format!("site{index}").as_str().into(), 900_000_000 + index % 7 * 7000);
        let bytes_up: BTreeMap<SiteName, _> = (0..100).map(site).collect();
        let (sites, counts) = (bytes_up.keys().cloned().collect(), RowCounts::default());
        let earlier = encode(2, &(&bytes_up, Some(1.5), counts));
        let stats = ProgressStats { bytes_up, variants_per_second: Some(1.5), counts };
        let note = stats.to_note(&sites);
        assert!(note.len() < 350 && earlier.len() > 1200, "{} {}", note.len(), earlier.len());
        for note in [note, earlier] {
            assert_eq!(ProgressStats::from_note(&note, &sites).unwrap(), stats);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_estimate_lapses_once_it_has_passed_without_a_new_row() {
        let (times, scan) = (PublicationTimes::default(), ScanId("a".into()));
        times.note(&scan);
        tokio::time::advance(Duration::from_secs(10)).await;
        assert!(times.has_outlived(&scan, 1.0));
        assert!(!times.has_outlived(&scan, 60.0));
        tokio::time::advance(Duration::from_secs(60)).await;
        assert!(!times.has_outlived(&scan, 60.0));
        tokio::time::advance(Duration::from_secs(10)).await;
        assert!(times.has_outlived(&scan, 60.0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_estimate_lapses_while_the_scan_gives_way() {
        let (times, scan) = (PublicationTimes::default(), ScanId("a".into()));
        times.note(&scan);
        tokio::time::advance(Duration::from_secs(70)).await;
        assert!(times.has_outlived(&scan, 3600.0));
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_does_not_lower_the_rate_but_lasting_slowness_does() {
        let (mut throughput, mut rates) = (ThroughputMeter::start(), Vec::new());
        for seconds in [1; 100].into_iter().chain([600; 3]) {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            rates.extend(throughput.count(600));
        }
        assert_eq!((rates[100], rates[102]), (600.0, 1.0));
    }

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
