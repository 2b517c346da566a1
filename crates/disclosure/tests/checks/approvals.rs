//! Approvals, consents, rebuilds, freezes and scans on some of the groups.

use cofit_core::Digest;
use cofit_core::Policy::{Standard, Strict};
use cofit_disclosure::checks::{
    CheckVerdict, FreezeVerdict, GenotypeDigests, Hold, TestedVariants, accept_freeze, rebuild,
};

use crate::cohort::Model;
use crate::network::{Network, approved};
use crate::{sites, six_sites, summary};

fn two_groups() -> Network {
    let mut network = six_sites(Standard);
    network.groups = vec![sites("abc"), sites("def")];
    network
}

#[test]
fn an_approved_scan_waits_for_the_site_it_singles_out_whose_consent_then_lasts() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        network.add("other", |r, _, _| r.chance(0.4).into());
        ["y", "other"].iter().for_each(|name| network.column(4, name).fill(f64::NAN));
        network.sites.iter_mut().for_each(|site| site.consents = false);
        assert_eq!(network.approve(&Model::of("y")), "consent e; absent ");
        network.sites[4].consents = true;
        assert_eq!(network.approve(&Model::of("y")), "admitted");
        assert_eq!(network.check(&Model::of("y").and("age")), "admitted");

        network
            .sites
            .iter_mut()
            .for_each(|site| (site.consents, site.files.withdrawn[0]) = (true, true));
        network.rebuild(&[]);
        assert_eq!(network.check_all(&[Model::of("y"), Model::of("other")]), ["admitted"; 2]);
        network.column(3, "other").fill(f64::NAN);
        assert!(network.check(&Model::of("other")).starts_with("pair"));
    }
}

#[test]
fn an_approval_lapses_if_any_site_changes_its_data() {
    let mut network = six_sites(Standard);
    network.column(4, "y").fill(f64::NAN);
    let submission = network.submission(&Model::of("y"));
    let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
    network.sites[0].files.withdrawn[0] = true;
    let again = network.decide(&[approved(&submission, &hold)]).remove(0);
    assert!(matches!(again.verdict, CheckVerdict::Held(Hold { approval_lapsed: true, .. })));
    assert_eq!(summary(&network.decide(&[approved(&submission, &again)])[0].verdict), "admitted");
}

#[test]
fn a_tiny_scan_runs_once_approved_and_consented_to() {
    let mut network = six_sites(Strict);
    network.add("clinic", |_, site, person| f64::from(site == 1 && person < 8));
    let tiny = Model::of("age").keep("clinic", 1.0..2.0);
    network.sites[1].consents = false;
    let mut submission = network.submission(&tiny);
    for check in ["size", "pair who is analysed: Zero"] {
        let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
        assert_eq!(summary(&hold.verdict), check);
        submission = approved(&submission, &hold);
    }
    let submission = [submission];
    assert_eq!(summary(&network.decide(&submission)[0].verdict), "consent b; absent ");
    network.sites[1].consents = true;
    let hold = network.decide(&submission).remove(0);
    assert_eq!(summary(&hold.verdict), "outlier age");
    assert_eq!(summary(&network.decide(&[approved(&submission[0], &hold)])[0].verdict), "admitted");
}

#[test]
fn approved_outliers_stay_approved_in_repeats_and_in_a_rerun_without_a_group() {
    let mut network = two_groups();
    network.column(0, "height")[0] = 17000.0;
    let mut submission = network.submission(&Model::of("height"));
    let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
    assert_eq!(summary(&network.decide(&[approved(&submission, &hold)])[0].verdict), "admitted");
    assert_eq!(network.check(&Model::of("height").and("sex")), "admitted");
    (network.present, submission.scan.sites) = (sites("abc"), sites("abc"));
    assert_eq!(network.check(&Model::of("height")), "outlier height");
    assert_eq!(summary(&network.decide(&[submission])[0].verdict), "admitted");
}

