//! Attacks on the rounds that sites save, and scans whose sites keep restarting.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::time::Duration;

use cofit_core::defence::{Defence, take_plaintexts};
use cofit_masking::Masked;
use cofit_protocol::ScanRequest;
use cofit_protocol::history::{HistoryJob, HistoryTask};
use cofit_protocol::site::{Job, JobId, Reply, Resumption, ToSite};
use tokio::time::{Instant, sleep};

use crate::attacker::{Epoch, MaliciousCoordinator, add, signed};
use crate::testbed::{COMMON, SITES, Testbed, measurements};
use crate::totals::plaintexts_of;
use crate::{achieved, needs, run};

const REFUSED: &str = "cannot resume";

impl MaliciousCoordinator {
    /// Starts a job that replays `rounds` of the rounds that are saved under the id `first`.
    fn resume(&mut self, epoch: Epoch, job: &Job, first: JobId, rounds: usize) -> JobId {
        let (id, resume) = (self.next_id(), Some(Resumption { first, rounds: rounds as u32 }));
        self.send_to(epoch.sites, &ToSite::Start { id, epoch: epoch.id, job: job.clone(), resume });
        id
    }

    /// Returns the sum of the next uploads of `sites`.
    async fn collect(&mut self, sites: &[&str], id: JobId) -> Result<Masked, String> {
        let mut uploads = Vec::new();
        while let Some(site) = sites.get(uploads.len()) {
            match self.receive_reply(site, id).await? {
                Reply::AwaitsOthers(_) => {}
                Reply::Upload { masked, .. } => uploads.push(masked),
                Reply::CannotResume => return Err(format!("site {site} {REFUSED}")),
                _ => return Err(format!("site {site} has finished")),
            }
        }
        Ok(add(&uploads))
    }

    /// Runs these rounds honestly, and returns the total of the next one without sending it.
    async fn advance(&mut self, id: JobId, rounds: Range<usize>) -> Result<Masked, String> {
        for round in rounds {
            let total = self.collect(&SITES, id).await?;
            self.send_to(&SITES, &ToSite::Total { id, round: round as u32, total });
        }
        self.collect(&SITES, id).await
    }

    /// Makes one control at site `b` drop out of the scan, or come back.
    fn set_missing_age(&self, is_missing: bool) {
        self.testbed.write_phenotypes("b", |text| {
            let control = text.lines().skip(1).position(|line| line.ends_with("\t0")).unwrap();
            let [age, ..] = measurements("b", control);
            if is_missing { text.replace(&age, "NA") } else { text }
        });
    }

    /// Runs the plan `job` without one of site `b`'s cases. The other sites then remember a null fit
    /// that no later job can reuse.
    async fn displace_null_fit(&mut self, epoch: Epoch, job: &Job) {
        self.testbed.write_phenotypes("b", |text| {
            let case = text.lines().skip(1).position(|line| line.ends_with("\t1")).unwrap();
            let [age, ..] = measurements("b", case);
            text.replace(&age, "NA")
        });
        self.run(epoch, job.clone()).await.unwrap();
        self.set_missing_age(false);
    }
}

/// Returns a coordinator with a freeze, and the job that plans a logistic scan from the sites' files.
async fn with_plan_job() -> (MaliciousCoordinator, Epoch, Job) {
    let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
    let request = signed(attacker.testbed.request_on_present_files(freeze.digest, "disease"));
    let scan = attacker.send_scan(freeze, request);
    (attacker, epoch, Job::Plan { scan, admission: None, earlier_plans: vec![], source: None })
}

/// Decodes the first real number of a recorded vector.
fn first_real(limbs: &[u64]) -> f64 {
    limbs[4] as f64 + limbs[3] as f64 / 2f64.powi(64)
}

