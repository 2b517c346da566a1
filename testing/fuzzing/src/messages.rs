//! The target for bytes from a peer, decoded by a real link as each kind of message and signed
//! record.

use cofit_core::Digest;
use cofit_imputation::model::Release;
use cofit_masking::KeyExchange;
use cofit_protocol::analyst::{Request, Response};
use cofit_protocol::site::{FromSite, JobContext, Reply, ToSite};
use cofit_protocol::{Batch, Certified, Freeze, HealthReport, JobRecord, Plan, ScanRequest};
use cofit_transport::Link;
use cofit_worker::messages::{ToWorker, WorkerHello, WorkerResponse};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncWriteExt, duplex};

use crate::consortium::in_virtual_time;
use crate::edits::edited;
use crate::fixture::{charter, identity};
use crate::worker::VALID;

/// Decodes the input as the kind of message that its first byte selects.
pub(crate) fn link(input: &[u8]) {
    let Some((&kind, bytes)) = input.split_first() else { return };
    // Half of the inputs are one whole frame, so that few are wasted on a wrong length.
    let framed = [&(bytes.len() as u32).to_le_bytes(), bytes].concat();
    let stream = if kind < 128 { &framed } else { bytes };
    match kind % 16 {
        0 => receive(stream, at_site),
        1 => receive(stream, at_coordinator),
        2 => receive(stream, |request| {
            if let Request::Submit(requests) = request {
                requests.iter().for_each(|request| examine(&request.body));
            }
        }),
        3 => receive(stream, drop::<Response>),
        4 => receive(stream, |request| examine(&request)),
        5 => receive(stream, drop::<Freeze>),
        6 => receive(stream, drop::<Plan>),
        7 => receive(stream, drop::<Batch>),
        8 => {
            _ = edited(&VALID[0].eligibility, bytes)
                .map(|eligibility| eligibility.needs_every_group(1))
        }
        9 => receive(stream, |release: Release| assert!(release.check().is_err())),
        11 => receive(stream, drop::<ToWorker>),
        12 => receive(stream, drop::<WorkerHello>),
        13 => receive(stream, drop::<WorkerResponse>),
        14 => receive(stream, drop::<HealthReport>),
        _ => drop(edited(&VALID[0].null_model, bytes).map(|model| model.notices())),
    }
}

fn receive<T: DeserializeOwned>(stream: &[u8], handle: impl Fn(T)) {
    in_virtual_time(async {
        let (near, mut far) = duplex(stream.len() + 1);
        far.write_all(stream).await.expect("the pipe has room");
        let mut link = Link::over(near, cofit_masking::PublicKey::from_bytes([0; 32]));
        while let Ok(message) = link.receiver.recv().await {
            handle(message);
        }
    });
}

fn examine(request: &ScanRequest) {
    let _ = (request.id(), charter().check_site_set(&request.sites), request.variants.to_string());
    if request.variants.is_within(1000) {
        assert_eq!(request.variants.iter().count() as u64, request.variants.count());
    }
}

fn refuse<R: JobRecord>(certified: &Certified<R>) {
    assert!(certified.verify(&charter()).is_err(), "a forged record passed verification");
}

fn at_site(message: ToSite) {
    match message {
        ToSite::JobContext(_, context) => match *context {
            JobContext::Freeze(freeze) => refuse(&freeze),
            JobContext::Plan { plan, .. } => refuse(&plan),
            JobContext::Scan { request, .. } => assert!(request.analyst(&charter()).is_err()),
        },
        ToSite::Propose(_, sites) => drop(charter().check_site_set(&sites)),
        ToSite::Offers(_, offers) => {
            let (handshake, _) = KeyExchange::begin(&identity("a"), Digest::default());
            assert!(handshake.pair(0, &[identity("a").public()], &offers).is_err());
        }
        ToSite::Controlled(shown) => {
            assert!(shown.1.authority(&shown.0, &charter().into()).is_none())
        }
        ToSite::Approved(approval) => assert!(approval.analyst(&charter()).is_err()),
        ToSite::Total { total, .. } => assert!(total.words() <= total.size_bytes()),
        _ => {}
    }
}

fn at_coordinator(message: FromSite) {
    if let FromSite::Reply(_, Reply::Upload { masked, .. }) = message {
        let mut total = masked.clone();
        total.add(&masked).expect("the shapes are equal");
        let _ = total.masks_cancel();
    }
}
