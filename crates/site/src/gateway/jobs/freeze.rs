//! The freeze job, which pins the genotypes on which later scans run.

use cofit_core::defence::Defence;
use cofit_core::{Digest, SecureSum, SiteSet, Tagged, VariantIndex};
use cofit_disclosure::checks::{FreezeVerdict, GenotypeVersions, accept_freeze};
use cofit_disclosure::dominates;
use cofit_genotypes::usual_build_name;
use cofit_protocol::history::HistoryOutcome;
use cofit_protocol::{
    AnnotatedList, EarlierFreezes, Freeze, FreezeDetails, FreezeRequest, ReversedVariants, Signed,
};
use cofit_worker::list_query::ListQuery;
use std::collections::BTreeSet;
use std::sync::Arc;

use super::alleles::{AlleleVote, VoteOutcome};
use super::changed_pools::{OpenPools, PoolChanges};
use super::earlier_rows::EarlierRows;
use super::freeze_steps::FreezeSteps;
use super::freeze_summary::{StoreSummary, Summarising};
use super::history::{HistoryJobResult, HistoryRun, Interruption, unusable};
use super::{DeclineReason, GatewayState, gather, variant_list};
use crate::ConsentRequest;
use crate::gateway::reversed_variants;
use crate::gateway::rounds::JobHandle;
use crate::gateway::worker_pool::SiteManifest;

/// Enters the sites' present genotypes into the history, ahead of a freeze. If they have changed,
/// that needs an approver and the consent of the sites that changed or joined.
pub(super) async fn accept(
    run: &HistoryRun<'_>,
    request: &Signed<FreezeRequest>,
    sum: &mut impl SecureSum,
) -> Result<HistoryJobResult, Interruption> {
    let (site, consortium) = (run.site, run.site.consortium(run.sites));
    let manifest = requested_genotypes(site, request, run.sites).await?;
    let store = manifest.digests();
    let (approver, subject) =
        (request.approver(site.charter()), Digest::of("cofit consent to a freeze", &store.current));
    sum.sum_i64(vec![0]).await;
    let mut history = run.history(sum).await?;
    let verdict = accept_freeze(
        &consortium,
        &mut history,
        store,
        approver.is_ok(),
        site.consents_to(subject),
        sum,
    );
    let refusal = match verdict.await.map_err(unusable)? {
        FreezeVerdict::Accepted(record) => {
            site.use_up_consent(subject)?;
            if let (Some(_), Ok(approver)) = (&record, approver) {
                run.audit(&format!("the genotypes of a new freeze were approved by {approver}"))?;
            }
            return Ok((record, HistoryOutcome::Freeze(Ok(()))));
        }
        FreezeVerdict::NeedsApproval { changed } => format!(
            "these sites have changed their genotypes, joined or left since the last freeze: \
             {changed}. The same scan on both freezes could expose them, so an approver must run \
             `cofit freeze`: {}",
            approver.err().unwrap_or_default()
        ),
        FreezeVerdict::NeedsConsent { sites } => {
            let versions = GenotypeVersions::find(&consortium, &history, store);
            // This only words the request. The freeze itself goes by the last signed one.
            let upgraded = manifest.upgraded.as_deref().filter(|it| {
                Some(GenotypeVersions::find(&consortium, &history, it.digests).current)
                    == versions.previous
            });
            let open = upgraded.map(|it| OpenPools::Upgraded(&it.pools));
            let pools = PoolChanges::find(site, &manifest, versions, open, sum).await?;
            if sites.contains(&site.name) {
                let mut description =
                    "a freeze with this site's present genotypes. Comparing scans on \
                                   it with earlier ones could expose this site's own sums, or the \
                                   participants whose genotypes changed"
                        .to_owned();
                if let Some(summary) = pools.summary() {
                    description += &format!(". {summary}. Their rows need the consent `pools` too");
                }
                pools.ask_for_consent(site)?;
                let name = ConsentRequest::FREEZE.into();
                site.ask_for_consent(&ConsentRequest {
                    name,
                    subject,
                    description,
                    context: Default::default(),
                })?;
            }
            format!(
                "the freeze needs the consent of the sites that have changed or joined: {sites}. \
                 Each one's operator gives it with `cofit history consent --config FILE freeze`; \
                 then run `cofit freeze` again"
            )
        }
    };
    Ok((None, HistoryOutcome::Freeze(Err(refusal))))
}
use super::site_job::SiteJob;
use crate::blocking::{block_in_place_future, run_blocking};
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::rounds::RemoteSum;

