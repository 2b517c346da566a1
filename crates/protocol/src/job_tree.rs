//! Lets a site sign all the records of a job at once, as the root of a Merkle tree (Merkle 1987).
//!
//! A batch job has a record for each scan. With a signature for each, a coordinator would spend most
//! of its time on checking them. A tree of one record has that record's own digest as its root.

use cofit_core::Digest;
use serde::{Deserialize, Serialize};

/// The way from a record's digest to the root of its job's tree: each sibling, from the bottom up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MerklePath(Vec<Sibling>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Sibling {
    Left(Digest),
    Right(Digest),
}

/// Hashes two subtrees. No record has this domain, so an inner node cannot pass for a record.
fn node(left: Digest, right: Digest) -> Digest {
    Digest::of("cofit records of a job", &(left, right))
}

impl MerklePath {
    /// Returns the root of the tree over a job's `records`, and the path of each.
    pub fn tree(records: &[Digest]) -> (Digest, Vec<Self>) {
        let [_, _, ..] = records else {
            let root = records.first().copied().unwrap_or_default();
            return (root, vec![Self::default(); records.len()]);
        };
        let (left, right) = records.split_at(records.len() / 2);
        let ((left, mut paths), (right, mut later)) = (Self::tree(left), Self::tree(right));
        paths.iter_mut().for_each(|path| path.0.push(Sibling::Right(right)));
        later.iter_mut().for_each(|path| path.0.push(Sibling::Left(left)));
        paths.extend(later);
        (node(left, right), paths)
    }

    /// Returns the root to which the path leads from `record`.
    pub(crate) fn root(&self, record: Digest) -> Digest {
        self.0.iter().fold(record, |below, sibling| match *sibling {
            Sibling::Left(left) => node(left, below),
            Sibling::Right(right) => node(below, right),
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_leads_to_the_root_only_from_its_own_record() {
        for count in 1..=9 {
            let records = Vec::from_iter((0..count).map(|byte| Digest([byte; 32])));
            let (root, paths) = MerklePath::tree(&records);
            assert_eq!(paths.len(), records.len());
            for (index, path) in paths.iter().enumerate() {
                let reaching = records.iter().filter(|&&record| path.root(record) == root);
                assert_eq!(Vec::from_iter(reaching), [&records[index]]);
            }
        }
    }
}
