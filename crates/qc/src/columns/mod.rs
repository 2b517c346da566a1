//! Compares a scan's columns between the sites, before the scan is admitted.
//!
//! One site's age in months, or its other code for sex, makes every row wrong, although its file is sound
//! in itself. So each site tells the others a coarse [`profile`] of the trait, each shared covariate and
//! each filter's column, and the trait's [`trends`] with those. All sites then find the same outvoted ones ([`vote`]), and the scan fails until
//! those have recoded or [confirmed](confirmations) their columns.
//!
//! A profile describes all of a site's people who have not withdrawn, whatever the scan's filters keep. An
//! analyst therefore cannot vary it from scan to scan.
//!
//! What the profiles leave open is put to a [`poll`], which opens only numbers of sites.

mod anchors;
mod confirmations;
mod extra_codes;
mod labels;
mod poll;
mod profile;
mod role;
mod time_origin;
mod trends;
mod vote;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, OnceLock, PoisonError};

use cofit_core::decode::decode_within;
use cofit_core::{Analysis, SecureSum, SiteName, side_by_side};
use cofit_phenotypes::PhenotypeTable;

pub use self::confirmations::Confirmations;
use self::confirmations::Confirmed;
use self::poll::Poll;
use self::profile::Profile;
use self::role::{Role, compared_columns};
use self::vote::Difference;
use crate::{SexColumn, mentions_sex};

/// The length of a site's message about a trait, age and sex, and their trends.
const USUAL_MESSAGE_BYTES: usize = 256;
/// The most memory that one site's message may take once it is decoded.
const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// Each column's profile at one site, and whether the site has confirmed that column.
type Ballot = BTreeMap<String, (Profile, bool)>;

/// A site, with its ballots of columns and of trends.
type SiteBallots = (SiteName, Ballot, Ballot);

/// The sites that differ in each way on each column or trend.
type Outvoted = BTreeMap<(String, Difference), Vec<SiteName>>;

/// What one site brings to the comparison.
pub struct OwnColumns<'a> {
    /// The site's name.
    pub site: &'a SiteName,
    /// Its phenotypes.
    pub table: &'a PhenotypeTable,
    /// The columns that it lets scans use, unless it allows all.
    pub allowed: Option<&'a [String]>,
    /// The ids in the store's order, with those of withdrawn people hidden.
    pub samples: &'a [String],
    /// Whether each sample is male, where its genotypes or its sample file say. It may be empty.
    pub males: &'a [Option<bool>],
    /// The columns that its operator has declared true.
    pub confirmations: &'a Confirmations,
    /// The profiles that have been made from this `table` and these `samples`.
    pub profiles: &'a ProfileCache,
}

/// Keeps the profiles of one table, since the scans of a job share most of their columns.
#[derive(Default)]
pub struct ProfileCache {
    profiles: Mutex<BTreeMap<ProfileKey, Option<Profile>>>,
    counts: Mutex<BTreeMap<String, extra_codes::Counts>>,
    anchors: OnceLock<anchors::Candidates>,
}

/// A column's name and, for a column of sexes, whether any sexes were known.
type ProfileKey = (String, Option<bool>);

/// The columns on which some sites are outvoted. Its text names each, and gives the remedy.
#[derive(Debug, PartialEq)]
pub struct OutvotedColumns(Outvoted);

impl std::fmt::Display for OutvotedColumns {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("columns differ between the sites, which would make every row wrong: ")?;
        for (at, ((column, difference), sites)) in self.0.iter().enumerate() {
            let noun = if sites.len() == 1 { "site" } else { "sites" };
            let sites = Vec::from_iter(sites.iter().map(ToString::to_string)).join(", ");
            let separator = if at == 0 { "" } else { "; " };
            write!(f, "{separator}{column} {difference} at {noun} {sites}")?;
        }
        f.write_str(
            ". Each such site converts its column, or recodes it in recode.txt. If its values are true, \
             as in a cohort of children, it runs `cofit phenotypes confirm --gateway FILE`, with `--column NAME` \
             unless all of its outvoted columns are true. Then submit the scan again",
        )
    }
}

