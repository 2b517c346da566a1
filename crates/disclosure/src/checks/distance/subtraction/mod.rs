//! The subtraction check: what earlier scans leave of a new column must be nobody's, or ten people's at three sites.
//!
//! Scans can be scaled and added. So each site [regresses](regression) a new column on all earlier ones, which leaves
//! no more than any combination of scans can. A site that finds most of the column explained
//! [names its combination](proposal), and all sites subtract that, since their own may be other ones. Each
//! *remainder* must then be nobody's, or that of ten people at three sites, and no site may have over 90% of a
//! trait's. The test is repeated for each [selection](selection) of people, such as those with calls on Y.
//!
//! A remainder that passes is counted again for each [set of holders](holders). `journal/subtraction.md` has the reasons.

mod holders;
mod proposal;
mod regression;
mod selection;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;
use rayon::prelude::*;

use self::proposal::{Offer, Proposal};
use self::regression::Site;
use self::selection::{Plan, Selection};
use super::Classes;
use super::remainder::Remainder;
use crate::HolderSet;
use crate::checks::column::Role;
use crate::checks::dominance::Dominance;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::HistoryError;
use crate::checks::job::{CheckJob, Target};
use crate::checks::messages::gather_within;
use crate::checks::pair::Pairs;
use crate::checks::share::Shares;
use crate::checks::versions::Pair;

/// About how much a site's offers take for each column of a job.
const OFFER_BYTES_PER_COLUMN: usize = 24;

/// The results of the check. They are the same at every site, but for the sites' own consents.
#[derive(Default)]
pub(crate) struct Subtractions {
    /// The columns that need an approval, because a combination of scans leaves only a few people of them.
    pub(crate) failed: BTreeMap<usize, FewPeople>,
    /// The columns that also need the exposed sites' consent, each beside the earlier column that explains it.
    pub(crate) exposing: BTreeMap<Pair, Dominance>,
    /// Those of the `exposing` pairs that may leave under ten people.
    pub(crate) few_people: BTreeSet<Pair>,
    /// For each column, the job's earlier columns on whose admission its result depends.
    pub(crate) rests_on: BTreeMap<usize, BTreeSet<usize>>,
    /// For each column, the numbers of the sets of holders among whom it leaves only a few people.
    pub(crate) withheld: BTreeMap<usize, BTreeSet<u16>>,
    /// Pairs each trait that is nearly a sum of earlier ones with each of those. The rest of the sum can be
    /// subtracted, so such a pair is [compared](crate::checks::dominance) as if the two correlated.
    pub(crate) summands: BTreeSet<Pair>,
}

/// A remainder of only a few people.
#[derive(Clone, Copy)]
pub(crate) struct FewPeople {
    /// The earlier column that explains most of the new one.
    pub(crate) earlier: Target,
    /// Whether the remainder is so only among the people who have calls at some variants.
    pub(crate) is_among_called: bool,
}

/// What the check of one job works on.
#[derive(Clone, Copy)]
pub(crate) struct Inputs<'a> {
    pub(crate) job: &'a CheckJob<'a>,
    pub(crate) pairs: &'a Pairs,
    /// The sorted columns of the scans that have passed the checks of their people.
    pub(crate) columns: &'a [usize],
    pub(crate) classes: &'a Classes,
    pub(crate) shares: &'a Shares,
    pub(crate) holder_sets: &'a [HolderSet],
    pub(crate) evaluator: &'a Evaluator<'a>,
}

/// One column in one selection of people.
struct Test<'a> {
    column: usize,
    /// The column itself, or the first one that it repeats if only its sets of holders are counted.
    subject: Target,
    selection: &'a Selection,
}

/// A test whose column some site finds explained.
struct Explained<'a> {
    test: &'a Test<'a>,
    /// The earlier column that the first such site finds nearest.
    nearest: Target,
    /// Whether some site has lost a column with which it would be compared.
    has_lost: bool,
    /// What this site's own regression leaves.
    own: Remainder,
    /// The sites' distinct proposals, each with what it leaves here.
    proposals: Vec<(Proposal, Remainder)>,
}

/// Applies the check. It takes two rounds if no site finds a column explained, usually five or six more if one does, and
/// two more if a column fails.
pub(crate) async fn subtract(
    inputs: Inputs<'_>,
    sum: &mut impl SecureSum,
) -> Result<Subtractions, HistoryError> {
    let Some(values) = &inputs.evaluator.values else { return Ok(Subtractions::default()) };
    let plan = Plan::agree(inputs, values, sum).await;
    let tests = plan.tests();
    if tests.is_empty() {
        return Ok(Subtractions { rests_on: plan.rests_on, ..Subtractions::default() });
    }
    let site = Site::new(inputs, &plan.terms, values);
    let (own, own_offers): (Vec<_>, Vec<_>) = site.fit_all(&tests)?.into_iter().unzip();
    let mine =
        Vec::from_iter(own_offers.iter().cloned().enumerate().filter_map(|it| Some((it.0, it.1?))));
    let usual_bytes = OFFER_BYTES_PER_COLUMN * (1 + inputs.columns.len()) + tests.len();
    let mut offers = BTreeMap::<usize, Vec<Offer>>::new();
    for (index, offer) in gather_within(mine, usual_bytes, sum).await?.into_iter().flatten() {
        if !tests.get(index).is_some_and(|test| offer.is_well_formed(inputs.job, test.subject)) {
            return Err(HistoryError::Peer);
        }
        offers.entry(index).or_default().push(offer);
    }
    let summands = offers.iter().flat_map(|(&index, offers)| {
        let Test { column, subject, .. } = tests[index];
        let is_new_trait = subject == Target::Column(column)
            && inputs.job.columns[column].spec.role == Role::Outcome;
        offers
            .iter()
            .filter(move |_| is_new_trait)
            .flat_map(|it| &it.summands)
            .map(move |&term| (column, term))
    });
    let summands = summands.collect();
    let pooled = proposal::pool_coefficients(&offers, &own_offers, sum).await;
    let explain = |(index, offers): (usize, Vec<Offer>)| {
        let test = &tests[index];
        let measure = |proposal: Proposal| {
            let left = site.remainder(test, &proposal);
            (proposal, left)
        };
        let proposals = proposal::candidates(
            inputs.job,
            &offers,
            pooled.get(&index).map_or(&[], Vec::as_slice),
        )
        .into_iter()
        .map(measure)
        .collect();
        let has_lost = offers.iter().any(|it| it.has_lost);
        Explained { test, nearest: offers[0].nearest, has_lost, own: own[index], proposals }
    };
    let explained: Vec<_> = Vec::from_iter(offers).into_par_iter().map(explain).collect();
    let totals = verdict::Totals::sum(&site, &explained, sum).await;
    let mut results = verdict::judge(&site, &explained, &totals, sum).await;
    results.summands = summands;
    results.withheld = holders::withheld(inputs, &explained, &totals, sum).await;
    for (&column, earlier) in &plan.rests_on {
        results.rests_on.entry(column).or_default().extend(earlier);
    }
    Ok(results)
}
