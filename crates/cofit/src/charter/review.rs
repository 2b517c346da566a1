//! Says what an amendment changes and what it needs, and lets a site's operator accept it.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cofit_core::SiteSet;
use cofit_protocol::{Charter, CharterChain, Member};
use serde::Serialize;
use serde_json::json;

use super::amend::{KeyHolder, holders};
use super::file;
use crate::config::{GatewayConfig, Loaded, read_charter};
use crate::output::Printer;

/// The options of `cofit charter accept`.
#[derive(clap::Args)]
pub(crate) struct AcceptArgs {
    /// The settings of this site's gateway
    #[arg(long, visible_alias = "config", value_name = "FILE")]
    gateway: PathBuf,
    /// The amended charter [default: the one that a coordinator has shown the gateway]
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Accept it, provided that it has this fingerprint. Without this, the changes are only shown
    #[arg(long)]
    fingerprint: Option<String>,
    /// Give up the editions that this site has accepted and the amended charter lacks. Restart the
    /// gateway afterwards
    #[arg(long)]
    switch_branch: bool,
}

/// What it takes to get from one charter to another.
#[derive(Serialize)]
pub(crate) struct Review {
    changes: Vec<String>,
    needs_freeze: bool,
    /// Whether an approver must request that freeze.
    needs_approver: bool,
    /// The sites that must consent to that freeze.
    needs_consent_of: SiteSet,
    /// The sites that leave, if readers cannot follow the change without their endorsements.
    needs_acceptance_of_leaving: SiteSet,
    /// Whether the charter pins another panel model than before.
    has_new_model: bool,
    /// Whether no coordinator stays at an address that the analysts know.
    has_only_new_addresses: bool,
    is_dry_run: bool,
}

impl Review {
    /// Compares two charters. `reimputing` are the sites whose genotypes will change as well.
    pub(crate) fn new(
        old: &CharterChain,
        new: &CharterChain,
        reimputing: &SiteSet,
        is_dry_run: bool,
    ) -> Self {
        // Every edition in between is listed, because readers will trust its keys too.
        let is_later = new.includes(old) || new.diverges_from(old);
        let start = if is_later { new.common_editions(old) } else { new.editions().len() - 1 };
        let later = new.editions()[start..].iter().map(|edition| &edition.charter);
        let steps: Vec<&Charter> = [&**old].into_iter().chain(later).collect();
        let (before, after) = (old.site_set(), new.site_set());
        let changed: SiteSet = after.difference(&before).chain(&**reimputing).cloned().collect();
        let (changes_data, has_checks) =
            (before != after || !changed.is_empty(), new.rules.policy.has_checks());
        let leaving: SiteSet = before.difference(&after).cloned().collect();
        let most_leave = 2 * leaving.len() > before.len();
        let loses_checks = old.check_policy_is_chosen().is_err() && new.extends(old) && !has_checks;
        let lost_checks = loses_checks.then(|| "scans run with no disclosure checks".to_owned());
        Self {
            needs_acceptance_of_leaving: if most_leave { leaving } else { SiteSet::default() },
            changes: steps
                .windows(2)
                .flat_map(|pair| changes(pair[0], pair[1]))
                .chain(lost_checks)
                .collect(),
            needs_freeze: changes_data || needs_freeze(old, new),
            needs_approver: changes_data && has_checks,
            needs_consent_of: if has_checks { changed } else { SiteSet::default() },
            has_new_model: old.model().zip(new.model()).is_some_and(|(old, new)| old != new),
            has_only_new_addresses: !new
                .coordinators
                .iter()
                .any(|now| old.coordinators.iter().any(|before| before.address == now.address)),
            is_dry_run,
        }
    }

