//! The settings of each role, which are read from a small TOML file.
//!
//! Relative paths start from the directory of that file. Unknown settings are errors, so that a
//! misspelt one is not ignored. `docs/settings.md` is generated from the fields' doc comments.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cofit_client::Analyst;
use cofit_genotypes::Shard;
use cofit_genotypes::{Declarations, ImportTest, RefAllele, SexSource, Strand};
use cofit_importer::StoreImporter;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::{CharterChain, parse_toml};
use cofit_transport::{ProxyRules, TlsDialer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::genotype_settings::{FilePattern, GenotypesConfig};

/// How long a request that is answered at once, such as a freeze, stays valid. It allows for clocks
/// that are set to the wrong time zone.
const REQUEST_LIFETIME: std::time::Duration = std::time::Duration::from_secs(24 * 60 * 60);

/// As the only one of `allowed_columns`, this allows every column.
pub(crate) const ALL_COLUMNS: &str = "*";

/// Each former name of a setting, and its present one.
pub(crate) const RENAMED_SETTINGS: [(&str, &str); 4] = [
    ("absent_sites", "skip_witnesses"),
    ("archive", "history_dir"),
    ("arrays", "imputation"),
    ("custody", "release_log"),
];

/// An analyst's settings, which the command line calls a profile.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnalystConfig {
    /// The consortium's charter.
    pub charter: PathBuf,
    /// The analyst's secret key file.
    pub key: PathBuf,
    /// An HTTP proxy's URL, or `none`. By default, `HTTPS_PROXY` and `NO_PROXY` decide.
    pub proxy: Option<String>,
    /// The folders in which to look for retired scans. An approver retires scans to all of them.
    pub archives: Option<Vec<PathBuf>>,
}

/// A coordinator's settings.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// The consortium's charter.
    pub charter: PathBuf,
    /// This coordinator's secret key file.
    pub key: PathBuf,
    /// The `host:port` to which its address in the charter leads.
    pub listen: String,
    /// A directory on a local disk, or a `postgres://` URL.
    pub ledger: String,
    /// The number of threads. The default is the cores, from 2 to 8.
    pub threads: Option<NonZeroUsize>,
    /// The most memory that one site or analyst can make it hold. The default is half of what it
    /// may use.
    pub peer_memory_mb: Option<NonZeroU32>,
    /// The `host:port` at which to serve metrics.
    pub metrics: Option<String>,
    /// The sites to wait only 30 seconds for after everything has restarted. Such a start is
    /// recorded as a possible loss.
    pub skip_witnesses: Option<cofit_core::SiteSet>,
    /// The `host:port` at which to serve the web page.
    pub web: Option<String>,
    /// The page's URL as browsers know it, if that differs from `web`.
    pub web_url: Option<String>,
    /// The page's certificate chain, as PEM. It is required unless `web` is on loopback.
    pub web_certificate: Option<PathBuf>,
    /// The private key of `web_certificate`, as PEM.
    pub web_key: Option<PathBuf>,
    /// A GTF file of genes, on the variants' build.
    pub web_genes: Option<PathBuf>,
    /// The folder for the page's indexes, by default `web-index`. Each scan of 9 million variants
    /// takes 80 MB, and may be deleted.
    pub web_index: Option<PathBuf>,
}

