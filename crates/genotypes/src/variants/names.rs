//! Reads the names by which people refer to variants, in options and in files.
//!
//! A name is an ID, or a *place*: `CHROM:POS:REF:ALT`, with colons or underscores and with any
//! spelling of the chromosome.

use std::collections::BTreeMap;

use super::{ChromosomeKey, Variant, VariantQuery, chromosome_key};

impl<'a> Variant<'a> {
    /// Parses a name of the form `CHROM:POS:REF:ALT` or `CHROM_POS_REF_ALT`, which becomes the ID.
    pub fn from_name(id: &'a str) -> Option<Self> {
        // A contig's name or a symbolic allele may itself have a separator.
        id.match_indices([':', '_']).find_map(|(at, separator)| {
            let (position, alleles) = id[at + 1..].split_once(separator)?;
            let (reference, alternate) = alleles.split_once([':', '_'])?;
            let (chromosome, position) = (&id[..at], position.parse().ok()?);
            Some(Self { chromosome, position, id, reference, alternate })
        })
    }

    /// Returns the chromosome and the position that a name such as `chr1:100`, `1:100:SNP` or `1_100_A_G` starts with.
    pub fn position_in_name(name: &'a str) -> Option<(&'a str, u32)> {
        let short = || {
            let mut parts = name.split([':', '_']);
            Some((parts.next()?, parts.next()?.parse().ok()?))
        };
        let place = Self::from_name(name).map(|it| (it.chromosome, it.position)).or_else(short);
        // An ID such as JHU_1 names no place.
        place.filter(|it| !matches!(chromosome_key(it.0), ChromosomeKey::Contig(_)))
    }

    /// Returns whether a name with this place means `other`. The alleles may be in either order unless
    /// their lengths differ, since an insertion with its alleles exchanged is a deletion.
    pub fn has_place_of(&self, other: &Variant) -> bool {
        place_key(self) == place_key(other)
    }
}

/// Iterates over the places that `name` can mean. Chromosome 25 is part of X to PLINK, but MT in the
/// names of a GWAS-SSF export.
fn places_of(name: &str) -> impl Iterator<Item = Variant<'_>> {
    let place = Variant::from_name(name);
    let in_export = place.filter(|_| name.starts_with("25_"));
    place.into_iter().chain(in_export.map(|place| Variant { chromosome: "MT", ..place }))
}

type PlaceKey = (ChromosomeKey, u32, [String; 2]);

fn place_key(variant: &Variant) -> PlaceKey {
    let variant = variant.trimmed();
    let mut alleles = variant.alleles_key();
    if variant.reference.len() == variant.alternate.len() {
        alleles.sort();
    }
    (chromosome_key(variant.chromosome), variant.position, alleles)
}

/// Some names of variants, numbered from 0 in the order in which they were first given.
#[derive(Clone, Debug, Default)]
pub struct VariantNames {
    ids: BTreeMap<String, usize>,
    places: BTreeMap<PlaceKey, Vec<usize>>,
}

impl VariantNames {
    /// Returns a set without names.
    pub const fn new() -> Self {
        Self { ids: BTreeMap::new(), places: BTreeMap::new() }
    }

    /// Returns whether there are no names.
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// Returns each name with its number, in alphabetical order.
    pub fn iter(&self) -> impl Iterator<Item = (&str, usize)> {
        self.ids.iter().map(|(name, &number)| (name.as_str(), number))
    }

    /// Returns the number of exactly this name.
    pub(crate) fn number_of(&self, name: &str) -> Option<usize> {
        self.ids.get(name).copied()
    }

    /// Returns the numbers of the names that mean `variant`. One may come twice.
    pub fn naming(&self, variant: &Variant) -> impl Iterator<Item = usize> + use<'_> {
        let by_place = (!self.places.is_empty()).then(|| self.places.get(&place_key(variant)));
        self.ids
            .get(variant.id)
            .into_iter()
            .chain(by_place.flatten().into_iter().flatten())
            .copied()
    }

    /// Returns a query for all listed variants that the names can mean.
    pub fn query(&self) -> VariantQuery {
        let places = self.ids.keys().flat_map(|name| places_of(name));
        let span = |place: Variant| {
            let key = chromosome_key(place.chromosome);
            ((key.clone(), place.position), (key, place.trimmed().position))
        };
        let (ids, spans) = (self.ids.keys().cloned().collect(), places.map(span).collect());
        VariantQuery { ids, spans, ..VariantQuery::default() }
    }
}

/// Collects names. A `.`, which stands for every variant without an ID, is no name.
impl<'a> FromIterator<&'a str> for VariantNames {
    fn from_iter<I: IntoIterator<Item = &'a str>>(names: I) -> Self {
        let Self { mut ids, mut places } = Self::new();
        for name in names {
            if name != "." && !ids.contains_key(name) {
                for place in places_of(name) {
                    places.entry(place_key(&place)).or_default().push(ids.len());
                }
                ids.insert(name.into(), ids.len());
            }
        }
        Self { ids, places }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn means(name: &str, listed: &str) -> bool {
        let listed = Variant { id: "rs1", ..Variant::from_name(listed).unwrap() };
        VariantNames::from_iter([name]).naming(&listed).next().is_some()
    }

    #[test]
    fn every_spelling_of_a_place_means_its_variant() {
        for name in
            ["rs1", "X:5:A:G", "chrX:5:A:G", "23_5_a_g", "chrX:5:A_G", "X:5:G:A", "X:4:CA:CG"]
        {
            assert!(means(name, "X:5:A:G"), "{name}");
        }
        assert!(means("chr1_KI1v1_random_5_A_<DEL:SVLEN=9>", "1_KI1v1_random:5:A:<DEL:SVLEN=9>"));
    }

    #[test]
    fn the_name_that_an_export_gives_a_mitochondrial_variant_means_it() {
        assert!(means("25_100_A_G", "MT:100:A:G") && means("25_70000_A_G", "XY:70000:A:G"));
        assert!(!means("25:100:A:G", "MT:100:A:G"));
    }

    #[test]
    fn no_name_means_a_mirrored_indel_or_a_neighbour() {
        for name in ["1:5:AT:A", "1:5", "1:5:A:ATT", "2:5:A:AT", "rs1:5:A:AT", ".", ":::"] {
            assert!(!means(name, "1:5:A:AT"), "{name}");
        }
    }
}
