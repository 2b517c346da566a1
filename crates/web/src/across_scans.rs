//! Finds one variant's row in every scan, or each scan's strongest variant in a gene or region.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cofit_client::snapshot;
use cofit_core::{Digest, SiteSet, VariantIndex};
use cofit_genotypes::VariantList;
use cofit_protocol::ScanRows;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use cofit_report::VariantStatus;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::AppState;
use crate::builds::{Build, differ};
use crate::coverage::{Coverage, Gaps};
use crate::description::row;
use crate::error::HttpError;
use crate::genome::{lay_out, variants_between};
use crate::ledger_rows::published_row;
use crate::local_client::LocalClient;
use crate::meant_variant::MeantVariant;
use crate::scan_index::ScanIndex;
use crate::search::{SearchResult, alleles_at, by_position, search};

/// The most variants in a region, which is read from every scan's index.
const MAX_REGION_VARIANTS: usize = 100_000;
/// How many scans' rows are read at once, so that the ledger's round trips overlap. It was not tuned.
const MAX_CONCURRENT_READS: usize = 4;

/// What a query has matched in the freezes that were searched so far.
#[derive(Default, serde::Serialize)]
pub(crate) struct Matches {
    /// A row for each scan that asked for any of the variants, with its id as `scan`, and its `gaps`.
    rows: Vec<Value>,
    /// The tests between the strata of each study that has some, if the rows are of one variant.
    strata: Vec<Value>,
    /// The variant that all rows are of, unless the query names a gene or region.
    variant: Option<Value>,
    /// The variants at the query's position, if there are several.
    alleles: Vec<Value>,
    /// The region around the gene that the query names, if it names one.
    gene_region: Option<String>,
    /// Why some scans could not be searched for that gene.
    why_no_genes: Option<String>,
    /// The build of the query's positions.
    build: Build,
    /// The number of scans that are left out because they are on another build.
    on_other_build: usize,
    /// The number of scans that a region's rows leave out, because they have no index yet.
    unindexed: usize,
    /// The number of scans that are left out because their rows are in archives.
    retired: usize,
    /// The number of scans that are left out because they failed a check.
    doubted: usize,
    is_found: bool,
}

/// The variants of one list that a query covers.
struct Found {
    variants: Range<VariantIndex>,
    /// Those variants, if they are several at one position.
    alleles: Vec<VariantIndex>,
    is_one_variant: bool,
    is_by_position: bool,
}

/// A freeze, and its scans that have rows or ought to.
struct FreezeScans {
    digest: Digest,
    build: Build,
    scans: Vec<ScanStatus>,
}

/// Searches the scans of every freeze. The newest one that knows the query decides what is meant, unless
/// another has a variant with this `id` there.
pub(crate) async fn find(
    state: &Arc<AppState>,
    client: LocalClient,
    query: String,
    id: Option<String>,
) -> Result<Matches, HttpError> {
    let mut scans = client.clone().list().await?;
    let (mut retired, mut doubted) = (0, 0);
    scans.retain(|scan| {
        match scan.rows() {
            ScanRows::Retired => retired += 1,
            ScanRows::Doubted => doubted += usize::from(scan.variants > 0),
            ScanRows::DryRun | ScanRows::Fit | ScanRows::NeverRan => {}
            ScanRows::Growing => return scan.published > 0,
            ScanRows::Stopped | ScanRows::Reduced | ScanRows::Whole => return true,
        }
        false
    });
    let freezes = newest_freezes_first(state, &client, scans).await?;
    let gene_region = state.genes.region_of(&query);
    let asked = gene_region.clone().unwrap_or(query);
    let mut matches = Matches { gene_region, retired, doubted, ..Matches::default() };
    let mut meant = None;
    for FreezeScans { digest, build, scans } in &freezes {
        if let Some(conflict) = matches.gene_region.as_ref().and(state.genes.conflict_with(build)) {
            matches.why_no_genes = Some(conflict);
            matches.on_other_build += scans.len();
            continue;
        }
        let list = state.cache.list(*digest, client.clone()).await?;
        let (searched, asked) = (list.clone(), asked.clone());
        let Some(found) = state.compute(move || variants_matching(&searched, &asked)).await? else {
            continue;
        };
        if found.is_one_variant && (!matches.is_found || meant.is_some()) {
            let variant = list.get(found.variants.start);
            let has_id = id.as_ref().is_none_or(|id| id == variant.id);
            if has_id || meant.is_none() {
                let mut heading = row(&list, found.variants.start, VariantStatus::Unasked);
                state.genes.annotate(&mut heading, build);
                (matches.variant, matches.build, matches.is_found) =
                    (Some(heading), build.clone(), true);
                meant = Some(MeantVariant::new(variant, build.clone()));
            }
            if has_id {
                break;
            }
        } else if meant.is_some() {
            continue;
        } else if found.is_by_position && differ(&matches.build, build) {
            matches.on_other_build += scans.len();
        } else {
            if !matches.is_found {
                let allele = |&number: &_| row(&list, number, VariantStatus::Unasked);
                matches.alleles = found.alleles.iter().map(allele).collect();
            }
            matches.is_found = true;
            matches.build = matches.build.or(build.clone().filter(|_| found.is_by_position));
            matches.add_strongest(state, &client, scans.clone(), &list, found.variants).await?;
        }
    }
    let Some(meant) = meant.map(Arc::new) else { return Ok(matches) };
    for FreezeScans { digest, build, scans } in freezes {
        let (list, is_other) =
            (state.cache.list(digest, client.clone()).await?, differ(&matches.build, &build));
        let (searched, meant) = (list.clone(), meant.clone());
        match state.compute(move || meant.find_in(&searched, &build)).await? {
            Some(variant) => matches.add_rows(state, &client, scans, &list, variant).await?,
            None if is_other => matches.on_other_build += scans.len(),
            None => {}
        }
    }
    Ok(matches)
}

