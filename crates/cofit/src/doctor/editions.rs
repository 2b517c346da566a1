//! The doctor's check that an analyst can follow the charter's later editions.

use std::sync::Arc;
use std::time::Duration;

use cofit_client::{Analyst, CoordinatorApi};
use cofit_protocol::analyst::{Reply, Request};
use cofit_protocol::{CharterChain, Member};
use cofit_transport::TlsDialer;

use super::{CharterMember, Findings};

/// How long an analyst's doctor waits for later editions of the charter. The value is a choice.
const CHARTER_TIMEOUT: Duration = Duration::from_secs(10);

/// Takes in the later editions that an analyst's commands would trust, if they change or remove a
/// coordinator. One that was only added need not run yet. If no coordinator shows any editions, the
/// checks that follow say why.
pub(super) async fn follow(
    CharterMember { charter, identity, proxy }: &mut CharterMember,
    findings: &mut Findings,
) {
    let dialer = Arc::new(TlsDialer::new(identity.clone()).with_proxy(proxy.clone()));
    let mut analyst = Analyst::new(charter.clone().into(), identity.clone(), dialer);
    analyst.retry_timeout = Duration::ZERO;
    let reply = tokio::time::timeout(CHARTER_TIMEOUT, analyst.ask(Request::Charter)).await;
    let Ok(Ok(Reply::Charter(shown))) = reply else { return };
    let trusted = analyst.charter().following_sites(&shown);
    compare(&trusted, &shown, findings);
    if !charter.coordinators.iter().all(|known| trusted.coordinators.contains(known)) {
        *charter = trusted;
    }
}

/// Records the changes in a coordinator's charter to which no signatures lead from the `trusted` one.
fn compare(trusted: &CharterChain, shown: &CharterChain, findings: &mut Findings) {
    let remedy = "get the newest charter from the organiser, and compare its fingerprint";
    if shown.diverges_from(trusted) {
        let finding = "the coordinator's charter is on another branch, so no amendment reaches you";
        return findings.warn("charter", finding, remedy);
    }
    let has_untrusted_key =
        |site: &&Member| !trusted.has_listed(&site.key) && shown.is_endorsed_by(1, &site.key);
    let sites = Vec::from_iter(shown.sites.iter().filter(has_untrusted_key).map(|it| &*it.name));
    if !sites.is_empty() {
        let finding = format!(
            "too few of the sites that you know have signed the keys that {} now use, so you cannot \
             verify new results",
            sites.join(", ")
        );
        findings.warn(
            "charter",
            finding,
            format!("unless sites have yet to accept them, {remedy}"),
        );
    }
}
