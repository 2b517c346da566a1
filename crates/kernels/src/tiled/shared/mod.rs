//! Answers the tasks that several scans share, as one product of byte matrices.
//!
//! For each tile of samples, each variant is decoded once, and functions of its dosages are cut into
//! [`planes`] of bytes. Those are multiplied exactly by every member's [`columns`], which were rounded
//! to bytes in advance. All rounding is dithered, and its variance is reported with each sum.
//!
//! The dithers depend only on the designs' keys, so a task that is repeated gives the same bytes.

mod columns;
mod direction;
mod explained;
mod member;
mod pass;
mod planes;
mod product;
mod series;
mod tally;

use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::{
    CarrierLimit, Design, DirectionColumns, GroupShape, SharedPartials, SharedTask, SharedWork,
};

use self::columns::{ByteColumns, Dither};
use self::direction::TiledDirection;
use self::member::TiledMember;
pub(crate) use self::pass::PlaneBuffers;
use crate::Scratch;
use crate::simd::bytes::{ByteKernel, TILE_SAMPLES, TileSingles, WithBytes, dispatch_bytes};

/// A list of members, in the layout that the byte kernels read.
pub(crate) struct TiledGroup {
    level: SimdLevel,
    samples: usize,
    /// The number of samples that each member's [`explained::PrefixBasis`] covers.
    prefix_samples: usize,
    shape: GroupShape,
    members: Vec<TiledMember>,
    limits: Vec<CarrierLimit>,
    direction: TiledDirection,
    is_common: Vec<bool>,
    /// The leader's columns w z, and their sums.
    leader: ByteColumns,
    leader_totals: Vec<f64>,
    /// The dither of each tile's planes.
    dither: Vec<TileSingles>,
}

struct Preparation<'a>(SimdLevel, &'a [&'a Design], &'a DirectionColumns);

impl WithBytes for Preparation<'_> {
    type Output = TiledGroup;

    fn run<K: ByteKernel>(self) -> TiledGroup {
        let Self(level, designs, direction) = self;
        let samples = designs[0].analysed.len();
        let leader = member::leader_columns::<K>(designs[0]);
        let mut dither = Dither::new(&designs[0].dither_key, "planes");
        let prefix_samples = explained::prefix_samples(designs);
        TiledGroup {
            prefix_samples,
            level,
            samples,
            shape: GroupShape::of(designs),
            members: designs
                .iter()
                .map(|design| TiledMember::new::<K>(design, prefix_samples))
                .collect(),
            limits: direction.carrier_limits(designs),
            direction: TiledDirection::new(direction, designs),
            is_common: direction.is_common.clone(),
            leader_totals: leader.totals(),
            leader,
            dither: (0..samples.div_ceil(TILE_SAMPLES)).map(|_| dither.next_tile()).collect(),
        }
    }
}

impl TiledGroup {
    /// Prepares the members, whose designs must be whole and have the same samples.
    pub(crate) fn new(level: SimdLevel, designs: &[&Design], direction: &DirectionColumns) -> Self {
        dispatch_bytes(level, Preparation(level, designs, direction))
    }

    pub(crate) fn carrier_limit(&self, member: usize) -> &CarrierLimit {
        &self.limits[member]
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let members: usize = self.members.iter().map(TiledMember::memory_bytes).sum();
        let limits: usize = self.limits.iter().map(CarrierLimit::memory_bytes).sum();
        members + limits + self.direction.memory_bytes() + self.leader.memory_bytes()
    }

    /// Answers a task that suits the members and the chunk. Returns `None` if a record does not
    /// decode.
    pub(crate) fn answer(
        &self,
        chunk: &Chunk,
        task: &SharedTask,
        scratch: &mut Scratch,
    ) -> Option<SharedPartials> {
        match &task.work {
            SharedWork::Tally { enough } => {
                tally::answer(self, chunk, &task.variants, *enough, scratch)
                    .map(SharedPartials::Tally)
            }
            SharedWork::Series(request) => {
                series::answer(self, chunk, &task.variants, request, scratch)
                    .map(SharedPartials::Series)
            }
        }
    }
}
