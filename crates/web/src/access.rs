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

const TOKEN_LIFETIME: Duration = Duration::from_secs(10 * 60);
const SESSION_LIFETIME: Duration = Duration::from_secs(12 * 60 * 60);
/// Beyond this many unused one-time tokens, the oldest is dropped.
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
    tokens: Mutex<VecDeque<OneTimeToken>>,
}

struct OneTimeToken {
    /// The token's hash. `blake3::Hash` compares in constant time.
    secret: blake3::Hash,
    analyst: PublicKey,
    purpose: TokenPurpose,
    issued: Instant,
}

impl AccessControl {
    pub(crate) fn new(charter: Live<CharterChain>, identity: Live<Identity>) -> Self {
        Self { charter, identity, tokens: Mutex::default() }
    }

    /// Issues a one-time token for an analyst.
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
        let claim = format!("{analyst} {}", unix_seconds(now + SESSION_LIFETIME));
        format!("{claim} {}", self.mac(&claim))
    }

    /// Returns a session token's analyst, if the token is valid and the analyst's key is still in
    /// the charter.
    pub(crate) fn session_analyst(&self, session: &str, now: SystemTime) -> Option<PublicKey> {
        let (claim, mac) = session.rsplit_once(' ')?;
        if blake3::Hash::from_hex(mac).ok()? != self.mac(claim) {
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
        let new =
            AccessControl::new(old.charter.clone(), Identity::from_seed([0; 32]).rotated().into());
        assert_eq!(new.session_analyst(&old.issue_session(key(1), now), now), None);
        assert_eq!(new.session_analyst(&new.issue_session(key(1), now), now), Some(key(1)));
    }
}
