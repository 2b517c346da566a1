//! The census, in which a freeze settles three things about each variant: whether anything about it
//! may be revealed, whether it may also be fitted without one of the privacy groups, and which
//! sites' files hold it.

use std::collections::BTreeMap;
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use cofit_core::{SecureSum, SiteSet, VariantIndex};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::counts::{Counts, count_sites};
use crate::{Consortium, MIN_SITES};

/// The largest census that is decoded, which has room for 150 million variants.
const MAX_DECODED_BYTES: u64 = 450 << 20;

// A variant's code is `REDUCIBLE` or not, plus one of: `CLOSED`; the number of its set of holders,
// counted from 1; or, once those numbers have run out, `UNLISTED` plus how many sites lack it.
const REDUCIBLE: u16 = 1 << 15;
const CLOSED: u16 = 0;
const UNLISTED: u16 = REDUCIBLE - 1024;

/// The result of the census, which is the same at every site and cheap to clone. It holds verdicts,
/// and not the counts behind them.
#[derive(Clone)]
pub struct VariantEligibility {
    tables: Arc<Tables>,
    /// The bytes as received, so that signatures over them do not depend on the compressor's version.
    packed: Arc<[u8]>,
}

/// A census that has just been taken, and from which variants can still be set aside without another total.
pub struct Census {
    /// The verdicts, if nothing is set aside.
    pub eligibility: VariantEligibility,
    /// For each variant, how many of the sites that carry it could go before it is closed, and before it
    /// is no longer reducible.
    spare_sites: Vec<[u8; 2]>,
}

impl Census {
    /// Returns the verdicts if each site lacks its list in `missing`, and the `closed` variants are closed.
    ///
    /// Each such site is taken to have been a carrier. Counting again would show whether it was.
    pub fn without<'a>(
        &self,
        missing: impl Iterator<Item = &'a [VariantIndex]>,
        closed: impl Iterator<Item = VariantIndex>,
    ) -> VariantEligibility {
        let mut leaving = BTreeMap::<_, Vec<usize>>::new();
        for (site, variants) in missing.enumerate() {
            variants.iter().for_each(|&variant| leaving.entry(variant).or_default().push(site));
        }
        let (census, mut tables) = (&self.eligibility, Tables::clone(&self.eligibility.tables));
        let sets = tables.holder_sets.chunks(tables.sites.div_ceil(8).max(1) as usize);
        let mut numbers: BTreeMap<_, _> = sets.map(Vec::from).zip(1..).collect();
        let mut changes = Vec::new();
        for (variant, sites) in leaving.into_iter().filter(|it| census.carried_widely(it.0)) {
            let [is_open, is_reducible] =
                self.spare_sites[variant as usize].map(|spare| usize::from(spare) >= sites.len());
            let code = match census.holders(variant) {
                _ if !is_open => CLOSED,
                None => (census.holder_set(variant) + sites.len() as u16).min(REDUCIBLE - 1),
                Some(holders) => {
                    let mut holders = holders.to_vec();
                    sites.iter().for_each(|site| holders[site / 8] &= !(1 << (site % 8)));
                    tables.code_of(&holders, &mut numbers)
                }
            };
            let is_reducible = is_open && is_reducible && census.reducible(variant);
            changes.push((variant, if is_reducible { code | REDUCIBLE } else { code }));
        }
        for (variant, code) in changes.into_iter().chain(closed.map(|it| (it, CLOSED))) {
            tables.set_code(variant, code);
        }
        VariantEligibility::pack(tables)
    }
}

/// What one site has of one variant, over all of its people.
#[derive(Clone, Copy)]
pub struct VariantCounts {
    /// Whether the site's files hold the variant.
    pub present: bool,
    /// The number of carriers, of which the census uses only whether there are any.
    pub carriers: u32,
}

/// The sites whose files hold some of the variants.
pub struct HolderSet {
    /// The set's number in its census.
    pub(crate) number: u16,
    /// Whether it has each site of a job.
    pub(crate) holds: Vec<bool>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Tables {
    sites: u32,
    /// Each numbered set of holders, with one bit for each site of the freeze. There are enough
    /// numbers for every set of up to 14 sites.
    #[serde(with = "serde_bytes")]
    holder_sets: Vec<u8>,
    /// Each variant's code, in two bytes.
    #[serde(with = "serde_bytes")]
    codes: Vec<u8>,
}

impl Tables {
    fn set_code(&mut self, variant: VariantIndex, code: u16) {
        if let Some(bytes) = self.codes.as_chunks_mut().0.get_mut(variant as usize) {
            *bytes = code.to_le_bytes();
        }
    }

