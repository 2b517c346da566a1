//! Finds a variant by its ID or position, or a region by its range of positions.

use cofit_core::VariantIndex;
use cofit_genotypes::{
    Variant, VariantList, chromosome_covers, chromosome_key, is_pseudoautosomal,
};
use rayon::prelude::*;

use crate::genome::{AxisChromosome, variants_between};

/// What a query refers to.
#[derive(Debug, PartialEq)]
pub(crate) enum SearchResult {
    Variant(VariantIndex),
    /// A range of coordinates on the plot's axis.
    Region {
        from: f64,
        to: f64,
    },
}

/// Resolves a query such as `rs123`, `6`, `chr6:25,000,000-35,000,000`, `6:31000000` or
/// `6:31000000:A:G`.
pub(crate) fn search(
    list: &VariantList,
    genome: &[AxisChromosome],
    query: &str,
) -> Option<SearchResult> {
    let query = query.trim();
    by_position(list, genome, query).or_else(|| {
        // A VCF file has several IDs of one variant with semicolons between them.
        let is_named = |&variant: &VariantIndex| {
            let id = list.get(variant).id;
            id.eq_ignore_ascii_case(query)
                || id.len() > query.len() && id.split(';').any(|it| it.eq_ignore_ascii_case(query))
        };
        let named = || (0..list.len()).into_par_iter().filter(is_named);
        one_or_region(list, genome, named().min()?, named().max()?)
    })
}

/// Returns the variants of a `found` region that is only one position, as that of an ID with several ALT
/// alleles is.
pub(crate) fn alleles_at(
    list: &VariantList,
    genome: &[AxisChromosome],
    found: &SearchResult,
) -> Vec<VariantIndex> {
    const MAX_ALLELES: usize = 20;
    match *found {
        SearchResult::Region { from, to } if from == to => {
            variants_between(genome, list, from, to).take(MAX_ALLELES).collect()
        }
        _ => Vec::new(),
    }
}

/// Returns a variant if it is the only match, and otherwise the region from the first to the last.
fn one_or_region(
    list: &VariantList,
    genome: &[AxisChromosome],
    first: VariantIndex,
    last: VariantIndex,
) -> Option<SearchResult> {
    if first == last {
        return Some(SearchResult::Variant(first));
    }
    let place = |variant| {
        let chromosome = genome.iter().find(|chromosome| chromosome.variants.contains(&variant))?;
        Some(chromosome.offset + f64::from(list.position(variant)))
    };
    Some(SearchResult::Region { from: place(first)?, to: place(last)? })
}

