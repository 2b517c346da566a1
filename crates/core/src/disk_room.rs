//! The one rule for how much of a disk a site's bulk data may take.

use std::path::Path;

use rustix::fs::{FsWord, StatVfs};

/// The room that bulk data never takes, or a tenth of a smaller disk. It is left for the audit log, the
/// history and the ledger's log, without which the site could do no work.
const RESERVED_BYTES: u64 = 2_000_000_000;
/// The numbers by which Linux names the file systems in memory, tmpfs and ramfs.
const MEMORY_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Returns whether the files in `folder` take memory, and are lost when the machine restarts.
pub fn is_in_memory(folder: &Path) -> bool {
    rustix::fs::statfs(folder)
        .is_ok_and(|it| MEMORY_TYPES.map(|it| it as FsWord).contains(&it.f_type))
}

/// Returns the free bytes of `disk` beyond the reserve.
pub fn spare_bytes(disk: &StatVfs) -> u64 {
    let [size, available] = [disk.f_blocks, disk.f_bavail].map(|n| n.saturating_mul(disk.f_frsize));
    available.saturating_sub(RESERVED_BYTES.min(size / 10))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_disk_that_is_nearly_full_still_has_room() {
        for (size_gb, free_gb, spare_gb) in [(252, 7, 5), (10, 7, 6), (252, 1, 0)] {
            let mut disk = rustix::fs::statvfs(".").unwrap();
            (disk.f_frsize, disk.f_blocks, disk.f_bavail) = (1_000_000_000, size_gb, free_gb);
            assert_eq!(spare_bytes(&disk), spare_gb * 1_000_000_000);
        }
    }
}
