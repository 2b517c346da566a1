//! `cofit history`, with which an approver accepts changed data and a site's operator consents.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use cofit_protocol::analyst::Response;
use cofit_protocol::history::{ConsentGiven, RebuildReport};
use cofit_protocol::{Coordinator, HealthReport};
use cofit_site::gateway::Gateway;
use cofit_site::{ConsentRequest, Consents};
use cofit_transport::{Dial, ProxyRules, TlsDialer, request_health};
use serde_json::json;

use crate::config::{AnalystProfile, GatewayConfig, Loaded};
use crate::output::Printer;
use crate::shown::{Holds, ShownHolds};
use crate::waiting::naming_silent_sites;

/// The subcommands of `cofit history`.
#[derive(Subcommand)]
pub(crate) enum HistoryCommand {
    /// As an approver, accept the corrections and withdrawals of the sites that consent, and check
    /// the held scans again
    Rebuild {
        /// Give these scans up, if a site has lost their people or they cannot be carried over from
        /// release 0.1.0. No later scan is compared with what was lost
        #[arg(long, value_name = "ID,ID", value_delimiter = ',')]
        without: Vec<String>,
    },
    /// As a site's operator, consent to what could single out your site, or list what is asked
    Consent {
        /// The gateway's settings
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// A held scan's id; `changes` for the next rebuild to accept your files as they are now;
        /// `freeze` for your present genotypes, or `pools` for rows of your changed pools
        #[arg(value_name = "ID|changes|freeze|pools")]
        subject: Option<String>,
        /// Consent to this study's approved scans that you were last shown, or else to all that ask now
        #[arg(long, value_name = "NAME", conflicts_with = "subject")]
        study: Option<String>,
    },
}

/// Runs a subcommand of `cofit history`.
pub(crate) async fn run(
    command: HistoryCommand,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    match command {
        HistoryCommand::Rebuild { without } => {
            let (observer, mut approver) = (profile.analyst()?, profile.analyst()?);
            let report =
                naming_silent_sites(observer, approver.rebuild_history_without(without)).await?;
            output.print(&describe(&report), &report)
        }
        HistoryCommand::Consent { config, subject, study } => {
            let config = Loaded::<GatewayConfig>::read(&config)?;
            let gateway = crate::node::configured_gateway(&config)?;
            let proxy = ProxyRules::new(config.settings.proxy.as_deref());
            let dialer = TlsDialer::new(gateway.membership.identity.clone()).with_proxy(proxy);
            match (subject, study) {
                (Some(subject), _) => consent(&gateway, &dialer, &subject, output).await,
                (_, Some(study)) => consent_to_study(&gateway, &dialer, &study, output).await,
                (None, None) => list_requests(&gateway, output),
            }
        }
    }
}

fn describe(RebuildReport { accepted, without_consent, absent }: &RebuildReport) -> String {
    let mut text =
        "The history is rebuilt, and the held scans are being checked again.\n".to_owned();
    let lines = [
        (accepted, "Changes were accepted at", "."),
        (
            without_consent,
            "Changes were not accepted at",
            ". Their operators can consent with `cofit history consent --config FILE changes`; then rebuild again.",
        ),
        (absent, "These sites were away, or in a group with one that was:", "."),
    ];
    for (sites, start, end) in lines.into_iter().filter(|(sites, ..)| !sites.is_empty()) {
        text += &format!("{start} {sites}{end}\n");
    }
    text
}

fn list_requests(gateway: &Gateway, output: &Printer) -> Result<()> {
    let pending = Consents::new(&gateway.history_dir).pending()?;
    let mut text: String = pending.iter().map(describe_request).collect();
    let holds = Holds::from_iter(pending.iter().map(|it| (it.name.clone(), it.subject)));
    ShownHolds::to_operator(&gateway.history_dir).record(&holds)?;
    if pending.is_empty() {
        text += "No scan or freeze has asked for this site's consent. If its files have changed, add \
                 `changes` to this command, so that the next rebuild accepts them.";
    }
    let names = pending.iter().map(
        |r| json!({ "name": r.name, "study": r.context.0.study, "description": r.description }),
    );
    output.print(&text, &json!({ "requests": Vec::from_iter(names) }))
}

fn describe_request(ConsentRequest { name, description, context, .. }: &ConsentRequest) -> String {
    let study = context.0.study.as_ref().map_or(String::new(), |it| format!(" of study {it}"));
    format!("{name}{study}: {description}\n")
}

