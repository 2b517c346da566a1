//! Reads a site's list of the participants who have withdrawn their consent, and remembers every
//! entry for good.
//!
//! It fails closed: while an entry could mean somebody who would be analysed, that person is left
//! out, or reading the list is an error.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

use cofit_core::Digest;

use super::entries::{ListEntry, SampleIndex, entries, is_remark};
use super::listed_families::ListedFamilies;
use super::settled_entries::{ChangeTime, Settlements};
use super::withdrawal_record::{
    RememberedEntry, RememberedWithdrawals, WithdrawalDecisions, WithdrawalDoubt,
};
use super::{
    CopyStatus, GenotypedSamples, PhenotypeFiles, WithdrawalCopy, Withdrawn, is_there, remembered,
};
use crate::table::TableErrorKind;
use crate::{TableError, text};

/// The list's usual name.
const FILE_NAME: &str = "withdrawn.txt";

/// A site's withdrawal list, together with all that it has ever said.
pub struct WithdrawalList {
    path: PathBuf,
    is_required: bool,
    phenotypes: PathBuf,
    /// The places where the site's staff may put a list, in the belief that it is read.
    usual_places: [PathBuf; 2],
    /// The two copies of the record, so that losing either directory forgets nobody.
    copies: [PathBuf; 2],
    /// The decisions that the operator's commands write, and the gateway's copy of them.
    decision_copies: [PathBuf; 2],
    /// Where the gateway tells the operator's command which decisions the ledger has published.
    receipt_path: PathBuf,
    copy_status: CopyStatus,
    /// The decisions that this gateway shares with the site's other one, if there is one.
    settlements: Option<Settlements>,
    state: Mutex<State>,
}

/// What a [`WithdrawalList`] has read.
#[derive(Default)]
pub(super) struct State {
    /// The record, once it has been loaded.
    pub record: Option<RememberedWithdrawals>,
    /// The digest of each copy's bytes, if it is known to hold `record`.
    pub saved: [Option<Digest>; 2],
    pub decisions: WithdrawalDecisions,
    /// The list's bytes when they were last read, and the number of each line that is not blank.
    pub last_read: Option<(Vec<u8>, BTreeMap<String, usize>)>,
    /// The list's change time when it was last read.
    pub changed_at: Option<ChangeTime>,
    /// The last change time for which [`Settlements`] has noted the entries.
    pub noted_change: Option<ChangeTime>,
    /// The phenotype file's change time, if `resolved` has a doubt about an FID that this file left open.
    unconfirmed_at: Option<Option<ChangeTime>>,
    /// The samples that the record names, for the cohort with this digest.
    resolved: Option<(Digest, Arc<Withdrawn>)>,
}

impl State {
    /// Iterates over the entries that the list has or has ever had, and that are obeyed.
    fn obeyed(&self) -> impl Iterator<Item = &String> {
        let entries = self.record.iter().flat_map(|record| &record.entries);
        entries.filter(|(text, entry)| !self.decisions.has_forgotten(text, entry)).map(|it| it.0)
    }

    fn digest(&self) -> Digest {
        Digest::of("cofit withdrawals", &Vec::from_iter(self.obeyed()))
    }
}

fn change_time(path: &Path) -> Option<ChangeTime> {
    path.metadata().ok().map(|it| (it.ctime(), it.ctime_nsec()))
}

fn file_digest(path: &Path) -> Option<Digest> {
    std::fs::read(path).ok().map(|bytes| Digest::of_bytes("cofit withdrawal record", &bytes))
}

