//! A table of fixed length that can lie in a temporary file, with only a few blocks in memory.

use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use memmap2::{MmapRaw, UncheckedAdvice};
use rustix::fs::{FallocateFlags, fallocate};

/// The most memory that one page fault maps, which is a huge page.
const BLOCK_BYTES: usize = 2 << 20;
/// How many blocks stay in memory. They hold twice the rows that an export formats at a time.
const MAX_RESIDENT_BLOCKS: usize = 24;

/// One value for each variant.
pub(crate) enum Table<T> {
    InMemory(Vec<T>),
    /// This is about as fast when it is read or written in order, and far slower at random.
    Paged(PagedTable<T>),
}

impl<T: Copy> Table<T> {
    /// Creates a table of `len` copies of `value`. If it `may_page` and is large, it lies in the
    /// temporary folder, provided that there is room.
    pub(crate) fn filled(value: T, len: usize, may_page: bool) -> Self {
        let is_large = len * size_of::<T>() > MAX_RESIDENT_BLOCKS * BLOCK_BYTES;
        let paged = (may_page && is_large).then(|| PagedTable::filled(value, len).ok());
        paged.flatten().map_or_else(|| Self::InMemory(vec![value; len]), Self::Paged)
    }

    pub(crate) fn len(&self) -> usize {
        match self {
            Self::InMemory(values) => values.len(),
            Self::Paged(table) => table.len,
        }
    }

    #[allow(unsafe_code)]
    pub(crate) fn get(&self, index: usize) -> Option<T> {
        match self {
            Self::InMemory(values) => values.get(index).copied(),
            // SAFETY: every place holds a value, and writing one takes `&mut self`.
            Self::Paged(table) => table.place(index).map(|place| unsafe { *place }),
        }
    }

    #[allow(unsafe_code)]
    pub(crate) fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        match self {
            Self::InMemory(values) => values.get_mut(index),
            // SAFETY: every place holds a value, and the reference borrows the whole table.
            Self::Paged(table) => table.place(index).map(|place| unsafe { &mut *place }),
        }
    }

    /// Calls `edit` with each value in turn.
    pub(crate) fn edit_each(&mut self, mut edit: impl FnMut(&mut T)) {
        (0..self.len()).for_each(|index| self.get_mut(index).into_iter().for_each(&mut edit));
    }
}

/// Values in a mapped file, which has no name and so is this process's alone.
pub(crate) struct PagedTable<T> {
    map: MmapRaw,
    len: usize,
    /// Whether each block has been used since all were last released.
    is_resident: Vec<AtomicBool>,
    resident_blocks: AtomicUsize,
    values: PhantomData<T>,
}

impl<T: Copy> PagedTable<T> {
    #[allow(unsafe_code)]
    fn filled(value: T, len: usize) -> std::io::Result<Self> {
        let (file, bytes) = (tempfile::tempfile()?, len * size_of::<T>());
        // Without reserved space, a full disk would kill the process when it writes to the map.
        fallocate(&file, FallocateFlags::empty(), 0, bytes as u64)?;
        let table = Self {
            map: MmapRaw::map_raw(&file)?,
            len,
            is_resident: (0..bytes.div_ceil(BLOCK_BYTES)).map(|_| AtomicBool::new(false)).collect(),
            resident_blocks: AtomicUsize::new(0),
            values: PhantomData,
        };
        for place in (0..len).filter_map(|index| table.place(index)) {
            // SAFETY: the place is in the map, and nothing else refers to the table yet.
            unsafe { place.write(value) };
        }
        Ok(table)
    }

    /// Returns the address of a value, which is aligned because the map starts at a page.
    fn place(&self, index: usize) -> Option<*mut T> {
        (index < self.len).then(|| {
            let is_resident = &self.is_resident[index * size_of::<T>() / BLOCK_BYTES];
            if !is_resident.load(Relaxed) {
                self.admit(is_resident);
            }
            self.map.as_mut_ptr().cast::<T>().wrapping_add(index)
        })
    }

    /// Counts one more block as resident, and first releases the others if they are too many.
    #[cold]
    #[allow(unsafe_code)]
    fn admit(&self, block: &AtomicBool) {
        if self.resident_blocks.fetch_add(1, Relaxed) >= MAX_RESIDENT_BLOCKS {
            self.resident_blocks.store(1, Relaxed);
            self.is_resident.iter().for_each(|block| block.store(false, Relaxed));
            // SAFETY: the pages of a shared map of a file keep their contents when released.
            unsafe { self.map.unchecked_advise(UncheckedAdvice::DontNeed) }.ok();
        }
        block.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_paged_table_keeps_what_was_written_to_blocks_that_it_released() {
        let len = 2 * MAX_RESIDENT_BLOCKS * BLOCK_BYTES / size_of::<[usize; 6]>();
        let mut table = Table::filled([7_usize; 6], len, true);
        assert!(matches!(table, Table::Paged(_)));
        (0..len).step_by(3).rev().for_each(|index| table.get_mut(index).unwrap()[5] = index);
        let expected =
            |index: usize| [7, 7, 7, 7, 7, if index.is_multiple_of(3) { index } else { 7 }];
        assert!((0..len).all(|index| table.get(index) == Some(expected(index))));
        assert_eq!(table.get(len), None);
    }
}
