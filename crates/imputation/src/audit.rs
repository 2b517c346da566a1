//! Checks, from a model file alone, that every count in it pools enough people.
//!
//! The audit detects a custodian's mistakes, and any change made to the file after it was signed.
//! It cannot detect a custodian that lies consistently about its own panel.

use std::fmt;
use std::path::Path;

use serde::Serialize;

use crate::Error;
use crate::model::{Block, Manifest, Model, PooledCount};

/// A summary of a model that has passed the audit.
#[derive(Debug, Serialize)]
pub struct AuditReport {
    /// The model's digest, in hexadecimal.
    pub model: String,
    /// The public key that signed the model.
    pub custodian: String,
    /// The number of people in the reference panel.
    pub people: u32,
    /// The minimum number of people that the audit required in each count.
    pub min_pool: u32,
    /// The number of variants in the model.
    pub variants: u64,
    /// The summary of the states' counts.
    pub states: CountSummary,
    /// The summary of the edges' counts.
    pub edges: CountSummary,
    /// The summary of the minority allele counts.
    pub allele_counts: CountSummary,
}

/// A summary of the audited counts of one kind.
#[derive(Debug, Default, Serialize)]
pub struct CountSummary {
    /// The number of counts that were checked.
    pub checked: u64,
    /// The number of people in the smallest count, or `None` if there were no counts.
    pub fewest_people: Option<u32>,
}

/// Audits the model at `path`.
///
/// Each count must pool as many people as the model claims, or `min_pool` if that is larger.
///
/// # Errors
///
/// Fails if the model cannot be read or its signature is wrong, and at the first count that is too
/// small or inconsistent with the others.
pub fn audit(path: &Path, min_pool: Option<u32>) -> Result<AuditReport, Error> {
    let model = Model::open(path)?;
    let manifest = model.manifest();
    let mut audit = AuditReport {
        model: manifest.digest().to_string(),
        custodian: model.release().custodian.to_string(),
        people: manifest.people,
        min_pool: min_pool.unwrap_or(0).max(manifest.min_pool),
        variants: manifest.variants(),
        states: CountSummary::default(),
        edges: CountSummary::default(),
        allele_counts: CountSummary::default(),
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

impl AuditReport {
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
        // If the states covered only part of the panel, subtraction would reveal the rest.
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
            variant.alt_probabilities(&tree, manifest.min_pool)?;
        }
        Ok(())
    }
}

impl CountSummary {
    fn add(
        &mut self,
        what: &str,
        PooledCount { haplotypes, people }: PooledCount,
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

impl fmt::Display for AuditReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "model      {}\nsigned by  {}", self.model, self.custodian)?;
        writeln!(f, "panel      {} people, {} variants", self.people, self.variants)?;
        for (name, summary) in [
            ("states", &self.states),
            ("edges", &self.edges),
            ("allele counts", &self.allele_counts),
        ] {
            let fewest =
                summary.fewest_people.map(|people| format!(", the smallest of {people} people"));
            writeln!(f, "{:>10} {name}{}", summary.checked, fewest.unwrap_or_default())?;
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