impl WithdrawalList {
    /// Describes the list at `path`, or else an optional `withdrawn.txt` beside the `phenotypes`.
    /// Its entries are remembered under both `history_dir` and `state_dir`.
    pub fn new(
        path: Option<&Path>,
        phenotypes: &Path,
        history_dir: &Path,
        state_dir: &Path,
    ) -> Self {
        Self {
            path: path.map_or_else(|| phenotypes.with_file_name(FILE_NAME), Path::to_owned),
            is_required: path.is_some(),
            phenotypes: phenotypes.into(),
            usual_places: [phenotypes, state_dir].map(|beside| beside.with_file_name(FILE_NAME)),
            copies: [history_dir, state_dir].map(|dir| remembered::folder(dir).join("withdrawn")),
            decision_copies: [history_dir, state_dir]
                .map(|dir| remembered::folder(dir).join("withdrawal-decisions")),
            receipt_path: remembered::folder(history_dir).join("published-decisions"),
            copy_status: CopyStatus::new(history_dir),
            settlements: None,
            state: Mutex::default(),
        }
    }

    /// Has the list follow the operator's decisions at the site's other gateway, and describe its own for that
    /// one. Both must give the same secret `key`.
    pub fn shared(self, key: Digest) -> Self {
        let memory_dir = cofit_core::durable::folder_of(&self.copies[0]);
        Self { settlements: Some(Settlements::new(memory_dir, key)), ..self }
    }

    /// Returns what is known at the site about the ledger's copy of the list.
    pub fn copy_status(&self) -> &CopyStatus {
        &self.copy_status
    }

    /// Reads the list, saves any entries that are new, and returns [`Withdrawn::last_edit`]. This is
    /// for a site that does not know its samples yet.
    ///
    /// # Errors
    ///
    /// Fails if the list or the record of earlier entries cannot be read, or if the record cannot be
    /// saved. The site must then send nothing about its participants.
    pub fn refresh(&self) -> Result<u32, TableError> {
        let state = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        self.refresh_state(state)?;
        self.save(state)?;
        self.check_for_other_lists(state, None)?;
        Ok(state.record.as_ref().map_or(0, RememberedWithdrawals::last_edit))
    }

    /// Takes in the withdrawals of `copy` that the site has lost, and returns their number. The next
    /// reading saves them.
    ///
    /// `was_away` says that the site has not followed the copy up to now. The operator must then
    /// repeat any decision to forget an entry of the copy, unless the copy has that decision too.
    ///
    /// # Errors
    ///
    /// Fails if the list or the record of earlier entries cannot be read.
    pub fn restore(&self, copy: &WithdrawalCopy, was_away: bool) -> Result<usize, TableError> {
        let state = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if state.record.is_none() && *copy != WithdrawalCopy::default() {
            self.copies.iter().for_each(|path| remembered::set_aside_if_damaged(path));
        }
        self.refresh_state(state)?;
        let mut record = state.record.clone().unwrap_or_default();
        let restored = copy.restore(&mut record, &mut state.decisions, was_away);
        if state.record.as_ref() != Some(&record) {
            (state.record, state.resolved, state.saved) = (Some(record), None, [None; 2]);
        }
        if let Some(settlements) = &self.settlements {
            settlements.note_restored(&restored)?;
            // It may change the state although it fails.
            let has_changed = settlements.exchange(state, copy);
            if has_changed != Ok(false) {
                (state.resolved, state.saved) = (None, [None; 2]);
            }
            has_changed?;
        }
        Ok(restored.len())
    }

    /// Returns what `copy` lacks of the withdrawals as they were last read, if it lacks anything.
    pub fn lacking_in(&self, copy: &WithdrawalCopy) -> Option<WithdrawalCopy> {
        let state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        copy.lacking(state.record.as_ref()?, &state.decisions)
    }

    /// Leaves a receipt for the entries and the operator's decisions that the ledger's published `copy` has.
    ///
    /// # Errors
    ///
    /// Fails if the receipt cannot be saved.
    pub fn write_receipt(&self, copy: &WithdrawalCopy) -> Result<(), TableError> {
        let state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        self.copy_status.note_published(copy.obeyed())?;
        let published = copy.shared(&state.decisions);
        if published.forgotten.is_empty() || published == self.load_receipt() {
            return Ok(());
        }
        remembered::save(&self.receipt_path, &published)
    }