/// The settings of a site's gateway.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The consortium's charter, which the gateway enforces and must be able to write.
    pub charter: PathBuf,
    /// The site's secret key file.
    pub key: PathBuf,
    /// Whether to accept every amendment that an approver has signed.
    #[serde(default)]
    pub accept_approved_amendments: bool,
    /// The directory for the audit log, running scans' columns and, by default, the store.
    pub state_dir: PathBuf,
    /// `primary` or `standby`, if the site has two gateways. Both must say which they are.
    pub role: Option<cofit_protocol::site::GatewayRole>,
    /// The `host:port` at which the site's own workers connect.
    pub listen: String,
    /// The workers' public keys. Many workers may share one.
    pub worker_keys: Vec<PublicKey>,
    /// An HTTP proxy's URL, or `none`. By default, `HTTPS_PROXY` and `NO_PROXY` decide.
    pub proxy: Option<String>,
    /// The site's phenotype file.
    pub phenotypes: PathBuf,
    /// The only columns that scans may use, or `["*"]` for all. Without this setting all may be used,
    /// and `cofit doctor` warns of that.
    pub allowed_columns: Option<Vec<String>>,
    /// The directory for the ledger's copy, the history, consents and remembered withdrawals. Keep
    /// it outside `state_dir`.
    pub history_dir: PathBuf,
    /// The size at which the ledger's copy takes no more rows, by default 200,000. Rows also leave
    /// the last 2 GB of the disk, or a tenth of a small one.
    pub ledger_quota_mb: Option<NonZeroU32>,
    /// An existing directory that only this site can change, to which the rows of retired scans move.
    /// Without it, no scan that the site keeps can be retired.
    pub archive_dir: Option<PathBuf>,
    /// Whether the site consents to whatever an approver signs.
    #[serde(default)]
    pub delegate_consent: bool,
    /// Whether the site consents to the rows of single variants that are nearly its own result.
    #[serde(default)]
    pub allow_founder_variants: bool,
    /// The withdrawal list, by default `withdrawn.txt` beside the phenotypes. Once it is named or
    /// has been seen, it must exist.
    pub withdrawn: Option<PathBuf>,
    /// The consortium's variant list, if no node of this site imports. A freeze needs it at one site.
    pub variants: Option<PathBuf>,
    /// The shared store's directory, by default `state_dir/store`.
    pub store: Option<PathBuf>,
    /// The Unix group that may read the store, for workers that run as another user. It needs a `store`
    /// outside `state_dir`.
    pub worker_group: Option<String>,
    /// The number of threads. The default is the cores, from 2 to 4, and all of them for importing.
    pub threads: Option<NonZeroUsize>,
    /// The most memory that one coordinator can make it hold. The default is half of what it may
    /// use.
    pub peer_memory_mb: Option<NonZeroU32>,
    /// The `host:port` at which to serve metrics.
    pub metrics: Option<String>,
    /// A table with which the gateway imports a store that its workers share.
    pub genotypes: Option<GenotypesConfig>,
    /// A table with which it has its workers impute that store instead.
    pub imputation: Option<ImputationConfig>,
}

impl GatewayConfig {
    /// Returns the only columns that scans may use, or `None` if they may use all.
    pub fn column_limit(&self) -> Option<&[String]> {
        self.allowed_columns.as_deref().filter(|names| *names != [ALL_COLUMNS])
    }

    /// Returns the quota of the site's copy of the ledger.
    pub fn ledger_quota_bytes(&self) -> u64 {
        let set = self.ledger_quota_mb.map(|megabytes| u64::from(megabytes.get()) * 1_000_000);
        set.unwrap_or(cofit_site::ledger_copy::DEFAULT_QUOTA_BYTES)
    }
}

/// The settings of one of a site's workers.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerConfig {
    /// The worker's secret key file.
    pub key: PathBuf,
    /// The gateway's `host:port`.
    pub gateway: String,
    /// The same for the site's standby gateway, if it has one.
    pub standby_gateway: Option<String>,
    /// The site's public key.
    pub gateway_key: PublicKey,
    /// The gateway's store as this machine sees it, or the directory for this worker's shard.
    pub store: PathBuf,
    /// The number of threads. The default is every core that it may use.
    pub threads: Option<NonZeroUsize>,
    /// The `host:port` at which to serve metrics.
    pub metrics: Option<String>,
    /// A table with which the worker imports a store of its own.
    pub genotypes: Option<GenotypesConfig>,
    /// A table with which the worker imputes, for a gateway that has the same one.
    pub imputation: Option<ImputationConfig>,
    /// The directory for working files. By default, imputation uses the system's temporary one, and
    /// reading ahead the store's.
    pub scratch: Option<PathBuf>,
    /// The memory within which the worker stays, which limits how many scans run at once, and how wide
    /// a model can be. The default is its threads' share of the machine or of its job, or 4 GB if that is more.
    pub memory_mb: Option<NonZeroU32>,
}

