//! Recovers an entry in which one bit has flipped, by trying each bit against the entry's hash.
//!
//! This is the last resort for a ledger of which neither the sites nor a backup have a copy.

use cofit_core::LedgerPosition;

use crate::LedgerRecord;
use crate::record::EntryColumns;

/// The largest entry that is searched. Derived: the work grows with the square of the size, and is
/// then the hashing of 34 GB. A full batch has half this size.
const MAX_SEARCHED_BYTES: usize = 64 << 10;

/// Returns the entry after `previous` that `record` was before one bit of it flipped, if there is one.
pub(super) fn mend(record: LedgerRecord, previous: LedgerPosition) -> Option<LedgerRecord> {
    if record.is_sound_without_body() {
        return None;
    }
    let record = LedgerRecord { previous: previous.hash, ..record };
    let position = record.content.position_after(previous);
    let differences = position.hash.0.iter().zip(record.position.hash.0);
    if differences.map(|(a, b)| (a ^ b).count_ones()).sum::<u32>() <= 1 {
        return Some(LedgerRecord { position, ..record });
    }
    let EntryColumns { kind, name, variants, note, body, .. } = &record.content;
    if body.len() + variants.len() + note.len() > MAX_SEARCHED_BYTES {
        return None;
    }
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let name = name.as_deref().unwrap_or_default();
    search(&record, kind.as_bytes(), |it, bytes| it.kind = text(bytes))
        .or_else(|| search(&record, name.as_bytes(), |it, bytes| it.name = Some(text(bytes))))
        .or_else(|| search(&record, variants.as_bytes(), |it, bytes| it.variants = text(bytes)))
        .or_else(|| search(&record, note, |it, bytes| it.note.copy_from_slice(bytes)))
        .or_else(|| search(&record, body, |it, bytes| it.body.copy_from_slice(bytes)))
}

/// Flips each bit of one `column` in turn, until the record that `set` makes of it is sound.
fn search(
    record: &LedgerRecord,
    column: &[u8],
    set: impl Fn(&mut EntryColumns, &[u8]),
) -> Option<LedgerRecord> {
    let (mut record, mut column) = (record.clone(), column.to_vec());
    let is_found = (0..8 * column.len()).any(|bit| {
        column[bit / 8] ^= 1 << (bit % 8);
        set(&mut record.content, &column);
        column[bit / 8] ^= 1 << (bit % 8);
        record.is_sound_without_body()
    });
    is_found.then_some(record)
}

#[cfg(test)]
mod tests {
    use cofit_core::LogEntry;

    use super::*;

    #[test]
    fn one_flipped_bit_is_mended_and_two_are_not() {
        let entry = LogEntry::Event { key: Some("key".into()), body: vec![1, 2, 3] };
        let (start, content) = (LedgerPosition::default(), entry.clone().into());
        let sound = LedgerRecord::from_row(entry.position_after(start), start.hash, 0, content);
        let mended = |damage: fn(&mut LedgerRecord)| {
            let mut record = sound.clone();
            damage(&mut record);
            mend(record, start).map(|it| (it.position, it.previous, it.content.log_entry()))
        };
        let whole = Some((sound.position, start.hash, Some(entry)));
        assert_eq!(mended(|it| it.content.body[1] ^= 128), whole);
        assert_eq!(mended(|it| it.content.kind = "evenT".into()), whole);
        assert_eq!(mended(|it| it.content.name = Some("Key".into())), whole);
        assert_eq!(mended(|it| it.position.hash.0[7] ^= 4), whole);
        assert_eq!(mended(|it| it.previous.0[7] ^= 4), whole);
        assert_eq!(mended(|it| it.content.body[1] ^= 3), None);
    }
}
