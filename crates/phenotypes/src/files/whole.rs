//! Notices that a site's phenotype files have lost something, as half-copied files have, or that its
//! `recode.txt` does not fit them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use cofit_core::Digest;
use cofit_core::format::{self, FormatError, Stored};
use cofit_core::people::Matches;
use serde::{Deserialize, Serialize};

use super::accepted::{AcceptedFiles, AcceptedRecord, Comparison, FileMarks, PresentFiles};
use super::seen_record::SeenRecord;
use super::{ROLES, remembered};
use crate::table::{Recodings, Replacements, TableErrorKind, TableFile};
use crate::{PhenotypeTable, TableError};

const CONFIRMATION_FILE: &str = "confirmed";
/// The most doubts that one message gives, so that it stays readable in a scan's status.
const MAX_DOUBTS: usize = 5;
/// The fewest cells that show how a column is written.
const MIN_LONGER_CELLS: usize = 20;
/// A number may be cut if all others are this many times as large. A column's true least value seldom stands so far apart.
const MIN_RATIO_TO_CUT_NUMBER: f64 = 1.25;

/// What a site's files were like when they were last used. Of the participants it holds only ids, and
/// the length and a short checksum of each file's end.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Seen {
    files: Vec<SeenFile>,
    /// The replacements in `recode.txt`, if there was one.
    recode: Option<BTreeMap<String, Replacements>>,
    /// The columns that `recode.txt` named and the files lacked, as the operator had confirmed.
    absent_columns: BTreeSet<String>,
}

/// What is remembered of a phenotype or covariate file.
#[derive(PartialEq, Serialize, Deserialize)]
enum SeenFile {
    /// All that format 1 held: a digest of the genotyped samples' ids, and whether each had a line.
    Flags(Digest, Vec<bool>),
    /// Each line's FID, a tab, its IID and a line break, and how the file ended. These ids can be
    /// matched to the samples of any later import.
    Lines(String, FileEnd),
}

/// The last cell of a file.
#[derive(PartialEq, Serialize, Deserialize)]
struct FileEnd {
    column: String,
    length: usize,
    /// Two bytes of a digest of the whole line. They show whether the line has changed.
    checksum: [u8; 2],
    /// Whether no line break followed it.
    is_open: bool,
}

/// How the end of a file compares with an earlier one.
struct EndChange {
    was_open: bool,
    /// Whether the same cell was last, and was longer.
    is_shorter: bool,
    is_new: bool,
}

/// What the description of the accepted files says about a last cell without a line break.
#[derive(Serialize)]
enum EndMark<'a> {
    /// The file has one.
    Open,
    /// It has this line's ids and this column.
    Cell(Option<&'a str>, &'a str),
    /// That cell has this length.
    Length(Option<&'a str>, &'a str, usize),
    /// Its line has this checksum too.
    Exact(Option<&'a str>, &'a FileEnd),
}

impl EndMark<'_> {
    fn digest(&self, key: &Digest, file: usize) -> Digest {
        Digest::of("cofit accepted end", &(key, file, self))
    }
}

impl Stored for Seen {
    const NAME: &'static str = "the record of who is in the phenotype files";
    const FORMAT: u8 = 2;

    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        let (samples, listed, has_recode): (Digest, Vec<Vec<bool>>, bool) =
            format::decode_own(Self::NAME, body)?;
        let files = listed.into_iter().map(|flags| SeenFile::Flags(samples, flags)).collect();
        Ok(Self { files, recode: has_recode.then(BTreeMap::new), absent_columns: BTreeSet::new() })
    }
}

/// The digest of files that the operator has declared whole.
#[derive(PartialEq, Serialize, Deserialize)]
struct Confirmation(Digest);

impl Stored for Confirmation {
    const NAME: &'static str = "the confirmation of the phenotype files";
    const FORMAT: u8 = 1;
}

impl Seen {
    pub(super) fn new(table: &PhenotypeTable) -> Self {
        let recode = table.recodings().map(|recodings| recodings.columns.clone());
        let named = recode.iter().flat_map(BTreeMap::keys);
        let absent_columns = named.filter(|name| !table.has(name)).cloned().collect();
        Self { files: table.files().iter().map(SeenFile::new).collect(), recode, absent_columns }
    }

