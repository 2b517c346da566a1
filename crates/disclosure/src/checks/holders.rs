//! Withholds the variants at which two scans differ in only a few people, because whole sites lack them.
//!
//! A new set of people or version of a trait differs from each earlier one in enough people, but only a variant's
//! *holders*, whose files have it, add to its row. So the sites count those people again for each set of holders in the census.
//! Holding the scan instead would let one variant of three small sites hold most scans.
//!
//! [Three of the differing sites](super::differences) must hold a variant in any case. So only the pairs that
//! differ in a few people at each of three sites are counted. The strict policy's votes ask for more.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SecureSum;
use rayon::prelude::*;

use super::column::{ColumnSpec, Role};
use super::column_difference::{are_alike, count_people};
use super::decide::JobVerdicts;
use super::distance::MIN_DIFFERING_PEOPLE;
use super::evaluate::Evaluator;
use super::history::HistoryError;
use super::job::{CheckJob, Target};
use super::messages::gather;
use super::pair::Pairs;
use super::versions::{self, Pair, are_few_people, differs_only_in_job};
use crate::counts::{Counts, count_sites};
use crate::{HolderSet, MIN_SITES};

/// The most counts of one round, which bounds its messages.
const MAX_COUNTS: usize = 1 << 20;

/// Returns, for each admitted scan, the numbers of those `holder_sets` whose variants it must withhold. `of_levels` has this
/// site's counts for the [levels of covariates](super::levels), which no other rule asks three sites to hold.
/// It takes no round if there are no such sets, and usually two or three.
pub(crate) async fn withheld_holders(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    outcome: &JobVerdicts,
    of_levels: &[(Pair, usize)],
    holder_sets: &[HolderSet],
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Result<BTreeMap<usize, BTreeSet<u16>>, HistoryError> {
    let mut withheld = BTreeMap::<usize, BTreeSet<u16>>::new();
    if holder_sets.is_empty() || job.is_strict() || job.consortium.rules.min_carriers == 0 {
        return Ok(withheld);
    }
    let read = |set| evaluator.values.as_ref()?.read_bits(job.stored_digest(set)?);
    // A site that has lost a set counts one person.
    let differing = |(column, target): Pair| {
        let both = read(Target::Column(column)).zip(read(target));
        let people =
            both.map_or(1, |(a, b)| count_people(a.iter().zip(&b[..]).map(|(a, b)| a ^ b)));
        (column, [people, people, 0])
    };
    let sets = candidates(job, pairs, outcome, ColumnSpec::is_analysed_people);
    let mut close = Vec::from_iter(sets.map(differing));
    let traits = candidates(job, pairs, outcome, |it| it.role == Role::Outcome).collect();
    let are_alike = |_, own: &_, other: &_| are_alike(own, other, evaluator.withdrawn().len());
    let traits = versions::evident(job, traits, are_alike, evaluator, sum).await;
    close.par_extend(
        traits.par_iter().map(|&it| (it.0, versions::measure(job, evaluator, it).counts())),
    );
    let is_enough = |[_, weighted, _]: [usize; 3]| weighted == MIN_DIFFERING_PEOPLE;
    let are_few = |counts: [usize; 3]| counts[0] > 0 && !is_enough(counts);
    let mut sites =
        count_sites(close.iter().map(|it| are_few(it.1)).collect(), sum).await.into_iter();
    close.retain(|_| sites.next() >= Some(MIN_SITES));
    let will_run = |it| !matches!(it, Target::Column(at) if outcome.standings[at].is_none());
    let of_levels = of_levels
        .iter()
        .filter(|((column, people), _)| will_run(Target::Column(*column)) && will_run(*people));
    close.extend(of_levels.map(|&((column, _), people)| (column, [people, people, 0])));
    close.sort_by_key(|it| it.0);
    if close.is_empty() {
        return Ok(withheld);
    }

    // One holder is enough if it differs in many people from all those sets.
    let by_column = Vec::from_iter(close.chunk_by(|a, b| a.0 == b.0));
    let is_far = by_column.iter().map(|all| all.iter().all(|it| is_enough(it.1)));
    let are_far = gather(Vec::from_iter(is_far), sum).await?;
    if are_far.iter().any(|of_site| of_site.len() != by_column.len()) {
        return Err(HistoryError::Peer);
    }
    let lacks_far = |set: &HolderSet, at: usize| {
        !set.holds.iter().zip(&are_far).any(|(&holds, far)| holds && far[at])
    };
    let sets_of = |at| Vec::from_iter(holder_sets.iter().filter(|set| lacks_far(set, at)));
    let sets = Vec::from_iter((0..by_column.len()).map(sets_of));
    let tests = by_column.iter().zip(&sets).filter(|it| !it.1.is_empty());
    let tests = Vec::from_iter(tests.flat_map(|(all, sets)| all.iter().map(move |&it| (it, sets))));
    for tests in tests.chunks(MAX_COUNTS.div_ceil(3 * holder_sets.len())) {
        let mut counts = Counts::new(MIN_DIFFERING_PEOPLE * sum.site_count());
        for &((_, people), sets) in tests {
            for holds in
                [true].into_iter().chain(sets.iter().map(|set| set.holds[sum.site_index()]))
            {
                people.into_iter().for_each(|it| counts.push(it * usize::from(holds)));
            }
        }
        let totals = counts.sum(sum).await;
        let mut are_few =
            (0..).map(|at| are_few_people([0, 1, 2].map(|it| totals.get(3 * at + it))));
        for &((column, _), sets) in tests {
            // The other checks have judged a pair that differs in a few people altogether.
            let is_judged = are_few.next() == Some(true);
            let few = sets.iter().filter(|_| are_few.next() == Some(true) && !is_judged);
            let scan = job.columns[column].scan.expect("only scans' columns are candidates");
            withheld.entry(scan).or_default().extend(few.map(|set| set.number));
        }
    }
    Ok(withheld)
}

/// Pairs each column of one kind in a scan that will run with those before its first scan, unless its
/// distance has been approved.
fn candidates(
    job: &CheckJob,
    pairs: &Pairs,
    outcome: &JobVerdicts,
    kind: fn(&ColumnSpec) -> bool,
) -> impl Iterator<Item = Pair> {
    let has_kind = move |target| job.spec_of(target).is_some_and(kind);
    let is_tested = move |&column: &usize| {
        has_kind(Target::Column(column))
            && job.scan_of(column).is_some_and(|scan| !scan.submission.dry_run)
            && outcome.standings[column].as_ref().is_some_and(|it| it.voters.is_some())
    };
    (0..job.columns.len()).filter(is_tested).flat_map(move |column| {
        let is_held =
            |target| matches!(target, Target::Column(at) if outcome.standings[at].is_none());
        let earlier = job.targets(column).filter(move |&it| has_kind(it) && !is_held(it));
        let earlier = earlier.take_while(move |&it| pairs.pair(column, it).differs > 0);
        earlier.map(move |it| (column, it)).filter(|&pair| differs_only_in_job(pairs, pair))
    })
}
