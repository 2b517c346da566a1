//! Defines the signed record of a batch of rows, which is the only record that leaves the
//! consortium.

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{Digest, ExtraCells, ExtraColumn, Row, RowCounts, SiteSet, Tagged, VariantIndex};
use serde::{Deserialize, Serialize};

use crate::rounding::{RoundedColumn, RoundedOutcome};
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
    /// The columns that only this kind of scan has.
    extra_columns: Tagged<Vec<RoundedColumn>>,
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
    /// The rows' extra columns.
    pub extra_cells: ExtraCells,
    /// Whether the sites signed it in a format of a release that could publish a variant twice. Those
    /// formats have no extra columns.
    pub may_repeat: bool,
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
        Self { plan, sites, header, variants, outcomes, inputs, extra_columns: Tagged::default() }
    }

    /// Adds a column, with the rounded `value` of each variant that is not withheld. Add it to every
    /// batch of the scan, so that all exports have the same columns.
    pub fn add_column(&mut self, column: ExtraColumn, value: impl Fn(VariantIndex) -> Option<f64>) {
        let rows = self.variants().zip(&self.outcomes);
        let cells =
            rows.map(|(variant, outcome)| value(variant).filter(|_| !outcome.is_withheld()));
        let rounded = RoundedColumn::new(column, cells);
        self.extra_columns.0.push(rounded);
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
            // Format 3 lacks the extra columns at the end, and format 2 the pins too. A zero is none.
            2 => decode(Self::NAME, &[body, &[0, 0]].concat()),
            3 => decode(Self::NAME, &[body, &[0]].concat()),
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
    read_some(format, body, |_| true)
}

/// Reads the rows of the variants that are wanted. The others' p-values are not computed.
fn read_some(
    format: u8,
    body: &[u8],
    is_wanted: impl Fn(VariantIndex) -> bool,
) -> Result<BatchOutline, FormatError> {
    if format == 1 {
        let mut outline = format1::batch(body)?;
        outline.rows.retain(|row| is_wanted(row.variant));
        return Ok(outline);
    }
    let mut batch = Batch::from_format(format, body)?;
    let mut extra_cells: ExtraCells =
        batch.extra_columns.0.iter().map(RoundedColumn::expand).collect();
    for (_, cells) in &mut extra_cells {
        let mut variants = batch.variants();
        cells.retain(|_| variants.next().is_some_and(&is_wanted));
    }
    let wanted = batch.variants().filter(|&variant| is_wanted(variant)).collect();
    let all = std::mem::replace(&mut batch.variants, wanted);
    let mut variants = all.iter();
    batch.outcomes.retain(|_| variants.next().is_some_and(&is_wanted));
    let rows = batch.rows();
    let Batch { plan, sites, header, inputs, .. } = batch;
    Ok(BatchOutline {
        plan,
        sites,
        header: Some(header),
        inputs,
        rows,
        extra_cells,
        may_repeat: format <= 2,
    })
}

impl Certified<Batch> {
    /// Returns the sites that a batch of any release names, without checking their signatures.
    pub fn stated_sites(&self) -> Option<SiteSet> {
        self.read_unchecked(read).ok().map(|outline| outline.sites)
    }

    /// Returns a batch's rows of these ascending `variants`, without checking its signatures.
    pub fn stated_rows(&self, variants: &[VariantIndex]) -> Option<BatchOutline> {
        let is_wanted = |variant| variants.binary_search(&variant).is_ok();
        self.read_unchecked(|format, body| read_some(format, body, is_wanted)).ok()
    }

    /// Returns a batch's number of rows, and each genome-wide significant variant with its -log10 p,
    /// without checking its signatures.
    pub fn stated_hits(&self) -> Option<(usize, Vec<(VariantIndex, f64)>)> {
        /// No smaller statistic is significant under any test, so its p-value is not computed.
        const MIN_HIT_CHISQ: f64 = 29.0;
        let batch = self.read_unchecked(Batch::from_format).ok()?;
        let hit = |(variant, outcome): (_, &RoundedOutcome)| {
            outcome.chisq().filter(|&chisq| chisq >= MIN_HIT_CHISQ)?;
            let outcome = outcome.expand(batch.header.cohort.people, batch.header.freedom);
            let cofit_core::Outcome::Fitted(_, fit) = outcome else { return None };
            (fit.log10p >= cofit_genotypes::GENOME_WIDE_LOG10P).then_some((variant, fit.log10p))
        };
        Some((
            batch.outcomes.len(),
            batch.variants().zip(&batch.outcomes).filter_map(hit).collect(),
        ))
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

#[cfg(test)]
mod tests {
    use cofit_core::{CallStats, Outcome, WithholdingRule};

    use super::*;

    #[test]
    fn an_extra_column_is_rounded_and_is_empty_in_withheld_rows() {
        let calls = CallStats { samples: 9, alt_frequency: 0.5, info: None };
        let mut rows =
            [3, 5, 6, 9].map(|variant| Row { variant, outcome: Outcome::Collinear(calls) });
        rows[1] = Row::withheld(5, WithholdingRule::FewSites);
        let (digest, sites) = (Digest::default(), SiteSet::default());
        let cohort = Cohort { contributing: sites.clone(), people: 9, cases: Some(4) };
        let header = BatchHeader { scan: digest, identities: digest, cohort, freedom: 7 };
        let mut batch = Batch::new(digest, sites, header, Vec::new(), &rows);
        let column = ExtraColumn::AltFrequencyInCases;
        batch.add_column(column, |variant| Some(1.0 / (f64::from(variant) - 9.0).abs()));
        let outline = read(Batch::FORMAT, &postcard::to_stdvec(&batch).unwrap()).unwrap();
        assert_eq!(
            outline.extra_cells,
            [(column, vec![Some(0.166_667), None, Some(0.333_333), None])]
        );
    }
}
