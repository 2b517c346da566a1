//! Explains a hold to the analyst: what failed, against which scan and at which sites, and one remedy.

use std::fmt;

use cofit_core::{Expression, SiteSet};

use super::approval::{Check, Finding};
use super::column::{HAZARD_SUFFIX, Role, WHO_HAS_WEIGHT};
use super::verdict::{Cause, Change, Closeness, Concentration, Earlier, Hold};

const LAPSED: &str = "the approval has lapsed, because a site's data changed after the hold; ";
const APPROVE: &str = "an approver can let the scan run as it is";
const REBUILD: &str = "A site has corrected its files or somebody has withdrawn, which an approver can \
                       accept with `cofit history rebuild`.";
const LEFT: &str = "A site has left the consortium since.";
const NOT_AT_RISK: &str = "A Cox scan leaves out those who are at risk at no event, so choose the people of \
                           both scans by their follow-up with --keep-if.";
const SEPARATED: &str =
    "Merge the levels of a site covariate that have no cases, or drop that covariate.";
const SAME_PEOPLE: &str =
    "Have the other sites supply the columns, or analyse the same people as before.";
const SAME_VALUES: &str = "Have the sites derive it from the same people and values as before.";
const FEW_LEFT: &str = "A filter, a missing value or the model leaves out only a few people. Use the earlier \
                        scan's filters. Leave out nobody or more people, as `cofit study submit --same-people` does.";
const UNSHARE: &str =
    "Drop the covariate, or give it as a site covariate (--site-covar, --site-cat-covar).";

impl fmt::Display for Hold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.approval_lapsed {
            f.write_str(LAPSED)?;
        }
        write!(f, "{}", Explanation { cause: &self.cause, change: self.change })?;
        if !self.sites.is_empty() {
            write!(f, ". The sites concerned are {}", self.sites)?;
        }
        if !self.cause.findings().iter().all(Finding::concerns_only_sites) {
            write!(f, ". {}", Self::FEW_PEOPLE)?;
        }
        Ok(())
    }
}

/// One cause of a hold, with its remedy.
struct Explanation<'a> {
    cause: &'a Cause,
    change: Option<Change>,
}

impl Explanation<'_> {
    /// Returns the remedy for a column that is too like an earlier one. `for_people` is that for a set of people.
    fn remedy(&self, column: &str, role: Role, for_people: &'static str) -> &'static str {
        match (self.change, role) {
            (Some(Change::Data), _) => REBUILD,
            (Some(Change::Members), _) => LEFT,
            (Some(Change::RiskSets), _) => NOT_AT_RISK,
            (None, Role::Analysed) if column.starts_with(WHO_HAS_WEIGHT) => SEPARATED,
            (None, Role::Analysed) => for_people,
            (None, Role::Covariate) => UNSHARE,
            (None, _) => SAME_VALUES,
        }
    }
}

