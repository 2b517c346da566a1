//! Both ways on the same dropouts. A window is the rounds in flight together; every total is checked.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_masking::Epoch;

use crate::cost::{Cost, wire_bytes};
use crate::shares::{self, Design, Round, Site, View, Weights};
use crate::{Seats, afresh, plain, plain_sum, without_group_of};

#[derive(Clone, Copy)]
pub struct Workload {
    pub sites: usize,
    pub words: usize,
    pub windows: u64,
    pub rounds_per_window: u64,
    pub percent_with_dropout: u8,
}

/// A site lost before its upload, and perhaps another lost while the first loss is being mended.
/// Both are back for the next window.
#[derive(Clone, Copy, Default)]
pub struct Dropouts {
    pub first: Option<usize>,
    pub second: Option<usize>,
}

impl Workload {
    fn windows(self, seed: u8) -> impl Iterator<Item = (Range<u64>, Dropouts)> {
        (0..self.windows).map(move |window| {
            let dice = *blake3::keyed_hash(&[seed; 32], &window.to_le_bytes()).as_bytes();
            let chance =
                |die: usize, percent: u8| usize::from(dice[die]) * 100 < usize::from(percent) * 256;
            let seat = |die: usize| usize::from(dice[die]) % self.sites;
            let first = chance(0, self.percent_with_dropout).then(|| seat(1));
            let second = first.filter(|&first| chance(2, 33) && first != seat(3)).map(|_| seat(3));
            let start = window * self.rounds_per_window;
            (start..start + self.rounds_per_window, Dropouts { first, second })
        })
    }

    fn all(self) -> Seats {
        (0..self.sites).collect()
    }
}

pub fn run_afresh(load: Workload, seed: u8) -> Cost {
    let mut cost = Cost::default();
    let mut epochs = BTreeMap::new();
    for (rounds, dropouts) in load.windows(seed) {
        if epochs.len() != load.sites {
            epochs = afresh::epochs(&load.all(), &mut cost);
        }
        // The second site goes at the worst time: after the new handshake, before its upload.
        for lost in [dropouts.first, dropouts.second].into_iter().flatten() {
            if epochs.remove(&lost).is_some() {
                assert!(!afresh_window(load, &mut epochs, rounds.clone(), &mut cost));
                let left = without_group_of(lost, &epochs.keys().copied().collect(), load.sites);
                epochs = afresh::epochs(&left, &mut cost);
                cost.repeats += 1;
            }
        }
        assert!(afresh_window(load, &mut epochs, rounds, &mut cost));
        cost.reduced += usize::from(epochs.len() < load.sites);
    }
    cost
}

/// Whether the totals opened.
fn afresh_window(
    load: Workload,
    epochs: &mut BTreeMap<usize, Epoch>,
    rounds: Range<u64>,
    cost: &mut Cost,
) -> bool {
    cost.round_trips += 1;
    let sites = epochs.keys().copied().collect();
    let mut opened = true;
    for round in rounds {
        let (mut jobs, uploads): (Vec<_>, Vec<_>) = (epochs.iter_mut())
            .map(|(&seat, epoch)| {
                let words = plain(seat, round, load.words);
                cost.at_sites(|| afresh::upload(epoch, round, words))
            })
            .unzip();
        cost.bytes_up += wire_bytes(&uploads);
        let total = cost.at_coordinator(|| afresh::add(uploads.iter()));
        opened &= total.masks_cancel();
        let expected = Some(plain_sum(&sites, round, load.words));
        for job in jobs.iter_mut().filter(|_| opened) {
            assert_eq!(cost.at_sites(|| afresh::open(job, &total)), expected);
        }
    }
    opened
}

pub fn run_shares(load: Workload, seed: u8) -> Cost {
    let design = Design::textbook(load.sites);
    let mut sharing = Sharing::new(design, load.words);
    for (rounds, dropouts) in load.windows(seed) {
        let uploading = &load.all() - &dropouts.first.into_iter().collect();
        // Only unions of groups may be opened, so the lost site's group is declared lost with it.
        let survivors = dropouts
            .first
            .map_or(load.all(), |lost| without_group_of(lost, &load.all(), load.sites));
        let answering = &uploading - &dropouts.second.into_iter().collect();
        let told = answering.iter().map(|&seat| (seat, survivors.clone())).collect();
        // Shares for the next window are dealt during this one, so dealing costs no round trip.
        sharing.cost.round_trips += 3;
        sharing.cost.reduced += usize::from(survivors.len() < load.sites);
        for round in rounds {
            let view = sharing.round(round, &uploading, &told);
            let total = sharing.cost.at_coordinator(|| view.open(design, &survivors));
            assert_eq!(total, Some(plain_sum(&survivors, round, load.words)));
        }
    }
    sharing.cost
}

/// A consortium that runs the share-based protocol.
pub struct Sharing {
    pub design: Design,
    words: usize,
    sites: Vec<Site>,
    weights: Weights,
    cost: Cost,
}

impl Sharing {
    pub fn new(design: Design, words: usize) -> Self {
        let (weights, cost) = Default::default();
        Self { design, words, sites: shares::sites(design), weights, cost }
    }

    /// One round, in which the seats of `told` are each given a list of survivors, and answer.
    pub fn round(&mut self, number: u64, uploading: &Seats, told: &BTreeMap<usize, Seats>) -> View {
        let Self { design, words, ref sites, ref mut weights, ref mut cost } = *self;
        let mut view = View { number, ..View::default() };
        let (mut rounds, dealt) = cost.at_sites(|| {
            let mut rounds: Vec<_> = sites.iter().map(|site| Round::new(site, number)).collect();
            let dealt: Vec<_> = rounds.iter().map(Round::deal).collect();
            for round in &mut rounds {
                let seat = round.seat();
                dealt
                    .iter()
                    .enumerate()
                    .for_each(|(peer, sealed)| round.receive(peer, &sealed[seat]));
            }
            (rounds, dealt)
        });
        view.keys = rounds.iter().map(|round| (round.seat(), round.key)).collect();
        for &seat in uploading {
            let words = plain(seat, number, words);
            view.uploads.insert(seat, cost.at_sites(|| rounds[seat].upload(words)));
        }
        let (macs, answers) = cost.at_sites(|| {
            let macs = told
                .iter()
                .map(|(&seat, survivors)| (seat, rounds[seat].confirm(survivors)))
                .collect();
            let answers: Vec<_> =
                told.keys().map(|&seat| (seat, rounds[seat].reveal(&macs))).collect();
            (macs, answers)
        });
        let revealed: usize = answers.iter().map(|(_, shares)| shares.len()).sum();
        cost.bytes_up +=
            wire_bytes(&dealt) + 8 * words * uploading.len() + wire_bytes(&macs) + 32 * revealed;
        cost.at_coordinator(|| view.learn(design, &answers, weights));
        view
    }
}
