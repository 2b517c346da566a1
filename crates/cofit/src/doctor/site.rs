//! A site's own files: genotypes, store, phenotypes, and whether they are of the same people.

use std::collections::BTreeSet;
use std::path::Path;

use cofit_genotypes::{GenotypeFile, HaplotypeFile, Inventory, Store, VariantList};
use cofit_phenotypes::PhenotypeTable;
use cofit_site::StoreImporter;

use super::{Findings, files, links};
use crate::config::{GatewayConfig, Genotypes, ImputationConfig, Loaded, WorkerConfig};

/// Fractional dosages took 0.35, and hard calls take less. See `journal/store-format.md`.
const STORE_BYTES_PER_DOSAGE: f64 = 0.4;
/// Reading them all would take as long as a scan, and every scan checks what it reads.
const SAMPLED_CHUNKS: usize = 16;

/// What a store is made from.
struct Source {
    people: BTreeSet<String>,
    list: VariantList,
}

pub async fn worker(config: &Loaded<WorkerConfig>, findings: &mut Findings) -> Option<()> {
    let settings = &config.settings;
    let identity = files::key(&config.path(&settings.key), findings);
    let store = config.path(&settings.store);
    let importer = findings.require("genotypes", config.store_importer(), "mend `shard`").flatten();
    if let Some((genotypes, importer)) = settings.genotypes.as_ref().zip(importer) {
        kept_store(config, genotypes, &importer, &store, findings);
    } else {
        let remedy = "`store` must be the gateway's store, on a file system that this machine \
                      shares; run `cofit import --gateway` there first";
        match Store::open(&store) {
            Ok(store) => sample(&store, findings),
            Err(error) if settings.imputation.is_some() => findings.warn("store", error, TO_IMPUTE),
            Err(error) => findings.fail("store", error, remedy),
        }
    }
    if let Some(threads) = settings.threads.filter(|threads| threads.get() > crate::cores()) {
        let finding = format!("{threads}, but this process may use {} cores", crate::cores());
        findings.warn("threads", finding, "lower `threads`, or leave it out");
    }
    links::gateway(&identity?, &settings.gateway, settings.gateway_key, findings).await;
    Some(())
}

const TO_IMPUTE: &str = "start the gateway and its workers, and they will impute it";

/// Returns the length of the site's variant list.
pub fn gateway(config: &Loaded<GatewayConfig>, findings: &mut Findings) -> Option<u32> {
    let settings = &config.settings;
    let (state_dir, history_dir) =
        (config.path(&settings.state_dir), config.path(&settings.history_dir));
    files::writable("state_dir", &state_dir, 0, findings);
    files::writable("history_dir", &history_dir, 0, findings);
    if history_dir.starts_with(&state_dir) {
        let finding = "it is inside `state_dir`, but unlike that it cannot be made again";
        findings.warn("history_dir", finding, "move it elsewhere, and back it up");
    }
    if settings.worker_keys.is_empty() {
        let remedy = "make a key with `cofit key new`, and list the public key that it prints";
        findings.fail("worker_keys", "no worker could join", remedy);
    }
    let importer = findings.require("genotypes", config.store_importer(), "mend `shard`").flatten();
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
            kept_store(config, genotypes, &importer, &config.store(), findings)
        }
        (None, Some(arrays)) => imputed_store(config, arrays, findings),
        (None, None) => {
            findings.ok("store", "the workers keep shards, so people are not matched here");
            None
        }
    };
    let people = cohort.as_ref().map(|(people, _)| people);
    phenotypes(config, people, findings);
    if let Some(path) = &settings.withdrawn {
        withdrawn(&config.path(path), people, findings);
    }
    cohort.map(|(_, variants)| variants)
}

/// A site's people, and how many variants its list has.
type Cohort = (BTreeSet<String>, u32);

fn kept_store<T>(
    config: &Loaded<T>,
    genotypes: &Genotypes,
    importer: &StoreImporter,
    path: &Path,
    findings: &mut Findings,
) -> Option<Cohort> {
    let store = Store::open(path).ok().filter(|_| importer.is_current());
    let source = source(config, genotypes, store.is_some(), findings);
    if let Some(store) = store {
        sample(&store, findings);
        let Inventory { sample_ids: people, variants, .. } = store.inventory();
        return Some((people.iter().cloned().collect(), *variants));
    }
    let Source { people, list } = source?;
    let dosages = people.len() as f64 * f64::from(list.len());
    let shards = genotypes.shard.map_or(1, |(_, count)| count);
    let bytes = STORE_BYTES_PER_DOSAGE * dosages / f64::from(shards);
    files::writable("store", path, bytes as u64, findings);
    findings.warn("store", "it does not hold these files yet", "run `cofit import`");
    Some((people, list.len()))
}

