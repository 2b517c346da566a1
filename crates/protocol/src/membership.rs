//! Says which keys may be used now, and whether a freeze still fits the charter.
//!
//! Members accept an edition one by one, so a node cannot change its key at the moment when the
//! charter does. Its previous key is therefore *retiring*: it stays usable until the new key has
//! endorsed an edition, or until it is revoked. If a rotation is corrected before its key was ever
//! used, that key is abandoned, and the one before it is still retiring. An analyst's previous key is
//! never retiring.

use cofit_core::{SiteName, SiteSet};
use cofit_masking::PublicKey;

use crate::{Charter, CharterChain, Coordinator, Freeze, Member};

impl CharterChain {
    /// Returns the keys that a site or coordinator may use under the edition with index `at`:
    /// `key`, and then its retiring one, if it has one.
    ///
    /// The editions say which key replaced which, since a revocation takes a key out of
    /// `former_keys`. No key before a revoked one is retiring, because the revoked one may have
    /// been in use.
    pub(crate) fn keys_in_use(
        &self,
        at: usize,
        key: PublicKey,
        former_keys: &[PublicKey],
    ) -> Vec<PublicKey> {
        let (mut keys, mut oldest) = (vec![key], key);
        if former_keys.is_empty() || self.is_endorsed_by(1, &key) {
            return keys;
        }
        for pair in self.editions()[..=at].windows(2).rev() {
            let (before, after) = (&pair[0].charter, &pair[1].charter);
            if before.holder_of(&oldest).is_some() {
                continue;
            }
            let holder = after.holder_of(&oldest);
            let replaced =
                before.holders().find(|(role, name, _)| Some((*role, name.as_str())) == holder);
            let Some((.., replaced)) = replaced.filter(|(.., old)| former_keys.contains(old))
            else {
                break;
            };
            keys = vec![key, replaced];
            if self.is_endorsed_by(1, &replaced) {
                break;
            }
            oldest = replaced;
        }
        keys
    }

    /// Returns the keys that `site` may use now, starting with its current one.
    pub fn site_keys(&self, site: &Member) -> Vec<PublicKey> {
        self.keys_in_use(self.editions().len() - 1, site.key, &site.former_keys)
    }

    /// Returns the keys that `coordinator` may use now, starting with its current one.
    pub fn coordinator_keys(&self, coordinator: &Coordinator) -> Vec<PublicKey> {
        self.keys_in_use(self.editions().len() - 1, coordinator.key, &coordinator.former_keys)
    }

    /// Returns the role and the name of the member who may use `key` now.
    pub fn user_of(&self, key: &PublicKey) -> Option<(&'static str, &str)> {
        let site = || self.sites.iter().find(|site| self.site_keys(site).contains(key));
        let coordinator =
            || self.coordinators.iter().find(|c| self.coordinator_keys(c).contains(key));
        self.holder_of(key)
            .or_else(|| Some(("site", &site()?.name)))
            .or_else(|| Some(("coordinator", &coordinator()?.name)))
    }

    /// Returns whether any edition has `key` as a member's current key.
    pub fn has_listed(&self, key: &PublicKey) -> bool {
        self.editions().iter().any(|edition| edition.charter.holder_of(key).is_some())
    }

    /// Returns a chain that a peer with no accepted key has `shown`, without the endorsements of keys
    /// that this chain knows to be out of use. An abandoned key could otherwise put itself in use.
    pub fn screen(&self, shown: &Self) -> Self {
        let former = self.node_keys().flat_map(|(_, former)| former);
        let unusable: Vec<_> = former.filter(|key| self.user_of(key).is_none()).collect();
        shown.without_endorsements_by(&unusable)
    }

    /// Returns the address that `coordinator` had before its present one, with the index of the last
    /// edition that gave it.
    pub fn former_address(&self, coordinator: &Coordinator) -> Option<(&str, usize)> {
        self.editions().iter().enumerate().rev().find_map(|(index, edition)| {
            let mut listed = edition.charter.coordinators.iter();
            let entry = listed.find(|entry| coordinator.keys().any(|key| *key == entry.key))?;
            (entry.address != coordinator.address).then_some((entry.address.as_str(), index))
        })
    }

    /// Returns the name of the site that may use `key` now.
    pub fn site_using(&self, key: &PublicKey) -> Option<SiteName> {
        self.user_of(key).filter(|&(role, _)| role == "site").map(|(_, name)| name.into())
    }

    /// Returns the sites of each edition that had `site`, the latest first, with its name among them.
    ///
    /// A site is followed back by its keys, and by its name where it had another key.
    pub fn names_of(&self, site: &SiteName) -> Vec<(SiteSet, SiteName)> {
        let Some(mut member) = self.site(site) else { return Vec::new() };
        let (mut later, mut names): (&Charter, _) = (self, Vec::new());
        for edition in self.editions().iter().rev().map(|edition| &edition.charter) {
            let by_key = |old: &&Member| member.keys().any(|key| *key == old.key);
            let by_name =
                |old: &&Member| old.name == member.name && later.site_with_key(&old.key).is_none();
            let sites = || edition.sites.iter();
            if let Some(old) = sites().find(by_key).or_else(|| sites().find(by_name)) {
                (member, later) = (old, edition);
                names.push((edition.site_set(), old.name.as_str().into()));
            }
        }
        names
    }

    /// Returns the sites that have not endorsed any of the latest editions for which `holds` is
    /// true. There are none if it has been true from the start.
    pub fn sites_behind(&self, holds: impl Fn(&Charter) -> bool) -> SiteSet {
        let last_without = self.editions().iter().rposition(|edition| !holds(&edition.charter));
        let is_behind = |site: &&Member| {
            last_without.is_some_and(|at| !site.keys().any(|key| self.is_endorsed_by(at + 1, key)))
        };
        self.sites.iter().filter(is_behind).map(|site| site.name.as_str().into()).collect()
    }
}

impl Charter {
    /// Checks that `freeze` was taken with this charter's sites, terms and imputation model.
    ///
    /// # Errors
    ///
    /// Returns a message that says what has changed.
    pub fn check_freeze(&self, freeze: &Freeze) -> Result<(), &'static str> {
        if freeze.terms != self.terms() || freeze.sites != self.site_set() {
            return Err(
                "the charter's groups or rules changed since the freeze; run `cofit freeze`",
            );
        }
        if freeze.model.as_deref() != self.model() {
            return Err("the charter's panel model changed since the freeze; run `cofit freeze`");
        }
        Ok(())
    }
}
