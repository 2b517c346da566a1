//! Keeps the chunks of an absent shard beside a store, once its worker has read them from the genotype files.
//!
//! Each is a file with the chunk's table and records, named after its digest. They are only a cache: they are
//! in no index, are not synced, and are verified at every read as the store's own chunks are.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use cofit_core::disk_room::spare_bytes;
use cofit_core::{Digest, VariantIndex};

use super::{Chunk, EncodedChunk, Store};

/// Returns the folder of the rebuilt chunks of the store in `dir`.
pub(super) fn folder(dir: &Path) -> PathBuf {
    dir.join("rebuilt")
}

impl Store {
    fn rebuilt_path(&self, digest: Digest) -> PathBuf {
        folder(&self.dir).join(digest.to_string())
    }

    /// Does what [`Self::read`] does, for a chunk of another shard. Returns `None` unless a sound copy of it
    /// has been rebuilt here.
    pub fn read_rebuilt(
        &self,
        chunk: u32,
        digest: Digest,
        wanted: &[VariantIndex],
    ) -> Option<Chunk> {
        let file = File::open(self.rebuilt_path(digest)).ok()?;
        let is_wanted = self.flag_variants(chunk, wanted).ok()?;
        self.read_records(chunk, self.open_at(chunk, digest, file, 0).ok()?, &is_wanted).ok()
    }

    /// Keeps a whole chunk that has been verified against `digest`, in place of any earlier copy.
    ///
    /// # Errors
    ///
    /// Fails if the disk has no room to spare, or cannot be written.
    pub(crate) fn keep_rebuilt(&self, digest: Digest, chunk: &EncodedChunk) -> io::Result<()> {
        if spare_bytes(&rustix::fs::statvfs(&*self.dir)?) < chunk.size_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        fs::create_dir_all(folder(&self.dir))?;
        let mut file = tempfile::NamedTempFile::new_in(folder(&self.dir))?;
        file.write_all(&chunk.table)?;
        file.write_all(&chunk.records)?;
        file.persist(self.rebuilt_path(digest))?;
        Ok(())
    }

    /// Deletes the rebuilt chunks, except those with the `wanted` digests.
    pub fn retain_rebuilt(&self, wanted: &[Digest]) {
        let wanted = BTreeSet::from_iter(wanted.iter().map(|&digest| self.rebuilt_path(digest)));
        let files = fs::read_dir(folder(&self.dir)).into_iter().flatten().flatten();
        for path in files.map(|file| file.path()).filter(|path| !wanted.contains(path)) {
            fs::remove_file(path).ok();
        }
    }
}
