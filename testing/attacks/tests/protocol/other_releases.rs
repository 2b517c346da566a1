//! A node that speaks another version of the protocol is named as such, and not as absent.

use std::sync::Arc;
use std::time::Duration;

use cofit_core::{Digest, PROTOCOL_VERSION};
use cofit_masking::PublicKey;
use cofit_protocol::analyst::ScanState;
use cofit_transport::{AbortOnDrop, Dial, spawn};
use tokio::time::sleep;

use crate::network::MemoryNetwork;
use crate::run;
use crate::testbed::{SITES, Testbed, identity};

const SETTLING_TIME: Duration = Duration::from_secs(8);

/// Keeps greeting `peer` as a node of the release with this protocol version would.
fn keep_greeting(dialer: Arc<dyn Dial>, peer: PublicKey, version: u32) -> AbortOnDrop<()> {
    spawn(async move {
        loop {
            let link = dialer.dial("memory", peer).await;
            link.iter().for_each(|link| link.sender.send(&(version, None::<Digest>)));
            sleep(Duration::from_secs(1)).await;
        }
    })
}

#[test]
fn a_waiting_scan_names_the_gateway_or_the_workers_of_another_release() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        testbed.start_sites();
        let _coordinator = testbed.honest_coordinator();
        let mut analyst = testbed.analyst("analyst");
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let [gateway, worker] = testbed.dialers("a");
        testbed.stop("a");
        let old = keep_greeting(gateway.clone(), identity("coordinator").public(), 1);
        let mut request = testbed.request(freeze, "disease");
        request.site_timeout = Duration::from_secs(3600);
        let id = analyst.submit(request).await.unwrap();
        let mut reason = async || {
            sleep(SETTLING_TIME).await;
            analyst.status(&id).await.unwrap().reason.unwrap()
        };
        assert!(reason().await.contains("gateway of site a runs an earlier release"));
        drop(old);
        assert!(reason().await.contains("gateway of site a is not connected"));

        let nowhere = MemoryNetwork::default().dialer(identity("worker").public());
        testbed.start_with("a", [gateway, nowhere]);
        let _new = keep_greeting(worker, identity("a").public(), PROTOCOL_VERSION + 1);
        assert!(reason().await.contains("workers of site a run a later release"));
        testbed.restart("a");
        sleep(SETTLING_TIME).await;
        assert_eq!(analyst.status(&id).await.unwrap().state, ScanState::Complete);
    })
}

#[test]
fn a_coordinator_that_cannot_start_names_the_gateways_of_another_release() {
    run(None, async {
        let testbed = Testbed::without_admission();
        let (_coordinator, key) = (testbed.honest_coordinator(), identity("coordinator").public());
        let _old = SITES.map(|site| keep_greeting(testbed.dialers(site)[0].clone(), key, 1));
        let refusal = testbed.analyst("analyst").list().await.unwrap_err().to_string();
        assert!(refusal.contains("of a,b,c,d,e,f run an earlier release"), "{refusal}");
    })
}
