//! Finds the site's models by their plan, and keeps them while their coordinator is away.
//!
//! Building thirty models and sending their designs to every worker takes far longer than a
//! coordinator's restart. A model depends only on its signed plan, so it may serve any link.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cofit_core::Digest;
use cofit_regression::Ancestry;
use serde::Serialize;
use tokio::time::Instant;

use super::SharedModel;
use super::parts::{Interner, SharedPart};
use cofit_worker::messages::PartId;

/// How long a model outlives its link. It covers the default time for which a scan waits for a site.
const RETENTION: Duration = Duration::from_secs(15 * 60);

/// Identifies one of a plan's models.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
pub struct ModelChoice {
    /// The segment of the genome, or `None` for the rest.
    pub segment: Option<usize>,
    /// See [`BatchPart::has_own_planes`](cofit_protocol::site::BatchPart::has_own_planes).
    pub has_own_planes: bool,
}

/// A plan's digest, and which of its models is meant.
pub type ModelKey = (Digest, ModelChoice);

/// All models that exist at this site.
#[derive(Default)]
pub(super) struct ModelRegistry {
    pub parts: Interner<SharedPart>,
    pub ancestries: Interner<Ancestry>,
    live: Vec<(ModelKey, Weak<SharedModel>)>,
    /// The models whose link has ended, oldest first, each with the time at which it is dropped.
    retained: Vec<(Instant, Arc<SharedModel>)>,
}

impl ModelRegistry {
    pub(super) fn insert(&mut self, model: &Arc<SharedModel>) {
        self.live.push((model.key, Arc::downgrade(model)));
    }

    /// Returns the model with this key. From then on it lives only as long as its users keep it.
    pub(super) fn take(&mut self, key: ModelKey) -> Option<Arc<SharedModel>> {
        let mut with_key = self.live.iter().filter(|(other, _)| *other == key);
        let model = with_key.find_map(|(_, model)| model.upgrade());
        self.retained.retain(|(_, model)| model.key != key);
        model
    }

    /// Keeps the models of the plans that `is_wanted` accepts. Those that have been kept longest are
    /// dropped if all together exceed `max_bytes`, so that reconnecting cannot fill the memory.
    pub(super) fn retain(&mut self, is_wanted: impl Fn(&Digest) -> bool, max_bytes: usize) {
        self.retained.retain(|(_, model)| !is_wanted(&model.key.0));
        let wanted = self.live.iter().filter(|((plan, _), _)| is_wanted(plan));
        let until = Instant::now() + RETENTION;
        self.retained.extend(wanted.filter_map(|(_, model)| Some((until, model.upgrade()?))));
        while self.retained.iter().map(|(_, model)| model.size_bytes()).sum::<usize>() > max_bytes {
            self.retained.remove(0);
        }
    }

    /// Drops the models whose time is up, and returns the parts of all that still exist.
    pub(super) fn parts_in_use(&mut self, now: Instant) -> BTreeSet<PartId> {
        self.retained.retain(|&(until, _)| now < until);
        self.live.retain(|(_, model)| model.strong_count() > 0);
        let mut in_use = BTreeSet::new();
        for model in self.live.iter().filter_map(|(_, model)| model.upgrade()) {
            in_use.extend(model.parts.iter().map(|part| part.id));
        }
        in_use
    }
}
