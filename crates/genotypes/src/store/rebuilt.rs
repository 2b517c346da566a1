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
use parking_lot::{Mutex, RwLock};

use super::{Chunk, EncodedChunk, Store};

/// Says which chunks a store may keep for other shards.
#[derive(Default)]
pub(super) struct RebuiltChunks {
    wanted: Mutex<BTreeSet<Digest>>,
    /// Is shared while a chunk is written, and exclusive while files are deleted.
    folder_lock: RwLock<()>,
}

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

    /// Keeps a whole chunk that has been verified against `digest`, in place of any earlier copy, if it is
    /// still [wanted](Self::want_rebuilt).
    ///
    /// # Errors
    ///
    /// Fails if the disk has no room to spare, or cannot be written.
    pub(crate) fn keep_rebuilt(&self, digest: Digest, chunk: &EncodedChunk) -> io::Result<()> {
        let _writing = self.rebuilt.folder_lock.read();
        if !self.rebuilt.wanted.lock().contains(&digest) {
            return Ok(());
        } else if spare_bytes(&rustix::fs::statvfs(&*self.dir)?) < chunk.size_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        cofit_core::private_folder::create_dir_all(folder(&self.dir))?;
        let mut file = tempfile::NamedTempFile::new_in(folder(&self.dir))?;
        file.write_all(&chunk.table)?;
        file.write_all(&chunk.records)?;
        file.persist(self.rebuilt_path(digest))?;
        Ok(())
    }

    /// Names the chunks of other shards that may be kept from now on. At first there are none.
    pub fn want_rebuilt(&self, digests: Vec<Digest>) {
        *self.rebuilt.wanted.lock() = digests.into_iter().collect();
    }

    /// Returns whether there is a copy of the chunk with this digest. It may be damaged.
    pub fn has_rebuilt(&self, digest: Digest) -> bool {
        self.rebuilt_path(digest).exists()
    }

    /// Returns whether there is a copy of every wanted chunk.
    pub fn has_rebuilt_all(&self) -> bool {
        let wanted = self.rebuilt.wanted.lock().clone();
        wanted.into_iter().all(|digest| self.has_rebuilt(digest))
    }

    /// Deletes the rebuilt chunks that are not wanted. This blocks the thread.
    pub fn delete_unwanted_rebuilt(&self) {
        let _deleting = self.rebuilt.folder_lock.write();
        let wanted = self.rebuilt.wanted.lock().clone();
        let wanted = BTreeSet::from_iter(wanted.into_iter().map(|it| self.rebuilt_path(it)));
        let files = fs::read_dir(folder(&self.dir)).into_iter().flatten().flatten();
        for path in files.map(|file| file.path()).filter(|path| !wanted.contains(path)) {
            fs::remove_file(path).ok();
        }
    }
}
