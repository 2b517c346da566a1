//! The dry run of a study gives the verdicts that its scans then get.

use cofit_core::Policy::{Standard, Strict};
use cofit_disclosure::checks::{CheckResult, CheckVerdict, Submission};

use crate::cohort::{Model, Random};
use crate::network::Network;
use crate::{six_sites, summary};

/// Returns the checks that hold a scan, or `admitted`.
fn checks(result: &CheckResult) -> Vec<String> {
    summary(&result.verdict).split("; ").map(|it| it.split(' ').next().unwrap().into()).collect()
}

fn rows(network: &mut Network, models: &[Model], dry_run: bool) -> Vec<Submission> {
    let row = |model| Submission { dry_run, study: Some("s".into()), ..network.submission(model) };
    models.iter().map(row).collect()
}

/// Returns the [`checks`] of each scan of a study, as its approver is shown them.
///
/// If the first job defers some scans, a coordinator has the holds listed again once those are decided. That may
/// name other checks, but must release nothing.
fn run_study(network: &mut Network, models: &[Model]) -> Vec<Vec<String>> {
    let rows = rows(network, models, false);
    let mut results = network.admit(&rows).unwrap();
    let mut decide_again = |results: &mut [CheckResult], is_wanted: fn(&CheckVerdict) -> bool| {
        let places = Vec::from_iter((0..rows.len()).filter(|&at| is_wanted(&results[at].verdict)));
        let again = Vec::from_iter(places.iter().map(|&at| rows[at].clone()));
        let again = if again.is_empty() { Vec::new() } else { network.decide(&again) };
        places.iter().zip(again).for_each(|(&at, result)| results[at] = result);
        places
    };
    let is_held = |it: &CheckVerdict| matches!(it, CheckVerdict::Held(_));
    if !decide_again(&mut results, |it| *it == CheckVerdict::Deferred).is_empty() {
        let held = decide_again(&mut results, is_held);
        assert!(held.iter().all(|&at| is_held(&results[at].verdict)), "a listing released a scan");
    }
    results.iter().map(checks).collect()
}

#[test]
fn the_dry_run_of_a_random_study_foretells_every_verdict() {
    let mut all = Vec::new();
    for seed in 0..48 {
        let mut network = six_sites(if seed % 3 == 0 { Strict } else { Standard });
        network.add("row", |_, _, person| person as f64);
        network.add("typo", |r, site, at| if (site, at) == (0, 700) { 1e6 } else { r.normal() });
        network.copy("y", "corrected");
        network.flip(0, "corrected", 800);
        let mut random = Random(seed);
        let models = Vec::from_iter((0..10).map(|_| {
            let model = Model::of(["y", "y", "height", "corrected", "typo"][random.below(5)]);
            let edge = (400 + random.below(4)) as f64;
            match random.below(6) {
                0 => model,
                1 => model.of_sex(random.below(2)),
                2 => model.keep("row", 0.0..edge),
                _ => model.keep("row", edge..1e9),
            }
        }));
        let (earlier, study) = models.split_at(random.below(3));
        earlier.iter().for_each(|model| drop(network.check(model)));
        let records = network.ledger.len();
        let dry_runs = rows(&mut network, study, true);
        let foretold = Vec::from_iter(network.decide(&dry_runs).iter().map(checks));
        assert_eq!(network.ledger.len(), records);
        assert_eq!(foretold, run_study(&mut network, study), "seed {seed}");
        all.extend(foretold.concat());
    }
    for verdict in ["admitted", "pair", "distance", "outlier"] {
        assert!(all.iter().any(|it| it == verdict), "no study had the verdict {verdict}");
    }
}
