//! Scans that are repeated without a group, as they are when a site is lost.

use cofit_core::DisclosureThresholds;
use cofit_disclosure::{Against, Refusal, VariantCounts, take_census};
use futures::executor::block_on;

use crate::cohort::{Cohort, Scan};
use crate::sites::Sites;
use crate::six_sites;

fn of(outcome: &str) -> Scan {
    Scan { covariates: vec!["age".into()], ..Scan::of(outcome) }
}

/// Scans `height`, and `near`, which lacks `close` people at each site of the first group and
/// `apart` at each of the second. Then the first group leaves.
fn two_scans_then_one_group(close: [usize; 3], apart: usize) -> (Sites, [Scan; 2]) {
    let mut sites = six_sites();
    sites.cohort.add("other", |random, _, _| random.normal());
    sites.copy("other", "near", |site, person| person < *close.get(site).unwrap_or(&apart));
    let scans = ["height", "near"].map(of);
    for scan in &scans {
        sites.admit(scan).unwrap();
    }
    sites.present = sites.groups[1].clone();
    (sites, scans)
}

#[test]
fn repeats_without_a_group_in_which_two_scans_differ_by_one_person() {
    let exposed = |sites: &Sites| {
        let against = Against::Scans(vec!["height".into(), "near".into()]);
        Err(Refusal::ExposesGroup { against, sites: sites.groups[0].clone() })
    };
    let (mut sites, [height, near]) = two_scans_then_one_group([1, 0, 0], 60);
    sites.admit(&height).unwrap();
    assert_eq!(sites.admit(&near), exposed(&sites));

    // One repeat is enough if the other scan has nobody in the second group.
    let (mut sites, [height, _]) = two_scans_then_one_group([1, 0, 0], usize::MAX);
    assert_eq!(sites.admit(&height), exposed(&sites));

    for harmless in [[0; 3], [10; 3]] {
        let (mut sites, [height, near]) = two_scans_then_one_group(harmless, 60);
        sites.admit(&height).unwrap();
        sites.admit(&near).unwrap();
    }
}

#[test]
fn a_rerun_on_one_group_still_needs_a_quarter_of_the_difference_there() {
    let (mut sites, [height, _]) = two_scans_then_one_group([60; 3], 8);
    assert!(matches!(sites.admit(&height), Err(Refusal::FewPeopleDiffer { .. })));
}

#[test]
fn two_scans_and_their_repeats_are_never_all_admitted_in_any_order() {
    let orders = (0..256).map(|n| [n & 3, n >> 2 & 3, n >> 4 & 3, n >> 6]);
    for order in orders.filter(|order| (0..4).all(|step| order.contains(&step))) {
        let mut cohort = Cohort::new(&[700, 600, 500, 400, 400, 400], 1);
        cohort.add("whole", |r, _, _| r.normal());
        cohort.add("near", |r, _, _| r.normal());
        // Both have gaps, so that neither is the same as everyone.
        cohort.blank("whole", |_, _, person| person >= 300);
        cohort
            .blank("near", |_, site, person| person >= 300 || person < [1, 0, 0, 60, 60, 60][site]);
        let mut sites = Sites::new(cohort, DisclosureThresholds::default());
        let site_sets = [sites.present.clone(), sites.groups[1].clone()];
        let admitted = order.map(|step: usize| {
            sites.present = site_sets[step / 2].clone();
            sites.admit(&of(["whole", "near"][step % 2])).is_ok()
        });
        assert_eq!(admitted, [true, true, true, false], "{order:?}");
    }
}

