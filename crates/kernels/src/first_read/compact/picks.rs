//! Packs a scan's analysed samples into as few steps of a product as it can.
//!
//! A lane of a plane holds two or four consecutive samples, each in its own *place*. A step blends two of a block's
//! registers, so that the analysed samples of one fill the places of the other's absent ones.

use std::cmp::Reverse;

use crate::first_read::columns::BLOCK;
use crate::first_read::product::PlaneIndex;

/// The most places in a lane.
const MAX_PLACES: usize = 4;

/// The two registers of a plane that one step blends.
#[derive(Clone, Copy)]
pub(super) struct Pick {
    /// Their numbers in the block.
    pub registers: [PlaneIndex; 2],
    /// The bits of a lane that come from the first. With two places, those are the first place's.
    pub mask: u32,
}

/// The steps of all blocks.
pub(super) struct Picks {
    pub picks: Vec<Pick>,
    /// Where each block's steps start, and where the last one's end.
    pub starts: Vec<usize>,
}

/// For each place of a step, the number of its sample within the block, or [`BLOCK`] for nobody.
pub(super) type StepSamples = [u16; MAX_PLACES];

impl Picks {
    /// Packs the `analysed` samples into lanes with so many `places`. Also returns each step's samples.
    pub(super) fn new(analysed: &[bool], places: usize) -> (Self, Vec<StepSamples>) {
        let (mut picks, mut starts, mut samples) = (Vec::new(), vec![0], Vec::new());
        // A register's pattern has a bit for each of its analysed samples that no step has taken yet.
        let mut fullest_first = Vec::from_iter(1..1usize << places);
        fullest_first.sort_by_key(|pattern| Reverse(pattern.count_ones()));
        let partners = Vec::from_iter(fullest_first.iter().map(|&it| partners(it, places)));
        let mut by_pattern = vec![Vec::new(); 1 << places];
        for block in analysed.chunks(BLOCK) {
            for (register, flags) in block.chunks(places).enumerate().rev() {
                let pattern = flags.iter().rev().fold(0, |bits, &is| bits << 1 | usize::from(is));
                by_pattern[pattern].push(register);
            }
            for (&pattern, partners) in fullest_first.iter().zip(&partners) {
                while let Some(register) = by_pattern[pattern].pop() {
                    let partner = partners.iter().find_map(|&it| Some((by_pattern[it].pop()?, it)));
                    let (other, others) = partner.unwrap_or((register, 0));
                    by_pattern[others & pattern].push(other);
                    let source =
                        |place: usize| if pattern >> place & 1 == 1 { register } else { other };
                    let [first, second] = [source(0), register + other - source(0)];
                    let bits = 32 / places;
                    let mask = (0..places).filter(|&place| source(place) == first);
                    let mask = mask.map(|place| u32::MAX >> (32 - bits) << (bits * place)).sum();
                    picks.push(Pick { registers: [first, second].map(PlaneIndex::new), mask });
                    samples.push(std::array::from_fn(|place| {
                        let is_taken = (pattern | others) >> place & 1 == 1;
                        (if is_taken { source(place) * places + place } else { BLOCK }) as u16
                    }));
                }
            }
            by_pattern[0].clear();
            starts.push(picks.len());
        }
        picks.shrink_to_fit();
        (Self { picks, starts }, samples)
    }
}

/// Returns the patterns that fill some of the gaps in `pattern`. Those that fill the most come first, and of those
/// the ones that leave the least.
fn partners(pattern: usize, places: usize) -> Vec<usize> {
    let mut all = Vec::from_iter((1..1usize << places).filter(|other| other & !pattern != 0));
    all.sort_by_key(|other| (Reverse((other & !pattern).count_ones()), other.count_ones()));
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steps_are_hardly_more_than_the_fullest_place_needs() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (places, share) in [(2, 0.1), (2, 0.6), (4, 0.5), (4, 0.75)] {
            let analysed = Vec::from_iter((0..100 * BLOCK).map(|_| rng.f64() < share));
            let fullest = |block: &[bool]| {
                let at = |place| block.iter().skip(place).step_by(places).filter(|&&is| is).count();
                (0..places).map(at).max().unwrap()
            };
            let least: usize = analysed.chunks(BLOCK).map(fullest).sum();
            let steps = Picks::new(&analysed, places).0.picks.len();
            assert!((least..least + least / 50).contains(&steps), "{steps} for {least}");
        }
    }
}
