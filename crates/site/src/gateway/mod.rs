//! The gateway is the only process of a site that talks to the outside. It holds the site's key,
//! applies the disclosure rules, and masks every sum before it leaves.
//!
//! It dials every coordinator in the charter and trusts none of them. Its parts are:
//!
//! - `membership`, which connects again whenever the site accepts a new charter or key;
//! - `session`, which handles the messages on one link and agrees the keys of each epoch;
//! - `pairing`, which has it stand by while the site's other gateway serves;
//! - `context_cache`, which verifies the freezes, scans and plans to which jobs refer;
//! - `accepted`, which remembers the signed requests that the site has accepted;
//! - `jobs`, which takes a freeze, admits or plans scans, or fits a batch, with the secure sums of `rounds`;
//! - `inputs` and `kept_columns`, which read the phenotypes and withdrawals, and keep each running
//!   scan's columns;
//! - `ledger_withdrawals`, which keeps a copy of the withdrawals in the ledger, and `withdrawn_scans`,
//!   which deletes the columns that a withdrawal affects;
//! - `state_files`, which declares what each of its files is, `decisions`, which shares some of them with the
//!   site's other gateway, and `standby_erasure`, which deletes others at a standby;
//! - `scores`, which computes and keeps the registered polygenic scores;
//! - `site_pcs`, which computes and keeps the site's own principal components;
//! - `quality`, which keeps what the checks of the site's data need between jobs;
//! - `store_upkeep`, which imports the genotypes if their store is lost or out of date;
//! - `audit`, which logs every message before it is sent;
//! - `copy_check`, which keeps checking the site's copy of the ledger;
//! - `ledger_log`, which keeps the site's copy of the ledger's log.

mod accepted;
mod archive;
mod audit;
mod cache_file;
mod charter_exchange;
mod computing;
mod context_cache;
mod copy_check;
mod decisions;
mod decline;
mod failed_read;
mod history_lock;
mod hung_reads;
mod inputs;
mod jobs;
mod keeper;
mod kept_columns;
mod kept_tables;
mod ledger_log;
mod ledger_withdrawals;
mod membership;
mod models;
mod null_fits;
mod outvoted_stores;
mod pairing;
mod polygenic;
mod quality;
mod reversed_variants;
mod rounds;
mod scores;
mod session;
mod site_pcs;
mod standby_erasure;
mod state_files;
mod store_upkeep;
mod withdrawn_scans;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use cofit_core::{Digest, SiteName, SiteSet};
use cofit_disclosure::Consortium;
use cofit_disclosure::checks::{GenotypeDigests, History, HistoryError};
use cofit_fitting::{row_memory, saved_rounds, worker_pool};
use cofit_masking::Identity;
use cofit_phenotypes::TableError;
use cofit_protocol::site::{GatewayInstance, GatewayRole};
use cofit_protocol::{Charter, CharterChain};
use cofit_transport::{Dial, Link};
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::task::JoinSet;

use self::decline::DeclineReason;
use self::history_lock::HistoryLock;
use self::inputs::InputFiles;
use self::ledger_log::LedgerLog;
use self::membership::Credentials;
pub use self::membership::Membership;
use self::quality::QualityState;
pub use self::reversed_variants::ReversalNote;
use self::saved_rounds::RoundStore;
pub use self::store_upkeep::ImportFailure;
use self::worker_pool::{SiteManifest, WorkerPool};
use crate::audit_log::AuditLog;
use crate::blocking::run_blocking;
use crate::ledger_copy::LedgerCopy;
use crate::{ConsentRequest, Consents, StoreIdentity, StoreImporter};

/// The most plans that compute at once, each with temporary copies of its columns. Any number may
/// wait for a total. Tuned: it is a gateway's usual number of threads.
const MAX_COMPUTING_PLANS: usize = 4;