impl std::error::Error for OutvotedColumns {}

/// Returns whether the comparison for `analysis` needs [`OwnColumns::males`].
pub fn compares_sex(analysis: &Analysis) -> bool {
    analysis.males.is_some() || analysis.required_columns().any(mentions_sex)
}

impl OwnColumns<'_> {
    fn cached(&self, key: ProfileKey, make: impl FnOnce() -> Option<Profile>) -> Option<Profile> {
        let mut profiles = self.profiles.profiles.lock().unwrap_or_else(PoisonError::into_inner);
        profiles.entry(key).or_insert_with(make).clone()
    }

    /// Returns the named column's profile, with the sex of each label if it `may_be_sex`.
    fn profile(&self, name: &str, may_be_sex: bool) -> Option<Profile> {
        self.cached((name.into(), may_be_sex.then_some(self.males.is_empty())), || {
            let count = || SexColumn::count(name, self.table, self.samples, &[], self.males);
            Profile::of(self.table, self.samples, name, may_be_sex.then(|| count().coding()))
        })
    }

    /// Returns this site's ballots of the columns of `analysis`, and of the trait's trends with them.
    fn ballots(&self, analysis: &Analysis, confirmed: &Confirmed) -> (Ballot, Ballot) {
        let entry = |name: String, profile: Profile| {
            let is_confirmed = confirmed.covers(&name, &profile);
            (name, (profile, is_confirmed))
        };
        let describe = |name: &str| {
            let is_males = analysis.males.iter().any(|males| males.column == name);
            Some(entry(name.into(), self.profile(name, is_males || mentions_sex(name))?))
        };
        let columns: Ballot =
            compared_columns(analysis, self.table).into_iter().filter_map(describe).collect();
        let outcome = analysis.phenotype.as_str();
        let is_ordered = |name: &str| columns.get(name).is_some_and(|it| trends::is_ordered(&it.0));
        let ordered =
            columns.keys().filter(|&it| it != outcome && is_ordered(it) && is_ordered(outcome));
        let own_trends = Ballot::from_iter(ordered.filter_map(|column| {
            let name = trends::name(outcome, column);
            let trend = self.cached((name.clone(), None), || {
                let both = self.table.numbers(&[outcome, column], self.samples).ok()?;
                trends::measure(&both[0], &both[1])
            })?;
            Some(entry(name, trend))
        }));
        (columns, own_trends)
    }
}

