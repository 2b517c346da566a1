//! Keeps a file's estimate for each listed variant.

use cofit_genotypes::{Mismatch, RowMatch, RowOutcome};

use super::columns::Reported;

/// The standard error that marks a variant with two different rows.
const CONTRADICTED: f64 = -1.0;

/// The rows of a file, by listed variant.
pub(super) struct ListedRows {
    /// Each variant's estimate for its ALT. Its standard error is positive only if it has one.
    pub estimates: Vec<Reported>,
    /// The number of variants that have two different rows, and the first of them.
    pub contradicted: (u64, Option<u32>),
    /// The number of rows whose variant the list lacks.
    pub unlisted: u64,
}

impl ListedRows {
    pub(super) fn new(variants: u32) -> Self {
        let estimates = vec![Reported::default(); variants as usize];
        Self { estimates, contradicted: (0, None), unlisted: 0 }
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

    /// Returns the number of variants that have an estimate.
    pub(super) fn used(&self) -> u64 {
        self.estimates.iter().filter(|row| row.se > 0.0).count() as u64
    }
}
