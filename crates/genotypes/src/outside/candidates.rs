//! Finds the listed variants that one row fits, by its ID and by its position.

use std::cell::OnceCell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use super::row::{Alleles, OutsideRow, complement_of};
use super::{Mismatch, RowMatch};
use crate::{AlleleKind, ListIndex, Variant, VariantList, chromosome_key};

/// A row further than this beyond a chromosome's first or last listed variant says nothing about its table's build.
const MAX_OVERHANG_BASES: u32 = 1_000_000;

/// How a row's alleles fit some listed variants.
#[derive(Clone, Copy)]
pub(super) enum Fit {
    /// They fit no single one.
    None(Mismatch),
    /// It has one allele, which only a SNP's other strand has. That is too little to match it by.
    OtherStrandOnly,
    Found {
        /// The variant whose ALT is the effect allele, and the one whose REF is.
        orders: [Option<u32>; 2],
        /// Any pair of alleles of two lengths counts as an indel.
        kind: AlleleKind,
        is_other_strand: bool,
    },
}

impl Fit {
    pub(super) fn first_match(&self) -> Option<RowMatch> {
        let Self::Found { orders: [same, turned], .. } = *self else { return None };
        Some(RowMatch { variant: same.or(turned)?, is_turned: same.is_none() })
    }

    pub(super) fn variant(&self) -> Option<u32> {
        self.first_match().map(|it| it.variant)
    }
}

/// How a row fits by each of its names.
#[derive(Clone, Copy)]
pub(super) struct Fits {
    pub by_position: Fit,
    /// It is `None` if the list lacks the ID.
    pub by_id: Option<Fit>,
    /// Whether the list has the ID at another position than the row.
    pub is_moved: bool,
    /// Whether that shows the build. An indel's position does not, since it depends on the alignment.
    pub shows_build: bool,
}

impl Fits {
    pub(super) fn on_same_build(&self) -> Fit {
        match (self.by_id, self.by_position) {
            (None, fit) | (Some(Fit::None(_) | Fit::OtherStrandOnly), fit @ Fit::Found { .. }) => {
                fit
            }
            (Some(Fit::Found { .. }), Fit::Found { .. }) if self.is_moved => {
                Fit::None(Mismatch::Ambiguous)
            }
            (Some(fit), _) => fit,
        }
    }

    pub(super) fn on_other_build(&self) -> Fit {
        self.by_id.unwrap_or(Fit::None(match self.by_position {
            Fit::None(Mismatch::Unlisted) => Mismatch::Unlisted,
            _ => Mismatch::OtherBuild,
        }))
    }
}

/// The indices of a list.
pub(super) struct Candidates<'a> {
    list: &'a VariantList,
    index: ListIndex<'a>,
    /// The hash of each listed ID with its variant's index, sorted.
    ids: OnceCell<Vec<(u32, u32)>>,
    /// Whether an ID that only spells out its variant's position counts as one. Leaving those out keeps a long
    /// table from paying for a second search.
    has_positional_ids: bool,
    /// The name of the last row's chromosome, and the list's variants there.
    chromosome: (String, Range<u32>),
    here: Vec<u32>,
}

impl<'a> Candidates<'a> {
    pub(super) fn new(list: &'a VariantList, has_positional_ids: bool) -> Self {
        let (ids, chromosome, here) = Default::default();
        Self { list, index: ListIndex::new(list), ids, has_positional_ids, chromosome, here }
    }

    /// Returns how a row fits, and the listed variant nearest to its position.
    pub(super) fn fits(&mut self, row: &OutsideRow, alleles: &Alleles) -> (Fits, Option<u32>) {
        let (place, mut nearest) = (row.position(), None);
        self.here.clear();
        if let Some((chromosome, position)) = place {
            if self.chromosome.0 != chromosome {
                self.chromosome =
                    (chromosome.into(), self.index.variants_on(&chromosome_key(chromosome)));
            }
            let reference = alleles.other.filter(|it| !it.contains('/')).unwrap_or_default();
            let reported =
                Variant { chromosome, position, id: ".", reference, alternate: alleles.effect };
            self.here.extend(self.index.at_place_of(&self.chromosome.1, &reported).map(|it| it.0));
            nearest = self.here.first().copied().or_else(|| self.nearest(position));
        }
        let mut fits = Fits {
            by_position: self.fit(&self.here, alleles, false),
            by_id: None,
            is_moved: false,
            shows_build: false,
        };
        let Some(id) = row.id else { return (fits, nearest) };
        let has_id = |index: &u32| self.list.get(*index).id == id;
        let mut named = Vec::from_iter(self.here.iter().copied().filter(has_id));
        let is_here = !named.is_empty();
        if !is_here {
            named.extend(self.with_hash_of(id).filter(has_id));
        }
        if let Some(&first) = named.first() {
            let listed = self.list.get(first);
            fits.shows_build =
                place.is_some() && listed.trimmed().is_snp() && self.is_name(&listed);
            fits.by_id = Some(self.fit(&named, alleles, true));
            fits.is_moved = place.is_some() && !is_here;
        }
        (fits, nearest)
    }

