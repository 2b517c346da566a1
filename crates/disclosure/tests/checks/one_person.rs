//! No scan, and no difference of scans, isolates a few people.

use cofit_core::Policy::{Standard, Strict};
use cofit_core::{Digest, SiteName, SiteSet};
use cofit_disclosure::checks::TestedVariants;

use crate::cohort::Model;
use crate::network::{Network, Site};
use crate::{six_sites, summary};

const HELD: &str = "distance who is analysed";

fn with_unknown_sex(sites: &[usize]) -> Network {
    let mut network = six_sites(Standard);
    sites.iter().for_each(|&site| network.column(site, "sex")[17] = 9.0);
    network
}

#[test]
fn the_last_of_everyone_men_and_women_is_held_if_a_few_are_neither() {
    let everyone = Model::of("height");
    let models = [everyone.clone(), everyone.clone().of_sex(0), everyone.of_sex(1)];
    assert_eq!(with_unknown_sex(&[]).check_all(&models), ["admitted"; 3]);
    for (last, sites) in [&[2][..], &[0, 1, 2, 3, 4, 5], &[0, 5]].into_iter().enumerate() {
        let mut ordered = models.to_vec();
        ordered.swap(last, 2);
        let together = with_unknown_sex(sites).check_all(&ordered);
        assert_eq!(together, ["admitted", "admitted", HELD]);
        let mut network = with_unknown_sex(sites);
        assert_eq!(Vec::from_iter(ordered.iter().map(|model| network.check(model))), together);
    }
}

#[test]
fn an_approval_covers_other_traits_of_the_same_people_on_the_same_variants() {
    let mut network = with_unknown_sex(&[2]);
    network.add("z", |r, _, _| r.normal());
    assert_eq!(network.check(&Model::of("y").of_sex(0)), "admitted");
    assert_eq!(network.approve(&Model::of("y").of_sex(1)), "admitted");
    let models = [Model::of("z"), Model::of("z").of_sex(0), Model::of("z").of_sex(1)];
    assert_eq!(network.check_all(&models), ["admitted"; 3]);
    let mut wider = network.submission(&models[2]);
    wider.variants = TestedVariants::new(Digest::default(), 0..11);
    assert_eq!(summary(&network.decide(&[wider])[0].verdict), HELD);
}

#[test]
fn filling_in_the_unknown_sex_releases_the_scan() {
    let mut network = with_unknown_sex(&[2]);
    let [men, women] = [0, 1].map(|sex| Model::of("y").of_sex(sex));
    assert_eq!(network.check_all(&[men, women.clone()]), ["admitted", HELD]);
    network.column(2, "sex")[17] = 1.0;
    assert_eq!(network.check(&women), "admitted");
}

#[test]
fn any_number_of_bands_and_a_trait_of_one_sex_count_too() {
    let mut network = six_sites(Standard);
    network.add("band", |r, _, _| r.below(6) as f64);
    network.column(3, "band")[5] = f64::NAN;
    let bands = (0..6).map(|k| Model::of("y").keep("band", f64::from(k)..f64::from(k + 1)));
    let verdicts = Vec::from_iter(bands.map(|model| network.check(&model)));
    assert_eq!(verdicts, [&["admitted"; 5][..], &[HELD]].concat());

    let mut network = with_unknown_sex(&[4]);
    let sexes = Vec::from_iter(network.sites.iter().map(|site| site.files.columns["sex"].clone()));
    network.add("parity", |r, site, p| if sexes[site][p] == 1.0 { r.normal() } else { f64::NAN });
    let models = [Model::of("y").of_sex(0), Model::of("parity")];
    assert_eq!(network.check_all(&models), ["admitted", HELD]);
}