#[test]
fn a_difference_that_is_small_in_every_group_is_not_left_in_one() {
    let mut cohort = Cohort::new(&[300; 18], 2);
    cohort.add("whole", |r, _, _| r.normal());
    cohort.add("near", |r, _, _| r.normal());
    cohort.blank("near", |_, _, person| person < 7);
    let mut sites = Sites::new(cohort, DisclosureThresholds::default());
    sites.admit(&of("whole")).unwrap();
    sites.admit(&of("near")).unwrap();
    // Each group has 21 people of the difference, so one is too few to be left out and two are not.
    for (lost, is_safe) in [(2, true), (1, false)] {
        sites.present = sites.groups[lost..].iter().flat_map(|g| g.iter().cloned()).collect();
        sites.admit(&of("whole")).unwrap();
        assert_eq!(sites.admit(&of("near")).is_ok(), is_safe, "{lost} lost");
    }
}

#[test]
fn a_repeat_leaves_the_variants_that_two_absent_sites_hold_to_later_scans() {
    let mut cohort = Cohort::new(&[900; 9], 3);
    for name in ["first", "second"] {
        cohort.add(name, |r, _, _| r.normal());
    }
    let mut sites = Sites::new(cohort, DisclosureThresholds::default());
    sites.freeze(&[vec![], vec![0], vec![8]]).unwrap();
    let everyone = sites.present.clone();
    let allowed = |sites: &mut Sites, outcome| {
        let admission = sites.admit(&of(outcome)).unwrap();
        [0, 1, 2].map(|variant| admission.allows(sites.census.as_ref().unwrap(), variant))
    };
    assert_eq!(allowed(&mut sites, "first"), [true; 3]);
    sites.present = everyone.iter().take(6).cloned().collect();
    assert_eq!(allowed(&mut sites, "first"), [true, true, false]);
    sites.present = everyone;
    assert_eq!(allowed(&mut sites, "second"), [true; 3]);
}

#[test]
fn a_trait_that_a_site_lacks_does_not_keep_its_group_from_going_on_alone() {
    let mut sites = six_sites();
    sites.copy("height", "lacked", |site, person| site == 2 || (site > 2 && person < 100));
    sites.admit(&of("lacked")).unwrap();
    sites.present = sites.groups[0].clone();
    sites.admit(&of("y")).unwrap();
    // The two differ there by one site, so nothing may ever take the other group's part away.
    sites.present = sites.groups[1].clone();
    assert!(matches!(sites.admit(&of("lacked")), Err(Refusal::ExposesGroup { .. })));
}

#[test]
fn a_column_that_is_zero_in_the_other_group_veils_nothing() {
    let mut sites = six_sites();
    sites.copy("height", "lacked", |site, person| site == 2 || (site > 2 && person < 100));
    sites.cohort.add("local", |r, site, _| if site < 2 { r.normal() } else { 0.0 });
    sites.admit(&of("lacked").and("local")).unwrap();
    *sites.value("local", 0, 3) += 1.0;
    sites.present = sites.groups[0].clone();
    assert!(sites.admit(&of("y").and("local")).is_err());
}

#[test]
fn a_scan_that_was_asked_for_on_some_groups_costs_a_wider_one_only_what_it_opened() {
    let mut cohort = Cohort::new(&[900; 9], 3);
    cohort.add("gappy", |r, _, _| r.normal());
    cohort.blank("gappy", |r, _, _| r.chance(0.2));
    let mut sites = Sites::new(cohort, DisclosureThresholds::default());
    // Both variants are lacked by the last site, and the second is too rare for a reduced set.
    let census = sites.run(|site_index, mut sum| {
        let counts = [1000, 10].map(|carriers| match site_index.at {
            8 => VariantCounts { present: false, carriers: 0, missing: 0 },
            _ => VariantCounts { present: true, carriers, missing: 0 },
        });
        block_on(take_census(&site_index.consortium, 900, &counts, &mut sum))
    });
    sites.census = Some(census.clone());
    let everyone = sites.present.clone();
    sites.present = everyone.iter().take(6).cloned().collect();
    assert!(sites.admit(&of("gappy")).unwrap().allows(&census, 0));
    sites.present = everyone;
    let wider = sites.admit(&of("gappy")).unwrap();
    assert_eq!([0, 1].map(|variant| wider.allows(&census, variant)), [false, true]);
}

