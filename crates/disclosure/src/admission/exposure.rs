//! Scans on fewer sites.
//!
//! Repeating a scan without a group exposes that group's own sum. By then the group may be away
//! and unable to object, so it says beforehand, when the first scan is admitted, whether it would.

use cofit_core::{SecureSum, SiteSet};

use super::inquiry::{Case, Inquiry};
use super::limits::Limits;
use super::narrowing::{Question, is_safe};
use super::weights::Examined;
use crate::geometry::{Matrix, Order, eliminate, is_positive};
use crate::history::Record;
use crate::{Consortium, Refusal};

/// An outcome counts as repeated if what is new in it weighs less than this many people.
const FEW_PEOPLE: f64 = 10.0;
/// A group veils a scan if two of its sites each hold this much of every mixture's weight.
const VEIL: f64 = 0.01;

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
    find_populous_groups(inquiry, &groups, with_outcome, sum).await?;
    let sites_of = |safe: &[bool]| -> SiteSet {
        let fragile = groups.iter().zip(safe).filter(|(_, safe)| !**safe);
        fragile.flat_map(|(group, _)| group.iter().cloned()).collect()
    };
    inquiry.record.fragile = sites_of(&safe[..groups.len()]);
    inquiry.record.fragile_outcome = sites_of(&safe[groups.len()..]);
    Ok(())
}

async fn find_populous_groups(
    inquiry: &mut Inquiry<'_>,
    groups: &[&SiteSet],
    Examined { view, .. }: &Examined,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let (limits, people) = (inquiry.limits, inquiry.part.analysed.count());
    let veils = people >= limits.people.max(1) && is_positive(&view.own.plus(-VEIL, &view.pooled));
    let [counted, has_some] = limits.counted(people);
    let say = |group: &&SiteSet| match group.contains(inquiry.consortium.me) {
        true => [counted, has_some, veils.into()],
        false => [0; 3],
    };
    let totals = inquiry.count(groups.iter().flat_map(say).collect(), limits.people, sum).await?;
    let sites_where = |holds: &dyn Fn([u64; 3]) -> bool| -> SiteSet {
        let chosen = groups.iter().zip(totals.as_chunks().0).filter(|(_, totals)| holds(**totals));
        chosen.flat_map(|(group, _)| group.iter().cloned()).collect()
    };
    inquiry.record.populous =
        sites_where(&|[people, sites, _]| sites > 0 && limits.allows_difference([people, sites]));
    inquiry.record.veiling = sites_where(&|[.., sites]| sites >= 2);
    Ok(())
}

/// Whether the earlier scan's part at the new one's sites comes only with another group's.
///
/// That part is fragile, so no repeat may leave it out and bare it. And the rest is a single group,
/// which veils it. Without this, one trait that a site lacks would keep every later scan in a
/// consortium of two groups from going on without the other.
///
/// A veil may hide a site, but is never trusted with a person: it is thin beside an outlier, and
/// other scans can add up to it.
pub(super) fn is_veiled(consortium: &Consortium, earlier: &Record) -> bool {
    let is_the_rest = |group: &SiteSet| earlier.sites.difference(consortium.sites).eq(group.iter());
    consortium.sites.is_subset(&earlier.fragile)
        && consortium.groups.iter().any(|g| is_the_rest(g) && g.is_subset(&earlier.veiling))
}

/// A pair's Gram matrix, with the least that the veiling group adds to it.
pub(super) fn with_veil(total: &Matrix, partners: &[Option<usize>]) -> Matrix {
    // The earlier scan's columns start at the partner of the intercept, each less its partner.
    let first = partners.iter().position(Option::is_some).unwrap_or(partners.len());
    let earlier = Matrix::from_fn(total.rows(), total.rows(), |i, j| {
        f64::from(j >= first && (i == j || partners[j] == Some(i)))
    });
    total.plus(2.0 * VEIL, &total.in_basis(&earlier))
}

/// The limits for rule 1, which counts people at the new scan's sites only.
///
/// Where the other scan also has a populous group that this one leaves out, the two are far apart
/// already. It takes a third scan, of that group, or a column that is zero there, to bare the
/// difference that is counted here. Two repeats of wider scans bare no more than that, and they are
/// what an outage makes of any two scans in flight. Rule 2 is not loosened.
pub(super) fn limits_for_people(inquiry: &Inquiry<'_>, case: &Case, is_repeat: bool) -> Limits {
    let is_far_apart = match case {
        Case::Everyone => inquiry.record.name.is_some() && inquiry.consortium.is_reduced(),
        Case::With(earlier) => {
            is_wider_scan(inquiry, case) || (is_repeat && !earlier.repeats.is_empty())
        }
        _ => false,
    };
    let limits = if is_far_apart { inquiry.limits.narrowed() } else { inquiry.limits };
    if inquiry.has_veil(case) { Limits { sites: 1, ..limits } } else { limits }
}

/// Whether the case is with a scan that has a populous group which the new one leaves out.
pub(super) fn is_wider_scan(inquiry: &Inquiry<'_>, case: &Case) -> bool {
    matches!(case, Case::With(earlier) if !earlier.populous.is_subset(inquiry.consortium.sites))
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
