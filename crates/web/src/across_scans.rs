//! Finds one variant's row in every scan, or each scan's strongest variant in a gene or region.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cofit_core::{Digest, VariantIndex};
use cofit_genotypes::{Variant, VariantList};
use cofit_protocol::analyst::ScanStatus;
use cofit_report::VariantStatus;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use crate::AppState;
use crate::description::row;
use crate::error::HttpError;
use crate::genome::{lay_out, variants_between};
use crate::ledger_rows::published_row;
use crate::local_client::LocalClient;
use crate::search::{SearchResult, search};

/// The most variants in a region, which is read from every scan's index.
const MAX_REGION_VARIANTS: usize = 100_000;
/// How many scans' rows are read at once, so that the ledger's round trips overlap. It was not tuned.
const MAX_CONCURRENT_READS: usize = 4;

/// What a query has matched in the freezes that were searched so far.
#[derive(Default, serde::Serialize)]
pub(crate) struct Matches {
    /// Each scan's row, with the scan's id as `scan`.
    rows: Vec<Value>,
    /// The variant that all rows are of, unless the query names a gene or region.
    variant: Option<Value>,
    /// The region around the gene that the query names, if it names one.
    gene_region: Option<String>,
    /// The number of scans that a region's rows leave out, because they have no index yet.
    unindexed: usize,
    is_found: bool,
}

/// The one variant that a query names.
struct MeantVariant {
    /// Its position and alleles, as a query.
    place: String,
    reference: String,
    alternate: String,
}

impl MeantVariant {
    fn new(Variant { chromosome, position, reference, alternate, .. }: Variant) -> Self {
        let place = format!("{chromosome}:{position}:{reference}:{alternate}");
        Self { place, reference: reference.into(), alternate: alternate.into() }
    }

    /// Finds it in any freeze's list: at its place, or else by the name that was `asked` for.
    fn find_in(&self, list: &VariantList, asked: &str) -> Option<VariantIndex> {
        let find = |query| variants_matching(list, query).filter(|it| it.1).map(|it| it.0.start);
        let named = find(asked).filter(|&variant| {
            let Variant { reference, alternate, .. } = list.get(variant);
            reference == self.reference && alternate == self.alternate
        });
        // With its alleles the other way round, a variant's effect would have the other sign.
        let at_place = find(&self.place).filter(|&it| list.get(it).alternate == self.alternate);
        let unmoved = named.filter(|&variant| Self::new(list.get(variant)).place == self.place);
        unmoved.or(at_place).or(named)
    }
}

/// Searches the scans of every freeze. The newest one that knows the query decides which variant is meant.
pub(crate) async fn find(
    state: &Arc<AppState>,
    mut client: LocalClient,
    query: String,
) -> Result<Matches, HttpError> {
    let mut by_freeze = BTreeMap::<Digest, (usize, Vec<ScanStatus>)>::new();
    let scans = client.list().await?.into_iter().rev().filter(|scan| scan.published > 0);
    for (age, scan) in scans.enumerate() {
        by_freeze.entry(scan.freeze).or_insert((age, Vec::new())).1.push(scan);
    }
    let mut freezes = Vec::from_iter(by_freeze);
    freezes.sort_by_key(|(_, (age, _))| *age);

    let gene_region = state.genes.region_of(&query);
    let asked = gene_region.clone().unwrap_or(query);
    let mut matches = Matches { gene_region, ..Matches::default() };
    let mut meant = None;
    for (freeze, (_, scans)) in &freezes {
        let list = state.cache.list(*freeze, client.clone()).await?;
        let (searched, asked) = (list.clone(), asked.clone());
        let found = state.compute(move || variants_matching(&searched, &asked)).await?;
        let Some((variants, is_one_variant)) = found else { continue };
        let is_first = !std::mem::replace(&mut matches.is_found, true);
        if is_first && is_one_variant {
            matches.variant = Some(row(&list, variants.start, VariantStatus::Unasked));
            meant = Some(MeantVariant::new(list.get(variants.start)));
            break;
        }
        matches.add_strongest(state, scans.clone(), list, variants).await?;
    }
    if let Some(meant) = meant.map(Arc::new) {
        for (freeze, (_, scans)) in freezes {
            let list = state.cache.list(freeze, client.clone()).await?;
            let (searched, meant, asked) = (list.clone(), meant.clone(), asked.clone());
            if let Some(variant) = state.compute(move || meant.find_in(&searched, &asked)).await? {
                matches.add_rows(state, &client, scans, &list, variant).await?;
            }
        }
    }
    matches.variant.iter_mut().for_each(|variant| state.genes.annotate(variant));
    Ok(matches)
}

/// Returns the variants that a query covers, and whether it names a single variant.
fn variants_matching(list: &VariantList, query: &str) -> Option<(Range<VariantIndex>, bool)> {
    let genome = lay_out(list);
    Some(match search(list, &genome, query)? {
        SearchResult::Variant(variant) => (variant..variant + 1, true),
        SearchResult::Region { from, to } => (variants_between(&genome, list, from, to), false),
    })
}

impl Matches {
    fn push(&mut self, scan: &ScanStatus, mut row: Value) {
        row["scan"] = json!(scan.id);
        self.rows.push(row);
    }

    async fn add_rows(
        &mut self,
        state: &AppState,
        client: &LocalClient,
        scans: Vec<ScanStatus>,
        list: &VariantList,
        variant: VariantIndex,
    ) -> Result<(), HttpError> {
        let read = |(scan, index): (ScanStatus, _)| async move {
            let row = published_row(state, client.clone(), (&scan.id, index), list, variant).await;
            row.map(|row| (scan, row))
        };
        let reads = stream::iter(state.with_indexes(scans).await?).map(read);
        let found: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
        for (scan, row) in found {
            row.into_iter().for_each(|row| self.push(&scan, row));
        }
        Ok(())
    }

    async fn add_strongest(
        &mut self,
        state: &Arc<AppState>,
        scans: Vec<ScanStatus>,
        list: Arc<VariantList>,
        variants: Range<VariantIndex>,
    ) -> Result<(), HttpError> {
        if variants.len() > MAX_REGION_VARIANTS {
            return Err(HttpError::bad_request(format!(
                "that region has over {MAX_REGION_VARIANTS} variants; narrow it, or open one scan"
            )));
        }
        for (scan, index) in state.with_indexes(scans).await? {
            let (indexes, variants) = (state.cache.indexes.clone(), variants.clone());
            let read = move || {
                let index = index?;
                index.read_points(variants).map_err(|error| indexes.discard(&index, error)).ok()
            };
            let Some(points) = state.compute(read).await? else {
                self.unindexed += 1;
                continue;
            };
            if let Some(top) = points.iter().max_by(|a, b| a.log10p.total_cmp(&b.log10p)) {
                let Variant { chromosome, position, id, reference, alternate } =
                    list.get(top.variant);
                let row = json!({
                    "chromosome": chromosome,
                    "position": position,
                    "id": id,
                    "reference": reference,
                    "alternate": alternate,
                    "estimate": { "log10p": top.log10p },
                });
                self.push(&scan, row);
            }
        }
        Ok(())
    }
}
