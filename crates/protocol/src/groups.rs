//! Changes the privacy groups when sites join or leave.
//!
//! Groups are only ever extended or merged, never dealt again. Totals over two divisions of the
//! same sites could be subtracted to expose sites that have not changed at all.

use cofit_core::{Policy, SiteName, SiteSet};

use crate::{Charter, Member};

impl Charter {
    /// Removes the sites in `leaving`, adds those in `joining`, and repairs the groups. Each joining
    /// site comes with roughly how many people it has.
    pub fn change_sites(&mut self, joining: Vec<(Member, u64)>, leaving: &SiteSet) {
        let least = match self.rules.policy {
            Policy::Strict => usize::MAX,
            _ => self.rules.min_group_size as usize,
        };
        let sizes: Vec<(SiteName, u64)> =
            joining.iter().map(|(site, people)| (site.name.as_str().into(), *people)).collect();
        self.sites.retain(|site| !leaving.contains(&site.name.as_str().into()));
        self.sites.extend(joining.into_iter().map(|(site, _)| site));

        let staying = |group: &SiteSet| group.difference(leaving).cloned().collect();
        let mut groups: Vec<SiteSet> = self.groups.iter().map(staying).collect();
        groups.extend(cofit_disclosure::form_groups(&sizes, &self.rules));
        groups.retain(|group| !group.is_empty());
        let smallest = |groups: &[SiteSet]| (0..groups.len()).min_by_key(|&at| groups[at].len());
        while let Some(at) =
            smallest(&groups).filter(|&at| groups.len() > 1 && groups[at].len() < least)
        {
            let too_small = groups.remove(at);
            let partner = smallest(&groups).expect("another group is left");
            groups[partner] = groups[partner].union(&too_small).cloned().collect();
        }
        self.groups = groups;
    }
}