/// The settings of the reference panel's custodian.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CustodianConfig {
    /// The consortium's charter, which pins the model.
    pub charter: PathBuf,
    /// The custodian's secret key file.
    pub key: PathBuf,
    /// The `host:port` at which gateways connect.
    pub listen: String,
    /// The directory for the model, which is built again if it is lost.
    pub state_dir: PathBuf,
    /// The release log, as given to `cofit panel build`.
    pub release_log: PathBuf,
    /// The reference panel.
    pub panel: PathBuf,
    /// The genetic map.
    pub map: PathBuf,
    /// The smallest pool, as given to `cofit panel build`.
    pub min_pool: u32,
    /// The number of threads. The default is every core that it may use.
    pub threads: Option<NonZeroUsize>,
}

/// The `[imputation]` table, which says what a store is imputed from.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImputationConfig {
    /// The site's phased array genotypes, as VCF or BCF.
    pub file: PathBuf,
    /// The consortium's variant list.
    pub variants: PathBuf,
    /// A second `host:port`, at which the gateway listens and its workers connect.
    pub address: String,
    /// A file that names listed variants to leave out. Only a gateway may have this setting, or the
    /// declarations that follow.
    pub exclude: Option<PathBuf>,
    /// Which of a record's alleles is the reference genome's.
    #[serde(rename = "ref")]
    pub reference: Option<RefAllele>,
    /// Which strand the array is on.
    pub strand: Option<Strand>,
    /// Where each person's sex comes from.
    pub sex: Option<SexSource>,
    /// The tests that the site waives, of `ploidy`, `filled-calls` and `exclude`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub accept: Vec<ImportTest>,
}

impl ImputationConfig {
    /// Returns the declarations about the array.
    pub fn declarations(&self) -> Declarations {
        let Self { reference, strand, sex, accept, .. } = self.clone();
        Declarations { reference, strand, sex, accept, ..Declarations::default() }
    }

    /// Replaces the declarations about the array.
    pub fn declaring(
        self,
        Declarations { reference, strand, sex, accept, .. }: Declarations,
    ) -> Self {
        Self { reference, strand, sex, accept, ..self }
    }
}

/// Settings together with the directory of their file, against which relative paths resolve.
pub struct Loaded<T> {
    /// The settings as the file gives them, with their paths unresolved.
    pub settings: T,
    directory: PathBuf,
    /// The file, and its text when it was read.
    source: (PathBuf, String),
}

impl<T: DeserializeOwned> Loaded<T> {
    /// Reads and parses a settings file.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, is not valid TOML, lacks a setting or has an unknown one.
    pub fn read(path: &Path) -> Result<Self> {
        let context = || format!("cannot read {}", path.display());
        let text = std::fs::read_to_string(path).with_context(context)?;
        let settings = parse_settings(&text).map_err(anyhow::Error::msg).with_context(context)?;
        Ok(Self {
            settings,
            directory: path.parent().unwrap_or(Path::new("")).to_owned(),
            source: (path.into(), text),
        })
    }
}

/// Parses a settings file's text. The error for a setting's former name gives the present one.
fn parse_settings<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    let table: toml::Table = parse_toml(text)?;
    match RENAMED_SETTINGS.iter().find(|(former, _)| table.contains_key(*former)) {
        Some((former, present)) => Err(format!("`{former}` is now called `{present}`; rename it")),
        None => parse_toml(text),
    }
}

