//! Describes the conditional scans of a search for signals. The command line submits them, and the web
//! page finds them in the ledger.

use cofit_core::{NamedVariant, VariantIndex};
use cofit_genotypes::VariantList;
use cofit_protocol::{OnSiteLoss, ScanId, ScanRequest, Selection, near_duplicate};
use cofit_report::signals::{Conditioning, Region};

/// Returns the name of every conditional scan of a locus, which is counted from one.
pub fn scan_name(source: &ScanId, locus: usize) -> String {
    format!("locus {locus} of {source}")
}

/// Names a conditioning variant. One that a coordinator's refusal proposes may be beyond the list.
pub fn variant_name(list: &VariantList, variant: VariantIndex) -> String {
    match variant < list.len() {
        true => list.get(variant).positional_id(),
        false => format!("number {variant}"),
    }
}

/// Returns the request that scans `region` with the model of `source`, conditioning on `given` as well.
/// It still has the labels of `source`.
pub fn conditional_request(
    source: &ScanRequest,
    list: &VariantList,
    region: &Region,
    given: &Conditioning,
) -> ScanRequest {
    let variants = Selection::from_iter(region.variants.iter().copied());
    let mut analysis = source.analysis.clone();
    let named = |&variant: &_| NamedVariant { variant, name: variant_name(list, variant) };
    analysis.conditioning.extend(given.iter().map(named));
    (analysis.options.heterogeneity, analysis.options.case_frequencies) = (false, false);
    analysis.segments.retain(|segment| {
        segment.hemizygous
            || variants.overlaps(&segment.variants)
            || analysis.conditioning.iter().any(|it| segment.variants.contains(&it.variant))
    });
    let (nonce, on_site_loss) = (crate::fresh_nonce(), OnSiteLoss::Refuse);
    ScanRequest { nonce, analysis, variants, on_site_loss, ..source.clone() }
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
