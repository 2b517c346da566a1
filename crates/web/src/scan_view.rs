//! Answers the page's questions about one scan: from its index if that is current, and otherwise
//! from a replica of its rows.

use std::sync::Arc;

use cofit_core::VariantIndex;
use cofit_genotypes::VariantList;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use cofit_report::VariantStatus;
use cofit_report::summary::PlotPoint;
use serde_json::{Value, json};

use crate::AppState;
use crate::builds::Build;
use crate::description::row;
use crate::error::HttpError;
use crate::ledger_rows::published_row;
use crate::local_client::LocalClient;
use crate::plot_index::Viewport;
use crate::replica::{ReplicaContents, ScanReplica};
use crate::scan_index::ScanIndex;

/// One scan, as of one request.
pub(crate) struct ScanView {
    pub state: Arc<AppState>,
    client: LocalClient,
    status: ScanStatus,
    source: Source,
}

enum Source {
    Index(Arc<ScanIndex>),
    Replica(Arc<ScanReplica>),
}

impl ScanView {
    pub(crate) async fn open(
        state: Arc<AppState>,
        mut client: LocalClient,
        id: &ScanId,
    ) -> Result<Self, HttpError> {
        // Ask on every request, so that nothing is shown from a ledger that was found to be rolled
        // back.
        let status = client.status(id).await?;
        let source = match state.index(status.clone()).await? {
            Some(index) => Source::Index(index),
            None => Source::Replica(state.cache.get_or_load(&status, client.clone())?),
        };
        Ok(Self { state, client, status, source })
    }

    async fn read<T: Send + 'static>(
        &self,
        replica: &ScanReplica,
        query: impl FnOnce(&ReplicaContents) -> T + Send + 'static,
    ) -> Result<T, HttpError> {
        let contents = replica.contents.get();
        let contents = contents.ok_or_else(|| HttpError::unavailable("still loading"))?;
        let contents = contents.clone().read_owned().await;
        self.state.compute(move || query(&contents)).await
    }

    pub(crate) async fn description(&self) -> Value {
        match &self.source {
            Source::Index(index) => {
                // The plot needs no variant list, but the first look at a dot will.
                self.state.cache.preload_list(self.status.freeze, self.client.clone());
                let results = serde_json::from_str::<Value>(&index.head.description).ok();
                json!({ "trouble": null, "results": results })
            }
            Source::Replica(replica) => {
                let trouble = replica.stale_reason.lock().clone();
                let results = self.read(replica, ReplicaContents::description).await.ok();
                json!({ "trouble": trouble, "results": results })
            }
        }
    }

    pub(crate) async fn points(&self, view: Viewport) -> Result<Vec<PlotPoint>, HttpError> {
        match &self.source {
            Source::Index(index) => {
                let (index, indexes) = (index.clone(), self.state.cache.indexes.clone());
                let read = move || {
                    let plot = indexes.plot(&index);
                    let points =
                        plot.and_then(|plot| plot.points(view, |at| index.read_points(at)));
                    points.map_err(|error| indexes.discard(&index, error))
                };
                self.state.compute(read).await?
            }
            Source::Replica(replica) => {
                self.read(replica, move |it| it.plot_index.points_of(&it.results, view)).await
            }
        }
    }

    pub(crate) async fn list(&self) -> Result<Arc<VariantList>, HttpError> {
        Ok(self.state.cache.list(self.status.freeze, self.client.clone()).await?)
    }

    pub(crate) async fn build(&self) -> Result<Build, HttpError> {
        Ok(self.state.builds.get(self.client.clone(), self.status.freeze).await?)
    }

    /// Describes the signals of a locus, which is counted from one in genome order.
    pub(crate) async fn signals(&self, locus: usize) -> Result<Value, HttpError> {
        let span = self.description().await["results"]["regions"][locus.wrapping_sub(1)].clone();
        let span = serde_json::from_value(span);
        let span = span.map_err(|_| HttpError::not_found("there is no such locus"))?;
        let list = self.list().await?;
        crate::signals::describe(self.client.clone(), (&self.status.id, locus), span, &list).await
    }

    /// Returns a variant's row.
    pub(crate) async fn row(&self, number: VariantIndex) -> Result<Value, HttpError> {
        let list = self.list().await?;
        if number >= list.len() {
            return Err(HttpError::not_found("there is no such variant"));
        }
        let index = match &self.source {
            Source::Index(index) => index,
            Source::Replica(replica) => return self.read(replica, move |it| it.row(number)).await,
        };
        let scan = (&self.status.id, Some(index.clone()));
        let found = published_row(&self.state, self.client.clone(), scan, &list, number).await?;
        let otherwise = match self.status.state {
            _ if !index.head.asked.contains(number) => VariantStatus::Unasked,
            ScanState::Incomplete => VariantStatus::Refused,
            _ => VariantStatus::Pending,
        };
        Ok(found.unwrap_or_else(|| row(&list, number, otherwise)))
    }
}
