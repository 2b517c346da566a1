//! The part of the freeze that compares the strands of the sites' A/T and C/G SNPs.

use std::ops::Range;

use cofit_core::{SecureSum, SiteSet, VariantIndex};
use cofit_disclosure::VariantEligibility;
use cofit_qc::{StrandVariant, StrandVerdict, compare_strands};

use super::{DeclineReason, GatewayState, variant_list};
use crate::gateway::worker_pool::SiteManifest;
use cofit_worker::list_query::ListQuery;

const REMEDY: &str = "should put its genotype files on the forward strand, or set \
    `exclude_palindromic = true` under `[genotypes]` (if it imputes, name those SNPs in its \
    `exclude` file), and run `cofit import`; then run `cofit freeze` \
    again";
const NO_LIST: &str = "no site can read this freeze's variant list, so the strands of the sites' \
    SNPs cannot be compared. At least one site should put that list back where `variants` in its \
    settings names it, or add `[genotypes]` with that setting and restart; then run `cofit freeze` again";

/// Declines if this site's A/T and C/G SNPs are on another strand than the others'. It asks only
/// about the variants that the `census` found at enough sites.
pub(super) async fn check(
    site: &GatewayState,
    manifest: &SiteManifest,
    sites: &SiteSet,
    census: &VariantEligibility,
    autosomes: Range<VariantIndex>,
    sum: &mut impl SecureSum,
) -> Result<(), DeclineReason> {
    if manifest.variants == 0 {
        return Ok(());
    }
    let palindromes = variant_list::ask(site, manifest, ListQuery::Palindromes, sum).await?;
    let palindromes: Vec<u8> = palindromes.ok_or(NO_LIST)?;
    if palindromes.iter().all(|&byte| byte == 0) {
        return Ok(());
    }
    let frequencies = site.pool.rough_frequencies(manifest).await;
    if frequencies.len() != manifest.variants as usize {
        return Err("its workers described too few or too many variants".into());
    }
    let describe = |variant| StrandVariant {
        variant,
        is_palindromic: palindromes
            .get(variant as usize / 8)
            .is_some_and(|byte| byte >> (variant % 8) & 1 == 1),
        // A site must abstain before its commoner allele can turn on one person.
        frequency: frequencies[variant as usize]
            .map(|rough| if autosomes.contains(&variant) { rough } else { rough.if_haploid() }),
    };
    let variants = (0..manifest.variants).filter(|&variant| census.carried_widely(variant));
    let secret = site.identity().keyed_digest("cofit strand votes", &manifest.digest.0);
    match compare_strands(variants.map(describe), secret, sum).await {
        StrandVerdict::Agreed => Ok(()),
        // A freeze needs every signature, and the analyst is told which site declined.
        StrandVerdict::Outvoted(indices) if !indices.contains(&sum.site_index()) => Ok(()),
        StrandVerdict::Outvoted(indices) => {
            let named = sites.iter().enumerate().filter(|(index, _)| indices.contains(index));
            let named = Vec::from_iter(named.map(|(_, name)| format!("site {name}")));
            Err(format!(
                "the A/T and C/G SNPs of {} are on another strand than most sites', which would \
                 reverse their effects: their frequencies mirror the others' far more often than \
                 ancestry explains. Such a site {REMEDY}",
                named.join(" and ")
            )
            .into())
        }
        StrandVerdict::Divided => Err(format!(
            "the sites' A/T and C/G SNPs are on different strands, and neither strand has a \
             majority. Each site that cannot confirm its strand against a reference panel {REMEDY}"
        )
        .into()),
    }
}
