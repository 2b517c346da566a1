//! The one list of the sets of people over which a scan opens a total.
//!
//! A row has the variant's sum over the analysed people, and its product with each shared column. Any multiple of the
//! first can be taken off the second. So a column with a common value also gives a sum over the people who have
//! another: a trait's cases or controls, or the users of a drug, however those are coded.
//!
//! | check | where the sets and their outliers are judged |
//! |---|---|
//! | [`super::outlier`] | among everybody, and in each privacy group |
//! | `CalledPeople` in `cofit_regression` | the same, among the people who have calls at each variant |
//! | [`super::levels`] | among the people by whom two scans differ |
//!
//! A site covariate has no sets, since no total is weighted by it. A conditioning variant has none either, since the
//! carrier filter judges it.

use std::collections::BTreeMap;

use cofit_core::people_sets::{ColumnTally, MIN_SET_PEOPLE, SETS_PER_COLUMN};
use rayon::prelude::*;

use super::column::{Column, ColumnSpec, Role};
use super::digest::analysed_of;
use super::distance::common_people;
use super::history::pack;

/// The values that a column may have in common. Any other pair of values is taken for the first two.
const CODES: [f64; REFERENCE_SET] = [0.0, 1.0, 2.0];
/// The place of the reference level among a column's sets.
pub(crate) const REFERENCE_SET: usize = SETS_PER_COLUMN - 1;

/// The sets that one column marks at one site, with a bit for each person.
///
/// The first are the analysed people who lack each of the [`CODES`]. The last is the reference level of a categorical
/// covariate, which goes with its first dummy and is otherwise empty.
pub(crate) type ColumnSets = [Vec<u8>; SETS_PER_COLUMN];

impl ColumnSpec {
    /// Returns whether the column marks any sets.
    pub(crate) fn has_sets(&self) -> bool {
        match self.role {
            Role::Outcome | Role::Covariate => !self.is_variant(),
            Role::Analysed | Role::SiteCovariate | Role::SiteCategorical => false,
        }
    }

    /// Returns the name of the categorical covariate of which the column is a dummy.
    pub(crate) fn categorical(&self) -> Option<&str> {
        self.name.split_once('=').filter(|_| self.role == Role::Covariate).map(|it| it.0)
    }
}

/// Lists the sets that a column's `values` mark among the `analysed` people. If it is the first dummy of a categorical
/// covariate, `dummies` has all of those.
pub(crate) fn column_sets(values: &[f64], dummies: &[&[f64]], analysed: &[f64]) -> ColumnSets {
    let people = || values.iter().zip(analysed).map(|(&x, &is)| (is != 0.0).then_some(x));
    let mut distinct = Vec::new();
    for x in people().flatten() {
        distinct.extend((!distinct.contains(&x)).then_some(x));
        if distinct.len() > 2 {
            break;
        }
    }
    let are_codes = distinct.iter().all(|x| CODES.contains(x));
    let [none, first, second] = match distinct[..] {
        // This site cannot tell which of the column's values it has, so its people hide nobody.
        [only] if !are_codes => [only; 3],
        [one, other] if !are_codes => [one.min(other), one.max(other), f64::NAN],
        _ => CODES,
    };
    let [everybody, of_none, of_first, of_second] =
        [(analysed, 0.0), (values, none), (values, first), (values, second)].map(lacking);
    let among = |set: Vec<u8>| Vec::from_iter(set.iter().zip(&everybody).map(|(a, b)| a & b));
    let mut reference = vec![if dummies.is_empty() { 0 } else { u8::MAX }; everybody.len()];
    for dummy in dummies {
        reference.iter_mut().zip(lacking((dummy, 0.0))).for_each(|(left, level)| *left &= !level);
    }
    [of_none, of_first, of_second, reference].map(among)
}

/// Returns a bit for each of the `values`, which is set unless it is this `code`.
fn lacking((values, code): (&[f64], f64)) -> Vec<u8> {
    let byte =
        |eight: &[f64]| eight.iter().rev().fold(0, |byte, &x| byte << 1 | u8::from(x != code));
    values.chunks(8).map(byte).collect()
}

/// The sets of all of a scan's columns at one site.
pub struct PeopleSets<'a> {
    columns: Vec<MarkingColumn<'a>>,
}

