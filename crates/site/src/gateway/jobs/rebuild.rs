//! The rebuild job, by which the sites that consent accept their corrections and withdrawals.

use std::time::{SystemTime, UNIX_EPOCH};

use cofit_core::SecureSum;
use cofit_core::format::Stored;
use cofit_disclosure::checks::{self, History, RebuildScans, Rebuilt};
use cofit_protocol::history::{HistoryOutcome, RebuildReport, RebuildRequest, Recipe};
use cofit_protocol::{Certified, Plan, ScanRequest, Signed};

use super::carry_over;
use super::columns::SiteData;
use super::history::{HistoryJobResult, HistoryRun, Interruption, unusable};
use crate::gateway::failed_read::FailedRead;
use crate::gateway::reversed_variants;

/// Recomputes the history from this site's present files, and enters the `earlier` scans that
/// release 0.1.0 admitted.
pub(super) async fn run(
    run: &HistoryRun<'_>,
    request: &Signed<RebuildRequest>,
    earlier: &[(Signed<ScanRequest>, Certified<Plan>)],
    sum: &mut impl SecureSum,
) -> Result<HistoryJobResult, Interruption> {
    let site = run.site;
    request.current_analyst(site.charter()).map_err(|error| error.to_string())?;
    let approver = request.approver(site.charter())?;
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    if now.as_secs() > request.body.expires {
        return Err(
            "the request for a rebuild has expired by its clock; check the clocks, and run \
                    `cofit history rebuild` again"
                .into(),
        );
    }
    run.audit(&format!(
        "rebuild {:.12} of the history, requested by {approver}",
        request.digest()
    ))?;
    let failed_read = FailedRead::of_job();
    // The consent must hold both before and after the files are read, or they may be others.
    let (delegates, present) = (site.settings.delegates_consent, || {
        site.settings.data_digest().inspect_err(|error| failed_read.note(error)).ok()
    });
    let consented = (!delegates).then(present).flatten().filter(|&data| site.consents_to(data));
    let manifest = site.pool.manifest().await;
    let missing = reversed_variants::noted_missing(site, &manifest).unwrap_or_default();
    let mut data = SiteData::read(site, manifest.hiding(&missing))?;
    // Only the scans that are carried over get new entries. The lock is taken after this round, once
    // every site has read its files.
    super::registered::check_agreement(site, |_| !earlier.is_empty(), sum).await?;

    let (mut history, has_pcs) =
        run.history_and_vote(|it| newest_with_pcs(it).is_some(), sum).await?;
    // The components can take hours to compute, so no site holds its history until all have theirs.
    if has_pcs {
        let recipe = newest_with_pcs(&history);
        drop(history);
        if let Some(recipe) = recipe {
            data.fetch_genotypes(site, &recipe).await?;
        }
        sum.sum_i64(vec![0]).await;
        history = run.history(sum).await?;
    }
    let (carried_over, changed_here) =
        carry_over::definitions(run, &mut data, &history, earlier, &request.body.without, sum)
            .await?;
    let recipes: Vec<_> =
        history.recipes().filter_map(|bytes| Recipe::from_stored(bytes).ok()).collect();
    // The newest recipe says best where the autosomes lie, for the principal components of all.
    for recipe in recipes.into_iter().rev() {
        data.fetch_genotypes(site, &recipe).await?;
    }
    let consortium = site.consortium(run.sites);
    let rebuilt = checks::rebuild(
        &consortium,
        &mut history,
        &data,
        request.digest(),
        || delegates || consented.is_some() && consented == present(),
        RebuildScans {
            carry_over: &carried_over,
            changed_here: &changed_here,
            given_up: &request.body.without,
        },
        sum,
    );
    let Rebuilt { record, accepted, without_consent, changed_here } =
        rebuilt.await.map_err(unusable)?;
    if accepted.contains(&site.name) {
        crate::gateway::standby_erasure::note_rebuild(site, record.id())?;
    }
    consented.map(|data| site.use_up_consent(data)).transpose()?;
    if !changed_here.is_empty() {
        let effect = if accepted.contains(&site.name) {
            "accepted"
        } else {
            "not accepted, for want of consent"
        };
        let line =
            format!("the changes to these columns were {effect}: {}", changed_here.join(", "));
        tracing::warn!("{line}");
        run.audit(&line)?;
    }
    let absent = site.charter().site_set().difference(run.sites).cloned().collect();
    Ok((Some(record), HistoryOutcome::Rebuilt(RebuildReport { accepted, without_consent, absent })))
}

/// Returns the newest recipe that has the site's principal components.
fn newest_with_pcs(history: &History) -> Option<Recipe> {
    let recipes = history.recipes().filter_map(|bytes| Recipe::from_stored(bytes).ok());
    recipes.filter(|recipe| recipe.model.analysis().options.site_pcs > 0).last()
}