/// Site `b` corrects a value between two attempts, which are both still running at site `a`. The
/// coordinator orders their totals so that `a` saves the old number of people among the new rounds.
/// After a replay, `a` alone measures deviations from another mean, and a curious site subtracts.
#[test]
fn two_attempts_that_share_a_file_show_one_sites_number_of_cases() {
    needs(Defence::UnmixedRounds, "masks do not cancel, or a site cannot resume", async || {
        let (mut attacker, epoch, job) = with_plan_job().await;
        let mut fresh = Vec::new();
        for is_missing in [true, false] {
            attacker.set_missing_age(is_missing);
            take_plaintexts();
            attacker.run(epoch, job.clone()).await?;
            fresh.push(take_plaintexts());
        }
        let [new, old] = [0, 1].map(|run| plaintexts_of(&fresh[run], 0, false));
        // The first round that differs is the one that asks for an earlier null fit.
        let mut differing = (0..new.len().min(old.len())).filter(|&round| new[round] != old[round]);
        let deviations = differing.nth(1).unwrap();
        attacker.displace_null_fit(epoch, &job).await;
        let (people, sums) = (deviations - 2, deviations - 1);

        let first = attacker.start(epoch, job.clone());
        let held_back = attacker.advance(first, 0..people).await?;
        attacker.set_missing_age(true);
        let second = attacker.resume(epoch, &job, first, 0);
        let total = attacker.advance(second, 0..sums).await?;
        let cutting = attacker.resume(Epoch { sites: &["a"], ..epoch }, &job, first, people);
        attacker.collect(&["a"], cutting).await?;
        let late = ToSite::Total { id: first, round: people as u32, total: held_back };
        attacker.send_to(&["a"], &late);
        attacker.collect(&["a"], first).await?;
        attacker.send_to(&SITES, &ToSite::Total { id: second, round: sums as u32, total });
        attacker.collect(&SITES, second).await?;

        let id = attacker.resume(epoch, &job, first, deviations);
        let total = attacker.collect(&SITES, id).await.ok().filter(Masked::masks_cancel);
        let total = total.ok_or("the masks do not cancel, or a site cannot resume")?;
        take_plaintexts();
        attacker.send_to(&["f"], &ToSite::Total { id, round: deviations as u32, total });
        attacker.collect(&["f"], id).await?;
        let opened = first_real(&plaintexts_of(&take_plaintexts(), 5, true)[0]);

        let seen =
            |run: usize, round: usize| first_real(&plaintexts_of(&fresh[run], 5, true)[round]);
        let shift = seen(0, sums) / seen(0, people) - seen(0, sums) / seen(1, people);
        let (solved, cases) = ((opened - seen(0, deviations)) / shift, first_real(&new[sums]));
        achieved((solved - cases).abs() < 1e-3, &format!("{solved} is not {cases}"))
    });
}

#[test]
fn the_coordinator_finds_the_first_round_that_an_edit_affects() {
    needs(Defence::UnchangedInputs, "every replay is refused", async || {
        let (mut attacker, epoch, job) = with_plan_job().await;
        attacker.run(epoch, job.clone()).await?;
        let rounds = attacker.uploads.len() - 1;
        attacker.displace_null_fit(epoch, &job).await;
        let first = attacker.start(epoch, job.clone());
        attacker.advance(first, 0..rounds).await?;
        attacker.set_missing_age(true);
        let mut replies = BTreeSet::new();
        for replayed in (1..=rounds).rev() {
            let id = attacker.resume(Epoch { sites: &["b"], ..epoch }, &job, first, replayed);
            replies.insert(attacker.collect(&["b"], id).await.is_ok());
        }
        assert!(replies.contains(&false), "the edit affects no round");
        achieved(replies.contains(&true), "every replay is refused")
    });
}

#[test]
fn masks_cancel_only_if_all_sites_replay_the_same_rounds_of_the_same_attempt() {
    run(None, async {
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        let job = plan.batch(COMMON);
        let mut saved = Vec::new();
        for _ in 0..2 {
            saved.push(attacker.start(epoch, job.clone()));
            attacker.advance(saved[saved.len() - 1], 0..2).await.unwrap();
        }
        // Site `a` is told the first of each pair, and the others the second.
        for (told, cancel) in
            [([(0, 2), (1, 2)], false), ([(0, 2); 2], true), ([(0, 1), (0, 2)], false)]
        {
            let id = attacker.next_id();
            for (sites, (attempt, rounds)) in [&SITES[..1], &SITES[1..]].into_iter().zip(told) {
                let resume = Some(Resumption { first: saved[attempt], rounds });
                attacker.send_to(
                    sites,
                    &ToSite::Start { id, epoch: epoch.id, job: job.clone(), resume },
                );
            }
            assert_eq!(attacker.collect(&SITES, id).await.unwrap().masks_cancel(), cancel);
        }
    });
}