impl<T> Loaded<T> {
    /// Resolves a path from the settings against the directory of their file.
    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.directory.join(path)
    }

    /// Loads the secret key from a path in the settings.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read or is not a key.
    pub fn identity(&self, key: &Path) -> Result<Identity> {
        Ok(Identity::load(&self.path(key))?)
    }

    /// Loads the charter from a path in the settings.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read or is not a valid charter.
    pub fn charter(&self, charter: &Path) -> Result<Arc<CharterChain>> {
        Ok(Arc::new(read_charter(&self.path(charter))?))
    }

    /// Returns a test of whether the file now describes another store than when it was read. A file that
    /// cannot be read describes none.
    pub(crate) fn has_new_store_settings(&self) -> Box<dyn Fn() -> bool + Send + Sync> {
        let of_store = |text: &str| {
            let mut table: toml::Table = parse_toml(text).ok()?;
            Some(["genotypes", "imputation", "store"].map(|name| table.remove(name)))
        };
        let (path, earlier) = (self.source.0.clone(), of_store(&self.source.1));
        Box::new(move || {
            let now = std::fs::read_to_string(&path).ok().and_then(|text| of_store(&text));
            now.is_some() && now != earlier
        })
    }

    fn importer(
        &self,
        genotypes: Option<&GenotypesConfig>,
        store: PathBuf,
        threads: Option<NonZeroUsize>,
    ) -> Result<Option<Arc<StoreImporter>>> {
        let Some(table) = genotypes else { return Ok(None) };
        let GenotypesConfig { variants, shard, exclude, exclude_palindromic, .. } = table;
        let (index, count) = shard.unwrap_or((0, 1));
        ensure!(
            index < count,
            "shard = [{index}, {count}] must count from 0 and stay below {count}"
        );
        let patterns = table.declared_patterns(&self.directory);
        let importer =
            StoreImporter::matching(&patterns, self.path(variants), store, Shard { index, count })
                .excluding(
                    exclude.as_ref().map(|file| self.path(file)),
                    exclude_palindromic.unwrap_or(false),
                );
        let importer = importer.outdated_when(self.has_new_store_settings());
        Ok(Some(Arc::new(importer.with_threads(threads.map(usize::from)))))
    }
}

impl Loaded<GatewayConfig> {
    /// Returns the importer of the shared store, or `None` if there is no `[genotypes]` table.
    ///
    /// # Errors
    ///
    /// Fails if the index in `shard` is not below its count.
    pub fn store_importer(&self) -> Result<Option<Arc<StoreImporter>>> {
        self.importer(self.settings.genotypes.as_ref(), self.store(), self.settings.threads)
    }

    /// Returns an importer of the array in `imputation`, which can compare the store with it. It imputes
    /// once it has been [given a scheduler](StoreImporter::imputing).
    pub(crate) fn array_importer(&self, imputation: &ImputationConfig) -> StoreImporter {
        let (array, variants) = (self.path(&imputation.file), self.path(&imputation.variants));
        StoreImporter::new(vec![array], variants, self.store(), Shard::WHOLE)
            .excluding(imputation.exclude.as_ref().map(|file| self.path(file)), false)
            .declaring(&imputation.declarations().relative_to(&self.directory))
            .outdated_when(self.has_new_store_settings())
    }

    /// Returns the directory of the genotype store.
    pub fn store(&self) -> PathBuf {
        let GatewayConfig { store, state_dir, .. } = &self.settings;
        self.path(store.clone().unwrap_or_else(|| state_dir.join("store")))
    }
}

impl Loaded<WorkerConfig> {
    /// Returns the importer of the worker's own store, or `None` if there is no `[genotypes]`
    /// table.
    ///
    /// # Errors
    ///
    /// Fails if the index in `shard` is not below its count.
    pub fn store_importer(&self) -> Result<Option<Arc<StoreImporter>>> {
        self.importer(
            self.settings.genotypes.as_ref(),
            self.path(&self.settings.store),
            self.settings.threads,
        )
    }
}

impl Loaded<CoordinatorConfig> {
    /// Returns the `ledger` setting: a URL as it is, or a directory as a resolved path.
    pub fn ledger_url(&self) -> String {
        let ledger = &self.settings.ledger;
        if ledger.contains("://") {
            ledger.clone()
        } else {
            self.path(ledger).display().to_string()
        }
    }
}

