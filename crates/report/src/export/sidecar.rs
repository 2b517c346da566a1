//! Writes and reads the JSON file beside an export, which describes the scan and holds the evidence
//! for its rows.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use base64::write::EncoderWriter;
use cofit_core::Digest;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::output::{OutputFiles, SIDECAR_SUFFIX, with_suffix};
use super::parquet;
use crate::{Provenance, Results, SetAside};

const EVIDENCE_KEY: &str = "evidence";
/// How much base64 is decoded at a time. It is a multiple of four.
const BASE64_STEP_BYTES: usize = 1 << 16;

/// The contents of a sidecar, which have not been verified.
pub struct Sidecar {
    /// The description of the scan.
    pub provenance: Provenance,
    /// The variants at which the export's rows ignore some site's dosages, by their indices in the freeze.
    pub set_aside: Option<SetAside>,
    /// The digest of everything in the file but the evidence.
    pub description: Digest,
    /// The encoded signatures, which this crate does not interpret.
    pub evidence: Vec<u8>,
}

/// The signatures for a sidecar, which may be too many to hold in memory.
pub trait EncodedEvidence {
    /// Writes the bytes of [`Sidecar::evidence`].
    ///
    /// # Errors
    ///
    /// Fails if they cannot be read or written.
    fn write_to(&self, out: &mut dyn Write) -> io::Result<()>;
}

impl EncodedEvidence for Vec<u8> {
    fn write_to(&self, out: &mut dyn Write) -> io::Result<()> {
        out.write_all(self)
    }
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
pub(super) fn write<E: EncodedEvidence>(
    results: &Results,
    files: &mut OutputFiles,
    evidence: impl FnOnce(Digest) -> E,
) -> io::Result<()> {
    let description = results.description();
    let readable = format!("{description:#}");
    let evidence = evidence(digest(description));
    // The evidence is by far the longest value, so it goes last, where it is in no reader's way.
    let readable = readable.trim_end_matches('}').trim_end();
    files.stream_companion(SIDECAR_SUFFIX, |file| {
        write!(file, "{readable},\n  \"{EVIDENCE_KEY}\": \"")?;
        let mut encoder = EncoderWriter::new(file, &STANDARD);
        evidence.write_to(&mut encoder)?;
        encoder.finish()?.write_all(b"\"\n}\n")
    })
}

/// Reads some fields of an export's description, from its Parquet footer or else its sidecar.
pub(super) fn read_description<T: DeserializeOwned>(export: &Path) -> Option<T> {
    match parquet::provenance(export) {
        Some(footer) => serde_json::from_str(&footer).ok(),
        None => {
            serde_json::from_reader(BufReader::new(File::open(sidecar_path(export)).ok()?)).ok()
        }
    }
}

/// Reads an export's sidecar. Returns `None` if there is none, or if it has no evidence, like those
/// of release 0.1.0.
///
/// # Errors
///
/// Fails if the sidecar exists but cannot be read or parsed.
pub fn read_sidecar(export: &Path) -> io::Result<Option<Sidecar>> {
    /// Borrows the evidence, which is nearly all of the file, unless it has escapes.
    #[derive(Deserialize)]
    struct Text<'a>(#[serde(borrow)] Cow<'a, str>);
    #[derive(Deserialize)]
    struct Fields<'a> {
        #[serde(borrow)]
        evidence: Option<Text<'a>>,
        #[serde(flatten)]
        description: Value,
    }
    let mut bytes = match std::fs::read(sidecar_path(export)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let Fields { evidence, description: json } = serde_json::from_slice(&bytes)?;
    let place = match evidence {
        None => return Ok(None),
        Some(Text(Cow::Borrowed(text))) => {
            let start = text.as_ptr().addr() - bytes.as_ptr().addr();
            start..start + text.len()
        }
        Some(Text(Cow::Owned(text))) => {
            bytes = text.into_bytes();
            0..bytes.len()
        }
    };
    let evidence = decode_in_place(bytes, place);
    let evidence = evidence.ok_or_else(|| io::Error::other("its evidence is not in base64"))?;
    let provenance = Provenance::deserialize(&json)?;
    let set_aside = json.get("set_aside").map(SetAside::deserialize).transpose()?;
    Ok(Some(Sidecar { provenance, set_aside, description: digest(json), evidence }))
}

/// Replaces `bytes` by the meaning of the base64 text at `place` in them.
fn decode_in_place(mut bytes: Vec<u8>, place: Range<usize>) -> Option<Vec<u8>> {
    let mut length = 0;
    for start in place.clone().step_by(BASE64_STEP_BYTES) {
        let part = STANDARD.decode(&bytes[start..place.end.min(start + BASE64_STEP_BYTES)]).ok()?;
        bytes[length..][..part.len()].copy_from_slice(&part);
        length += part.len();
    }
    bytes.truncate(length);
    Some(bytes)
}

/// Reads an export's provenance from its Parquet footer or its sidecar, or returns `None` if there
/// is none. The provenance is not checked, so it only says which scan to check the file against.
pub fn read_provenance(export: &Path) -> Option<Provenance> {
    read_description(export)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_evidence_is_read_whether_or_not_its_slashes_are_escaped() {
        let folder = tempfile::tempdir().unwrap();
        let export = folder.path().join("a.tsv");
        let evidence = Vec::from_iter((0..2 * BASE64_STEP_BYTES).map(|at| (at % 256) as u8));
        let description = serde_json::to_value(Provenance::default()).unwrap();
        let mut json = description.clone();
        json[EVIDENCE_KEY] = STANDARD.encode(&evidence).into();
        for text in [json.to_string(), json.to_string().replace('/', "\\/")] {
            std::fs::write(sidecar_path(&export), text).unwrap();
            let sidecar = read_sidecar(&export).unwrap().unwrap();
            assert!(sidecar.evidence == evidence);
            assert_eq!(sidecar.description, digest(description.clone()));
        }
    }
}
