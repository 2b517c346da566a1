//! Forms and checks privacy groups. Only unions of whole groups are ever summed, so no difference
//! of two totals is less than a group.

use std::cmp::Reverse;
use std::num::NonZeroUsize;

use cofit_core::{DisclosureThresholds, Policy, SiteName, SiteSet};

use crate::MIN_SITES;

/// The largest share of a group's people that one site may hold, in percent.
const MAX_SITE_PERCENT: u128 = 80;

/// Why a charter's privacy groups are not allowed.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum PrivacyGroupError {
    /// A site is in no group.
    #[error("site {0} is in no privacy group; add it to one in the charter")]
    Ungrouped(SiteName),
    /// A site is in two groups.
    #[error("site {0} is in two privacy groups; keep it in one")]
    Repeated(SiteName),
    /// A group names a site that is not in the charter.
    #[error("a privacy group names {0}, which is not one of the charter's sites; remove it")]
    Unknown(SiteName),
    /// One of several groups has too few sites.
    #[error("privacy group [{0}] has fewer sites than min_group_size; merge it with another")]
    TooSmall(SiteSet),
    /// The strict policy has more than one group.
    #[error("the strict policy allows only one privacy group; merge the groups")]
    SeveralGroups,
    /// The least group size is too small to hide a site.
    #[error("min_group_size must be at least 3")]
    GroupSize,
    /// The consortium is too small to hide a site.
    #[error(
        "with fewer than three sites, each can subtract its own part from a sum and see the rest; \
         add sites, or accept that with the policy none and the rule min_carriers=0"
    )]
    TooFewSites,
    /// The rules do not allow as many groups as were asked for.
    #[error(
        "these sites make at most {0} privacy group(s), since each needs min_group_size sites, of \
         which none has over 80% of its people, and the strict policy allows only one; give \
         --groups a smaller number"
    )]
    TooManyGroups(usize),
}

/// Checks that `groups` divide `sites` into parts that are large enough.
///
/// # Errors
///
/// Returns the first fault, with what to change in the charter.
pub fn check_groups(
    groups: &[SiteSet],
    sites: &SiteSet,
    rules: &DisclosureThresholds,
) -> Result<(), PrivacyGroupError> {
    if let Some(site) = groups.iter().flat_map(|group| group.iter()).find(|s| !sites.contains(s)) {
        return Err(PrivacyGroupError::Unknown(site.clone()));
    }
    for site in sites.iter() {
        match groups.iter().filter(|group| group.contains(site)).count() {
            0 => return Err(PrivacyGroupError::Ungrouped(site.clone())),
            1 => {}
            _ => return Err(PrivacyGroupError::Repeated(site.clone())),
        }
    }
    if (rules.min_group_size as usize) < MIN_SITES {
        return Err(PrivacyGroupError::GroupSize);
    }
    let sites_need_no_hiding = !rules.policy.has_checks() && rules.min_carriers == 0;
    match groups.iter().find(|group| group.len() < rules.min_group_size as usize) {
        Some(group) if groups.len() > 1 => Err(PrivacyGroupError::TooSmall(group.clone())),
        _ if groups.len() > 1 && rules.policy == Policy::Strict => {
            Err(PrivacyGroupError::SeveralGroups)
        }
        _ if sites.len() < MIN_SITES && !sites_need_no_hiding => {
            Err(PrivacyGroupError::TooFewSites)
        }
        _ => Ok(()),
    }
}

/// Returns whether a site's people are too many of its group's.
pub fn dominates(site: u64, group: u128) -> bool {
    u128::from(site) * 100 > group * MAX_SITE_PERCENT
}

/// Returns whether `sites` are whole groups, which they must be for a site to join their sum.
pub fn is_union_of_groups(groups: &[SiteSet], sites: &SiteSet) -> bool {
    let whole_groups = groups.iter().filter(|group| group.is_subset(sites));
    !sites.is_empty() && whole_groups.map(|group| group.len()).sum::<usize>() == sites.len()
}

type Site<'a> = &'a (SiteName, u64);

