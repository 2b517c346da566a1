//! Repeats the admission's checks of size and outliers among the people who have calls at each variant.
//!
//! A missing call adds nothing to a row. So a row can rest on three cases, or mostly on one extreme value, although the
//! scan has many people. Each site tallies the scan's columns for each of its patterns of missing calls. If every site
//! passes by itself, then so does any sum of sites, and nothing more is opened.

use cofit_core::people_sets::{ColumnTally, MIN_SET_PEOPLE, SETS_PER_COLUMN, are_few};
use cofit_core::shares::{MAX_VARIANCE_SHARE, rounded};
use cofit_core::sum::Forecast;
use cofit_core::{SecureSum, VariantIndex};

use super::context::{BatchError, add_fields, count_sites};
use crate::PatternOf;

/// An approval covers an outlier up to this multiple of the share that they have among everybody. Derived: it is more
/// than the rounding of two totals can change their ratio.
const MAX_APPROVED_GROWTH: f64 = 1.25;
/// The number of units into which a column's squares among everybody are divided, for the totals at a variant.
const SQUARES_UNITS: f64 = 16_777_216.0;
/// Each column has one test for each of its sets, and then one for outliers.
const TESTS_PER_COLUMN: usize = SETS_PER_COLUMN + 1;

/// One site's tally of each shared column of a scan, among some of its analysed people.
#[derive(Clone)]
pub struct Tallies {
    /// The number of those people.
    pub people: u32,
    /// The tallies, in the same order at all sites.
    pub columns: Vec<ColumnTally>,
}

impl Tallies {
    /// Estimates a column's tally among this many of the people, the others having no call by chance. Nobody knows
    /// here who those are, so the most extreme person is taken to have one.
    fn among(&self, called: u32, column: usize) -> ColumnTally {
        let ColumnTally { sizes, squares, largest_square } = self.columns[column];
        let rate = (f64::from(called) / f64::from(self.people.max(1))).min(1.0);
        let size = |all: u32| ((f64::from(all) * rate).round() as u32).max(all.min(1));
        let squares = largest_square + rate * (squares - largest_square);
        let tally = ColumnTally { sizes: sizes.map(size), squares, largest_square };
        if called == 0 { ColumnTally::default() } else { tally }
    }

    /// Returns whether this site alone fails a `test`, if this many of the people have calls.
    fn fails_alone(&self, called: u32, test: usize) -> bool {
        let tally = self.among(called, test / TESTS_PER_COLUMN);
        match tally.sizes.get(test % TESTS_PER_COLUMN) {
            Some(size) => (1..MIN_SET_PEOPLE).contains(size),
            None => tally.largest_square > MAX_VARIANCE_SHARE * tally.squares,
        }
    }
}

/// One site's tallies of a scan.
#[derive(Clone)]
pub struct CalledPeople {
    /// Those among all the analysed people.
    pub everybody: Tallies,
    /// Those among the people who have calls in each pattern.
    pub patterns: Vec<Tallies>,
    /// Finds a variant's pattern.
    pub pattern_of: PatternOf,
}

/// This site's people at one variant.
struct Called<'a> {
    /// The tallies of those who may have a call.
    tallies: &'a Tallies,
    /// How many of them have one.
    people: u32,
    /// Whether the variant is ever fitted without a privacy group.
    is_reducible: bool,
}

impl Called<'_> {
    fn tally(&self, test: usize, is_member: bool) -> ColumnTally {
        self.tallies.among(if is_member { self.people } else { 0 }, test / TESTS_PER_COLUMN)
    }
}

