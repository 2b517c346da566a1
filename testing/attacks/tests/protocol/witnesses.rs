//! Scripted sites keep the ledger's log for a real coordinator, truthfully or not.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_client::{Analyst, CoordinatorApi, Error};
use cofit_core::LogEntry;
use cofit_ledger::{Entry, Ledger, MemoryLedger};
use cofit_protocol::analyst::{Reply, Request};
use cofit_protocol::{
    Charter, CharterChain, Coordinator, LedgerGeneration, LossAcceptance, LossDecision, Member,
    Signed,
};
use cofit_transport::{AbortOnDrop, Live, spawn};
use tokio::time::sleep;

use crate::memory::dial;
use crate::run;
use crate::scripted_follower::{self, Disk, ScriptedFollower, caught_up, restarted};
use crate::stalling_ledger::{SLOW_READ, STALL, StallingLedger};
use crate::testbed::{SITES, Testbed, identity, site_set};

/// Time enough for the coordinator to act on every report.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// Time enough for one of two coordinators to take the other's place.
const TAKEOVER_TIME: Duration = Duration::from_secs(90);

/// A coordinator, its ledger, and the scripted sites that are connected to it.
struct Witnessing {
    testbed: Testbed,
    ledger: MemoryLedger,
    /// The same ledger, as the coordinator has it.
    stalling: Arc<StallingLedger>,
    charter: Live<CharterChain>,
    /// The coordinator's task, and then those of the sites.
    tasks: Vec<AbortOnDrop<()>>,
}

fn remembering(signer: &str) -> ScriptedFollower {
    scripted_follower::remembering(signer, &Testbed::without_admission().charter)
}

/// Gives an empty ledger its first entries as soon as it is served, since a coordinator adds none by itself.
async fn begin_ledger(mut analyst: Analyst, ledger: MemoryLedger) {
    analyst.retry_timeout = Duration::ZERO;
    while analyst.known_scans(&cofit_protocol::ScanFilter::All).await.is_err() {
        sleep(Duration::from_millis(200)).await;
    }
    if ledger.head().await.is_ok_and(|head| head.sequence == 0) {
        ledger.append(None, vec![Entry::Document { key: "first".into(), body: vec![] }]).await.ok();
    }
}

impl Witnessing {
    fn start(testbed: Testbed, skipped: &[&str]) -> Self {
        let (stalling, key) = (Arc::new(StallingLedger::default()), identity("coordinator"));
        let (ledger, arrivals) = (stalling.inner.clone(), testbed.network.listen(key.public()));
        let charter = Live::from((*testbed.charter).clone());
        let coordinator =
            cofit_coordinator::Coordinator::new(charter.clone(), key.clone(), stalling.clone())
                .unwrap();
        coordinator.skip_witnesses(site_set(skipped));
        let beginning = spawn(begin_ledger(testbed.analyst("analyst"), ledger.clone()));
        let running = spawn(async move {
            let _beginning = beginning;
            coordinator.run(arrivals).await
        });
        Self { testbed, ledger, stalling, charter, tasks: vec![running] }
    }

    fn new() -> Self {
        Self::start(Testbed::without_admission(), &[])
    }

    /// Connects sites that each start in this state, and returns the last of them.
    async fn connect(
        &mut self,
        sites: &[&str],
        state: ScriptedFollower,
        disk: Disk,
    ) -> Arc<Mutex<ScriptedFollower>> {
        let mut last = None;
        for site in sites {
            let (state, link) =
                (Arc::new(Mutex::new(state.clone())), dial(&self.testbed, site).await);
            self.tasks.push(spawn(scripted_follower::serve(
                last.insert(state).clone(),
                link,
                disk,
            )));
        }
        sleep(SETTLING_TIME).await;
        last.unwrap()
    }

