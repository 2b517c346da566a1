//! Finds a site's patterns of missing calls during a freeze's vote on alleles, and not after it.
//!
//! The patterns must leave out the variants that the site will set aside. So the search stays behind the vote, where
//! the workers still have the records in their page cache, and guesses which outvoted variants those will be. It is
//! used only if every guess proves right.

use std::collections::BTreeSet;

use cofit_core::{CHUNK_VARIANTS, Digest, VariantIndex};
use cofit_disclosure::MissingCalls;
use cofit_transport::{AbortOnDrop, spawn};
use cofit_worker::messages::PinnedChunk;
use tokio::sync::watch;

use super::freeze_steps::FreezeSteps;
use crate::blocking::block_in_place_future;

/// The chunks after which the search is saved. At most this many are also left when the vote ends.
const CHUNKS_PER_STEP: usize = 2048;
const STEP: &str = "patterns";

/// The number of chunks that have been merged, their digest, and their patterns.
type Progress = (usize, Digest, MissingCalls);

/// The chunks as they are to be read.
struct Chunks {
    all: Vec<PinnedChunk>,
    /// How many of the first are final.
    judged: usize,
}

/// A search that is under way.
pub(super) struct EarlyPatterns {
    chunks: watch::Sender<Chunks>,
    /// The only outvoted variants that will be missing, or `None` if all will.
    may_be_missing: Option<BTreeSet<VariantIndex>>,
    task: AbortOnDrop<MissingCalls>,
}

impl EarlyPatterns {
    /// Starts a search of `all` chunks, which will also hide the outvoted variants that `may_be_missing`. `merge` adds
    /// the patterns of some chunks to those before.
    pub(super) fn start<F: Future<Output = MissingCalls> + Send + 'static>(
        all: Vec<PinnedChunk>,
        may_be_missing: Option<BTreeSet<VariantIndex>>,
        steps: &FreezeSteps,
        merge: impl Fn(MissingCalls, Vec<PinnedChunk>) -> F + Send + 'static,
    ) -> Self {
        let (chunks, watched) = watch::channel(Chunks { all, judged: 0 });
        let task = spawn(block_in_place_future(search(watched, steps.clone(), merge)));
        Self { chunks, may_be_missing, task }
    }

    /// Notes the last `outvoted` variants before `end`.
    pub(super) fn note_judged(&self, end: VariantIndex, outvoted: &BTreeSet<VariantIndex>) {
        let is_missing =
            |it: &&_| self.may_be_missing.as_ref().is_none_or(|some| some.contains(it));
        self.chunks.send_modify(|Chunks { all, judged }| {
            for variant in outvoted.iter().filter(is_missing) {
                all[(variant / CHUNK_VARIANTS) as usize].hidden |= 1 << (variant % CHUNK_VARIANTS);
            }
            *judged = (end / CHUNK_VARIANTS) as usize;
        });
    }

    /// Returns the future patterns of the `wanted` chunks, unless the search has been of others.
    pub(super) fn finish(self, wanted: &[PinnedChunk]) -> Option<AbortOnDrop<MissingCalls>> {
        let is_right = self.chunks.borrow().all == wanted;
        is_right.then(|| {
            self.chunks.send_modify(|chunks| chunks.judged = chunks.all.len());
            self.task
        })
    }
}

/// Merges the patterns of the chunks as they are judged. It goes on from a saved search of the same first chunks.
async fn search<F: Future<Output = MissingCalls>>(
    mut chunks: watch::Receiver<Chunks>,
    steps: FreezeSteps,
    merge: impl Fn(MissingCalls, Vec<PinnedChunk>) -> F,
) -> MissingCalls {
    let digest = |chunks: &[PinnedChunk]| Digest::of("cofit chunks with patterns", chunks);
    let (count, mut done, mut found) = (chunks.borrow().all.len(), 0, MissingCalls::default());
    if let Some((saved, known, patterns)) = steps.read::<Progress>(&STEP)
        && digest(&first_judged(&mut chunks, saved.min(count)).await) == known
    {
        (done, found) = (saved, patterns);
    }
    while done < count {
        let first = first_judged(&mut chunks, count.min(done + CHUNKS_PER_STEP)).await;
        found = merge(found, first[done..].into()).await;
        done = first.len();
        if done < count {
            steps.write(&STEP, &(done, digest(&first), &found));
        }
    }
    found
}

/// Waits until the first `count` chunks have been judged, and returns them.
async fn first_judged(chunks: &mut watch::Receiver<Chunks>, count: usize) -> Vec<PinnedChunk> {
    let judged = chunks.wait_for(|it| it.judged >= count).await.map(|it| it.all[..count].into());
    match judged {
        Ok(first) => first,
        // The task is about to be aborted.
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use parking_lot::Mutex;

    use super::*;

    const CHUNKS: u32 = 2 * CHUNKS_PER_STEP as u32 + 5;

    /// Returns all chunks, with the first variant hidden in one of them.
    fn chunks(hiding: Option<u32>) -> Vec<PinnedChunk> {
        let chunk = |number| PinnedChunk {
            number,
            digest: Digest::default(),
            hidden: (hiding == Some(number)).into(),
        };
        (0..CHUNKS).map(chunk).collect()
    }

    /// Starts a search whose vote has passed its first step, and has `outvoted` the first variant of one chunk.
    /// Also returns the chunks that it reads.
    async fn begun(
        steps: &FreezeSteps,
        outvoted: u32,
    ) -> (EarlyPatterns, Arc<Mutex<Vec<PinnedChunk>>>) {
        let read = Arc::<Mutex<Vec<_>>>::default();
        let noted = read.clone();
        let search = EarlyPatterns::start(chunks(None), None, steps, move |found, chunks| {
            noted.lock().extend(chunks);
            std::future::ready(found)
        });
        let end = (CHUNKS_PER_STEP as u32 + 9) * CHUNK_VARIANTS;
        search.note_judged(end, &[outvoted * CHUNK_VARIANTS].into());
        tokio::time::sleep(Duration::from_secs(1)).await;
        (search, read)
    }

    #[tokio::test(start_paused = true)]
    async fn the_search_follows_the_vote_and_goes_on_after_a_restart_if_it_hides_the_same() {
        let folder = tempfile::tempdir().unwrap();
        let steps = FreezeSteps::open(folder.path(), Digest::default());
        let (search, read) = begun(&steps, 3).await;
        assert!(*read.lock() == chunks(Some(3))[..CHUNKS_PER_STEP]);
        assert!(search.finish(&chunks(None)).is_none());

        for (outvoted, first_read) in [(3, CHUNKS_PER_STEP), (4, 0)] {
            let ((search, read), all) = (begun(&steps, outvoted).await, chunks(Some(outvoted)));
            search.finish(&all).unwrap().await;
            assert!(*read.lock() == all[first_read..]);
        }
    }
}
