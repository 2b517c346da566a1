//! Has a running node follow its charter file and its key file, so that neither needs a restart.
//!
//! Putting a later edition in the charter file is how an operator accepts it. A file that does not
//! descend from the edition in use is not adopted, so no revocation is undone by accident. A
//! coordinator still makes the revocations of such a file, and then sets it aside.

use std::io;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cofit_coordinator::Coordinator;
use cofit_core::{SiteSet, durable};
use cofit_masking::{Identity, PublicKey};
use cofit_protocol::{Charter, CharterChain};
use cofit_site::gateway::Membership;
use cofit_transport::{Dial, HandshakeObserver, Link, Live, ProxyRules, TlsDialer};
use futures::future::BoxFuture;

use crate::charter::file;
use crate::config::{CoordinatorConfig, GatewayConfig, Loaded, WorkerConfig, read_charter};
use crate::outgoing_key::{ObservedDialer, OutgoingKey};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A disk that has held up a poll for this long counts as hung.
const MAX_POLL_TIME: Duration = Duration::from_secs(5);

/// A node's files, and the values that follow them.
pub(crate) struct NodeFiles {
    charter_path: PathBuf,
    key_path: PathBuf,
    pub charter: Live<CharterChain>,
    /// The key in use. It follows the key file once all sites know the new key.
    pub identity: Live<Identity>,
    /// The key in the key file, which a gateway shows to its workers at once.
    pub installed_identity: Live<Identity>,
    /// The copy of the key in use, while the key file has another. A custodian needs none.
    outgoing: Option<OutgoingKey>,
    /// The charter file's text when it was last read, and what it held.
    on_disk: (String, CharterChain),
    proposals: Option<Proposals>,
    /// The running coordinator, if these are its files.
    coordinator: Option<Arc<Coordinator>>,
    /// The charter that a coordinator last kept beside its file, or a gateway in its `history_dir`.
    remembered: Option<Arc<CharterChain>>,
    /// Exists while the charter that a coordinator has kept has every endorsement.
    announcement: Option<UnixDatagram>,
}

/// What a gateway does with the editions that coordinators show it.
struct Proposals {
    newest: Live<CharterChain>,
    path: PathBuf,
    /// A copy of the accepted charter with its endorsements, which outlives an emptied `state_dir`.
    endorsed_path: PathBuf,
    saved: Arc<CharterChain>,
    accept_approved: bool,
}

/// Returns the file in which a gateway keeps the newest charter that a coordinator has shown it.
pub(crate) fn proposal_path(config: &Loaded<GatewayConfig>) -> PathBuf {
    config.path(&config.settings.state_dir).join("proposed-charter.toml")
}

impl NodeFiles {
    /// Reads the charter and the key that a coordinator's or custodian's settings name.
    pub(crate) fn read<T>(config: &Loaded<T>, charter: &Path, key: &Path) -> Result<Self> {
        let membership = Membership::new(&*config.charter(charter)?, config.identity(key)?);
        Ok(Self::new(config.path(charter), config.path(key), &membership))
    }

    /// Reads a coordinator's files.
    pub(crate) fn of_coordinator(config: &Loaded<CoordinatorConfig>) -> Result<Self> {
        let files = Self::read(config, &config.settings.charter, &config.settings.key)?;
        // The endorsements say which of its own keys are in use.
        if let Some(kept) = file::latest(&files.charter_path) {
            files.charter.update(|own| own.with_endorsements_of(&kept));
        }
        let folder = durable::folder_of(&files.charter_path).to_owned();
        Ok(files.resuming_rotation(&folder))
    }

    /// Names the coordinator whose files these are. Call it before [`Self::follow`].
    pub(crate) fn used_by(self, coordinator: Arc<Coordinator>) -> Self {
        Self { coordinator: Some(coordinator), ..self }
    }