#[test]
fn under_strict_an_approved_outlier_needs_no_second_approval_in_a_stratum_but_a_new_one_does() {
    let mut network = six_sites(Strict);
    network.add("score", |r, _, _| r.normal());
    network.add("half", |_, _, person| (person % 2) as f64);
    network.column(0, "score")[0] = 20.0;
    assert_eq!(network.approve(&Model::of("score")), "admitted");
    assert_eq!(network.check(&Model::of("score").keep("half", 0.0..1.0)), "admitted");
    network.add("third", |_, _, person| (person % 3) as f64);
    network.column(1, "score")[0] = 20.0;
    assert_eq!(network.check(&Model::of("score").keep("third", 0.0..1.0)), "outlier score");
}

#[test]
fn a_scan_on_one_group_needs_the_consent_of_two_absent_sites_that_it_singles_out() {
    let mut network = two_groups();
    network.column(5, "height").fill(f64::NAN);
    assert_eq!(network.check_all(&[Model::of("y"), Model::of("height")]), ["admitted"; 2]);
    network.present = sites("abc");
    assert_eq!(network.check(&Model::of("y")), "admitted");
    let submission = network.submission(&Model::of("height"));
    let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
    assert_eq!(summary(&hold.verdict), "pair who is analysed: scan2");

    let submission = [approved(&submission, &hold)];
    assert_eq!(summary(&network.decide(&submission)[0].verdict), "consent ; absent d,e,f");
    network.present = sites("abcdef");
    network.sites[3].consents = false;
    assert_eq!(summary(&network.decide(&submission)[0].verdict), "consent d; absent ");
    network.sites[3].consents = true;
    assert_eq!(summary(&network.decide(&submission)[0].verdict), "admitted");
}

#[test]
fn a_site_that_has_left_needs_an_approval_and_one_that_joins_needs_a_rebuild() {
    let mut network = six_sites(Standard);
    for (members, needs_rebuild) in [("abcde", false), ("abcd", false), ("abcdf", true)] {
        (network.present, network.groups) = (sites(members), vec![sites(members)]);
        if needs_rebuild {
            assert!(network.check(&Model::of("y")).starts_with("pair"));
            assert_eq!(network.rebuild(&[]).accepted, sites("f"));
        } else if members == "abcd" {
            assert_eq!(network.check(&Model::of("y")), "pair who is analysed: scan1");
            assert_eq!(network.approve(&Model::of("y")), "admitted");
        }
        assert_eq!(network.check(&Model::of("y")), "admitted");
    }
}

#[test]
fn a_replayed_rebuild_accepts_no_later_change() {
    let mut network = six_sites(Standard);
    assert_eq!(network.check(&Model::of("y")), "admitted");
    let replay = |network: &mut Network| {
        network.run(async |consortium, site, sum| {
            rebuild(
                consortium,
                &mut site.history,
                &site.files,
                Digest::default(),
                || true,
                Default::default(),
                sum,
            )
            .await
        })
    };
    let first = replay(&mut network).unwrap();
    network.flip(0, "y", 0);
    assert_eq!(replay(&mut network).unwrap(), first);
    assert_eq!(network.check(&Model::of("y")), "pair y: scan1");
}

#[test]
fn scans_that_a_rebuild_carries_over_are_compared_with_later_ones() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        let earlier = [network.submission(&Model::of("height").and("age")).scan];
        assert!(!network.sites[0].history.carried_over());
        network.rebuild(&earlier);
        assert!(network.sites[0].history.carried_over());
        assert_eq!(network.check(&Model::of("height")), "admitted");
        network.column(0, "height")[..5].fill(180.0);
        assert!(network.check(&Model::of("height")).starts_with("pair"));
    }
}

#[test]
fn a_first_rebuild_without_one_of_a_scans_groups_does_not_carry_it_over() {
    let mut network = two_groups();
    let earlier = [network.submission(&Model::of("y")).scan];
    network.present = sites("abc");
    network.rebuild(&earlier);
    assert!(!network.sites[0].history.carried_over());
}

