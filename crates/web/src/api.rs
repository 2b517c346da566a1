//! The HTTP API that the page calls.
//!
//! A handler that takes a [`LocalClient`] or [`ScanRows`] runs only if the request has a valid
//! session token.

use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, header};
use axum::routing::{get, post};
use axum::{Json, Router};
use cofit_core::VariantIndex;
use cofit_protocol::ScanId;
use cofit_report::Results;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::access::TokenPurpose;
use crate::error::HttpError;
use crate::local_client::LocalClient;
use crate::plot_index::Viewport;
use crate::replica::{ReplicaContents, ScanReplica};
use crate::search::{SearchResult, search};
use crate::{AppState, download};

/// The number of loci that the page lists.
const MAX_LOCI: usize = 100;

type ApiResult<T = Json<Value>> = Result<T, HttpError>;

pub(crate) fn routes() -> Router<Arc<AppState>> {
    Router::new()
        .route("/api/pass", post(sign_in))
        .route("/api/ticket", post(download_token))
        .route("/api/consortium", get(consortium))
        .route("/api/scans/{id}", get(scan))
        .route("/api/scans/{id}/points", get(points))
        .route("/api/scans/{id}/variant", get(variant))
        .route("/api/scans/{id}/search", get(find))
        .route("/download/{id}/{file}", get(download::send))
}

fn bearer(headers: &HeaderMap) -> &str {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    value.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default()
}

impl FromRequestParts<Arc<AppState>> for LocalClient {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<AppState>) -> ApiResult<Self> {
        let analyst = state.access.session_analyst(bearer(&parts.headers), SystemTime::now());
        Ok(state.client(analyst.ok_or_else(HttpError::unauthorised)?))
    }
}

/// An extractor for the replica of the scan that the request's path names.
struct ScanRows(Arc<AppState>, Arc<ScanReplica>);

impl FromRequestParts<Arc<AppState>> for ScanRows {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<AppState>) -> ApiResult<Self> {
        let client = LocalClient::from_request_parts(parts, state).await?;
        let Path(id) =
            Path::from_request_parts(parts, state).await.map_err(HttpError::not_found)?;
        Ok(Self(state.clone(), state.cache.get_or_load(ScanId(id), client).await?))
    }
}

impl ScanRows {
    /// Runs `query` on a blocking thread, so that it cannot delay the tasks that run scans.
    async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&ReplicaContents) -> T + Send + 'static,
    ) -> ApiResult<T> {
        let contents =
            self.1.contents.get().ok_or_else(|| HttpError::unavailable("still loading"))?;
        let permit = self.0.queries.clone().acquire_owned().await;
        let contents = contents.clone().read_owned().await;
        let answer = tokio::task::spawn_blocking(move || (query(&contents), drop(permit)).0);
        answer.await.map_err(HttpError::unavailable)
    }
}

async fn sign_in(State(state): State<Arc<AppState>>, headers: HeaderMap) -> ApiResult<String> {
    let analyst = state.access.redeem(bearer(&headers), TokenPurpose::SignIn);
    let analyst = analyst.ok_or_else(HttpError::unauthorised)?;
    tracing::info!(%analyst, "signed in to the web page");
    Ok(state.access.issue_session(analyst, SystemTime::now()))
}

async fn download_token(State(state): State<Arc<AppState>>, client: LocalClient) -> String {
    state.access.issue_token(client.analyst(), TokenPurpose::Download)
}

async fn consortium(mut client: LocalClient) -> ApiResult {
    let (overview, scans) = (client.overview().await?, client.list().await?);
    Ok(Json(json!({
        "name": client.charter.name,
        "analyst": client.charter.analyst_with_key(&client.analyst()).map(|analyst| &analyst.name),
        "sites": overview.sites,
        "scans": scans,
    })))
}

async fn scan(rows: ScanRows) -> ApiResult {
    let describe = |ReplicaContents {
                        results, genome, plot_index, summary, is_complete, ..
                    }: &ReplicaContents| {
        let loci = summary.loci.iter().take(MAX_LOCI).map(
            |locus| json!({ "lead": row(results, locus.lead), "significant": locus.significant }),
        );
        json!({
            "loaded": results.published(),
            "is_whole": is_complete,
            "provenance": results.provenance.fields,
            "withheld_reason": results.counts().withheld_reasons(),
            "scope": summary.scope,
            "genome": genome,
            "bands": plot_index.bands(),
            "tally": summary.status_counts,
            "inflation": summary.inflation,
            "locus_count": summary.loci.len(),
            "loci": loci.collect::<Vec<_>>(),
        })
    };
    let stale_reason = rows.1.stale_reason.lock().clone();
    Ok(Json(json!({ "trouble": stale_reason, "results": rows.read(describe).await.ok() })))
}

/// Returns each point as its variant's index, its position and its -log10 p: a little-endian `u32`,
/// `u32` and `f32`.
async fn points(rows: ScanRows, Query(view): Query<Viewport>) -> ApiResult<Vec<u8>> {
    rows.read(move |ReplicaContents { results, genome, plot_index, .. }| {
        let points = plot_index.points(genome, results, view).into_iter();
        let words = points.flat_map(|at| [at.variant, at.position, (at.log10p as f32).to_bits()]);
        words.flat_map(u32::to_le_bytes).collect()
    })
    .await
}

#[derive(Deserialize)]
struct VariantQuery {
    number: VariantIndex,
}

async fn variant(rows: ScanRows, Query(VariantQuery { number }): Query<VariantQuery>) -> ApiResult {
    let found = rows.read(move |ReplicaContents { results, .. }| {
        (number < results.list.len()).then(|| Json(row(results, number)))
    });
    found.await?.ok_or_else(|| HttpError::not_found("there is no such variant"))
}

#[derive(Deserialize)]
struct SearchQuery {
    query: String,
}

async fn find(rows: ScanRows, Query(SearchQuery { query }): Query<SearchQuery>) -> ApiResult {
    let found = rows.read(move |ReplicaContents { results, genome, .. }| {
        Json(match search(&results.list, genome, &query) {
            Some(SearchResult::Variant(variant)) => json!({ "variant": row(results, variant) }),
            Some(SearchResult::Region { from, to }) => json!({ "region": [from, to] }),
            None => json!({}),
        })
    });
    found.await
}

fn row(results: &Results, number: VariantIndex) -> Value {
    let (variant, status) = (results.list.get(number), results.get(number));
    json!({
        "number": number,
        "chromosome": variant.chromosome,
        "position": variant.position,
        "id": variant.id,
        "reference": variant.reference,
        "alternate": variant.alternate,
        "status": status.label(),
        "sites": status.site_set().map(|site_set| &site_set.sites),
        "calls": status.calls(),
        "estimate": status.estimate(),
    })
}
