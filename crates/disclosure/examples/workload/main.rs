//! Measures how many of a consortium's ordinary scans are held, and how long thirty take to check.
//!
//! ```text
//! cargo run --release -p cofit-disclosure --example workload -- \
//!     standard|strict PEOPLE SCANS SEED [awkward] [unapproved]
//! ```
//!
//! Fourteen sites submit thirty scans a week. `awkward` adds nearly complete traits and strata by
//! age. Each week's holds are approved and consented to, unless `unapproved` is given. The histories
//! go under `$TMPDIR`, and `RAYON_NUM_THREADS` limits the cores.

mod analyst;
// The tests use more of these two modules than the measurement does.
#[allow(dead_code)]
#[path = "../../tests/checks/cohort.rs"]
mod cohort;
#[allow(dead_code)]
#[path = "../../tests/checks/network.rs"]
mod network;

use std::collections::BTreeMap;
use std::error::Error;

use cofit_disclosure::checks::{Cause, Hold, Verdict};

use self::analyst::{Analyst, SHARES, add_columns};
use self::network::{Cost, Network, approved};

const SCANS_PER_WEEK: usize = 30;

fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [policy, people, scans, seed, options @ ..] = &words[..] else {
        return Err(
            "usage: workload standard|strict PEOPLE SCANS SEED [awkward] [unapproved]".into()
        );
    };
    let (people, scans, seed): (usize, usize, u64) =
        (people.parse()?, scans.parse()?, seed.parse()?);
    let has_option = |name: &str| options.iter().any(|option| option == name);
    let mut network =
        Network::new(policy.parse()?, &SHARES.map(|share| people * share / 1000), seed);
    add_columns(&mut network);
    let mut analyst = Analyst::new(seed, has_option("awkward"));

    let mut held = BTreeMap::<&str, usize>::new();
    let weeks = scans.div_ceil(SCANS_PER_WEEK);
    for week in 1..=weeks {
        let submissions: Vec<_> =
            (0..SCANS_PER_WEEK).map(|_| network.submission(&analyst.next_model())).collect();
        network.cost = Cost::default();
        let decisions = network.decide(&submissions);
        let Cost { first_site_time, rounds, bytes, jobs } = network.cost;
        let mut approvals = Vec::new();
        for (submission, decision) in submissions.iter().zip(&decisions) {
            if let Verdict::Held(hold) = &decision.verdict {
                *held.entry(check_name(hold)).or_default() += 1;
                approvals.push(approved(submission, decision));
            }
        }
        if !approvals.is_empty() && !has_option("unapproved") {
            let decisions = network.decide(&approvals);
            assert!(
                decisions.iter().all(|decision| matches!(decision.verdict, Verdict::Admitted(_)))
            );
        }
        if week == 1 || week % 10 == 0 || week == weeks {
            let (scans, total) = (week * SCANS_PER_WEEK, held.values().sum::<usize>());
            println!(
                "{scans} scans: {:.1}% held {held:?}; the last thirty took {first_site_time:.1?} at the \
                 largest site, in {jobs} jobs, {rounds} rounds and {:.1} MB",
                100.0 * total as f64 / scans as f64,
                bytes as f64 / 1e6,
            );
        }
    }
    Ok(())
}

fn check_name(hold: &Hold) -> &'static str {
    match hold.cause {
        Cause::TooFewPeople => "size",
        Cause::Pair { .. } | Cause::Consent { .. } => "pair",
        Cause::Distance { .. } => "distance",
        Cause::Outlier { .. } => "outlier",
    }
}
