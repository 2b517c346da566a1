//! Measures how much ordinary work admission refuses, and how long it takes.
//!
//! `cargo run --release -p cofit-disclosure --example admission -- PEOPLE EARLIER JUDGED [SEED]`
//!
//! Every scan faces every rule, against all that were admitted before it. The figures are for the
//! first week, the `EARLIER` scans, and the `JUDGED` that follow. Archives go under `$TMPDIR`.

#![allow(missing_docs, unreachable_pub)]
#![allow(dead_code)]

#[path = "../tests/admission/cohort.rs"]
mod cohort;
#[path = "../tests/admission/sites.rs"]
mod sites;
#[path = "../tests/admission/watch.rs"]
mod watch;
mod workload;

use std::ops::Range;
use std::time::Instant;

use cofit_core::DisclosureThresholds;
use cofit_disclosure::Refusal;
use futures::executor::block_on;

use self::cohort::{Cohort, Scan};
use self::sites::Sites;
use self::watch::Watched;
use self::workload::{Analyst, SHARES};

const WEEK: usize = 30;

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).flat_map(|word| word.parse()).collect();
    let [people, earlier, judged, ..] = numbers[..] else {
        return eprintln!("usage: admission PEOPLE EARLIER JUDGED [SEED]");
    };
    let seed = numbers.get(3).map_or(1, |&seed| seed as u64);
    let cohort = Cohort::new(&SHARES.map(|share| people * share / 1000), seed);
    let mut sites = Sites::new(cohort, DisclosureThresholds::default());
    let mut analyst = Analyst::new(seed);
    sites.freeze(&analyst.variants(SHARES.len())).unwrap();
    let mut trials = Vec::new();
    for number in 1..=earlier + judged {
        let (scan, kind) = analyst.next_scan(&mut sites.cohort);
        let trial = Trial::of(&scan, &mut sites);
        if let Err(refusal) = &trial.withheld {
            println!("{number}: {} ({kind}): {}", scan.outcome, reason(refusal));
        }
        trials.push(trial);
        if number % 250 == 0 {
            report(&trials, number - 250..number);
        }
    }
    println!("{people} people, seed {seed}");
    for scans in [0..WEEK.min(trials.len()), 0..earlier, earlier..trials.len()] {
        report(&trials, scans);
    }
}

/// One scan's admission.
struct Trial {
    /// The part of the variants that an admitted scan withholds.
    withheld: Result<f64, Refusal>,
    seconds: f64,
    cpu_seconds: f64,
    rounds: usize,
    bytes: usize,
}

impl Trial {
    fn of(scan: &Scan, sites: &mut Sites) -> Self {
        let (start, cpu_before) = (Instant::now(), cpu_seconds());
        let (verdict, rounds, bytes) = sites.run(|site_index, sum| {
            let mut sum = Watched::new(sum);
            (block_on(site_index.admit(scan, false, &mut sum)), sum.rounds, sum.bytes)
        });
        let (seconds, cpu_seconds) = (start.elapsed().as_secs_f64(), cpu_seconds() - cpu_before);
        let census = sites.census.as_ref().unwrap();
        let withheld = verdict.map(|admission| {
            let closed = (0..census.variants()).filter(|&v| !admission.allows(census, v));
            closed.count() as f64 / f64::from(census.variants())
        });
        Self { withheld, seconds, cpu_seconds, rounds, bytes }
    }
}

fn reason(refusal: &Refusal) -> String {
    match refusal {
        Refusal::FewSitesDiffer { against, .. } => format!("FewSitesDiffer against {against:?}"),
        Refusal::SiteShare { against, .. } => format!("SiteShare against {against:?}"),
        other => format!("{other:?}"),
    }
}

fn report(all: &[Trial], scans: Range<usize>) {
    let trials = &all[scans.clone()];
    if trials.is_empty() {
        return;
    }
    let withheld: Vec<f64> = trials.iter().filter_map(|t| t.withheld.clone().ok()).collect();
    let refused = trials.len() - withheld.len();
    println!("scans {} to {}: refused {refused} of {}", scans.start + 1, scans.end, trials.len());
    let withheld = 100.0 * withheld.iter().sum::<f64>() / withheld.len() as f64;
    println!("  withheld {withheld:.2}% of the variants that one to four sites lack");
    println!("  wall seconds {}", spread(trials.iter().map(|t| t.seconds).collect()));
    println!(
        "  CPU seconds, all sites, {}",
        spread(trials.iter().map(|t| t.cpu_seconds).collect())
    );
    let most = |of: fn(&Trial) -> usize| trials.iter().map(of).max().unwrap_or(0);
    let (rounds, megabytes) = (most(|t| t.rounds), most(|t| t.bytes) as f64 / 1e6);
    println!("  at most {rounds} rounds and {megabytes:.1} MB from a site");
}

fn spread(mut values: Vec<f64>) -> String {
    let first = values[0];
    values.sort_by(f64::total_cmp);
    let [least, median, most] = [0, values.len() / 2, values.len() - 1].map(|at| values[at]);
    format!("first {first:.2}, least {least:.2}, median {median:.2}, most {most:.2}")
}

/// User and system time of this process, from Linux's ticks of 10 ms.
fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0
}
