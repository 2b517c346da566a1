//! Tests storing and fetching against scripted sites, in virtual time.

use std::time::Duration;

use cofit_core::LogEntry;
use cofit_masking::Identity;
use cofit_protocol::keeping::{KeeperReply, KeeperRequest, SentBatch};
use cofit_protocol::site::ToSite;
use cofit_protocol::{Batch, Certified, Charter, Member, ScanId};
use cofit_transport::Link;
use tokio::time::timeout;

use super::*;
use crate::sites::JobFailure;

const SPACE: Space = Space { used_bytes: 0, free_bytes: 1 << 30 };
const MOMENT: Duration = Duration::from_millis(1);

/// The far end of a site's link.
struct ScriptedSite<'a> {
    inbox: KeeperInbox<'a>,
    ends: [Link; 2],
}

impl<'a> ScriptedSite<'a> {
    fn connect(keepers: &'a Keepers, name: &SiteName) -> Self {
        let (near, far) = tokio::io::duplex(1 << 16);
        let ends = [near, far].map(|stream| Link::over(stream, Identity::generate().public()));
        let mut inbox = keepers.connect(name.clone(), ends[0].sender.clone());
        inbox.receive(FromKeeper::Report(Vec::new(), SPACE), ends[0].sender.reserve(0));
        Self { inbox, ends }
    }

    async fn request(&mut self) -> Option<(u64, KeeperRequest)> {
        match timeout(MOMENT, self.ends[1].receiver.recv()).await.ok()?.unwrap() {
            ToSite::Keep(number, request) => Some((number, request)),
            _ => None,
        }
    }

    fn reply(&mut self, number: u64, reply: KeeperReply) {
        self.inbox.receive(FromKeeper::Reply(number, reply, SPACE), self.ends[0].sender.reserve(0));
    }
}

pub(super) fn consortium(sites: usize) -> (Keepers, SiteSet) {
    let member = |index: usize| Member::new(&index.to_string(), Identity::generate().public());
    let mut charter = Charter {
        name: "test".into(),
        sites: (0..sites).map(member).collect(),
        groups: Vec::new(),
        rules: Default::default(),
        analysts: Vec::new(),
        coordinators: Vec::new(),
        custodian: None,
        registered: Vec::new(),
        scores: Vec::new(),
        approvers: Vec::new(),
    };
    let signers = charter.site_set();
    charter.groups.push(signers.clone());
    (Keepers::new(CharterChain::from(charter).into()), signers)
}

async fn store(keepers: &Keepers, signers: &SiteSet) -> Result<(), JobFailure> {
    let batch = Certified::<Batch>::new(b"record".to_vec(), Vec::new());
    let set = RowSet::new(&ScanId("scan".into()), signers);
    keepers.store(signers, &[&NewBody { set, submitted: 1, batches: vec![(0..=0, batch)] }]).await
}

/// Returns the index of each site that has a new request, and that request's number.
async fn asked(sites: &mut [ScriptedSite<'_>]) -> Vec<(usize, u64)> {
    let mut asked = Vec::new();
    for (index, site) in sites.iter_mut().enumerate() {
        asked.extend(site.request().await.map(|(number, _)| (index, number)));
    }
    asked
}

#[tokio::test(start_paused = true)]
async fn storing_takes_five_copies_and_replaces_a_full_and_a_slow_keeper() {
    let (keepers, signers) = consortium(8);
    let mut sites = Vec::from_iter(signers.iter().map(|it| ScriptedSite::connect(&keepers, it)));
    let mut storing = Box::pin(store(&keepers, &signers));
    assert!(timeout(MOMENT, &mut storing).await.is_err());
    let first = asked(&mut sites).await;
    assert_eq!(first.len(), 5);
    first[..3].iter().for_each(|&(site, number)| sites[site].reply(number, KeeperReply::Stored));
    sites[first[3].0].reply(first[3].1, KeeperReply::NoRoom);
    for wait in [MOMENT, Duration::from_secs(3)] {
        assert!(timeout(wait, &mut storing).await.is_err());
        let [(site, number)] = asked(&mut sites).await[..] else { panic!("one more is asked") };
        assert!(first.iter().all(|&(earlier, _)| earlier != site));
        sites[site].reply(number, KeeperReply::Stored);
    }
    assert!(matches!(timeout(MOMENT, storing).await, Ok(Ok(()))));
}

#[tokio::test(start_paused = true)]
async fn a_reply_ends_with_its_link_and_a_restarted_site_gets_the_whole_record() {
    let (keepers, signers) = consortium(3);
    let mut sites = Vec::from_iter(signers.iter().map(|it| ScriptedSite::connect(&keepers, it)));
    let mut storing = Box::pin(store(&keepers, &signers));
    assert!(timeout(MOMENT, &mut storing).await.is_err());
    for (site, number) in asked(&mut sites).await {
        sites[site].reply(number, KeeperReply::Stored);
    }
    sites[0] = ScriptedSite::connect(&keepers, &"0".into());
    for (is_whole, reply) in [(false, KeeperReply::NeedsRecords), (true, KeeperReply::Stored)] {
        assert!(timeout(MOMENT, &mut storing).await.is_err());
        let Some((number, KeeperRequest::Store(batches))) = sites[0].request().await else {
            panic!("the site is asked again");
        };
        assert_eq!(matches!(batches[0].1[0].1, SentBatch::Whole(_)), is_whole);
        sites[0].reply(number, reply);
    }
    assert!(matches!(timeout(MOMENT, storing).await, Ok(Ok(()))));
}

#[tokio::test(start_paused = true)]
async fn fetching_ignores_a_wrong_body_and_names_the_absent_sites() {
    let (keepers, signers) = consortium(3);
    let connect = |name| ScriptedSite::connect(&keepers, name);
    let mut sites = Vec::from_iter(signers.iter().take(2).map(connect));
    let digests = [b"kept", b"away"].map(|body| LogEntry::body_digest(body));
    let mut fetching = Box::pin(keepers.fetch("scan", &digests, &signers));
    for body in [b"fake", b"kept"] {
        assert!(timeout(MOMENT, &mut fetching).await.is_err());
        let (site, number) = asked(&mut sites).await[0];
        sites[site].reply(number, KeeperReply::Bodies(vec![Some(body.to_vec().into()), None]));
    }
    let (bodies, absent) = fetching.await;
    assert_eq!((bodies, absent.to_string()), (vec![Some(b"kept".to_vec()), None], "2".into()));
}

#[tokio::test(start_paused = true)]
async fn only_a_report_ends_a_failing_sites_absence() {
    let ((keepers, _), name) = (consortium(3), SiteName::from("0"));
    let site = ScriptedSite::connect(&keepers, &name);
    let standing = || lock(&keepers.sites).get(&name).map(|it| (it.absent_since, it.has_failed));
    site.inbox.receive_disk_error();
    let failed = Instant::now();
    tokio::time::sleep(MOMENT).await;
    let _reconnected = keepers.connect(name.clone(), site.ends[0].sender.clone());
    assert_eq!(standing(), Some((Some(failed), true)));
    let _mended = ScriptedSite::connect(&keepers, &name);
    assert_eq!(standing(), Some((None, false)));
}
