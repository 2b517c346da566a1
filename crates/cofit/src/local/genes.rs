//! Gives a local cluster the genes that its data define in the folder `genes`.

use std::collections::HashSet;
use std::path::Path;

use anyhow::Result;
use cofit_genotypes::{Declarations, GeneFiles, GenotypeFile, VariantList};

use super::inputs::SiteInputs;
use crate::variants::print_pool_notices;

/// Returns the files that define the genes, if `data` has that folder.
fn gene_files(data: &Path) -> Option<GeneFiles> {
    let folder = Some(data.join("genes")).filter(|folder| folder.is_dir())?;
    let [annotations, sets, masks, frequencies] = ["annotations", "sets", "masks", "frequencies"]
        .map(|name| folder.join(name).with_extension("txt"));
    Some(GeneFiles { annotations, sets, masks, frequencies })
}

/// Completes the `declared` settings of a sequenced site in `folder` with the consortium's annotations, unless it has its own.
pub(super) fn with_annotations(
    folder: &Path,
    declared: Option<Declarations>,
) -> Option<Declarations> {
    match folder.ancestors().nth(2).and_then(gene_files) {
        Some(GeneFiles { annotations, sets, .. })
            if declared
                .as_ref()
                .is_some_and(|it| it.is_sequenced() && it.annotations.is_none()) =>
        {
            Some(Declarations {
                annotations: Some(annotations),
                sets: Some(sets),
                ..declared.unwrap_or_default()
            })
        }
        _ => declared,
    }
}

/// Returns `list` with the genes of `data`, if that has any.
///
/// The people at the `sites` are counted only if neither `list` nor an `earlier` one has pools. So a site that joins
/// moves no variant out of its pool.
pub(super) fn with_genes(
    data: &Path,
    list: VariantList,
    (sites, earlier): (&[SiteInputs], Option<&VariantList>),
) -> Result<VariantList> {
    let Some(files) = gene_files(data) else { return Ok(list) };
    let known = list.genes().or(earlier.and_then(VariantList::genes)).map(|genes| genes.people);
    let people = known.map_or_else(|| count_people(sites), Ok)?;
    let is_union = !data.join("variants.tsv").exists();
    let list = if is_union { list.without_annotated(&files.annotations)? } else { list };
    let (list, report) = list.with_pools(&files, people)?;
    if known.is_none() {
        print_pool_notices(&report, &files);
    }
    Ok(list)
}

/// Returns whether `used` has the genes that `data` calls for, and the variants of any list there.
pub(super) fn is_current(data: &Path, used: VariantList) -> Result<bool> {
    let given = data.join("variants.tsv");
    if gene_files(data).is_some() && used.genes().is_none() {
        return Ok(false);
    }
    let wanted =
        if given.exists() { VariantList::read_tsv(&given)? } else { used.clone().without_pools() };
    Ok(with_genes(data, wanted, (&[], Some(&used)))?.is_identical_to(&used))
}

fn count_people(sites: &[SiteInputs]) -> Result<u64> {
    let mut count = 0;
    for site in sites {
        let mut people = HashSet::new();
        for path in site.genotypes.iter().chain(&site.array) {
            people.extend(GenotypeFile::open(path)?.sample_ids().iter().cloned());
        }
        count += people.len() as u64;
    }
    Ok(count.max(1))
}
