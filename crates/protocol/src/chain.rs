//! Defines the charter's history: a hash chain of its editions, with the signatures that endorse
//! them.
//!
//! A charter file holds the newest edition at its top level, followed by the `earlier` editions and
//! the `endorsements`. A file with neither, such as one of release 0.1.0, is a chain of one edition.
//!
//! A rotated key carries its predecessor's signature, which a node publishes as an endorsement with
//! index 0. Readers then count the new key's endorsements as the old key's, and so can follow a
//! rotation that was made while the node was stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::Digest;
use cofit_masking::{Identity, PublicKey, Signature};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use toml::{Table, Value};

use crate::charter_policy::had_checks;
use crate::{Charter, CharterError, parse_toml};

/// The largest charter file that is parsed. It has room for a thousand editions of 100 sites.
const MAX_CHAIN_BYTES: usize = 32 << 20;
/// The start of the comment in which a file gives its own fingerprint.
const WRITTEN_AS: &str = "# It was written with the fingerprint ";

/// Every edition of a consortium's charter, oldest first. It dereferences to the newest.
///
/// Its serialised form is the text of its file.
#[derive(Clone, Debug)]
pub struct CharterChain {
    editions: Vec<Arc<Edition>>,
    /// The valid signatures, by the edition's index and the signer.
    endorsements: BTreeMap<(u32, PublicKey), Signature>,
    /// The key that each rotated key has named as its successor, in an endorsement with index 0.
    successors: BTreeMap<PublicKey, PublicKey>,
}

/// One version of the charter.
#[derive(Debug)]
pub struct Edition {
    /// What this edition says.
    pub charter: Charter,
    /// The hash of this edition and all earlier ones, which members compare as its fingerprint.
    pub digest: Digest,
    /// The edition as it was written. The hash covers this form and not `charter`, so it stays the
    /// same when a release adds or removes a field.
    written: Table,
}

/// A member's signature on one edition, and so on all earlier ones.
///
/// The first edition needs none. A signature with its index is instead a replaced key's signature
/// on its successor, which can then endorse in its place.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    /// The edition's index, counted from 0.
    pub edition: u32,
    /// The key that signed.
    pub key: PublicKey,
    signature: Signature,
}

/// The part of a charter file that follows the newest edition.
#[derive(Serialize, Deserialize)]
struct Appendix {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<Table>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    endorsements: Vec<Endorsement>,
}

/// Hashes what a TOML value means, whatever the layout, comments and order of keys in its file.
fn hash(value: &Value) -> Digest {
    match value {
        Value::Table(table) => {
            let sorted: BTreeMap<_, _> = table.iter().map(|(key, v)| (key, hash(v))).collect();
            Digest::of("cofit charter table", &sorted)
        }
        Value::Array(items) => {
            Digest::of("cofit charter array", &items.iter().map(hash).collect::<Vec<_>>())
        }
        Value::String(text) => Digest::of("cofit charter string", text),
        Value::Integer(number) => Digest::of("cofit charter integer", number),
        Value::Float(number) => Digest::of("cofit charter float", number),
        Value::Boolean(flag) => Digest::of("cofit charter boolean", flag),
        Value::Datetime(time) => Digest::of("cofit charter time", &time.to_string()),
    }
}

impl Edition {
    /// Returns the edition's own text, from which [`CharterChain::from_parts`] restores it.
    pub fn text(&self) -> String {
        self.written.to_string()
    }

    /// Returns whether this is a charter of release 0.1.0, whose rules named no policy.
    pub(crate) fn is_from_earlier_release(&self) -> bool {
        self.written.get("rules").is_some_and(|rules| rules.get("policy").is_none())
    }
}

impl From<Charter> for CharterChain {
    /// Starts a chain, without checking the charter.
    fn from(charter: Charter) -> Self {
        let mut chain = Self::empty();
        chain.push(Table::try_from(&charter).expect("a charter is plain data"), charter);
        chain
    }
}

impl std::ops::Deref for CharterChain {
    type Target = Charter;

    fn deref(&self) -> &Charter {
        &self.newest().charter
    }
}

