//! Reads a site's array genotypes once, checks them against the model, and keeps them in a scratch
//! file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use cofit_core::SiteWarning;
use cofit_genotypes::{
    ArrayWarning, ChromosomeKey, FILLED_CALLS, HaplotypeFile, ImportTest, VariantList,
    chromosome_key,
};

use super::ArrayDeclarations;
use super::array_records::ArrayRecords;
use super::checks::{ArrayChecks, check_phase};
use super::finder::VariantFinder;
use super::markers::{CallFile, ChromosomeMarkers};
use super::matching::MarkerMatching;
use crate::Error;
use crate::hmm::ObservedAlleles;
use crate::model::Model;

/// A site's phased genotypes at the array markers that match the model and pass the checks.
pub struct ArrayGenotypes {
    people: Vec<String>,
    matching: MarkerMatching,
    warnings: Vec<ArrayWarning>,
    /// The few people of unknown or contradicted sex, who get no dosages on X.
    without_x: Vec<usize>,
    /// The tests that the site has waived.
    accept: Vec<ImportTest>,
    chromosomes: BTreeSet<ChromosomeKey>,
    /// Maps each of the model's typed variants to its row of `calls`, and to whether that row has
    /// the alleles swapped.
    rows: BTreeMap<u32, (u32, bool)>,
    calls: CallFile,
    /// Whether these haplotypes may jump to any of the panel's. Only an attacker turns that off.
    pub(crate) has_jumps: bool,
}

impl ArrayGenotypes {
    /// Reads a VCF or BCF file, matches its markers to the model's variants, and checks them.
    ///
    /// Working files go in `scratch`. They have no names, so they disappear when the process ends.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be read or written, or if the genotypes are unphased, on another
    /// genome build or strand, or overlap the model too little.
    pub fn read(
        path: &Path,
        declared: &ArrayDeclarations,
        model: &Model,
        scratch: &Path,
    ) -> Result<Self, Error> {
        Self::read_with(path, declared, model, scratch, true)
    }

    /// Reads the file as [`Self::read`] does, but checks no marker unless `is_checked`.
    pub(crate) fn read_with(
        path: &Path,
        declared: &ArrayDeclarations,
        model: &Model,
        scratch: &Path,
        is_checked: bool,
    ) -> Result<Self, Error> {
        let file = HaplotypeFile::open(path)?;
        if file.has_filled_calls() && !declared.accept.contains(&ImportTest::FilledCalls) {
            let problem = format!("{FILLED_CALLS}. Then declare `accept = [\"filled-calls\"]`");
            return Err(Error::input(path, problem));
        }
        let people = file.sample_ids().to_vec();
        let mut calls = CallFile::create(scratch, people.len())?;
        let mut finder = VariantFinder::new(model)?;
        let records = ArrayRecords::read(&file, path, &mut finder, &mut calls)?;
        let mut chromosomes = records.markers(&declared.of_alleles(), path, &mut finder)?;
        let (mut warnings, mut without_x) = (Vec::new(), Vec::new());
        if is_checked {
            check_phase(&chromosomes, &calls, path)?;
            let sexes =
                declared.sexes.clone().unwrap_or_else(|| records.sexes(declared.is_sex_by_ploidy));
            let mut on_x = chromosomes
                .iter()
                .filter(|it| chromosome_key(&it.name) == ChromosomeKey::X)
                .flat_map(|x| &x.markers);
            // A store may have this X from an earlier release, and must not be replaced by one without.
            if records.has_haploid_calls()
                && !declared.settles_sex()
                && on_x.any(|it| it.variant.is_some())
            {
                let problem = "has haploid calls on X, which do not show that everybody else is female; \
                               name a table of IID and SEX with `sex = \"FILE\"`, or with --sex";
                return Err(Error::input(path, problem));
            }
            let sexes = Some(&sexes[..]).filter(|_| !declared.accept.contains(&ImportTest::Ploidy));
            (warnings, without_x) = ArrayChecks::run(&mut chromosomes, &mut calls, sexes)?;
        }
        let matching = MarkerMatching::of(records.total, &chromosomes);
        matching.check(&extent(model)).map_err(|problem| Error::input(path, problem))?;

        let (mut rows, mut typed) = (BTreeMap::new(), BTreeSet::new());
        for ChromosomeMarkers { name, markers, .. } in &chromosomes {
            for (marker, variant) in markers.iter().filter_map(|m| Some((m, m.usable()?))) {
                rows.entry(variant.number).or_insert((marker.row, variant.swapped));
            }
            typed
                .extend(markers.iter().any(|m| m.usable().is_some()).then(|| chromosome_key(name)));
        }
        Ok(Self {
            people,
            matching,
            warnings,
            without_x,
            accept: declared.accept.clone(),
            chromosomes: typed,
            rows,
            calls,
            has_jumps: true,
        })
    }

