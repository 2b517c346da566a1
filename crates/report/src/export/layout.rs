//! Defines the columns of an export, and their values for a variant.

use std::borrow::Cow;

use cofit_core::{ExtraColumn, Method, Precision, VariantIndex};
use cofit_genotypes::{ChromosomeKey, Variant, chromosome_key};

use crate::{Results, SetAside, VariantStatus};

/// One value of an exported row, independent of the file format.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Cell<'a> {
    Missing,
    Text(Cow<'a, str>),
    Count(u32),
    Real(f64),
    /// A p-value that a double cannot hold, as -log10 p.
    TinyP(f64),
}

impl Cell<'_> {
    /// Returns the cell of the p-value whose negative logarithm is `log10p`.
    pub(super) fn p_value(log10p: f64) -> Self {
        if log10p < 300.0 { libm::exp10(-log10p).min(1.0).into() } else { Self::TinyP(log10p) }
    }

    /// Returns the cell of an extra column.
    pub(super) fn extra((column, value): (ExtraColumn, Option<f64>)) -> Self {
        match column.precision() {
            Precision::DecimalPlaces(0) => value.map(|count| count as u32).into(),
            _ => value.into(),
        }
    }
}

/// A variant, with what its list says about it.
#[derive(Clone, Copy)]
pub(super) struct ListedVariant<'a> {
    pub variant: Variant<'a>,
    /// Whether REF is known to be the reference genome's allele.
    pub is_reference_aligned: bool,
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

/// Returns the names of the columns that only some scans have, in the order of an export of `results`.
pub(super) fn further_columns(results: &Results) -> impl Iterator<Item = &'static str> {
    let set_aside = results.set_aside.as_ref().map(|_| SetAside::COLUMN);
    results.extra_columns().map(ExtraColumn::name).chain(set_aside)
}

/// Returns a variant's cell in each of the [`further_columns`].
pub(super) fn further_cells<'a>(
    results: &Results,
    variant: VariantIndex,
) -> impl Iterator<Item = Cell<'a>> {
    let text = |sites: cofit_core::SiteSet| Cell::Text(sites.to_string().into());
    let set_aside = results.set_aside.as_ref().map(|_| results.sites_set_aside(variant).map(text));
    let extra = results.extra_columns().zip(results.extra_cells(variant)).map(Cell::extra);
    extra.chain(set_aside.map(Cell::from))
}

/// A set of columns for an export. The first two are always the chromosome and the position.
pub(super) trait Layout {
    const COLUMNS: &[&str];
    /// The indices of the REF and ALT columns.
    const ALLELES: [usize; 2];
    /// The text of a missing cell.
    const MISSING: &str;
    /// Whether the scan's extra columns follow [`Layout::COLUMNS`].
    const HAS_EXTRA_COLUMNS: bool = false;

    /// Returns the names of all columns in an export of `results`.
    fn columns(results: &Results) -> Vec<&'static str> {
        let extra = further_columns(results).filter(|_| Self::HAS_EXTRA_COLUMNS);
        Self::COLUMNS.iter().copied().chain(extra).collect()
    }

    fn chromosome(name: &str) -> Cell<'_> {
        name.into()
    }

    /// Returns the chromosome that the text of such a cell stands for.
    fn chromosome_key(cell: &str) -> ChromosomeKey {
        chromosome_key(cell)
    }

    /// Returns whether the variant gets a row.
    fn includes(variant: &Variant, status: &VariantStatus) -> bool;

    /// Adds the cells of a variant that is included.
    fn cells<'a>(variant: ListedVariant<'a>, status: VariantStatus<'a>, row: &mut Vec<Cell<'a>>);

    /// Replaces `row` with the variant's cells, or with none if this layout leaves it out.
    fn fill<'a>(
        results: &'a Results,
        index: VariantIndex,
        status: VariantStatus<'a>,
        row: &mut Vec<Cell<'a>>,
    ) {
        row.clear();
        let list = &results.list;
        let (variant, is_reference_aligned) = (list.get(index), list.is_reference_aligned());
        if Self::includes(&variant, &status) {
            Self::cells(ListedVariant { variant, is_reference_aligned }, status, row);
            if Self::HAS_EXTRA_COLUMNS {
                let published = |cell| status.site_set().map_or(Cell::Missing, |_| cell);
                row.extend(further_cells(results, index).map(published));
            }
        }
    }
}

