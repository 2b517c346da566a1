//! Decides which listed variant each row of a file reports on, and turns its effect to that variant's ALT.

use std::cell::OnceCell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use cofit_genotypes::{AlleleKind, ChromosomeKey, ListIndex, Variant, VariantList, chromosome_key};

use super::columns::Reported;

/// A file keeps REF and ALT in one order if all but this share of at least so many SNPs have it.
const MAX_DISORDERED_SHARE: f64 = 0.001;
const MIN_ORDERED_SNPS: u64 = 20;
/// The standard error that marks a variant with two different rows.
const CONTRADICTED: f64 = -1.0;

/// The rows of a file, by listed variant.
pub(super) struct Matcher<'a> {
    list: &'a VariantList,
    index: ListIndex<'a>,
    /// The hash of each listed ID with its variant's index, sorted. Only a file without positions needs it.
    ids: OnceCell<Vec<(u32, u32)>>,
    /// The name of the last row's chromosome, and the list's variants there.
    chromosome: (String, Range<u32>),
    is_ssf: bool,
    /// Each variant's estimate. Its standard error is positive only if it has one.
    pub rows: Vec<Reported>,
    /// The indels, which wait until the file has shown whether the order of its alleles means anything. Each has
    /// the listed variant with that order, and the one with the other.
    indels: Vec<([Option<u32>; 2], Reported)>,
    /// The number of SNPs that have the list's order, and the number that have the other.
    orders: [u64; 2],
    pub other_strand: u64,
    /// The number of variants that have two different rows, and the first of them.
    pub contradicted: (u64, Option<u32>),
}

impl<'a> Matcher<'a> {
    pub(super) fn new(list: &'a VariantList, is_ssf: bool) -> Self {
        Self {
            list,
            index: ListIndex::new(list),
            ids: OnceCell::new(),
            chromosome: Default::default(),
            is_ssf,
            rows: vec![Reported::default(); list.len() as usize],
            indels: Vec::new(),
            orders: [0; 2],
            other_strand: 0,
            contradicted: (0, None),
        }
    }

    /// Adds an estimate for the second allele of `variant`, and returns whether the list has those alleles. A
    /// variant without a chromosome is found by its ID.
    pub(super) fn add(&mut self, variant: Variant, estimate: Reported) -> bool {
        let mut found = [[None; 2]; 2];
        let note = |(index, listed): (u32, Variant)| {
            if let Some(how) = variant.match_alleles(&listed) {
                found[usize::from(how.is_other_strand)][usize::from(how.is_swapped)]
                    .get_or_insert(index);
            }
        };
        if variant.chromosome.is_empty() {
            self.with_id(variant.id).for_each(note);
        } else {
            self.move_to(variant.chromosome);
            self.index.at_place_of(&self.chromosome.1, &variant).for_each(note);
        }
        let Some(strand) = found.iter().position(|orders| *orders != [None; 2]) else {
            return false;
        };
        match (variant.trimmed().kind(), found[strand]) {
            (AlleleKind::Indel, orders) => self.indels.push((orders, estimate)),
            (_, [same, swapped]) => {
                self.other_strand += strand as u64;
                self.orders[usize::from(same.is_none())] += 1;
                self.set(
                    same.or(swapped).expect("one was found"),
                    estimate.turned_if(same.is_none()),
                );
            }
        }
        true
    }

    /// Places the indels, and returns how many were left out because they may be the listed one's mirror.
    ///
    /// With its alleles exchanged an insertion is a deletion, and both can occur at one position. So in a file that
    /// keeps one order, an indel matches only in that order. In any other it matches unless the list has both.
    pub(super) fn place_indels(&mut self) -> u64 {
        let total = self.orders[0] + self.orders[1];
        let is_usual = |count: &u64| (total - count) as f64 <= MAX_DISORDERED_SHARE * total as f64;
        let usual = self.orders.iter().position(is_usual).filter(|_| total >= MIN_ORDERED_SNPS);
        let mut left_out = 0;
        for (orders, estimate) in std::mem::take(&mut self.indels) {
            let only = orders.iter().position(Option::is_none).map(|absent| 1 - absent);
            match usual.or(only).and_then(|order| Some((orders[order]?, order == 1))) {
                Some((index, is_swapped)) => self.set(index, estimate.turned_if(is_swapped)),
                None => left_out += 1,
            }
        }
        left_out
    }

    fn set(&mut self, index: u32, estimate: Reported) {
        let row = &mut self.rows[index as usize];
        if row.se == 0.0 {
            *row = estimate;
        } else if row.se > 0.0 && (row.beta, row.se) != (estimate.beta, estimate.se) {
            row.se = CONTRADICTED;
            self.contradicted = (self.contradicted.0 + 1, self.contradicted.1.or(Some(index)));
        }
    }

    fn move_to(&mut self, name: &str) {
        if self.chromosome.0 != name {
            let is_mitochondrion = self.is_ssf && name == "25";
            let key =
                if is_mitochondrion { ChromosomeKey::Mitochondrion } else { chromosome_key(name) };
            name.clone_into(&mut self.chromosome.0);
            self.chromosome.1 = self.index.variants_on(&key);
        }
    }

    fn with_id(&self, id: &str) -> impl Iterator<Item = (u32, Variant<'a>)> {
        let hash = |id: &str| BuildHasherDefault::<DefaultHasher>::new().hash_one(id) as u32;
        let ids = self.ids.get_or_init(|| {
            let named = self.list.iter().zip(0..).filter(|(variant, _)| variant.id != ".");
            let mut ids = Vec::with_capacity(self.list.len() as usize);
            ids.extend(named.map(|(variant, index)| (hash(variant.id), index)));
            ids.sort_unstable();
            ids
        });
        let wanted = hash(id);
        let alike = ids[ids.partition_point(|it| it.0 < wanted)..].iter();
        let alike =
            alike.take_while(move |it| it.0 == wanted).map(|it| (it.1, self.list.get(it.1)));
        alike.filter(move |(_, variant)| variant.id == id)
    }
}
