//! The gateway holds the site's key, applies the disclosure rules, and masks.
//! It dials every coordinator of the charter, and takes none of them at its word.

mod audit;
mod context_cache;
mod jobs;
mod models;
mod rounds;
mod session;
mod witness;
mod worker_pool;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cofit_core::{Digest, SiteName, SiteSet};
use cofit_disclosure::{Consortium, History, Lookout};
use cofit_masking::Identity;
use cofit_phenotypes::{PhenotypeCache, PhenotypeTable, TableError};
use cofit_protocol::Charter;
use cofit_transport::{Dial, Link};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;

use self::audit::AuditLog;
use self::witness::Witness;
use crate::backoff::Redial;
use crate::blocking::offload;
use crate::gateway::worker_pool::Crew;
use crate::{ImporterError, StoreImporter};

pub struct Gateway {
    pub charter: Arc<Charter>,
    pub identity: Identity,
    /// All that the gateway writes. It may be emptied, or put back from an old copy.
    pub state_dir: PathBuf,
    pub phenotypes: PathBuf,
    /// The phenotype file's columns that scans may use. `None` allows all.
    pub allowed_columns: Option<Vec<String>>,
    /// The history of scans. It holds participant records that cannot always be made again.
    pub history_dir: PathBuf,
    /// The IIDs of people who have withdrawn their consent, one a line.
    pub withdrawn: Option<PathBuf>,
    /// For a store that the workers share.
    pub importer: Option<Arc<StoreImporter>>,
    /// What each coordinator's briefs, jobs and messages may take. Beyond it, it loses its link.
    pub peer_memory_bytes: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(
        "this gateway's key {0} is no site's key in the charter; \
         check the `key` setting, or have the charter list this key"
    )]
    NotInCharter(cofit_masking::PublicKey),
    #[error("cannot open the archive: {0}; check the `history_dir` setting")]
    Archive(std::io::Error),
    #[error(transparent)]
    Store(#[from] ImporterError),
}

/// What all of a gateway's sessions share.
struct Site {
    name: SiteName,
    settings: Gateway,
    crew: Crew,
    witness: Witness,
    audit: AuditLog,
    /// Scans are admitted one at a time, so that each is checked against all before it.
    history: Mutex<History>,
    last_table: PhenotypeCache,
    /// A model takes several times its size while it is made, so they are made one at a time.
    modelling: Mutex<()>,
    lookout: Lookout,
}

impl Gateway {
    /// `workers` brings the links that the site's workers open.
    pub async fn run(
        self,
        dialer: Arc<dyn Dial>,
        workers: mpsc::Receiver<Link>,
    ) -> Result<Infallible, GatewayError> {
        let key = self.identity.public();
        let name = self.charter.site_with_key(&key).ok_or(GatewayError::NotInCharter(key))?;
        if let Some(importer) = self.importer.clone() {
            offload(move || importer.import_if_stale()).await?;
        }
        let (archive, secret) = (self.history_dir.clone(), self.disclosure_secret());
        let history = offload(move || History::open(&archive, secret)).await;
        let history = history.map_err(GatewayError::Archive)?;
        let (crew, foreman) = Crew::new(workers, self.importer.clone());
        let site = Arc::new(Site {
            name,
            crew,
            witness: Witness::open(self.state_dir.join("ledger-position"), &self.charter),
            audit: AuditLog::new(self.state_dir.join("audit")),
            history: Mutex::new(history),
            last_table: PhenotypeCache::default(),
            lookout: Lookout::new(self.history_dir.clone(), secret),
            modelling: Mutex::default(),
            settings: self,
        });

        let mut tasks = JoinSet::new();
        tasks.spawn(foreman);
        for coordinator in site.charter().coordinators.clone() {
            let (site, dialer) = (site.clone(), dialer.clone());
            tasks.spawn(async move {
                let mut redial = Redial::new(&coordinator.name);
                loop {
                    let Err(trouble) = session::serve(&site, &coordinator, &*dialer).await;
                    redial.after(trouble.to_string()).await;
                }
            });
        }
        std::future::pending().await
    }

    /// Seeds admission's noise and the choice of a withdrawal's companions.
    fn disclosure_secret(&self) -> Digest {
        self.identity.keyed_digest("cofit disclosure secret", &[])
    }
}

/// Reads the `withdrawn` file.
pub fn read_withdrawn(path: &Path) -> std::io::Result<BTreeSet<String>> {
    let text = std::fs::read_to_string(path)?;
    let ids = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    Ok(ids.filter(|id| !id.is_empty()).map(String::from).collect())
}

impl Site {
    fn charter(&self) -> &Charter {
        &self.settings.charter
    }

    fn phenotypes(&self) -> Result<Arc<PhenotypeTable>, TableError> {
        self.last_table.read(&self.settings.phenotypes)
    }

    fn identity(&self) -> &Identity {
        &self.settings.identity
    }

    fn consortium<'a>(&'a self, sites: &'a SiteSet) -> Consortium<'a> {
        let Charter { rules, groups, .. } = self.charter();
        Consortium { rules, groups, sites, me: &self.name }
    }
}
