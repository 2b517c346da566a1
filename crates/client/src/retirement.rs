//! Retires a complete scan to archives, reads it from them, and recalls it.
//!
//! Every step may be interrupted, and goes on when it is run again.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cofit_archive::{ArchivedScan, NewFile};
use cofit_core::{Digest, LogEntry};
use cofit_protocol::analyst::{Reply, Request};
use cofit_protocol::retirement::{ArchiveReply, ArchiveRequest, MIN_ARCHIVES, Retirement};
use cofit_protocol::{CharterChain, ScanId, Signed, bundle};
use cofit_report::Results;

use crate::significant::SeenVariants;
use crate::{Analyst, CoordinatorApi, Error, ScanReader, snapshot, untrusted};

/// How long keepers move rows to their archives on the strength of one signature. The value is a choice: it
/// outlasts a site's holidays, and bounds the time for which a coordinator could use it again after a recall.
const RETIREMENT_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// A page of batches or an upload takes no further body once it has this size.
const MAX_PAGE_BYTES: usize = 8 << 20;
/// The pause between two questions about a scan's keepers.
const KEEPER_POLL_INTERVAL: Duration = Duration::from_millis(500);

fn at(path: &Path, problem: impl Display) -> Error {
    Error::Archive(format!("{}: {problem}", path.display()))
}

fn nowhere(scan: &ScanId, sequence: u64) -> Error {
    Error::Archive(format!(
        "neither the ledger nor any archive has entry {sequence} of scan {scan}; add an archive that has it to \
         `archives`, or run `cofit ledger repair` with a backup from before its retirement"
    ))
}

fn mismatch() -> Error {
    untrusted("the reply does not match the request")
}

/// What [`Analyst::retire`] has done.
#[derive(Clone, Copy, Debug)]
pub struct Retired {
    /// How many files it has written to the approver's archives.
    pub files_written: usize,
    /// Whether the keepers have the scan in their archives too. Release 0.5.0 retired scans without those.
    pub has_keepers_archives: bool,
}

impl Analyst {
    /// Gives each of [`Self::archives`] the file of a complete scan, verifies all of its rows there, and then lets
    /// the keepers move them to their own. For a scan that is retired, it mends any damaged file, even a keeper's,
    /// and signs afresh. It undoes an unfinished recall. While it waits for keepers, it calls `report` with their number.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Archive`] if an archive cannot be written, or if some rows are nowhere. It returns
    /// [`Error::Rejected`] if the scan is not complete, a keeper has no archive, or this client's key is no approver's.
    pub async fn retire(
        &mut self,
        id: &ScanId,
        mut report: impl FnMut(usize),
    ) -> Result<Retired, Error> {
        let mut files_written = 0;
        for _ in 0..2 {
            let (written, reply) = self.retire_once(id, &mut report).await?;
            files_written += written;
            let has_keepers_archives = match reply {
                ArchiveReply::Done => true,
                ArchiveReply::NoKeepersArchives => false,
                ArchiveReply::TooFewArchives => {
                    self.recall(id, &mut report).await?;
                    continue;
                }
                _ => break,
            };
            return Ok(Retired { files_written, has_keepers_archives });
        }
        Err(mismatch())
    }

    /// Writes and verifies the approver's files, and signs for them. Returns the number of new ones, and the reply.
    async fn retire_once(
        &mut self,
        id: &ScanId,
        report: &mut impl FnMut(usize),
    ) -> Result<(usize, ArchiveReply), Error> {
        let archives = self.archives.clone();
        if archives.len() < MIN_ARCHIVES {
            return Err(Error::Archive(
                "a scan is retired to two `archives`; name them in the profile".into(),
            ));
        }
        let (scan, step) = self.open_archives(id).await?;
        let lacking =
            archives.iter().map(|archive| scan.path(archive)).filter(|it| !scan.is_whole(it));
        let files =
            lacking.map(|path| NewFile::create(path.clone()).map_err(|error| at(&path, error)));
        let files = files.collect::<Result<Vec<_>, _>>()?;
        let written = files.len();
        self.write_files(&scan, files).await?;
        for archive in &archives {
            File::open(archive)
                .and_then(|folder| folder.sync_all())
                .map_err(|error| at(archive, error))?;
        }
        let scan = ArchivedScan::open(scan.scan, scan.bodies, &archives);
        self.verify_archived(&scan).await?;

        let archives = archives.iter().map(|archive| archive.display().to_string()).collect();
        let retirement = Retirement { scan: id.clone(), step, root: scan.root(), archives };
        let signed =
            Signed::expiring(retirement, &self.identity, SystemTime::now() + RETIREMENT_LIFETIME);
        loop {
            match self.ask_archive(id, ArchiveRequest::Retire(Box::new(signed.clone()))).await? {
                ArchiveReply::Copying(keepers) => report(keepers),
                reply => return Ok((written, reply)),
            }
            tokio::time::sleep(KEEPER_POLL_INTERVAL).await;
        }
    }

