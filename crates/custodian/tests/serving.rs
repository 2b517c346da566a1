//! Tests a custodian and a fetching site against each other, over TLS on loopback.

use std::path::PathBuf;
use std::sync::Arc;

use cofit_custodian::{CustodianNode, Error, fetch, model_path, open_verified};
use cofit_imputation::model::Model;
use cofit_imputation::panel::{Build, ReleaseLog};
use cofit_masking::Identity;
use cofit_protocol::{Charter, CharterChain, Member};
use cofit_transport::{Link, Listener, TlsDialer, handshake};
use serde_bytes::Bytes;
use tempfile::TempDir;
use tokio::sync::mpsc;

const CUSTODIAN: u8 = 0;
const SITE: u8 = 1;
const ANALYST: u8 = 2;

fn identity(who: u8) -> Identity {
    Identity::from_seed([who; 32])
}

struct Fixture {
    folder: TempDir,
    charter: Arc<CharterChain>,
}

impl Fixture {
    /// The listener lets anyone in, so that any refusal is the custodian's own.
    async fn new() -> (Self, mpsc::Receiver<Link>) {
        let folder = TempDir::new().unwrap();
        let small = cofit_synth::SynthArgs {
            sites: Some(1),
            people: Some(1),
            variants: Some(3000),
            ..cofit_synth::SynthArgs::new(folder.path())
        };
        cofit_synth::run(cofit_synth::SynthArgs { arrays: true, ..small }).unwrap();
        let path = |name: &str| folder.path().join(name);
        let build = Build {
            panel: &path("panel/haplotypes.vcf.gz"),
            map: &path("panel/genetic.map"),
            out: &path("released"),
            min_pool: 5,
            identity: &identity(CUSTODIAN),
            release_log: &ReleaseLog::open(&path("custody")).unwrap(),
            allow_second_release: false,
        };
        let (model, listener) =
            (build.run().unwrap().digest.to_string(), Listener::bind("127.0.0.1:0").await.unwrap());
        let (address, key) =
            (listener.address().unwrap().to_string(), identity(CUSTODIAN).public());
        let charter = Arc::new(CharterChain::from(Charter {
            name: "test".into(),
            registered: Vec::new(),
            scores: Vec::new(),
            approvers: Vec::new(),
            groups: Vec::new(),
            rules: Default::default(),
            sites: vec![Member::new("site", identity(SITE).public())],
            analysts: vec![Member::new("analyst", identity(ANALYST).public())],
            coordinators: Vec::new(),
            custodian: Some(cofit_protocol::Custodian {
                name: "custodian".into(),
                address,
                key,
                model,
            }),
        }));
        (Self { folder, charter }, listener.serve(identity(CUSTODIAN), Arc::new(|_| true)))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn custodian(&self, min_pool: u32) -> CustodianNode {
        CustodianNode {
            charter: CharterChain::clone(&self.charter).into(),
            shown_charter: CharterChain::clone(&self.charter).into(),
            identity: identity(CUSTODIAN),
            panel: self.path("panel/haplotypes.vcf.gz"),
            map: self.path("panel/genetic.map"),
            min_pool,
            threads: 2,
            release_log: self.path("custody"),
            state_dir: self.path("state"),
        }
    }

    async fn fetch(&self, who: u8) -> Result<(), Error> {
        let custodian = self.charter.custodian.as_ref().unwrap();
        fetch(&TlsDialer::new(identity(who)), custodian, self.charter.root(), &self.path("copy"))
            .await
    }

    fn has_copy(&self) -> bool {
        open_verified(&self.path("copy"), self.charter.model().unwrap()).is_some()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_sites_are_served_and_a_damaged_model_is_rebuilt() {
    let (fixture, links) = Fixture::new().await;
    let _custodian = cofit_transport::spawn(fixture.custodian(5).run(links));
    fixture.fetch(SITE).await.unwrap();
    assert!(fixture.has_copy());
    std::fs::remove_file(fixture.path("copy")).unwrap();
    assert!(
        fixture.fetch(ANALYST).await.is_err()
            && fixture.fetch(9).await.is_err()
            && !fixture.has_copy()
    );

    let mut bytes = std::fs::read(fixture.path("released")).unwrap();
    bytes[100] ^= 1;
    std::fs::write(model_path(&fixture.path("state")), bytes).unwrap();
    assert!(fixture.fetch(SITE).await.is_err());
    fixture.fetch(SITE).await.unwrap();
    assert!(fixture.has_copy());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_disk_does_not_lead_to_a_second_release() {
    let (fixture, links) = Fixture::new().await;
    let refusal = fixture.custodian(6).run(links).await.unwrap_err().to_string();
    assert!(refusal.contains("second release"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_fetch_keeps_only_its_verified_chunks() {
    let (fixture, mut links) = Fixture::new().await;
    let model = Model::open(&fixture.path("released")).unwrap();
    let chunks = model.manifest().chunks.len() as u32;
    assert!(chunks > 2);
    // Serves what is asked for, with the wrong bytes for one chunk, and returns the requests.
    let mut serve = async |forged: u32| {
        let (mut link, mut asked) = (links.recv().await.unwrap(), Vec::new());
        handshake(&mut link, Some(fixture.charter.root())).await.unwrap();
        link.sender.send(model.release());
        while let Ok(chunk) = link.receiver.recv::<u32>().await {
            asked.push(chunk);
            let served = if chunk == forged { 0 } else { chunk as usize };
            link.sender.send(Bytes::new(&model.chunk_bytes(served).unwrap()));
        }
        asked
    };
    let (outcome, _) = tokio::join!(fixture.fetch(SITE), serve(2));
    assert!(outcome.unwrap_err().to_string().contains("did not sign") && !fixture.has_copy());
    let (outcome, asked) = tokio::join!(fixture.fetch(SITE), serve(chunks));
    outcome.unwrap();
    assert!(fixture.has_copy() && asked.into_iter().eq(2..chunks));
}
