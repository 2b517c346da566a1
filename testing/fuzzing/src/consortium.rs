//! The real nodes of a tiny consortium on one thread, and what a sound run of them leaves behind.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use cofit_client::Analyst;
use cofit_coordinator::Coordinator;
use cofit_core::{Analysis, ColumnValue, Digest, Family, Firth, NamedVariant, Segment};
use cofit_ledger::{Entry, Ledger, LedgerRecord, MemoryLedger};
use cofit_protocol::analyst::ScanState;
use cofit_protocol::{OnSiteLoss, ScanId, ScanRequest, Selection};
use cofit_site::gateway::Gateway;
use cofit_site::worker::Worker;
use cofit_transport::{AbortOnDrop, spawn};
use tempfile::TempDir;
use tokio::time::timeout;

use crate::fixture::{self, SITES, VARIANTS, charter, identity};
use crate::wires::Wires;

pub const WORKERS: [&str; 3] = ["worker a", "worker b", "worker c"];
/// In virtual time. It leaves room for a new epoch after a broken one.
const PATIENCE: Duration = Duration::from_secs(4);

pub type Files = Vec<(PathBuf, Vec<u8>)>;

/// After a freeze, a scan and an export of it.
pub struct Past {
    pub files: Files,
    pub entries: Vec<Entry>,
    pub wires: Wires,
    pub freeze: Digest,
    pub scan: ScanId,
}

pub static PAST: LazyLock<Past> = LazyLock::new(|| {
    let run = async {
        let mut consortium = Consortium::start(inputs(), Vec::new(), Wires::default()).await;
        let analyst = &mut consortium.analyst;
        let freeze = analyst.freeze(&fixture::variant_list()).await.expect("a sound freeze").digest;
        let first = request(freeze, 0);
        let (scan, ending) = (first.id(), consortium.scan(first).await);
        assert_eq!(ending, Some(ScanState::Complete));
        consortium.analyst.overview().await.expect("it answers");
        let records = consortium.ledger.records(
            cofit_ledger::RecordFilter::Everything,
            0,
            u64::MAX,
            usize::MAX,
        );
        let entries =
            records.await.expect("memory").into_iter().map(LedgerRecord::into_entry).collect();
        let files = files_under(consortium.folder.path());
        Past { files, entries, wires: consortium.wires, freeze, scan }
    };
    // On a thread of its own, since the first to ask may be inside a runtime.
    std::thread::scope(|scope| scope.spawn(|| in_virtual_time(run)).join().expect("a sound run"))
});

pub fn in_virtual_time<T>(future: impl Future<Output = T>) -> T {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime").block_on(future)
}

fn inputs() -> TempDir {
    let folder = fixture::scratch();
    for site in SITES {
        let home = folder.path().join(site);
        fixture::write_store(&home.join("store"), site);
        for (name, text) in [
            ("phenotypes.tsv", fixture::phenotypes(site)),
            ("withdrawn", String::new()),
            ("run_pred.list", "height 1.loco\ndisease 1.loco\n".into()),
            ("1.loco", fixture::predictions(site)),
        ] {
            fs::write(home.join(name), text).expect("room for it");
        }
    }
    folder
}

pub fn files_under(root: &Path) -> Files {
    let (mut files, mut folders) = (Files::new(), vec![root.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).expect("it exists").flatten().map(|entry| entry.path()) {
            match fs::read(&path) {
                Ok(bytes) => files.push((path.strip_prefix(root).expect("within").into(), bytes)),
                Err(_) => folders.push(path),
            }
        }
    }
    files.retain(|(path, _)| path.extension().is_none_or(|extension| extension != "log"));
    files.sort();
    files
}

pub fn folder_of(files: &Files) -> TempDir {
    let folder = fixture::scratch();
    for (path, bytes) in files {
        let path = folder.path().join(path);
        fs::create_dir_all(path.parent().expect("within")).expect("room for it");
        fs::write(path, bytes).expect("room for it");
    }
    folder
}