    /// Returns the code of a set of `holders`, and numbers the set if it is new and a number is left.
    fn code_of(&mut self, holders: &[u8], numbers: &mut BTreeMap<Vec<u8>, u16>) -> u16 {
        if !numbers.contains_key(holders) && numbers.len() + 1 < usize::from(UNLISTED) {
            numbers.insert(holders.to_vec(), numbers.len() as u16 + 1);
            self.holder_sets.extend(holders);
        }
        let held_at: u32 = holders.iter().map(|byte| byte.count_ones()).sum();
        let unlisted = UNLISTED + self.sites.saturating_sub(held_at).min(1023) as u16;
        numbers.get(holders).copied().unwrap_or(unlisted)
    }
}

impl VariantEligibility {
    /// Returns the number of variants.
    pub fn variants(&self) -> u32 {
        (self.tables.codes.len() / 2) as u32
    }

    /// Returns how much memory the census takes once it is decompressed.
    pub fn unpacked_bytes(&self) -> usize {
        self.tables.holder_sets.len() + self.tables.codes.len()
    }

    /// Returns whether three sites carry the variant. Otherwise nothing more about it is opened.
    pub fn carried_widely(&self, variant: VariantIndex) -> bool {
        self.code(variant) & !REDUCIBLE != CLOSED
    }

    /// Returns up to `max_count` evenly spaced variants, of those in `range` that three sites carry.
    pub fn evenly_spaced(&self, range: Range<VariantIndex>, max_count: usize) -> Vec<VariantIndex> {
        let range = range.start..range.end.min(self.variants());
        let all = Vec::from_iter(range.filter(|&it| self.carried_widely(it)));
        let count = all.len().min(max_count);
        (0..count).map(|index| all[index * all.len() / count]).collect()
    }

    /// Returns whether every privacy group carries the variant at no site or at three or more.
    ///
    /// A result without a group shows that group's sum by subtraction, and this keeps that sum from
    /// being in effect one site's.
    pub fn reducible(&self, variant: VariantIndex) -> bool {
        self.code(variant) & REDUCIBLE != 0
    }

    /// Returns whether a scan that has lost a group must leave the variant until the group is back.
    pub fn needs_every_group(&self, variant: VariantIndex) -> bool {
        self.carried_widely(variant) && !self.reducible(variant)
    }

    /// Returns the census in which the variants in `whole` need every group, and those in `closed` are closed.
    #[must_use]
    pub fn restricted(self, whole: &[VariantIndex], closed: &[VariantIndex]) -> Self {
        if whole.is_empty() && closed.is_empty() {
            return self;
        }
        let mut tables = Tables::clone(&self.tables);
        let changes = whole.iter().map(|&it| (it, self.holder_set(it)));
        for (variant, code) in changes.chain(closed.iter().map(|&it| (it, CLOSED))) {
            tables.set_code(variant, code);
        }
        Self::pack(tables)
    }

    /// Returns the number of a variant's set of holders.
    pub fn holder_set(&self, variant: VariantIndex) -> u16 {
        self.code(variant) & !REDUCIBLE
    }

    /// Lists the sets of holders that lack some of these `sites`.
    pub fn partial_holder_sets(&self, freeze_sites: &SiteSet, sites: &SiteSet) -> Vec<HolderSet> {
        let indices =
            Vec::from_iter(sites.iter().map(|site| freeze_sites.iter().position(|it| it == site)));
        let sets = self.tables.holder_sets.chunks(self.tables.sites.div_ceil(8).max(1) as usize);
        let sets = sets.zip(1..UNLISTED).map(|(bits, number)| {
            let has = |at: usize| bits.get(at / 8).is_some_and(|byte| byte >> (at % 8) & 1 == 1);
            HolderSet { number, holds: indices.iter().map(|at| at.is_some_and(has)).collect() }
        });
        sets.filter(|set| set.holds.contains(&false)).collect()
    }

