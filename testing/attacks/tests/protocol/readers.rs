//! A coordinator lies to an analyst who reads results, and an analyst lies to whoever verifies an
//! export. Everything that they show was really signed by the sites.

use std::sync::Arc;

use cofit_client::{Analyst, CoordinatorApi, Error, Evidence, checked_rows, prove, read_results};
use cofit_core::{Digest, format};
use cofit_genotypes::{Variant, VariantList};
use cofit_ledger::{Entry, Ledger, MemoryLedger};
use cofit_masking::Signature;
use cofit_protocol::analyst::{Reply, Request};
use cofit_protocol::{BATCH_VARIANTS, Batch, Certified, CharterChain, ScanId};
use cofit_report::Sidecar;
use serde_bytes::ByteBuf;

use crate::run;
use crate::testbed::Testbed;

/// Passes requests on to an honest coordinator, but alters them and its replies.
pub(crate) struct Lying<'a, A, R>(pub &'a mut Analyst, pub A, pub R);

impl<A: Fn(&mut Request) + Send, R: Fn(&mut Reply) + Send> CoordinatorApi for Lying<'_, A, R> {
    fn charter(&self) -> &CharterChain {
        self.0.charter()
    }

    async fn ask(&mut self, mut request: Request) -> Result<Reply, Error> {
        self.1(&mut request);
        let mut reply = self.0.ask(request).await?;
        self.2(&mut reply);
        Ok(reply)
    }
}

/// Runs `attack` once scans of two traits are complete. Each has two batches.
pub(crate) fn with_two_scans(attack: impl AsyncFnOnce(&mut Analyst, [ScanId; 2])) {
    run(None, async {
        let mut testbed = Testbed::without_admission_with(BATCH_VARIANTS + 8);
        testbed.start_sites();
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let mut ids = Vec::new();
        for phenotype in ["disease", "height"] {
            let id = analyst.submit(testbed.request(freeze, phenotype)).await.unwrap();
            analyst.wait(&id, |_| {}).await.unwrap();
            ids.push(id);
        }
        attack(&mut analyst, ids.try_into().unwrap()).await;
    });
}

pub(crate) async fn rejection(source: &mut impl CoordinatorApi, id: &ScanId) -> String {
    read_results(source, id, |_| false).await.err().expect("the lie was believed").to_string()
}

#[test]
fn another_scans_plan_and_batches() {
    with_two_scans(async |analyst, [ours, theirs]| {
        for swaps_plan in [false, true] {
            let swap = |request: &mut Request| match request {
                Request::Document(key) if swaps_plan => *key = key.replace(&ours.0, &theirs.0),
                Request::Batches { scan, .. } => *scan = theirs.clone(),
                _ => {}
            };
            let reason = rejection(&mut Lying(analyst, swap, |_: &mut Reply| {}), &ours).await;
            let part = if swaps_plan { "plan" } else { "batch" };
            assert!(reason.contains(&format!("a {part} belongs to another scan")), "{reason}");
        }
    });
}

#[test]
fn a_look_up_with_other_rows_than_the_sites_signed() {
    with_two_scans(async |analyst, ids| {
        let freeze = analyst.current_freeze().await.unwrap().digest;
        let list = Arc::new(analyst.variant_list(freeze).await.unwrap());
        let all = Vec::from_iter(0..list.len());
        let (_, checked) = checked_rows(analyst, &ids, list.clone(), &all).await.unwrap();
        assert_eq!(checked, 2 * all.len());
        for swaps_batches in [false, true] {
            let swap = |request: &mut Request| match request {
                Request::Rows { scans, .. } => scans[0] = ids[1].clone(),
                Request::BatchesOfRows(rows) if swaps_batches => {
                    rows.iter_mut().for_each(|row| row.0 = ids[1].clone())
                }
                _ => {}
            };
            let mut liar = Lying(analyst, swap, |_: &mut Reply| {});
            let error = checked_rows(&mut liar, &ids[..1], list.clone(), &all).await.err().unwrap();
            assert!(error.to_string().contains("not what the sites signed"), "{error}");
        }
    });
}

#[test]
fn a_complete_scan_that_lacks_rows() {
    with_two_scans(async |analyst, [id, _]| {
        let hide = |reply: &mut Reply| {
            if let Reply::Snapshot(snapshot) = reply {
                snapshot.status.published = 0;
            }
        };
        let reason = rejection(&mut Lying(analyst, |_: &mut Request| {}, hide), &id).await;
        assert!(reason.contains("complete that lacks rows"), "{reason}");
    });
}

#[test]
fn an_event_from_a_newer_release_is_neither_skipped_nor_called_damage() {
    run(None, async {
        let (mut testbed, ledger) = (Testbed::without_admission(), Arc::new(MemoryLedger::new()));
        let event = Entry::Event { key: None, body: format::encode(u8::MAX, &0) };
        ledger.append(None, vec![event]).await.unwrap();
        testbed.start_sites();
        let _coordinator = testbed.honest_coordinator_on(ledger);
        let reason = testbed.analyst("analyst").list().await.unwrap_err().to_string();
        assert!(reason.ends_with("newer release of cofit wrote; install that release"), "{reason}");
    });
}

/// Exports a scan with evidence that the analyst has altered and signed, and verifies it.
pub(crate) async fn verify_forged(
    analyst: &mut Analyst,
    id: &ScanId,
    forge: impl FnOnce(&mut Evidence),
) -> Result<(), String> {
    let (results, mut evidence, _) = analyst.results_with_evidence(id).await.unwrap();
    forge(&mut evidence);
    let description = Default::default();
    let evidence = analyst.sign_evidence(evidence, description).to_bytes();
    let sidecar = Sidecar {
        provenance: results.provenance,
        set_aside: results.set_aside,
        description,
        evidence,
    };
    prove(sidecar, analyst.charter()).map(drop).map_err(|error| error.to_string())
}

