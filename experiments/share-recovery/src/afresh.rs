//! The shipped way, on the shipped code: any change of the site set begins a new epoch.

use std::collections::BTreeMap;

use cofit_masking::{Contribution, Epoch, Handshake, Identity, Masked, Rounds};
use cofit_study::Digest;

use crate::Seats;
use crate::cost::{Cost, wire_bytes};

pub fn epochs(sites: &Seats, cost: &mut Cost) -> BTreeMap<usize, Epoch> {
    let identities: Vec<_> =
        sites.iter().map(|&seat| Identity::from_seed([seat as u8; 32])).collect();
    let members: Vec<_> = identities.iter().map(Identity::public).collect();
    let context = Digest::of("experiment", sites);
    let (offers, sealed, epochs) = cost.at_sites(|| {
        let (handshakes, offers): (Vec<_>, Vec<_>) =
            identities.iter().map(|identity| Handshake::begin(identity, context)).unzip();
        let pair = |(seat, site): (_, Handshake)| site.pair(seat, &members, &offers).unwrap();
        let mut paired: Vec<_> = handshakes.into_iter().enumerate().map(pair).collect();
        let sealed = paired[0].deal();
        let epochs = paired.into_iter().zip(&sealed).map(|(site, key)| site.finish(key).unwrap());
        let epochs = sites.iter().copied().zip(epochs).collect();
        (offers, sealed, epochs)
    });
    cost.bytes_up += wire_bytes(&offers) + wire_bytes(&sealed);
    cost.round_trips += 2;
    epochs
}

pub fn upload(epoch: &mut Epoch, round: u64, words: Vec<i64>) -> (Rounds, Masked) {
    let mut job = epoch.open_job(round, Digest::default()).expect("rounds rise");
    let upload = job.mask(Contribution::Words(words));
    (job, upload)
}

pub fn add<'a>(mut uploads: impl Iterator<Item = &'a Masked>) -> Masked {
    let mut total = uploads.next().expect("at least one upload").clone();
    uploads.for_each(|upload| total.add(upload).expect("all have one shape"));
    total
}

pub fn open(job: &mut Rounds, total: &Masked) -> Option<Vec<i64>> {
    match job.open(total) {
        Ok(Contribution::Words(words)) => Some(words),
        _ => None,
    }
}