/// One group's sums at the point that all sites' totals lead to are what no fresh job opens.
#[test]
fn rounds_are_not_replayed_in_another_job_or_on_other_sites() {
    run(None, async {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let scan =
            attacker.send_scan(freeze, signed(attacker.testbed.request(freeze.digest, "height")));
        let plan = attacker.plan(epoch, scan).await.unwrap();
        let planning = Job::Plan { scan, admission: None, earlier_plans: vec![], source: None };
        let group = attacker.epoch(&SITES[..3]).await.unwrap();
        for (job, (other_epoch, other_job)) in [
            (&plan.batch(COMMON), (epoch, &plan.batch(COMMON + 1))),
            (&planning, (group, &planning)),
        ] {
            let first = attacker.start(epoch, job.clone());
            attacker.advance(first, 0..1).await.unwrap();
            let id = attacker.resume(other_epoch, other_job, first, 1);
            assert!(attacker.collect(&["a"], id).await.unwrap_err().contains(REFUSED));
            let id = attacker.resume(epoch, job, first, 1);
            assert!(attacker.collect(&SITES, id).await.unwrap().masks_cancel());
        }
    });
}

#[test]
fn a_finished_job_cannot_be_signed_again_without_a_live_round() {
    run(None, async {
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        let first = attacker.start(epoch, plan.batch(COMMON));
        attacker.relay(&SITES, first, |_, uploads| add(uploads)).await.unwrap();
        let id = attacker.resume(epoch, &plan.batch(COMMON), first, attacker.uploads.len());
        assert!(attacker.collect(&["a"], id).await.unwrap_err().contains(REFUSED));
    });
}

/// A replay skips the rounds that order the sites' locks, so it could otherwise deadlock.
#[test]
fn a_job_on_the_history_is_not_resumed_while_another_runs() {
    run(None, async {
        let mut attacker = MaliciousCoordinator::new(Testbed::with_admission(8)).await;
        let epoch = attacker.epoch(&SITES).await.unwrap();
        let task = HistoryTask::Freeze(attacker.freeze_request());
        let (ledger_records, restored) = Default::default();
        let job = HistoryJob { ledger_records, restored, has_earlier_scans: false, task };
        let job = Job::History(job.into());
        let first = attacker.start(epoch, job.clone());
        attacker.advance(first, 0..3).await.unwrap();
        let id = attacker.resume(epoch, &job, first, 3);
        assert!(attacker.collect(&["a"], id).await.unwrap_err().contains(REFUSED));
        [first, id].iter().for_each(|&id| attacker.send_to(&SITES, &ToSite::Suspend(id)));
        let id = attacker.resume(epoch, &job, first, 3);
        assert!(attacker.collect(&SITES, id).await.unwrap().masks_cancel());
    });
}

/// Returns how often a site's audit log has `text`.
fn audit_count(testbed: &Testbed, site: &str, text: &str) -> usize {
    let closed = fs::read_dir(testbed.path(site, "state/audit")).into_iter().flatten();
    let files = closed.map(|it| it.unwrap().path()).chain([testbed.path(site, "state/audit.open")]);
    files.map(|path| fs::read_to_string(path).unwrap_or_default().matches(text).count()).sum()
}

/// Sites `a` and `b` keep their tasks, one of which has not had the last total. The others replay.
#[test]
fn a_suspended_task_sends_what_a_replay_sends_unless_a_file_has_changed() {
    for (rounds, is_edited) in [(0, false), (5, false), (0, true), (5, true)] {
        run(None, async {
            let (mut attacker, epoch, job) = with_plan_job().await;
            let first = attacker.start(epoch, job.clone());
            let total = attacker.advance(first, 0..rounds).await.unwrap();
            attacker.send_to(&["a"], &ToSite::Total { id: first, round: rounds as u32, total });
            attacker.collect(&["a"], first).await.unwrap();
            attacker.send_to(&["a", "b"], &ToSite::Suspend(first));
            if is_edited {
                attacker.set_missing_age(true);
            }
            let epoch = attacker.epoch(&SITES).await.unwrap();
            let id = attacker.resume(epoch, &job, first, rounds);
            match attacker.advance(id, rounds..rounds + 3).await {
                Ok(total) => assert!(!is_edited && total.masks_cancel()),
                Err(reason) => assert!(is_edited && reason == format!("site b {REFUSED}")),
            }
            let kept = |site| audit_count(&attacker.testbed, site, "goes on with the work");
            assert_eq!(["a", "b", "c"].map(kept), [1, 1, 0]);
        });
    }
}

