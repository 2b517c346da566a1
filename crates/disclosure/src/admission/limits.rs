use crate::{Consortium, MIN_SITES};

/// The thresholds that one comparison is held to.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub people: u64,
    pub sites: u64,
    pub share: f64,
    pub leverage: f64,
}

impl Limits {
    pub fn of(consortium: &Consortium) -> Self {
        Self {
            people: consortium.rules.min_difference.into(),
            sites: consortium.all_sites().len().min(MIN_SITES) as u64,
            share: consortium.rules.max_site_share,
            leverage: consortium.rules.max_leverage,
        }
    }

    /// For a scan over some of its sites. A scan just inside the charter's limits would fail them
    /// without any one site, so the margin is spent here, and only here.
    pub fn narrowed(self) -> Self {
        let (share, leverage) = (self.share.max(0.999), self.leverage.max(0.9));
        Self { people: self.people.div_ceil(4), share, leverage, ..self }
    }

    /// Against everyone who is eligible. Each complete trait will be that pair again, with other
    /// noise, so a scan that only just passed would bar most of them. This is 0.98 for 0.99.
    pub fn with_margin(self) -> Self {
        Self { share: self.share * self.share, ..self }
    }

    /// For many scans at once, which together approximate almost anything.
    pub fn near_exact(self) -> Self {
        Self { share: self.share.max(0.999_999), leverage: self.leverage.max(0.9), ..self }
    }

    /// Whether any rule looks at the columns' values.
    pub fn weighs_columns(&self) -> bool {
        self.share < 1.0 || self.leverage < 1.0
    }

    /// What a site with `people` in a difference adds to the two counts that are opened.
    /// A count above the limit would tell more and decide nothing.
    pub fn counted(&self, people: u64) -> [u64; 2] {
        [people.min(self.people), u64::from(people > 0)]
    }

    /// Rule 1, on the totals of [`Self::counted`].
    pub fn allows_difference(&self, [people, sites]: [u64; 2]) -> bool {
        self.people == 0 || sites == 0 || (people >= self.people && sites >= self.sites)
    }
}
