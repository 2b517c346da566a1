//! Reads a site's list of the participants who have withdrawn their consent, and remembers every
//! entry for good.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use cofit_core::format::Stored;
use cofit_core::{Digest, SiteWarning};
use serde::{Deserialize, Serialize};

use super::entries::{SampleIndex, entries};
use super::{GenotypedSamples, is_there, remembered};
use crate::table::TableErrorKind;
use crate::{TableError, text};

/// A site's withdrawal list, together with all that it has ever said.
pub struct WithdrawalList {
    path: PathBuf,
    is_required: bool,
    /// The two copies of the record, so that losing either directory forgets nobody.
    copies: [PathBuf; 2],
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The record as it is on the disk, once it has been loaded.
    record: Option<RememberedWithdrawals>,
    /// The list's bytes when they were last read, and its entries with their line numbers.
    last_read: (Vec<u8>, Vec<(usize, String)>),
    /// The samples that the record names, for the cohort with this digest.
    resolved: Option<(Digest, Arc<Withdrawn>)>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct RememberedWithdrawals {
    /// Whether the list has ever existed. From then on, it must.
    has_existed: bool,
    /// Each entry that was ever seen, with the number of the edit that added it, counted from 1.
    entries: BTreeMap<String, u32>,
}

impl Stored for RememberedWithdrawals {
    const NAME: &'static str = "the record of withdrawals";
    const FORMAT: u8 = 1;
}

/// The samples of a cohort that have withdrawn.
pub struct Withdrawn {
    /// Whether each sample has withdrawn.
    pub flags: Vec<bool>,
    /// A warning, if entries of the present list name nobody, or several people.
    pub warning: Option<SiteWarning>,
    /// The number of the edit in which each sample withdrew, if it has.
    edits: Vec<Option<u32>>,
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
            path: path.map_or_else(|| phenotypes.with_file_name("withdrawn.txt"), Path::to_owned),
            is_required: path.is_some(),
            copies: [history_dir, state_dir].map(|dir| remembered::folder(dir).join("withdrawn")),
            state: Mutex::default(),
        }
    }

    /// Reads the list, saves any entries that are new, and returns how many it has ever had.
    ///
    /// # Errors
    ///
    /// Fails if the list or the record of earlier entries cannot be read, or if the record cannot be
    /// saved. The site must then send nothing about its participants.
    pub fn refresh(&self) -> Result<usize, TableError> {
        let state = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        self.refresh_state(state, true)?;
        Ok(state.record.as_ref().map_or(0, |record| record.entries.len()))
    }

    /// Returns a digest of the entries that the list has or has ever had, all of which are obeyed.
    ///
    /// # Errors
    ///
    /// Fails if the list or the record of earlier entries cannot be read.
    pub fn digest(&self) -> Result<Digest, TableError> {
        let mut state = State::default();
        self.refresh_state(&mut state, false)?;
        let entries = state.record.iter().flat_map(|record| record.entries.keys());
        Ok(Digest::of("cofit withdrawals", &Vec::from_iter(entries)))
    }

    /// Reads the list, and returns who in `cohort` is on it or ever was.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::refresh`] does.
    pub fn read(&self, cohort: GenotypedSamples) -> Result<Arc<Withdrawn>, TableError> {
        let state = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        self.refresh_state(state, true)?;
        let cached = state.resolved.take().filter(|(digest, _)| *digest == cohort.digest);
        let resolved =
            cached.unwrap_or_else(|| (cohort.digest, Withdrawn::new(state, cohort).into()));
        Ok(state.resolved.insert(resolved).1.clone())
    }

    /// Returns what [`Self::read`] would, but saves nothing.
    ///
    /// # Errors
    ///
    /// Fails if the list or the record of earlier entries cannot be read.
    pub fn inspect(&self, cohort: GenotypedSamples) -> Result<Withdrawn, TableError> {
        let mut state = State::default();
        self.refresh_state(&mut state, false)?;
        Ok(Withdrawn::new(&state, cohort))
    }

    fn refresh_state(&self, state: &mut State, saves: bool) -> Result<(), TableError> {
        let is_loaded = state.record.is_some();
        let mut record = if is_loaded { None } else { Some(self.load()?) };
        let has_existed = state.record.iter().chain(&record).any(|record| record.has_existed);
        if !(self.is_required || has_existed || is_there(&self.path)) {
            state.record = state.record.take().or(record);
            return Ok(());
        }
        let unreadable = |error: std::io::Error| {
            TableError::new(&self.path, TableErrorKind::NoWithdrawals(error.to_string()))
        };
        let bytes = text::read_bytes(&self.path).map_err(unreadable)?;
        if is_loaded && has_existed && bytes == state.last_read.0 {
            return Ok(());
        }
        let entries = entries(&text::decode(bytes.clone()).map_err(unreadable)?);
        let entries = entries.ok_or_else(|| unreadable(std::io::Error::other("it is not text")))?;
        let record =
            state.record.insert(record.take().or(state.record.clone()).unwrap_or_default());
        let edit = record.entries.values().max().map_or(1, |last| last + 1);
        for (_, entry) in &entries {
            record.entries.entry(entry.clone()).or_insert(edit);
        }
        // Until it is saved, the record in memory must not look as if it were up to date.
        (state.last_read, state.resolved) = ((vec![0], Vec::new()), None);
        record.has_existed = true;
        if saves {
            let [first, second] = self.copies.each_ref().map(|path| remembered::save(path, record));
            first.or(second)?;
        }
        state.last_read = (bytes, entries);
        Ok(())
    }

    /// Returns the union of the two copies. One may be unreadable if the other exists.
    fn load(&self) -> Result<RememberedWithdrawals, TableError> {
        match self.copies.each_ref().map(|path| remembered::load::<RememberedWithdrawals>(path)) {
            [Ok(Some(mut first)), Ok(Some(second))] => {
                first.entries.extend(second.entries);
                Ok(first)
            }
            [Ok(Some(only)), _] | [_, Ok(Some(only))] => Ok(only),
            [Err(error), _] | [_, Err(error)] => Err(error),
            [Ok(None), Ok(None)] => Ok(RememberedWithdrawals::default()),
        }
    }
}

