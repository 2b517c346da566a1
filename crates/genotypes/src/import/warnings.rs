//! Decides which of an import's findings are warnings, and words them.
//!
//! The thresholds are judgements. `journal/allele-matching.md` says what they were tried on.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::SiteWarning;

use super::matching::{FileMatches, SourceRecord};
use super::report::{OmittedRecords, Reason};
use crate::formats::PloidyDoubt;
use crate::{ChromosomeKey, GenotypeFile, VariantList};

/// A site is warned if it has at most this share, in percent, of a chromosome's listed variants.
/// It is above one half, which each site has of a union of lists that are on two builds.
const MIN_COVERAGE_PERCENT: u64 = 60;
/// The number of listed variants below which coverage is not judged.
const MIN_VARIANTS_FOR_COVERAGE: u64 = 20;
/// The share of the site's samples, in percent, that a chromosome's files may lack.
pub(super) const MAX_ABSENT_SAMPLES_PERCENT: usize = 2;
/// The share of a file's variants, in thousandths, that may be on the other strand before its A/T
/// and C/G SNPs are in doubt.
pub(super) const MAX_OTHER_STRAND_THOUSANDTHS: u64 = 5;

/// For each reason that can be a warning: the check, the share of the records that may be left out
/// without one, in thousandths, and the verdict.
const LEFT_OUT_CHECKS: [(Reason, &str, u64, &str); 10] = [
    (
        Reason::OtherStrand,
        "strand",
        MAX_OTHER_STRAND_THOUSANDTHS,
        "some of its SNPs are on the other strand. Those were left out, and so were the A/T and C/G \
         SNPs of their chromosomes, whose strand cannot be checked; the site should put its files \
         on the forward strand, and import them again",
    ),
    (
        Reason::MirroredPair,
        "mirrored indels",
        0,
        "mirrored indels, such as A>AT and AT>A at one position, were left out, because its files \
         do not show which allele is REF; the site should export them with the reference genome's \
         allele first, in a VCF or PGEN that does not mark REF as provisional, and import them again",
    ),
    (
        Reason::ReversedMultiallelic,
        "multiallelic records",
        0,
        "multiallelic records of a BGEN file were left out, because they do not have the list's \
         REF first; the site should split them or export them with `ref-first`, and import again",
    ),
    (
        Reason::Unplaced,
        "unplaced variants",
        10,
        "unplaced variants, with chromosome or position 0, were left out, because they cannot be \
         told apart; the site should give them positions or remove them, and import again",
    ),
    (
        Reason::Conflicting,
        "duplicate records",
        1,
        "variants were left out because several records have their position but dosages that \
         contradict each other; the site should remove the wrong duplicates or probes, or \
         check that its files mean the same people by the same ids, and import again",
    ),
    (
        Reason::DoubtfulThirdAllele,
        "third alleles",
        0,
        "variants were left out because another record has their position, and its files do not \
         show whether that record's allele is counted among theirs; the site should import a \
         VCF or PGEN that has the reference genome's allele first, and the variant list should \
         have it first too, or else the site should join the records that were split from one \
         (`bcftools norm -m+any`) if they have only GT or declare DS as Number=A; remove a \
         record only if it is a probe on the other strand",
    ),
    (
        Reason::StaleDosages,
        "stale dosages",
        0,
        "variants were left out because their dosages contradict their calls or alleles, as after \
         `bcftools norm -c s`, `+fixref`, `norm -m-` or `view -a`, which can change the alleles and \
         leave DS, HDS and GP as they were, or after bcftools has read a VCF that it made of plink2's \
         BCF, which turns an empty DS into 0; the site should import its files as they were before \
         that step, and merge batches only with `bcftools merge -m none`",
    ),
    (
        Reason::CodedAlleles,
        "coded alleles",
        10,
        "many variants were left out because their alleles are codes, such as I and D, that the \
         variant list does not use; the site should write the alleles' bases, and import again",
    ),
    (
        Reason::Polyploid,
        "polyploid records",
        10,
        "many records have polyploid calls, which were read as missing; the site should export \
         diploid genotypes, and import them again",
    ),
    (
        Reason::NoGenotypes,
        "empty records",
        10,
        "many records were left out because they have no DS, HDS, GP or GT; the site should \
         export one of those, and import again",
    ),
];

/// Collects the warnings of one import.
pub(super) struct ImportWarnings<'a> {
    list: &'a VariantList,
    chromosomes: BTreeMap<ChromosomeKey, Range<u32>>,
    pub warnings: Vec<SiteWarning>,
}

impl<'a> ImportWarnings<'a> {
    pub(super) fn new(list: &'a VariantList) -> Self {
        Self { list, chromosomes: list.chromosomes_by_key(), warnings: Vec::new() }
    }