    /// Returns what an analyst is told who asks for the list of scans. The known scans, which need no
    /// confirmation, must be given or refused with it.
    async fn serves(&self) -> Result<(), Error> {
        let known = self.shows_known_scans().await;
        let mut analyst = self.testbed.analyst("analyst");
        analyst.retry_timeout = Duration::ZERO;
        let listed = analyst.list().await.map(drop);
        assert_eq!(known.is_ok(), listed.is_ok(), "{known:?}, but the list is {listed:?}");
        listed
    }

    async fn shows_known_scans(&self) -> Result<(), Error> {
        let mut analyst = self.testbed.analyst("analyst");
        analyst.retry_timeout = Duration::ZERO;
        analyst.known_scans(&cofit_protocol::ScanFilter::All).await.map(drop)
    }

    async fn reports_a_rollback(&self) -> bool {
        matches!(self.serves().await, Err(Error::Rejected(why)) if why.contains("rolled back"))
    }

    /// Returns whether the ledger has entries, and all of them count as witnessed.
    async fn is_witnessed(&self) -> bool {
        let head = self.ledger.head().await.unwrap().sequence;
        head > 0 && self.ledger.witnessed().await.unwrap() == head
    }
}

#[test]
fn any_half_of_the_sites_are_enough_and_fewer_are_not() {
    for first in 0..SITES.len() {
        run(None, async {
            let (mut witnessing, mut sites) = (Witnessing::new(), SITES);
            sites.rotate_left(first);
            witnessing.connect(&sites[..2], caught_up(), Disk::Saves).await;
            witnessing.connect(&sites[3..], caught_up(), Disk::Hangs).await;
            // Only the confirmed list needs the disks of half of the sites.
            assert!(witnessing.shows_known_scans().await.is_ok());
            assert!(!witnessing.is_witnessed().await);
            // This site connects after the position was announced.
            witnessing.connect(&sites[2..3], caught_up(), Disk::Saves).await;
            assert!(witnessing.serves().await.is_ok() && witnessing.is_witnessed().await);
        });
    }
}

#[test]
fn serving_takes_a_majority_that_has_caught_up_or_else_every_site_that_is_not_skipped() {
    for (reporting, state, skipped, serves) in [
        (3, caught_up(), &[][..], false),
        (4, caught_up(), &[], true),
        (5, restarted(), &[], false),
        (6, restarted(), &[], true),
        (5, restarted(), &["f"], true),
        (4, restarted(), &["f"], false),
        (4, restarted(), &["e", "f"], true),
        (3, restarted(), &["d", "e", "f"], false),
    ] {
        run(None, async {
            let mut witnessing = Witnessing::start(Testbed::without_admission(), skipped);
            witnessing.connect(&SITES[..reporting], state, Disk::Saves).await;
            // Skipped sites still get half a minute.
            let at_once = serves && skipped.is_empty();
            assert_eq!(witnessing.serves().await.is_ok(), at_once, "{reporting}, {skipped:?}");
            tokio::time::sleep(Duration::from_secs(32)).await;
            assert_eq!(witnessing.serves().await.is_ok(), serves, "{reporting}, {skipped:?}");
        });
    }
}

#[test]
fn a_site_whose_disk_is_frozen_can_be_skipped() {
    run(None, async {
        let mut witnessing = Witnessing::start(Testbed::without_admission(), &["f"]);
        witnessing.connect(&SITES[5..], restarted(), Disk::Frozen).await;
        witnessing.connect(&SITES[..5], restarted(), Disk::Saves).await;
        let refusal = witnessing.serves().await.unwrap_err().to_string();
        assert!(refusal.contains("not ready: f."), "{refusal}");
        sleep(Duration::from_secs(32)).await;
        assert!(witnessing.serves().await.is_ok());
    });
}

#[test]
fn only_a_position_that_a_coordinator_signed_stops_the_ledger() {
    for (signer, stops) in [("a", false), ("coordinator", true)] {
        run(None, async {
            let mut witnessing = Witnessing::new();
            witnessing.connect(&SITES[1..], caught_up(), Disk::Saves).await;
            witnessing.connect(&SITES[..1], remembering(signer), Disk::Hangs).await;
            assert_eq!(witnessing.reports_a_rollback().await, stops);
        });
    }
}

