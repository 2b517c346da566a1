use std::collections::BTreeSet;

use cofit_core::defence::Defence;
use cofit_core::{Digest, DisclosureThresholds, SiteName, SiteSet};
use cofit_masking::PublicKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The one file that every member pins: who takes part, and on what terms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub name: String,
    /// Only unions of whole groups are ever summed.
    pub groups: Vec<SiteSet>,
    pub rules: DisclosureThresholds,
    pub sites: Vec<Member>,
    pub analysts: Vec<Member>,
    pub coordinators: Vec<Coordinator>,
    /// For sites that impute their genotypes from arrays.
    #[serde(default)]
    pub custodian: Option<Custodian>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    pub key: PublicKey,
    /// Rotated keys: they open no connection, but what they signed still counts.
    /// An analyst's stolen key is left out altogether, or its requests would count too.
    #[serde(default)]
    pub former_keys: Vec<PublicKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Coordinator {
    pub name: String,
    /// Where sites and analysts dial it, as `host:port`.
    pub address: String,
    pub key: PublicKey,
    /// Rotated keys. The ledger positions that they signed still count.
    #[serde(default)]
    pub former_keys: Vec<PublicKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Custodian {
    pub name: String,
    /// Where gateways dial it, as `host:port`.
    pub address: String,
    pub key: PublicKey,
    /// The digest that `cofit panel build` printed. Sites take no other model, so all impute alike.
    pub model: String,
}

#[derive(Debug, thiserror::Error)]
pub enum CharterError {
    #[error("{0}")]
    Syntax(String),
    #[error("the charter is not valid: {0}")]
    Invalid(String),
}

/// The error gives the line's number and not its text, which may be a password or a secret key.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        format!("line {}: {}", 1 + before.filter(|&byte| byte == b'\n').count(), error.message())
    })
}

impl Member {
    pub fn new(name: &str, key: PublicKey) -> Self {
        Self { name: name.to_owned(), key, former_keys: Vec::new() }
    }

    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        std::iter::once(&self.key).chain(&self.former_keys)
    }
}

impl Coordinator {
    pub fn new(name: &str, address: &str, key: PublicKey) -> Self {
        Self { name: name.to_owned(), address: address.to_owned(), key, former_keys: Vec::new() }
    }

    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        std::iter::once(&self.key).chain(&self.former_keys)
    }
}

impl Charter {
    pub fn from_toml(text: &str) -> Result<Self, CharterError> {
        let charter: Self = parse_toml(text).map_err(CharterError::Syntax)?;
        charter.check()?;
        Ok(charter)
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a charter is plain data")
    }

    pub fn check(&self) -> Result<(), CharterError> {
        self.check_members().and_then(|()| self.check_terms()).map_err(CharterError::Invalid)
    }

    fn check_members(&self) -> Result<(), String> {
        if self.coordinators.is_empty() || self.analysts.is_empty() {
            return Err("it needs at least one coordinator and one analyst".into());
        }
        let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for (role, name, key) in self.holders() {
            if name.is_empty() || name.contains([',', '/']) || name.contains(char::is_control) {
                return Err(format!("{role} {name:?} needs a name without commas or slashes"));
            }
            if !names.insert((role, name)) {
                return Err(format!("{role} {name} is listed twice; remove one"));
            }
            if !keys.insert(key) {
                return Err(format!("{role} {name} shares its key; give it one of its own"));
            }
        }
        let members = self.sites.iter().chain(&self.analysts).map(|m| (&m.name, &m.former_keys));
        let coordinators = self.coordinators.iter().map(|c| (&c.name, &c.former_keys));
        for (name, former_keys) in members.chain(coordinators) {
            if !former_keys.iter().all(|key| keys.insert(*key)) {
                return Err(format!("a former key of {name} is listed again; make a new key"));
            }
        }
        Ok(())
    }

