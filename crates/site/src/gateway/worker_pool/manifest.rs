use cofit_core::{CHUNK_VARIANTS, Digest};
use cofit_genotypes::Inventory;

use crate::worker::messages::PinnedChunk;

/// A site's whole set of genotypes, pieced together from what its workers can read.
pub struct Catalog {
    pub list: Digest,
    pub variants: u32,
    pub people: Vec<String>,
    /// Of all of the above, and of every chunk.
    pub digest: Digest,
    chunks: Vec<PinnedChunk>,
}

/// What one worker can read.
pub struct Holding {
    pub inventory: Inventory,
    /// Shards fit together only if they have the same variant list and the same people.
    cohort: Digest,
}

impl Holding {
    pub fn new(mut inventory: Inventory) -> Self {
        inventory.chunks.sort_unstable();
        let cohort = Digest::of(
            "cofit cohort",
            &(inventory.list, inventory.variants, &inventory.sample_ids),
        );
        Self { inventory, cohort }
    }
}

impl Catalog {
    /// Where holdings disagree the later one counts, since a fresh import restarts its workers.
    /// A wrong choice costs only time: a scan runs on no genotypes but its freeze's.
    pub fn assemble(holdings: &[&Holding]) -> Option<Self> {
        holdings.iter().rev().find_map(|pattern| {
            let Inventory { list, variants, sample_ids: people, .. } = &pattern.inventory;
            let alike = holdings.iter().filter(|holding| holding.cohort == pattern.cohort);
            let wanted = variants.div_ceil(CHUNK_VARIANTS) as usize;
            if alike.clone().map(|holding| holding.inventory.chunks.len()).sum::<usize>() < wanted {
                return None;
            }
            let mut chunks = vec![None; wanted];
            for &(number, digest) in alike.flat_map(|holding| &holding.inventory.chunks) {
                *chunks.get_mut(number as usize)? = Some(PinnedChunk { number, digest });
            }
            let chunks: Vec<_> = chunks.into_iter().collect::<Option<_>>()?;
            let digest = Digest::of("cofit genotypes", &(pattern.cohort, &chunks));
            Some(Self { list: *list, variants: *variants, people: people.clone(), digest, chunks })
        })
    }

    pub fn is_readable_from(&self, holdings: &[&Holding]) -> bool {
        self.chunks
            .iter()
            .all(|chunk| holdings.iter().any(|holding| chunk.is_in(&holding.inventory)))
    }

    pub fn chunks(&self) -> &[PinnedChunk] {
        &self.chunks
    }

    pub fn chunk(&self, number: u32) -> PinnedChunk {
        self.chunks[number as usize]
    }
}
