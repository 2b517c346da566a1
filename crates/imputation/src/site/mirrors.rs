//! Finds the listed indels that may get their mirrors' dosages, because the panel or the list may have
//! the major allele first. The rule is the one for an imported file that does not state REF.

use std::collections::BTreeSet;

use cofit_core::SiteWarning;
use cofit_genotypes::{
    AlleleKind, AlleleMatch, AlleleOrder, Orientation, OrientationVotes, VariantList,
    snps_may_be_by_frequency,
};

use super::finder::VariantFinder;
use super::list_matching::warning_about;
use crate::Error;

/// Returns the list's indices of the indels that cannot be told from their mirrors. `matches` has an
/// entry for each variant of the list, and `votes` are theirs.
pub(super) fn doubtful_mirrors(
    finder: &mut VariantFinder,
    matches: &[Option<AlleleMatch>],
    votes: &OrientationVotes,
) -> Result<Vec<u32>, Error> {
    let orientation = votes.orientation();
    let either_order = Orientation { order: AlleleOrder::Mixed, ..orientation };
    let of_kind = |kind| {
        (0..).zip(matches).filter_map(move |(at, it)| Some((at, it.filter(|it| it.kind == kind)?)))
    };
    let indels =
        of_kind(AlleleKind::Indel).map(|(at, found)| (at, found, found.resolve(either_order).ok()));
    let claims =
        BTreeSet::from_iter(indels.clone().filter_map(|it| it.2).map(|it| (it.index, it.swapped)));
    // The panel has both mirrors, or the list has both and the panel's one record may be either.
    let pairs = Vec::from_iter(indels.filter_map(|(at, found, own)| {
        let is_shared = own.is_some_and(|own| claims.contains(&(own.index, !own.swapped)));
        (is_shared || found.is_mirrored_pair()).then_some(at)
    }));
    if pairs.is_empty() || orientation.order == AlleleOrder::Mixed {
        return Ok(pairs);
    }
    let snps = of_kind(AlleleKind::Snp).filter_map(|(_, found)| found.resolve(orientation).ok());
    let snps = Vec::from_iter(snps.map(|own| own.index));
    let frequency = |number| finder.frequency(number).map(f64::from);
    let is_in_doubt = snps_may_be_by_frequency(&snps, votes.dissent(), frequency)?;
    Ok(if is_in_doubt { pairs } else { Vec::new() })
}

/// Returns the warning about the `doubtful` indels of the list, if there are any.
pub(super) fn mirror_warning(list: &VariantList, doubtful: &[u32]) -> Option<SiteWarning> {
    let verdict = "mirrored indels, such as A>AT and AT>A at one position, were left out, because \
                   its panel does not show which allele is REF; the panel and the variant list \
                   should both have the reference genome's allele first";
    warning_about(list, doubtful, "mirrored indels", verdict)
}
