//! The option that divides a new consortium into privacy groups, and a description of what that costs.

use std::num::NonZeroUsize;

use anyhow::Result;
use cofit_core::{DisclosureThresholds, SiteName, SiteSet};
use cofit_disclosure::{form_groups, most_groups};

/// The option that `cofit charter init` and `cofit local up` share.
#[derive(clap::Args)]
pub(crate) struct GroupArgs {
    /// The number of privacy groups, or `most` for as many as the rules allow. Scans need several for
    /// --sites and --on-site-loss reduce, but then withhold more rare variants [default: 1]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    groups: Option<GroupCount>,
}

#[derive(Clone, Copy)]
enum GroupCount {
    Exactly(NonZeroUsize),
    Most,
}

fn parse_count(text: &str) -> Result<GroupCount, &'static str> {
    match text {
        "most" => Ok(GroupCount::Most),
        _ => text.parse().map(GroupCount::Exactly).or(Err("give a number from 1 up, or `most`")),
    }
}

impl GroupArgs {
    /// Divides the sites, each of which comes with its number of people.
    pub(crate) fn form(
        &self,
        sizes: &[(SiteName, u64)],
        rules: &DisclosureThresholds,
    ) -> Result<Vec<SiteSet>> {
        match self.groups.unwrap_or(GroupCount::Exactly(NonZeroUsize::MIN)) {
            GroupCount::Exactly(count) => Ok(form_groups(sizes, rules, count)?),
            GroupCount::Most => Ok(most_groups(sizes, rules)),
        }
    }

    /// Returns whether the option asks for a number other than that of these `groups`.
    pub(crate) fn contradicts(&self, groups: &[SiteSet]) -> bool {
        matches!(self.groups, Some(GroupCount::Exactly(count)) if count.get() != groups.len())
    }
}

/// Says what a consortium gains and loses by having this many groups.
pub(crate) fn describe_costs(count: usize) -> String {
    match count {
        1 => "There is one privacy group, so scans wait for a site that is away, and cannot use --sites \
              or --on-site-loss reduce. Those need --groups 2 or more, which withholds more rare variants."
            .into(),
        _ => format!(
            "There are {count} privacy groups, so a scan can go on without a lost site's group. In return, \
             every scan withholds the variants that one or two sites of a group carry or dominate, which can \
             be a fifth of those with a frequency of 1% to 5%. With one group, those rows are published."
        ),
    }
}
