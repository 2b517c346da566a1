//! A coordinator asks a keeper to delete rows that no approver has retired, or that are in no archive.

use std::slice::from_ref;
use std::time::{Duration, UNIX_EPOCH};

use cofit_archive::ArchivedScan;
use cofit_core::Digest;
use cofit_ledger::{Ledger, MemoryLedger};
use cofit_protocol::keeping::{KeeperReply, KeeperRequest, RowSet, SentBatch};
use cofit_protocol::retirement::Retirement;
use cofit_protocol::{ScanId, Signed};

use crate::attacker::MaliciousCoordinator;
use crate::run;
use crate::testbed::{SITES, Testbed, identity};

/// Counts the sites' copies of a body.
async fn copies(attacker: &mut MaliciousCoordinator, digest: Digest) -> usize {
    let replies = attacker.ask_keepers(KeeperRequest::Fetch(vec![digest])).await;
    replies.iter().filter(|it| matches!(it, KeeperReply::Bodies(all) if all[0].is_some())).count()
}

#[test]
fn a_keeper_deletes_only_what_an_approver_has_just_retired_and_its_own_archive_has() {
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
        let own_archives = SITES.map(|site| testbed.path(site, "archive"));
        let mut attacker = MaliciousCoordinator::new(testbed).await;
        let before = copies(&mut attacker, bodies[0].1).await;
        assert!(before >= 5);

        let (root, archives) = (Retirement::root_of(&scan, &bodies), vec!["a".into(), "b".into()]);
        let retirement = Retirement { scan: scan.clone(), step: 0, root, archives };
        let signed_by = |name| Signed::new(retirement.clone(), &identity(name));
        let (approver, long_ago) = (identity("approver"), UNIX_EPOCH + Duration::from_secs(1));
        let one_archive = Retirement { archives: vec!["a".into(); 2], ..retirement.clone() };
        let listing = |list: &[_]| {
            let root = Retirement::root_of(&scan, list);
            Signed::new(Retirement { root, ..retirement.clone() }, &approver)
        };
        let renumbered = Vec::from_iter(bodies.iter().map(|&(at, digest)| (at + 1, digest)));
        let renamed = ScanId(format!("../{scan}"));
        let root = Retirement::root_of(&renamed, &bodies);
        let renamed = Retirement { scan: renamed, root, ..retirement.clone() };

        // No site has an archive yet, so even the approver's word deletes nothing.
        let genuine = KeeperRequest::Retire(signed_by("approver").into(), bodies.clone());
        attacker.ask_keepers(genuine.clone()).await;
        assert_eq!(copies(&mut attacker, bodies[0].1).await, before);
        own_archives.iter().for_each(|folder| std::fs::create_dir(folder).unwrap());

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
            ("of another scan's rows", listing(&others), others.clone()),
            ("with other numbers", listing(&renumbered), renumbered.clone()),
            ("under another name", Signed::new(renamed, &approver), bodies.clone()),
        ] {
            let replies =
                attacker.ask_keepers(KeeperRequest::Retire(retirement.into(), list)).await;
            assert!(replies.iter().all(|it| matches!(it, KeeperReply::Refused)), "{what}");
            assert_eq!(copies(&mut attacker, bodies[0].1).await, before, "{what}");
        }
        // The approver's archives do not exist, and the second time the signature is replayed after a recall.
        let folders =
            Vec::from_iter(own_archives.iter().zip(SITES).map(|(it, site)| it.join(site)));
        let open = |folder: &_| ArchivedScan::open(scan.clone(), bodies.clone(), from_ref(folder));
        for _ in 0..2 {
            attacker.ask_keepers(genuine.clone()).await;
            assert_eq!(copies(&mut attacker, bodies[0].1).await, 0);
            let whole =
                Vec::from_iter(folders.iter().filter(|it| open(it).is_whole(&open(it).path(it))));
            assert!(whole.len() >= before);

            let set = RowSet { scan: scan.0.clone(), signers: Digest::default() };
            let recalled = bodies.iter().map(|&listed| {
                let body = open(whole[0]).body(listed).unwrap();
                (set.clone(), vec![(0..=0, SentBatch::Whole(body.into()))])
            });
            attacker.ask_keepers(KeeperRequest::Store(recalled.collect())).await;
            assert!(copies(&mut attacker, bodies[0].1).await >= before);
            whole.iter().for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
        }
        assert!((5..=SITES.len()).contains(&copies(&mut attacker, others[0].1).await));
    });
}