/// Pins every site's genotypes, and finds which variants are eligible.
pub(super) struct FreezeJob {
    pub request: Signed<FreezeRequest>,
    /// The analyst's list with its anchor and frequencies. It is not signed, so a dishonest
    /// coordinator could name an earlier version, but only one that all sites have.
    pub annotated_list: AnnotatedList,
    /// What the earlier freezes have opened, according to the coordinator.
    pub earlier: Box<EarlierFreezes>,
}

impl SiteJob for FreezeJob {
    fn subject(&self) -> Digest {
        cofit_protocol::Signable::digest(&self.request.body)
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        None
    }

    /// A freeze describes the stores, whoever has withdrawn.
    fn honours_withdrawals(&self) -> bool {
        false
    }

    async fn run(&self, sites: SiteSet, sum: &mut RemoteSum) {
        let (site, handle) = (sum.sender.site.clone(), sum.handle());
        let record = block_in_place_future(take(&site, self, sites, &handle, sum)).await;
        super::finish(sum, record).await;
    }
}

impl std::fmt::Display for FreezeJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a freeze")
    }
}

/// Takes a freeze: gathers every site's genotype fingerprint, and
/// determines which variants are eligible for scans.
///
/// # Errors
///
/// Declines if no analyst signed the request, if `sites` is not the whole consortium, if the store
/// was imported against another variant list, if the genotypes have changed since
/// [`accept`], or if the other sites outvote this one on the alleles of a whole stretch.
async fn take(
    site: &GatewayState,
    FreezeJob { request, annotated_list, earlier }: &FreezeJob,
    sites: SiteSet,
    job: &JobHandle,
    sum: &mut impl SecureSum,
) -> Result<Freeze, DeclineReason> {
    let (manifest, mut was_scanned) = (requested_genotypes(site, request, &sites).await?, false);
    let build = annotated_list.build.as_deref().and_then(usual_build_name);
    let inputs = (request.digest(), manifest.digest_with_fids, site.charter().fingerprint());
    let steps = FreezeSteps::open(&site.settings.state_dir, Digest::of("cofit freeze", &inputs));
    let _reservation =
        job.sender.link.reserve(manifest.variants as usize * StoreSummary::VARIANT_BYTES);
    // The workers read the store during the steps that follow. Nothing of that is summed before the census.
    let summarising = Summarising::start(site, &manifest, &steps);
    let described = ("description", annotated_list.digest, build);
    if steps.read::<()>(&described).is_none() {
        check_description(site, &request.body, annotated_list.digest, build).await?;
        steps.write(&described, &());
    }
    let palindromes =
        cofit_transport::spawn(variant_list::own_answer(site, &manifest, ListQuery::Palindromes));
    let own =
        (manifest.fingerprints(site.identity()).current, manifest.origin.list.unwrap_or_default());
    let (genotypes, lists): (Vec<_>, Vec<_>) = gather(own, sum).await.into_iter().unzip();
    check_annotations(&sites, &lists, annotated_list.digest)?;
    let mut versions = None;
    if site.charter().rules.policy.has_checks() && Defence::ChangedStores.is_enabled() {
        let consortium = site.consortium(&sites);
        let mut history = site.history.lock(&consortium, job, sum).await;
        let verdict =
            accept_freeze(&consortium, &mut history, manifest.digests(), false, false, sum);
        let verdict = verdict.await.map_err(unusable)?;
        was_scanned =
            history.has_scanned(manifest.digests()) || history.has_scanned_site(&site.name);
        if !matches!(verdict, FreezeVerdict::Accepted(_)) {
            return Err(
                "some site's genotypes have changed without an approval; run `cofit freeze` again"
                    .into(),
            );
        }
        versions = Some(GenotypeVersions::find(&consortium, &history, manifest.digests()));
    }
    check_balance(&site.charter().groups, site, manifest.samples.len(), sum).await?;
    if request.body.layout.autosomes.end > manifest.variants {
        return Err("the request misstates where the autosomes are in its list".into());
    }
    let (census, StoreSummary { counts, frequencies, checksums }) =
        summarising.take_census(site, &sites, sum).await?;
    let (enough, sample_count) = (site.charter().rules.min_carriers, manifest.samples.len() as u32);
    let vote = AlleleVote {
        site,
        manifest: &manifest,
        request: &request.body,
        sites: &sites,
        genotypes: &genotypes,
        census: &census.eligibility,
        frequencies: &frequencies,
        was_scanned,
        earlier,
        steps: &steps,
    };
    let VoteOutcome { reversed, has_genes, patterns } =
        vote.take(palindromes, checksums, sum).await?;
    let changed_units = match versions.filter(|_| has_genes) {
        Some(versions) => {
            let latest =
                earlier.latest.as_ref().and_then(|it| it.verify_published(site.charter()).ok());
            let open = latest.and_then(|it| OpenPools::of(&it, site, &manifest));
            PoolChanges::find(site, &manifest, versions, open, sum).await?.settle(site, sum).await?
        }
        None => Vec::new(),
    };
    let eligibility = census.without(
        reversed.iter().map(|it| &it.missing[..]),
        reversed.iter().flat_map(|it| it.withheld.iter()).chain(&changed_units).copied(),
    );
    let own = reversed.get(sum.site_index()).cloned().unwrap_or_default();
    // The workers count carriers only up to a limit, beyond which the frequency tells.
    let carriers = |variant: VariantIndex| {
        let (counted, frequency) = (counts[variant as usize], frequencies[variant as usize]);
        let share = frequency.map_or(0.0, |it| 2.0 * it.minor() * (1.0 - it.minor()));
        match counted.present && own.missing.binary_search(&variant).is_err() {
            false => 0.0,
            true if counted.carriers < enough => f64::from(counted.carriers),
            true => f64::from(enough).max(share * f64::from(sample_count)),
        }
    };
    let earlier_rows = EarlierRows { site, earlier, people: manifest.samples.len(), carriers };
    let (eligibility, unshared) = earlier_rows.restrict(eligibility, sum).await?;
    drop(counts);
    let manifest = reversed_variants::apply(site, &manifest, &own);
    let finding_patterns = async {
        if site.charter().rules.policy.has_checks() {
            let all = cofit_protocol::Selection::all(manifest.variants);
            super::missing_calls::find_with(site, &manifest, &[&all], patterns).await?;
        }
        Ok::<_, DeclineReason>(())
    };
    let sampling = async {
        super::variant_sample::find(site, &manifest, &eligibility).await;
        // The comparison of columns takes people's sexes from this survey, and no scan's checks should wait for it.
        // Only one is kept, and scans on an earlier list with X still need that list's.
        if !request.body.layout.x.is_empty() || !site.keeps_surveyed_sexes() {
            site.update_findings(&manifest, &request.body.layout, |_| {}).await;
        }
        Ok(())
    };
    tokio::try_join!(biased; finding_patterns, sampling)?;
    let reversed =
        Some(reversed).filter(|all| all.iter().any(|it| *it != ReversedVariants::default()));
    let (terms, model) = (site.charter().terms(), site.charter().model().map(String::from));
    let models_in_use = models_in_use(site, &manifest, sum).await;
    steps.delete();
    Ok(Freeze {
        request: request.body.clone(),
        terms,
        sites,
        genotypes,
        model,
        models_in_use,
        eligibility,
        details: Tagged(FreezeDetails {
            build: build.map(String::from),
            reversed,
            unshared: Some(unshared).filter(|it| !it.is_empty()),
            changed_units: Some(changed_units).filter(|it| !it.is_empty()),
        }),
    })
}

