//! One scan is made to hold rows of two models, or of two versions of a site's data.

use std::collections::BTreeMap;

use cofit_client::{Analyst, CoordinatorApi, Error, read_results};
use cofit_core::{Digest, Family};
use cofit_protocol::analyst::{Reply, Request};
use cofit_protocol::site::{ContextId, Job};
use cofit_protocol::{
    Admitted, Batch, BatchOutline, Certified, CharterChain, InputPin, JobRecord, Plan, ScanId,
    Verdict, keys,
};

use crate::attacker::{Finished, MaliciousCoordinator, signed};
use crate::readers::{verify_forged, with_two_scans};
use crate::run;
use crate::testbed::{SITES, identity, measurements, site_set};

const FIRST_GROUP: &[&str] = SITES.split_at(3).0;

async fn plan_on(
    attacker: &mut MaliciousCoordinator,
    sites: &'static [&str],
    scan: ContextId,
    earlier: &[&Finished],
) -> Result<Finished, String> {
    let earlier_plans = earlier.iter().map(|plan| plan.certified()).collect();
    let epoch = attacker.epoch(sites).await?;
    attacker.run(epoch, Job::Plan { scan, admission: None, earlier_plans, source: None }).await
}

fn admitted(plan: &Finished) -> Admitted {
    let Verdict::Admitted(admitted) = plan.decode::<Plan>().verdict else { panic!("not admitted") };
    *admitted
}

/// Has the sites forget what they kept for a scan, as they do when it is cancelled.
fn forget(attacker: &mut MaliciousCoordinator, plan: &Finished) {
    attacker.send_to(&SITES, &cofit_protocol::site::ToSite::ScanEnded(plan.decode::<Plan>().scan));
}

#[test]
fn a_rerun_needs_the_data_of_the_first_plan_and_otherwise_shows_that_it_lacks_them() {
    run(None, async {
        let (mut attacker, _, freeze) = MaliciousCoordinator::frozen().await;
        let request = attacker.testbed.request(freeze.digest, "height");
        let scan = attacker.send_scan(freeze, signed(request));
        let first = plan_on(&mut attacker, &SITES, scan, &[]).await.unwrap();

        forget(&mut attacker, &first);
        attacker.testbed.write_phenotypes("a", |text| text.replace(&measurements("a", 0)[2], "70"));
        let reason = plan_on(&mut attacker, FIRST_GROUP, scan, &[&first]).await.err().unwrap();
        assert!(reason.contains("changed since the scan began"), "{reason}");

        // A coordinator that hides the first plan gets another, but its pin gives that away.
        let hidden = plan_on(&mut attacker, FIRST_GROUP, scan, &[]).await.unwrap();
        let (pins, others) = (admitted(&first).inputs, admitted(&hidden).inputs);
        assert!(others[0] != pins[0] && others[1..] == pins[1..3]);

        // The site now keeps the edited table for this scan, and must prefer its files to that.
        attacker.testbed.write_phenotypes("a", |text| text);
        let rerun = plan_on(&mut attacker, FIRST_GROUP, scan, &[&first]).await.unwrap();
        assert_eq!(admitted(&rerun).inputs, pins[..3]);

        forget(&mut attacker, &first);
        attacker.testbed.withdraw("a", &[0]);
        let reason = plan_on(&mut attacker, FIRST_GROUP, scan, &[&first]).await.err().unwrap();
        assert!(reason.contains("somebody has withdrawn"), "{reason}");
    });
}

#[test]
fn a_rerun_keeps_a_linear_model_where_the_trait_is_only_zero_or_one() {
    run(None, async {
        let (mut attacker, _, freeze) = MaliciousCoordinator::frozen().await;
        for site in &SITES[3..] {
            // With five such people, the comparison of columns would stop the scan for an extra code.
            attacker.testbed.write_phenotypes(site, |text| text.replacen("\t1\n", "\t2.5\n", 4));
        }
        // Only during the first plan does a dictionary make the trait a quantity at the other sites.
        let dictionaries = SITES.map(|site| attacker.testbed.path(site, "dictionary.tsv"));
        let lines = "NAME TYPE\ndisease quantitative\nage quantitative\nweight quantitative\n";
        for path in &dictionaries {
            std::fs::write(path, lines).unwrap();
        }
        let request = attacker.testbed.request(freeze.digest, "disease");
        let scan = attacker.send_scan(freeze, signed(request));
        let first = plan_on(&mut attacker, &SITES, scan, &[]).await.unwrap();
        dictionaries.iter().for_each(|path| std::fs::remove_file(path).unwrap());
        for (earlier, family) in [(&[&first][..], Family::Linear), (&[], Family::Logistic)] {
            let rerun = plan_on(&mut attacker, FIRST_GROUP, scan, earlier).await.unwrap();
            assert_eq!(admitted(&rerun).cohort().family(), family);
        }
    });
}

