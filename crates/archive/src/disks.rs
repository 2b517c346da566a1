//! Finds out whether one failure can take several archives.
//!
//! Device numbers do not show that, since they differ between partitions, subvolumes and repeated mounts.

use std::collections::BTreeSet;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{major, minor};

/// Returns whether two of the `archives`, which are canonical paths, share no folder, file system or disk.
///
/// # Errors
///
/// Fails if a file cannot be created in one of them, or the table of mounts cannot be read.
pub fn has_two_disks(archives: &[PathBuf]) -> io::Result<bool> {
    let table = String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?).into_owned();
    let mounts = Vec::from_iter(table.lines().filter_map(Mount::parse));
    let mut found = Vec::new();
    for archive in archives {
        let probe = tempfile::Builder::new().suffix(".probe").tempfile_in(archive)?;
        probe.as_file().sync_all()?;
        found.push((archive, probe, storage_of(archive, &mounts)));
    }
    Ok(found.iter().any(|(_, probe, storage)| {
        let name = probe.path().file_name().unwrap_or_default();
        found.iter().any(|(other, _, its)| !other.join(name).exists() && storage.is_disjoint(its))
    }))
}

/// A line of `/proc/self/mountinfo`.
struct Mount {
    /// The number of the file system, which all of its subvolumes share.
    device: String,
    point: PathBuf,
    kind: String,
    source: String,
}

impl Mount {
    fn parse(line: &str) -> Option<Self> {
        let unescape = |text: &str| {
            let escapes = [(r"\040", " "), (r"\011", "\t"), (r"\012", "\n"), (r"\134", r"\")];
            escapes.iter().fold(text.to_owned(), |text, (code, letter)| text.replace(code, letter))
        };
        let (before, after) = line.split_once(" - ")?;
        let (mut before, mut after) = (before.split(' '), after.split(' '));
        let (device, point) = (before.nth(2)?.into(), unescape(before.nth(1)?).into());
        Some(Self { device, point, kind: after.next()?.into(), source: unescape(after.next()?) })
    }
}

/// Names the file system that has `folder`, and all that it is known to be stored on.
fn storage_of(folder: &Path, mounts: &[Mount]) -> BTreeSet<String> {
    // A later mount hides an earlier one.
    let Some(index) = mounts.iter().rposition(|it| folder.starts_with(&it.point)) else {
        return BTreeSet::from_iter(folder.metadata().map(|it| device_name(it.dev())));
    };
    let Mount { device, kind, source, .. } = &mounts[index];
    let mut storage = BTreeSet::from([device.clone()]);
    storage.extend(disks_under(&Path::new("/sys/dev/block").join(device)));
    match kind.as_str() {
        "zfs" => storage.extend(source.split('/').next().map(|pool| format!("pool {pool}"))),
        "nfs" | "nfs4" | "cifs" | "smb3" | "fuse.sshfs" => storage.extend([source.clone()]),
        _ if source.starts_with('/') => match Path::new(source).metadata() {
            Ok(it) if it.file_type().is_block_device() => {
                storage
                    .extend(disks_under(&Path::new("/sys/dev/block").join(device_name(it.rdev()))));
            }
            // A file system in user space can show another one's folder.
            Ok(it) if it.is_dir() => storage.extend(storage_of(source.as_ref(), &mounts[..index])),
            _ => {}
        },
        _ => {}
    }
    storage
}

fn device_name(number: u64) -> String {
    format!("{}:{}", major(number), minor(number))
}

/// Names the whole disks under a block device's folder of `/sys`, such as a partition's or a logical volume's.
fn disks_under(device: &Path) -> Vec<String> {
    let Ok(mut device) = device.canonicalize() else { return Vec::new() };
    if device.join("partition").exists() {
        device.pop();
    }
    let parts = device.join("slaves").read_dir().into_iter().flatten().flatten();
    parts.flat_map(|part| disks_under(&part.path())).chain([device.display().to_string()]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subvolumes_datasets_and_repeated_mounts_share_their_storage() {
        let folder = tempfile::tempdir().unwrap();
        let shown = folder.path().display();
        let table = format!(
            "1 0 0:901 / / rw - ext4 root rw
2 1 0:902 /north /a\\040b rw - btrfs none rw
3 1 0:902 /south /c rw shared:1 - btrfs none rw
4 1 0:903 / /d rw - zfs tank/north rw
5 1 0:904 / /e rw - zfs tank/south rw
6 1 0:905 / /f rw - fuse {shown} rw
7 1 0:906 / /g rw - nfs4 far:/cold rw
8 1 0:907 / /h rw - nfs4 far:/cold rw"
        );
        let mounts = Vec::from_iter(table.lines().filter_map(Mount::parse));
        let pairs = [["/a b/x", "/c"], ["/d", "/e"], ["/f", "/home"], ["/g", "/h"]];
        let pairs = pairs.map(|pair| pair.map(|it| storage_of(it.as_ref(), &mounts)));
        for (index, [first, _]) in pairs.iter().enumerate() {
            for (other, [_, second]) in pairs.iter().enumerate() {
                assert_eq!(first.is_disjoint(second), index != other, "{first:?} {second:?}");
            }
        }
    }

    #[test]
    fn the_partitions_under_a_logical_volume_lead_to_their_disk() {
        let folder = tempfile::tempdir().unwrap();
        let (sys, disk) = (folder.path(), folder.path().canonicalize().unwrap().join("sda"));
        for made in ["sda/sda1/partition", "dm-0/slaves"] {
            fs::create_dir_all(sys.join(made)).unwrap();
        }
        std::os::unix::fs::symlink(sys.join("sda/sda1"), sys.join("dm-0/slaves/sda1")).unwrap();
        assert!(disks_under(&sys.join("dm-0")).contains(&disk.display().to_string()));
    }
}