impl fmt::Display for Explanation<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.cause {
            Cause::TooFewPeople => write!(
                f,
                "{}who is analysed is too few people, or people at too few sites, so the results \
                 could expose any of them. Check the filters and which sites have the columns \
                 (`cofit traits`), or an approver can pass the scan on to the other checks",
                Check::Size.heading(),
            ),
            Cause::Pair { column, role, earlier, listed } => {
                write!(f, "{}{} ", Check::Pair.heading(), describe(column, *role))?;
                match earlier {
                    Earlier::Zero => write!(f, "is zero or absent at nearly every site"),
                    Earlier::Everyone => write!(f, "is the same as everyone at nearly every site"),
                    Earlier::Scan { scan, column } => write!(
                        f,
                        "is the same as in scan {scan} ({column}) at nearly every site, but not all"
                    ),
                    Earlier::Version { scan, column } => write!(
                        f,
                        "is the same as in scan {scan} ({column}) for all but a few people, as far as the sites can tell"
                    ),
                    Earlier::SameScan(other) => {
                        write!(f, "is the same as this scan's {other} at nearly every site")
                    }
                }?;
                write!(
                    f,
                    "{}, so the results could expose a site or a person. ",
                    describe_pairs(listed)
                )?;
                write!(f, "{} ", self.remedy(column, *role, SAME_PEOPLE))?;
                write!(f, "Otherwise {APPROVE}, and the sites that differ must then consent")
            }
            Cause::SiteSets { column, role, listed } => write!(
                f,
                "{}{} has been scanned on other sets of sites or people, or nearly equals a trait that \
                 has been scanned{}, and subtracting the scans could \
                 expose one or two sites, which supply nearly all of the difference or \
                 have changed groups. Use the same --sites and filters as before, or {APPROVE}, and \
                 the sites that differ must then consent",
                Check::Pair.heading(),
                describe(column, *role),
                describe_pairs(listed),
            ),
            Cause::Controls { column, role, listed } => write!(
                f,
                "{}{} has the same cases or controls as another scan at all but one or two sites{}, so \
                 the results could expose those sites. This happens if two traits share their controls and \
                 a site has no case of one, since it is then left out. A rebuild does not change that, but \
                 {APPROVE}, and the sites that differ must then consent",
                Check::Pair.heading(),
                describe(column, *role),
                describe_pairs(listed),
            ),
            Cause::WithoutCases { column, role, listed } => write!(
                f,
                "{}{} nearly gives the allele count of a trait's cases, alone or with earlier scans, and one or two \
                 sites have people without weight in that trait's fit{}, so the results could expose those sites' own \
                 counts. Leave out --case-freq or the scans of mostly cases or controls, or {APPROVE}, and those \
                 sites must then consent",
                Check::Pair.heading(),
                describe(column, *role),
                describe_pairs(listed),
            ),
            Cause::Remainder { column, role, listed } => write!(
                f,
                "{}{} differs from a combination of earlier scans almost only at one or two sites{}, so \
                 subtracting the scans could expose those sites' own results. To run it, ask for an \
                 approval, and those sites must then consent",
                Check::Pair.heading(),
                describe(column, *role),
                describe_pairs(listed),
            ),
            Cause::Reranked { column, role, listed } => write!(
                f,
                "{}{} rests on ranks that have changed since an earlier release of cofit scanned it{}, so \
                 the results could expose the people whose ranks changed, if they are few. No site can count \
                 them, and no rebuild accepts that change, but {APPROVE}, and the sites that differ must then consent",
                Check::Pair.heading(),
                describe(column, *role),
                describe_pairs(listed),
            ),
            Cause::RepeatedOption { column, role, option, listed } => write!(
                f,
                "{}{} has been scanned with {option} in partly the same people{}, so the results \
                 could expose a few carriers or one site. Leave out {option}, or {APPROVE}, and the \
                 sites that differ must then consent",
                Check::Pair.heading(),
                describe(column, *role),
                describe_pairs(listed),
            ),
            Cause::Dominated { column, role, listed } => write!(
                f,
                "{}{} differs from scans of this or a correlated trait mostly at one site, at over 1% of \
                 the variants{}, so subtracting the scans could give that site's own results there. Analyse \
                 the same people as before, or {APPROVE}, and that site must then consent",
                Check::Pair.heading(),
                describe(column, *role),
                describe_pairs(listed),
            ),
            Cause::OtherFill { column, role, listed } => write!(
                f,
                "{}{} is at some sites that of a scan of release 0.4.0 or earlier{}, which filled missing dosages \
                 with the mean of all sites. One site has nearly all the missing calls of over 1% of the \
                 variants, so the two scans could give its allele frequencies there. To run it, ask for an \
                 approval, and that site must then consent, once for these people",
                Check::Pair.heading(),
                describe(column, *role),
                describe_pairs(listed),
            ),
            Cause::Share { columns } => {
                let fault = |(column, role, how): &(String, Role, Concentration)| {
                    let how = match (how, role) {
                        (Concentration::FewSites, _) => {
                            "is at fewer sites than a privacy group has"
                        }
                        (_, Role::Analysed) => "is almost only people of one or two sites",
                        _ => "varies almost only at one or two sites",
                    };
                    format!("{} {how}", describe(column, *role))
                };
                write!(
                    f,
                    "{}{}, so the results could expose those sites' own sums. {}. Otherwise \
                     {APPROVE}, and those sites must then consent",
                    Check::Share.heading(),
                    Vec::from_iter(columns.iter().map(fault)).join(" and "),
                    if columns.iter().all(|(_, role, _)| role.is_local()) {
                        "Leave the covariate out"
                    } else {
                        "Look at `cofit traits`, and ask the sites whether they use one unit and \
                         write NA for a missing value"
                    },
                )
            }
            Cause::Distance { column, role, others, closeness: Closeness::Unknown(lost) } => {
                write!(
                    f,
                    "{}{} cannot be compared with {lost}, whose people a site has lost, so the results \
                 could expose a few people. An approver can replace what was lost with `cofit \
                 history rebuild`, if that site's files have the earlier scan's columns, or give that \
                 scan up by adding `--without ID`. Otherwise {APPROVE}",
                    Check::Distance.heading(),
                    describe_all(column, *role, others),
                )
            }
            Cause::Distance { column, role, others, closeness: Closeness::Refitted(earlier) } => {
                write!(
                    f,
                    "{}{} cannot be compared with {earlier}, whose polygenic offsets were fitted before a \
                 freeze changed a site's genotypes, so the results could expose the people whom that freeze \
                 corrected, if they are few. Leave out --polygenic, or {APPROVE}",
                    Check::Distance.heading(),
                    describe_all(column, *role, others),
                )
            }
            Cause::Distance { column, role, others, closeness: Closeness::Unlisted(earlier) } => {
                write!(
                    f,
                    "{}{} cannot be compared with {earlier}, which the variant list no longer has, so the \
                 results could expose the people in whom the two differ, if they are few. Have that variant \
                 listed again, or {APPROVE}",
                    Check::Distance.heading(),
                    describe_all(column, *role, others),
                )
            }
            Cause::Distance {
                column,
                role,
                others,
                closeness: Closeness::Remainder { earlier, is_among_called },
            } => {
                let (rows, remedy) = match is_among_called {
                    true => (
                        " at variants that only some people have, such as those of chromosome Y or of one batch",
                        "Leave such variants out, as --region 1-22,X does for Y",
                    ),
                    false => {
                        ("", "Have the sites derive it from the same people and values as before")
                    }
                };
                write!(
                    f,
                    "{}{} differs in too few people from a combination of {earlier} and other scanned \
                     columns{rows}, so subtracting the scans could expose them. {remedy}, or {APPROVE}",
                    Check::Distance.heading(),
                    describe_all(column, *role, others),
                )
            }
            Cause::Distance { column, role, others, closeness: Closeness::Level(earlier) } => {
                write!(
                    f,
                    "{}{} has a level that differs in only a few people from that level in {earlier}, so \
                 subtracting the scans could expose them. Analyse the same people as before, merge that \
                 level with another, or drop the covariate. Otherwise {APPROVE}",
                    Check::Distance.heading(),
                    describe_all(column, *role, others),
                )
            }
            Cause::Distance { column, role, others, closeness: Closeness::NearAmongCalled } => {
                write!(
                    f,
                    "{}{} differs from everyone or from earlier scans in only a few people, or at one or two \
                 sites, at variants that only some people have, such as those of chromosome Y or of one \
                 batch, so those rows could expose them. Leave such variants out, as --region 1-22,X does \
                 for Y, or {APPROVE}",
                    Check::Distance.heading(),
                    describe_all(column, *role, others),
                )
            }
            Cause::Distance { column, role, others, closeness: Closeness::Near } => write!(
                f,
                "{}{} is carried by too few people, or differs in too few, or at too few sites, from a combination of \
                 columns already scanned, {}so the results could expose them. {} Otherwise {APPROVE}",
                Check::Distance.heading(),
                describe(column, *role),
                String::from_iter(others.iter().map(|(column, role)| {
                    format!("and {} is like that too, ", describe(column, *role))
                })),
                self.remedy(column, *role, FEW_LEFT),
            ),
            Cause::Outlier { columns } => {
                let fault = |(column, role): &(String, Role)| {
                    let rare = if *role == Role::Outcome {
                        "too few cases or controls"
                    } else {
                        "a very rare level"
                    };
                    format!("{} has an extreme value or {rare}", describe(column, *role))
                };
                let is_site_pc = |(column, _): &(String, Role)| {
                    (0..cofit_core::MAX_SITE_PCS).any(|it| cofit_core::site_pc_name(it) == *column)
                };
                let is_ranked = |(column, _): &(String, Role)| {
                    Expression::parse(column).is_ok_and(|expression| expression.has_rint())
                };
                write!(
                    f,
                    "{}{}, so the results could expose the genotypes of those people. {}, or {APPROVE}",
                    Check::Outlier.heading(),
                    Vec::from_iter(columns.iter().map(fault)).join(" and "),
                    if columns.iter().all(|(_, role)| *role == Role::SiteCategorical) {
                        "Ask the sites to merge levels of under five people"
                    } else if columns.iter().all(|(column, _)| column.contains(HAZARD_SUFFIX)) {
                        "This happens if only a few people are at risk at some event. Ask the sites \
                         for finer times, or to end the follow-up earlier"
                    } else if columns.iter().all(is_site_pc) {
                        "Such a component marks a duplicate, or a person of unusual ancestry. Give \
                         --site-pcs a smaller number"
                    } else if columns.iter().all(is_ranked) {
                        "Ranks fail this check where people are few or most values are tied. Analyse \
                         more people, leave the column out"
                    } else {
                        "Cases, controls and each level of a shared covariate need ten people, also in each privacy \
                         group. Use log() or rint() of a skewed column, ask the sites to look for mistyped values"
                    },
                )
            }
            Cause::Several(causes) => {
                let text = |cause| Self { cause, change: self.change };
                let texts = Vec::from_iter(causes.iter().map(|cause| text(cause).to_string()));
                // The findings come first, since the notice of an approval ends before ", so ".
                let (findings, advice): (Vec<_>, Vec<_>) =
                    texts.iter().filter_map(|text| text.split_once(", so ")).unzip();
                write!(f, "{}, so {}", findings.join("; and "), advice.join(". Also, "))
            }
            Cause::EarlierScan(id) => write!(
                f,
                "{} scan {id} of its study has been admitted, since it was judged after that one. \
                 If that scan is not to run, cancel it, and resume this one",
                Hold::APPROVED
            ),
            Cause::Consent { sites, absent } => {
                let all: SiteSet = sites.union(absent).cloned().collect();
                write!(f, "{} the sites that it singles out consent: {all}", Hold::APPROVED)
            }
        }
    }
}

