//! The coordinator tries to fill a gateway's memory.

use cofit_protocol::site::{EpochId, Job, ToSite};

use crate::liar::{Epoch, Liar};
use crate::run;
use crate::world::{COMMON, SITES};

#[test]
fn a_replayed_freeze_request_runs_only_so_often_at_once() {
    run(None, async {
        let (mut liar, epoch, plan) = Liar::planned().await;
        let (alone, job) =
            (Epoch { sites: &SITES[..1], ..epoch }, Job::Freeze(Box::new(liar.freeze_request())));
        let tickets: Vec<_> = (0..100).map(|_| liar.start(alone, job.clone())).collect();
        assert_eq!(liar.hear("a", tickets[99]).await.err().unwrap(), "too many jobs");
        liar.run(epoch, plan.batch(COMMON)).await.unwrap();
    });
}

#[test]
fn epochs_are_bounded_and_their_refusals_short() {
    run(None, async {
        let (mut liar, ..) = Liar::frozen().await;
        let crowd = (0..100_000).map(|number| number.to_string().as_str().into()).collect();
        liar.tell(&["a"], &ToSite::Propose(EpochId(999), crowd));
        assert!(liar.hear("a", EpochId(999)).await.err().unwrap().len() < 4000);

        (1000..1300).map(EpochId).for_each(|ticket| {
            liar.tell(&["a"], &ToSite::Propose(ticket, crate::world::site_set(&SITES)))
        });
        assert_eq!(liar.hear("a", EpochId(1299)).await.err().unwrap(), "too many epochs");
    });
}