#[test]
fn a_freeze_that_changes_genotypes_needs_an_approver_and_that_sites_consent() {
    let freeze = |network: &mut Network, version: u8, is_approved| {
        let verdict = network.run(async |consortium, site, sum| {
            let current = Digest([if site.files.index == 2 { version } else { 0 }; 32]);
            let store = GenotypeDigests { current, without_fids: Digest([9; 32]) };
            accept_freeze(consortium, &mut site.history, store, is_approved, site.consents, sum)
                .await
        });
        verdict.unwrap()
    };
    let network = &mut six_sites(Standard);
    network.sites.iter_mut().for_each(|site| site.consents = false);
    assert!(matches!(freeze(network, 0, false), FreezeVerdict::Accepted(Some(_))));
    assert_eq!(freeze(network, 1, false), FreezeVerdict::NeedsApproval { changed: sites("c") });
    assert_eq!(freeze(network, 1, true), FreezeVerdict::NeedsConsent { sites: sites("c") });
    network.sites[2].consents = true;
    assert!(matches!(freeze(network, 1, true), FreezeVerdict::Accepted(Some(_))));
    assert_eq!(freeze(network, 1, false), FreezeVerdict::Accepted(None));
    network.present = sites("abcde");
    assert_eq!(freeze(network, 1, false), FreezeVerdict::NeedsApproval { changed: sites("f") });
}

#[test]
fn the_first_freeze_with_fids_needs_no_approval_and_records_them() {
    let network = &mut six_sites(Standard);
    let mut freeze = |current: u8| {
        let store =
            GenotypeDigests { current: Digest([current; 32]), without_fids: Digest([0; 32]) };
        let verdict = network.run(async |consortium, site, sum| {
            accept_freeze(consortium, &mut site.history, store, false, false, sum).await
        });
        verdict.unwrap()
    };
    // This records what an earlier release did.
    freeze(0);
    assert!(matches!(freeze(1), FreezeVerdict::Accepted(Some(_))));
    assert_eq!(freeze(2), FreezeVerdict::NeedsApproval { changed: sites("abcdef") });
}

#[test]
fn a_pair_at_a_further_site_needs_an_approval_of_its_own() {
    let mut network = six_sites(Standard);
    network.rules.min_group_size = 3;
    [3, 4].iter().for_each(|&site| network.column(site, "y").fill(f64::NAN));
    network.copy("y", "less");
    network.column(0, "less")[3] = f64::NAN;
    let [first, less] = ["y", "less"].map(|name| network.submission(&Model::of(name)));
    let once = approved(&first, &network.decide(&[first.clone(), less.clone()])[0]);
    let again = network.decide(std::slice::from_ref(&once)).remove(0);
    let cause = summary(&again.verdict);
    assert!(cause.starts_with("pair") && cause.ends_with(&less.scan.id), "{cause}");
    let twice = [approved(&once, &again)];
    network.sites[0].consents = false;
    assert_eq!(summary(&network.decide(&twice)[0].verdict), "consent a; absent ");
    network.sites[0].consents = true;
    assert_eq!(summary(&network.decide(&twice)[0].verdict), "admitted");
}

#[test]
fn traits_with_gaps_at_different_sites_need_one_approval_each() {
    for together in [1, 3] {
        let mut network = six_sites(Standard);
        let held = [("p", 0, 3), ("q", 4, 1200), ("r", 5, 900)].map(|(name, site, missing)| {
            network.add(name, |r, _, _| r.chance(0.4).into());
            network.column(site, name)[..missing].fill(f64::NAN);
            let submission = network.submission(&Model::of(name).and("age"));
            approved(&submission, &network.decide(std::slice::from_ref(&submission))[0])
        });
        assert_eq!(network.check(&Model::of("y").and("age")), "admitted");
        for decision in held.chunks(together).flat_map(|job| network.decide(job)) {
            assert_eq!(summary(&decision.verdict), "admitted");
        }
    }
}

