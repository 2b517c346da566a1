//! Decides at a site which pool each unlisted variant is in.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use cofit_core::VariantIndex;

use super::files::{Sets, for_each_annotation, key};
use super::pools::listed;
use super::{GeneTable, GeneUnits, Unit};
use crate::{InputError, ListIndex, Variant, VariantList, VariantListBuilder, chromosome_key};

/// What the list and a site's annotations say about one gene.
pub(crate) struct NamedGene {
    /// The number of its annotations, of any class.
    pub lines: u32,
    /// The positions from its first unit or annotated variant to its last.
    pub span: RangeInclusive<u32>,
}

/// The unlisted variants that a site has annotated, each with its one pool.
pub(crate) struct PoolMembers {
    /// The variants.
    pub list: VariantList,
    /// The index of each one's pool in the consortium's list.
    pub pools: Vec<VariantIndex>,
    /// The listed variants that the annotations put in one of the list's genes.
    pub listed: BTreeSet<VariantIndex>,
    /// The list's genes.
    pub genes: Vec<NamedGene>,
    /// A file of annotations, and a class of the list for which it seems to have another name.
    pub misspelt_class: Option<(PathBuf, String)>,
}

impl PoolMembers {
    /// Reads a site's files of annotations, each with the list of sets to which it is limited, if any.
    ///
    /// A variant is in the pool of its most severe class, and then of its first gene. If it were in two, the pools of
    /// overlapping genes could differ in one person, and their rows would show that person's trait.
    pub(crate) fn read(
        (list, index): (&VariantList, &ListIndex),
        table: &GeneTable,
        files: &BTreeSet<(&Path, Option<&Path>)>,
    ) -> Result<Self, InputError> {
        let genes = HashMap::<_, _>::from_iter(table.genes.iter().map(|it| &*it.name).zip(0_u32..));
        let (mut chosen, mut builder) =
            (HashMap::<u64, (u8, u32)>::new(), VariantListBuilder::default());
        let (mut named, mut misspelt_class) = (BTreeSet::new(), None);
        let unnamed = |GeneUnits { units, .. }: &GeneUnits| {
            let [first, last] = [0, units.len() - 1].map(|it| list.position(units[it].variant));
            NamedGene { lines: 0, span: first..=last }
        };
        let mut named_genes = Vec::from_iter(table.genes.iter().map(unnamed));
        for (annotations, sets) in files {
            let (sets, mut is_used) = (sets.map(Sets::read).transpose()?, false);
            let mut spellings = BTreeSet::<String>::new();
            for_each_annotation(annotations, |variant, name, class| {
                let Some(&gene) = genes.get(name) else { return };
                let place = list.get(table.genes[gene as usize].place());
                if chromosome_key(place.chromosome) != chromosome_key(variant.chromosome) {
                    return;
                } else if !spellings.contains(class) {
                    spellings.insert(class.into());
                }
                let NamedGene { lines, span } = &mut named_genes[gene as usize];
                *lines += 1;
                *span = variant.position.min(*span.start())..=variant.position.max(*span.end());
                let listed = listed(index, &variant).inspect(|&it| _ = named.insert(it));
                let Some(class) = table.classes.iter().position(|it| it == class) else { return };
                let key = key(&variant);
                let is_in_gene = sets.as_ref().is_none_or(|sets| sets.gene_of(key, name).is_some());
                is_used |= is_in_gene;
                if is_in_gene && listed.is_none() {
                    let pool = (class as u8, gene);
                    chosen.entry(key).and_modify(|it| *it = pool.min(*it)).or_insert_with(|| {
                        builder.push_record(Variant { id: ".", ..variant });
                        pool
                    });
                }
            })?;
            if !is_used {
                let problem = "none of its lines has a gene and a class of the variant list; spell them as its pools' IDs do";
                return Err(InputError::new(annotations, problem));
            }
            let others = || spellings.iter().filter(|it| !table.classes.contains(it));
            let is_misspelt = |class: &&String| {
                others().any(|it| !spellings.contains(*class) || it.eq_ignore_ascii_case(class))
            };
            let class = table.classes.iter().find(is_misspelt);
            misspelt_class = misspelt_class.or(class.map(|it| (annotations.into(), it.clone())));
        }
        let is_reference_aligned = list.is_reference_aligned;
        let members = VariantList { is_reference_aligned, ..builder.finish().with_each_snp_once() };
        let pool_of = |member: Variant| {
            let (class, gene) = chosen[&key(&member)];
            let is_pool = |unit: &&Unit| unit.is_pool && unit.class == class;
            table.genes[gene as usize]
                .units
                .iter()
                .find(is_pool)
                .expect("a gene has a pool for each class")
                .variant
        };
        Ok(Self {
            pools: members.iter().map(pool_of).collect(),
            list: members,
            listed: named,
            genes: named_genes,
            misspelt_class,
        })
    }
}