/// The layout of cofit's own TSV and Parquet exports.
pub(super) struct NativeLayout;

impl Layout for NativeLayout {
    const COLUMNS: &[&str] = &[
        "CHROM", "POS", "ID", "REF", "ALT", "N", "N_CASES", "N_CALLED", "ALT_FREQ", "BETA", "SE",
        "Z", "CHISQ", "P", "LOG10P", "METHOD", "STATUS", "SITES",
    ];
    const ALLELES: [usize; 2] = [3, 4];
    const MISSING: &str = "NA";
    const HAS_EXTRA_COLUMNS: bool = true;

    fn includes(_: &Variant, status: &VariantStatus) -> bool {
        !matches!(status, VariantStatus::Unasked | VariantStatus::Pending)
    }

    fn cells<'a>(variant: ListedVariant<'a>, status: VariantStatus<'a>, row: &mut Vec<Cell<'a>>) {
        let variant = variant.variant;
        let (site_set, calls, estimate) = (status.site_set(), status.calls(), status.estimate());
        row.extend([
            variant.chromosome.into(),
            variant.position.into(),
            variant.id.into(),
            variant.reference.into(),
            variant.alternate.into(),
            site_set.map(|site_set| site_set.people).into(),
            site_set.and_then(|site_set| site_set.cases).into(),
            calls.map(|calls| calls.samples).into(),
            calls.map(|calls| calls.alt_frequency).filter(|frequency| !frequency.is_nan()).into(),
            estimate.map(|estimate| estimate.beta).into(),
            estimate.map(|estimate| estimate.se).into(),
            estimate.map(|estimate| estimate.beta / estimate.se).into(),
            estimate.map(|estimate| estimate.chisq).into(),
            estimate.map(|estimate| Cell::p_value(estimate.log10p)).into(),
            estimate.map(|estimate| estimate.log10p).into(),
            estimate.map(|estimate| method_name(estimate.method)).into(),
            status.label().into(),
            site_set.map(|site_set| site_set.label.as_str()).into(),
        ]);
    }
}

/// [`NativeLayout`] followed by an `INFO` column, for the imputation quality.
pub(super) struct InfoLayout;

impl Layout for InfoLayout {
    const COLUMNS: &[&str] = &{
        let mut columns = ["INFO"; NativeLayout::COLUMNS.len() + 1];
        columns.split_at_mut(NativeLayout::COLUMNS.len()).0.copy_from_slice(NativeLayout::COLUMNS);
        columns
    };
    const ALLELES: [usize; 2] = NativeLayout::ALLELES;
    const MISSING: &str = NativeLayout::MISSING;
    const HAS_EXTRA_COLUMNS: bool = true;

    fn includes(variant: &Variant, status: &VariantStatus) -> bool {
        NativeLayout::includes(variant, status)
    }

    fn cells<'a>(variant: ListedVariant<'a>, status: VariantStatus<'a>, row: &mut Vec<Cell<'a>>) {
        NativeLayout::cells(variant, status, row);
        row.push(status.calls().and_then(|calls| calls.info).into());
    }
}

/// Returns the text of the `METHOD` column.
pub(crate) fn method_name(method: Method) -> &'static str {
    match method {
        Method::MaximumLikelihood => "ML",
        Method::LogF => "LOGF",
        Method::Firth => "FIRTH",
        Method::LeastSquares => "OLS",
    }
}
