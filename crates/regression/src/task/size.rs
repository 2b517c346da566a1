//! Measures tasks in bytes, and divides those that are too large for one message.

use super::expansion::VECTORS;
use super::{CodeSum, DosageCounts, Expansion, Partials, Task, Work};
use crate::DesignShape;

/// The matrices that a fit keeps for each one that it exchanges with a worker. Firth's fit has the most:
/// two remainders, the last round's information and factor, and copies of its request.
const KEPT_PER_EXCHANGED_MATRIX: usize = 4;

impl Task {
    /// Returns roughly how much memory the fits take that wait for this task, until their next one.
    pub fn fit_bytes(&self, design: DesignShape) -> usize {
        match self.work() {
            Work::Evaluate(_) | Work::EvaluateCox(_) => {
                KEPT_PER_EXCHANGED_MATRIX * self.exchange_bytes(design)
            }
            _ => self.exchange_bytes(design),
        }
    }

    /// Returns roughly how much memory the task and its reply take together, under this design.
    pub fn exchange_bytes(&self, design: DesignShape) -> usize {
        self.variants.len() * self.row_bytes(design)
    }

    fn row_bytes(&self, design: DesignShape) -> usize {
        let vector = design.vector_bytes();
        match self.work() {
            Work::Count { .. } => size_of::<DosageCounts>(),
            Work::CountParts { parts, .. } => parts.len() * size_of::<DosageCounts>(),
            Work::CountWeightless => size_of::<super::WeightlessSums>(),
            Work::SumCodes(_) => size_of::<CodeSum>(),
            Work::CrossProducts(_) => 2 * vector,
            Work::Expand(_) | Work::ExpandAt(_) => size_of::<Expansion>() + VECTORS * vector,
            Work::EvaluateCox(_) => 3 * vector + design.matrix_bytes(),
            Work::Evaluate(points) => {
                let has_hats = points.iter().any(|point| point.hat_root.is_some());
                3 * vector + (1 + usize::from(has_hats)) * design.matrix_bytes()
            }
        }
    }

    /// Divides the task into pieces of at most `max_bytes`, or of one row. [`Partials::join`] makes its
    /// reply from theirs. Only evaluations are divided, since no other row has a matrix.
    pub fn split(self, design: DesignShape, max_bytes: usize) -> Vec<Self> {
        let rows = (max_bytes / self.row_bytes(design).max(1)).max(1);
        match self.work() {
            Work::Evaluate(points) if points.len() > rows => {
                self.pieces(points, rows, Work::Evaluate)
            }
            Work::EvaluateCox(points) if points.len() > rows => {
                self.pieces(points, rows, Work::EvaluateCox)
            }
            _ => vec![self],
        }
    }

    fn pieces<Point: Clone>(
        &self,
        points: &[Point],
        rows: usize,
        work: fn(Vec<Point>) -> Work,
    ) -> Vec<Self> {
        let pieces = self.variants.chunks(rows).zip(points.chunks(rows));
        pieces.map(|(variants, points)| Self::new(variants.into(), work(points.into()))).collect()
    }
}

impl Partials {
    /// Joins the replies to the pieces of a [divided](Task::split) task. Returns `None` for any others.
    pub fn join(mut pieces: impl Iterator<Item = Self>) -> Option<Self> {
        let first = pieces.next()?;
        pieces.try_fold(first, |all, piece| match (all, piece) {
            (Self::Evaluations(mut all), Self::Evaluations(piece)) => {
                all.extend(piece);
                Some(Self::Evaluations(all))
            }
            _ => None,
        })
    }
}

impl DesignShape {
    /// Returns the size of one number for each column, and one for the genotype.
    pub(crate) fn vector_bytes(self) -> usize {
        (self.columns + 1) * size_of::<f64>()
    }

    /// Returns the size of a variant's information matrix.
    pub(crate) fn matrix_bytes(self) -> usize {
        self.vector_bytes() * (self.columns + 2) / 2
    }
}
