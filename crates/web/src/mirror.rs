//! One scan's checked rows, kept up to date while somebody looks.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use cofit_client::{Error, ScanReader, snapshot};
use cofit_protocol::ScanId;
use cofit_report::Results;
use cofit_report::summary::{GENOME_WIDE, Locus, StatusCounts, inflation, loci};
use tokio::sync::{RwLock, RwLockWriteGuard};
use tokio::time::{Instant, sleep};

use crate::desk::Desk;
use crate::genome::{Chromosome, lay_out};
use crate::lock;
use crate::shelf::{Room, Shelf};
use crate::sketch::Sketch;

const POLL: Duration = Duration::from_secs(1);
/// A summary reads every row, so a running scan's takes at most one part in this many of a core.
const SUMMARY_REST: u32 = 20;

pub struct Mirror {
    pub id: ScanId,
    pub last_look: Mutex<Instant>,
    /// Why it is not up to date.
    pub trouble: Mutex<Option<String>>,
    pub contents: OnceLock<Arc<RwLock<Contents>>>,
}

pub struct Contents {
    pub results: Results,
    pub genome: Vec<Chromosome>,
    pub sketch: Sketch,
    pub summary: Summary,
    /// Whether the rows are exactly those of a snapshot, as an export's must be.
    pub is_whole: bool,
    _room: Room,
}

#[derive(Default)]
pub struct Summary {
    pub tally: StatusCounts,
    pub inflation: Option<f64>,
    pub loci: Vec<Locus>,
}

/// Holds a mirror's place in the ledger. It computes between its awaits, so it needs its own thread.
struct Follower {
    desk: Desk,
    reader: ScanReader,
    contents: Arc<RwLock<Contents>>,
    /// When the summary may next be made, and whether it is behind the rows.
    summary_due: Instant,
    is_summary_stale: bool,
}

impl Mirror {
    pub fn new(id: ScanId) -> Self {
        let last_look = Mutex::new(Instant::now());
        Self { id, last_look, trouble: Mutex::default(), contents: OnceLock::new() }
    }

    /// Never returns.
    pub async fn follow(&self, shelf: &Shelf, desk: Desk) {
        let mut follower = loop {
            match self.open(shelf, desk.clone()).await {
                Ok(follower) => break follower,
                Err(error) => *lock(&self.trouble) = Some(error.to_string()),
            }
            sleep(POLL).await;
        };
        *lock(&self.trouble) = None;
        loop {
            let outcome = follower.catch_up(&self.id).await;
            *lock(&self.trouble) = outcome.as_ref().err().map(Error::to_string);
            if matches!(outcome, Err(Error::Untrusted(_))) {
                // Reading on would leave a hole.
                return std::future::pending().await;
            }
            sleep(POLL).await;
        }
    }

    async fn open(&self, shelf: &Shelf, mut desk: Desk) -> Result<Follower, Error> {
        let snapshot = snapshot(&mut desk, &self.id).await?;
        let room = shelf.make_room(&mut desk, &snapshot, &self.trouble).await?;
        let (reader, results) = ScanReader::open(&mut desk, snapshot, room.frozen()).await?;
        let genome = lay_out(&results.list);
        let (sketch, summary) = (Sketch::new(&genome, &results), Summary::default());
        let contents = Contents { results, genome, sketch, summary, is_whole: false, _room: room };
        let contents = self.contents.get_or_init(|| Arc::new(RwLock::new(contents))).clone();
        Ok(Follower { desk, reader, contents, summary_due: Instant::now(), is_summary_stale: true })
    }
}

/// Does not queue for the lock, or every view would wait behind it for a download to end.
async fn write(contents: &RwLock<Contents>) -> RwLockWriteGuard<'_, Contents> {
    loop {
        match contents.try_write() {
            Ok(contents) => return contents,
            Err(_) => sleep(Duration::from_millis(5)).await,
        }
    }
}

impl Follower {
    async fn catch_up(&mut self, id: &ScanId) -> Result<(), Error> {
        if self.contents.read().await.is_whole {
            self.look_for_news(id).await?;
        }
        if !self.contents.read().await.is_whole {
            self.read_rows().await?;
        }
        let is_due = self.reader.status().state.has_ended() || self.summary_due <= Instant::now();
        if self.is_summary_stale && is_due {
            let began = Instant::now();
            let summary = Summary::of(&self.contents.read().await.results);
            self.summary_due = Instant::now() + began.elapsed() * SUMMARY_REST;
            write(&self.contents).await.summary = summary;
            self.is_summary_stale = false;
        }
        Ok(())
    }

    /// A snapshot costs the ledger a write, and a status does not.
    async fn look_for_news(&mut self, id: &ScanId) -> Result<(), Error> {
        let (now, before) = (self.desk.status(id).await?, self.reader.status());
        if (now.state, now.published) == (before.state, before.published) {
            return Ok(());
        }
        let snapshot = snapshot(&mut self.desk, id).await?;
        let mut contents = write(&self.contents).await;
        if contents.results.refused() > 0 {
            contents.sketch.touch_all();
        }
        contents.is_whole = false;
        self.reader.advance(snapshot, &mut contents.results);
        Ok(())
    }

    async fn read_rows(&mut self) -> Result<(), Error> {
        self.is_summary_stale = true;
        if self.reader.lacks_plans() {
            let mut contents = write(&self.contents).await;
            contents.sketch.touch_all();
            self.reader.read_plans(&mut self.desk, &mut contents.results).await?;
        }
        while self.reader.is_behind(&self.contents.read().await.results) {
            let batches = self.reader.next_batches(&mut self.desk).await?;
            let Contents { results, sketch, .. } = &mut *write(&self.contents).await;
            for batch in batches {
                batch.add_to(results)?;
                batch.rows.iter().for_each(|row| sketch.touch(row.variant));
            }
            sketch.redraw(results);
        }
        let Contents { results, sketch, is_whole, .. } = &mut *write(&self.contents).await;
        self.reader.conclude(results)?;
        if results.refused() > 0 {
            sketch.touch_all();
        }
        sketch.redraw(results);
        *is_whole = true;
        Ok(())
    }
}

impl Summary {
    fn of(results: &Results) -> Self {
        let inflation = inflation(results).map(|inflation| inflation.lambda);
        Self { tally: StatusCounts::of(results), inflation, loci: loci(results, GENOME_WIDE) }
    }
}
