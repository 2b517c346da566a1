//! Gives jobs the site's phenotypes and withdrawals as the files have them now, or a reason to wait.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cofit_core::defence::Defence;
use cofit_core::{Analysis, Digest, SiteWarning};
use cofit_phenotypes::{
    GenotypedSamples, PhenotypeFiles, PhenotypeTable, Reader, ResolvedModel, TableError,
    WithdrawalCopy, WithdrawalList, Withdrawn,
};
use cofit_protocol::ScanId;
use cofit_protocol::site::{GatewayRole, StoppedScans};

use super::decline::DeclineReason;
use super::ledger_withdrawals::OpenedCopy;
use super::withdrawn_scans::Sweeper;
use super::worker_pool::SiteManifest;
use super::{Gateway, GatewayState, standby_erasure};
use crate::Consents;
use crate::blocking::run_blocking;

/// How often an idle gateway reads the withdrawal list, so that it remembers an entry even if no
/// scan runs while the entry is there. Jobs read the list themselves.
pub(super) const WITHDRAWAL_POLL_PERIOD: Duration = Duration::from_secs(1);

/// The files that the site's staff edit while the gateway runs.
pub(super) struct InputFiles {
    pub phenotypes: PhenotypeFiles,
    pub withdrawals: WithdrawalList,
}

/// What those files held at one moment.
pub(super) struct Inputs {
    pub table: Arc<PhenotypeTable>,
    pub withdrawn: Arc<Withdrawn>,
}

impl InputFiles {
    pub(super) fn new(settings: &Gateway) -> Self {
        let Gateway { phenotypes, withdrawn, history_dir, state_dir, .. } = settings;
        let key = Digest::of("cofit decisions key", &settings.history_secret());
        let reader = match settings.role {
            None => Reader::Only,
            Some(GatewayRole::Primary) => Reader::Primary,
            Some(GatewayRole::Standby) => Reader::Standby,
        };
        let list = WithdrawalList::new(withdrawn.as_deref(), phenotypes, history_dir, state_dir);
        Self {
            phenotypes: PhenotypeFiles::new(phenotypes, history_dir, state_dir)
                .read_by(reader, key),
            withdrawals: if reader == Reader::Only { list } else { list.shared(key) },
        }
    }

    /// Returns a digest of all that the site's columns are computed from, apart from its genotypes.
    pub(super) fn digest(&self) -> Result<Digest, TableError> {
        Ok(Digest::of(
            "cofit site's data",
            &(
                self.phenotypes.digest()?,
                self.phenotypes.offsets_digest()?,
                self.withdrawals.digest()?,
            ),
        ))
    }
}

impl GatewayState {
    /// Reads the phenotypes and the withdrawals, which blocks the thread. It declines, until its
    /// operator has acted, if a file is unreadable or is not whole.
    pub(super) fn inputs(&self, manifest: &SiteManifest) -> Result<Inputs, DeclineReason> {
        let withdrawn = self.withdrawn(manifest)?;
        let _read = self.reads.begin();
        let table = self.input_files.phenotypes.read(cohort(manifest), &withdrawn.flags);
        let table = table.map_err(|error| format!("its phenotypes cannot be used yet: {error}"))?;
        table.set_scores(super::scores::source(self, manifest));
        Ok(Inputs { table, withdrawn })
    }

    /// Reads the withdrawal list, and returns who is on it or ever was. It declines while the list is
    /// unreadable or in doubt.
    pub(super) fn withdrawn(
        &self,
        manifest: &SiteManifest,
    ) -> Result<Arc<Withdrawn>, DeclineReason> {
        let _read = self.reads.begin();
        self.input_files.withdrawals.read(cohort(manifest)).map_err(unknown_withdrawals)
    }

    /// Does what [`Self::withdrawn`] does, and returns the result in a form that checks many scans
    /// quickly.
    pub(super) fn withdrawn_samples(
        &self,
        manifest: &SiteManifest,
    ) -> Result<WithdrawnSamples, DeclineReason> {
        let flags = &self.withdrawn(manifest)?.flags;
        Ok(WithdrawnSamples((0..flags.len()).filter(|&sample| flags[sample]).collect()))
    }

    fn last_withdrawal(&self) -> Result<u32, DeclineReason> {
        match self.pool.known_manifest() {
            Some(manifest) => Ok(self.withdrawn(&manifest)?.last_edit),
            None => self.input_files.withdrawals.refresh().map_err(unknown_withdrawals),
        }
    }