/// Divides sites into `count` groups, which are as equal in their numbers of sites as the rules allow.
///
/// # Errors
///
/// Fails if that is more than [`most_groups`] makes.
pub fn form_groups(
    people: &[(SiteName, u64)],
    rules: &DisclosureThresholds,
    count: NonZeroUsize,
) -> Result<Vec<SiteSet>, PrivacyGroupError> {
    let sizes = (least_size(people, rules)..=people.len() / count).rev();
    let mut divisions = sizes.map(|size| divide(people, size)).chain([most_groups(people, rules)]);
    let mut groups = divisions
        .find(|groups| groups.len() >= count.get())
        .ok_or_else(|| PrivacyGroupError::TooManyGroups(most_groups(people, rules).len()))?;
    while groups.len() > count.get() {
        merge_smallest(&mut groups);
    }
    Ok(groups)
}

/// Divides sites into as many groups as the rules allow, and at least one.
pub fn most_groups(people: &[(SiteName, u64)], rules: &DisclosureThresholds) -> Vec<SiteSet> {
    divide(people, least_size(people, rules))
}

/// Merges the two groups that have the fewest sites. A single group stays as it is.
pub fn merge_smallest(groups: &mut Vec<SiteSet>) {
    let smallest = |groups: &[SiteSet]| (0..groups.len()).min_by_key(|&at| groups[at].len());
    let Some(at) = smallest(groups).filter(|_| groups.len() > 1) else { return };
    let first = groups.remove(at);
    let partner = smallest(groups).expect("another group is left");
    groups[partner] = groups[partner].union(&first).cloned().collect();
}

/// Returns the fewest sites that one of several groups may have.
fn least_size(people: &[(SiteName, u64)], rules: &DisclosureThresholds) -> usize {
    match rules.policy {
        Policy::Strict => people.len().max(MIN_SITES),
        _ => (rules.min_group_size as usize).max(MIN_SITES),
    }
}

/// Divides sites into as many groups of `size` or more as it can, and at least one. Like sizes go
/// together, unless mixing them makes more groups.
fn divide(people: &[(SiteName, u64)], size: usize) -> Vec<SiteSet> {
    let mut sites: Vec<Site> = people.iter().collect();
    sites.sort_by_key(|(name, people)| (Reverse(*people), name));
    let (alike, mixed) = (cut_in_order(&sites, size), fit_companions(&sites, size));
    let best = if mixed.len() > alike.len() { mixed } else { alike };
    let best = if best.is_empty() { vec![sites] } else { best };
    best.iter().map(|group| group.iter().map(|(name, _)| name.clone()).collect()).collect()
}

/// Returns whether no site dominates `group`, which starts with its largest site.
fn is_balanced(group: &[Site]) -> bool {
    !dominates(group[0].1, group.iter().map(|site| u128::from(site.1)).sum())
}

/// Cuts sites that are sorted by size into the most balanced groups of neighbours, or into none.
fn cut_in_order<'a>(sites: &[Site<'a>], size: usize) -> Vec<Vec<Site<'a>>> {
    // best[n] divides the first n sites.
    let mut best: Vec<Option<Vec<Vec<Site>>>> = vec![Some(Vec::new())];
    for end in 1..=sites.len() {
        let starts = (0..(end + 1).saturating_sub(size)).rev();
        let cuts = starts.filter(|&start| is_balanced(&sites[start..end]));
        let cuts = cuts.filter_map(|start| Some((best[start].as_ref()?, start)));
        let cut = cuts.max_by_key(|(before, _)| before.len());
        best.push(cut.map(|(before, start)| [before, &[sites[start..end].to_vec()][..]].concat()));
    }
    best.pop().flatten().unwrap_or_default()
}

