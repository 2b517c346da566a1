//! Writes and reads the JSON file beside an export, which describes the scan and holds the evidence
//! for its rows.

use std::io;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use cofit_core::Digest;
use serde::Deserialize;
use serde_json::Value;

use super::output::{OutputFiles, SIDECAR_SUFFIX, with_suffix};
use super::parquet;
use crate::{Provenance, Results};

const EVIDENCE_KEY: &str = "evidence";

/// The contents of a sidecar, which have not been verified.
pub struct Sidecar {
    /// The description of the scan.
    pub provenance: Provenance,
    /// The digest of everything in the file but the evidence.
    pub description: Digest,
    /// The encoded signatures, which this crate does not interpret.
    pub evidence: Vec<u8>,
}

/// Returns the path of an export's sidecar.
pub fn sidecar_path(export: &Path) -> PathBuf {
    with_suffix(export, SIDECAR_SUFFIX)
}

/// Hashes what a description says, whatever its layout and the order of its keys.
fn digest(mut description: Value) -> Digest {
    description.sort_all_objects();
    Digest::of_bytes("cofit export description", description.to_string().as_bytes())
}

/// Writes an export's sidecar. `evidence` is given the digest of the description, to sign.
pub(super) fn write(
    results: &Results,
    files: &mut OutputFiles,
    evidence: impl FnOnce(Digest) -> Vec<u8>,
) -> io::Result<()> {
    let description = results.description();
    let readable = format!("{description:#}");
    let evidence = STANDARD.encode(evidence(digest(description)));
    // The evidence is by far the longest value, so it goes last, where it is in no reader's way.
    let readable = readable.trim_end_matches('}').trim_end();
    let text = format!("{readable},\n  \"{EVIDENCE_KEY}\": \"{evidence}\"\n}}\n");
    files.write_companion(SIDECAR_SUFFIX, text.as_bytes())
}

/// Returns the scan that the export at `export` says that it is of, and its published rows.
pub(super) fn published_rows(export: &Path) -> Option<(String, u64)> {
    #[derive(Deserialize)]
    struct Counted {
        scan: String,
        published: u64,
    }
    let sidecar = || std::fs::read_to_string(sidecar_path(export)).ok();
    let found: Counted =
        serde_json::from_str(&parquet::provenance(export).or_else(sidecar)?).ok()?;
    Some((found.scan, found.published))
}

/// Reads an export's sidecar. Returns `None` if there is none, or if it has no evidence, like those
/// of release 0.1.0.
///
/// # Errors
///
/// Fails if the sidecar exists but cannot be read or parsed.
pub fn read_sidecar(export: &Path) -> io::Result<Option<Sidecar>> {
    let mut json: Value = match std::fs::read(sidecar_path(export)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => serde_json::from_slice(&bytes?)?,
    };
    let Some(evidence) = json.as_object_mut().and_then(|json| json.remove(EVIDENCE_KEY)) else {
        return Ok(None);
    };
    let evidence = evidence.as_str().and_then(|text| STANDARD.decode(text).ok());
    let evidence = evidence.ok_or_else(|| io::Error::other("its evidence is not in base64"))?;
    let provenance = Provenance::deserialize(&json)?;
    Ok(Some(Sidecar { provenance, description: digest(json), evidence }))
}

/// Reads an export's provenance from its Parquet footer or its sidecar, or returns `None` if there
/// is none. The provenance is not checked, so it only says which scan to check the file against.
pub fn read_provenance(export: &Path) -> Option<Provenance> {
    let sidecar = || std::fs::read_to_string(sidecar_path(export)).ok();
    serde_json::from_str(&parquet::provenance(export).or_else(sidecar)?).ok()
}
