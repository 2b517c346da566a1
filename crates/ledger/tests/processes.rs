//! Tests the SQLite back end with real processes that are paused, killed, or out of disk space.

use std::io::{BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use cofit_ledger::{Entry, Ledger, LedgerError, SqliteLedger};

const PAUSES: usize = 100;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let arguments: Vec<&str> = arguments.iter().map(String::as_str).collect();
    if arguments.first() != Some(&"write-without-helpers") {
        cofit_ledger::run_helper_if_asked();
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        match arguments[..] {
            ["write" | "write-without-helpers", directory] => write(Path::new(directory)).await,
            ["fill", directory] => fill(Path::new(directory)).await,
            ["--list", ..] => {}
            _ => {
                a_paused_writer_blocks_nobody().await;
                a_paused_writer_without_helpers_blocks_others().await;
                a_killed_writer_loses_nothing_acknowledged().await;
                a_full_disk_is_reported_and_recovered_from();
            }
        }
    });
}

fn entry() -> Vec<Entry> {
    vec![Entry::Event { key: None, body: vec![7; 30_000] }]
}

/// Ends when its parent stops reading.
async fn write(directory: &Path) {
    let ledger = SqliteLedger::open(directory).await.unwrap();
    loop {
        println!("{}", ledger.append(None, entry()).await.unwrap().sequence);
    }
}

struct Writer(Child, Lines<BufReader<ChildStdout>>);

impl Writer {
    fn start(mode: &str, directory: &Path) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let mut child = command.arg(mode).arg(directory).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    fn signal_after_a_write(&mut self, signal: &str) {
        self.1.next().unwrap().unwrap();
        self.signal(signal);
    }

    fn signal(&self, signal: &str) {
        let kill = format!("kill -{signal} {}", self.0.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

async fn a_paused_writer_blocks_nobody() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::start("write", directory.path());
    let ledger = SqliteLedger::open(directory.path()).await.unwrap();
    for _ in 0..PAUSES {
        writer.signal_after_a_write("STOP");
        ledger.append(None, entry()).await.unwrap();
        writer.signal("CONT");
    }
    println!("test a_paused_writer_blocks_nobody ... ok");
}

/// Shows that the pauses above do land in the middle of commits.
async fn a_paused_writer_without_helpers_blocks_others() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::start("write-without-helpers", directory.path());
    SqliteLedger::open(directory.path()).await.unwrap();
    let probe = rusqlite::Connection::open(directory.path().join("ledger.sqlite")).unwrap();
    probe.busy_timeout(Duration::from_millis(500)).unwrap();
    let blocked = (0..PAUSES).position(|_| {
        writer.signal_after_a_write("STOP");
        let blocked = probe.execute_batch("BEGIN IMMEDIATE; COMMIT").is_err();
        writer.signal("CONT");
        blocked
    });
    println!(
        "test a_paused_writer_without_helpers_blocks_others ... ok (at pause {})",
        blocked.unwrap() + 1
    );
}

async fn a_killed_writer_loses_nothing_acknowledged() {
    let directory = tempfile::tempdir().unwrap();
    for _ in 0..10 {
        let mut writer = Writer::start("write", directory.path());
        let first = writer.1.next().unwrap();
        writer.signal("KILL");
        let acknowledged: usize =
            writer.1.by_ref().last().unwrap_or(first).unwrap().parse().unwrap();
        let ledger = SqliteLedger::open(directory.path()).await.unwrap();
        assert!(ledger.events(0, u64::MAX).await.unwrap().len() >= acknowledged);
    }
    println!("test a_killed_writer_loses_nothing_acknowledged ... ok");
}

fn a_full_disk_is_reported_and_recovered_from() {
    let directory = tempfile::tempdir().unwrap();
    let on_a_small_disk = |then: &str| {
        let script = format!(r#"mount -t tmpfs -o size=4m tmpfs "$1" && {then}"#);
        let mut command = Command::new("unshare");
        command.args(["-rm", "sh", "-c", &script]).arg(std::env::current_exe().unwrap());
        command.arg(directory.path()).status().is_ok_and(|status| status.success())
    };
    if !on_a_small_disk("true") {
        return println!(
            "test a_full_disk_is_reported_and_recovered_from ... NOT RUN: cannot mount a tmpfs"
        );
    }
    assert!(on_a_small_disk(r#""$0" fill "$1""#));
    println!("test a_full_disk_is_reported_and_recovered_from ... ok");
}

async fn fill(directory: &Path) {
    let ledger = SqliteLedger::open(directory).await.unwrap();
    let head = ledger.append(None, entry()).await.unwrap();
    let filler = directory.join("ballast");
    std::fs::write(&filler, vec![0; 8 << 20]).unwrap_err();

    let restarted = SqliteLedger::open(directory).await.unwrap();
    for ledger in [&ledger, &restarted] {
        let outcome = ledger.append(None, entry()).await;
        assert!(matches!(outcome, Err(LedgerError::DiskFull(_))), "{outcome:?}");
        assert_eq!(ledger.head().await, Ok(head));
    }
    std::fs::remove_file(&filler).unwrap();
    assert_eq!(ledger.append(None, entry()).await.unwrap().sequence, head.sequence + 1);

    // However little room is left, an append either succeeds, or is refused and leaves nothing.
    std::fs::write(&filler, vec![0; 8 << 20]).unwrap_err();
    let ballast = std::fs::File::options().write(true).open(&filler).unwrap();
    while let Err(error) = ledger.append(None, entry()).await {
        assert!(matches!(error, LedgerError::DiskFull(_)), "{error:?}");
        assert_eq!(ledger.head().await.unwrap().sequence, head.sequence + 1);
        ballast.set_len(ballast.metadata().unwrap().len() - 4096).unwrap();
    }
}
