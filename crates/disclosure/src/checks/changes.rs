//! Finds what rebuilds and changes of membership have done to the sets of people in the history.
//!
//! The distance check lets a repeat or an exact combination pass, since it shows nothing new. That is
//! true only while the earlier sets are those that were scanned, on the sites that had them.

use cofit_core::SecureSum;

use super::column::Role;
use super::digest::ColumnDigest;
use super::history::{Edit, Known};
use super::job::{CheckJob, Target};
use super::pair::PairTotals;
use crate::MIN_SITES;
use crate::counts::count_sites;

/// What has changed since each entry of the history was admitted. It is the same at every site.
pub(crate) struct Changes {
    /// For each entry, whether it says who is analysed, and a rebuild has changed that at some site.
    is_rebuilt: Vec<bool>,
    /// For each entry, whether some site's last edit of it is [`Edit::Reranked`].
    is_reranked: Vec<bool>,
    /// For each entry, whether it has the people of a site that has left.
    has_former_sites: Vec<bool>,
    /// For each entry, whether this release admitted it, and so weighed it in each privacy group.
    pub(crate) is_weighed: Vec<bool>,
    /// Whether today's everyone differs from an earlier everyone by one or two sites.
    has_other_members: bool,
    /// Whether some site has edited a set of people since it was scanned.
    pub(crate) has_edited_sets: bool,
}

impl Changes {
    /// Takes one round, given what the sites `outside` the job add to each entry.
    pub(crate) async fn sum(
        job: &CheckJob<'_>,
        outside: &[PairTotals],
        sum: &mut impl SecureSum,
    ) -> Self {
        let (entries, absent) = (&job.view.entries, job.consortium.absent_sites());
        let is_rebuilt = |known: &Known| {
            let original = known.original.map(|digests| digests.used);
            known.entry.spec.role == Role::Analysed
                && known.scan().is_some()
                && known.versions().any(|version| Some(version) != original)
        };
        let is_of_all_members = |known: &Known| {
            known.sites().len() == known.body.groups.iter().map(|group| group.len()).sum()
        };
        // A site that has joined is part of the earlier everyone once it has accepted a rebuild.
        let lacks_me = |known: &Known| {
            known.scan().is_none()
                && is_of_all_members(known)
                && known.current == Some(ColumnDigest::ZERO)
        };
        let is_new = absent.is_empty() && entries.iter().any(lacks_me);
        let has_edited = entries.iter().any(|known| known.scanned != known.current);
        let has_extents = entries.iter().map(|known| known.extent.is_some());
        let are_reranked = entries.iter().map(|known| known.last_edit == Some(Edit::Reranked));
        let mut totals = count_sites(
            entries
                .iter()
                .map(is_rebuilt)
                .chain([is_new, has_edited])
                .chain(has_extents)
                .chain(are_reranked)
                .collect(),
            sum,
        )
        .await;
        let reranking = totals.split_off(totals.len() - entries.len());
        let is_few = |sites: usize| (1..MIN_SITES).contains(&sites);
        let has_former_sites = entries
            .iter()
            .zip(outside)
            .map(|(known, outside)| known.sites().is_disjoint(&absent) && outside.differs > 0);
        let has_former_sites: Vec<bool> = has_former_sites.collect();
        // A site that has joined a privacy group never becomes part of that group's earlier scans.
        let is_former_group = |known: &Known| {
            known.scan().is_none()
                && !is_of_all_members(known)
                && is_few(known.sites().symmetric_difference(job.consortium.sites).count())
        };
        Self {
            is_rebuilt: totals[..entries.len()].iter().map(|&sites| sites > 0).collect(),
            has_other_members: is_few(totals[entries.len()])
                || entries.iter().any(is_former_group)
                || entries.iter().zip(&has_former_sites).any(|(k, &has)| has && k.scan().is_none()),
            has_former_sites,
            is_reranked: reranking.into_iter().map(|sites| sites > 0).collect(),
            is_weighed: totals[entries.len() + 2..].iter().map(|&sites| sites > 0).collect(),
            has_edited_sets: totals[entries.len() + 1] > 0,
        }
    }

    /// Returns whether a rebuild has changed who is analysed in `target` since that set was admitted.
    pub(crate) fn is_rebuilt(&self, target: Target) -> bool {
        matches!(target, Target::Entry(index) if self.is_rebuilt[index])
    }

    /// Returns whether `target` has ranks that changed at the first rebuild after an upgrade.
    pub(crate) fn is_reranked(&self, target: Target) -> bool {
        matches!(target, Target::Entry(index) if self.is_reranked[index])
    }

    /// Returns whether a combination with `term` that is exact at the job's sites shows nothing new.
    ///
    /// It does show something if it leaves a former site's people. The built-in column of everyone has
    /// passed no pair check, so after a change of members only a scan of everyone can stand for it.
    pub(crate) fn may_combine(&self, job: &CheckJob, term: Target) -> bool {
        let is_built_in = match term {
            Target::Zero => false,
            Target::Entry(index) if self.has_former_sites[index] => return false,
            Target::Entry(index) => job.view.entries[index].scan().is_none(),
            Target::Column(index) => job.columns[index].scan.is_none(),
        };
        !(is_built_in && self.has_other_members)
    }
}
