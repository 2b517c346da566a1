//! Privacy groups. Only unions of whole groups are ever summed, so no difference of two totals is
//! less than a group.

use std::cmp::Reverse;

use cofit_core::{DisclosureThresholds, SiteName, SiteSet};

use crate::MIN_SITES;

/// The most of a group's people that one site may hold.
pub(crate) const MAX_PERCENT: u128 = 80;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum GroupError {
    #[error("site {0} is in no privacy group; add it to one in the charter")]
    Ungrouped(SiteName),
    #[error("site {0} is in two privacy groups; keep it in one")]
    Repeated(SiteName),
    #[error("a privacy group names {0}, which is not one of the charter's sites; remove it")]
    Unknown(SiteName),
    #[error("privacy group [{0}] has fewer than three sites; merge it with another")]
    TooSmall(SiteSet),
    #[error(
        "with fewer than three sites, each can subtract its own part from a sum and see the rest; \
         add sites, or accept that by setting the rules max_site_share=1 and min_carriers=0"
    )]
    TooFewSites,
}

/// Checks that `groups` divide `sites` into parts of at least three.
pub fn check_groups(
    groups: &[SiteSet],
    sites: &SiteSet,
    rules: &DisclosureThresholds,
) -> Result<(), GroupError> {
    if let Some(site) = groups.iter().flat_map(|group| group.iter()).find(|s| !sites.contains(s)) {
        return Err(GroupError::Unknown(site.clone()));
    }
    for site in sites.iter() {
        match groups.iter().filter(|group| group.contains(site)).count() {
            0 => return Err(GroupError::Ungrouped(site.clone())),
            1 => {}
            _ => return Err(GroupError::Repeated(site.clone())),
        }
    }
    let sites_need_no_hiding = rules.max_site_share >= 1.0 && rules.min_carriers == 0;
    match groups.iter().find(|group| group.len() < MIN_SITES) {
        Some(group) if groups.len() > 1 => Err(GroupError::TooSmall(group.clone())),
        Some(_) if !sites_need_no_hiding => Err(GroupError::TooFewSites),
        _ => Ok(()),
    }
}

/// Whether a site's people are too many of its group's.
pub(crate) fn dominates(site: u64, group: u128) -> bool {
    u128::from(site) * 100 > group * MAX_PERCENT
}

/// Whether a site may join a sum over `sites`.
pub fn is_union_of_groups(groups: &[SiteSet], sites: &SiteSet) -> bool {
    let whole_groups = groups.iter().filter(|group| group.is_subset(sites));
    !sites.is_empty() && whole_groups.map(|group| group.len()).sum::<usize>() == sites.len()
}

type Site<'a> = &'a (SiteName, u64);

/// Divides sites into as many groups as it can, and at least one. Like sizes go together, unless
/// mixing them makes more groups.
pub fn form_groups(people: &[(SiteName, u64)]) -> Vec<SiteSet> {
    let mut sites: Vec<Site> = people.iter().collect();
    sites.sort_by_key(|(name, people)| (Reverse(*people), name));
    let (alike, mixed) = (cut_in_order(&sites), fit_companions(&sites));
    let best = if mixed.len() > alike.len() { mixed } else { alike };
    let best = if best.is_empty() { vec![sites] } else { best };
    best.iter().map(|group| group.iter().map(|(name, _)| name.clone()).collect()).collect()
}

/// `group` starts with its largest site.
fn is_balanced(group: &[Site]) -> bool {
    !dominates(group[0].1, group.iter().map(|site| u128::from(site.1)).sum())
}

/// The most groups of neighbours in size, or none.
fn cut_in_order<'a>(sites: &[Site<'a>]) -> Vec<Vec<Site<'a>>> {
    // best[n] divides the first n sites.
    let mut best: Vec<Option<Vec<Vec<Site>>>> = vec![Some(Vec::new())];
    for end in 1..=sites.len() {
        let starts = (0..(end + 1).saturating_sub(MIN_SITES)).rev();
        let cuts = starts.filter(|&start| is_balanced(&sites[start..end]));
        let cuts = cuts.filter_map(|start| Some((best[start].as_ref()?, start)));
        let cut = cuts.max_by_key(|(before, _)| before.len());
        best.push(cut.map(|(before, start)| [before, &[sites[start..end].to_vec()][..]].concat()));
    }
    best.pop().flatten().unwrap_or_default()
}

/// Gives each site, from the largest down, the smallest companions that balance it.
fn fit_companions<'a>(sites: &[Site<'a>]) -> Vec<Vec<Site<'a>>> {
    let mut left = sites.to_vec();
    let mut groups: Vec<Vec<Site>> = Vec::new();
    let mut group = Vec::new();
    while left.len() >= 2 {
        group.push(left.remove(0));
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

    fn set(names: &str) -> SiteSet {
        names.split(',').map(SiteName::from).collect()
    }

    #[test]
    fn like_sizes_go_together() {
        let groups = form_groups(&sized(&[900, 10, 800, 12, 700, 11]));
        assert_eq!(groups, [set("a,c,e"), set("b,d,f")]);
    }

    #[test]
    fn sizes_mix_where_that_makes_more_groups() {
        assert_eq!(form_groups(&sized(&[100, 90, 80, 70, 1, 1])).len(), 2);
    }

    #[test]
    fn a_giant_leaves_a_single_group() {
        assert_eq!(form_groups(&sized(&[1000, 5, 5, 5, 5, 5])), [set("a,b,c,d,e,f")]);
    }

    #[test]
    fn bad_groups_are_named() {
        let (sites, rules) = (set("a,b,c,d,e"), DisclosureThresholds::default());
        let check = |groups: &[SiteSet]| check_groups(groups, &sites, &rules).unwrap_err();
        assert_eq!(check(&[set("a,b,c"), set("d,e")]), GroupError::TooSmall(set("d,e")));
        assert_eq!(check(&[set("a,b,c,d")]), GroupError::Ungrouped("e".into()));
        assert_eq!(check(&[set("a,b,c"), set("c,d,e")]), GroupError::Repeated("c".into()));
        assert_eq!(check(&[set("a,b,c,d,e,f")]), GroupError::Unknown("f".into()));
        assert_eq!(check_groups(&[set("a,b")], &set("a,b"), &rules), Err(GroupError::TooFewSites));
        let groups = [set("a,b,c"), set("d,e,f")];
        assert!(is_union_of_groups(&groups, &set("d,e,f")));
        assert!(!is_union_of_groups(&groups, &set("a,b,c,d")));
    }

    proptest! {
        #[test]
        fn formed_groups_pass_the_checks(powers in prop::collection::vec(1.0..18.0f64, 3..26)) {
            let people = sized(&powers.iter().map(|p| p.exp2() as u64).collect::<Vec<_>>());
            let sites = people.iter().map(|(name, _)| name.clone()).collect();
            let groups = form_groups(&people);
            prop_assert_eq!(check_groups(&groups, &sites, &DisclosureThresholds::default()), Ok(()));
            for group in groups.iter().filter(|_| groups.len() > 1) {
                let sizes = people.iter().filter(|(site, _)| group.contains(site)).map(|s| s.1);
                let total = sizes.clone().map(u128::from).sum();
                prop_assert!(!sizes.into_iter().any(|site| dominates(site, total)));
            }
        }
    }
}
