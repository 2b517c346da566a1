//! Starts the long-running roles: coordinator, gateway, worker and custodian.
//!
//! They are crash-only software (Candea and Fox, 2003): there is no shutdown procedure, and killing
//! the process is the normal way to stop one.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cofit_coordinator::Coordinator;
use cofit_core::PROTOCOL_VERSION;
use cofit_custodian::CustodianNode;
use cofit_genotypes::VariantList;
use cofit_importer::StoreImporter;
use cofit_importer::imputation::{ImputationScheduler, ImputingWorker};
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::CharterChain;
use cofit_site::gateway::{Gateway, Membership};
use cofit_site::ledger_copy::LedgerCopy;
use cofit_transport::{CharterExchange, Dial, Link, Listener, Live, ProxyRules, TlsDialer};
use cofit_worker::Worker;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

use crate::charter::watch::CharterWatcher;
use crate::config::{
    CoordinatorConfig, CustodianConfig, GatewayConfig, ImputationConfig, Loaded, WorkerConfig,
};
use crate::cores;
use crate::exporter::MetricsExporter;
use crate::local::PidFile;
use crate::memory::{peer_memory_bytes, worker_memory_bytes};
use crate::presence;
use crate::private_folders::PrivateFolders;
use crate::reload::{GatewayDialer, NodeFiles};

/// The options of every long-running role.
#[derive(clap::Args)]
pub(crate) struct NodeArgs {
    /// The node's settings
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Hold a lock on this file while running, and write the process id into it
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
    /// Log JSON lines instead of text
    #[arg(long)]
    log_json: bool,
    /// The least severe messages to log: error, warn, info, debug or trace
    #[arg(long, env = "COFIT_LOG", default_value = "info", value_name = "LEVEL")]
    log_level: tracing::Level,
    /// Overrides the `threads` setting
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

/// The options of `cofit worker`.
#[derive(clap::Args)]
pub(crate) struct WorkerArgs {
    #[command(flatten)]
    node: NodeArgs,
    /// Exit after this long without work, such as 10m, which gives a batch job's allocation back
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    exit_when_idle: Option<std::time::Duration>,
}

impl NodeArgs {
    /// Returns the number of threads: from the flag, else from the setting, else the default.
    fn threads(&self, setting: Option<NonZeroUsize>, default: usize) -> usize {
        self.threads.or(setting).map_or(default, usize::from)
    }

    /// Fails if root runs this node, and another user controls any of the places where it writes.
    fn require_own(&self, places: impl IntoIterator<Item = PathBuf>) -> std::io::Result<()> {
        let mut places = places.into_iter().chain(self.pid_file.clone());
        places.try_for_each(|place| cofit_core::own_folders::require(&place))
    }
}

/// Has this process take its memory in small pages. A worker's kernels gain from the allocator's huge ones,
/// but they made a gateway 45% larger: see `journal/row-cost.md`.
fn use_small_pages() {
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "the standard library has no such call")]
    // SAFETY: this option takes no pointers.
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, 1_usize, 0_usize, 0_usize, 0_usize);
    }
}

/// Raises this process's limit on open files as far as it may, and returns how many of them the links that lose packets
/// may take.
fn max_extra_connections() -> usize {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    let Ok((soft, hard)) = getrlimit(RLIMIT_NOFILE) else { return 0 };
    let limit = setrlimit(RLIMIT_NOFILE, hard, hard).map_or(soft, |()| hard);
    // That is enough for 64 such sites.
    (limit / 2).min(4096) as usize
}

/// Builds a Tokio runtime with this many worker threads.
pub(crate) fn runtime(threads: usize) -> Result<Runtime> {
    /// The blocking pool takes its threads in turn, so with Tokio's ten seconds it hardly ever shrinks. The allocator
    /// keeps megabytes for each thread. Tuned in `journal/worker-memory.md`.
    const IDLE_THREAD_LIFETIME: Duration = Duration::from_millis(500);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    Ok(builder
        .worker_threads(threads)
        .thread_keep_alive(IDLE_THREAD_LIFETIME)
        .enable_all()
        .build()?)
}

