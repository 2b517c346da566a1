//! The target for what an analyst can ask of a running consortium, beyond a plain scan.

use std::time::Duration;

use cofit_core::Filter;
use cofit_protocol::analyst::{Request, ScanControl};
use cofit_protocol::history::{Approval, RebuildRequest};
use cofit_protocol::{
    ControlRequest, LedgerGeneration, LossAcceptance, LossDecision, ScanId, Signable, Signed,
    TraitsRequest,
};
use tokio::time::{sleep, timeout};

use crate::consortium::{BASELINE, Consortium, folder_of, in_virtual_time, request};
use crate::edits::edited;
use crate::fixture::identity;
use crate::network::RecordingNetwork;

const MAX_COMMANDS: usize = 6;

/// Sends requests about a new scan. Each is a byte for its kind, a byte for the length of its edits,
/// and those edits, which are applied before it is signed.
pub(crate) fn analyst(mut input: &[u8]) {
    in_virtual_time(async {
        let (folder, entries) = (folder_of(&BASELINE.files), BASELINE.entries.clone());
        let mut consortium = Consortium::start(folder, entries, RecordingNetwork::default()).await;
        consortium.query_baseline().await;
        let (mut scan, key) = (BASELINE.scan.clone(), identity("analyst").public());
        for _ in 0..MAX_COMMANDS {
            let Some((&[kind, length], rest)) = input.split_first_chunk() else { break };
            let (edits, rest) = rest.split_at(rest.len().min(length.into()));
            input = rest;
            let Some(request) = command(kind, edits, &scan) else { continue };
            if let Request::Submit(submitted) = &request {
                scan = submitted[0].id();
            }
            let answer = consortium.coordinator.answer(&key, request);
            drop(timeout(Duration::from_secs(5), answer).await);
        }
        sleep(Duration::from_secs(2)).await;
        consortium.query_baseline().await;
    });
}

fn signed<T: Signable>(valid: T, edits: &[u8]) -> Option<Signed<T>> {
    Some(Signed::new(edited(&valid, edits)?, &identity("analyst")))
}

fn command(kind: u8, edits: &[u8], scan: &ScanId) -> Option<Request> {
    let (number, scan, reason) = (u64::from(kind >> 6), scan.clone(), "a reason".to_owned());
    let control = |control| {
        signed(ControlRequest { scan: scan.clone(), number, control }, edits)
            .map(Request::ScanControl)
    };
    match kind % 16 {
        0 => control(ScanControl::Cancel),
        1 => control(ScanControl::Resume),
        2 => control(ScanControl::Prioritise(1)),
        3 => signed(TraitsRequest { nonce: [0; 16], levels_of: None }, edits).map(Request::Traits),
        4 => {
            let without = vec![scan.0.clone()];
            signed(RebuildRequest { nonce: [0; 16], expires: u64::MAX, without }, edits)
                .map(Request::Rebuild)
        }
        5 => {
            let approval = Approval { scan: BASELINE.freeze, hold: BASELINE.freeze, reason };
            Some(Request::Approve(scan.clone(), signed(approval, edits)?))
        }
        6 => {
            let acceptance = LossAcceptance { generation: LedgerGeneration(1), reason };
            signed(LossDecision { acceptance, keep: None }, edits).map(Request::AcceptLoss)
        }
        7 => Some(Request::Variants(BASELINE.freeze, postcard::from_bytes(edits).ok()?)),
        8 => edited(&Request::Batches { scan: scan.clone(), after: 0, upto: 5 }, edits),
        9 => postcard::from_bytes(edits).ok(),
        _ => {
            let mut request = request(BASELINE.freeze, kind & 0xf0);
            let analysis = &mut request.analysis;
            analysis.covariates = vec!["age^2".into(), "log(age)*age".into()];
            (analysis.site_covariates, analysis.site_categorical) =
                (vec!["rint(age)".into()], vec!["batch".into()]);
            let filter = |text: &str| text.parse::<Filter>().expect("the filter is valid");
            analysis.filters = ["age>=3", "sex!=x"].map(filter).into();
            request.analysis = edited(&request.analysis, edits)?;
            request.labels.request_key = kind.is_multiple_of(2).then_some(reason);
            Some(Request::Submit(vec![signed(request, &[])?]))
        }
    }
}
