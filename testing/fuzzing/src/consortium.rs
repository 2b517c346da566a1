//! Runs the real nodes of a tiny consortium on one thread, and records a baseline run for targets
//! to mutate.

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
use cofit_transport::{AbortOnDrop, spawn};
use cofit_worker::Worker;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::fixture::{self, SITES, VARIANTS, charter, identity};
use crate::network::RecordingNetwork;

pub(crate) const WORKERS: [&str; 3] = ["worker a", "worker b", "worker c"];
/// The virtual time allowed for one operation, which is enough to start a new epoch after a failed
/// one.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(4);

/// The contents of a folder, as relative paths and bytes.
pub(crate) type Files = Vec<(PathBuf, Vec<u8>)>;

/// The files, ledger entries and frames that a successful freeze, scan and export leave behind.
pub(crate) struct Baseline {
    pub files: Files,
    pub entries: Vec<Entry>,
    pub network: RecordingNetwork,
    pub freeze: Digest,
    pub scan: ScanId,
}

pub(crate) static BASELINE: LazyLock<Baseline> = LazyLock::new(|| {
    let run = async {
        let mut consortium =
            Consortium::start(inputs(), Vec::new(), RecordingNetwork::default()).await;
        let analyst = &mut consortium.analyst;
        let freeze = analyst.freeze(&fixture::variant_list()).await.expect("a valid freeze").digest;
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
        let entries = records
            .await
            .expect("an operation in memory cannot fail")
            .into_iter()
            .map(LedgerRecord::into_entry)
            .collect();
        let files = files_under(consortium.folder.path());
        Baseline { files, entries, network: consortium.network, freeze, scan }
    };
    // This runs on its own thread, because the first caller may be inside a runtime.
    std::thread::scope(|scope| scope.spawn(|| in_virtual_time(run)).join().expect("a valid run"))
});

pub(crate) fn in_virtual_time<T>(future: impl Future<Output = T>) -> T {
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
            fs::write(home.join(name), text).expect("the temporary folder is writable");
        }
    }
    folder
}

pub(crate) fn files_under(root: &Path) -> Files {
    let (mut files, mut folders) = (Files::new(), vec![root.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).expect("it exists").flatten().map(|entry| entry.path()) {
            match fs::read(&path) {
                Ok(bytes) => files.push((
                    path.strip_prefix(root).expect("the path is inside the folder").into(),
                    bytes,
                )),
                Err(_) => folders.push(path),
            }
        }
    }
    files.retain(|(path, _)| path.extension().is_none_or(|extension| extension != "log"));
    files.sort();
    files
}

pub(crate) fn folder_of(files: &Files) -> TempDir {
    let folder = fixture::scratch();
    for (path, bytes) in files {
        let path = folder.path().join(path);
        fs::create_dir_all(path.parent().expect("the path is inside the folder"))
            .expect("the temporary folder is writable");
        fs::write(path, bytes).expect("the temporary folder is writable");
    }
    folder
}

/// Makes a scan request in which each bit of `options` switches one model option.
pub(crate) fn request(freeze: Digest, options: u8) -> ScanRequest {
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
        options: cofit_core::ModelOptions::with_info(!chosen(7)),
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
        labels: Default::default(),
    }
}

pub(crate) struct Consortium {
    pub coordinator: Arc<Coordinator>,
    pub analyst: Analyst,
    pub network: RecordingNetwork,
    ledger: Arc<MemoryLedger>,
    _nodes: Vec<AbortOnDrop<()>>,
    folder: TempDir,
}

impl Consortium {
    pub(crate) async fn start(
        folder: TempDir,
        entries: Vec<Entry>,
        network: RecordingNetwork,
    ) -> Self {
        let (charter, ledger) = (
            Arc::new(cofit_protocol::CharterChain::from(charter())),
            Arc::new(MemoryLedger::new()),
        );
        let _ = ledger.append(None, entries).await;
        let coordinator = Coordinator::new((*charter).clone(), identity("hub"), ledger.clone());
        let coordinator = coordinator.expect("it is in the charter");
        let mut nodes =
            vec![spawn(coordinator.clone().run(network.listen(identity("hub").public())))];
        let dialer = |name| network.dialer(name, identity(name).public());
        for (site, worker_name) in SITES.into_iter().zip(WORKERS) {
            let home = folder.path().join(site);
            let gateway = Gateway {
                membership: cofit_site::gateway::Membership::new(&charter, identity(site)),
                state_dir: home.join("state"),
                phenotypes: home.join("phenotypes.tsv"),
                allowed_columns: None,
                delegates_consent: true,
                role: None,
                allows_founder_variants: false,
                history_dir: home.join("history"),
                withdrawn: Some(home.join("withdrawn")),
                importer: None,
                variant_list: Some(fixture::variant_list()),
                peer_memory_bytes: 1 << 26,
                clock_start: None,
                archive_dir: None,
                ledger_copy: cofit_site::ledger_copy::LedgerCopy::in_memory().into(),
            };
            let gateway = gateway.run(dialer(site), network.listen(identity(site).public()));
            let worker = worker(folder.path(), site).run(dialer(worker_name));
            nodes.extend([
                spawn(async { drop(gateway.await) }),
                spawn(async { match worker.await {} }),
            ]);
        }
        let analyst = Analyst::new(charter, identity("analyst"), dialer("analyst"));
        Self { coordinator, analyst, network, ledger, _nodes: nodes, folder }
    }

    /// Runs a scan and reads its results. Returns its final state, if it reached one in time.
    pub(crate) async fn scan(&mut self, request: ScanRequest) -> Option<ScanState> {
        let scan = async {
            let id = self.analyst.submit(request).await.ok()?;
            let ending = self.analyst.wait(&id, |_| ()).await.ok()?.state;
            self.analyst.results(&id).await.ok().map(|_| ending)
        };
        timeout(OPERATION_TIMEOUT, scan).await.ok()?
    }

    /// Lists the scans, and reads the baseline scan's results.
    pub(crate) async fn query_baseline(&mut self) {
        let analyst = &mut self.analyst;
        let questions =
            async { (analyst.list().await.ok(), analyst.results(&BASELINE.scan).await.ok()) };
        drop(timeout(OPERATION_TIMEOUT, questions).await);
    }

    pub(crate) async fn freeze_again(&mut self) {
        drop(timeout(OPERATION_TIMEOUT, self.analyst.freeze(&fixture::variant_list())).await);
    }
}

pub(crate) fn worker(folder: &Path, site: &str) -> Worker {
    Worker {
        memory_bytes: usize::MAX,
        scratch: None,
        name: site.into(),
        gateway_address: String::new(),
        gateway_key: identity(site).public(),
        store: folder.join(site).join("store"),
        importer: None,
        threads: 1,
    }
}
