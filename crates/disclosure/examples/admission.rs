//! Measures how much ordinary work admission refuses, and how long it takes.
//!
//! `cargo run --release -p cofit-disclosure --example admission -- PEOPLE EARLIER JUDGED [SEED]`
//!
//! Every scan faces every rule, against all that were admitted before it. The figures are for the
//! first week, the `EARLIER` scans, and the `JUDGED` that follow. Archives go under `$TMPDIR`.

#![allow(dead_code)]

#[path = "../tests/admission/cohort.rs"]
mod cohort;
#[path = "../tests/admission/sites.rs"]
mod sites;
#[path = "../tests/admission/watch.rs"]
mod watch;

use std::ops::Range;
use std::time::Instant;

use cofit_disclosure::Refusal;
use cofit_study::Rules;
use futures::executor::block_on;

use self::cohort::{Cohort, Random, Scan};
use self::sites::Sites;
use self::watch::Watched;

/// Each site's part of the people, in thousandths.
const SHARES: [usize; 14] = [333, 160, 110, 90, 70, 55, 45, 37, 30, 23, 17, 13, 10, 7];
const WEEK: usize = 30;

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).flat_map(|word| word.parse()).collect();
    let [people, earlier, judged, ..] = numbers[..] else {
        return eprintln!("usage: admission PEOPLE EARLIER JUDGED [SEED]");
    };
    let seed = numbers.get(3).map_or(1, |&seed| seed as u64);
    let cohort = Cohort::new(&SHARES.map(|share| people * share / 1000), seed);
    let mut sites = Sites::new(cohort, Rules::default());
    let mut analyst = Analyst { random: Random(!seed), scans: Vec::new() };
    sites.freeze(&analyst.variants()).unwrap();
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
        let (verdict, rounds, bytes) = sites.run(|seat, sum| {
            let mut sum = Watched::new(sum);
            (block_on(seat.admit(scan, false, &mut sum)), sum.rounds, sum.bytes)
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

struct Analyst {
    random: Random,
    /// Each with the seed of its trait.
    scans: Vec<(Scan, u64)>,
}

impl Analyst {
    fn below(&mut self, limit: usize) -> usize {
        (self.random.uniform() * limit as f64) as usize
    }

    fn variants(&mut self) -> Vec<Vec<usize>> {
        (0..1000).map(|_| (0..=self.below(4)).map(|_| self.below(SHARES.len())).collect()).collect()
    }

    /// A new trait (60%), or an earlier scan again (10%), with other covariates or in one sex.
    fn next_scan(&mut self, cohort: &mut Cohort) -> (Scan, String) {
        let fresh = (Scan::of(&format!("trait{}", self.scans.len())), self.random.0);
        let earlier = self.below(self.scans.len());
        let (earlier, old_seed) = self.scans.get(earlier).unwrap_or(&fresh).clone();
        let usual = Scan::of(&earlier.outcome);
        let (scan, seed, kind) = match self.below(20) {
            0..12 => (fresh.0, fresh.1, "new"),
            12..14 => (earlier, old_seed, "repeat"),
            14 => (usual.and("bmi"), old_seed, "with bmi"),
            15 => (usual.and("smoker"), old_seed, "with smoker"),
            16 => (
                Scan { covariates: usual.covariates[..6].to_vec(), ..usual },
                old_seed,
                "fewer components",
            ),
            _ => (usual.of_sex(self.below(2) as f64), old_seed, "one sex"),
        };
        cohort
            .sites
            .iter_mut()
            .for_each(|site| site.columns.retain(|name, _| !name.starts_with("trait")));
        let description = add_trait(cohort, &scan.outcome, seed);
        self.scans.push((scan.clone(), seed));
        (scan, format!("{kind}; {description}"))
    }
}

/// 60% common, 20% rare and 20% quantitative. A quarter are complete, and the rest miss 0.5-30%,
/// unevenly by site. One in seven is lacked by one to four sites.
fn add_trait(cohort: &mut Cohort, name: &str, seed: u64) -> String {
    cohort.random = Random(seed.wrapping_mul(0x2545_f491_4f6c_dd1d));
    let random = &mut cohort.random;
    let cases = match random.uniform() {
        ..0.6 => 0.05 + 0.45 * random.uniform(),
        ..0.8 => 0.002 + 0.008 * random.uniform(),
        _ => 0.0,
    };
    let skewed = random.chance(0.3);
    let missing = if random.chance(0.25) { 0.0 } else { 0.005 * 60f64.powf(random.uniform()) };
    let mut missing_at = SHARES.map(|_| missing * (0.5 + random.uniform()));
    let cases_at = SHARES.map(|_| cases * (0.7 + 0.6 * random.uniform()));
    let lacking = if random.chance(1.0 / 7.0) { 1 + (4.0 * random.uniform()) as usize } else { 0 };
    (0..lacking).for_each(|_| missing_at[(14.0 * random.uniform()) as usize] = 1.0);
    cohort.add(name, |r, site, _| match cases {
        _ if r.chance(missing_at[site]) => f64::NAN,
        0.0 if skewed => (0.6 * r.normal()).exp(),
        0.0 => r.normal(),
        _ => r.chance(cases_at[site]).into(),
    });
    let lacking = missing_at.iter().filter(|&&missing| missing == 1.0).count();
    format!("cases {cases:.3}, missing {missing:.3}, lacked by {lacking}")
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
