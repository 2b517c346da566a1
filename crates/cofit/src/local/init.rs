//! Creates a local cluster's directory. It does what a consortium's operators would: it makes the
//! variant list, imports the genotypes, and writes the keys, the settings and the charter.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use cofit_core::{DisclosureThresholds, Policy, SiteName};
use cofit_genotypes::{Shard, Store};
use cofit_importer::{StoreImporter, StoreState};
use cofit_imputation::model::Model;
use cofit_masking::{Identity, PublicKey};
use cofit_phenotypes::{GenotypedSamples, PhenotypeFiles, WithdrawalList};
use cofit_protocol::{Charter, Coordinator, Member};
use rayon::prelude::*;

use super::inputs::{SiteInputs, find_sites, variant_list};
use super::location::UNFINISHED_NODE_LIST;
use super::ports::PortAllocator;
use super::{LocalCluster, LocalNode, NodeList, NodeRole, UpArgs};
use crate::charter::policy::small_group_warning;
use crate::config::{
    self, AnalystConfig, CoordinatorConfig, GatewayConfig, GenotypesConfig, ImputationConfig,
    Loaded, WorkerConfig,
};

/// Creates a cluster in `directory` for the sites in `data`, without starting it.
pub(crate) fn init(directory: PathBuf, data: PathBuf, args: &UpArgs) -> Result<LocalCluster> {
    let defaults = DisclosureThresholds::of(args.policy.unwrap_or(Policy::Standard));
    let rules =
        args.rules.apply(DisclosureThresholds { require_site_intercepts: false, ..defaults })?;
    let sites = find_sites(&data)?;
    std::fs::create_dir_all(&directory)
        .with_context(|| format!("cannot make {}", directory.display()))?;
    let mut cluster = LocalCluster { directory, node_list: NodeList { data, nodes: Vec::new() } };
    cluster.close_folders()?;
    let mut ports = PortAllocator::within(args.ports.clone());
    let (custodian, model) = cluster.add_custodian(ports.address()?)?.unzip();
    let list = variant_list(&cluster.node_list.data, &sites, model.as_ref())?;
    super::genes::with_genes(&cluster.node_list.data, list, (&sites, None))?
        .write_tsv(&cluster.variants_path())?;
    let sample_counts: Vec<u64> =
        sites.par_iter().map(|site| cluster.import(site, model.as_ref())).collect::<Result<_>>()?;

    let sizes: Vec<_> =
        sites.iter().map(|site| SiteName::from(&*site.name)).zip(sample_counts.clone()).collect();
    let mut charter = Charter {
        name: "local".into(),
        groups: args.groups.form(&sizes, &rules)?,
        registered: args.rules.registered(),
        scores: Vec::new(),
        approvers: vec!["approver".into()],
        rules,
        sites: Vec::new(),
        analysts: vec![
            Member::new("analyst", cluster.new_key("analyst")?),
            Member::new("approver", cluster.new_key("approver")?),
        ],
        coordinators: Vec::new(),
        custodian,
    };
    for number in 1..=args.coordinators {
        charter.coordinators.push(cluster.add_coordinator(number, &mut ports, args)?);
    }
    for (site, sample_count) in sites.iter().zip(&sample_counts) {
        let share = crate::cores() as u64 * sample_count;
        let threads =
            share.div_ceil(sample_counts.iter().sum::<u64>().max(1) * u64::from(args.workers));
        let threads = args.threads.unwrap_or(threads.max(1) as u32);
        charter.sites.push(cluster.add_site(site, &mut ports, args.workers, threads)?);
    }
    crate::score::register_folder(&mut charter, &cluster.node_list.data.join("scores"))?;
    charter.check()?;

    let unfinished = cluster.directory.join(UNFINISHED_NODE_LIST);
    config::write(&unfinished, &cluster.node_list)?;
    config::write(&cluster.charter_path(), &charter)?;
    for Member { name, .. } in &charter.analysts {
        let profile = AnalystConfig {
            charter: cluster.charter_path(),
            key: cluster.key_path(name),
            proxy: None,
            archives: None,
        };
        config::write(&cluster.directory.join(format!("{name}.toml")), &profile)?;
    }
    if let Some(warning) = small_group_warning(&charter).filter(|_| rules.policy.has_checks()) {
        eprintln!("{warning}");
    }
    // The list gets its name last, because its presence marks the cluster as complete.
    std::fs::rename(unfinished, cluster.directory.join("nodes.toml"))?;
    std::fs::File::open(&cluster.directory)?.sync_all()?;
    Ok(cluster)
}

