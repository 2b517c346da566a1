//! A nameless temporary file for values that can be computed again.
//!
//! Nothing is synced, and the system frees the file when its last value is dropped or the process ends.
//! Each value's checksum stays in memory, so a damaged value is merely missing. Values follow each other without
//! a gap, and a block is used again once all its values have been dropped.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_128;

use crate::memory_budget::Reservation;

const BLOCK_BYTES: usize = 16 * PAGE_BYTES;
const PAGE_BYTES: usize = 4096;
/// A chunk's first read fits in this with a dozen columns.
const USUAL_VALUE_BYTES: usize = 8 * PAGE_BYTES;
/// The file stops growing at this many times what the disk can still spare. A small site's worker is too slow
/// without a large stock, as `journal/reading-ahead.md` shows.
const MAX_USED_PER_SPARE_BYTE: u64 = 7;
/// Once it is this many times as large, other files have taken three quarters of what it left, and need the room.
const MAX_SIZE_PER_SPARE_BYTE: u64 = 4 * MAX_USED_PER_SPARE_BYTE;

/// The file, which is divided into blocks.
pub(super) struct SpillFile {
    file: File,
    blocks: Mutex<Blocks>,
    /// The block in which the last value ends, and the bytes of it that are taken.
    last: Mutex<(Weak<Block>, usize)>,
}

#[derive(Default)]
struct Blocks {
    count: u32,
    free: BTreeSet<u32>,
    /// Counts them against the worker's memory, if the file is in memory.
    memory: Option<Reservation>,
}

/// A block that is in use. Dropping it frees it.
struct Block {
    file: Arc<SpillFile>,
    number: u32,
}

/// A value in the file.
pub(super) struct Spilled {
    blocks: Box<[Arc<Block>]>,
    /// Where it lies among the bytes of those blocks.
    bytes: Range<usize>,
    checksum: u128,
}

impl SpillFile {
    pub(super) fn create(folder: &Path, memory: Option<Reservation>) -> io::Result<Arc<Self>> {
        let (blocks, last) = (Blocks { memory, ..Blocks::default() }.into(), Mutex::default());
        Ok(Arc::new(Self { file: tempfile::tempfile_in(folder)?, blocks, last }))
    }

    pub(super) fn is_in_memory(&self) -> bool {
        self.blocks.lock().memory.is_some()
    }

    /// Returns whether the values take less than `max_bytes`, and less than their share of the disk.
    pub(super) fn has_room(&self, max_bytes: u64) -> io::Result<bool> {
        let share = self.spare_bytes()?.saturating_mul(MAX_USED_PER_SPARE_BYTE);
        let blocks = self.blocks.lock();
        let used = (u64::from(blocks.count) - blocks.free.len() as u64) * BLOCK_BYTES as u64;
        Ok(used < max_bytes.min(share))
    }

    /// Returns whether other files have since taken most of the disk's room. The file never shrinks.
    pub(super) fn is_in_the_way(&self) -> io::Result<bool> {
        let spare = self.spare_bytes()?;
        Ok(u64::from(self.blocks.lock().count) * BLOCK_BYTES as u64 / MAX_SIZE_PER_SPARE_BYTE
            > spare)
    }

    fn spare_bytes(&self) -> io::Result<u64> {
        Ok(cofit_core::disk_room::spare_bytes(&rustix::fs::fstatvfs(&self.file)?))
    }

    /// Writes `value`. This blocks the thread.
    pub(super) fn write(self: &Arc<Self>, value: &impl Serialize) -> io::Result<Spilled> {
        let bytes = Vec::with_capacity(USUAL_VALUE_BYTES);
        let mut bytes = postcard::to_extend(value, bytes).map_err(io::Error::other)?;
        let checksum = XxHash3_128::oneshot(&bytes);
        // The lock is held until the padding has been written, which the next value overwrites.
        let mut last = self.last.lock();
        let begun = last.0.upgrade().filter(|_| last.1 < BLOCK_BYTES);
        let start = begun.as_ref().map_or(0, |_| last.1);
        let end = start + bytes.len();
        let blocks = begun.into_iter().chain(std::iter::repeat_with(|| self.allocate()));
        let blocks = blocks.take(end.div_ceil(BLOCK_BYTES)).collect();
        let spilled = Spilled { blocks, bytes: start..end, checksum };
        // The system would read a page before it overwrote a part of it.
        bytes.resize(end.next_multiple_of(PAGE_BYTES) - start, 0);
        for (file, part, at) in spilled.extents(bytes.len()) {
            file.write_all_at(&bytes[part], at)?;
        }
        if let Some((block, earlier)) = spilled.blocks.split_last() {
            *last = (Arc::downgrade(block), end - earlier.len() * BLOCK_BYTES);
        }
        Ok(spilled)
    }