/// Compares the columns of `analysis`. Every site gets the same result.
///
/// This takes one round if the profiles settle everything, and usually two otherwise.
///
/// # Errors
///
/// Fails if any site is outvoted on a column that it has not confirmed.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn compare_columns(
    own: OwnColumns<'_>,
    analysis: &Analysis,
    sum: &mut impl SecureSum,
) -> Result<(), OutvotedColumns> {
    let confirmed = own.confirmations.confirmed();
    let (columns, own_trends) = own.ballots(analysis, &confirmed);
    let message =
        postcard::to_stdvec(&(own.site, &columns, &own_trends)).expect("our own types serialise");
    let candidates = own.profiles.anchors.get_or_init(|| anchors::Candidates::of(&own));
    let mut votes = vec![i64::from(extra_codes::has_unnamed(&own, &columns, analysis))];
    votes.extend(candidates.votes());
    let (messages, totals) = side_by_side(
        sum,
        |mut sum| async move { sum.all_gather_within(message, USUAL_MESSAGE_BYTES).await },
        |mut sum| async move { sum.sum_i64(votes).await },
    )
    .await;
    let decode = |bytes: &Vec<u8>| decode_within(bytes, MAX_MESSAGE_BYTES);
    let ballots: Vec<SiteBallots> = messages.iter().filter_map(decode).collect();
    let (&sites_with_unnamed, of_anchors) = totals.split_first().unwrap_or((&0, &[]));

    let (mut outvoted, mut polls) = (Outvoted::new(), Vec::<Box<dyn Poll>>::new());
    let mut reversible = Vec::new();
    for name in BTreeSet::from_iter(ballots.iter().flat_map(|it| it.1.keys())) {
        let voters = ballots.iter().filter_map(|(site, all, _)| Some((site, all.get(name)?)));
        let profiles = Vec::from_iter(voters.clone().map(|(_, (profile, _))| profile));
        let role = Role::of(name, analysis);
        for ((site, (_, is_confirmed)), found) in voters.zip(vote::differences(&profiles, &role)) {
            if let Some(difference) = found.filter(|_| !is_confirmed) {
                outvoted.entry((name.clone(), difference)).or_default().push(site.clone());
            }
        }
        if let Some(usual) = extra_codes::disputed(&profiles, &role, sites_with_unnamed > 0) {
            let profile = columns.get(name).map(|it| &it.0);
            polls.push(Box::new(extra_codes::ExtraCodes::new(&own, name, profile, &usual)));
        }
        let unsettled =
            ballots.iter().filter(|it| anchors::is_unsettled(name, it, &ballots, analysis));
        if let Some(is_judged) = unsettled.map(|it| it.0 == *own.site).max() {
            reversible.push((name.as_str(), profiles.len(), is_judged));
        }
    }
    reversible.extend(role::ranked_trait(analysis).map(|name| (name, ballots.len(), true)));
    outvote_trends(&ballots, &analysis.phenotype, &mut outvoted);
    let shared =
        if reversible.is_empty() { Vec::new() } else { candidates.shared(&own, of_anchors) };
    for (name, sites, is_judged) in reversible {
        let poll = anchors::AnchoredTrends::new(&own, name, &shared, sites);
        polls.push(Box::new(if is_judged { poll.judged(&confirmed) } else { poll }));
    }
    if let Some(time) = &analysis.options.time {
        polls.push(Box::new(time_origin::TimeOrigin::new(&own, time, analysis)));
    }

    let is_lost = |outvoted: &Outvoted, name: &str| {
        outvoted.iter().any(|it| it.0.0 == name && it.1.contains(own.site))
    };
    let is_new = |loss: &poll::Loss| {
        !(confirmed.covers(&loss.name, &loss.profile) || is_lost(&outvoted, &loss.column))
    };
    let (losses, named) = poll::hold(&polls, own.site, is_new, sum).await;
    for (site, name, difference) in named {
        outvoted.entry((name, difference)).or_default().push(site);
    }
    let profiles = columns.iter().chain(&own_trends).map(|(name, (profile, _))| (name, profile));
    let verdicts = profiles.chain(losses.iter().map(|it| (&it.name, &it.profile)));
    let verdicts = verdicts.map(|(name, profile)| (name, profile, is_lost(&outvoted, name)));
    if let Err(error) = own.confirmations.note_votes(verdicts) {
        tracing::warn!("cannot note the outvoted columns, so they cannot be confirmed: {error}");
    }
    if outvoted.is_empty() { Ok(()) } else { Err(OutvotedColumns(outvoted)) }
}

/// Adds the sites whose trend is `outvoted`, if either column could be reversed unseen. A site whose column is
/// already outvoted or confirmed is known to be unlike the others, and is not asked about it again.
fn outvote_trends(ballots: &[SiteBallots], outcome: &str, outvoted: &mut Outvoted) {
    for (site, columns, own_trends) in ballots {
        for column in columns.keys() {
            let name = trends::name(outcome, column);
            let (Some((own, false)), Some((of_outcome, false)), (of_column, false)) =
                (own_trends.get(&name), columns.get(outcome), &columns[column])
            else {
                continue;
            };
            let is_named = |((name, _), sites): (&(String, _), &Vec<_>)| {
                (name == outcome || name == column) && sites.contains(site)
            };
            let all = Vec::from_iter(ballots.iter().filter_map(|it| Some(&it.2.get(&name)?.0)));
            if (trends::is_reversible(of_outcome, true) || trends::is_reversible(of_column, false))
                && trends::is_outvoted(own, &all)
                && !outvoted.iter().any(is_named)
            {
                outvoted.entry((name, Difference::Trend)).or_default().push(site.clone());
            }
        }
    }
}
