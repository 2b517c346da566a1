//! Takes the tasks of a first read, and hands their groups to the read of their family.

use std::sync::Arc;

use cofit_core::{Digest, Family, VariantIndex};
use cofit_genotypes::Chunk;
use cofit_regression::{Design, DosageCounts, Expansions, NullPoint, SiteBasis};

use super::centring::Centring;
use super::counted_samples::CountedSamples;
use super::group::{Group, Request, Row, group};
use super::linear::{self, LinearColumns};
use super::records::DenseRecord;
use super::scan::ScanColumns;
use super::{Buffers, read};
use crate::simd::register::{OnRegisters, Register};
use crate::tiled::DesignRows;

/// Everything that the first read needs of one scan.
pub(crate) enum FirstReadColumns {
    Linear(LinearColumns),
    Logistic(ScanColumns),
}

impl FirstReadColumns {
    pub(crate) fn centring(&self) -> Centring {
        match self {
            Self::Linear(scan) => scan.centring,
            Self::Logistic(scan) => scan.centring,
        }
    }

    /// Returns whether the scan's planes are cut from the variant's record.
    pub(crate) fn can_read(&self, chunk: &Chunk, variant: VariantIndex) -> bool {
        DenseRecord::of(chunk, variant)
            .is_some_and(|record| matches!(self, Self::Logistic(_)) || linear::can_read(&record))
    }

    /// Returns the memory that the scan takes, with its share of what it has in common with others.
    pub(crate) fn memory_bytes(&self) -> usize {
        match self {
            Self::Linear(scan) => scan.memory_bytes(),
            Self::Logistic(scan) => scan.memory_bytes(),
        }
    }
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
    /// The number of columns in the scan's basis.
    pub columns: usize,
    pub variants: &'a [VariantIndex],
    /// One for each variant.
    pub points: &'a [NullPoint],
    /// The analysed samples, if a linear read should count the variants on its way. No dosage may be halved.
    pub counted: Option<&'a CountedSamples>,
}

/// A reply to a [`FirstReadTask`].
pub(crate) struct FirstReply {
    pub expansions: Expansions,
    /// The rows that are still zeros, in ascending order, because the planes cannot serve them.
    pub unread: Vec<usize>,
    /// Each row's counts, without its carriers, if the read has counted them on its way.
    pub calls: Vec<Option<DosageCounts>>,
}

/// The work of some first reads, which gives `None` if a record does not decode.
pub(crate) struct FirstReads<'a>(
    pub &'a [FirstReadTask<'a, FirstReadColumns>],
    pub &'a mut Buffers,
);

impl OnRegisters for FirstReads<'_> {
    type Output = Option<Vec<FirstReply>>;

    fn run<V: Register>(self) -> Self::Output {
        let (Self(tasks, buffers), mut linear, mut logistic) = (self, Vec::new(), Vec::new());
        for task in tasks {
            match task.scan {
                FirstReadColumns::Linear(scan) => linear.push(task.of(scan)),
                FirstReadColumns::Logistic(scan) => logistic.push(task.of(scan)),
            }
        }
        let requests = linear.iter().map(|task| task.request(task.scan.key(), |_| true));
        let (groups, mut linear_replies) = plan(&linear, requests, linear::can_read);
        for group in groups {
            linear::read::<V>(&linear, &group, &mut linear_replies, buffers)?;
        }
        let requests = logistic.iter().map(|it| it.request(it.scan.ancestry.key, |at| !at.exact));
        let (groups, mut logistic_replies) = plan(&logistic, requests, |_| true);
        for group in groups {
            read::read_group::<V>(&logistic, &group, &mut logistic_replies, buffers)?;
        }
        let [mut linear, mut logistic] = [linear_replies, logistic_replies].map(Vec::into_iter);
        let reply = |task: &FirstReadTask<_>| match task.scan {
            FirstReadColumns::Linear(_) => linear.next(),
            FirstReadColumns::Logistic(_) => logistic.next(),
        };
        tasks.iter().map(reply).collect()
    }
}

impl<'a, S> FirstReadTask<'a, S> {
    /// Returns the same task with another view of its scan.
    fn of<T>(&self, scan: &'a T) -> FirstReadTask<'a, T> {
        let Self { chunk, columns, variants, points, counted, .. } = *self;
        FirstReadTask { chunk, scan, columns, variants, points, counted }
    }

    /// Asks for the rows whose points the planes with this `key` can serve.
    fn request(&self, key: Digest, serves: fn(&NullPoint) -> bool) -> Request<'a> {
        let rows = self.variants.iter().copied().enumerate();
        let variants = rows.filter(|&(row, _)| serves(&self.points[row])).collect();
        Request { chunk: self.chunk, key, scan: std::ptr::from_ref(self.scan).addr(), variants }
    }
}

/// Groups the tasks' requests. Also returns a reply of zeros for each task, which lists its rows that are in
/// no group.
fn plan<'a, S>(
    tasks: &[FirstReadTask<S>],
    requests: impl Iterator<Item = Request<'a>>,
    can_read: fn(&DenseRecord) -> bool,
) -> (Vec<Group<'a>>, Vec<FirstReply>) {
    let (groups, _) = group(&Vec::from_iter(requests), can_read);
    let mut is_read = Vec::from_iter(tasks.iter().map(|task| vec![false; task.variants.len()]));
    for &(Row { request, row }, _) in groups.iter().flat_map(|group| &group.readers).flatten() {
        is_read[request][row] = true;
    }
    let reply = |(task, is_read): (&FirstReadTask<S>, Vec<bool>)| FirstReply {
        expansions: Expansions::zeros(is_read.len(), task.columns),
        calls: vec![None; is_read.len()],
        unread: (0..is_read.len()).filter(|&row| !is_read[row]).collect(),
    };
    (groups, tasks.iter().zip(is_read).map(reply).collect())
}
