//! Reads a site's list of the participants who have withdrawn their consent, and remembers every
//! entry for good.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use cofit_core::format::Stored;
use cofit_core::{Digest, SiteWarning};
use serde::{Deserialize, Serialize};

use super::{Cohort, is_there, remembered};
use crate::table::TableErrorKind;
use crate::table::matching::{as_number, split_id};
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
    record: Option<Record>,
    /// The list's bytes when they were last read, and its entries with their line numbers.
    last_read: (Vec<u8>, Vec<(usize, String)>),
    /// The samples that the record names, for the cohort with this digest.
    resolved: Option<(Digest, Arc<Withdrawn>)>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    /// Whether the list has ever existed. From then on, it must.
    has_existed: bool,
    /// Each entry that was ever seen, with the number of the edit that added it, counted from 1.
    entries: BTreeMap<String, u32>,
}

impl Stored for Record {
    const NAME: &'static str = "the record of withdrawals";
    const FORMAT: u8 = 1;
}

/// The samples of a cohort that have withdrawn.
pub struct Withdrawn {
    /// Whether each sample has withdrawn.
    pub flags: Vec<bool>,
    /// A warning, if entries of the present list name nobody.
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

    /// Reads the list, and saves any entries that are new.
    ///
    /// # Errors
    ///
    /// Fails if the list or the record of earlier entries cannot be read, or if the record cannot be
    /// saved. The site must then send nothing about its participants.
    pub fn refresh(&self) -> Result<(), TableError> {
        self.refresh_state(&mut self.state.lock().unwrap_or_else(PoisonError::into_inner), true)
    }

    /// Returns a digest of the list's present contents, or `None` if there is no list.
    ///
    /// # Errors
    ///
    /// Fails if the list cannot be read.
    pub fn digest(&self) -> Result<Option<Digest>, TableError> {
        let read = super::is_there(&self.path).then(|| std::fs::read(&self.path)).transpose();
        let bytes = read.map_err(|error| TableError::io(&self.path, &error))?;
        Ok(bytes.map(|bytes| Digest::of_bytes("cofit input file", &bytes)))
    }

    /// Reads the list, and returns who in `cohort` is on it or ever was.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::refresh`] does.
    pub fn read(&self, cohort: Cohort) -> Result<Arc<Withdrawn>, TableError> {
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
    pub fn inspect(&self, cohort: Cohort) -> Result<Withdrawn, TableError> {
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
    fn load(&self) -> Result<Record, TableError> {
        match self.copies.each_ref().map(|path| remembered::load::<Record>(path)) {
            [Ok(Some(mut first)), Ok(Some(second))] => {
                first.entries.extend(second.entries);
                Ok(first)
            }
            [Ok(Some(only)), _] | [_, Ok(Some(only))] => Ok(only),
            [Err(error), _] | [_, Err(error)] => Err(error),
            [Ok(None), Ok(None)] => Ok(Record::default()),
        }
    }
}

/// Returns the lines that are not blank, comments or a header, with their numbers. Returns `None` if
/// there are control characters, as in a damaged file.
fn entries(text: &str) -> Option<Vec<(usize, String)>> {
    let is_header =
        |line: &str| matches!(&fields(&line.to_uppercase())[..], ["IID"] | ["FID", "IID", ..]);
    let lines = (1..).zip(text.lines().map(str::trim));
    let lines =
        lines.filter(|(_, line)| !(line.is_empty() || line.starts_with('#') || is_header(line)));
    let is_text = !text.contains(|c: char| c.is_ascii_control() && !c.is_ascii_whitespace());
    is_text.then(|| lines.map(|(number, line)| (number, line.to_owned())).collect())
}

fn fields(entry: &str) -> Vec<&str> {
    let fields = entry.split(|c: char| c.is_whitespace() || ",;\"".contains(c));
    fields.filter(|field| !field.is_empty()).take_while(|field| !field.starts_with('#')).collect()
}

impl Withdrawn {
    fn new(state: &State, cohort: Cohort) -> Self {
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
                state.last_read.1.iter().filter(|(_, entry)| index.named_by(entry).is_empty());
            unmatched.extend(lines.map(|(number, _)| number));
        }
        let warning = unmatched.first().map(|first| {
            let verdict = "its withdrawal list has entries that match no genotyped sample, so a \
                           mistyped person may still be analysed; correct or remove those entries";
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

/// Finds the samples that an entry names. Where it is in doubt, it errs towards withdrawing.
struct SampleIndex<'a> {
    cohort: Cohort<'a>,
    by_id: HashMap<&'a str, Vec<usize>>,
    /// The samples by the other forms of their IID: as a number, and without the FID of `FID_IID`.
    by_alias: HashMap<&'a str, Vec<usize>>,
}

impl<'a> SampleIndex<'a> {
    fn new(cohort: Cohort<'a>) -> Self {
        let mut index = Self { cohort, by_id: HashMap::new(), by_alias: HashMap::new() };
        for (sample, id) in cohort.samples.iter().map(|id| split_id(id, None).1).enumerate() {
            index.by_id.entry(id).or_default().push(sample);
            for alias in id.match_indices('_').map(|(at, _)| &id[at + 1..]).chain(as_number(id)) {
                index.by_alias.entry(alias).or_default().push(sample);
            }
        }
        index
    }

    fn named_by(&self, entry: &str) -> Vec<usize> {
        let exact = |id: &str| self.by_id.get(id).cloned();
        let loose = |id: &str| {
            let alias = |id| self.by_alias.get(id).cloned();
            exact(id).or_else(|| alias(id)).or_else(|| alias(as_number(id)?))
        };
        let is_note = |field: &str| {
            field.contains(|c: char| !c.is_ascii_alphanumeric() && !"_-.".contains(c))
        };
        let found = exact(entry).or_else(|| match fields(entry)[..] {
            [] => None,
            [id] => loose(id),
            [family, id, ..] => exact(&format!("{family}_{id}"))
                .or_else(|| Some(self.of_family(loose(id)?, family)))
                .or_else(|| loose(family).filter(|_| is_note(id))),
        });
        found.unwrap_or_default()
    }

    /// Returns those of the `namesakes` that are in `family`, or all of them if none is.
    fn of_family(&self, namesakes: Vec<usize>, family: &str) -> Vec<usize> {
        let Cohort { samples, families, .. } = self.cohort;
        let is_member =
            |&sample: &usize| split_id(&samples[sample], families.get(sample)).0 == family;
        let members: Vec<_> = namesakes.iter().copied().filter(is_member).collect();
        if members.is_empty() { namesakes } else { members }
    }
}
