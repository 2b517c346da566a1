//! Keeps the workers' expansions packed, and unpacks those of one block of fits at a time.
//!
//! A fast site waits for the slowest one with the reads of a whole window of batches. Packed, those take
//! a quarter of the memory, and the gateway's cache holds the same bytes anyway.

use super::fit::{Block, SeriesFit};
use super::lanes::{Each, LANES, Lanes, from_fn};
use super::scan::Scan;
use crate::task::{EXACT_SCALARS, PackedRow, SCALARS, degrees, numbers_per_row, unpack_rows};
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
            is_used
                .get_mut(fit.expansion.0 as usize)
                .into_iter()
                .for_each(|is_used| *is_used = true);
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
    numbers: Vec<[f64; LANES]>,
    /// Which of them are unpacked.
    wanted: Vec<bool>,
    /// The working memory of unpacking.
    joined: Vec<[u64; LANES]>,
    columns: usize,
}

impl BlockExpansions {
    pub(super) fn new(scan: &Scan) -> Self {
        let (count, columns) = (numbers_per_row(scan.columns), scan.columns);
        let (numbers, wanted) = (vec![[0.0; LANES]; count], vec![true; count]);
        Self { scalars: Expansion::default(), numbers, wanted, joined: Vec::new(), columns }
    }

    /// Leaves out the [lines](Self::line) of the site's own covariates, which no round needs.
    pub(super) fn for_rounds(scan: &Scan) -> Self {
        let mut rows = Self::new(scan);
        for vector in [GAMMA_TERMS, GAMMA_TERMS + 1] {
            let own = &mut rows.wanted[SCALARS + vector * scan.columns..][..scan.basis.own];
            own.iter_mut().skip(1).for_each(|is_wanted| *is_wanted = false);
        }
        rows
    }

    /// Also leaves out the bounds and deviations, which no message needs.
    pub(super) fn for_messages(scan: &Scan) -> Self {
        let mut rows = Self::for_rounds(scan);
        rows.wanted[EXACT_SCALARS..SCALARS].fill(false);
        rows
    }

    /// Unpacks the expansions of `fits`. They stay zero at a site that analyses nobody.
    #[inline(always)]
    pub(super) fn load(&mut self, fits: &Block, replies: &Replies) {
        if self.columns == 0 {
            return;
        }
        let rows = fits.each(|&SeriesFit { expansion: (reply, row), .. }| {
            let (reply, task) =
                replies.packed[reply as usize].as_ref().expect("a fit's latest reply is kept");
            PackedRow { reply, task, row: row as usize }
        });
        unpack_rows(&rows, &self.wanted, (&mut self.numbers, &mut self.joined));
        self.scalars.fill(&self.numbers, Lanes);
        let [phi, first, others] = degrees(&self.numbers);
        (self.scalars.phi_degree, self.scalars.gamma_degree) = (phi, [first, others]);
    }

    #[inline(always)]
    fn vector(&self, index: usize, column: usize) -> Lanes {
        Lanes(self.numbers[SCALARS + index * self.columns + column])
    }

    /// Returns one column's coefficients of Γ.
    #[inline(always)]
    pub(super) fn gamma(&self, column: usize) -> [Lanes; GAMMA_TERMS] {
        from_fn(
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