    /// Gives the ledger whatever rows of a scan it lacks, and returns once their keepers have them all. While it
    /// waits for those, it calls `report` with their number.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Archive`] if no archive has one of those rows. If none has any, the recall does not begin.
    pub async fn recall(
        &mut self,
        id: &ScanId,
        mut report: impl FnMut(usize),
    ) -> Result<(), Error> {
        let (scan, _) = self.open_archives(id).await?;
        if let Some(&(first, _)) = scan.bodies.first()
            && scan.bodies.iter().all(|&listed| scan.body(listed).is_none())
            && self.bodies_from(id, first).await?.is_empty()
        {
            return Err(nowhere(id, first));
        }
        loop {
            let wanted = match self.ask_archive(id, ArchiveRequest::Recall).await? {
                ArchiveReply::Done => return Ok(()),
                ArchiveReply::Lacks(wanted) => wanted,
                ArchiveReply::Copying(keepers) => {
                    report(keepers);
                    tokio::time::sleep(KEEPER_POLL_INTERVAL).await;
                    continue;
                }
                _ => return Err(mismatch()),
            };
            let wanted =
                Vec::from_iter(scan.bodies.iter().filter(|it| wanted.binary_search(&it.0).is_ok()));
            let last = *wanted
                .last()
                .ok_or_else(|| untrusted("it asks for rows that are not the scan's"))?;
            let (mut fetched, mut page, mut bytes, mut lost) =
                (BTreeMap::new(), Vec::new(), 0, None);
            for listed in wanted {
                match self.find_body(&scan, *listed, &mut fetched).await? {
                    Some(body) => {
                        bytes += body.len();
                        page.push((listed.0, body.into()));
                    }
                    None => lost = lost.or(Some(listed.0)),
                }
                if bytes >= MAX_PAGE_BYTES || listed == last {
                    bytes = 0;
                    self.ask_archive(id, ArchiveRequest::Upload(std::mem::take(&mut page))).await?;
                }
            }
            lost.map_or(Ok(()), |sequence| Err(nowhere(id, sequence)))?;
        }
    }

    /// Returns a body from the scan's files, or else from the ledger, which also looks in the keepers' archives.
    /// `fetched` keeps the rest of the ledger's last page.
    async fn find_body(
        &mut self,
        scan: &ArchivedScan,
        listed @ (sequence, digest): (u64, Digest),
        fetched: &mut BTreeMap<u64, Vec<u8>>,
    ) -> Result<Option<Vec<u8>>, Error> {
        if let Some(body) = scan.body(listed) {
            return Ok(Some(body));
        }
        if fetched.last_key_value().is_none_or(|(&last, _)| last < sequence) {
            *fetched = self.bodies_from(&scan.scan, sequence).await?;
        }
        Ok(fetched.remove(&sequence).filter(|body| LogEntry::body_digest(body) == digest))
    }

    async fn bodies_from(
        &mut self,
        id: &ScanId,
        sequence: u64,
    ) -> Result<BTreeMap<u64, Vec<u8>>, Error> {
        match self.ask_archive(id, ArchiveRequest::Bodies(sequence.saturating_sub(1))).await? {
            ArchiveReply::Bodies(page) => {
                Ok(page.into_iter().map(|(at, it)| (at, it.into_vec())).collect())
            }
            _ => Err(mismatch()),
        }
    }

    /// Answers a request for the batches of a retired scan from its archives. `notice` says where those are.
    pub(crate) async fn archived_batches(
        &mut self,
        id: &ScanId,
        after: u64,
        notice: &str,
    ) -> Result<Reply, Error> {
        let scan = match self.open_archive.take().filter(|open| open.scan == *id) {
            Some(open) => open,
            None => self.open_archives(id).await?.0,
        };
        if !scan.has_files() {
            return Err(Error::Archive(format!(
                "{notice}; name a folder that has {} under `archives` in your profile, or have an approver run `cofit ledger recall`",
                scan.path(Path::new("")).display()
            )));
        }
        batches_of(self.open_archive.insert(scan), after)
    }

