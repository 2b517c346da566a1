//! The first read of the shared pass, and the counts that come before it.
//!
//! A site regresses each variant's dosages on its ancestry columns, and cuts powers of the residual h
//! into [`planes`] that no scan affects. Each scan has [rounded columns](scan) that no other scan
//! affects. One [`product`] of the planes with all scans' columns gives the sums in the [`recipe`], and
//! those give each scan's [`expansion`] at its null fit. A few samples are set [`aside`], and added one
//! by one. [`linear`] scans need less, and have planes of their own.
//!
//! A row has the same bits in any company, in any lane and with any instruction set.

mod ancestry;
mod aside;
mod aside_sums;
mod columns;
mod compact;
mod counted_samples;
mod counts;
mod cutter;
mod expansion;
mod group;
mod linear;
mod members;
mod panel;
mod places;
mod planes;
mod product;
mod read;
mod recipe;
mod records;
mod sample_list;
mod scan;
mod sketch;
mod sparse_counts;
mod sums;
mod survey;
mod task;
mod words;

use std::ops::Range;

pub(crate) use self::counted_samples::CountedSamples;
pub(crate) use self::counts::CountTask;
pub(crate) use self::linear::{COUNTED_MEAN, has_whole_codes};
use self::records::DecodedSpan;
use self::sparse_counts::SparseBuffers;
pub(crate) use self::task::{FirstReadColumns, FirstReadTask, FirstReads, FirstReply, Preparation};
use crate::simd::register::{Aligned, Register};

/// One thread's working memory.
#[derive(Default)]
pub(crate) struct Buffers {
    span: DecodedSpan,
    planes: Aligned,
    /// The buffers of finished products.
    spare: Vec<Aligned>,
    pub packer: cofit_regression::Packer,
    sparse: SparseBuffers,
}

/// Splits `variants` into *sweeps*, whose planes are cut together and then multiplied by all columns.
/// Yields each one's registers and its variants.
///
/// A few scans' columns stay in the cache, so their sweeps are short enough for the planes to do so too.
/// Many scans' columns come from memory, and should do so only once.
fn sweeps<V: Register>(
    variants: usize,
    scans: usize,
) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
    let registers = variants.div_ceil(V::LANES);
    let most = if scans <= 2 { 4 } else { registers };
    let width = registers.div_ceil(registers.div_ceil(most));
    (0..registers).step_by(width).map(move |first| {
        let end = registers.min(first + width);
        (first..end, first * V::LANES..variants.min(end * V::LANES))
    })
}
