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
use cofit_core::LogEntry;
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

fn mismatch() -> Error {
    untrusted("the reply does not match the request")
}

impl Analyst {
    /// Gives each of [`Self::archives`] the file of a complete scan, verifies all of its rows there, and then lets
    /// the keepers move them to their own. For a scan that is retired, it mends any damaged file and signs afresh.
    /// While it waits for keepers, it calls `report` with their number.
    ///
    /// Returns how many files it has written.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Archive`] if an archive cannot be written, or if some rows are nowhere. It returns
    /// [`Error::Rejected`] if the scan is not complete, a keeper has no archive, or this client's key is no approver's.
    pub async fn retire(
        &mut self,
        id: &ScanId,
        mut report: impl FnMut(usize),
    ) -> Result<usize, Error> {
        let archives = self.archives.clone();
        if archives.len() < MIN_ARCHIVES {
            return Err(Error::Archive(
                "a scan is retired to two `archives`; name them in the profile".into(),
            ));
        }
        let (scan, step) = self.open_archives(id).await?;
        let step = step.ok_or_else(|| {
            Error::Rejected(format!(
                "the recall of scan {id} is unfinished; run `cofit ledger recall` first"
            ))
        })?;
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
                ArchiveReply::Done => return Ok(written),
                ArchiveReply::Copying(keepers) => report(keepers),
                _ => return Err(mismatch()),
            }
            tokio::time::sleep(KEEPER_POLL_INTERVAL).await;
        }
    }

    /// Gives the ledger whatever rows of a scan it lacks, and returns once their keepers have them all. While it
    /// waits for those, it calls `report` with their number.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Archive`] if none of [`Self::archives`] has one of those rows.
    pub async fn recall(
        &mut self,
        id: &ScanId,
        mut report: impl FnMut(usize),
    ) -> Result<(), Error> {
        let (scan, _) = self.open_archives(id).await?;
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
            let mut wanted =
                scan.bodies.iter().filter(|it| wanted.binary_search(&it.0).is_ok()).peekable();
            wanted.peek().ok_or_else(|| untrusted("it asks for rows that are not the scan's"))?;
            while wanted.peek().is_some() {
                let page =
                    page_of(&scan, &mut wanted)?.into_iter().map(|(at, body)| (at, body.into()));
                self.ask_archive(id, ArchiveRequest::Upload(page.collect())).await?;
            }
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
    async fn open_archives(&mut self, id: &ScanId) -> Result<(ArchivedScan, Option<u64>), Error> {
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
        for &listed @ (sequence, digest) in if files.is_empty() { &[][..] } else { &scan.bodies } {
            let mut body = scan.body(listed).or_else(|| fetched.remove(&sequence));
            if body.is_none() {
                let request = ArchiveRequest::Bodies(sequence.saturating_sub(1));
                let ArchiveReply::Bodies(page) = self.ask_archive(&scan.scan, request).await?
                else {
                    return Err(mismatch());
                };
                fetched = page.into_iter().map(|(at, body)| (at, body.into_vec())).collect();
                body = fetched.remove(&sequence);
            }
            let body = body.filter(|body| LogEntry::body_digest(body) == digest).ok_or_else(|| {
                Error::Archive(format!("neither the ledger nor any archive has entry {sequence} of scan {}; add an archive that has it to `archives`", scan.scan))
            })?;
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
        let snapshot = snapshot(self, &scan.scan).await?;
        let (wanted, mut seen) = (snapshot.request.body.variants.count(), SeenVariants::default());
        let source = &mut FromArchives(self, scan);
        let (mut reader, _) =
            ScanReader::over(source, snapshot, Arc::default(), None, Results::new).await?;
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
    listed: impl Iterator<Item = &'a (u64, cofit_core::Digest)>,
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
