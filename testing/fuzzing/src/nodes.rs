//! Targets that run whole nodes with one thing corrupted: a frame, a signed request, a ledger entry
//! or a file.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use cofit_client::Analyst;
use cofit_core::Digest;
use cofit_ledger::Entry;
use cofit_protocol::analyst::{Reply, Request, Response, ScanState};
use tokio::io::DuplexStream;
use tokio::time::timeout;

use crate::consortium::{
    self, BASELINE, Consortium, Files, WORKERS, folder_of, in_virtual_time, request,
};
use crate::edits::{apply, edited};
use crate::fixture::{SITES, charter, identity};
use crate::network::{Direction, FnDialer, RecordingNetwork, Tampering, read_frame, write_frame};

/// Runs a new scan after the baseline. Each bit of `options` switches one model option.
async fn scan_with(files: &Files, network: RecordingNetwork, options: u8) -> Option<ScanState> {
    let mut consortium =
        Consortium::start(folder_of(files), BASELINE.entries.clone(), network).await;
    consortium.scan(request(BASELINE.freeze, options)).await
}

/// Edits or replays one frame of a freeze or a scan, on any link.
pub(crate) fn links(input: &[u8]) {
    let Some((&[which, number, replayed], edits)) = input.split_first_chunk() else { return };
    let directions = match which % 8 {
        0 | 1 => SITES.map(Direction::To).into(),
        2 => vec![Direction::To(SITES[0])],
        3 | 4 => vec![Direction::From(SITES[0])],
        5 | 6 => vec![Direction::From(WORKERS[0])],
        _ => vec![Direction::From("analyst")],
    };
    let frames = BASELINE.network.frames(directions[0]).len();
    let network = RecordingNetwork::tampered(Tampering {
        directions,
        number: usize::from(number) % frames,
        replayed: (which & 8 != 0).then_some(replayed.into()),
        is_extra: which & 16 != 0,
        edits: edits.into(),
    });
    in_virtual_time(async {
        if which & 32 == 0 {
            scan_with(&BASELINE.files, network, if which & 64 == 0 { 128 } else { 4 }).await;
            return;
        }
        let folder = folder_of(&BASELINE.files);
        Consortium::start(folder, BASELINE.entries.clone(), network).await.freeze_again().await;
    });
}

/// Runs a scan request that an analyst has edited and then signed, from admission to the results.
pub(crate) fn requests(input: &[u8]) {
    let Some((&options, edits)) = input.split_first() else { return };
    let Some(mut request) = edited(&request(Digest::default(), options), edits) else { return };
    request.freeze = BASELINE.freeze;
    in_virtual_time(async {
        let (folder, entries) = (folder_of(&BASELINE.files), BASELINE.entries.clone());
        Consortium::start(folder, entries, RecordingNetwork::default()).await.scan(request).await
    });
}

/// Edits a ledger entry and rebuilds the hash chain, as anyone with write access to the ledger
/// could.
pub(crate) fn entries(input: &[u8]) {
    let Some((&[which, kept], edits)) = input.split_first_chunk() else { return };
    // Without its last entries the scan is unfinished, and is taken up again.
    let mut entries = BASELINE.entries.clone();
    entries.truncate(entries.len() - usize::from(kept % 4));
    let place = usize::from(which % 128) % entries.len();
    let bytes = match &mut entries[place] {
        Entry::Batch { note, .. } if which >= 128 => note,
        Entry::Batch { body, .. } | Entry::Event { body, .. } | Entry::Document { body, .. } => {
            body
        }
    };
    *bytes = apply(std::mem::take(bytes), edits);
    let mut files = BASELINE.files.clone();
    files.retain(|(path, _)| !path.ends_with("ledger-position"));
    in_virtual_time(async {
        let mut consortium =
            Consortium::start(folder_of(&files), entries, RecordingNetwork::default()).await;
        consortium.query_baseline().await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        consortium.query_baseline().await;
    });
}

/// Edits one file of a site's history or state.
pub(crate) fn history(input: &[u8]) {
    let Some((&[which, options], edits)) = input.split_first_chunk() else { return };
    let mut files = BASELINE.files.clone();
    let is_kept =
        |path: &std::path::Path| path.starts_with("a/history") || path.starts_with("a/state");
    let mut kept: Vec<_> = files.iter_mut().filter(|(path, _)| is_kept(path)).collect();
    let place = usize::from(which) % kept.len();
    kept[place].1 = apply(kept[place].1.clone(), edits);
    if kept[place].0.starts_with("a/history/records") {
        // A lying site could hand the same record to all.
        let (name, bytes) = kept[place].clone();
        let copies = files.iter_mut().filter(|(path, _)| path.file_name() == name.file_name());
        copies
            .filter(|(path, _)| path.iter().any(|part| part == "records"))
            .for_each(|copy| copy.1 = bytes.clone());
    }
    in_virtual_time(scan_with(&files, RecordingNetwork::default(), options & 0b10_0011 | 128));
}

