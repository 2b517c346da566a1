//! Recognises network file systems, whose locks and caches may differ from machine to machine.

use std::path::Path;

/// The numbers by which Linux's `statfs` names file systems that several machines share.
const NETWORK_FILE_SYSTEMS: [(u32, &str); 12] = [
    (0x0000_6969, "NFS"),
    (0x0000_517B, "SMB"),
    (0xFE53_4D42, "SMB"),
    (0xFF53_4D42, "CIFS"),
    (0x0BD0_0BD0, "Lustre"),
    (0x4750_4653, "GPFS"),
    (0x1983_0326, "BeeGFS"),
    (0x00C3_6400, "CephFS"),
    (0xAAD7_AAEA, "PanFS"),
    (0x1803_1977, "WekaFS"),
    (0x5346_414F, "AFS"),
    (0x6B41_4653, "AFS"),
];

/// Returns the name of the network file system that holds `path`, or would once it is created.
pub fn network_file_system(path: &Path) -> Option<&'static str> {
    let kind = std::path::absolute(path).ok()?.ancestors().find_map(kind_of)?;
    NETWORK_FILE_SYSTEMS.iter().find(|known| known.0 == kind).map(|known| known.1)
}

#[cfg(target_os = "linux")]
fn kind_of(path: &Path) -> Option<u32> {
    Some(nix::sys::statfs::statfs(path).ok()?.filesystem_type().0 as u32)
}

#[cfg(not(target_os = "linux"))]
fn kind_of(_: &Path) -> Option<u32> {
    None
}
