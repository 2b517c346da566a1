//! Questions about the consortium's variant list. A store knows only the list's digest, so they need its file.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::{Digest, VariantIndex};
use cofit_genotypes::{AlleleKind, ChromosomeKey, VariantList, VariantNames, chromosome_key};
use serde::{Deserialize, Serialize};

/// A question about a variant list.
#[derive(Clone, Serialize, Deserialize)]
pub enum ListQuery {
    /// Asks for one bit for each variant, which is set for an A/T or C/G SNP, and whether the list has genes.
    Palindromes,
    /// Asks for the range of variants of each chromosome that can have offsets.
    Chromosomes,
    /// Asks for a map from each of these names that the list has to its variant's index.
    Find(Vec<String>),
    /// Asks for the build's name and X's variants between the pseudoautosomal regions, if those are known.
    Hemizygous,
    /// Asks for the table of genes, which is empty if the list has none.
    Genes,
}

impl ListQuery {
    /// Returns the encoded answer, or `None` if `list` does not have this `digest`.
    pub fn answer(&self, list: &VariantList, digest: Digest) -> Option<Vec<u8>> {
        let encoded = match self {
            _ if list.digest() != digest => return None,
            Self::Palindromes => postcard::to_stdvec(&(palindromes(list), list.genes().is_some())),
            Self::Chromosomes => postcard::to_stdvec(&Vec::from_iter(
                list.chromosomes()
                    .into_iter()
                    .filter(|it| {
                        matches!(
                            chromosome_key(&it.0),
                            ChromosomeKey::Autosome(1..=22) | ChromosomeKey::X
                        )
                    })
                    .map(|it| it.1),
            )),
            Self::Find(names) => postcard::to_stdvec(&find(list, names)),
            Self::Genes => postcard::to_stdvec(&list.genes().cloned().unwrap_or_default()),
            Self::Hemizygous => postcard::to_stdvec(&hemizygous(list)),
        };
        Some(encoded.expect("our own types serialise"))
    }
}

fn palindromes(list: &VariantList) -> Vec<u8> {
    let mut bits = vec![0; list.len().div_ceil(8) as usize];
    for (index, variant) in list.iter().enumerate() {
        let is_palindromic = variant.trimmed().kind() == AlleleKind::PalindromicSnp;
        bits[index / 8] |= u8::from(is_palindromic) << (index % 8);
    }
    bits
}

fn hemizygous(list: &VariantList) -> Option<(&str, Range<VariantIndex>)> {
    let anchor = list.anchor()?;
    let [first, second] = &anchor.pseudoautosomal[..] else { return None };
    let (_, x) =
        list.chromosomes().into_iter().find(|it| chromosome_key(&it.0) == ChromosomeKey::X)?;
    let start = list.partition_point(&x, |at| at <= *first.end());
    Some((&anchor.build, start..list.partition_point(&x, |at| at < *second.start())))
}

fn find(list: &VariantList, names: &[String]) -> BTreeMap<String, VariantIndex> {
    let (names, mut found) =
        (VariantNames::from_iter(names.iter().map(String::as_str)), BTreeMap::new());
    for (index, variant) in (0..).zip(list.iter()) {
        found.extend(names.naming(&variant).map(|number| (number, index)));
    }
    names.iter().filter_map(|(name, number)| Some((name.into(), *found.get(&number)?))).collect()
}
