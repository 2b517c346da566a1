//! The options that choose a disclosure policy, and a description of what the choice costs.

use anyhow::{Context, Result, bail};
use cofit_core::{DisclosureThresholds, Policy};
use cofit_protocol::Charter;

/// The options that `cofit charter init` and `cofit local up` share.
#[derive(clap::Args)]
pub(crate) struct RuleArgs {
    /// The usual covariates, as in age,sex,PC1-PC10. Each is checked once, not in every scan
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    register: Vec<String>,
    /// Override a threshold of the policy: min_carriers, min_group_size or require_site_intercepts
    #[arg(long, value_name = "NAME=VALUE")]
    rule: Vec<String>,
}

impl RuleArgs {
    /// Returns the registered covariates, with ranges such as `PC1-PC10` expanded.
    pub(crate) fn registered(&self) -> Vec<String> {
        crate::scan::expand_ranges(&self.register)
    }

    /// Returns `rules` with the `--rule` options applied.
    pub(crate) fn apply(&self, mut rules: DisclosureThresholds) -> Result<DisclosureThresholds> {
        for setting in &self.rule {
            let context = || format!("--rule {setting} does not have a usable value");
            match setting.split_once('=') {
                Some(("min_carriers", value)) => {
                    rules.min_carriers = value.parse().with_context(context)?
                }
                Some(("min_group_size", value)) => {
                    rules.min_group_size = value.parse().with_context(context)?
                }
                Some(("require_site_intercepts", value)) => {
                    rules.require_site_intercepts = value.parse().with_context(context)?
                }
                _ => bail!(
                    "--rule {setting}: use NAME=VALUE with min_carriers, min_group_size or \
                     require_site_intercepts. --policy chooses the checks on scans"
                ),
            }
        }
        Ok(rules)
    }
}

/// Describes, in one paragraph each, what the charter's policy costs a consortium of `people`.
pub(crate) fn describe_costs(charter: &Charter, people: u64) -> Vec<String> {
    let DisclosureThresholds { policy, min_carriers, .. } = charter.rules;
    // A rare variant has about two carriers for each unit of frequency and person.
    let percent = 100.0 * f64::from(min_carriers) / (2.0 * people.max(1) as f64);
    let mut costs = vec![format!(
        "Policy {policy}: a variant with under {min_carriers} carriers is withheld. Among {people} \
         people, that is an allele frequency under about {:.*}%. A commoner variant is withheld too \
         if nearly all of its carriers are at one or two sites.",
        if percent < 0.1 { 4 } else { 1 },
        percent.min(50.0)
    )];
    if policy == Policy::Strict {
        let held = match people {
            ..20_000 => "most",
            20_000..300_000 => "up to half of",
            _ => "a tenth to a quarter of",
        };
        costs.push(format!(
            "A meta-analysis would report those variants. At this size, expect {held} new analyses \
             to be held until an approver other than their analyst signs them. There is one \
             privacy group, so one site's long outage stops all scans."
        ));
    } else {
        costs.push(
            "Few scans are held, and approvers may sign their own. The checks catch common \
             accidents, but do not stop a determined analyst or site."
                .into(),
        );
        costs.push(super::groups::describe_costs(charter.groups.len()));
    }
    if charter.registered.is_empty() {
        costs.push(
            "No covariate is registered, so more scans will be held. Name the usual ones, such as \
             age, sex and principal components, with --register."
                .into(),
        );
    }
    if charter.approvers.is_empty() {
        costs.push(
            "Nobody can approve a held scan until `cofit charter add --approver` names someone."
                .into(),
        );
    }
    costs
}

/// Returns a warning if the sites of some privacy group are too few to hide from each other.
pub(crate) fn small_group_warning(charter: &Charter) -> Option<String> {
    let smallest = charter.groups.iter().map(|group| group.len()).min().filter(|&n| n < 5)?;
    Some(format!(
        "warning: with only {smallest} sites in a privacy group, a site can solve the sums of a \
         scan with site intercepts for the other sites' exact allele counts. No check prevents \
         that; it takes five or more sites in each group"
    ))
}