/// Writes settings or a charter as TOML, and replaces any existing file atomically.
///
/// # Errors
///
/// Fails if the value has no TOML form or the file cannot be written.
pub fn write(path: &Path, settings: &impl Serialize) -> Result<()> {
    let text = toml::to_string(settings)?;
    cofit_core::durable::follow_links(path)
        .and_then(|target| cofit_core::durable::write(&target, text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// The options that every analyst's command has.
pub(crate) struct AnalystProfile {
    /// The path of the analyst's settings, if `--profile` or `COFIT_PROFILE` gave one.
    pub path: Option<PathBuf>,
    /// The scans that `--accept-doubted` names.
    pub accepted_doubts: Vec<String>,
}

impl AnalystProfile {
    /// Describes the profile at `path`, without further options.
    pub(crate) fn at(path: PathBuf) -> Self {
        Self { path: Some(path), accepted_doubts: Vec::new() }
    }

    fn read(&self) -> Result<Loaded<AnalystConfig>> {
        Loaded::read(self.path.as_deref().context(
            "no profile: pass --profile FILE or set COFIT_PROFILE (`cofit local up` writes analyst.toml)",
        )?)
    }

    /// Reads the profile's charter, which takes neither a key nor a connection.
    pub(crate) fn charter(&self) -> Result<CharterChain> {
        let profile = self.read()?;
        read_charter(&profile.path(&profile.settings.charter))
    }

    /// Builds a client from the profile. Its key may be newer than its charter, so only a coordinator
    /// can tell whether an unlisted key is an analyst's.
    pub(crate) fn analyst(&self) -> Result<Analyst> {
        let profile = self.read()?;
        let charter = profile.charter(&profile.settings.charter)?;
        let identity = profile.identity(&profile.settings.key)?;
        if let Some((role, name)) = charter.user_of(&identity.public()) {
            ensure!(
                role == "analyst",
                "the key in {} is that of {role} {name} in the charter, and no analyst's; fix the `key` setting",
                profile.path(&profile.settings.key).display()
            );
        }
        let path = profile.path(&profile.settings.charter);
        let latest = crate::charter::file::latest(&path);
        let charter = latest.map_or(charter.clone(), |seen| charter.following_sites(&seen).into());
        let proxy = ProxyRules::new(profile.settings.proxy.as_deref());
        let dialer = TlsDialer::new(identity.clone()).with_proxy(proxy);
        let mut analyst = Analyst::new(charter, identity, Arc::new(dialer));
        analyst.accepted_doubts.clone_from(&self.accepted_doubts);
        analyst.key_file = Some(profile.path(&profile.settings.key));
        analyst.archives =
            profile.settings.archives.iter().flatten().map(|it| profile.path(it)).collect();
        analyst.position_file = Some(crate::charter::file::position_path(&path));
        // A charter in a folder that cannot be written is brought up to date by each command anew.
        analyst.save_charter =
            Some(Box::new(move |seen| drop(crate::charter::file::remember(&path, seen))));
        analyst.report_unpublished = Some(crate::waiting::print_once());
        analyst.request_lifetime = Some(REQUEST_LIFETIME);
        Ok(analyst)
    }
}

/// Reads the charter at `path` and checks that it is valid.
pub(crate) fn read_charter(path: &Path) -> anyhow::Result<CharterChain> {
    let read = || anyhow::Ok(CharterChain::from_toml(&std::fs::read_to_string(path)?)?);
    read().map_err(|error| anyhow::anyhow!("cannot read the charter {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_former_name_is_refused_with_the_present_one() {
        let gateway = parse_settings::<GatewayConfig>("archive = 'history'").err();
        assert_eq!(gateway.unwrap(), "`archive` is now called `history_dir`; rename it");
        let worker = parse_settings::<WorkerConfig>("[arrays]\nfile = 'a.vcf'").err();
        assert_eq!(worker.unwrap(), "`arrays` is now called `imputation`; rename it");
    }
}