    /// Returns a keyed digest of all that a doubt can be about. An edit of values leaves it as it is, unless
    /// they are in a last line without a line break.
    pub(super) fn keyed_digest(&self, key: &Digest) -> Digest {
        let ids = Vec::from_iter(self.files.iter().map(|file| match file {
            SeenFile::Lines(ids, _) => Some(ids),
            SeenFile::Flags(..) => None,
        }));
        Digest::of("cofit accepted files", &(key, ids, self.marks(key)))
    }

    /// Returns keyed digests of what the files have besides their ids.
    pub(super) fn marks(&self, key: &Digest) -> FileMarks {
        let mut required = BTreeSet::new();
        if let Some(columns) = &self.recode {
            required.insert(Digest::of("cofit accepted recode.txt", key));
            for (name, replacements) in columns {
                let digest = |pair| Digest::of("cofit accepted code", &(key, name, pair));
                required.extend(replacements.iter().map(digest));
            }
        }
        let mut tolerated = BTreeSet::from_iter(self.absent_marks(key));
        for (index, file) in self.files.iter().enumerate() {
            if let Some((line, end)) = file.open_end() {
                let marks = [
                    EndMark::Open,
                    EndMark::Cell(line, &end.column),
                    EndMark::Length(line, &end.column, end.length),
                    EndMark::Exact(line, end),
                ];
                tolerated.extend(marks.map(|mark| mark.digest(key, index)));
            }
        }
        FileMarks { required, tolerated }
    }

    fn absent_marks(&self, key: &Digest) -> impl Iterator<Item = Digest> {
        let mark = move |name| Digest::of("cofit accepted absent column", &(key, name));
        self.absent_columns.iter().map(mark)
    }

    /// Returns whether `table`, which is seen as `self`, lacks no further column of `recode.txt` than the
    /// `accepted` files did, and has no end that seems cut beside theirs.
    pub(super) fn is_tolerated(
        &self,
        table: &PhenotypeTable,
        key: &Digest,
        accepted: &AcceptedFiles,
    ) -> bool {
        let tolerated = &accepted.marks.tolerated;
        let is_cut = |(index, (seen, file)): (usize, (&SeenFile, &TableFile))| {
            let Some((line, end)) = seen.open_end() else { return false };
            let had = |mark: EndMark| tolerated.contains(&mark.digest(key, index));
            let had_length = |length| had(EndMark::Length(line, &end.column, length));
            let change = EndChange {
                was_open: had(EndMark::Open),
                is_shorter: had(EndMark::Cell(line, &end.column))
                    && !(0..=end.length).any(had_length),
                is_new: !had(EndMark::Exact(line, end)),
            };
            is_open_end_cut(file, (index < accepted.listed.len()).then_some(change))
        };
        self.absent_marks(key).all(|mark| tolerated.contains(&mark))
            && !self.files.iter().zip(table.files()).enumerate().any(is_cut)
    }

    /// Returns every doubt about `table`, which is seen as `now`, each with its remedy. All are given
    /// at once, because one confirmation settles them all.
    fn doubts(
        &self,
        now: &Self,
        table: &PhenotypeTable,
        samples: &[String],
        withdrawn: &[bool],
    ) -> Vec<String> {
        let mut doubts = Vec::new();
        if self.files.len() > now.files.len() {
            doubts.push("the covariate file beside it has gone. Put it back".into());
        }
        let matches = table.matches(samples);
        for (index, now) in now.files.iter().enumerate() {
            let before = self.files.get(index);
            let (role, matches) = (ROLES[index], &matches.by_file[index]);
            let needed = || (0..samples.len()).filter(|&at| withdrawn.get(at) != Some(&true));
            let listed =
                before.map_or(Vec::new(), |b| b.listed(samples, table.families(), matches));
            let file = &table.files()[index];
            let last = file.lines.len().checked_sub(1);
            if needed().any(|at| listed.get(at) == Some(&true) && matches.lines[at].is_none()) {
                doubts.push(format!(
                    "the {role} has lost rows, as if it were half copied. Put the whole file back"
                ));
            } else if now.seems_cut(before, file) && needed().any(|at| matches.lines[at] == last) {
                doubts.push(format!(
                    "the {role} has no line break after its last value, which seems to be cut. Put \
                     the whole file back, or end that line"
                ));
            }
        }
        let Some(recodings) = table.recodings() else {
            let gone = "the recode.txt beside it has gone. Put it back";
            doubts.extend(self.recode.as_ref().map(|_| gone.into()));
            return doubts;
        };
        if self.has_lost_replacement(recodings, table) {
            doubts.push(
                "the recode.txt beside it has lost a code that is still in use, as if it were half \
                 copied. Put the whole file back"
                    .into(),
            );
        }
        let unknown = now.absent_columns.difference(&self.absent_columns);
        doubts.extend(unknown.map(|name| {
            format!(
                "line {} of the recode.txt beside it names a column that the files lack. Correct \
                 the name, or remove the line",
                recodings.lines[name]
            )
        }));
        doubts
    }