/// A column that marks sets.
struct MarkingColumn<'a> {
    /// Its place among all of the scan's columns.
    place: usize,
    values: &'a [f64],
    analysed: &'a [f64],
    sets: ColumnSets,
}

impl<'a> PeopleSets<'a> {
    /// Lists the sets of a scan that has these [`checked_columns`](super::checked_columns).
    pub fn of(columns: &'a [Column]) -> Self {
        let (specs, analysed) =
            (Vec::from_iter(columns.iter().map(Column::spec)), analysed_of(columns));
        let mut dummies = BTreeMap::<_, (usize, Vec<&[f64]>)>::new();
        for (place, spec) in specs.iter().enumerate() {
            if let Some(name) = spec.categorical() {
                let key = (name, analysed[place].as_ptr());
                dummies.entry(key).or_insert((place, Vec::new())).1.push(&columns[place].values);
            }
        }
        let dummies = BTreeMap::from_iter(dummies.into_values());
        let marking = |place: usize| {
            let (values, analysed) = (&columns[place].values[..], analysed[place]);
            let sets = column_sets(values, dummies.get(&place).map_or(&[], |it| it), analysed);
            MarkingColumn { place, values, analysed, sets }
        };
        Self {
            columns: (0..columns.len()).filter(|&it| specs[it].has_sets()).map(marking).collect(),
        }
    }

    /// Yields the place of each column that marks sets, with their sizes.
    pub(crate) fn sizes(&self) -> impl Iterator<Item = (usize, [u32; SETS_PER_COLUMN])> {
        self.columns.iter().map(|it| (it.place, it.sets.each_ref().map(|it| common_people(it, it))))
    }

    /// Tallies each column that marks sets, among the people for whom `is_called` holds.
    pub fn tally(&self, is_called: impl Fn(usize) -> bool) -> Vec<ColumnTally> {
        let people = self.columns.first().map_or(0, |it| it.values.len());
        let are_called = Vec::from_iter((0..people).map(is_called));
        let called = pack(are_called.iter().copied());
        let tally = |MarkingColumn { values, analysed, sets, .. }: &MarkingColumn| {
            let all = || (0..people).filter(|&it| analysed[it] != 0.0);
            let with_calls = || all().filter(|&it| are_called[it]);
            // A few people's own mean would hide how far they lie from everybody else.
            let are_few = with_calls().nth(MIN_SET_PEOPLE as usize - 1).is_none();
            let centre = mean(all().filter(|&it| are_few || are_called[it]).map(|it| values[it]));
            let squares = with_calls().map(|it| (values[it] - centre).powi(2));
            let (squares, largest_square) =
                squares.fold((0.0, 0.0_f64), |(all, most), it| (all + it, most.max(it)));
            let sizes = sets.each_ref().map(|it| common_people(it, &called));
            ColumnTally { sizes, squares, largest_square }
        };
        self.columns.par_iter().map(tally).collect()
    }
}

/// Returns the mean of the `values`, which is exact if they are all equal.
fn mean(mut values: impl Iterator<Item = f64>) -> f64 {
    let first = values.next().unwrap_or_default();
    let (count, total) = values.fold((1.0, 0.0), |(n, total), x| (n + 1.0, total + (x - first)));
    first + total / count
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sizes(values: &[f64], dummies: &[&[f64]]) -> [u32; SETS_PER_COLUMN] {
        column_sets(values, dummies, &[1.0, 1.0, 1.0, 1.0, 0.0]).map(|it| common_people(&it, &it))
    }

    #[test]
    fn one_user_is_a_set_however_the_column_is_coded() {
        for [no, yes] in
            [[0.0, 1.0], [1.0, 0.0], [1.0, 2.0], [0.0, 40.0], [-0.5, 0.5], [20.0, 10.0]]
        {
            assert!(sizes(&[no, no, yes, no, 0.0], &[]).contains(&1), "{no} and {yes}");
        }
        assert_eq!(sizes(&[0.0, 10.0, 0.0, 40.0, 0.0], &[]), [2, 4, 4, 0]);
    }

    #[test]
    fn the_reference_level_is_a_set() {
        let dummies: [&[f64]; 2] = [&[1.0, 1.0, 0.0, 0.0, 0.0], &[0.0, 0.0, 1.0, 0.0, 0.0]];
        assert_eq!(sizes(dummies[0], &dummies), [2, 2, 4, 1]);
    }
}