impl LocalCluster {
    pub(super) fn config_path(&self, name: &str) -> PathBuf {
        self.directory.join("config").join(format!("{name}.toml"))
    }

    pub(super) fn key_path(&self, name: &str) -> PathBuf {
        self.directory.join("keys").join(format!("{name}.key"))
    }

    pub(super) fn charter_path(&self) -> PathBuf {
        self.directory.join("charter.toml")
    }

    pub(super) fn variants_path(&self) -> PathBuf {
        self.directory.join("variants.tsv")
    }

    pub(super) fn store(&self, site: &SiteInputs) -> PathBuf {
        self.state_dir(&site.gateway()).join("store")
    }

    /// Creates the named key and returns its public half. A key left by a failed attempt is reused.
    pub(super) fn new_key(&self, name: &str) -> Result<PublicKey> {
        let path = self.key_path(name);
        if !path.exists() {
            std::fs::create_dir_all(self.directory.join("keys"))?;
            Identity::generate().save(&path)?;
        }
        Ok(Identity::load(&path)?.public())
    }

    /// Imports a site's genotypes, or checks its array. Returns its number of samples.
    pub(super) fn import(&self, site: &SiteInputs, model: Option<&Model>) -> Result<u64> {
        if let Some(array) = &site.array {
            return self.check_array(site, array, model);
        }
        // A member, or a site that returns with only its store, has its own settings, as its gateway will.
        let (files, list, mut store) =
            (site.genotypes.clone(), self.variants_path(), self.store(site));
        let mut importer = Arc::new(
            StoreImporter::new(files, list, store.clone(), Shard::WHOLE)
                .declaring(&site.declarations)
                .excluding(site.exclude.clone(), false),
        );
        let is_member = self.node_list.nodes.iter().any(|node| node.name == site.gateway().name);
        if is_member || !site.has_files() {
            let config = Loaded::<GatewayConfig>::read(&self.config_path(&site.gateway().name))?;
            if let Some(own) = config.store_importer()? {
                (importer, store) = (own, config.store());
            }
        }
        // `local up` is the operator's request to follow the site's folder.
        let imported = match importer.state() {
            Ok(StoreState::Current) => importer.import_if_stale(),
            _ => importer.import_on_request(),
        };
        if let Some(report) = imported.with_context(|| format!("site {}", site.name))? {
            eprintln!("{}: {}", site.name, report.to_string().trim_end());
        }
        let pinned = model.map(|model| model.manifest().digest().to_string());
        for warning in importer.warnings(pinned.as_deref())? {
            eprintln!("warning: site {}: {warning}", site.name);
        }
        let store = Store::open(&store)?;
        let (samples, families) = (&store.inventory().sample_ids, &store.inventory().family_ids);
        self.check_people(
            site,
            GenotypedSamples { digest: Default::default(), samples, families },
        )?;
        Ok(samples.len() as u64)
    }

    pub(super) fn withdrawal_list(&self, site: &SiteInputs) -> WithdrawalList {
        let state_dir = self.state_dir(&site.gateway());
        match Loaded::read(&self.config_path(&site.gateway().name)) {
            Ok(own) => crate::withdrawals::list_of(&own),
            Err(_) => WithdrawalList::new(None, &site.phenotypes, &state_dir, &state_dir),
        }
    }

    /// Prints the warnings about how a site's phenotypes and withdrawals match its genotypes.
    fn check_people(&self, site: &SiteInputs, cohort: GenotypedSamples) -> Result<()> {
        let list = self.withdrawal_list(site);
        self.require_former_withdrawals(&site.name, &list, cohort)?;
        let withdrawn = match list.inspect(cohort) {
            // The remedies need a running gateway, which waits until they are applied.
            Err(error) if error.is_doubtful_withdrawal() => {
                eprintln!("warning: scans will wait for site {}: {error}", site.name);
                return Ok(PhenotypeFiles::parse(&site.phenotypes, cohort.families).map(drop)?);
            }
            withdrawn => withdrawn?,
        };
        let table = PhenotypeFiles::parse(&site.phenotypes, cohort.families)?;
        let mut warnings = table.warnings(cohort.samples, &withdrawn.flags);
        warnings.extend(withdrawn.warning.into_iter().chain(table.code_warnings(cohort.samples)));
        for warning in warnings {
            eprintln!("warning: site {}: {warning}", site.name);
        }
        Ok(())
    }