async fn newest_freezes_first(
    state: &AppState,
    client: &LocalClient,
    scans: Vec<ScanStatus>,
) -> Result<Vec<FreezeScans>, HttpError> {
    let (mut freezes, mut places) = (Vec::new(), BTreeMap::new());
    for scan in scans.into_iter().rev() {
        let place = *places.entry(scan.freeze).or_insert(freezes.len());
        if place == freezes.len() {
            let build = state.builds.get(client.clone(), scan.freeze).await?;
            freezes.push(FreezeScans { digest: scan.freeze, build, scans: Vec::new() });
        }
        freezes[place].scans.push(scan);
    }
    Ok(freezes)
}

fn variants_matching(list: &VariantList, query: &str) -> Option<Found> {
    let genome = lay_out(list);
    let found = search(list, &genome, query)?;
    let (variants, is_one_variant) = match found {
        SearchResult::Variant(variant) => (variant..variant + 1, true),
        SearchResult::Region { from, to } => (variants_between(&genome, list, from, to), false),
    };
    Some(Found {
        variants,
        alleles: alleles_at(list, &genome, &found),
        is_one_variant,
        is_by_position: by_position(list, &genome, query.trim()).is_some(),
    })
}

/// Returns what a scan lacks among `variants`. Without an index, they must all have a row on `row_sites`,
/// or none of them a row.
async fn gaps_of(
    mut client: LocalClient,
    (scan, index): (&ScanStatus, Option<&ScanIndex>),
    variants: &Range<VariantIndex>,
    row_sites: Option<SiteSet>,
) -> Result<Gaps, HttpError> {
    if let Some(index) = index {
        return Ok(index.head.coverage.gaps(&index.head.asked, variants));
    }
    let scan = snapshot(&mut client, &scan.id).await?;
    Ok(Coverage::of_rows(&scan, row_sites.as_ref()).gaps(&scan.request.body.variants, variants))
}

impl Matches {
    fn push(&mut self, scan: &ScanStatus, mut row: Value, gaps: Gaps) {
        if gaps.asked > 0 {
            (row["scan"], row["gaps"]) = (json!(scan.id), json!(gaps));
            self.rows.push(row);
        }
    }

    async fn add_rows(
        &mut self,
        state: &AppState,
        client: &LocalClient,
        scans: Vec<ScanStatus>,
        list: &VariantList,
        variant: VariantIndex,
    ) -> Result<(), HttpError> {
        let read = |(scan, index): (ScanStatus, Option<Arc<ScanIndex>>)| async move {
            let mut found =
                published_row(state, client.clone(), (&scan.id, index.clone()), list, variant)
                    .await?;
            if let Some(row) = &mut found {
                state.set_aside.mark(client.clone(), (scan.freeze, variant), row).await?;
            }
            let sites = found.as_ref().and_then(|row| SiteSet::deserialize(&row["sites"]).ok());
            let gaps =
                gaps_of(client.clone(), (&scan, index.as_deref()), &(variant..variant + 1), sites)
                    .await?;
            let is_refused = scan.state == ScanState::Incomplete;
            let otherwise =
                if is_refused { VariantStatus::Refused } else { VariantStatus::Pending };
            Ok::<_, HttpError>((scan, found.unwrap_or_else(|| row(list, variant, otherwise)), gaps))
        };
        let reads = stream::iter(state.with_indexes(scans).await?).map(read);
        let found: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let rows = Vec::from_iter(found.iter().map(|(scan, row, _)| (scan, row)));
        self.strata.extend(crate::strata::tests(client.clone(), &rows).await?);
        found.into_iter().for_each(|(scan, row, gaps)| self.push(&scan, row, gaps));
        Ok(())
    }

    async fn add_strongest(
        &mut self,
        state: &Arc<AppState>,
        client: &LocalClient,
        scans: Vec<ScanStatus>,
        list: &VariantList,
        variants: Range<VariantIndex>,
    ) -> Result<(), HttpError> {
        if variants.len() > MAX_REGION_VARIANTS {
            return Err(HttpError::bad_request(format!(
                "that region has over {MAX_REGION_VARIANTS} variants; narrow it, or open one scan"
            )));
        }
        for (scan, index) in state.with_indexes(scans).await? {
            let (indexes, own, wanted) =
                (state.cache.indexes.clone(), index.clone(), variants.clone());
            let read = move || {
                let index = own?;
                index.read_points(wanted).map_err(|error| indexes.discard(&index, error)).ok()
            };
            let Some(points) = state.compute(read).await?.or((scan.published == 0).then(Vec::new))
            else {
                self.unindexed += 1;
                continue;
            };
            let top = points.iter().max_by(|a, b| a.log10p.total_cmp(&b.log10p));
            let strongest = top.map_or(json!({}), |top| {
                let mut row = row(list, top.variant, VariantStatus::Unasked);
                (row["status"], row["estimate"]) = (json!("OK"), json!({ "log10p": top.log10p }));
                row
            });
            let gaps = gaps_of(client.clone(), (&scan, index.as_deref()), &variants, None).await?;
            self.push(&scan, strongest, gaps);
        }
        Ok(())
    }
}
