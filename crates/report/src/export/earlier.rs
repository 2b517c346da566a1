//! Defines the layouts in which release 0.1.0 exported, so that its files still verify.

use cofit_genotypes::{ChromosomeKey, Variant};

use super::layout::{Cell, InfoLayout, Layout, ListedVariant, NativeLayout};
use super::ssf::SsfLayout;
use crate::VariantStatus;

const COLUMNS_WITH_INFO: [&str; 16] = [
    "CHROM", "POS", "ID", "REF", "ALT", "N", "N_CALLED", "ALT_FREQ", "BETA", "SE", "Z", "LOG10P",
    "METHOD", "STATUS", "SITES", "INFO",
];

/// The TSV and Parquet layout that lacks `N_CASES`, `CHISQ` and `P`.
pub(super) struct EarlierLayout<const HAS_INFO: bool>;

impl<const HAS_INFO: bool> Layout for EarlierLayout<HAS_INFO> {
    const COLUMNS: &[&str] = COLUMNS_WITH_INFO.split_at(15 + HAS_INFO as usize).0;
    const ALLELES: [usize; 2] = NativeLayout::ALLELES;
    const MISSING: &str = NativeLayout::MISSING;

    fn includes(variant: &Variant, status: &VariantStatus) -> bool {
        NativeLayout::includes(variant, status)
    }

    fn cells<'a>(variant: ListedVariant<'a>, status: VariantStatus<'a>, row: &mut Vec<Cell<'a>>) {
        InfoLayout::cells(variant, status, row);
        let mut names = InfoLayout::COLUMNS.iter();
        row.retain(|_| names.next().is_some_and(|name| Self::COLUMNS.contains(name)));
    }
}

/// The GWAS-SSF layout that always called REF the reference allele, and gave `N` as `n`.
pub(super) struct EarlierSsfLayout;

impl Layout for EarlierSsfLayout {
    const COLUMNS: &[&str] = SsfLayout::COLUMNS;
    const ALLELES: [usize; 2] = SsfLayout::ALLELES;
    const MISSING: &str = SsfLayout::MISSING;

    fn chromosome(name: &str) -> Cell<'_> {
        SsfLayout::chromosome(name)
    }

    fn chromosome_key(cell: &str) -> ChromosomeKey {
        SsfLayout::chromosome_key(cell)
    }

    fn includes(variant: &Variant, status: &VariantStatus) -> bool {
        SsfLayout::includes(variant, status)
    }

    fn cells<'a>(variant: ListedVariant<'a>, status: VariantStatus<'a>, row: &mut Vec<Cell<'a>>) {
        SsfLayout::cells(ListedVariant { is_reference_aligned: true, ..variant }, status, row);
        row.pop();
        row.push(status.site_set().map(|site_set| site_set.people).into());
    }
}
