//! The custodian's half: from a phased panel to a model in which nobody stands alone.

mod alleles;
mod blocks;
mod cluster;
mod edges;
mod overlap;
mod release_log;

use std::path::Path;

use cofit_core::Digest;
use cofit_genotypes::{ChromosomeKey, HaplotypeFile, NO_CALL, PhasedVariant, chromosome_key};
use cofit_masking::Identity;

pub use release_log::ReleaseLog;

use self::blocks::Blocker;
use self::overlap::Sketcher;
use crate::Error;
use crate::bits::Haplotypes;
use crate::map::{ChromosomeMap, GeneticMap};
use crate::model::{Block, ChunkEntry, Count, Locus, Manifest, ModelWriter, Release, place};

pub const DEFAULT_MIN_POOL: u32 = 5;
const CHUNK_BLOCKS: usize = 32;

pub struct Build<'a> {
    pub panel: &'a Path,
    pub map: &'a Path,
    pub out: &'a Path,
    pub min_pool: u32,
    pub identity: &'a Identity,
    pub release_log: &'a ReleaseLog,
    /// Release the model even if it can be differenced against an earlier one.
    pub allow_second_release: bool,
}

#[derive(Debug)]
pub struct Built {
    pub digest: Digest,
    pub people: u32,
    pub variants: u64,
    /// The variants with fewer than `min_pool` carriers, which the model leaves out.
    pub too_rare: u64,
}

struct PanelVariant {
    locus: Locus,
    cm: f64,
    minor: Haplotypes,
    minor_is_alt: bool,
}

impl PanelVariant {
    fn place(&self) -> f64 {
        place(self.cm, self.locus.position)
    }
}

/// `haplotypes` must be ascending.
fn count(haplotypes: &[u32]) -> Count {
    let people = haplotypes.chunk_by(|a, b| a / 2 == b / 2).count();
    Count { haplotypes: haplotypes.len() as u32, people: people as u32 }
}

impl Build<'_> {
    pub fn run(&self) -> Result<Built, Error> {
        let map = GeneticMap::read(self.map)?;
        let file = HaplotypeFile::open(self.panel)?;
        let people = file.sample_ids().to_vec();
        self.check_size(people.len())?;
        let earlier = self.release_log.releases()?;
        let mut sketcher = Sketcher::new(&people, &earlier);
        let mut pooling = Pooling {
            build: self,
            people: &people,
            map: &map,
            writer: ModelWriter::create(self.out)?,
            chunks: Vec::new(),
            chromosome: None,
            finished: Vec::new(),
            too_rare: 0,
        };
        file.for_each(|phased| pooling.take(phased).map(|()| sketcher.observe(phased)))?;
        pooling.finish_chromosome()?;

        let Pooling { writer, chunks, too_rare, .. } = pooling;
        if chunks.is_empty() {
            let problem = format!(
                "the panel is too small: no variant has {} carriers; use a larger one",
                self.min_pool
            );
            return Err(Error::input(self.panel, problem));
        }
        let manifest = Manifest { people: people.len() as u32, min_pool: self.min_pool, chunks };
        let built = Built {
            digest: manifest.digest(),
            people: manifest.people,
            variants: manifest.variants(),
            too_rare,
        };
        // The very same model again tells nobody anything new.
        if earlier.iter().all(|sketch| sketch.model != built.digest) {
            if let Some(overlap) = sketcher.overlap().filter(|_| !self.allow_second_release) {
                return Err(Error::input(self.panel, self.release_log.refusal(&overlap)));
            }
            self.release_log.record(&sketcher.finish(built.digest))?;
        }
        writer.finish(&Release::sign(manifest, self.identity))?;
        Ok(built)
    }

    fn check_size(&self, people: usize) -> Result<(), Error> {
        let fewest = (self.min_pool.saturating_sub(1) as usize * 10).max(1);
        if people >= fewest {
            return Ok(());
        }
        let problem = format!(
            "the panel is too small: pools of {} people need a panel of at least {fewest}, and it has {people}. \
             Use a larger panel; a few hundred people impute common variants well",
            self.min_pool
        );
        Err(Error::input(self.panel, problem))
    }
}

