//! Each role's settings, as a small TOML file. Relative paths start from the file's directory.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cofit_client::Analyst;
use cofit_genotypes::Shard;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::{Charter, parse_toml};
use cofit_site::StoreImporter;
use cofit_transport::TlsDialer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnalystConfig {
    pub charter: PathBuf,
    pub key: PathBuf,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    pub charter: PathBuf,
    pub key: PathBuf,
    pub listen: String,
    /// A directory for the embedded ledger, or a `postgres://` URL.
    pub ledger: String,
    pub threads: Option<NonZeroUsize>,
    /// What one site or analyst can make it hold.
    pub peer_memory_mb: Option<NonZeroU32>,
    /// Where to serve Prometheus metrics, as `host:port`.
    pub metrics: Option<String>,
    /// Sites not to wait for after the whole consortium has restarted. If only they remember the
    /// newest entries, an old ledger goes unnoticed.
    #[serde(alias = "absent_sites")]
    pub skip_witnesses: Option<cofit_core::SiteSet>,
    /// Where to serve the analysts' web page, as `host:port`.
    pub web: Option<String>,
    /// The page's address as browsers know it, if that is not `web`.
    pub web_url: Option<String>,
    /// The page's certificate chain and its key, as PEM. Needed unless `web` is on loopback.
    pub web_certificate: Option<PathBuf>,
    pub web_key: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    pub charter: PathBuf,
    pub key: PathBuf,
    pub state_dir: PathBuf,
    /// Where the site's own workers dial in.
    pub listen: String,
    pub worker_keys: Vec<PublicKey>,
    pub phenotypes: PathBuf,
    pub allowed_columns: Option<Vec<String>>,
    /// Every scan's columns as they were. Back it up with the inputs, apart from `state_dir`.
    #[serde(alias = "archive")]
    pub history_dir: PathBuf,
    /// The IIDs of people who have withdrawn their consent, one a line.
    pub withdrawn: Option<PathBuf>,
    /// By default `state_dir/store`.
    pub store: Option<PathBuf>,
    /// For the gateway itself, and for importing.
    pub threads: Option<NonZeroUsize>,
    /// What one coordinator can make it hold.
    pub peer_memory_mb: Option<NonZeroU32>,
    /// Where to serve Prometheus metrics, as `host:port`.
    pub metrics: Option<String>,
    /// With this the gateway keeps the store, for workers that share its file system.
    pub genotypes: Option<Genotypes>,
    /// With this instead, it has the workers impute that store.
    #[serde(alias = "arrays")]
    pub imputation: Option<ImputationConfig>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerConfig {
    pub key: PathBuf,
    pub gateway: String,
    pub gateway_key: PublicKey,
    pub store: PathBuf,
    /// By default, all the cores that the process may use.
    pub threads: Option<NonZeroUsize>,
    /// Where to serve Prometheus metrics, as `host:port`.
    pub metrics: Option<String>,
    /// With this the worker keeps its store itself, on its own disk.
    pub genotypes: Option<Genotypes>,
    /// With this the worker also imputes, for a gateway that has the same table.
    #[serde(alias = "arrays")]
    pub imputation: Option<ImputationConfig>,
    /// For imputation's working files. By default, the system's folder for temporary files.
    pub scratch: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CustodianConfig {
    pub charter: PathBuf,
    pub key: PathBuf,
    pub listen: String,
    pub state_dir: PathBuf,
    /// The record of releases, as given to `cofit panel build --release-log`.
    #[serde(alias = "custody")]
    pub release_log: PathBuf,
    pub panel: PathBuf,
    pub map: PathBuf,
    pub min_pool: u32,
    pub threads: Option<NonZeroUsize>,
}

/// What a store is imputed from.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImputationConfig {
    /// Phased genotypes, as VCF or BCF.
    pub file: PathBuf,
    /// The consortium's variant list.
    pub variants: PathBuf,
    /// Where the gateway listens, and its workers dial, for imputation.
    pub address: String,
}

/// What a store is imported from.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genotypes {
    pub files: Vec<PathBuf>,
    /// The consortium's variant list.
    pub variants: PathBuf,
    /// `[i, n]` keeps every nth chunk, from the ith, counting from 0.
    pub shard: Option<(u32, u32)>,
}

