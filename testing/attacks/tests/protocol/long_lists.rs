//! No reply grows with the number of scans in the ledger.

use cofit_client::CoordinatorApi;
use cofit_protocol::ScanFilter;
use cofit_protocol::analyst::{Reply, Request};

use crate::run;
use crate::testbed::{SITES, Testbed};

#[test]
fn a_long_list_of_scans_comes_in_pages_and_one_is_found_without_it() {
    run(None, async {
        let mut testbed = Testbed::without_admission_with(1);
        SITES.iter().for_each(|site| testbed.start(site));
        let (_coordinator, mut analyst) =
            (testbed.honest_coordinator(), testbed.analyst("analyst"));
        let (freeze, mut ids) = (analyst.freeze(&testbed.list).await.unwrap().digest, Vec::new());
        for number in 0..200 {
            let mut request = testbed.request(freeze, "height");
            request.analysis.covariates = Vec::from_iter((0..60).map(|it| format!("c{it:01000}")));
            request.labels.name = Some(format!("scan{number}"));
            ids.push(analyst.submit(request).await.unwrap());
        }
        let first = analyst.ask(Request::List(ScanFilter::All, 0)).await.unwrap();
        assert!(matches!(first, Reply::List(page, true) if page.len() < ids.len()));
        assert!(analyst.list().await.unwrap().iter().map(|it| &it.id).eq(&ids));
        let filter = ScanFilter::Meant(vec!["scan170".into(), ids[3].0.clone()]);
        let found = analyst.find_scans(&filter).await.unwrap();
        assert!(found.iter().map(|it| &it.id).eq([&ids[3], &ids[170]]));
    });
}
