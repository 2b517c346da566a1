//! Measures how often a scan in flight cannot go on without a lost site's group, and what that
//! costs later scans.
//!
//! `cargo run --release -p cofit-disclosure --example outages -- SITES PEOPLE WAVES OUTAGES SEED`
//!
//! Each wave admits ten scans on all of up to 14 sites. Then, `OUTAGES` times, a site is lost and
//! each of them is put again to the groups that are left.

#![allow(missing_docs, unreachable_pub)]
#![allow(dead_code)]

#[path = "../tests/admission/cohort.rs"]
mod cohort;
#[path = "../tests/admission/sites.rs"]
mod sites;
mod workload;

use std::collections::BTreeMap;

use cofit_core::DisclosureThresholds;
use cofit_disclosure::{Admission, Against, Refusal, VariantEligibility};

use self::cohort::{Cohort, Random};
use self::sites::Sites;
use self::workload::{Analyst, SHARES, add_trait};

const IN_FLIGHT: usize = 10;

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).flat_map(|word| word.parse()).collect();
    let [count @ 6..=14, people, waves, outages, seed] = numbers[..] else {
        return eprintln!("usage: outages SITES PEOPLE WAVES OUTAGES SEED");
    };
    let whole: usize = SHARES[..count].iter().sum();
    let sizes: Vec<_> = SHARES[..count].iter().map(|share| people * share / whole).collect();
    let mut sites = Sites::new(Cohort::new(&sizes, seed as u64), DisclosureThresholds::default());
    let (mut analyst, mut chance) = (Analyst::new(seed as u64), Random(seed as u64 + 99));
    sites.freeze(&analyst.variants(count)).unwrap();
    let (everyone, census) = (sites.present.clone(), sites.census.clone().unwrap());

    let (mut full, mut reduced) = (Verdicts::default(), Verdicts::default());
    for _ in 0..waves {
        sites.present = everyone.clone();
        let mut running = Vec::new();
        for _ in 0..IN_FLIGHT {
            let (scan, _) = analyst.next_scan(&mut sites.cohort);
            let verdict = sites.admit(&scan);
            running.extend(analyst.scans.last().filter(|_| verdict.is_ok()).cloned());
            full.add(verdict, |admission, variant| admission.allows(&census, variant), &census);
        }
        for _ in 0..outages {
            let lost = everyone.iter().nth((chance.uniform() * count as f64) as usize).unwrap();
            let left = sites.groups.iter().filter(|group| !group.contains(lost));
            sites.present = left.flat_map(|group| group.iter().cloned()).collect();
            for (scan, seed) in &running {
                add_trait(&mut sites.cohort, &scan.outcome, *seed);
                let is_open =
                    |admission: &Admission, v| census.reducible(v) && admission.allows(&census, v);
                reduced.add(sites.admit(scan), is_open, &census);
            }
        }
    }
    full.report("on all sites");
    reduced.report("without a group");
}

#[derive(Default)]
struct Verdicts {
    refusals: BTreeMap<String, usize>,
    /// For each admitted scan, the part of the variants that it keeps closed.
    closed: Vec<f64>,
}

impl Verdicts {
    fn add(
        &mut self,
        verdict: Result<Admission, Refusal>,
        is_open: impl Fn(&Admission, u32) -> bool,
        census: &VariantEligibility,
    ) {
        let reason = match verdict {
            Ok(admission) => {
                let closed = (0..census.variants()).filter(|&v| !is_open(&admission, v)).count();
                return self.closed.push(closed as f64 / f64::from(census.variants()));
            }
            Err(
                Refusal::ExposesGroup { against: Against::Scans(_), .. }
                | Refusal::FewPeopleDiffer { against: Against::Scans(_), .. },
            ) => "a remainder".into(),
            Err(other) => format!("{other:?}").split(' ').take(1).collect(),
        };
        *self.refusals.entry(reason).or_default() += 1;
    }

    fn report(&self, title: &str) {
        let (refused, admitted) = (self.refusals.values().sum::<usize>(), self.closed.len());
        let closed = 100.0 * self.closed.iter().sum::<f64>() / admitted.max(1) as f64;
        println!("{title}: refused {refused} of {} {:?}", refused + admitted, self.refusals);
        println!("  closed {closed:.2}% of the variants that one to four sites lack");
    }
}