/// Resolves a query that is a position or a range of them, and not a name.
pub(crate) fn by_position(
    list: &VariantList,
    genome: &[AxisChromosome],
    query: &str,
) -> Option<SearchResult> {
    let mut without_commas = query.replace(',', "");
    // This is gnomAD's way to write a variant.
    if !query.contains([':', '_']) && query.matches('-').count() == 3 {
        without_commas = without_commas.replace('-', ":");
    }
    let (place, mut parts) = (Variant::from_name(&without_commas), query.split(':'));
    let name = place.map(|place| place.chromosome).or(parts.next())?;
    let key = chromosome_key(name);
    let chromosome = genome.iter().find(|chromosome| chromosome_key(&chromosome.name) == key)?;
    let position = |text: &str| text.trim().replace(',', "").parse::<u32>().ok().map(f64::from);
    // Beyond the chromosome's first and last variants, the axis belongs to its neighbours.
    let region = |first: f64, last: f64| {
        let from = (chromosome.offset + first.min(last)).max(chromosome.from);
        let to = (chromosome.offset + first.max(last)).min(chromosome.to);
        let variants = chromosome.between(list, first.min(last), first.max(last));
        (!variants.is_empty()).then_some(SearchResult::Region { from, to })
    };
    let is_covered = |&variant: &VariantIndex| {
        let variant = list.get(variant);
        chromosome_covers(name, variant.chromosome, variant.position)
    };
    if let Some(place) = place {
        let (first, last) = (place.position.into(), place.trimmed().position.into());
        let mut here = chromosome.between(list, first, last).filter(is_covered);
        return here
            .find(|&variant| place.has_place_of(&list.get(variant)))
            .map(SearchResult::Variant);
    }
    match parts.collect::<Vec<_>>()[..] {
        [] if is_pseudoautosomal(name) => {
            let covered = || chromosome.variants.clone().filter(is_covered);
            let at = |variant| f64::from(list.position(variant));
            region(at(covered().next()?), at(covered().next_back()?))
        }
        [] => Some(SearchResult::Region { from: chromosome.from, to: chromosome.to }),
        [span] => match span.split_once(['-', '–']) {
            Some((first, last)) => region(position(first)?, position(last)?),
            None => {
                let at = position(span)?;
                let mut here = chromosome.between(list, at, at).filter(is_covered);
                let only = here.next().filter(|_| here.next().is_none());
                only.map(SearchResult::Variant).or_else(|| region(at, at))
            }
        },
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use cofit_genotypes::Variant;

    use super::*;
    use crate::genome::lay_out;

    #[test]
    fn a_search_never_gives_a_mirrored_indel_or_another_part_of_x() {
        let variants = [
            ("1", 100, "A", "AT"),
            ("1", 100, "AT", "A"),
            ("1", 200, "A", "AT"),
            ("PAR1", 20_000, "A", "C"),
            ("X", 3_000_000, "A", "C"),
        ];
        let variant = |(chromosome, position, reference, alternate)| Variant {
            chromosome,
            position,
            id: ".",
            reference,
            alternate,
        };
        let list: VariantList = variants.into_iter().map(variant).collect();
        let find = |query| search(&list, &lay_out(&list), query);
        for (query, variant) in [("1:100:A:AT", 0), ("chr1_100_AT_A", 1), ("PAR1:20000:A:C", 3)] {
            assert_eq!(find(query), Some(SearchResult::Variant(variant)), "{query}");
        }
        for query in ["1:200:AT:A", "PAR2", "PAR2:20000:A:C", "PAR1:3000000:A:C"] {
            assert_eq!(find(query), None, "{query}");
        }
    }

    #[test]
    fn an_id_of_two_alleles_gives_their_place_and_not_the_first() {
        let variant = |alternate| Variant {
            chromosome: "1",
            position: 5,
            id: "rs7",
            reference: "A",
            alternate,
        };
        let list: VariantList = ["C", "G"].into_iter().map(variant).collect();
        let found = search(&list, &lay_out(&list), "rs7");
        assert_eq!(found, Some(SearchResult::Region { from: 0.0, to: 0.0 }));
    }

    #[test]
    fn ids_positions_and_regions_are_found() {
        let variants = [
            ("1", 100, "rs1;rs11", "C"),
            ("1", 1100, "rs2", "C"),
            ("1", 1100, "1:x", "T"),
            ("X", 5, "rs4", "G"),
        ];
        let variant = |(chromosome, position, id, alternate)| Variant {
            chromosome,
            position,
            id,
            reference: "A",
            alternate,
        };
        let list: VariantList = variants.into_iter().map(variant).collect();
        let find = |query| search(&list, &lay_out(&list), query);
        for (query, variant) in
            [(" RS2", 1), ("1:x", 2), ("chr1:100", 0), ("1:1100:t:a", 2), ("X:5", 3)]
                .into_iter()
                .chain([("rs1", 0), ("rs11", 0), ("rs1;rs11", 0), ("1-1100-A-T", 2)])
        {
            assert_eq!(find(query), Some(SearchResult::Variant(variant)), "{query}");
        }
        assert_eq!(find("1:1,100"), Some(SearchResult::Region { from: 1000.0, to: 1000.0 }));
        assert_eq!(find("chr1"), Some(SearchResult::Region { from: 0.0, to: 1000.0 }));
        assert_eq!(find("1:700-100"), Some(SearchResult::Region { from: 0.0, to: 600.0 }));
        assert_eq!(find("1:1-9000"), Some(SearchResult::Region { from: 0.0, to: 1000.0 }));
        for empty in ["1:500", "1:200-700", "1:1101-1200", "1:1103", "X:1-4"] {
            assert_eq!(find(empty), None, "{empty}");
        }
        for query in ["", "rs9", "2:5", "1:1100:A:G", ":::", "1:-", "chr", "é", "chré"] {
            assert_eq!(find(query), None, "{query}");
        }
    }
}