#[test]
fn a_site_whose_position_has_an_unknown_signer_is_neither_counted_nor_overwritten() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        let doubtful = witnessing.connect(&SITES[..1], remembering("other"), Disk::Saves).await;
        witnessing.connect(&SITES[1..4], caught_up(), Disk::Saves).await;
        assert!(witnessing.serves().await.is_err());
        witnessing.connect(&SITES[4..], caught_up(), Disk::Saves).await;
        assert!(witnessing.serves().await.is_ok());
        assert_eq!(doubtful.lock().unwrap().state(), remembering("other").state());
    });
}

#[test]
fn no_position_is_shown_before_a_report_is_checked_or_from_an_invalid_ledger() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        witnessing.connect(&SITES[2..], caught_up(), Disk::Saves).await;
        let returning = witnessing.connect(&SITES[..1], remembering("coordinator"), Disk::Saves);
        let held = returning.await.lock().unwrap().state().published;
        assert!(held.sequence == 1000 && witnessing.reports_a_rollback().await);

        let emptied = witnessing.connect(&SITES[1..2], restarted(), Disk::Saves).await;
        assert!(!emptied.lock().unwrap().follower.is_steady());
    });
}

#[test]
fn a_report_that_a_full_disk_kept_from_being_checked_is_not_forgotten() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        witnessing.connect(&SITES[1..], caught_up(), Disk::Saves).await;
        witnessing.ledger.set_disk_full(true);
        witnessing.connect(&SITES[..1], remembering("coordinator"), Disk::Hangs).await;
        witnessing.ledger.set_disk_full(false);
        sleep(SETTLING_TIME).await;
        assert!(witnessing.reports_a_rollback().await);
    });
}

#[test]
fn a_report_that_arrives_while_the_check_of_another_fails_is_not_forgotten() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        let saved = witnessing.connect(&SITES[2..], caught_up(), Disk::Saves).await;
        let earlier = saved.lock().unwrap().clone();
        let entry = Entry::Document { key: "new".into(), body: vec![] };
        witnessing.ledger.append(None, vec![entry]).await.unwrap();
        sleep(SETTLING_TIME).await;

        witnessing.stalling.stalls.store(true, Relaxed);
        witnessing.connect(&SITES[..1], earlier, Disk::Hangs).await;
        assert!(!witnessing.stalling.stalls.load(Relaxed) && SETTLING_TIME < STALL);
        witnessing.connect(&SITES[1..2], remembering("coordinator"), Disk::Hangs).await;
        assert!(witnessing.reports_a_rollback().await);
    });
}

#[test]
fn a_removed_site_is_no_longer_a_witness() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let six = Charter::clone(&testbed.charter);
        testbed.amend(|charter| {
            charter.sites.push(Member::new("g", identity("g").public()));
            charter.groups[1] = site_set(&["d", "e", "f", "g"]);
        });
        let mut witnessing = Witnessing::start(testbed, &[]);
        witnessing.connect(&["a", "b", "g"], caught_up(), Disk::Saves).await;
        witnessing.connect(&SITES[3..], caught_up(), Disk::Hangs).await;
        // The change needs four of the old seven, and three of the new six.
        witnessing.testbed.amend(|charter| *charter = six);
        witnessing.charter.set((*witnessing.testbed.charter).clone());
        sleep(SETTLING_TIME).await;
        witnessing.connect(&SITES[2..3], caught_up(), Disk::Saves).await;
        assert_eq!(witnessing.ledger.witnessed().await, Ok(0));
        // The amendment has closed this site's link, but it still counts.
        witnessing.connect(&["g"], caught_up(), Disk::Saves).await;
        assert!(witnessing.is_witnessed().await);
    });
}