    /// Takes in the ledger's `copy` of the withdrawals. Returns the result of [`last_withdrawal`], and
    /// what the copy lacks. It also declines while a part of the copy is unreadable, and after each of the
    /// ledger's `losses`, until the operator has confirmed the list. This blocks the thread.
    ///
    /// `is_following` says whether the link that showed `copy` has had one taken in before.
    pub(super) fn compare_withdrawals(
        &self,
        OpenedCopy { copy, unreadable, .. }: &OpenedCopy,
        losses: &BTreeSet<Digest>,
        is_following: &AtomicBool,
    ) -> (Result<u32, DeclineReason>, Option<WithdrawalCopy>) {
        let (list, _read) = (&self.input_files.withdrawals, self.reads.begin());
        match list.restore(copy, !is_following.load(Ordering::SeqCst)) {
            Err(error) => return (Err(unknown_withdrawals(error)), None),
            Ok(0) => {}
            Ok(restored) => tracing::warn!(
                "the ledger had {restored} withdrawals that this site had lost, or had forgotten \
                 without the ledger's knowledge, and they are obeyed again; run `cofit withdrawals \
                 review`, and if its disk was restored, check that the withdrawal list is complete"
            ),
        }
        is_following.store(true, Ordering::SeqCst);
        let status = list.copy_status();
        let is_complete = status.note_unreadable(unreadable).and(status.note_losses(losses));
        let last_edit = is_complete.map_err(unknown_withdrawals).and(self.last_withdrawal());
        // Only an operator's command needs the receipt, and that says if none comes.
        list.write_receipt(copy).ok();
        (last_edit, list.lacking_in(copy))
    }

    /// Reads the withdrawal list, and applies [`WithdrawnSamples::check_consent`].
    pub(super) fn check_consent(
        &self,
        manifest: &SiteManifest,
        analysed: &[bool],
    ) -> Result<(), DeclineReason> {
        self.withdrawn_samples(manifest)?.check_consent(analysed)
    }
}

/// The indices of the samples that have withdrawn.
pub(super) struct WithdrawnSamples(pub Vec<usize>);

impl WithdrawnSamples {
    /// Stops a scan for good if one of its `analysed` samples has withdrawn. All of a scan's rows
    /// describe the same people, so it cannot continue without that one.
    pub(super) fn check_consent(&self, analysed: &[bool]) -> Result<(), DeclineReason> {
        let is_affected = self.0.iter().any(|&sample| analysed.get(sample) == Some(&true));
        if is_affected && Defence::Withdrawals.is_enabled() {
            return Err(DeclineReason::Permanent(StoppedScans::REASON.into()));
        }
        Ok(())
    }
}

impl Inputs {
    /// Checks the values in the columns of `analysis`. It logs a problem with its line, and
    /// returns the text that may leave the site.
    pub(super) fn report_value_problem(
        &self,
        manifest: &SiteManifest,
        analysis: &Analysis,
    ) -> Option<String> {
        let samples = self.withdrawn.without_values(&manifest.samples, 0);
        let problem = self.table.value_problem(&samples, analysis)?;
        tracing::warn!("a scan fails at this site: {}", problem.for_log());
        Some(problem.to_string())
    }

    /// Returns the site's warnings about these files.
    pub(super) fn warnings(&self, manifest: &SiteManifest) -> Vec<SiteWarning> {
        let mut warnings = self.table.warnings(&manifest.samples, &self.withdrawn.flags);
        warnings.extend(self.withdrawn.warning.clone());
        warnings
    }

    /// Writes to the gateway's log how many samples a scan leaves out for each reason, and the
    /// notices that its analyst gets.
    pub(super) fn log_left_out(
        &self,
        scan: &ScanId,
        manifest: &SiteManifest,
        model: &ResolvedModel,
    ) {
        model.notices().iter().for_each(|notice| tracing::info!(%scan, "notice: {notice}"));
        let (samples, withdrawn) = (&manifest.samples, &self.withdrawn.flags);
        let counts = cofit_phenotypes::count_left_out(&self.table, samples, model, withdrawn);
        let counts = counts.into_iter().flatten().filter(|&(_, count)| count > 0);
        let counts: Vec<_> = counts.map(|(reason, count)| format!("{count} {reason}")).collect();
        if !counts.is_empty() {
            tracing::info!(%scan, "left out of {} people: {}", samples.len(), counts.join(", "));
        }
    }
}

