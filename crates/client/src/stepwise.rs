//! Describes the conditional scans of a search for signals. The command line submits them, and the web
//! page finds them in the ledger.

use cofit_core::{NamedVariant, VariantIndex};
use cofit_genotypes::VariantList;
use cofit_protocol::analyst::ScanState;
use cofit_protocol::history::{HistoryUpdate, Ruling};
use cofit_protocol::{
    Certified, FitDefinition, OnSiteLoss, Plan, ScanId, ScanLabels, ScanRequest, Selection, Signed,
    SourceInputs, keys, near_duplicate,
};
use cofit_report::signals::{Conditioning, Flag, Region, RegionSpan, Signal};

use crate::reader::{document, snapshot};
use crate::{Analyst, CoordinatorApi, Error};

/// The most variants that [`lacking_names`] gives, which keeps a table's cell readable.
pub const MAX_NAMED_LACKING: usize = 20;

/// Returns the request of the complete scan `source`, labelled so that the sites run it and its
/// conditional scans only on the inputs that it had. Returns `None` if its plan has no pins.
///
/// # Errors
///
/// Fails if the plan cannot be fetched or verified.
pub async fn pinned_request(
    coordinator: &mut impl CoordinatorApi,
    source: &Signed<ScanRequest>,
) -> Result<Option<ScanRequest>, Error> {
    let bytes = document(coordinator, keys::plan(&source.id(), &source.body.sites)).await?;
    let plan = Certified::<Plan>::from_bytes(&bytes)?;
    let definition = Some(plan.definition()).filter(|&it| it != FitDefinition::FIRST);
    let pins = plan
        .verify_outline(coordinator.charter())?
        .pins
        .map(|pins| pins.inputs())
        .filter(|pins| !pins.is_empty());
    Ok(pins.map(|pins| {
        let chromosomes = source.body.analysis.segments.iter().map(|it| it.chromosome).collect();
        let inputs = SourceInputs { scan: source.digest(), chromosomes, pins, definition };
        let labels = ScanLabels { source: Some(inputs), ..ScanLabels::default() };
        ScanRequest { labels, ..source.body.clone() }
    }))
}

/// Returns the scan that any analyst has submitted for each of a search's `requests`, or `None` if one has none.
/// A complete scan goes before the others.
///
/// # Errors
///
/// Fails if no coordinator answers, or if a scan's request does not verify.
pub async fn earlier_steps(
    analyst: &mut Analyst,
    requests: &[ScanRequest],
) -> Result<Option<Vec<ScanId>>, Error> {
    let names = std::collections::BTreeSet::from_iter(
        requests.iter().filter_map(|it| it.labels.name.clone()),
    );
    let mut scans =
        analyst.find_scans(&cofit_protocol::ScanFilter::Meant(names.into_iter().collect())).await?;
    scans.retain(|scan| requests.iter().any(|it| it.labels.name == scan.name));
    scans.sort_by_key(|scan| scan.state != ScanState::Complete);
    let mut ids = vec![None; requests.len()];
    for scan in scans {
        let known = snapshot(analyst, &scan.id).await?.request.body;
        let is_same = |it: &ScanRequest| {
            it.labels.request_key == known.labels.request_key && it.asks_the_same_as(&known)
        };
        for (id, _) in ids.iter_mut().zip(requests).filter(|it| is_same(it.1)) {
            id.get_or_insert_with(|| scan.id.clone());
        }
    }
    Ok(ids.into_iter().collect())
}

/// Returns the name of every conditional scan of a locus, which is counted from one.
pub fn scan_name(source: &ScanId, locus: usize) -> String {
    format!("locus {locus} of {source}")
}

/// Returns the name of a [`repeat_request`].
pub fn repeat_name(source: &ScanId) -> String {
    format!("loci of {source}")
}

/// Returns the id of the scan that a step with this name follows, if it is a name that [`scan_name`] or
/// [`repeat_name`] gives.
pub fn source_in_name(name: &str) -> Option<&str> {
    let (step, source) = name.split_once(" of ")?;
    let is_id = source.len() == ScanId::DIGITS && source.bytes().all(|it| it.is_ascii_hexdigit());
    let is_locus = step.strip_prefix("locus ").is_some_and(|it| it.parse::<usize>().is_ok());
    (is_id && (is_locus || step == "loci")).then_some(source)
}

/// Returns whether `name` is that of a step of a search.
pub fn is_scan_name(name: &str) -> bool {
    source_in_name(name).is_some()
}

/// Names a conditioning variant. One that a coordinator's refusal proposes may be beyond the list.
pub fn variant_name(list: &VariantList, variant: VariantIndex) -> String {
    match variant < list.len() {
        true => list.get(variant).positional_id(),
        false => format!("number {variant}"),
    }
}

