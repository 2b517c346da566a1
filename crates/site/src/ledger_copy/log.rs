//! Stores the ledger's log at a site.

use std::path::PathBuf;

use cofit_core::{Digest, LedgerPosition, LogEntry};
use cofit_protocol::log::{MAX_PIECE_BYTES, Piece};
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::check_position::CheckPosition;
use super::database::{Database, Schema, require_integrity};
use super::salvage::Table;
use super::{CopyError, Health, MAX_CHECKED_BYTES};

/// The tables that each have the state on a page of their own, since no election heeds a log without it.
const STATE_TABLES: [&str; 2] = ["state", "spare_state"];

/// How many of its last entries a site verifies before it answers, if the log had no gap when it stopped.
/// The periodic checks then read the others. The value is a choice: they take under a tenth of a second.
pub(super) const MAX_ENTRIES_READ_AT_START: u64 = 1 << 14;
/// The file's `application_id` while its log is known to have no gap. A rebuilt file lacks it.
const WHOLE_LOG_ID: i32 = 0x636f_6669;

/// A state's table has one row. Its checksum covers the head, so that a lost tail is noticed. A new
/// table goes last, so that the others have the same root pages in every file.
///
/// A salvage reads free pages too, which can hold entries that were set aside. So it copies `set_aside`
/// first, and lets those entries fill only the places up to the head that no other has taken.
const SCHEMA: Schema = Schema {
    statements: "
    CREATE TABLE IF NOT EXISTS state (id INTEGER PRIMARY KEY CHECK (id = 1),
        sequence INTEGER NOT NULL, hash BLOB NOT NULL, content BLOB NOT NULL, checksum BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS entries (sequence INTEGER PRIMARY KEY,
        hash BLOB NOT NULL, content BLOB NOT NULL, checksum BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS set_aside (sequence INTEGER NOT NULL,
        hash BLOB NOT NULL, content BLOB NOT NULL, checksum BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS spare_state (id INTEGER PRIMARY KEY CHECK (id = 1),
        sequence INTEGER NOT NULL, hash BLOB NOT NULL, content BLOB NOT NULL, checksum BLOB NOT NULL);",
    tables: &[
        Table { name: "state", is_numbered: false, is_sound: |row| checked(row, 1).is_some() },
        Table { name: "set_aside", is_numbered: false, is_sound: |row| checked(row, 0).is_some() },
        Table { name: "entries", is_numbered: true, is_sound: |row| checked(row, 0).is_some() },
        Table { name: "spare_state", is_numbered: false, is_sound: |row| checked(row, 1).is_some() },
    ],
    before_salvage: "CREATE UNIQUE INDEX salvaged ON set_aside (hash);
    CREATE TEMP TABLE deferred (hash BLOB UNIQUE);
    CREATE TEMP TRIGGER defer BEFORE INSERT ON entries WHEN NEW.hash IN (SELECT hash FROM set_aside)
    BEGIN INSERT OR IGNORE INTO deferred VALUES (NEW.hash); SELECT RAISE(IGNORE); END",
    after_salvage: "INSERT OR IGNORE INTO entries SELECT set_aside.* FROM deferred JOIN set_aside USING (hash)
    WHERE sequence <= (SELECT sequence FROM state UNION ALL SELECT sequence FROM spare_state)
    ORDER BY deferred.rowid;
    DROP INDEX salvaged",
};

/// The log as a site stores it, with the site's replication state, which is bytes to this type.
///
/// Damage costs only the entries that it hits. The log keeps its head and its state, and has a
/// [`Gap`] until a coordinator has sent those entries again.
///
/// # Errors
///
/// Every method fails if the disk does, or if the file needs a repair, which [`Self::verify`] makes.
pub struct LogStore {
    /// The usual file, unless the log is in memory.
    path: Option<PathBuf>,
    database: Database,
    /// It is locked before the database.
    known: Mutex<Known>,
}

/// The part of a log that damage has cut off from its head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The entries up to this one are sound, and form a hash chain from the start.
    pub sound_upto: u64,
    /// The entries after this one are sound, and form a hash chain to the head. Nothing shows that
    /// the others belong to the same log.
    pub last_unproven: u64,
}

type HeadAndState = (LedgerPosition, Vec<u8>);

/// What this process has learnt about its log.
#[derive(Default)]
struct Known {
    /// The head and the state, as they were last read or written.
    state: Option<HeadAndState>,
    gap: Option<Gap>,
    /// The number of [incidents](Health::incidents) when the gap was last sought.
    surveyed: Option<u64>,
    /// The entry after which the next check begins.
    checked_upto: u64,
    position: CheckPosition,
    has_chosen_file: bool,
}

impl LogStore {
    pub(super) fn new(path: Option<PathBuf>) -> Self {
        Self { database: Database::new(path.clone(), &SCHEMA), path, known: Mutex::default() }
    }

    pub(super) fn snapshot(&self) -> Result<Self, CopyError> {
        Ok(Self { database: self.database.snapshot()?, ..Self::new(None) })
    }

    /// Returns whether the log can be relied on.
    pub fn health(&self) -> &Health {
        &self.database.health
    }

    /// Chooses the file for the consortium whose first charter has the digest `root`.
    ///
    /// If the usual file has a state that `is_foreign`, the consortium gets a file of its own. The
    /// other log may be a trial's, but the charter may also have been retyped by mistake.
    pub fn choose_file(
        &self,
        root: Digest,
        is_foreign: impl Fn(&[u8]) -> bool,
    ) -> Result<(), CopyError> {
        let mut known = self.known.lock();
        if known.has_chosen_file {
            return Ok(());
        }
        let own = self.path.as_ref().map(|it| it.with_file_name(format!("log-{root:.16}.sqlite")));
        let needs_own = self.database.read(|connection| {
            Ok(own.as_ref().map_or(Ok(false), |own| own.try_exists())?
                || read_state(connection)?.is_some_and(|(_, state)| is_foreign(&state)))
        })?;
        if needs_own {
            tracing::warn!(
                "log.sqlite was begun under another first charter, and is left as it is; this \
                 charter's ledger is in log-{root:.16}.sqlite"
            );
            self.database.switch_to(own);
            *known = Known::default();
        }
        known.has_chosen_file = true;
        Ok(())
    }

    /// Returns the state that was last written, if any was, and the log's gap. The first call reads
    /// the log's end, and the first after any error reads all of it.
    pub fn load(&self) -> Result<(Option<Vec<u8>>, Option<Gap>), CopyError> {
        let mut known = self.known.lock();
        self.database.write(|connection| self.survey(&mut known, connection))?;
        Ok((known.state.as_ref().map(|(_, state)| state.clone()), known.gap))
    }

    /// Returns the position of the newest entry.
    pub fn head(&self) -> Result<LedgerPosition, CopyError> {
        self.database.read(|connection| Ok(read_state(connection)?.unwrap_or_default().0))
    }

    /// Returns the position with this sequence number, if the site has that entry. Zero gives the
    /// position of the empty log.
    pub fn position_at(&self, sequence: u64) -> Result<Option<LedgerPosition>, CopyError> {
        self.database.read(|connection| read_position(connection, sequence))
    }

    /// Returns whether the log has `position`. It must have some entry with that sequence number.
    pub fn has_position(&self, position: LedgerPosition) -> Result<bool, CopyError> {
        self.database.read(|it| Ok(require_position(it, position.sequence)? == position))
    }

    /// Returns the first entries with `after < sequence <= upto`, and stops before any that is
    /// damaged. There is no piece if the site does not know the position at `after`.
    pub fn piece(&self, after: u64, upto: u64) -> Result<Option<Piece>, CopyError> {
        self.database.read(|connection| {
            let (mut entries, mut first, mut bytes) = (Vec::new(), None, 0);
            let visited = visit_entries(connection, after, upto, |position, entry, size| {
                bytes += size;
                let is_next = position.sequence - after == entries.len() as u64 + 1;
                let is_taken = is_next && (bytes <= MAX_PIECE_BYTES || entries.is_empty());
                first.get_or_insert(position);
                entries.extend(is_taken.then_some(entry));
                is_taken
            });
            let Some((entry, first)) = entries.first().zip(first) else {
                visited?;
                return Ok(read_position(connection, after)?.map(|after| Piece { after, entries }));
            };
            // The next entry vouches for the hash of one that is damaged elsewhere.
            let hash = connection
                .prepare_cached("SELECT hash FROM entries WHERE sequence = ?1")?
                .query_row([after.cast_signed()], |row| Ok(row.get(0).unwrap_or_default()));
            let hash = Digest(hash.optional()?.unwrap_or_default());
            let after = LedgerPosition { sequence: after, hash };
            Ok((entry.position_after(after) == first).then_some(Piece { after, entries }))
        })
    }

    /// Stores consecutive `entries`, moves the head and replaces the state, all in one synced
    /// transaction. It returns what is left of the gap.
    ///
    /// The entries must continue the part of the log that is sound from the start. Those that they
    /// replace are set aside, as are those that follow `cut_after`.
    pub fn write(
        &self,
        cut_after: Option<u64>,
        entries: &[(LedgerPosition, &LogEntry)],
        (head, state): (LedgerPosition, Vec<u8>),
    ) -> Result<Option<Gap>, CopyError> {
        const SET_ASIDE: &str = "INSERT OR IGNORE INTO set_aside SELECT * FROM entries WHERE";
        let mut known = self.known.lock();
        self.database.write(|connection| {
            let transaction = connection.transaction()?;
            if let Some(sequence) = cut_after.map(u64::cast_signed) {
                transaction.execute(&format!("{SET_ASIDE} sequence > ?1"), [sequence])?;
                transaction.execute("DELETE FROM entries WHERE sequence > ?1", [sequence])?;
            }
            let if_replaced = format!("{SET_ASIDE} sequence = ?1 AND hash != ?2");
            for (position, entry) in entries {
                let key = params![position.sequence.cast_signed(), position.hash.0];
                transaction.prepare_cached(&if_replaced)?.execute(key)?;
                let replace = "REPLACE INTO entries VALUES (?1, ?2, ?3, ?4)";
                write_row(&transaction, replace, *position, &entry.to_stored())?;
            }
            write_state(&transaction, head, &state)?;
            Ok(transaction.commit()?)
        })?;
        known.state = Some((head, state));
        let last = entries.last().map(|(position, _)| position.sequence);
        known.gap = known.gap.and_then(|gap| {
            let sound_upto = last.or(cut_after).unwrap_or(gap.sound_upto);
            let is_left = sound_upto <= gap.last_unproven && sound_upto < head.sequence;
            is_left.then_some(Gap { sound_upto, ..gap })
        });
        Ok(known.gap)
    }

    /// Makes one periodic check, which verifies the next few entries. It returns whether that has
    /// completed a pass over all of them.
    pub fn verify(&self) -> Result<bool, CopyError> {
        let mut known = self.known.lock();
        known.checked_upto =
            known.position.resume(self.path.as_deref()).unwrap_or(known.checked_upto);
        self.database.check(known.checked_upto == 0, |connection| {
            self.survey(&mut known, connection)?;
            let upto = known.gap.map_or(known.head().sequence, |gap| gap.sound_upto);
            let mut last = read_position(connection, known.checked_upto.min(upto))?;
            let (after, mut bytes) = (last.unwrap_or_default().sequence, 0);
            visit_entries(connection, after, upto, |position, entry, size| {
                last = last.map(|it| entry.position_after(it)).filter(|&next| next == position);
                bytes += size;
                last.is_some() && bytes < MAX_CHECKED_BYTES
            })?;
            let reached = last.map(|it| it.sequence);
            let reached = reached.filter(|&it| it == upto || bytes >= MAX_CHECKED_BYTES);
            known.checked_upto = reached.filter(|&it| it < upto).unwrap_or(0);
            if reached.is_none()
                || read_states(connection)?.iter().any(|stored| *stored != known.state)
            {
                self.health().record_loss();
            }
            self.survey(&mut known, connection)?;
            set_whole(connection, known.gap.is_none())?;
            let next = known.checked_upto;
            Ok(known.position.advance(self.path.as_deref(), next))
        })
    }

    /// Finds the gap, and puts back a state that the disk has lost, unless nothing has happened
    /// since it last did.
    fn survey(&self, known: &mut Known, connection: &Connection) -> Result<(), CopyError> {
        let incidents = Some(self.health().incidents());
        if known.surveyed == incidents {
            return Ok(());
        }
        if known.state.is_none() {
            known.state = read_state(connection)?;
        }
        if let Some((head, state)) = &known.state
            && read_states(connection)?.iter().any(|stored| *stored != known.state)
        {
            write_state(connection, *head, state)?;
        }
        if known.state.is_none() && read_position(connection, 1)?.is_some() {
            tracing::error!(
                "the signed head of the site's copy of the ledger's log is damaged; the log counts \
                 as empty until a coordinator has sent it again"
            );
        }
        let gap = if incidents == Some(0)
            && is_whole(connection)?
            && ends_in(connection, known.head())?
        {
            None
        } else {
            find_gap(connection, LedgerPosition::default(), known.head())?
        };
        if gap.is_some() {
            set_whole(connection, false)?;
        }
        if let Some(Gap { sound_upto, .. }) = gap.filter(|_| gap != known.gap) {
            require_integrity(connection, None)?;
            tracing::error!(
                "the site's copy of the ledger's log is damaged after entry {sound_upto}; it keeps \
                 the sound entries, and a coordinator sends the others again"
            );
        }
        (known.gap, known.surveyed) = (gap, incidents);
        Ok(())
    }
}

impl Known {
    fn head(&self) -> LedgerPosition {
        self.state.as_ref().map(|(head, _)| *head).unwrap_or_default()
    }
}

fn is_whole(connection: &Connection) -> Result<bool, CopyError> {
    let id: i32 = connection.pragma_query_value(None, "application_id", |row| row.get(0))?;
    Ok(id == WHOLE_LOG_ID)
}

fn set_whole(connection: &Connection, is_now_whole: bool) -> Result<(), CopyError> {
    if is_whole(connection)? != is_now_whole {
        let id = if is_now_whole { WHOLE_LOG_ID } else { 0 };
        connection.pragma_update(None, "application_id", id)?;
    }
    Ok(())
}

/// Returns whether the log's last entries are sound, and lead to `head`.
fn ends_in(connection: &Connection, head: LedgerPosition) -> Result<bool, CopyError> {
    let start = read_position(connection, head.sequence.saturating_sub(MAX_ENTRIES_READ_AT_START))?;
    start.map_or(Ok(false), |start| Ok(find_gap(connection, start, head)?.is_none()))
}

/// Looks for a gap among the entries that follow `previous`.
fn find_gap(
    connection: &Connection,
    mut previous: LedgerPosition,
    head: LedgerPosition,
) -> Result<Option<Gap>, CopyError> {
    let mut gap = None::<Gap>;
    let mut note_break = |sound_upto, last_unproven| {
        gap.get_or_insert(Gap { sound_upto, last_unproven }).last_unproven = last_unproven;
    };
    visit_entries(connection, previous.sequence, head.sequence, |position, entry, _| {
        if entry.position_after(previous) != position {
            note_break(previous.sequence, position.sequence - 1);
        }
        previous = position;
        true
    })?;
    if previous != head {
        note_break(previous.sequence.min(head.sequence.saturating_sub(1)), head.sequence);
    }
    Ok(gap)
}

fn checksum(position: LedgerPosition, content: &[u8]) -> Vec<u8> {
    let content = Digest::of_bytes("cofit site log content", content);
    Digest::of("cofit site log row", &(position, content)).0[..8].to_vec()
}

fn write_row(
    connection: &Connection,
    statement: &str,
    position: LedgerPosition,
    content: &[u8],
) -> Result<(), CopyError> {
    let (sequence, sum) = (position.sequence.cast_signed(), checksum(position, content));
    let values = params![sequence, position.hash.0, content, sum];
    Ok(connection.prepare_cached(statement)?.execute(values).map(drop)?)
}

fn write_state(to: &Connection, head: LedgerPosition, state: &[u8]) -> Result<(), CopyError> {
    STATE_TABLES.iter().try_for_each(|table| {
        write_row(to, &format!("REPLACE INTO {table} VALUES (1, ?1, ?2, ?3, ?4)"), head, state)
    })
}

/// Reads the four columns from `first` on, unless they fail their checksum.
fn checked<'a>(row: &'a Row, first: usize) -> Option<(LedgerPosition, &'a [u8])> {
    let sequence = row.get::<_, i64>(first).ok()?.cast_unsigned();
    let position = LedgerPosition { sequence, hash: Digest(row.get(first + 1).ok()?) };
    let bytes = |column| row.get_ref(first + column).ok()?.as_blob().ok();
    let content = bytes(2_usize)?;
    (checksum(position, content) == bytes(3)?).then_some((position, content))
}

fn read_state(connection: &Connection) -> Result<Option<HeadAndState>, CopyError> {
    Ok(read_states(connection)?.into_iter().flatten().next())
}

fn read_states(connection: &Connection) -> Result<Vec<Option<HeadAndState>>, CopyError> {
    let read = |row: &Row| Ok(checked(row, 1).map(|(head, state)| (head, state.to_vec())));
    let read_table = |table| {
        let mut query =
            connection.prepare_cached(&format!("SELECT * FROM {table} WHERE id = 1"))?;
        Ok(query.query_row([], read).optional()?.flatten())
    };
    STATE_TABLES.into_iter().map(read_table).collect()
}

fn read_position(
    connection: &Connection,
    sequence: u64,
) -> Result<Option<LedgerPosition>, CopyError> {
    let Some(before) = sequence.checked_sub(1) else { return Ok(Some(LedgerPosition::default())) };
    let mut found = None;
    visit_entries(connection, before, sequence, |position, _, _| {
        found = Some(position);
        false
    })?;
    Ok(found)
}

fn require_position(connection: &Connection, sequence: u64) -> Result<LedgerPosition, CopyError> {
    let missing = || CopyError::Damaged(format!("entry {sequence} of its log is missing"));
    read_position(connection, sequence)?.ok_or_else(missing)
}

/// Visits the sound entries with `after < sequence <= upto`, in order and with their stored sizes,
/// while `visit` returns true.
fn visit_entries(
    connection: &Connection,
    after: u64,
    upto: u64,
    mut visit: impl FnMut(LedgerPosition, LogEntry, usize) -> bool,
) -> Result<(), CopyError> {
    let mut query = connection.prepare_cached(
        "SELECT * FROM entries WHERE sequence > ?1 AND sequence <= ?2 ORDER BY sequence",
    )?;
    let mut rows = query.query([after, upto].map(|it| i64::try_from(it).unwrap_or(i64::MAX)))?;
    let mut last = after;
    while let Some(row) = rows.next()? {
        if let Some((position, content)) = checked(row, 0).filter(|(at, _)| at.sequence > last)
            && let Some(entry) = LogEntry::from_stored(content)
        {
            last = position.sequence;
            if !visit(position, entry, content.len()) {
                break;
            }
        }
    }
    Ok(())
}