    /// Returns at least how many of `sites` hold a widely carried variant in their files.
    pub fn holders_among(
        &self,
        variant: VariantIndex,
        freeze_sites: &SiteSet,
        sites: &SiteSet,
    ) -> usize {
        let indices = freeze_sites.iter().enumerate().filter(|(_, site)| sites.contains(site));
        match self.code(variant) & !REDUCIBLE {
            CLOSED => 0,
            code @ UNLISTED.. => indices.count().saturating_sub(usize::from(code - UNLISTED)),
            code => {
                let start = usize::from(code - 1) * self.tables.sites.div_ceil(8) as usize;
                let byte =
                    |index: usize| self.tables.holder_sets.get(start + index / 8).unwrap_or(&0);
                indices.filter(|&(index, _)| byte(index) >> (index % 8) & 1 == 1).count()
            }
        }
    }

    /// Returns whether it is known that none of `sites` holds the variant.
    pub(crate) fn is_lacked_by(
        &self,
        variant: VariantIndex,
        freeze_sites: &SiteSet,
        sites: &SiteSet,
    ) -> bool {
        self.code(variant) & !REDUCIBLE < UNLISTED
            && self.holders_among(variant, freeze_sites, sites) == 0
    }

    /// Returns at least how many sites hold both of two widely carried variants, which may be the same.
    pub fn joint_holders(&self, pair: [VariantIndex; 2]) -> usize {
        let count = |byte: u8| byte.count_ones() as usize;
        if let [Some(one), Some(other)] = pair.map(|variant| self.holders(variant)) {
            return one.iter().zip(other).map(|(one, other)| count(one & other)).sum();
        }
        let sites = self.tables.sites as usize;
        let lacking = pair.map(|variant| match self.holder_set(variant) {
            code @ UNLISTED.. => usize::from(code - UNLISTED),
            _ => {
                sites
                    - self
                        .holders(variant)
                        .unwrap_or(&[])
                        .iter()
                        .map(|&it| count(it))
                        .sum::<usize>()
            }
        });
        sites.saturating_sub(lacking[0] + if pair[0] == pair[1] { 0 } else { lacking[1] })
    }

    /// Returns a bit for each site that holds the variant, if its set of holders has a number.
    fn holders(&self, variant: VariantIndex) -> Option<&[u8]> {
        let number = Some(self.holder_set(variant)).filter(|it| (1..UNLISTED).contains(it))?;
        let width = self.tables.sites.div_ceil(8) as usize;
        self.tables.holder_sets.get(usize::from(number - 1) * width..)?.get(..width)
    }

    fn code(&self, variant: VariantIndex) -> u16 {
        let code = self.tables.codes.as_chunks().0.get(variant as usize);
        code.map_or(CLOSED, |&bytes| u16::from_le_bytes(bytes))
    }

    fn pack(tables: Tables) -> Self {
        let bytes = postcard::to_stdvec(&tables).expect("our own types serialise");
        let packed = zstd::encode_all(&bytes[..], 3).expect("memory does not fail to be written");
        Self { tables: Arc::new(tables), packed: packed.into() }
    }

    fn unpack(packed: Vec<u8>) -> Option<Self> {
        let mut bytes = Vec::new();
        let decoder = zstd::Decoder::new(&packed[..]).ok()?;
        decoder.take(MAX_DECODED_BYTES).read_to_end(&mut bytes).ok()?;
        Some(Self { tables: Arc::new(postcard::from_bytes(&bytes).ok()?), packed: packed.into() })
    }
}

impl PartialEq for VariantEligibility {
    fn eq(&self, other: &Self) -> bool {
        self.packed == other.packed
    }
}

impl std::fmt::Debug for VariantEligibility {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "eligibility of {} variants", self.variants())
    }
}

impl Serialize for VariantEligibility {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.packed)
    }
}

impl<'de> Deserialize<'de> for VariantEligibility {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let packed = serde_bytes::ByteBuf::deserialize(deserializer)?.into_vec();
        Self::unpack(packed).ok_or_else(|| de::Error::custom("the census is damaged"))
    }
}

/// Takes the census over all of the charter's sites, from this site's counts.
///
/// Only a variant that three sites carry is asked about any further. With `min_carriers = 0`, a site
/// counts as carrying whatever it holds, and one site is enough.
pub async fn take_census(
    consortium: &Consortium<'_>,
    variants: &[VariantCounts],
    sum: &mut impl SecureSum,
) -> Census {
    let mut census = PartialCensus::default();
    for block in variants.chunks(PartialCensus::BLOCK_VARIANTS) {
        census.add(consortium, block, sum).await;
    }
    census.finish(sum.site_count())
}