    fn check_terms(&self) -> Result<(), String> {
        let DisclosureThresholds { max_site_share, max_leverage, .. } = self.rules;
        if ![max_site_share, max_leverage].iter().all(|&limit| limit > 0.0 && limit <= 1.0) {
            return Err("max_site_share and max_leverage must be above 0 and at most 1".into());
        }
        let is_digest = |text: &str| {
            text.len() == 64 && text.bytes().all(|b| matches!(b, b'0'..=b'9' | b'a'..=b'f'))
        };
        if !self.model().is_none_or(is_digest) {
            return Err(
                "the custodian's model must be the 64 digits that `cofit panel audit` prints"
                    .into(),
            );
        }
        cofit_disclosure::check_groups(&self.groups, &self.site_set(), &self.rules)
            .map_err(|e| e.to_string())
    }

    pub fn digest(&self) -> Digest {
        Digest::of("cofit charter", self)
    }

    /// What a freeze depends on. Keys and analysts can change without a new one.
    pub fn terms(&self) -> Digest {
        Digest::of("cofit terms", &(&self.name, &self.groups, &self.rules))
    }

    /// The digest of the panel's model.
    pub fn model(&self) -> Option<&str> {
        self.custodian.as_ref().map(|custodian| custodian.model.as_str())
    }

    pub fn site_set(&self) -> SiteSet {
        self.sites.iter().map(|site| site.name.as_str().into()).collect()
    }

    pub fn site(&self, name: &SiteName) -> Option<&Member> {
        self.sites.iter().find(|site| site.name == name.as_str())
    }

    pub fn site_with_key(&self, key: &PublicKey) -> Option<SiteName> {
        self.sites.iter().find(|site| site.key == *key).map(|site| site.name.as_str().into())
    }

    pub fn analyst_with_key(&self, key: &PublicKey) -> Option<&Member> {
        self.analysts.iter().find(|analyst| analyst.key == *key)
    }

    pub fn coordinator_with_key(&self, key: &PublicKey) -> Option<&Coordinator> {
        self.coordinators.iter().find(|coordinator| coordinator.key == *key)
    }

    /// The role and name of whoever has this key now.
    pub fn holder_of(&self, key: &PublicKey) -> Option<(&'static str, &str)> {
        self.holders().find(|(.., held)| held == key).map(|(role, name, _)| (role, name.as_str()))
    }

    fn holders(&self) -> impl Iterator<Item = (&'static str, &String, PublicKey)> {
        let sites = self.sites.iter().map(|m| ("site", &m.name, m.key));
        let analysts = self.analysts.iter().map(|m| ("analyst", &m.name, m.key));
        let coordinators = self.coordinators.iter().map(|c| ("coordinator", &c.name, c.key));
        let custodian = self.custodian.iter().map(|c| ("custodian", &c.name, c.key));
        sites.chain(analysts).chain(coordinators).chain(custodian)
    }

    /// The whole groups within `sites` that hold none of the sites that `is_lost` picks.
    pub fn whole_groups(&self, sites: &SiteSet, is_lost: impl Fn(&SiteName) -> bool) -> SiteSet {
        let whole = |group: &&SiteSet| group.is_subset(sites) && !group.iter().any(&is_lost);
        self.groups.iter().filter(whole).flat_map(|group| group.iter().cloned()).collect()
    }

    /// A sum over any other set could be subtracted from an earlier one to expose a site.
    pub fn check_site_set(&self, sites: &SiteSet) -> Result<(), String> {
        if cofit_disclosure::is_union_of_groups(&self.groups, sites)
            || !Defence::WholeGroups.is_enabled()
        {
            return Ok(());
        }
        // A peer can name any number of sites, and this text goes into logs.
        let sites = format!("{sites:.2000}");
        let groups: Vec<_> = self.groups.iter().map(|group| format!("[{group}]")).collect();
        Err(format!(
            "the sites [{sites}] are not a union of whole privacy groups; choose from {}",
            groups.join(" ")
        ))
    }
}
