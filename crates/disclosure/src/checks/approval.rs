//! What an approval names: the checks that its scan failed, and that scan's variants.
//!
//! An approval lifts only those checks, so a later one can hold the scan again. There are two
//! exceptions:
//!
//! - A column whose outliers are approved, or which is approved although it is zero at nearly every
//!   site, needs no approval of its shares, but only the exposed sites' consent.
//! - Under the strict policy, a column that sites consent to in the pair check needs no votes.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::column::{ColumnSpec, Role};
use super::verdict::{Cause, Earlier, Fingerprints};

/// An approver's decision that a held scan may run on the data on which it was held.
#[derive(Clone, Debug)]
pub struct ApprovedHold {
    /// The fingerprints of the hold that was approved.
    pub fingerprints: Fingerprints,
    /// The recipe to which they belong, if the scan's null fit has left people out since.
    pub recipe: Option<Vec<u8>>,
    /// What the approved holds of the scan named, on these data. Nothing else is lifted.
    pub findings: Vec<Finding>,
    /// Whether this site agrees to be singled out by the scan. Each site gives its own value.
    pub consent: bool,
}

/// A check that can hold a scan.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum Check {
    /// Enough people are analysed, at enough sites.
    #[n(0)]
    Size,
    /// No column differs from another at only one or two sites.
    #[n(1)]
    Pair,
    /// No column is close to a combination of earlier ones.
    #[n(2)]
    Distance,
    /// No few people carry much of a column.
    #[n(3)]
    Outlier,
    /// No few sites supply nearly all of a column.
    #[n(4)]
    Share,
}

/// One thing that a hold names, and that an approval of it therefore lifts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct Finding {
    /// The check that failed.
    #[n(0)]
    pub check: Check,
    /// The name and the role of the column that failed it.
    #[n(1)]
    pub column: Option<(String, Role)>,
    /// The other column of a failed pair, if the hold named one.
    #[n(2)]
    pub earlier: Option<Earlier>,
    /// `Some(true)` if the difference may be of under ten people at a site, as any that fails the
    /// distance check may. To judge a finding of any check, use [`Self::concerns_only_sites`].
    #[n(3)]
    pub few_people: Option<bool>,
}

impl Finding {
    /// Returns whether it is known to expose no fewer than ten people. A study's approval releases any other
    /// finding only if the approver asks for that. This goes by the check, so it also judges earlier releases' holds.
    pub fn concerns_only_sites(&self) -> bool {
        let Self { check, column: _, earlier: _, few_people } = self;
        match check {
            Check::Pair | Check::Share => *few_people != Some(true),
            Check::Size | Check::Distance | Check::Outlier => false,
        }
    }
}

impl Cause {
    /// Returns what an approval of a hold with this cause lifts.
    pub fn findings(&self) -> Vec<Finding> {
        let finding = |check, name: &str, role| Finding {
            check,
            column: Some((name.into(), role)),
            earlier: None,
            few_people: None,
        };
        let each = |check, columns: &[(String, Role)]| {
            Vec::from_iter(columns.iter().map(|(name, role)| finding(check, name, *role)))
        };
        match self {
            Self::TooFewPeople => {
                vec![Finding { check: Check::Size, column: None, earlier: None, few_people: None }]
            }
            // A pair to which only sites outside the job object is not among those listed.
            Self::Pair { column, role, listed, earlier: _ }
            | Self::SiteSets { column, role, listed }
            | Self::Controls { column, role, listed }
            | Self::Dominated { column, role, listed }
            | Self::OtherFill { column, role, listed }
            | Self::Remainder { column, role, listed } => {
                [&[finding(Check::Pair, column, *role)], &listed[..]].concat()
            }
            // No site counts the people whom these expose.
            Self::WithoutCases { column, role, listed }
            | Self::Reranked { column, role, listed }
            | Self::RepeatedOption { column, role, listed, option: _ } => {
                let first =
                    Finding { few_people: Some(true), ..finding(Check::Pair, column, *role) };
                [&[first], &listed[..]].concat()
            }
            Self::Distance { column, role, others, closeness: _ } => {
                let all =
                    each(Check::Distance, &[&[(column.clone(), *role)], &others[..]].concat());
                all.into_iter().map(|it| Finding { few_people: Some(true), ..it }).collect()
            }
            Self::Outlier { columns } => each(Check::Outlier, columns),
            Self::Share { columns } => {
                columns.iter().map(|(name, role, _)| finding(Check::Share, name, *role)).collect()
            }
            Self::Several(causes) => causes.iter().flat_map(Self::findings).collect(),
            Self::Consent { .. } | Self::EarlierScan(_) => Vec::new(),
        }
    }
}

