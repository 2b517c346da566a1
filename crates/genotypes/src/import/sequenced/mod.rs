//! Decides who is homozygous REF at a variant or in a pool that a sequenced file has no record of.
//!
//! A sequenced file has only the variants that somebody in it carries. If the others counted as missing, the
//! freeze would show which sites carry each one. If all counted as REF, people would get calls where they were never
//! sequenced. So each [`Batch`] has places that it covers, and only there does it give a zero. Those places follow
//! the declarations and what many people carry, and never one rare record. `journal/absent-variants.md` has the reasons.

mod annotations;
mod batch;
mod dosages;
mod doubts;
mod genes;
mod reach;
mod regions;

use std::collections::BTreeSet;

use cofit_core::{SiteWarning, VariantIndex};

use self::batch::Batch;
pub(super) use self::dosages::{
    SHOWS_CARRIERS, doubt_of_listed, file_that_shows_carriers, pool_dosages, shown_records,
    with_reference,
};
pub(super) use self::doubts::Doubts;
use self::genes::GeneRecords;
use super::TestFailure;
use super::matching::{FileMatches, SourceRecord, match_files};
use super::report::OmittedRecords;
use super::site_files::SiteFiles;
use super::warnings::{ImportWarnings, within};
use crate::variants::{PoolMembers, Unit};
use crate::{Import, ImportTest, InputError, ListIndex, Omission};

/// A variant with fewer carriers at a site must not be seen to have a record there. It is the disclosure rules'
/// least number of people.
const MIN_SHOWN_CARRIERS: usize = 10;
/// People who should have this many alleles or records somewhere, and have none, were not sequenced there. Chance
/// does that with a probability of 2e-9.
const MIN_EXPECTED: f64 = 20.0;
/// Fewer variants or records than this tell nothing about a whole file.
const MIN_TELLING: usize = 20;

/// What a site's files have beyond the records of listed variants.
#[derive(Default)]
pub(super) struct Sequenced {
    /// The records of unlisted variants, each under the index of its pool, in that order.
    pub pooled: Vec<SourceRecord>,
    /// The records of such variants that were set aside.
    pub left_out: OmittedRecords,
    /// The tests that the sequenced files and their annotations fail.
    pub failures: Vec<TestFailure>,
    batches: Vec<Batch>,
    /// The index of each file's batch, if it is sequenced.
    batch_of: Vec<Option<usize>>,
    /// Each unit of a gene with the number of that gene, in ascending order.
    units: Vec<(VariantIndex, u32)>,
}

impl Sequenced {
    /// Finds the pools' records among those that no listed variant has, and the places that each batch covers.
    pub(super) fn find(
        site: &SiteFiles,
        index: &ListIndex,
        warnings: &mut ImportWarnings,
    ) -> Result<Self, InputError> {
        let (list, (batches, batch_of)) = (site.import.list, Batch::all_of(site));
        let mut found = Self { batches, batch_of, ..Self::default() };
        if found.batches.is_empty() {
            if list.genes().is_some()
                && site.import.declarations.iter().any(|it| it.annotations.is_some())
            {
                let verdict = "it has annotations but no sequenced file, and so has no dosages in the pools; if its \
                               files are from sequencing, the site should declare `absent = \"ref\"`, and \
                               otherwise remove `annotations`, and import again";
                warnings.add(SiteWarning::new("pools", verdict, ""), []);
            }
            return Ok(found);
        }
        for (gene, number) in list.genes().iter().flat_map(|table| &table.genes).zip(0..) {
            found.units.extend(gene.units.iter().map(|&Unit { variant, .. }| (variant, number)));
        }
        found.units.sort_unstable();
        (0..site.files.len()).for_each(|file| found.check_indels(site, file, &site.matches[file]));
        let genes = found.read_pools(site, index)?;
        let mut batches = std::mem::take(&mut found.batches);
        for batch in &mut batches {
            let failure = reach::decide(batch, site, &found, genes.as_ref())?;
            found.failures.extend(failure);
        }
        if let Some(genes) = &genes {
            found.failures.extend(annotations::check(site, &batches, genes)?);
            genes.doubt_lacking(site, &mut batches, warnings);
        }
        Ok(Self { batches, ..found })
    }

