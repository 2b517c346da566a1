//! Runs one conformance suite on every back end, and tests the faults that are specific to each.

#[macro_use]
mod conformance;
mod backups;
mod last_copies;
mod marks;
mod postgres;
mod random_damage;
mod server;
mod sqlite;

/// Runs a shell script with `$1` and so on, and gives its standard output.
fn shell(script: &str, arguments: &[&dyn AsRef<std::ffi::OsStr>]) -> String {
    let mut command = std::process::Command::new("bash");
    command.args(["-ec", script, "-"]).args(arguments.iter().map(|argument| argument.as_ref()));
    let output = command.output().unwrap();
    let quiet = output.status.success() || std::thread::panicking();
    assert!(quiet, "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// The first of `count` free ports, below those of the Python tests, which run at the same time.
fn free_ports(count: u16) -> u16 {
    use std::sync::atomic::{AtomicU16, Ordering};
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    let start = 2_000 + (std::process::id() % 16) as u16 * 200;
    let free = |port| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut firsts = std::iter::repeat_with(|| start + TAKEN.fetch_add(count, Ordering::Relaxed));
    firsts.find(|&first| (first..first + count).all(free)).unwrap()
}

mod memory {
    use std::sync::Arc;

    use cofit_ledger::{Ledger, MemoryLedger};

    async fn fresh() -> ((), [Arc<dyn Ledger>; 2]) {
        let ledger = MemoryLedger::new();
        ((), [Arc::new(ledger.clone()), Arc::new(ledger)])
    }

    conformance!(fresh);
}
