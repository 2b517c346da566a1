//! Hashes a file again only if it may have changed.
//!
//! Any write changes a file's change time, which its owner cannot set. But two writes within one tick
//! of the file system's clock leave the same time. So a digest is reused only if the file was read well
//! after its present times were first seen. No clock is compared with another machine's.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use cofit_core::Digest;

use super::FILE_DOMAIN;
use crate::text;

/// The coarsest tick of a file system's clock, which is FAT's.
const MAX_CLOCK_TICK: Duration = Duration::from_secs(2);
/// How long a digest is reused. It bounds the effect of a file system that does not keep change times.
const MAX_DIGEST_AGE: Duration = Duration::from_secs(60);

/// A file's device, inode and length, and its times of modification and change.
type Stamp = ([u64; 3], [i64; 4]);

/// The last digest of each file.
#[derive(Default)]
pub(super) struct FileDigests(Mutex<BTreeMap<PathBuf, Hashed>>);

#[derive(Clone, Copy)]
struct Hashed {
    stamp: Stamp,
    first_seen: Instant,
    read_at: Instant,
    digest: Digest,
}

impl FileDigests {
    /// Returns the digest of a file's present contents.
    pub(super) fn of(&self, path: &Path) -> io::Result<Digest> {
        self.at(path, Instant::now).map(|hashed| hashed.digest)
    }

    fn at(&self, path: &Path, clock: impl Fn() -> Instant) -> io::Result<Hashed> {
        let known = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        // Opening the file makes NFS fetch its times anew, and shows that it is still readable.
        let file = text::open(path)?;
        let it = file.metadata()?;
        let times = [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()];
        let (stamp, now) = (([it.dev(), it.ino(), it.len()], times), clock());
        let last = known().get(path).copied().filter(|last| last.stamp == stamp);
        if let Some(last) = last
            && last.read_at > last.first_seen + MAX_CLOCK_TICK
            && now < last.read_at + MAX_DIGEST_AGE
        {
            return Ok(last);
        }
        let first_seen = last.map_or(now, |last| last.first_seen);
        let digest = Digest::of_reader(FILE_DOMAIN, file)?;
        let hashed = Hashed { stamp, first_seen, read_at: now, digest };
        known().insert(path.into(), hashed);
        Ok(hashed)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[test]
    fn a_settled_file_is_not_read_again_until_it_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let [path, other] = ["table", "other"].map(|name| folder.path().join(name));
        fs::write(&path, "a 1").unwrap();
        let (digests, start) = (FileDigests::default(), Instant::now());
        let at = |seconds| digests.at(&path, || start + Duration::from_secs(seconds)).unwrap();
        let read_at = [0, 1, 3, 4, 62, 64].map(|seconds| (at(seconds).read_at - start).as_secs());
        assert_eq!(read_at, [0, 1, 3, 3, 3, 64]);

        let (before, modified) = (at(65).digest, path.metadata().unwrap().modified().unwrap());
        fs::write(&other, "a 2").unwrap();
        File::options().write(true).open(&other).unwrap().set_modified(modified).unwrap();
        fs::rename(other, &path).unwrap();
        assert_ne!(at(65).digest, before);
    }
}
