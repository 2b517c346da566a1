//! Fetches the next tile's rows while the present tile is computed.
//!
//! A core can wait for only a few dozen cache lines at once. So a kernel issues a few prefetches in each
//! step of its arithmetic, where the wait costs nothing.

use super::design_rows::DesignRows;
use super::tile::{Samples, Tile};
use crate::simd::{SimdVector, prefetch_address};

/// The number of lines that one step fetches. Derived: two loops over a tile then fetch two lines for
/// each sample.
const LINES_PER_STEP: usize = 16;
const LINE_BYTES: usize = 64;

/// The cache lines that are still to be fetched.
#[derive(Default)]
pub(super) struct Prefetches {
    /// The numbers of the rows or lines for each step.
    numbers: Vec<[u32; LINES_PER_STEP]>,
    /// The steps that are left, the next one last.
    steps: Vec<Step>,
}

/// The addresses `base + size * number`, for one entry of [`Prefetches::numbers`].
#[derive(Clone, Copy)]
struct Step {
    base: usize,
    size: usize,
    entry: usize,
}

impl Prefetches {
    /// Issues all that are left, and then lists the lines of the `next` tile.
    pub(super) fn list<V: SimdVector>(&mut self, next: Option<(&DesignRows, Samples)>) {
        (0..self.steps.len()).for_each(|_| self.step());
        let Some((rows, samples)) = next else { return };
        self.numbers.clear();
        match samples {
            Samples::From(_) => self.numbers.push(std::array::from_fn(|line| line as u32)),
            Samples::Listed(list) => {
                self.numbers.extend(list[..list.len().min(Tile::<V>::SAMPLES)].as_chunks().0)
            }
        }
        let (own, shared) = rows.matrices::<V::Real>();
        for matrix in [shared, Some(own)].into_iter().flatten() {
            let (base, size) = (matrix.words().as_ptr().addr(), matrix.stride * size_of::<f32>());
            if let Samples::From(first) = samples {
                let offsets = (0..Tile::<V>::SAMPLES * size).step_by(LINES_PER_STEP * LINE_BYTES);
                let step = |offset| Step {
                    base: base + first * size + offset,
                    size: LINE_BYTES,
                    entry: 0,
                };
                self.steps.extend(offsets.rev().map(step));
                continue;
            }
            let is_aligned = size.is_power_of_two() || size % LINE_BYTES == 0;
            for offset in (0..size).step_by(LINE_BYTES).chain((!is_aligned).then(|| size - 1)) {
                let step = |entry| Step { base: base + offset, size, entry };
                self.steps.extend((0..self.numbers.len()).rev().map(step));
            }
        }
    }

    /// Issues the next few.
    #[inline(always)]
    pub(super) fn step(&mut self) {
        if let Some(Step { base, size, entry }) = self.steps.pop() {
            for &number in &self.numbers[entry] {
                prefetch_address(base + size * number as usize);
            }
        }
    }
}
