//! A trait that some sites lack is held against a *complete* one, which nobody lacks.
//!
//! Take a trait that one site lacks and the others have for all, scanned in men. It is far from
//! everyone, and may be far from each scan so far. But any complete trait with sex as a covariate
//! sums over all men, and the difference is that site's men. The same goes for a covariate with
//! gaps, and for the people left out after a withdrawal. One of the two scans must be refused, and
//! if it were the later, this one would bar every complete trait for good.

use cofit_core::SecureSum;

use super::inquiry::{Case, Inquiry};
use super::{compare_people, judge, weights};
use crate::Refusal;

/// `eligible` is as in the scan's columns.
pub(super) async fn check(
    inquiry: &mut Inquiry<'_>,
    eligible: &[bool],
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let places = inquiry.places.iter().zip(eligible).filter(|(_, is)| **is);
    let people = inquiry.part.analysed.or(&places.map(|(&place, _)| place).collect());
    let lacks_the_trait = inquiry.part.analysed.count() == 0 && people.count() > 0;
    let is_not_everyone = people.count() < inquiry.everyone.analysed.count();
    inquiry.eligible.analysed = people;
    let mine = [lacks_the_trait, is_not_everyone].map(u64::from);
    if inquiry.count(mine.into(), 1, sum).await?.contains(&0) {
        return Ok(());
    }
    compare_people(inquiry, &[Case::Complete], sum).await?;
    let examined = weights::examine(inquiry, &[Case::Complete], sum).await;
    judge(inquiry, &examined, inquiry.limits, sum).await
}