    /// Adds a warning about some chromosomes. It concerns every scan if the list has none of them.
    pub(super) fn add<'k>(
        &mut self,
        warning: SiteWarning,
        on: impl IntoIterator<Item = &'k ChromosomeKey>,
    ) {
        let ranges = on.into_iter().filter_map(|key| self.chromosomes.get(key).cloned());
        warning.on_chromosomes(ranges).add_to(&mut self.warnings);
    }

    /// Returns whether [`Self::check_coverage`] has warned about the chromosome with these variants.
    pub(super) fn lacks_much_of(&self, chromosome: &Range<u32>) -> bool {
        let mut about = self.warnings.iter().filter(|w| w.variants.contains(chromosome));
        about.any(|warning| ["coverage", "genome build"].contains(&&*warning.check))
    }

    /// Warns where more than a small share of `records` records were left out for one reason.
    pub(super) fn check_left_out(&mut self, left_out: &OmittedRecords, records: u64) {
        for (reason, check, thousandths, verdict) in LEFT_OUT_CHECKS {
            if let Some(found) = left_out.get(reason)
                && 1000 * found.count > thousandths * records
            {
                let detail = format!("{} of {records}, such as {}", found.count, found.examples[0]);
                self.add(SiteWarning::new(check, verdict, detail), &found.chromosomes);
            }
        }
    }

    /// Warns about one file's strand and order of alleles, and about its records that were left out.
    /// If cofit imputed the file, its array's warnings are passed on.
    pub(super) fn check_file(&mut self, file: &GenotypeFile, matches: &FileMatches) {
        let FileMatches { votes, left_out, records, .. } = matches;
        for warning in file.origin.warnings.iter().filter_map(|w| w.for_list(self.list)) {
            warning.add_to(&mut self.warnings);
        }
        let detail = format!("in {}", file.paths[0].display());
        if votes.orientation().is_on_other_strand {
            let verdict = "a genotype file is wholly on the other strand, and its alleles were \
                           complemented, A/T and C/G SNPs included; the site should check that, put \
                           the file on the forward strand, and import it again";
            self.add(SiteWarning::new("flipped file", verdict, &detail), records.keys());
        }
        if let Some(found) = left_out.get(Reason::MirrorListed)
            && matches.doubts_mirrors()
        {
            let verdict = "indels were taken for the mirror images of listed ones and left out, \
                           although its files do not always show which allele is REF; the site \
                           should export them with the reference genome's allele first, and import \
                           them again";
            self.add(SiteWarning::new("allele order", verdict, &detail), &found.chromosomes);
        }
        self.check_left_out(left_out, matches.sources.len() as u64);
    }

    /// Warns if the site lacks much of a chromosome, or of the whole list. Where its files have as
    /// many other variants there, the likely cause is the genome build.
    pub(super) fn check_coverage(&mut self, sources: &[SourceRecord], files: &[FileMatches]) {
        let mut parts: Vec<_> = (self.chromosomes.iter())
            .map(|(key, range)| {
                let held = within(sources, range).chunk_by(|a, b| a.variant == b.variant).count();
                let records = files.iter().filter_map(|file| file.records.get(key)).max();
                (Some(key.clone()), [range.len() as u64, held as u64, *records.unwrap_or(&0)])
            })
            .collect();
        // Chromosomes that are too small to be judged alone are judged together.
        let small = parts.iter().filter(|(_, [listed, ..])| *listed < MIN_VARIANTS_FOR_COVERAGE);
        parts.push((None, [0, 1, 2].map(|k| small.clone().map(|(_, counts)| counts[k]).sum())));
        for (chromosome, [listed, held, records]) in parts {
            if listed < MIN_VARIANTS_FOR_COVERAGE || 100 * held > MIN_COVERAGE_PERCENT * listed {
                continue;
            }
            let (check, verdict) = if 2 * records.saturating_sub(held) >= records.max(1) {
                let verdict = "its files seem to be on another genome build, wholly or in part: \
                               they lack much of the variant list, and have other variants instead, \
                               so the site adds nothing there; it should lift its files over to the \
                               list's build, and import them again";
                ("genome build", verdict)
            } else {
                let verdict = "its files lack much of the variant list on one or more chromosomes, \
                               so the site adds nothing there; it should check that it has named \
                               all its files, and that they match the other sites' positions";
                ("coverage", verdict)
            };
            let place = chromosome.as_ref().map_or(String::new(), |key| format!(" on {key}"));
            let detail = format!("it has {held} of the {listed} variants{place}");
            self.add(SiteWarning::new(check, verdict, detail), &chromosome);
        }
    }

    /// Warns if the files of a chromosome lack many samples. `held` says which they have.
    pub(super) fn check_samples(&mut self, chromosome: &ChromosomeKey, held: &[bool]) {
        let absent = held.iter().filter(|&&is_held| !is_held).count();
        if 100 * absent > MAX_ABSENT_SAMPLES_PERCENT * held.len() {
            let verdict = "many of its people are in none of the files of one or more chromosomes, \
                           and have no dosages there; the site should add the missing files, or \
                           give people the same ids in all of them, and import again";
            let detail = format!("{absent} of {} on {chromosome}", held.len());
            self.add(SiteWarning::new("people", verdict, detail), [chromosome]);
        }
    }

    /// Warns that two files have A/T and C/G SNPs on different strands, which costs the site all of them.
    pub(super) fn add_batch_strands(&mut self, files: [&GenotypeFile; 2]) {
        let verdict = "its files of different people have A/T and C/G SNPs on different strands, so \
                       all its A/T and C/G SNPs were left out; the site should check each file \
                       against a reference panel and put it on the forward strand, or set \
                       `exclude_palindromic = true`, and import again";
        let [one, other] = files.map(|file| file.paths[0].display());
        let detail = format!("their frequencies in {one} mirror those in {other}");
        self.add(SiteWarning::new("strands of batches", verdict, detail), []);
    }

    /// Warns that males' dosages on a chromosome of a file are missing, or may be halved and so cost
    /// the site that chromosome.
    pub(super) fn add_ploidy(&mut self, file: &GenotypeFile, on: &ChromosomeKey, why: PloidyDoubt) {
        let verdict = match why {
            PloidyDoubt::NoScale => &format!(
                "dosages on {on} may be halved, so it was left out: no GT shows their ploidy, and \
                 the values do not show whether DS goes up to 1 or to 2; the site should export GT \
                 or HDS as well, and import again"
            ),
            PloidyDoubt::CallsDisagree if *on != ChromosomeKey::X => &format!(
                "dosages on {on} seem to be halved, so it was left out: GT is diploid but DS has \
                 the haploid scale, as after `bcftools +fixploidy`; the site should import the file \
                 with its original ploidy"
            ),
            PloidyDoubt::OverwrittenCalls => &format!(
                "haploid dosages on {on} may be halved, so it was left out: some of them have a \
                 diploid GT that does not show the scale of DS, as after `bcftools +setGT -n \
                 c:0/0`; the site should import the file with its original GT"
            ),
            PloidyDoubt::DoubleDots => {
                "males' dosages on chromosome X may be halved, so its X was left out: their missing \
                 calls are written ./. like those of females, and some people have no call that \
                 shows their ploidy; the site should import the file with its original GT"
            }
            PloidyDoubt::NoCalls => {
                "males' dosages on chromosome X may be halved, so its X was left out: many people's \
                 DS never exceeds 1, and no GT shows their ploidy; the site should export GT or HDS \
                 as well, and import again"
            }
            PloidyDoubt::CallsDisagree => {
                "males' dosages on chromosome X seem to be halved, so its X was left out: GT is \
                 diploid but DS has the haploid scale, as after `bcftools +fixploidy`; the site \
                 should import the file with its original ploidy"
            }
            PloidyDoubt::HeterozygousCalls => {
                "males' dosages on chromosome X seem to be halved, so its X was left out: many \
                 people have calls such as 0|1 and never 1|1; the site should write males as 1 or \
                 1|1, and import again"
            }
            PloidyDoubt::FewHomozygotes => {
                "many people have calls such as 0|1 on chromosome X and never 1|1, and there are too \
                 few variants to tell halved males from females; the site should check that it \
                 writes males as 1 or 1|1, and if not, correct them and import again"
            }
            PloidyDoubt::HalfCalls => {
                "males seem to have no dosages on chromosome X: many people have calls such as 1/., \
                 which are read as missing; the site should write males as 1 or 1/1, and import again"
            }
        };
        let detail = format!("in {}", file.paths[0].display());
        let check = match on {
            ChromosomeKey::Y => "ploidy on Y",
            ChromosomeKey::Mitochondrion => "ploidy on MT",
            _ if why.costs_chromosome() => "ploidy",
            _ => "calls on X",
        };
        self.add(SiteWarning::new(check, verdict, detail), [on]);
    }
}

/// Returns the part of `sources`, which are in the list's order, that supplies these variants.
pub(super) fn within<'a>(sources: &'a [SourceRecord], variants: &Range<u32>) -> &'a [SourceRecord] {
    let [start, end] = [variants.start, variants.end]
        .map(|bound| sources.partition_point(|source| source.variant < bound));
    &sources[start..end]
}
