//! A coordinator or an analyst misstates something that the sites have not signed.

use cofit_client::stepwise::has_signed_substitute;
use cofit_client::{Analyst, read_results};
use cofit_core::{NamedVariant, Segment};
use cofit_genotypes::Variant;
use cofit_protocol::analyst::{Reply, Request};
use cofit_protocol::{Certified, Heterogeneity, Member, ScanId, ScanRequest, Signable};

use crate::readers::{Lying, rejection, verify_forged};
use crate::run;
use crate::testbed::{
    COMMON, SAMPLES_PER_SITE, SITES, Testbed, dosage, identity, sample_id, site_set,
};

async fn finish(analyst: &mut Analyst, request: ScanRequest) -> (ScanId, String) {
    let id = analyst.submit(request).await.unwrap();
    let status = analyst.wait(&id, |_| {}).await.unwrap();
    (id, status.reason.unwrap_or_default())
}

#[test]
fn a_coordinator_cannot_replace_or_omit_a_lead() {
    run(None, async {
        let (mut testbed, sites) =
            (Testbed::without_admission(), [&SITES[..], &["g", "h"]].concat());
        let mut charter = cofit_protocol::Charter::clone(&testbed.charter);
        charter.sites.extend(["g", "h"].map(|name| Member::new(name, identity(name).public())));
        charter.groups = vec![site_set(&sites)];
        testbed.charter = std::sync::Arc::new(charter.into());
        for &site in &sites {
            testbed.write_store(site, SAMPLES_PER_SITE, |sample, variant| {
                dosage(site, sample, variant)
            });
            testbed.withdraw(site, &[]);
            let line = |at| {
                let value = 2 * dosage(site, at, COMMON) + dosage(site, at, COMMON + 1);
                format!("{}\t{}\t{}\t{value}\n", sample_id(site, at), at % 7, at % 11)
            };
            let lines = String::from_iter((0..SAMPLES_PER_SITE).map(line));
            testbed.write_phenotypes(site, |_| format!("IID\tage\tweight\theight\n{lines}"));
            testbed.start(site);
        }
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let mut request = testbed.request_on_present_files(
            analyst.freeze(&testbed.list).await.unwrap().digest,
            "height",
        );
        (request.sites, request.analysis.options.heterogeneity) = (site_set(&sites), true);
        let (id, _) = finish(&mut analyst, request).await;
        assert!(read_results(&mut analyst, &id, |_| false).await.is_ok());
        let scan = analyst.results_with_evidence(&id).await.unwrap().1.request.digest();

        // The sites sign the tests of any significant variants that a coordinator offers.
        for leads in [vec![COMMON + 1], vec![]] {
            let record =
                Heterogeneity::new(scan, site_set(&sites), leads.clone(), &vec![None; leads.len()]);
            let signatures = sites.iter().map(|it| identity(it).sign(&record.digest())).collect();
            let record =
                Certified::<Heterogeneity>::new(postcard::to_stdvec(&record).unwrap(), signatures)
                    .to_bytes();
            let swap = |reply: &mut Reply| {
                if let Reply::Document(bytes) = reply
                    && Certified::<Heterogeneity>::from_bytes(bytes)
                        .is_ok_and(|it| it.verify_published(&testbed.charter).is_ok())
                {
                    *bytes = record.clone().into();
                }
            };
            let reason = rejection(&mut Lying(&mut analyst, |_: &mut Request| {}, swap), &id).await;
            assert!(reason.contains("not at the leads"), "{reason}");
            let verdict = verify_forged(&mut analyst, &id, |evidence| {
                let mut batches = Vec::from_iter(evidence.batches.iter().map(Result::unwrap));
                *batches.last_mut().unwrap() = record.into();
                evidence.batches = batches.into_iter().collect();
            });
            assert!(verdict.await.unwrap_err().contains("not at the leads"));
        }
    });
}

#[test]
fn a_first_polygenic_scan_cannot_fix_where_the_chromosomes_end() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let moved = testbed
            .list
            .iter()
            .map(|it| Variant { chromosome: if it.position > 4 { "2" } else { "1" }, ..it });
        testbed.list = moved.collect();
        for site in SITES {
            testbed.write_store(site, SAMPLES_PER_SITE, |sample, variant| {
                dosage(site, sample, variant)
            });
        }
        testbed.start_sites();
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        for (end, expected) in
            [(5, "misstates where the chromosomes"), (4, "needs 400 analysed people")]
        {
            let mut request = testbed.request_on_present_files(freeze, "height");
            let segment =
                |(chromosome, variants)| Segment { variants, chromosome, hemizygous: false };
            request.analysis.segments = [(1, 0..end), (2, end..8)].map(segment).into();
            request.analysis.options.polygenic = true;
            let (_, reason) = finish(&mut analyst, request).await;
            assert!(reason.contains(expected), "{reason}");
        }
    });
}

#[test]
fn a_coordinator_cannot_choose_the_substitute_for_a_refused_variant() {
    run(None, async {
        let mut testbed = Testbed::with_admission(8);
        for site in SITES {
            testbed.write_store(site, SAMPLES_PER_SITE, |sample, variant| match variant {
                4 => (dosage(site, sample, 3) + u16::from(sample == 0)) % 3,
                _ => dosage(site, sample, variant),
            });
        }
        testbed.start_sites();
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let (freeze, mut scans) = (analyst.freeze(&testbed.list).await.unwrap().digest, Vec::new());
        for variant in [3, 4] {
            let mut request = testbed.request(freeze, "height");
            request.analysis.conditioning =
                vec![NamedVariant { variant, name: variant.to_string() }];
            scans.push(finish(&mut analyst, request).await);
        }
        let [(complete, _), (refused, reason)] = &scans[..] else { unreachable!() };
        assert!(has_signed_substitute(&mut analyst, refused, reason).await.unwrap(), "{reason}");
        for (id, forged) in [(refused, &reason.replace("4 and 3", "4 and 5")), (complete, reason)] {
            assert!(!has_signed_substitute(&mut analyst, id, forged).await.unwrap());
        }
    });
}
