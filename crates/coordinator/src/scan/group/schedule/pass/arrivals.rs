//! Makes an analyst's new scans wait for the others that are being admitted, so that they start together.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use super::MemberId;

/// For how long after their first job the scans still pause for others that are being admitted. It covers
/// a script that submits its scans with one command each.
const MAX_PAUSE_AGE: Duration = Duration::from_secs(5);
/// So many scans wait for no others. They share the decoding of a chunk nearly as well as any number.
const ENOUGH_SCANS: usize = 32;
/// The first scan waits for at most this many times as long as for any one admission.
const MAX_WAIT_FACTOR: u32 = 3;

/// The scans of one analyst in one pass.
#[derive(Default)]
pub(super) struct Arrivals {
    in_admission: BTreeSet<MemberId>,
    pub joined: BTreeSet<MemberId>,
    /// When the first and the last scan joined, and how many did, since the analyst last had no batch left.
    joins: Option<(Instant, Instant, usize)>,
    first_job: Option<Instant>,
}

impl Arrivals {
    /// Notes a scan that is being admitted. It begins a new wait if the analyst `is_idle`.
    pub(super) fn reserve(&mut self, id: MemberId, is_idle: bool) {
        self.in_admission.insert(id);
        if is_idle {
            (self.joins, self.first_job) = (None, None);
        }
    }

    pub(super) fn join(&mut self, id: MemberId, now: Instant) {
        self.in_admission.remove(&id);
        self.joined.insert(id);
        let (first, _, count) = self.joins.unwrap_or((now, now, 0));
        self.joins = Some((first, now, count + 1));
    }

    pub(super) fn leave(&mut self, id: MemberId) {
        self.in_admission.remove(&id);
        if self.joined.remove(&id) && self.joined.is_empty() {
            (self.joins, self.first_job) = (None, None);
        }
    }

    pub(super) fn note_job(&mut self, now: Instant) {
        self.first_job.get_or_insert(now);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.joined.is_empty() && self.in_admission.is_empty()
    }

    /// Returns whether the scans are new and few, and should wait for those that are being admitted. They
    /// give up if none joins within `patience`.
    pub(super) fn awaits_admission(&self, patience: Duration, now: Instant) -> bool {
        !self.in_admission.is_empty()
            && self.first_job.is_none_or(|at| now - at < MAX_PAUSE_AGE)
            && self.joins.is_some_and(|(first, last, count)| {
                count < ENOUGH_SCANS
                    && now - last < patience
                    && now - first < MAX_WAIT_FACTOR * patience
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(20);

    #[test]
    fn only_new_scans_wait_for_an_admission_and_not_for_ever() {
        let (mut arrivals, start) = (Arrivals::default(), Instant::now());
        arrivals.join(MemberId(0), start);
        arrivals.reserve(MemberId(1), false);
        let later = start + PATIENCE;
        assert!(arrivals.awaits_admission(PATIENCE, start));
        assert!(!arrivals.awaits_admission(PATIENCE, later));

        arrivals.note_job(later);
        arrivals.join(MemberId(2), later);
        assert!(arrivals.awaits_admission(PATIENCE, later));
        assert!(!arrivals.awaits_admission(PATIENCE, later + MAX_PAUSE_AGE));
    }

    #[test]
    fn a_thousand_admissions_do_not_keep_the_first_scans_waiting() {
        for (interval, joined) in [(PATIENCE / 100, ENOUGH_SCANS), (PATIENCE / 2, 7)] {
            let (mut arrivals, start) = (Arrivals::default(), Instant::now());
            (0..1000).for_each(|id| arrivals.reserve(MemberId(id), true));
            let starts = |&id: &u32| {
                arrivals.join(MemberId(id.into()), start + interval * id);
                !arrivals.awaits_admission(PATIENCE, start + interval * id)
            };
            assert_eq!((0..1000).find(starts), Some(joined as u32 - 1));
        }
    }
}