    /// Reads the annotations, and finds the sequenced files' records of the pools' variants. Another file shows
    /// only some of a person's variants in a pool, and so cannot give their largest dosage.
    fn read_pools(
        &mut self,
        site: &SiteFiles,
        index: &ListIndex,
    ) -> Result<Option<GeneRecords>, InputError> {
        let import = site.import;
        let Some(table) = import.list.genes() else { return Ok(None) };
        let declared = import.declarations.iter();
        let annotations =
            declared.filter_map(|it| Some((it.annotations.as_deref()?, it.sets.as_deref())));
        let annotations = BTreeSet::from_iter(annotations);
        if annotations.is_empty() {
            let problem = "the variant list has pools, which a site that declares `absent = \"ref\"` must fill; \
                           declare `annotations = \"FILE\"`, with the classes of its own variants";
            return Err(InputError::new(&import.files[0], problem));
        }
        let members = PoolMembers::read((import.list, index), table, &annotations)?;
        let of_members = Import { list: &members.list, ..*import };
        let matches = match_files(&site.files, &of_members, &ListIndex::new(&members.list))?;
        let mut held = vec![Vec::new(); self.batches.len()];
        for (file, matches) in matches.into_iter().enumerate() {
            let Some(batch) = self.batch_of[file] else { continue };
            self.check_indels(site, file, &matches);
            held[batch].extend(matches.sources.iter().copied());
            self.add(site, &members, matches);
        }
        self.pooled.sort_by_key(|record| record.variant);
        Ok(Some(GeneRecords::new(site, self, members, held)))
    }

    /// Fails a sequenced file that seems to have an indel further to the right than the list or the annotations,
    /// and whose carriers would so become homozygous REF.
    fn check_indels(&mut self, site: &SiteFiles, file: usize, matches: &FileMatches) {
        let is_lost = |&variant: &u32| !matches.has_record_of(variant);
        let lost = matches.shifted.iter().copied().filter(is_lost).count();
        if lost > 0 && self.batch_of[file].is_some() {
            let problem = format!(
                "{lost} of its listed or annotated indels are not left-aligned, so `absent = \"ref\"` would make \
                 their carriers homozygous REF. Run `bcftools norm -f GENOME.fa` or `plink2 --normalize --fa \
                 GENOME.fa` to left-align them"
            );
            self.failures.extend(site.import.failure(file, ImportTest::Targets, problem));
        }
    }

    /// Adds one file's records of `members`. No record counts twice, whatever names the annotations give it.
    fn add(&mut self, site: &SiteFiles, members: &PoolMembers, matches: FileMatches) {
        let mut taken = BTreeSet::new();
        for source in matches.sources {
            let (file, at) = (source.file as usize, (source.at.number, source.at.allele));
            let record = SourceRecord { variant: members.pools[source.variant as usize], ..source };
            let is_listed = site.matches[file].listed_records.binary_search(&at).is_ok();
            if is_listed || source.sole_dosage.is_some() || !taken.insert(at) {
                continue;
            }
            let is_halved =
                site.files[file].origin.has_halved_males() && site.regions.is_on_x(record.variant);
            let omission = source.omission.or(is_halved.then_some(Omission::DoubtfulPloidy));
            match omission.or(site.surveys[file].omission(site.regions.of(&record))) {
                Some(reason) => self.left_out.add(reason, members.list.get(source.variant)),
                None if site.import.excludes(record.variant) => {}
                None => self.pooled.push(record),
            }
        }
    }

    /// Returns the numbers of the genes that have `variant` as a unit.
    fn genes_of(&self, variant: VariantIndex) -> impl Iterator<Item = u32> {
        let later = &self.units[self.units.partition_point(|it| it.0 < variant)..];
        later.iter().take_while(move |it| it.0 == variant).map(|it| it.1)
    }

    /// Returns the records of a pool's variants.
    pub(super) fn records_in(&self, pool: VariantIndex) -> &[SourceRecord] {
        within(&self.pooled, &(pool..pool + 1))
    }

    /// Returns each batch that would have a record of `variant` if one of its people carried it, with one of its
    /// files of that chromosome.
    fn covering(
        &self,
        site: &SiteFiles,
        variant: VariantIndex,
    ) -> impl Iterator<Item = (&Batch, u32)> {
        self.reaching(site, variant).filter(move |it| !it.0.must_carry(site, variant))
    }

    /// Returns each batch that was sequenced at `variant`, in the same way.
    fn reaching(
        &self,
        site: &SiteFiles,
        variant: VariantIndex,
    ) -> impl Iterator<Item = (&Batch, u32)> {
        let reaching = self.batches.iter().filter(move |it| it.reaches(site, self, variant));
        reaching.filter_map(move |batch| {
            let is_read = |&&file: &&u32| {
                site.surveys[file as usize].omission(site.regions.at(variant)).is_none()
            };
            Some((batch, *batch.files_at(variant).iter().find(is_read)?))
        })
    }
}
