//! Gives a ledger the rows that it lacks, from every copy that may have them.

use cofit_core::LogEntry;

use super::LedgerCopy;
use super::mend::mend_rows;
use super::set_aside::{open_all, salvage};
use crate::{Ledger, MissingBody, Result};

/// The most bodies that are filled in by one commit.
const MAX_FILLED_BODIES: usize = 128;

/// Which bodies of the sources are taken.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Search {
    /// Only sound ones are.
    Sound,
    /// If there is none, the damaged ones are searched for a flipped bit, which takes seconds for each.
    FlippedBits,
}

/// Gives `target` the `missing` bodies that `sources` have, or any database that it or they have set aside.
/// Returns how many it has found.
pub(super) async fn fill(
    target: &dyn Ledger,
    missing: &[MissingBody],
    sources: &[&LedgerCopy],
    search: Search,
) -> Result<usize> {
    let (mut set_aside, mut found) = (Vec::new(), 0);
    for source in sources {
        set_aside.extend(open_all(source).await.into_iter().flatten().filter_map(|it| it.1));
    }
    let sources = Vec::from_iter(sources.iter().copied().chain(&set_aside));
    for page in missing.chunks(MAX_FILLED_BODIES) {
        let mut bodies = Vec::new();
        for (wanted, mut body) in page.iter().zip(salvage(target, page).await) {
            if body.is_none() {
                body = find_body(&sources, wanted).await;
            }
            if body.is_none() && search == Search::FlippedBits {
                body = mend_body(&sources, wanted).await;
            }
            bodies.extend(body.map(|body| (wanted.sequence, body)));
        }
        if !bodies.is_empty() {
            found += bodies.len();
            target.fill(bodies).await?;
        }
    }
    target.checkpoint().await.map(|()| found)
}

/// Returns the body from the first of the `copies` in which it is sound.
pub(super) async fn find_body(copies: &[&LedgerCopy], wanted: &MissingBody) -> Option<Vec<u8>> {
    for copy in copies {
        if let Ok(Some(record)) = copy.record(wanted.sequence).await
            && LogEntry::body_digest(&record.content.body) == wanted.digest
        {
            return Some(record.content.body);
        }
    }
    None
}

async fn mend_body(copies: &[&LedgerCopy], wanted: &MissingBody) -> Option<Vec<u8>> {
    let mut searched = Vec::new();
    for copy in copies {
        let Ok(Some(record)) = copy.record(wanted.sequence).await else { continue };
        let damaged = LogEntry::body_digest(&record.content.body);
        if record.content.body_digest == Some(wanted.digest) && !searched.contains(&damaged) {
            searched.push(damaged);
            if let Some(body) = mend_rows(record.content.body, wanted.digest) {
                return Some(body);
            }
        }
    }
    None
}
