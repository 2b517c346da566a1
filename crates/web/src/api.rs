//! The HTTP API that the page calls.
//!
//! A handler that takes a [`LocalClient`] or [`ScanView`] runs only if the request has a valid
//! session token.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, header};
use axum::routing::{get, post};
use axum::{Json, Router};
use cofit_client::stepwise;
use cofit_core::VariantIndex;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::ScanStatus;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::access::TokenPurpose;
use crate::across_scans::{self, Matches};
use crate::changes::Changes;
use crate::error::HttpError;
use crate::genome::{lay_out, variants_between};
use crate::local_client::LocalClient;
use crate::plot_index::Viewport;
use crate::scan_view::ScanView;
use crate::search::{SearchResult, alleles_at, search};
use crate::{AppState, download};

type ApiResult<T = Json<Value>> = Result<T, HttpError>;

pub(crate) fn routes() -> Router<Arc<AppState>> {
    Router::new()
        .route("/api/pass", post(sign_in))
        .route("/api/ticket", post(download_token))
        .route("/api/consortium", get(consortium))
        .route("/api/traits", get(traits))
        .route("/api/search", get(search_all))
        .route("/api/genes", get(genes))
        .route("/api/scans/{id}", get(scan))
        .route("/api/scans/{id}/points", get(points))
        .route("/api/scans/{id}/variant", get(variant))
        .route("/api/scans/{id}/search", get(search_one))
        .route("/api/scans/{id}/signals", get(signals))
        .route("/api/scans/{id}/coloc", get(coloc))
        .route("/api/scans/{id}/terms", get(terms))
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

/// Opens the scan that the request's path names.
impl FromRequestParts<Arc<AppState>> for ScanView {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<AppState>) -> ApiResult<Self> {
        let client = LocalClient::from_request_parts(parts, state).await?;
        let Path(id) =
            Path::from_request_parts(parts, state).await.map_err(HttpError::not_found)?;
        Self::open(state.clone(), client, &ScanId(id)).await
    }
}

async fn sign_in(State(state): State<Arc<AppState>>, headers: HeaderMap) -> ApiResult<String> {
    let (shared, token) = (state.clone(), bearer(&headers).to_owned());
    let analyst =
        state.compute(move || shared.access.redeem_link(&token, SystemTime::now())).await?;
    let analyst = analyst.ok_or_else(HttpError::unauthorised)?;
    tracing::info!(%analyst, "signed in to the web page");
    let indexes = state.cache.indexes.clone();
    state.compute(move || indexes.create()).await?;
    Ok(state.access.issue_session(analyst, SystemTime::now()))
}

async fn download_token(State(state): State<Arc<AppState>>, client: LocalClient) -> String {
    state.access.issue_token(client.analyst(), TokenPurpose::Download)
}

/// The versions of the lists that the page has, and the scan that it shows.
#[derive(Default, Deserialize)]
#[serde(default)]
struct PollQuery {
    sites: u64,
    scans: u64,
    headlines: u64,
    scan: String,
}

/// Returns the changes of the sites and of the scans, and the whole status of one scan.
async fn consortium(
    State(state): State<Arc<AppState>>,
    mut client: LocalClient,
    Query(known): Query<PollQuery>,
) -> ApiResult {
    let (overview, scans) = (client.overview().await?, client.known_scans().await?);
    let (shared, analyst) = (state.clone(), client.analyst());
    let describe = move || {
        let sites = overview.sites.iter().map(|it| (it.name.to_string(), fields_of(json!(it))));
        let listed = scans.iter().map(|scan| (scan.id.0.clone(), listed_fields(scan)));
        Json(json!({
            "name": client.charter.name,
            "analyst": client.charter.analyst_with_key(&analyst).map(|analyst| &analyst.name),
            "sites": shared.lists.sites.update(sites.collect(), known.sites),
            "scans": shared.lists.scans.update(listed.collect(), known.scans),
            "shown": scans.iter().find(|scan| scan.id.0 == known.scan).map(shown_fields),
            "why_no_genes": shared.genes.get().err(),
        }))
    };
    state.compute(describe).await
}

