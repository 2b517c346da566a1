//! Checks batches whose offsets only some sites supply.

use cofit_core::sum::local_sums;
use cofit_core::{Covariate, DisclosureThresholds, Outcome, Segment};
use cofit_kernels::{Engine, PreparedDesign};
use cofit_regression::{IterationBudget, SiteModel, fit_batch, fit_null_if_shared};
use futures::executor::block_on;
use futures::future::join_all;

use crate::cohort::{CohortShape, PooledCohort, normal};
use crate::rng;
use crate::sites::{LocalWorker, columns_of, store_of, wire};

/// Returns the outcome of a variant that only one of an offset's three suppliers carries. The other sites'
/// offsets are multiplied by `elsewhere`.
fn outcome(counts_suppliers: bool, elsewhere: f64) -> Outcome {
    let rng = &mut rng();
    let shape =
        CohortShape { sizes: &[300; 6], covariates: 1, case_rate: None, site_intercepts: true };
    let mut cohort = PooledCohort::new(shape, rng);
    let dosage = |site: &usize| f64::from(rng.bool() && !(1..3).contains(site));
    cohort.variants = vec![cohort.site.iter().map(dosage).collect()];
    let scale =
        |i: usize| f64::from(cohort.analysed[i]) * elsewhere.max((cohort.site[i] < 3).into());
    let offset = Vec::from_iter((0..cohort.site.len()).map(|i| 0.3 * normal(rng) * scale(i)));
    let job = async |(site, mut sum)| {
        let (samples, rules) = (cohort.samples_at(site), DisclosureThresholds::default());
        let mut columns = columns_of(&cohort, &samples);
        let values = samples.iter().map(|&i| offset[i]).collect();
        columns.offsets.insert(1, Covariate { name: "offset".into(), values });
        let whole = fit_null_if_shared(&columns, &rules, &mut sum).await.unwrap();
        let segment = Segment { variants: 0..1, chromosome: 1, hemizygous: false };
        let null = match counts_suppliers {
            true => whole.for_segment_if_shared(&segment, &columns, false, &mut sum).await,
            false => whole.for_segment(&segment, &columns, &mut sum).await,
        };
        let rule = cofit_regression::ShareRule::new(&columns, true, Default::default(), None);
        let model = SiteModel::new(&null.unwrap(), &columns).with_share_rule(Some(rule));
        let (_folder, store) = store_of(&cohort, &samples);
        let design = postcard::from_bytes(&wire(model.design())).unwrap();
        let prepared = PreparedDesign::with_engine(Engine::from_env(), design);
        let mut worker = LocalWorker {
            store,
            prepared,
            own_columns: 0,
            scratch: Default::default(),
            evaluated: [].into(),
        };
        let budget = IterationBudget::UntilConverged;
        fit_batch(&model, &rules, &[0], budget, &mut sum, &mut worker).await.unwrap()
    };
    let rows = block_on(join_all(local_sums(6).into_iter().enumerate().map(job)));
    rows[0][0].outcome
}

#[test]
fn a_variant_is_withheld_that_only_one_of_an_offsets_three_suppliers_carries() {
    for elsewhere in [0.0, 1e-3] {
        assert_eq!(
            outcome(true, elsewhere),
            Outcome::Withheld(cofit_core::WithholdingRule::SharedCovariate)
        );
        assert!(
            !matches!(outcome(false, elsewhere), Outcome::Withheld(_)),
            "another rule withholds it"
        );
    }
    assert!(!matches!(outcome(true, 0.2), Outcome::Withheld(_)));
}
