//! Compares a scan's columns between the sites, before the scan is admitted.
//!
//! One site's age in months, or its other code for sex, makes every row wrong, although its file is sound
//! in itself. So each site tells the others a coarse [`profile`] of the trait, each shared covariate and
//! each filter's column, and the trait's [`trends`] with those. All sites then find the same outvoted ones ([`vote`]), and the scan fails until
//! those have recoded or [confirmed](confirmations) their columns.
//!
//! A profile describes all of a site's people who have not withdrawn, whatever the scan's filters keep. An
//! analyst therefore cannot vary it from scan to scan.

mod confirmations;
mod profile;
mod trends;
mod vote;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, PoisonError};

use cofit_core::decode::decode_within;
use cofit_core::{Analysis, Expression, SecureSum, SiteName};
use cofit_phenotypes::{PhenotypeTable, is_principal_component};

pub use self::confirmations::Confirmations;
use self::profile::Profile;
use self::vote::Difference;
use crate::{SexColumn, is_sex_column, mentions_sex};

/// The length of a site's message about a trait, age and sex, and their trends.
const USUAL_MESSAGE_BYTES: usize = 256;
/// The most memory that one site's message may take once it is decoded.
const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// Each column's profile at one site, and whether the site has confirmed that column.
type Ballot = BTreeMap<String, (Profile, bool)>;

/// What one site brings to the comparison.
pub struct OwnColumns<'a> {
    /// The site's name.
    pub site: &'a SiteName,
    /// Its phenotypes.
    pub table: &'a PhenotypeTable,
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
pub struct ProfileCache(Mutex<BTreeMap<ProfileKey, Option<Profile>>>);

/// A column's name and, for a column of sexes, whether any sexes were known.
type ProfileKey = (String, Option<bool>);

/// The columns on which some sites are outvoted. Its text names each, and gives the remedy.
#[derive(Debug, PartialEq)]
pub struct OutvotedColumns(BTreeMap<(String, Difference), Vec<SiteName>>);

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
             as in a cohort of children, it runs `cofit phenotypes confirm --gateway FILE`. Then submit \
             the scan again",
        )
    }
}

impl std::error::Error for OutvotedColumns {}

/// Returns whether the comparison for `analysis` needs [`OwnColumns::males`].
pub fn compares_sex(analysis: &Analysis) -> bool {
    analysis.males.is_some() || analysis.required_columns().any(mentions_sex)
}