#[test]
fn a_consent_covers_only_the_variants_that_were_approved() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        network.add("bmi", |r, _, _| r.normal());
        network.column(0, "bmi")[7] = f64::NAN;
        assert_eq!(network.check(&Model::of("y")), "admitted");
        let mut one = network.submission(&Model::of("bmi"));
        one.variants = TestedVariants::new(Digest::default(), [3]);
        let hold = network.decide(std::slice::from_ref(&one)).remove(0);
        assert_eq!(summary(&network.decide(&[approved(&one, &hold)])[0].verdict), "admitted");

        one.scan.id = "repeat".into();
        assert_eq!(summary(&network.decide(&[one])[0].verdict), "admitted");
        assert_eq!(network.check(&Model::of("y")), "admitted");
        assert!(network.check(&Model::of("bmi")).starts_with("pair"));
        assert_eq!(network.approve(&Model::of("bmi")), "admitted");
        assert_eq!(network.check(&Model::of("bmi")), "admitted");
    }
}

#[test]
fn an_approval_stands_for_a_former_site_only_at_its_own_variants() {
    let mut network = six_sites(Standard);
    assert_eq!(network.check(&Model::of("y")), "admitted");
    (network.present, network.groups) = (sites("abcde"), vec![sites("abcde")]);
    let mut one = network.submission(&Model::of("y"));
    one.variants = TestedVariants::new(Digest::default(), [3]);
    let hold = network.decide(std::slice::from_ref(&one)).remove(0);
    assert_eq!(summary(&network.decide(&[approved(&one, &hold)])[0].verdict), "admitted");
    assert_eq!(network.approve(&Model::of("y")), "admitted");
    assert_eq!(network.check(&Model::of("y")), "admitted");
}

#[test]
fn two_scans_that_are_held_for_one_site_need_an_approval_of_their_own_difference() {
    let mut network = six_sites(Standard);
    network.column(0, "y")[..500].fill(f64::NAN);
    network.copy("y", "less");
    network.column(0, "less")[600] = f64::NAN;
    let text = |verdict: &CheckVerdict| match verdict {
        CheckVerdict::Held(hold) => hold.to_string(),
        other => summary(other),
    };
    let both = ["y", "less"].map(|name| {
        let submission = network.submission(&Model::of(name));
        let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
        assert!(!text(&hold.verdict).contains("under ten"));
        approved(&submission, &hold)
    });
    let decisions = network.decide(&both);
    assert_eq!(text(&decisions[0].verdict), "admitted");
    let hold = text(&decisions[1].verdict);
    assert!(hold.contains("from scan scan1 (who is analysed), perhaps in under ten"), "{hold}");
    assert_eq!(text(&network.decide(&[approved(&both[1], &decisions[1])])[0].verdict), "admitted");
}

#[test]
fn a_correction_at_each_of_three_sites_needs_a_rebuild() {
    let mut network = six_sites(Standard);
    assert_eq!(network.check(&Model::of("y")), "admitted");
    (0..3).for_each(|site| network.flip(site, "y", 7));
    assert!(network.check(&Model::of("y")).starts_with("pair y: Version"));
    network.rebuild(&[]);
    assert_eq!(network.check(&Model::of("y")), "admitted");
}

#[test]
fn corrections_at_every_site_need_a_rebuild_unless_they_are_of_ten_people() {
    for (name, people) in [("y", 1), ("y", 2), ("smoker", 1), ("sex", 1), ("smoker", 2)] {
        let (mut network, model) = (six_sites(Standard), Model::of("y").and("smoker").and("sex"));
        network.add("smoker", |r, _, _| r.chance(0.2).into());
        assert_eq!(network.check(&model), "admitted");
        (0..6 * people).for_each(|at| network.flip(at % 6, name, at));
        assert_eq!(
            network.check(&model).starts_with(&format!("pair {name}: Version")),
            people == 1
        );
        network.rebuild(&[]);
        assert_eq!(network.check(&model), "admitted");
    }
}