/// Returns what the page's lists show of a scan. Its waits and its traffic change every second, even while
/// it is queued, and so are left out.
fn listed_fields(scan: &ScanStatus) -> Map<String, Value> {
    fields_of(json!({
        "name": scan.name,
        "phenotype": scan.phenotype,
        "model": scan.model,
        "analyst": scan.analyst,
        "study": scan.study,
        "is_step": scan.name.as_deref().is_some_and(stepwise::is_scan_name),
        "state": scan.state,
        "rows": scan.rows(),
        "was_reduced": scan.was_reduced,
        "unconfirmed": scan.unconfirmed,
        "priority": scan.priority,
        "dry_run": scan.dry_run,
        "variants": scan.variants,
        "people": scan.people,
        "cases": scan.cases,
        "published": scan.published,
        "seconds_left": scan.seconds_left,
    }))
}

/// Returns all that a scan's own page shows of its status.
fn shown_fields(scan: &ScanStatus) -> Map<String, Value> {
    let mut fields = fields_of(json!(scan));
    fields.extend(fields_of(json!({
        "rows": scan.rows(),
        "rows_despite_checks": scan.rows_despite_checks(),
        "checks": scan.checks.to_string(),
        "why_doubted": scan.why_doubted(),
    })));
    fields
}

fn fields_of(object: Value) -> Map<String, Value> {
    match object {
        Value::Object(fields) => fields,
        _ => Map::new(),
    }
}

/// Returns the changes of each indexed scan's strongest variant, number of loci and inflation.
async fn traits(
    State(state): State<Arc<AppState>>,
    mut client: LocalClient,
    Query(known): Query<PollQuery>,
) -> ApiResult<Json<Changes>> {
    let (scans, shared) = (state.with_indexes(client.known_scans().await?).await?, state.clone());
    let mut builds = BTreeMap::new();
    for freeze in
        BTreeSet::from_iter(scans.iter().filter(|it| it.1.is_some()).map(|it| it.0.freeze))
    {
        builds.insert(freeze, state.builds.get(client.clone(), freeze).await?);
    }
    let headlines = move || {
        let headlines = scans.into_iter().map(|(status, index)| {
            let headline = index.and_then(|index| {
                let mut headline = serde_json::from_str::<Value>(&index.head.headline).ok()?;
                shared.genes.annotate(&mut headline["top"], &builds[&status.freeze]);
                Some(fields_of(headline))
            });
            (status.id.0, headline.unwrap_or_default())
        });
        Json(shared.lists.headlines.update(headlines.collect(), known.headlines))
    };
    state.compute(headlines).await
}

#[derive(Deserialize)]
struct RegionQuery {
    chromosome: String,
    first: u32,
    last: u32,
}

async fn genes(
    State(state): State<Arc<AppState>>,
    _: LocalClient,
    Query(RegionQuery { chromosome, first, last }): Query<RegionQuery>,
) -> ApiResult {
    let genes = state.genes.get().map_err(HttpError::unavailable)?;
    Ok(Json(json!(genes.overlapping(&chromosome, first, last))))
}

async fn scan(scan: ScanView) -> ApiResult {
    let (mut description, genes) = (scan.description().await, scan.state.genes.clone());
    let build = scan.build().await?;
    description["why_no_genes"] = json!(genes.conflict_with(&build));
    let annotate = move || {
        let loci = description.pointer_mut("/results/loci").and_then(Value::as_array_mut);
        loci.into_iter().flatten().for_each(|locus| genes.annotate(&mut locus["lead"], &build));
        Json(description)
    };
    scan.state.compute(annotate).await
}

