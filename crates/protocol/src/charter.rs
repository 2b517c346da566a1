//! Defines the charter, which lists a consortium's members and its disclosure rules.

use std::collections::BTreeSet;

use cofit_core::defence::Defence;
use cofit_core::{Digest, DisclosureThresholds, SiteName, SiteSet};
use cofit_masking::PublicKey;
use cofit_phenotypes::RegisteredScore;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The configuration that every member shares: who takes part, and on what terms.
///
/// This is one edition. A [`CharterChain`](crate::CharterChain) also holds those before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// The consortium's name.
    pub name: String,
    /// The privacy groups. Sums are only ever taken over unions of whole groups.
    pub groups: Vec<SiteSet>,
    /// The usual covariates, such as age and sex. Each is checked once, on everyone who has a
    /// value, and not again in every scan.
    #[serde(default)]
    pub registered: Vec<String>,
    /// The names of the analysts who may approve held scans, rebuilds and changed freezes.
    #[serde(default)]
    pub approvers: Vec<String>,
    /// The disclosure policy and its thresholds.
    pub rules: DisclosureThresholds,
    /// The institutions that hold participants' data.
    pub sites: Vec<Member>,
    /// The people who may request freezes and scans.
    pub analysts: Vec<Member>,
    /// The nodes that relay sums and write the ledger.
    pub coordinators: Vec<Coordinator>,
    /// The node that serves the imputation model, if sites impute their genotypes from arrays.
    #[serde(default)]
    pub custodian: Option<Custodian>,
    /// The polygenic scores that analysts may name as columns. No request carries weights.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scores: Vec<RegisteredScore>,
}

/// The charter's entry for a site or an analyst.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The member's name, which is unique within its role.
    pub name: String,
    /// The member's current public key.
    pub key: PublicKey,
    /// Keys that were rotated out. They cannot open a connection, but their signatures stay valid.
    ///
    /// An analyst's stolen key must be left out altogether, or the thief's requests would be valid
    /// too.
    #[serde(default)]
    pub former_keys: Vec<PublicKey>,
}

/// The charter's entry for a coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Coordinator {
    /// The coordinator's name.
    pub name: String,
    /// The address that sites and analysts dial, as `host:port`.
    pub address: String,
    /// The coordinator's current public key.
    pub key: PublicKey,
    /// Keys that were rotated out. The ledger positions that they signed stay valid.
    #[serde(default)]
    pub former_keys: Vec<PublicKey>,
}

/// The charter's entry for the custodian of the reference panel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Custodian {
    /// The custodian's name.
    pub name: String,
    /// The address that gateways dial, as `host:port`.
    pub address: String,
    /// The custodian's public key.
    pub key: PublicKey,
    /// The digest that `cofit panel build` printed. Sites accept no other model, so all of them
    /// impute in the same way.
    pub model: String,
}

/// The reason why a charter cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum CharterError {
    /// The text is not valid TOML, or does not have a charter's fields.
    #[error("{0}")]
    Syntax(String),
    /// The charter breaks a rule that [`Charter::check`] enforces.
    #[error("the charter is not valid: {0}")]
    Invalid(String),
}

/// Parses a TOML document.
///
/// # Errors
///
/// Returns a message with the number of the faulty line. It omits the line's text, which may hold a
/// password or a secret key.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        format!("line {}: {}", 1 + before.filter(|&byte| byte == b'\n').count(), error.message())
    })
}

impl Member {
    /// Creates an entry with no former keys.
    pub fn new(name: &str, key: PublicKey) -> Self {
        Self { name: name.to_owned(), key, former_keys: Vec::new() }
    }

    /// Returns every key whose signatures are valid: the current one, then the former ones.
    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        std::iter::once(&self.key).chain(&self.former_keys)
    }
}

impl Coordinator {
    /// Creates an entry with no former keys.
    pub fn new(name: &str, address: &str, key: PublicKey) -> Self {
        Self { name: name.to_owned(), address: address.to_owned(), key, former_keys: Vec::new() }
    }

    /// Returns every key whose signatures are valid: the current one, then the former ones.
    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        std::iter::once(&self.key).chain(&self.former_keys)
    }
}

