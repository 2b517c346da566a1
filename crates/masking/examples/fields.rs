//! Measures what one field of a narrow sum costs a site among 14, from its push to its total. That includes
//! the digest and the bytes that a gateway saves. Every total is checked.
//!
//! `cargo run --release -p cofit-masking --example fields`

use std::hint::black_box;
use std::time::{Duration, Instant};

use cofit_core::sum::{Fields, Forecast};
use cofit_core::{Digest, JobId};
use cofit_masking::{Epoch, Identity, KeyExchange, KeyShare, NarrowSum};

const SITES: usize = 14;
const SCANS: usize = 30;
const FIELDS_PER_SCAN: usize = 7 * 512;
const REPEATS: usize = 9;

/// Gives the forecast of the field at some place.
type Pattern = fn(usize) -> Forecast;

fn main() {
    fn near(place: usize) -> Forecast {
        Forecast::Near { centre: 0, spread: (100 << (place % 7)) as f32, kind: (place % 7) as u8 }
    }
    let patterns: [(&str, Pattern); 3] = [
        ("votes", |_| Forecast::AtMost(SITES as u64)),
        ("series", near),
        ("both in turn", |at| if at % 2 == 0 { Forecast::AtMost(SITES as u64) } else { near(at) }),
    ];
    let (mut epochs, mut jobs) = (epochs(), 0..);
    println!("| fields | ns at a site: median (worst) | ns at the coordinator |\n|---|---|---|");
    for (name, pattern) in patterns {
        let runs = jobs.by_ref().take(REPEATS).map(|job| sum(&mut epochs, job, pattern));
        let mut runs = Vec::from_iter(runs);
        runs.sort();
        let ns = |time: Duration| time.as_nanos() as f64 / (SCANS * FIELDS_PER_SCAN) as f64;
        let ([site, adding], [worst, _]) = (runs[REPEATS / 2].map(ns), runs[REPEATS - 1].map(ns));
        println!("| {name} | {site:.1} ({worst:.1}) | {adding:.1} |");
    }
}

fn epochs() -> Vec<Epoch> {
    let identities = Vec::from_iter((0..SITES).map(|_| Identity::generate()));
    let members = Vec::from_iter(identities.iter().map(Identity::public));
    let (exchanges, offers): (Vec<_>, Vec<_>) =
        identities.iter().map(|identity| KeyExchange::begin(identity, Digest::default())).unzip();
    let pair = |(index, site): (_, KeyExchange)| site.pair(index, &members, &offers).unwrap();
    let paired = Vec::from_iter(exchanges.into_iter().enumerate().map(pair));
    let shares = KeyShare::route(paired.iter().map(|site| site.shares()));
    paired.into_iter().zip(&shares).map(|(site, shares)| site.finish(shares).unwrap()).collect()
}

/// Returns one site's time for a whole sum, and the coordinator's.
fn sum(epochs: &mut [Epoch], job: u64, pattern: Pattern) -> [Duration; 2] {
    let value = |place: usize| match pattern(place) {
        Forecast::Near { .. } => (place * 7919 % 101) as i64 - 50,
        _ => place.is_multiple_of(3).into(),
    };
    let values = Vec::from_iter((0..FIELDS_PER_SCAN).map(value));
    let (start, mut adding) = (Instant::now(), Duration::ZERO);
    let mut sites = Vec::from_iter(epochs.iter_mut().map(|epoch| {
        let mut all = Fields::default();
        for _ in 0..SCANS {
            all.append(values.iter().enumerate().map(|(at, &it)| (it, pattern(at))).collect());
        }
        (epoch.start_job(JobId(job), Digest::default()).unwrap(), NarrowSum::new(all))
    }));
    loop {
        let mut uploads = Vec::from_iter(sites.iter_mut().map(|(session, sum)| {
            let mine = sum.contribution();
            black_box(mine.digest());
            session.mask(mine)
        }));
        let (mut total, before) = (uploads.pop().unwrap(), Instant::now());
        uploads.iter().for_each(|upload| total.add(upload).unwrap());
        adding += before.elapsed();
        let totals = Vec::from_iter(sites.iter_mut().filter_map(|(session, sum)| {
            sum.accept(black_box(session.unmask_for_saving(&total).unwrap()).0)
        }));
        if !totals.is_empty() {
            let site = (start.elapsed() - adding) / SITES as u32;
            let expected = values.repeat(SCANS).into_iter().map(|value| value * SITES as i64);
            assert_eq!(totals, vec![Vec::from_iter(expected); SITES]);
            return [site, adding];
        }
    }
}