/// Returns the part of a hold's text that lists its pairs.
fn describe_pairs(listed: &[Finding]) -> String {
    let pair = |Finding { column, earlier, few_people, .. }: &Finding| {
        let other = earlier.as_ref()?;
        let extent =
            if *few_people == Some(true) { ", perhaps in under ten people at a site" } else { "" };
        column
            .as_ref()
            .map(|(name, role)| format!("{} from {other}{extent}", describe(name, *role)))
    };
    match Vec::from_iter(listed.iter().filter_map(pair)).join("; ") {
        none if none.is_empty() => none,
        pairs => format!(" [differences: {pairs}]"),
    }
}

fn describe_all(column: &str, role: Role, others: &[(String, Role)]) -> String {
    let others = others.iter().map(|(column, role)| format!(" and {}", describe(column, *role)));
    describe(column, role) + &String::from_iter(others)
}

pub(crate) fn describe(column: &str, role: Role) -> String {
    match role {
        Role::Analysed => column.into(),
        Role::Outcome => format!("the trait {column}"),
        Role::Covariate => format!("the covariate {column}"),
        Role::SiteCovariate | Role::SiteCategorical => format!("the site covariate {column}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_for_outliers_suggests_ranks_only_for_a_column_that_is_not_ranked() {
        let advice = |name: &str| {
            let cause = Cause::Outlier { columns: vec![(name.into(), Role::SiteCovariate)] };
            Hold::from(cause).to_string()
        };
        assert!(advice("PC1").contains("rint()"));
        assert!(!advice("rint(PC1)").contains("rint()"), "{}", advice("rint(PC1)"));
    }
}
