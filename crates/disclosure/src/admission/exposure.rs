//! Scans on fewer sites.
//!
//! Repeating a scan without a group exposes that group's own sum. By then the group may be away
//! and unable to object, so it says beforehand, when the first scan is admitted, whether it would.

use cofit_study::{SecureSum, SiteSet};

use super::inquiry::{Case, Inquiry};
use super::limits::Limits;
use super::narrowing::{Question, is_safe};
use super::weights::Examined;
use crate::Refusal;
use crate::geometry::{Order, eliminate};

/// An outcome counts as repeated if what is new in it weighs less than this many people.
const FEW_PEOPLE: f64 = 10.0;

/// Records which groups could not bear to have their own sum of the new scan exposed.
pub(super) async fn find_fragile_groups(
    inquiry: &mut Inquiry<'_>,
    without_outcome: &Examined,
    with_outcome: &Examined,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let consortium = inquiry.consortium;
    let groups: Vec<_> =
        consortium.groups.iter().filter(|g| g.is_subset(consortium.sites)).collect();
    if groups.len() < 2 {
        return Ok(());
    }
    let people = inquiry.part.analysed.count();
    let mut questions = Vec::new();
    for examined in [without_outcome, with_outcome] {
        let insides = groups.iter().map(|group| group.contains(consortium.me)).enumerate();
        questions.extend(insides.map(|(subset, inside)| Question {
            examined,
            subset,
            inside,
            people,
        }));
    }
    let safe = is_safe(inquiry, "group", &questions, sum).await?;
    inquiry.record.populous = populous(inquiry, &groups, sum).await?;
    let sites_of = |safe: &[bool]| -> SiteSet {
        let fragile = groups.iter().zip(safe).filter(|(_, safe)| !**safe);
        fragile.flat_map(|(group, _)| group.iter().cloned()).collect()
    };
    inquiry.record.fragile = sites_of(&safe[..groups.len()]);
    inquiry.record.fragile_outcome = sites_of(&safe[groups.len()..]);
    Ok(())
}

async fn populous(
    inquiry: &mut Inquiry<'_>,
    groups: &[&SiteSet],
    sum: &mut impl SecureSum,
) -> Result<SiteSet, Refusal> {
    let (limits, people) = (inquiry.limits, inquiry.part.analysed.count());
    let inside = groups.iter().map(|group| group.contains(inquiry.consortium.me));
    let mine = inside.flat_map(|inside| limits.counted(if inside { people } else { 0 })).collect();
    let totals = inquiry.count(mine, limits.people, sum).await?;
    let counted = groups.iter().zip(totals.as_chunks().0);
    let enough = counted.filter(|(_, counts)| counts[1] > 0 && limits.allows_difference(**counts));
    Ok(enough.flat_map(|(group, _)| group.iter().cloned()).collect())
}

/// The limits for rule 1, which counts people at the new scan's sites only.
///
/// Where the other scan also has a populous group that this one leaves out, the two are far apart
/// already. It takes a third scan, of that group, or a column that is zero there, to bare the
/// difference that is counted here. Rule 2 is not loosened.
pub(super) fn limits_for_people(inquiry: &Inquiry<'_>, case: &Case) -> Limits {
    let is_far_apart = match case {
        Case::Everyone => inquiry.record.name.is_some() && inquiry.consortium.is_reduced(),
        Case::With(earlier) => !earlier.populous.is_subset(inquiry.consortium.sites),
        _ => false,
    };
    if is_far_apart { inquiry.limits.narrowed() } else { inquiry.limits }
}

/// Refuses a scan that repeats an earlier one without a group that was fragile in it.
pub(super) fn check(
    sites: &SiteSet,
    examined: &Examined,
    same_people: bool,
) -> Result<(), Refusal> {
    let Case::With(earlier) = &examined.case else { return Ok(()) };
    let left_out = |fragile: &SiteSet| -> SiteSet { fragile.difference(sites).cloned().collect() };
    let refuse = |sites| Err(Refusal::ExposesGroup { against: examined.case.against(), sites });
    match (left_out(&earlier.fragile), left_out(&earlier.fragile_outcome)) {
        (sites, _) if !sites.is_empty() && same_people => refuse(sites),
        (_, sites) if !sites.is_empty() && repeats_outcome(examined) => refuse(sites),
        _ => Ok(()),
    }
}

/// Whether the pair's last column, the earlier outcome, is all but made of the others.
fn repeats_outcome(Examined { total, scale, .. }: &Examined) -> bool {
    let Some(outcome) = total.rows().checked_sub(1) else { return false };
    let leftover = eliminate(total, scale, 1e-8, Order::AsGiven).leftovers[outcome];
    leftover * total[(0, 0)] < FEW_PEOPLE * scale[outcome]
}
