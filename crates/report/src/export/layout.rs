//! Which columns an export has, and what goes in them.

use std::borrow::Cow;

use cofit_core::Method;
use cofit_genotypes::Variant;

use crate::VariantStatus;

#[derive(Clone, Debug, PartialEq)]
pub enum Cell<'a> {
    Missing,
    Text(Cow<'a, str>),
    Count(u32),
    Real(f64),
}

impl<'a> From<&'a str> for Cell<'a> {
    fn from(text: &'a str) -> Self {
        Self::Text(text.into())
    }
}

impl From<u32> for Cell<'_> {
    fn from(count: u32) -> Self {
        Self::Count(count)
    }
}

impl From<f64> for Cell<'_> {
    fn from(real: f64) -> Self {
        Self::Real(real)
    }
}

impl<'a, T: Into<Cell<'a>>> From<Option<T>> for Cell<'a> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Missing, Into::into)
    }
}

/// Every layout starts with the chromosome and the position.
pub trait Layout {
    const COLUMNS: &[&str];
    /// The columns of REF and ALT.
    const ALLELES: [usize; 2];
    /// How text spells a missing cell.
    const MISSING: &str;

    fn chromosome(name: &str) -> Cell<'_> {
        name.into()
    }

    /// Whether the variant gets a row.
    fn includes(variant: &Variant, standing: &VariantStatus) -> bool;

    /// Adds the cells of a variant that is included.
    fn cells<'a>(variant: Variant<'a>, standing: VariantStatus<'a>, row: &mut Vec<Cell<'a>>);

    /// Replaces `row` with the variant's cells, or with none if this layout leaves it out.
    fn fill<'a>(variant: Variant<'a>, standing: VariantStatus<'a>, row: &mut Vec<Cell<'a>>) {
        row.clear();
        if Self::includes(&variant, &standing) {
            Self::cells(variant, standing, row);
        }
    }
}

/// cofit's own columns, in TSV and Parquet.
pub struct Native;

impl Layout for Native {
    const COLUMNS: &[&str] = &[
        "CHROM", "POS", "ID", "REF", "ALT", "N", "N_CALLED", "ALT_FREQ", "BETA", "SE", "Z",
        "LOG10P", "METHOD", "STATUS", "SITES",
    ];
    const ALLELES: [usize; 2] = [3, 4];
    const MISSING: &str = "NA";

    fn includes(_: &Variant, standing: &VariantStatus) -> bool {
        !matches!(standing, VariantStatus::Unasked | VariantStatus::Pending)
    }

    fn cells<'a>(variant: Variant<'a>, standing: VariantStatus<'a>, row: &mut Vec<Cell<'a>>) {
        let (cohort, calls, estimate) = (standing.cohort(), standing.calls(), standing.estimate());
        row.extend([
            variant.chromosome.into(),
            variant.position.into(),
            variant.id.into(),
            variant.reference.into(),
            variant.alternate.into(),
            cohort.map(|cohort| cohort.people).into(),
            calls.map(|calls| calls.people).into(),
            calls.map(|calls| calls.alt_frequency).filter(|frequency| !frequency.is_nan()).into(),
            estimate.map(|estimate| estimate.beta).into(),
            estimate.map(|estimate| estimate.se).into(),
            estimate.map(|estimate| estimate.beta / estimate.se).into(),
            estimate.map(|estimate| estimate.log10p).into(),
            estimate.map(|estimate| method_name(estimate.method)).into(),
            standing.status().into(),
            cohort.map(|cohort| cohort.label.as_str()).into(),
        ]);
    }
}

/// cofit's own columns, and the imputation quality last.
pub struct WithInfo;

impl Layout for WithInfo {
    const COLUMNS: &[&str] = &{
        let mut columns = ["INFO"; Native::COLUMNS.len() + 1];
        columns.split_at_mut(Native::COLUMNS.len()).0.copy_from_slice(Native::COLUMNS);
        columns
    };
    const ALLELES: [usize; 2] = Native::ALLELES;
    const MISSING: &str = Native::MISSING;

    fn includes(variant: &Variant, standing: &VariantStatus) -> bool {
        Native::includes(variant, standing)
    }

    fn cells<'a>(variant: Variant<'a>, standing: VariantStatus<'a>, row: &mut Vec<Cell<'a>>) {
        Native::cells(variant, standing, row);
        row.push(standing.calls().and_then(|calls| calls.info).into());
    }
}

pub fn method_name(method: Method) -> &'static str {
    match method {
        Method::MaximumLikelihood => "ML",
        Method::Firth => "FIRTH",
        Method::LeastSquares => "OLS",
    }
}