impl CharterChain {
    fn empty() -> Self {
        Self { editions: Vec::new(), endorsements: BTreeMap::new(), successors: BTreeMap::new() }
    }

    fn push(&mut self, written: Table, charter: Charter) {
        let previous = self.editions.last().map(|edition| edition.digest);
        let digest = Digest::of("cofit edition", &(previous, hash(&written.clone().into())));
        self.editions.push(Arc::new(Edition { charter, digest, written }));
    }

    /// Parses the text of a charter file, and checks its newest edition.
    ///
    /// # Errors
    ///
    /// Fails if an edition cannot be parsed, or the newest fails [`Charter::check`].
    pub fn from_toml(text: &str) -> Result<Self, CharterError> {
        if text.len() > MAX_CHAIN_BYTES {
            return Err(CharterError::Invalid("it is larger than any real charter".into()));
        }
        let Appendix { earlier, endorsements } = parse_toml(text).map_err(CharterError::Syntax)?;
        let mut newest: Table = parse_toml(text).map_err(CharterError::Syntax)?;
        if newest.remove("earlier").or(newest.remove("endorsements")).is_none() {
            // Parsing the file itself gives an error the right line number.
            Charter::from_toml(text)?;
        }
        let texts: Vec<_> = earlier.iter().chain([&newest]).map(Table::to_string).collect();
        Self::from_parts(&texts, &endorsements)
    }

    /// Builds a chain from each edition's text. Endorsements that are not valid are left out.
    ///
    /// # Errors
    ///
    /// Fails as [`CharterChain::from_toml`] does, or if there is no edition.
    pub fn from_parts(texts: &[String], signed: &[Endorsement]) -> Result<Self, CharterError> {
        let mut chain = Self::empty();
        for text in texts {
            chain.push(parse_toml(text).map_err(CharterError::Syntax)?, Charter::parse(text)?);
        }
        let newest = chain.editions.last();
        newest.ok_or_else(|| CharterError::Invalid("it is empty".into()))?.charter.check()?;
        chain.add_endorsements(signed.iter().cloned());
        Ok(chain)
    }

    /// Returns the text of the charter's file.
    pub fn to_toml(&self) -> String {
        let earlier = self.editions[..self.editions.len() - 1].iter();
        let appendix = Appendix {
            earlier: earlier.map(|edition| edition.written.clone()).collect(),
            endorsements: self.endorsements().collect(),
        };
        let appendix = toml::to_string(&appendix).expect("a charter is plain data");
        if appendix.is_empty() {
            return self.newest().text();
        }
        let heading = "# The charter's history. Change this file only with `cofit charter`.";
        let (newest, fingerprint) = (self.newest().text(), self.fingerprint());
        format!("{newest}\n{heading}\n{WRITTEN_AS}{fingerprint}\n\n{appendix}")
    }

    /// Returns the fingerprint that a file had when [`Self::to_toml`] wrote its `text`, if it says.
    /// That tells from which edition a copy was made, whatever has been edited in it since.
    pub fn fingerprint_when_written(text: &str) -> Option<&str> {
        text.lines().find_map(|line| line.strip_prefix(WRITTEN_AS))
    }

    /// Returns the editions, oldest first. There is at least one.
    pub fn editions(&self) -> &[Arc<Edition>] {
        &self.editions
    }

    /// Returns what each edition says, newest first.
    pub(crate) fn all(&self) -> Vec<&Charter> {
        self.editions.iter().rev().map(|edition| &edition.charter).collect()
    }

    fn newest(&self) -> &Edition {
        self.editions.last().expect("a chain has an edition")
    }

