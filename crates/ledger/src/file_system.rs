//! Recognises network file systems, and keeps an embedded ledger off them.
//!
//! SQLite's write-ahead log needs memory that all of its users share, and locks that all of them see.
//! A network file system gives neither to two machines, which then overwrite each other's commits.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::sys::stat::{major, minor};
use nix::sys::statfs::statfs;

use crate::{LedgerError, Location, Result};

/// The file systems that several machines can share, by the number that `statfs` gives for each.
const NETWORK_TYPES: [(u32, &str); 16] = [
    (0x6969, "NFS"),
    (0x517b, "SMB"),
    (0xff53_4d42, "SMB"),
    (0xfe53_4d42, "SMB"),
    (0x0bd0_0bd0, "Lustre"),
    (0x4750_4653, "GPFS"),
    (0x1983_0326, "BeeGFS"),
    (0x00c3_6400, "CephFS"),
    (0x5346_414f, "AFS"),
    (0x6b41_4653, "AFS"),
    (0xaad7_aaea, "PanFS"),
    (0x1803_1977, "WekaFS"),
    (0x2003_0528, "OrangeFS"),
    (0x0116_1970, "GFS2"),
    (0x7461_636f, "OCFS2"),
    (0x0102_1997, "9P"),
];
/// The number of every file system in user space, of which some are local.
const FUSE_TYPE: u32 = 0x6573_5546;
/// The network file systems among those, by their types in the table of mounts.
const NETWORK_FUSE_TYPES: [&str; 7] = [
    "fuse.sshfs",
    "fuse.glusterfs",
    "fuse.ceph-fuse",
    "fuse.s3fs",
    "fuse.gcsfuse",
    "fuse.rclone",
    "fuse.juicefs",
];

/// Returns the name of the network file system that has `path`, or would have it once it is created.
pub fn network_file_system(path: &Path) -> Option<&'static str> {
    let path = std::path::absolute(path).ok()?;
    let (existing, found) = path.ancestors().find_map(|it| Some((it, statfs(it).ok()?)))?;
    match found.filesystem_type().0 as u32 {
        FUSE_TYPE => {
            let device = existing.metadata().ok()?.dev();
            let mounts = fs::read("/proc/self/mountinfo").ok()?;
            let device = format!("{}:{}", major(device), minor(device));
            network_fuse_type(&String::from_utf8_lossy(&mounts), &device)
        }
        number => NETWORK_TYPES.iter().find(|(known, _)| *known == number).map(|(_, name)| *name),
    }
}

fn network_fuse_type(mounts: &str, device: &str) -> Option<&'static str> {
    let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(device))?;
    let name = mount.split_once(" - ")?.1.split(' ').next()?;
    NETWORK_FUSE_TYPES.into_iter().find(|&known| known == name)
}

/// Requires that `url` is not a directory on a network file system. A backup may be on one, since only
/// one command at a time uses it.
///
/// # Errors
///
/// Returns [`LedgerError::Unsuitable`] if it is, with the steps that move the ledger.
pub fn require_local_disk(url: &str) -> Result<()> {
    let Location::Directory(directory) = Location::parse(url)? else { return Ok(()) };
    let Some(kind) = network_file_system(directory) else { return Ok(()) };
    Err(LedgerError::Unsuitable(format!(
        "the ledger's directory, {url}, is on a network file system ({kind}), where SQLite can lose \
         commits; name a directory on this machine's own disk, or a postgres:// URL, in `ledger` or \
         --ledger. If the ledger exists, first stop its coordinators and copy the whole directory \
         there with `cp -a`"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_system_in_user_space_is_told_by_its_type() {
        let mounts = "36 25 0:51 / /mnt/far rw shared:1 - fuse.sshfs me@host: rw\n\
                      37 25 0:5 / /mnt/near rw - fuse.fuse-overlayfs overlay rw\n";
        assert_eq!(network_fuse_type(mounts, "0:51"), Some("fuse.sshfs"));
        assert_eq!(network_fuse_type(mounts, "0:5"), None);
    }
}
