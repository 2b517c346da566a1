//! Decides which analysts' scans run their batches together.
//!
//! Scans that share a job decode each chunk once, but all advance at one pace. That suits an analyst with
//! about as much work as the others. One with a single scan beside another's thirty would wait for the whole
//! week, though an equal share of the workers would finish it in minutes. Such an analyst is *light*, and the
//! light analysts go ahead together. `journal/fair-shares.md` has the reasons and the measurements.

use super::super::stage::Stage;
use super::scan::ScanInPass;

/// Decoding a variant costs the workers about as much as fitting four usual rows, which count for this many
/// bytes in the window. Derived from the costs of a lone scan and of a week.
const DECODING_BYTES: f64 = 4.0 * 60.0;
/// An analyst is light if sharing would take this many times as long as an equal share of the workers. The
/// value is a choice: analysts with ten and with fifteen scans should not read the stores twice.
const MAX_SLOWDOWN: f64 = 2.0;

/// The analysts that share their jobs and their position in the genome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Company {
    Light,
    Main,
}

/// An estimate of the work that some scans need in one batch.
#[derive(Clone, Copy, Default)]
pub(super) struct BatchCost {
    decoding: f64,
    fitting: f64,
}

impl BatchCost {
    pub(super) fn of(scan: &ScanInPass) -> Self {
        let variants = scan.work.variants_per_batch;
        let row_bytes = scan.row_bytes(Stage::FIRST_PASS) as f64;
        Self { decoding: variants * DECODING_BYTES, fitting: variants * row_bytes }
    }

    /// Returns the cost of running all of these in one job.
    pub(super) fn together(costs: impl Iterator<Item = Self>) -> Self {
        costs.fold(Self::default(), |a, b| Self {
            decoding: a.decoding.max(b.decoding),
            fitting: a.fitting + b.fitting,
        })
    }

    fn total(self) -> f64 {
        self.decoding + self.fitting
    }
}

/// Returns the company of each analyst, given the cost of each one's scans.
pub(super) fn companies(costs: &[BatchCost]) -> Vec<Company> {
    let shared = BatchCost::together(costs.iter().copied()).total();
    let is_light = |own: &BatchCost| shared > MAX_SLOWDOWN * costs.len() as f64 * own.total();
    costs.iter().map(|own| if is_light(own) { Company::Light } else { Company::Main }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_analyst_who_would_lose_much_by_sharing_is_light() {
        let count_light = |scans: &[u32]| {
            let cost =
                |&n: &u32| BatchCost { decoding: DECODING_BYTES, fitting: 60.0 * f64::from(n) };
            let all = companies(&Vec::from_iter(scans.iter().map(cost)));
            all.into_iter().filter(|&it| it == Company::Light).count()
        };
        assert_eq!([&[30][..], &[1; 20], &[10, 15], &[1, 5]].map(count_light), [0; 4]);
        assert_eq!([&[30, 1][..], &[250, 1, 2, 100]].map(count_light), [1, 2]);
    }
}
