//! Applies the rule for a trait's [versions](super::versions) again, to the people who have calls.
//!
//! Two traits that differ in all women and one man differ on Y in that man alone. So in each
//! [class of variants](Classes), they must differ in nobody, or in enough people at three sites.
//! Two binary traits are left to the rule for [cases and controls](super::controls).

use cofit_core::SecureSum;
use rayon::prelude::*;

use super::column_difference::{among, are_alike_among, count_people};
use super::distance::{Classes, MIN_DIFFERING_PEOPLE};
use super::evaluate::Evaluator;
use super::history::Vector;
use super::job::{CheckJob, Target};
use super::pair::{Comparer, Pairs};
use super::versions::{self, Measured, Pair};
use crate::MIN_SITES;

/// Returns the pairs of traits among `columns` that fail in some class. It takes up to three rounds.
pub(crate) async fn isolating(
    job: &CheckJob<'_>,
    pairs: &Pairs,
    columns: &[usize],
    classes: &Classes,
    evaluator: &Evaluator<'_>,
    sum: &mut impl SecureSum,
) -> Vec<Pair> {
    let tested = classes.new_traits.iter().copied().filter(|&column| {
        !classes.all.is_empty() && columns.contains(&column) && !needs_consent(job, pairs, column)
    });
    let all = tested.flat_map(|at| job.targets(at).map(move |target| (at, target)));
    let candidates = all.filter(|&pair| versions::is_candidate(job, pairs, pair)).collect();
    let people = evaluator.withdrawn().len();
    let are_alike = |column: usize, own: &Vector, other: &Vector| {
        let deviation = job.columns[column].summary.spread.deviation;
        own.as_bits().and(other.as_bits()).is_none()
            && classes
                .all
                .iter()
                .any(|it| are_alike_among(own, other, deviation, &it.called, people))
    };
    let close = versions::evident(job, candidates, are_alike, evaluator, sum).await;
    if close.is_empty() {
        return close;
    }

    let unrelated = Vec::from_iter(classes.all.iter().map(|it| it.unrelated_entries(job)));
    let count = |&pair: &Pair| {
        let compared = Compared::read(job, evaluator, pair);
        let in_each = classes.all.iter().zip(&unrelated).map(|(class, unrelated)| {
            let has_rows = match pair.1 {
                Target::Entry(at) => !unrelated.contains(&at),
                Target::Column(at) => class.has_rows(job, at),
                Target::Zero => false,
            };
            match has_rows && class.has_rows(job, pair.0) {
                true => compared.count(&class.called, evaluator.withdrawn()),
                false => Counted::default(),
            }
        });
        Vec::from_iter(in_each.flatten().map(|it| it as i64))
    };
    let totals = sum.sum_i64(close.par_iter().flat_map_iter(count).collect()).await;
    let totals = Vec::from_iter(totals.into_iter().map(|it| it as usize));
    let by_pair = close.into_iter().zip(totals.as_chunks().0.chunks(classes.all.len()));
    by_pair.filter(|it| it.1.iter().any(fails)).map(|it| it.0).collect()
}

/// Returns whether a trait equals an admitted one but for one or two sites, which must consent to that difference.
fn needs_consent(job: &CheckJob, pairs: &Pairs, column: usize) -> bool {
    pairs.notable_targets(column).any(|target| {
        job.is_admitted(target)
            && job.spec_of(target).is_some_and(|it| it.role == job.columns[column].spec.role)
            && pairs.pair(column, target).is_near()
    })
}

/// What the sites add up for a pair in one class. [`fails`] names the fields.
type Counted = [usize; 8];

fn fails(totals: &Counted) -> bool {
    let &[quantitative, holders, analysed, analysed_sites, sites, ref values @ ..] = totals;
    let are_few_sites = |sites| (1..MIN_SITES).contains(&sites);
    // The pair check withholds the rows of too few holders, and the distance check has judged the analysed people.
    let is_judged = holders < MIN_SITES
        || (1..MIN_DIFFERING_PEOPLE).contains(&analysed)
        || are_few_sites(analysed_sites);
    quantitative > 0 && !is_judged && (are_few_sites(sites) || versions::are_few_people(*values))
}

/// This site's part of a pair of traits.
#[derive(Default)]
struct Compared {
    /// Whether they differ here among everyone.
    differs: bool,
    is_quantitative: bool,
    /// Their values, unless one is lost.
    values: Option<[Vec<f64>; 2]>,
    /// One bit for each person, which is set if only one of their scans analyses them.
    unshared: Vec<u8>,
}

impl Compared {
    fn read(job: &CheckJob, evaluator: &Evaluator, pair @ (column, target): Pair) -> Self {
        let bits = |target| evaluator.values.as_ref()?.read_bits(job.stored_digest(target)?);
        let both = [Target::Column(column), target];
        let is_quantitative = both.into_iter().any(|it| bits(it).is_none());
        if !Comparer::new(job, column).compare(target)[1] {
            return Self { is_quantitative, ..Self::default() };
        }
        let [ours, theirs] = both.map(|it| bits(job.people_in(it)?));
        let unshared = ours.iter().zip(&theirs).flat_map(|(a, b)| a.iter().zip(&b[..]));
        let unshared = unshared.map(|(a, b)| a ^ b).collect();
        let values = versions::differing_values(job, evaluator, pair);
        Self { differs: true, is_quantitative, values, unshared }
    }

    /// Counts the differences among the people who are `called`.
    fn count(&self, called: &[u8], withdrawn: &[bool]) -> Counted {
        let is_holder = self.differs && called.iter().any(|&byte| byte != 0);
        let measured = match &self.values {
            _ if !is_holder => Measured::default(),
            Some([own, other]) => {
                Measured::of(&among(own, called), &among(other, called), withdrawn)
            }
            None => Measured::LOST,
        };
        let [people, weighted, large] = measured.counts();
        let analysed = count_people(self.unshared.iter().zip(called).map(|(a, b)| a & b));
        let [quantitative, holders] = [self.is_quantitative, is_holder].map(usize::from);
        [quantitative, holders, analysed, analysed.min(1), people.min(1), people, weighted, large]
    }
}
