//! What the freeze settles about each variant, once: whether anything may be opened about it,
//! whether also on a reduced site set, and which sites' files hold it, and roughly how many
//! calls it lacks.

use std::collections::BTreeMap;
use std::io::Read;
use std::sync::Arc;

use cofit_core::{Digest, SecureSum, SiteSet, VariantIndex};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::tally::tally;
use crate::{Consortium, MIN_SITES};

/// Variants counted together, which bounds the memory and the size of a round.
const BLOCK_VARIANTS: usize = 1 << 20;
/// Room for 150 million variants.
const MAX_DECODED_BYTES: u64 = 450 << 20;

// A variant's code is `REDUCIBLE` or not, plus one of: `CLOSED`; its pattern's number + 1; or,
// once the numbers have run out, `UNLISTED` + how many sites lack it.
const REDUCIBLE: u16 = 1 << 15;
const CLOSED: u16 = 0;
const UNLISTED: u16 = REDUCIBLE - 1024;

/// The same at every site, and cheap to clone. It holds verdicts, not the counts behind them.
#[derive(Clone)]
pub struct VariantEligibility {
    tables: Arc<Tables>,
    /// Kept as received, so that signatures over it do not depend on the compressor's version.
    packed: Arc<[u8]>,
}

/// One variant at one site, over all of its people.
#[derive(Clone, Copy)]
pub struct VariantCounts {
    /// Whether the site's files have it.
    pub present: bool,
    pub carriers: u32,
    pub missing: u32,
}

/// The sites whose files hold a variant.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Holders {
    /// A numbered set of sites. There are numbers enough for every set of up to 14.
    Pattern(usize),
    /// All but this many.
    AllBut(usize),
}

#[derive(Default, Serialize, Deserialize)]
struct Tables {
    sites: u32,
    /// For each pattern, a bit per site of the freeze, set where its files hold the variant.
    #[serde(with = "serde_bytes")]
    patterns: Vec<u8>,
    /// Two bytes a variant.
    #[serde(with = "serde_bytes")]
    codes: Vec<u8>,
    /// For a variant with missing calls, a level whose [`bound`] is at least how many people lack
    /// one, at any site. Otherwise zero.
    #[serde(with = "serde_bytes")]
    uncalled: Vec<u8>,
}

impl VariantEligibility {
    pub fn variants(&self) -> u32 {
        (self.tables.codes.len() / 2) as u32
    }

    pub fn unpacked_bytes(&self) -> usize {
        self.tables.patterns.len() + self.tables.codes.len() + self.tables.uncalled.len()
    }

    /// Whether three sites carry the variant. Otherwise nothing more about it is ever opened.
    pub fn carried_widely(&self, variant: VariantIndex) -> bool {
        self.code(variant) & !REDUCIBLE != CLOSED
    }

    /// Whether every group has enough carriers for its own sum to be exposed by a reduced set.
    pub fn reducible(&self, variant: VariantIndex) -> bool {
        self.code(variant) & REDUCIBLE != 0
    }

    /// Whether a scan that has lost a group must leave the variant until the group is back.
    pub fn needs_every_group(&self, variant: VariantIndex) -> bool {
        self.carried_widely(variant) && !self.reducible(variant)
    }

    /// Returns at least how many of `sites` hold the variant in their files.
    pub fn holders_among(
        &self,
        variant: VariantIndex,
        freeze_sites: &SiteSet,
        sites: &SiteSet,
    ) -> usize {
        let indices = freeze_sites.iter().enumerate().filter(|(_, site)| sites.contains(site));
        match self.holders(variant) {
            None => 0,
            Some(Holders::Pattern(pattern)) => {
                indices.filter(|&(index, _)| self.holds(pattern, index)).count()
            }
            Some(Holders::AllBut(lacking)) => indices.count().saturating_sub(lacking),
        }
    }

    /// How many different sets of sites hold some variant.
    pub(crate) fn patterns(&self) -> usize {
        self.tables
            .patterns
            .len()
            .checked_div(self.pattern_bytes())
            .unwrap_or(0)
            .min(UNLISTED.into())
    }

    /// Which sites hold a widely carried variant.
    pub(crate) fn holders(&self, variant: VariantIndex) -> Option<Holders> {
        match self.code(variant) & !REDUCIBLE {
            CLOSED => None,
            code @ UNLISTED.. => Some(Holders::AllBut(usize::from(code - UNLISTED))),
            code => Some(Holders::Pattern(usize::from(code) - 1)),
        }
    }

