//! Saves a job's finished rounds, so that the job can go on from them in a later epoch.
//!
//! A job is a deterministic function of the site's inputs and of the totals. A later attempt runs it
//! from the start, and takes the saved total for as long as its own plaintext is the saved one. No key
//! or mask is saved. A site that has not restarted [still has the job's task](super::job_stage), which
//! skips the rounds that it has had.
//!
//! Nothing is synced. A file that is lost, short or damaged only makes its job start again.
//!
//! These rules keep a coordinator from learning anything by a replay:
//!
//! 1. When a site uploads a round, it appends the one before to the job's file: a digest of its own
//!    plaintext, the checked total and the transcript.
//! 2. Each record is chained to the one before, and each attempt writes a new file. Two attempts
//!    could otherwise mix their records.
//! 3. `Start` names the first attempt, and the number `k` of the last round that every site
//!    uploaded. If a site's first `k` records are short or differ, it replies `CannotResume`.
//! 4. The site then sets its transcript to `H("cofit 1 resumed job"; transcript, k, the saved
//!    transcript)`. So the masks cancel only if all sites replayed the same rounds of one attempt.
//!    Nothing is signed before such a round.
//! 5. The chain starts from a keyed digest of the subject, the site set, the charter and the state
//!    of the site's files. A coordinator could otherwise vary `k` to find the first round that an
//!    edit affects. It does learn that a site's files have changed, or that its rounds are lost.
//!
//! A job that replays waits only briefly for the history, since it skips the rounds that prevent a
//! deadlock. One coordinator's files take at most `peer_memory_mb`, and each is deleted when its
//! job ends, or after an hour.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::Digest;
use cofit_core::defence::Defence;
use cofit_masking::Contribution;
use cofit_protocol::site::JobId;
use serde::{Deserialize, Serialize};

use cofit_transport::blocking::run_blocking;

/// How long a file is kept after its last round, if no coordinator ends its job.
const MAX_AGE: Duration = Duration::from_secs(3600);
/// How often old files are deleted, and the others counted again.
const SWEEP_PERIOD: Duration = Duration::from_secs(60);
/// What a file counts for beside its bytes, which limits their number.
const FILE_OVERHEAD_BYTES: usize = 32 << 10;

/// The saved rounds of all jobs, with a folder for each coordinator.
pub struct RoundStore {
    root: PathBuf,
    /// The most bytes in one folder. Beyond it, jobs go on without saving their rounds.
    max_bytes: usize,
    used_bytes: Mutex<BTreeMap<PathBuf, Arc<AtomicUsize>>>,
}

/// The place of one job's rounds.
#[derive(Clone)]
pub struct RoundFile {
    path: PathBuf,
    max_bytes: usize,
    /// The bytes that its folder holds.
    used_bytes: Arc<AtomicUsize>,
}

/// One attempt's saved rounds: those that it replays, and the file to which it adds its own.
#[derive(Default)]
pub(crate) struct SavedRounds {
    to_replay: VecDeque<Round>,
    /// The newest live round. It is saved with the next upload, so every attempt ends with a live round.
    newest: Option<Round>,
    /// A digest of the job, its inputs and all rounds that are in the file.
    chain: Digest,
    writer: Option<(File, RoundFile)>,
}

#[derive(Serialize, Deserialize)]
struct Round {
    /// The digest of this site's plaintext.
    mine: Digest,
    /// The masking transcript after the round, which names the attempt that ran it.
    transcript: Digest,
    #[serde(with = "serde_bytes")]
    total: Vec<u8>,
}

/// The saved rounds are not those of this job on this site's present inputs.
pub(crate) struct CannotResume;

impl RoundStore {
    /// Creates a store under `state_dir`, which keeps up to `max_bytes` for each coordinator.
    pub fn new(state_dir: &Path, max_bytes: usize) -> Self {
        Self { root: state_dir.join("rounds"), max_bytes, used_bytes: Mutex::default() }
    }

    /// Returns the place for the job that `coordinator` first started under the id `first`.
    pub fn file(&self, coordinator: &str, first: JobId) -> RoundFile {
        let folder = self.root.join(format!("{:.16}", Digest::of("cofit folder", coordinator)));
        let used_bytes = self.used_bytes(&folder);
        RoundFile { path: folder.join(first.0.to_string()), max_bytes: self.max_bytes, used_bytes }
    }

    fn used_bytes(&self, folder: &Path) -> Arc<AtomicUsize> {
        self.used_bytes
            .lock()
            .expect("no holder panicked")
            .entry(folder.into())
            .or_default()
            .clone()
    }

    /// Deletes the files that are too old, for ever.
    pub async fn keep_sweeping(self: Arc<Self>) {
        loop {
            let store = self.clone();
            run_blocking(move || store.sweep()).await;
            tokio::time::sleep(SWEEP_PERIOD).await;
        }
    }

