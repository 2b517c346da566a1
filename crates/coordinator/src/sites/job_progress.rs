//! Measures how far a job has ever come, so that work which is only repeated does not pass for progress.

use std::collections::BTreeMap;
use std::sync::Mutex;

use cofit_core::SiteName;

use crate::lock;

/// The furthest that any attempt at a job has come, including attempts that started afresh.
#[derive(Default)]
pub(crate) struct JobProgress(Mutex<Furthest>);

#[derive(Default)]
struct Furthest {
    rounds: u32,
    steps: BTreeMap<SiteName, u32>,
}

impl JobProgress {
    /// Notes that every site has uploaded this many rounds of one attempt.
    pub(super) fn note_rounds(&self, rounds: u32) {
        let mut furthest = lock(&self.0);
        furthest.rounds = furthest.rounds.max(rounds);
    }

    /// Notes that `site` has taken this many steps of a computation without rounds.
    pub(super) fn note_steps(&self, site: &SiteName, steps: u32) {
        let mut furthest = lock(&self.0);
        let most = furthest.steps.entry(site.clone()).or_default();
        *most = steps.max(*most);
    }

    /// Returns a number that rises whenever the job comes further than before.
    pub(crate) fn total(&self) -> u64 {
        let furthest = lock(&self.0);
        furthest.steps.values().chain([&furthest.rounds]).map(|&count| u64::from(count)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_rounds_and_steps_are_no_progress() {
        let (progress, site) = (JobProgress::default(), SiteName::from("a"));
        let totals = [(5, 3), (2, 1), (5, 3), (1, 4), (6, 0)].map(|(rounds, steps)| {
            progress.note_rounds(rounds);
            progress.note_steps(&site, steps);
            progress.total()
        });
        assert_eq!(totals, [8, 8, 8, 9, 10]);
    }
}
