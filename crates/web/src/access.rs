//! Authenticates browsers.
//!
//! An analyst's client gets a one-time token over its own authenticated connection. The browser
//! exchanges that for a session token, which it sends with every request. URLs call the former a
//! `ticket` and the latter a `pass`.
//!
//! The session token is not a cookie, because browsers send cookies automatically, and to every
//! port of a host.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use cofit_client::fresh_nonce;
use cofit_core::Digest;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::CharterChain;
use cofit_transport::Live;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::saved_links::SavedLinks;

const TOKEN_LIFETIME: Duration = Duration::from_secs(10 * 60);
const SESSION_LIFETIME: Duration = Duration::from_secs(12 * 60 * 60);
/// Beyond this many unused one-time tokens in memory, the oldest is dropped. As many may be saved.
const MAX_UNUSED_TOKENS: usize = 1024;

/// What a one-time token may be used for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TokenPurpose {
    SignIn,
    /// The token authorises one download. A browser saves a file by navigating to it, and cannot
    /// add the session token as a header.
    Download,
}

/// Issues and verifies one-time tokens and session tokens.
pub(crate) struct AccessControl {
    charter: Live<CharterChain>,
    identity: Live<Identity>,
    /// The one-time tokens that are not among the `saved` ones.
    tokens: Mutex<VecDeque<OneTimeToken>>,
    saved: SavedLinks,
}

struct OneTimeToken {
    /// The token's hash. `blake3::Hash` compares in constant time.
    secret: blake3::Hash,
    analyst: PublicKey,
    purpose: TokenPurpose,
    issued: Instant,
}

impl AccessControl {
    pub(crate) fn new(
        charter: Live<CharterChain>,
        identity: Live<Identity>,
        saved: SavedLinks,
    ) -> Self {
        Self { charter, identity, tokens: Mutex::default(), saved }
    }

    /// Issues the token of a sign-in link. If the disk cannot take it, it lasts only until a restart.
    /// This blocks.
    pub(crate) fn issue_link(&self, analyst: PublicKey, now: SystemTime) -> String {
        let text = hex::encode(fresh_nonce());
        let record = self.signed_claim(&link_scope(&text), analyst, now + TOKEN_LIFETIME);
        match self.saved.sweep(TOKEN_LIFETIME) < MAX_UNUSED_TOKENS
            && self.saved.save(&text, &record)
        {
            true => text,
            false => self.issue_token(analyst, TokenPurpose::SignIn),
        }
    }

    /// Consumes the token of a sign-in link, and returns its analyst if it is valid. This blocks.
    pub(crate) fn redeem_link(&self, text: &str, now: SystemTime) -> Option<PublicKey> {
        self.redeem(text, TokenPurpose::SignIn).or_else(|| {
            let analyst = self.claimed_analyst(&link_scope(text), &self.saved.read(text)?, now)?;
            self.saved.use_up(text).then_some(analyst)
        })
    }

    /// Issues a one-time token for an analyst, which is kept in memory.
    pub(crate) fn issue_token(&self, analyst: PublicKey, purpose: TokenPurpose) -> String {
        let (text, mut tokens) = (hex::encode(fresh_nonce()), self.tokens.lock());
        if tokens.len() == MAX_UNUSED_TOKENS {
            tokens.pop_front();
        }
        let secret = blake3::hash(text.as_bytes());
        tokens.push_back(OneTimeToken { secret, analyst, purpose, issued: Instant::now() });
        text
    }

    /// Consumes a one-time token, and returns its analyst if it is valid for `purpose` and has not
    /// expired.
    pub(crate) fn redeem(&self, text: &str, purpose: TokenPurpose) -> Option<PublicKey> {
        let (secret, mut tokens) = (blake3::hash(text.as_bytes()), self.tokens.lock());
        let index = tokens.iter().position(|token| token.secret == secret)?;
        let token = tokens.remove(index)?;
        (token.purpose == purpose && token.issued.elapsed() < TOKEN_LIFETIME)
            .then_some(token.analyst)
    }

    /// Issues a session token. It carries a message authentication code and is not stored, so it
    /// survives a restart.
    pub(crate) fn issue_session(&self, analyst: PublicKey, now: SystemTime) -> String {
        self.signed_claim("", analyst, now + SESSION_LIFETIME)
    }

    /// Returns a session token's analyst, if the token is valid and the analyst's key is still in
    /// the charter.
    pub(crate) fn session_analyst(&self, session: &str, now: SystemTime) -> Option<PublicKey> {
        self.claimed_analyst("", session, now)
    }

    /// Returns a text that names `analyst` until `expiry`, and that is valid only with the same `scope`.
    fn signed_claim(&self, scope: &str, analyst: PublicKey, expiry: SystemTime) -> String {
        let claim = format!("{analyst} {}", unix_seconds(expiry));
        format!("{claim} {}", self.mac(&format!("{scope}{claim}")))
    }

