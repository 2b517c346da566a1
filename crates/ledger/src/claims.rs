//! Verifies which and how many variants a scan has published.
//!
//! A database stores that in each batch's list, in a running count and in the claims. No hash covers
//! the last two, or the indices that find the batches, so they are compared with the lists.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::record::bitmap;
use crate::variants::{count, words, words_of_run};
use crate::{LedgerError, LedgerRecord, PublishedCount, RecordFilter, Result};

/// A scan's claims and batches as they are stored, as of one moment.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredClaims {
    /// The index and the bits of each claimed word.
    pub claims: Vec<(u32, i64)>,
    /// The first and the last word of each claimed run.
    pub runs: Vec<(u32, u32)>,
    /// The running count and the list of variants of each batch, in order.
    pub lists: Vec<(u64, String)>,
}

impl StoredClaims {
    pub(crate) fn count(&self) -> u64 {
        self.lists.last().map_or(0, |(count, _)| *count)
    }

    fn claimed_words(&self) -> impl Iterator<Item = (u32, i64)> {
        self.claims.iter().copied().chain(self.runs.iter().copied().flat_map(words_of_run))
    }

    /// Fails unless the three records of the published variants agree.
    pub(crate) fn verify(&self, scan: &str) -> Result<()> {
        let lists = || self.lists.iter().map(|(_, variants)| variants.as_str());
        let is_sound = self.count() == lists().map(count).sum::<u64>()
            && union(self.claimed_words()) == union(lists().flat_map(words));
        if is_sound { Ok(()) } else { Err(damaged_claims(scan)) }
    }

    pub(crate) fn verified_bitmap(self, scan: &str) -> Result<Vec<u64>> {
        self.verify(scan)?;
        bitmap(self.claimed_words())
    }
}

fn union(words: impl Iterator<Item = (u32, i64)>) -> BTreeMap<u32, i64> {
    let mut union = BTreeMap::new();
    words.for_each(|(word, bits)| *union.entry(word).or_default() |= bits);
    union
}

/// Returns a scan's progress from its two newest batches, newest first.
pub(crate) fn progress(scan: &str, newest: Vec<LedgerRecord>) -> Result<PublishedCount> {
    let mut newest =
        RecordFilter::Batches(scan.into()).verify(newest.into_iter().rev().collect())?;
    let Some(last) = newest.pop() else { return Ok(PublishedCount::default()) };
    if newest.is_empty() && last.published != last.content.variant_count() {
        return Err(damaged_claims(scan));
    }
    Ok(PublishedCount { published: last.published, note: last.content.note })
}

pub(crate) fn damaged_claims(scan: &str) -> LedgerError {
    LedgerError::damaged(format!("its record of the variants of scan {scan} is damaged"))
}
