//! Scans that would single out a site or a person are refused, for the right reason.

use cofit_core::DisclosureThresholds;
use cofit_disclosure::{Against, Refusal};

use crate::cohort::{Cohort, Scan};
use crate::sites::Sites;
use crate::six_sites;

fn scan(name: &str) -> Against {
    Against::Scan(name.into())
}

#[test]
fn one_or_ten_people_fewer() {
    let mut sites = six_sites();
    sites.admit(&Scan::of("y").and("bmi")).unwrap();
    for people in [1, 10] {
        sites.copy("y", "fewer", |site, person| person * 6 + site < people);
        let refusal = Refusal::FewPeopleDiffer { against: scan("y"), min_difference: 100 };
        assert_eq!(sites.admit(&Scan::of("fewer").and("bmi")), Err(refusal));
    }
    sites.rules.min_difference = 0;
    assert_eq!(
        sites.admit(&Scan::of("fewer").and("bmi")),
        Err(Refusal::Leverage { against: scan("y") })
    );
}

#[test]
fn one_value_edited_however_slightly_and_whatever_its_name() {
    for edit in [20.0, 1e-3, 1e-6] {
        let mut sites = six_sites();
        sites.admit(&Scan::of("y").and("height")).unwrap();
        *sites.value("height", 3, 7) += edit;
        sites.copy("height", "stature", |_, _| false);
        for name in ["height", "stature"] {
            let verdict = sites.admit(&Scan::of("y").and(name));
            assert_eq!(verdict, Err(Refusal::Leverage { against: scan("y") }), "{edit} {name}");
        }
    }
}

#[test]
fn one_diagnosis_changed() {
    let mut sites = six_sites();
    sites.admit(&Scan::of("y")).unwrap();
    *sites.value("y", 5, 0) = 1.0 - *sites.value("y", 5, 0);
    assert_eq!(sites.admit(&Scan::of("y")), Err(Refusal::Leverage { against: scan("y") }));
}

#[test]
fn one_site_updates_its_file() {
    let mut sites = six_sites();
    sites.admit(&Scan::of("y")).unwrap();
    (0..500).for_each(|person| *sites.value("y", 1, person) = 1.0);
    assert!(matches!(sites.admit(&Scan::of("y")), Err(Refusal::SiteShare { .. })));
}

#[test]
fn a_covariate_that_marks_a_site_or_a_person() {
    let mut sites = six_sites();
    sites.cohort.add("centre", |_, site, _| f64::from(site == 2));
    let refusal =
        sites.admit(&Scan { site_intercepts: false, ..Scan::of("y").and("centre") }).unwrap_err();
    assert!(refusal.to_string().contains("--site-intercepts"), "{refusal}");
    sites.cohort.add("mark", |_, site, person| f64::from((site, person) == (0, 9)));
    assert_eq!(
        sites.admit(&Scan::of("y").and("mark")),
        Err(Refusal::Leverage { against: Against::Nothing })
    );
}

#[test]
fn a_trait_that_one_or_two_sites_lack_and_the_advice_works() {
    for lacking in [&[4][..], &[3, 4]] {
        let mut sites = six_sites();
        sites.copy("y", "lacked", |site, _| lacking.contains(&site));
        let Err(Refusal::FewSitesDiffer { try_sites, .. }) = sites.admit(&Scan::of("lacked"))
        else {
            panic!("not refused for its sites");
        };
        sites.present = try_sites.unwrap();
        sites.admit(&Scan::of("lacked")).unwrap();
    }
}

#[test]
fn many_people_differ_but_only_one_case() {
    let mut sites = six_sites();
    (0..6).for_each(|site| {
        (0..50).for_each(|i| *sites.value("y", site, i) = f64::from(site + i == 0))
    });
    sites.admit(&Scan::of("y")).unwrap();
    sites.copy("y", "fewer", |_, person| person < 50);
    assert_eq!(sites.admit(&Scan::of("fewer")), Err(Refusal::Leverage { against: scan("y") }));
}