    fn sweep(&self) {
        let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
        for folder in entries(&self.root).map(|entry| entry.path()) {
            let kept_bytes = entries(&folder).filter_map(|file| {
                let metadata = file.metadata().ok()?;
                let age =
                    metadata.modified().ok()?.elapsed().unwrap_or_else(|ahead| ahead.duration());
                let is_deleted = age > MAX_AGE && fs::remove_file(file.path()).is_ok();
                (!is_deleted).then_some(FILE_OVERHEAD_BYTES + metadata.len() as usize)
            });
            self.used_bytes(&folder).store(kept_bytes.sum(), Relaxed);
        }
    }
}

impl RoundFile {
    /// Deletes the file, if it exists.
    pub fn delete(&self) {
        if let Ok(metadata) = self.path.metadata()
            && fs::remove_file(&self.path).is_ok()
        {
            let bytes = FILE_OVERHEAD_BYTES + metadata.len() as usize;
            _ = self
                .used_bytes
                .fetch_update(Relaxed, Relaxed, |used| Some(used.saturating_sub(bytes)));
        }
    }

    fn charge(&self, bytes: usize) -> io::Result<()> {
        let within = |used: usize| Some(used + bytes).filter(|&sum| sum <= self.max_bytes);
        let charged = self.used_bytes.fetch_update(Relaxed, Relaxed, within);
        charged.map(drop).map_err(|_| io::Error::other("they would exceed `peer_memory_mb`"))
    }

    /// Replaces the file by a new one with these `records`. An earlier attempt that is still running
    /// then writes to a file without a name, so no two attempts ever mix their rounds.
    fn replace(&self, records: &[u8]) -> io::Result<File> {
        cofit_core::private_folder::create_dir_all(cofit_core::durable::folder_of(&self.path))?;
        if Defence::UnmixedRounds.is_enabled() {
            self.delete();
        }
        self.charge(FILE_OVERHEAD_BYTES + records.len())?;
        let mut options = File::options();
        options.append(true).create(true).create_new(Defence::UnmixedRounds.is_enabled());
        let mut file = options.open(&self.path)?;
        file.set_len(0)?;
        file.write_all(records).map(|()| file)
    }
}

impl SavedRounds {
    /// Starts an attempt that replays the first `rounds` rounds in `file`, and drops any later ones.
    ///
    /// `origin` is a keyed digest of the job, its site set and this site's inputs. It starts the chain
    /// of digests, so a change is refused whichever round it would affect.
    pub(crate) fn open(file: RoundFile, origin: Digest, rounds: u32) -> Result<Self, CannotResume> {
        let bytes = if rounds == 0 { Vec::new() } else { fs::read(&file.path).unwrap_or_default() };
        let (mut saved, mut rest) = (Self { chain: origin, ..Self::default() }, &bytes[..]);
        for _ in 0..rounds {
            let ((round, link), after): ((Round, Digest), _) =
                postcard::take_from_bytes(rest).map_err(|_| CannotResume)?;
            if saved.link(&round) != link {
                return Err(CannotResume);
            }
            saved.to_replay.push_back(round);
            rest = after;
        }
        let writer = file.replace(&bytes[..bytes.len() - rest.len()]).inspect_err(log_failure);
        Ok(Self { writer: writer.ok().map(|writer| (writer, file)), ..saved })
    }

    /// Adds `round` to the chain, which ties it to all rounds before it, and so to its number.
    fn link(&mut self, round: &Round) -> Digest {
        let total = Digest::of_bytes("cofit saved total", &round.total);
        let link =
            Digest::of("cofit saved round", &(self.chain, round.mine, round.transcript, total));
        if Defence::UnmixedRounds.is_enabled() {
            self.chain = link;
        }
        link
    }

    /// Returns the masking transcript after the last round that is still to be replayed, if any is.
    pub(crate) fn last_transcript(&self) -> Option<Digest> {
        self.to_replay.back().map(|round| round.transcript)
    }

    /// Skips the rounds that a task has had already, after which it had these `transcripts`. It fails if the
    /// file has another attempt's.
    pub(crate) fn skip(&mut self, transcripts: &[Digest]) -> Result<(), CannotResume> {
        let is_same = |own| self.to_replay.pop_front().is_some_and(|it| it.transcript == own);
        transcripts.iter().copied().all(is_same).then_some(()).ok_or(CannotResume)
    }

    /// Returns the next saved total and the transcript after it, or `None` if all have been replayed.
    pub(crate) fn replay(
        &mut self,
        mine: &Contribution,
    ) -> Option<Result<(Contribution, Digest), CannotResume>> {
        let round = self.to_replay.pop_front()?;
        let is_same = round.mine == mine.digest();
        let total = mine.total_from_bytes(&round.total).filter(|_| is_same);
        Some(total.map(|total| (total, round.transcript)).ok_or(CannotResume))
    }

    /// Notes a live round whose total has passed its check. `mine` is the digest of the plaintext, and
    /// `total` has the bytes that the masking gives for saving.
    pub(crate) fn note(&mut self, mine: Digest, transcript: Digest, total: Vec<u8>) {
        self.newest = Some(Round { mine, transcript, total });
    }