/// Gives each site, from the largest down, the smallest companions that balance it.
fn fit_companions<'a>(sites: &[Site<'a>], size: usize) -> Vec<Vec<Site<'a>>> {
    let mut left = sites.to_vec();
    let mut groups: Vec<Vec<Site>> = Vec::new();
    let mut group = Vec::new();
    while left.len() >= size {
        // A group gets two chosen companions, and the smallest sites fill its other places.
        group.push(left.remove(0));
        group.extend(left.split_off(left.len() - size.saturating_sub(group.len() + 2)));
        let pairs = (0..left.len()).flat_map(|i| (0..i).map(move |j| (i, j)));
        let pairs =
            pairs.filter(|&(i, j)| is_balanced(&[&group, &[left[i], left[j]][..]].concat()));
        if let Some((i, j)) = pairs.min_by_key(|&(i, j)| left[i].1.saturating_add(left[j].1)) {
            group.extend([left.remove(i), left.remove(j)]);
            groups.push(std::mem::take(&mut group));
        }
    }
    // The first group holds the largest site of all, so any other only balances it further.
    if let Some(first) = groups.first_mut() {
        first.extend(group.into_iter().chain(left));
    }
    groups
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sized(sizes: &[u64]) -> Vec<(SiteName, u64)> {
        (b'a'..).zip(sizes).map(|(c, &n)| (char::from(c).to_string().as_str().into(), n)).collect()
    }

    fn groups_of(min_group_size: u32) -> DisclosureThresholds {
        DisclosureThresholds { min_group_size, ..DisclosureThresholds::default() }
    }

    fn set(names: &str) -> SiteSet {
        names.split(',').map(SiteName::from).collect()
    }

    #[test]
    fn like_sizes_go_together() {
        let groups = most_groups(&sized(&[900, 10, 800, 12, 700, 11]), &groups_of(3));
        assert_eq!(groups, [set("a,c,e"), set("b,d,f")]);
    }

    #[test]
    fn sizes_mix_where_that_makes_more_groups() {
        assert_eq!(most_groups(&sized(&[100, 90, 80, 70, 1, 1]), &groups_of(3)).len(), 2);
    }

    #[test]
    fn a_giant_leaves_a_single_group() {
        assert_eq!(
            most_groups(&sized(&[1000, 5, 5, 5, 5, 5]), &groups_of(3)),
            [set("a,b,c,d,e,f")]
        );
    }

    #[test]
    fn groups_have_five_sites_or_there_is_one() {
        let count = |sites, policy| {
            most_groups(&sized(&vec![9; sites]), &DisclosureThresholds::of(policy)).len()
        };
        assert_eq!([3, 9, 10, 14, 15].map(|sites| count(sites, Policy::Standard)), [1, 1, 2, 2, 3]);
        assert_eq!(count(15, Policy::Strict), 1);
    }

    #[test]
    fn the_groups_that_are_asked_for_are_alike_in_size() {
        let sizes = |count: usize| {
            let groups = form_groups(&sized(&[9; 16]), &groups_of(3), count.try_into().unwrap());
            groups.map(|groups| Vec::from_iter(groups.iter().map(|group| group.len())))
        };
        assert_eq!([1, 2, 4].map(sizes), [Ok(vec![16]), Ok(vec![8, 8]), Ok(vec![4; 4])]);
        assert_eq!(sizes(6), Err(PrivacyGroupError::TooManyGroups(5)));
    }

    #[test]
    fn bad_groups_are_named() {
        let (sites, rules) = (set("a,b,c,d,e"), groups_of(3));
        let check = |groups: &[SiteSet]| check_groups(groups, &sites, &rules).unwrap_err();
        assert_eq!(check(&[set("a,b,c"), set("d,e")]), PrivacyGroupError::TooSmall(set("d,e")));
        assert_eq!(check(&[set("a,b,c,d")]), PrivacyGroupError::Ungrouped("e".into()));
        assert_eq!(check(&[set("a,b,c"), set("c,d,e")]), PrivacyGroupError::Repeated("c".into()));
        assert_eq!(check(&[set("a,b,c,d,e,f")]), PrivacyGroupError::Unknown("f".into()));
        assert_eq!(
            check_groups(&[set("a,b")], &set("a,b"), &rules),
            Err(PrivacyGroupError::TooFewSites)
        );
        let groups = [set("a,b,c"), set("d,e,f")];
        assert!(is_union_of_groups(&groups, &set("d,e,f")));
        assert!(!is_union_of_groups(&groups, &set("a,b,c,d")));
    }

    proptest! {
        #[test]
        fn formed_groups_pass_the_checks(powers in prop::collection::vec(1.0..18.0f64, 3..26), size in 3..7u32, count in 1..9usize) {
            let people = sized(&powers.iter().map(|p| p.exp2() as u64).collect::<Vec<_>>());
            let sites = people.iter().map(|(name, _)| name.clone()).collect();
            let count = count.min(most_groups(&people, &groups_of(size)).len());
            let groups = form_groups(&people, &groups_of(size), count.try_into().unwrap()).unwrap();
            prop_assert_eq!(groups.len(), count);
            prop_assert_eq!(check_groups(&groups, &sites, &groups_of(size)), Ok(()));
            for group in groups.iter().filter(|_| groups.len() > 1) {
                let sizes = people.iter().filter(|(site, _)| group.contains(site)).map(|s| s.1);
                let total = sizes.clone().map(u128::from).sum();
                prop_assert!(!sizes.into_iter().any(|site| dominates(site, total)));
            }
        }
    }
}
