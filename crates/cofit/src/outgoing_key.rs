//! Keeps the key that a node still uses after its key file has been replaced, so that a restart does
//! not switch keys before every site knows the new one.
//!
//! Other nodes accept the outgoing key until the new one has signed an edition. The copy is deleted
//! before that, so it exists only while its key is good. It is encrypted under the new key.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cofit_core::durable;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::CharterChain;
use cofit_transport::{Dial, HandshakeObserver, Link, Live, TlsDialer, is_refusal_of};
use futures::future::BoxFuture;

/// How long a key must be turned away, with no link in between. One refusal shows nothing, since a
/// peer that knows both of a coordinator's keys tries the new one first.
const MIN_REFUSED_TIME: Duration = Duration::from_secs(5);

/// The copy of a node's outgoing key.
pub(crate) struct OutgoingKey {
    folder: PathBuf,
    /// The copy that exists, if any.
    copy: Option<PathBuf>,
    /// The key that this process took from a copy when it started.
    resumed: Option<PublicKey>,
    /// Whether other nodes keep turning that key away.
    is_refused: Live<bool>,
}

impl OutgoingKey {
    /// Looks in `folder` for a key that `identity` is to replace, and puts it in use if `charter`
    /// allows that.
    pub(crate) fn resume(folder: &Path, identity: &Live<Identity>, charter: &CharterChain) -> Self {
        let installed = identity.get();
        let path = copy_path(folder, &installed);
        let sealed = std::fs::read(&path).ok();
        let outgoing = sealed.as_ref().and_then(|sealed| installed.unseal(sealed));
        let outgoing = outgoing.filter(|old| charter.user_of(&old.public()).is_some());
        let resumed = outgoing.as_ref().map(Identity::public);
        if let Some(outgoing) = outgoing {
            tracing::info!(
                "a rotation is unfinished, so the old key stays in use; to start on the new one, \
                 delete {} while this node is stopped",
                path.display()
            );
            identity.set(outgoing);
        }
        Self {
            folder: folder.into(),
            copy: sealed.map(|_| path),
            resumed,
            is_refused: false.into(),
        }
    }

    /// Keeps `in_use` for a start with `installed` in the key file.
    pub(crate) fn keep(&mut self, in_use: &Identity, installed: &Identity) -> Result<()> {
        let path = copy_path(&self.folder, installed);
        if self.copy.as_ref() != Some(&path) {
            durable::write(&path, &installed.seal(in_use)).with_context(|| {
                format!("cannot write {}, so a restart would switch keys early", path.display())
            })?;
            let deleted = self.delete();
            self.copy = Some(path);
            deleted?;
        }
        Ok(())
    }

    /// Deletes the copy for good.
    pub(crate) fn delete(&mut self) -> Result<()> {
        let Some(path) = &self.copy else { return Ok(()) };
        match std::fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| std::fs::File::open(&self.folder)?.sync_all()),
        }
        .with_context(|| format!("cannot delete the old key's copy, {}", path.display()))?;
        self.copy = None;
        Ok(())
    }

    /// Returns whether `key` came from a copy and has been turned away, as when the copy was on an
    /// old disk, or the key was revoked while the node was stopped.
    pub(crate) fn is_stale(&self, key: PublicKey) -> bool {
        self.resumed == Some(key) && *self.is_refused.get()
    }

    /// Returns what must be shown each handshake, so that a stale copy is noticed.
    pub(crate) fn observer(&self, charter: Live<CharterChain>) -> HandshakeObserver {
        let (resumed, is_refused) = (self.resumed, self.is_refused.clone());
        let (refused_since, has_site_linked) = (Mutex::new(None), AtomicBool::new(false));
        Arc::new(move |outcome| {
            let mut since = refused_since.lock().expect("no holder panicked");
            match outcome {
                Ok(link) => match charter.get().user_of(&link.peer) {
                    // Anybody can refuse a coordinator's key, so one site's link outweighs that.
                    Some(("site", _)) => has_site_linked.store(true, Relaxed),
                    // An analyst may not have heard that the key is retired.
                    Some(("analyst", _)) => {}
                    _ => *since = None,
                },
                Err(error) if resumed.is_some_and(|key| is_refusal_of(error, key)) => {
                    let refused_for = since.get_or_insert_with(Instant::now).elapsed();
                    if refused_for >= MIN_REFUSED_TIME && !has_site_linked.load(Relaxed) {
                        is_refused.set(true);
                    }
                }
                Err(_) => {}
            }
        })
    }
}

/// Several coordinators may share a folder, so the name has the start of the new key.
fn copy_path(folder: &Path, installed: &Identity) -> PathBuf {
    let [a, b, c, d, ..] = *installed.public().as_bytes();
    folder.join(format!("key-before-{:08x}", u32::from_be_bytes([a, b, c, d])))
}

/// A dialer that shows its outcomes to an observer.
pub(crate) struct ObservedDialer(pub TlsDialer, pub HandshakeObserver);

impl Dial for ObservedDialer {
    fn dial(&self, address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        let (link, observer) = (self.0.dial(address, peer), self.1.clone());
        Box::pin(async move {
            let link = link.await;
            observer(&link);
            link
        })
    }
}