    /// Appends the round that was noted last. After a failure the job saves nothing more.
    pub(crate) fn save(&mut self) {
        let Some(round) = self.newest.take() else { return };
        let record = postcard::to_stdvec(&(&round, self.link(&round))).expect("a round serialises");
        self.writer.take_if(|(writer, file)| {
            let written = file.charge(record.len()).and_then(|()| writer.write_all(&record));
            written.inspect_err(log_failure).is_err()
        });
    }
}

fn log_failure(error: &io::Error) {
    tracing::debug!("cannot save a job's rounds, so a restart would repeat them: {error}");
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    const ORIGIN: Digest = Digest([1; 32]);

    fn words(value: i64) -> Contribution {
        Contribution::Words(vec![value; 100])
    }

    fn run(saved: &mut SavedRounds, mine: i64, total: i64) {
        saved.note(
            words(mine).digest(),
            Digest([total as u8; 32]),
            total.to_le_bytes().repeat(100),
        );
        saved.save();
    }

    /// Returns whether `file` gives `totals` to a site whose plaintext is always 1.
    fn replays(file: &RoundFile, totals: &[i64]) -> bool {
        SavedRounds::open(file.clone(), ORIGIN, totals.len() as u32).is_ok_and(|mut saved| {
            let mut next = || saved.replay(&words(1)).unwrap().ok().map(|it| it.0);
            totals.iter().all(|&total| next() == Some(words(total)))
        })
    }

    /// Returns a store whose job 7 has three saved rounds, and the attempt that saved them.
    fn store(max_bytes: usize) -> (tempfile::TempDir, RoundStore, RoundFile, SavedRounds) {
        let folder = tempfile::tempdir().unwrap();
        let store = RoundStore::new(folder.path(), max_bytes);
        let file = store.file("main", JobId(7));
        let mut saved = SavedRounds::open(file.clone(), ORIGIN, 0).ok().unwrap();
        [10, 11, 12].into_iter().for_each(|total| run(&mut saved, 1, total));
        (folder, store, file, saved)
    }

    #[test]
    fn rounds_are_replayed_only_for_the_same_origin_and_plaintext() {
        let (_folder, _, file, _) = store(usize::MAX / 2);
        assert!(SavedRounds::open(file.clone(), Digest([2; 32]), 1).is_err());
        assert!(!replays(&file, &[10, 11, 12, 13]) && replays(&file, &[10, 11, 12]));
        let mut saved = SavedRounds::open(file.clone(), ORIGIN, 2).ok().unwrap();
        assert!(saved.replay(&words(2)).unwrap().is_err());
        assert!(!replays(&file, &[10, 11, 12]), "a shorter replay drops the later rounds");
    }

    #[test]
    fn a_task_skips_only_the_rounds_that_it_has_had_itself() {
        let (_folder, _, file, _) = store(usize::MAX / 2);
        let open = || SavedRounds::open(file.clone(), ORIGIN, 3).ok().unwrap();
        assert!(open().skip(&[Digest([10; 32]), Digest([21; 32])]).is_err());
        let mut saved = open();
        assert!(saved.skip(&[Digest([10; 32]), Digest([11; 32])]).is_ok());
        assert!(saved.replay(&words(1)).unwrap().is_ok_and(|it| it.0 == words(12)));
    }

    #[test]
    fn an_earlier_attempt_cannot_add_to_a_later_ones_file() {
        let (_folder, _, file, mut earlier) = store(usize::MAX / 2);
        let mut later = SavedRounds::open(file.clone(), ORIGIN, 3).ok().unwrap();
        run(&mut earlier, 1, 13);
        run(&mut later, 1, 23);
        assert!(replays(&file, &[10, 11, 12, 23]));
    }

    #[test]
    fn a_file_that_is_damaged_short_or_reordered_is_refused() {
        let (_folder, _, file, _) = store(usize::MAX / 2);
        let whole = fs::read(&file.path).unwrap();
        let [first, second, third] =
            [0, 1, 2].map(|n| whole.chunks(whole.len() / 3).nth(n).unwrap());
        let mut wrong = vec![[second, first, third].concat(), [first, first, third].concat()];
        for at in 0..whole.len() {
            wrong.extend([whole[..at].to_vec(), whole.clone()]);
            wrong.last_mut().unwrap()[at] ^= 4;
        }
        for bytes in wrong {
            fs::write(&file.path, bytes).unwrap();
            assert!(SavedRounds::open(file.clone(), ORIGIN, 3).is_err());
        }
    }

    #[test]
    fn a_coordinators_files_stay_within_its_budget_and_go_after_an_hour() {
        let (_folder, store, file, mut saved) = store(FILE_OVERHEAD_BYTES + 4000);
        (0..100).for_each(|_| run(&mut saved, 1, 13));
        assert!(file.path.metadata().unwrap().len() <= 4000);
        let has_room = |coordinator| {
            let opened = SavedRounds::open(store.file(coordinator, JobId(8)), ORIGIN, 0);
            opened.is_ok_and(|saved| saved.writer.is_some())
        };
        store.sweep();
        assert!(!has_room("main") && has_room("standby"));
        File::open(&file.path).unwrap().set_modified(SystemTime::now() - 2 * MAX_AGE).unwrap();
        store.sweep();
        assert!(!file.path.exists() && has_room("main"));
    }
}
