//! The variants that a site's operator has chosen not to import.

use std::collections::BTreeSet;
use std::path::Path;

use crate::{AlleleKind, ChromosomeKey, InputError, Variant, chromosome_key};

/// A choice of the list's variants that the site will lack, whatever its files hold.
#[derive(Clone, Debug, Default)]
pub struct Exclusions {
    palindromic: bool,
    whole_x: bool,
    ids: BTreeSet<String>,
    /// The variants that were named by place, trimmed.
    places: BTreeSet<(ChromosomeKey, u32, [String; 2])>,
}

impl Exclusions {
    /// The choice that excludes nothing.
    pub const NONE: &'static Self =
        &Self { palindromic: false, whole_x: false, ids: BTreeSet::new(), places: BTreeSet::new() };

    /// Excludes the variants that `file` names, each by the list's ID or as `CHROM:POS:REF:ALT`,
    /// and all A/T and C/G SNPs if `palindromic` is set. A line with only `X` or `chrX` names all of X.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read.
    pub fn read(file: Option<&Path>, palindromic: bool) -> Result<Self, InputError> {
        let read =
            |path| std::fs::read_to_string(path).map_err(|e| InputError::unreadable(path, e));
        let text = file.map(read).transpose()?.unwrap_or_default();
        let mut exclusions = Self { palindromic, ..Self::default() };
        let text = text.trim_start_matches('\u{feff}');
        // A number could be a variant's ID, so no other chromosome can be named.
        // The case matters, because R gives a vector the header `x`.
        let is_x = |line: &str| ["X", "chrX"].contains(&line.trim());
        exclusions.whole_x = text.lines().any(is_x);
        for name in text.split_whitespace() {
            if let [chromosome, position, reference, alternate] =
                name.split(':').collect::<Vec<_>>()[..]
                && let Ok(position) = position.parse()
            {
                let variant = Variant { chromosome, position, id: name, reference, alternate };
                exclusions.places.insert(place_of(variant));
            }
            exclusions.ids.insert(name.into());
        }
        Ok(exclusions)
    }

    /// Returns whether a variant of the list is excluded.
    pub fn contains(&self, variant: Variant) -> bool {
        (self.palindromic && variant.trimmed().kind() == AlleleKind::PalindromicSnp)
            || (self.whole_x && chromosome_key(variant.chromosome) == ChromosomeKey::X)
            || (variant.id != "." && self.ids.contains(variant.id))
            || (!self.places.is_empty() && self.places.contains(&place_of(variant)))
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.palindromic && self.ids.is_empty()
    }
}

fn place_of(variant: Variant) -> (ChromosomeKey, u32, [String; 2]) {
    let variant = variant.trimmed();
    let mut alleles = variant.alleles_key();
    // An indel and its mirror are different variants, so their order is kept.
    if variant.kind() != AlleleKind::Indel {
        alleles.sort();
    }
    (chromosome_key(variant.chromosome), variant.position, alleles)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_line_of_its_own_excludes_the_whole_of_x() {
        let folder = tempfile::tempdir().unwrap();
        let excluded = |text: &str| {
            std::fs::write(folder.path().join("exclude"), text).unwrap();
            let exclusions = Exclusions::read(Some(&folder.path().join("exclude")), false).unwrap();
            ["1", "chrX"].map(|chromosome| {
                let (position, id, reference, alternate) = (5_000_000, "rs1", "A", "G");
                exclusions.contains(Variant { chromosome, position, id, reference, alternate })
            })
        };
        assert_eq!(excluded("rs2\nX\r\n"), [false, true]);
        assert_eq!(excluded("x\nrs2\n"), [false, false]);
        assert_eq!(excluded("X rs2\n1\n"), [false, false]);
    }
}
