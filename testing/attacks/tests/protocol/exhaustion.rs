//! Attacks in which the coordinator tries to exhaust a gateway's memory with jobs and epochs.

use cofit_protocol::site::{EpochId, Reply, ToSite};

use crate::attacker::{Epoch, MaliciousCoordinator};
use crate::run;
use crate::testbed::{COMMON, SITES};

#[test]
fn a_replayed_freeze_request_runs_only_so_often_at_once() {
    run(None, async {
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        let (alone, job) =
            (Epoch { sites: &SITES[..1], ..epoch }, attacker.freeze_job(attacker.freeze_request()));
        let ids: Vec<_> = (0..100).map(|_| attacker.start(alone, job.clone())).collect();
        assert!(matches!(attacker.receive_reply("a", ids[99]).await, Ok(Reply::Busy)));
        attacker.run(epoch, plan.batch(COMMON)).await.unwrap();
    });
}

#[test]
fn epochs_are_bounded_and_their_refusals_short() {
    run(None, async {
        let (mut attacker, ..) = MaliciousCoordinator::frozen().await;
        let huge_site_set = (0..100_000).map(|number| number.to_string().as_str().into()).collect();
        attacker.send_to(&["a"], &ToSite::Propose(EpochId(999), huge_site_set));
        assert!(attacker.receive_reply("a", EpochId(999)).await.err().unwrap().len() < 4000);

        (1000..1300).map(EpochId).for_each(|id| {
            attacker.send_to(&["a"], &ToSite::Propose(id, crate::testbed::site_set(&SITES)))
        });
        assert_eq!(
            attacker.receive_reply("a", EpochId(1299)).await.err().unwrap(),
            "too many epochs"
        );
    });
}
