//! What the checks decide about a scan, and how a hold is explained to the analyst.

use std::collections::BTreeMap;
use std::fmt;

use cofit_core::{Digest, Expression, Policy, SiteName, SiteSet, VariantIndex};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::approval::{Check, Finding};
use super::column::{HAZARD_SUFFIX, Role};
use crate::{MIN_SITES, VariantEligibility};

/// Each site's keyed digest of a scan's columns, which ties a verdict to the data that it judged.
pub type Fingerprints = BTreeMap<SiteName, Digest>;

/// The result of checking one scan, which is the same at every site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckResult {
    /// Whether the scan may run.
    pub verdict: CheckVerdict,
    /// The data on which the verdict was reached.
    pub fingerprints: Fingerprints,
    /// The columns of an admitted scan whose outliers were approved in another scan.
    pub covered: Vec<CoveredColumn>,
    /// The sites that have nearly all of an admitted scan's people or trait, and have consented to that.
    pub dominant_sites: SiteSet,
    /// The sorted numbers of the [sets of holders](crate::HolderSet) whose variants an admitted scan withholds.
    pub withheld_holders: Vec<u16>,
    /// The differences from earlier scans by which each row of an admitted scan is judged.
    pub close_differences: Vec<super::CloseDifference>,
}

/// A column that needed no approval of its outliers, because an earlier scan's covers them. It is
/// displayed as a notice for the analyst.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoveredColumn {
    pub(crate) approved_scan: String,
    pub(crate) column: String,
    pub(crate) role: Role,
}

impl CoveredColumn {
    const NOTICE_START: &str = "the approval of scan ";

    /// Returns the id of the approved scan, if `notice` is that of a covered column.
    pub fn approved_scan_in(notice: &str) -> Option<&str> {
        notice.strip_prefix(Self::NOTICE_START)?.split(' ').next()
    }
}

impl fmt::Display for CoveredColumn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (start, column) = (Self::NOTICE_START, describe(&self.column, self.role));
        write!(f, "{start}{} also covers this scan's outliers in {column}", self.approved_scan)?;
        f.write_str(", if it has any")
    }
}

/// Whether a scan may run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CheckVerdict {
    /// The scan may run on the variants that its voters allow. A dry run would have been admitted.
    Admitted(Voters),
    /// The scan waits for an approval, a site's consent or a rebuild.
    Held(Hold),
    /// The verdict depends on an earlier scan of the job that was not admitted, so the scan must be
    /// checked in another job. A job's first scan is never deferred.
    Deferred,
    /// A site could not compute the scan's columns, for the reason given.
    Failed(String),
}

/// The sets of sites that hide a scan's differences from earlier ones: those at which a column differs
/// from one that it equals elsewhere, and those at which it passed the distance check. Only the strict
/// policy makes any. The default allows every variant.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Voters(pub(crate) Vec<SiteSet>);

impl Voters {
    /// Returns whether three sites of each set hold `variant` in their files. Otherwise the people
    /// who hide a difference from earlier scans add nothing to that variant's sums.
    ///
    /// A set that release 0.4.0 made under the standard policy has every site that differs, so it may also have no holder.
    pub fn allow(
        &self,
        policy: Policy,
        census: &VariantEligibility,
        freeze_sites: &SiteSet,
        variant: VariantIndex,
    ) -> bool {
        self.0.iter().all(|voters| {
            let holders = census.holders_among(variant, freeze_sites, voters);
            holders >= MIN_SITES
                || policy != Policy::Strict && census.is_lacked_by(variant, freeze_sites, voters)
        })
    }

    /// Returns the sets of sites.
    pub fn sets(&self) -> &[SiteSet] {
        &self.0
    }

    /// Adds the requirements of `other`, and drops those that a smaller set implies.
    pub(crate) fn include(&mut self, other: &Self) {
        for voters in &other.0 {
            if !self.0.iter().any(|kept| kept.is_subset(voters)) {
                self.0.retain(|kept| !voters.is_subset(kept));
                self.0.push(voters.clone());
            }
        }
    }
}

/// Why a scan is held. It is displayed as a reason for the analyst, which has no counts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    /// The first check that the scan failed.
    pub cause: Cause,
    /// Whether the scan had an approval, which lapsed because a site's data have changed since.
    pub approval_lapsed: bool,
}