impl Check {
    /// Returns the words with which a hold by this check begins.
    pub(crate) fn heading(self) -> &'static str {
        match self {
            Self::Size => "held by the size check: ",
            Self::Pair => "held by the pair check: ",
            Self::Distance => "held by the distance check: ",
            Self::Outlier => "held by the outlier check: ",
            Self::Share => "held by the share check: ",
        }
    }
}

impl ApprovedHold {
    /// Returns whether the approval lifts `check`, for `column` if one is given.
    ///
    /// Leaving people out makes new differences between sites, which no earlier hold can have named.
    pub(crate) fn lifts(&self, check: Check, column: Option<&ColumnSpec>) -> bool {
        let column = column.map(|spec| (spec.name.clone(), spec.role));
        let lifts =
            |found: &Finding| found.check == check && (column.is_none() || column == found.column);
        (check != Check::Pair || self.recipe.is_none()) && self.findings.iter().any(lifts)
    }

    /// Returns the findings in which approved holds listed the pair of `column` and `earlier`.
    pub(crate) fn listings(
        &self,
        column: &ColumnSpec,
        earlier: Earlier,
    ) -> impl Iterator<Item = &Finding> {
        let (column, earlier) = (Some((column.name.clone(), column.role)), Some(earlier));
        self.findings.iter().filter(move |it| it.column == column && it.earlier == earlier)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checks::{Concentration, Hold};

    #[test]
    fn an_approval_lifts_only_its_own_check_for_its_own_column() {
        let held = Cause::Outlier { columns: vec![("age at visit".into(), Role::Covariate)] };
        let (fingerprints, findings) = (Fingerprints::new(), held.findings());
        let approval = ApprovedHold { fingerprints, recipe: None, findings, consent: false };
        let lifts = |check, name: &str, role| {
            approval.lifts(check, Some(&ColumnSpec { name: name.into(), role, registered: false }))
        };
        assert!(lifts(Check::Outlier, "age at visit", Role::Covariate));
        assert!(!lifts(Check::Outlier, "age", Role::Covariate));
        assert!(!lifts(Check::Outlier, "age at visit", Role::Outcome));
        assert!(!lifts(Check::Distance, "age at visit", Role::Covariate));
    }

    #[test]
    fn only_a_hold_that_is_known_to_be_about_sites_is_not_marked() {
        let (column, role, listed) = (|| String::from("y"), Role::Outcome, Vec::new);
        let share = Cause::Share { columns: vec![(column(), role, Concentration::FewSites)] };
        let outlier = Cause::Outlier { columns: vec![(column(), role)] };
        let option = "--case-freq".into();
        for (cause, is_marked) in [
            (share.clone(), false),
            (Cause::SiteSets { column: column(), role, listed: listed() }, false),
            (Cause::TooFewPeople, true),
            (outlier.clone(), true),
            (Cause::Several(vec![share, outlier]), true),
            (Cause::Reranked { column: column(), role, listed: listed() }, true),
            (Cause::WithoutCases { column: column(), role, listed: listed() }, true),
            (Cause::RepeatedOption { column: column(), role, option, listed: listed() }, true),
        ] {
            assert_eq!(cause.findings().iter().all(Finding::concerns_only_sites), !is_marked);
            assert_eq!(Hold::from(cause).to_string().contains(Hold::FEW_PEOPLE), is_marked);
        }
    }

    #[test]
    fn a_finding_that_was_stored_without_its_other_column_keeps_its_bytes() {
        let stored = minicbor::to_vec((Check::Pair, ("y", Role::Outcome))).unwrap();
        let finding: Finding = minicbor::decode(&stored).unwrap();
        assert_eq!(finding.earlier, None);
        assert_eq!(minicbor::to_vec(&finding).unwrap(), stored);
    }
}
