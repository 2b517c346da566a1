//! The doctor's checks of a site's genotype files and store.

use std::collections::BTreeSet;
use std::path::Path;

use cofit_genotypes::{GenotypeFile, HaplotypeFile, Inventory, Store, VariantList};
use cofit_importer::{StoreImporter, StoreState};
use cofit_site::gateway::ImportFailure;

use super::{Findings, Node, files, links, phenotypes};
use crate::config::{GatewayConfig, GenotypesConfig, ImputationConfig, Loaded, WorkerConfig};

/// An estimate of a store's size. Fractional dosages were measured at 0.35 bytes each, and hard
/// calls take less: see `journal/store-format.md`.
const STORE_BYTES_PER_DOSAGE: f64 = 0.4;
/// The number of chunks that are checked for damage. Reading them all would take as long as a scan,
/// and every scan checks what it reads anyway.
const MAX_CHECKED_CHUNKS: usize = 16;

/// The sample ids and the variant list that a store is imported from.
struct ImportInputs {
    sample_ids: BTreeSet<String>,
    list: VariantList,
}

/// Checks a worker's key, store, threads and connection to its gateway.
pub(crate) async fn worker(config: &Loaded<WorkerConfig>, findings: &mut Findings) -> Option<()> {
    let settings = &config.settings;
    let identity = files::key(&config.path(&settings.key), findings);
    let store = config.path(&settings.store);
    files::private(&crate::private_folders::PrivateFolders::of_worker(config), findings);
    let importer = findings.require("genotypes", config.store_importer(), "fix `shard`").flatten();
    if let Some((genotypes, importer)) = settings.genotypes.as_ref().zip(importer) {
        imported_store(config, genotypes, &importer, &store, findings);
    } else {
        let remedy = "`store` must be the gateway's store, on a file system that this machine \
                      shares; run `cofit import --gateway` there first. A worker that runs as \
                      another user must be in the gateway's `worker_group`";
        match Store::open(&store) {
            Ok(open) => check_some_chunks(&open, &store, findings),
            Err(error) if settings.imputation.is_some() => {
                findings.warn("store", error, IMPUTE_REMEDY)
            }
            Err(error) => findings.fail("store", error, remedy),
        }
    }
    if let Some(threads) = settings.threads.filter(|threads| threads.get() > crate::cores()) {
        let finding = format!("{threads}, but this process may use {} cores", crate::cores());
        findings.warn("threads", finding, "lower `threads`, or leave it out");
    }
    if let Some(address) = &settings.metrics {
        let node = Node { role: "worker", key: config.path(&settings.key), member: None };
        node.check("metrics", address, findings).await;
    }
    if settings.imputation.as_ref().is_some_and(|imputation| imputation.exclude.is_some()) {
        let finding = "a worker does not start with `exclude` in its [imputation] table";
        findings.fail("imputation", finding, "move it to the gateway's");
    }
    let (identity, key) = (identity?, settings.gateway_key);
    match &settings.standby_gateway {
        Some(standby) => {
            links::gateway_pair(&identity, [&settings.gateway, standby], key, &store, findings)
                .await
        }
        None => links::gateway(&identity, &settings.gateway, key, &store, findings).await,
    }
    Some(())
}

const WITHOUT_FILES: &str = "scans run, but a damaged store cannot be repaired";
const IMPUTE_REMEDY: &str = "start the gateway and its workers, and they will impute it";

