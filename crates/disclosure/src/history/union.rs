//! The history is the union of the sites' lists, so one honest memory is enough.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use cofit_core::decode::{Decoded, decode_first};
use cofit_core::{Digest, SecureSum};

use super::{History, Record};

/// What all the sites together send in one round, well within what `gather` carries.
const ROUND_BYTES: usize = 16 << 20;
/// Enough for 50,000 scans of 100 sites. It also bounds what a peer can make us keep.
const MAX_ROUNDS: usize = 16;

/// Enough of an id to tell it from all others in a list.
type Tag = [u8; 8];

fn tag(id: &Digest) -> Tag {
    id.0.as_chunks().0[0]
}

impl History {
    /// Hands every site the records that it lacks. Each takes part in every round, even after an
    /// error, which it reports at the end.
    pub(crate) async fn unite(&mut self, sum: &mut impl SecureSum) -> io::Result<()> {
        let lists = sum.all_gather(self.records.keys().flat_map(tag).collect()).await;
        // For each record, the first site index that has it and how many do.
        let mut holders: BTreeMap<Tag, (usize, usize)> = BTreeMap::new();
        for (site_index, list) in lists.iter().enumerate() {
            for &tag in list.as_chunks().0 {
                holders.entry(tag).or_insert((site_index, 0)).1 += 1;
            }
        }
        holders.retain(|_, (_, count)| *count < lists.len());
        let senders =
            holders.values().map(|&(site_index, _)| site_index).collect::<BTreeSet<_>>().len();
        let mine =
            |id: &&Digest| holders.get(&tag(id)).is_some_and(|(by, _)| *by == sum.site_index());
        let mut to_send: Vec<Digest> = self.records.keys().filter(mine).copied().collect();

        let mut outcome = Ok(());
        for _ in 0..MAX_ROUNDS {
            let mut bytes = Vec::new();
            while let Some(id) = to_send.pop_if(|_| bytes.len() < ROUND_BYTES / senders) {
                bytes.extend(postcard::to_stdvec(&self.records[&id]).expect("our types serialise"));
            }
            let statements = sum.all_gather(bytes).await;
            if statements.iter().all(Vec::is_empty) {
                break;
            }
            for mut rest in statements.iter().map(Vec::as_slice) {
                while let Ok(Decoded { value: record, rest: after, .. }) =
                    decode_first::<Record>(rest, 2 * ROUND_BYTES)
                {
                    if record.is_well_formed() && !self.records.contains_key(&record.id) {
                        outcome = outcome.and(self.add(record));
                    }
                    rest = after;
                }
            }
        }
        outcome
    }
}