/// Publishes a document, and returns a site that has stored it.
async fn site_with_a_document() -> ScriptedFollower {
    let mut witnessing = Witnessing::new();
    let site = witnessing.connect(&SITES, caught_up(), Disk::Saves).await;
    let entry = Entry::Document { key: "true".into(), body: vec![1] };
    witnessing.ledger.append(None, vec![entry]).await.unwrap();
    sleep(SETTLING_TIME).await;
    assert!(witnessing.is_witnessed().await);
    site.lock().unwrap().clone()
}

#[test]
fn a_site_cannot_add_an_entry_to_the_log_that_refills_an_empty_database() {
    for reports_it in [true, false] {
        run(None, async {
            let (honest, mut witnessing) = (site_with_a_document().await, Witnessing::new());
            let (mut liar, entry) =
                (honest.clone(), LogEntry::Document { key: "false".into(), body: vec![] });
            if reports_it {
                liar.forge(entry, "a", &witnessing.testbed.charter);
            } else {
                *liar.log.entries.last_mut().unwrap() = entry;
            }
            witnessing.connect(&SITES[..1], liar, Disk::Hangs).await;
            witnessing.connect(&SITES[1..], honest, Disk::Saves).await;
            assert!(witnessing.serves().await.is_ok());
            assert_eq!(witnessing.ledger.document("true").await, Ok(Some(vec![1])));
            assert_eq!(witnessing.ledger.document("false").await, Ok(None));
        });
    }
}

/// The log is long enough to be fetched in several parts at once.
#[test]
fn a_site_cannot_replace_an_entry_in_the_middle_of_a_long_log() {
    run(None, async {
        let mut first = Witnessing::new();
        let site = first.connect(&SITES, caught_up(), Disk::Saves).await;
        let entries =
            (0..7000).map(|key: u32| Entry::Document { key: key.to_string(), body: vec![] });
        let head = first.ledger.append(None, entries.collect()).await.unwrap();
        sleep(SETTLING_TIME).await;

        let (honest, mut second) = (site.lock().unwrap().clone(), Witnessing::new());
        let substitute = Some((3000, LogEntry::Document { key: "false".into(), body: vec![] }));
        let liar = ScriptedFollower { substitute, ..honest.clone() };
        second.connect(&SITES[..1], liar, Disk::Hangs).await;
        second.connect(&SITES[1..], honest, Disk::Saves).await;
        assert!(second.serves().await.is_ok());
        assert_eq!(second.ledger.contains(head).await, Ok(true));
    });
}

fn loss_at(seconds: u64) -> LossAcceptance {
    LossAcceptance { generation: LedgerGeneration(seconds), reason: "a fire".into() }
}

#[test]
fn the_ledger_outlives_an_unreadable_entry_that_a_coordinator_gave_the_sites() {
    run(None, async {
        let (mut site, mut witnessing) = (site_with_a_document().await, Witnessing::new());
        let (keep, unreadable) = (
            format!("{:.16}", site.state().head.hash),
            LogEntry::Event { key: None, body: vec![0] },
        );
        site.forge(unreadable, "coordinator", &witnessing.testbed.charter);
        let site = witnessing.connect(&SITES, site, Disk::Saves).await;
        let refusal = witnessing.serves().await.unwrap_err().to_string();
        assert!(refusal.contains(&format!("--keep {keep}")), "{refusal}");

        let mut approver = witnessing.testbed.analyst("approver");
        assert!(approver.accept_loss(loss_at(1)).await.is_err(), "it does not name a history");
        approver.accept_loss_keeping(loss_at(1), Some(keep)).await.unwrap();
        assert!(witnessing.serves().await.is_ok() && witnessing.is_witnessed().await);
        assert_eq!(witnessing.ledger.document("true").await, Ok(Some(vec![1])));
        let head = witnessing.ledger.head().await.unwrap();
        assert_eq!(site.lock().unwrap().state().head, head);
    });
}

