//! Confirms an entry's FID by the phenotype file, where the genotypes cannot.

use std::collections::{BTreeSet, HashSet};

use super::entries::{fields, without_zeros};
use super::id_shapes::IdShapes;
use crate::PhenotypeTable;

/// The FIDs and IIDs of a site's phenotype and covariate files.
pub(super) struct ListedFamilies<'a> {
    /// Each line's FID and IID, unless the FID only stands for having none.
    pairs: HashSet<(&'a str, &'a str)>,
    families: BTreeSet<&'a str>,
    ids: BTreeSet<&'a str>,
    family_shapes: IdShapes,
    id_shapes: IdShapes,
}

impl<'a> ListedFamilies<'a> {
    pub(super) fn new(table: &'a PhenotypeTable) -> Self {
        let mut pairs = HashSet::from_iter(table.files().iter().flat_map(|file| file.ids()));
        let ids = BTreeSet::from_iter(pairs.iter().map(|pair| pair.1));
        pairs.retain(|&(family, id)| !["", without_zeros(id)].contains(&without_zeros(family)));
        let families = BTreeSet::from_iter(pairs.iter().map(|pair| pair.0));
        let [family_shapes, id_shapes] =
            [&families, &ids].map(|it| IdShapes::new(it.iter().copied()));
        Self { pairs, families, ids, family_shapes, id_shapes }
    }

    /// Returns whether `entry` starts with a person's FID and IID. If their line has been removed, the FID must
    /// be another line's, or be written like the FIDs and like no IID.
    pub(super) fn confirm(&self, entry: &str) -> bool {
        let [family, id, ..] = fields(entry)[..] else { return false };
        if self.ids.contains(id) {
            return self.pairs.contains(&(family, id));
        }
        self.families.contains(family)
            || (self.family_shapes.has(family) && !self.id_shapes.has(family))
    }
}