impl CalledPeople {
    /// Describes a `variant` at which this many analysed `people` have a call.
    fn at(&self, variant: VariantIndex, people: u32, is_reducible: bool) -> Called<'_> {
        let is_partial = (1..self.everybody.people).contains(&people);
        let pattern = is_partial.then(|| (self.pattern_of)(variant)).flatten();
        let tallies = pattern.map_or(&self.everybody, |it| &self.patterns[it]);
        Called { tallies, people, is_reducible }
    }

    /// Returns whether this site fails some test by itself at any of the `variants`, each given with its number of calls.
    pub(super) fn may_fail(&self, variants: impl Iterator<Item = (VariantIndex, u32)>) -> bool {
        // Within one pattern, a site that passes with the fewest calls also passes with more.
        let mut fewest = std::collections::BTreeMap::<_, Called>::new();
        for (variant, people) in variants.filter(|it| it.1 > 0) {
            let called = self.at(variant, people, false);
            let known = fewest.entry(std::ptr::from_ref(called.tallies)).or_insert(called);
            known.people = known.people.min(people);
        }
        !fewest.values().all(|it| self.passes_alone(it))
    }

    fn passes_alone(&self, called: &Called) -> bool {
        !self.tests().any(|test| called.tallies.fails_alone(called.people, test))
    }

    fn tests(&self) -> std::ops::Range<usize> {
        0..TESTS_PER_COLUMN * self.everybody.columns.len()
    }

    /// Returns whether the totals of each of these `variants` rest on enough people. Each comes with this site's
    /// number of calls, and with whether it is ever fitted without a privacy group. `groups` says whether this site is
    /// in each of those.
    ///
    /// # Errors
    ///
    /// Fails if a total is malformed.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future leaves `sum` out of step with the other sites.
    pub async fn are_enough(
        &self,
        variants: &[(VariantIndex, u32, bool)],
        groups: &[bool],
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        let rows = Vec::from_iter(variants.iter().map(|it| self.at(it.0, it.1, it.2)));
        let fails = |test| rows.iter().any(|it| it.tallies.fails_alone(it.people, test));
        let tests = self.tests().filter(|_| !rows.is_empty());
        let flags = rows.iter().map(|it| !self.passes_alone(it)).chain(tests.clone().map(fails));
        let mut sites = count_sites(Vec::from_iter(flags), sum).await?.into_iter();
        let open = Vec::from_iter(rows.iter().enumerate().filter(|_| sites.next() > Some(0)));
        let tests = tests.filter(|_| sites.next() > Some(0));
        let (of_sets, of_outliers): (Vec<_>, Vec<_>) =
            tests.partition(|test| test % TESTS_PER_COLUMN < SETS_PER_COLUMN);

        // A test that fails among everybody has been approved, so the same sums judge that first.
        let everybody = self.at(0, self.everybody.people, true);
        let site_sets = Vec::from_iter([true].iter().chain(groups).copied());
        let in_sets = |tests: Vec<usize>| {
            let sets = |test| site_sets.iter().enumerate().map(move |(set, &is)| (test, set, is));
            Vec::from_iter(tests.into_iter().flat_map(sets))
        };
        let (of_sets, of_outliers) = (in_sets(of_sets), in_sets(of_outliers));
        let tally = |row: &Called, &(test, set, is_member): &(usize, usize, bool)| {
            row.tally(test, is_member && (set == 0 || row.is_reducible))
        };
        let mut passes = vec![true; rows.len()];

        let all = [&everybody].into_iter().chain(open.iter().map(|it| it.1));
        let sizes = all.flat_map(|row| {
            of_sets.iter().map(move |it| tally(row, it).sizes[it.0 % TESTS_PER_COLUMN])
        });
        let mut are_approved = are_few(&Vec::from_iter(sizes), sum).await;
        let are_few = are_approved.split_off(of_sets.len());
        for ((row, _), are_few) in open.iter().zip(are_few.chunks(of_sets.len().max(1))) {
            passes[*row] = are_few.iter().zip(&are_approved).all(|(&few, &was)| was || !few);
        }

        let mine =
            Vec::from_iter(of_outliers.iter().map(|it| rounded(tally(&everybody, it).squares)));
        let wholes = if mine.is_empty() { mine } else { sum.sum_f64(mine).await };
        let columns = || of_outliers.iter().zip(wholes.iter().map(|it| it.max(f64::MIN_POSITIVE)));
        let parts = || open.iter().flat_map(|it| columns().map(move |column| (it.1, column)));
        let forecast = Forecast::AtMost(SQUARES_UNITS as u64);
        let mine = parts().map(|(row, (test, whole))| {
            let share = rounded(tally(row, test).squares) / whole;
            ((share.min(2.0) * SQUARES_UNITS).ceil() as i64, forecast)
        });
        let totals = add_fields(mine.collect(), sum).await?;
        let has_outlier = |((row, (test, whole)), total): ((&Called, (_, f64)), i64)| {
            let usual = tally(&everybody, test).largest_square / whole;
            let is_approved = usual > MAX_VARIANCE_SHARE;
            let limit = if is_approved { MAX_APPROVED_GROWTH * usual } else { MAX_VARIANCE_SHARE };
            // The first condition keeps the verdict from depending on the batch's other variants.
            row.tallies.fails_alone(row.people, test.0)
                && tally(row, test).largest_square / whole > limit * total as f64 / SQUARES_UNITS
        };
        let outliers = Vec::from_iter(parts().zip(totals).map(has_outlier));
        let objections = outliers.chunks(of_outliers.len().max(1)).map(|it| it.contains(&true));
        for ((row, _), sites) in
            open.iter().zip(count_sites(Vec::from_iter(objections), sum).await?)
        {
            passes[*row] &= sites == 0;
        }
        Ok(passes)
    }
}