    fn allocate(self: &Arc<Self>) -> Arc<Block> {
        metrics::gauge!("cofit_worker_read_ahead_bytes").increment(BLOCK_BYTES as f64);
        let Blocks { count, free, memory } = &mut *self.blocks.lock();
        let number = free.pop_first().unwrap_or_else(|| {
            memory.iter_mut().for_each(|memory| memory.grow(BLOCK_BYTES));
            std::mem::replace(count, *count + 1)
        });
        Arc::new(Block { file: self.clone(), number })
    }
}

impl Spilled {
    /// Returns the value, unless it is unreadable or damaged. This blocks the thread.
    pub(super) fn read<T: DeserializeOwned>(&self) -> Option<T> {
        let mut bytes = vec![0; self.bytes.len()];
        for (file, part, at) in self.extents(bytes.len()) {
            file.read_exact_at(&mut bytes[part], at).ok()?;
        }
        (XxHash3_128::oneshot(&bytes) == self.checksum)
            .then(|| postcard::from_bytes(&bytes).ok())?
    }

    /// Divides `length` bytes from the value's start among its blocks. Each part comes with its offset in the file.
    fn extents(&self, length: usize) -> impl Iterator<Item = (&File, Range<usize>, u64)> {
        let start = self.bytes.start;
        self.blocks.iter().zip((0..).step_by(BLOCK_BYTES)).map(move |(block, first)| {
            let (from, to) = (start.max(first), (start + length).min(first + BLOCK_BYTES));
            let at = u64::from(block.number) * BLOCK_BYTES as u64 + (from - first) as u64;
            (&block.file.file, from - start..to - start, at)
        })
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        metrics::gauge!("cofit_worker_read_ahead_bytes").decrement(BLOCK_BYTES as f64);
        self.file.blocks.lock().free.insert(self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory_budget::{MemoryBudget, Stage};

    fn value(seed: usize, length: usize) -> Vec<u8> {
        (0..length).map(|at| ((at + seed) % 251) as u8).collect()
    }

    #[test]
    fn freed_blocks_are_used_again_and_values_stay_apart() {
        let file = SpillFile::create(&std::env::temp_dir(), None).unwrap();
        // With its length, each takes a block and a half.
        let length = 3 * BLOCK_BYTES / 2 - 3;
        let [first, second, third] = [1, 2, 3].map(|at| file.write(&value(at, length)).unwrap());
        assert!(!file.has_room(5 * BLOCK_BYTES as u64).unwrap());
        assert!(file.has_room(5 * BLOCK_BYTES as u64 + 1).unwrap());
        drop(first);
        let scattered = file.write(&value(4, length + 1)).unwrap();
        assert_eq!(Vec::from_iter(scattered.blocks.iter().map(|it| it.number)), [4, 0, 5]);
        let expected = [value(2, length), value(3, length), value(4, length + 1)];
        assert_eq!([second, third, scattered].map(|one| one.read()), expected.map(Some));
        assert!(file.has_room(1).unwrap());
    }

    #[test]
    fn values_of_any_length_come_back_while_others_come_and_go() {
        let (file, mut kept) =
            (SpillFile::create(&std::env::temp_dir(), None).unwrap(), Vec::new());
        for seed in 0..600 {
            let bytes = value(seed, seed * seed * 7919 % (1 << (seed % 19)));
            kept.push((file.write(&bytes).unwrap(), bytes));
            if seed % 3 > 0 {
                let (spilled, bytes) = kept.swap_remove(seed * 31 % kept.len());
                assert_eq!(spilled.read(), Some(bytes));
            }
        }
        kept.into_iter().for_each(|(spilled, bytes)| assert_eq!(spilled.read(), Some(bytes)));
    }

    #[test]
    fn a_file_in_memory_counts_against_the_budget_until_it_is_gone() {
        let budget = MemoryBudget::new(3 * BLOCK_BYTES, None, || 0);
        let has_room = || budget.try_reserve(Stage::Run, 2 * BLOCK_BYTES, 0).is_some();
        let file = SpillFile::create(&std::env::temp_dir(), Some(budget.empty_charge())).unwrap();
        assert!(has_room());
        drop(file.write(&value(1, BLOCK_BYTES)).unwrap());
        assert!(!has_room());
        drop(file);
        assert!(has_room());
    }

    #[test]
    fn a_damaged_or_cut_value_is_missing() {
        let file = SpillFile::create(&std::env::temp_dir(), None).unwrap();
        let all = [1, 2, 3].map(|seed| file.write(&value(seed, 100)).unwrap());
        file.file.write_all_at(&[255], 50).unwrap();
        file.file.set_len(250).unwrap();
        assert_eq!(all.map(|one| one.read()), [None, Some(value(2, 100)), None]);
    }
}
