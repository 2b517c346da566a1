//! One scan's fate does not delay another. Time is virtual, so it does not depend on the machine.

use std::time::Duration;

use cofit_protocol::analyst::ScanState;
use tokio::time::Instant;

use crate::run;
use crate::testbed::Testbed;

#[test]
fn a_pass_does_not_wait_for_a_scan_that_has_ended_in_its_admission() {
    run(None, async {
        let mut testbed = Testbed::with_admission(8);
        testbed.start_sites();
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let began = Instant::now();
        let sound = analyst.submit(testbed.request(freeze, "height")).await.unwrap();
        let mistyped = analyst.submit(testbed.request(freeze, "hieght")).await.unwrap();
        assert_eq!(analyst.wait(&sound, |_| {}).await.unwrap().state, ScanState::Complete);
        assert_eq!(analyst.status(&mistyped).await.unwrap().state, ScanState::Failed);
        // A pass waits for 20 s for a scan that is still being admitted.
        assert!(began.elapsed() < Duration::from_secs(15), "it took {:?}", began.elapsed());
    });
}