/// The check that a held scan failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    /// Fewer than three sites analyse five people each.
    TooFewPeople,
    /// A column differs from another at only one or two sites.
    Pair {
        /// The column's name.
        column: String,
        /// The column's role.
        role: Role,
        /// The column from which it differs.
        earlier: Earlier,
        /// The pairs that an approval would cover.
        listed: Vec<Finding>,
    },
    /// With scans on other site sets, a column gives a sum over only one or two sites.
    SiteSets {
        /// The column's name.
        column: String,
        /// The column's role.
        role: Role,
        /// The pairs that an approval would cover.
        listed: Vec<Finding>,
    },
    /// A trait's cases or controls differ from another set of people at only one or two sites.
    Controls {
        /// The column's name.
        column: String,
        /// The column's role.
        role: Role,
        /// The pairs that an approval would cover.
        listed: Vec<Finding>,
    },
    /// What a combination of earlier scans leaves of a column is nearly one or two sites' own.
    Remainder {
        /// The column's name.
        column: String,
        /// The column's role.
        role: Role,
        /// The pairs that an approval would cover.
        listed: Vec<Finding>,
    },
    /// A column of ranks has changed since an earlier release scanned it, in people whom no site can count.
    Reranked {
        /// The column's name.
        column: String,
        /// The column's role.
        role: Role,
        /// The pairs that an approval would cover.
        listed: Vec<Finding>,
    },
    /// A trait has been scanned in partly the same people, with an option that publishes small counts.
    RepeatedOption {
        /// The column's name.
        column: String,
        /// The column's role.
        role: Role,
        /// The option, as the command line has it.
        option: String,
        /// The pairs that an approval would cover.
        listed: Vec<Finding>,
    },
    /// A column is too close to a linear combination of earlier ones.
    Distance {
        /// The column's name.
        column: String,
        /// The column's role.
        role: Role,
        /// The name and the role of each further such column.
        others: Vec<(String, Role)>,
        /// How the first column fails.
        closeness: Closeness,
    },
    /// One person, or a few, carry too much of a column.
    Outlier {
        /// The name and the role of each such column.
        columns: Vec<(String, Role)>,
    },
    /// Too few sites supply the analysed people or the trait.
    Share {
        /// The name and the role of each such column, and how it fails.
        columns: Vec<(String, Role, Concentration)>,
    },
    /// The scan is approved, but singles out sites that have not consented.
    Consent {
        /// The sites of the job that must consent.
        sites: SiteSet,
        /// The sites outside the job that may have to. They can answer only in a job on all sites.
        absent: SiteSet,
    },
    /// The scan fails each of these checks.
    Several(Vec<Cause>),
    /// At many variants, one site dominates the difference from scans of a correlated trait.
    Dominated {
        /// The column's name.
        column: String,
        /// The column's role.
        role: Role,
        /// The pairs that an approval would cover.
        listed: Vec<Finding>,
    },
}

/// How a column fails the distance check.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Closeness {
    /// It is close to earlier columns.
    Near,
    /// It is so only among the people who have calls at some variants.
    NearAmongCalled,
    /// A site has lost this earlier set of people.
    Unknown(Box<Earlier>),
    /// This earlier trait had polygenic offsets too, and a site's genotypes have changed since.
    Refitted(Box<Earlier>),
    /// The variant list no longer has this earlier conditioning variant.
    Unlisted(Box<Earlier>),
    /// A combination of earlier scans leaves only a few people of it.
    Remainder {
        /// The earlier column that explains most of it.
        earlier: Box<Earlier>,
        /// Whether that is so only among the people who have calls at some variants.
        is_among_called: bool,
    },
}

/// How a column fails the share check.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Concentration {
    /// Fewer sites have it than a privacy group needs.
    FewSites,
    /// One or two sites have nearly all of it.
    Dominated,
}