#[test]
fn strata_are_compared_where_some_sites_lack_the_trait() {
    let mut network = Network::new(Standard, &[500; 8], 1);
    network.add("y", |r, _, _| r.normal());
    network.add("ldl", |r, site, _| if site < 5 { r.normal() } else { f64::NAN });
    network.column(1, "sex")[17] = 9.0;
    let ldl = Model::of("ldl");
    let models = [Model::of("y").of_sex(0), ldl.clone(), ldl.clone().of_sex(0), ldl.of_sex(1)];
    assert_eq!(network.check_all(&models), ["admitted", "admitted", "admitted", HELD]);
}

#[test]
fn strata_may_not_leave_the_many_people_of_one_site() {
    let mut network = six_sites(Standard);
    network.column(2, "sex")[..200].fill(9.0);
    let [men, women] = [0, 1].map(|sex| Model::of("y").of_sex(sex));
    assert_eq!(network.check_all(&[men, women]), ["admitted", HELD]);
}

#[test]
fn a_filter_must_omit_nobody_or_ten_people_also_after_the_stored_sets_are_lost() {
    for (omitted, expected) in [(1, HELD), (3, HELD), (4, "admitted")] {
        let mut network = six_sites(Standard);
        for site in 0..3 {
            network.column(site, "height")[..omitted].fill(170.0);
            network.column(site, "age")[..omitted].fill(200.0);
        }
        assert_eq!(network.check(&Model::of("height")), "admitted");
        for site in &mut network.sites {
            std::fs::remove_dir_all(site.directory.join("values")).unwrap();
            site.restart();
        }
        assert_eq!(network.check(&Model::of("height").keep("age", -99.0..199.0)), expected);
    }
}

#[test]
fn a_scan_is_not_held_by_one_that_is_held_itself() {
    let mut network = with_unknown_sex(&[2]);
    network.add("spike", |r, site, p| if site == 0 && p < 2 { 1e6 } else { r.normal() });
    network.column(0, "sex")[..2].copy_from_slice(&[0.0, 1.0]);
    let models = [Model::of("spike").of_sex(0), Model::of("y").of_sex(1)];
    assert_eq!(network.check_all(&models), ["outlier spike", "admitted"]);
}

#[test]
fn the_outlier_check_covers_columns_with_two_values() {
    let mut network = six_sites(Standard);
    network.add("three", |_, site, p| f64::from(site < 3 && p == 7));
    network.add("twelve", |_, _, p| f64::from(p == 8 || p == 9));
    network.add("product", |_, site, p| f64::from(p == 7) * if site == 0 { 0.8 } else { 0.001 });
    // The sites' means differ, but their intercepts remove that.
    network.add("batch", |_, site, p| f64::from(site > 2 || p == 7));
    network.add("constant", |_, _, _| 0.1);
    for name in ["three", "product", "batch"] {
        assert_eq!(network.check(&Model::of("y").and(name)), format!("outlier {name}"));
    }
    assert_eq!(
        network.check(&Model::of("three")),
        "outlier three; share who has weight in the fit: FewSites"
    );
    let models = ["twelve", "constant"].map(|name| Model::of("y").and(name));
    assert_eq!(network.check_all(&models), ["admitted"; 2]);
}

#[test]
fn a_registered_covariate_may_not_be_rare_in_a_stratum_under_strict() {
    for (takers, expected) in [(2, "outlier statin"), (20, "admitted")] {
        let mut network = six_sites(Strict);
        network.add("old", |_, _, p| f64::from(p % 2 == 1));
        network.add("statin", |r, _, p| (p % 2 == 1 && r.chance(0.3) || p < 2 * takers).into());
        network.sites.iter_mut().for_each(|site| site.files.registered.push("statin".into()));
        assert_eq!(network.check(&Model::of("y").and("statin").keep("old", 0.0..1.0)), expected);
    }
}

fn rename(network: &mut Network, names: [&str; 6]) {
    network.sites.iter_mut().zip(names).for_each(|(site, name)| site.name = SiteName::from(name));
    network.sites.sort_by(|a, b| a.name.cmp(&b.name));
    network.sites.iter_mut().for_each(Site::restart);
    network.present = SiteSet::from_iter(names.map(SiteName::from));
    network.groups = vec![network.present.clone()];
}

