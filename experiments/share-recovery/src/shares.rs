//! Secure aggregation after Bonawitz et al. (CCS 2017), in the cheapest form that we could make.
//!
//! A site adds a self-mask as well as pair masks, and deals shares of both their seeds. Told who
//! survived, each site gives up its share of every survivor's self-mask seed and of every other
//! site's pair secret, and never both. The round's public keys ride inside the sealed shares and
//! survivor lists carry MACs, which spares the paper's first round and all its signatures.

use std::collections::{BTreeMap, BTreeSet};

use aes::cipher::{KeyIvInit, StreamCipher};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use curve25519_dalek::{MontgomeryPoint, Scalar};

use crate::{Seats, shamir};

#[derive(Clone, Copy)]
pub struct Design {
    pub sites: usize,
    pub threshold: usize,
    pub self_masks: bool,
    /// Sites confirm to each other that they were told the same survivors before they give a share.
    pub consistency_round: bool,
    /// Otherwise one pair secret serves all rounds, as one X25519 key does in a cofit epoch.
    pub fresh_keys: bool,
}

impl Design {
    pub fn textbook(sites: usize) -> Self {
        let threshold = 2 * sites / 3 + 1;
        Self { sites, threshold, self_masks: true, consistency_round: true, fresh_keys: true }
    }
}

pub struct Site {
    design: Design,
    seat: usize,
    channels: Vec<[u8; 32]>,
    lasting_secret: Scalar,
}

/// Sites with a private channel between each pair, which is set up once and not counted.
pub fn sites(design: Design) -> Vec<Site> {
    let root = shamir::random().to_bytes();
    let channel = |a: usize, b: usize| {
        *blake3::keyed_hash(&root, &[a.min(b) as u8, a.max(b) as u8]).as_bytes()
    };
    let site = |seat| {
        let channels = (0..design.sites).map(|peer| channel(seat, peer)).collect();
        Site { design, seat, channels, lasting_secret: shamir::random() }
    };
    (0..design.sites).map(site).collect()
}

/// One site in one round.
pub struct Round<'a> {
    site: &'a Site,
    number: u64,
    self_seed: Scalar,
    pair_secret: Scalar,
    pub key: MontgomeryPoint,
    held: BTreeMap<usize, Held>,
    told: Option<Seats>,
}

struct Held {
    key: MontgomeryPoint,
    of_self_seed: Scalar,
    of_pair_secret: Scalar,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Seed {
    SelfMask(usize),
    Pair(usize),
}

pub type Revealed = Vec<(Seed, Scalar)>;

impl<'a> Round<'a> {
    pub fn new(site: &'a Site, number: u64) -> Self {
        let pair_secret =
            if site.design.fresh_keys { shamir::random() } else { site.lasting_secret };
        let key = MontgomeryPoint::mul_base(&pair_secret);
        let (held, told) = (BTreeMap::new(), None);
        Self { site, number, self_seed: shamir::random(), pair_secret, key, held, told }
    }

    pub fn seat(&self) -> usize {
        self.site.seat
    }

    fn channel(&self, peer: usize, sender: usize) -> (ChaCha20Poly1305, Nonce) {
        let mut nonce = Nonce::default();
        nonce[..8].copy_from_slice(&self.number.to_le_bytes());
        nonce[8] = sender as u8;
        (ChaCha20Poly1305::new(&self.site.channels[peer].into()), nonce)
    }

    /// A sealed message for each seat.
    pub fn deal(&self) -> Vec<Vec<u8>> {
        let Design { sites, threshold, .. } = self.site.design;
        let [of_seed, of_secret] = [self.self_seed, self.pair_secret]
            .map(|secret| shamir::split(secret, threshold, sites));
        let seal = |peer: usize| {
            let (cipher, nonce) = self.channel(peer, self.seat());
            let message = [self.key.0, of_seed[peer].to_bytes(), of_secret[peer].to_bytes()];
            cipher.encrypt(&nonce, message.as_flattened()).expect("short enough")
        };
        (0..sites).map(seal).collect()
    }

    pub fn receive(&mut self, peer: usize, sealed: &[u8]) {
        let (cipher, nonce) = self.channel(peer, peer);
        let message = cipher.decrypt(&nonce, sealed).expect("these attacks forge nothing");
        let parts = message.as_chunks().0;
        let [of_self_seed, of_pair_secret] = [parts[1], parts[2]].map(Scalar::from_bytes_mod_order);
        self.held
            .insert(peer, Held { key: MontgomeryPoint(parts[0]), of_self_seed, of_pair_secret });
    }

    pub fn upload(&self, mut words: Vec<i64>) -> Vec<i64> {
        if self.site.design.self_masks {
            add_mask(&mut words, 1, self.self_seed.as_bytes(), self.number);
        }
        for (&peer, held) in self.held.iter().filter(|(peer, _)| **peer != self.seat()) {
            let shared = held.key * self.pair_secret;
            add_mask(&mut words, sign(self.seat(), peer), &shared.0, self.number);
        }
        words
    }

