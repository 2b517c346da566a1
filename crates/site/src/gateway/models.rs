//! Caches a plan's models at this site. There is one for each segment of the genome that has its
//! own null model, and one for the rest.

use std::sync::{Arc, Mutex};

use cofit_protocol::room::MAX_MODELS_PER_PLAN;
use cofit_transport::Reservation;
use tokio::sync::OnceCell;

use super::decline::DeclineReason;
pub(super) use crate::gateway::worker_pool::ModelChoice;
use crate::gateway::worker_pool::SharedModel;

/// A model with its reservation, which counts against the coordinator's memory budget for as long
/// as the cache or a batch holds it.
pub(super) type ReservedModel = (Arc<SharedModel>, Arc<Reservation>);

type ModelCell = OnceCell<Result<ReservedModel, DeclineReason>>;

/// A least-recently-used cache of models, with the most recently used last.
#[derive(Default)]
pub(super) struct ModelCache(Mutex<Vec<(ModelChoice, Arc<ModelCell>)>>);

impl ModelCache {
    /// Returns the model of this `choice`. The first caller runs `build` and the others wait for it. An
    /// error is cached too.
    ///
    /// # Cancel safety
    ///
    /// If the caller that is building is dropped, another one runs its own `build`.
    pub(super) async fn get(
        &self,
        choice: ModelChoice,
        build: impl Future<Output = Result<ReservedModel, DeclineReason>>,
    ) -> Result<ReservedModel, DeclineReason> {
        self.cell(choice).get_or_init(|| build).await.clone()
    }

    /// Returns whether the model of this `choice` has been built, or has failed to.
    pub(super) fn has(&self, choice: ModelChoice) -> bool {
        let cells = self.0.lock().expect("no holder panicked");
        cells.iter().any(|(other, cell)| *other == choice && cell.initialized())
    }

    fn cell(&self, choice: ModelChoice) -> Arc<ModelCell> {
        let mut cells = self.0.lock().expect("no holder panicked");
        // The pinned planes may hold somebody who has withdrawn.
        cells.retain(|(other, _)| other.has_own_planes || !choice.has_own_planes);
        let cached = cells.extract_if(.., |(other, _)| *other == choice).next();
        let cell = cached.map_or_else(Arc::default, |(_, cell)| cell);
        if cells.len() == MAX_MODELS_PER_PLAN {
            cells.remove(0);
        }
        cells.push((choice, cell.clone()));
        cell
    }
}
