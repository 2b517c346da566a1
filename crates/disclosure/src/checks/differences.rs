//! The part of the pair check that applies to each variant.
//!
//! Two columns pass if they differ at three sites. But a site adds nothing at a variant that its files
//! lack, so three of those sites must also hold the variant, or none. An admitted scan therefore opens
//! the sites at which it differs from an earlier column, if it equals that column at others.

use std::collections::BTreeSet;

use cofit_core::{SecureSum, SiteSet};

use super::decide::JobVerdicts;
use super::digest::ColumnDigest;
use super::history::HistoryError;
use super::job::{CheckJob, Target};
use super::messages::gather;
use super::pair::{Comparer, Pairs};
use super::verdict::{CheckVerdict, Voters};
use crate::MIN_SITES;
use crate::counts::count_sites;

/// Adds the sites of each such difference to the voters of its scan. It takes no round if every new
/// column is a repeat or differs everywhere.
pub(crate) async fn add_voters(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    outcome: &mut JobVerdicts,
    sum: &mut impl SecureSum,
) -> Result<(), HistoryError> {
    let (mut candidates, mut agrees, mut differs) = (Vec::new(), Vec::new(), Vec::new());
    for column in (0..job.columns.len()).filter(|&column| outcome.standings[column].is_some()) {
        let Some(scan) = job.columns[column].scan else { continue };
        let (comparer, summary) = (Comparer::new(job, column), &job.columns[column].summary);
        let is_visible = |target: &Target| match *target {
            // The sites at which a shared column varies are counted with the variant's carriers.
            Target::Zero => job.columns[column].spec.role.is_local(),
            Target::Entry(_) => true,
            Target::Column(index) => outcome.standings[index].is_some(),
        };
        // A column that came after the first of this one's repeats has withheld those variants itself.
        let earlier = pairs.notable_targets(column).filter(is_visible);
        for target in earlier.take_while(|&target| pairs.pair(column, target).differs > 0) {
            let totals = pairs.pair(column, target);
            // The rules for privacy groups cover a difference of whole groups.
            if totals.counts >= MIN_SITES
                && pairs.differing_in_job(column, target) < sum.site_count()
                && !pairs.site_sets.equal_where_shared.contains(&(column, target))
            {
                let has_part = match target {
                    Target::Zero => summary.spread.people > 0,
                    _ => summary.digests.used != ColumnDigest::ZERO,
                };
                let [_, counts, _] = comparer.compare(target);
                candidates.push((scan, target));
                agrees.push(has_part && !counts);
                differs.push(counts);
            }
        }
    }
    let agreeing = count_sites(agrees, sum).await;
    let partial = candidates.into_iter().zip(differs).zip(agreeing).filter(|it| it.1 > 0);
    let (partial, mine): (Vec<_>, Vec<bool>) = partial.map(|it| it.0).unzip();
    if partial.is_empty() {
        return Ok(());
    }
    let answers = gather(mine, sum).await?;
    if answers.iter().any(|answer| answer.len() != partial.len()) {
        return Err(HistoryError::Peer);
    }
    let absent = job.consortium.absent_sites();
    let sets = partial.into_iter().enumerate().map(|(index, (scan, target))| {
        let present = job.consortium.sites.iter().zip(&answers).filter(|it| it.1[index]);
        let absent = absent.iter().filter(|site| match target {
            Target::Entry(entry) if pairs.involves_absent_site(target) => {
                job.view.entries[entry].sites().contains(site)
            }
            _ => false,
        });
        (scan, present.map(|it| it.0).chain(absent).cloned().collect::<SiteSet>())
    });
    for (scan, sites) in sets.collect::<BTreeSet<_>>() {
        match &mut outcome.verdicts[scan] {
            CheckVerdict::Admitted(voters) if job.is_strict() => {
                voters.include(&Voters(vec![sites]))
            }
            CheckVerdict::Admitted(voters) => voters.0.push(sites),
            _ => {}
        }
    }
    Ok(())
}