    fn mac(&self, from: usize, peer: usize, survivors: &Seats) -> [u8; 32] {
        let statement =
            postcard::to_stdvec(&(self.number, from, survivors)).expect("it serialises");
        blake3::keyed_hash(&self.site.channels[peer], &statement).into()
    }

    /// Takes one list of survivors, once, and vouches for it to each seat.
    pub fn confirm(&mut self, survivors: &Seats) -> Vec<[u8; 32]> {
        let told = self.told.get_or_insert_with(|| survivors.clone()).clone();
        (0..self.site.design.sites).map(|peer| self.mac(self.seat(), peer, &told)).collect()
    }

    pub fn reveal(&self, confirmations: &BTreeMap<usize, Vec<[u8; 32]>>) -> Revealed {
        let design = self.site.design;
        let told = self.told.as_ref().expect("survivors come first");
        let agrees =
            |&(&peer, macs): &(&usize, &Vec<_>)| macs[self.seat()] == self.mac(peer, peer, told);
        let agreeing = confirmations.iter().filter(agrees).count();
        if told.len() < design.threshold || design.consistency_round && agreeing < design.threshold
        {
            return Vec::new();
        }
        let share = |(&seat, held): (&usize, &Held)| match told.contains(&seat) {
            true => (Seed::SelfMask(seat), held.of_self_seed),
            false => (Seed::Pair(seat), held.of_pair_secret),
        };
        self.held.iter().map(share).collect()
    }
}

fn sign(seat: usize, peer: usize) -> i64 {
    if seat < peer { 1 } else { -1 }
}

fn add_mask(words: &mut [i64], sign: i64, seed: &[u8; 32], round: u64) {
    let key = blake3::keyed_hash(seed, &round.to_le_bytes());
    let key = key.as_bytes().as_chunks().0[0];
    let mut stream = ctr::Ctr64LE::<aes::Aes128Enc>::new(&key.into(), &[0; 16].into());
    let mut mask = [0i64; 512];
    for words in words.chunks_mut(mask.len()) {
        stream.write_keystream(bytemuck::cast_slice_mut(&mut mask));
        let pairs = words.iter_mut().zip(&mask);
        match sign {
            1 => pairs.for_each(|(word, &mask)| *word = word.wrapping_add(mask)),
            _ => pairs.for_each(|(word, &mask)| *word = word.wrapping_sub(mask)),
        }
    }
}

/// What the coordinator has seen of one round.
#[derive(Default)]
pub struct View {
    pub number: u64,
    pub keys: BTreeMap<usize, MontgomeryPoint>,
    pub uploads: BTreeMap<usize, Vec<i64>>,
    pub seeds: BTreeMap<Seed, Scalar>,
}

/// Lagrange weights by the seats that answered. They seldom change, so they are kept.
#[derive(Default)]
pub struct Weights(BTreeMap<Vec<usize>, Vec<Scalar>>);

impl View {
    /// Rebuilds every seed of which enough shares came.
    pub fn learn(&mut self, design: Design, answers: &[(usize, Revealed)], weights: &mut Weights) {
        let mut by_seed = BTreeMap::<Seed, Vec<(usize, Scalar)>>::new();
        for (seat, revealed) in answers {
            revealed
                .iter()
                .for_each(|&(seed, share)| by_seed.entry(seed).or_default().push((*seat, share)));
        }
        for (seed, shares) in by_seed.into_iter().filter(|(_, all)| all.len() >= design.threshold) {
            let (seats, shares): (Vec<_>, Vec<_>) =
                shares.into_iter().take(design.threshold).unzip();
            let weights = weights.0.entry(seats).or_insert_with_key(|seats| shamir::weights(seats));
            self.seeds.insert(seed, weights.iter().zip(shares).map(|(w, share)| w * share).sum());
        }
    }

    /// The plain sum over `sites`, if the seeds known so far open it.
    pub fn open(&self, design: Design, sites: &Seats) -> Option<Vec<i64>> {
        let mut total = vec![0i64; self.uploads.values().next()?.len()];
        let outside: BTreeSet<_> = self.keys.keys().filter(|seat| !sites.contains(seat)).collect();
        for &seat in sites {
            let upload = self.uploads.get(&seat)?;
            total
                .iter_mut()
                .zip(upload)
                .for_each(|(total, word)| *total = total.wrapping_add(*word));
            if design.self_masks {
                add_mask(
                    &mut total,
                    -1,
                    self.seeds.get(&Seed::SelfMask(seat))?.as_bytes(),
                    self.number,
                );
            }
            for &&peer in &outside {
                let through =
                    |a, b| self.seeds.get(&Seed::Pair(a)).map(|secret| self.keys[&b] * secret);
                let shared = through(peer, seat).or_else(|| through(seat, peer))?;
                add_mask(&mut total, -sign(seat, peer), &shared.0, self.number);
            }
        }
        Some(total)
    }
}