    /// Returns the changes, and then the steps that remain.
    fn describe(&self) -> String {
        let mut lines = self.changes.clone();
        if !lines.is_empty() {
            lines.push(String::new());
            let restart = if self.has_new_model {
                "Restart the custodian with the new model. Sites with arrays then impute again by \
                 themselves, and decline a freeze until they have."
            } else {
                "No node needs a restart."
            };
            lines.push(format!(
                "Once a coordinator's charter file has this edition, each site accepts it with \
                 `cofit charter accept`. {restart}"
            ));
        }
        if self.changes.iter().any(|change| change.starts_with("+ score ")) {
            lines.push(
                "Weights that somebody has chosen can single out a person. So each site first runs \
                 `cofit score check` on a score's file, and puts that in a folder `scores` beside its \
                 phenotype file."
                    .into(),
            );
        }
        if !self.needs_acceptance_of_leaving.is_empty() {
            lines.push(format!(
                "More than half of the sites leave, so {} must accept it too, while their gateways \
                 run. Otherwise every analyst and reader must be sent the new charter.",
                self.needs_acceptance_of_leaving
            ));
        }
        if self.has_only_new_addresses {
            lines.push(
                "No coordinator keeps its address, so send the analysts the new charter. They follow by \
                 themselves only if they read results between the sites' acceptance and the move."
                    .into(),
            );
        }
        if !self.needs_consent_of.is_empty() {
            lines.push(format!(
                "The operators of {} must consent to the next freeze, with \
                 `cofit history consent --config FILE freeze` once it has been requested. If they have \
                 new people, they also consent to `changes`, and an approver runs `cofit history \
                 rebuild` after the freeze, or repeats of earlier scans are held.",
                self.needs_consent_of
            ));
        }
        let who = if self.needs_approver { "an approver" } else { "an analyst" };
        lines.push(match (self.needs_freeze, self.changes.is_empty()) {
            (true, _) => format!(
                "Then {who} runs `cofit freeze`. Let running scans finish first: the others stop, \
                 and keep their published rows."
            ),
            (false, false) => "The freeze stays valid, and running scans go on.".into(),
            (false, true) => "Nothing has changed.".into(),
        });
        lines.extend(self.is_dry_run.then(|| "This was a dry run, so nothing was written.".into()));
        lines.join("\n")
    }
}

/// Prints a charter's groups and fingerprint, followed by the review if there is one.
pub(crate) fn show(charter: &CharterChain, review: Option<Review>, output: &Printer) -> Result<()> {
    let groups: String =
        charter.groups.iter().map(|group| format!("group        {group}\n")).collect();
    let (name, edition) = (&charter.name, charter.editions().len());
    let fingerprint = charter.fingerprint().to_string();
    let mut text = format!(
        "consortium   {name}\nedition      {edition}\n{groups}fingerprint  {fingerprint}\n"
    );
    let mut object = review.as_ref().map_or(json!({}), |review| json!(review));
    (object["name"], object["groups"]) = (json!(name), json!(charter.groups));
    (object["edition"], object["fingerprint"]) = (json!(edition), json!(fingerprint));
    text.extend(review.map(|review| format!("\n{}", review.describe())));
    output.print(&text, &object)
}

