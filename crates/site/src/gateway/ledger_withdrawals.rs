//! Keeps an encrypted copy of the site's withdrawals in the ledger, and catches up with it.
//!
//! One snapshot of a disk can hold the list and both of the site's records of it. So a job begins only
//! once the site has taken in the ledger's copy, and that copy has every withdrawal that the job obeys.
//! Once the ledger has recorded a loss, the copy may lack some, and only the site's operator can say.
//! The coordinator learns when a site's withdrawals change, and not whose they are.
//!
//! At a site with two gateways, the same parts carry the files of `decisions`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use chacha20poly1305::aead::AeadInOut;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use cofit_core::Digest;
use cofit_core::format::Stored;
use cofit_phenotypes::WithdrawalCopy;
use cofit_protocol::site::{FromSite, SealedWithdrawals};
use tokio::sync::{Mutex, watch};

use super::GatewayState;
use super::audit::AuditedSender;
use super::decisions::DecisionVersions;
use super::decline::DeclineReason;
use super::inputs::WITHDRAWAL_POLL_PERIOD;
use super::withdrawn_scans;
use crate::blocking::run_blocking;

/// How long a job waits for the ledger before it says why. A commit takes milliseconds, and electing a
/// primary about 25 seconds, after which the job is asked for again.
const MAX_WAIT: Duration = Duration::from_secs(20);
/// A part is padded to a power of two of at least this many bytes, which hides the lengths of the ids,
/// and their number up to several dozen.
const MIN_PADDED_BYTES: usize = 2048;
const NONCE_BYTES: usize = 24;
const TAG_BYTES: usize = 16;

/// The copy of the site's withdrawals in one coordinator's ledger.
#[derive(Default)]
pub(super) struct LedgerWithdrawals {
    /// The copy's parts, once the coordinator has shown them.
    shown: watch::Sender<Option<Arc<Vec<SealedWithdrawals>>>>,
    /// The hashes of that ledger's entries that record a loss.
    losses: watch::Sender<BTreeSet<Digest>>,
    state: Mutex<State>,
    /// Whether the site has taken in the copy on this link. Until then, another disk may have served
    /// the site since the operator's decisions.
    is_following: Arc<AtomicBool>,
}

#[derive(Default)]
struct State {
    /// The parts that were last decrypted, and their union.
    opened: Option<(Arc<Vec<SealedWithdrawals>>, Arc<OpenedCopy>)>,
    /// The part that has been sent since then.
    sent: Option<SealedWithdrawals>,
}

/// What a site can read of the ledger's copy.
#[derive(Default)]
pub(super) struct OpenedCopy {
    /// The union of the parts that it can read.
    pub copy: WithdrawalCopy,
    /// The decisions in those parts.
    pub decisions: DecisionVersions,
    /// The digests of the others, such as those under a key that it has lost.
    pub unreadable: BTreeSet<Digest>,
}

/// What one part of the copy holds.
#[derive(Default, PartialEq)]
struct Part {
    withdrawals: WithdrawalCopy,
    decisions: DecisionVersions,
}

/// The result of comparing the site's files with the ledger's copy.
struct Comparison {
    /// The number of the list's last edit, once the copy has every withdrawal.
    last_edit: Result<Option<u32>, DeclineReason>,
    /// Whether the copy has every decision.
    has_decisions: bool,
}

impl LedgerWithdrawals {
    /// Takes the parts that the coordinator says are in its ledger.
    pub(super) fn show(&self, parts: Vec<SealedWithdrawals>) {
        self.shown.send_replace(Some(parts.into()));
    }

    /// Takes the losses that the coordinator says its ledger has recorded.
    pub(super) fn show_losses(&self, losses: BTreeSet<Digest>) {
        self.losses.send_replace(losses);
    }

    /// Waits until the site and the ledger have the same withdrawals, and returns the number of the
    /// list's last edit. It declines while the list or the copy is unreadable, an entry is in doubt, the
    /// list has not been confirmed since a loss, or the ledger is away.
    ///
    /// It waits for the site's decisions too.
    pub(super) async fn agree(&self, sender: &AuditedSender) -> Result<u32, DeclineReason> {
        self.compare_until(sender, |now| Ok(now.last_edit?.filter(|_| now.has_decisions))).await
    }

