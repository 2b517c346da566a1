//! Chooses the keepers of a row set.

use cofit_core::{Digest, SiteName, SiteSet};
use cofit_protocol::CharterChain;
use cofit_protocol::keeping::RowSet;

use super::Keeper;

/// A member that may keep the rows of some site set.
pub(super) struct EligibleSite {
    pub name: SiteName,
    pub is_signer: bool,
    /// The index of its privacy group.
    group: Option<usize>,
}

/// An eligible site, with what decides its rank for one row set.
pub(super) struct Candidate<'a> {
    pub site: &'a EligibleSite,
    /// Whether the site is a last resort, because it is slow, full or failing.
    pub is_avoided: bool,
    /// The sequence number of its mark, if it has been given any of the set's batches.
    mark: Option<u64>,
    free_bytes: u64,
}

impl<'a> Candidate<'a> {
    pub(super) fn new(site: &'a EligibleSite, keeper: &Keeper, set: &RowSet) -> Self {
        let mark = keeper.holdings.get(set).map(|holding| holding.mark.sequence);
        Self { site, is_avoided: false, mark, free_bytes: keeper.space.free_bytes }
    }
}

/// Returns every member, under its present name, and whether it is one of the `signers`.
pub(super) fn eligible_sites(charter: &CharterChain, signers: &SiteSet) -> Vec<EligibleSite> {
    let members = charter.site_set();
    let may_be_renamed = !signers.is_subset(&members);
    let signed_as =
        |(sites, name): &(SiteSet, _)| signers.is_subset(sites) && signers.contains(name);
    let eligible = |name: &SiteName| EligibleSite {
        name: name.clone(),
        is_signer: signers.contains(name)
            || (may_be_renamed && charter.names_of(name).iter().any(signed_as)),
        group: charter.groups.iter().position(|group| group.contains(name)),
    };
    members.iter().map(eligible).collect()
}

/// Iterates over `candidates`, from the best keeper to the worst, for the scan that was submitted
/// in the ledger's entry `submitted`.
///
/// Avoided sites come last. Otherwise signers come first, then the sites that already have most of
/// the rows, and then those of the privacy groups with the fewest keepers so far. Weighted rendezvous
/// hashing (Schindelhauer and Schomaker 2005) decides the rest. So scans that start together spread
/// over the sites in proportion to their free space, and coordinators choose alike without asking
/// each other.
pub(super) fn rank<'a>(
    submitted: u64,
    candidates: impl Iterator<Item = Candidate<'a>>,
) -> impl Iterator<Item = Candidate<'a>> {
    let with_distance = |candidate: Candidate<'a>| {
        let [a, b, c, d, ..] = Digest::of("cofit keeper", &(submitted, &candidate.site.name)).0;
        let uniform = (f64::from(u32::from_le_bytes([a, b, c, d])) + 0.5) / 2f64.powi(32);
        // Positive numbers have the order of their bits.
        ((-uniform.ln() / candidate.free_bytes as f64).to_bits(), candidate)
    };
    let (mut left, mut groups): (Vec<_>, _) = (candidates.map(with_distance).collect(), Vec::new());
    std::iter::from_fn(move || {
        let (best, _) = left.iter().enumerate().min_by_key(|(_, (distance, candidate))| {
            let Candidate { site, is_avoided, mark, .. } = candidate;
            let in_group = groups.iter().filter(|group| **group == site.group).count();
            (*is_avoided, !site.is_signer, std::cmp::Reverse(*mark), in_group, *distance)
        })?;
        let (_, candidate) = left.swap_remove(best);
        groups.push(candidate.site.group);
        Some(candidate)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::keepers::KEEPERS;

    /// Returns the indices of a scan's keepers among 14 sites in four privacy groups.
    fn keepers(scan: u64, adjust: impl Fn(usize, &mut Candidate)) -> Vec<usize> {
        let site = |index: usize| EligibleSite {
            name: index.to_string().as_str().into(),
            is_signer: true,
            group: Some(index % 4),
        };
        let sites: Vec<_> = (0..14).map(site).collect();
        let candidates = sites.iter().enumerate().map(|(index, site)| {
            let mut candidate = Candidate { site, is_avoided: false, mark: None, free_bytes: 1000 };
            adjust(index, &mut candidate);
            candidate
        });
        let ranked = rank(scan, candidates).take(KEEPERS);
        ranked.map(|chosen| chosen.site.name.as_str().parse().unwrap()).collect()
    }

    #[test]
    fn keepers_span_the_groups_and_follow_free_space() {
        let mut scans = [0; 14];
        for scan in 0..1000 {
            let chosen =
                keepers(scan, |index, site| site.free_bytes /= [1, 10][usize::from(index == 0)]);
            assert_eq!(chosen.iter().map(|index| index % 4).collect::<BTreeSet<_>>().len(), 4);
            chosen.iter().for_each(|&index| scans[index] += 1);
        }
        assert!(scans[0] < 100 && scans[1..].iter().all(|n| (250..500).contains(n)), "{scans:?}");
    }

    #[test]
    fn keepers_stay_unless_they_are_slow_or_full() {
        let chosen = keepers(0, |index, site| {
            (site.mark, site.is_avoided) = ((index < 5).then_some(9), index == 4);
        });
        assert!(chosen[..4].iter().all(|&index| index < 4) && chosen[4] > 4, "{chosen:?}");
    }
}