impl Withdrawn {
    fn new(state: &State, cohort: GenotypedSamples) -> Self {
        let mut edits: Vec<Option<u32>> = vec![None; cohort.samples.len()];
        let (mut unmatched, entries) =
            (Vec::<usize>::new(), state.record.as_ref().map(|all| &all.entries));
        if let Some(entries) = entries.filter(|entries| !entries.is_empty()) {
            let index = SampleIndex::new(cohort);
            for (entry, &edit) in entries {
                for sample in index.named_by(entry) {
                    edits[sample] = Some(edits[sample].map_or(edit, |other| other.min(edit)));
                }
            }
            let lines =
                state.last_read.1.iter().filter(|(_, entry)| index.named_by(entry).len() != 1);
            unmatched.extend(lines.map(|(number, _)| number));
        }
        let warning = unmatched.first().map(|first| {
            let verdict = "its withdrawal list has entries that match no genotyped sample, or \
                           several, so the wrong people may be analysed or left out; correct or \
                           remove those entries";
            let (count, all) = (unmatched.len(), state.last_read.1.len());
            let detail = format!("{count} of its {all} entries, the first on line {first}");
            SiteWarning::new("withdrawals", verdict, detail)
        });
        Self { flags: edits.iter().map(Option::is_some).collect(), warning, edits }
    }

    /// Returns the flags as they were before each edit that withdrew somebody, the latest first.
    pub fn earlier_flags(&self) -> impl Iterator<Item = Vec<bool>> {
        let before =
            |edit: u32| self.edits.iter().map(|own| own.is_some_and(|own| own < edit)).collect();
        self.edits.iter().flatten().copied().collect::<BTreeSet<_>>().into_iter().rev().map(before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn withdrawn(list: &WithdrawalList) -> Result<(Vec<usize>, bool), TableError> {
        let samples = ["a", "f\t1", "g\t1", "h_b", "0600"].map(String::from);
        let withdrawn = list.read(GenotypedSamples {
            digest: Digest::default(),
            samples: &samples,
            families: &[],
        })?;
        let flagged = (0..samples.len()).filter(|&sample| withdrawn.flags[sample]);
        Ok((flagged.collect(), withdrawn.warning.is_some()))
    }

    fn open(folder: &Path) -> WithdrawalList {
        WithdrawalList::new(
            None,
            &folder.join("p.tsv"),
            &folder.join("history"),
            &folder.join("state"),
        )
    }

    #[test]
    fn an_entry_names_one_person_or_causes_a_warning() {
        for (text, samples, has_warning) in [
            ("IID\n a # by letter\n", &[0][..], false),
            ("0 a\ng,1\n", &[0, 2], false),
            ("h b\n600\na (M\u{fc}ller)", &[0, 3, 4], false),
            ("1", &[1, 2], true),
            ("other 1\nA", &[], true),
        ] {
            let folder = tempfile::tempdir().unwrap();
            std::fs::write(folder.path().join("withdrawn.txt"), text).unwrap();
            assert_eq!(
                withdrawn(&open(folder.path())),
                Ok((samples.into(), has_warning)),
                "{text}"
            );
        }
    }

    #[test]
    fn one_sound_copy_is_enough_and_none_is_not_taken_for_empty() {
        let folder = tempfile::tempdir().unwrap();
        let list = open(folder.path());
        std::fs::write(&list.path, "a").unwrap();
        list.refresh().unwrap();
        std::fs::write(&list.path, "").unwrap();
        for copy in &list.copies {
            std::fs::write(copy, "damaged").unwrap();
            assert_eq!(withdrawn(&open(folder.path())), Ok((vec![0], false)));
        }
        list.copies.iter().for_each(|copy| std::fs::write(copy, "damaged").unwrap());
        assert!(withdrawn(&open(folder.path())).is_err());
    }
}
