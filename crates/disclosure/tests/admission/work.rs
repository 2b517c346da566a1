//! Ordinary work passes.

use cofit_core::DisclosureThresholds;

use crate::cohort::{Cohort, Scan};
use crate::sites::Sites;
use crate::six_sites;

#[test]
fn a_weeks_scans_pass_on_small_cohorts_with_no_variant_withheld() {
    let fourteen: Vec<usize> = (0..14).map(|at| 150 + 4000 / (at + 1)).collect();
    for sizes in [&[2500, 1500, 1000][..], &[2000, 1500, 900, 600, 400, 300], &fourteen] {
        let mut cohort = Cohort::new(sizes, 2);
        cohort.add("y", |r, _, _| r.chance(0.2).into());
        cohort.add("rare", |r, _, _| r.chance(0.03).into());
        cohort.add("height", |r, _, _| 1e9 * r.normal());
        cohort.blank("rare", |r, _, _| r.chance(0.15));
        cohort.blank("height", |r, _, _| r.chance(0.06));
        let mut sites = Sites::new(
            cohort,
            DisclosureThresholds {
                min_carriers: 20,
                require_site_intercepts: false,
                ..DisclosureThresholds::default()
            },
        );
        let mut variants = vec![vec![], vec![0], vec![2], vec![0, 1], vec![1, sizes.len() - 1]];
        variants.truncate(if sizes.len() > 3 { 5 } else { 1 });
        sites.freeze(&variants).unwrap();
        let few =
            |outcome| Scan { covariates: vec!["age".into(), "PC9".into()], ..Scan::of(outcome) };
        let scans = [
            Scan::of("y"),
            Scan::of("height"),
            Scan::of("rare"),
            Scan::of("y"),
            few("y"),
            Scan { site_intercepts: false, ..few("y") },
            Scan { site_intercepts: false, ..Scan::of("height") },
            Scan { covariates: Vec::new(), ..Scan::of("rare") },
            Scan::of("y").and("smoker"),
            Scan::of("height").and("smoker"),
            Scan::of("y").and("height"),
            Scan::of("y").of_sex(0.0),
            Scan::of("y").of_sex(1.0),
        ];
        for (at, scan) in scans.iter().enumerate() {
            let admission = sites.admit(scan).unwrap_or_else(|no| panic!("{sizes:?} {at}: {no}"));
            for variant in 0..variants.len() as u32 {
                let allowed = admission.allows(sites.census.as_ref().unwrap(), variant);
                assert!(allowed, "{sizes:?} scan {at} variant {variant}");
            }
        }
    }
}

#[test]
fn the_same_column_under_another_name_or_unit_passes() {
    let mut sites = six_sites();
    sites.admit(&Scan::of("y").and("height")).unwrap();
    sites.copy("height", "inches", |_, _| false);
    for site in &mut sites.cohort.sites {
        site.columns.get_mut("inches").unwrap().iter_mut().for_each(|x| *x = *x / 2.54 + 3.0);
    }
    sites.admit(&Scan::of("y").and("inches")).unwrap();
    sites.admit(&Scan::of("y").and("inches").and("height")).unwrap();
    sites.admit(&Scan::of("inches")).unwrap();
}

#[test]
fn site_dummies_beside_site_intercepts_are_dropped_and_pass() {
    let mut sites = six_sites();
    sites.cohort.add("centre", |_, site, _| 0.1 * f64::from(site == 2));
    sites.admit(&Scan::of("y").and("centre")).unwrap();
}

#[test]
fn a_scan_may_be_rerun_without_a_group_and_then_with_it() {
    let mut sites = six_sites();
    let everyone = sites.present.clone();
    sites.admit(&Scan::of("y")).unwrap();
    for group in sites.groups.clone() {
        sites.present = group;
        sites.admit(&Scan::of("y")).unwrap();
        sites.admit(&Scan::of("height")).unwrap();
    }
    sites.present = everyone;
    sites.admit(&Scan::of("height")).unwrap();
    assert!(sites.gateways.iter().all(|gateway| gateway.history.scans() == 6));
}

#[test]
fn a_rerun_without_a_group_may_keep_only_part_of_its_difference_from_other_scans() {
    let mut sites = six_sites();
    let of = |outcome| Scan { covariates: vec!["age".into()], ..Scan::of(outcome) };
    sites.cohort.add("whole", |random, _, _| random.normal());
    sites.copy("whole", "gappy", |_, person| person < 20);
    sites.admit(&of("whole")).unwrap();
    sites.admit(&of("gappy")).unwrap();
    sites.present = sites.groups[0].clone();
    sites.admit(&of("gappy")).unwrap();
    sites.admit(&of("whole")).unwrap();
    // Only repeats of wider scans may be that close to each other.
    sites.copy("whole", "narrow", |_, person| person < 10);
    let too_close = sites.admit(&of("narrow"));
    assert!(matches!(too_close, Err(cofit_disclosure::Refusal::FewPeopleDiffer { .. })));
}

#[test]
fn an_updated_file_passes_if_much_has_changed() {
    let mut sites = six_sites();
    sites.admit(&Scan::of("y")).unwrap();
    (0..6).for_each(|site| (0..40).for_each(|person| *sites.value("y", site, person) = 1.0));
    sites.admit(&Scan::of("y")).unwrap();
}

#[test]
fn with_the_rules_off_anything_passes() {
    let mut sites = six_sites();
    sites.rules = DisclosureThresholds {
        min_difference: 0,
        max_site_share: 1.0,
        max_leverage: 1.0,
        ..sites.rules
    };
    sites.freeze(&[vec![0, 1, 2]]).unwrap();
    sites.copy("y", "less_one", |site, person| (site, person) == (4, 0));
    for scan in [Scan::of("y"), Scan::of("less_one")] {
        assert!(sites.admit(&scan).unwrap().allows(sites.census.as_ref().unwrap(), 0));
    }
}