    /// Returns whether a code that `table` still holds has lost its replacement, or the end of it.
    fn has_lost_replacement(&self, now: &Recodings, table: &PhenotypeTable) -> bool {
        let text = |label: &Option<String>| label.clone().unwrap_or("NA".into());
        self.recode.iter().flatten().any(|(name, replacements)| {
            replacements.iter().any(|(code, before)| {
                let is_lost =
                    now.columns.get(name).and_then(|all| all.get(code)).is_none_or(|to| {
                        now.has_open_end && to != before && text(before).starts_with(&text(to))
                    });
                is_lost && table.has_written_label(name, code)
            })
        })
    }
}

impl SeenFile {
    fn new(file: &TableFile) -> Self {
        let ids =
            file.ids().into_iter().flat_map(|(family, id)| [family, "\t", id, "\n"]).collect();
        let column = file.names.last().cloned().unwrap_or_default();
        let cells = |line| Vec::from_iter((0..file.names.len()).map(|at| file.cell(line, at)));
        let [one, two, ..] = Digest::of("cofit last line", &file.lines.last().map(cells)).0;
        let (length, is_open) = (last_cell(file).len(), file.has_open_end);
        Self::Lines(ids, FileEnd { column, length, checksum: [one, two], is_open })
    }

    /// Returns whether each of `samples` had a line, or nothing if that is not known. `now` has their
    /// lines in the present file.
    fn listed(&self, samples: &[String], families: &[String], now: &Matches) -> Vec<bool> {
        match self {
            // The release that wrote these flags took another family's line for the sample's own.
            Self::Flags(digest, flags) if *digest == Digest::of("cofit samples", samples) => flags
                .iter()
                .zip(&now.has_other_family)
                .map(|(&was, &other)| was && !other)
                .collect(),
            Self::Flags(..) => Vec::new(),
            Self::Lines(ids, _) => {
                let ids: Vec<_> = ids.lines().filter_map(|line| line.split_once('\t')).collect();
                Matches::new(&ids, samples, families).lines.iter().map(Option::is_some).collect()
            }
        }
    }

    /// Returns the last line's ids and the file's end, if no line break follows it.
    fn open_end(&self) -> Option<(Option<&str>, &FileEnd)> {
        match self {
            Self::Lines(ids, end) if end.is_open => Some((ids.lines().next_back(), end)),
            _ => None,
        }
    }

    /// Returns whether `file`, which is seen as `self` and was seen as `before`, seems to stop within its last value.
    fn seems_cut(&self, before: Option<&Self>, file: &TableFile) -> bool {
        let Some((line, end)) = self.open_end() else { return false };
        let Some(Self::Lines(earlier_ids, earlier)) = before else {
            return is_open_end_cut(file, None);
        };
        let is_same_cell = end.column == earlier.column && line == earlier_ids.lines().next_back();
        let change = EndChange {
            was_open: earlier.is_open,
            is_shorter: is_same_cell && end.length < earlier.length,
            is_new: !is_same_cell || end.checksum != earlier.checksum,
        };
        is_open_end_cut(file, Some(change))
    }
}

