//! The doctor's checks of connections and clocks.
//!
//! The other end never mistakes one of these connections for that of a gateway or a worker, so the
//! checks do not displace a running node.

use std::io::{Error, ErrorKind};
use std::path::Path;
use std::time::{Duration, SystemTime};

use cofit_importer::StoreIdentity;
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::analyst::{FreezeSummary, SiteHealth};
use cofit_protocol::{CharterChain, Coordinator, HealthReport};
use cofit_transport::{
    Dial, HandshakeError, KeyStanding, Link, ProxyError, ProxyRules, TlsDialer, UnexpectedKey,
    handshake, request_health,
};
use cofit_worker::messages::{FOREIGN_STORE, ToWorker, WorkerHello};

use super::{CharterMember, Findings};

/// The clock difference above which the doctor warns. No result depends on a clock, but requests
/// expire by it, and audit logs from different machines are compared by their timestamps.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(5);
/// How often, and at which interval, a coordinator is asked whether it has taken its charter file.
/// It reads that file five times a second.
const MAX_EDITION_TRIES: usize = 10;
const EDITION_RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A node to connect to.
struct DialTarget<'a> {
    role: &'static str,
    address: &'a str,
    keys: Vec<PublicKey>,
    proxy: ProxyRules,
    /// What to do if either end does not accept the other's key.
    key_mismatch_remedy: &'a str,
    /// This member's charter, unless it is a worker.
    charter: Option<&'a CharterChain>,
}

const COMPARE_CHARTERS: &str = "the two ends pin different keys; compare fingerprints with \
    `cofit charter check`, and give the newest charter to the end that lacks it; at a coordinator, \
    repeat the amendments instead, since its file may hold revocations of its own";

impl DialTarget<'_> {
    /// Connects, or records why that failed.
    async fn dial(&self, identity: &Identity, findings: &mut Findings) -> Option<Link> {
        let dialer: &dyn Dial = &TlsDialer::new(identity.clone()).with_proxy(self.proxy.clone());
        let link = dialer.dial_any(self.address, &self.keys).await;
        if let Some(error) = link.as_ref().err().and_then(ProxyError::of) {
            findings.fail("proxy", error.finding(), error.remedy());
            return None;
        }
        if let Some(proxy) = self.proxy.describe(self.address) {
            findings.ok("proxy", format!("{proxy} opens a tunnel to {}", self.address));
        }
        if let Err(error) = &link
            && error.kind() == ErrorKind::PermissionDenied
            && let Some((cause, remedy)) = self.explain_keys(dialer, error).await
        {
            findings.fail(self.role, format!("{cause} ({error})"), remedy);
            return None;
        }
        let remedy = match link.as_ref().map_err(|error| error.kind()).err() {
            Some(ErrorKind::PermissionDenied) => self.key_mismatch_remedy.to_owned(),
            Some(ErrorKind::ConnectionRefused) => format!("start the {}", self.role),
            _ => format!("check the name, and let this machine open TCP to {}", self.address),
        };
        findings.require(self.role, link, remedy)
    }

    /// Asks the node which end is behind, after a dial in which a key was refused. Returns the cause
    /// and its remedy, if the answer shows them.
    async fn explain_keys(&self, dialer: &dyn Dial, error: &Error) -> Option<(&str, &str)> {
        let (charter, found) = (self.charter?, UnexpectedKey::found_in(error));
        if found.is_some_and(|key| charter.has_listed(&key) && charter.user_of(&key).is_none()) {
            let remedy = "have its operator restore its newest key and charter";
            return Some(("that node uses a key that has been replaced", remedy));
        }
        for &key in found.as_ref().map_or(&self.keys[..], std::slice::from_ref) {
            match dialer.exchange(self.address, key, charter.root(), String::new()).await {
                Ok(KeyStanding::Retired) => {
                    return Some((
                        "that node says that a later edition has replaced or removed your key",
                        "if this is an old disk, restore the newest key and charter, and restart; if \
                         that key is lost, replace it as docs/charter.md says under Revoking keys",
                    ));
                }
                Ok(KeyStanding::Admitted(_)) if found.is_some() => {
                    return Some((
                        "that node has a key that your editions of the charter do not list",
                        "get the newest charter from the organiser, and compare its fingerprint; a \
                         site takes it with `cofit charter accept --from`, even if it is leaving",
                    ));
                }
                _ => {}
            }
        }
        None
    }

    /// Returns the result of a handshake, or records why it failed.
    fn require_handshake<T>(
        &self,
        answer: Result<T, HandshakeError>,
        findings: &mut Findings,
    ) -> Option<T> {
        let remedy = match &answer {
            Err(HandshakeError::Version(_)) => "run one release everywhere; see docs/upgrading.md",
            Err(HandshakeError::Charter { .. }) => {
                "get the consortium's charter, and never edit it by hand"
            }
            _ => "try again, and read the other end's log",
        };
        findings.require(self.role, answer.map_err(|e| format!("{}: {e}", self.address)), remedy)
    }
}