/// Declines unless all `sites` have imported against the `wanted` anchor and frequencies, which decide
/// what an import sets aside. A site whose store predates that record gives the default digest.
fn check_annotations(
    sites: &SiteSet,
    lists: &[Digest],
    wanted: Digest,
) -> Result<(), DeclineReason> {
    let behind =
        sites.iter().zip(lists).filter(|(_, list)| ![wanted, Digest::default()].contains(list));
    let behind: SiteSet = behind.map(|(site, _)| site.clone()).collect();
    if behind.is_empty() {
        return Ok(());
    }
    Err(format!(
        "[{behind}] imported against a version of the variant list with another anchor or other \
         frequencies; give them the list that is to be frozen, and run `cofit import` there"
    )
    .into())
}

/// Returns the distinct panel models from which the sites' stores were imputed, in ascending order.
async fn models_in_use(
    site: &GatewayState,
    manifest: &SiteManifest,
    sum: &mut impl SecureSum,
) -> Vec<String> {
    // A store that release 0.1.0 imputed here records no model, but is kept only for this one.
    let imputing = site.panel_model();
    let mine = manifest.panel_models.iter().map(String::as_str).chain(imputing.as_deref());
    let mine: String = mine.flat_map(|model| [model, " "]).collect();
    let all = sum.all_gather(mine.into_bytes()).await.concat();
    let all = String::from_utf8_lossy(&all);
    all.split_whitespace().collect::<BTreeSet<_>>().into_iter().map(String::from).collect()
}

