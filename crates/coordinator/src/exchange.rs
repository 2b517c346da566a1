//! Answers [exchanges of charters](cofit_transport::CharterExchange), and names the sites that a
//! difference of keys keeps away.

use cofit_core::SiteSet;
use cofit_masking::PublicKey;
use cofit_protocol::CharterChain;
use cofit_protocol::site::GatewayRole;
use cofit_transport::KeyStanding;

use crate::{Coordinator, lock};

impl Coordinator {
    /// Takes what half of the sites have endorsed of the charter whose `text` the holder of `key` has
    /// shown, and then says what that key is worth. The holder may be anybody.
    pub fn exchange_charters(&self, key: PublicKey, text: &str) -> KeyStanding {
        if let Ok(shown) = CharterChain::from_toml(text) {
            let own = self.charter();
            let trusted = own.following_sites(&own.screen(&shown));
            self.charter.update(|own| own.merged_with(&trusted));
            let is_ahead = shown.root() == own.root() && !trusted.has_listed(&key);
            let site =
                shown.site_with_key(&key).filter(|site| is_ahead && own.site(site).is_some());
            lock(&self.unknown_keys).extend(site.map(|site| (site, key)));
        }
        let charter = self.charter();
        let own_key = self.identity.get().public();
        let lists_own_key = |edition| charter.up_to(edition).has_listed(&own_key);
        match charter.former_site(&key) {
            _ if !charter.has_listed(&key) => KeyStanding::Unknown,
            _ if !self.admits(&key) => KeyStanding::Retired,
            Some((_, removal)) if lists_own_key(removal) => {
                KeyStanding::Admitted(charter.up_to(removal).to_toml())
            }
            // A leaving site can check a later key only by the endorsements of the sites that stay.
            _ => KeyStanding::Admitted(charter.to_toml()),
        }
    }

    /// Returns the sites that are away, while a gateway under their name has shown an unknown key.
    pub(crate) fn sites_with_unknown_key(&self) -> SiteSet {
        let (charter, mut claims) = (self.charter(), lock(&self.unknown_keys));
        claims.retain(|site, key| {
            !charter.has_listed(key) && !self.site_connections.health(site).reachable
        });
        claims.keys().cloned().collect()
    }

    /// Says what to do if some of the `awaited` sites run but do not count: for their release, as standbys, or
    /// for a key for which too few sites can vouch.
    pub(crate) fn advice_on_rejections(&self, awaited: &SiteSet) -> Option<String> {
        let version_of = |site| self.site_connections.counters_of(site).other_protocol.get();
        if let Some(version) = awaited.iter().find_map(version_of) {
            let alike = awaited.iter().filter(|site| version_of(site) == Some(version));
            let (sites, release) = (
                SiteSet::from_iter(alike.cloned()),
                cofit_protocol::analyst::other_release(version),
            );
            return Some(format!("The gateways of {sites} run {release}"));
        }
        let role_of = |site| self.site_connections.health(site).gateway_role;
        let standbys = awaited.iter().filter(|site| role_of(site) == Some(GatewayRole::Standby));
        if let Some(sites) = Some(SiteSet::from_iter(standbys.cloned())).filter(|it| !it.is_empty())
        {
            return Some(format!(
                "Standby gateways serve {sites}, and only a primary counts. Start it, or make the standby the primary"
            ));
        }
        let unknown: SiteSet =
            self.sites_with_unknown_key().intersection(awaited).cloned().collect();
        if !unknown.is_empty() {
            return Some(format!(
                "Gateways that claim to be {unknown} have keys that the coordinator's charter lacks. \
                 If those sites confirm their keys, give the coordinator the edition that lists them"
            ));
        }
        self.advice_on_leaving_sites(awaited)
    }

    /// Says what to do if some of the `awaited` sites were removed before this coordinator got its key.
    pub(crate) fn advice_on_leaving_sites(&self, awaited: &SiteSet) -> Option<String> {
        let (charter, key) = (self.charter(), self.identity.get().public());
        let editions = charter.editions();
        let first =
            editions.iter().position(|edition| edition.charter.holder_of(&key).is_some())?;
        let has_left =
            |site: &&_| editions[first..].iter().all(|it| it.charter.site(site).is_none());
        let sites: SiteSet = awaited.iter().filter(has_left).cloned().collect();
        (first > 0 && !sites.is_empty()).then(|| {
            format!(
                "The removed sites {sites} must store their removal, and cannot connect while they \
                 know only the coordinator's former key. Have them take the newest charter with \
                 `cofit charter accept --from`, and keep their gateways running"
            )
        })
    }
}