/// Runs a coordinator, and its web page if one is configured, until the process is killed.
pub(crate) fn coordinator(args: &NodeArgs) -> Result<()> {
    use_small_pages();
    let config = Loaded::<CoordinatorConfig>::read(&args.config)?;
    args.require_own([config.ledger_url().into(), crate::web::files(&config).index])?;
    PrivateFolders::of_coordinator(&config).close_for_node()?;
    let CoordinatorConfig { key, listen: address, metrics, .. } = &config.settings;
    announce(args, &config, key, [Some(address), metrics.as_ref()]);
    let files = NodeFiles::of_coordinator(&config)?;
    let (charter, identity) = (files.charter.clone(), files.identity.clone());
    serve(args, args.threads(config.settings.threads, cores().clamp(2, 8)), async {
        let exporter =
            MetricsExporter::bind(config.settings.metrics.as_deref(), "coordinator").await?;
        let ledger = cofit_ledger::open_even_if_damaged(&config.ledger_url()).await?;
        let coordinator = Coordinator::new(charter.clone(), identity.clone(), ledger)?;
        coordinator.skip_witnesses(config.settings.skip_witnesses.clone().unwrap_or_default());
        coordinator.limit_peer_memory(peer_memory_bytes(config.settings.peer_memory_mb));
        let observed = coordinator.clone();
        exporter.serve(move || observed.set_gauges());
        let observer = files.observer();
        tokio::spawn(coordinator.clone().follow_peers(Arc::new(TlsDialer::new(identity.clone()))));
        let read_charter_file = files.used_by(coordinator.clone()).follow();
        let admitting = coordinator.clone();
        // An amendment thus applies to the very next connection.
        let members = move |key: &PublicKey| {
            read_charter_file();
            admitting.admits(key)
        };
        if let Some(listener) = crate::web::listener(&config)? {
            tokio::spawn(cofit_web::serve(
                listener,
                crate::web::files(&config),
                coordinator.clone(),
                charter,
                identity.clone(),
            ));
        }
        let answering = coordinator.clone();
        let exchange = CharterExchange::new(coordinator.charter().root(), move |key, text| {
            answering.exchange_charters(key, text)
        });
        let listener = bind(address).await?.observed_by(observer).with_exchange(exchange);
        let listener = listener.striped(max_extra_connections());
        coordinator.run(listener.serve(identity, Arc::new(members))).await;
        Ok(())
    })
}

/// Runs a site's gateway until it fails or the process is killed.
pub(crate) fn gateway(args: &NodeArgs) -> Result<()> {
    use_small_pages();
    let mut config = Loaded::<GatewayConfig>::read(&args.config)?;
    let GatewayConfig { state_dir, history_dir, .. } = &config.settings;
    args.require_own([state_dir, history_dir].map(|folder| config.path(folder)))?;
    PrivateFolders::of_gateway(&config)?.close_for_node()?;
    let GatewayConfig { key, listen: address, metrics, imputation, .. } = &config.settings;
    let for_imputing = imputation.as_ref().map(|imputation| &imputation.address);
    announce(args, &config, key, [Some(address), metrics.as_ref(), for_imputing]);
    config.settings.threads = args.threads.or(config.settings.threads);
    let settings = &config.settings;
    let mut gateway = configured_gateway(&config)?;
    let files = NodeFiles::of_gateway(&config, &gateway.membership);
    let dialer = files.dialer(ProxyRules::new(settings.proxy.as_deref()));
    let for_workers = files.installed_identity.clone();
    serve(args, args.threads(settings.threads, cores().clamp(2, 4)), async {
        MetricsExporter::bind(settings.metrics.as_deref(), "gateway").await?.serve(|| ());
        let workers = listen(&settings.listen, for_workers.clone(), is_worker(settings)).await?;
        drop(files.follow());
        if let Some(imputation) = &settings.imputation {
            gateway.importer = Some(
                start_imputing(&config, imputation, &gateway, dialer.clone(), for_workers).await?,
            );
        }
        let renamed = until_renamed(gateway.membership.clone());
        tokio::select! {
            Err(error) = gateway.run(dialer, workers) => Err(error.into()),
            () = renamed => Err(start_again()),
        }
    })
}

/// Returns a moment after the site has accepted another name, when its charter file has that name.
async fn until_renamed(Membership { charter, identity, .. }: Membership) {
    let name_in = |charter: &CharterChain| charter.site_using(&identity.get().public());
    let name = name_in(&charter.get().with_proof_by(&identity.get()));
    charter.wait_for(|now| name_in(now).is_some_and(|now| Some(now) != name)).await;
    tracing::info!("the charter has renamed this site, so the gateway starts again");
    tokio::time::sleep(Duration::from_secs(1)).await;
}

/// Replaces this process by the same command, since all of a gateway's state has the site's name.
/// It returns only if that fails.
fn start_again() -> anyhow::Error {
    let mut words = std::env::args_os();
    // The program's file may have been replaced since it started.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or("/proc/self/exe".into()));
    let error = command.arg0(words.next().unwrap_or_default()).args(words).exec();
    anyhow::Error::new(error).context("the site has been renamed; start its gateway again")
}