/// Signs a record as its sites would have, had a coordinator hidden the scan's other plans.
fn certify<R: JobRecord>(record: &R) -> Certified<R> {
    let sign = |site: &cofit_core::SiteName| identity(&site.to_string()).sign(&record.digest());
    let signatures = record.sites().iter().map(sign).collect();
    Certified::new(postcard::to_stdvec(record).unwrap(), signatures)
}

/// Shows a scan of two batches as if the second had been rerun on the first group.
struct Rerun<'a> {
    analyst: &'a mut Analyst,
    documents: BTreeMap<String, Vec<u8>>,
    batches: Vec<serde_bytes::ByteBuf>,
}

impl<'a> Rerun<'a> {
    /// `edit` changes each plan, and is told whether that is the rerun's.
    async fn of(analyst: &'a mut Analyst, id: &ScanId, edit: impl Fn(&mut Admitted, bool)) -> Self {
        let (_, evidence, _) = analyst.results_with_evidence(id).await.unwrap();
        let key = keys::plan(id, &site_set(&SITES));
        let Ok(Reply::Document(original)) = analyst.ask(Request::Document(key)).await else {
            panic!("there is no plan")
        };
        let (charter, mut documents, mut batches) = (analyst.charter(), BTreeMap::new(), vec![]);
        for (index, batch) in evidence.batches.iter().enumerate() {
            let batch = &batch.unwrap();
            let sites = site_set(if index == 0 { &SITES } else { FIRST_GROUP });
            let plan = Certified::<Plan>::from_bytes(&original).unwrap().verify(charter).unwrap();
            let Verdict::Admitted(mut admitted) = plan.verdict else { panic!("not admitted") };
            edit(&mut admitted, index > 0);
            let inputs = admitted.inputs.clone();
            let verdict = Verdict::Admitted(admitted);
            let plan = certify(&Plan { scan: plan.scan, sites: sites.clone(), verdict });
            documents.insert(keys::plan(id, &sites), plan.to_bytes());
            let batch = Certified::<Batch>::from_bytes(batch).unwrap().verify_outline(charter);
            let BatchOutline { header, rows, .. } = batch.unwrap();
            let batch = Batch::new(plan.digest(), sites, header.unwrap(), inputs, &rows);
            batches.push(certify(&batch).to_bytes().into());
        }
        Self { analyst, documents, batches }
    }
}

impl CoordinatorApi for Rerun<'_> {
    fn charter(&self) -> &CharterChain {
        self.analyst.charter()
    }

    async fn ask(&mut self, request: Request) -> Result<Reply, Error> {
        if let Request::Document(key) = &request
            && let Some(plan) = self.documents.get(key)
        {
            return Ok(Reply::Document(plan.clone().into()));
        }
        let mut reply = self.analyst.ask(request).await?;
        match &mut reply {
            Reply::Snapshot(snapshot) => snapshot.site_sets.push(site_set(FIRST_GROUP)),
            Reply::Batches(page) => *page = (1..).zip(self.batches.clone()).collect(),
            _ => {}
        }
        Ok(reply)
    }
}

#[test]
fn readers_reject_the_rows_of_plans_that_disagree() {
    with_two_scans(async |analyst, [id, _]| {
        for is_edited in [false, true] {
            let edit = |plan: &mut Admitted, is_rerun| {
                if is_rerun && is_edited {
                    plan.inputs[1] = InputPin::default();
                }
            };
            let mut rerun = Rerun::of(analyst, &id, edit).await;
            let read = read_results(&mut rerun, &id, |_| false).await;
            let (read, batches) = (read.map(drop).map_err(|e| e.to_string()), rerun.batches);
            let verified = verify_forged(analyst, &id, |evidence| {
                evidence.batches = batches.into_iter().collect()
            })
            .await;
            for outcome in [read, verified] {
                let expected = |reason: &String| reason.contains("versions of the data of site b");
                assert_eq!(outcome.is_err(), is_edited, "{outcome:?}");
                assert!(outcome.as_ref().err().is_none_or(expected), "{outcome:?}");
            }
        }
    });
}

#[test]
fn a_scan_that_an_earlier_release_mixed_is_read_with_a_notice() {
    with_two_scans(async |analyst, [id, _]| {
        for is_edited in [false, true] {
            let edit = |plan: &mut Admitted, is_rerun| {
                plan.inputs.clear();
                if is_rerun && is_edited {
                    plan.columns[1] = Digest::default();
                }
            };
            let mut rerun = Rerun::of(analyst, &id, edit).await;
            let (results, _) = read_results(&mut rerun, &id, |_| false).await.unwrap();
            let notice = results.notices.iter().find(|it| it.contains("the data of site b"));
            assert_eq!(notice.is_some(), is_edited);
            assert_eq!(results.provenance.mixture(), notice.map(String::as_str));
        }
    });
}
