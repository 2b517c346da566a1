//! The settings of each role, which are read from a small TOML file.
//!
//! Relative paths start from the directory of that file. Unknown settings are errors, so that a
//! misspelt one is not ignored. `docs/settings.md` describes the settings for operators.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cofit_client::Analyst;
use cofit_genotypes::Shard;
use cofit_genotypes::{Declarations, ImportTest, RefAllele, SexSource, Strand};
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::{CharterChain, parse_toml};
use cofit_site::StoreImporter;
use cofit_transport::{ProxyRules, TlsDialer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::genotype_settings::{FilePattern, GenotypesConfig};

/// How long a request that is answered at once, such as a freeze, stays valid. It allows for clocks
/// that are set to the wrong time zone.
const REQUEST_LIFETIME: std::time::Duration = std::time::Duration::from_secs(24 * 60 * 60);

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
    /// The file that holds the analyst's secret key.
    pub key: PathBuf,
    /// The HTTP proxy through which to reach the coordinators, as `http://[user:password@]host:port`,
    /// or `none` to connect directly. By default, `HTTPS_PROXY` and `NO_PROXY` decide.
    pub proxy: Option<String>,
}

/// A coordinator's settings.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// The consortium's charter.
    pub charter: PathBuf,
    /// The file that holds the coordinator's secret key.
    pub key: PathBuf,
    /// The address at which gateways and analysts connect, as `host:port`.
    pub listen: String,
    /// The directory of the embedded ledger, or a `postgres://` URL.
    pub ledger: String,
    /// The number of runtime threads. The default is the number of cores, from 2 to 8.
    pub threads: Option<NonZeroUsize>,
    /// The most memory that one site or analyst can make the coordinator use, in megabytes. The
    /// default is half of what the process may use.
    pub peer_memory_mb: Option<NonZeroU32>,
    /// The address at which to serve Prometheus metrics, as `host:port`.
    pub metrics: Option<String>,
    /// The sites whose confirmation of the ledger's position is not awaited after the whole
    /// consortium has restarted. If only they have seen the newest entries, a ledger that was
    /// rolled back goes unnoticed.
    pub skip_witnesses: Option<cofit_core::SiteSet>,
    /// The address at which to serve the analysts' web page, as `host:port`.
    pub web: Option<String>,
    /// The page's URL as browsers know it, if that differs from `web`.
    pub web_url: Option<String>,
    /// The page's certificate chain, as PEM. It is required unless `web` is on loopback.
    pub web_certificate: Option<PathBuf>,
    /// The private key of `web_certificate`, as PEM.
    pub web_key: Option<PathBuf>,
    /// A GTF file of the genes that the page draws and searches.
    pub web_genes: Option<PathBuf>,
    /// The folder for the page's indexes of scans. The default is `web-index`, beside the settings.
    pub web_index: Option<PathBuf>,
}

/// The settings of a site's gateway.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The consortium's charter.
    pub charter: PathBuf,
    /// The file that holds the site's secret key.
    pub key: PathBuf,
    /// Whether the gateway accepts every amendment of the charter that an approver has signed. By
    /// default, it accepts only what its operator does.
    #[serde(default)]
    pub accept_approved_amendments: bool,
    /// The directory for the audit log, the witnessed ledger position and, by default, the store.
    pub state_dir: PathBuf,
    /// The address at which the site's own workers connect, as `host:port`.
    pub listen: String,
    /// The public keys with which workers may connect.
    pub worker_keys: Vec<PublicKey>,
    /// The HTTP proxy through which to reach other institutions, as `http://[user:password@]host:port`,
    /// or `none` to connect directly. By default, `HTTPS_PROXY` and `NO_PROXY` decide.
    pub proxy: Option<String>,
    /// The site's phenotype file. A `covariates.tsv` or `recode.txt` beside it is read too.
    pub phenotypes: PathBuf,
    /// The only phenotype columns that scans may use. By default, all may be used.
    pub allowed_columns: Option<Vec<String>>,
    /// The directory for the history of scans and the operator's consents. Keep it outside
    /// `state_dir`.
    pub history_dir: PathBuf,
    /// The size in megabytes at which the site's copy of the ledger takes no more rows.
    pub ledger_quota_mb: Option<NonZeroU32>,
    /// Whether the site consents to whatever an approver signs. By default its operator is asked.
    #[serde(default)]
    pub delegate_consent: bool,
    /// Whether the site consents to rows for which it has nearly all the minor alleles.
    #[serde(default)]
    pub allow_founder_variants: bool,
    /// The list of participants who have withdrawn their consent, with an IID or an FID and an IID on
    /// each line. The default is `withdrawn.txt` beside the phenotype file, if there is one.
    pub withdrawn: Option<PathBuf>,
    /// The directory of the genotype store. The default is `state_dir/store`.
    pub store: Option<PathBuf>,
    /// The number of threads, both for the gateway itself and for importing.
    pub threads: Option<NonZeroUsize>,
    /// The most memory that one coordinator can make the gateway use, in megabytes. The default is
    /// half of what the process may use.
    pub peer_memory_mb: Option<NonZeroU32>,
    /// The address at which to serve Prometheus metrics, as `host:port`.
    pub metrics: Option<String>,
    /// If this is set, the gateway imports and repairs a store that its workers read through a
    /// shared file system.
    pub genotypes: Option<GenotypesConfig>,
    /// If this is set instead of `genotypes`, the gateway has its workers impute that store.
    pub imputation: Option<ImputationConfig>,
}