/// Scans `lacked`, which the third site lacks, on both groups. Then the second group leaves.
fn veiled() -> Sites {
    let mut cohort = Cohort::new(&[900; 6], 4);
    cohort.add("height", |r, _, _| r.normal());
    let mut sites = Sites::new(cohort, DisclosureThresholds::default());
    sites.copy("height", "lacked", |site, person| site == 2 || person < 100);
    sites.admit(&of("lacked")).unwrap();
    sites.present = sites.groups[0].clone();
    sites
}

#[test]
fn a_veil_does_not_hide_a_few_people() {
    for (at_third, passes) in [(10, false), (70, true)] {
        let mut sites = veiled();
        sites.copy("height", "near", |site, person| match site {
            2 => person >= at_third,
            _ => person < 100,
        });
        match sites.admit(&of("near")) {
            Ok(_) => assert!(passes),
            Err(refusal) => assert!(!passes && matches!(refusal, Refusal::FewPeopleDiffer { .. })),
        }
    }
}

#[test]
fn a_veil_hides_only_as_much_of_a_site_as_it_weighs() {
    for (spread_at_third, passes) in [(1.0, true), (6.0, false)] {
        let mut sites = veiled();
        sites.copy("height", "wide", |_, person| person < 100);
        (100..900).for_each(|person| *sites.value("wide", 2, person) *= spread_at_third);
        match sites.admit(&of("wide")) {
            Ok(_) => assert!(passes),
            Err(refusal) => assert!(!passes && matches!(refusal, Refusal::SiteShare { .. })),
        }
    }
}

#[test]
fn a_repeat_of_a_twin_does_not_bare_one_person_in_any_order() {
    let orders = (0..256).map(|n| [n & 3, n >> 2 & 3, n >> 4 & 3, n >> 6]);
    for order in orders.filter(|order| (0..4).all(|step| order.contains(&step))) {
        for (lacking, is_safe) in [([61, 60, 60], false), ([85; 3], true)] {
            let mut cohort = Cohort::new(&[500, 500, 500, 400, 400, 400], 1);
            for name in ["twin", "wide", "narrow"] {
                cohort.add(name, |r, _, _| r.normal());
                cohort.blank(name, |_, _, person| person >= 300);
            }
            cohort.blank("wide", |_, site, person| site < 3 && person < 60);
            cohort.blank("narrow", |_, site, person| site < 3 && person < lacking[site]);
            let mut sites = Sites::new(cohort, DisclosureThresholds::default());
            let site_sets = [sites.present.clone(), sites.groups[0].clone()];
            let mut admit = |&step: &usize| {
                sites.present = site_sets[step / 2].clone();
                sites.admit(&of(["twin", "wide", "twin", "narrow"][step])).is_ok()
            };
            assert_eq!(order.iter().all(&mut admit), is_safe, "{order:?}");
        }
    }
}

#[test]
fn two_outages_do_not_add_up_to_the_group_that_stayed() {
    let mut cohort = Cohort::new(&[500; 9], 5);
    cohort.add("whole", |r, _, _| r.normal());
    cohort.add("near", |r, _, _| r.normal());
    let mut sites = Sites::new(cohort, DisclosureThresholds::default());
    let groups = sites.groups.clone();
    let gaps = |site: usize| if site < 3 { usize::from(site == 0) } else { 60 };
    sites.cohort.blank("near", |_, site, person| person < gaps(site));
    let mut admitted = Vec::new();
    for present in [&[0, 1, 2][..], &[0, 1], &[0, 2]] {
        sites.present = present.iter().flat_map(|&at| groups[at].iter().cloned()).collect();
        admitted.extend(["whole", "near"].map(|name| sites.admit(&of(name)).is_ok()));
    }
    assert_eq!(admitted, [true, true, true, true, true, false]);
}
