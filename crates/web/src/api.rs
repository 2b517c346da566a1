//! What the page asks for. A handler that takes a [`Desk`] or [`Rows`] runs only for a valid pass.

use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use cofit_client::Error;
use cofit_core::VariantIndex;
use cofit_masking::PublicKey;
use cofit_protocol::ScanId;
use cofit_report::Results;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::access::Purpose;
use crate::desk::Desk;
use crate::mirror::{Contents, Mirror};
use crate::search::{Found, search};
use crate::sketch::View;
use crate::{Web, download, lock};

const MAX_LOCI: usize = 100;

pub struct Refusal(pub StatusCode, pub String);

type Answer<T = Json<Value>> = Result<T, Refusal>;

pub fn routes() -> Router<Arc<Web>> {
    Router::new()
        .route("/api/pass", post(sign_in))
        .route("/api/ticket", post(download_ticket))
        .route("/api/consortium", get(consortium))
        .route("/api/scans/{id}", get(scan))
        .route("/api/scans/{id}/points", get(points))
        .route("/api/scans/{id}/variant", get(variant))
        .route("/api/scans/{id}/search", get(find))
        .route("/download/{id}/{file}", get(download::send))
}

impl Refusal {
    pub fn stranger() -> Self {
        Self(StatusCode::UNAUTHORIZED, "run `cofit web` for a new link".into())
    }

    pub fn not_found(what: impl ToString) -> Self {
        Self(StatusCode::NOT_FOUND, what.to_string())
    }

    pub fn not_yet(why: impl ToString) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, why.to_string())
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(reason) => Self::not_yet(reason),
            error => Self(StatusCode::CONFLICT, error.to_string()),
        }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}

impl Web {
    pub fn desk(&self, analyst: PublicKey) -> Desk {
        Desk { coordinator: self.coordinator.clone(), charter: self.charter.clone(), analyst }
    }
}

fn bearer(headers: &HeaderMap) -> &str {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    value.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default()
}

impl FromRequestParts<Arc<Web>> for Desk {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, web: &Arc<Web>) -> Answer<Self> {
        let analyst = web.access.holder(bearer(&parts.headers), SystemTime::now());
        Ok(web.desk(analyst.ok_or_else(Refusal::stranger)?))
    }
}

/// The rows of the scan that the path names.
struct Rows(Arc<Web>, Arc<Mirror>);

impl FromRequestParts<Arc<Web>> for Rows {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, web: &Arc<Web>) -> Answer<Self> {
        let desk = Desk::from_request_parts(parts, web).await?;
        let Path(id) = Path::from_request_parts(parts, web).await.map_err(Refusal::not_found)?;
        Ok(Self(web.clone(), web.shelf.look_at(ScanId(id), desk).await?))
    }
}

impl Rows {
    /// Computes away from the threads that run the scans.
    async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Contents) -> T + Send + 'static,
    ) -> Answer<T> {
        let contents = self.1.contents.get().ok_or_else(|| Refusal::not_yet("still loading"))?;
        let turn = self.0.queries.clone().acquire_owned().await;
        let contents = contents.clone().read_owned().await;
        let answer = tokio::task::spawn_blocking(move || (query(&contents), drop(turn)).0);
        answer.await.map_err(Refusal::not_yet)
    }
}

async fn sign_in(State(web): State<Arc<Web>>, headers: HeaderMap) -> Answer<String> {
    let analyst = web.access.redeem(bearer(&headers), Purpose::SignIn);
    let analyst = analyst.ok_or_else(Refusal::stranger)?;
    tracing::info!(%analyst, "signed in to the web page");
    Ok(web.access.pass(analyst, SystemTime::now()))
}

async fn download_ticket(State(web): State<Arc<Web>>, desk: Desk) -> String {
    web.access.ticket(desk.analyst, Purpose::Download)
}

async fn consortium(mut desk: Desk) -> Answer {
    let (overview, scans) = (desk.overview().await?, desk.list().await?);
    Ok(Json(json!({
        "name": desk.charter.name,
        "analyst": desk.charter.analyst_with_key(&desk.analyst).map(|analyst| &analyst.name),
        "sites": overview.sites,
        "scans": scans,
    })))
}

async fn scan(rows: Rows) -> Answer {
    let describe = |Contents { results, genome, sketch, summary, is_whole, .. }: &Contents| {
        let loci = summary.loci.iter().take(MAX_LOCI).map(
            |locus| json!({ "lead": row(results, locus.lead), "significant": locus.significant }),
        );
        json!({
            "loaded": results.published(),
            "is_whole": is_whole,
            "provenance": results.provenance.fields,
            "people": results.full_site_set().map(|cohort| cohort.people),
            "genome": genome,
            "bands": sketch.bands(),
            "tally": summary.tally,
            "inflation": summary.inflation,
            "locus_count": summary.loci.len(),
            "loci": loci.collect::<Vec<_>>(),
        })
    };
    let trouble = lock(&rows.1.trouble).clone();
    Ok(Json(json!({ "trouble": trouble, "results": rows.read(describe).await.ok() })))
}

/// Each point as its variant's number, its position and -log10 p: u32, u32 and f32, little-endian.
async fn points(rows: Rows, Query(view): Query<View>) -> Answer<Vec<u8>> {
    rows.read(move |Contents { results, genome, sketch, .. }| {
        let points = sketch.points(genome, results, view).into_iter();
        let words = points.flat_map(|at| [at.variant, at.position, (at.log10p as f32).to_bits()]);
        words.flat_map(u32::to_le_bytes).collect()
    })
    .await
}

#[derive(Deserialize)]
struct Number {
    number: VariantIndex,
}

async fn variant(rows: Rows, Query(Number { number }): Query<Number>) -> Answer {
    let found = rows.read(move |Contents { results, .. }| {
        (number < results.list.len()).then(|| Json(row(results, number)))
    });
    found.await?.ok_or_else(|| Refusal::not_found("there is no such variant"))
}

#[derive(Deserialize)]
struct Search {
    query: String,
}

async fn find(rows: Rows, Query(Search { query }): Query<Search>) -> Answer {
    let found = rows.read(move |Contents { results, genome, .. }| {
        Json(match search(&results.list, genome, &query) {
            Some(Found::Variant(variant)) => json!({ "variant": row(results, variant) }),
            Some(Found::Region { from, to }) => json!({ "region": [from, to] }),
            None => json!({}),
        })
    });
    found.await
}

fn row(results: &Results, number: VariantIndex) -> Value {
    let (variant, standing) = (results.list.get(number), results.get(number));
    json!({
        "number": number,
        "chromosome": variant.chromosome,
        "position": variant.position,
        "id": variant.id,
        "reference": variant.reference,
        "alternate": variant.alternate,
        "status": standing.status(),
        "sites": standing.cohort().map(|cohort| &cohort.sites),
        "calls": standing.calls(),
        "estimate": standing.estimate(),
    })
}
