//! The dry run of a study gives the verdicts that its scans then get.

use cofit_core::Policy::{Standard, Strict};
use cofit_disclosure::checks::Submission;

use crate::cohort::{Model, Random};
use crate::network::Network;
use crate::{six_sites, summary};

/// Returns the check that holds each scan of a study, or `admitted`.
fn verdicts(network: &mut Network, models: &[Model], dry_run: bool) -> Vec<String> {
    let row = |model| Submission { dry_run, study: Some("s".into()), ..network.submission(model) };
    let rows = Vec::from_iter(models.iter().map(row));
    let mut summaries = Vec::from_iter(network.decide(&rows).iter().map(|it| summary(&it.verdict)));
    // A coordinator has a study's holds listed again once all of its scans have been decided.
    let held =
        Vec::from_iter((0..rows.len()).filter(|&at| !dry_run && summaries[at] != "admitted"));
    if !held.is_empty() {
        let again = network.decide(&Vec::from_iter(held.iter().map(|&at| rows[at].clone())));
        held.into_iter().zip(again).for_each(|(at, it)| summaries[at] = summary(&it.verdict));
    }
    summaries.iter().map(|text| text.split(' ').next().unwrap().into()).collect()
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
        let foretold = verdicts(&mut network, study, true);
        assert_eq!(network.ledger.len(), records);
        assert_eq!(foretold, verdicts(&mut network, study, false), "seed {seed}");
        all.extend(foretold);
    }
    for verdict in ["admitted", "pair", "distance", "outlier"] {
        assert!(all.iter().any(|it| it == verdict), "no study had the verdict {verdict}");
    }
}
