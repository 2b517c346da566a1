//! The parts of models, which the gateway keeps ready to be sent to its workers.
//!
//! Equal covariates and ancestries are one part, however many models have them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use cofit_core::Digest;
use cofit_transport::Frame;

use cofit_worker::messages::{ModelPart, PartId, ToWorker};

/// A covariate, an ancestry or the rest of a model's inputs.
pub struct SharedPart {
    /// The name by which the workers know it.
    pub id: PartId,
    /// The serialised message that gives it to a worker.
    pub frame: Frame,
}

impl SharedPart {
    /// Serialises a part whose contents have this digest.
    pub(super) fn new(digest: Digest, part: ModelPart) -> Self {
        let id = PartId(digest);
        Self { id, frame: Frame::of(&ToWorker::Keep(id, part)) }
    }
}

/// The values that somebody still holds, by the digest of their contents.
pub(super) struct Interner<T>(BTreeMap<Digest, Weak<T>>);

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Interner<T> {
    /// Returns the live value with this digest, or else the one that `make` returns.
    pub(super) fn intern(&mut self, digest: Digest, make: impl FnOnce() -> T) -> Arc<T> {
        self.0.retain(|_, value| value.strong_count() > 0);
        self.0.get(&digest).and_then(Weak::upgrade).unwrap_or_else(|| {
            let value = Arc::new(make());
            self.0.insert(digest, Arc::downgrade(&value));
            value
        })
    }
}
