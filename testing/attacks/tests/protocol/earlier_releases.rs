//! A coordinator presents what the sites signed under an earlier release, whose checks and whose search
//! for separation have since been fixed.

use cofit_core::{Tagged, format};
use cofit_protocol::history::{Basis, Findings, HistoryUpdate};
use cofit_protocol::site::{Job, JobContext};
use cofit_protocol::{Certified, JobRecord, Plan, Verdict};

use crate::attacker::{MaliciousCoordinator, SentContext, signed};
use crate::run;
use crate::testbed::{COMMON, SITES, Testbed, identity};

/// Signs these bytes as a record in `format`.
fn in_format<R: JobRecord>(format: u8, record: &[u8]) -> Certified<R> {
    let digest = R::digest_of(format, record);
    let signatures = Vec::from_iter(SITES.map(|site| identity(site).sign(&digest)));
    let record = serde_bytes::Bytes::new(record);
    Certified::from_bytes(&format::encode(format, &(record, signatures))).unwrap()
}

#[test]
fn an_earlier_admission_is_checked_again() {
    run(None, async {
        let (mut attacker, epoch, freeze) =
            MaliciousCoordinator::frozen_in(Testbed::with_admission(8)).await;
        let request = attacker.testbed.request(freeze.digest, "height");
        let scan = attacker.send_scan(freeze, signed(request));
        for is_earlier in [true, false] {
            let update = attacker.admit(epoch, scan, Basis::Request).await.unwrap();
            // Format 3 lacked the findings, with which this update ends.
            let findings = postcard::to_stdvec(&Tagged::<Findings>::default()).unwrap();
            let earlier = update.record.strip_suffix(&findings[..]).unwrap();
            let admission: Option<Certified<HistoryUpdate>> =
                Some(if is_earlier { in_format(3, earlier) } else { update.certified() });
            let plan = attacker
                .run(epoch, Job::Plan { scan, admission, earlier_plans: vec![], source: None });
            match plan.await.unwrap().decode::<Plan>().verdict {
                Verdict::Outdated if is_earlier => {}
                Verdict::Admitted(_) if !is_earlier => {}
                verdict => panic!("the verdict is: {verdict}"),
            }
        }
    });
}

#[test]
fn the_sites_fit_no_batch_of_an_earlier_plan() {
    run(None, async {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let request = attacker.testbed.request(freeze.digest, "height");
        let scan = attacker.send_scan(freeze, signed(request));
        let job = Job::Plan { scan, admission: None, earlier_plans: vec![], source: None };
        let finished = attacker.run(epoch, job).await.unwrap();
        let current = attacker.send_plan(scan, &finished);
        attacker.run(epoch, current.batch(COMMON)).await.unwrap();

        let plan = in_format::<Plan>(4, &finished.record);
        let digest = plan.digest();
        let earlier =
            SentContext { digest, id: attacker.send_context(JobContext::Plan { scan, plan }) };
        let reason = attacker.run(epoch, earlier.batch(COMMON)).await.err().unwrap();
        assert!(reason.contains("an earlier release of cofit planned"), "{reason}");
    });
}