    /// Checks that the members have chosen the policy, without which no scan may run.
    ///
    /// # Errors
    ///
    /// Fails for a charter of release 0.1.0 that had disclosure checks and has too few sites for
    /// today's, until it is amended.
    pub fn check_policy_is_chosen(&self) -> Result<(), &'static str> {
        let rules = self.newest().written.get("rules").and_then(Value::as_table);
        if rules.and_then(had_checks) == Some(true) && !self.rules.policy.has_checks() {
            return Err(
                "the charter of release 0.1.0 asks for disclosure checks, which now need three \
                 sites. To run scans with no checks, run `cofit charter amend FILE \
                 --without-checks`, and have every site accept that edition",
            );
        }
        Ok(())
    }

    /// Returns the fingerprint of the newest edition.
    pub fn fingerprint(&self) -> Digest {
        self.newest().digest
    }

    /// Returns the fingerprint of the first edition. It identifies the consortium for good, and
    /// nodes compare it when they connect.
    pub fn root(&self) -> Digest {
        self.editions[0].digest
    }

    /// Returns this chain with `charter` as its newest edition.
    ///
    /// # Errors
    ///
    /// Fails if [`Charter::check`] does.
    pub fn amended(&self, charter: Charter) -> Result<Self, CharterError> {
        charter.check()?;
        let mut chain = self.clone();
        chain.push(Table::try_from(&charter).expect("a charter is plain data"), charter);
        Ok(chain)
    }

    /// Returns whether this chain starts with all of `other`'s editions.
    pub fn includes(&self, other: &Self) -> bool {
        let same_place = self.editions.get(other.editions.len() - 1);
        same_place.is_some_and(|edition| edition.digest == other.fingerprint())
    }

    /// Returns whether this chain is `other` with at least one more edition.
    pub fn extends(&self, other: &Self) -> bool {
        self.includes(other) && self.editions.len() > other.editions.len()
    }

    /// Returns this chain as far as the edition with this index.
    pub fn up_to(&self, index: usize) -> Self {
        let chain = Self { editions: self.editions[..=index].to_vec(), ..Self::empty() };
        chain.with_endorsements_of(self)
    }

    /// Iterates over the endorsements, all of which are valid.
    pub fn endorsements(&self) -> impl Iterator<Item = Endorsement> {
        let endorsement = |(&(edition, key), &signature)| Endorsement { edition, key, signature };
        self.endorsements.iter().map(endorsement)
    }

    /// Signs the newest edition as `identity`. The first edition needs no endorsement.
    pub fn endorse(&mut self, identity: &Identity) {
        self.endorse_edition(self.editions.len() - 1, identity);
    }

    /// Signs the newest edition as a site or a coordinator that uses `identity`.
    ///
    /// It also signs the edition that introduced the key, so that members who have accepted no later
    /// one learn that the key is in use. And it adds the replaced key's signature on this one, so
    /// that readers who know only the replaced key can follow, even if that never endorsed anything.
    pub fn endorse_as_node(&mut self, identity: &Identity) {
        self.endorse(identity);
        let lists_key =
            |edition: &Arc<Edition>| edition.charter.holder_of(&identity.public()).is_some();
        if let Some(index) = self.editions.iter().position(lists_key) {
            self.endorse_edition(index, identity);
        }
        let succession = |(key, signature)| Endorsement { edition: 0, key, signature };
        self.add_endorsements(identity.predecessor().map(succession));
    }

    fn endorse_edition(&mut self, index: usize, identity: &Identity) {
        let (key, signature) = (identity.public(), identity.sign(&self.editions[index].digest));
        self.add_endorsements([Endorsement { edition: index as u32, key, signature }]);
    }

    /// Adds the endorsements that are valid for this chain and were made by one of its members.
    pub fn add_endorsements(&mut self, endorsements: impl IntoIterator<Item = Endorsement>) {
        let holders = self.editions.iter().flat_map(|edition| edition.charter.holders());
        let members: BTreeSet<_> = holders.map(|(.., key)| key).collect();
        let mut tried = BTreeSet::new();
        for Endorsement { edition, key, signature } in endorsements {
            if !members.contains(&key)
                || self.endorsements.contains_key(&(edition, key))
                || !tried.insert((edition, key))
            {
                continue;
            }
            let is_valid = match self.editions.get(edition as usize) {
                Some(signed) if edition > 0 => key.verify(&signed.digest, &signature),
                Some(_) => self.add_successor(key, &signature),
                None => false,
            };
            if is_valid {
                self.endorsements.insert((edition, key), signature);
            }
        }
    }

    /// Records the later key of the same node that `signature` names, and returns whether there is
    /// one.
    fn add_successor(&mut self, key: PublicKey, signature: &Signature) -> bool {
        let nodes = self.editions.iter().flat_map(|edition| edition.charter.node_keys());
        let later: BTreeSet<_> =
            nodes.filter(|(_, former)| former.contains(&key)).map(|(later, _)| later).collect();
        let named =
            later.into_iter().find(|later| key.verify(&later.succession_digest(), signature));
        self.successors.extend(named.map(|successor| (key, successor)));
        named.is_some()
    }

    /// Returns the key that `key` has named as its successor.
    pub(crate) fn successor_of(&self, key: &PublicKey) -> Option<PublicKey> {
        self.successors.get(key).copied()
    }

    /// Returns this chain with those of `other`'s endorsements that are valid for it.
    pub fn with_endorsements_of(&self, other: &Self) -> Self {
        let mut chain = self.clone();
        chain.add_endorsements(other.endorsements());
        chain
    }

    /// Returns this chain without what any of `keys` has signed.
    pub(crate) fn without_endorsements_by(&self, keys: &[&PublicKey]) -> Self {
        let mut chain = self.clone();
        chain.endorsements.retain(|(_, key), _| !keys.contains(&key));
        chain.successors.retain(|key, _| !keys.contains(&key));
        chain
    }

    /// Returns `trusted` if it extends this chain, and otherwise this chain, with the endorsements
    /// of both.
    pub fn merged_with(&self, trusted: &Self) -> Self {
        match trusted.extends(self) {
            true => trusted.with_endorsements_of(self),
            false => self.with_endorsements_of(trusted),
        }
    }

    /// Returns whether `signed` is for an amendment that this chain lacks, as on another branch.
    pub fn lacks_edition_of(&self, signed: &Endorsement) -> bool {
        let own = self.editions.get(signed.edition as usize);
        signed.edition > 0
            && !own.is_some_and(|own| signed.key.verify(&own.digest, &signed.signature))
    }

    /// Returns whether `key` has endorsed the edition with this index, or a later one.
    pub fn is_endorsed_by(&self, edition: usize, key: &PublicKey) -> bool {
        (edition..self.editions.len()).any(|at| self.endorsements.contains_key(&(at as u32, *key)))
    }

    /// Returns the index of the newest edition that `key` or one of its successors has endorsed,
    /// or 0 if there is none.
    pub(crate) fn last_endorsed_by(&self, key: PublicKey) -> usize {
        let keys = std::iter::successors(Some(key), |key| self.successor_of(key));
        let keys: Vec<_> = keys.take(self.editions.len()).collect();
        let is_signed =
            |at: &usize| keys.iter().any(|key| self.endorsements.contains_key(&(*at as u32, *key)));
        (1..self.editions.len()).rfind(is_signed).unwrap_or(0)
    }

    /// Returns this chain, extended by those of `other`'s editions that an approver of the last
    /// trusted edition has signed.
    pub fn following_approvers(&self, other: &Self) -> Self {
        let mut chain = self.clone();
        for index in (self.editions.len()..other.editions.len()).filter(|_| other.includes(self)) {
            let has_signed = |key| other.endorsements.contains_key(&(index as u32, key));
            if chain.analysts.iter().any(|a| chain.is_approver(&a.name) && has_signed(a.key))
                && other.editions[index].charter.check().is_ok()
            {
                chain.editions = other.editions[..=index].to_vec();
            }
        }
        chain.add_endorsements(other.endorsements());
        chain
    }

    /// Returns the name of the analyst who holds or once held `key`.
    pub fn past_analyst(&self, key: &PublicKey) -> Option<&str> {
        let mut analysts = self.editions.iter().rev().flat_map(|edition| &edition.charter.analysts);
        analysts.find(|analyst| analyst.keys().any(|held| held == key)).map(|a| a.name.as_str())
    }
}

impl PartialEq for CharterChain {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint() == other.fingerprint() && self.endorsements == other.endorsements
    }
}

impl Serialize for CharterChain {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&self.to_toml())
    }
}

impl<'de> Deserialize<'de> for CharterChain {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::from_toml(&String::deserialize(from)?).map_err(serde::de::Error::custom)
    }
}
