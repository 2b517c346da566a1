//! A plan's models at this site: one for each segment of the genome that has its own.

use std::sync::{Arc, Mutex};

use cofit_transport::Reservation;
use tokio::sync::OnceCell;

use super::jobs::Stop;
use crate::gateway::worker_pool::SharedModel;

/// Batches come in genome order, so a few suffice. One for every chromosome would take a gigabyte.
const KEPT: usize = 4;

/// It counts against its coordinator for as long as the plan or any batch has it.
pub type HeldModel = (Arc<SharedModel>, Arc<Reservation>);

type Cell = OnceCell<Result<HeldModel, Stop>>;

/// By segment, the last used last.
#[derive(Default)]
pub struct Models(Mutex<Vec<(Option<usize>, Arc<Cell>)>>);

impl Models {
    /// The first batch that needs a model builds it.
    pub async fn get(
        &self,
        segment: Option<usize>,
        build: impl Future<Output = Result<HeldModel, Stop>>,
    ) -> Result<HeldModel, Stop> {
        self.cell(segment).get_or_init(|| build).await.clone()
    }

    fn cell(&self, segment: Option<usize>) -> Arc<Cell> {
        let mut kept = self.0.lock().expect("no holder panicked");
        let known = kept.extract_if(.., |(other, _)| *other == segment).next();
        let cell = known.map_or_else(Arc::default, |(_, cell)| cell);
        if kept.len() == KEPT {
            kept.remove(0);
        }
        kept.push((segment, cell.clone()));
        cell
    }
}