/// Builds a gateway from its settings, without starting it or setting up imputation.
///
/// It is public so that a test can run the same gateway inside its own process.
///
/// # Errors
///
/// Fails if the charter, the key or `variants` cannot be loaded, or if `shard` is invalid.
pub fn configured_gateway(config: &Loaded<GatewayConfig>) -> Result<Gateway> {
    let settings = &config.settings;
    let list = settings.variants.as_ref().map(|path| VariantList::read_tsv(&config.path(path)));
    Ok(Gateway {
        membership: Membership::new(
            &*config.charter(&settings.charter)?,
            config.identity(&settings.key)?,
        ),
        role: settings.role,
        state_dir: config.path(&settings.state_dir),
        phenotypes: config.path(&settings.phenotypes),
        allowed_columns: settings.column_limit().map(Vec::from),
        history_dir: config.path(&settings.history_dir),
        variant_list: list.transpose()?,
        clock_start: None,
        archive_dir: settings.archive_dir.as_ref().map(|path| config.path(path)),
        ledger_copy: Arc::new(LedgerCopy::new(
            &config.path(&settings.history_dir),
            settings.ledger_quota_bytes(),
        )),
        delegates_consent: settings.delegate_consent,
        allows_founder_variants: settings.allow_founder_variants,
        withdrawn: settings.withdrawn.as_ref().map(|path| config.path(path)),
        importer: config.store_importer()?,
        peer_memory_bytes: peer_memory_bytes(settings.peer_memory_mb),
    })
}

/// Starts the scheduler for imputing workers, and returns an importer that fills the store through
/// it.
async fn start_imputing(
    config: &Loaded<GatewayConfig>,
    imputation: &ImputationConfig,
    gateway: &Gateway,
    dialer: Arc<dyn Dial>,
    for_workers: Live<Identity>,
) -> Result<Arc<StoreImporter>> {
    ensure!(
        gateway.importer.is_none(),
        "the settings have both [genotypes] and [imputation]; keep one"
    );
    let scheduler = ImputationScheduler::new(gateway.membership.charter.clone(), dialer);
    let scheduler = Arc::new(
        scheduler.context("the settings have [imputation], but the charter has no [custodian]")?,
    );
    let workers = is_worker(&config.settings);
    tokio::spawn(scheduler.clone().run(listen(&imputation.address, for_workers, workers).await?));
    Ok(Arc::new(config.array_importer(imputation).imputing(scheduler)))
}

/// Runs one of a site's workers until the process is killed, or has been idle for as long as it may.
pub(crate) fn worker(WorkerArgs { node: args, exit_when_idle }: &WorkerArgs) -> Result<()> {
    let mut config = Loaded::<WorkerConfig>::read(&args.config)?;
    // A store is written through pinned paths, and a scratch file gets a new name.
    args.require_own([])?;
    PrivateFolders::of_worker(&config).close_for_node()?;
    announce(args, &config, &config.settings.key, [config.settings.metrics.as_ref()]);
    config.settings.threads = args.threads.or(config.settings.threads);
    let settings = &config.settings;
    ensure!(
        settings
            .imputation
            .as_ref()
            .is_none_or(|it| it.exclude.is_none() && it.declarations() == Default::default()),
        "a worker's [imputation] table cannot have `exclude` or declarations; move them to the gateway's"
    );
    let tls = TlsDialer::new(config.identity(&settings.key)?);
    let dialer = Arc::new(GatewayDialer::new(tls, args.config.clone()));
    let host = crate::host_name();
    let worker = Worker {
        name: format!("{host}:{}", args.config.display()),
        gateway_address: settings.gateway.clone(),
        gateway_key: settings.gateway_key,
        store: config.path(&settings.store),
        scratch: settings.scratch.as_ref().map(|path| config.path(path)),
        importer: config.store_importer()?,
        threads: args.threads(settings.threads, cores()) as u32,
        memory_bytes: worker_memory_bytes(
            settings.memory_mb,
            args.threads(settings.threads, cores()),
        ),
    };
    let imputing = settings.imputation.as_ref().map(|imputation| ImputingWorker {
        gateway_address: imputation.address.clone(),
        gateway_key: worker.gateway_key,
        array: config.path(&imputation.file),
        variant_list: config.path(&imputation.variants),
        store: worker.store.clone(),
        scratch: settings
            .scratch
            .as_ref()
            .map_or_else(std::env::temp_dir, |path| config.path(path)),
        threads: worker.threads,
    });
    ensure!(
        exit_when_idle.is_none() || worker.importer.is_none() && imputing.is_none(),
        "a worker that imports or imputes its own shard cannot have --exit-when-idle, because no \
         other could do its work; use it only on the gateway's shared store"
    );
    serve(args, 1, async {
        MetricsExporter::bind(settings.metrics.as_deref(), "worker").await?.serve(|| ());
        if let Some(imputing) = imputing {
            tokio::spawn(imputing.run(dialer.clone()));
        }
        let Some(limit) = *exit_when_idle else { match tokio::spawn(worker.run(dialer)).await? {} };
        tokio::spawn(worker.run_until_idle(dialer, limit)).await?;
        tracing::info!("exiting after {} without work", humantime::format_duration(limit));
        Ok(())
    })
}