fn cohort(manifest: &SiteManifest) -> GenotypedSamples<'_> {
    GenotypedSamples {
        digest: manifest.digest_with_fids,
        samples: &manifest.samples,
        families: &manifest.family_ids,
    }
}

fn unknown_withdrawals(error: TableError) -> DeclineReason {
    format!("it cannot tell who has withdrawn: {error}").into()
}

/// Reads the withdrawal list, and returns the number of the last edit that added to it. It declines
/// while the list is unreadable or in doubt.
pub(super) async fn last_withdrawal(site: &Arc<GatewayState>) -> Result<u32, DeclineReason> {
    let site = site.clone();
    run_blocking(move || site.last_withdrawal()).await
}

/// Returns a digest that changes with any file or setting that a job may read. It reads no large file.
pub(super) async fn stamp(site: &Arc<GatewayState>) -> Digest {
    let site = site.clone();
    run_blocking(move || {
        let (InputFiles { phenotypes, withdrawals }, own) = (&site.input_files, &site.settings);
        let _read = site.reads.begin();
        let paths = phenotypes.paths().into_iter().chain(Consents::new(&own.history_dir).answers());
        let stamps = BTreeMap::from_iter(paths.map(|path| {
            let stamp = path.metadata().ok().map(|it| (it.len(), it.ctime(), it.ctime_nsec()));
            (path.into_os_string(), stamp)
        }));
        let settings = (&own.allowed_columns, own.delegates_consent, own.allows_founder_variants);
        let (genotypes, withdrawn) =
            (site.pool.known_manifest().map(|it| it.digest_with_fids), withdrawals.digest().ok());
        Digest::of("cofit site's inputs", &(stamps, genotypes, withdrawn, settings))
    })
    .await
}

/// Reads the phenotypes once the genotypes are known, so that the site knows whom they list before
/// anybody can cut the file short. It then keeps mending that record, and never returns.
pub(super) async fn keep_record(site: Arc<GatewayState>) {
    let manifest = site.pool.manifest().await;
    let reader = site.clone();
    let read = move || reader.inputs(&manifest).map(|inputs| inputs.warnings(&manifest));
    match run_blocking(read).await {
        Ok(warnings) => warnings.iter().for_each(|warning| tracing::warn!("{warning}")),
        Err(reason) => tracing::warn!("scans will wait for this site, because {reason}"),
    }
    loop {
        tokio::time::sleep(crate::CHECK_INTERVAL).await;
        let site = site.clone();
        // The check of the ledger's copy reports a failure of this disk.
        run_blocking(move || site.input_files.phenotypes.mend_record()).await.ok();
    }
}

/// Reads the withdrawal list again and again, for ever, and deletes the columns that it affects.
/// It also frees a large table of phenotypes once that is idle.
///
/// Workers hear of every new entry, and of every doubt about the list, even before the site knows whom it
/// concerns. They lose only time by dropping their spares.
pub(super) async fn watch_withdrawals(site: Arc<GatewayState>) {
    let (mut last_error, mut sweeper) = (None, Sweeper::default());
    loop {
        let error = last_withdrawal(&site).await.err();
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            tracing::warn!("scans will wait for this site, because {error}");
        }
        let (swept, is_in_doubt) = (site.clone(), error.is_some());
        last_error = error;
        let sweep = move || {
            let entries = swept.input_files.withdrawals.last_digest();
            swept.pool.note_withdrawals(Digest::of("cofit list's state", &(entries, is_in_doubt)));
            if swept.settings.role.is_some() {
                let has_files = swept.settings.phenotypes.is_file()
                    && swept.input_files.withdrawals.refresh().is_ok();
                swept.pairing.has_files.store(has_files, Ordering::SeqCst);
            }
            if standby_erasure::is_idle_standby(&swept) {
                standby_erasure::erase_caches(&swept);
            } else if standby_erasure::new_rebuild(&swept).is_some()
                && let Some(history) = swept.history.lock_if_idle()
            {
                standby_erasure::follow_rebuild(&swept, &history);
            }
            sweeper.sweep(&swept);
            swept.input_files.phenotypes.free_idle_table();
            sweeper
        };
        sweeper = run_blocking(sweep).await;
        tokio::time::sleep(WITHDRAWAL_POLL_PERIOD).await;
    }
}