/// Checks a gateway's directories and input files. Returns the length of the site's variant list,
/// if that could be read.
pub(crate) fn gateway(config: &Loaded<GatewayConfig>, findings: &mut Findings) -> Option<u32> {
    let settings = &config.settings;
    let (state_dir, history_dir) =
        (config.path(&settings.state_dir), config.path(&settings.history_dir));
    files::writable("state_dir", &state_dir, 0, findings);
    files::writable("history_dir", &history_dir, 0, findings);
    files::gateway_folders("state_dir", &state_dir, findings);
    files::gateway_folders("history_dir", &history_dir, findings);
    super::ledger_copy::own_space(config, findings);
    match settings.archive_dir.as_ref().map(|path| config.path(path)) {
        Some(folder) if folder.is_dir() => files::writable("archive_dir", &folder, 0, findings),
        Some(_) => findings.warn("archive_dir", "it is no folder", "mount or create it"),
        None => {}
    }
    if history_dir.starts_with(&state_dir) {
        let finding = "it is inside `state_dir`, but unlike the rest of that it cannot be rebuilt";
        findings.warn("history_dir", finding, "move it elsewhere, and back it up");
    }
    if let Some(error) = ImportFailure::new(&state_dir).read() {
        let finding =
            format!("the gateway's last import failed, so the site takes part in no scan: {error}");
        findings.fail("import", finding, "mend that, and restart the gateway");
    }
    if settings.worker_keys.is_empty() {
        let remedy = "make a key with `cofit key new`, and list the public key that it prints";
        findings.fail("worker_keys", "no worker could join", remedy);
    }
    let importer = findings.require("genotypes", config.store_importer(), "fix `shard`").flatten();
    let cohort = match (settings.genotypes.as_ref().zip(importer), &settings.imputation) {
        (Some(_), Some(_)) => {
            findings.fail(
                "genotypes",
                "there is also an [imputation] table",
                "keep one of the two",
            );
            None
        }
        (Some((genotypes, importer)), None) => {
            imported_store(config, genotypes, &importer, &config.store(), findings)
        }
        (None, Some(imputation)) => imputed_store(config, imputation, findings),
        (None, None) => {
            findings.ok("store", "the workers keep shards, so people are not matched here");
            None
        }
    };
    // A store's own order and FIDs are those that the gateway uses.
    let store = Store::open(&config.store()).ok();
    if let (Some(store), Ok(charter)) = (&store, config.charter(&settings.charter)) {
        let models = &store.inventory().panel_models;
        let other_model = cofit_genotypes::other_model_warning(models, charter.model(), models);
        findings.site_warnings("genotypes", other_model.as_slice());
    }
    let ids: Option<Vec<_>> = cohort.as_ref().map(|(ids, _)| ids.iter().cloned().collect());
    let inventory = store.as_ref().map(Store::inventory).filter(|store| {
        cohort.as_ref().is_some_and(|(ids, _)| *ids == store.sample_ids.iter().cloned().collect())
    });
    match inventory {
        Some(store) => {
            phenotypes::check(config, Some(&store.sample_ids), &store.family_ids, findings)
        }
        None => phenotypes::check(config, ids.as_deref(), &[], findings),
    }
    cohort.map(|(_, variants)| variants)
}

/// A site's sample ids, and the length of its variant list.
type CohortSummary = (BTreeSet<String>, u32);

/// Checks a store that this node imports, or that there is disk space to import it.
fn imported_store<T>(
    config: &Loaded<T>,
    genotypes: &GenotypesConfig,
    importer: &StoreImporter,
    path: &Path,
    findings: &mut Findings,
) -> Option<CohortSummary> {
    let is_kept = compare_with_inputs(importer, findings);
    let store = Store::open(path).ok().filter(|_| is_kept);
    let source = import_inputs(config, genotypes, importer, store.is_some(), findings);
    if let Some(store) = store {
        let cohort = kept_store(&store, path, importer, findings);
        super::earlier_import::check(&store, importer, findings);
        return Some(cohort);
    }
    let ImportInputs { sample_ids, list } = source?;
    let dosages = sample_ids.len() as f64 * f64::from(list.len());
    let shards = genotypes.shard.map_or(1, |(_, count)| count);
    let bytes = STORE_BYTES_PER_DOSAGE * dosages / f64::from(shards);
    files::writable("store", path, bytes as u64, findings);
    findings.warn("store", "it does not hold these files yet", "run `cofit import`");
    Some((sample_ids, list.len()))
}

/// Checks a store that its node keeps when it next starts.
fn kept_store(
    store: &Store,
    path: &Path,
    importer: &StoreImporter,
    findings: &mut Findings,
) -> CohortSummary {
    check_some_chunks(store, path, findings);
    if let Err(error) = importer.check_exclusions() {
        findings.fail("store", error, "the node takes part in no scan until then");
    }
    let Inventory { sample_ids, variants, .. } = store.inventory();
    (sample_ids.iter().cloned().collect(), *variants)
}

/// Reports a store that is out of date, and that its node does not replace by itself. Returns whether
/// the node keeps the store when it next starts.
fn compare_with_inputs(importer: &StoreImporter, findings: &mut Findings) -> bool {
    let state = findings.require("store", importer.state(), "make that file readable");
    if let Some(StoreState::Irreplaceable(cause)) = &state {
        findings.fail("store", "it is out of date, so the site declines freezes", cause);
    }
    matches!(state, Some(StoreState::Current | StoreState::Irreplaceable(_)))
}