/// The coordinator's own clock is far ahead of both.
#[test]
fn an_acceptance_that_is_dated_after_the_sites_clocks_is_refused() {
    const NOW: u64 = 1_000_000;
    run(None, async {
        let (mut witnessing, site) = (
            Witnessing::new(),
            ScriptedFollower { clock: Some(NOW), ..remembering("coordinator") },
        );
        witnessing.connect(&SITES, site, Disk::Saves).await;
        let mut approver = witnessing.testbed.analyst("approver");
        let refusal = approver.accept_loss(loss_at(NOW + 48 * 3600)).await.unwrap_err().to_string();
        assert!(refusal.contains("hours ahead"), "{refusal}");
        approver.accept_loss(loss_at(NOW)).await.unwrap();
        assert!(witnessing.serves().await.is_ok());
    });
}

#[test]
fn a_coordinator_that_is_cut_off_records_no_acceptance() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        witnessing.connect(&SITES, remembering("coordinator"), Disk::Saves).await;
        witnessing.tasks.truncate(1);
        let head = witnessing.ledger.head().await;
        assert!(witnessing.testbed.analyst("approver").accept_loss(loss_at(1)).await.is_err());
        assert_eq!(witnessing.ledger.head().await, head);
    });
}

#[test]
fn an_acceptance_is_confirmed_only_once_it_is_published() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        witnessing.connect(&SITES, remembering("coordinator"), Disk::Hangs).await;
        assert!(witnessing.testbed.analyst("approver").accept_loss(loss_at(1)).await.is_err());
    });
}

#[test]
fn without_most_sites_an_acceptance_is_confirmed_only_once_all_the_others_have_it() {
    for (disk, is_confirmed) in [(Disk::Hangs, false), (Disk::Saves, true)] {
        run(None, async {
            let mut witnessing = Witnessing::start(Testbed::without_admission(), &SITES[2..]);
            witnessing.connect(&SITES[..1], restarted(), Disk::Saves).await;
            witnessing.connect(&SITES[1..2], restarted(), disk).await;
            let outcome = witnessing.testbed.analyst("approver").accept_loss(loss_at(1)).await;
            assert_eq!(outcome.is_ok(), is_confirmed, "{outcome:?}");
        });
    }
}

#[test]
fn an_acceptance_gives_up_only_what_the_skipped_sites_published_before_it() {
    for is_later in [false, true] {
        run(None, async {
            let at = |seconds| ScriptedFollower { clock: Some(seconds), ..caught_up() };
            let mut majority = Witnessing::new();
            let skipped = majority.connect(&SITES[2..], at(1000), Disk::Saves).await;
            let publish = async |key: &str| {
                let entry = Entry::Document { key: key.into(), body: vec![1] };
                majority.ledger.append(None, vec![entry]).await.unwrap();
                sleep(SETTLING_TIME).await;
                assert!(majority.is_witnessed().await);
            };
            publish("before").await;

            let mut minority = Witnessing::start(Testbed::without_admission(), &SITES[2..]);
            minority.connect(&SITES[..2], at(1100), Disk::Saves).await;
            minority.testbed.analyst("approver").accept_loss(loss_at(1100)).await.unwrap();
            sleep(Duration::from_secs(200)).await;
            if is_later {
                publish("after").await;
            }
            let returning = skipped.lock().unwrap().clone();
            let head = returning.state().head;
            let returned = minority.connect(&SITES[5..], returning, Disk::Saves).await;
            assert_eq!(minority.reports_a_rollback().await, is_later);
            assert_eq!(returned.lock().unwrap().state().head == head, is_later);
        });
    }
}

#[test]
fn the_history_to_keep_is_signed_with_the_acceptance() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        witnessing.connect(&SITES, remembering("coordinator"), Disk::Saves).await;
        let decision = LossDecision { acceptance: loss_at(1), keep: Some("0".repeat(16)) };
        let mut signed = Signed::new(decision, &identity("approver"));
        signed.body.keep = None;
        let outcome = witnessing.testbed.analyst("approver").ask(Request::AcceptLoss(signed)).await;
        assert!(outcome.is_err() && witnessing.reports_a_rollback().await);
    });
}