    /// At least how many people lack a dosage, if any site that holds the variant lacks a call.
    pub(crate) fn uncalled(&self, variant: VariantIndex) -> u64 {
        bound(self.tables.uncalled.get(variant as usize).copied().unwrap_or(0))
    }

    pub(crate) fn most_uncalled(&self) -> u64 {
        bound(self.tables.uncalled.iter().copied().max().unwrap_or(0))
    }

    pub(crate) fn digest(&self) -> Digest {
        Digest::of_bytes("cofit census", &self.packed)
    }

    /// Whether a pattern includes the site with this site index in the freeze.
    pub(crate) fn holds(&self, pattern: usize, site_index: usize) -> bool {
        let byte = self.tables.patterns.get(pattern * self.pattern_bytes() + site_index / 8);
        site_index < self.tables.sites as usize
            && byte.is_some_and(|byte| byte >> (site_index % 8) & 1 == 1)
    }

    fn pattern_bytes(&self) -> usize {
        self.tables.sites.div_ceil(8) as usize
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

/// Eight levels to each doubling.
fn bound(level: u8) -> u64 {
    if level == 0 { 0 } else { (8 + u64::from(level % 8)) << (level / 8) >> 3 }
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

/// Takes the census from this site's summary of each variant, over all of the charter's sites.
///
/// Each question is asked only about the variants that passed the one before. `min_carriers = 0`
/// turns the gate off, here too: every variant that some site holds is then open.
pub async fn take_census(
    consortium: &Consortium<'_>,
    people: u32,
    variants: &[VariantCounts],
    sum: &mut impl SecureSum,
) -> VariantEligibility {
    let mut tables = Tables { sites: sum.site_count() as u32, ..Tables::default() };
    let mut numbers = BTreeMap::new();
    for block in variants.chunks(BLOCK_VARIANTS) {
        let mut codes = vec![CLOSED; block.len()];
        let open = find_carried_widely(consortium, block, sum).await;
        let holders = find_holders(&open, block, sum).await;
        for (&variant, holders) in open.iter().zip(holders.chunks(sum.site_count().div_ceil(8))) {
            let held_at: usize = holders.iter().map(|byte| byte.count_ones() as usize).sum();
            let unlisted = UNLISTED + sum.site_count().saturating_sub(held_at).min(1023) as u16;
            codes[variant] = numbers.get(holders).copied().unwrap_or(unlisted);
            if codes[variant] >= UNLISTED && numbers.len() + 1 < usize::from(UNLISTED) {
                codes[variant] = numbers.len() as u16 + 1;
                numbers.insert(holders.to_vec(), codes[variant]);
                tables.patterns.extend(holders);
            }
        }
        tables.uncalled.extend(find_uncalled(consortium, open.clone(), people, block, sum).await);
        for variant in find_reducible(consortium, open, block, sum).await {
            codes[variant] |= REDUCIBLE;
        }
        tables.codes.extend(codes.iter().flat_map(|code| code.to_le_bytes()));
    }
    VariantEligibility::pack(tables)
}

async fn find_carried_widely(
    consortium: &Consortium<'_>,
    block: &[VariantCounts],
    sum: &mut impl SecureSum,
) -> Vec<usize> {
    let gated = consortium.rules.min_carriers > 0;
    let here = block.iter().map(|here| u64::from(here.present && (here.carriers > 0 || !gated)));
    let sites = tally(&here.collect::<Vec<_>>(), sum.site_count() as u64, sum).await;
    let needed = if gated { MIN_SITES as u64 } else { 1 };
    (0..block.len()).filter(|&variant| sites[variant] >= needed).collect()
}

/// A bit per site index for each open variant. `N_CALLED` in the results tells as much.
async fn find_holders(
    open: &[usize],
    block: &[VariantCounts],
    sum: &mut impl SecureSum,
) -> Vec<u8> {
    let width = sum.site_count().div_ceil(8);
    let mut holders = vec![0; open.len() * width];
    for byte in 0..width {
        let bit = if sum.site_index() / 8 == byte { 1 << (sum.site_index() % 8) } else { 0 };
        let mine: Vec<u64> = open.iter().map(|&v| if block[v].present { bit } else { 0 }).collect();
        for (i, bits) in tally(&mine, 255, sum).await.into_iter().enumerate() {
            holders[i * width + byte] = bits as u8;
        }
    }
    holders
}

/// A level for each variant of the block. `N_CALLED` in the results tells more.
async fn find_uncalled(
    consortium: &Consortium<'_>,
    mut variants: Vec<usize>,
    people: u32,
    block: &[VariantCounts],
    sum: &mut impl SecureSum,
) -> Vec<u8> {
    let mut levels = vec![0; block.len()];
    if consortium.rules.min_difference == 0 {
        return levels;
    }
    let mine: Vec<u64> = variants.iter().map(|&v| u64::from(block[v].missing > 0)).collect();
    let mut sites = tally(&mine, sum.site_count() as u64, sum).await.into_iter();
    variants.retain(|_| sites.next() != Some(0));
    let uncalled = |&v: &usize| u64::from(if block[v].present { block[v].missing } else { people });
    let mine: Vec<u64> = variants.iter().map(uncalled).collect();
    let bounds: Vec<u64> = (0..u8::MAX).map(bound).collect();
    for (variant, total) in variants.into_iter().zip(tally(&mine, i32::MAX as u64, sum).await) {
        levels[variant] = bounds.partition_point(|&bound| bound < total) as u8;
    }
    levels
}

/// Keeps the variants of which every group has `min_carriers`, no site counting for over half.
async fn find_reducible(
    consortium: &Consortium<'_>,
    mut variants: Vec<usize>,
    block: &[VariantCounts],
    sum: &mut impl SecureSum,
) -> Vec<usize> {
    if consortium.groups.len() < 2 {
        return Vec::new();
    }
    let needed = u64::from(consortium.rules.min_carriers);
    let cap = (needed / 2).max(1);
    for group in consortium.groups.iter().filter(|_| needed > 0) {
        let my_cap = if group.contains(consortium.me) { cap } else { 0 };
        let mine: Vec<u64> =
            variants.iter().map(|&v| u64::from(block[v].carriers).min(my_cap)).collect();
        let mut totals = tally(&mine, cap * group.len() as u64, sum).await.into_iter();
        variants.retain(|_| totals.next().is_some_and(|total| total >= needed));
    }
    variants
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use cofit_core::{DisclosureThresholds, SiteName, SiteSet};
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    /// Carriers of each variant at nine sites in three groups; -1 where a site's files lack it.
    fn census(min_carriers: u32, variants: &[[i32; 9]]) -> VariantEligibility {
        let names = ["a", "b", "c", "d", "e", "f", "g", "h", "i"].map(SiteName::from);
        let sites: SiteSet = names.iter().cloned().collect();
        let groups: Vec<SiteSet> = names.chunks(3).map(|g| g.iter().cloned().collect()).collect();
        let (rules, sites, groups) = (
            &DisclosureThresholds { min_carriers, ..DisclosureThresholds::default() },
            &sites,
            &groups,
        );
        let runs = local_sums(9).into_iter().zip(&names).map(|(mut sum, me)| async move {
            let mine = variants.iter().map(|variant| variant[sum.site_index()]);
            let counts = |n: i32| VariantCounts {
                present: n >= 0,
                carriers: n.max(0) as u32,
                missing: u32::from(n == 7),
            };
            let mine: Vec<_> = mine.map(counts).collect();
            take_census(&Consortium { rules, groups, sites, me }, 1000, &mine, &mut sum).await
        });
        let mut all = block_on(join_all(runs));
        assert!(all.iter().all(|census| *census == all[0]));
        postcard::from_bytes(&postcard::to_stdvec(&all.remove(0)).unwrap()).unwrap()
    }

    const VARIANTS: [[i32; 9]; 5] = [
        [900, 900, 0, 0, 0, 0, 0, 0, -1],
        [1, 0, 0, 1, 0, 0, 1, 0, 0],
        [7, 7, 6, 10, 10, 0, 50, 50, -1],
        [50, 50, 50, 50, 50, 50, 900, 5, 4],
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
        let [all_nine, eight] = [0, 1].map(|pattern| Some(Holders::Pattern(pattern)));
        assert_eq!([0, 1, 2, 3].map(|v| census.holders(v)), [None, all_nine, eight, all_nine]);
        assert_eq!([1, 2].map(|v| census.uncalled(v)), [0, 1024]);
        assert!(census.holds(0, 8) && census.holds(1, 7) && !census.holds(1, 8));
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
                assert!(census.holders(VariantIndex::MAX).is_none());
                assert!(!(0..census.patterns()).any(|pattern| census.holds(pattern, 1 << 40)));
            }
        }
        assert!(VariantEligibility::unpack(packed[..packed.len() - 1].to_vec()).is_none());
    }
}
