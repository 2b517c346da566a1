//! The custodian holds the imputation reference panel, and serves the charter's sites a pooled
//! model of it. This crate has both ends: the [`CustodianNode`] that serves, and [`fetch()`] for a
//! site.
//!
//! After the handshake the custodian sends the signed release, which lists the digest of every
//! chunk of the model. The site then requests chunks by number, and receives their bytes in the
//! same order. It requests every chunk that it lacks, whatever is on its array, so the custodian
//! learns nothing about its participants.
//!
//! # Example
//!
//! A site fetches the model unless it already has an undamaged copy.
//!
//! ```
//! use std::path::Path;
//!
//! use cofit_custodian::{Error, fetch, open_verified};
//! use cofit_protocol::CharterChain;
//! use cofit_transport::Dial;
//!
//! async fn update(dialer: &dyn Dial, charter: &CharterChain, path: &Path) -> Result<(), Error> {
//!     if let Some(custodian) = &charter.custodian
//!         && open_verified(path, &custodian.model).is_none()
//!     {
//!         fetch(dialer, custodian, charter.root(), path).await?;
//!     }
//!     Ok(())
//! }
//!
//! // A damaged file counts as no copy at all.
//! let folder = tempfile::tempdir()?;
//! let path = folder.path().join("panel-model");
//! std::fs::write(&path, "not a model")?;
//! assert!(open_verified(&path, "the digest in the charter").is_none());
//! # Ok::<(), std::io::Error>(())
//! ```

mod fetch;
mod serve;

use std::path::Path;

use cofit_imputation::model::Model;

pub use fetch::fetch;
pub use serve::{CustodianNode, model_path, site_using};

/// The reason why the model could not be served or fetched.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The charter names no custodian with this node's public key, which is given.
    #[error(
        "the charter names no custodian with the key {0}; \
         check the `key` setting, or have the charter list this key"
    )]
    NotInCharter(cofit_masking::PublicKey),
    /// The custodian's model is not the one that the charter pins.
    #[error(
        "the custodian's model is {found}, and the charter pins {pinned}; \
         put back the panel, map and min_pool that it was built from, or agree on a new charter"
    )]
    OtherModel {
        /// The digest of the custodian's model.
        found: String,
        /// The digest in the charter.
        pinned: String,
    },
    /// The other end sent something that the protocol does not allow.
    #[error("the peer broke the protocol: {0}")]
    Peer(&'static str),
    /// A file could not be read or written.
    #[error("{path}: {source}; check the disk's space and permissions")]
    Disk {
        /// The directory in which the operation failed.
        path: String,
        /// The operating system's error.
        source: std::io::Error,
    },
    /// The model could not be built, read or written.
    #[error(transparent)]
    Model(#[from] cofit_imputation::Error),
    /// The site could not connect to the custodian.
    #[error(transparent)]
    Dial(std::io::Error),
    /// The handshake failed, for example because the two ends have different charters.
    #[error(transparent)]
    Handshake(#[from] cofit_transport::HandshakeError),
    /// The link failed after the handshake.
    #[error(transparent)]
    Link(#[from] cofit_transport::LinkError),
}

fn disk_error(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
    move |source| Error::Disk { path: path.display().to_string(), source }
}

/// Opens the model at `path` and checks every chunk of it. Returns `None` if it is missing or
/// damaged, or if its digest is not `digest`.
pub fn open_verified(path: &Path, digest: &str) -> Option<Model> {
    let model = Model::open(path).ok()?;
    let mut chunks = 0..model.manifest().chunks.len();
    let is_pinned = model.manifest().digest().to_string() == digest;
    (is_pinned && chunks.all(|chunk| model.chunk_bytes(chunk).is_ok())).then_some(model)
}
