//! Measures what the secure sum costs one site, for several numbers of sites. Every total is
//! checked.
//!
//! `cargo run --release -p cofit-masking --example cost`

use std::time::{Duration, Instant};

use cofit_core::{Digest, JobId};
use cofit_masking::{Contribution, Epoch, Identity, KeyExchange, KeyShare};

const SITES: [usize; 5] = [3, 14, 30, 50, 100];
/// The sizes to measure: a minimal round, then 512 variants at 14 words each and at 104.
const ROUND_WORDS: [usize; 3] = [1, 512 * 14, 512 * 104];
const REPEATS: usize = 9;

fn main() {
    let identity = Identity::generate();
    let (key, digest) = (identity.public(), Digest::default());
    let signature = identity.sign(&digest);
    let (_, signing) = timed(|| (0..1000).map(|_| identity.sign(&digest)).collect::<Vec<_>>());
    let (_, verifying) = timed(|| assert!((0..1000).all(|_| key.verify(&digest, &signature))));
    println!("sign {:.1?}, verify {:.1?}\n", signing / 1000, verifying / 1000);

    println!(
        "| sites | key exchange | words | mask: median (worst) | masks, GB/s | unmask | add all |"
    );
    println!("|---|---|---|---|---|---|---|");
    for sites in SITES {
        let (mut epochs, exchange) = timed(|| epochs(sites));
        let exchange = exchange / sites as u32;
        for (job_id, words) in (0..).step_by(REPEATS).zip(ROUND_WORDS) {
            let runs = (job_id..).take(REPEATS).map(|job_id| round(&mut epochs, job_id, words));
            let mut runs: Vec<_> = runs.collect();
            runs.sort();
            let ([mask, unmask, add], [worst, ..]) = (runs[REPEATS / 2], runs[REPEATS - 1]);
            let rate = (8 * words * (sites - 1)) as f64 / mask.as_nanos() as f64;
            println!(
                "| {sites} | {exchange:.1?} | {words} | {mask:.1?} ({worst:.1?}) | {rate:.1} | {unmask:.1?} | {add:.1?} |"
            );
        }
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

fn epochs(sites: usize) -> Vec<Epoch> {
    let identities: Vec<_> = (0..sites).map(|_| Identity::generate()).collect();
    let members: Vec<_> = identities.iter().map(Identity::public).collect();
    let (exchanges, offers): (Vec<_>, Vec<_>) =
        identities.iter().map(|identity| KeyExchange::begin(identity, Digest::default())).unzip();
    let sites = exchanges.into_iter().enumerate();
    let paired: Vec<_> =
        sites.map(|(site_index, site)| site.pair(site_index, &members, &offers).unwrap()).collect();
    let shares = KeyShare::route(paired.iter().map(|site| site.shares()));
    paired.into_iter().zip(&shares).map(|(site, shares)| site.finish(shares).unwrap()).collect()
}

/// Returns one site's time to mask and to unmask, and the coordinator's time to add.
fn round(epochs: &mut [Epoch], job_id: u64, words: usize) -> [Duration; 3] {
    let sites = epochs.len() as u32;
    let times = |factor: i64| Contribution::Words((0..words as i64).map(|w| w * factor).collect());
    let (mut masking, mut unmasking) = (Duration::ZERO, Duration::ZERO);
    let (mut jobs, mut uploads) = (Vec::new(), Vec::new());
    for epoch in epochs {
        let (mut job, mine) =
            (epoch.start_job(JobId(job_id), Digest::default()).unwrap(), times(1));
        let (upload, time) = timed(|| job.mask(mine));
        masking += time;
        jobs.push(job);
        uploads.push(upload);
    }
    let mut total = uploads.pop().unwrap();
    let ((), adding) = timed(|| uploads.iter().for_each(|upload| total.add(upload).unwrap()));
    for job in &mut jobs {
        let (unmasked, time) = timed(|| job.unmask(&total));
        unmasking += time;
        assert_eq!(unmasked, Ok(times(sites.into())));
    }
    [masking / sites, unmasking / sites, adding]
}