    /// Waits until the site and the ledger have the same decisions, whatever the state of the withdrawals.
    pub(super) async fn agree_decisions(
        &self,
        sender: &AuditedSender,
    ) -> Result<(), DeclineReason> {
        if !sender.site.decisions.are_shared() {
            return Ok(());
        }
        self.compare_until(sender, |now| Ok(now.has_decisions.then_some(()))).await
    }

    /// Compares the site's files with each copy that the coordinator shows, until that has an `outcome`.
    async fn compare_until<T>(
        &self,
        sender: &AuditedSender,
        outcome: impl Fn(Comparison) -> Result<Option<T>, DeclineReason>,
    ) -> Result<T, DeclineReason> {
        let mut shown = self.shown.subscribe();
        loop {
            let parts = shown.borrow_and_update().clone();
            if parts.is_some()
                && let Some(found) = outcome(self.compare(sender).await?)?
            {
                return Ok(found);
            }
            if tokio::time::timeout(MAX_WAIT, shown.changed()).await.is_err() {
                return Err(
                    "it is waiting for the coordinator to compare its withdrawals with the \
                            ledger's copy; check the ledger with `cofit doctor`"
                        .into(),
                );
            }
        }
    }

    /// Takes in the ledger's copy, and sends what that lacks.
    async fn compare(&self, sender: &AuditedSender) -> Result<Comparison, DeclineReason> {
        let (site, mut state) = (sender.site.clone(), self.state.lock().await);
        let (parts, key) = (self.shown.borrow().clone().unwrap_or_default(), key(&site));
        if state.opened.take_if(|(opened, _)| !Arc::ptr_eq(opened, &parts)).is_some() {
            state.sent = None;
        }
        let open = || (parts.clone(), open_all(&key, &parts).into());
        let copy = state.opened.get_or_insert_with(open).1.clone();
        drop(state);
        let (losses, is_following) = (self.losses.borrow().clone(), self.is_following.clone());
        let compare = move || {
            // The withdrawals depend on the decisions, and comparing them can add to those.
            let exchange = || {
                site.decisions.exchange(&copy.decisions).map_err(|error| {
                    format!("it cannot keep its decisions in its `history_dir`: {error}")
                })
            };
            exchange()?;
            // The next job that reads the phenotypes describes them too, and reports a failure.
            site.input_files.phenotypes.describe_earlier_files().ok();
            let withdrawals = site.compare_withdrawals(&copy, &losses, &is_following);
            exchange().map(|decisions| (withdrawals, decisions))
        };
        let ((last_edit, lacking), decisions) = run_blocking(compare).await?;
        let comparison = Comparison {
            last_edit: last_edit.map(|edit| lacking.is_none().then_some(edit)),
            has_decisions: decisions.is_empty(),
        };
        let part = Part { withdrawals: lacking.unwrap_or_default(), decisions };
        if part != Part::default() {
            let part = seal(&key, &part);
            if self.state.lock().await.sent.replace(part.clone()).as_ref() != Some(&part) {
                sender.send(&FromSite::Withdrawals(part));
            }
        }
        Ok(comparison)
    }

    /// Keeps the ledger's copy up to date while no job runs, and reports the scans that a withdrawal
    /// has stopped. It never returns.
    pub(super) async fn follow(self: Arc<Self>, sender: AuditedSender) {
        sender.send(&FromSite::WithdrawalsLabel(label(&key(&sender.site))));
        let mut reported = None;
        loop {
            // The report also has the genotypes' fingerprint. If the workers keep shards, that is
            // the only way in which `cofit doctor` can learn it.
            let has_shards = sender.site.pool.has_own_stores();
            // Other tasks log why the list cannot be used.
            if self.agree(&sender).await.is_ok_and(|last_edit| last_edit > 0 || has_shards) {
                let site = sender.site.clone();
                let stopped = run_blocking(move || withdrawn_scans::stopped(&site)).await;
                if let Some(stopped) = stopped.filter(|now| reported.as_ref() != Some(now)) {
                    sender.send(&FromSite::Stopped(reported.insert(stopped).clone()));
                }
            }
            tokio::time::sleep(WITHDRAWAL_POLL_PERIOD).await;
        }
    }
}

