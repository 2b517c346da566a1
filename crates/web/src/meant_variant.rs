//! Follows one variant from a freeze's list into another's, which may have other IDs or another build.

use cofit_core::VariantIndex;
use cofit_genotypes::{Variant, VariantList};
use rayon::prelude::*;

use crate::builds::{Build, differ};
use crate::genome::lay_out;
use crate::search::{SearchResult, by_position};

/// The one variant that a query names.
pub(crate) struct MeantVariant {
    /// Its position and alleles, as a query.
    place: String,
    /// Its ID, unless that is missing or only spells a place.
    name: Option<String>,
    reference: String,
    alternate: String,
    build: Build,
}

impl MeantVariant {
    pub(crate) fn new(variant: Variant, build: Build) -> Self {
        let Variant { chromosome, position, id, reference, alternate } = variant;
        let is_name = id != "." && !id.contains(':') && Variant::from_name(id).is_none();
        Self {
            place: format!("{chromosome}:{position}:{reference}:{alternate}"),
            name: is_name.then(|| id.into()),
            reference: reference.into(),
            alternate: alternate.into(),
            build,
        }
    }

    /// Finds it in a list on this `build`. Its place decides on the same build, and counts for nothing on
    /// another. If a build is unknown, its place counts only where no variant has its name.
    pub(crate) fn find_in(&self, list: &VariantList, build: &Build) -> Option<VariantIndex> {
        // With its alleles the other way round, a variant's effect would have the other sign.
        let at_place = match by_position(list, &lay_out(list), &self.place) {
            Some(SearchResult::Variant(found)) if !differ(&self.build, build) => {
                Some(found).filter(|&it| list.get(it).alternate == self.alternate)
            }
            _ => None,
        };
        let is_named = |&variant: &VariantIndex| {
            let Variant { id, reference, alternate, .. } = list.get(variant);
            self.name.as_deref() == Some(id)
                && reference == self.reference
                && alternate == self.alternate
        };
        let is_same_build = build.is_some() && *build == self.build;
        let named = || (0..list.len()).into_par_iter().find_first(is_named);
        at_place.filter(|it| is_same_build || is_named(it)).or_else(named).or(at_place)
    }
}