/// Returns whether the gateway at `address` takes workers now. One that stands by does not.
async fn takes_workers(
    identity: &Identity,
    address: &str,
    key: PublicKey,
) -> std::io::Result<bool> {
    let mut link = TlsDialer::new(identity.clone()).dial(address, key).await?;
    Ok(handshake(&mut link, None).await.is_ok())
}

/// Does what [`gateway`] does for the one of a site's two gateways that serves, and checks that the worker could
/// reach the other.
pub(crate) async fn gateway_pair(
    identity: &Identity,
    [first, second]: [&str; 2],
    key: PublicKey,
    store: &Path,
    findings: &mut Findings,
) {
    let takes = |address| takes_workers(identity, address, key);
    let (serving, (setting, other, reached)) = match tokio::join!(takes(first), takes(second)) {
        (Ok(true), reached) | (Ok(false), reached @ Err(_)) => {
            (first, ("standby_gateway", second, reached))
        }
        (reached, _) => (second, ("gateway", first, reached)),
    };
    gateway(identity, serving, key, store, findings).await;
    if let Err(error) = reached {
        let finding = format!("this worker could not move to the gateway at {other}: {error}");
        let remedy =
            "start that gateway, or correct its address, and list this worker in its `worker_keys`";
        findings.warn(setting, finding, remedy);
    }
}

/// Checks that the gateway accepts this worker and its store, and names the site's slow workers.
pub(crate) async fn gateway(
    identity: &Identity,
    address: &str,
    key: PublicKey,
    store: &Path,
    findings: &mut Findings,
) {
    let key_mismatch_remedy = "`gateway_key` must be the site's public key, and the gateway must have been \
                      started with this worker's key in its `worker_keys`";
    let proxy = ProxyRules::default();
    let peer = DialTarget {
        role: "gateway",
        address,
        keys: vec![key],
        proxy,
        key_mismatch_remedy,
        charter: None,
    };
    let Some(mut link) = peer.dial(identity, findings).await else { return };
    if peer.require_handshake(handshake(&mut link, None).await, findings).is_none() {
        return;
    }
    // A store that does not open has been reported already.
    if let Some(store) = StoreIdentity::read(store) {
        link.sender.send(&WorkerHello {
            name: "doctor".into(),
            threads: 0,
            room: cofit_protocol::room::Room::ASSUMED,
            memory: cofit_worker::memory_needs::WorkerMemory::UNLIMITED,
            lane_bytes: 0,
            store,
            has_files: false,
        });
        if let Ok(ToWorker::StoreChecked { is_foreign, slow_workers }) =
            link.receiver.recv::<ToWorker>().await
        {
            if is_foreign {
                let remedy = "point it at this site's store, and restart the worker";
                return findings.fail("gateway", FOREIGN_STORE, remedy);
            }
            let remedy = "look for other jobs, a slow disk or a slow network on its machine";
            slow_workers.into_iter().for_each(|slow| findings.warn("workers", slow, remedy));
        }
    }
    findings.ok("gateway", format!("{address} accepts this worker"));
}

/// Checks that the charter names a custodian, and that it accepts this site.
pub(crate) async fn custodian(
    CharterMember { charter, identity, proxy }: &CharterMember,
    findings: &mut Findings,
) {
    let Some(custodian) = &charter.custodian else {
        let remedy = "have the charter name one, or import [genotypes] instead of [imputation]";
        return findings.fail("custodian", "the charter has none", remedy);
    };
    let (address, key) = (&custodian.address, custodian.key);
    let peer = DialTarget {
        role: "custodian",
        address,
        keys: vec![key],
        proxy: proxy.clone(),
        key_mismatch_remedy: COMPARE_CHARTERS,
        charter: Some(charter),
    };
    let Some(mut link) = peer.dial(identity, findings).await else { return };
    if peer.require_handshake(handshake(&mut link, Some(charter.root())).await, findings).is_some()
    {
        findings.ok("custodian", format!("{address} accepts this site"));
    }
}