    /// Follows a gateway's files, and handles the amendments that are proposed to it.
    pub(crate) fn of_gateway(config: &Loaded<GatewayConfig>, membership: &Membership) -> Self {
        let GatewayConfig { charter, key, accept_approved_amendments, .. } = &config.settings;
        let path = proposal_path(config);
        let history_dir = config.path(&config.settings.history_dir);
        let endorsed_path = history_dir.join("endorsed-charter.toml");
        // The endorsements say which retiring keys are no longer in use.
        for kept in [&path, &endorsed_path].into_iter().flat_map(|path| read_charter(path)) {
            membership.charter.update(|accepted| accepted.with_endorsements_of(&kept));
        }
        let (newest, saved) = (membership.proposed.clone(), membership.proposed.get());
        let accept_approved = *accept_approved_amendments;
        let proposals = Some(Proposals { newest, path, endorsed_path, saved, accept_approved });
        Self { proposals, ..Self::new(config.path(charter), config.path(key), membership) }
            .resuming_rotation(&history_dir)
    }

    fn resuming_rotation(self, folder: &Path) -> Self {
        let outgoing =
            OutgoingKey::resume(folder, &self.key_path, &self.identity, &self.charter.get());
        Self { outgoing: Some(outgoing), ..self }
    }

    /// Returns a dialer that presents the key in use.
    pub(crate) fn dialer(&self, proxy: ProxyRules) -> Arc<dyn Dial> {
        let dialer = TlsDialer::new(self.identity.clone()).with_proxy(proxy).striped();
        Arc::new(ObservedDialer(dialer, self.observer()))
    }

    /// Returns what must be shown the handshakes in which the key in use was presented.
    pub(crate) fn observer(&self) -> HandshakeObserver {
        self.outgoing
            .as_ref()
            .map_or(Arc::new(|_| ()), |outgoing| outgoing.observer(self.charter.clone()))
    }

    fn new(charter_path: PathBuf, key_path: PathBuf, membership: &Membership) -> Self {
        Self {
            charter_path,
            key_path,
            charter: membership.charter.clone(),
            identity: membership.identity.clone(),
            installed_identity: Identity::clone(&membership.identity.get()).into(),
            on_disk: (String::new(), CharterChain::clone(&membership.charter.get())),
            outgoing: None,
            proposals: None,
            coordinator: None,
            remembered: None,
            announcement: None,
        }
    }

