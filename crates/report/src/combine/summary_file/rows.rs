//! Keeps a file's estimate for each listed variant.

use std::ops::Range;

use cofit_core::ModelKind;
use cofit_genotypes::{Mismatch, RowMatch, RowOutcome};

use super::Target;
use super::case_share::{StatedCases, case_shares};
use super::columns::Reported;
use crate::combine::arithmetic::median;
use crate::combine::{InputRow, Sample};

/// The standard error that marks a variant with two different rows.
const CONTRADICTED: f64 = -1.0;

/// Up to this effect, all methods give nearly the same standard error. A file's information is measured at such rows
/// if it has so many. The values are choices.
const MAX_SMALL_EFFECT: f64 = 0.25;
const MIN_SMALL_EFFECTS: usize = 10;

/// Where this many cases are expected to carry an allele, none does at over a third of the variants, and just those
/// have a negative effect, even by Firth's fit.
const TELLING_CASES: Range<f64> = 0.5..1.0;
const MIN_TELLING_ROWS: usize = 20;
/// A null variant that was selected for having a case or two has a smaller Z than this.
const MIN_HARMFUL_Z: f64 = 2.0;
/// With fewer expected cases, over 2% of the variants have none.
const MIN_UNSELECTED_CASES: f64 = 4.0;

/// The rows of a file, by listed variant.
pub(super) struct ListedRows {
    /// Each variant's estimate for its ALT. Its standard error is positive only if it has one.
    pub estimates: Vec<Reported>,
    /// The number of variants that have two different rows, and the first of them.
    pub contradicted: (u64, Option<u32>),
    /// The number of rows whose variant the list lacks.
    pub unlisted: u64,
    /// What the rows state of their cases.
    pub stated: StatedCases,
}

impl ListedRows {
    pub(super) fn new(variants: u32) -> Self {
        let estimates = vec![Reported::default(); variants as usize];
        Self { estimates, contradicted: (0, None), unlisted: 0, stated: StatedCases::default() }
    }

    /// Adds a row's estimate for its effect allele.
    pub(super) fn add(&mut self, outcome: RowOutcome, estimate: Reported) {
        let Ok(RowMatch { variant, is_turned }) = outcome else {
            let is_unlisted = matches!(outcome, Err(Mismatch::Unlisted | Mismatch::OtherAlleles));
            return self.unlisted += u64::from(is_unlisted);
        };
        let (row, estimate) =
            (&mut self.estimates[variant as usize], estimate.turned_if(is_turned));
        if row.se == 0.0 {
            *row = estimate;
        } else if row.se > 0.0 && (row.beta, row.se) != (estimate.beta, estimate.se) {
            row.se = CONTRADICTED;
            self.contradicted = (self.contradicted.0 + 1, self.contradicted.1.or(Some(variant)));
        }
    }

    /// Returns each listed variant's row. One without a frequency has the scans'.
    pub(super) fn input_rows(&self, target: &Target) -> impl Iterator<Item = InputRow> + Clone {
        self.estimates.iter().zip(target.frequencies).map(|(row, &scanned)| {
            let Reported { beta, se, chisq, frequency, people, quality, estimator } = *row;
            let people = if people == 0 { f64::NAN } else { people.into() };
            let frequency = if frequency.is_nan() { scanned } else { frequency }.into();
            let (chisq, log10p) = (chisq.map_or(f64::NAN, f64::from), f64::NAN);
            let row = InputRow { people, frequency, beta, se, chisq, log10p, quality, estimator };
            if se > 0.0 { row } else { InputRow::UNASKED }
        })
    }

    /// Returns what the rows show of the file's people. `is_counted` says that their number is no effective one.
    pub(super) fn sample(&self, target: &Target, is_counted: bool) -> Sample {
        let typical = |max_effect, min_count| {
            let rows = self.input_rows(target).filter(|row| row.beta.abs() <= max_effect);
            median(rows.map(|row| row.se.powi(-2) / row.size(row.frequency)), min_count)
        };
        let unit = typical(MAX_SMALL_EFFECT, MIN_SMALL_EFFECTS).or_else(|| typical(f64::MAX, 1));
        let unit_information = unit.unwrap_or(f64::NAN);
        let people = [self.estimates.iter().any(|row| row.people > 0), is_counted];
        let case_shares = match target.model == ModelKind::Logistic {
            true => case_shares(self.input_rows(target), unit_information, self.stated, people),
            false => [0.0; 2],
        };
        Sample { case_shares, unit_information }
    }

    /// If the file lacks the alleles that no case carries, as maximum likelihood without a fallback does, its other
    /// rare alleles are selected for having cases. This removes them, and returns their number. Alleles that are
    /// truly harmful lack protective estimates too, but most of them are significant. Where controls are the rarer
    /// class, the same holds for them.
    pub(super) fn remove_selected(&mut self, target: &Target, sample: Sample) -> usize {
        let expected = |row: &InputRow| sample.unit_information * row.size(row.frequency);
        let (mut telling, mut protective, mut harmful) = (0, 0, 0);
        for row in self.input_rows(target).filter(|row| TELLING_CASES.contains(&expected(row))) {
            telling += 1;
            harmful += usize::from(row.beta.abs() >= MIN_HARMFUL_Z * row.se);
            protective += usize::from(row.beta * (0.5 - row.frequency) <= 0.0);
        }
        let [least, most] = sample.case_shares;
        let lacks_absent = least < 0.5 && 10 * protective <= telling
            || most > 0.5 && 10 * (telling - protective) <= telling;
        if target.model == ModelKind::Linear
            || telling < MIN_TELLING_ROWS
            || !lacks_absent
            || 2 * harmful > telling
        {
            return 0;
        }
        let rows = self.input_rows(target).enumerate();
        let rare =
            rows.filter_map(|(at, row)| (expected(&row) < MIN_UNSELECTED_CASES).then_some(at));
        let rare = Vec::from_iter(rare);
        rare.iter().for_each(|&at| self.estimates[at].se = 0.0);
        rare.len()
    }

    /// Returns the number of variants that have an estimate.
    pub(super) fn used(&self) -> u64 {
        self.estimates.iter().filter(|row| row.se > 0.0).count() as u64
    }
}
