//! Takes the tasks of a first read, and hands their groups to the read of their family.

use std::sync::Arc;

use cofit_core::{Digest, Family, VariantIndex};
use cofit_genotypes::Chunk;
use cofit_regression::linalg::lanes::Lanes;
use cofit_regression::{
    BasisSummary, Design, DosageCounts, GAMMA_TERMS, NullPoint, PackedPart, SiteBasis,
};

use super::counts::{CountTask, count};
use super::group::{Request, group};
use super::linear::{LinearColumns, LinearReads};
use super::scan::ScanColumns;
use super::{Buffers, read};
use crate::simd::register::{OnRegisters, Register};
use crate::tiled::DesignRows;

/// Everything that the first read needs of one scan.
pub(crate) enum FirstReadColumns {
    Linear(LinearColumns),
    Logistic(ScanColumns),
}

/// The work of rounding a design's columns. The design must be whole, and the basis must be its own and
/// have a column.
pub(crate) struct Preparation<'a>(pub &'a Design, pub &'a SiteBasis, pub Arc<DesignRows>);

impl OnRegisters for Preparation<'_> {
    type Output = FirstReadColumns;

    fn run<V: Register>(self) -> FirstReadColumns {
        let Self(design, basis, rows) = self;
        match design.family {
            Family::Linear => {
                FirstReadColumns::Linear(LinearColumns::new::<V>(design, basis, rows))
            }
            Family::Logistic => {
                FirstReadColumns::Logistic(ScanColumns::new::<V>(design, basis, rows))
            }
        }
    }
}

/// Asks for some variants' expansions at a scan's null fit.
pub(crate) struct FirstReadTask<'a, S> {
    pub chunk: &'a Chunk,
    pub scan: &'a S,
    /// That of the [task](cofit_regression::Task::own_columns).
    pub own_columns: usize,
    pub variants: &'a [VariantIndex],
    /// One for each variant.
    pub points: &'a [NullPoint],
}

/// A reply to a [`FirstReadTask`].
pub(crate) struct FirstReply {
    /// The rows so far, for a mean of zero.
    pub parts: Vec<PackedPart>,
    /// Says for each row whether it has been filled in. The planes cannot serve the others.
    pub is_read: Vec<bool>,
}

impl FirstReply {
    pub(super) fn empty<S>(task: &FirstReadTask<S>) -> Self {
        Self { parts: Vec::new(), is_read: vec![false; task.variants.len()] }
    }
}

/// Sets the `vectors` of a scan's expansions at its null fit to Γ's constant, and then zeros.
pub(super) fn start_vectors(summary: &BasisSummary, vectors: &mut Vec<Lanes>) {
    vectors.clear();
    vectors.extend(summary.null_score.iter().map(|&score| Lanes::splat(score)));
    vectors.resize((GAMMA_TERMS + 2) * vectors.len(), Lanes::ZERO);
}

/// The work of some counts and first reads, which gives `None` if a record does not decode.
pub(crate) struct FirstReads<'a> {
    pub counts: &'a [CountTask<'a>],
    pub reads: &'a [FirstReadTask<'a, FirstReadColumns>],
    pub buffers: &'a mut Buffers,
}

impl OnRegisters for FirstReads<'_> {
    type Output = Option<(Vec<Vec<DosageCounts>>, Vec<FirstReply>)>;

    fn run<V: Register>(self) -> Self::Output {
        let (Self { counts, reads, buffers }, mut linear, mut logistic) =
            (self, Vec::new(), Vec::new());
        for task in reads {
            match task.scan {
                FirstReadColumns::Linear(scan) => linear.push(task.of(scan)),
                FirstReadColumns::Logistic(scan) => logistic.push(task.of(scan)),
            }
        }
        // The counts come first, because they give a logistic read its regressions.
        let mut linear = LinearReads::new(&linear);
        let counts = count::<V>(counts, &mut linear, buffers)?;
        let mut linear = linear.finish::<V>(buffers)?.into_iter();

        let requests =
            logistic.iter().map(|it| it.request(it.scan.ancestry.key, |row| !it.points[row].exact));
        let mut replies = Vec::from_iter(logistic.iter().map(FirstReply::empty));
        for group in group(&Vec::from_iter(requests), |_| true).0 {
            read::read_group::<V>(&logistic, &group, &mut replies, buffers)?;
        }
        let mut logistic = replies.into_iter();
        let reply = |task: &FirstReadTask<_>| match task.scan {
            FirstReadColumns::Linear(_) => linear.next(),
            FirstReadColumns::Logistic(_) => logistic.next(),
        };
        Some((counts, reads.iter().map(reply).collect::<Option<_>>()?))
    }
}

impl<'a, S> FirstReadTask<'a, S> {
    /// Returns the same task with another view of its scan.
    fn of<T>(&self, scan: &'a T) -> FirstReadTask<'a, T> {
        let Self { chunk, own_columns, variants, points, .. } = *self;
        FirstReadTask { chunk, scan, own_columns, variants, points }
    }

    /// Asks the planes with this `key` for the rows that are `wanted` by their numbers.
    pub(super) fn request(&self, key: Digest, wanted: impl Fn(usize) -> bool) -> Request<'a> {
        let mut variants = Vec::with_capacity(self.variants.len());
        variants.extend(self.variants.iter().copied().enumerate().filter(|it| wanted(it.0)));
        Request { chunk: self.chunk, key, scan: std::ptr::from_ref(self.scan).addr(), variants }
    }
}
