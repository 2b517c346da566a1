//! Every version of every column that a scan has used, each kept once.
//!
//! Scans with the same covariate see it for different people. They share one file, which gains
//! the values that each adds. A value that changes starts a new version.

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use cofit_core::Digest;
use serde::{Deserialize, Serialize};

use super::{Values, files};
use crate::bits::Bits;

const CACHE_BYTES: usize = 192 << 20;

pub(super) struct Pool {
    directory: PathBuf,
    cache: Mutex<Cache>,
}

/// The most recently used first.
type Cache = VecDeque<(Digest, Arc<Values>)>;

#[derive(Serialize, Deserialize)]
struct Stored {
    known: Bits,
    /// Whether a value takes one byte, as those of binary traits and categories do, or eight.
    small: bool,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Pool {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, cache: Mutex::default() }
    }

    pub fn load(&self, name: &str, version: Digest) -> io::Result<Arc<Values>> {
        if let Some(values) = self.recall(version) {
            return Ok(values);
        }
        let Stored { known, small, bytes } = files::read(&self.path(name, version))?;
        let by_place: Vec<f64> = match small {
            true => bytes.into_iter().map(f64::from).collect(),
            false => bytes.as_chunks().0.iter().map(|&value| f64::from_le_bytes(value)).collect(),
        };
        if (by_place.len()..known.limit()).any(|at| known.contains(at as u32)) {
            return Err(files::damaged(&self.path(name, version)));
        }
        Ok(self.remember(version, Values { known, by_place }))
    }

    /// A version of the column that agrees with `values` wherever both are known.
    pub fn find(&self, name: &str, values: &Values) -> Option<Digest> {
        let paths = files::list(&self.versions_of(name));
        let versions = paths.iter().filter_map(|path| {
            Some(Digest(blake3::Hash::from_hex(path.file_name()?.to_str()?).ok()?.into()))
        });
        versions
            .into_iter()
            .find(|&version| self.load(name, version).is_ok_and(|old| old.agrees_with(values)))
    }

    /// Adds `values` to the version that [`Self::find`] gave, or starts one.
    pub fn store(&mut self, name: &str, found: Option<Digest>, new: &Values) -> io::Result<Digest> {
        let Some(version) = found else {
            let values = Digest::of_bytes("cofit values", bytemuck::cast_slice(&new.by_place));
            let version = Digest::of("cofit column", &(name, &new.known, values));
            files::make_directory(&self.versions_of(name))?;
            return self.write(name, version, new.clone());
        };
        let old = self.load(name, version)?;
        let added = new.known.without(&old.known).to_vec();
        if added.is_empty() {
            return Ok(version);
        }
        let mut by_place = old.by_place.clone();
        by_place.resize(by_place.len().max(new.by_place.len()), 0.0);
        added.iter().for_each(|&at| by_place[at as usize] = new.by_place[at as usize]);
        self.write(name, version, Values { known: old.known.or(&new.known), by_place })
    }

    fn write(&mut self, name: &str, version: Digest, values: Values) -> io::Result<Digest> {
        let small = values.by_place.iter().all(|&value| f64::from(value as u8) == value);
        let bytes = match small {
            true => values.by_place.iter().map(|&value| value as u8).collect(),
            false => values.by_place.iter().flat_map(|value| value.to_le_bytes()).collect(),
        };
        let stored = Stored { known: values.known.clone(), small, bytes };
        files::write(&self.path(name, version), &stored)?;
        self.remember(version, values);
        Ok(version)
    }

    fn recall(&self, version: Digest) -> Option<Arc<Values>> {
        let mut cache = self.cache();
        let at = cache.iter().position(|(cached, _)| *cached == version)?;
        let entry = cache.remove(at)?;
        cache.push_front(entry);
        Some(cache[0].1.clone())
    }

    fn remember(&self, version: Digest, values: Values) -> Arc<Values> {
        let mut cache = self.cache();
        cache.retain(|(cached, _)| *cached != version);
        cache.truncate(CACHE_BYTES / size_of_val(&values.by_place[..]).max(1 << 16));
        cache.push_front((version, Arc::new(values)));
        cache[0].1.clone()
    }

    fn cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().expect("no reader panicked")
    }

    fn versions_of(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{:.32}", Digest::of("cofit column name", name)))
    }

    pub fn path(&self, name: &str, version: Digest) -> PathBuf {
        self.versions_of(name).join(version.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_with_fewer_values_than_people_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let values = Values { known: [0, 2].into_iter().collect(), by_place: vec![0.5; 2] };
        let version = Pool::new(folder.path().into()).store("age", None, &values).unwrap();
        assert!(Pool::new(folder.path().into()).load("age", version).is_err());
    }
}
