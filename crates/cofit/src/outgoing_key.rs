//! Keeps the key that a node still uses after its key file has been replaced, so that a restart does
//! not switch keys before every site knows the new one.
//!
//! Other nodes accept the outgoing key until the new one has signed an edition. The copy is deleted
//! before that, so it exists only while its key is good. It is encrypted under the new key.
//!
//! `cofit key rotate` leaves a first copy beside the key file, since the node may be stopped when that
//! file is replaced. The node moves it to a folder in which it can certainly delete it.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cofit_core::pinned_path::{MissingFolders, PinnedPath};
use cofit_core::{Digest, durable};
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::CharterChain;
use cofit_transport::{Dial, HandshakeObserver, KeyStanding, Link, Live, TlsDialer, is_refusal_of};
use futures::future::BoxFuture;

/// How long a key must be turned away, with no link in between. One refusal shows nothing, since a
/// peer that knows both of a coordinator's keys tries the new one first.
const MIN_REFUSED_TIME: Duration = Duration::from_secs(5);

/// The copy of a node's outgoing key.
pub(crate) struct OutgoingKey {
    folder: PathBuf,
    key_path: PathBuf,
    /// The copies that exist.
    copies: BTreeSet<PathBuf>,
    /// The one that this process has written, if any.
    written: Option<PathBuf>,
    /// The key that this process took from a copy when it started.
    resumed: Option<PublicKey>,
    /// Whether other nodes keep turning that key away.
    is_refused: Live<bool>,
}

impl OutgoingKey {
    /// Looks in `folder` and beside the key file for a key that `identity` is to replace, and puts it
    /// in use if `charter` allows that.
    pub(crate) fn resume(
        folder: &Path,
        key_path: &Path,
        identity: &Live<Identity>,
        charter: &CharterChain,
    ) -> Self {
        let (mut copies, mut old_keys) = (BTreeSet::new(), Vec::new());
        // A key may have been rotated again before it was ever used.
        let mut newer_keys = vec![Identity::clone(&identity.get())];
        while let Some(newer) = newer_keys.pop() {
            for path in [copy_path(folder, &newer), first_copy_path(key_path, &newer)] {
                let Ok(sealed) = std::fs::read(&path) else { continue };
                let is_new = copies.insert(path.clone());
                let Some(old) = newer.unseal(&sealed).filter(|_| is_new) else { continue };
                old_keys.push(old.clone());
                newer_keys.push(old);
            }
        }
        let is_usable = |old: &&Identity| charter.user_of(&old.public()).is_some();
        let has_proof =
            |old: &&Identity| charter.with_proof_by(old).user_of(&old.public()).is_some();
        let in_use = old_keys.iter().find(is_usable).or_else(|| old_keys.iter().find(has_proof));
        if let Some(old) = in_use {
            tracing::info!(
                "a rotation is unfinished, so the old key stays in use; to start on the new one, \
                 delete {} while this node is stopped",
                copy_path(folder, &identity.get()).display()
            );
            identity.set(old.clone());
        }
        let resumed = in_use.map(Identity::public);
        let (folder, key_path) = (folder.into(), key_path.into());
        Self { folder, key_path, copies, written: None, resumed, is_refused: false.into() }
    }

    /// Keeps `in_use` for a start with `installed` in the key file.
    pub(crate) fn keep(&mut self, in_use: &Identity, installed: &Identity) -> Result<()> {
        let path = copy_path(&self.folder, installed);
        if self.written.as_ref() != Some(&path) {
            durable::write(&path, &installed.seal(in_use)).with_context(|| {
                format!("cannot write {}, so a restart would switch keys early", path.display())
            })?;
            // The folder may only now exist, and so have a canonical name.
            let path = copy_path(&self.folder, installed);
            self.copies.extend([path.clone(), first_copy_path(&self.key_path, installed)]);
            self.written = Some(path);
            self.delete_others()?;
        }
        Ok(())
    }

    /// Deletes for good every copy of a key before `installed`.
    pub(crate) fn delete(&mut self, installed: &Identity) -> Result<()> {
        self.copies.insert(first_copy_path(&self.key_path, installed));
        self.written = None;
        self.delete_others()
    }

    fn delete_others(&mut self) -> Result<()> {
        self.copies.retain(|path| path.exists());
        let delete = |path: &PathBuf| {
            std::fs::remove_file(path)
                .and_then(|()| std::fs::File::open(durable::folder_of(path))?.sync_all())
                .or_else(|error| empty(path).map_err(|_| error))
                .with_context(|| format!("cannot delete the old key's copy, {}", path.display()))
        };
        let others = self.copies.iter().filter(|&path| Some(path) != self.written.as_ref());
        // One that cannot be deleted does not spare the rest.
        Vec::from_iter(others.map(delete)).into_iter().collect()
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
                // A coordinator without sites dials its own address, and accepts its own key.
                Ok(link) if resumed == Some(link.peer) => {}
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

/// Empties a copy, which its owner can do even in a folder that it may not change.
fn empty(path: &Path) -> io::Result<()> {
    if std::fs::metadata(path)?.len() == 0 {
        return Ok(());
    }
    let file = PinnedPath::new(path, MissingFolders::Refuse)?.open_for_writing()?;
    file.set_len(0).and_then(|()| file.sync_all())
}

/// Several coordinators may share a folder, so the name has the start of the new key.
fn copy_path(folder: &Path, installed: &Identity) -> PathBuf {
    let [a, b, c, d, ..] = *installed.public().as_bytes();
    let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
    folder.join(format!("key-before-{:08x}", u32::from_be_bytes([a, b, c, d])))
}

/// Returns where `cofit key rotate` leaves the key at `key_path` when it makes the `new` one.
pub(crate) fn first_copy_path(key_path: &Path, new: &Identity) -> PathBuf {
    let target = key_path.canonicalize().unwrap_or_else(|_| key_path.into());
    copy_path(durable::folder_of(&target), new)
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

    fn exchange(
        &self,
        address: &str,
        peer: PublicKey,
        root: Digest,
        text: String,
    ) -> BoxFuture<'static, io::Result<KeyStanding>> {
        self.0.exchange(address, peer, root, text)
    }
}
