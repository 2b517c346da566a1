//! Measures how fast each worker's threads are, compared with those of the site's other workers.
//!
//! The gateway takes the times itself, so a slow disk or network counts as a slow processor does.

use std::collections::BTreeMap;
use std::mem::Discriminant;
use std::time::Duration;

use cofit_regression::Work;
use tokio::time::Instant;

/// A worker is called slow below this share of the others' speed. Like machines differ by less.
pub(super) const MIN_NORMAL_SPEED: f64 = 0.6;
/// A worker is judged only once it has been busy for this many seconds of its threads' time.
const MIN_BUSY_SECONDS: f64 = 2.0;
/// The weight of a measurement falls to 1/e after each of a worker's threads has been busy this long.
const MEMORY: Duration = Duration::from_secs(60);

/// A kind of task. Costs are compared only within a kind.
pub(super) type WorkKind = Discriminant<Work>;

/// The time that one worker has lately spent on each kind of task, and the rows that it computed.
#[derive(Default)]
pub(super) struct SpeedMeter {
    costs: Vec<Cost>,
    /// The seconds of its threads' time since its last response.
    unassigned_seconds: f64,
    last_change: Option<Instant>,
}

struct Cost {
    kind: WorkKind,
    seconds: f64,
    rows: f64,
}

impl SpeedMeter {
    /// Counts the time since the last call, during which `busy_threads` threads had work.
    pub(super) fn advance(&mut self, busy_threads: usize, now: Instant) {
        let elapsed = self.last_change.replace(now).map_or(Duration::ZERO, |last| now - last);
        self.unassigned_seconds += busy_threads as f64 * elapsed.as_secs_f64();
    }

    /// Assigns the time since the last response to one that has computed this many rows. The first
    /// response of each kind is not counted, because the worker has prepared its designs for it.
    pub(super) fn record(&mut self, kind: WorkKind, rows: usize, threads: u32) {
        let seconds = std::mem::take(&mut self.unassigned_seconds);
        let kept = (-seconds / (MEMORY * threads).as_secs_f64()).exp();
        self.costs.iter_mut().for_each(|c| (c.seconds, c.rows) = (c.seconds * kept, c.rows * kept));
        match self.costs.iter_mut().find(|cost| cost.kind == kind) {
            Some(cost) => {
                (cost.seconds, cost.rows) = (cost.seconds + seconds, cost.rows + rows as f64)
            }
            None => self.costs.push(Cost { kind, seconds: 0.0, rows: 0.0 }),
        }
    }

    /// Forgets the time since the last response.
    pub(super) fn discard(&mut self) {
        self.unassigned_seconds = 0.0;
    }

    /// Returns the time that `other` would have needed for this worker's rows, divided by the time
    /// that this worker took.
    fn speed_against(&self, other: &Self) -> Option<f64> {
        let (mut expected, mut taken) = (0.0, 0.0);
        for mine in &self.costs {
            if let Some(theirs) = other.costs.iter().find(|c| c.kind == mine.kind && c.rows >= 1.0)
            {
                expected += mine.rows * theirs.seconds / theirs.rows;
                taken += mine.seconds;
            }
        }
        (taken >= MIN_BUSY_SECONDS).then(|| expected / taken)
    }
}

/// Returns the median of each worker's speeds against the others, for those that can be judged.
pub(super) fn relative_speeds<K: Copy + Ord>(meters: &[(K, &SpeedMeter)]) -> BTreeMap<K, f64> {
    let median = |&(key, meter): &(K, &SpeedMeter)| {
        let others = meters.iter().filter(|(other, _)| *other != key);
        let mut speeds = Vec::from_iter(others.filter_map(|(_, other)| meter.speed_against(other)));
        speeds.sort_by(f64::total_cmp);
        Some((key, *speeds.get(speeds.len().checked_sub(1)? / 2)?))
    };
    meters.iter().filter_map(median).collect()
}

#[cfg(test)]
mod tests {
    use std::mem::discriminant;

    use super::*;

    /// Returns a meter that has twice taken these times for 100 rows of one kind and these rows of another.
    fn meter(first_seconds: f64, second_seconds: f64, second_rows: usize) -> SpeedMeter {
        let mut meter = SpeedMeter::default();
        for _ in 0..2 {
            meter.unassigned_seconds = first_seconds;
            meter.record(discriminant(&Work::Expand(Vec::new())), 100, 1);
            meter.unassigned_seconds = second_seconds;
            meter.record(discriminant(&Work::Evaluate(Vec::new())), second_rows, 1);
        }
        meter
    }

    #[test]
    fn the_time_for_preparing_does_not_make_a_worker_with_fewer_tasks_slow() {
        let [few, many] = [4, 20].map(|tasks| {
            let mut meter = SpeedMeter { unassigned_seconds: 10.0, ..SpeedMeter::default() };
            for _ in 0..tasks {
                meter.unassigned_seconds += 1.0;
                meter.record(discriminant(&Work::Expand(Vec::new())), 100, 1);
            }
            meter
        });
        let speeds = relative_speeds(&[(0, &few), (1, &many)]);
        assert!((speeds[&0] - 1.0).abs() < 0.05, "{speeds:?}");
    }

    #[test]
    fn a_slow_worker_is_told_from_one_with_costlier_tasks() {
        let (usual, costly, slow) = (meter(1.0, 1.0, 10), meter(1.0, 9.0, 90), meter(3.0, 3.0, 10));
        let speeds = relative_speeds(&[(0, &usual), (1, &costly), (2, &slow), (3, &usual)]);
        assert!((speeds[&1] - 1.0).abs() < 0.05, "{speeds:?}");
        assert!((speeds[&2] - 1.0 / 3.0).abs() < 0.05, "{speeds:?}");
    }

    #[test]
    fn a_lone_or_barely_used_worker_is_not_judged() {
        let (busy, barely) = (meter(3.0, 3.0, 10), meter(0.1, 0.1, 10));
        assert!(relative_speeds(&[(0, &busy)]).is_empty());
        assert!(!relative_speeds(&[(0, &busy), (1, &barely)]).contains_key(&1));
    }
}
