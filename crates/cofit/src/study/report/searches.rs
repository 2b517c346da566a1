//! Runs several scans' searches for signals together.
//!
//! A step of one search mostly waits for the sites' rounds. So the searches take turns, and while the command waits for
//! one's steps, the sites admit and fit the others' too. They are handed back in the order in which they began.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use cofit_client::{Analyst, Error};

use crate::scan::stepwise::{Locus, Search, Source};

/// The most searches that run together. The value is a choice, which `journal/study-report.md` measures.
const MAX_SEARCHES: usize = 16;
/// The most rows that their scans have before no more are read. They take about 2 GB of the temporary folder.
const MAX_ROWS: u64 = 40_000_000;

/// The searches that have not been handed back, the oldest first.
#[derive(Default)]
pub(super) struct Searches(VecDeque<Entry>);

struct Entry {
    place: usize,
    source: Arc<Source>,
    search: Result<Search>,
    is_running: bool,
}

/// A search that has ended.
pub(super) struct Searched {
    /// The place of its scan in the study.
    pub place: usize,
    pub source: Arc<Source>,
    pub loci: Result<Vec<Locus>>,
}

impl Entry {
    /// Takes a turn, and keeps an error for the report unless no coordinator answers.
    async fn advance(&mut self, analyst: &mut Analyst) -> Result<()> {
        let Some(search) = self.search.as_mut().ok().filter(|_| self.is_running) else {
            return Ok(());
        };
        match search.advance(analyst).await {
            Ok(is_running) => self.is_running = is_running,
            Err(error) => (self.search, self.is_running) = (Err(unless_outage(error)?), false),
        }
        Ok(())
    }
}

fn unless_outage(error: anyhow::Error) -> Result<anyhow::Error> {
    if matches!(error.downcast_ref(), Some(Error::Unavailable(_))) { Err(error) } else { Ok(error) }
}

impl Searches {
    /// Submits the first steps for the scan at this `place` of the study.
    pub(super) async fn start(
        &mut self,
        analyst: &mut Analyst,
        place: usize,
        source: Arc<Source>,
    ) -> Result<()> {
        let search = match Search::of_all_regions(analyst, source.clone()).await {
            Err(error) => Err(unless_outage(error)?),
            search => search,
        };
        let mut entry = Entry { place, source, is_running: search.is_ok(), search };
        entry.advance(analyst).await?;
        self.0.push_back(entry);
        Ok(())
    }

    /// Returns the oldest search if it has ended. It first waits for that if there is no room for another, or if
    /// the caller `wants_all`.
    pub(super) async fn make_room(
        &mut self,
        analyst: &mut Analyst,
        wants_all: bool,
    ) -> Result<Option<Searched>> {
        let rows: u64 = self.0.iter().map(|it| u64::from(it.source.results.list.len())).sum();
        let must_wait = wants_all || self.0.len() >= MAX_SEARCHES || rows >= MAX_ROWS;
        while must_wait && self.0.front().is_some_and(|it| it.is_running) {
            for entry in &mut self.0 {
                entry.advance(analyst).await?;
            }
        }
        let has_ended = self.0.front().is_some_and(|it| !it.is_running);
        let ended = if has_ended { self.0.pop_front() } else { None };
        Ok(ended.map(|Entry { place, source, search, .. }| Searched {
            place,
            source,
            loci: search.map(Search::into_loci),
        }))
    }
}