impl GatewayConfig {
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
    /// The file that holds the worker's secret key.
    pub key: PathBuf,
    /// The gateway's address, as `host:port`.
    pub gateway: String,
    /// The site's public key, with which the worker authenticates the gateway.
    pub gateway_key: PublicKey,
    /// The directory of the genotype store.
    pub store: PathBuf,
    /// The number of compute threads. The default is every core that the process may use.
    pub threads: Option<NonZeroUsize>,
    /// The address at which to serve Prometheus metrics, as `host:port`.
    pub metrics: Option<String>,
    /// If this is set, the worker imports and repairs a store on its own disk.
    pub genotypes: Option<GenotypesConfig>,
    /// If this is set, the worker also imputes. Its gateway must have the same table.
    pub imputation: Option<ImputationConfig>,
    /// The directory for working files. By default, imputation uses the system's temporary one, and
    /// sums that are computed ahead go in the store's.
    pub scratch: Option<PathBuf>,
    /// The memory within which the worker stays. The default is all that the process may use.
    pub memory_mb: Option<NonZeroU32>,
}

/// The settings of the reference panel's custodian.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CustodianConfig {
    /// The consortium's charter.
    pub charter: PathBuf,
    /// The file that holds the custodian's secret key.
    pub key: PathBuf,
    /// The address at which gateways connect, as `host:port`.
    pub listen: String,
    /// The directory in which the custodian keeps the model that it serves.
    pub state_dir: PathBuf,
    /// The log of released models, as given to `cofit panel build --release-log`.
    pub release_log: PathBuf,
    /// The reference panel's phased haplotypes, as VCF or BCF.
    pub panel: PathBuf,
    /// The genetic map.
    pub map: PathBuf,
    /// The smallest pool that the model may have, as given to `cofit panel build --min-pool`.
    pub min_pool: u32,
    /// The number of compute threads. The default is every core that the process may use.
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
    /// The address at which the gateway listens for imputing workers, as `host:port`.
    pub address: String,
    /// A file that names variants to leave out, as in `[genotypes]`. Only a gateway may have it,
    /// or any of the declarations that follow.
    pub exclude: Option<PathBuf>,
    /// Which of a record's alleles is the reference genome's.
    #[serde(rename = "ref")]
    pub reference: Option<RefAllele>,
    /// Which strand the array is on.
    pub strand: Option<Strand>,
    /// Where each person's sex comes from.
    pub sex: Option<SexSource>,
    /// The tests that the site waives.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub accept: Vec<ImportTest>,
}

impl ImputationConfig {
    /// Returns the declarations about the array.
    pub fn declarations(&self) -> Declarations {
        let Self { reference, strand, sex, accept, .. } = self.clone();
        Declarations { reference, strand, sex, accept, haploid_ds: None }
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
        Ok(Self { settings, directory: path.parent().unwrap_or(Path::new("")).to_owned() })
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

/// The path of the analyst's settings, if `--profile` or `COFIT_PROFILE` gave one.
pub(crate) struct AnalystProfile(pub Option<PathBuf>);

impl AnalystProfile {
    fn read(&self) -> Result<Loaded<AnalystConfig>> {
        Loaded::read(self.0.as_deref().context(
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
        analyst.key_file = Some(profile.path(&profile.settings.key));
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
