//! Ranks a trait's residuals, for the fully adjusted two-stage procedure (Sofer et al. 2019).
//!
//! Each site fits the first stage on its own people, so no sum leaves it before admission, and its
//! column does not depend on which other sites take part.

use cofit_core::gram_schmidt::{dot, orthogonal_part, project_out};
use cofit_core::{Columns, SiteValues};

use crate::evaluate::inverse_normal_ranks;

/// A covariate is dropped only if rounding can explain what is left of its squares. The scan's own
/// bound would drop one that is nearly collinear at this site alone.
const MAX_ROUNDING_SHARE: f64 = 1e-24;
/// What inputs that were kept in single precision can leave of a collinear covariate's variation.
const MAX_FLOAT32_SHARE: f64 = 1e-13;
/// If less than this is left of a covariate's variation, a second pass removes the first one's errors.
const MIN_SHARE_AFTER_ONE_PASS: f64 = 1e-10;

/// Returns the inverse-normal ranks of the outcome's least-squares residuals on an intercept and the
/// covariates of `columns`. All are zero if the covariates explain the outcome.
///
/// Only the first `numeric` shared covariates are used. The dummies after them depend on the other
/// sites' levels, so `shared_levels` stands for those.
pub(crate) fn ranks(columns: &Columns, numeric: usize, shared_levels: &[SiteValues]) -> Vec<f64> {
    let mut numbers = Vec::from_iter(columns.covariates[..numeric].iter().map(|it| &it.values));
    let mut factors: Vec<Vec<usize>> = Vec::new();
    for values in columns.site_covariates.iter().map(|it| &it.values).chain(shared_levels) {
        match values {
            SiteValues::Absent => {}
            SiteValues::Numbers(values) => numbers.push(values),
            SiteValues::Levels(levels) => {
                let analysed = levels.iter().zip(&columns.analysed).filter(|(_, is)| **is);
                factors.push(analysed.map(|(&level, _)| level as usize).collect());
            }
        }
    }
    // Centring within the levels of the largest factor saves its dummies (Frisch-Waugh-Lovell).
    factors.sort_by_key(|levels| level_count(levels));
    let groups = factors.pop().unwrap_or_else(|| vec![0; columns.analysed_count()]);
    let dummies = factors.iter().flat_map(|levels| {
        let dummy = |level| Vec::from_iter(levels.iter().map(|&own| f64::from(own == level)));
        (0..level_count(levels)).map(dummy)
    });
    let mut basis = Vec::<Vec<f64>>::new();
    for column in numbers.into_iter().map(|values| columns.of_analysed(values)).chain(dummies) {
        let (before, mut part) = (dot(&column, &column), centred(column, &groups));
        let variation = dot(&part, &part);
        basis.iter().for_each(|earlier| project_out(&mut part, earlier));
        if dot(&part, &part) < MIN_SHARE_AFTER_ONE_PASS * variation {
            part = centred(part, &groups);
            basis.iter().for_each(|earlier| project_out(&mut part, earlier));
        }
        if dot(&part, &part) > (MAX_ROUNDING_SHARE * before).max(MAX_FLOAT32_SHARE * variation) {
            basis.push(part);
        }
    }
    let outcome = centred(columns.of_analysed(&columns.outcome), &groups);
    let outcome_size = median_size(&outcome);
    let residuals = orthogonal_part(outcome, &basis).unwrap_or_default();
    let scale = median_size(&residuals).max(outcome_size);
    let mut residuals = residuals.into_iter();
    let of_sample = |&is: &bool| is.then(|| residuals.next()).flatten().unwrap_or(0.0);
    inverse_normal_ranks(columns.analysed.iter().map(of_sample).collect(), &columns.analysed, scale)
}

/// Returns the median absolute value, which one vast value cannot inflate.
fn median_size(values: &[f64]) -> f64 {
    let mut sizes = Vec::from_iter(values.iter().map(|value| value.abs()));
    sizes.sort_unstable_by(f64::total_cmp);
    sizes.get(sizes.len() / 2).copied().unwrap_or(0.0)
}

fn level_count(levels: &[usize]) -> usize {
    levels.iter().max().map_or(0, |last| last + 1)
}

/// Subtracts from each value the mean of its group. A constant group gets exact zeros.
fn centred(mut values: Vec<f64>, groups: &[usize]) -> Vec<f64> {
    let mut moments = vec![(None, 0.0, 0.0); level_count(groups)];
    for (value, &group) in values.iter_mut().zip(groups) {
        let (first, sum, count) = &mut moments[group];
        *value -= *first.get_or_insert(*value);
        *sum += *value;
        *count += 1.0;
    }
    for (value, &group) in values.iter_mut().zip(groups) {
        *value -= moments[group].1 / moments[group].2;
    }
    values
}

#[cfg(test)]
mod tests {
    use cofit_core::Covariate;

    use super::*;

    #[test]
    fn rounding_errors_are_not_ranked() {
        let values = vec![0.1, 0.7, 0.2, 1.3, 0.0];
        let columns = Columns {
            analysed: vec![true, true, true, true, false],
            outcome: values.iter().map(|x| 0.3 * x + 0.1).collect(),
            covariates: vec![Covariate { name: "x".into(), values }],
            ..Columns::default()
        };
        assert_eq!(ranks(&columns, 1, &[]), [0.0; 5]);
        assert!(ranks(&columns, 0, &[])[3] > 1.0);
    }

    fn ranks_of(outcome: impl Fn(f64) -> f64, covariates: &[&dyn Fn(f64) -> f64]) -> Vec<f64> {
        let column = |value: &dyn Fn(f64) -> f64| (0..300).map(|row| value(row.into())).collect();
        let columns = Columns {
            analysed: vec![true; 300],
            outcome: column(&outcome),
            covariates: Vec::from_iter(
                covariates.iter().map(|it| Covariate { name: "x".into(), values: column(it) }),
            ),
            ..Columns::default()
        };
        ranks(&columns, covariates.len(), &[])
    }

    #[test]
    fn residuals_of_zero_are_tied_if_they_are_most() {
        let (ever, sex) = (|row: f64| f64::from(row > 200.0), |row: f64| row % 2.0);
        let scores =
            ranks_of(|row| ever(row) * (row % 37.0), &[&ever, &sex, &|it| ever(it) * sex(it)]);
        assert_eq!(scores[0], scores[1]);
    }

    #[test]
    fn what_single_precision_leaves_of_a_collinear_covariate_is_not_fitted() {
        let share = |row: f64| row % 97.0 / 97.0;
        let rest = |row| f64::from((1.0 - share(row)) as f32);
        assert_eq!(ranks_of(libm::sin, &[&share, &rest]), ranks_of(libm::sin, &[&share]));
    }

    #[test]
    fn powers_of_a_year_give_the_same_ranks_from_any_origin() {
        let from = |origin: f64| {
            let year = |row: f64| origin + row % 21.0;
            ranks_of(libm::sin, &[&year, &|it| year(it).powi(2), &|it| year(it).powi(3)])
        };
        assert_eq!(from(1945.0), from(0.0));
    }

    #[test]
    fn residuals_of_zero_are_tied_across_levels() {
        let outcome = vec![0.1, 0.2, 0.3, 0.4, 0.7, 1.0, 5.1, 5.8, 6.5];
        let columns = Columns { analysed: vec![true; 9], outcome, ..Columns::default() };
        let scores = ranks(&columns, 0, &[SiteValues::Levels(vec![0, 0, 0, 1, 1, 1, 2, 2, 2])]);
        assert_eq!([scores[1], scores[4], scores[7]], [0.0; 3]);
    }
}
