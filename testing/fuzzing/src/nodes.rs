//! Whole nodes, each with one thing wrong: a frame, a signed request, a ledger entry or a file.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use cofit_client::Analyst;
use cofit_core::Digest;
use cofit_ledger::Entry;
use cofit_protocol::analyst::ScanState;
use tokio::io::DuplexStream;
use tokio::time::timeout;

use crate::consortium::{
    self, Consortium, Files, PAST, WORKERS, folder_of, in_virtual_time, request,
};
use crate::edits::{apply, edited};
use crate::fixture::{SITES, charter, identity};
use crate::wires::{Dialer, Tampering, Way, Wires, read_frame, write_frame};

/// A new scan on top of the past. Each bit of `options` turns one of the model's on.
async fn scan_with(files: &Files, wires: Wires, options: u8) -> Option<ScanState> {
    let mut consortium = Consortium::start(folder_of(files), PAST.entries.clone(), wires).await;
    consortium.scan(request(PAST.freeze, options)).await
}

/// One frame of a freeze or a scan, on any link.
pub fn links(input: &[u8]) {
    let Some((&[which, number, replayed], edits)) = input.split_first_chunk() else { return };
    let ways = match which % 8 {
        0 | 1 => SITES.map(Way::To).into(),
        2 => vec![Way::To(SITES[0])],
        3 | 4 => vec![Way::From(SITES[0])],
        5 | 6 => vec![Way::From(WORKERS[0])],
        _ => vec![Way::From("analyst")],
    };
    let frames = PAST.wires.frames(ways[0]).len();
    let wires = Wires::tampered(Tampering {
        ways,
        number: usize::from(number) % frames,
        replayed: (which & 8 != 0).then_some(replayed.into()),
        is_extra: which & 16 != 0,
        edits: edits.into(),
    });
    in_virtual_time(async {
        if which & 32 == 0 {
            scan_with(&PAST.files, wires, if which & 64 == 0 { 128 } else { 4 }).await;
            return;
        }
        let folder = folder_of(&PAST.files);
        Consortium::start(folder, PAST.entries.clone(), wires).await.freeze_again().await;
    });
}

/// An analyst signs anything: every model option, from admission to the results.
pub fn requests(input: &[u8]) {
    let Some((&options, edits)) = input.split_first() else { return };
    let Some(mut request) = edited(&request(Digest::default(), options), edits) else { return };
    request.freeze = PAST.freeze;
    in_virtual_time(async {
        let (folder, entries) = (folder_of(&PAST.files), PAST.entries.clone());
        Consortium::start(folder, entries, Wires::default()).await.scan(request).await
    });
}

/// Whoever can write to the ledger can give any entry a sound hash.
pub fn entries(input: &[u8]) {
    let Some((&[which, kept], edits)) = input.split_first_chunk() else { return };
    // Without its last entries the scan is unfinished, and is taken up again.
    let mut entries = PAST.entries.clone();
    entries.truncate(entries.len() - usize::from(kept % 4));
    let place = usize::from(which % 128) % entries.len();
    let bytes = match &mut entries[place] {
        Entry::Batch { note, .. } if which >= 128 => note,
        Entry::Batch { body, .. } | Entry::Event { body, .. } | Entry::Document { body, .. } => {
            body
        }
    };
    *bytes = apply(std::mem::take(bytes), edits);
    let mut files = PAST.files.clone();
    files.retain(|(path, _)| !path.ends_with("ledger-position"));
    in_virtual_time(async {
        let mut consortium = Consortium::start(folder_of(&files), entries, Wires::default()).await;
        consortium.look_back().await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        consortium.look_back().await;
    });
}