impl Charter {
    /// Parses and checks the text of a charter file.
    ///
    /// # Errors
    ///
    /// Fails if the text cannot be parsed, or if [`Charter::check`] fails.
    pub fn from_toml(text: &str) -> Result<Self, CharterError> {
        let charter = Self::parse(text)?;
        charter.check()?;
        Ok(charter)
    }

    /// Parses one edition without checking it, since it may predate today's rules.
    pub(crate) fn parse(text: &str) -> Result<Self, CharterError> {
        let converted = crate::charter_policy::add_if_missing(text);
        parse_toml(converted.as_deref().unwrap_or(text)).map_err(CharterError::Syntax)
    }

    /// Returns the text of the charter's file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a charter is plain data")
    }

    /// Checks that the charter is consistent.
    ///
    /// # Errors
    ///
    /// Fails if it lacks a coordinator or an analyst, a name is malformed or repeated, a key is
    /// repeated, a threshold or the model's digest is invalid, or the privacy groups break the
    /// disclosure rules.
    pub fn check(&self) -> Result<(), CharterError> {
        self.check_members().and_then(|()| self.check_terms()).map_err(CharterError::Invalid)
    }

    fn check_members(&self) -> Result<(), String> {
        if self.coordinators.is_empty() || self.analysts.is_empty() {
            return Err("it needs at least one coordinator and one analyst".into());
        }
        let is_analyst = |name: &String| self.analysts.iter().any(|analyst| analyst.name == *name);
        if let Some(name) = self.approvers.iter().find(|name| !is_analyst(name)) {
            return Err(format!("approver {name} is not among the analysts; list their key there"));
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
        let is_digest = |text: &str| {
            text.len() == 64 && text.bytes().all(|b| matches!(b, b'0'..=b'9' | b'a'..=b'f'))
        };
        if !self.model().is_none_or(is_digest) {
            return Err(
                "the custodian's model must be the 64 digits that `cofit panel audit` prints"
                    .into(),
            );
        }
        let mut names = BTreeSet::new();
        let is_valid = |score: &RegisteredScore| {
            let is_scan = |id: &String| id.bytes().all(|byte| byte.is_ascii_hexdigit());
            Self::is_score_name(&score.name)
                && is_digest(&score.digest)
                && score.trained_on.iter().all(is_scan)
        };
        if let Some(score) = self.scores.iter().find(|it| !is_valid(it) || !names.insert(&it.name))
        {
            return Err(format!(
                "the score {:?} is listed twice, or not as `cofit charter add --score` writes it",
                score.name
            ));
        }
        cofit_disclosure::check_groups(&self.groups, &self.site_set(), &self.rules)
            .map_err(|e| e.to_string())
    }

    /// Returns a hash of what a freeze depends on: the name, the groups and the thresholds.
    ///
    /// Keys and analysts are left out, so that they can change without a new freeze.
    pub fn terms(&self) -> Digest {
        Digest::of("cofit terms", &(&self.name, &self.groups, &self.rules))
    }

    /// Returns whether a score may have this name, which is also that of a column and of a file.
    pub fn is_score_name(name: &str) -> bool {
        name.starts_with(|it: char| it.is_ascii_alphabetic())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || "_-.".contains(it))
    }

    /// Returns whether `analysis` reads a registered score.
    pub fn has_score_of(&self, analysis: &cofit_core::Analysis) -> bool {
        self.scores.iter().any(|score| analysis.columns().any(|name| name == score.name))
    }

    /// Returns the digest of the imputation model, if the charter has a custodian.
    pub fn model(&self) -> Option<&str> {
        self.custodian.as_ref().map(|custodian| custodian.model.as_str())
    }

    /// Returns the set of all sites.
    pub fn site_set(&self) -> SiteSet {
        self.sites.iter().map(|site| site.name.as_str().into()).collect()
    }

    /// Returns the entry of the site with this name.
    pub fn site(&self, name: &SiteName) -> Option<&Member> {
        self.sites.iter().find(|site| site.name == name.as_str())
    }

    /// Returns the name of the site whose current key is `key`.
    pub fn site_with_key(&self, key: &PublicKey) -> Option<SiteName> {
        self.sites.iter().find(|site| site.key == *key).map(|site| site.name.as_str().into())
    }

    /// Returns the analyst whose current key is `key`.
    pub fn analyst_with_key(&self, key: &PublicKey) -> Option<&Member> {
        self.analysts.iter().find(|analyst| analyst.key == *key)
    }

    /// Returns whether the analyst with this name is an approver.
    pub fn is_approver(&self, analyst: &str) -> bool {
        self.approvers.iter().any(|approver| approver == analyst)
    }

    /// Returns the coordinator whose current key is `key`.
    pub fn coordinator_with_key(&self, key: &PublicKey) -> Option<&Coordinator> {
        self.coordinators.iter().find(|coordinator| coordinator.key == *key)
    }

    /// Returns the role and the name of the member whose current key is `key`.
    pub fn holder_of(&self, key: &PublicKey) -> Option<(&'static str, &str)> {
        self.holders().find(|(.., held)| held == key).map(|(role, name, _)| (role, name.as_str()))
    }

    pub(crate) fn holders(&self) -> impl Iterator<Item = (&'static str, &String, PublicKey)> {
        let sites = self.sites.iter().map(|m| ("site", &m.name, m.key));
        let analysts = self.analysts.iter().map(|m| ("analyst", &m.name, m.key));
        let coordinators = self.coordinators.iter().map(|c| ("coordinator", &c.name, c.key));
        let custodian = self.custodian.iter().map(|c| ("custodian", &c.name, c.key));
        sites.chain(analysts).chain(coordinators).chain(custodian)
    }

    /// Iterates over the current key and the former keys of each site and coordinator.
    pub(crate) fn node_keys(&self) -> impl Iterator<Item = (PublicKey, &[PublicKey])> {
        let sites = self.sites.iter().map(|site| (site.key, &site.former_keys[..]));
        sites.chain(self.coordinators.iter().map(|c| (c.key, &c.former_keys[..])))
    }

    /// Returns the union of the privacy groups that lie within `sites` and have no lost site.
    pub fn whole_groups(&self, sites: &SiteSet, is_lost: impl Fn(&SiteName) -> bool) -> SiteSet {
        let whole = |group: &&SiteSet| group.is_subset(sites) && !group.iter().any(&is_lost);
        self.groups.iter().filter(whole).flat_map(|group| group.iter().cloned()).collect()
    }

    /// Checks that `sites` is a union of whole privacy groups.
    ///
    /// A sum over any other set could be subtracted from an earlier one to expose a single site (a
    /// differencing attack).
    ///
    /// # Errors
    ///
    /// Returns a message that lists the groups.
    pub fn check_site_set(&self, sites: &SiteSet) -> Result<(), String> {
        if cofit_disclosure::is_union_of_groups(&self.groups, sites)
            || !Defence::WholeGroups.is_enabled()
        {
            return Ok(());
        }
        // A peer can name any number of sites, and this text goes into logs.
        let sites = format!("{sites:.2000}");
        let groups: Vec<_> = self.groups.iter().map(|group| format!("[{group}]")).collect();
        let remedy = self.check_several_groups().err().map(|it| format!(", since {it}"));
        Err(format!(
            "the sites [{sites}] are not a union of whole privacy groups{}",
            remedy.unwrap_or_else(|| format!("; choose from {}", groups.join(" ")))
        ))
    }

    /// Checks that a scan can run without some of the sites.
    ///
    /// # Errors
    ///
    /// Returns a message that says how a consortium gets several privacy groups.
    pub fn check_several_groups(&self) -> Result<(), &'static str> {
        match (self.groups.len(), self.rules.policy) {
            (2.., _) => Ok(()),
            (_, cofit_core::Policy::Strict) => Err(
                "the strict policy has one privacy group, so every scan needs every site; leave the option out",
            ),
            _ => Err(
                "the consortium has one privacy group, so every scan needs every site; leave the option \
                 out, or have the charter divided with `cofit charter amend --group A,B,C --group D,E,F`. \
                 A new consortium gets several groups with `--groups N`",
            ),
        }
    }
}