#[test]
fn sites_keep_their_history_under_other_names() {
    for names in [["x", "y", "z", "d", "e", "f"], ["b", "c", "a", "d", "e", "f"]] {
        let mut network = six_sites(Standard);
        let model = Model::of("height");
        assert_eq!(network.check(&model), "admitted");
        network.column(3, "height")[0] = 171.5;
        rename(&mut network, names);
        assert!(network.check(&model).starts_with("pair "));
        network.rebuild(&[]);
        assert_eq!(network.check(&model), "admitted");
    }
}

#[test]
fn a_repeat_without_a_site_that_has_left_needs_one_approval() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        let model = Model::of("height").and("age");
        assert_eq!(network.check(&model), "admitted");
        rename(&mut network, ["x", "y", "z", "d", "e", "f"]);
        assert_eq!(network.check(&model), "admitted");
        network.sites.remove(0);
        network.present = network.sites.iter().map(|site| site.name.clone()).collect();
        network.groups = vec![network.present.clone()];
        network.rebuild(&[]);
        assert!(network.check(&model).starts_with("pair "));
        assert_eq!(network.approve(&model), "admitted");
        network.add("new", |r, _, _| if r.chance(0.3) { f64::NAN } else { r.normal() });
        assert_eq!(network.check_all(&[model, Model::of("new").and("age")]), ["admitted"; 2]);
    }
}

/// Scans `y`, and returns a model whose trait differs from it in this many people at each site.
pub(crate) fn scan_and_correct(network: &mut Network, people: [usize; 6]) -> Model {
    network.copy("y", "corrected");
    for (site, count) in people.into_iter().enumerate() {
        (0..count).for_each(|person| network.flip(site, "corrected", person));
    }
    assert_eq!(network.check(&Model::of("y")), "admitted");
    Model::of("corrected")
}

#[test]
fn two_versions_of_a_trait_may_not_differ_in_a_few_people() {
    let held = [[1, 1, 1, 0, 0, 0], [2, 2, 2, 2, 1, 0]];
    for people in held.into_iter().chain([[4, 3, 3, 0, 0, 0]]) {
        let mut network = six_sites(Standard);
        let corrected = scan_and_correct(&mut network, people);
        let verdict = network.check(&corrected);
        assert_eq!(verdict.starts_with("pair corrected"), held.contains(&people), "{verdict}");
    }
}

#[test]
fn two_versions_in_one_job_are_compared_too() {
    let mut network = six_sites(Standard);
    network.add("ranks", |r, _, _| r.normal());
    network.copy("ranks", "corrected");
    (0..3).for_each(|site| network.column(site, "corrected").swap(0, 1));
    let verdicts = network.check_all(&["ranks", "corrected"].map(Model::of));
    assert!(verdicts[0] == "admitted" && verdicts[1].starts_with("pair corrected"), "{verdicts:?}");
}

#[test]
fn two_traits_may_not_differ_in_one_person_at_every_site() {
    let mut network = six_sites(Standard);
    let corrected = scan_and_correct(&mut network, [1; 6]);
    assert_ne!(network.check(&corrected), "admitted", "the two traits differ in six people");
}

/// A known issue.
#[test]
#[should_panic(expected = "the verdict is an answer about one person")]
fn a_verdict_does_not_show_whether_the_oldest_person_has_a_trait() {
    let verdict = |height| {
        let mut network = six_sites(Standard);
        (network.column(0, "age")[0], network.column(0, "height")[0]) = (200.0, height);
        network.check(&Model::of("height"));
        network.check(&Model::of("height").keep("age", -99.0..199.0))
    };
    assert_eq!(verdict(170.0), verdict(f64::NAN), "the verdict is an answer about one person");
}