#[test]
fn the_last_copy_refills_the_ledger_even_if_it_comes_after_the_election() {
    run(None, async {
        let (last_copy, mut witnessing) = (site_with_a_document().await, Witnessing::new());
        witnessing.connect(&SITES[1..], caught_up(), Disk::Saves).await;
        witnessing.connect(&SITES[..1], last_copy, Disk::Saves).await;
        assert!(witnessing.serves().await.is_ok() && witnessing.is_witnessed().await);
        assert_eq!(witnessing.ledger.document("true").await, Ok(Some(vec![1])));
    });
}

/// Returns a testbed whose charter has been amended to add a second coordinator, `other`.
fn with_another_coordinator() -> Testbed {
    let mut testbed = Testbed::without_admission();
    let other = Coordinator::new("other", "elsewhere", identity("other").public());
    testbed.amend(|charter| charter.coordinators.push(other));
    testbed
}

#[test]
fn a_coordinator_that_was_paused_serves_nothing_until_it_has_asked_the_sites_again() {
    for (are_sites_reachable, is_all_published) in
        [(true, true), (false, true), (true, false), (false, false)]
    {
        run(None, async {
            let mut witnessing = Witnessing::start(with_another_coordinator(), &[]);
            let mut state = witnessing.connect(&SITES, caught_up(), Disk::Saves).await;
            assert!(witnessing.serves().await.is_ok());
            if !is_all_published {
                let saved = state.lock().unwrap().clone();
                witnessing.tasks.truncate(1);
                state = witnessing.connect(&SITES, saved, Disk::Hangs).await;
                let entry = Entry::Document { key: "new".into(), body: vec![] };
                witnessing.ledger.append(None, vec![entry]).await.unwrap();
                sleep(SETTLING_TIME).await;
            }
            assert_eq!(witnessing.is_witnessed().await, is_all_published);

            *state.lock().unwrap() = remembering("other");
            witnessing.tasks.truncate(if are_sites_reachable { usize::MAX } else { 1 });
            tokio::time::advance(Duration::from_secs(11)).await;
            sleep(SETTLING_TIME).await;
            assert!(witnessing.serves().await.is_err());
            assert_eq!(witnessing.reports_a_rollback().await, are_sites_reachable);
        });
    }
}

#[test]
fn two_coordinators_start_however_slowly_their_database_reads() {
    run(None, async {
        let mut earlier = Witnessing::start(with_another_coordinator(), &[]);
        earlier.connect(&SITES, caught_up(), Disk::Saves).await;
        assert!(earlier.is_witnessed().await);

        let mut witnessing = Witnessing::start(with_another_coordinator(), &[]);
        witnessing.ledger.restore(earlier.ledger.snapshot());
        witnessing.stalling.is_slow.store(true, Relaxed);
        let site = witnessing.connect(&SITES, caught_up(), Disk::Saves).await;
        sleep(10 * SLOW_READ).await;
        assert!(witnessing.serves().await.is_ok());
        let head = witnessing.ledger.head().await.unwrap();
        assert_eq!(site.lock().unwrap().state().head, head);
    });
}

#[test]
fn with_a_full_disk_a_coordinator_serves_no_less_than_another_has() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        let sites = witnessing.connect(&SITES, caught_up(), Disk::Saves).await;
        // The coordinator shows the sites how far it has read.
        let shown = || sites.lock().unwrap().state().head;
        let (ledger, entry) =
            (&witnessing.ledger, Entry::Document { key: "new".into(), body: vec![] });
        let watermark = ledger.append(None, vec![entry]).await.unwrap();
        ledger.confirm(watermark.sequence).await.unwrap();
        ledger.set_disk_full(true);
        assert!(witnessing.serves().await.is_ok());
        sleep(SETTLING_TIME).await;
        assert_eq!(shown(), watermark);
    });
}