/// The other column of a pair that failed the pair check.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub enum Earlier {
    /// The column of zeros.
    #[n(0)]
    Zero,
    /// The column that is one for every person.
    #[n(1)]
    Everyone,
    /// A column of an admitted scan.
    #[n(2)]
    Scan {
        /// That scan's id.
        #[n(0)]
        scan: String,
        /// That column's name.
        #[n(1)]
        column: String,
    },
    /// The column of this name in the held scan itself.
    #[n(3)]
    SameScan(#[n(0)] String),
    /// The trait of an admitted scan, which differs at enough sites but in too few people.
    #[n(4)]
    Version {
        /// That scan's id.
        #[n(0)]
        scan: String,
        /// That trait's name.
        #[n(1)]
        column: String,
    },
}

impl fmt::Display for Earlier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Zero => f.write_str("zero"),
            Self::Everyone => f.write_str("everyone"),
            Self::SameScan(column) => write!(f, "this scan's {column}"),
            Self::Scan { scan, column } | Self::Version { scan, column } => {
                write!(f, "scan {scan} ({column})")
            }
        }
    }
}

const LAPSED: &str = "the approval has lapsed, because a site's data changed after the hold; ";
const APPROVE: &str = "an approver can let the scan run as it is";
const REBUILD: &str = "If a site has corrected its files or somebody has withdrawn, an approver can \
                       accept the change with `cofit history rebuild`.";
const LEFT: &str = "If a site has left the consortium since, only an approval helps.";
const SEPARATED: &str = "A scan of a binary trait also leaves out people whose status its covariates \
                         predict exactly, as in a batch without cases. A rebuild does not remove \
                         that difference: merge such levels, or drop the covariate. Nor does it bring back \
                         the people whom a Cox scan leaves out, because they are at risk at no event.";
const FEW_LEFT: &str = "This happens if a filter or a missing value leaves out only a few people, or if \
                        strata cover all but a few, such as those of unknown sex. Leave out \
                        nobody or more people, or ask the sites to fill in those values. ";
const UNSHARE: &str = "If only a few sites have this covariate, drop it or give it as a site \
                       covariate (--site-covar, --site-cat-covar).";

impl fmt::Display for Hold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.approval_lapsed {
            f.write_str(LAPSED)?;
        }
        match &self.cause {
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
                if matches!(earlier, Earlier::Everyone | Earlier::Scan { .. }) {
                    write!(f, "{REBUILD} {LEFT} ")?;
                    if *role == Role::Analysed {
                        write!(f, "{SEPARATED} ")?;
                    }
                }
                if matches!(earlier, Earlier::Version { .. }) {
                    write!(f, "{REBUILD} ")?;
                }
                if *role == Role::Covariate {
                    write!(f, "{UNSHARE} ")?;
                }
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
                 columns already scanned, {}so the results could expose them. {}{} Otherwise {APPROVE}",
                Check::Distance.heading(),
                describe(column, *role),
                String::from_iter(others.iter().map(|(column, role)| {
                    format!("and {} is like that too, ", describe(column, *role))
                })),
                if *role == Role::Analysed { FEW_LEFT } else { "" },
                if *role == Role::Covariate { UNSHARE } else { REBUILD },
            ),
            Cause::Outlier { columns } => {
                let fault = |(column, role): &(String, Role)| {
                    let level = if role.is_local() { " or a very rare level" } else { "" };
                    format!("{} has an extreme value{level}", describe(column, *role))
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
                        "Use log() or rint() of it, ask the sites to look for mistyped values"
                    },
                )
            }
            Cause::Several(causes) => {
                let text = |cause: &Cause| Self { cause: cause.clone(), approval_lapsed: false };
                let texts = Vec::from_iter(causes.iter().map(|cause| text(cause).to_string()));
                // The findings come first, since the notice of an approval ends before ", so ".
                let (findings, advice): (Vec<_>, Vec<_>) =
                    texts.iter().filter_map(|text| text.split_once(", so ")).unzip();
                write!(f, "{}, so {}", findings.join("; and "), advice.join(". Also, "))
            }
            Cause::Consent { sites, absent } => {
                let all: SiteSet = sites.union(absent).cloned().collect();
                write!(f, "approved, but held until the sites that it singles out consent: {all}")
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
            Hold { cause, approval_lapsed: false }.to_string()
        };
        assert!(advice("PC1").contains("rint()"));
        assert!(!advice("rint(PC1)").contains("rint()"), "{}", advice("rint(PC1)"));
    }
}
