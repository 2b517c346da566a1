//! Tests each gene by combining the signed rows of its units, and of its burden masks.

mod acat;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

pub use acat::acat;
use cofit_core::{Estimate, Outcome, VariantIndex};
use cofit_genotypes::{GeneTable, GeneUnits, Mask};
use serde::Serialize;

use crate::export::{method_name, real_text, write_plain_table};
use crate::{Results, VariantStatus};

/// The conventional threshold for 20,000 genes, p = 2.5e-6, as -log10 p.
pub const GENE_WIDE_LOG10P: f64 = 5.602_059_991_327_962;

const HEADER: &str = "GENE N_UNITS N_WITHHELD BEST_MASK BETA SE LOG10P_ACATV LOG10P_BURDEN LOG10P_GENE \
                      CHROM POS BEST_UNIT BETA_UNIT SE_UNIT";

/// One gene's tests in one scan.
#[derive(Clone, Debug, Serialize)]
pub struct GeneTest {
    /// The gene's name.
    pub gene: String,
    /// The pool that has its position.
    pub place: VariantIndex,
    /// The number of its units that the scan has a row for.
    pub units: u32,
    /// The number of those that are withheld.
    pub withheld: u32,
    /// The most significant unit of any mask.
    pub best_unit: Option<(VariantIndex, Estimate)>,
    /// The most significant burden mask.
    pub best_mask: Option<(String, Estimate)>,
    /// The -log10 p of the units' rows.
    pub acat_v: Option<f64>,
    /// The -log10 p of the burden masks' rows.
    pub burden: Option<f64>,
    /// The -log10 p of both.
    pub log10p: Option<f64>,
}

/// Returns a gene's masks in the scan that has these `results`.
fn masks_of(results: &Results, table: &GeneTable, gene: &GeneUnits) -> Vec<Mask> {
    table.masks(gene, |unit| {
        let status = results.get(unit);
        status.estimate().and(status.calls()).map(|calls| calls.alt_frequency)
    })
}

/// Returns the estimate of a mask, if the scan has fitted masks and this one has any.
fn burden(results: &Results, mask: &Mask) -> Option<Estimate> {
    let fitted = results.masks.as_ref()?;
    if let [unit] = mask.units[..] {
        results.estimate(unit)
    } else {
        fitted.get(&mask.units).copied()
    }
}

/// Tests each gene that has a unit in the scan, in the order of the list's genes. An unfinished scan has
/// no tests, since they would lack units and masks.
pub fn gene_tests(results: &Results) -> Vec<GeneTest> {
    let Some(table) = results.list.genes().filter(|_| !results.is_unfinished) else {
        return Vec::new();
    };
    let test = |gene: &GeneUnits| {
        let statuses = Vec::from_iter(gene.units.iter().map(|unit| results.get(unit.variant)));
        let count =
            |holds: fn(&&VariantStatus) -> bool| statuses.iter().filter(holds).count() as u32;
        let units = Some(count(|status| status.site_set().is_some())).filter(|&units| units > 0)?;
        let masks = masks_of(results, table, gene);
        let rows_of = |mask: &Mask| {
            Vec::from_iter(mask.units.iter().filter_map(|&it| Some((it, results.estimate(it)?))))
        };
        let acat_v =
            acat(masks.iter().filter_map(|mask| acat(rows_of(mask).iter().map(|it| it.1.log10p))));
        // The sites fit no mask of a gene that the scan has only in part.
        let is_whole = units as usize == gene.units.len();
        let fitted = Vec::from_iter(
            masks
                .iter()
                .filter(|_| is_whole)
                .filter_map(|it| Some((it.name.clone(), burden(results, it)?))),
        );
        let burden = acat(fitted.iter().map(|it| it.1.log10p));
        Some(GeneTest {
            gene: gene.name.clone(),
            place: gene.place(),
            units,
            withheld: count(|status| {
                matches!(status, VariantStatus::Published(_, Outcome::Withheld(_)))
            }),
            best_unit: strongest(masks.iter().flat_map(rows_of)),
            best_mask: strongest(fitted.into_iter()),
            acat_v,
            burden,
            log10p: if burden.is_some() { acat(acat_v.into_iter().chain(burden)) } else { acat_v },
        })
    };
    table.genes.iter().filter_map(test).collect()
}

/// Returns the first of the most significant estimates.
fn strongest<T>(all: impl Iterator<Item = (T, Estimate)>) -> Option<(T, Estimate)> {
    all.reduce(|best, next| if next.1.log10p > best.1.log10p { next } else { best })
}

/// Returns up to `count` of the tested genes, the most significant first.
pub fn strongest_genes(mut tests: Vec<GeneTest>, count: usize) -> Vec<GeneTest> {
    tests.retain(|test| test.log10p.is_some());
    tests.sort_by(|a, b| b.log10p.partial_cmp(&a.log10p).expect("no p-value is NaN"));
    tests.truncate(count);
    tests
}

/// Writes the table of `tests`, bgzipped if its name ends in `.gz`.
///
/// # Errors
///
/// Fails if the file cannot be written. An earlier file at `path` is then as it was.
pub fn write_gene_table(path: &Path, results: &Results, tests: &[GeneTest]) -> io::Result<()> {
    let cells = |named: Option<(String, Estimate)>| match named {
        Some((name, it)) => [name, real_text(it.beta), real_text(it.se)].map(Some),
        None => Default::default(),
    };
    let row = |test: &GeneTest| {
        let place = results.list.get(test.place);
        let unit = test.best_unit.map(|(unit, it)| (results.list.get(unit).id_or_position(), it));
        let gene = [test.gene.clone(), test.units.to_string(), test.withheld.to_string()];
        let p_values = [test.acat_v, test.burden, test.log10p].map(|it| it.map(real_text));
        let place = [place.chromosome.into(), place.position.to_string()].map(Some);
        [&gene.map(Some)[..], &cells(test.best_mask.clone()), &p_values, &place, &cells(unit)]
            .concat()
    };
    write_plain_table(path, &Vec::from_iter(HEADER.split(' ')), tests.iter().map(row))
}

/// Writes a row for each burden mask of each gene that has any with an estimate.
///
/// # Errors
///
/// Fails as [`write_gene_table`] does.
pub fn write_mask_table(path: &Path, results: &Results, tests: &[GeneTest]) -> io::Result<()> {
    let tested =
        BTreeSet::from_iter(tests.iter().filter(|it| it.burden.is_some()).map(|it| &it.gene));
    let genes = results
        .list
        .genes()
        .into_iter()
        .flat_map(|table| table.genes.iter().map(move |it| (table, it)));
    let masks = genes.filter(|it| tested.contains(&it.1.name)).flat_map(|(table, gene)| {
        masks_of(results, table, gene).into_iter().map(|mask| (gene.name.clone(), mask))
    });
    let row = |(gene, mask): (String, Mask)| {
        let fit = burden(results, &mask).map(|it| {
            let method = method_name(it.method).into();
            [real_text(it.beta), real_text(it.se), real_text(it.log10p), method].map(Some)
        });
        let units =
            Vec::from_iter(mask.units.iter().map(|&it| results.list.get(it).id_or_position()));
        [&[Some(gene), Some(mask.name)][..], &fit.unwrap_or_default(), &[Some(units.join(","))]]
            .concat()
    };
    let headings = ["GENE", "MASK", "BETA", "SE", "LOG10P", "METHOD", "UNITS"];
    write_plain_table(path, &headings, masks.map(row))
}
