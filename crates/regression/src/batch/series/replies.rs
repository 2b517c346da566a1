//! Keeps the workers' expansions, and has them unpacked only while they are in use.
//!
//! A fast site waits for the slowest one with the reads of a whole window of batches. Packed, those take
//! a third of the memory, and the gateway's cache holds the same bytes anyway.

use super::fit::SeriesFit;
use crate::{Expansion, ExpansionVectors, Expansions, PackedExpansions, Task};

/// The replies to one batch's reads so far. There are none at a site that analyses nobody.
#[derive(Default)]
pub(super) struct Replies {
    /// Each reply with its task, for as long as some fit's latest expansion is in it.
    packed: Vec<Option<(PackedExpansions, Task)>>,
    /// The same replies unpacked, or none.
    unpacked: Vec<Expansions>,
}

impl Replies {
    /// Returns the number that the next reply will have.
    pub(super) fn next_number(&self) -> usize {
        self.packed.len()
    }

    pub(super) fn extend(&mut self, replies: Vec<PackedExpansions>, tasks: Vec<Task>) {
        self.packed.extend(replies.into_iter().zip(tasks).map(Some));
    }

    /// Makes the expansions of `fits` readable, and forgets the replies that have none of them.
    pub(super) fn unpack(&mut self, fits: &[SeriesFit]) {
        let mut is_used = vec![false; self.packed.len()];
        for fit in fits {
            is_used.get_mut(fit.expansion.0).into_iter().for_each(|is_used| *is_used = true);
        }
        for (reply, is_used) in self.packed.iter_mut().zip(is_used).skip(self.unpacked.len()) {
            reply.take_if(|_| !is_used);
            let unpacked = reply.as_ref().map(|(packed, task)| packed.unpack(task));
            self.unpacked.push(unpacked.unwrap_or_default());
        }
    }

    /// Frees what [`Self::unpack`] made. Call it before any long wait.
    pub(super) fn drop_unpacked(&mut self) {
        self.unpacked.clear();
    }

    /// Returns a fit's latest expansion, which must have been unpacked.
    #[inline(always)]
    pub(super) fn of(&self, fit: &SeriesFit) -> (&Expansion, ExpansionVectors<&[f64]>) {
        self.unpacked[fit.expansion.0].row(fit.expansion.1)
    }
}