/// The settings of a gateway, which [`Gateway::run`] starts.
pub struct Gateway {
    /// The site's key, and the charter that must list it.
    pub membership: Membership,
    /// Which of the site's two gateways this is, unless it is the only one.
    pub role: Option<GatewayRole>,
    /// The directory for the audit log. The gateway still gives right answers if it is emptied, or
    /// restored from an old copy.
    pub state_dir: PathBuf,
    /// The site's phenotype file.
    pub phenotypes: PathBuf,
    /// The phenotype file's columns that scans may use. `None` allows all of them.
    pub allowed_columns: Option<Vec<String>>,
    /// The directory for the history of admitted scans, and for the operator's consents. Under the
    /// strict policy it holds participant records, so it must be protected.
    pub history_dir: PathBuf,
    /// The site's copy of the ledger, which is under `history_dir` except in simulations.
    pub ledger_copy: Arc<LedgerCopy>,
    /// The directory to which the rows of retired scans move. Without one, the site deletes none of them.
    pub archive_dir: Option<PathBuf>,
    /// The instant from which a simulation counts the site's time. With `None`, the system's clock is read.
    pub clock_start: Option<tokio::time::Instant>,
    /// Whether the site consents to whatever an approver signs, without asking its operator.
    pub delegates_consent: bool,
    /// Whether the site consents to the rows of single variants that are nearly its own result.
    pub allows_founder_variants: bool,
    /// The list of participants who have withdrawn their consent. By default it is `withdrawn.txt`
    /// beside the phenotype file, if there is one.
    pub withdrawn: Option<PathBuf>,
    /// Imports and repairs a store that the workers share. It is `None` if each worker maintains
    /// its own.
    pub importer: Option<Arc<StoreImporter>>,
    /// The variant list of a store that the caller has written itself, as the simulation does. A
    /// freeze needs it to compare strands. With `None`, it comes from an importer.
    pub variant_list: Option<cofit_genotypes::VariantList>,
    /// The most memory that one coordinator's contexts, jobs and messages may take. A coordinator
    /// that exceeds it is disconnected.
    pub peer_memory_bytes: usize,
}

/// The reason why a gateway could not start.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// The charter lists no site with the gateway's public key, which is given.
    #[error(
        "this gateway's key {0} is no site's key in the charter; \
         check the `key` setting, or have the charter list this key"
    )]
    NotInCharter(cofit_masking::PublicKey),
    /// The history of scans could not be opened.
    #[error("cannot open the history of scans: {0}; check the `history_dir` setting")]
    History(HistoryError),
}

/// The state that a gateway's sessions with all coordinators share.
struct GatewayState {
    name: SiteName,
    instance: GatewayInstance,
    settings: Gateway,
    credentials: Credentials,
    pool: WorkerPool,
    pairing: pairing::Pairing,
    ledger_log: LedgerLog,
    audit: AuditLog,
    unwritten_controls: std::sync::Mutex<accepted::UnwrittenControls>,
    history: HistoryLock,
    input_files: InputFiles,
    decisions: decisions::DecisionFiles,
    saved_rounds: Arc<RoundStore>,
    /// The memory that all coordinators make it hold together.
    coordinators_memory: Arc<cofit_transport::MemoryPool>,
    quality: QualityState,
    confirmations: cofit_qc::Confirmations,
    failed_checks: cofit_qc::FailedChecks,
    sample_sexes: jobs::column_comparison::SampleSexCache,
    null_fits: null_fits::NullFits,
    site_pcs: site_pcs::SitePcCache,
    scores: Arc<scores::ScoreCache>,
    computing: computing::LongComputations,
    missing_calls: jobs::missing_calls::PatternCache,
    variant_sample: jobs::variant_sample::SampleCache,
    outvoted: outvoted_stores::OutvotedStores,
    first_carriers: jobs::distant_copies::CarrierCache,
    reads: hung_reads::RunningReads,
    recent_records: keeper::RecentRecords,
    /// Lets [`MAX_COMPUTING_PLANS`] models be built at once, each of which takes several times its own memory.
    model_permits: Semaphore,
    /// Held while the site computes one scan's statistics of heterogeneity.
    heterogeneity_lock: tokio::sync::Mutex<()>,
    polygenic_fits: polygenic::PolygenicFits,
    /// Lets one list of traits read and count the phenotypes at a time. A read that hangs keeps its thread even
    /// after its job has ended.
    traits_lock: Mutex<()>,
    /// Lets [`MAX_COMPUTING_PLANS`] plans compute at once.
    planning_permits: Semaphore,
    /// Lets as many plans save their columns at once, each from a copy.
    saving_permits: Semaphore,
    /// Lets one scan at a time keep a copy of the phenotypes.
    table_copy_lock: std::sync::Mutex<()>,
}