/// Reads the headers of the genotype files, and the variant list. If the store is already imported,
/// an error is only a warning.
fn import_inputs<T>(
    config: &Loaded<T>,
    genotypes: &GenotypesConfig,
    importer: &StoreImporter,
    is_imported: bool,
    findings: &mut Findings,
) -> Option<ImportInputs> {
    let read = || -> anyhow::Result<ImportInputs> {
        anyhow::ensure!(!genotypes.files.is_empty(), "`files` is empty");
        let mut sample_ids = BTreeSet::new();
        for file in importer.files() {
            sample_ids.extend(GenotypeFile::open(&file)?.sample_ids().iter().cloned());
        }
        if let Some(path) = importer.missing_input() {
            anyhow::bail!("{} does not exist", path.display());
        }
        Ok(ImportInputs {
            sample_ids,
            list: VariantList::read_tsv(&config.path(&genotypes.variants))?,
        })
    };
    let source = read();
    match &source {
        Ok(ImportInputs { sample_ids, list }) => {
            let (samples, variants) = (sample_ids.len(), list.len());
            findings.ok("genotypes", format!("{samples} people; {variants} variants are listed"))
        }
        Err(error) if is_imported => findings.warn("genotypes", error, WITHOUT_FILES),
        Err(error) => findings.fail("genotypes", error, "fix `files` or `variants`"),
    }
    source.ok()
}

/// Checks the array file, the variant list and the store of a site that imputes.
fn imputed_store(
    config: &Loaded<GatewayConfig>,
    imputation: &ImputationConfig,
    findings: &mut Findings,
) -> Option<CohortSummary> {
    let importer = config.array_importer(imputation);
    if let Some(missing) = importer.missing_input()
        && let Ok(store) = Store::open(&config.store())
        && !store.inventory().is_unchecked()
        && compare_with_inputs(&importer, findings)
    {
        findings.warn("imputation", format!("{} does not exist", missing.display()), WITHOUT_FILES);
        return Some(kept_store(&store, &config.store(), &importer, findings));
    }
    let array = HaplotypeFile::open(&config.path(&imputation.file));
    let array = findings.require("imputation", array, "fix `file`")?;
    let list = VariantList::read_tsv(&config.path(&imputation.variants));
    let list = findings.require("imputation", list, "fix `variants`")?;
    match Store::open(&config.store()) {
        Ok(store) => {
            check_some_chunks(&store, &config.store(), findings);
            if !compare_with_inputs(&importer, findings) {
                let remedy = "restart the gateway, whose workers then impute it again";
                findings.warn("store", "it does not hold these files yet", remedy);
            }
            let file = config.path(&imputation.file);
            let declared = imputation.declarations().relative_to(&config.path(""));
            super::earlier_imputation::check(
                &store,
                &config.store(),
                &file,
                &declared,
                &list,
                findings,
            );
        }
        Err(error) => findings.warn("store", error, IMPUTE_REMEDY),
    }
    Some((array.sample_ids().iter().cloned().collect(), list.len()))
}

/// Reports the warnings that the store keeps, and checks evenly spaced chunks for damage, and any
/// that a node could not repair.
fn check_some_chunks(store: &Store, folder: &Path, findings: &mut Findings) {
    findings.site_warnings("genotypes", &store.inventory().warnings);
    let chunks = &store.inventory().chunks;
    let sampled = chunks.iter().step_by(chunks.len().div_ceil(MAX_CHECKED_CHUNKS).max(1));
    let unrepaired = cofit_importer::last_unrepaired_chunk(folder);
    let suspect = chunks.iter().filter(|it| Some(it.0) == unrepaired);
    let checked = suspect.chain(sampled.clone()).try_for_each(|&(chunk, _)| store.check(chunk));
    let remedy = "check the disk. The node with the [genotypes] table repairs it from the genotype \
                  files; if those are gone, restore the store from a backup";
    if findings.require("store", checked, remedy).is_some() {
        let (all, read) = (chunks.len(), sampled.count());
        findings.ok("store", format!("read {read} of its {all} chunks, and found no damage"));
    }
}
