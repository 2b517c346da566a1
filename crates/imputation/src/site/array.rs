//! A site's array genotypes: read once, checked against the model, and parked on disk two bits a haplotype.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cofit_genotypes::{ChromosomeKey, HaplotypeFile, PhasedVariant, Variant, chromosome_key};

use super::matching::{Matching, Orientation, is_palindromic, orient};
use crate::Error;
use crate::bits::Haplotypes;
use crate::hmm::{LANES, Observed};
use crate::model::{Block, Locus, Model};
use crate::phasing::phasing_advice;

/// With fewer called haplotypes, a marker's frequency is too uncertain to show a flip.
const FEWEST_FOR_FREQUENCY: u32 = 60;

pub struct ArrayGenotypes {
    people: Vec<String>,
    matching: Matching,
    chromosomes: BTreeSet<ChromosomeKey>,
    /// The row of `calls` for each of the model's variants that is typed.
    rows: BTreeMap<u32, u32>,
    calls: File,
    scratch: PathBuf,
}

impl ArrayGenotypes {
    /// Working files go in `scratch`, and vanish with the process.
    pub fn read(path: &Path, model: &Model, scratch: &Path) -> Result<Self, Error> {
        let file = HaplotypeFile::open(path)?;
        let mut array = Self {
            people: file.sample_ids().to_vec(),
            matching: Matching::default(),
            chromosomes: BTreeSet::new(),
            rows: BTreeMap::new(),
            calls: tempfile::tempfile_in(scratch).map_err(Error::io(scratch))?,
            scratch: scratch.into(),
        };
        let mut finder = Finder::new(model);
        file.for_each(|phased| {
            if let Some(person) = phased.unphased {
                let problem = format!(
                    "the genotypes are unphased, first {}'s at {}, and imputation needs haplotypes. {}",
                    array.people[person],
                    phased.variant,
                    phasing_advice(path)
                );
                return Err(Error::input(path, problem));
            }
            array.take(phased, &mut finder)
        })?;
        let chunks = model.manifest().chunks.iter().filter(|chunk| array.covers(&chunk.chromosome));
        array.matching.model_variants = chunks.map(|chunk| u64::from(chunk.variants)).sum();
        array.matching.check(&extent(model)).map_err(|problem| Error::input(path, problem))?;
        Ok(array)
    }

    fn take(
        &mut self,
        PhasedVariant { variant, alleles, .. }: &PhasedVariant,
        finder: &mut Finder,
    ) -> Result<(), Error> {
        self.matching.markers += 1;
        if !finder.seek(variant)? {
            return Ok(());
        }
        let mut sets = [0, 1].map(|allele| Haplotypes::with(alleles, allele));
        let called = sets[0].count() + sets[1].count();
        let common = 20 * sets[0].count().min(sets[1].count()) > called;
        self.matching.common += u64::from(common);
        let Some((index, orientation)) = finder.find(variant) else { return Ok(()) };
        self.matching.common_found += u64::from(common);
        if orientation == Orientation::Swapped {
            sets.swap(0, 1);
        }
        let mirrored = called >= FEWEST_FOR_FREQUENCY && is_palindromic(&finder.loci[index]) && {
            let (ours, panel) = (sets[1].count() as f32 / called as f32, finder.frequency(index)?);
            (ours - panel).abs() > 0.5 && (1.0 - ours - panel).abs() < 0.1
        };
        if mirrored || orientation == Orientation::OtherStrand {
            *(if mirrored {
                &mut self.matching.mirrored
            } else {
                &mut self.matching.other_strand
            }) += 1;
            self.matching.first_flip.get_or_insert_with(|| variant.to_string());
            return Ok(());
        }
        let (number, row) = (finder.first + index as u32, self.rows.len() as u32);
        if *self.rows.entry(number).or_insert(row) == row {
            self.matching.matched += 1;
            self.matching.swapped += u64::from(orientation == Orientation::Swapped);
            self.chromosomes.insert(chromosome_key(variant.chromosome));
            let groups = sets[0].sixteens().zip(sets[1].sixteens()).take(self.groups());
            let row: Vec<[u16; 2]> = groups.map(<[u16; 2]>::from).collect();
            self.calls.write_all(bytemuck::cast_slice(&row)).map_err(Error::io(&self.scratch))?;
        }
        Ok(())
    }

    pub fn people(&self) -> &[String] {
        &self.people
    }

    pub fn matching(&self) -> &Matching {
        &self.matching
    }

    /// A chromosome with no typed marker is not imputed.
    pub(super) fn covers(&self, chromosome: &str) -> bool {
        self.chromosomes.contains(&chromosome_key(chromosome))
    }

