//! Checks, from a model file alone, that enough people stand behind every count in it.
//!
//! It finds a careless custodian, and any change made to the file since. It cannot find a custodian that lies
//! consistently about its own panel.

use std::fmt;
use std::path::Path;

use serde::Serialize;

use crate::Error;
use crate::model::{Block, Count, Manifest, Model};

#[derive(Debug, Serialize)]
pub struct Audit {
    pub model: String,
    pub custodian: String,
    pub people: u32,
    pub min_pool: u32,
    pub variants: u64,
    pub states: Tally,
    pub edges: Tally,
    pub allele_counts: Tally,
}

#[derive(Debug, Default, Serialize)]
pub struct Tally {
    pub checked: u64,
    pub fewest_people: Option<u32>,
}

/// Fails at the first count with fewer than `min_pool` people, or than the model claims if that is `None`.
pub fn audit(path: &Path, min_pool: Option<u32>) -> Result<Audit, Error> {
    let model = Model::open(path)?;
    let manifest = model.manifest();
    let mut audit = Audit {
        model: manifest.digest().to_string(),
        custodian: model.release().custodian.to_string(),
        people: manifest.people,
        min_pool: min_pool.unwrap_or(0).max(manifest.min_pool),
        variants: manifest.variants(),
        states: Tally::default(),
        edges: Tally::default(),
        allele_counts: Tally::default(),
    };
    let mut before: Option<(&str, Block)> = None;
    for (chunk, entry) in manifest.chunks.iter().enumerate() {
        for (index, block) in model.blocks(chunk)?.into_iter().enumerate() {
            let neighbour =
                before.as_ref().filter(|(chromosome, _)| *chromosome == entry.chromosome);
            audit.check_block(manifest, neighbour.map(|(_, block)| block), &block).map_err(|problem| {
                let problem = format!("the audit fails in block {index} of chunk {chunk}: {problem}. Do not share this model");
                Error::input(path, problem)
            })?;
            before = Some((&entry.chromosome, block));
        }
    }
    Ok(audit)
}

impl Audit {
    fn check_block(
        &mut self,
        manifest: &Manifest,
        before: Option<&Block>,
        block: &Block,
    ) -> Result<(), String> {
        let tree = block.tree()?;
        for &state in &block.states {
            self.states.add("a state", state, self.min_pool)?;
        }
        // If the counts fell short of the panel, subtraction would show those left out.
        if tree.haplotypes(tree.root()) != manifest.haplotypes() {
            return Err("the states do not add up to the panel".into());
        }
        for edge in &block.edges {
            self.edges.add("an edge", edge.count, self.min_pool)?;
        }
        if let Some(before) = before {
            before
                .tree()?
                .flow(block.edges.iter().map(|edge| (edge.from, edge.count.haplotypes)))?;
            tree.flow(block.edges.iter().map(|edge| (edge.to, edge.count.haplotypes)))?;
        }
        for variant in &block.variants {
            for pool in &variant.pools {
                self.allele_counts.add("an allele count", pool.minority, self.min_pool)?;
            }
            variant.steps(&tree, manifest.min_pool)?;
        }
        Ok(())
    }
}

impl Tally {
    fn add(
        &mut self,
        what: &str,
        Count { haplotypes, people }: Count,
        min_pool: u32,
    ) -> Result<(), String> {
        if people < min_pool {
            return Err(format!("{what} has {people} people behind it, not {min_pool}"));
        } else if people > haplotypes || people < haplotypes.div_ceil(2) {
            return Err(format!("{what} claims {people} people with {haplotypes} haplotypes"));
        }
        self.checked += 1;
        self.fewest_people = Some(self.fewest_people.map_or(people, |fewest| fewest.min(people)));
        Ok(())
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "model      {}\nsigned by  {}", self.model, self.custodian)?;
        writeln!(f, "panel      {} people, {} variants", self.people, self.variants)?;
        for (name, tally) in [
            ("states", &self.states),
            ("edges", &self.edges),
            ("allele counts", &self.allele_counts),
        ] {
            let fewest =
                tally.fewest_people.map(|people| format!(", the smallest of {people} people"));
            writeln!(f, "{:>10} {name}{}", tally.checked, fewest.unwrap_or_default())?;
        }
        match self.min_pool {
            0 | 1 => write!(
                f,
                "Pooling is off: this model holds the panel's haplotypes. Guard it as the panel."
            ),
            people => write!(f, "Passed: at least {people} people stand behind every count."),
        }
    }
}
