//! Prepares the members of a scan group for the tasks that they share.

use cofit_genotypes::{Chunk, Dosages};
use cofit_regression::{Design, DirectionColumns, GroupShape, SharedPartials, SharedTask};

use crate::tiled::shared::TiledGroup;
use crate::{Engine, KernelError, ReferenceGroup, Scratch, SparseGroup};

/// A list of members, in the memory layout that its engine reads.
///
/// Preparing takes a pass over every design, so a worker does it once for each list and shares the
/// result among its threads.
pub struct PreparedGroup {
    samples: usize,
    shape: GroupShape,
    layout: GroupLayout,
    memory_bytes: usize,
}

enum GroupLayout {
    Reference(ReferenceGroup),
    /// Without a [`SparseGroup`], sparse records are expanded and treated like the others.
    Tiled(Box<TiledGroup>, Option<Box<SparseGroup>>),
}

impl PreparedGroup {
    /// Prepares the members, of which the first is the leader.
    ///
    /// # Errors
    ///
    /// Returns [`KernelError::Malformed`] if there are no designs, if one is not whole or halves
    /// males, or if they have different numbers of samples.
    ///
    /// # Panics
    ///
    /// Panics if the memory for the columns cannot be mapped.
    pub fn new(engine: Engine, designs: &[&Design]) -> Result<Self, KernelError> {
        let samples = designs.first().ok_or(KernelError::Malformed)?.analysed.len();
        let suits = |d: &&Design| d.is_whole() && d.males.is_none() && d.analysed.len() == samples;
        if !designs.iter().all(suits) {
            return Err(KernelError::Malformed);
        }
        let (memory_bytes, layout) = match engine {
            Engine::Reference => (
                designs.iter().map(|d| (d.columns.len() + 6) * samples * size_of::<f64>()).sum(),
                GroupLayout::Reference(ReferenceGroup::new(designs)),
            ),
            Engine::Tiled(level) => {
                let direction = DirectionColumns::new(designs);
                let dense = Box::new(TiledGroup::new(level, designs, &direction));
                let sparse = SparseGroup::new(designs, &direction, level).map(Box::new);
                let bytes = dense.memory_bytes() + sparse.as_ref().map_or(0, |s| s.memory_bytes());
                (bytes, GroupLayout::Tiled(dense, sparse))
            }
        };
        Ok(Self { samples, shape: GroupShape::of(designs), layout, memory_bytes })
    }

    /// Estimates the memory that this group takes, in bytes.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Computes the sums that `task` asks for. The same task always gives the same bytes.
    ///
    /// # Errors
    ///
    /// Fails if the task or the chunk does not fit the members, or if a record cannot be decoded.
    pub fn answer(
        &self,
        chunk: &Chunk,
        task: &SharedTask,
        scratch: &mut Scratch,
    ) -> Result<SharedPartials, KernelError> {
        let (design, store) = (self.samples, chunk.sample_count() as usize);
        if !task.suits(&self.shape) || !task.variants.is_sorted_by(|a, b| a < b) {
            return Err(KernelError::Malformed);
        } else if design != store {
            return Err(KernelError::SampleCountMismatch { design, store });
        }
        let (dense, sparse) = match &self.layout {
            GroupLayout::Reference(group) => return group.answer(chunk, task),
            GroupLayout::Tiled(dense, sparse) => (dense, sparse),
        };
        let mut as_dense = |task: &SharedTask| {
            dense.answer(chunk, task, scratch).ok_or_else(|| {
                let mut decoded = Dosages::default();
                let error = task.variants.iter().find_map(|&v| chunk.decode(v, &mut decoded).err());
                error.map_or(KernelError::Malformed, KernelError::Store)
            })
        };
        match sparse {
            Some(sparse) => sparse.answer(chunk, task, |m| dense.carrier_limit(m), as_dense),
            None => as_dense(task),
        }
    }
}