/// Returns each point as its variant's index, its position and its -log10 p: a little-endian `u32`,
/// `u32` and `f32`.
async fn points(scan: ScanView, Query(view): Query<Viewport>) -> ApiResult<Vec<u8>> {
    let points = scan.points(view).await?.into_iter();
    let words = points.flat_map(|at| [at.variant, at.position, (at.log10p as f32).to_bits()]);
    Ok(words.flat_map(u32::to_le_bytes).collect())
}

#[derive(Deserialize)]
struct VariantQuery {
    number: VariantIndex,
}

async fn variant(scan: ScanView, Query(VariantQuery { number }): Query<VariantQuery>) -> ApiResult {
    Ok(Json(annotated_row(&scan, number).await?))
}

async fn annotated_row(scan: &ScanView, number: VariantIndex) -> ApiResult<Value> {
    let mut row = scan.row(number).await?;
    scan.state.genes.annotate(&mut row, &scan.build().await?);
    Ok(row)
}

#[derive(Deserialize)]
struct LocusQuery {
    locus: usize,
}

async fn signals(scan: ScanView, Query(LocusQuery { locus }): Query<LocusQuery>) -> ApiResult {
    Ok(Json(scan.signals(locus).await?))
}

/// Returns the name and the estimate of each covariate.
async fn terms(mut client: LocalClient, Path(id): Path<String>) -> ApiResult {
    let scan = cofit_client::snapshot(&mut client, &ScanId(id)).await?.despite_checks();
    let fit = cofit_client::fit(&mut client, &scan).await?;
    Ok(Json(json!(fit.ok_or_else(|| HttpError::not_found("the scan has no fit"))?.terms)))
}

#[derive(Deserialize)]
struct ColocQuery {
    locus: usize,
    other: String,
}

async fn coloc(scan: ScanView, Query(ColocQuery { locus, other }): Query<ColocQuery>) -> ApiResult {
    Ok(Json(scan.coloc(locus, &ScanId(other)).await?))
}

#[derive(Deserialize)]
struct SearchQuery {
    query: String,
    /// The ID of the variant at the query's place, which tells apart two builds' variants there.
    id: Option<String>,
}

async fn search_one(
    scan: ScanView,
    Query(SearchQuery { query, .. }): Query<SearchQuery>,
) -> ApiResult {
    let (list, gene_region) = (scan.list().await?, scan.state.genes.region_of(&query));
    let conflict = scan.state.genes.conflict_with(&scan.build().await?);
    if let Some(conflict) = conflict.filter(|_| gene_region.is_some()) {
        return Ok(Json(json!({ "why_no_genes": conflict })));
    }
    let query = gene_region.clone().unwrap_or(query);
    let find = move || {
        let genome = lay_out(&list);
        let found = search(&list, &genome, &query)?;
        // The locus that holds a region's middle variant may have its lead outside the region.
        let middle = match found {
            SearchResult::Region { from, to } => variants_between(&genome, &list, from, to),
            SearchResult::Variant(_) => 0..0,
        };
        let middle = (!middle.is_empty()).then(|| middle.start.midpoint(middle.end));
        Some((alleles_at(&list, &genome, &found), middle, found))
    };
    Ok(Json(match scan.state.compute(find).await? {
        Some((.., SearchResult::Variant(number))) => {
            json!({ "variant": annotated_row(&scan, number).await? })
        }
        Some((numbers, middle, SearchResult::Region { from, to })) => {
            let mut alleles = Vec::new();
            for number in numbers {
                alleles.push(annotated_row(&scan, number).await?);
            }
            json!({ "region": [from, to], "alleles": alleles, "middle": { "number": middle } })
        }
        None => json!({ "gene_region": gene_region }),
    }))
}

async fn search_all(
    State(state): State<Arc<AppState>>,
    client: LocalClient,
    Query(SearchQuery { query, id }): Query<SearchQuery>,
) -> ApiResult<Json<Matches>> {
    Ok(Json(across_scans::find(&state, client, query, id).await?))
}
