//! Finds the range in which an outside cohort's share of cases lies.
//!
//! That share decides how each row's log likelihood is skewed, and a wrong one gives false positives. A file's `N` may
//! be an effective sample size, and its cases may be the majority. So the range is narrowed only by what the file
//! states or its rows show, and the weaker result at its two ends counts.

use libm::log;

use crate::combine::InputRow;

/// The least share of a person's information that covariates and relatives are taken to leave. It is a choice.
const MIN_KEPT_INFORMATION: f64 = 0.6;
/// The share of a cohort that has next to no controls. At one, its curves would overflow.
const MAX_SHARE: f64 = 1.0 - 1e-9;

/// An allele that the rarer class lacks has a Z² of at most twice its expected count there, by any test. This allows
/// for an error in that count.
const MAX_SQUARED_Z_OF_ABSENCE: f64 = 2.5;
/// Only alleles that are rarer than this are held against that limit.
const MAX_RARE_FREQUENCY: f64 = 0.1;
/// Each kind of evidence needs this many rows. This and the following limits are choices.
const MIN_ROWS: usize = 20;
/// One class is the rarer if it has this many times the other's rows beyond that limit, and neither is within the second
/// factor.
const MIN_LOPSIDED_RATIO: usize = 10;
const MAX_BALANCED_RATIO: usize = 2;
/// Below this Z, no tool replaces a score test by another.
const MAX_UNCORRECTED_Z: f64 = 1.9;
/// A row shows how its information grows if its rarer allele has an effect of this size.
const MIN_TELLING_EFFECT: f64 = 0.1;
/// That growth, which is one less twice the share of cases for a fit and zero for a score test, is clear from here.
const MIN_GROWTH: f64 = 0.3;

/// The sums of a file's stated numbers of cases, and of the people beside whom it states them.
#[derive(Clone, Copy, Default)]
pub(super) struct StatedCases {
    pub cases: f64,
    pub people: f64,
}

/// What a file's rows show of its two classes of people.
#[derive(Clone, Copy, PartialEq)]
enum Balance {
    FewerCases,
    FewerControls,
    Even,
    Unknown,
}

/// Returns the least and the greatest share of cases.
///
/// With a share c, each person has an information of at most c (1 − c). `unit` is the file's information for each of
/// its people, or for all of them unless it `has_people`. `is_counted` says that those are no effective number.
pub(super) fn case_shares(
    rows: impl Iterator<Item = InputRow> + Clone,
    unit: f64,
    stated: StatedCases,
    [has_people, is_counted]: [bool; 2],
) -> [f64; 2] {
    // An effective sample size is that of a balanced cohort with the same information.
    let is_lopsided = has_people && unit / MIN_KEPT_INFORMATION < 0.25;
    let is_counted = has_people && is_counted || is_lopsided;
    if is_counted && stated.cases > 0.0 {
        return [stated.cases / stated.people; 2];
    }
    let balance = match by_rare_alleles(rows.clone(), unit) {
        Balance::Unknown => by_errors_of_fits(rows, unit),
        balance => balance,
    };
    let share = |product: f64| 0.5 - (0.25 - product).max(0.0).sqrt();
    let [least, most] = match (is_counted || has_people && balance == Balance::Even) && unit > 0.0 {
        true => [unit, unit / MIN_KEPT_INFORMATION].map(share),
        false => [0.0, 0.5],
    };
    let mirrored = |share: f64| (1.0 - share).min(MAX_SHARE);
    match balance {
        Balance::FewerCases => [least, most],
        Balance::FewerControls => [mirrored(most), mirrored(least)],
        Balance::Even | Balance::Unknown => [least, mirrored(least)],
    }
}

/// Counts the rare alleles whose Z is too large for their absence from a class. They have an excess in the rarer one.
fn by_rare_alleles(rows: impl Iterator<Item = InputRow>, unit: f64) -> Balance {
    let (mut harmful, mut protective) = (0, 0);
    for row in rows.filter(|row| row.frequency.min(1.0 - row.frequency) < MAX_RARE_FREQUENCY) {
        if (row.beta / row.se).powi(2) > MAX_SQUARED_Z_OF_ABSENCE * unit * row.size(row.frequency) {
            *(if row.beta * (0.5 - row.frequency) > 0.0 {
                &mut harmful
            } else {
                &mut protective
            }) += 1;
        }
    }
    let (fewer, more) = (harmful.min(protective), harmful.max(protective));
    match more >= MIN_ROWS.max(MIN_LOPSIDED_RATIO * fewer) {
        true if harmful > protective => Balance::FewerCases,
        true => Balance::FewerControls,
        false if fewer >= MIN_ROWS && more <= MAX_BALANCED_RATIO * fewer => Balance::Even,
        false => Balance::Unknown,
    }
}

/// Compares the weights of harmful and protective alleles. A fit has more information about an allele that has an
/// excess in the rarer class. A tool fits either every row, or just those that it gives a test of their own.
fn by_errors_of_fits(rows: impl Iterator<Item = InputRow> + Clone, unit: f64) -> Balance {
    let growth = |is_fit: fn(&InputRow) -> bool| {
        let [protective, harmful] = [-1.0, 1.0].map(|sign| {
            let points = rows.clone().filter(is_fit).map(|row| {
                let excess = log(row.se.powi(-2) / (unit * row.size(row.frequency)));
                [row.beta * (1.0 - 2.0 * row.frequency), excess]
            });
            let telling = points.filter(|[x, y]| sign * x >= MIN_TELLING_EFFECT && y.is_finite());
            let mut points = Vec::from_iter(telling);
            let middle = (points.len() >= MIN_ROWS).then_some(points.len() / 2)?;
            Some([0, 1].map(|at| {
                points.select_nth_unstable_by(middle, |a, b| a[at].total_cmp(&b[at])).1[at]
            }))
        });
        let ([x0, y0], [x1, y1]) = protective.zip(harmful)?;
        Some((y1 - y0) / (x1 - x0)).filter(|it| it.abs() >= MIN_GROWTH)
    };
    let of_all = growth(|row| row.beta.abs() < MAX_UNCORRECTED_Z * row.se);
    match of_all.or_else(|| growth(InputRow::has_own_test)) {
        Some(0.0..) => Balance::FewerCases,
        Some(_) => Balance::FewerControls,
        None => Balance::Unknown,
    }
}