/// Declines if the request's identities or layout are not those of its list, or if `build` is not that
/// of the list with the `annotated` digest.
///
/// A store knows only the list's digests, so this takes a gateway that has the list's file. One such
/// site is enough to stop the freeze.
async fn check_description(
    site: &GatewayState,
    request: &FreezeRequest,
    annotated: Digest,
    build: Option<&'static str>,
) -> Result<(), DeclineReason> {
    let Some(importer) = site.settings.importer.clone() else { return Ok(()) };
    let FreezeRequest { list: digest, identities, layout, .. } = request.clone();
    let find_falsehood = move || {
        let list = importer.list().ok().filter(|list| list.digest() == digest)?;
        if (list.identities(), list.layout()) != (identities, layout) {
            return Some("the request misstates which variants are in its list");
        }
        (list.build() != build && list.annotated_digest() == annotated)
            .then_some("the request misstates the genome build of its list")
    };
    run_blocking(find_falsehood).await.map_or(Ok(()), |reason| Err(reason.into()))
}

/// Returns this site's genotypes, provided that a freeze may be taken of them on `sites`.
async fn requested_genotypes(
    site: &GatewayState,
    request: &Signed<FreezeRequest>,
    sites: &SiteSet,
) -> Result<Arc<SiteManifest>, DeclineReason> {
    request.current_analyst(site.charter()).map_err(|e| e.to_string())?;
    request.check_expiry()?;
    if *sites != site.charter().site_set() {
        return Err("a freeze takes every site of the charter".into());
    }
    let manifest = site.pool.manifest().await;
    if site.panel_model().is_some_and(|pinned| manifest.panel_models.iter().any(|m| *m != pinned)) {
        return Err(
            "it has not yet imputed its genotypes from the charter's new panel model; its \
                    log shows the progress, so run `cofit freeze` again once that has ended"
                .into(),
        );
    }
    let manifest = site.pool.fresh_genotypes(site.settings.importer.clone()).await?;
    if manifest.list != request.body.list {
        return Err("its store was imported against another variant list; \
                    give it the consortium's list, and run `cofit import` there"
            .into());
    }
    Ok(manifest)
}

/// Declines if one site has most of a privacy group's people, since that group's sums would be
/// nearly its own. Only each group's total is opened, and each site then judges its own part.
async fn check_balance(
    groups: &[SiteSet],
    site: &GatewayState,
    people: usize,
    sum: &mut impl SecureSum,
) -> Result<(), DeclineReason> {
    if groups.len() < 2 || !Defence::BalancedGroups.is_enabled() {
        return Ok(());
    }
    let mine: Vec<_> =
        groups.iter().map(|group| i64::from(group.contains(&site.name)) * people as i64).collect();
    let totals = sum.sum_i64(mine.clone()).await;
    let votes =
        mine.into_iter().zip(totals).map(|(own, all)| dominates(own as u64, all as u128).into());
    let votes = sum.sum_i64(votes.collect()).await;
    match groups.iter().zip(votes).find(|&(_, votes)| votes > 0) {
        Some((group, _)) => Err(format!(
            "one site has over 80% of the people in [{group}], so that privacy group does not hide \
             it; regroup the sites in the charter"
        )
        .into()),
        None => Ok(()),
    }
}
