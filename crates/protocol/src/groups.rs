//! Changes the privacy groups when sites join or leave.
//!
//! Groups are only ever extended or merged, never dealt again. Totals over two divisions of the
//! same sites could be subtracted to expose sites that have not changed at all.

use cofit_core::{SiteName, SiteSet};

use crate::{Charter, Member};

impl Charter {
    /// Removes the sites in `leaving`, adds those in `joining`, and repairs the groups. Each joining
    /// site comes with roughly how many people it has. A consortium with one group keeps one.
    pub fn change_sites(&mut self, joining: Vec<(Member, u64)>, leaving: &SiteSet) {
        let least = match self.groups.len() {
            1 => usize::MAX,
            _ => self.rules.min_group_size as usize,
        };
        let sizes: Vec<(SiteName, u64)> =
            joining.iter().map(|(site, people)| (site.name.as_str().into(), *people)).collect();
        self.sites.retain(|site| !leaving.contains(&site.name.as_str().into()));
        self.sites.extend(joining.into_iter().map(|(site, _)| site));

        let staying = |group: &SiteSet| group.difference(leaving).cloned().collect();
        let mut groups: Vec<SiteSet> = self.groups.iter().map(staying).collect();
        groups.extend(cofit_disclosure::most_groups(&sizes, &self.rules));
        groups.retain(|group| !group.is_empty());
        while groups.len() > 1 && groups.iter().any(|group| group.len() < least) {
            cofit_disclosure::merge_smallest(&mut groups);
        }
        self.groups = groups;
    }
}