    fn claimed_analyst(&self, scope: &str, text: &str, now: SystemTime) -> Option<PublicKey> {
        let (claim, mac) = text.rsplit_once(' ')?;
        if blake3::Hash::from_hex(mac).ok()? != self.mac(&format!("{scope}{claim}")) {
            return None;
        }
        let (analyst, expiry) = claim.split_once(' ')?;
        let analyst = self.charter.get().analyst_with_key(&analyst.parse().ok()?)?.key;
        (unix_seconds(now) < expiry.parse().ok()?).then_some(analyst)
    }

    fn mac(&self, claim: &str) -> blake3::Hash {
        // The key is derived from a signature, which is deterministic and never revealed. A digest
        // keyed by the long-term secret would survive a key rotation, so whoever had the old key
        // file could still issue session tokens.
        let signature = self.identity.get().sign(&Digest::of("cofit web passes", &()));
        let mac_key = Digest::of("cofit web sealing key", &signature).0;
        blake3::keyed_hash(&mac_key, claim.as_bytes())
    }
}

fn link_scope(token: &str) -> String {
    format!("link {token} ")
}

fn unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use cofit_protocol::{Charter, Member};

    use super::*;

    fn key(seed: u8) -> PublicKey {
        Identity::from_seed([seed; 32]).public()
    }

    fn access(coordinator: u8, analysts: Vec<Member>) -> AccessControl {
        let charter = Charter {
            name: "test".into(),
            registered: Vec::new(),
            scores: Vec::new(),
            approvers: Vec::new(),
            groups: Vec::new(),
            rules: Default::default(),
            sites: Vec::new(),
            analysts,
            coordinators: Vec::new(),
            custodian: None,
        };
        AccessControl::new(
            CharterChain::from(charter).into(),
            Identity::from_seed([coordinator; 32]).into(),
            SavedLinks("/dev/null/no-folder".into()),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_works_once_briefly_and_for_its_purpose() {
        let access = access(0, Vec::new());
        let [used, late] = [(); 2].map(|()| access.issue_token(key(1), TokenPurpose::SignIn));
        assert_eq!(access.redeem(&used, TokenPurpose::SignIn), Some(key(1)));
        assert_eq!(access.redeem(&used, TokenPurpose::SignIn), None);
        let download = access.issue_token(key(1), TokenPurpose::Download);
        assert_eq!(access.redeem(&download, TokenPurpose::SignIn), None);
        tokio::time::advance(TOKEN_LIFETIME).await;
        assert_eq!(access.redeem(&late, TokenPurpose::SignIn), None);
    }

    #[test]
    fn a_link_works_once_and_briefly_after_a_restart_and_also_without_a_disk() {
        let (folder, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let without_disk = || access(0, vec![Member::new("ann", key(1))]);
        let start = || AccessControl { saved: SavedLinks(folder.path().into()), ..without_disk() };
        let [used, late] = [(); 2].map(|()| start().issue_link(key(1), now));
        assert_eq!([(); 2].map(|()| start().redeem_link(&used, now)), [Some(key(1)), None]);
        assert_eq!(start().redeem_link(&late, now + TOKEN_LIFETIME), None);

        // Whoever can read or write the folder gains nothing.
        let record = start().saved.read(&late).unwrap();
        assert!(start().saved.save("chosen", &record));
        assert_eq!(start().redeem_link("chosen", now), None);
        assert_eq!(start().session_analyst(&record, now), None);

        let access = without_disk();
        let link = access.issue_link(key(1), now);
        assert_eq!([(); 2].map(|()| access.redeem_link(&link, now)), [Some(key(1)), None]);
    }

    #[test]
    fn a_session_survives_a_restart_but_not_expiry_or_a_key_change() {
        let members = || vec![Member::new("ann", key(1)), Member::new("bob", key(2))];
        let now = SystemTime::now();
        let session = access(0, members()).issue_session(key(1), now);
        let restarted = access(0, members());
        assert_eq!(restarted.session_analyst(&session, now), Some(key(1)));
        assert_eq!(restarted.session_analyst(&session, now + SESSION_LIFETIME), None);
        let forged = session.replace(&key(1).to_string(), &key(2).to_string());
        assert_eq!(restarted.session_analyst(&forged, now), None);
        assert_eq!(access(9, members()).session_analyst(&session, now), None);

        let rotated = Member { former_keys: vec![key(1)], ..Member::new("ann", key(3)) };
        assert_eq!(access(0, vec![rotated]).session_analyst(&session, now), None);
    }

    #[test]
    fn a_coordinators_old_key_cannot_issue_sessions_after_a_rotation() {
        let (old, now) = (access(0, vec![Member::new("ann", key(1))]), SystemTime::now());
        let new = access(0, vec![Member::new("ann", key(1))]);
        new.identity.set(Identity::from_seed([0; 32]).rotated());
        assert_eq!(new.session_analyst(&old.issue_session(key(1), now), now), None);
        assert_eq!(new.session_analyst(&new.issue_session(key(1), now), now), Some(key(1)));
    }
}
