//! What the checks decide about a scan.

use std::collections::BTreeMap;
use std::fmt;

use cofit_core::{Digest, Policy, SiteName, SiteSet, VariantIndex};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::approval::Finding;
use super::column::Role;
use super::hold_text::describe;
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
    /// No approval could allow the scan, for the reason given.
    Refused(String),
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
    /// The sites that an approval would ask for their consent, apart from those at which only a few people differ.
    pub sites: SiteSet,
    /// What has changed since the earlier scans, if that can explain the hold.
    pub change: Option<Change>,
}

/// A change that makes a scan differ from earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// A site has corrected its files, or somebody has withdrawn.
    Data,
    /// A site has left the consortium.
    Members,
    /// The scan is a Cox model, which leaves out the few people who are at risk at no event.
    RiskSets,
}

impl From<Cause> for Hold {
    fn from(cause: Cause) -> Self {
        Self { cause, approval_lapsed: false, sites: SiteSet::default(), change: None }
    }
}

impl Hold {
    /// The sentence with which a hold says that it is about under ten people.
    pub const FEW_PEOPLE: &str = "This concerns under ten people";
    /// The words with which a hold begins if it needs no further approval.
    pub const APPROVED: &str = "approved, but held until";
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
    /// The same holds of the missing dosages, which an earlier release's scan of these people has filled otherwise.
    OtherFill {
        /// The column's name.
        column: String,
        /// The column's role.
        role: Role,
        /// The pairs that an approval would cover.
        listed: Vec<Finding>,
    },
    /// The scan is approved, but waits for this earlier one of its study, from which its hold listed a difference.
    EarlierScan(String),
    /// A trait's scores and the allele count of its cases or controls give that of one or two sites' people without weight.
    WithoutCases {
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
    /// One of its levels differs in only a few people from that level in these earlier people.
    Level(Box<Earlier>),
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
