//! An analyst learns from *how* a scan fails, before admission has had its say.

use cofit_study::Level;
use cofit_study::defence::Defence;

use crate::world::{World, measurements};
use crate::{Outcome, achieved, needs};

/// Succeeds if a stratum of one person gets another answer than a stratum of nobody.
async fn find_person(column: &str, present: String, absent: String) -> Outcome {
    let mut world = World::guarded(8);
    let _coordinator = world.honest_coordinator();
    world.start_sites();
    let mut analyst = world.analyst("analyst");
    let freeze = analyst.freeze(&world.list).await.unwrap().digest;
    let mut answers = Vec::new();
    for label in [present, absent] {
        let mut request = world.request(freeze, "height");
        request.analysis.stratum = Some(Level { column: column.into(), label });
        request.analysis.categorical = vec!["disease".into()];
        request.dry_run = true;
        let id = analyst.submit(request).await.unwrap();
        answers.push(analyst.wait(&id, |_| ()).await.unwrap().reason.unwrap_or_default());
    }
    achieved(answers[0] != answers[1], &answers[0])
}

#[test]
fn a_stratum_by_a_known_measurement_tells_who_takes_part() {
    let age = |site| measurements(site, 5)[0].clone();
    needs(Defence::BroadStrata, "too many different values", async || {
        find_person("age", age("c"), age("elsewhere")).await
    });
}