/// One file of a site's archive or state. The caller removes `Defence::RecordChecksums`.
pub fn archive(input: &[u8]) {
    let Some((&[which, options], edits)) = input.split_first_chunk() else { return };
    let mut files = PAST.files.clone();
    let is_kept =
        |path: &std::path::Path| path.starts_with("a/archive") || path.starts_with("a/state");
    let mut kept: Vec<_> = files.iter_mut().filter(|(path, _)| is_kept(path)).collect();
    let place = usize::from(which) % kept.len();
    kept[place].1 = apply(kept[place].1.clone(), edits);
    if kept[place].0.starts_with("a/archive/records") {
        // A lying site could hand the same record to all.
        let (name, bytes) = kept[place].clone();
        let copies = files.iter_mut().filter(|(path, _)| path.file_name() == name.file_name());
        copies
            .filter(|(path, _)| path.iter().any(|part| part == "records"))
            .for_each(|copy| copy.1 = bytes.clone());
    }
    in_virtual_time(scan_with(&files, Wires::default(), options & 0b10_0011 | 128));
}

/// A gateway's orders, as they were recorded, to a real worker.
pub fn worker(input: &[u8]) {
    static ORDERS: LazyLock<Vec<Vec<u8>>> =
        LazyLock::new(|| PAST.wires.frames(Way::To(WORKERS[0])));
    let Some((&which, edits)) = input.split_first() else { return };
    let mut orders = ORDERS.clone();
    let place = usize::from(which) % orders.len();
    orders[place] = apply(orders[place].clone(), edits);
    let store = PAST.files.iter().filter(|(path, _)| path.starts_with("a/store"));
    let folder = folder_of(&store.cloned().collect());
    let gateway = Dialer(move |_, mut stream: DuplexStream| {
        let orders = orders.clone();
        tokio::spawn(async move {
            for order in &orders {
                write_frame(&mut stream, order).await?;
            }
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        });
    });
    let worker = consortium::worker(folder.path(), SITES[0]).run(Arc::new(gateway));
    in_virtual_time(async { timeout(Duration::from_millis(1), worker).await.ok() });
}

/// A coordinator's answers, as they were recorded, to an analyst who reads the results.
pub fn answers(input: &[u8]) {
    let Some((&which, edits)) = input.split_first() else { return };
    let mut analyst = recorded_analyst(Some((which.into(), edits)));
    let read = async { timeout(Duration::from_millis(50), analyst.results(&PAST.scan)).await };
    if let Ok(Ok(results)) = in_virtual_time(read) {
        let _ = cofit_report::stream_bgzipped_tsv(&results, &mut std::io::sink());
    }
}

/// An analyst whose coordinator gives the last answer that each request ever got, one of them edited.
pub fn recorded_analyst(edit: Option<(usize, &[u8])>) -> Analyst {
    static ANSWERS: LazyLock<BTreeMap<Vec<u8>, Vec<u8>>> = LazyLock::new(|| {
        let [asked, answered] = [Way::From, Way::To].map(|way| PAST.wires.frames(way("analyst")));
        asked.into_iter().zip(answered).collect()
    });
    let mut answers = ANSWERS.clone();
    if let Some((which, edits)) = edit {
        // By length, since the requests' order changes with their nonces.
        let mut all: Vec<_> = answers.values_mut().filter(|answer| answer.len() > 2).collect();
        all.sort_by_key(|answer| answer.len());
        let place = which % all.len();
        *all[place] = apply(all[place].clone(), edits);
    }
    let answers = Arc::new(answers);
    let coordinator = Dialer(move |_, mut stream: DuplexStream| {
        let answers = answers.clone();
        tokio::spawn(async move {
            while let Ok(Some(request)) = read_frame(&mut stream).await
                && let Some(answer) = answers.get(&request)
                && write_frame(&mut stream, answer).await.is_ok()
            {}
        });
    });
    Analyst::new(Arc::new(charter()), identity("analyst"), Arc::new(coordinator))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Or the fuzzer would never get past the first refusal.
    #[test]
    fn untouched_every_option_gives_a_complete_scan() {
        for options in [1, 2, 4, 8, 16, 32, 64, 128, 0b1_1111] {
            let ending = in_virtual_time(scan_with(&PAST.files, Wires::default(), options));
            assert_eq!(ending, Some(ScanState::Complete), "options {options}");
        }
        let results = in_virtual_time(recorded_analyst(None).results(&PAST.scan));
        assert_eq!(results.unwrap().published(), 6);
    }
}
