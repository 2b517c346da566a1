//! Who may look. An analyst's client gets a ticket over its own authenticated link, and the browser
//! exchanges that, once, for a pass that it shows with every request.
//!
//! A pass is not a cookie: browsers send cookies unasked, and to every port of a host.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use cofit_client::fresh_nonce;
use cofit_core::Digest;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::Charter;
use tokio::time::Instant;

use crate::lock;

const TICKET_LIFE: Duration = Duration::from_secs(10 * 60);
const PASS_LIFE: Duration = Duration::from_secs(12 * 60 * 60);
const MAX_TICKETS: usize = 1024;

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    SignIn,
    /// A browser saves a file by going to its address, and cannot show a pass on the way.
    Download,
}

pub struct Access {
    charter: Arc<Charter>,
    sealing_key: [u8; 32],
    tickets: Mutex<VecDeque<Ticket>>,
}

struct Ticket {
    /// Hashes compare in constant time.
    secret: blake3::Hash,
    analyst: PublicKey,
    purpose: Purpose,
    issued: Instant,
}

impl Access {
    pub fn new(charter: Arc<Charter>, identity: Identity) -> Self {
        // A signature is the same every time, and this one is never shown. A keyed digest would
        // outlast a rotation, and whoever had the old key file could go on making passes.
        let signature = identity.sign(&Digest::of("cofit web passes", &()));
        let sealing_key = Digest::of("cofit web sealing key", &signature).0;
        Self { charter, sealing_key, tickets: Mutex::default() }
    }

    pub fn ticket(&self, analyst: PublicKey, purpose: Purpose) -> String {
        let (text, mut tickets) = (hex::encode(fresh_nonce()), lock(&self.tickets));
        if tickets.len() == MAX_TICKETS {
            tickets.pop_front();
        }
        let secret = blake3::hash(text.as_bytes());
        tickets.push_back(Ticket { secret, analyst, purpose, issued: Instant::now() });
        text
    }

    pub fn redeem(&self, text: &str, purpose: Purpose) -> Option<PublicKey> {
        let (secret, mut tickets) = (blake3::hash(text.as_bytes()), lock(&self.tickets));
        let place = tickets.iter().position(|ticket| ticket.secret == secret)?;
        let ticket = tickets.remove(place)?;
        (ticket.purpose == purpose && ticket.issued.elapsed() < TICKET_LIFE)
            .then_some(ticket.analyst)
    }

    /// Sealed with the coordinator's key instead of remembered, so that it outlasts a restart.
    pub fn pass(&self, analyst: PublicKey, now: SystemTime) -> String {
        let claim = format!("{analyst} {}", unix_seconds(now + PASS_LIFE));
        format!("{claim} {}", self.seal(&claim))
    }

    /// The pass's analyst, whose key must still be in the charter.
    pub fn holder(&self, pass: &str, now: SystemTime) -> Option<PublicKey> {
        let (claim, seal) = pass.rsplit_once(' ')?;
        if blake3::Hash::from_hex(seal).ok()? != self.seal(claim) {
            return None;
        }
        let (analyst, expiry) = claim.split_once(' ')?;
        let analyst = self.charter.analyst_with_key(&analyst.parse().ok()?)?;
        (unix_seconds(now) < expiry.parse().ok()?).then_some(analyst.key)
    }

    fn seal(&self, claim: &str) -> blake3::Hash {
        blake3::keyed_hash(&self.sealing_key, claim.as_bytes())
    }
}

fn unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use cofit_protocol::Member;

    use super::*;

    fn key(seed: u8) -> PublicKey {
        Identity::from_seed([seed; 32]).public()
    }

    fn access(coordinator: u8, analysts: Vec<Member>) -> Access {
        let charter = Charter {
            name: "test".into(),
            groups: Vec::new(),
            rules: Default::default(),
            sites: Vec::new(),
            analysts,
            coordinators: Vec::new(),
            custodian: None,
        };
        Access::new(Arc::new(charter), Identity::from_seed([coordinator; 32]))
    }

    #[tokio::test(start_paused = true)]
    async fn a_ticket_works_once_briefly_and_for_its_purpose() {
        let access = access(0, Vec::new());
        let [used, late] = [(); 2].map(|()| access.ticket(key(1), Purpose::SignIn));
        assert_eq!(access.redeem(&used, Purpose::SignIn), Some(key(1)));
        assert_eq!(access.redeem(&used, Purpose::SignIn), None);
        let download = access.ticket(key(1), Purpose::Download);
        assert_eq!(access.redeem(&download, Purpose::SignIn), None);
        tokio::time::advance(TICKET_LIFE).await;
        assert_eq!(access.redeem(&late, Purpose::SignIn), None);
    }

    #[test]
    fn a_pass_outlasts_a_restart_but_not_its_time_or_its_key() {
        let members = || vec![Member::new("ann", key(1)), Member::new("bob", key(2))];
        let now = SystemTime::now();
        let pass = access(0, members()).pass(key(1), now);
        let restarted = access(0, members());
        assert_eq!(restarted.holder(&pass, now), Some(key(1)));
        assert_eq!(restarted.holder(&pass, now + PASS_LIFE), None);
        let forged = pass.replace(&key(1).to_string(), &key(2).to_string());
        assert_eq!(restarted.holder(&forged, now), None);
        assert_eq!(access(9, members()).holder(&pass, now), None);

        let rotated = Member { former_keys: vec![key(1)], ..Member::new("ann", key(3)) };
        assert_eq!(access(0, vec![rotated]).holder(&pass, now), None);
    }

    #[test]
    fn a_coordinators_old_key_makes_no_pass_after_a_rotation() {
        let (old, now) = (access(0, vec![Member::new("ann", key(1))]), SystemTime::now());
        let new = Access::new(old.charter.clone(), Identity::from_seed([0; 32]).rotated());
        assert_eq!(new.holder(&old.pass(key(1), now), now), None);
        assert_eq!(new.holder(&new.pass(key(1), now), now), Some(key(1)));
    }
}