/// The [census](take_census) of a list's first variants, so that a site can begin before it has counted them all.
#[derive(Default)]
pub struct PartialCensus {
    tables: Tables,
    numbers: BTreeMap<Vec<u8>, u16>,
    spare_sites: Vec<[u8; 2]>,
}

impl PartialCensus {
    /// The most variants of one block, which bounds the size of a round.
    pub const BLOCK_VARIANTS: usize = 1 << 20;

    /// Takes the census of the next `block` of variants. All sites must give the same blocks.
    pub async fn add(
        &mut self,
        consortium: &Consortium<'_>,
        block: &[VariantCounts],
        sum: &mut impl SecureSum,
    ) {
        let is_gated = consortium.rules.min_carriers > 0;
        let min_sites = if is_gated { MIN_SITES } else { 1 };
        let carries = |counts: &VariantCounts| counts.present && (counts.carriers > 0 || !is_gated);
        let Self { tables, numbers, spare_sites } = self;
        tables.sites = sum.site_count() as u32;
        let mut codes = vec![CLOSED; block.len()];
        let carried_at = count_sites(block.iter().map(carries).collect(), sum).await;
        let mut open: Vec<usize> =
            (0..block.len()).filter(|&v| carried_at[v] >= min_sites).collect();
        let holders = find_holders(&open, block, sum).await;
        for (&variant, holders) in open.iter().zip(holders.chunks(sum.site_count().div_ceil(8))) {
            codes[variant] = tables.code_of(holders, numbers);
        }
        let above =
            |count: usize, least: usize| count.saturating_sub(least).min(u8::MAX.into()) as u8;
        let mut spare = Vec::from_iter(carried_at.iter().map(|&n| [above(n, min_sites), u8::MAX]));
        if consortium.groups.len() > 1 {
            for group in consortium.groups.iter().filter(|_| is_gated) {
                let is_member = group.contains(consortium.me);
                let mine = open.iter().map(|&variant| is_member && carries(&block[variant]));
                let carried_at = count_sites(mine.collect(), sum).await;
                for (&variant, &n) in open.iter().zip(&carried_at).filter(|(_, n)| **n > 0) {
                    spare[variant][1] = spare[variant][1].min(above(n, MIN_SITES));
                }
                let mut carried_at = carried_at.into_iter();
                open.retain(|_| carried_at.next().is_some_and(|n| n == 0 || n >= MIN_SITES));
            }
            open.into_iter().for_each(|variant| codes[variant] |= REDUCIBLE);
        }
        tables.codes.extend(codes.iter().flat_map(|code| code.to_le_bytes()));
        spare_sites.extend(spare);
    }

    /// Ends the census of so many `sites`.
    pub fn finish(self, sites: usize) -> Census {
        let tables = Tables { sites: sites as u32, ..self.tables };
        Census { eligibility: VariantEligibility::pack(tables), spare_sites: self.spare_sites }
    }
}

