//! Says why a signal or its credible set may mislead, and which variants a set could not have held.
//!
//! A set's probabilities assume that the causal variant is among those fitted, in everybody. If it is
//! not, a proxy takes its place, often with a probability of one. See `journal/flagging-credible-sets.md`.

use std::ops::Range;

use cofit_core::{Outcome, VariantIndex};

use crate::VariantStatus;

/// A variant whose chi-square is further than this below the highest has under 1% of its odds.
const CREDIBLE_CHISQ_MARGIN: f64 = 10.0;
/// Missing calls that cost less of the chi-square than this change a variant's odds by less than a factor e.
const MIN_LOST_CHISQ: f64 = 2.0;
/// How many standard deviations the people without a call could add to a variant's Z score.
const UNCALLED_DEVIATIONS: f64 = 3.0;

/// A reason to doubt a signal or its credible set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flag {
    /// The disclosure rules withheld a variant of the region.
    Withheld,
    /// A variant of the region is collinear, or did not converge.
    NoEstimate,
    /// The scan did not cover a variant of the region.
    LeftOut,
    /// A variant that may be causal lacks calls, as when some sites do not have it.
    FewCalls,
    /// The region is in the MHC.
    Mhc,
    /// The search stopped early.
    Unfinished,
    /// A conditional scan analysed other people.
    OtherPeople,
    /// The region has as many signals as are sought.
    ManySignals,
    /// A scan conditioned on a near copy of a lead.
    Substituted,
    /// A conditional scan withheld a variant that has an unconditioned estimate, or could not fit it.
    NoStepRow,
    /// A conditioning variant lacks calls in enough people to matter, who are not adjusted for it.
    Unadjusted,
    /// People have withdrawn since the scan, so the search ran on the remaining ones.
    LaterData,
}

impl Flag {
    /// Returns the flag's text in the column `FLAGS`.
    pub fn label(self) -> &'static str {
        match self {
            Self::Withheld => "WITHHELD",
            Self::NoEstimate => "NO_ESTIMATE",
            Self::LeftOut => "LEFT_OUT",
            Self::FewCalls => "FEW_CALLS",
            Self::Mhc => "MHC",
            Self::Unfinished => "UNFINISHED",
            Self::OtherPeople => "OTHER_PEOPLE",
            Self::ManySignals => "MANY_SIGNALS",
            Self::Substituted => "SUBSTITUTED",
            Self::NoStepRow => "NO_STEP_ROW",
            Self::Unadjusted => "UNADJUSTED",
            Self::LaterData => "LATER_DATA",
        }
    }
}

/// Iterates over the variants that have no estimate, each with the reason.
pub(crate) fn without_estimate<'a>(
    variants: Range<VariantIndex>,
    row: impl Fn(VariantIndex) -> VariantStatus<'a>,
) -> impl Iterator<Item = (VariantIndex, Flag)> {
    variants.filter_map(move |variant| match row(variant) {
        VariantStatus::Published(_, Outcome::Fitted(..)) => None,
        VariantStatus::Published(_, Outcome::Withheld(_)) => Some((variant, Flag::Withheld)),
        VariantStatus::Published(..) => Some((variant, Flag::NoEstimate)),
        _ => Some((variant, Flag::LeftOut)),
    })
}

/// Returns whether a variant could have entered a set if it had been called in everybody. It has this
/// `chisq` in the share `call_rate` of the people, and `top_chisq` is the signal's highest.
///
/// Given its Z score in everybody, that in a share c is normal, with √c times that as its mean and a
/// variance of 1 - c.
pub(crate) fn may_lose_by_missing_calls(chisq: f64, call_rate: f64, top_chisq: f64) -> bool {
    let needed = (call_rate * (top_chisq - CREDIBLE_CHISQ_MARGIN).max(0.0)).sqrt();
    (1.0 - call_rate) * top_chisq >= MIN_LOST_CHISQ
        && chisq.sqrt() + UNCALLED_DEVIATIONS * (1.0 - call_rate).sqrt() >= needed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_calls_matter_only_where_they_could_change_the_set() {
        // Both are causal: one lacks 5% of the people, and the other is far from significant in a fifth.
        assert!(may_lose_by_missing_calls(475.0, 0.95, 495.0));
        assert!(may_lose_by_missing_calls(8.0, 0.2, 50.0));
        assert!(!may_lose_by_missing_calls(2.0, 0.8, 495.0));
        assert!(!may_lose_by_missing_calls(45.0, 0.99, 55.0));
    }
}