/// Each bit of `options` turns one on.
pub fn request(freeze: Digest, options: u8) -> ScanRequest {
    let chosen = |bit: u8| options >> bit & 1 == 1;
    let level = |label: &str| ColumnValue { column: "sex".into(), label: label.into() };
    let segment =
        |variants, chromosome| Segment { variants, chromosome, hemizygous: chromosome == 23 };
    let mut segments = Vec::from_iter(chosen(3).then(|| segment(0..3, 1)));
    segments.extend(
        (chosen(3) || chosen(4)).then(|| Segment { hemizygous: chosen(4), ..segment(3..6, 23) }),
    );
    let analysis = Analysis {
        phenotype: if chosen(0) { "height" } else { "disease" }.into(),
        covariates: vec!["age".into()],
        categorical: Vec::from_iter(chosen(1).then(|| "batch".into())),
        family: chosen(0).then_some(Family::Linear),
        site_intercepts: true,
        conditioning: Vec::from_iter(
            chosen(2).then(|| NamedVariant { variant: 0, name: "1".into() }),
        ),
        offsets: chosen(3).then(|| "run".into()),
        males: chosen(4).then(|| level("m")),
        segments,
        stratum: chosen(5).then(|| level("m")),
        firth: if chosen(6) && !chosen(0) { Firth::Below(0.5) } else { Firth::Fallback },
        info: !chosen(7),
        ..Analysis::default()
    };
    ScanRequest {
        nonce: [options; 16],
        freeze,
        analysis,
        sites: fixture::site_set(),
        variants: Selection::all(VARIANTS.len() as u32),
        on_site_loss: OnSiteLoss::Reduce,
        site_timeout: Duration::from_secs(2),
        dry_run: false,
    }
}

pub struct Consortium {
    pub coordinator: Arc<Coordinator>,
    pub analyst: Analyst,
    pub wires: Wires,
    ledger: Arc<MemoryLedger>,
    _nodes: Vec<AbortOnDrop<()>>,
    folder: TempDir,
}

impl Consortium {
    pub async fn start(folder: TempDir, entries: Vec<Entry>, wires: Wires) -> Self {
        let (charter, ledger) = (Arc::new(charter()), Arc::new(MemoryLedger::new()));
        let _ = ledger.append(None, entries).await;
        let coordinator = Coordinator::new(charter.clone(), identity("hub"), ledger.clone());
        let coordinator = coordinator.expect("it is in the charter");
        let mut nodes =
            vec![spawn(coordinator.clone().run(wires.listen(identity("hub").public())))];
        let dialer = |name| wires.dialer(name, identity(name).public());
        for (site, worker_name) in SITES.into_iter().zip(WORKERS) {
            let home = folder.path().join(site);
            let gateway = Gateway {
                charter: charter.clone(),
                identity: identity(site),
                state_dir: home.join("state"),
                phenotypes: home.join("phenotypes.tsv"),
                allowed_columns: None,
                history_dir: home.join("archive"),
                withdrawn: Some(home.join("withdrawn")),
                importer: None,
                peer_memory_bytes: 1 << 26,
            };
            let gateway = gateway.run(dialer(site), wires.listen(identity(site).public()));
            let worker = worker(folder.path(), site).run(dialer(worker_name));
            nodes.extend([
                spawn(async { drop(gateway.await) }),
                spawn(async { match worker.await {} }),
            ]);
        }
        let analyst = Analyst::new(charter, identity("analyst"), dialer("analyst"));
        Self { coordinator, analyst, wires, ledger, _nodes: nodes, folder }
    }

    /// Runs a scan and reads its results. Gives how it ended, if it did.
    pub async fn scan(&mut self, request: ScanRequest) -> Option<ScanState> {
        let scan = async {
            let id = self.analyst.submit(request).await.ok()?;
            let ending = self.analyst.wait(&id, |_| ()).await.ok()?.state;
            self.analyst.results(&id).await.ok().map(|_| ending)
        };
        timeout(PATIENCE, scan).await.ok()?
    }

    /// All that can be asked about the past.
    pub async fn look_back(&mut self) {
        let analyst = &mut self.analyst;
        let questions =
            async { (analyst.list().await.ok(), analyst.results(&PAST.scan).await.ok()) };
        drop(timeout(PATIENCE, questions).await);
    }

    pub async fn freeze_again(&mut self) {
        drop(timeout(PATIENCE, self.analyst.freeze(&fixture::variant_list())).await);
    }
}

pub fn worker(folder: &Path, site: &str) -> Worker {
    Worker {
        gateway_address: String::new(),
        gateway_key: identity(site).public(),
        store: folder.join(site).join("store"),
        importer: None,
        threads: 1,
    }
}