    /// Deletes the receipt, which may be an old disk's. A gateway that is connected writes it again.
    ///
    /// # Errors
    ///
    /// Fails if there is a receipt that cannot be deleted.
    pub fn discard_receipt(&self) -> Result<(), TableError> {
        match std::fs::remove_file(&self.receipt_path) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                let kind = TableErrorKind::RecordUnwritable(error.to_string());
                Err(TableError::new(&self.receipt_path, kind))
            }
            _ => Ok(()),
        }
    }

    fn load_receipt(&self) -> WithdrawalDecisions {
        remembered::load(&self.receipt_path).ok().flatten().unwrap_or_default()
    }

    /// Returns a digest of the entries that the list has or has ever had, and that are obeyed.
    ///
    /// # Errors
    ///
    /// Fails if the list or the record of earlier entries cannot be read.
    pub fn digest(&self) -> Result<Digest, TableError> {
        let mut state = State::default();
        self.refresh_state(&mut state)?;
        Ok(state.digest())
    }

    /// Returns what [`Self::digest`] gave at the last reading, without reading any file.
    pub fn last_digest(&self) -> Digest {
        self.state.lock().unwrap_or_else(PoisonError::into_inner).digest()
    }

    /// Reads the list, and returns who in `cohort` is on it or ever was.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::refresh`] does, and while an entry is in doubt.
    pub fn read(&self, cohort: GenotypedSamples) -> Result<Arc<Withdrawn>, TableError> {
        let state = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        self.refresh_state(state)?;
        let is_current = state.unconfirmed_at.is_none_or(|at| at == change_time(&self.phenotypes));
        let cached = state.resolved.take().filter(|it| is_current && it.0 == cohort.digest);
        let resolved =
            cached.unwrap_or_else(|| (cohort.digest, self.resolve(state, cohort).into()));
        let withdrawn = state.resolved.insert(resolved).1.clone();
        self.save(state)?;
        self.check_for_other_lists(state, Some(cohort))?;
        self.require_no_doubt(&withdrawn).map(|()| withdrawn)
    }

    /// Finds whom the record names in `cohort`. An FID that the phenotype file confirms counts as if the operator
    /// had confirmed it, so the person's line can then be removed.
    fn resolve(&self, state: &mut State, cohort: GenotypedSamples) -> Withdrawn {
        const DOUBT: WithdrawalDoubt = WithdrawalDoubt::UncheckedFamily;
        let withdrawn = Withdrawn::new(state, cohort);
        let entries = state.record.iter().flat_map(|record| &record.entries);
        let open = entries.filter(|(text, entry)| {
            state.decisions.open(text, entry.doubt) == Some(DOUBT)
                && !state.decisions.has_forgotten(text, entry)
        });
        let open = Vec::from_iter(open.map(|it| it.0.clone()));
        state.unconfirmed_at = None;
        if open.is_empty() {
            return withdrawn;
        }
        let changed_at = change_time(&self.phenotypes);
        let table = PhenotypeFiles::parse(&self.phenotypes, cohort.families).ok();
        let families = table.as_ref().map(ListedFamilies::new);
        for text in open {
            if families.as_ref().is_some_and(|families| families.confirm(&text)) {
                state.decisions.confirmed.entry(text).or_insert(DOUBT);
            } else {
                state.unconfirmed_at = Some(changed_at);
            }
        }
        Withdrawn::new(state, cohort)
    }

    /// Returns whether the list has been edited since `time`, as of its last reading.
    pub fn has_changed_since(&self, time: SystemTime) -> bool {
        let time = time.duration_since(UNIX_EPOCH).unwrap_or_default();
        let changed_at = self.state.lock().unwrap_or_else(PoisonError::into_inner).changed_at;
        changed_at > Some((time.as_secs() as i64, time.subsec_nanos().into()))
    }

    /// Returns what [`Self::read`] would, but saves nothing. If `cohort` has no samples, because
    /// they are not known, no entry is in doubt.
    ///
    /// # Errors
    ///
    /// Fails if the list or the record of earlier entries cannot be read, if an entry is in doubt, or
    /// as [`CopyStatus::check`] does.
    pub fn inspect(&self, cohort: GenotypedSamples) -> Result<Withdrawn, TableError> {
        let mut state = State::default();
        self.refresh_state(&mut state)?;
        self.check_for_other_lists(&state, Some(cohort))?;
        self.copy_status.check()?;
        let withdrawn = self.resolve(&mut state, cohort);
        if !cohort.samples.is_empty() {
            self.require_no_doubt(&withdrawn)?;
        }
        Ok(withdrawn)
    }

    /// Returns whether the list, as it was last read, names each of `samples`, and whether an entry is then in
    /// doubt. The samples need not be the site's present ones, so it notes nothing.
    pub fn names(&self, samples: &[String]) -> (Vec<bool>, bool) {
        let state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let (record, decisions) = (state.record.clone(), state.decisions.clone());
        drop(state);
        let cohort = GenotypedSamples { digest: Digest::default(), samples, families: &[] };
        let named = Withdrawn::new(&mut State { record, decisions, ..State::default() }, cohort);
        (named.flags, named.doubt.is_some())
    }

    /// Returns whether the list, as it was last read, has or has ever had an entry that is obeyed.
    pub fn has_entries(&self) -> bool {
        self.state.lock().unwrap_or_else(PoisonError::into_inner).obeyed().next().is_some()
    }

    /// Counts the people of `cohort` whom a `former` site remembers as withdrawn, and whom this one
    /// would analyse. The former list itself may be gone.
    ///
    /// # Errors
    ///
    /// Fails if this list or either record cannot be read.
    pub fn count_forgotten(
        &self,
        former: &Self,
        cohort: GenotypedSamples,
    ) -> Result<usize, TableError> {
        let (record, decisions) = (Some(former.load()?), former.load_decisions());
        let mut states = [State { record, decisions, ..State::default() }, State::default()];
        self.refresh_state(&mut states[1])?;
        let [before, now] = states.each_mut().map(|state| Withdrawn::new(state, cohort).flags);
        Ok(before.into_iter().zip(now).filter(|&(before, now)| before && !now).count())
    }

    /// Returns the entries about which the gateway is waiting for a decision, or warning.
    ///
    /// # Errors
    ///
    /// Fails if the record or the decisions cannot be read.
    pub fn doubts(&self) -> Result<Vec<(String, WithdrawalDoubt)>, TableError> {
        let (record, decisions) = (self.load()?, self.load_decisions());
        let open = |(text, entry): (String, RememberedEntry)| {
            let doubt = decisions.open(&text, entry.doubt)?;
            (!decisions.has_forgotten(&text, &entry)).then_some((text, doubt))
        };
        Ok(record.entries.into_iter().filter_map(open).collect())
    }

    /// Returns the entries that were once forgotten and are obeyed again, although they are not on the
    /// list. It returns none while the list cannot be read.
    pub fn obeyed_again(&self) -> Vec<String> {
        let mut state = State::default();
        let (Ok(()), Some(record), Some((_, lines))) =
            (self.refresh_state(&mut state), &state.record, &state.last_read)
        else {
            return Vec::new();
        };
        let is_obeyed = |text: &&String| {
            let entry = record.entries.get(*text).filter(|_| !lines.contains_key(*text));
            entry.is_some_and(|entry| !state.decisions.has_forgotten(text, entry))
        };
        state.decisions.forgotten.keys().filter(is_obeyed).cloned().collect()
    }

    /// Returns the entries that would be lost with the site's disks, since the ledger lacks them. It
    /// returns none while the list cannot be read.
    pub fn unpublished(&self) -> Vec<String> {
        let mut state = State::default();
        let read = self.refresh_state(&mut state);
        read.map(|()| self.copy_status.unpublished(state.obeyed())).unwrap_or_default()
    }

    /// Records the operator's word that the list is complete, so that the site does without the parts
    /// of the ledger's copy that it cannot read, or that the ledger may have lost.
    ///
    /// # Errors
    ///
    /// Fails if there is no list although one is named or a part is unreadable, or if the decision cannot
    /// be saved.
    pub fn confirm_list(&self) -> Result<(), TableError> {
        if self.is_required || self.copy_status.check_readable().is_err() {
            text::read_bytes(&self.path).map_err(|error| self.unreadable(error))?;
        }
        self.copy_status.abandon_missing()
    }

    /// Records the operator's word that an entry among [`Self::doubts`] is right as it is. A running
    /// gateway notices this by itself.
    ///
    /// # Errors
    ///
    /// Fails if there is no doubt about the entry, or if the decision cannot be saved.
    pub fn confirm(&self, entry: &str) -> Result<(), TableError> {
        let doubt = self.load()?.entries.get(entry).and_then(|entry| entry.doubt);
        let doubt = doubt.ok_or_else(|| self.wrong_entry("the gateway has no doubt about it"))?;
        let mut decisions = self.load_decisions();
        decisions.confirmed.insert(entry.into(), doubt);
        remembered::save_decision(&self.decision_copies[0], &decisions)
    }

    /// Records the operator's word that an entry was a mistake, so that it withdraws nobody unless it
    /// is listed again. Returns whether the [receipt](Self::write_receipt) has that decision. Until it
    /// does, the gateway may set the decision aside, so call this again.
    ///
    /// # Errors
    ///
    /// Fails if the entry is still on the list or never was, or if the decision cannot be saved.
    pub fn forget(&self, entry: &str) -> Result<bool, TableError> {
        let mut state = State::default();
        self.refresh_state(&mut state)?;
        if state.last_read.is_some_and(|(_, lines)| lines.contains_key(entry)) {
            return Err(self.wrong_entry("it is still on the list"));
        }
        let known = state.record.and_then(|record| record.entries.get(entry).cloned());
        let known = known.ok_or_else(|| self.wrong_entry("it was never on the list"))?;
        if state.decisions.forgotten.insert(entry.into(), known.edit) != Some(known.edit) {
            remembered::save_decision(&self.decision_copies[0], &state.decisions)?;
        }
        Ok(self.load_receipt().has_forgotten(entry, &known))
    }

    fn unreadable(&self, error: std::io::Error) -> TableError {
        TableError::new(&self.path, TableErrorKind::NoWithdrawals(error.to_string()))
    }

    fn wrong_entry(&self, problem: &'static str) -> TableError {
        TableError::new(&self.path, TableErrorKind::WrongWithdrawal(problem))
    }

    fn require_no_doubt(&self, withdrawn: &Withdrawn) -> Result<(), TableError> {
        let Some(doubt) = withdrawn.doubt.clone() else { return Ok(()) };
        Err(TableError::new(&self.path, TableErrorKind::DoubtfulWithdrawal(doubt)))
    }

    /// Fails if a file in one of the usual places has an entry that the list has never had.
    fn check_for_other_lists(
        &self,
        state: &State,
        cohort: Option<GenotypedSamples>,
    ) -> Result<(), TableError> {
        let index = LazyCell::new(|| cohort.map(SampleIndex::new));
        let is_known = |ListEntry { text, .. }: &ListEntry| {
            state.record.iter().any(|all| all.entries.contains_key(text))
                || is_remark(text) && !index.as_ref().is_some_and(|index| index.has_id_in(text))
        };
        for other in
            self.usual_places.iter().filter(|&other| *other != self.path && is_there(other))
        {
            let found = text::read_bytes(other).and_then(text::decode).ok();
            if !found.and_then(|text| entries(&text)).is_some_and(|all| all.iter().all(is_known)) {
                return Err(TableError::new(other, TableErrorKind::OtherWithdrawals));
            }
        }
        Ok(())
    }

    /// Brings `state` up to date with the list and the decisions.
    fn refresh_state(&self, state: &mut State) -> Result<(), TableError> {
        let record = match &mut state.record {
            Some(record) => record,
            none => none.insert(self.load()?),
        };
        if !(self.is_required || record.has_existed || is_there(&self.path)) {
            return Ok(());
        }
        let unreadable = |error| self.unreadable(error);
        let decisions = self.load_decisions().with(&state.decisions);
        let bytes = text::read_bytes(&self.path).map_err(unreadable)?;
        state.changed_at = change_time(&self.path);
        let is_same = state.last_read.as_ref().is_some_and(|(before, _)| *before == bytes);
        if is_same && decisions == state.decisions {
            return Ok(());
        }
        let entries = entries(&text::decode(bytes.clone()).map_err(unreadable)?);
        let entries = entries.ok_or_else(|| unreadable(std::io::Error::other("it is not text")))?;
        let edit = decisions.next_edit(record);
        for ListEntry { text, is_ended, .. } in entries.iter().filter(|it| !is_remark(&it.text)) {
            record.enter(text, edit, &decisions).was_ended |= is_ended;
        }
        record.has_existed = true;
        let lines = entries.into_iter().rev().map(|entry| (entry.text, entry.line)).collect();
        (state.last_read, state.decisions) = (Some((bytes, lines)), decisions);
        (state.resolved, state.saved) = (None, [None; 2]);
        Ok(())
    }

    /// Writes each copy that is out of date or has gone. One is enough to go on, and the other is
    /// tried again at every call.
    fn save(&self, state: &mut State) -> Result<(), TableError> {
        let noted = self.settlements.iter().try_for_each(|it| it.note_listing(state));
        let Some(record) = state.record.as_ref().filter(|record| record.has_existed) else {
            return Ok(());
        };
        self.save_decisions(&state.decisions);
        let [first, second] = [0, 1].map(|copy| {
            let (path, saved) = (&self.copies[copy], &mut state.saved[copy]);
            if saved.is_none() || *saved != file_digest(path) {
                *saved = None;
                remembered::save(path, record)?;
                *saved = file_digest(path);
            }
            Ok(())
        });
        first.or(second).and(noted)
    }

    /// Returns the union of the two copies. One may be unreadable if the other exists.
    fn load(&self) -> Result<RememberedWithdrawals, TableError> {
        match self.copies.each_ref().map(|path| remembered::load::<RememberedWithdrawals>(path)) {
            [Ok(Some(mut first)), Ok(Some(second))] => {
                first.merge(second);
                Ok(first)
            }
            [Ok(Some(only)), _] | [_, Ok(Some(only))] => Ok(only),
            [Err(error), _] | [_, Err(error)] => Err(error),
            [Ok(None), Ok(None)] => Ok(RememberedWithdrawals::default()),
        }
    }

    /// Returns the union of the copies that can be read. Every decision only lifts a precaution.
    fn load_decisions(&self) -> WithdrawalDecisions {
        let copies = self.decision_copies.iter().filter_map(|path| remembered::load(path).ok()?);
        copies.fold(WithdrawalDecisions::default(), |all, copy| all.with(&copy))
    }

    /// Adds the `decisions` to each copy that lacks one. A failure is tried again at the next call.
    fn save_decisions(&self, decisions: &WithdrawalDecisions) {
        let load =
            |path| remembered::load::<WithdrawalDecisions>(path).ok().flatten().unwrap_or_default();
        // The operator may have made another since they were read.
        let all = load(&self.decision_copies[0]).with(decisions);
        for path in self.decision_copies.iter().filter(|path| load(path) != all) {
            remembered::save(path, &all).ok();
        }
    }
}
