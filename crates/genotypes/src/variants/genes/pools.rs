//! Adds pools to a variant list.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::path::Path;

use cofit_core::VariantIndex;
use serde::Serialize;

use super::files::{GeneFiles, Sets, for_each_annotation, key, read_masks};
use super::frequencies::read_frequent;
use super::{GeneTable, GeneUnits, POOL_TAG, Unit};
use crate::variants::annotation::{Annotation, UNKNOWN_SHIFT};
use crate::{
    AlleleKind, InputError, ListIndex, Variant, VariantList, VariantListBuilder, chromosome_key,
};

/// A variant gets a row of its own if its public frequency predicts this many alleles. With fewer, a trait that a
/// third of the people have would withhold it, and so lose it to its gene. `journal/gene-tests.md` has the reasons.
const MIN_LISTED_ALLELES: f64 = 100.0;

/// What [`VariantList::with_pools`] did.
#[derive(Debug, Default, Serialize)]
pub struct PoolReport {
    /// The number of genes.
    pub genes: usize,
    /// The number of pools.
    pub pools: usize,
    /// The number of variants that were added to the list.
    pub added: u32,
    /// The number of annotations that a mask uses, of variants that are not listed.
    pub pooled: u64,
    /// The number of annotations whose variant is not in the set of its gene.
    pub outside_sets: u64,
    /// The classes of the masks that no annotation has.
    pub unused_classes: Vec<String>,
}

impl VariantList {
    /// Returns the list with the genes of these `files`, in place of any that it has. It gains their pools, and the
    /// variants that are frequent enough among this many `people`.
    ///
    /// # Errors
    ///
    /// Fails if a file is malformed, if the files have no gene's variant in common, or if the frequencies do not
    /// fit the annotations.
    pub fn with_pools(
        &self,
        files: &GeneFiles,
        people: u64,
    ) -> Result<(Self, PoolReport), InputError> {
        let (mut table, sets) = (read_masks(&files.masks)?, Sets::read(&files.sets)?);
        // The margin keeps a frequency that predicts exactly that many.
        let min_frequency = MIN_LISTED_ALLELES / (2 * people) as f64 * (1.0 - 1e-12);
        let frequent = read_frequent(files, min_frequency)?;
        let earlier = self.without_genes(|_| true);
        let (index, mut builder) = (ListIndex::new(&earlier), VariantListBuilder::default());
        (0..earlier.len())
            .for_each(|at| builder.push_annotated(earlier.get(at), earlier.annotations.get(at)));

        let (mut report, mut named, mut used) =
            (PoolReport::default(), Vec::new(), BTreeSet::new());
        for_each_annotation(&files.annotations, |variant, gene, class| {
            let key = key(&variant);
            let Some(gene) = sets.gene_of(key, gene) else { return report.outside_sets += 1 };
            let was_listed = listed(&index, &variant).is_some();
            if !was_listed && frequent.contains(&key) {
                // Only the genome shows how far an indel can slide.
                let is_unknown =
                    earlier.is_anchored() && variant.trimmed().kind() == AlleleKind::Indel;
                let shift = if is_unknown { UNKNOWN_SHIFT } else { 0 };
                builder.push_trimmed(variant, Annotation { shift, ..Annotation::default() });
            }
            let Some(class) = table.classes.iter().position(|it| it == class) else { return };
            used.insert(class);
            match was_listed || frequent.contains(&key) {
                true => named.push((gene as usize, class as u8, variant.positional_id())),
                false => report.pooled += 1,
            }
        })?;
        if used.is_empty() {
            let (sets, masks) = (files.sets.display(), files.masks.display());
            let problem = format!(
                "none of its lines has both a variant of its gene in {sets} and a class of {masks}; spell \
                 genes, variants and classes alike in all three"
            );
            return Err(InputError::new(&files.annotations, problem));
        }
        for (number, (gene, chromosome, position)) in sets.genes.iter().enumerate() {
            for (class, name) in (0..).zip(&table.classes) {
                let id = &format!("{gene}.{name}");
                let alternate = &format!("{POOL_TAG}{id}>");
                let pool =
                    Variant { chromosome, position: *position, id, reference: "N", alternate };
                builder.push(pool);
                named.push((number, class, pool.positional_id()));
            }
        }
        let Self { is_reference_aligned, ref anchor, .. } = earlier;
        let mut list = Self {
            is_reference_aligned,
            anchor: anchor.clone(),
            ..builder.finish().with_each_snp_once()
        };
        table.people = people;
        table.genes = Vec::from_iter(
            sets.genes.into_iter().map(|it| GeneUnits { name: it.0, units: Vec::new() }),
        );
        list.set_genes(table, named).map_err(|problem| InputError::new(&files.sets, problem))?;

        let GeneTable { genes, classes, .. } = list.genes().expect("they were just set");
        (report.genes, report.pools) = (genes.len(), genes.len() * classes.len());
        report.added = list.len().saturating_sub(earlier.len() + report.pools as u32);
        let unused = classes.iter().enumerate().filter(|(place, _)| !used.contains(place));
        report.unused_classes = unused.map(|(_, class)| class.clone()).collect();
        Ok((list, report))
    }

    /// Returns the list without the variants that `annotations` names. A union of sequenced sites' own lists would
    /// otherwise leave no variant for a pool.
    ///
    /// # Errors
    ///
    /// Fails if the file is malformed.
    pub fn without_annotated(&self, annotations: &Path) -> Result<Self, InputError> {
        let (index, mut annotated) = (ListIndex::new(self), HashSet::new());
        for_each_annotation(annotations, |variant, _, _| {
            annotated.extend(listed(&index, &variant).map(|at| key(&self.get(at))));
        })?;
        Ok(self.without_genes(|variant| !annotated.contains(&key(variant))))
    }

    /// Gives the list this `table`, with the units that are `named` by gene, class and `CHR:POS:REF:ALT`. A variant
    /// that a gene has twice keeps its most severe class.
    pub(super) fn set_genes(
        &mut self,
        mut table: GeneTable,
        named: Vec<(usize, u8, String)>,
    ) -> Result<(), String> {
        let index = ListIndex::new(self);
        for (gene, class, name) in named {
            let variant = Variant::from_name(&name).and_then(|it| listed(&index, &it));
            let variant =
                variant.ok_or_else(|| format!("the list lacks {name:.100}, which a gene has"))?;
            table.genes[gene].units.push(Unit {
                variant,
                class,
                is_pool: self.get(variant).is_pool(),
            });
        }
        for GeneUnits { units, .. } in &mut table.genes {
            units.sort_unstable();
            units.dedup_by_key(|unit| unit.variant);
        }
        if !table.fits(self) {
            return Err("some gene lacks a pool".into());
        }
        (self.genes, self.digest) = (Some(table.into()), Default::default());
        Ok(())
    }
}

/// Returns the listed variant that an annotation names. Only a SNP may have its alleles in either order.
pub(super) fn listed(index: &ListIndex, variant: &Variant) -> Option<VariantIndex> {
    let chromosome: Range<u32> = index.variants_on(&chromosome_key(variant.chromosome));
    let is_indel = variant.trimmed().kind() == AlleleKind::Indel;
    let is_it = |(_, listed): &(u32, Variant)| {
        variant
            .match_alleles(listed)
            .is_some_and(|it| !(it.is_other_strand || it.is_swapped && is_indel))
    };
    index.at_place_of(&chromosome, variant).find(is_it).map(|it| it.0)
}