    async fn ask_archive(
        &mut self,
        id: &ScanId,
        request: ArchiveRequest,
    ) -> Result<ArchiveReply, Error> {
        match self.ask_coordinators(&Request::Archive(id.clone(), request)).await? {
            Reply::Archive(reply) => Ok(reply),
            _ => Err(mismatch()),
        }
    }

    /// Opens a scan's files, and returns the step with which it can be retired.
    async fn open_archives(&mut self, id: &ScanId) -> Result<(ArchivedScan, u64), Error> {
        match self.ask_archive(id, ArchiveRequest::List).await? {
            ArchiveReply::List(bodies, step) if bodies.is_sorted_by(|a, b| a.0 < b.0) => {
                Ok((ArchivedScan::open(id.clone(), bodies, &self.archives), step))
            }
            _ => Err(mismatch()),
        }
    }

    /// Fills `files` with each body from another archive, or else from the ledger.
    async fn write_files(
        &mut self,
        scan: &ArchivedScan,
        mut files: Vec<NewFile>,
    ) -> Result<(), Error> {
        let mut fetched = BTreeMap::new();
        for &listed in if files.is_empty() { &[][..] } else { &scan.bodies } {
            let body = self.find_body(scan, listed, &mut fetched).await?;
            let body = body.ok_or_else(|| nowhere(&scan.scan, listed.0))?;
            for file in &mut files {
                file.push(listed, &body).map_err(|error| at(&file.path, error))?;
            }
        }
        files.into_iter().try_for_each(|file| {
            let path = file.path.clone();
            file.finish(scan).map_err(|error| at(&path, error))
        })
    }

    /// Fails unless the sites have signed every batch in the files for this scan, and no row is missing. So no
    /// coordinator can get a signature on a part of a scan, or on another scan's rows.
    async fn verify_archived(&mut self, scan: &ArchivedScan) -> Result<(), Error> {
        let snapshot = snapshot(self, &scan.scan).await?.despite_checks();
        let (wanted, mut seen) = (snapshot.request.body.variants.count(), SeenVariants::default());
        let source = &mut FromArchives(self, scan);
        let (mut reader, _) =
            ScanReader::over(source, snapshot, Arc::default(), &Default::default(), Results::new)
                .await?;
        loop {
            let batches = match reader.next_batches(source).await {
                Err(Error::MissingRows) => break,
                batches => batches?,
            };
            batches
                .iter()
                .flat_map(|batch| &batch.rows)
                .for_each(|row| _ = seen.insert(row.variant));
        }
        match seen.count() == wanted
            && scan.bodies.last().is_some_and(|last| last.0 == reader.after)
        {
            true => Ok(()),
            false => Err(untrusted("it calls a scan complete that lacks rows")),
        }
    }
}

/// Reads the next of the `listed` bodies, as many as one message should have.
fn page_of<'a>(
    scan: &ArchivedScan,
    listed: impl Iterator<Item = &'a (u64, Digest)>,
) -> Result<Vec<(u64, Vec<u8>)>, Error> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for &listed in listed {
        let body = scan.body(listed).ok_or_else(|| {
                let problem = format!("none of the profile's `archives` has a sound copy of its entry {}; add one that does", listed.0);
                at(&scan.path(Path::new("")), problem)
            })?;
        bytes += body.len();
        page.push((listed.0, body));
        if bytes >= MAX_PAGE_BYTES {
            break;
        }
    }
    Ok(page)
}

/// Returns the page of batches after entry `after`, as a coordinator would.
fn batches_of(scan: &ArchivedScan, after: u64) -> Result<Reply, Error> {
    let page =
        page_of(scan, scan.bodies[scan.bodies.partition_point(|it| it.0 <= after)..].iter())?;
    let batches = page.iter().flat_map(|(sequence, body)| {
        bundle::split(body).into_iter().map(|(_, batch)| (*sequence, batch.to_vec().into()))
    });
    Ok(Reply::Batches(batches.collect()))
}

/// A source that takes a scan's batches from its files, whether or not the ledger still has them.
struct FromArchives<'a>(&'a mut Analyst, &'a ArchivedScan);

impl CoordinatorApi for FromArchives<'_> {
    fn charter(&self) -> &CharterChain {
        &self.0.charter
    }

    async fn ask(&mut self, request: Request) -> Result<Reply, Error> {
        match request {
            Request::Batches { after, .. } => batches_of(self.1, after),
            request => self.0.ask(request).await,
        }
    }
}
