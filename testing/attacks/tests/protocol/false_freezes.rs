//! An analyst's freeze whose parts are not its variant list, so that no scan on it could be exported.

use cofit_client::{Analyst, CoordinatorApi, Error, frozen};
use cofit_protocol::analyst::{Reply, Request};
use cofit_protocol::{CharterChain, FreezeRequest, Signed, keys};

use crate::run;
use crate::testbed::{Testbed, identity};

#[test]
fn a_freeze_must_name_the_parts_of_its_list() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let _coordinator = testbed.honest_coordinator();
        testbed.start_sites();
        let (mut analyst, list) = (testbed.analyst("analyst"), &testbed.list);
        let sound = analyst.freeze(list).await.unwrap().digest;
        let other = Testbed::without_admission_with(9).list.to_bytes();
        analyst.ask(Request::PutListPart(other.clone().into())).await.unwrap();

        let [own, other] = [list.to_bytes(), other].map(|part| keys::list_part_digest(&part));
        for (parts, identities) in [
            (Vec::new(), list.identities()),
            (vec![other], list.identities()),
            (vec![own], list.digest()),
        ] {
            let (list, annotated, layout) = (list.digest(), list.into(), list.layout());
            let request = FreezeRequest { nonce: [1; 16], list, identities, layout, parts };
            let answer = analyst
                .ask(Request::Freeze(Signed::new(request, &identity("analyst")), annotated))
                .await;
            assert!(matches!(answer, Err(Error::Rejected(reason)) if reason.contains("parts")));
        }
        assert_eq!(analyst.current_freeze().await.unwrap().digest, sound);
    });
}

/// Serves no list for the first freeze that is read, as if that had named the wrong parts.
struct FirstListMissing(Analyst, bool);

impl CoordinatorApi for FirstListMissing {
    fn charter(&self) -> &CharterChain {
        self.0.charter()
    }

    async fn ask(&mut self, request: Request) -> Result<Reply, Error> {
        let is_part = matches!(&request, Request::Document(key) if key.starts_with("piece/"));
        if is_part && !std::mem::replace(&mut self.1, true) {
            return Ok(Reply::Document(Vec::new().into()));
        }
        self.0.ask(request).await
    }
}

#[test]
fn a_reader_takes_the_list_from_another_freeze_that_has_it() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let _coordinator = testbed.honest_coordinator();
        testbed.start_sites();
        let source = || FirstListMissing(testbed.analyst("analyst"), false);
        let freeze = source().0.freeze(&testbed.list).await.unwrap().digest;
        assert!(frozen(&mut source(), freeze).await.is_err());
        source().0.freeze(&testbed.list).await.unwrap();
        assert_eq!(
            frozen(&mut source(), freeze).await.unwrap().list.digest(),
            testbed.list.digest()
        );
    });
}
