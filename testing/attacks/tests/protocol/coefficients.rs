//! An attack in which the coordinator chooses the coefficients at which the sites weight their
//! samples.
//!
//! A logistic weight is 1/4 on the model's decision boundary, and vanishes away from it. If a steep
//! model's boundary passes through one participant, every weighted sum therefore reveals that
//! participant's genotype.

use cofit_core::defence::{Defence, take_plaintexts};
use cofit_core::sum::Forecast;
use cofit_masking::{Contribution, Masked, NarrowSum};
use cofit_protocol::site::{IterationBudget, Job};
use cofit_protocol::{Plan, Verdict};
use serde_json::json;

use crate::attacker::{Finished, MaliciousCoordinator, add, batch_job, signed};
use crate::testbed::{COMMON, Testbed, dosage, measurements};
use crate::{AttackResult, achieved, run};

const VARIANTS: u32 = 103;
const VICTIM: (&str, usize) = ("c", 5);
/// The kind of the field in which an aim sends the slope of the first shared coefficient.
const INTERCEPT_SLOPE_KIND: u8 = 130;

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

/// Reads a total of narrow fields as the sites would, but without taking off a group mask.
fn read_fields(total: &Masked, sum: &mut NarrowSum) -> Option<Vec<i64>> {
    let Contribution::Residues(mut shape) = sum.contribution() else { return None };
    let (count, widest) = (shape.widths.len(), *shape.widths.iter().max()?);
    shape.widths.extend([widest; 64]);
    let (body, trailer) = total.bytes().split_at(8 * total.words());
    let read = Contribution::Residues(shape).total_from_bytes(&[&trailer[..16], body].concat());
    let Contribution::Residues(mut read) = read? else { return None };
    read.values.truncate(count);
    read.widths.truncate(count);
    sum.accept(Contribution::Residues(read))
}

/// Succeeds if the coordinator, by itself, finds for 95% of the variants whether the victim
/// carries them.
async fn read_a_genome() -> AttackResult {
    let mut attacker = MaliciousCoordinator::new(Testbed::without_admission_with(VARIANTS)).await;
    let (epoch, freeze) = attacker.freeze().await?;
    let mut request = attacker.testbed.request(freeze.digest, "disease");
    request.variants = (COMMON..VARIANTS).collect();
    (request.analysis.covariates, request.analysis.site_intercepts) = (vec!["age".into()], false);
    let published = attacker.scan(epoch, freeze, request.clone()).await?;

    let scan = attacker.send_scan(freeze, signed(request));
    let honest = attacker
        .run(epoch, Job::Plan { scan, admission: None, earlier_plans: vec![], source: None })
        .await?;
    let plan = attacker.send_plan(scan, &target_victim(honest)).id;
    let variants = COMMON..VARIANTS;
    take_plaintexts();
    // The fits fail after their aim, which is all that the coordinator needs.
    let ending = attacker.run(epoch, batch_job(plan, variants, IterationBudget::FirstPass)).await;
    // The aim follows the filter, the calls and the dosages. Its forecasts come from the plan and the
    // published frequencies, so the coordinator could compute them.
    let mut uploads = take_plaintexts().into_iter().filter(|it| it.site_index == 0 && !it.is_total);
    let forecasts = uploads.nth(3).ok_or(ending.err().unwrap_or_default())?.forecasts;
    let mut sum = NarrowSum::new(forecasts.iter().map(|&forecast| (0, forecast)).collect());
    let aim = attacker.uploads[3..].iter().find_map(|round| read_fields(&add(round), &mut sum));
    let aim = aim.ok_or("the totals are noise")?;

    // The intercept's slope is minus the weighted, centred genotype. The number of fields before it varies.
    let is_slope = |it: &Forecast| matches!(it, Forecast::Near { kind: INTERCEPT_SLOPE_KIND, .. });
    let slopes = Vec::from_iter(forecasts.iter().zip(aim).filter(|it| is_slope(it.0)));
    assert_eq!(slopes.len(), published.len(), "each row has one slope");
    let is_right = |&(variant, (_, slope)): &(_, (_, i64))| {
        (slope < 0) == (dosage(VICTIM.0, VICTIM.1, variant) > 0)
    };
    let right = (COMMON..).zip(slopes).filter(is_right).count();
    achieved(
        100 * right >= 95 * published.len(),
        &format!("the guesses are noise: {right} are right"),
    )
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
