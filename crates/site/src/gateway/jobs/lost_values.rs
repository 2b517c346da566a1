//! Recomputes the history's lost values that rest on genotypes, before an admission compares scans with them.

use cofit_core::format::Stored;
use cofit_disclosure::checks::{self, History, MAX_SCANS_AT_ONCE};
use cofit_protocol::history::Recipe;

use super::DeclineReason;
use super::columns::SiteData;
use super::history::{HistoryRun, unusable};

/// Restores those values, a few scans at a time, so that it never holds the dosages of the whole history.
/// It takes no round.
pub(super) async fn restore(
    run: &HistoryRun<'_>,
    history: &History,
    data: &SiteData,
) -> Result<(), DeclineReason> {
    if !run.site.charter().rules.policy.has_checks() {
        return Ok(());
    }
    let lost = checks::recipes_with_lost_values(history, data).map_err(unusable)?;
    for recipes in lost.chunks(MAX_SCANS_AT_ONCE) {
        let mut earlier = SiteData::read(run.site, data.manifest.clone())?;
        for recipe in recipes.iter().filter_map(|stored| Recipe::from_stored(stored).ok()) {
            earlier.fetch_available_genotypes(run.site, &recipe).await;
        }
        let consortium = run.site.consortium(run.sites);
        checks::restore_values(&consortium, history, &earlier, recipes).map_err(unusable)?;
    }
    Ok(())
}