/// Checks every coordinator. Returns the report of the first whose ledger is usable.
pub(crate) async fn coordinators(
    member: &CharterMember,
    findings: &mut Findings,
) -> Option<HealthReport> {
    let mut usable = None;
    for coordinator in &member.charter.coordinators {
        let report = check_coordinator(member, coordinator, findings).await;
        usable = usable.or(report.filter(|report| report.ledger_error.is_none()));
    }
    let report = usable?;
    let is_site = member.charter.site_using(&member.identity.public()).is_some();
    super::ledger_copy::copies(&report, is_site, findings);
    match (report.freeze, &report.freeze_error) {
        (Some(FreezeSummary { digest, variants }), None) => {
            findings.ok("freeze", format!("{digest:.12} holds {variants} variants"))
        }
        (Some(FreezeSummary { digest, .. }), Some(error)) => findings.warn(
            "freeze",
            format!("{digest:.12} cannot be used now: {error}"),
            "if that lasts, an analyst runs `cofit freeze`, or an approver if the sites or their \
             genotypes have changed",
        ),
        (None, _) => findings.warn("freeze", "there is none yet", "an analyst runs `cofit freeze`"),
    }
    Some(report)
}

/// Fetches one coordinator's health report, and records what it says.
async fn check_coordinator(
    member @ CharterMember { charter, identity, proxy }: &CharterMember,
    coordinator @ Coordinator { name, address, .. }: &Coordinator,
    findings: &mut Findings,
) -> Option<HealthReport> {
    let peer = DialTarget {
        role: "coordinator",
        address,
        keys: charter.coordinator_keys(coordinator),
        proxy: proxy.clone(),
        key_mismatch_remedy: COMPARE_CHARTERS,
        charter: Some(charter),
    };
    let asked = SystemTime::now();
    let mut link = peer.dial(identity, findings).await?;
    let report: HealthReport =
        peer.require_handshake(request_health(&mut link, charter.root()).await, findings)?;
    clock(name, report.clock, [asked, SystemTime::now()], findings);
    match &report.ledger_error {
        None => findings
            .ok("coordinator", format!("{name} at {address} belongs to the same consortium")),
        Some(_) if report.is_standby && !report.is_ledger_invalid => {
            findings.ok("coordinator", format!("{name} at {address} is a standby"))
        }
        Some(error) if report.is_ledger_invalid => findings.fail(
            "coordinator",
            format!("{name} takes no scans: {error}"),
            "see docs/backups.md",
        ),
        Some(error) => findings.warn(
            "coordinator",
            format!("{name} belongs to the same consortium, but takes no scans yet: {error}"),
            "once every gateway runs, tell the coordinator's operator",
        ),
    }
    let unknown = &report.sites_with_unknown_key;
    if !unknown.is_empty() {
        findings.warn(
            "site",
            format!("{name} turns away gateways that claim to be {unknown}, whose keys its charter lacks"),
            "if those sites confirm that they have new keys, give the coordinator the edition that \
             lists them, as after a restore from an old backup",
        );
    }
    let others = report.sites.iter().filter(|health| !unknown.contains(&health.name));
    others.for_each(|health| site(name, health, findings));
    if report.ledger_error.is_none() && !report.sites_without_log.is_empty() {
        findings.warn(
            "ledger",
            format!("these sites lack some of the ledger's log: {}", report.sites_without_log),
            "they catch up by themselves while their gateways run",
        );
    }
    branches(name, &report, charter.user_of(&identity.public()), findings);
    if let Some(("coordinator", asker)) = charter.user_of(&identity.public())
        && !has_published(&report, charter)
    {
        require_edition(member, &peer, (asker != name).then_some(name), findings).await;
    }
    Some(report)
}

/// Returns whether half of the sites have stored the newest edition of `charter`.
fn has_published(report: &HealthReport, charter: &CharterChain) -> bool {
    // A standby cannot tell, and the leader is asked too.
    let count = if report.is_standby { usize::MAX } else { report.published_editions.max(1) };
    let mut published = report.editions.iter().take(count);
    published.any(|edition| *edition == charter.fingerprint())
}

/// Fails unless a running coordinator soon uses the edition in this coordinator's charter file.
/// `other` is its name, unless it is this coordinator itself.
async fn require_edition(
    CharterMember { charter, identity, .. }: &CharterMember,
    peer: &DialTarget<'_>,
    other: Option<&String>,
    findings: &mut Findings,
) -> Option<()> {
    let mut is_used = false;
    for _ in 0..MAX_EDITION_TRIES {
        tokio::time::sleep(EDITION_RETRY_PAUSE).await;
        let mut link = peer.dial(identity, findings).await?;
        let report: HealthReport =
            peer.require_handshake(request_health(&mut link, charter.root()).await, findings)?;
        if has_published(&report, charter) {
            return Some(());
        }
        is_used = report.editions.contains(&charter.fingerprint());
    }
    match other {
        _ if is_used => findings.warn(
            "charter",
            "this edition is in effect, but too few sites have stored it to outlast a lost disk",
            "start the gateways of at least half of the sites, both before and after this edition",
        ),
        Some(name) => findings.fail(
            "charter",
            format!("{name} lacks this edition, so its revocations may have no effect there"),
            format!(
                "start this coordinator, and let {name} open TCP to it; or repeat each missing \
                 revocation with `cofit charter` in the file of {name}, and never replace that \
                 file, which may hold others"
            ),
        ),
        None => findings.fail(
            "charter",
            "the running coordinator has not taken this edition, so its revocations have no effect",
            "let the coordinator's user read the file, and see the coordinator's log",
        ),
    }
    None
}

