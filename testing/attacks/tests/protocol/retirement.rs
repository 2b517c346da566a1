//! A coordinator asks a keeper to delete rows that no approver has retired.

use std::time::{Duration, UNIX_EPOCH};

use cofit_core::Digest;
use cofit_ledger::{Ledger, MemoryLedger};
use cofit_protocol::Signed;
use cofit_protocol::keeping::{KeeperReply, KeeperRequest};
use cofit_protocol::retirement::Retirement;

use crate::attacker::MaliciousCoordinator;
use crate::run;
use crate::testbed::{SITES, Testbed, identity};

/// Counts the sites' copies of a body.
async fn copies(attacker: &mut MaliciousCoordinator, digest: Digest) -> usize {
    let replies = attacker.ask_keepers(KeeperRequest::Fetch(vec![digest])).await;
    replies.iter().filter(|it| matches!(it, KeeperReply::Bodies(all) if all[0].is_some())).count()
}

#[test]
fn a_keeper_deletes_only_what_an_approver_has_just_retired() {
    run(None, async {
        let (mut testbed, ledger) = (Testbed::without_admission(), MemoryLedger::new().into());
        testbed.start_sites();
        let coordinator = testbed.honest_coordinator_on(std::sync::Arc::clone(&ledger));
        let mut analyst = testbed.analyst("analyst");
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let mut scans = Vec::new();
        for phenotype in ["height", "disease"] {
            let scan = analyst.submit(testbed.request(freeze, phenotype)).await.unwrap();
            analyst.wait(&scan, |_| {}).await.unwrap();
            let listed = ledger.batch_digests(&scan.0, 0, u64::MAX, usize::MAX).await.unwrap();
            scans.push((scan, Vec::from_iter(listed.iter().map(|(at, it)| (at.sequence, *it)))));
        }
        drop(coordinator);
        let [(scan, bodies), (_, others)] = scans.try_into().unwrap();
        let mut attacker = MaliciousCoordinator::new(testbed).await;
        let before = copies(&mut attacker, bodies[0].1).await;
        assert!(before >= 5);

        let (root, archives) = (Retirement::root_of(&scan, &bodies), vec!["a".into(), "b".into()]);
        let retirement = Retirement { scan: scan.clone(), step: 0, root, archives };
        let signed_by = |name| Signed::new(retirement.clone(), &identity(name));
        let (approver, long_ago) = (identity("approver"), UNIX_EPOCH + Duration::from_secs(1));
        let one_archive = Retirement { archives: vec!["a".into(); 2], ..retirement.clone() };
        let mut redirected = signed_by("approver");
        redirected.body.root = Retirement::root_of(&scan, &others);
        for (what, retirement, list) in [
            ("an analyst's", signed_by("analyst"), bodies.clone()),
            ("the coordinator's", signed_by("coordinator"), bodies.clone()),
            ("a site's", signed_by("a"), bodies.clone()),
            ("expired", Signed::expiring(retirement.clone(), &approver, long_ago), bodies.clone()),
            ("to one archive", Signed::new(one_archive, &approver), bodies.clone()),
            ("of a longer list", signed_by("approver"), [&bodies[..], &others].concat()),
            ("of another root", redirected, others.clone()),
        ] {
            let replies =
                attacker.ask_keepers(KeeperRequest::Retire(retirement.into(), list)).await;
            assert!(replies.iter().all(|it| matches!(it, KeeperReply::Refused)), "{what}");
            assert_eq!(copies(&mut attacker, bodies[0].1).await, before, "{what}");
        }
        attacker
            .ask_keepers(KeeperRequest::Retire(signed_by("approver").into(), bodies.clone()))
            .await;
        assert_eq!(copies(&mut attacker, bodies[0].1).await, 0);
        assert!((5..=SITES.len()).contains(&copies(&mut attacker, others[0].1).await));
    });
}
