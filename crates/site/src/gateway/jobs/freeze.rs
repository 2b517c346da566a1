//! The freeze job, which pins the genotypes on which later scans run.

use cofit_core::{SecureSum, SiteSet};
use cofit_disclosure::{VariantCounts, take_census};
use cofit_genotypes::VariantSummary;
use cofit_protocol::{Freeze, FreezeRequest, Signed};
use cofit_transport::Sender;

use super::{DeclineReason, GatewayState, admission, gather, genotype_fingerprint};
use crate::blocking::run_blocking;

/// Takes a freeze: gathers every site's genotype fingerprint, applies the disclosure rules, and
/// determines which variants are eligible for scans.
///
/// # Errors
///
/// Declines if no analyst signed the request, if `sites` is not the whole consortium, if the store
/// was imported against another variant list, or if the disclosure rules refuse the freeze.
pub(super) async fn take(
    site: &GatewayState,
    request: Signed<FreezeRequest>,
    sites: SiteSet,
    link: &Sender,
    sum: &mut impl SecureSum,
) -> Result<Freeze, DeclineReason> {
    request.analyst(site.charter()).map_err(|e| e.to_string())?;
    if sites != site.charter().site_set() {
        return Err("a freeze takes every site of the charter".into());
    }
    let manifest = site.pool.manifest().await;
    if manifest.list != request.body.list {
        return Err("its store was imported against another variant list; \
                    give it the consortium's list, and run `cofit import` there"
            .into());
    }
    check_identities(site, &request.body).await?;
    let genotypes = gather(genotype_fingerprint(site, &manifest), sum).await;
    admission::of_freeze(site, &manifest.samples, &sites, &genotypes, sum).await?;
    let _reservation = link.reserve(manifest.variants as usize * size_of::<VariantCounts>());
    let summaries = site.pool.summaries(&manifest, site.charter().rules.min_carriers).await;
    if summaries.len() != manifest.variants as usize {
        return Err("its workers described too few or too many variants".into());
    }
    let sample_count = manifest.samples.len() as u32;
    let counts = |VariantSummary { present, carriers, missing }| VariantCounts {
        // A site with no calls at a variant adds nothing to its sums, so it cannot hide another
        // site's part. It counts as lacking the variant.
        present: present && missing < sample_count,
        carriers,
        missing,
    };
    let counts: Vec<_> = summaries.into_iter().map(counts).collect();

    let eligibility = take_census(&site.consortium(&sites), sample_count, &counts, sum).await;
    let (terms, model) = (site.charter().terms(), site.charter().model().map(String::from));
    Ok(Freeze { request: request.body, terms, sites, genotypes, model, eligibility })
}

/// Declines if the request's identities are not those of its list.
///
/// A store knows only the list's digest, so this takes a gateway that has the list's file. One such
/// site is enough to stop the freeze.
async fn check_identities(
    site: &GatewayState,
    request: &FreezeRequest,
) -> Result<(), DeclineReason> {
    let Some(importer) = site.settings.importer.clone() else { return Ok(()) };
    let FreezeRequest { list: digest, identities, .. } = *request;
    let is_false = move || {
        importer.list().is_ok_and(|list| list.digest() == digest && list.identities() != identities)
    };
    if run_blocking(is_false).await {
        return Err("the request misstates which variants are in its list".into());
    }
    Ok(())
}