/// Names the sites that have accepted another branch of the charter. A coordinator fails once they
/// are half of the sites, since it then repeats the revocations of that branch.
fn branches(
    coordinator: &str,
    HealthReport { sites, sites_on_another_branch: diverged, .. }: &HealthReport,
    asker: Option<(&str, &str)>,
    findings: &mut Findings,
) {
    // A site's own files show its branch.
    let Some((role, _)) = asker.filter(|&(role, _)| role != "site" && !diverged.is_empty()) else {
        return;
    };
    let finding = format!(
        "these sites are on another branch than {coordinator}, so no amendment reaches them: {diverged}"
    );
    let remedy = "each one's operator runs `cofit charter accept --gateway FILE --switch-branch`; \
                  until then, add nobody again whom that branch removed";
    if role == "coordinator" && 2 * diverged.len() >= sites.len() {
        findings.fail("charter", finding, remedy)
    } else {
        findings.warn("charter", finding, remedy)
    }
}

/// Compares the coordinator's clock with ours. It was read between our two readings, so a slow
/// connection cannot cause a false warning.
fn clock(
    name: &str,
    theirs: SystemTime,
    [before, after]: [SystemTime; 2],
    findings: &mut Findings,
) {
    let ahead = before.duration_since(theirs).map(|by| (by, "ahead of"));
    match ahead.or_else(|_| theirs.duration_since(after).map(|by| (by, "behind"))) {
        Ok((by, way)) if by > MAX_CLOCK_SKEW => findings.warn(
            "clock",
            format!("{} seconds {way} {name}'s, so logs will not line up", by.as_secs()),
            "turn on NTP at both ends: timedatectl set-ntp true",
        ),
        _ => findings.ok("clock", format!("agrees with {name}'s")),
    }
}

/// Records one site's health as a coordinator sees it.
fn site(coordinator: &str, health: &SiteHealth, findings: &mut Findings) {
    if let Some(role) = health.gateway_role.filter(|_| health.reachable) {
        let serving = format!("{coordinator} is served by the {role} gateway of {}", health.name);
        match health.has_spare_gateway {
            _ if role == cofit_protocol::site::GatewayRole::Standby => findings.warn(
                "site",
                format!("{serving}, which does not count when the ledger needs half of the sites"),
                "start the primary, or make the standby the primary",
            ),
            true => findings.ok("site", format!("{serving}, and the other stands by")),
            false => findings.warn(
                "site",
                format!("{serving}, and the other cannot take over"),
                "start the other gateway, or read its log",
            ),
        }
    }
    if let Some(link) = health.lossy_link {
        findings.warn(
            "network",
            format!("{coordinator} sees that {}", link.describe(&health.name)),
            "have that site's network staff find the loss, and let its gateway open 64 connections \
             to the coordinator",
        );
    }
    let (state, remedy) = match health {
        SiteHealth { has_disk_error: true, .. } => (
            "cannot use its disk",
            "read its gateway's log, and free disk space in its `state_dir` and `history_dir`",
        ),
        SiteHealth { has_duplicate_gateway: true, .. } => (
            "has two gateways that use one key",
            "stop the duplicate gateway, or give each a `role`",
        ),
        SiteHealth { other_protocol: Some(version), name, reachable, .. } if !health.is_ready() => {
            let nodes = if *reachable { "workers" } else { "a gateway" };
            let state = format!(
                "{name} has {nodes} of {}",
                cofit_protocol::analyst::other_release(*version)
            );
            return findings.warn(
                "site",
                format!("{coordinator} sees that {state}"),
                "run one release everywhere; see docs/upgrading.md",
            );
        }
        SiteHealth { reachable: false, .. } => {
            ("is not connected", "start its gateway, or read that gateway's log")
        }
        SiteHealth { worker_threads: 0, .. } => {
            ("lacks workers", "start workers that between them can read every chunk of its store")
        }
        SiteHealth { is_catching_up: true, .. } => (
            "is catching up with the results that it keeps",
            "wait before you empty another site's disk",
        ),
        SiteHealth { name, worker_threads, .. } => {
            let threads = format!("worker threads: {worker_threads}");
            return findings.ok("site", format!("{coordinator} sees {name} ready; {threads}"));
        }
    };
    findings.warn("site", format!("{coordinator} sees that {} {state}", health.name), remedy);
}
