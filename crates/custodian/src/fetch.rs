//! A site's side of the protocol, which downloads and verifies the panel's model.

use std::fs;
use std::path::Path;

use cofit_core::{Digest, durable};
use cofit_imputation::model::{ChunkEntry, ModelWriter, Release};
use cofit_protocol::Custodian;
use cofit_transport::{Dial, handshake};
use serde_bytes::ByteBuf;
use tokio::task::block_in_place;

use crate::{Error, disk_error};

/// The number of requests that are pipelined, so that the round trip does not limit the download.
const MAX_REQUESTS_IN_FLIGHT: usize = 16;

/// Makes one attempt to download the model that `custodian` pins to `path`. `charter` is the digest
/// of the site's charter.
///
/// Each chunk is verified and saved as it arrives, in a directory beside `path`, so that the next
/// attempt continues where this one stopped.
///
/// # Errors
///
/// Fails if the link or the disk fails, or if the custodian sends another model, a bad signature or
/// a chunk that does not match its digest.
///
/// # Panics
///
/// Panics on a single-threaded runtime.
///
/// # Cancel safety
///
/// The future may be dropped at any time. The chunks that were saved are kept.
pub async fn fetch(
    dialer: &dyn Dial,
    custodian: &Custodian,
    charter: Digest,
    path: &Path,
) -> Result<(), Error> {
    let mut link = dialer.dial(&custodian.address, custodian.key).await.map_err(Error::Dial)?;
    handshake(&mut link, Some(charter)).await?;
    let release: Release = link.receiver.recv().await?;
    let found = release.manifest.digest().to_string();
    if found != custodian.model {
        return Err(Error::OtherModel { found, pinned: custodian.model.clone() });
    } else if release.custodian != custodian.key {
        return Err(Error::Peer("its model is signed with another key"));
    }
    release.check().map_err(Error::Peer)?;

    let (folder, chunks) = (path.with_extension("chunks"), &release.manifest.chunks);
    let file = |entry: &ChunkEntry| folder.join(entry.digest.to_string());
    let read_saved =
        |entry: &ChunkEntry| fs::read(file(entry)).ok().filter(|bytes| entry.matches_digest(bytes));
    let missing: Vec<usize> = block_in_place(|| {
        (0..chunks.len()).filter(|&chunk| read_saved(&chunks[chunk]).is_none()).collect()
    });
    tracing::info!(chunks = chunks.len(), missing = missing.len(), "fetching the panel's model");
    let mut requests = missing.iter().map(|&chunk| link.sender.send(&(chunk as u32)));
    requests.by_ref().take(MAX_REQUESTS_IN_FLIGHT).for_each(drop);
    for entry in missing.iter().map(|&chunk| &chunks[chunk]) {
        let bytes: ByteBuf = link.receiver.recv().await?;
        if !entry.matches_digest(&bytes) {
            return Err(Error::Peer("it sent a chunk that it did not sign"));
        }
        requests.next();
        block_in_place(|| durable::write(&file(entry), &bytes)).map_err(disk_error(&folder))?;
    }

    block_in_place(|| {
        let mut writer = ModelWriter::create(path)?;
        for entry in chunks {
            writer.append(&fs::read(file(entry)).map_err(disk_error(&folder))?)?;
        }
        writer.finish(&release)?;
        fs::remove_dir_all(&folder).map_err(disk_error(&folder))
    })
}