/// A configuration, and where it was found.
pub struct Loaded<T> {
    pub settings: T,
    directory: PathBuf,
}

impl<T: DeserializeOwned> Loaded<T> {
    pub fn read(path: &Path) -> Result<Self> {
        let context = || format!("cannot read {}", path.display());
        let text = std::fs::read_to_string(path).with_context(context)?;
        let settings = parse_toml(&text).map_err(anyhow::Error::msg).with_context(context)?;
        Ok(Self { settings, directory: path.parent().unwrap_or(Path::new("")).to_owned() })
    }
}

impl<T> Loaded<T> {
    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.directory.join(path)
    }

    pub fn identity(&self, key: &Path) -> Result<Identity> {
        Ok(Identity::load(&self.path(key))?)
    }

    pub fn charter(&self, charter: &Path) -> Result<Arc<Charter>> {
        Ok(Arc::new(read_charter(&self.path(charter))?))
    }

    fn importer(
        &self,
        genotypes: Option<&Genotypes>,
        store: PathBuf,
        threads: Option<NonZeroUsize>,
    ) -> Result<Option<Arc<StoreImporter>>> {
        let Some(Genotypes { files, variants, shard }) = genotypes else { return Ok(None) };
        let (index, count) = shard.unwrap_or((0, 1));
        ensure!(
            index < count,
            "shard = [{index}, {count}] must count from 0 and stay below {count}"
        );
        let files = files.iter().map(|file| self.path(file)).collect();
        let importer =
            StoreImporter::new(files, self.path(variants), store, Shard { index, count });
        Ok(Some(Arc::new(importer.with_threads(threads.map(usize::from)))))
    }
}

impl Loaded<GatewayConfig> {
    pub fn store_importer(&self) -> Result<Option<Arc<StoreImporter>>> {
        self.importer(self.settings.genotypes.as_ref(), self.store(), self.settings.threads)
    }

    pub fn store(&self) -> PathBuf {
        let GatewayConfig { store, state_dir, .. } = &self.settings;
        self.path(store.clone().unwrap_or_else(|| state_dir.join("store")))
    }
}

impl Loaded<WorkerConfig> {
    pub fn store_importer(&self) -> Result<Option<Arc<StoreImporter>>> {
        self.importer(
            self.settings.genotypes.as_ref(),
            self.path(&self.settings.store),
            self.settings.threads,
        )
    }
}

impl Loaded<CoordinatorConfig> {
    pub fn ledger_url(&self) -> String {
        let ledger = &self.settings.ledger;
        if ledger.contains("://") {
            ledger.clone()
        } else {
            self.path(ledger).display().to_string()
        }
    }
}

pub fn write(path: &Path, settings: &impl Serialize) -> Result<()> {
    cofit_core::durable::write(path, toml::to_string(settings)?.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// The `--profile` option.
pub struct Profile(pub Option<PathBuf>);

impl Profile {
    pub fn analyst(&self) -> Result<Analyst> {
        let path = self.0.as_deref().context(
            "no profile: pass --profile FILE or set COFIT_PROFILE (`cofit local up` writes analyst.toml)",
        )?;
        let profile = Loaded::<AnalystConfig>::read(path)?;
        let charter = profile.charter(&profile.settings.charter)?;
        let identity = profile.identity(&profile.settings.key)?;
        ensure!(
            charter.analyst_with_key(&identity.public()).is_some(),
            "the key in {} ({}) is no analyst's key in the charter; have the charter list it",
            profile.path(&profile.settings.key).display(),
            identity.public()
        );
        Ok(Analyst::new(charter, identity.clone(), Arc::new(TlsDialer::new(identity))))
    }
}

/// Reads the charter at `path` and checks that it is valid.
pub(crate) fn read_charter(path: &Path) -> anyhow::Result<Charter> {
    let read = || anyhow::Ok(Charter::from_toml(&std::fs::read_to_string(path)?)?);
    read().map_err(|error| anyhow::anyhow!("cannot read the charter {}: {error}", path.display()))
}