/// Returns the key of the site's copy, which a rotation of the site's key does not change.
fn key(site: &GatewayState) -> Digest {
    Digest::of("cofit withdrawals key", &site.history_secret())
}

/// Returns the label by which a coordinator finds the parts that `key` opens, under whatever name the
/// site sent them.
fn label(key: &Digest) -> Digest {
    Digest::of("cofit withdrawals label", key)
}

/// Encrypts a part with XChaCha20-Poly1305. The nonce is a keyed hash of the message, so that it never
/// repeats for another message after a disk is restored.
///
/// Any decisions follow the withdrawals, where a part without them has its padding.
fn seal(key: &Digest, part: &Part) -> SealedWithdrawals {
    let mut text = postcard::to_stdvec(&part.withdrawals.to_stored()).expect("bytes serialise");
    if !part.decisions.is_empty() {
        text = postcard::to_io(&part.decisions.to_stored(), text).expect("bytes serialise");
    }
    text.resize(text.len().next_power_of_two().max(MIN_PADDED_BYTES), 0);
    let nonce = Digest::of("cofit withdrawals nonce", &(key, &text));
    let nonce: [u8; NONCE_BYTES] = std::array::from_fn(|index| nonce.0[index]);
    let tag = XChaCha20Poly1305::new(&key.0.into())
        .encrypt_inout_detached(&nonce.into(), &[], (&mut text[..]).into())
        .expect("a part is far below the cipher's limit of 256 GB");
    SealedWithdrawals([&label(key).0[..], &nonce, &text, &tag].concat().into())
}

fn open(key: &Digest, sealed: &SealedWithdrawals) -> Option<Part> {
    let (&nonce, rest) =
        sealed.0.strip_prefix(&label(key).0)?.split_first_chunk::<NONCE_BYTES>()?;
    let (text, &tag) = rest.split_last_chunk::<TAG_BYTES>()?;
    let mut text = text.to_vec();
    XChaCha20Poly1305::new(&key.0.into())
        .decrypt_inout_detached(&nonce.into(), &[], (&mut text[..]).into(), &tag.into())
        .ok()?;
    let (withdrawals, rest) = postcard::take_from_bytes::<&[u8]>(&text).ok()?;
    let decisions = match rest {
        [] | [0, ..] => DecisionVersions::default(),
        _ => DecisionVersions::from_stored(postcard::from_bytes(rest).ok()?).ok()?,
    };
    Some(Part { withdrawals: WithdrawalCopy::from_stored(withdrawals).ok()?, decisions })
}

fn open_all(key: &Digest, parts: &[SealedWithdrawals]) -> OpenedCopy {
    let mut opened = OpenedCopy::default();
    for sealed in parts {
        if let Some(part) = open(key, sealed) {
            opened.copy.merge(part.withdrawals);
            opened.decisions.merge(part.decisions);
        } else {
            opened.unreadable.insert(Digest::of("cofit sealed withdrawals", sealed));
        }
    }
    opened
}

#[cfg(test)]
mod tests {
    use cofit_phenotypes::WithdrawalList;

    use super::*;

    fn part_with(entries: &str) -> Part {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        std::fs::write(path("withdrawn.txt"), entries).unwrap();
        let list = WithdrawalList::new(None, &path("phenotypes.tsv"), &path("a"), &path("b"));
        list.refresh().unwrap();
        Part {
            withdrawals: list.lacking_in(&WithdrawalCopy::default()).unwrap(),
            ..Part::default()
        }
    }

    #[test]
    fn a_sealed_part_shows_neither_who_nor_how_many_withdrew() {
        let (key, one) = (Digest([1; 32]), part_with("person-1\n"));
        let many = part_with(&String::from_iter((0..40).map(|n| format!("person-{n}\n"))));
        let sealed = seal(&key, &one);
        assert_eq!(sealed.0.len(), seal(&key, &many).0.len());
        assert!(!sealed.0.windows(6).any(|bytes| bytes == b"person"));
        assert!(open(&key, &sealed) == Some(one));
        assert!(open(&Digest([2; 32]), &sealed).is_none());
    }
}