/// Checks the panel's variants as they come, and writes their blocks.
struct Pooling<'a> {
    build: &'a Build<'a>,
    people: &'a [String],
    map: &'a GeneticMap,
    writer: ModelWriter,
    chunks: Vec<ChunkEntry>,
    chromosome: Option<Chromosome<'a>>,
    finished: Vec<ChromosomeKey>,
    too_rare: u64,
}

struct Chromosome<'a> {
    name: String,
    map: &'a ChromosomeMap,
    blocker: Blocker,
    /// The variants at the latest position.
    latest: Vec<Locus>,
}

impl Pooling<'_> {
    fn take(&mut self, phased: &PhasedVariant) -> Result<(), Error> {
        let PhasedVariant { variant, alleles, .. } = phased;
        self.check_calls(phased)?;
        if self.chromosome.as_ref().is_none_or(|chromosome| chromosome.name != variant.chromosome) {
            self.finish_chromosome()?;
            self.start_chromosome(variant.chromosome)?;
        }
        let chromosome = self.chromosome.as_mut().expect("one was just started");
        let locus = Locus::from(variant);
        if chromosome.latest.last().is_some_and(|latest| latest.position > locus.position) {
            return Err(Error::input(
                self.build.panel,
                format!("{variant} is out of order; run `bcftools sort`"),
            ));
        }
        chromosome.latest.retain(|latest| latest.position == locus.position);
        if chromosome
            .latest
            .iter()
            .any(|latest| latest.has_alleles(&locus.reference, &locus.alternate))
        {
            return Ok(());
        }
        chromosome.latest.push(locus.clone());

        let alt = Haplotypes::with(alleles, 1);
        let minor_is_alt = 2 * alt.count() as usize <= alleles.len();
        let minor = if minor_is_alt { alt } else { alt.complement(alleles.len()) };
        if minor.people() < self.build.min_pool {
            self.too_rare += 1;
            return Ok(());
        }
        let cm = chromosome.map.cm(locus.position);
        let blocks = chromosome.blocker.push(PanelVariant { locus, cm, minor, minor_is_alt });
        self.write(variant.chromosome, &blocks)
    }

    fn check_calls(
        &self,
        PhasedVariant { variant, alleles, unphased }: &PhasedVariant,
    ) -> Result<(), Error> {
        let (person, problem) = match unphased {
            Some(person) => (*person, "is unphased"),
            None if !alleles.contains(&NO_CALL) => return Ok(()),
            None => {
                (alleles.iter().take_while(|&&allele| allele != NO_CALL).count() / 2, "has no call")
            }
        };
        let problem = format!(
            "{} {problem} at {variant}, and a panel's genotypes must be phased and complete. {}",
            self.people[person],
            crate::phasing::phasing_advice(self.build.panel)
        );
        Err(Error::input(self.build.panel, problem))
    }

    fn start_chromosome(&mut self, name: &str) -> Result<(), Error> {
        if self.finished.contains(&chromosome_key(name)) {
            let problem =
                format!("chromosome {name} comes in more than one piece; run `bcftools sort`");
            return Err(Error::input(self.build.panel, problem));
        }
        let map = self.map.chromosome(name).ok_or_else(|| {
            let problem = format!(
                "the panel has chromosome {name}, and this genetic map does not; add its lines"
            );
            Error::input(self.build.map, problem)
        })?;
        let blocker = Blocker::new(2 * self.people.len(), self.build.min_pool);
        self.chromosome = Some(Chromosome { name: name.into(), map, blocker, latest: Vec::new() });
        Ok(())
    }

    fn finish_chromosome(&mut self) -> Result<(), Error> {
        let Some(Chromosome { name, blocker, .. }) = self.chromosome.take() else { return Ok(()) };
        self.finished.push(chromosome_key(&name));
        self.write(&name, &blocker.finish())
    }

    fn write(&mut self, chromosome: &str, blocks: &[Block]) -> Result<(), Error> {
        for blocks in blocks.chunks(CHUNK_BLOCKS) {
            let (entry, bytes) = ChunkEntry::pack(chromosome, blocks);
            self.writer.append(&bytes)?;
            self.chunks.push(entry);
        }
        Ok(())
    }
}
