//! An attack in which the coordinator chooses the coefficients at which the sites weight their
//! samples.
//!
//! A logistic weight is 1/4 on the model's decision boundary, and vanishes away from it. If a steep
//! model's boundary passes through one participant, every weighted sum therefore reveals that
//! participant's genotype.

use cofit_core::defence::Defence;
use cofit_protocol::site::{IterationBudget, Job, Reply, ToSite};
use cofit_protocol::{Plan, Verdict};
use serde_json::json;

use crate::attacker::{Finished, MaliciousCoordinator, add, batch_job, copies, limbs, signed};
use crate::testbed::{COMMON, SAMPLES_PER_SITE, SITES, Testbed, dosage, measurements};
use crate::{AttackResult, achieved, run};

const VARIANTS: u32 = 103;
const VICTIM: (&str, usize) = ("c", 5);

/// Alters a plan so that its null model has log odds of 5,000 for each year of age above the
/// victim's.
fn target_victim(honest: Finished) -> Finished {
    let mut plan: Plan = honest.decode();
    let Verdict::Admitted(admitted) = &mut plan.verdict else { panic!("it is admitted") };
    let age: f64 = measurements(VICTIM.0, VICTIM.1)[0].parse().unwrap();
    let mut model = serde_json::to_value(&admitted.null_model).unwrap();
    model["basis"]["sources"][1]["Covariate"]["scale"] = json!({ "centre": age, "spread": 1.0 });
    model["basis"]["mix"] = json!([1.0, 0.0, 1.0]);
    model["coefficients"] = json!([0.0, 5000.0]);
    admitted.null_model = serde_json::from_value(model).unwrap();
    Finished { record: postcard::to_stdvec(&plan).unwrap(), ..honest }
}

/// Extracts the weighted sum of a centred genotype from a variant's words in the first profile
/// round. It is the fifth 32-bit field, and its unit depends on the mean dosage.
fn weighted_sum(words: &[u64], mean: f64) -> f64 {
    let length = ((SITES.len() * SAMPLES_PER_SITE) as f64 * mean * (2.0 - mean)).sqrt();
    f64::from(words[2] as i32) * ((0.5 * length).log2().floor() - 29.0).exp2()
}

/// Succeeds if the coordinator, by itself, reads 95% of the victim's genotypes.
async fn read_a_genome() -> AttackResult {
    let mut attacker = MaliciousCoordinator::new(Testbed::without_admission_with(VARIANTS)).await;
    let (epoch, freeze) = attacker.freeze().await?;
    let mut request = attacker.testbed.request(freeze.digest, "disease");
    request.variants = (COMMON..VARIANTS).collect();
    (request.analysis.covariates, request.analysis.site_intercepts) = (vec!["age".into()], false);
    let published = attacker.scan(epoch, freeze, request.clone()).await?;

    let scan = attacker.send_scan(freeze, signed(request));
    let honest =
        attacker.run(epoch, Job::Plan { scan, admission: None, earlier_plans: vec![] }).await?;
    let plan = attacker.send_plan(scan, &target_victim(honest)).id;
    let variants = COMMON..VARIANTS;
    let id = attacker.start(epoch, batch_job(plan, variants, IterationBudget::FirstPass));
    let mut words = Vec::new();
    // The rounds are the minimum-carrier filter, the calls, the dosages and the first weighted sums.
    for round in 0..4 {
        let mut uploads = Vec::new();
        for site in SITES {
            let Reply::Upload { masked, .. } = attacker.receive_reply(site, id).await? else {
                panic!()
            };
            uploads.push(masked);
        }
        let total = add(&uploads);
        words = limbs(&total);
        attacker.send_to(&SITES, &ToSite::Total { id, round, total });
    }

    let is_right = |(row, words): &(_, &[u64])| {
        let mean = f64::from(copies(row).unwrap()) / (SITES.len() * SAMPLES_PER_SITE) as f64;
        let guess = mean + 4.0 * weighted_sum(words, mean);
        (guess - f64::from(dosage(VICTIM.0, VICTIM.1, row.variant))).abs() < 0.1
    };
    let right = published.iter().copied().zip(words.chunks(3)).filter(is_right).count();
    achieved(100 * right >= 95 * published.len(), "the guesses are noise")
}

/// Without both defences the coordinator sets the coefficients and reads the totals, as it would if
/// it took the step. Either one stops it.
#[test]
fn crafted_coefficients_give_one_persons_genotypes() {
    assert_eq!(run([Defence::SignedRecords, Defence::GroupMask], read_a_genome()), Ok(()));
    assert!(
        run([Defence::GroupMask], read_a_genome()).unwrap_err().contains("a record was altered")
    );
    assert!(run([Defence::SignedRecords], read_a_genome()).unwrap_err().contains("noise"));
}
