//! The one way out of the site. Whatever passes is written to the audit log first.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_protocol::site::{AnyId, FromSite, Reply};
use cofit_transport::Sender;
use jiff::Timestamp;
use metrics::counter;
use tokio::time::Instant;

use super::Site;

/// A sync for each round would set a scan's pace by the disk.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Outlet {
    pub site: Arc<Site>,
    pub coordinator: Arc<str>,
    pub sender: Sender,
}

impl Outlet {
    pub fn send(&self, message: &FromSite) {
        if self.note(&describe(message)) {
            count(message);
            self.sender.send(message);
        }
    }

    pub fn reply(&self, ticket: impl Into<AnyId>, reply: Reply) {
        self.send(&FromSite::Reply(ticket.into(), reply));
    }

    /// Nothing leaves unrecorded, so a full disk takes the site away until there is room.
    pub fn note(&self, line: &str) -> bool {
        self.record(line, false)
    }

    /// For what was asked and of whom, which must outlast a power cut before any round is run.
    pub fn note_durably(&self, line: &str) -> bool {
        self.record(line, true)
    }

    fn record(&self, line: &str, must_last: bool) -> bool {
        let written = self.site.audit.write(&self.coordinator, line, must_last);
        written.inspect_err(|error| self.hang_up(error)).is_ok()
    }

    /// The one message that leaves unrecorded. It has no content.
    pub fn hang_up(&self, error: &io::Error) {
        let directory = self.site.settings.state_dir.display();
        tracing::error!("cannot write in {directory}: {error}; make room there");
        counter!("cofit_write_failures_total").increment(1);
        self.sender.send(&FromSite::DiskError);
        self.sender.close();
    }
}

/// Only what the coordinator could count too.
fn count(message: &FromSite) {
    let FromSite::Reply(_, reply) = message else { return };
    match reply {
        Reply::Upload { masked, .. } => {
            counter!("cofit_uploads_total").increment(1);
            counter!("cofit_upload_bytes_total").increment(masked.size_bytes() as u64);
        }
        Reply::Offer(_) => counter!("cofit_epochs_total").increment(1),
        Reply::Finished { .. } => counter!("cofit_jobs_total", "outcome" => "signed").increment(1),
        Reply::Declined(_) => counter!("cofit_jobs_total", "outcome" => "declined").increment(1),
        Reply::CheckFailed(_) => counter!("cofit_jobs_total", "outcome" => "broken").increment(1),
        Reply::GroupKeys(_) => {}
    }
}

fn describe(message: &FromSite) -> String {
    let (ticket, reply) = match message {
        FromSite::Witnessed(memory) => {
            let sequence = memory.position.as_ref().map_or(0, |position| position.body.sequence);
            return format!("sent the ledger position it remembers: {sequence}");
        }
        FromSite::Capacity(threads) => return format!("sent its worker threads: {threads}"),
        FromSite::DiskError => return "sent that it cannot write".into(),
        FromSite::Reply(ticket, reply) => (ticket, reply),
    };
    let what = match reply {
        Reply::Offer(_) => "a fresh public key".into(),
        Reply::GroupKeys(_) => "a group key, sealed for each site".into(),
        Reply::Upload { round, masked } => {
            format!("round {round}: {} masked words", masked.words())
        }
        Reply::Finished { record: None, .. } => "its signature".into(),
        Reply::Finished { record: Some(record), .. } => {
            format!("its signature and the pooled result, {} bytes", record.len())
        }
        Reply::Declined(reason) => format!("a refusal: {reason}"),
        Reply::CheckFailed(reason) => format!("an error: {reason}"),
    };
    format!("#{ticket} sent {what}")
}

/// One text file a day: time, coordinator, event.
pub struct AuditLog {
    directory: PathBuf,
    today: Mutex<Option<Day>>,
}

struct Day {
    date: String,
    file: Arc<File>,
    synced: Instant,
}

impl AuditLog {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, today: Mutex::new(None) }
    }

    fn write(&self, coordinator: &str, event: &str, must_last: bool) -> io::Result<()> {
        let line = format!("{:.3}\t{coordinator}\t{}\n", Timestamp::now(), event.escape_debug());
        let date = &line[.."2000-01-01".len()];
        let mut today = self.today.lock().expect("no writer panicked");
        let day = match &mut *today {
            Some(day) if day.date == date => day,
            today => today.insert(self.open(date)?),
        };
        day.file.write_all(line.as_bytes())?;
        if !must_last && day.synced.elapsed() < SYNC_INTERVAL {
            return Ok(());
        }
        day.synced = Instant::now();
        // Other jobs go on writing while the disk works.
        let file = day.file.clone();
        drop(today);
        file.sync_data()
    }

    fn open(&self, date: &str) -> io::Result<Day> {
        fs::create_dir_all(&self.directory)?;
        let path = self.directory.join(format!("{date}.log"));
        let file = File::options().create(true).append(true).open(path)?;
        File::open(&self.directory)?.sync_all()?;
        File::open(self.directory.join(".."))?.sync_all()?;
        Ok(Day { date: date.to_owned(), file: Arc::new(file), synced: Instant::now() })
    }
}