#[test]
fn men_and_women_and_everyone_with_a_few_of_unknown_sex() {
    for unknown in [1, 10] {
        let mut sites = six_sites();
        sites.cohort.blank("sex", |_, site, person| person * 6 + site < unknown);
        sites.cohort.blank("y", |r, _, person| person > 5 && r.chance(0.1));
        let everyone = Scan { covariates: vec!["age".into()], ..Scan::of("y") };
        sites.admit(&everyone.clone().of_sex(0.0)).unwrap();
        sites.admit(&Scan { outcome: "height".into(), ..everyone.clone() }).unwrap();
        sites.admit(&everyone).unwrap();
        let refusal = sites.admit(&everyone.of_sex(1.0)).unwrap_err();
        assert!(refusal.to_string().contains("scans y, y"), "{refusal}");
    }
}

#[test]
fn a_disease_and_its_two_subtypes_with_one_case_of_neither() {
    let mut sites = six_sites();
    for (name, rest) in [("early", 0..1), ("late", 1..2), ("any", 0..2)] {
        sites.cohort.add(name, |_, _, person| rest.contains(&(person % 9)).into());
    }
    *sites.value("any", 2, 5) = 1.0;
    sites.admit(&Scan::of("early")).unwrap();
    sites.admit(&Scan::of("any")).unwrap();
    assert!(matches!(
        sites.admit(&Scan::of("late")),
        Err(Refusal::Leverage { against: Against::Scans(_) })
    ));
}

#[test]
fn three_traits_whose_lacking_sites_leave_one_over() {
    let mut cohort = Cohort::new(&[600; 12], 3);
    for (name, lacking) in [("a", 0..3), ("b", 3..6), ("c", 0..7)] {
        cohort.add(name, |r, _, _| r.normal());
        cohort.blank(name, |_, site, _| lacking.contains(&site));
    }
    let mut sites = Sites::new(cohort, DisclosureThresholds::default());
    sites.admit(&Scan::of("a")).unwrap();
    sites.admit(&Scan::of("b")).unwrap();
    assert!(matches!(
        sites.admit(&Scan::of("c")),
        Err(Refusal::SiteShare { against: Against::Scans(_), .. })
    ));
}

#[test]
fn dropping_a_group_that_holds_one_case() {
    let mut sites = six_sites();
    sites.cohort.add("rare", |_, site, person| f64::from(person < [9, 9, 9, 1, 0, 0][site]));
    let rare = Scan { site_intercepts: false, covariates: vec!["age".into()], ..Scan::of("rare") };
    sites.admit(&rare).unwrap();
    sites.present = sites.groups[0].clone();
    let exposed = Refusal::ExposesGroup { against: scan("rare"), sites: sites.groups[1].clone() };
    assert_eq!(sites.admit(&rare), Err(exposed));
    sites.admit(&Scan::of("y")).unwrap();
}

#[test]
fn a_variant_at_which_two_scans_differ_by_one_person_is_withheld() {
    let mut sites = six_sites();
    sites.freeze(&[vec![], vec![0, 1, 2], vec![0], vec![4, 5], vec![0, 1]]).unwrap();
    let allowed = |sites: &mut Sites, outcome| {
        let admission = sites.admit(&Scan::of(outcome)).unwrap();
        [0, 1, 2, 3, 4].map(|variant| admission.allows(sites.census.as_ref().unwrap(), variant))
    };
    assert_eq!(allowed(&mut sites, "y"), [true; 5]);
    sites.copy("y", "fewer", |site, person| person < [150, 150, 150, 1, 0, 0][site]);
    assert_eq!(allowed(&mut sites, "fewer"), [true, false, true, true, false]);
    assert_eq!(allowed(&mut sites, "fewer"), [true, false, true, true, false]);
    assert_eq!(allowed(&mut sites, "height"), [true; 5], "what was never opened bars nothing");
}

