//! Why the sites turned a scan down. A refusal is made from totals alone, so it is the same at
//! every site, and it never holds a person, a value or a count.

use std::fmt;

use cofit_core::SiteSet;
use serde::{Deserialize, Serialize};

use crate::groups::MAX_PERCENT;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Refusal {
    /// Nearly the same people as before, but not quite.
    FewPeopleDiffer {
        against: Against,
        min_difference: u32,
    },
    /// The same people as before, except at one or two sites.
    FewSitesDiffer {
        against: Against,
        try_sites: Option<SiteSet>,
    },
    SiteShare {
        against: Against,
        try_site_intercepts: bool,
        try_sites: Option<SiteSet>,
    },
    Leverage {
        against: Against,
    },
    /// Leaving out these sites would expose their part of an earlier scan.
    ExposesGroup {
        against: Against,
        sites: SiteSet,
    },
    NoSiteIntercepts,
    TooManyColumns {
        most: usize,
    },
    /// These sites cannot read or write their history. The scan may pass once they can.
    Archive {
        sites: SiteSet,
    },
    /// For a freeze: one site has most of this group's people.
    DominatedGroup {
        group: SiteSet,
    },
    /// For a freeze: the genotypes have changed, but at one or two sites only.
    FewStoresDiffer,
}

/// What a scan was examined together with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Against {
    Nothing,
    /// Everyone who is genotyped, whose allele frequencies are taken to be known.
    Everyone,
    EarlierFreeze,
    Scan(String),
    Scans(Vec<String>),
    /// Any scan, past or future, of the same model with a trait that nobody lacks.
    CompleteTrait,
}

impl std::error::Error for Refusal {}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::FewPeopleDiffer { against, min_difference } => write!(
                f,
                "rule min_difference: the people here differ from {}, but by fewer than \
                 {min_difference}, so the difference would give away their genotypes. Use the same \
                 people (fill in or leave out the column with a few missing values), or let at \
                 least {min_difference} differ, over three or more sites",
                People(against)
            ),
            Self::FewSitesDiffer { against, try_sites } => write!(
                f,
                "rule min_difference: the people here differ from {} at fewer than three sites, so \
                 the difference would be those sites' own statistics. {}",
                People(against),
                Remedy(try_sites, "Use the same people, or let them differ at three or more sites")
            ),
            Self::SiteShare { against, try_site_intercepts, try_sites } => write!(
                f,
                "rule max_site_share: {} would single out one site's allele counts. {}",
                Together(against),
                Remedy(try_sites, share_remedy(*try_site_intercepts))
            ),
            Self::Leverage { against } => write!(
                f,
                "rule max_leverage: {} would single out one person's genotypes. {}",
                Together(against),
                leverage_remedy(against)
            ),
            Self::ExposesGroup { against, sites } => write!(
                f,
                "privacy groups: {} would expose the sum over {sites}, in which too few sites or \
                 people take part. Run it with those sites included",
                Together(against)
            ),
            Self::NoSiteIntercepts => f.write_str(
                "rule require_site_intercepts: the same scan with and without site intercepts \
                 tells the sites' allele counts apart. Use --site-intercepts",
            ),
            Self::TooManyColumns { most } => {
                write!(f, "the model has over {most} columns. Use fewer covariates or categories")
            }
            Self::Archive { sites } => write!(
                f,
                "the history of scans cannot be read or written at {sites}. The gateway's log \
                 there names the file: free the disk or restore the archive, and submit again"
            ),
            Self::DominatedGroup { group } => write!(
                f,
                "privacy groups: one site has over {MAX_PERCENT}% of the people in [{group}], so \
                 that group's sum would be little more than its own. In the charter, merge that \
                 group with another or give it larger sites; a single group always passes"
            ),
            Self::FewStoresDiffer => f.write_str(
                "rule min_difference: the genotypes differ from those of a freeze that has been \
                 scanned, but at fewer than three sites, so the same scan on both would show the \
                 change. Put the old genotypes back until three sites have changes to make; \
                 meanwhile, list anyone whose genotypes are wrong as withdrawn",
            ),
        }
    }
}

fn share_remedy(try_site_intercepts: bool) -> &'static str {
    match try_site_intercepts {
        true => "Use --site-intercepts, in place of any covariate that marks a site",
        false => "Leave out the column that varies, is recorded or has changed at one site only",
    }
}

fn leverage_remedy(against: &Against) -> &'static str {
    match against {
        Against::Nothing => "Merge rare categories and cap outliers; a trait needs several cases",
        Against::Everyone | Against::EarlierFreeze | Against::CompleteTrait => {
            "Cap outliers, or leave out more people"
        }
        Against::Scan(_) | Against::Scans(_) => {
            "Use the same people and values as before, or wait until more of them have changed"
        }
    }
}

struct People<'a>(&'a Against);

impl fmt::Display for People<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Against::Nothing | Against::Everyone => f.write_str("everyone who is genotyped"),
            Against::CompleteTrait => f.write_str("those of a trait that nobody lacks"),
            Against::EarlierFreeze => f.write_str("those of an earlier freeze"),
            Against::Scan(scan) => write!(f, "those of scan {scan}"),
            Against::Scans(scans) => write!(f, "what scans {} add up to", scans.join(", ")),
        }
    }
}

struct Together<'a>(&'a Against);

impl fmt::Display for Together<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("this scan")?;
        match self.0 {
            Against::Nothing => Ok(()),
            Against::Everyone => f.write_str(", beside everyone's allele frequencies,"),
            Against::CompleteTrait => f.write_str(", beside a trait that nobody lacks,"),
            Against::EarlierFreeze => f.write_str(", beside an earlier freeze,"),
            Against::Scan(scan) => write!(f, ", beside scan {scan},"),
            Against::Scans(scans) => write!(f, ", beside scans {},", scans.join(", ")),
        }
    }
}

/// The groups in which every site has data, if some do not; or else the given advice.
struct Remedy<'a>(&'a Option<SiteSet>, &'a str);

impl fmt::Display for Remedy<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(sites) => write!(f, "Leave out the groups that lack data, with --sites {sites}"),
            None => f.write_str(self.1),
        }
    }
}
