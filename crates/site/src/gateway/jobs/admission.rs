//! Applies the disclosure rules to a scan or a freeze, using this site's files and its history of
//! scans.

use std::collections::BTreeSet;

use cofit_core::{Columns, SecureSum, SiteSet, VariantIndex};
use cofit_disclosure::{
    Consortium, GenotypeFingerprint, GenotypeFingerprints, History, Refusal, Request, Withdrawals,
};
use cofit_phenotypes::ResolvedModel;
use cofit_protocol::Admissions;

use super::{DeclineReason, GatewayState, VerifiedScan};
use crate::gateway::inputs::Inputs;

const ARCHIVE_FAILED: &str = "it cannot read or write its history of scans, and its log names the \
                              file; free space on that disk, or restore `history_dir`";

/// Takes withdrawn people out of `columns`, and asks whether what is left may be scanned.
pub(super) async fn of_scan(
    site: &GatewayState,
    scan: &VerifiedScan,
    people: &[String],
    sites: &SiteSet,
    recipe: &ResolvedModel,
    columns: &mut Columns,
    sum: &mut impl SecureSum,
) -> Result<Result<(Withdrawals, Admissions), Refusal>, DeclineReason> {
    let manifest = site.pool.manifest().await;
    let inputs = site.inputs(&manifest)?;
    let (consortium, withdrawn) =
        (&site.consortium(sites), &withdrawn(people, &inputs.withdrawn.flags));
    let secret = site.settings.disclosure_secret();
    let mut lock = site.history.lock().await;
    let history = &mut *lock;
    note_freeze(consortium, history, scan)?;
    let verdict = async {
        let withdrawals =
            cofit_disclosure::settle_withdrawals(consortium, history, people, withdrawn, sum)
                .await?;
        cofit_disclosure::leave_out(columns, people, withdrawn, withdrawals, secret);
        let id = scan.request.id();
        let recipe_of = |males: bool| {
            postcard::to_stdvec(&(recipe, withdrawals, males)).expect("our own types serialise")
        };
        let request = Request {
            name: &id.0,
            outcome: &scan.request.analysis.phenotype,
            people,
            columns: &columns.as_weights(),
            recipe: &recipe_of(false),
            rebuild: &|recipe| rebuild(site, &inputs, people, recipe),
            census: &scan.freeze.record.eligibility,
            dry_run: scan.request.dry_run,
            has_lost_sites: *sites != scan.request.sites,
        };
        let mut males = None;
        if let Some(columns) = &columns.as_males_weights() {
            // The males of a scan that is then refused would stay in the history, and bar others.
            let trial = Request { dry_run: true, ..request };
            cofit_disclosure::admit(consortium, history, &trial, sum).await?;
            let (name, recipe) = (&format!("{id} (its males)"), &recipe_of(true));
            let request = Request { name, columns, recipe, ..request };
            males = Some(cofit_disclosure::admit(consortium, history, &request, sum).await?);
        }
        let scan = cofit_disclosure::admit(consortium, history, &request, sum).await?;
        Ok((withdrawals, Admissions { scan, males }))
    };
    let verdict = verdict.await;
    drop(lock);
    unless_archive_failed(site, verdict).await
}

/// Two freezes that are too alike can both be taken, as long as only one of them is scanned.
fn note_freeze(
    consortium: &Consortium,
    history: &History,
    scan: &VerifiedScan,
) -> Result<(), DeclineReason> {
    let seals = scan.freeze.record.fingerprints();
    if seals.are_too_alike(consortium, history) {
        return Err(Refusal::FewStoresDiffer.to_string().into());
    }
    if scan.request.dry_run {
        return Ok(());
    }
    seals.note_scanned(history).map_err(|error| {
        tracing::error!("cannot use the history of scans: {error}");
        ARCHIVE_FAILED.into()
    })
}

/// Returns whether the variant may go on to the minimum-carrier filter.
pub(super) fn allows(
    site: &GatewayState,
    scan: &VerifiedScan,
    sites: &SiteSet,
    admissions: &Admissions,
    variant: VariantIndex,
) -> bool {
    let census = &scan.freeze.record.eligibility;
    admissions.allow(census, &scan.request.analysis, variant)
        && (!site.consortium(sites).is_reduced() || census.reducible(variant))
}

pub(super) async fn of_freeze(
    site: &GatewayState,
    people: &[String],
    sites: &SiteSet,
    genotypes: &[GenotypeFingerprint],
    sum: &mut impl SecureSum,
) -> Result<(), DeclineReason> {
    let inputs = site.inputs(&*site.pool.manifest().await).ok();
    let (consortium, seals) =
        (&site.consortium(sites), &GenotypeFingerprints::new(sites, genotypes));
    let verdict = async {
        let history = &mut *site.history.lock().await;
        let rebuild = |recipe: &[u8]| rebuild(site, inputs.as_ref()?, people, recipe);
        cofit_disclosure::admit_freeze(consortium, history, people, &rebuild, sum).await?;
        cofit_disclosure::check_seals(consortium, history, seals, sum).await?;
        cofit_disclosure::check_group_sizes(consortium, people.len() as u32, sum).await
    };
    let verdict = unless_archive_failed(site, verdict.await).await?;
    verdict.map_err(|refusal| format!("all sites refuse this freeze, by {refusal}").into())
}

/// The people who have withdrawn their consent.
pub(super) fn withdrawn(people: &[String], flags: &[bool]) -> BTreeSet<String> {
    people.iter().zip(flags).filter(|(_, has)| **has).map(|(id, _)| id.clone()).collect()
}

/// An earlier scan's columns, as today's files give them.
pub(super) fn rebuild(
    site: &GatewayState,
    inputs: &Inputs,
    people: &[String],
    recipe: &[u8],
) -> Option<Columns> {
    let (recipe, withdrawals, males): (ResolvedModel, Withdrawals, bool) =
        postcard::from_bytes(recipe).ok()?;
    let mut columns = cofit_phenotypes::columns(&inputs.table, people, &recipe, &[]).ok()?;
    let mut withdrawn = withdrawn(people, &inputs.withdrawn.flags);
    if withdrawals == Withdrawals::default() {
        withdrawn.clear();
    }
    let secret = site.settings.disclosure_secret();
    cofit_disclosure::leave_out(&mut columns, people, &withdrawn, withdrawals, secret);
    if males { columns.as_males_weights() } else { Some(columns.as_weights()) }
}

/// A failed disk is no verdict on the scan, which can be resumed later. The site at fault stays
/// out, and the others wait for the job to be ended, so that the right one is named.
async fn unless_archive_failed<T>(
    site: &GatewayState,
    verdict: Result<T, Refusal>,
) -> Result<Result<T, Refusal>, DeclineReason> {
    match verdict {
        Err(Refusal::Archive { sites }) if sites.contains(&site.name) => Err(ARCHIVE_FAILED.into()),
        Err(Refusal::Archive { .. }) => std::future::pending().await,
        verdict => Ok(verdict),
    }
}
