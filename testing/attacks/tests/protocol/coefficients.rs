//! The coordinator chooses the coefficients at which the sites weigh their people.
//!
//! A logistic weight is 1/4 on the model's boundary and vanishes away from it. So a steep model
//! whose boundary passes through one person makes every weighted sum that person's genotype.

use cofit_core::defence::Defence;
use cofit_protocol::site::{IterationBudget, Job, Reply, ToSite};
use cofit_protocol::{Plan, Verdict};
use serde_json::json;

use crate::liar::{Finished, Liar, add, copies, limbs, signed};
use crate::world::{COMMON, PEOPLE, SITES, World, dosage, measurements};
use crate::{Outcome, achieved, run};

const VARIANTS: u32 = 103;
const VICTIM: (&str, usize) = ("c", 5);

/// The plan, with log odds of 5,000 for each year of age above the victim's.
fn aim(honest: Finished) -> Finished {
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

/// The weighted sum of a centred genotype, from that variant's words in the first light round: the
/// fifth half word, in units that follow from the mean.
fn weighted_sum(words: &[u64], mean: f64) -> f64 {
    let length = ((SITES.len() * PEOPLE) as f64 * mean * (2.0 - mean)).sqrt();
    f64::from(words[2] as i32) * ((0.5 * length).log2().floor() - 29.0).exp2()
}

/// Succeeds if the coordinator, by itself, reads 95% of the victim's genotypes.
async fn read_a_genome() -> Outcome {
    let mut liar = Liar::new(World::unguarded_with(VARIANTS)).await;
    let (epoch, freeze) = liar.freeze().await?;
    let mut request = liar.world.request(freeze.digest, "disease");
    request.variants = (COMMON..VARIANTS).collect();
    (request.analysis.covariates, request.analysis.site_intercepts) = (vec!["age".into()], false);
    let published = liar.scan(epoch, freeze, request.clone()).await?;

    let scan = liar.show_scan(freeze, signed(request));
    let honest = liar.run(epoch, Job::Plan { scan }).await?;
    let plan = liar.show_plan(scan, &aim(honest)).ticket;
    let variants = (COMMON..VARIANTS).collect();
    let ticket =
        liar.start(epoch, Job::Batch { plan, variants, budget: IterationBudget::FirstPass });
    let mut words = Vec::new();
    // The gate, the calls, and the first weighted sums.
    for round in 0..3 {
        let mut uploads = Vec::new();
        for site in SITES {
            let Reply::Upload { masked, .. } = liar.hear(site, ticket).await? else { panic!() };
            uploads.push(masked);
        }
        let total = add(&uploads);
        words = limbs(&total);
        liar.tell(&SITES, &ToSite::Total { id: ticket, round, total });
    }

    let is_right = |(row, words): &(_, &[u64])| {
        let mean = f64::from(copies(row).unwrap()) / (SITES.len() * PEOPLE) as f64;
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
