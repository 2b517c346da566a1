//! Streams exports to the browser as they are produced, so that they need no disk space and little
//! memory.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use cofit_protocol::ScanId;
use cofit_report::{Report, Results, stream_bgzipped_tsv};
use serde::Deserialize;
use tokio::runtime::Handle;
use tokio::sync::{OwnedRwLockReadGuard, mpsc};
use tokio::time::{sleep, timeout};

use crate::AppState;
use crate::access::TokenPurpose;
use crate::error::HttpError;
use crate::local_client::LocalClient;
use crate::replica::ReplicaContents;

/// How long to wait for the rows to load, and for the browser to accept each part of the body.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_MESSAGE_BYTES: usize = 256 << 10;

#[derive(Deserialize)]
pub(crate) struct DownloadQuery {
    #[serde(default)]
    ticket: String,
}

/// Sends `results.tsv.gz` or `report.html` to a browser that presents a one-time download token.
pub(crate) async fn send(
    State(state): State<Arc<AppState>>,
    Path((id, file)): Path<(String, String)>,
    Query(DownloadQuery { ticket }): Query<DownloadQuery>,
) -> Result<Response, HttpError> {
    let analyst =
        state.access.redeem(&ticket, TokenPurpose::Download).ok_or_else(HttpError::unauthorised)?;
    let write: fn(&Results, &mut BodyWriter) -> io::Result<()> = match file.as_str() {
        "results.tsv.gz" => |results, writer| stream_bgzipped_tsv(results, writer),
        "report.html" => |results, writer| writer.write_all(Report::new(results).html().as_bytes()),
        _ => return Err(HttpError::not_found("ask for results.tsv.gz or report.html")),
    };
    let permit = state.downloads.clone().acquire_owned().await;
    let contents =
        timeout(DOWNLOAD_TIMEOUT, wait_for_rows(&state, ScanId(id.clone()), state.client(analyst)))
            .await;
    let (contents, variants) =
        contents.map_err(|_| HttpError::unavailable("the rows are still loading"))??;
    let mark = if contents.results.published() < variants { "partial-" } else { "" };

    let (sender, messages) = mpsc::channel(4);
    tokio::task::spawn_blocking(move || {
        let mut writer = BodyWriter(sender);
        if write(&contents.results, &mut writer).is_ok() {
            writer.send(BodyMessage::End).ok();
        }
        drop(permit);
    });
    // If `End` never arrives the response is aborted, so a truncated export cannot look complete.
    let body = futures::stream::unfold(messages, |mut messages| async {
        match messages.recv().await {
            Some(BodyMessage::Bytes(bytes)) => Some((Ok(bytes), messages)),
            Some(BodyMessage::End) => None,
            None => Some((Err(io::Error::other("the export stopped before its end")), messages)),
        }
    });
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{id}-{mark}{file}\"")),
    ];
    Ok((headers, Body::from_stream(body)).into_response())
}

/// Waits until the replica has every row that was published when the call began. Returns it with
/// the number of variants that the scan covers.
async fn wait_for_rows(
    state: &AppState,
    id: ScanId,
    mut client: LocalClient,
) -> Result<(OwnedRwLockReadGuard<ReplicaContents>, u64), HttpError> {
    let status = client.status(&id).await?;
    if let Some(why) = status.why_not_exportable().or(status.why_doubted()) {
        return Err(HttpError::not_found(why));
    }
    loop {
        let replica = state.cache.get_or_load(&client.status(&id).await?, client.clone())?;
        if let Some(contents) = replica.contents.get() {
            let contents = contents.clone().read_owned().await;
            let results = &contents.results;
            let has_all = results.published() >= status.published
                && results.published() + results.refused() >= status.published + status.refused;
            if contents.is_complete && has_all {
                return Ok((contents, status.variants));
            }
        }
        // Waiting for rows that will not come would hold up the downloads of other scans.
        if replica.is_stuck.load(Ordering::Relaxed)
            && let Some(reason) = replica.stale_reason.lock().clone()
        {
            return Err(HttpError::unavailable(reason));
        }
        sleep(Duration::from_millis(50)).await;
    }
}

enum BodyMessage {
    Bytes(Vec<u8>),
    End,
}

/// Passes bytes from a blocking thread to the response's body.
struct BodyWriter(mpsc::Sender<BodyMessage>);

impl BodyWriter {
    fn send(&self, message: BodyMessage) -> io::Result<()> {
        let sent = Handle::current().block_on(self.0.send_timeout(message, DOWNLOAD_TIMEOUT));
        sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let message = &bytes[..bytes.len().min(MAX_MESSAGE_BYTES)];
        self.send(BodyMessage::Bytes(message.to_vec())).map(|()| message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