    fn nearest(&self, position: u32) -> Option<u32> {
        let all = &self.chromosome.1;
        let next = self.list.partition_point(all, |at| at < position);
        let distance = |index: &u32| self.list.position(*index).abs_diff(position);
        let neighbours = [next.checked_sub(1), Some(next)].into_iter().flatten();
        let is_inside = all.start < next && next < all.end;
        let nearest = neighbours.filter(|it| all.contains(it)).min_by_key(distance);
        nearest.filter(|it| is_inside || distance(it) <= MAX_OVERHANG_BASES)
    }

    /// Compares a row's alleles with those of the variants at `indices`, which may be the ones with its ID.
    fn fit(&self, indices: &[u32], alleles: &Alleles, is_named: bool) -> Fit {
        let Alleles { effect, other, is_effect_ref } = *alleles;
        let is_pair = other.is_some_and(|it| !it.contains('/'));
        let (mut found, mut counts) = ([[None; 2]; 2], [0; 2]);
        for &index in indices {
            let listed = self.list.get(index);
            let of_pair = |reference| {
                let how =
                    Variant { reference, alternate: effect, ..listed }.match_alleles(&listed)?;
                Some((how.is_other_strand, how.is_swapped))
            };
            let how = match other {
                Some(others) => others.split('/').filter_map(of_pair).min(),
                None => lone_allele(effect, &listed, is_named)
                    .filter(|how| is_effect_ref.is_none_or(|it| it == how.1)),
            };
            if let Some((is_other_strand, is_swapped)) = how {
                found[usize::from(is_other_strand)][usize::from(is_swapped)].get_or_insert(index);
                counts[usize::from(is_other_strand)] += 1;
            }
        }
        let is_other_strand = counts[0] == 0;
        let orders = found[usize::from(is_other_strand)];
        let Some(listed) = orders[0].or(orders[1]).map(|it| self.list.get(it).trimmed()) else {
            return Fit::None(if indices.is_empty() {
                Mismatch::Unlisted
            } else {
                Mismatch::OtherAlleles
            });
        };
        let is_indel = listed.reference.len() != listed.alternate.len() && !listed.is_pool();
        match counts[0] {
            0 if !is_pair => Fit::OtherStrandOnly,
            2.. if !is_pair => Fit::None(Mismatch::Ambiguous),
            _ => {
                let kind = if is_indel { AlleleKind::Indel } else { listed.kind() };
                Fit::Found { orders, kind, is_other_strand }
            }
        }
    }

    /// Returns whether a listed variant's ID counts as one.
    fn is_name(&self, variant: &Variant) -> bool {
        let is_own_place = |(_, position)| position == variant.position;
        variant.id != "."
            && (self.has_positional_ids
                || !Variant::position_in_name(variant.id).is_some_and(is_own_place))
    }

    fn with_hash_of(&self, id: &str) -> impl Iterator<Item = u32> {
        let hash = |id: &str| BuildHasherDefault::<DefaultHasher>::new().hash_one(id) as u32;
        let ids = self.ids.get_or_init(|| {
            let named = self.list.iter().zip(0..).filter(|(variant, _)| self.is_name(variant));
            let mut ids = Vec::from_iter(named.map(|(variant, index)| (hash(variant.id), index)));
            ids.sort_unstable();
            ids
        });
        let wanted = hash(id);
        let alike = ids[ids.partition_point(|it| it.0 < wanted)..].iter();
        alike.take_while(move |it| it.0 == wanted).map(|it| it.1)
    }
}

/// Returns whether a row's only allele is on the other strand of `listed`, and whether it is its REF. A single base
/// fits an indel only if the row `is_named`, since every SNP at that position has the base too.
fn lone_allele(effect: &str, listed: &Variant, is_named: bool) -> Option<(bool, bool)> {
    let is_ref = |it: &Variant, allele: &str| {
        [it.alternate, it.reference]
            .iter()
            .position(|it| it.eq_ignore_ascii_case(allele))
            .map(|at| at == 1)
    };
    let trimmed = listed.trimmed();
    if !(is_named || effect.len() > 1 || trimmed.is_snp()) {
        return None;
    }
    let forward = is_ref(listed, effect).or_else(|| is_ref(&trimmed, effect)).map(|it| (false, it));
    forward.or_else(|| {
        Some((true, is_ref(&trimmed, complement_of(effect).filter(|_| trimmed.is_snp())?)?))
    })
}
