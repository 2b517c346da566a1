//! Tests the checks on consortia that run in one process.

mod approvals;
mod called_values;
mod changes;
mod cohort;
mod combinations;
mod consents;
mod controls;
mod coverage;
mod damage;
mod dry_runs;
mod holds;
mod membership;
mod network;
mod one_person;
mod other_sites;
mod people_sets;
mod planted;
mod ranks;
mod sequences;
mod shared_people;
mod sharing;
mod stored_values;
mod strict;
mod weightless;

use cofit_core::{Policy, SiteName, SiteSet};
use cofit_disclosure::checks::{Cause, CheckVerdict, Earlier, Hold};

use self::cohort::Model;
use self::network::{Network, approved};

/// Returns six sites with a complete binary trait `y`, and `height` that a fifth of people lack.
fn six_sites(policy: Policy) -> Network {
    let mut network = Network::new(policy, &[3000, 2400, 2000, 1600, 1200, 900], 1);
    network.add("y", |r, _, _| r.chance(0.3).into());
    network
        .add("height", |r, _, _| if r.chance(0.2) { f64::NAN } else { 170.0 + 9.0 * r.normal() });
    network
}

fn sites(letters: &str) -> SiteSet {
    letters.chars().map(|letter| SiteName::from(&letter.to_string()[..])).collect()
}

/// Summarises a verdict as `admitted`, or as its check, its column and what that is too close to.
fn summary(verdict: &CheckVerdict) -> String {
    let CheckVerdict::Held(Hold { cause, .. }) = verdict else {
        return if matches!(verdict, CheckVerdict::Admitted(_)) {
            "admitted".into()
        } else {
            format!("{verdict:?}")
        };
    };
    match cause {
        Cause::TooFewPeople => "size".into(),
        Cause::Pair { column, earlier: Earlier::Scan { scan, .. }, .. } => {
            format!("pair {column}: {scan}")
        }
        Cause::Pair { column, earlier, .. } => format!("pair {column}: {earlier:?}"),
        Cause::EarlierScan(id) => format!("after {id}"),
        Cause::WithoutCases { column, .. } => format!("without cases {column}"),
        Cause::SiteSets { column, .. } => format!("site sets {column}"),
        Cause::Controls { column, .. } => format!("controls {column}"),
        Cause::Dominated { column, .. } => format!("dominated {column}"),
        Cause::OtherFill { column, .. } => format!("other fill {column}"),
        Cause::Remainder { column, .. } => format!("remainder {column}"),
        Cause::Reranked { column, .. } => format!("reranked {column}"),
        Cause::RepeatedOption { column, option, .. } => format!("{option} {column}"),
        Cause::Share { columns } => {
            let names =
                Vec::from_iter(columns.iter().map(|(name, _, how)| format!("{name}: {how:?}")));
            format!("share {}", names.join(", "))
        }
        Cause::Distance { column, .. } => format!("distance {column}"),
        Cause::Outlier { columns } => {
            let names = Vec::from_iter(columns.iter().map(|(name, _)| &**name));
            format!("outlier {}", names.join(", "))
        }
        Cause::Several(causes) => {
            let held = |cause: &Cause| Hold::from(cause.clone());
            Vec::from_iter(causes.iter().map(|it| summary(&CheckVerdict::Held(held(it)))))
                .join("; ")
        }
        Cause::Consent { sites, absent } => format!("consent {sites}; absent {absent}"),
    }
}

impl Network {
    /// Submits the models together, and returns the [`summary`] of each verdict.
    fn check_all(&mut self, models: &[Model]) -> Vec<String> {
        let submissions: Vec<_> = models.iter().map(|model| self.submission(model)).collect();
        self.decide(&submissions).iter().map(|decision| summary(&decision.verdict)).collect()
    }

    fn check(&mut self, model: &Model) -> String {
        self.check_all(std::slice::from_ref(model)).remove(0)
    }

    /// Submits a model that must be held, approves it, and returns the second verdict.
    fn approve(&mut self, model: &Model) -> String {
        let submission = self.submission(model);
        let hold = self.decide(std::slice::from_ref(&submission)).remove(0);
        assert!(matches!(hold.verdict, CheckVerdict::Held(_)), "{model:?} was not held");
        summary(&self.decide(&[approved(&submission, &hold)])[0].verdict)
    }

    fn column(&mut self, site: usize, name: &str) -> &mut Vec<f64> {
        self.sites[site].files.columns.get_mut(name).unwrap()
    }

    fn copy(&mut self, from: &str, to: &str) {
        for site in &mut self.sites {
            site.files.columns.insert(to.into(), site.files.columns[from].clone());
        }
    }

    /// Changes one person's value of a binary column.
    fn flip(&mut self, site: usize, name: &str, person: usize) {
        let value = &mut self.column(site, name)[person];
        *value = 1.0 - *value;
    }
}
