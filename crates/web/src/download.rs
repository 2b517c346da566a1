//! Exports, streamed as they are made, so that they take neither disk nor much memory.

use std::io::{self, Write};
use std::sync::Arc;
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

use crate::Web;
use crate::access::Purpose;
use crate::api::Refusal;
use crate::desk::Desk;
use crate::mirror::Contents;

/// For the rows to be ready, and for the browser to take each piece.
const PATIENCE: Duration = Duration::from_secs(120);
const PIECE_BYTES: usize = 256 << 10;

#[derive(Deserialize)]
pub struct Ticket {
    #[serde(default)]
    ticket: String,
}

pub async fn send(
    State(web): State<Arc<Web>>,
    Path((id, file)): Path<(String, String)>,
    Query(Ticket { ticket }): Query<Ticket>,
) -> Result<Response, Refusal> {
    let analyst = web.access.redeem(&ticket, Purpose::Download).ok_or_else(Refusal::stranger)?;
    let write: fn(&Results, &mut Pipe) -> io::Result<()> = match file.as_str() {
        "results.tsv.gz" => |results, pipe| stream_bgzipped_tsv(results, pipe),
        "report.html" => |results, pipe| pipe.write_all(Report::new(results).html().as_bytes()),
        _ => return Err(Refusal::not_found("ask for results.tsv.gz or report.html")),
    };
    let turn = web.downloads.clone().acquire_owned().await;
    let contents = timeout(PATIENCE, whole(&web, ScanId(id.clone()), web.desk(analyst))).await;
    let contents = contents.map_err(|_| Refusal::not_yet("the rows are still loading"))??;

    let (sender, pieces) = mpsc::channel(4);
    tokio::task::spawn_blocking(move || {
        let mut pipe = Pipe(sender);
        if write(&contents.results, &mut pipe).is_ok() {
            pipe.send(Piece::End).ok();
        }
        drop(turn);
    });
    // Without its end the response breaks off, so that half an export never passes for a whole one.
    let body = futures::stream::unfold(pieces, |mut pieces| async {
        match pieces.recv().await {
            Some(Piece::Bytes(bytes)) => Some((Ok(bytes), pieces)),
            Some(Piece::End) => None,
            None => Some((Err(io::Error::other("the export broke off")), pieces)),
        }
    });
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{id}-{file}\"")),
    ];
    Ok((headers, Body::from_stream(body)).into_response())
}

/// Waits for all the rows that are published by now.
async fn whole(
    web: &Web,
    id: ScanId,
    mut desk: Desk,
) -> Result<OwnedRwLockReadGuard<Contents>, Refusal> {
    let status = desk.status(&id).await?;
    loop {
        let mirror = web.shelf.look_at(id.clone(), desk.clone()).await?;
        if let Some(contents) = mirror.contents.get() {
            let contents = contents.clone().read_owned().await;
            let results = &contents.results;
            let has_all = results.published() >= status.published
                && results.published() + results.refused() >= status.published + status.refused;
            if contents.is_whole && has_all {
                return Ok(contents);
            }
        }
        sleep(Duration::from_millis(50)).await;
    }
}

enum Piece {
    Bytes(Vec<u8>),
    End,
}

struct Pipe(mpsc::Sender<Piece>);

impl Pipe {
    fn send(&self, piece: Piece) -> io::Result<()> {
        let sent = Handle::current().block_on(self.0.send_timeout(piece, PATIENCE));
        sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = &bytes[..bytes.len().min(PIECE_BYTES)];
        self.send(Piece::Bytes(piece.to_vec())).map(|()| piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
