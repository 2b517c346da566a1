//! Stores the bodies of the batches that a site keeps.

use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_core::durable::folder_of;
use cofit_core::{Digest, LedgerPosition, LogEntry};
use cofit_protocol::keeping::{BatchList, Discard, RowSet, Space};
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, Row, params};
use tokio::time::Instant;

use super::check_position::CheckPosition;
use super::database::{Database, Schema, require_integrity};
use super::error::unless_damaged;
use super::files::PAGE_BYTES;
use super::salvage::Table;
use super::space::space_with;
use super::{CopyError, Health, MAX_CHECKED_BYTES};

/// A row set's `sequence` and `hash` are the position up to which the site has all of its batches.
/// A rebuild leaves those marks behind, so that a coordinator checks every batch again.
const SCHEMA: Schema = Schema {
    statements: "
    CREATE TABLE IF NOT EXISTS row_sets (scan TEXT NOT NULL, signers BLOB NOT NULL,
        sequence INTEGER NOT NULL, hash BLOB NOT NULL, PRIMARY KEY (scan, signers)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS bodies (id INTEGER PRIMARY KEY,
        digest BLOB NOT NULL UNIQUE, body BLOB NOT NULL);",
    tables: &[
        Table { name: "row_sets", is_numbered: false, is_sound: |row| row_set_in(row).is_some() },
        Table { name: "bodies", is_numbered: true, is_sound: |row| body_in(row).is_some() },
    ],
    before_salvage: "",
    after_salvage: FORGET_MARKS,
};

/// How long the receipts for a challenge count. Their signers may lose their disks later. The value is
/// a choice: it is twice the time for which a coordinator waits for them.
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(120);

/// How much of a retired scan one transaction deletes. The value is a choice: new rows wait meanwhile, and a
/// nearly full disk must have room for it.
const MAX_DELETED_BYTES: usize = 8 << 20;

const FORGET_MARKS: &str = "UPDATE row_sets SET sequence = 0, hash = zeroblob(32)";

/// The bodies of the batches that a site keeps, by their digests.
///
/// The store forgets a body that fails its hash, and reports that through its [`Health`].
///
/// # Errors
///
/// Every method fails if the disk does, or if the file needs a repair, which [`Self::verify`] makes.
pub struct RowStore {
    /// The file, unless the rows are in memory.
    path: Option<PathBuf>,
    database: Database,
    quota_bytes: u64,
    /// The size of the file's free pages, as of the last change.
    reusable_bytes: AtomicU64,
    /// It is locked before `pass`, and that before the database.
    challenge: Mutex<Option<(Digest, Instant)>>,
    pass: Mutex<Pass>,
    /// It is locked only while `pass` is.
    position: Mutex<CheckPosition>,
}

/// How far the periodic checks have come on their way through the bodies.
#[derive(Clone, Copy, Default)]
struct Pass {
    last_id: i64,
    bodies: i64,
}

impl RowStore {
    pub(super) fn new(path: Option<PathBuf>, quota_bytes: u64) -> Self {
        let database = Database::new(path.clone(), &SCHEMA);
        let (reusable_bytes, challenge, pass, position) = Default::default();
        Self { path, database, quota_bytes, reusable_bytes, challenge, pass, position }
    }

    pub(super) fn snapshot(&self) -> Result<Self, CopyError> {
        Ok(Self { database: self.database.snapshot()?, ..Self::new(None, self.quota_bytes) })
    }

    /// Returns whether the rows can be relied on.
    pub fn health(&self) -> &Health {
        &self.database.health
    }

    /// Returns the size of the site's copy, and its room for more rows.
    pub fn space(&self) -> Result<Space, CopyError> {
        Ok(match &self.path {
            Some(path) => space_with(
                folder_of(folder_of(path)),
                self.quota_bytes,
                self.reusable_bytes.load(Relaxed),
            )?,
            None => Space { used_bytes: 0, free_bytes: self.quota_bytes },
        })
    }

    fn count_free_pages(&self, connection: &Connection) -> Result<(), CopyError> {
        let pages: u32 = connection.pragma_query_value(None, "freelist_count", |row| row.get(0))?;
        self.reusable_bytes.store(u64::from(pages) * PAGE_BYTES as u64, Relaxed);
        Ok(())
    }

    /// Lists the row sets of which the site was given any batch, each with the ledger position up
    /// to which it has them all.
    pub fn row_sets(&self) -> Result<Vec<(RowSet, LedgerPosition)>, CopyError> {
        self.database.read(|connection| {
            self.count_free_pages(connection)?;
            let mut query = connection.prepare("SELECT * FROM row_sets")?;
            let sets = query.query_map([], |row| Ok(row_set_in(row).zip(Some(mark_in(row)))))?;
            Ok(sets.filter_map(Result::transpose).collect::<Result<_, _>>()?)
        })
    }

    /// Stores all of `batches`, or returns false and stores none if the site has no room left.
    pub fn keep(&self, batches: &[(RowSet, impl AsRef<[u8]>)]) -> Result<bool, CopyError> {
        self.database.write(|connection| {
            if self.space()?.free_bytes == 0 {
                return Ok(false);
            }
            let transaction = connection.transaction()?;
            for (set, body) in batches {
                transaction
                    .prepare_cached(
                        "INSERT OR IGNORE INTO row_sets VALUES (?1, ?2, 0, zeroblob(32))",
                    )?
                    .execute(params![set.scan, set.signers.0])?;
                let digest = LogEntry::body_digest(body.as_ref());
                if self.sound_body(&transaction, digest)?.is_none() {
                    transaction
                        .prepare_cached("INSERT INTO bodies (digest, body) VALUES (?1, ?2)")?
                        .execute(params![digest.0, body.as_ref()])?;
                }
            }
            transaction.commit()?;
            self.count_free_pages(connection).map(|()| true)
        })
    }

    /// Returns the bodies with the first of these digests, or `None` for each that is missing. It
    /// stops once it has `max_bytes`.
    pub fn bodies(
        &self,
        digests: &[Digest],
        max_bytes: usize,
    ) -> Result<Vec<Option<Vec<u8>>>, CopyError> {
        let (mut bodies, mut bytes) = (Vec::new(), 0);
        for digest in digests {
            // One bad page must not hold back the other bodies. The site reports after its repair.
            let body = self.database.read(|connection| self.sound_body(connection, *digest));
            let body = unless_damaged(body)?.flatten();
            bytes += body.as_ref().map_or(0, Vec::len);
            bodies.push(body);
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(bodies)
    }

    /// Returns the store's mark for the list's row set, and which of the listed bodies are missing.
    /// If none is, and the list names that mark, the store first moves it on.
    pub fn check(&self, list: &BatchList) -> Result<(LedgerPosition, Vec<Digest>), CopyError> {
        let BatchList { set, digests, mark, next_mark } = list;
        self.database.write(|connection| {
            let mut missing = Vec::new();
            for digest in digests {
                if self.sound_body(connection, *digest)?.is_none() {
                    missing.push(*digest);
                }
            }
            let stored = connection
                .prepare_cached("SELECT * FROM row_sets WHERE scan = ?1 AND signers = ?2")?
                .query_row(params![set.scan, set.signers.0], |row| Ok(mark_in(row)))
                .optional()?
                .unwrap_or_default();
            if stored != *mark || !missing.is_empty() {
                return Ok((stored, missing));
            }
            let sequence = next_mark.sequence.cast_signed();
            connection
                .prepare_cached("REPLACE INTO row_sets VALUES (?1, ?2, ?3, ?4)")?
                .execute(params![set.scan, set.signers.0, sequence, next_mark.hash.0])?;
            Ok((*next_mark, missing))
        })
    }

    /// Returns a new challenge, and voids the last.
    pub fn challenge(&self) -> Digest {
        let mut challenge = Digest::default();
        getrandom::fill(&mut challenge.0).expect("the operating system gives random bytes");
        self.challenge.lock().insert((challenge, Instant::now())).0
    }

    /// Returns whether all of these bodies are sound and on the disk, so that the site may sign a
    /// receipt for them. It voids the site's own challenge.
    pub fn can_vouch_for(&self, digests: &[Digest]) -> Result<bool, CopyError> {
        let mut challenge = self.challenge.lock();
        *challenge = None;
        self.database.write(|connection| {
            let mut bodies = digests.iter().map(|digest| self.sound_body(connection, *digest));
            let has_all = bodies.find(|body| !matches!(body, Ok(Some(_)))).transpose()?.is_none();
            // A coordinator asks only keepers whose marks say that they have them.
            if !has_all
                && connection.execute(&format!("{FORGET_MARKS} WHERE sequence <> 0"), [])? > 0
            {
                self.health().record_loss();
            }
            Ok(has_all)
        })
    }

    /// Deletes bodies if `is_proven` for the site's challenge, and returns whether it did.
    pub fn discard(
        &self,
        Discard { set, digests, .. }: &Discard,
        is_proven: impl FnOnce(Digest) -> bool,
    ) -> Result<bool, CopyError> {
        let mut challenge = self.challenge.lock();
        let fresh = challenge.take().filter(|(_, at)| at.elapsed() < CHALLENGE_LIFETIME);
        if !digests.is_empty() && !fresh.is_some_and(|(challenge, _)| is_proven(challenge)) {
            return Ok(false);
        }
        self.delete(&set.scan, Some(set.signers), digests)
    }

    /// Returns the first of these bodies that the store has, as many as one transaction should delete.
    pub fn next_to_delete(
        &self,
        digests: impl Iterator<Item = Digest> + Clone,
    ) -> Result<Vec<Digest>, CopyError> {
        self.database.read(|connection| {
            let mut size =
                connection.prepare_cached("SELECT length(body) FROM bodies WHERE digest = ?1")?;
            let (mut next, mut bytes) = (Vec::new(), 0);
            for digest in digests.clone() {
                let held: Option<u32> = size.query_row([digest.0], |row| row.get(0)).optional()?;
                next.extend(held.map(|_| digest));
                bytes += held.unwrap_or(0) as usize;
                if bytes >= MAX_DELETED_BYTES {
                    break;
                }
            }
            Ok(next)
        })
    }

    /// Forgets how much of `scan` the store has, which a deletion of its bodies needs first.
    pub fn forget_marks(&self, scan: &str) -> Result<(), CopyError> {
        let forget = format!("{FORGET_MARKS} WHERE sequence <> 0 AND scan = ?1");
        if self.database.write(|connection| Ok(connection.execute(&forget, [scan])?))? > 0 {
            self.health().record_loss();
        }
        Ok(())
    }

    /// Deletes bodies of a retired scan, which the site's archive must have. Without any, it forgets the scan.
    ///
    /// It does nothing, and returns false, if the scan has a mark. A coordinator has then counted on these
    /// bodies since [`Self::forget_marks`], as a recall does.
    pub fn delete_retired(&self, scan: &str, digests: &[Digest]) -> Result<bool, CopyError> {
        self.delete(scan, None, digests)
    }

    /// Deletes bodies, and forgets the mark of their scan's row set with these `signers`. Without signers, it
    /// deletes only if none of the scan's row sets has a mark. Without any bodies, it forgets those row sets.
    fn delete(
        &self,
        scan: &str,
        signers: Option<Digest>,
        digests: &[Digest],
    ) -> Result<bool, CopyError> {
        let mut pass = self.pass.lock();
        let forget = match digests.is_empty() {
            true => "DELETE FROM row_sets WHERE".into(),
            false => format!("{FORGET_MARKS} WHERE sequence <> 0 AND"),
        };
        self.database.write(|connection| {
            // A rebuild reads free pages too, where a deleted body could take a later one's id.
            connection.execute_batch("PRAGMA secure_delete = ON")?;
            let transaction = connection.transaction()?;
            let marked = "SELECT 1 FROM row_sets WHERE scan = ?1 AND sequence <> 0";
            if signers.is_none() && transaction.prepare_cached(marked)?.exists([scan])? {
                return Ok(false);
            }
            let forget = format!("{forget} scan = ?1 AND signers = coalesce(?2, signers)");
            let has_news = transaction.execute(&forget, params![scan, signers.map(|it| it.0)])? > 0;
            for digest in digests {
                // A damaged index must not delete another body.
                if self.sound_body(&transaction, *digest)?.is_some() {
                    let delete = "DELETE FROM bodies WHERE digest = ?1";
                    transaction.prepare_cached(delete)?.execute([digest.0])?;
                }
            }
            // The next bodies get the ids that have become free at the end.
            let last = "SELECT coalesce(max(id), 0) FROM bodies";
            pass.last_id = pass.last_id.min(transaction.query_row(last, [], |row| row.get(0))?);
            transaction.commit()?;
            if has_news {
                // Every coordinator then gets a report.
                self.health().record_loss();
            }
            self.count_free_pages(connection).map(|()| true)
        })
    }

    /// Makes one periodic check, which verifies the next few bodies. It returns whether that has
    /// completed a pass over all of them.
    pub fn verify(&self) -> Result<bool, CopyError> {
        let (mut pass, mut position) = (self.pass.lock(), self.position.lock());
        pass.last_id = position.resume(self.path.as_deref()).map_or(pass.last_id, u64::cast_signed);
        let is_whole = !position.is_resumed();
        let next =
            self.database.check(pass.bodies == 0, |it| self.verify_after(it, *pass, is_whole));
        // A repair may follow damage, so the pass then starts again.
        if !matches!(next, Err(CopyError::Unavailable(_))) {
            *pass = next.clone().ok().flatten().unwrap_or_default();
        }
        let has_ended = position.advance(self.path.as_deref(), pass.last_id.cast_unsigned());
        next.map(|_| has_ended)
    }

    fn verify_after(
        &self,
        from: &Connection,
        mut pass: Pass,
        is_whole: bool,
    ) -> Result<Option<Pass>, CopyError> {
        // Damage here can keep the marks from being forgotten.
        require_integrity(from, Some("row_sets"))?;
        let mut next =
            from.prepare_cached("SELECT id, digest FROM bodies WHERE id > ?1 ORDER BY id")?;
        let read = |row: &Row| Ok((row.get(0)?, Digest(row.get(1)?)));
        let mut bytes = 0;
        while let Some((id, digest)) = next.query_row([pass.last_id], read).optional()? {
            if id <= pass.last_id || id_of(from, digest)? != Some(id) {
                return Err(wrong_index());
            }
            bytes += self.sound_body(from, digest)?.map_or(0, |body| body.len());
            pass = Pass { last_id: id, bodies: pass.bodies + 1 };
            if bytes >= MAX_CHECKED_BYTES {
                return Ok(Some(pass));
            }
        }
        // SQLite counts in the index, which still names any body that the table has silently lost.
        let count: i64 = from.query_row("SELECT count(*) FROM bodies", [], |row| row.get(0))?;
        if count <= pass.bodies || !is_whole { Ok(None) } else { Err(wrong_index()) }
    }

    /// Reads a body. If it fails its hash, it is forgotten, and so is how much of each row set the
    /// site has. A coordinator then checks them all again.
    fn sound_body(
        &self,
        connection: &Connection,
        digest: Digest,
    ) -> Result<Option<Vec<u8>>, CopyError> {
        let Some(id) = id_of(connection, digest)? else { return Ok(None) };
        let read = |row: &Row| Ok(body_in(row).map(|(digest, body)| (digest, body.to_vec())));
        match connection
            .prepare_cached("SELECT * FROM bodies WHERE id = ?1")?
            .query_row([id], read)?
        {
            Some((found, body)) if found == digest => return Ok(Some(body)),
            Some(_) => return Err(wrong_index()),
            None => {}
        }
        tracing::warn!("the kept batch {digest:.12} is damaged; the site gets it again");
        self.health().record_loss();
        connection.execute(FORGET_MARKS, [])?;
        connection.execute("DELETE FROM bodies WHERE id = ?1", [id])?;
        Ok(None)
    }
}

fn wrong_index() -> CopyError {
    CopyError::Damaged("the index of its rows is wrong".into())
}

fn id_of(connection: &Connection, digest: Digest) -> rusqlite::Result<Option<i64>> {
    let mut query = connection.prepare_cached("SELECT id FROM bodies WHERE digest = ?1")?;
    query.query_row([digest.0], |row| row.get(0)).optional()
}

/// Reads a row of `bodies`, unless it fails its hash.
fn body_in<'a>(row: &'a Row) -> Option<(Digest, &'a [u8])> {
    let (digest, body) = (Digest(row.get(1).ok()?), row.get_ref(2).ok()?.as_blob().ok()?);
    (LogEntry::body_digest(body) == digest).then_some((digest, body))
}

fn row_set_in(row: &Row) -> Option<RowSet> {
    Some(RowSet { scan: row.get(0).ok()?, signers: Digest(row.get(1).ok()?) })
}

/// Reads the mark from a row of `row_sets`. A damaged one is no position of the ledger, so a
/// coordinator checks all of that set's batches.
fn mark_in(row: &Row) -> LedgerPosition {
    LedgerPosition {
        sequence: row.get::<_, i64>(2).unwrap_or_default().cast_unsigned(),
        hash: Digest(row.get(3).unwrap_or_default()),
    }
}