/// Returns one bit for each site and `open` variant, which is set if the site holds the variant.
/// `N_CALLED` in the results tells as much.
async fn find_holders(
    open: &[usize],
    block: &[VariantCounts],
    sum: &mut impl SecureSum,
) -> Vec<u8> {
    let (width, me) = (sum.site_count().div_ceil(8), sum.site_index());
    let mut mine = Counts::new(u8::MAX.into());
    for &variant in open {
        let bit = usize::from(block[variant].present) << (me % 8);
        (0..width).for_each(|byte| mine.push(if byte == me / 8 { bit } else { 0 }));
    }
    let totals = mine.sum(sum).await;
    (0..open.len() * width).map(|index| totals.get(index) as u8).collect()
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use cofit_core::{DisclosureThresholds, SiteName, SiteSet};
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    fn all_sites() -> SiteSet {
        ["a", "b", "c", "d", "e", "f", "g", "h", "i"].map(SiteName::from).into_iter().collect()
    }

    /// Takes a census of nine sites in three groups, from their carriers or -1 for a missing variant.
    fn taken(min_carriers: u32, variants: &[[i32; 9]]) -> Census {
        let sites = all_sites();
        let names: Vec<SiteName> = sites.iter().cloned().collect();
        let groups: Vec<SiteSet> = names.chunks(3).map(|g| g.iter().cloned().collect()).collect();
        let (rules, sites, groups) = (
            &DisclosureThresholds { min_carriers, ..DisclosureThresholds::default() },
            &sites,
            &groups,
        );
        let runs = local_sums(9).into_iter().zip(&names).map(|(mut sum, me)| async move {
            let mine = variants.iter().map(|variant| variant[sum.site_index()]);
            let counts = |n: i32| VariantCounts { present: n >= 0, carriers: n.max(0) as u32 };
            let mine: Vec<_> = mine.map(counts).collect();
            take_census(&Consortium { rules, groups, sites, me }, &mine, &mut sum).await
        });
        let mut all = block_on(join_all(runs));
        assert!(all.iter().all(|census| census.eligibility == all[0].eligibility));
        all.remove(0)
    }

    fn census(min_carriers: u32, variants: &[[i32; 9]]) -> VariantEligibility {
        let census = taken(min_carriers, variants).eligibility;
        postcard::from_bytes(&postcard::to_stdvec(&census).unwrap()).unwrap()
    }

    #[test]
    fn a_site_that_sets_a_variant_aside_counts_as_a_carrier_that_has_gone() {
        let variants = [[1, 1, 1, 0, 0, 0, 0, 0, 0], [1, 1, 1, 1, 1, 1, 0, 0, 0], [1; 9], [1; 9]];
        let missing: [&[VariantIndex]; 2] = [&[], &[0, 1]];
        let census = taken(20, &variants).without(missing.into_iter(), [3].into_iter());
        assert_eq!([0, 1, 2, 3].map(|v| census.carried_widely(v)), [false, true, true, false]);
        assert_eq!([0, 1, 2, 3].map(|v| census.reducible(v)), [false, false, true, false]);
        let second = [SiteName::from("b")].into_iter().collect();
        assert_eq!([1, 2].map(|v| census.holders_among(v, &all_sites(), &second)), [0, 1]);
        assert_eq!([[1, 1], [1, 2], [2, 2]].map(|pair| census.joint_holders(pair)), [8, 8, 9]);
    }

    const VARIANTS: [[i32; 9]; 5] = [
        [900, 900, 0, 0, 0, 0, 0, 0, -1],
        [1, 0, 0, 1, 0, 0, 1, 0, 0],
        [7, 7, 1, 0, 0, 0, 50, 50, 3],
        [50, 50, 50, 50, 50, 50, 900, 900, -1],
        [-1; 9],
    ];

    #[test]
    fn verdicts_follow_the_rules() {
        let census = census(20, &VARIANTS);
        assert_eq!(census.variants(), 5);
        let all = |verdict: fn(&VariantEligibility, u32) -> bool| {
            [0, 1, 2, 3, 4, 5].map(|v| verdict(&census, v))
        };
        assert_eq!(
            all(VariantEligibility::carried_widely),
            [false, true, true, true, false, false]
        );
        assert_eq!(all(VariantEligibility::reducible), [false, false, true, false, false, false]);
        let last_two = ["h", "i"].map(SiteName::from).into_iter().collect();
        let holders = |variant| census.holders_among(variant, &all_sites(), &last_two);
        assert_eq!([0, 1, 2, 3].map(holders), [0, 2, 2, 1]);
    }

    #[test]
    fn no_gate_opens_all_that_is_held() {
        let census = census(0, &VARIANTS);
        assert_eq!([0, 1, 4].map(|v| census.carried_widely(v)), [true, true, false]);
        assert!(census.reducible(0));
    }

    #[test]
    fn damaged_bytes_never_panic() {
        let packed = census(20, &VARIANTS).packed.to_vec();
        for (at, bit) in (0..packed.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            let mut damaged = packed.clone();
            damaged[at] ^= 1 << bit;
            if let Some(census) = VariantEligibility::unpack(damaged) {
                assert!(!census.carried_widely(VariantIndex::MAX));
                assert!((0..5).all(|variant| census.holders_among(
                    variant,
                    &all_sites(),
                    &all_sites()
                ) <= 9));
            }
        }
        assert!(VariantEligibility::unpack(packed[..packed.len() - 1].to_vec()).is_none());
    }
}