    /// Follows the files for as long as the process runs. It has a thread of its own, so that a
    /// slow disk delays nothing else.
    ///
    /// The returned function reads the charter file at once, unless the disk is hung.
    pub(crate) fn follow(self) -> impl Fn() + Send + Sync + 'static {
        let files = Arc::new(Mutex::new(self));
        let last_poll = Arc::new(Mutex::new(Instant::now()));
        let (shared, polled) = (files.clone(), last_poll.clone());
        std::thread::spawn(move || {
            let mut last_problems = Vec::new();
            loop {
                let results = {
                    let mut files = shared.lock().expect("no holder panicked");
                    [
                        files.follow_charter(),
                        files.remember_charter(),
                        files.remember_endorsements(),
                        files.follow_proposal(),
                        files.follow_key(),
                    ]
                };
                let problems: Vec<_> =
                    results.into_iter().filter_map(Result::err).map(|e| format!("{e:#}")).collect();
                for problem in problems.iter().filter(|problem| !last_problems.contains(*problem)) {
                    tracing::warn!("{problem}");
                }
                last_problems = problems;
                *polled.lock().expect("no holder panicked") = Instant::now();
                std::thread::sleep(POLL_INTERVAL);
            }
        });
        move || {
            while files.try_lock().map(|mut files| files.follow_charter()).is_err()
                && last_poll.lock().expect("no holder panicked").elapsed() < MAX_POLL_TIME
            {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }

    fn follow_charter(&mut self) -> Result<()> {
        let known = self.charter.get();
        let text = std::fs::read_to_string(&self.charter_path).ok();
        if text.as_ref() != Some(&self.on_disk.0) {
            let file = read_charter(&self.charter_path)?;
            self.charter.update(|own| own.merged_with(&file));
            if file.extends(&known) {
                tracing::info!(fingerprint = %file.fingerprint(), "took a new edition of the charter");
            }
            self.on_disk = (text.unwrap_or_default(), file);
        }
        let file = &self.on_disk.1;
        if known.extends(file) {
            return file::update(&self.charter_path, |now| Ok(now.merged_with(&known)));
        }
        if self.coordinator.is_some() && file.diverges_from(&known) {
            return self.set_aside_branch();
        }
        ensure!(
            file.includes(&known),
            "{} does not descend from the charter in use, {:?}, and is ignored; change a charter \
             only with `cofit charter`, starting from its newest edition",
            self.charter_path.display(),
            known.fingerprint()
        );
        Ok(())
    }

    /// Makes the revocations of a file that diverges from the charter in use, and replaces the file.
    fn set_aside_branch(&self) -> Result<()> {
        let aside = file::diverged_path(&self.charter_path);
        file::update(&self.charter_path, |branch| {
            if !branch.diverges_from(&self.charter.get()) {
                return Ok(branch.clone());
            }
            self.charter.update(|own| own.with_revocations_of(branch));
            file::write(&aside, branch)?;
            tracing::error!(
                "{} was made by amending an old edition, and is now {}. Only its revocations are \
                 made again in the charter in use, as far as that allows; see `cofit doctor`",
                self.charter_path.display(),
                aside.display()
            );
            for member in self.charter.get().keys_revoked_by(branch) {
                tracing::error!("the key of {member} could not be revoked; amend the charter");
            }
            Ok(CharterChain::clone(&self.charter.get()))
        })
    }

    /// Keeps a coordinator's charter beside its file, for the commands that amend that file.
    fn remember_charter(&mut self) -> Result<()> {
        let Some(coordinator) = &self.coordinator else { return Ok(()) };
        let (has_read_log, known) = (coordinator.has_sites_log(), self.charter.get());
        // A first edition has no endorsements. A write that fails withdraws the announcement too.
        let is_complete = has_read_log || known.editions().len() == 1;
        let mut announcement = self.announcement.take().filter(|_| is_complete);
        if self.on_disk.1.fingerprint() == known.fingerprint() {
            if self.remembered.as_ref() != Some(&known)
                || !file::latest_path(&self.charter_path).exists()
            {
                file::remember(&self.charter_path, &known)?;
                self.remembered = Some(known);
            }
            if is_complete && announcement.is_none() {
                announcement = crate::presence::announce_endorsements(&self.charter_path);
            }
        }
        self.announcement = announcement;
        Ok(())
    }

    /// Keeps the endorsements that a gateway has seen, so that it never trusts a retired key again.
    fn remember_endorsements(&mut self) -> Result<()> {
        let Some(Proposals { endorsed_path, .. }) = &self.proposals else { return Ok(()) };
        let known = self.charter.get();
        if known.editions().len() > 1 && self.remembered.as_ref() != Some(&known) {
            let kept = read_charter(endorsed_path).ok();
            let both = known.merged_with(kept.as_ref().unwrap_or(&known));
            if kept.as_ref() != Some(&both) {
                file::write(endorsed_path, &both)?;
            }
            self.remembered = Some(known);
        }
        Ok(())
    }

    fn follow_proposal(&mut self) -> Result<()> {
        let Some(proposals) = &mut self.proposals else { return Ok(()) };
        let (proposed, accepted) = (proposals.newest.get(), self.charter.get());
        if proposed != proposals.saved {
            file::write(&proposals.path, &proposed.with_endorsements_of(&accepted))?;
            proposals.saved = proposed.clone();
        }
        ensure!(
            !proposed.diverges_from(&accepted),
            "a coordinator's charter is on another branch than this site's; read it with \
             `cofit charter accept --gateway FILE --switch-branch`"
        );
        if !proposed.extends(&accepted) {
            return Ok(());
        }
        let approved = accepted.following_approvers(&proposed);
        ensure!(
            proposals.accept_approved && approved.extends(&accepted),
            "a coordinator proposes charter {:?}; read it with `cofit charter accept --gateway FILE`",
            proposed.fingerprint()
        );
        // The next poll reads the file, so an edition is on disk before it is endorsed.
        file::update_at_site(&self.charter_path, |now| Ok(now.merged_with(&approved)))
    }

    fn follow_key(&mut self) -> Result<()> {
        let (installed, in_use) = (Identity::load(&self.key_path)?, self.identity.get());
        let (new, old) = (installed.public(), in_use.public());
        if new == old {
            return self.outgoing.as_mut().map_or(Ok(()), |outgoing| outgoing.delete(&installed));
        }
        ensure!(
            self.proposals.is_none() || installed.is_rotation_of(&in_use),
            "the key in {} was not made by `cofit key rotate`; restart the gateway to use it",
            self.key_path.display()
        );
        if self.installed_identity.get().public() != new {
            self.installed_identity.set(installed.clone());
        }
        let is_stale = self.outgoing.as_ref().is_some_and(|outgoing| outgoing.is_stale(old))
            && self.charter.get().holder_of(&new).is_some();
        if !is_stale && let Err(why_not) = self.check_switch(old, new) {
            self.outgoing.as_mut().map_or(Ok(()), |outgoing| outgoing.keep(&in_use, &installed))?;
            return Err(why_not);
        }
        let deleted = self.outgoing.as_mut().map_or(Ok(()), |outgoing| outgoing.delete(&installed));
        tracing::info!(key = %new, "switched to the new key");
        self.identity.set(installed);
        // An edition that came before this endorsement would take the key for one that was never used.
        self.coordinator.iter().for_each(|it| it.endorse_newest_edition());
        deleted
    }

    /// Fails while the `old` key must stay in use.
    fn check_switch(&self, old: PublicKey, new: PublicKey) -> Result<()> {
        let charter = self.charter.get();
        // A member's name can change too, so the two keys are compared where they are closest.
        let editions = || charter.editions().iter().map(|edition| &edition.charter);
        let previous = editions().rev().find_map(|edition| edition.holder_of(&old));
        let first_holder = editions().find_map(|edition| edition.holder_of(&new));
        let holder = charter.holder_of(&new);
        let is_own = previous.is_none()
            || [holder, first_holder].contains(&previous)
            || charter.user_of(&old) == holder;
        ensure!(
            holder.is_some() && is_own,
            "the old key stays in use until the charter lists the new one, {new}"
        );
        // A site that has accepted a later edition than this node has signed only that one.
        let lists_key = |edition: &Charter| edition.holder_of(&new).is_some();
        let shown = self.proposals.as_ref().map(|p| charter.merged_with(&p.newest.get()));
        let behind_there = shown.as_ref().unwrap_or(&charter).sites_behind(lists_key);
        let behind: SiteSet =
            charter.sites_behind(lists_key).intersection(&behind_there).cloned().collect();
        if charter.user_of(&old).is_none() {
            return Ok(());
        }
        ensure!(
            behind.is_empty(),
            "the old key stays in use until these sites have accepted the new one: {behind}"
        );
        ensure!(
            !self.coordinator.as_ref().is_some_and(|it| it.may_need_removed_sites()),
            "the old key stays in use until the ledger has published the removal of sites; keep \
             their gateways running"
        );
        Ok(())
    }
}

/// Dials a worker's gateway. It reads `gateway_key` from the settings file each time, so that the
/// site can rotate its key without restarting its workers.
///
/// If the site has a standby gateway, every other attempt goes there. Only the one that serves keeps a worker.
pub(crate) struct GatewayDialer {
    tls: TlsDialer,
    settings_path: PathBuf,
    is_standby_next: AtomicBool,
}

impl GatewayDialer {
    pub(crate) fn new(tls: TlsDialer, settings_path: PathBuf) -> Self {
        Self { tls, settings_path, is_standby_next: AtomicBool::new(false) }
    }
}

impl Dial for GatewayDialer {
    fn dial(&self, address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        let Ok(config) = Loaded::<WorkerConfig>::read(&self.settings_path) else {
            return self.tls.dial(address, peer);
        };
        let WorkerConfig { gateway, standby_gateway, gateway_key, .. } = &config.settings;
        // An imputing worker also dials another address, which has no standby.
        let is_standbys_turn = address == gateway && self.is_standby_next.fetch_not(Relaxed);
        let standby = standby_gateway.as_deref().filter(|_| is_standbys_turn);
        self.tls.dial(standby.unwrap_or(address), *gateway_key)
    }
}