impl Gateway {
    /// Serves every coordinator for ever, connecting again after any error. `workers` delivers the
    /// links that the site's workers open, which wait until the genotypes have been imported.
    ///
    /// # Errors
    ///
    /// Fails only at the start: if the charter does not list the key, or if
    /// the history of scans cannot be opened.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future closes every link and ends every job, as a crash would.
    pub async fn run(
        self,
        dialer: Arc<dyn Dial>,
        workers: mpsc::Receiver<Link>,
    ) -> Result<Infallible, GatewayError> {
        let credentials = Credentials::of(&self.membership);
        let key = credentials.identity.public();
        let mut as_member = CharterChain::clone(&credentials.charter);
        if let Some((_, removal)) = as_member.former_site(&key) {
            tracing::warn!(
                "this site has left the consortium, and only hands over its copy of the ledger; \
                 stop the gateway after the consortium's next freeze"
            );
            as_member = as_member.up_to(removal - 1);
        }
        let proven = as_member.with_proof_by(&self.membership.identity.get());
        let name = proven.site_using(&key).ok_or(GatewayError::NotInCharter(key))?;
        let (directory, secret, me) =
            (self.history_dir.join("checks"), self.history_secret(), name.clone());
        let names = as_member.names_of(&name);
        let history =
            run_blocking(move || History::open_renamed(&directory, secret, me, names)).await;
        let history = history.map_err(GatewayError::History)?;
        let (workers, paired_workers) = match self.role {
            None => (workers, None),
            Some(_) => {
                let (to_pool, admitted) = mpsc::channel(1);
                (admitted, Some((workers, to_pool)))
            }
        };
        let (pool, scheduler) = WorkerPool::new(
            workers,
            self.importer.clone(),
            self.state_dir.join("shards"),
            self.peer_memory_bytes,
        );
        let mut instance = [0; 16];
        getrandom::fill(&mut instance).expect("the operating system gives random bytes");
        let site = Arc::new(GatewayState {
            name,
            instance: GatewayInstance(instance),
            pool,
            pairing: Default::default(),
            ledger_log: LedgerLog::default(),
            missing_calls: Default::default(),
            variant_sample: Default::default(),
            outvoted: Default::default(),
            first_carriers: Default::default(),
            audit: AuditLog::new(self.state_dir.join("audit")),
            unwritten_controls: Default::default(),
            history: HistoryLock::new(history),
            input_files: InputFiles::new(&self),
            decisions: decisions::DecisionFiles::new(&self.history_dir, self.role.is_some()),
            confirmations: cofit_qc::Confirmations::new(&self.history_dir),
            failed_checks: cofit_qc::FailedChecks::new(&self.history_dir),
            sample_sexes: Default::default(),
            saved_rounds: RoundStore::new(&self.state_dir, self.peer_memory_bytes).into(),
            null_fits: null_fits::NullFits::new(&self.state_dir),
            site_pcs: site_pcs::SitePcCache::new(&self.state_dir),
            scores: scores::ScoreCache::new(&self.state_dir, self.peer_memory_bytes),
            computing: Default::default(),
            reads: Default::default(),
            coordinators_memory: Arc::default(),
            quality: QualityState::default(),
            recent_records: Default::default(),
            model_permits: Semaphore::new(MAX_COMPUTING_PLANS),
            heterogeneity_lock: Default::default(),
            polygenic_fits: Default::default(),
            traits_lock: Mutex::default(),
            planning_permits: Semaphore::new(MAX_COMPUTING_PLANS),
            saving_permits: Semaphore::new(MAX_COMPUTING_PLANS),
            table_copy_lock: Default::default(),
            credentials,
            settings: self,
        });

        let mut tasks = JoinSet::new();
        tasks.spawn(audit::close_files_regularly(site.clone()));
        if let Some((workers, to_pool)) = paired_workers {
            tasks.spawn(pairing::admit_workers(site.clone(), workers, to_pool));
        }
        tasks.spawn(copy_check::run(site.clone()));
        tasks.spawn(store_upkeep::run(site.clone(), scheduler));
        tasks.spawn(site.saved_rounds.clone().keep_sweeping());
        tasks.spawn(inputs::keep_record(site.clone()));
        tasks.spawn(inputs::watch_withdrawals(site.clone()));
        match membership::serve_coordinators(site, dialer).await {}
    }

