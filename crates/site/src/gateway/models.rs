//! Caches a plan's models at this site. There is one for each segment of the genome that has its
//! own null model, and one for the rest.

use std::sync::{Arc, Mutex};

use cofit_transport::Reservation;
use tokio::sync::OnceCell;

use super::decline::DeclineReason;
use crate::gateway::worker_pool::SharedModel;

/// The most models that a plan keeps. Batches arrive in genome order, so a few are enough, while
/// one for every chromosome could take a gigabyte.
const MAX_CACHED_MODELS: usize = 4;

/// A model with its reservation, which counts against the coordinator's memory budget for as long
/// as the cache or a batch holds it.
pub(super) type ReservedModel = (Arc<SharedModel>, Arc<Reservation>);

type ModelCell = OnceCell<Result<ReservedModel, DeclineReason>>;

/// A least-recently-used cache of models by segment, with the most recently used last.
#[derive(Default)]
pub(super) struct ModelCache(Mutex<Vec<(Option<usize>, Arc<ModelCell>)>>);

impl ModelCache {
    /// Returns the model of `segment`. The first caller runs `build` and the others wait for it. An
    /// error is cached too.
    ///
    /// # Cancel safety
    ///
    /// If the caller that is building is dropped, another one runs its own `build`.
    pub(super) async fn get(
        &self,
        segment: Option<usize>,
        build: impl Future<Output = Result<ReservedModel, DeclineReason>>,
    ) -> Result<ReservedModel, DeclineReason> {
        self.cell(segment).get_or_init(|| build).await.clone()
    }

    fn cell(&self, segment: Option<usize>) -> Arc<ModelCell> {
        let mut cells = self.0.lock().expect("no holder panicked");
        let cached = cells.extract_if(.., |(other, _)| *other == segment).next();
        let cell = cached.map_or_else(Arc::default, |(_, cell)| cell);
        if cells.len() == MAX_CACHED_MODELS {
            cells.remove(0);
        }
        cells.push((segment, cell.clone()));
        cell
    }
}
