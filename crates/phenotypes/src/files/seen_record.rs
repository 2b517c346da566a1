//! Keeps the record of what a site's files were like in memory and in two folders, and mends each copy
//! from the others.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::remembered;
use super::whole::Seen;
use crate::TableError;

/// The files as they were last used, with which later ones are compared.
pub(super) struct SeenRecord {
    /// The record and its spare, which may be older if `state_dir` was restored.
    copies: [PathBuf; 2],
    in_memory: Mutex<Option<Arc<Seen>>>,
}

impl SeenRecord {
    pub(super) fn new(history_dir: &Path, state_dir: &Path) -> Self {
        let copies = [history_dir, state_dir].map(|dir| remembered::folder(dir).join("listed"));
        Self { copies, in_memory: Mutex::default() }
    }

    fn lock(&self) -> MutexGuard<'_, Option<Arc<Seen>>> {
        self.in_memory.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the newest sound copy. It fails if there is none, and the first is unreadable.
    pub(super) fn load(&self) -> Result<Arc<Seen>, TableError> {
        if let Some(seen) = self.lock().clone() {
            return Ok(seen);
        }
        match self.copies.each_ref().map(|path| remembered::load::<Seen>(path)) {
            [Ok(Some(seen)), _] | [_, Ok(Some(seen))] => Ok(seen.into()),
            [first, _] => first.map(|_| Arc::default()),
        }
    }

    /// Makes `seen` the record, and returns once it is on the disk.
    pub(super) fn save(&self, seen: &Arc<Seen>) -> Result<(), TableError> {
        let mut in_memory = self.lock();
        if in_memory.as_ref() != Some(seen) {
            self.write(seen)?;
            *in_memory = Some(seen.clone());
        }
        Ok(())
    }

    /// Drops the copy in memory.
    pub(super) fn forget(&self) {
        *self.lock() = None;
    }

    /// Writes any copy again that was damaged or lost since it was saved.
    pub(super) fn mend(&self) -> Result<(), TableError> {
        self.lock().as_ref().map_or(Ok(()), |seen| self.write(seen))
    }

    fn write(&self, seen: &Seen) -> Result<(), TableError> {
        let [first, _spare] = self.copies.each_ref().map(|path| match remembered::load(path) {
            Ok(Some(saved)) if *seen == saved => Ok(()),
            _ => remembered::save(path, seen),
        });
        first
    }
}
