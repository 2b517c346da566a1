//! Whole epochs: right totals from honest sites, and errors for all that a coordinator can try.

use cofit_masking::Contribution::{Reals, Words};
use cofit_masking::*;
use cofit_study::Digest;

const CONTEXT: Digest = Digest([1; 32]);
const SUBJECT: Digest = Digest([2; 32]);

fn identities(sites: usize) -> Vec<Identity> {
    (0..sites).map(|seat| Identity::from_seed([seat as u8; 32])).collect()
}

fn members(sites: usize) -> Vec<PublicKey> {
    identities(sites).iter().map(Identity::public).collect()
}

fn begin(sites: usize) -> (Vec<Handshake>, Vec<Offer>) {
    identities(sites).iter().map(|identity| Handshake::begin(identity, CONTEXT)).unzip()
}

fn pair(sites: usize) -> Vec<Paired> {
    let ((handshakes, offers), members) = (begin(sites), members(sites));
    let seats = handshakes.into_iter().enumerate();
    seats.map(|(seat, handshake)| handshake.pair(seat, &members, &offers).unwrap()).collect()
}

fn epochs(sites: usize) -> Vec<Epoch> {
    let mut paired = pair(sites);
    let sealed = paired[0].deal();
    paired.into_iter().zip(&sealed).map(|(site, key)| site.finish(key).unwrap()).collect()
}

fn job(epochs: &mut [Epoch], ticket: u64) -> Vec<Rounds> {
    epochs.iter_mut().map(|epoch| epoch.open_job(ticket, SUBJECT).unwrap()).collect()
}

fn mask(job: &mut [Rounds], mine: impl Fn(usize) -> Contribution) -> Vec<Masked> {
    job.iter_mut().enumerate().map(|(seat, rounds)| rounds.mask(mine(seat))).collect()
}

fn add(uploads: &[Masked]) -> Masked {
    let mut total = uploads[0].clone();
    uploads[1..].iter().for_each(|upload| total.add(upload).unwrap());
    total
}

fn sum(job: &mut [Rounds], mine: impl Fn(usize) -> Contribution) -> Contribution {
    let total = add(&mask(job, mine));
    assert!(total.masks_cancel());
    let total = postcard::from_bytes(&postcard::to_stdvec(&total).unwrap()).unwrap();
    let opened: Vec<_> = job.iter_mut().map(|rounds| rounds.open(&total).unwrap()).collect();
    opened.into_iter().next().unwrap()
}

#[test]
fn totals_are_exact_for_any_length_and_number_of_sites() {
    for sites in [1, 2, 3, 14] {
        let mut job = job(&mut epochs(sites), 0);
        for length in [0, 1, 63, 64, 65, 511, 512, 513, 5000] {
            let word = |seat: usize, at: i64| (at - 40) * (seat as i64 + 1) * 1_000_003;
            let totals = (0..length).map(|at| (0..sites).map(|seat| word(seat, at)).sum());
            let totals: Vec<i64> = totals.collect();
            let words = |seat| (0..length).map(move |at| word(seat, at));
            assert_eq!(sum(&mut job, |seat| Words(words(seat).collect())), Words(totals.clone()));
            let eighth = |word: i64| word as f64 / 8.0;
            let reals = sum(&mut job, |seat| Reals(words(seat).map(eighth).collect()));
            assert_eq!(reals, Reals(totals.into_iter().map(eighth).collect()));
        }
    }
}