/// Names a member of a credible set by its ID, unless another variant at its position has that too.
pub fn member_name(list: &VariantList, index: VariantIndex) -> String {
    let variant = list.get(index);
    let is_here = |other: &VariantIndex| list.get(*other).position == variant.position;
    let before = (0..index).rev().take_while(is_here);
    let mut others = before.chain((index + 1..list.len()).take_while(is_here));
    match others.any(|other| list.get(other).id == variant.id) {
        true => variant.positional_id(),
        false => variant.id_or_position(),
    }
}

/// Names the variants that a signal's set lacks. A dense list has thousands, so only [`MAX_NAMED_LACKING`]
/// are named: those that only a conditional scan lacks, and then the nearest to the lead.
pub fn lacking_names(list: &VariantList, signal: &Signal) -> Vec<String> {
    let mut lacking = Vec::from_iter(&signal.lacking);
    lacking.sort_by_key(|&(&variant, &why)| {
        (why != Flag::NoStepRow, list.position(variant).abs_diff(list.position(signal.lead)))
    });
    lacking.iter().take(MAX_NAMED_LACKING).map(|it| member_name(list, *it.0)).collect()
}

/// Returns the request that fits the `regions` of `source` again, in whatever data the sites have now. A search
/// starts from that scan once people have withdrawn.
pub fn repeat_request(source: &ScanRequest, regions: &[RegionSpan]) -> ScanRequest {
    let mut analysis = source.analysis.clone();
    (analysis.options.heterogeneity, analysis.options.case_frequencies) = (false, false);
    analysis.options.masks = false;
    ScanRequest {
        nonce: crate::fresh_nonce(),
        analysis,
        variants: source.variants.within(regions.iter().map(|it| it.variants.clone())),
        on_site_loss: OnSiteLoss::Refuse,
        labels: ScanLabels { allows_site_differences: true, ..ScanLabels::default() },
        ..source.clone()
    }
}

/// Returns the request for the next step of `region`. It has the model of `source`, which is a
/// [`pinned_request`], and conditions on `given` as well.
pub fn conditional_request(
    source: &ScanRequest,
    list: &VariantList,
    region: &Region,
    given: &Conditioning,
) -> ScanRequest {
    let step = region.step(given);
    let variants = Selection::from_iter(step.variants);
    let mut analysis = source.analysis.clone();
    analysis.full_newton |= step.is_refit;
    let named = |&variant: &_| NamedVariant { variant, name: variant_name(list, variant) };
    analysis.conditioning.extend(given.iter().map(named));
    (analysis.options.heterogeneity, analysis.options.case_frequencies) = (false, false);
    analysis.options.masks = false;
    analysis.segments.retain(|segment| {
        segment.hemizygous
            || variants.overlaps(&segment.variants)
            || analysis.conditioning.iter().any(|it| segment.variants.contains(&it.variant))
    });
    let (nonce, on_site_loss) = (crate::fresh_nonce(), OnSiteLoss::Refuse);
    ScanRequest { nonce, analysis, variants, on_site_loss, ..source.clone() }
}

/// Returns whether `reason` names a substitute, and the sites have signed it as their refusal of scan `id`. A
/// coordinator could otherwise choose the variants on which a search conditions.
///
/// # Errors
///
/// Fails if the record that `reason` names cannot be fetched or verified.
pub async fn has_signed_substitute(
    coordinator: &mut impl CoordinatorApi,
    id: &ScanId,
    reason: &str,
) -> Result<bool, Error> {
    let Some((words, update)) = near_duplicate::split_record(reason) else { return Ok(false) };
    let bytes = document(coordinator, keys::history_update(&update)).await?;
    let update =
        Certified::<HistoryUpdate>::from_bytes(&bytes)?.verify_published(coordinator.charter())?;
    let request = snapshot(coordinator, id).await?.request;
    let decision =
        request.body.sites.is_subset(&update.sites).then(|| update.into_decision(request.digest()));
    Ok(decision
        .flatten()
        .is_some_and(|it| matches!(it.ruling, Ruling::Refused(signed) if signed == words)))
}

/// Tells `region` that the scan on `given` was refused. Returns whether an earlier conditioning variant
/// can stand in, so that the search goes on.
pub fn note_refusal(region: &mut Region, given: Conditioning, reason: &str) -> bool {
    let pair = near_duplicate::variants_in(reason)
        .filter(|(refused, earlier)| given.contains(refused) && !given.contains(earlier));
    let goes_on = pair.is_some_and(|(refused, earlier)| region.substitute(refused, earlier));
    if !goes_on {
        region.add_refusal(given);
    }
    goes_on
}
