//! Measures how many of a consortium's ordinary scans are held, and how long thirty take to check.
//!
//! ```text
//! cargo run --release -p cofit-disclosure --example workload -- \
//!     standard|strict PEOPLE SCANS SEED [awkward] [unapproved] [rebuild] [study] [batches]
//! ```
//!
//! Fourteen sites submit thirty scans a week, or ninety at once with `study`.
//! `awkward` adds nearly complete traits and strata by
//! age. Each week's holds are approved and consented to, unless `unapproved` is given. One approval
//! may release several scans, so the shares held and approved are both printed. `rebuild` ends
//! with a withdrawal at the largest site and a rebuild, and repeats the last week. `batches` adds
//! chromosome Y, and variants that a third of each site lacks. The histories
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

use cofit_disclosure::checks::{Cause, CheckResult, CheckVerdict, Submission};

use self::analyst::{Analyst, SHARES, add_columns};
use self::network::{Cost, Network, approved};

const SCANS_PER_WEEK: usize = 30;
const SCANS_PER_STUDY: usize = 90;

fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [policy, people, scans, seed, options @ ..] = &words[..] else {
        return Err(
            "usage: workload standard|strict PEOPLE SCANS SEED [awkward] [unapproved] [rebuild] [study] [batches]"
                .into(),
        );
    };
    let (people, scans, seed): (usize, usize, u64) =
        (people.parse()?, scans.parse()?, seed.parse()?);
    let has_option = |name: &str| options.iter().any(|option| option == name);
    let mut network =
        Network::new(policy.parse()?, &SHARES.map(|share| people * share / 1000), seed);
    add_columns(&mut network);
    for site in network.sites.iter_mut().filter(|_| has_option("batches")) {
        let sex = site.files.columns["sex"].clone();
        site.files.drop_calls(0..2, |person| sex[person] == 0.0);
        site.files.drop_calls(2..4, |person| person < sex.len() / 3);
    }
    let mut analyst = Analyst::new(seed, has_option("awkward"));

    let mut held = BTreeMap::<&str, usize>::new();
    let (mut approvals, mut last_week) = (0, Vec::new());
    let at_once = if has_option("study") { SCANS_PER_STUDY } else { SCANS_PER_WEEK };
    let weeks = scans.div_ceil(at_once);
    for week in 1..=weeks {
        let submissions: Vec<_> =
            (0..at_once).map(|_| network.submission(&analyst.next_model())).collect();
        network.cost = Cost::default();
        let decisions = network.decide(&submissions);
        let Cost { first_site_time, rounds, bytes, jobs } = network.cost;
        last_week = submissions.clone();
        let holds = holds(submissions, decisions);
        holds.iter().for_each(|(_, _, cause)| *held.entry(check_name(cause)).or_default() += 1);
        if !has_option("unapproved") {
            approvals += approve_all(&mut network, holds);
        }
        if week == 1 || week % 10 == 0 || week == weeks {
            let scans = week * at_once;
            let percent = |count: usize| 100.0 * count as f64 / scans as f64;
            println!(
                "{scans} scans: {:.1}% held {held:?}, {:.1}% approved; the last {at_once} took \
                 {first_site_time:.1?} at the largest site, in {jobs} jobs, {rounds} rounds and {:.1} MB",
                percent(held.values().sum()),
                percent(approvals),
                bytes as f64 / 1e6,
            );
        }
    }
    if has_option("rebuild") {
        (network.sites[0].files.withdrawn[0], network.cost) = (true, Cost::default());
        network.rebuild(&[]);
        let time = network.cost.first_site_time;
        let held = holds(last_week.clone(), network.decide(&last_week)).len();
        println!(
            "a rebuild took {time:.1?} at the largest site; {held} of the last {at_once} were then held"
        );
    }
    Ok(())
}

/// A held scan, the same scan with an approval, and the cause of the hold.
type HeldScan = (Submission, Submission, Cause);

fn holds(submissions: Vec<Submission>, decisions: Vec<CheckResult>) -> Vec<HeldScan> {
    let hold = |(submission, decision): (Submission, CheckResult)| match &decision.verdict {
        CheckVerdict::Held(hold) => {
            Some((submission.clone(), approved(&submission, &decision), hold.cause.clone()))
        }
        _ => None,
    };
    submissions.into_iter().zip(decisions).filter_map(hold).collect()
}

/// Approves the first scan that each cause holds and checks the others again, until all have run.
/// Returns the number of approvals.
fn approve_all(network: &mut Network, held: Vec<HeldScan>) -> usize {
    let (mut causes, mut approved, mut others) = (Vec::new(), Vec::new(), Vec::new());
    for (submission, with_approval, cause) in held {
        if causes.contains(&cause) {
            others.push(submission);
        } else {
            causes.push(cause);
            approved.push(with_approval);
        }
    }
    if approved.is_empty() {
        return 0;
    }
    let submissions = [approved, others].concat();
    let decisions = network.decide(&submissions);
    // An approval lifts one check, so an approved scan may come back, but only with another cause.
    for (cause, decision) in causes.iter().zip(&decisions) {
        let is_unchanged =
            matches!(&decision.verdict, CheckVerdict::Held(hold) if hold.cause == *cause);
        assert!(!is_unchanged, "an approval did not lift the hold for {cause:?}");
    }
    causes.len() + approve_all(network, holds(submissions, decisions))
}

fn check_name(cause: &Cause) -> &'static str {
    match cause {
        Cause::TooFewPeople => "size",
        Cause::Pair { .. }
        | Cause::SiteSets { .. }
        | Cause::Controls { .. }
        | Cause::Dominated { .. }
        | Cause::Remainder { .. }
        | Cause::Reranked { .. }
        | Cause::RepeatedOption { .. }
        | Cause::EarlierScan(_)
        | Cause::OtherFill { .. }
        | Cause::WithoutCases { .. }
        | Cause::Consent { .. } => "pair",
        Cause::Share { .. } => "share",
        Cause::Distance { .. } => "distance",
        Cause::Outlier { .. } => "outlier",
        Cause::Several(causes) => check_name(&causes[0]),
    }
}
