//! Requests with bytes that no signature covers, which only a changed client can send.

use std::sync::Arc;
use std::time::Duration;

use cofit_core::format;
use cofit_ledger::{Entry, Ledger, MemoryLedger};
use cofit_protocol::analyst::{Request, Response, ScanControl, ScanState};
use cofit_protocol::{Signable, Signed};
use serde_bytes::ByteBuf;

use crate::access::connect;
use crate::attacker::signed;
use crate::cancels::control;
use crate::run;
use crate::testbed::Testbed;

const PADDING_BYTES: usize = 8 << 20;

/// Fills the field that holds the bytes which an earlier release signed.
fn padded<T: Signable>(request: Signed<T>) -> Signed<T> {
    let original = Some((1_u8, ByteBuf::from(vec![0; PADDING_BYTES])));
    let fields = (request.body, request.signer, request.signature, original, None::<u64>);
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

#[test]
fn a_coordinator_takes_no_padded_request() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let _coordinator = testbed.honest_coordinator();
        testbed.start_sites();
        let mut analyst = testbed.analyst("analyst");
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let id = analyst.submit(testbed.request(freeze, "disease")).await.unwrap();
        let mut link = connect(&testbed, "analyst").await.unwrap();
        for request in [
            Request::Submit(vec![padded(signed(testbed.request(freeze, "height")))]),
            Request::ScanControl(padded(control("analyst", &id, 0, ScanControl::Cancel))),
        ] {
            link.sender.send(&request);
            let answer: Response = link.receiver.recv().await.unwrap();
            assert!(answer.is_err_and(|error| error.to_string().contains("earlier release")));
        }
    });
}

#[test]
fn a_ledger_with_padded_requests_is_read_without_their_padding() {
    run(None, async {
        let (mut testbed, ledger) = (Testbed::without_admission(), Arc::new(MemoryLedger::new()));
        let coordinator = testbed.honest_coordinator_on(ledger.clone());
        testbed.start_sites();
        let mut analyst = testbed.analyst("analyst");
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let requests = [(); 3].map(|()| padded(signed(testbed.request(freeze, "disease"))));
        // This is how release 0.2.0 stored a submission.
        let event = |request| Entry::Event { key: None, body: format::encode(2, &(1_u8, request)) };
        // The sites store the entries as they are, but no scan runs without the last site.
        testbed.stop("f");
        ledger.append(None, requests.iter().map(event).collect()).await.unwrap();
        analyst.submit(testbed.request(freeze, "height")).await.unwrap();
        drop(coordinator);
        testbed.copy_ledger("a", "f");

        testbed.peer_memory_bytes = PADDING_BYTES / 2;
        let _coordinator = testbed.honest_coordinator_on(ledger.clone());
        testbed.start_sites();
        let mut analyst = testbed.analyst("analyst");

        let later = analyst.submit(testbed.request(freeze, "disease")).await.unwrap();
        for id in requests.iter().map(Signed::id).chain([later]) {
            while !analyst.status(&id).await.unwrap().state.has_ended() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            assert_eq!(analyst.status(&id).await.unwrap().state, ScanState::Complete);
        }
    });
}