/// Shows the amendments that await a site, and accepts them if the operator gave their fingerprint.
pub(crate) fn accept(args: &AcceptArgs, output: &Printer) -> Result<()> {
    let config = Loaded::<GatewayConfig>::read(&args.gateway)?;
    let path = config.path(&config.settings.charter);
    let accepted = read_charter(&path)?;
    let source = args.from.clone().unwrap_or_else(|| crate::reload::proposal_path(&config));
    ensure!(
        args.from.is_some() || source.exists(),
        "no amended charter has arrived from a coordinator yet; if the gateway runs, try again in a \
         few seconds, and otherwise start it, or pass --from FILE"
    );
    let proposed = read_charter(&source)?;
    let check_descent = |accepted: &CharterChain| {
        let is_other_branch = proposed.diverges_from(accepted);
        ensure!(
            !is_other_branch || args.switch_branch,
            "{} does not descend from this site's charter: they differ after edition {}, because \
             an old copy was amended. If it is the coordinators' charter, add --switch-branch",
            source.display(),
            proposed.common_editions(accepted)
        );
        ensure!(
            is_other_branch || proposed.includes(accepted),
            "{} does not descend from this site's charter; ask the organiser for the newest",
            source.display()
        );
        Ok(())
    };
    check_descent(&accepted)?;
    let found = proposed.fingerprint().to_string();
    if let Some(wanted) = &args.fingerprint {
        ensure!(*wanted == found, "the amended charter's fingerprint is {found}; read it again");
        file::update_at_site(&path, |accepted| {
            // A site that delegates may have accepted a later edition meanwhile.
            if accepted.extends(&proposed) {
                return Ok(accepted.clone());
            }
            check_descent(accepted).map(|()| proposed.with_endorsements_of(accepted))
        })?;
        if proposed.diverges_from(&accepted) {
            eprintln!("Restart the gateway, which keeps to its former branch until then.");
        }
    }
    let review = Review::new(&accepted, &proposed, &SiteSet::default(), args.fingerprint.is_none());
    show(&proposed, Some(review), output)?;
    if args.fingerprint.is_none() && !accepted.includes(&proposed) {
        eprintln!(
            "Compare the fingerprint with other members. To accept, add --fingerprint {found}"
        );
    }
    Ok(())
}

/// Describes a charter with one fact on each line, for [`changes`] to compare. The charter is
/// destructured in full, so that a new field cannot be left out by accident.
fn clauses(charter: &Charter) -> BTreeSet<String> {
    let mut charter = charter.clone();
    let Charter {
        name,
        groups,
        registered,
        approvers,
        rules,
        coordinators,
        custodian,
        scores,
        sites: _,
        analysts: _,
    } = &charter;
    let mut clauses = BTreeSet::from([format!("consortium {name:?}")]);
    clauses.extend(groups.iter().map(|group| format!("group {group}")));
    clauses.extend(registered.iter().map(|covariate| format!("registered covariate {covariate}")));
    clauses.extend(scores.iter().map(|score| {
        let trained = score.trained_on.iter().map(|scan| format!(", trained on scan {scan}"));
        format!("score {}, weights {}{}", score.name, score.digest, String::from_iter(trained))
    }));
    clauses.extend(approvers.iter().map(|approver| format!("approver {approver}")));
    let rules = toml::to_string(rules).expect("rules are plain data");
    clauses.extend(rules.lines().map(|rule| format!("rule {rule}")));
    clauses
        .extend(coordinators.iter().map(|c| format!("coordinator {} at {:?}", c.name, c.address)));
    clauses.extend(custodian.iter().map(|c| {
        format!("custodian {} at {:?}, key {}, model {}", c.name, c.address, c.key, c.model)
    }));
    for KeyHolder { role, name, key, former_keys } in holders(&mut charter) {
        clauses.insert(format!("{role} {name}, key {key}"));
        clauses.extend(former_keys.iter().map(|key| format!("{role} {name}, former key {key}")));
    }
    clauses
}

/// Lists the differences between two charters as lines that start with `-` or `+`.
fn changes(old: &Charter, new: &Charter) -> Vec<String> {
    let (old, new) = (clauses(old), clauses(new));
    let removed = old.difference(&new).map(|clause| format!("- {clause}"));
    removed.chain(new.difference(&old).map(|clause| format!("+ {clause}"))).collect()
}

/// Returns whether the change invalidates the current freeze. A freeze stays valid while the
/// charter's terms and imputation model are unchanged, and every site key is still listed.
fn needs_freeze(old: &Charter, new: &Charter) -> bool {
    let still_counts = |site: &Member| {
        let now = new.site(&site.name.as_str().into());
        now.is_some_and(|now| site.keys().all(|key| now.keys().any(|kept| kept == key)))
    };
    old.terms() != new.terms() || old.model() != new.model() || !old.sites.iter().all(still_counts)
}
