//! Reads a site's array genotypes once, checks them against the model, and keeps them in a scratch
//! file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cofit_genotypes::{
    AlleleKind, ChromosomeKey, Counterpart, HaplotypeFile, Mismatch, Orientation, PhasedVariant,
    chromosome_key,
};

use super::finder::VariantFinder;
use super::matching::MarkerMatching;
use crate::Error;
use crate::haplotype_set::HaplotypeSet;
use crate::hmm::{LANES, ObservedAlleles};
use crate::model::Model;
use crate::phasing::phasing_advice;

/// With fewer called haplotypes, a marker's frequency is too uncertain to reveal a strand flip.
const MIN_HAPLOTYPES_FOR_FREQUENCY: u32 = 60;

/// A site's phased genotypes at the array markers that match the model, stored on disk at two bits
/// a haplotype.
pub struct ArrayGenotypes {
    people: Vec<String>,
    matching: MarkerMatching,
    chromosomes: BTreeSet<ChromosomeKey>,
    /// Maps each of the model's typed variants to its row of `calls`.
    rows: BTreeMap<u32, u32>,
    calls: File,
    scratch: PathBuf,
}

impl ArrayGenotypes {
    /// Reads a VCF or BCF file, and matches its markers to the model's variants.
    ///
    /// Working files go in `scratch`. They have no names, so they disappear when the process ends.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be read or written, or if the genotypes are unphased, on another
    /// genome build or strand, or overlap the model too little.
    pub fn read(path: &Path, model: &Model, scratch: &Path) -> Result<Self, Error> {
        let file = HaplotypeFile::open(path)?;
        let mut array = Self {
            people: file.sample_ids().to_vec(),
            matching: MarkerMatching::default(),
            chromosomes: BTreeSet::new(),
            rows: BTreeMap::new(),
            calls: tempfile::tempfile_in(scratch).map_err(Error::io(scratch))?,
            scratch: scratch.into(),
        };
        let mut finder = VariantFinder::new(model);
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
        finder: &mut VariantFinder,
    ) -> Result<(), Error> {
        self.matching.markers += 1;
        if !finder.seek(variant)? {
            return Ok(());
        }
        let mut sets = [0, 1].map(|allele| HaplotypeSet::with(alleles, allele));
        let called = sets[0].count() + sets[1].count();
        let common = 20 * sets[0].count().min(sets[1].count()) > called;
        self.matching.common += u64::from(common);
        let found = finder.find(variant);
        self.matching.common_found += u64::from(common && !found.is_empty());
        let (index, swapped) = match found.resolve(Orientation::default()) {
            Ok(Counterpart { index, swapped }) => (index as usize, swapped),
            Err(Mismatch::OtherStrand) => {
                self.matching.other_strand += 1;
                self.matching.first_flip.get_or_insert_with(|| variant.to_string());
                return Ok(());
            }
            Err(_) => return Ok(()),
        };
        if swapped {
            sets.swap(0, 1);
        }
        let mirrored =
            called >= MIN_HAPLOTYPES_FOR_FREQUENCY && found.kind == AlleleKind::PalindromicSnp && {
                let (ours, panel) =
                    (sets[1].count() as f32 / called as f32, finder.frequency(index)?);
                (ours - panel).abs() > 0.5 && (1.0 - ours - panel).abs() < 0.1
            };
        if mirrored {
            self.matching.mirrored += 1;
            self.matching.first_flip.get_or_insert_with(|| variant.to_string());
            return Ok(());
        }
        let (number, row) = (finder.first + index as u32, self.rows.len() as u32);
        if *self.rows.entry(number).or_insert(row) == row {
            self.matching.matched += 1;
            self.matching.swapped += u64::from(swapped);
            self.chromosomes.insert(chromosome_key(variant.chromosome));
            let groups = sets[0].lane_groups().zip(sets[1].lane_groups()).take(self.groups());
            let row: Vec<[u16; 2]> = groups.map(<[u16; 2]>::from).collect();
            self.calls.write_all(bytemuck::cast_slice(&row)).map_err(Error::io(&self.scratch))?;
        }
        Ok(())
    }

    /// Returns the sample IDs, in the file's order.
    pub fn people(&self) -> &[String] {
        &self.people
    }

    /// Returns how the array's markers matched the model's variants.
    pub fn matching(&self) -> &MarkerMatching {
        &self.matching
    }

    /// Returns whether the chromosome has a typed marker. One that has none is not imputed.
    pub(super) fn covers(&self, chromosome: &str) -> bool {
        self.chromosomes.contains(&chromosome_key(chromosome))
    }

    pub(super) fn scratch(&self) -> &Path {
        &self.scratch
    }

    /// Returns the number of groups of [`LANES`] haplotypes.
    fn groups(&self) -> usize {
        (2 * self.people.len()).div_ceil(LANES)
    }

    /// Yields the typed variants in a range of the model's variants.
    pub(super) fn typed(&self, variants: Range<u32>) -> impl Iterator<Item = u32> {
        self.rows.range(variants).map(|(&variant, _)| variant)
    }

    /// Reads a typed variant's calls, with one entry for each group of haplotypes.
    pub(super) fn calls(&self, variant: u32) -> Result<Vec<ObservedAlleles>, Error> {
        let mut row = vec![[0_u16; 2]; self.groups()];
        let offset = u64::from(self.rows[&variant]) * size_of_val(&row[..]) as u64;
        self.calls
            .read_exact_at(bytemuck::cast_slice_mut(&mut row), offset)
            .map_err(Error::io(&self.scratch))?;
        Ok(row
            .into_iter()
            .map(|[reference, alternate]| ObservedAlleles { reference, alternate })
            .collect())
    }
}

/// Describes the regions that the model covers, for error messages.
fn extent(model: &Model) -> String {
    let chromosomes = model.manifest().chunks.chunk_by(|a, b| a.chromosome == b.chromosome);
    let spans = chromosomes.map(|c| {
        format!("{}:{}-{}", c[0].chromosome, c[0].positions[0], c[c.len() - 1].positions[1])
    });
    spans.collect::<Vec<_>>().join(", ")
}