    /// Writes a coordinator's key and settings, and returns its entry for the charter.
    fn add_coordinator(
        &mut self,
        number: u32,
        ports: &mut PortAllocator,
        args: &UpArgs,
    ) -> Result<Coordinator> {
        let (name, address) = (format!("coordinator-{number}"), ports.address()?);
        // Each further coordinator is a standby, with a database of its own.
        let folder = if number == 1 { "ledger".into() } else { format!("ledger/{name}") };
        let embedded = || self.directory.join(&folder).display().to_string();
        let node = LocalNode { name: name.clone(), role: NodeRole::Coordinator, site: None };
        let settings = CoordinatorConfig {
            charter: self.charter_path(),
            key: self.key_path(&name),
            listen: address.clone(),
            ledger: args.ledger.clone().unwrap_or_else(embedded),
            threads: None,
            metrics: None,
            skip_witnesses: None,
            peer_memory_mb: None,
            web: Some(ports.address()?),
            web_url: None,
            web_certificate: None,
            web_key: None,
            web_genes: self.find_genes(),
            web_index: Some(self.state_dir(&node).join("web-index")),
        };
        config::write(&self.config_path(&name), &settings)?;
        self.node_list.nodes.push(node);
        Ok(Coordinator::new(&name, &address, self.new_key(&name)?))
    }

    /// Writes the keys and settings of a gateway and its workers, and returns the site's entry for
    /// the charter.
    pub(super) fn add_site(
        &mut self,
        site: &SiteInputs,
        ports: &mut PortAllocator,
        workers: u32,
        threads: u32,
    ) -> Result<Member> {
        let (gateway, worker_key) = (site.gateway(), format!("{}-workers", site.name));
        let (gateway_key, address) = (self.new_key(&gateway.name)?, ports.address()?);
        let variants = self.variants_path();
        let imputation = match site.array.clone() {
            Some(file) => Some(ImputationConfig {
                file,
                variants: variants.clone(),
                address: ports.address()?,
                ..ImputationConfig::default()
            }),
            None => None,
        };
        let archive_dir = self.directory.join("retired");
        std::fs::create_dir_all(&archive_dir)?;
        let settings = GatewayConfig {
            role: None,
            proxy: None,
            charter: self.charter_path(),
            key: self.key_path(&gateway.name),
            accept_approved_amendments: true,
            state_dir: self.state_dir(&gateway),
            listen: address.clone(),
            worker_keys: vec![self.new_key(&worker_key)?],
            phenotypes: site.phenotypes.clone(),
            allowed_columns: Some(vec![config::ALL_COLUMNS.into()]),
            ledger_quota_mb: None,
            archive_dir: Some(archive_dir),
            peer_memory_mb: None,
            store: None,
            worker_group: None,
            threads: None,
            metrics: None,
            delegate_consent: true,
            allow_founder_variants: false,
            history_dir: self.directory.join("archive").join(site.name.as_str()),
            variants: None,
            withdrawn: Some(site.phenotypes.with_file_name("withdrawn.txt")).filter(|p| p.exists()),
            genotypes: imputation.is_none().then(|| {
                let declarations = site.declarations.clone();
                GenotypesConfig::new(&site.genotypes, declarations, variants, site.exclude.clone())
            }),
            imputation: (imputation.clone()).map(|table| {
                ImputationConfig { exclude: site.exclude.clone(), ..table }
                    .declaring(site.declarations.clone())
            }),
        };
        let path = self.config_path(&gateway.name);
        let settings = if path.exists() {
            // A site that returns keeps its own choices, such as its withdrawal list.
            let own = Loaded::<GatewayConfig>::read(&path)?.settings;
            let GatewayConfig {
                listen, worker_keys, store, phenotypes, genotypes, imputation, ..
            } = settings;
            let genotypes = if site.has_files() { genotypes } else { own.genotypes.clone() };
            GatewayConfig { listen, worker_keys, store, phenotypes, genotypes, imputation, ..own }
        } else {
            settings
        };
        config::write(&path, &settings)?;
        self.followed_declarations(&gateway)?;
        self.node_list.nodes.push(gateway);

        let mut settings = WorkerConfig {
            standby_gateway: None,
            memory_mb: None,
            key: self.key_path(&worker_key),
            gateway: address,
            gateway_key,
            store: self.store(site),
            threads: NonZeroUsize::new(threads.max(1) as usize),
            metrics: None,
            genotypes: None,
            imputation,
            scratch: None,
        };
        for number in 1..=workers {
            let name = format!("{}-worker-{number}", site.name);
            let worker = LocalNode { name, role: NodeRole::Worker, site: Some(site.name.clone()) };
            settings.scratch = site.array.as_ref().map(|_| self.state_dir(&worker));
            config::write(&self.config_path(&worker.name), &settings)?;
            self.node_list.nodes.push(worker);
        }
        Ok(Member::new(&site.name, gateway_key))
    }
}
