//! Recovers an entry in which one bit has flipped, by trying each bit against the entry's hash.
//!
//! This is the last resort for a ledger of which neither the sites nor a backup have a copy.

use blake3::Hasher;
use blake3::hazmat::{self, ChainingValue, ContextKey, HasherExt, Mode};
use cofit_core::{Digest, LedgerPosition, LogEntry};

use crate::LedgerRecord;
use crate::record::EntryColumns;

/// The largest entry that is searched. Derived: the work grows with the square of the size, and is
/// then the hashing of 34 GB.
const MAX_SEARCHED_BYTES: usize = 64 << 10;
/// The same for the rows of a batch, where the work is nearly linear. Derived: a full bundle has under a
/// quarter of this size.
const MAX_SEARCHED_ROW_BYTES: usize = 2 << 20;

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
    let EntryColumns { kind, name, variants, note, body, body_digest } = &record.content;
    // A batch's hash covers only the digest of its rows.
    let body = body_digest.as_ref().map_or(&body[..], |digest| &digest.0);
    if body.len() + variants.len() + note.len() > MAX_SEARCHED_BYTES {
        return None;
    }
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let name = name.as_deref().unwrap_or_default();
    search(&record, kind.as_bytes(), |it, bytes| it.kind = text(bytes))
        .or_else(|| search(&record, name.as_bytes(), |it, bytes| it.name = Some(text(bytes))))
        .or_else(|| search(&record, variants.as_bytes(), |it, bytes| it.variants = text(bytes)))
        .or_else(|| search(&record, note, |it, bytes| it.note.copy_from_slice(bytes)))
        .or_else(|| {
            search(&record, body, |it, bytes| match &mut it.body_digest {
                Some(digest) => digest.0.copy_from_slice(bytes),
                None => it.body.copy_from_slice(bytes),
            })
        })
}

/// Returns the rows with this `digest`, if they differ from `body` in one bit.
pub(super) fn mend_rows(mut body: Vec<u8>, digest: Digest) -> Option<Vec<u8>> {
    if body.len() > MAX_SEARCHED_ROW_BYTES {
        return None;
    }
    let key = hazmat::hash_derive_key_context(LogEntry::BODY_DOMAIN);
    let is_mended = if body.len() <= blake3::CHUNK_LEN {
        flip_until(&mut body, |bytes| LogEntry::body_digest(bytes) == digest)
    } else {
        let mode = Mode::DeriveKeyMaterial(&key);
        search_halves(&key, &mut body, 0, &|left, right| {
            *hazmat::merge_subtrees_root(left, right, mode).as_bytes() == digest.0
        })
    };
    is_mended.then_some(body)
}

/// Flips the bit of a subtree of BLAKE3, at `offset` in the body, with which its halves' hashes are `sound`.
///
/// Each trial hashes only one chunk of a kilobyte and the nodes above it.
fn search_halves(
    key: &ContextKey,
    bytes: &mut [u8],
    offset: u64,
    sound: &dyn Fn(&ChainingValue, &ChainingValue) -> bool,
) -> bool {
    let hash = |bytes: &[u8], offset| {
        Hasher::new_from_context_key(key).set_input_offset(offset).update(bytes).finalize_non_root()
    };
    let search = |bytes: &mut [u8], offset, sound: &dyn Fn(&ChainingValue) -> bool| {
        if bytes.len() <= blake3::CHUNK_LEN {
            return flip_until(bytes, |bytes| sound(&hash(bytes, offset)));
        }
        search_halves(key, bytes, offset, &|left, right| {
            sound(&hazmat::merge_subtrees_non_root(left, right, Mode::DeriveKeyMaterial(key)))
        })
    };
    let middle = hazmat::left_subtree_len(bytes.len() as u64);
    let (left, right) = bytes.split_at_mut(middle as usize);
    let (of_left, of_right) = (hash(left, offset), hash(right, offset + middle));
    search(left, offset, &|it| sound(it, &of_right))
        || search(right, offset + middle, &|it| sound(&of_left, it))
}

/// Flips each bit in turn, and leaves the one flipped with which the bytes are `sound`.
fn flip_until(bytes: &mut [u8], mut sound: impl FnMut(&[u8]) -> bool) -> bool {
    (0..8 * bytes.len()).any(|bit| {
        bytes[bit / 8] ^= 1 << (bit % 8);
        let is_sound = sound(bytes);
        bytes[bit / 8] ^= u8::from(!is_sound) << (bit % 8);
        is_sound
    })
}

/// Flips each bit of one `column` in turn, until the record that `set` makes of it is sound.
fn search(
    record: &LedgerRecord,
    column: &[u8],
    set: impl Fn(&mut EntryColumns, &[u8]),
) -> Option<LedgerRecord> {
    let mut record = record.clone();
    let is_found = flip_until(&mut column.to_vec(), |column| {
        set(&mut record.content, column);
        record.is_sound_without_body()
    });
    is_found.then_some(record)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_is_found_in_any_chunk_of_the_rows() {
        for (length, at) in
            [(1, 0), (1024, 1023), (1025, 1024), (5000, 0), (5000, 3000), (5000, 4999)]
        {
            let sound = Vec::from_iter((0..length).map(|it: usize| (it % 251) as u8));
            let flipped = |bits: u8| [&sound[..at], &[sound[at] ^ bits], &sound[at + 1..]].concat();
            let digest = LogEntry::body_digest(&sound);
            assert_eq!(mend_rows(flipped(16), digest).as_ref(), Some(&sound), "{at} of {length}");
            assert_eq!(mend_rows(flipped(3), digest), None);
        }
    }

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