    /// Returns the sample IDs, in the file's order.
    pub fn people(&self) -> &[String] {
        &self.people
    }

    /// Returns how the array's markers matched the model's variants.
    pub fn matching(&self) -> &MarkerMatching {
        &self.matching
    }

    /// Returns what the checks of the array found.
    pub fn warnings(&self) -> &[ArrayWarning] {
        &self.warnings
    }

    /// Returns the warnings that a store of `list` keeps if it is imputed from this array: those of
    /// the checks, and one for the list's chromosomes that are not imputed.
    pub(super) fn store_warnings(&self, list: &VariantList) -> Vec<SiteWarning> {
        let mut warnings: Vec<_> = self.warnings.iter().filter_map(|w| w.for_list(list)).collect();
        warnings.extend(self.accept.iter().map(|test| test.waiver("its array")));
        let is_absent = |name: &str| {
            let is_explained =
                self.matching.doubtful_ploidy > 0 && chromosome_key(name) == ChromosomeKey::X;
            !self.covers(name) && !is_explained
        };
        let absent = list.chromosomes().into_iter().filter(|(name, _)| is_absent(name));
        let chromosomes: Vec<_> = absent.map(|(name, _)| name).collect();
        if !chromosomes.is_empty() {
            let verdict = "its array has no marker that the panel has on one or more chromosomes, \
                           so the site adds nothing there; it should check that its file is \
                           complete, and that the panel has those chromosomes";
            let detail = format!("chromosome {}", chromosomes.join(", "));
            let warning = SiteWarning::new("coverage", verdict, detail);
            warnings.extend(ArrayWarning { warning, chromosomes }.for_list(list));
        }
        warnings
    }

    /// Returns whether the chromosome has a typed marker. One that has none is not imputed.
    pub(super) fn covers(&self, chromosome: &str) -> bool {
        self.chromosomes.contains(&chromosome_key(chromosome))
    }

    /// Stops using the marker that types this variant of the model, if there is one.
    pub(super) fn remove_marker(&mut self, variant: u32) {
        self.rows.remove(&variant);
    }

    /// Notes that a chromosome has no marker left.
    pub(super) fn remove_chromosome(&mut self, chromosome: &str) {
        self.chromosomes.remove(&chromosome_key(chromosome));
    }

    /// Returns the people who get no dosages on the chromosome.
    pub(super) fn missing_on(&self, chromosome: &str) -> &[usize] {
        if chromosome_key(chromosome) == ChromosomeKey::X { &self.without_x } else { &[] }
    }

    pub(super) fn scratch(&self) -> &Path {
        &self.calls.folder
    }

    /// Yields the typed variants in a range of the model's variants.
    pub(super) fn typed(&self, variants: Range<u32>) -> impl Iterator<Item = u32> {
        self.rows.range(variants).map(|(&variant, _)| variant)
    }

    /// Reads a typed variant's calls, with one entry for each group of haplotypes.
    pub(super) fn calls(&self, variant: u32) -> Result<Vec<ObservedAlleles>, Error> {
        let (row, swapped) = self.rows[&variant];
        self.calls.read(row, swapped)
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