fn source<T>(
    config: &Loaded<T>,
    genotypes: &Genotypes,
    is_imported: bool,
    findings: &mut Findings,
) -> Option<Source> {
    let read = || -> anyhow::Result<Source> {
        anyhow::ensure!(!genotypes.files.is_empty(), "`files` is empty");
        let mut people = BTreeSet::new();
        for file in &genotypes.files {
            people.extend(GenotypeFile::open(&config.path(file))?.sample_ids().iter().cloned());
        }
        Ok(Source { people, list: VariantList::read_tsv(&config.path(&genotypes.variants))? })
    };
    let source = read();
    match &source {
        Ok(Source { people, list }) => {
            let (people, variants) = (people.len(), list.len());
            findings.ok("genotypes", format!("{people} people; {variants} variants are listed"))
        }
        Err(error) if is_imported => {
            findings.warn("genotypes", error, "scans run, but a damaged store cannot mend itself")
        }
        Err(error) => findings.fail("genotypes", error, "mend `files` or `variants`"),
    }
    source.ok()
}

fn imputed_store(
    config: &Loaded<GatewayConfig>,
    arrays: &ImputationConfig,
    findings: &mut Findings,
) -> Option<Cohort> {
    let array = HaplotypeFile::open(&config.path(&arrays.file));
    let array = findings.require("imputation", array, "mend `file`")?;
    let list = VariantList::read_tsv(&config.path(&arrays.variants));
    let list = findings.require("imputation", list, "mend `variants`")?;
    match Store::open(&config.store()) {
        Ok(store) => sample(&store, findings),
        Err(error) => findings.warn("store", error, TO_IMPUTE),
    }
    Some((array.sample_ids().iter().cloned().collect(), list.len()))
}

fn sample(store: &Store, findings: &mut Findings) {
    let chunks = &store.inventory().chunks;
    let sampled = chunks.iter().step_by(chunks.len().div_ceil(SAMPLED_CHUNKS).max(1));
    let checked = sampled.clone().try_for_each(|&(chunk, _)| store.check(chunk));
    let remedy = "the node with the [genotypes] table mends it in the next scan; check the disk";
    if findings.require("store", checked, remedy).is_some() {
        let (all, read) = (chunks.len(), sampled.count());
        findings.ok("store", format!("read {read} of its {all} chunks, and found no damage"));
    }
}

fn phenotypes(
    config: &Loaded<GatewayConfig>,
    people: Option<&BTreeSet<String>>,
    findings: &mut Findings,
) {
    let table = PhenotypeTable::read(&config.path(&config.settings.phenotypes));
    let remedy = "it must be tab-separated, with an IID column and one line for each person";
    let Some(table) = findings.require("phenotypes", table, remedy) else { return };
    findings.ok(
        "phenotypes",
        format!("{} people, {} columns", table.sample_count(), table.names().len()),
    );
    let allowed = config.settings.allowed_columns.iter().flatten();
    let lacking: Vec<_> = allowed.filter(|name| !table.has(name)).map(String::as_str).collect();
    if !lacking.is_empty() {
        let finding = format!("the phenotype file has no {}", lacking.join(", "));
        findings.warn(
            "allowed_columns",
            finding,
            "check the spelling, unless the site lacks these",
        );
    }
    let Some(people) = people else { return };
    let matched = people.iter().filter(|id| table.has_sample(id)).count();
    let finding = format!("{matched} of {} genotyped people have a phenotype line", people.len());
    let remedy = "IIDs must match exactly: look for prefixes, lost leading zeros, or FID_IID";
    match matched {
        0 => findings.fail("people", finding, remedy),
        _ if 10 * matched < 9 * people.len().min(table.sample_count()) => {
            findings.warn("people", finding, remedy)
        }
        _ => findings.ok("people", finding),
    }
}

fn withdrawn(path: &Path, people: Option<&BTreeSet<String>>, findings: &mut Findings) {
    let ids = cofit_site::gateway::read_withdrawn(path);
    let ids = ids.map_err(|error| format!("cannot read {}: {error}", path.display()));
    let remedy = "make the file; an empty one means no withdrawals";
    let Some(ids) = findings.require("withdrawn", ids, remedy) else { return };
    match people.map_or(0, |people| ids.difference(people).count()) {
        0 => findings.ok("withdrawn", format!("people to leave out: {}", ids.len())),
        unknown => findings.warn(
            "withdrawn",
            format!("{unknown} of its {} lines name nobody who is genotyped here", ids.len()),
            "write one IID a line and nothing else: a mistyped person is still being analysed",
        ),
    }
}
