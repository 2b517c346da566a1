//! The custodian holds the reference panel, and gives the charter's sites the pooled model of it.
//!
//! After the greeting the custodian sends the signed release. The site then asks for chunks by
//! number, and gets their bytes in the same order. It asks for every chunk that it does not have
//! yet, before it looks at its array, so the custodian learns nothing about its participants.

mod fetch;
mod serve;

use std::path::Path;

use cofit_imputation::model::Model;

pub use fetch::fetch;
pub use serve::{Custodian, model_path};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "the charter names no custodian with the key {0}; \
         check the `key` setting, or have the charter list this key"
    )]
    NotInCharter(cofit_masking::PublicKey),
    #[error(
        "the custodian's model is {found}, and the charter pins {pinned}; \
         put back the panel, map and min_pool that it was built from, or agree on a new charter"
    )]
    OtherModel { found: String, pinned: String },
    #[error("the peer broke the protocol: {0}")]
    Peer(&'static str),
    #[error("{path}: {source}; check the disk's space and permissions")]
    Disk { path: String, source: std::io::Error },
    #[error(transparent)]
    Model(#[from] cofit_imputation::Error),
    #[error(transparent)]
    Dial(std::io::Error),
    #[error(transparent)]
    Greeting(#[from] cofit_transport::HandshakeError),
    #[error(transparent)]
    Link(#[from] cofit_transport::LinkError),
}

fn disk(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
    move |source| Error::Disk { path: path.display().to_string(), source }
}

/// The model at `path`, if it is the one with this digest and every chunk of it is sound.
pub fn open_whole(path: &Path, digest: &str) -> Option<Model> {
    let model = Model::open(path).ok()?;
    let mut chunks = 0..model.manifest().chunks.len();
    let is_pinned = model.manifest().digest().to_string() == digest;
    (is_pinned && chunks.all(|chunk| model.chunk_bytes(chunk).is_ok())).then_some(model)
}