/// Consents to each request of a study by itself, so that none that comes later is covered.
async fn consent_to_study(
    gateway: &Gateway,
    dialer: &dyn Dial,
    study: &str,
    output: &Printer,
) -> Result<()> {
    let consents = Consents::new(&gateway.history_dir);
    let is_of_study = |request: &ConsentRequest| request.context.0.study.as_deref() == Some(study);
    let seen = ShownHolds::to_operator(&gateway.history_dir).read()?;
    let is_seen = |request: &ConsentRequest| {
        seen.as_ref().is_none_or(|seen| seen.get(&request.name) == Some(&request.subject))
    };
    let (given, unseen): (Vec<_>, Vec<_>) =
        consents.pending()?.into_iter().filter(is_of_study).partition(is_seen);
    for ConsentRequest { name, subject, .. } in &given {
        consents.give(name, *subject).context("cannot write to `history_dir`")?;
    }
    if consents.requests()?.iter().any(is_of_study) {
        let announced = announce(gateway, dialer).await;
        announced.context("the consent is saved, but no coordinator knows; run this again")?;
    }
    let text = match String::from_iter(given.iter().map(describe_request)) {
        none if none.is_empty() && unseen.is_empty() => {
            format!("No scan of a study called {study} waits for this site's consent.")
        }
        list => format!("You have consented to {} scans.\n{list}", given.len()),
    };
    output.print(&text, &json!({ "consented": Vec::from_iter(given.iter().map(|r| &r.name)) }))?;
    ensure!(
        unseen.is_empty(),
        "you have not consented to these, which are new or changed since you listed the requests; \
         list them again, and repeat this command:\n{}",
        String::from_iter(unseen.iter().map(describe_request)).trim_end()
    );
    Ok(())
}

async fn consent(gateway: &Gateway, dialer: &dyn Dial, name: &str, output: &Printer) -> Result<()> {
    let consents = Consents::new(&gateway.history_dir);
    let (subject, description) = if name == ConsentRequest::CHANGES {
        let description = "the next `cofit history rebuild` accepting this site's phenotypes, \
                           offsets and withdrawals as they are now. Scans from before and after a \
                           change could expose the participants whom it concerns";
        (gateway.data_digest().context("cannot read the site's files")?, description.to_owned())
    } else {
        let request = consents.requests()?.into_iter().find(|request| request.name == name);
        let request = request.with_context(|| {
            format!(
                "nothing called {name} asks for this site's consent; leave it out to see what does"
            )
        })?;
        let seen = ShownHolds::to_operator(&gateway.history_dir).read()?.unwrap_or_default();
        // Every freeze has the same name, so an old listing says nothing about a new one.
        ensure!(
            [ConsentRequest::FREEZE, ConsentRequest::POOLS].contains(&name)
                || seen.get(name).is_none_or(|&it| it == request.subject),
            "the request for scan {name} has changed since you listed it; list the requests again, and repeat this command"
        );
        (request.subject, request.description)
    };
    consents.give(name, subject).context("cannot write to `history_dir`")?;
    if ![ConsentRequest::CHANGES, ConsentRequest::FREEZE, ConsentRequest::POOLS].contains(&name) {
        announce(gateway, dialer).await.with_context(|| {
            format!("the consent is saved, but no coordinator knows; run this again, or `cofit scan resume {name}`")
        })?;
    }
    output.print(&format!("You have consented to {description}."), &json!({ "consented": name }))
}

/// Has the first coordinator that answers check the approved scans again.
async fn announce(gateway: &Gateway, dialer: &dyn Dial) -> Result<()> {
    let mut errors = Vec::new();
    let charter = gateway.membership.charter.get();
    for coordinator @ Coordinator { name, address, .. } in &charter.coordinators {
        let attempt = async {
            let mut link = dialer.dial_any(address, &charter.coordinator_keys(coordinator)).await?;
            request_health::<HealthReport>(&mut link, charter.root()).await?;
            link.sender.send(&ConsentGiven);
            anyhow::Ok(link.receiver.recv::<Response>().await??)
        };
        match attempt.await {
            Ok(_) => return Ok(()),
            Err(error) => errors.push(format!("{name}: {error}")),
        }
    }
    bail!(errors.join("; "))
}
