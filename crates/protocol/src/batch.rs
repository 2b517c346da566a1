//! Defines the signed record of a batch of rows, which is the only record that leaves the
//! consortium.

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{Digest, Row, RowCounts, SiteSet, VariantIndex};
use serde::{Deserialize, Serialize};

use crate::rounding::RoundedOutcome;
use crate::{
    Certified, CharterChain, Cohort, InputPin, JobRecord, Selection, Signable, VerificationError,
    format1,
};

/// The record that holds the results of one batch of variants.
///
/// It determines every cell of its rows, so a reader who has it needs neither the plan nor the
/// freeze.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    /// The digest of the plan.
    pub plan: Digest,
    /// The sites that signed the batch.
    pub sites: SiteSet,
    /// What all of the rows have in common.
    pub header: BatchHeader,
    /// The variants that have a row. A deferred variant is missing, and comes in a later batch.
    variants: Selection,
    /// The outcome of each of those variants.
    outcomes: Vec<RoundedOutcome>,
    /// The plan's [`inputs`](crate::Admitted::inputs).
    inputs: Vec<InputPin>,
}

/// The facts from the request, the freeze and the plan that a batch's rows depend on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatchHeader {
    /// The digest of the scan's request.
    pub scan: Digest,
    /// The freeze's [`identities`](crate::FreezeRequest::identities), which name each variant.
    pub identities: Digest,
    /// The people in the fit.
    pub cohort: Cohort,
    /// The residual degrees of freedom, from which least-squares p-values follow.
    pub freedom: u32,
}

/// What a reader needs of a [`Batch`] that any release made.
pub struct BatchOutline {
    /// The digest of the plan.
    pub plan: Digest,
    /// The sites that signed the batch.
    pub sites: SiteSet,
    /// What all of the rows have in common. Release 0.1.0 signed that only in the plan.
    pub header: Option<BatchHeader>,
    /// The plan's [`inputs`](crate::Admitted::inputs), which earlier releases lack.
    pub inputs: Vec<InputPin>,
    /// The rows, in genome order.
    pub rows: Vec<Row>,
}

impl Batch {
    /// Rounds `rows`, which must be in genome order, to the digits that are published.
    pub fn new(
        plan: Digest,
        sites: SiteSet,
        header: BatchHeader,
        inputs: Vec<InputPin>,
        rows: &[Row],
    ) -> Self {
        let round = |row: &Row| RoundedOutcome::new(row.outcome, header.cohort.people);
        let outcomes = rows.iter().map(round).collect();
        let variants = rows.iter().map(|row| row.variant).collect();
        Self { plan, sites, header, variants, outcomes, inputs }
    }

    /// Returns the variants that have a row, in genome order.
    pub fn variants(&self) -> impl Iterator<Item = VariantIndex> {
        self.variants.iter().take(self.outcomes.len())
    }

    /// Returns the rows as they are published, with the p-values that their statistics give.
    pub fn rows(&self) -> Vec<Row> {
        let row = |(variant, outcome): (_, &RoundedOutcome)| Row {
            variant,
            outcome: outcome.expand(self.header.cohort.people, self.header.freedom),
        };
        self.variants().zip(&self.outcomes).map(row).collect()
    }

    /// Counts the rows by outcome, which is much faster than [`Batch::rows`].
    pub fn counts(&self) -> RowCounts {
        let mut counts = RowCounts::default();
        for outcome in &self.outcomes {
            outcome.count(self.header.cohort.people, &mut counts);
        }
        counts
    }
}

impl Stored for Batch {
    const NAME: &'static str = "a batch of rows";
    const FORMAT: u8 = 4;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        match format {
            // Format 2 lacks only the pins at the end. A zero is an empty list.
            2 => decode(Self::NAME, &[body, &[0]].concat()),
            // Format 3 differs only in that each batch was signed alone.
            3 => decode(Self::NAME, body),
            _ => Err(FormatError::Retired(Self::NAME, format)),
        }
    }
}

impl Signable for Batch {
    const DOMAIN: &'static str = "cofit batch";
}

impl JobRecord for Batch {
    fn sites(&self) -> &SiteSet {
        &self.sites
    }
}

fn read(format: u8, body: &[u8]) -> Result<BatchOutline, FormatError> {
    if format == 1 {
        return format1::batch(body);
    }
    let batch = Batch::from_format(format, body)?;
    let rows = batch.rows();
    let Batch { plan, sites, header, inputs, .. } = batch;
    Ok(BatchOutline { plan, sites, header: Some(header), inputs, rows })
}

impl Certified<Batch> {
    /// Returns the sites that a batch of any release names, without checking their signatures.
    pub fn stated_sites(&self) -> Option<SiteSet> {
        self.read_unchecked(read).ok().map(|outline| outline.sites)
    }

    /// Checks the signatures, and returns the rows of a batch that any release made.
    ///
    /// # Errors
    ///
    /// Fails as [`Certified::verify`] does.
    pub fn verify_outline(
        &self,
        charter: &CharterChain,
    ) -> Result<BatchOutline, VerificationError> {
        self.verify_any_release(charter, read, |outline| &outline.sites)
    }
}
