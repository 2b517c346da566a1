//! Keys, directories, free space and the ledger.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use cofit_masking::Identity;
use indicatif::DecimalBytes;

use super::Findings;

/// A few scans' worth of ledger, or days of audit log.
const SPARE_BYTES: u64 = 2_000_000_000;

pub fn key(path: &Path, findings: &mut Findings) -> Option<Identity> {
    let remedy = "mend the `key` setting; a new member makes a key with `cofit key new`";
    let identity = findings.require("key", Identity::load(path), remedy)?;
    findings.ok("key", identity.public());
    if path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o077 != 0) {
        let path = path.display();
        findings.warn("key", format!("other users may read {path}"), format!("chmod 600 {path}"));
    }
    Some(identity)
}

pub fn readable(setting: &'static str, path: &Path, findings: &mut Findings) {
    let opened = File::open(path).map_err(|e| format!("cannot read {}: {e}", path.display()));
    if findings.require(setting, opened, format!("mend the `{setting}` setting")).is_some() {
        findings.ok(setting, path.display());
    }
}

/// A directory that the node will make if it is not there, and put `wanted_bytes` into.
pub fn writable(setting: &'static str, path: &Path, wanted_bytes: u64, findings: &mut Findings) {
    let existing = path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(Path::new("."));
    let try_out = || -> std::io::Result<u64> {
        let mut file = tempfile::tempfile_in(existing)?;
        file.write_all(b"cofit doctor")?;
        file.sync_all()?;
        let disk = rustix::fs::fstatvfs(&file)?;
        Ok(disk.f_bavail * disk.f_frsize)
    };
    let free = try_out().map_err(|e| format!("cannot write in {}: {e}", existing.display()));
    let remedy = format!("make room, give it to the user who runs cofit, or change `{setting}`");
    let Some(free) = findings.require(setting, free, remedy) else { return };
    let finding = format!("{} can be written, with {} free", path.display(), DecimalBytes(free));
    match wanted_bytes + SPARE_BYTES {
        wanted if free < wanted => {
            let remedy = format!("make room for {}, or change `{setting}`", DecimalBytes(wanted));
            findings.warn(setting, finding, remedy)
        }
        _ => findings.ok(setting, finding),
    }
}

pub async fn ledger(url: &str, findings: &mut Findings) {
    if !url.contains("://") {
        writable("ledger", Path::new(url), 0, findings);
        if Path::new(url).read_dir().ok().and_then(|mut entries| entries.next()).is_none() {
            let remedy = "that is right for a new consortium; otherwise run `cofit ledger restore`";
            return findings.warn("ledger", "it is empty", remedy);
        }
    }
    let head = async { cofit_ledger::open_existing(url).await?.head().await };
    let remedy = "check the `ledger` setting, and that a replicated ledger has a primary";
    if let Some(head) = findings.require("ledger", head.await, remedy) {
        findings.ok("ledger", format!("it holds {} entries", head.sequence));
    }
}
