//! Divides a task between this kernel and the one for dense records, and merges their sums.

use cofit_genotypes::Chunk;
use cofit_regression::{
    CarrierLimit, SeriesRequest, SharedPartials, SharedTask, SharedWork, Tally,
};

use super::{Carriers, SparseGroup};
use crate::KernelError;

impl SparseGroup {
    /// Computes the sums that `task` asks for. It calls `dense` once, with a task for the variants
    /// whose records are not sparse. `limit_of` returns the limit of the member with that index.
    ///
    /// # Errors
    ///
    /// Fails if the task or the chunk does not fit the members, or if `dense` fails.
    pub fn answer<'a>(
        &self,
        chunk: &Chunk,
        task: &SharedTask,
        limit_of: impl Fn(usize) -> &'a CarrierLimit,
        dense: impl FnOnce(&SharedTask) -> Result<SharedPartials, KernelError>,
    ) -> Result<SharedPartials, KernelError> {
        let (design, store) = (self.leader_weights.len(), chunk.sample_count() as usize);
        if !task.suits(&self.shape) {
            return Err(KernelError::Malformed);
        } else if design != store {
            return Err(KernelError::SampleCountMismatch { design, store });
        }
        let (members, columns) = (self.members.len(), self.shape.direction_columns);
        let (mut tally, mut sums, mut is_dense) = (Tally::default(), Vec::new(), Vec::new());
        for (at, &variant) in task.variants.iter().enumerate() {
            let carriers = Carriers::of(chunk, variant);
            is_dense.push(carriers.is_none());
            match (carriers, &task.work) {
                (None, _) => {}
                (Some(carriers), &SharedWork::Tally { enough }) => {
                    self.tally(&carriers, enough, &limit_of, &mut tally)
                }
                (Some(carriers), SharedWork::Series(SeriesRequest { coefficients, means })) => {
                    let coefficients = &coefficients[at * columns..][..columns];
                    self.series(
                        &carriers,
                        coefficients,
                        &means[at * members..][..members],
                        &mut sums,
                    )
                }
            }
        }
        let work = match &task.work {
            SharedWork::Tally { .. } => task.work.clone(),
            SharedWork::Series(request) => SharedWork::Series(SeriesRequest {
                coefficients: select(&request.coefficients, &is_dense),
                means: select(&request.means, &is_dense),
            }),
        };
        let variants = select(&task.variants, &is_dense);
        Ok(match dense(&SharedTask { chunk: task.chunk, variants, work })? {
            SharedPartials::Series(dense) => {
                SharedPartials::Series(merge(&dense, &sums, &is_dense))
            }
            SharedPartials::Tally(dense) => SharedPartials::Tally(Tally {
                counts: merge(&dense.counts, &tally.counts, &is_dense),
                leader_products: merge(&dense.leader_products, &tally.leader_products, &is_dense),
                ..dense
            }),
        })
    }
}

/// Returns the dense variants' entries of an array that has equally many for each variant.
fn select<T: Copy>(all: &[T], is_dense: &[bool]) -> Vec<T> {
    let each = all.chunks((all.len() / is_dense.len().max(1)).max(1));
    each.zip(is_dense).filter(|pair| *pair.1).flat_map(|pair| pair.0).copied().collect()
}

/// Interleaves the dense and the sparse variants' entries, of which each variant has equally many.
fn merge<'a>(mut dense: &'a [f64], mut sparse: &'a [f64], is_dense: &[bool]) -> Vec<f64> {
    let length = dense.len() + sparse.len();
    let (each, mut all) = (length / is_dense.len().max(1), Vec::with_capacity(length));
    for &is_dense in is_dense {
        let source = if is_dense { &mut dense } else { &mut sparse };
        all.extend(source.split_off(..each).unwrap_or_default());
    }
    all
}