#[test]
fn a_coordinator_whose_full_disk_cannot_take_anothers_entries_serves_nothing() {
    run(None, async {
        let mut witnessing = Witnessing::start(with_another_coordinator(), &[]);
        let site = witnessing.connect(&SITES, caught_up(), Disk::Saves).await;
        witnessing.ledger.set_disk_full(true);
        assert!(witnessing.serves().await.is_ok());
        witnessing.tasks.truncate(1);

        let (site, mut rival) =
            (site.lock().unwrap().clone(), Witnessing::start(with_another_coordinator(), &[]));
        let site = rival.connect(&SITES, site, Disk::Saves).await;
        sleep(TAKEOVER_TIME).await;
        let entry = Entry::Document { key: "new".into(), body: vec![] };
        let published = rival.ledger.append(None, vec![entry]).await.unwrap();
        sleep(SETTLING_TIME).await;
        let site = site.lock().unwrap().clone();
        assert_eq!(site.state().published, published);

        witnessing.connect(&SITES, site, Disk::Saves).await;
        for _ in 0..2 {
            assert!(matches!(witnessing.serves().await, Err(Error::Unavailable(_))));
            sleep(TAKEOVER_TIME).await;
        }
        witnessing.ledger.set_disk_full(false);
        sleep(TAKEOVER_TIME).await;
        assert!(witnessing.serves().await.is_ok());
        assert_eq!(witnessing.ledger.document("new").await, Ok(Some(vec![])));
    });
}

#[test]
fn a_site_reveals_the_rollback_of_an_embedded_ledger_on_a_full_disk() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        witnessing.connect(&SITES[1..], caught_up(), Disk::Saves).await;
        witnessing.ledger.set_disk_full(true);
        assert!(witnessing.serves().await.is_ok());
        witnessing.connect(&SITES[..1], remembering("coordinator"), Disk::Hangs).await;
        assert!(witnessing.reports_a_rollback().await);
    });
}

#[test]
fn a_coordinator_takes_amendments_from_the_ledger() {
    run(None, async {
        let mut witnessing = Witnessing::start(with_another_coordinator(), &[]);
        witnessing.connect(&SITES, caught_up(), Disk::Saves).await;
        let unamended = Witnessing::new();
        unamended.ledger.restore(witnessing.ledger.snapshot());
        sleep(SETTLING_TIME).await;
        let shown = unamended.testbed.analyst("analyst").ask(Request::Charter).await;
        assert!(matches!(shown, Ok(Reply::Charter(charter)) if charter.editions().len() == 2));
    });
}

#[test]
fn only_an_approver_accepts_a_loss_and_then_the_lost_position_is_void() {
    run(None, async {
        let mut witnessing = Witnessing::new();
        let loss = LossAcceptance { generation: LedgerGeneration(1), reason: "a fire".into() };
        let (mut analyst, mut approver) =
            (witnessing.testbed.analyst("analyst"), witnessing.testbed.analyst("approver"));
        witnessing.connect(&SITES[2..], caught_up(), Disk::Saves).await;
        assert!(approver.accept_loss(loss.clone()).await.is_err(), "nothing is lost yet");

        witnessing.connect(&SITES[..1], remembering("coordinator"), Disk::Hangs).await;
        assert!(analyst.accept_loss(loss.clone()).await.is_err());
        let two_lines = LossAcceptance { reason: "a\nfire".into(), ..loss.clone() };
        assert!(approver.accept_loss(two_lines).await.is_err());
        assert!(witnessing.reports_a_rollback().await);
        approver.accept_loss(loss).await.unwrap();
        witnessing.connect(&SITES[1..2], remembering("coordinator"), Disk::Hangs).await;
        assert!(witnessing.serves().await.is_ok() && witnessing.is_witnessed().await);
    });
}
