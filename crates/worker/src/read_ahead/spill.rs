//! A nameless temporary file for values that can be computed again.
//!
//! Nothing is synced, and the system frees the file when its last value is dropped or the process ends.
//! Each value's checksum stays in memory, so a damaged value is merely missing.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_128;

const BLOCK_BYTES: usize = 4096;
/// A chunk's first read fits in this with a dozen columns.
const USUAL_VALUE_BYTES: usize = 8 * BLOCK_BYTES;
/// The file stops growing at what the disk can still spare. Once it is this many times as large, others need the room.
const MAX_SIZE_PER_SPARE_BYTE: u64 = 4;

/// The file, which is divided into blocks.
pub(super) struct SpillFile {
    file: File,
    blocks: Mutex<Blocks>,
}

#[derive(Default)]
struct Blocks {
    count: u32,
    free: BTreeSet<u32>,
}

/// A value in the file. Dropping it frees its blocks.
pub(super) struct Spilled {
    file: Arc<SpillFile>,
    blocks: Vec<u32>,
    length: usize,
    checksum: u128,
}

impl SpillFile {
    pub(super) fn create(folder: &Path) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { file: tempfile::tempfile_in(folder)?, blocks: Mutex::default() }))
    }

    /// Returns whether the values take less than `max_bytes`, and less than the disk can still spare.
    pub(super) fn has_room(&self, max_bytes: u64) -> io::Result<bool> {
        let spare = self.spare_bytes()?;
        let blocks = self.blocks.lock();
        let used = (u64::from(blocks.count) - blocks.free.len() as u64) * BLOCK_BYTES as u64;
        Ok(used < max_bytes.min(spare))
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
        let (length, checksum) = (bytes.len(), XxHash3_128::oneshot(&bytes));
        // The system would read a block before it overwrote a part of it.
        bytes.resize(length.next_multiple_of(BLOCK_BYTES), 0);
        let blocks = self.allocate(bytes.len() / BLOCK_BYTES);
        let spilled = Spilled { file: self.clone(), blocks, length, checksum };
        spilled.extents().try_for_each(|(part, at)| self.file.write_all_at(&bytes[part], at))?;
        Ok(spilled)
    }

    fn allocate(&self, wanted: usize) -> Vec<u32> {
        metrics::gauge!("cofit_worker_read_ahead_bytes").increment((wanted * BLOCK_BYTES) as f64);
        let Blocks { count, free } = &mut *self.blocks.lock();
        let next = |_| free.pop_first().unwrap_or_else(|| std::mem::replace(count, *count + 1));
        (0..wanted).map(next).collect()
    }
}

impl Spilled {
    /// Returns the value, unless it is unreadable or damaged. This blocks the thread.
    pub(super) fn read<T: DeserializeOwned>(&self) -> Option<T> {
        let (file, mut bytes) = (&self.file.file, vec![0; self.blocks.len() * BLOCK_BYTES]);
        self.extents().try_for_each(|(part, at)| file.read_exact_at(&mut bytes[part], at)).ok()?;
        let intact = Some(&bytes[..self.length])
            .filter(|bytes| XxHash3_128::oneshot(bytes) == self.checksum);
        postcard::from_bytes(intact?).ok()
    }

    /// Yields each run of adjacent blocks, as a part of the value and its offset in the file.
    fn extents(&self) -> impl Iterator<Item = (Range<usize>, u64)> {
        self.blocks.chunk_by(|a, b| a + 1 == *b).scan(0, |end, run| {
            let start = std::mem::replace(end, *end + run.len() * BLOCK_BYTES);
            Some((start..*end, u64::from(run[0]) * BLOCK_BYTES as u64))
        })
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        let bytes = self.blocks.len() * BLOCK_BYTES;
        metrics::gauge!("cofit_worker_read_ahead_bytes").decrement(bytes as f64);
        self.file.blocks.lock().free.extend(&self.blocks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn value(seed: usize, length: usize) -> Vec<u8> {
        (0..length).map(|at| ((at + seed) % 251) as u8).collect()
    }

    #[test]
    fn freed_blocks_are_used_again_and_values_stay_apart() {
        let file = SpillFile::create(&std::env::temp_dir()).unwrap();
        let [first, second, third] = [1, 2, 3].map(|seed| file.write(&value(seed, 5000)).unwrap());
        assert!(!file.has_room(6 * BLOCK_BYTES as u64).unwrap());
        drop((first, third));
        let scattered = file.write(&value(4, 20_000)).unwrap();
        assert_eq!(scattered.blocks, [0, 1, 4, 5, 6]);
        assert_eq!([second.read(), scattered.read()], [value(2, 5000), value(4, 20_000)].map(Some));
    }

    #[test]
    fn a_damaged_or_cut_value_is_missing() {
        let file = SpillFile::create(&std::env::temp_dir()).unwrap();
        let all = [1, 2, 3].map(|seed| file.write(&value(seed, 100)).unwrap());
        file.file.write_all_at(&[255], 50).unwrap();
        file.file.set_len(2 * BLOCK_BYTES as u64).unwrap();
        assert_eq!(all.map(|one| one.read()), [None, Some(value(2, 100)), None]);
    }
}
