use cofit_genotypes::Variant;
use serde::{Deserialize, Serialize};

use super::{Node, Tree};

/// Some of the panel's haplotypes, and the distinct people that they belong to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Count {
    pub haplotypes: u32,
    pub people: u32,
}

/// A short stretch of a chromosome, within which a target is taken to copy from one state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub centre_cm: f64,
    /// See [`Tree::new`].
    pub shape: Vec<bool>,
    pub states: Vec<Count>,
    /// From the block before; none in the first block of a chromosome.
    pub edges: Vec<Edge>,
    pub variants: Vec<PooledVariant>,
}

impl Block {
    pub fn tree(&self) -> Result<Tree, &'static str> {
        Tree::new(&self.shape, &self.states)
    }
}

/// Haplotypes that lie below `from` in one block and below `to` in the next. Each haplotype takes exactly one edge.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edge {
    pub from: Node,
    pub to: Node,
    pub count: Count,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Locus {
    pub position: u32,
    pub id: String,
    pub reference: String,
    pub alternate: String,
}

impl Locus {
    pub fn has_alleles(&self, reference: &str, alternate: &str) -> bool {
        self.reference.eq_ignore_ascii_case(reference)
            && self.alternate.eq_ignore_ascii_case(alternate)
    }
}

impl From<&Variant<'_>> for Locus {
    fn from(&Variant { position, id, reference, alternate, .. }: &Variant) -> Self {
        Self { position, id: id.into(), reference: reference.into(), alternate: alternate.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PooledVariant {
    pub locus: Locus,
    /// The states at which the majority allele changes. Before the first it is REF.
    pub turns: Vec<u32>,
    /// Each pool comes before those above it.
    pub pools: Vec<Pool>,
}

/// The states below `node` that have this majority and are in no earlier pool.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pool {
    pub node: Node,
    pub mostly_alt: bool,
    /// Those in the pool who carry the other allele.
    pub minority: Count,
}

/// The chance of ALT in the states from the end of the step before up to `end`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    pub end: u32,
    pub alt: f32,
}

impl PooledVariant {
    /// Every state's chance of ALT. `min_pool` bounds the minority among the states that are in no pool.
    pub fn steps(&self, tree: &Tree, min_pool: u32) -> Result<Vec<Step>, &'static str> {
        let states = tree.states() as u32;
        if !self.turns.is_sorted_by(|a, b| a < b)
            || self.turns.last().is_some_and(|&turn| turn >= states)
        {
            return Err("a variant's majorities do not fit its tree");
        }
        if self.pools.iter().any(|pool| pool.node > tree.root()) {
            return Err("an allele count lies outside its tree");
        }
        // The states in no pool form two more: one for each majority.
        let unpooled = self.pools.len();
        let mut owners = [unpooled, unpooled + 1].map(|rest| vec![rest as u32; states as usize]);
        for (index, pool) in self.pools.iter().enumerate().rev() {
            let span = tree.span(pool.node);
            owners[usize::from(pool.mostly_alt)][span.start as usize..span.end as usize]
                .fill(index as u32);
        }
        let mut sizes = vec![0_u64; unpooled + 2];
        let mut runs: Vec<(u32, usize)> = Vec::new();
        let mut start = 0;
        for (turn, &end) in self.turns.iter().chain([&states]).enumerate() {
            for run in owners[turn % 2][start as usize..end as usize].chunk_by(|a, b| a == b) {
                let stop = start + run.len() as u32;
                sizes[run[0] as usize] +=
                    (start..stop).map(|state| u64::from(tree.haplotypes(state))).sum::<u64>();
                runs.push((stop, run[0] as usize));
                start = stop;
            }
        }
        if self
            .pools
            .iter()
            .zip(&sizes)
            .any(|(pool, &size)| 2 * u64::from(pool.minority.haplotypes) > size)
        {
            return Err("an allele count is no minority of its pool");
        }
        let alt = |owner: usize| {
            let (mostly_alt, minority) = match self.pools.get(owner) {
                Some(pool) => {
                    (pool.mostly_alt, pool.minority.haplotypes as f32 / sizes[owner] as f32)
                }
                None => (owner > unpooled, unpooled_minority(sizes[owner], min_pool)),
            };
            if mostly_alt { 1.0 - minority } else { minority }
        };
        Ok(runs.into_iter().map(|(end, owner)| Step { end, alt: alt(owner) }).collect())
    }
}

/// A guess at the share of a minority of which the model says only that it is under `min_pool` people.
fn unpooled_minority(haplotypes: u64, min_pool: u32) -> f32 {
    let most = min_pool.saturating_sub(1) as f32;
    0.1 * most / (haplotypes as f32 + most)
}