/// Returns whether `file`, which has no last line break, seems to stop within its last value.
///
/// Some programs never end a file's last line. So an open end counts only if the same cell was
/// longer before, or if the line is new and either the file used to end it or the cell looks cut.
fn is_open_end_cut(file: &TableFile, change: Option<EndChange>) -> bool {
    last_cell(file) != "NA"
        && match change {
            None => last_cell_looks_cut(file),
            Some(EndChange { was_open, is_shorter, is_new }) => {
                is_shorter || (is_new && (!was_open || last_cell_looks_cut(file)))
            }
        }
}

fn last_cell_looks_cut(file: &TableFile) -> bool {
    last_cell_is_short(file) || last_number_lacks_digits(file)
}

/// Returns whether the last cell is a whole number that is far smaller than all others of its column, as 11 is beside
/// 30 to 120, and that further digits would bring among them.
fn last_number_lacks_digits(file: &TableFile) -> bool {
    let (Ok(last), Some((_, lines))) = (last_cell(file).parse::<u32>(), file.lines.split_last())
    else {
        return false;
    };
    let cells = lines.iter().map(|line| file.cell(line, file.names.len() - 1));
    let others =
        Vec::from_iter(cells.filter_map(|it| it.parse::<f64>().ok()).filter(|it| it.is_finite()));
    let begins =
        |other: f64| (1..10).any(|digits| (other / 10f64.powi(digits)).floor() == last.into());
    last > 0
        && others.len() >= MIN_LONGER_CELLS
        && others.iter().all(|&other| other >= MIN_RATIO_TO_CUT_NUMBER * f64::from(last))
        && others.into_iter().any(begins)
}

/// Returns whether the last cell is written like the beginning of many in its column, and like no
/// whole one. Cells are written alike if they differ only in a sign and in the values of digits.
fn last_cell_is_short(file: &TableFile) -> bool {
    let form =
        |cell: &str| cell.trim_start_matches(['-', '+']).replace(|c: char| c.is_ascii_digit(), "0");
    let Some((_, others)) = file.lines.split_last() else { return false };
    let (last, mut longer) = (form(last_cell(file)), 0);
    for line in others {
        let other = form(file.cell(line, file.names.len() - 1));
        if other == last {
            return false;
        }
        longer += usize::from(other.starts_with(&last));
    }
    longer >= MIN_LONGER_CELLS
}

fn last_cell(file: &TableFile) -> &str {
    file.lines.last().map_or("", |line| file.cell(line, file.names.len() - 1))
}

/// Fails if the `present` files, which have this `digest`, are in doubt and not confirmed. It returns whether
/// they are new or confirmed, which uses up any confirmation.
pub(super) fn check(
    (memory_dir, record, accepted): (&Path, &SeenRecord, Option<&AcceptedRecord>),
    digest: Digest,
    present: PresentFiles,
) -> Result<bool, TableError> {
    let PresentFiles { table, seen: now, cohort, withdrawn } = present;
    if remembered::load(&memory_dir.join(CONFIRMATION_FILE)) == Ok(Some(Confirmation(digest))) {
        return Ok(true);
    }
    let doubtful = |doubt| table.error(TableErrorKind::Doubtful(doubt));
    let before = record.load();
    match accepted.map(|accepted| accepted.compare(present, before.as_deref().ok())) {
        None | Some(Comparison::OwnRecord) => {}
        Some(Comparison::Whole) => return Ok(true),
        Some(Comparison::Doubt(doubt)) => return Err(doubtful(doubt.into())),
    }
    let before = before.map_err(|_| {
        doubtful("the site cannot read its record of the rows that it had. Check that the files are whole".into())
    })?;
    if *before == *now {
        return Ok(false);
    }
    match &before.doubts(now, table, cohort.samples, withdrawn)[..] {
        [] => Ok(true),
        doubts => Err(doubtful(doubts[..doubts.len().min(MAX_DOUBTS)].join(". Also, "))),
    }
}

/// Removes any confirmation. One that cannot be removed can only confirm the same bytes again.
pub(super) fn remove_confirmation(memory_dir: &Path) {
    let _ = std::fs::remove_file(memory_dir.join(CONFIRMATION_FILE));
}

/// Records that the files with this `digest` are whole.
pub(super) fn confirm(memory_dir: &Path, digest: Digest) -> Result<(), TableError> {
    remembered::save_decision(&memory_dir.join(CONFIRMATION_FILE), &Confirmation(digest))
}