/// Compares the columns of `analysis`, usually in one round. Every site gets the same result.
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
    let of_males = analysis.males.as_ref().map(|males| males.column.as_str());
    let confirmed = own.confirmations.confirmed();
    let cached = |key: ProfileKey, make: &dyn Fn() -> Option<Profile>| {
        let mut profiles = own.profiles.0.lock().unwrap_or_else(PoisonError::into_inner);
        let name = key.0.clone();
        let profile = profiles.entry(key).or_insert_with(make).clone()?;
        let is_confirmed = confirmed.get(&name).is_some_and(|then| profile.resembles(then));
        Some((name, (profile, is_confirmed)))
    };
    let describe = |name: &str| {
        let is_sex = of_males == Some(name) || mentions_sex(name);
        let make = || {
            let sexes = is_sex
                .then(|| SexColumn::count(name, own.table, own.samples, &[], own.males).coding());
            Profile::of(own.table, own.samples, name, sexes)
        };
        cached((name.to_owned(), is_sex.then_some(own.males.is_empty())), &make)
    };
    let names = compared_columns(analysis, own.table);
    let outcome = analysis.phenotype.as_str();
    let mut mine: Ballot = names.iter().copied().filter_map(describe).collect();
    let is_ordered = |name: &str| mine.get(name).is_some_and(|it| trends::is_ordered(&it.0));
    let ordered =
        names.iter().filter(|&&it| it != outcome && is_ordered(it) && is_ordered(outcome));
    let own_trends = Ballot::from_iter(ordered.filter_map(|&name| {
        let make = || {
            let both = own.table.numbers(&[outcome, name], own.samples).ok()?;
            trends::measure(&both[0], &both[1])
        };
        cached((trends::name(outcome, name), None), &make)
    }));
    let message =
        postcard::to_stdvec(&(own.site, &mine, &own_trends)).expect("our own types serialise");
    let messages = sum.all_gather_within(message, USUAL_MESSAGE_BYTES).await;
    let decode = |bytes: &Vec<u8>| decode_within(bytes, MAX_MESSAGE_BYTES);
    let ballots: Vec<(SiteName, Ballot, Ballot)> = messages.iter().filter_map(decode).collect();

    let mut outvoted = BTreeMap::<_, Vec<_>>::new();
    for name in BTreeSet::from_iter(ballots.iter().flat_map(|it| it.1.keys())) {
        let voters = ballots.iter().filter_map(|(site, all, _)| Some((site, all.get(name)?)));
        let profiles = Vec::from_iter(voters.clone().map(|(_, (profile, _))| profile));
        let role = vote::Role {
            is_trait: analysis.phenotype == *name,
            is_sex: of_males == Some(name) || is_sex_column(name),
        };
        for ((site, (_, is_confirmed)), found) in voters.zip(vote::differences(&profiles, role)) {
            if let Some(difference) = found.filter(|_| !is_confirmed) {
                outvoted.entry((name.clone(), difference)).or_default().push(site.clone());
            }
        }
    }
    outvote_trends(&ballots, outcome, &mut outvoted);
    mine.extend(own_trends);
    let is_lost = |name: &str| outvoted.iter().any(|it| it.0.0 == name && it.1.contains(own.site));
    let verdicts = mine.iter().map(|(name, (profile, _))| (name, profile, is_lost(name)));
    if let Err(error) = own.confirmations.note_votes(verdicts) {
        tracing::warn!("cannot note the outvoted columns, so they cannot be confirmed: {error}");
    }
    if outvoted.is_empty() { Ok(()) } else { Err(OutvotedColumns(outvoted)) }
}

/// Adds the sites whose trend is `outvoted`, if either column could be reversed unseen. A site whose column is
/// already outvoted or confirmed is known to be unlike the others, and is not asked about it again.
fn outvote_trends(
    ballots: &[(SiteName, Ballot, Ballot)],
    outcome: &str,
    outvoted: &mut BTreeMap<(String, Difference), Vec<SiteName>>,
) {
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

/// Returns the columns of the files whose values must mean the same at every site.
///
/// That leaves out site covariates, a Cox model's times and ranked columns, which are only compared within
/// a site. Principal components and scores are exempt, since a site of another ancestry truly differs in them.
fn compared_columns<'a>(analysis: &'a Analysis, table: &'a PhenotypeTable) -> BTreeSet<&'a str> {
    let unranked = |text: &'a String| {
        Expression::parse(text).map(|it| unranked_columns(&it)).unwrap_or_default()
    };
    let outcome = Some(&analysis.phenotype).filter(|_| !analysis.options.rint_residuals);
    let categorical =
        analysis.categorical.iter().filter(|it| cofit_core::decile_argument(it).is_none());
    let labels = categorical.chain(analysis.selecting_columns());
    let others = analysis.covariates.iter().flat_map(unranked).chain(labels.map(String::as_str));
    let others = others.filter(|name| !is_principal_component(name));
    let read = outcome.into_iter().flat_map(unranked).chain(others);
    let is_written = |name: &&str| {
        table.with_inputs(name).all(|input| input == *name) && table.score(name).is_none()
    };
    read.flat_map(|name| table.with_inputs(name)).filter(is_written).collect()
}

fn unranked_columns<'a>(expression: &Expression<'a>) -> Vec<&'a str> {
    match expression {
        Expression::Rint(_) => Vec::new(),
        Expression::Log(inner) | Expression::Power(inner, _) => unranked_columns(inner),
        Expression::Product(factors) => factors.iter().flat_map(unranked_columns).collect(),
        Expression::Column(_) | Expression::Number(_) | Expression::Arithmetic(..) => {
            expression.columns()
        }
    }
}
