//! Passes the charter between this site and the nodes with which it has no link.
//!
//! Those are a coordinator that refuses the site's key or has an unknown one, a coordinator that has yet
//! to move to its new address, and the custodian. The site takes only what half of the sites have signed,
//! and shows its charter only to a key that it accepts.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cofit_masking::PublicKey;
use cofit_protocol::{CharterChain, Coordinator};
use cofit_transport::{Dial, KeyStanding};
use tokio::time::{sleep, timeout};

use super::GatewayState;
use crate::blocking::run_blocking;

/// The longest pause between two exchanges with one node. Each can add a line to the audit log.
const MAX_PAUSE: Duration = Duration::from_secs(30);

/// Iterates over the pauses between exchanges, which double up to [`MAX_PAUSE`].
fn pauses() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(Duration::from_secs(1)), |&pause| Some(MAX_PAUSE.min(2 * pause)))
}

/// The site's end of its exchanges.
#[derive(Clone)]
pub(super) struct Exchanger {
    pub site: Arc<GatewayState>,
    pub dialer: Arc<dyn Dial>,
}

impl Exchanger {
    /// Keeps exchanging charters with a coordinator that refuses this site's key, or at whose address
    /// another key was `found`.
    pub(super) async fn mend_keys(self, coordinator: Coordinator, found: Option<PublicKey>) {
        let (Coordinator { name, address, .. }, mut was_retired) = (&coordinator, false);
        for pause in pauses() {
            let standing = match found {
                Some(key) => self.ask(address, key).await,
                None => self.exchange_with(&coordinator, address).await,
            };
            if matches!(standing, Ok(KeyStanding::Retired))
                && !std::mem::replace(&mut was_retired, true)
            {
                tracing::error!(
                    "{name} says that a later edition of the charter has replaced or removed this \
                     site's key; run `cofit doctor`"
                );
            }
            sleep(pause).await;
        }
    }

    /// Leaves the site's endorsement of a coordinator's new address at its former one, which is where
    /// analysts look. It returns once it has, or once half of the sites are known to have endorsed it.
    pub(super) async fn tell_former_address(self, coordinator: Coordinator) {
        for pause in pauses() {
            let charter = self.site.settings.membership.charter.get();
            let Some((address, last)) = charter.former_address(&coordinator) else { return };
            let before = charter.up_to(last);
            // A coordinator drops the endorsement of an edition that it has yet to read.
            let is_settled =
                |standing| charter_in(&standing).is_none_or(|it| it.includes(&charter));
            if before.following_sites(&charter).extends(&before)
                || self.exchange_with(&coordinator, address).await.is_ok_and(is_settled)
            {
                return;
            }
            sleep(pause).await;
        }
    }

    /// Keeps the custodian up to date, if the site imputes. It may have no route to a coordinator.
    pub(super) async fn tell_custodian(self) {
        let accepted = &self.site.settings.membership.charter;
        for pause in pauses() {
            let charter = accepted.get();
            let has_news = charter.editions().len() > 1 && self.site.panel_model().is_some();
            let Some(custodian) = charter.custodian.as_ref().filter(|_| has_news) else { return };
            if let Err(error) =
                self.exchange(&custodian.name, &custodian.address, custodian.key).await
            {
                tracing::debug!("cannot show the custodian the charter: {error}");
            }
            timeout(pause, accepted.wait_for(|newer| *newer != *charter)).await.ok();
        }
    }

    async fn exchange_with(
        &self,
        coordinator: &Coordinator,
        address: &str,
    ) -> io::Result<KeyStanding> {
        let mut outcome = Err(io::ErrorKind::PermissionDenied.into());
        for key in self.site.settings.membership.charter.get().coordinator_keys(coordinator) {
            if outcome.is_err() {
                outcome = self.exchange(&coordinator.name, address, key).await;
            }
        }
        outcome
    }

    /// Asks a member for its charter, and shows it the site's unless it has all of that.
    async fn exchange(&self, name: &str, address: &str, key: PublicKey) -> io::Result<KeyStanding> {
        let (membership, standing) =
            (&self.site.settings.membership, self.ask(address, key).await?);
        // Sites that are further ahead have signed only editions that this one has yet to accept.
        let own = membership.charter.get().merged_with(&membership.proposed.get());
        if charter_in(&standing).is_some_and(|theirs| theirs.merged_with(&own) == theirs) {
            return Ok(standing);
        }
        let line = format!("showed charter {} with its endorsements", own.fingerprint());
        let (site, name) = (self.site.clone(), name.to_owned());
        run_blocking(move || site.audit.write(&name, &line).and_then(|()| site.audit.sync()))
            .await?;
        self.dialer.exchange(address, key, own.root(), own.to_toml()).await
    }

    /// Asks the holder of `key`, who may be anybody, for its charter, and takes what is signed in that.
    async fn ask(&self, address: &str, key: PublicKey) -> io::Result<KeyStanding> {
        let root = self.site.charter().root();
        let standing = self.dialer.exchange(address, key, root, String::new()).await?;
        let membership = self.site.settings.membership.clone();
        Ok(run_blocking(move || {
            charter_in(&standing).inspect(|shown| membership.consider_from_anybody(shown));
            standing
        })
        .await)
    }
}

fn charter_in(standing: &KeyStanding) -> Option<CharterChain> {
    let KeyStanding::Admitted(text) = standing else { return None };
    CharterChain::from_toml(text).ok()
}