#[test]
fn a_freeze_with_one_more_person() {
    let mut sites = six_sites();
    sites.admit(&Scan::of("y")).unwrap();
    let mut grow = |sites_that_grow: usize, people: usize| {
        for site in &mut sites.cohort.sites[..sites_that_grow] {
            for _ in 0..people {
                site.people.insert(0, format!("new{}", site.people.len()));
                let random = &mut sites.cohort.random;
                let mut any =
                    |values: &[f64]| values[(random.uniform() * values.len() as f64) as usize];
                site.columns.values_mut().for_each(|values| values.insert(0, any(values)));
            }
        }
        sites.freeze(&[vec![]])
    };
    assert!(matches!(grow(1, 1), Err(Refusal::FewPeopleDiffer { .. })));
    assert_eq!(grow(4, 100), Ok(()));
    sites.admit(&Scan::of("y")).unwrap();
    // The old scan is still known person by person, though everyone has moved in the files.
    sites.copy("y", "old_but_one", |site, person| site < 4 && person <= 100);
    let refusal = sites.admit(&Scan::of("old_but_one")).unwrap_err();
    assert!(matches!(refusal, Refusal::FewPeopleDiffer { .. }), "{refusal}");
}

#[test]
fn with_more_patterns_than_numbers_the_rest_pass_only_if_any_such_set_would() {
    let mut cohort = Cohort::new(&[400; 16], 4);
    cohort.add("y", |r, _, _| r.normal());
    let mut sites = Sites::new(cohort, DisclosureThresholds::default());
    // Every set of sites, so those that lack few come after the numbers have run out.
    let lacking = |held: u32| (0..16).filter(|site| held >> site & 1 == 0).collect();
    sites.freeze(&(0..1 << 16).map(lacking).collect::<Vec<_>>()).unwrap();
    let allowed = |sites: &mut Sites, outcome: &str| {
        let admission = sites.admit(&Scan { covariates: Vec::new(), ..Scan::of(outcome) }).unwrap();
        [0xffff, 0xfffe, 0xffe0].map(|held| admission.allows(sites.census.as_ref().unwrap(), held))
    };
    assert_eq!(allowed(&mut sites, "y"), [true; 3]);
    sites.copy(
        "y",
        "fewer",
        |site, person| if site < 5 { person < 100 } else { site + person == 5 },
    );
    assert_eq!(allowed(&mut sites, "fewer"), [true, true, false]);
}

#[test]
fn a_complete_trait_that_three_sites_lack_needs_all_three_to_hold_a_variant() {
    let mut cohort = Cohort::new(&[1500; 9], 5);
    cohort.add("y", |r, _, _| r.normal());
    cohort.blank("y", |_, site, _| site < 3);
    let mut sites = Sites::new(cohort, DisclosureThresholds::default());
    sites
        .freeze(&[vec![3], vec![4, 5], vec![6, 7, 8], vec![0], vec![1, 8], vec![0, 1, 2]])
        .unwrap();
    let admission = sites.admit(&Scan::of("y")).unwrap();
    let allowed = [0, 1, 2, 3, 4, 5].map(|v| admission.allows(sites.census.as_ref().unwrap(), v));
    assert_eq!(allowed, [true, true, true, false, false, true]);
}

#[test]
fn a_scan_that_would_only_just_pass_is_refused_before_it_bars_others() {
    let mut sites = six_sites();
    // 3,000 of the 3,035 who are left out are at one site, a share of 0.988.
    sites.copy("height", "patchy", |site, person| site == 0 || person < 7);
    let refusal = sites.admit(&Scan::of("patchy")).unwrap_err();
    assert!(matches!(refusal, Refusal::SiteShare { against: Against::Everyone, .. }), "{refusal}");
    sites.admit(&Scan::of("y")).unwrap();
}
