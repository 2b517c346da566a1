//! Targets for the inputs of `cofit verify`: an export in any format, and its provenance file.

use std::fs;
use std::sync::LazyLock;

use cofit_client::{CoordinatorApi, Evidence, prove};
use cofit_report::{Format, Results, compare, read_provenance, read_sidecar, write_export};

use crate::consortium::{BASELINE, in_virtual_time};
use crate::edits::{apply, overwrite};
use crate::files::plain_results;
use crate::fixture::scratch;
use crate::nodes::recorded_analyst;

struct Export {
    results: &'static Results,
    bytes: Vec<u8>,
    provenance: Vec<u8>,
}

fn scanned() -> (Results, Evidence) {
    let scanned = in_virtual_time(recorded_analyst(None).results_with_evidence(&BASELINE.scan));
    let (results, evidence, _) = scanned.expect("the recorded responses are valid");
    (results, evidence)
}

/// One set of results with an INFO column, and one without.
static RESULTS: LazyLock<[Results; 2]> = LazyLock::new(|| [scanned().0, plain_results()]);

/// A valid export of each set of results in each format.
static VALID: LazyLock<Vec<Export>> = LazyLock::new(|| {
    let export = |results: &'static Results, name: &str| {
        let folder = scratch();
        let path = folder.path().join(name);
        let format = match name {
            "parquet" => Format::Parquet,
            "ssf" => Format::Ssf,
            _ => Format::Tsv,
        };
        let (_, evidence) = scanned();
        let sign = |description| recorded_analyst(None).sign_evidence(evidence, description);
        write_export(results, format, &path, sign).expect("the temporary folder is writable");
        compare(results, &path).expect("an export passes");
        let provenance = fs::read(folder.path().join(format!("{name}.provenance.json")));
        Export {
            results,
            bytes: fs::read(path).expect("it exists"),
            provenance: provenance.unwrap_or_default(),
        }
    };
    let formats = ["parquet", "tsv", "ssf", "tsv.gz"].into_iter();
    formats.flat_map(|name| RESULTS.iter().map(move |results| export(results, name))).collect()
});

/// Edits a Parquet export.
pub(crate) fn parquet(input: &[u8]) {
    let Some((&which, edits)) = input.split_first() else { return };
    let Export { results, bytes, .. } = &VALID[usize::from(which % 2)];
    // Parquet's offsets are absolute, so most edits that move bytes are rejected at once.
    let edit = if which & 2 == 0 { overwrite } else { apply };
    verify(results, &edit(bytes.clone(), edits), &[]);
}

/// Edits a TSV, compressed TSV or GWAS-SSF export, or its provenance.
pub(crate) fn text(input: &[u8]) {
    let Some((&which, edits)) = input.split_first() else { return };
    let Export { results, bytes, provenance } = &VALID[2 + usize::from(which % 8) % 6];
    match which & 8 {
        0 => verify(results, &apply(bytes.clone(), edits), provenance),
        _ => verify(results, bytes, &apply(provenance.clone(), edits)),
    }
}

fn verify(results: &Results, export: &[u8], provenance: &[u8]) {
    let folder = scratch();
    let path = folder.path().join("export");
    fs::write(&path, export).expect("the temporary folder is writable");
    fs::write(path.with_extension("provenance.json"), provenance)
        .expect("the temporary folder is writable");
    let _ = (read_provenance(&path), compare(results, &path));
    if let Ok(Some(sidecar)) = read_sidecar(&path) {
        let _ = prove(sidecar, recorded_analyst(None).charter());
    }
}