#[test]
fn an_exporter_cannot_relabel_rows() {
    with_two_scans(async |analyst, [ours, theirs]| {
        assert_eq!(verify_forged(analyst, &ours, |_| {}).await, Ok(()));

        let (_, other, _) = analyst.results_with_evidence(&theirs).await.unwrap();
        let reason = verify_forged(analyst, &ours, |ours| ours.batches = other.batches).await;
        assert!(reason.unwrap_err().contains("belongs to another scan"));

        let rename = |evidence: &mut Evidence| {
            let list = VariantList::from_bytes(&evidence.variants).unwrap();
            let renamed = list.iter().map(|variant| Variant { id: "rs429358", ..variant });
            evidence.variants = renamed.collect::<VariantList>().to_bytes().into();
        };
        let reason = verify_forged(analyst, &ours, rename).await;
        assert!(reason.unwrap_err().contains("not those that the sites signed"));

        let flip = |evidence: &mut Evidence| {
            let mut batches = Vec::from_iter(evidence.batches.iter().map(Result::unwrap));
            batches[0][120] ^= 1;
            evidence.batches = batches.into_iter().collect();
        };
        assert!(verify_forged(analyst, &ours, flip).await.unwrap_err().contains("was altered"));
    });
}

#[test]
fn another_scans_snapshot() {
    with_two_scans(async |analyst, [ours, theirs]| {
        let swap = |request: &mut Request| match request {
            Request::Snapshot(id) | Request::Batches { scan: id, .. } => *id = theirs.clone(),
            _ => {}
        };
        let reason = rejection(&mut Lying(analyst, swap, |_: &mut Reply| {}), &ours).await;
        assert!(reason.contains("describes another scan"), "{reason}");
    });
}

#[test]
fn a_variant_list_with_other_names() {
    with_two_scans(async |analyst, [id, _]| {
        let rename = |reply: &mut Reply| {
            if let Reply::Document(bytes) = reply
                && let Ok(list) = VariantList::from_bytes(bytes)
            {
                let renamed = list.iter().map(|variant| Variant { id: "rs429358", ..variant });
                *bytes = renamed.collect::<VariantList>().to_bytes().into();
            }
        };
        let reason = rejection(&mut Lying(analyst, |_: &mut Request| {}, rename), &id).await;
        assert!(reason.contains("list is not the freeze's"), "{reason}");
    });
}

#[test]
fn batches_that_are_left_out_or_sent_twice() {
    with_two_scans(async |analyst, [id, _]| {
        for (copies, expected) in [(0, "rows that it does not have"), (2, "published twice")] {
            let repeat = |reply: &mut Reply| {
                if let Reply::Batches(batches) = reply {
                    *batches = vec![batches.clone(); copies].concat();
                }
            };
            let reason = rejection(&mut Lying(analyst, |_: &mut Request| {}, repeat), &id).await;
            assert!(reason.contains(expected), "{reason}");
        }
    });
}

/// The sites of one group are all honest members, but they cannot vouch for a batch of both groups.
#[test]
fn a_batch_that_only_some_of_its_sites_signed() {
    with_two_scans(async |analyst, [id, _]| {
        for signers in [0, 1, 3] {
            let strip = |reply: &mut Reply| {
                let Reply::Batches(batches) = reply else { return };
                for (_, bytes) in batches {
                    let (record, mut signatures): (ByteBuf, Vec<Signature>) =
                        format::decode("a batch", format::split(bytes).1).unwrap();
                    signatures.truncate(signers);
                    *bytes =
                        Certified::<Batch>::new(record.into_vec(), signatures).to_bytes().into();
                }
            };
            let reason = rejection(&mut Lying(analyst, |_: &mut Request| {}, strip), &id).await;
            assert!(reason.contains("cannot be trusted"), "{reason}");
        }
    });
}

#[test]
fn a_sidecar_cannot_describe_another_scan() {
    with_two_scans(async |analyst, [ours, theirs]| {
        let (other, ..) = analyst.results_with_evidence(&theirs).await.unwrap();
        let forgeries: [&dyn Fn(&mut Sidecar); 3] = [
            &|sidecar| sidecar.description = Digest::of("another description", &()),
            &|sidecar| sidecar.provenance.scan = theirs.0.clone(),
            &|sidecar| sidecar.provenance.fields = other.provenance.fields.clone(),
        ];
        for forge in forgeries {
            let (results, evidence, _) = analyst.results_with_evidence(&ours).await.unwrap();
            let description = Digest::default();
            let evidence = analyst.sign_evidence(evidence, description).to_bytes();
            let mut sidecar = Sidecar {
                provenance: results.provenance,
                set_aside: results.set_aside,
                description,
                evidence,
            };
            forge(&mut sidecar);
            let reason = prove(sidecar, analyst.charter()).err().expect("it was believed");
            assert!(reason.to_string().contains("description of the scan was altered"));
        }
    });
}

#[test]
fn a_coordinator_may_send_one_batch_at_a_time() {
    with_two_scans(async |analyst, [id, _]| {
        let shorten = |reply: &mut Reply| {
            if let Reply::Batches(batches) = reply {
                batches.truncate(1);
            }
        };
        let mut source = Lying(analyst, |_: &mut Request| {}, shorten);
        let (results, _) = read_results(&mut source, &id, |_| false).await.unwrap();
        assert_eq!(results.published(), u64::from(results.list.len()));
    });
}