/// Replays a gateway's recorded requests to a real worker, with one of them edited.
pub(crate) fn worker(input: &[u8]) {
    static REQUESTS: LazyLock<Vec<Vec<u8>>> =
        LazyLock::new(|| BASELINE.network.frames(Direction::To(WORKERS[0])));
    let Some((&which, edits)) = input.split_first() else { return };
    let mut requests = REQUESTS.clone();
    let place = usize::from(which) % requests.len();
    requests[place] = apply(requests[place].clone(), edits);
    let store = BASELINE.files.iter().filter(|(path, _)| path.starts_with("a/store"));
    let folder = folder_of(&store.cloned().collect());
    let gateway = FnDialer(move |_, mut stream: DuplexStream| {
        let requests = requests.clone();
        tokio::spawn(async move {
            for frame in &requests {
                write_frame(&mut stream, frame).await?;
            }
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        });
    });
    let worker = consortium::worker(folder.path(), SITES[0]).run(Arc::new(gateway));
    in_virtual_time(async { timeout(Duration::from_millis(1), worker).await.ok() });
}

/// Replays a coordinator's recorded responses to a client that reads the results, with one of them
/// edited.
pub(crate) fn responses(input: &[u8]) {
    let Some((&which, edits)) = input.split_first() else { return };
    let mut analyst = recorded_analyst(Some((which.into(), edits)));
    let read = async { timeout(Duration::from_millis(50), analyst.results(&BASELINE.scan)).await };
    if let Ok(Ok(results)) = in_virtual_time(read) {
        let _ = cofit_report::stream_bgzipped_tsv(&results, &mut std::io::sink());
    }
}

/// Makes a client whose coordinator gives the last recorded response to each request. `edit`
/// selects one response and the edits to apply to it.
pub(crate) fn recorded_analyst(edit: Option<(usize, &[u8])>) -> Analyst {
    static RESPONSES: LazyLock<BTreeMap<Vec<u8>, Vec<u8>>> = LazyLock::new(|| {
        let [asked, answered] = [Direction::From, Direction::To]
            .map(|direction| BASELINE.network.frames(direction("analyst")));
        asked.into_iter().zip(answered).collect()
    });
    let mut responses = RESPONSES.clone();
    if let Some((which, edits)) = edit {
        // The responses are sorted by length, because the requests' order changes with their
        // nonces.
        let mut all: Vec<_> =
            responses.values_mut().filter(|response| response.len() > 2).collect();
        all.sort_by_key(|response| response.len());
        let place = which % all.len();
        *all[place] = apply(all[place].clone(), edits);
    }
    let responses = Arc::new(responses);
    let coordinator = FnDialer(move |_, mut stream: DuplexStream| {
        let responses = responses.clone();
        // No recording has every query for variants, so the client is sent to the whole list.
        let no_excerpt =
            postcard::to_stdvec(&Response::Ok(Reply::Variants(None))).expect("it is encodable");
        let is_query =
            |request: &[u8]| matches!(postcard::from_bytes(request), Ok(Request::Variants(..)));
        tokio::spawn(async move {
            while let Ok(Some(request)) = read_frame(&mut stream).await
                && let Some(response) =
                    responses.get(&request).or(is_query(&request).then_some(&no_excerpt))
                && write_frame(&mut stream, response).await.is_ok()
            {}
        });
    });
    Analyst::new(Arc::new(charter().into()), identity("analyst"), Arc::new(coordinator))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this failed, the fuzzer would never get past the first refusal.
    #[test]
    fn without_tampering_every_option_gives_a_complete_scan() {
        for options in [1, 2, 4, 8, 16, 32, 64, 128, 0b1_1111] {
            let ending =
                in_virtual_time(scan_with(&BASELINE.files, RecordingNetwork::default(), options));
            assert_eq!(ending, Some(ScanState::Complete), "options {options}");
        }
        let results = in_virtual_time(recorded_analyst(None).results(&BASELINE.scan));
        assert_eq!(results.unwrap().published(), 6);
    }
}
