//! Multiplies vectors of about a dozen numbers by a fixed matrix, which each row needs several times.

use cofit_regression::linalg::lanes::Lanes;
use cofit_regression::linalg::{ShortVector, vectorised};

/// The number of outputs whose sums stay in registers together.
const WIDTH: usize = 16;

/// A matrix whose columns are padded and cut into runs of [`WIDTH`].
#[derive(Default)]
pub(crate) struct SmallMatrix {
    /// For each run of outputs, what each input adds to them.
    runs: Vec<Vec<[f64; WIDTH]>>,
    outputs: usize,
}

impl SmallMatrix {
    /// Builds a matrix from `entry(output, input)`.
    pub(crate) fn from_fn(
        [outputs, inputs]: [usize; 2],
        entry: impl Fn(usize, usize) -> f64,
    ) -> Self {
        let padded = |output, input| if output < outputs { entry(output, input) } else { 0.0 };
        let run = |first: usize| {
            (0..inputs).map(|input| std::array::from_fn(|i| padded(first + i, input))).collect()
        };
        Self { runs: (0..outputs).step_by(WIDTH).map(run).collect(), outputs }
    }

    /// Writes each lane's product with `inputs` to the front of `to`.
    #[inline(always)]
    pub(crate) fn write_product(&self, inputs: &[Lanes], to: &mut [Lanes]) {
        for (run, to) in self.runs.iter().zip(to[..self.outputs].chunks_mut(WIDTH)) {
            for (first, to) in (0..WIDTH).step_by(4).zip(to.chunks_mut(4)) {
                let mut sums = [Lanes::ZERO; 4];
                for (column, &input) in run.iter().zip(inputs) {
                    for i in 0..4 {
                        sums[i] += input * column[first + i];
                    }
                }
                to.iter_mut().zip(sums).for_each(|(to, sum)| *to = sum);
            }
        }
    }

    /// Returns the product with `inputs`.
    pub(crate) fn times(&self, inputs: &[f64]) -> Vec<f64> {
        let runs = Vec::from_iter(self.runs.iter().map(|run| product(run, inputs.iter().copied())));
        let mut sums = runs.into_flattened();
        sums.truncate(self.outputs);
        sums
    }

    /// Returns the product with `inputs`. A usual design's needs no allocation.
    #[inline]
    pub(crate) fn short_product(&self, inputs: &[f64]) -> ShortVector {
        match &self.runs[..] {
            [run] => {
                ShortVector::from_buf_and_len(product(run, inputs.iter().copied()), self.outputs)
            }
            _ => self.times(inputs).into(),
        }
    }

    /// Replaces `vector` by its product. A usual design's needs no allocation.
    #[inline]
    pub(crate) fn apply(&self, vector: &mut Vec<f64>) {
        match &self.runs[..] {
            [run] if vector.len() == self.outputs => {
                let sums = product(run, vector.iter().copied());
                vector.copy_from_slice(&sums[..self.outputs]);
            }
            _ => *vector = self.times(vector),
        }
    }
}

/// Returns one run of outputs. No operation is fused, so every instruction set gives the same bits.
#[inline]
fn product(run: &[[f64; WIDTH]], inputs: impl Iterator<Item = f64>) -> [f64; WIDTH] {
    vectorised(
        #[inline(always)]
        || {
            let mut parts = [0.0; WIDTH];
            for (column, input) in run.iter().zip(inputs) {
                for i in 0..WIDTH {
                    parts[i] += input * column[i];
                }
            }
            parts
        },
    )
}
