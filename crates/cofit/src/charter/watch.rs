//! Lets the custodian hear of the charter's later editions from the coordinators and the sites, so
//! that it refuses a site's retired or revoked key without being sent a file.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use cofit_masking::PublicKey;
use cofit_protocol::site::ToSite;
use cofit_protocol::{CharterChain, Coordinator};
use cofit_transport::{Dial, KeyStanding, Live, TlsDialer, UnexpectedKey, handshake};
use futures::future::join_all;

use super::file;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Keeps `shown` up to date with what the coordinators and the sites show.
#[derive(Clone)]
pub(crate) struct CharterWatcher {
    /// The charter in the node's own file.
    pub own: Live<CharterChain>,
    /// The path of that file, beside which `shown` is saved.
    pub path: PathBuf,
    pub shown: Live<CharterChain>,
    pub dialer: TlsDialer,
}

impl CharterWatcher {
    /// Listens to every coordinator. It never returns.
    pub(crate) async fn run(self) {
        loop {
            let coordinators = self.trusted().coordinators.clone();
            let have_changed = |_: &CharterChain| self.trusted().coordinators != coordinators;
            tokio::select! {
                biased;
                () = self.own.wait_for(have_changed) => {}
                () = self.shown.wait_for(have_changed) => {}
                _ = join_all(coordinators.iter().map(|c| self.keep_listening(c))) => {}
            }
        }
    }

    fn trusted(&self) -> CharterChain {
        self.own.get().following_sites(&self.shown.get())
    }

    async fn keep_listening(&self, coordinator: &Coordinator) {
        let mut last_error = String::new();
        loop {
            let Err(error) = self.listen(coordinator).await;
            if std::mem::replace(&mut last_error, error.to_string()) != last_error {
                tracing::warn!(
                    "cannot hear of revoked keys from {} at {}: {error}; let this machine open TCP \
                     to it, or send it each new charter",
                    coordinator.name,
                    coordinator.address
                );
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn listen(&self, Coordinator { address, key, .. }: &Coordinator) -> Result<Infallible> {
        let mut dialled = self.dialer.dial(address, *key).await;
        // The sites' signatures vouch for what is shown, so a coordinator's new key needs no trust.
        if let Err(error) = &dialled
            && let Some(found) = UnexpectedKey::found_in(error)
        {
            dialled = self.dialer.dial(address, found).await;
        }
        let mut link = dialled?;
        handshake(&mut link, Some(self.own.get().root())).await?;
        loop {
            let ToSite::Charter(heard) = link.receiver.recv().await? else { continue };
            self.hear(&heard)?;
        }
    }

    /// Takes what the sites have endorsed of a charter that anybody has shown.
    fn hear(&self, heard: &CharterChain) -> Result<()> {
        let before = self.trusted();
        let heard = before.screen(heard);
        let trusted = before.following_sites(&heard);
        if trusted == before {
            return Ok(());
        }
        // Endorsements of editions that are not trusted yet may vouch for earlier ones.
        let both = trusted.merged_with(&heard);
        let reach = |chain: &CharterChain| self.own.get().following_sites(chain).editions().len();
        self.shown.update(|shown| match both.with_endorsements_of(shown) {
            new if reach(&new) >= reach(shown) => new,
            _ => shown.with_endorsements_of(&both),
        });
        file::remember(&self.path, &self.shown.get())
    }

    /// Answers an [exchange of charters](cofit_transport::CharterExchange).
    pub(crate) fn exchange(&self, key: PublicKey, text: &str) -> KeyStanding {
        if let Ok(Err(error)) = CharterChain::from_toml(text).map(|heard| self.hear(&heard)) {
            tracing::warn!("{error:#}");
        }
        let (trusted, shown) = (self.trusted(), self.shown.get());
        match cofit_custodian::site_using(&self.own.get(), &shown, &key) {
            Some(_) => KeyStanding::Admitted(trusted.merged_with(&shown).to_toml()),
            None if trusted.has_listed(&key) && trusted.user_of(&key).is_none() => {
                KeyStanding::Retired
            }
            None => KeyStanding::Unknown,
        }
    }
}