/// Runs the reference panel's custodian until it fails or the process is killed.
pub(crate) fn custodian(args: &NodeArgs) -> Result<()> {
    let config = Loaded::<CustodianConfig>::read(&args.config)?;
    let settings = &config.settings;
    args.require_own([&settings.state_dir, &settings.release_log].map(|it| config.path(it)))?;
    PrivateFolders::of_custodian(&config).close_for_node()?;
    announce(args, &config, &settings.key, [Some(&settings.listen)]);
    let files = NodeFiles::read(&config, &settings.charter, &settings.key)?;
    let path = config.path(&settings.charter);
    let shown = crate::charter::file::latest(&path);
    let custodian = CustodianNode {
        charter: files.charter.clone(),
        shown_charter: shown.unwrap_or_else(|| (*files.charter.get()).clone()).into(),
        identity: config.identity(&settings.key)?,
        panel: config.path(&settings.panel),
        map: config.path(&settings.map),
        min_pool: settings.min_pool.max(1),
        threads: args.threads(settings.threads, cores()),
        release_log: config.path(&settings.release_log),
        state_dir: config.path(&settings.state_dir),
    };
    serve(args, 2, async {
        let (own, shown) = (files.charter.clone(), custodian.shown_charter.clone());
        let dialer = TlsDialer::new(custodian.identity.clone());
        let watcher = CharterWatcher { own: own.clone(), path, shown: shown.clone(), dialer };
        tokio::spawn(watcher.clone().run());
        let exchange =
            CharterExchange::new(own.get().root(), move |key, text| watcher.exchange(key, text));
        let sites = move |key: &PublicKey| {
            cofit_custodian::site_using(&own.get(), &shown.get(), key).is_some()
        };
        drop(files.follow());
        let listener = bind(&settings.listen).await?.with_exchange(exchange);
        let arrivals = listener.serve(custodian.identity.clone(), Arc::new(sites));
        Ok(custodian.run(arrivals).await?)
    })
}

/// Lets `cofit doctor` see the node's settings and addresses. A node that cannot listen exits.
fn announce<'a>(
    args: &NodeArgs,
    config: &Loaded<impl serde::Serialize>,
    key: &Path,
    addresses: impl IntoIterator<Item = Option<&'a String>>,
) {
    presence::announce_settings(&args.config, &config.settings);
    for address in addresses.into_iter().flatten() {
        presence::announce_address(&config.path(key), address);
    }
}

/// Locks the pid file, sets up logging, and runs `node` on a new runtime.
fn serve(args: &NodeArgs, threads: usize, node: impl Future<Output = Result<()>>) -> Result<()> {
    // The lock is held until the process exits, so the error is logged before the node is seen
    // to have stopped.
    std::mem::forget(args.pid_file.clone().map(|path| PidFile(path).claim()).transpose()?);
    let logs = tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_max_level(args.log_level)
        .with_target(false)
        .log_internal_errors(false);
    if args.log_json {
        logs.json().init()
    } else {
        logs.with_ansi(std::io::stderr().is_terminal()).init()
    }

    // Exit on any panic. A node with one dead task would hang, whereas the other nodes recover
    // from one that has exited.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        std::process::exit(101);
    }));
    tracing::info!(version = env!("CARGO_PKG_VERSION"), protocol = PROTOCOL_VERSION, "starting");
    runtime(threads)?.block_on(node)
}

/// Returns a test for the keys with which a gateway's workers may connect.
fn is_worker(settings: &GatewayConfig) -> impl Fn(&PublicKey) -> bool + use<> {
    let keys = settings.worker_keys.clone();
    move |key| keys.contains(key)
}

/// Accepts TLS connections from the holders of the `allowed` keys.
async fn listen(
    address: &str,
    identity: Live<Identity>,
    allowed: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
) -> Result<mpsc::Receiver<Link>> {
    Ok(bind(address).await?.serve(identity, Arc::new(allowed)))
}

async fn bind(address: &str) -> Result<Listener> {
    Listener::bind(address)
        .await
        .with_context(|| format!("cannot listen on {address}; change the `listen` setting"))
}
