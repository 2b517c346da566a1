//! Finds the batches that have some variants, in a time that does not grow with their scan.
//!
//! A batch that lies within one block of 512 variants is indexed under that block. The others, of which a
//! scan has a few hundred, are searched in the index by their first and last words.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;

use crate::Result;
use crate::claims::damaged_claims;
use crate::variants::{bits_by_word, stretches};

const INDEX: &str = "batches_by_block";
const WORDS_PER_BLOCK: u32 = 8;
/// The block under which a batch is indexed if it has rows of several.
const SEVERAL_BLOCKS: i64 = -1;
const FIRST_WORD: &str = "iif(json_valid(variants), json_extract(variants, '$[0][0]'), NULL)";
const LAST_WORD: &str = "iif(json_valid(variants), json_extract(variants, '$[#-1][0]'), NULL)";

fn block() -> String {
    let [first, last] = [FIRST_WORD, LAST_WORD].map(|word| format!("{word} / {WORDS_PER_BLOCK}"));
    format!("iif({first} = {last}, {first}, {SEVERAL_BLOCKS})")
}

/// Builds the index unless it exists. SQLite then maintains it, under earlier releases too.
pub(super) fn create(db: &Connection) -> Result<()> {
    Ok(db.execute_batch(&format!(
        "CREATE INDEX IF NOT EXISTS {INDEX} ON entries (name, {}, {FIRST_WORD}, {LAST_WORD})
         WHERE kind = 'batch'",
        block()
    ))?)
}

/// Returns the sequence numbers of a scan's batches that have any of `variants`.
///
/// # Errors
///
/// Fails if the batches that it finds lack a variant that the scan has claimed.
pub(super) fn find(db: &Connection, scan: &str, variants: &[u32]) -> Result<BTreeSet<u64>> {
    let mut claims = db.prepare_cached("SELECT bits FROM claims WHERE scan = ?1 AND word = ?2")?;
    let (wanted, mut missing) = (bits_by_word(variants), BTreeMap::<u32, i64>::new());
    for (&word, bits) in &wanted {
        for claimed in claims.query_map((scan, word), |row| row.get::<_, i64>(0))? {
            *missing.entry(word).or_default() |= claimed? & bits;
        }
        if super::queries::has_run_over(db, scan, word, word)? {
            missing.insert(word, *bits);
        }
    }
    let has_index =
        db.prepare_cached("SELECT 1 FROM sqlite_schema WHERE name = ?1")?.exists([INDEX])?;
    let mut select =
        db.prepare_cached(&query(if has_index { INDEX } else { "entries_by_name" }))?;
    let mut found = BTreeSet::new();
    for (&word, bits) in &wanted {
        let mut missing = missing.get(&word).copied().unwrap_or(0);
        for block in [i64::from(word / WORDS_PER_BLOCK), SEVERAL_BLOCKS] {
            if block == SEVERAL_BLOCKS && missing == 0 {
                break;
            }
            for batch in select.query_map((scan, block, word), |row| row.try_into())? {
                let (sequence, list): (u64, String) = batch?;
                let own = stretches(&list).find(|it| it.0.contains(&word)).map_or(0, |it| it.1);
                found.extend((own & bits != 0).then_some(sequence));
                missing &= !own;
            }
        }
        if missing != 0 {
            return Err(damaged_claims(scan));
        }
    }
    Ok(found)
}

/// Returns the query for the batches of scan `?1` in block `?2` that may have the word `?3`.
fn query(index: &str) -> String {
    format!(
        "SELECT sequence, variants FROM entries INDEXED BY {index}
         WHERE kind = 'batch' AND name = ?1 AND {} = ?2 AND {FIRST_WORD} <= ?3 AND {LAST_WORD} >= ?3",
        block()
    )
}

#[cfg(test)]
mod tests {
    use rusqlite::StatementStatus;

    use super::*;

    #[test]
    fn a_variant_is_found_without_visiting_the_other_batches() {
        let db = Connection::open_in_memory().unwrap();
        db.execute_batch(concat!(
            include_str!("schema.sql"),
            include_str!("version2.sql"),
            include_str!("version3.sql")
        ))
        .unwrap();
        let insert = "INSERT INTO entries VALUES (?1, zeroblob(32), zeroblob(32), 'batch', 'a', 0, ?2, x'', x'')";
        for block in 1..=1000 {
            db.execute(insert, (block, format!("[[{},3]]", 8 * block))).unwrap();
        }
        let search = || find(&db, "a", &[700 * 512 + 1, 800 * 512 + 2]).unwrap();
        assert_eq!(search(), [700].into(), "a ledger that had no room for the index still answers");
        create(&db).unwrap();
        assert_eq!(search(), [700].into());
        let steps = db.prepare_cached(&query(INDEX)).unwrap().get_status(StatementStatus::VmStep);
        assert!((1..200).contains(&steps), "it took {steps} steps");
    }
}