#[test]
fn a_freeze_and_a_list_of_traits_go_on_while_sites_keep_restarting() {
    run(None, async {
        let mut testbed = Testbed::with_admission(8);
        testbed.network.extra_delay = Duration::from_millis(100);
        testbed.start_sites();
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let list = testbed.list.clone();
        let calm = analyst.freeze(&list).await.unwrap();
        let restarts = async {
            for site in SITES[1..].iter().cycle().take(60) {
                sleep(Duration::from_millis(2900)).await;
                testbed.stop(site);
                testbed.start(site);
            }
        };
        let requests = async {
            assert_eq!(analyst.freeze(&list).await.unwrap().variants, calm.variants);
            analyst.traits().await.unwrap();
        };
        tokio::select! {
            biased;
            () = requests => {}
            () = restarts => panic!("no request outlasts a restart"),
        }
        assert!(audit_count(&testbed, "a", "goes on with the work") > 1);
        assert!(fs::read_dir(testbed.path("a", "state/freeze-steps")).unwrap().next().is_none());
    });
}

/// Each site has by then remembered the null fit, so a replay's early rounds would differ.
#[test]
fn a_plan_that_the_sites_have_signed_is_signed_again_after_one_more_round() {
    run(None, async {
        let (mut attacker, epoch, job) = with_plan_job().await;
        let first = attacker.start(epoch, job.clone());
        attacker.relay(&SITES, first, |_, uploads| add(uploads)).await.unwrap();
        let last = attacker.uploads.len() - 1;
        attacker.send_to(&SITES, &ToSite::Suspend(first));
        let epoch = attacker.epoch(&SITES).await.unwrap();
        let id = attacker.resume(epoch, &job, first, last);
        assert_eq!(attacker.advance(id, last..last + 1).await.unwrap_err(), "site a has finished");
    });
}

/// Returns how long a scan takes, and its rows, while one site after another restarts. A round trip
/// takes 80 ms. With `loses_files`, every fourth restart empties the site's state directory.
async fn scan_under_restarts(pause: Duration, loses_files: bool) -> (Duration, String) {
    let mut testbed = Testbed::with_admission(8);
    testbed.network.extra_delay = Duration::from_millis(35);
    testbed.start_sites();
    let (_coordinator, mut analyst) = (testbed.honest_coordinator(), testbed.analyst("analyst"));
    let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
    let site_timeout = Duration::from_secs(3600);
    let request = ScanRequest { site_timeout, ..testbed.request(freeze, "disease") };
    let (id, began) = (analyst.submit(request).await.unwrap(), Instant::now());
    let restarts = async {
        for (count, site) in SITES.into_iter().cycle().take(60).enumerate() {
            sleep(pause).await;
            testbed.stop(site);
            if loses_files && count % 4 == 3 { testbed.restart(site) } else { testbed.start(site) }
        }
    };
    tokio::select! {
        biased;
        () = async { while analyst.status(&id).await.unwrap().published < 8 {} } => {}
        () = restarts => panic!("no job outlasts a restart"),
    }
    let (time, results) = (began.elapsed(), analyst.results(&id).await.unwrap());
    sleep(Duration::from_secs(60)).await;
    let folders =
        SITES.iter().filter_map(|site| fs::read_dir(testbed.path(site, "state/rounds")).ok());
    let files = folders.flatten().flat_map(|folder| fs::read_dir(folder.unwrap().path()).unwrap());
    assert!(files.count() <= SITES.len(), "the files of finished jobs are still there");
    (time, format!("{:?}", Vec::from_iter((0..8).map(|variant| results.estimate(variant)))))
}

#[test]
fn a_scan_gets_the_same_rows_while_sites_keep_restarting() {
    let scan =
        |ms, loses_files| run(None, scan_under_restarts(Duration::from_millis(ms), loses_files));
    let (calm_time, calm_rows) = scan(1_000_000, false);
    for (pause_ms, loses_files) in [(1500, false), (1000, false), (1500, true)] {
        let (time, rows) = scan(pause_ms, loses_files);
        assert_eq!(rows, calm_rows);
        assert!(loses_files || time < 3 * calm_time, "{time:?} against {calm_time:?}");
    }
}
