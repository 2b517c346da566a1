//! Divides a scan group into subgroups, each of which shares one residualised genotype.
//!
//! The division uses only what all sites know, so they all make the same one.

use std::sync::Arc;

use cofit_core::{CHUNK_VARIANTS, Family, Firth, VariantIndex};

use super::{GroupMember, GroupShape, SharedTask, SharedWork};
use crate::{Design, SiteModel};

/// A member may have this many shared covariates that the rest of its subgroup lacks. Tuned for
/// speed: the residualised genotype ignores them, and what they explain of it widens the bound.
const MAX_UNSHARED_COVARIATES: usize = 3;
/// From this mean weight, which is about 3% cases, the first visit finishes most rows of a binary
/// trait. It then replaces two of the scan's own passes over the genotypes, and otherwise one.
const MIN_COMMON_MEAN_WEIGHT: f64 = 0.03;
/// A subgroup must replace at least this many such passes to pay for its own. Tuned on both AVX-512
/// and AVX2, because no site may choose by its own processor; `journal/first-visit.md` has the figures.
const MIN_PASSES_SAVED: usize = 5;

/// Some members of a scan group, which share their tasks.
pub(super) struct Subgroup<'a> {
    /// The members' indices in the group. The first is the leader, which has the largest weight.
    pub indices: Arc<[usize]>,
    pub members: Vec<GroupMember<'a>>,
    pub shape: GroupShape,
}

impl<'a> Subgroup<'a> {
    /// Returns the subgroups. A member that is in none takes the stages for one scan.
    pub(super) fn divide(members: &[GroupMember<'a>]) -> Vec<Self> {
        let mut order: Vec<usize> = (0..members.len()).filter(|&i| can_share(members[i])).collect();
        let rank = |i: usize| {
            let null = &members[i].model.null;
            (null.family == Family::Logistic, null.weight() as u64)
        };
        order.sort_by_key(|&i| std::cmp::Reverse(rank(i)));
        let design = |&i: &usize| members[i].model.design();
        let mut lists: Vec<Vec<usize>> = Vec::new();
        for i in order {
            let suits = |list: &&mut Vec<usize>| {
                may_lead(members[list[0]].model, members[i].model)
                    && are_alike(&list.iter().chain([&i]).map(design).collect::<Vec<_>>())
            };
            match lists.iter_mut().find(suits) {
                Some(list) => list.push(i),
                None => lists.push(vec![i]),
            }
        }
        lists.retain(|list| is_worth_sharing(list.iter().map(|&i| members[i].model)));
        let subgroup = |list: Vec<usize>| Self {
            shape: GroupShape::of(&list.iter().map(design).collect::<Vec<_>>()),
            members: list.iter().map(|&i| members[i]).collect(),
            indices: list.into(),
        };
        lists.into_iter().map(subgroup).collect()
    }

    /// Returns the members' designs, without their values.
    pub(super) fn designs(&self) -> Vec<&'a Design> {
        self.members.iter().map(|member| member.model.design()).collect()
    }

    /// Returns one task for each run of `variants` in the same chunk. `work` is given the run's place.
    pub(super) fn tasks(
        &self,
        variants: &[VariantIndex],
        work: impl Fn(std::ops::Range<usize>) -> SharedWork,
    ) -> Vec<SharedTask> {
        let mut end = 0;
        let task = |run: &[VariantIndex]| {
            end += run.len();
            let (chunk, work) = (run[0] / CHUNK_VARIANTS, work(end - run.len()..end));
            SharedTask { chunk, variants: run.into(), work }
        };
        variants.chunk_by(|a, b| a / CHUNK_VARIANTS == b / CHUNK_VARIANTS).map(task).collect()
    }
}

/// Returns whether the shared stages can give this member's rows.
fn can_share(member: GroupMember) -> bool {
    let null = &member.model.null;
    let is_all_firth = null.family == Family::Logistic && null.firth == Firth::All;
    null.uses_sparse_shortcuts() && !null.info && !is_all_firth && !member.variants.is_empty()
}

/// Returns whether the shared stages are faster for these scans than their own stages are.
fn is_worth_sharing<'a>(models: impl Iterator<Item = &'a SiteModel>) -> bool {
    let passes_saved = |SiteModel { null, .. }: &SiteModel| {
        let is_common = null.weight() > MIN_COMMON_MEAN_WEIGHT * f64::from(null.sample_count());
        1 + usize::from(null.family == Family::Logistic && is_common)
    };
    models.map(passes_saved).sum::<usize>() >= MIN_PASSES_SAVED
}

/// Returns whether it is safe for `member` to take its residualised genotype from `leader`.
///
/// With site intercepts, each site fits a part of that genotype to the leader's people. Two leaders
/// differ at three sites or more, but a member with other sites might have only one of those. Its
/// totals under the two would then differ by that site's sums.
fn may_lead(leader: &SiteModel, member: &SiteModel) -> bool {
    !leader.null.site_intercepts
        || (leader.contributing.is_some() && leader.contributing == member.contributing)
}

/// Returns whether one residualised genotype suits all of these designs.
fn are_alike(designs: &[&Design]) -> bool {
    let shared = |design: &Design| design.covariates.iter().filter(|one| !one.is_own).count();
    let common = super::columns::named_by_all(designs).iter().filter(|one| !one.is_own).count();
    designs.iter().all(|design| {
        design.site_intercepts == designs[0].site_intercepts
            && shared(design) <= common + MAX_UNSHARED_COVARIATES
    })
}
