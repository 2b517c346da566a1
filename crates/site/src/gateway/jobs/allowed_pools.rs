//! Keeps the dosages of each pool as the site last allowed rows of it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use cofit_core::{Digest, durable};
use cofit_disclosure::checks::GenotypeVersions;
use cofit_genotypes::Carriers;
use serde::{Deserialize, Serialize};

use super::{DeclineReason, GatewayState};

/// The domain of the file's checksum, which names its format.
const FILE_DOMAIN: &str = "cofit allowed pools 2";

/// Each carrier's place among the samples, in ascending order, and their dosage.
pub(super) type Dosages = Vec<(u32, f32)>;

/// The dosages of one pool. The default is a pool whose dosages are unknown, and equals no other.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PoolDosages {
    pub carriers: Dosages,
    /// The key of the set of people who have no dosage. Most pools share a few such sets.
    pub missing: Option<Digest>,
}

/// The dosages of which a site has last allowed rows.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct AllowedPools {
    /// The history's fingerprint of the genotypes that the site had then.
    pub version: Digest,
    /// A keyed hash of each sample's id.
    pub people: Vec<u64>,
    /// The pools by their names.
    pub pools: BTreeMap<String, PoolDosages>,
    /// The sets of people, with one bit for each sample.
    sets: BTreeMap<Digest, Vec<u8>>,
}

impl AllowedPools {
    pub(super) fn new(version: Digest, people: Vec<u64>) -> Self {
        Self { version, people, ..Self::default() }
    }

    fn path(site: &GatewayState) -> PathBuf {
        site.settings.history_dir.join("allowed-pools")
    }

    /// Reads the file, unless it is damaged, or is from before a version that may have allowed other dosages.
    pub(super) fn read(site: &GatewayState, versions: GenotypeVersions) -> Option<Self> {
        let bytes = std::fs::read(Self::path(site)).ok()?;
        let (body, _) =
            bytes.split_last_chunk().filter(|it| Digest::of_bytes(FILE_DOMAIN, it.0).0 == *it.1)?;
        let is_recent = |it: &Self| {
            versions.previous.is_none_or(|last| [last, versions.current].contains(&it.version))
        };
        postcard::from_bytes(body).ok().filter(is_recent)
    }

    pub(super) fn write(mut self, site: &GatewayState) -> Result<(), DeclineReason> {
        let used = BTreeSet::from_iter(self.pools.values().filter_map(|it| it.missing));
        self.sets.retain(|key, _| used.contains(key));
        let mut bytes = postcard::to_stdvec(&self).expect("our own types serialise");
        bytes.extend(Digest::of_bytes(FILE_DOMAIN, &bytes).0);
        let written = durable::write(&Self::path(site), &bytes);
        written.map_err(|error| format!("it cannot write to its `history_dir`: {error}").into())
    }

    /// Returns the key of the set of the people at these `places`.
    pub(super) fn add_set(&mut self, places: impl Iterator<Item = u32>) -> Digest {
        let mut bits = vec![0; self.people.len().div_ceil(8)];
        places.for_each(|place| bits[place as usize / 8] |= 1 << (place % 8));
        let key = Digest::of_bytes("cofit people without a pool", &bits);
        self.sets.entry(key).or_insert(bits);
        key
    }

    /// Returns the places of the people in the set with this `key`, in ascending order.
    pub(super) fn set(&self, key: Digest) -> impl Iterator<Item = u32> {
        let bits = &self.sets[&key];
        (0..self.people.len() as u32)
            .filter(move |place| bits[*place as usize / 8] >> (place % 8) & 1 == 1)
    }
}

/// Returns the dosages above zero.
pub(super) fn dosages(carriers: &Carriers) -> Dosages {
    carriers.listed.iter().filter(|it| it.1 > 0.0).map(|it| (it.0, it.1 as f32)).collect()
}

pub(super) fn dosage_of(dosages: &Dosages, place: u32) -> f32 {
    dosages.binary_search_by_key(&place, |it| it.0).map_or(0.0, |at| dosages[at].1)
}