    pub(super) fn scratch(&self) -> &Path {
        &self.scratch
    }

    /// The haplotypes go through the kernel in this many groups.
    fn groups(&self) -> usize {
        (2 * self.people.len()).div_ceil(LANES)
    }

    /// The typed ones among some of the model's variants.
    pub(super) fn typed(&self, variants: Range<u32>) -> impl Iterator<Item = u32> {
        self.rows.range(variants).map(|(&variant, _)| variant)
    }

    /// A typed variant's calls, by group.
    pub(super) fn calls(&self, variant: u32) -> Result<Vec<Observed>, Error> {
        let mut row = vec![[0_u16; 2]; self.groups()];
        let offset = u64::from(self.rows[&variant]) * size_of_val(&row[..]) as u64;
        self.calls
            .read_exact_at(bytemuck::cast_slice_mut(&mut row), offset)
            .map_err(Error::io(&self.scratch))?;
        Ok(row
            .into_iter()
            .map(|[reference, alternate]| Observed { reference, alternate })
            .collect())
    }
}

fn extent(model: &Model) -> String {
    let chromosomes = model.manifest().chunks.chunk_by(|a, b| a.chromosome == b.chromosome);
    let spans = chromosomes.map(|c| {
        format!("{}:{}-{}", c[0].chromosome, c[0].positions[0], c[c.len() - 1].positions[1])
    });
    spans.collect::<Vec<_>>().join(", ")
}

/// Looks variants up in the model, keeping one chunk open. It is quick when they come in order.
pub(super) struct Finder<'a> {
    model: &'a Model,
    chromosomes: BTreeMap<ChromosomeKey, Range<usize>>,
    chunk: Option<usize>,
    blocks: Vec<Block>,
    loci: Vec<Locus>,
    /// The number of the first of `loci`.
    pub first: u32,
}

impl<'a> Finder<'a> {
    pub fn new(model: &'a Model) -> Self {
        let mut chromosomes = BTreeMap::new();
        for (index, chunk) in model.manifest().chunks.iter().enumerate() {
            chromosomes.entry(chromosome_key(&chunk.chromosome)).or_insert(index..index).end =
                index + 1;
        }
        Self { model, chromosomes, chunk: None, blocks: Vec::new(), loci: Vec::new(), first: 0 }
    }

    /// Opens the chunk that would hold the variant, or says that it lies outside them all.
    pub fn seek(&mut self, variant: &Variant) -> Result<bool, Error> {
        let Some(range) = self.chromosomes.get(&chromosome_key(variant.chromosome)) else {
            return Ok(false);
        };
        let entries = &self.model.manifest().chunks[range.clone()];
        let index = entries.partition_point(|entry| entry.positions[1] < variant.position);
        if entries.get(index).is_none_or(|entry| variant.position < entry.positions[0]) {
            return Ok(false);
        }
        let chunk = range.start + index;
        if self.chunk != Some(chunk) {
            self.blocks = self.model.blocks(chunk)?;
            self.loci = self
                .blocks
                .iter()
                .flat_map(|block| &block.variants)
                .map(|v| v.locus.clone())
                .collect();
            (self.chunk, self.first) = (Some(chunk), self.model.variants_of(chunk..chunk).start);
        }
        Ok(true)
    }

    /// The variant's index in the chunk last sought.
    pub fn find(&self, variant: &Variant) -> Option<(usize, Orientation)> {
        let start = self.loci.partition_point(|locus| locus.position < variant.position);
        let end = self.loci.partition_point(|locus| locus.position <= variant.position);
        let (index, orientation) =
            orient(&self.loci[start..end], variant.reference, variant.alternate)?;
        Some((start + index, orientation))
    }

    /// The panel's frequency of ALT, as far as the model tells it.
    fn frequency(&self, index: usize) -> Result<f32, Error> {
        let mut variants =
            self.blocks.iter().flat_map(|block| block.variants.iter().map(move |v| (block, v)));
        let (block, variant) = variants.nth(index).expect("the index came from these blocks");
        let manifest = self.model.manifest();
        let steps = block.tree().and_then(|tree| variant.steps(&tree, manifest.min_pool));
        let (mut start, mut alt) = (0, 0.0);
        for step in steps.map_err(|problem| self.model.damaged(problem))? {
            alt += block.states[start..step.end as usize]
                .iter()
                .map(|s| s.haplotypes as f32)
                .sum::<f32>()
                * step.alt;
            start = step.end as usize;
        }
        Ok(alt / manifest.haplotypes() as f32)
    }
}
