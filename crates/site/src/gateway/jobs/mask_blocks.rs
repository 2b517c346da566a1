//! Reads the columns of burden masks from the workers, as many at a time as every site can hold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cofit_core::{CallStats, SecureSum, VariantIndex};
use cofit_genotypes::Carriers;
use cofit_regression::{MaskColumn, MaskModel, UnitPairs};
use futures::StreamExt;
use futures::stream::BoxStream;

use super::GatewayState;
use crate::gateway::worker_pool::SiteManifest;

/// The least number of masks in a block, unless it is the last.
const MIN_MASKS_PER_BLOCK: usize = 32;
/// The most blocks whose masks share their rounds.
const MAX_BLOCKS_PER_STEP: usize = 64;
/// A site reads no further block for a step once its columns take this much. Only imputed units come near it.
const MAX_BYTES_PER_STEP: usize = 96 << 20;

/// The units of one mask, in ascending order.
pub(super) type Units = Vec<VariantIndex>;

/// Some masks that share no unit with any other.
pub(super) struct Block<'a> {
    pub masks: Vec<(&'a Units, MaskColumn)>,
    pub pairs: UnitPairs,
}

impl Block<'_> {
    pub(super) fn size_bytes(&self) -> usize {
        self.masks.iter().map(|it| it.1.size_bytes()).sum()
    }
}

/// Divides `items` into groups of at least `min_size`, but for the last, whose spans do not overlap. A span is an
/// item's first and last variant, and the items must be in the order of the first.
pub(super) fn separate_groups<T>(
    items: &[T],
    span: impl Fn(&T) -> [VariantIndex; 2],
    min_size: usize,
) -> Vec<&[T]> {
    let (mut size, mut reach) = (0, 0);
    let stays = |last: &T, next: &T| {
        (size, reach) = (size + 1, reach.max(span(last)[1]));
        let stays = size < min_size || span(next)[0] <= reach;
        size *= usize::from(stays);
        stays
    };
    items.chunk_by(stays).collect()
}

/// Reads the masks of one model.
pub(super) struct BlockReader<'a> {
    model: &'a MaskModel,
    calls: &'a BTreeMap<VariantIndex, CallStats>,
    unread: VecDeque<&'a [Units]>,
    /// The carriers of each unit of the unread masks, in order.
    carriers: BoxStream<'static, Carriers>,
    read: VecDeque<Block<'a>>,
}

fn units_of(masks: &[Units]) -> Units {
    Vec::from_iter(BTreeSet::from_iter(masks.iter().flatten().copied()))
}

impl<'a> BlockReader<'a> {
    /// Takes the `masks` in ascending order, and the `calls` of their units.
    pub(super) fn new(
        site: &GatewayState,
        manifest: &SiteManifest,
        (model, calls): (&'a MaskModel, &'a BTreeMap<VariantIndex, CallStats>),
        masks: &'a [Units],
    ) -> Self {
        let unread =
            separate_groups(masks, |it| [it[0], it[it.len() - 1]], MIN_MASKS_PER_BLOCK).into();
        let carriers = site.pool.carriers(manifest, &units_of(masks)).boxed();
        Self { model, calls, unread, carriers, read: VecDeque::new() }
    }

    /// Returns the next blocks that all sites have read, if any are left. It takes a round, which opens how many sites
    /// have no room for each number of blocks.
    pub(super) async fn next_step(&mut self, sum: &mut impl SecureSum) -> Option<Vec<Block<'a>>> {
        let wanted = MAX_BLOCKS_PER_STEP.min(self.read.len() + self.unread.len());
        while self.read.len() < wanted
            && self.read.iter().map(Block::size_bytes).sum::<usize>() < MAX_BYTES_PER_STEP
        {
            let (masks, mut units) = (self.unread.pop_front()?, BTreeMap::new());
            for unit in units_of(masks) {
                let Carriers { is_absent, listed } =
                    self.carriers.next().await.expect("each unit was asked for");
                units.insert(
                    unit,
                    self.model.unit((!is_absent).then_some(&listed), self.calls[&unit]),
                );
            }
            let pairs = UnitPairs::new(masks, |unit| units[&unit].has_carrier());
            let masks =
                masks.iter().map(|of| (of, MaskColumn::sum_of(of.iter().map(|it| &units[it]))));
            self.read.push_back(Block { masks: masks.collect(), pairs });
        }
        if wanted < 2 {
            return self.read.pop_front().map(|it| vec![it]);
        }
        let lacking =
            sum.sum_i64((1..wanted).map(|at| (at >= self.read.len()).into()).collect()).await;
        let count = 1 + lacking.into_iter().take_while(|&sites| sites == 0).count();
        Some(self.read.drain(..count.min(self.read.len())).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::separate_groups;

    #[test]
    fn no_group_reaches_into_the_next() {
        let spans = [[0, 9], [1, 2], [3, 4], [10, 11], [11, 12], [13, 14], [15, 16], [17, 18]];
        let sizes = |least| {
            Vec::from_iter(separate_groups(&spans, |it| *it, least).iter().map(|it| it.len()))
        };
        assert_eq!([sizes(1), sizes(2), sizes(4)], [&[3, 2, 1, 1, 1][..], &[3, 2, 2, 1], &[5, 3]]);
    }
}
