//! Keeps the workers' expansions packed, and unpacks those of one block of fits at a time.
//!
//! A fast site waits for the slowest one with the reads of a whole window of batches. Packed, those take
//! a quarter of the memory, and the gateway's cache holds the same bytes anyway.

use super::fit::{Block, SeriesFit};
use super::lanes::{LANES, Lanes};
use super::scan::Scan;
use crate::task::{SCALARS, numbers_per_row};
use crate::{Expansion, GAMMA_TERMS, PackedExpansions, Task};

/// The replies to one batch's reads so far. There are none at a site that analyses nobody.
#[derive(Default)]
pub(super) struct Replies {
    /// Each reply with its task, for as long as some fit's latest expansion is in it.
    packed: Vec<Option<(PackedExpansions, Task)>>,
}

impl Replies {
    /// Returns the number that the next reply will have.
    pub(super) fn next_number(&self) -> usize {
        self.packed.len()
    }

    pub(super) fn extend(&mut self, replies: Vec<PackedExpansions>, tasks: Vec<Task>) {
        self.packed.extend(replies.into_iter().zip(tasks).map(Some));
    }

    /// Forgets the replies that have the latest expansion of none of the `fits`.
    pub(super) fn retain(&mut self, fits: &[SeriesFit]) {
        let mut is_used = vec![false; self.packed.len()];
        for fit in fits {
            is_used.get_mut(fit.expansion.0).into_iter().for_each(|is_used| *is_used = true);
        }
        self.packed.iter_mut().zip(is_used).for_each(|(reply, is)| drop(reply.take_if(|_| !is)));
    }
}

/// The scalars of a block's expansions.
pub(super) type LaneExpansion = Expansion<Lanes, [u8; LANES]>;

/// The latest expansions of a block of fits, one in each lane.
pub(super) struct BlockExpansions {
    pub scalars: LaneExpansion,
    /// All numbers, in the order in which they travel.
    numbers: Vec<Lanes>,
    columns: usize,
}

impl BlockExpansions {
    pub(super) fn new(scan: &Scan) -> Self {
        let numbers = vec![Lanes::ZERO; numbers_per_row(scan.columns)];
        Self { scalars: Expansion::default(), numbers, columns: scan.columns }
    }

    /// Unpacks the expansions of `fits`. They stay zero at a site that analyses nobody.
    #[inline(always)]
    pub(super) fn load(&mut self, fits: &Block, replies: &Replies) {
        let Self { scalars, numbers, .. } = self;
        for (lane, &&SeriesFit { expansion: (reply, row), .. }) in fits.iter().enumerate() {
            let Some(reply) = replies.packed.get(reply) else { return };
            let (packed, task) = reply.as_ref().expect("a fit's latest reply is kept");
            let [first, others] = &mut scalars.gamma_degree;
            [scalars.phi_degree[lane], first[lane], others[lane]] =
                packed.read_row((task, row), numbers, |lanes, number| lanes.0[lane] = number);
        }
        scalars.fill(numbers);
    }

    #[inline(always)]
    fn vector(&self, index: usize, column: usize) -> Lanes {
        self.numbers[SCALARS + index * self.columns + column]
    }

    /// Returns one column's coefficients of Γ.
    #[inline(always)]
    pub(super) fn gamma(&self, column: usize) -> [Lanes; GAMMA_TERMS] {
        super::lanes::from_fn(
            #[inline(always)]
            |power| self.vector(power, column),
        )
    }

    /// Returns one column's base and tangent, after a step `t` from the expansion's point.
    #[inline(always)]
    pub(super) fn line(&self, column: usize, t: Lanes) -> [Lanes; 2] {
        let tangent = self.vector(GAMMA_TERMS + 1, column);
        [self.vector(GAMMA_TERMS, column) + t * tangent, tangent]
    }
}
