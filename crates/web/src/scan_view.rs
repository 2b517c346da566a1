//! Answers the page's questions about one scan: from its index if that is current, and otherwise
//! from a replica of its rows.

use std::sync::Arc;

use cofit_core::VariantIndex;
use cofit_genotypes::VariantList;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use cofit_report::VariantStatus;
use cofit_report::signals::RegionSpan;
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
use crate::signals::LocusSignals;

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

    /// Returns the regions in which signals are sought, in genome order.
    async fn spans(&self) -> Vec<RegionSpan> {
        let spans = self.description().await["results"]["regions"].take();
        serde_json::from_value(spans).unwrap_or_default()
    }

    /// Returns the region and any signals of a locus, which is counted from one in genome order.
    async fn locus(&self, locus: usize) -> Result<(RegionSpan, Option<LocusSignals>), HttpError> {
        let span = self.spans().await.into_iter().nth(locus.wrapping_sub(1));
        let span = span.ok_or_else(|| HttpError::not_found("there is no such locus"))?;
        let (client, list) = (self.client.clone(), self.list().await?);
        let found = LocusSignals::find(client, (&self.status.id, locus), span.clone(), &list);
        Ok((span, found.await?))
    }

    /// Describes the signals of a locus. Returns null if they have not been found.
    pub(crate) async fn signals(&self, locus: usize) -> Result<Value, HttpError> {
        let (found, list) = (self.locus(locus).await?.1, self.list().await?);
        Ok(found.map_or(Value::Null, |it| it.describe(&list)))
    }

    /// Describes the colocalisation of a locus's signals with those of the scan `other`. Returns null if one of
    /// the searches has not run.
    pub(crate) async fn coloc(&self, locus: usize, other: &ScanId) -> Result<Value, HttpError> {
        let other = Self::open(self.state.clone(), self.client.clone(), other).await?;
        if other.status.freeze != self.status.freeze {
            return Err(HttpError::not_found("the two scans are of different freezes"));
        }
        if let Some(why) = self.status.why_doubted().or(other.status.why_doubted()) {
            return Err(HttpError::not_found(why));
        }
        let (span, Some(own)) = self.locus(locus).await? else { return Ok(Value::Null) };
        let (list, mut pairs) = (self.list().await?, Vec::new());
        for (number, _) in (1..).zip(other.spans().await).filter(|it| it.1.overlaps(&span)) {
            let Some(theirs) = other.locus(number).await?.1 else { return Ok(Value::Null) };
            pairs.extend(own.pairs_with(&theirs, &list));
        }
        Ok(pairs.into())
    }

    /// Returns a variant's row.
    pub(crate) async fn row(&self, number: VariantIndex) -> Result<Value, HttpError> {
        let (mut row, variant) = (self.unmarked_row(number).await?, (self.status.freeze, number));
        self.state.set_aside.mark(self.client.clone(), variant, &mut row).await?;
        Ok(row)
    }

    async fn unmarked_row(&self, number: VariantIndex) -> Result<Value, HttpError> {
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