    fn history_secret(&self) -> [u8; 32] {
        history_secret(&self.membership.identity.get())
    }

    /// Returns a digest of the files that a rebuild would accept, which names an operator's consent
    /// to them.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be read.
    pub fn data_digest(&self) -> Result<Digest, TableError> {
        InputFiles::new(self).digest()
    }
}

/// Returns the secret that keys the history's digests and encrypts a site's parts of it. A rotated key
/// keeps it.
pub fn history_secret(identity: &Identity) -> [u8; 32] {
    identity.keyed_digest("cofit history secret", &[]).0
}

/// Returns the fingerprints by which a freeze would pin a store, or `None` if it is only a shard.
pub fn store_fingerprints(identity: &Identity, store: &StoreIdentity) -> Option<GenotypeDigests> {
    let manifest = SiteManifest::assemble(&[store])?;
    Some(manifest.fingerprints(identity))
}

impl GatewayState {
    fn charter(&self) -> &CharterChain {
        &self.credentials.newest().charter
    }

    /// Returns the charter by which the coordinators' signatures on the ledger are checked.
    fn ledger_charter(&self) -> Arc<CharterChain> {
        self.settings.membership.for_coordinators(self.credentials.newest().charter.clone())
    }

    fn identity(&self) -> &Identity {
        &self.credentials.newest().identity
    }

    fn history_secret(&self) -> [u8; 32] {
        self.settings.history_secret()
    }

    /// Deletes the participants' values that an earlier policy stored.
    /// This blocks the thread.
    fn delete_unneeded_values(&self) {
        let directory = self.settings.history_dir.join("checks");
        if let Err(error) = History::delete_values(&directory, self.charter().rules.policy) {
            tracing::error!("cannot delete the values that an earlier policy stored: {error}");
        }
    }

    /// Returns the digest of the panel model from which this gateway imputes, if it does.
    fn panel_model(&self) -> Option<String> {
        self.settings.importer.as_ref()?.panel_model()
    }

    /// Returns whether release 0.1.0 has left scans in the history's directory.
    fn has_earlier_history(&self) -> bool {
        self.settings.history_dir.join("scanned-freezes").exists()
    }

    /// Returns whether the operator has consented to `subject`, or delegates all consent.
    fn consents_to(&self, subject: Digest) -> bool {
        self.settings.delegates_consent
            || Consents::new(&self.settings.history_dir).is_given(subject)
    }

    /// Removes the operator's consent to `subject`, once it has taken effect.
    fn use_up_consent(&self, subject: Digest) -> Result<(), DeclineReason> {
        let removed = Consents::new(&self.settings.history_dir).use_up(subject);
        removed.map_err(|error| format!("it cannot write to its `history_dir`: {error}").into())
    }

    /// Leaves a request for the operator, and mentions it in the log.
    fn ask_for_consent(&self, request: &ConsentRequest) -> Result<(), DeclineReason> {
        let ConsentRequest { name, description, .. } = request;
        tracing::warn!(
            "`cofit history consent --config FILE {name}` would consent to {description}"
        );
        let saved = Consents::new(&self.settings.history_dir).ask(request);
        saved.map_err(|error| format!("it cannot write to its `history_dir`: {error}").into())
    }

    /// Returns what the disclosure rules need to know about a job on `sites`.
    fn consortium<'a>(&'a self, sites: &'a SiteSet) -> Consortium<'a> {
        let Charter { rules, groups, .. } = &**self.charter();
        Consortium { rules, groups, sites, me: &self.name }
    }
}
