//! Decides which sites count, and how many of them are enough.

use cofit_core::{SiteName, SiteSet};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The sites whose promises and copies count.
///
/// The sites store this with their accepted term, so a coordinator with an old charter learns it
/// from them. It changes by joint consensus (Ongaro and Ousterhout 2014, section 6).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Voters {
    /// Orders the values that one leader sends. It is zero at a site that has been sent none.
    #[n(0)]
    pub version: u64,
    /// The present sites.
    #[n(1)]
    pub sites: SiteSet,
    /// The sites that are replacing them. Until they have, a quorum of each set is needed.
    #[n(2)]
    pub next: Option<SiteSet>,
}

/// The two sizes of quorum. Any two quorums of different size have a site in common.
#[derive(Clone, Copy)]
pub(crate) enum Quorum {
    /// More than half of the sites.
    Promises,
    /// At least half of the sites.
    Copies,
}

impl Voters {
    /// Returns whether `site` is one of the present or the next sites.
    pub fn contains(&self, site: &SiteName) -> bool {
        self.sets().any(|sites| sites.contains(site))
    }

    /// Returns the present and the next sites together.
    pub fn all(&self) -> SiteSet {
        self.sets().flat_map(|sites| sites.iter().cloned()).collect()
    }

    fn sets(&self) -> impl Iterator<Item = &SiteSet> {
        std::iter::once(&self.sites).chain(&self.next)
    }

    /// Returns whether some site has answered, and every one that is not `waived`.
    pub(crate) fn all_but(
        &self,
        waived: &SiteSet,
        is_steady: impl Fn(&SiteName) -> Option<bool>,
    ) -> bool {
        let all = self.all();
        !all.is_subset(waived) && all.difference(waived).all(|site| is_steady(site).is_some())
    }

    /// Returns whether enough sites have answered. `is_steady` gives `None` for one that has not.
    pub(crate) fn reach(
        &self,
        quorum: Quorum,
        is_steady: impl Fn(&SiteName) -> Option<bool>,
    ) -> bool {
        self.sets().all(|sites| {
            let (mut answered, mut unsteady) = (0, 0);
            for is_steady in sites.iter().filter_map(&is_steady) {
                answered += 1;
                unsteady += usize::from(!is_steady);
            }
            let needed = match quorum {
                Quorum::Promises => sites.len() / 2 + 1,
                Quorum::Copies => sites.len().div_ceil(2),
            };
            let left_out = unsteady.min(sites.len().div_ceil(4));
            // One or two sites have nobody to spare, and could otherwise never start.
            answered == sites.len() || answered - left_out >= needed
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the smallest number of `count` sites that makes the quorum.
    fn smallest(count: usize, quorum: Quorum, is_steady: bool) -> Option<usize> {
        let sites: SiteSet = (0..count).map(|index| format!("s{index}").as_str().into()).collect();
        let voters = Voters { sites: sites.clone(), ..Voters::default() };
        (0..=count).find(|&answered| {
            voters.reach(quorum, |site| (sites.index_of(site)? < answered).then_some(is_steady))
        })
    }

    #[test]
    fn quorums_have_the_documented_sizes() {
        for (count, sizes) in
            [(2, [1, 2, 2, 2]), (3, [2, 2, 3, 3]), (6, [3, 4, 5, 6]), (14, [7, 8, 11, 12])]
        {
            let cases = [true, false].map(|is_steady| {
                [Quorum::Copies, Quorum::Promises].map(|quorum| smallest(count, quorum, is_steady))
            });
            assert_eq!(cases.concat(), sizes.map(Some), "{count} sites");
        }
    }
}
