//! Keyed digests, by which a site recognises a column without keeping its values.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use cofit_core::Digest;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::column::{Column, Role};
use super::messages::encode;

/// How many people are hashed in one call, which is enough for BLAKE3 to use vector instructions.
const PEOPLE_PER_UPDATE: usize = 4096;

/// A keyed BLAKE3 hash of a column's non-zero pairs of person and value.
///
/// It depends neither on the order of the people, nor on those for whom the column is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ColumnDigest(pub(crate) [u8; 16]);

impl ColumnDigest {
    /// The digest of a column of zeros, under every key.
    pub(crate) const ZERO: Self = Self([0; 16]);
}

/// A column's two digests, which are equal unless somebody has withdrawn since the last rebuild.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Digests {
    /// The digest of the column as the scan uses it.
    pub(crate) used: ColumnDigest,
    /// The digest that the column would have without the withdrawals that no rebuild has accepted.
    pub(crate) baseline: ColumnDigest,
}

/// A keyed hash of a person's id.
pub(crate) type Pseudonym = [u8; 8];

/// Computes the digests of columns over one list of people.
pub(crate) struct Digester {
    key: [u8; 32],
    /// Each person's pseudonym and position in a column, sorted by pseudonym.
    order: Order,
}

type Order = Arc<[(Pseudonym, usize)]>;

impl Digester {
    pub(crate) fn new(secret: &[u8; 32], people: &[String]) -> Self {
        /// The last order, with a keyed hash of its people. Every admission and every plan needs the same.
        static LAST: Mutex<Option<(blake3::Hash, Order)>> = Mutex::new(None);
        let id_key = blake3::derive_key("cofit history person", secret);
        let (subject, last) = (blake3::keyed_hash(&id_key, &encode(&people)), || {
            LAST.lock().expect("no thread panicked")
        });
        let known = last().clone().filter(|(other, _)| *other == subject);
        let order = known.map_or_else(
            || {
                let pseudonym = |id: &String| truncate(blake3::keyed_hash(&id_key, id.as_bytes()));
                let mut order: Vec<_> =
                    people.par_iter().map(pseudonym).zip(0..people.len()).collect();
                order.par_sort_unstable_by_key(|&(pseudonym, _)| u64::from_be_bytes(pseudonym));
                last().insert((subject, order.into())).1.clone()
            },
            |(_, order)| order,
        );
        Self { key: blake3::derive_key("cofit history column", secret), order }
    }

    /// Returns each person's pseudonym and position.
    pub(crate) fn pseudonyms(&self) -> &[(Pseudonym, usize)] {
        &self.order
    }

    /// Returns a digest of the people and their order.
    pub(crate) fn people_digest(&self) -> Digest {
        Digest::of("cofit history people", &self.order[..])
    }

    /// Returns the digest of `values`. Those of a site covariate are zero for anyone not analysed,
    /// and `analysed` is read only to see whether such a covariate varies.
    pub(crate) fn digest(&self, role: Role, values: &[f64], analysed: &[f64]) -> ColumnDigest {
        if role.is_local() {
            // A constant adds nothing to the site's intercept.
            let mut present = values.iter().zip(analysed).filter(|(_, is)| **is != 0.0);
            let first = present.next().map(|(value, _)| value);
            if present.all(|(value, _)| Some(value) == first) {
                return ColumnDigest::ZERO;
            }
        }
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        let mut levels = BTreeMap::new();
        let mut buffer: Vec<[[u8; 8]; 2]> = Vec::with_capacity(PEOPLE_PER_UPDATE);
        for &(pseudonym, position) in self.order.iter() {
            let bits = match values[position] {
                0.0 => continue,
                value if value.is_nan() => u64::MAX,
                level if role == Role::SiteCategorical => {
                    // Levels are renumbered in order of appearance, so that labels do not matter.
                    let next = (levels.len() + 1) as f64;
                    levels.entry(level.to_bits()).or_insert(next).to_bits()
                }
                value => value.to_bits(),
            };
            buffer.push([pseudonym, bits.to_le_bytes()]);
            if buffer.len() == PEOPLE_PER_UPDATE {
                hasher.update(buffer.as_flattened().as_flattened());
                buffer.clear();
            }
        }
        hasher.update(buffer.as_flattened().as_flattened());
        if hasher.count() == 0 {
            ColumnDigest::ZERO
        } else {
            ColumnDigest(truncate(hasher.finalize()))
        }
    }

    /// Returns the digest of each of a scan's columns.
    pub(crate) fn digests(&self, columns: &[Column]) -> Vec<ColumnDigest> {
        let digest =
            |(column, analysed): (&Column, _)| self.digest(column.role, &column.values, analysed);
        columns.par_iter().zip(analysed_of(columns)).map(digest).collect()
    }

    /// Returns the digest that stands for a scan's columns in public. It differs between scans, so
    /// it does not show whether two scans used the same data.
    pub(crate) fn fingerprint(&self, scan_id: &str, digests: &[ColumnDigest]) -> Digest {
        Digest::of("cofit history fingerprint", &(self.key, scan_id, digests))
    }
}

/// Returns, for each column, the values of the last [`Role::Analysed`] column up to it.
pub(crate) fn analysed_of(columns: &[Column]) -> Vec<&[f64]> {
    let mut analysed: &[f64] = &[];
    let latest = columns.iter().map(|column| {
        if column.role == Role::Analysed {
            analysed = &column.values;
        }
        analysed
    });
    latest.collect()
}

fn truncate<const BYTES: usize>(hash: blake3::Hash) -> [u8; BYTES] {
    std::array::from_fn(|index| hash.as_bytes()[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(key: u8, role: Role, people: &str, values: &[f64]) -> ColumnDigest {
        let people: Vec<String> = people.chars().map(String::from).collect();
        Digester::new(&[key; 32], &people).digest(role, values, &vec![1.0; values.len()])
    }

    #[test]
    fn a_digest_depends_only_on_the_key_and_on_who_has_which_non_zero_value() {
        let of = |people, values: &[f64]| digest(1, Role::Outcome, people, values);
        let original = of("abc", &[1.0, 2.0, f64::NAN]);
        assert_eq!(original, of("dcab", &[-0.0, -f64::NAN, 1.0, 2.0]));
        assert_ne!(original, of("abc", &[2.0, 1.0, f64::NAN]));
        assert_ne!(original, of("abc", &[1.0, 2.0, 0.0]));
        assert_ne!(original, digest(2, Role::Outcome, "abc", &[1.0, 2.0, f64::NAN]));
        assert_eq!(of("ab", &[0.0, -0.0]), ColumnDigest::ZERO);
    }

    #[test]
    fn a_site_covariate_ignores_its_labels_and_is_zero_if_constant() {
        let of = |values: &[f64]| digest(1, Role::SiteCategorical, "abc", values);
        assert_eq!(of(&[1.0, 2.0, 2.0]), of(&[7.0, 1.0, 1.0]));
        assert_ne!(of(&[1.0, 2.0, 2.0]), of(&[1.0, 1.0, 2.0]));
        assert_eq!(of(&[3.0; 3]), ColumnDigest::ZERO);
    }
}
