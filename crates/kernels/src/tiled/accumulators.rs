//! Keeps a kernel's running sums in each lane, and their totals in float64.

use bytemuck::cast;

use crate::simd::{MAX_LANES, Real, SimdVector, reals};

/// The number of tiles after which the lanes are added to the totals, so that rounding error does not grow
/// with the site.
const TILES_BETWEEN_TOTALS: usize = 32;
/// The number of sums whose lanes are added up together.
const GROUP: usize = MAX_LANES / 2;

/// Some running sums. Their lanes take no memory until the first tile.
pub(super) struct Accumulators<V> {
    lanes: Vec<V>,
    totals: Vec<f64>,
    /// The number of tiles in `lanes`, which are zero without any.
    tiles: usize,
}

impl<V: SimdVector> Accumulators<V> {
    pub(super) fn new(count: usize) -> Self {
        Self { lanes: Vec::new(), totals: vec![0.0; count], tiles: 0 }
    }

    /// Starts again from `count` zeros, after [`Self::totals`] has emptied the lanes.
    pub(super) fn restart(&mut self, count: usize) {
        self.totals.clear();
        self.totals.resize(count, 0.0);
    }

    /// Returns whether no tile has ever been added.
    pub(super) fn is_untouched(&self) -> bool {
        self.lanes.is_empty()
    }

    /// Returns the running sums to which one more tile is to be added.
    #[inline(always)]
    pub(super) fn for_next_tile(&mut self) -> &mut [V] {
        if self.tiles == TILES_BETWEEN_TOTALS {
            self.totals();
        }
        if self.lanes.len() < self.totals.len() {
            self.grow();
        }
        self.tiles += 1;
        &mut self.lanes[..self.totals.len()]
    }

    #[cold]
    fn grow(&mut self) {
        self.lanes.resize(self.totals.len().next_multiple_of(GROUP), V::zeroed());
    }

    /// Returns the totals of all tiles so far.
    pub(super) fn totals(&mut self) -> &[f64] {
        if std::mem::take(&mut self.tiles) > 0 {
            V::enabled(
                #[inline(always)]
                || {
                    let groups = self.lanes.as_chunks_mut::<GROUP>().0;
                    for (totals, sums) in self.totals.chunks_mut(GROUP).zip(groups) {
                        let more = [group_totals(sums)];
                        *sums = [V::zeroed(); GROUP];
                        totals.iter_mut().zip(reals(&more)).for_each(|(total, it)| *total += it);
                    }
                },
            );
        }
        &self.totals
    }
}

/// Returns each vector's [total](SimdVector::total), with the same bits.
#[inline(always)]
fn group_totals<V: SimdVector>(sums: &[V; GROUP]) -> V::Wide {
    let [a, b, c, d, ..] = V::Wide::from_rows(
        #[inline(always)]
        |sum| {
            let (lanes, mut wide) = (reals(&sums[sum..=sum]), [0.0; GROUP]);
            for lane in 0..GROUP {
                wide[lane] = match V::Real::IS_SINGLE {
                    true => lanes[lane].wide() + lanes[lane + GROUP].wide(),
                    false => lanes[lane].wide(),
                };
            }
            let [a, b, c, d, e, f, g, h] = wide;
            cast([a + e, b + f, c + g, d + h])
        },
    );
    (a + c) + (b + d)
}
