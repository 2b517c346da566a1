//! A coordinator cannot have the sites test variants of its own choice for heterogeneity.

use cofit_core::{CallStats, Digest, Estimate, Method, Outcome, Row, SiteSet};
use cofit_genotypes::{ExcerptSource, Variant, VariantQuery};
use cofit_masking::Identity;
use cofit_protocol::{
    Batch, BatchHeader, Certified, Charter, Cohort, Member, OfferedLeads, Signable,
};

const PLAN: Digest = Digest([1; 32]);
const SITE: [u8; 32] = [2; 32];

/// Offers `leads` among three significant variants, of which the first two are close, and a fourth that
/// is not significant.
fn is_accepted(leads: &[u32], plan: Digest, signer: [u8; 32]) -> bool {
    let variant =
        |position| Variant { chromosome: "1", position, id: ".", reference: "A", alternate: "C" };
    let source =
        ExcerptSource::new([1, 500_001, 1_000_002, 9_000_000].map(variant).into_iter().collect());
    let rows = [(0, 50.0), (1, 40.0), (2, 30.0), (3, 29.5)].map(|(variant, chisq)| {
        let calls = CallStats { samples: 900, alt_frequency: 0.3, info: None };
        let fit =
            Estimate { beta: 0.5, se: 0.1, chisq, log10p: 0.0, method: Method::MaximumLikelihood };
        Row { variant, outcome: Outcome::Fitted(calls, fit) }
    });
    let (sites, identities) = (SiteSet::from_iter(["a".into()]), source.list().identities());
    let cohort = Cohort { contributing: sites.clone(), people: 900, cases: Some(400) };
    let header = BatchHeader { scan: Digest::default(), identities, cohort, freedom: 898 };
    let batch = Batch::new(plan, sites.clone(), header, Vec::new(), &rows);
    let signature = Identity::from_seed(signer).sign(&batch.digest());
    let batch = Certified::<Batch>::new(postcard::to_stdvec(&batch).unwrap(), vec![signature]);
    let charter = Charter {
        name: "leads".into(),
        sites: vec![Member::new("a", Identity::from_seed(SITE).public())],
        groups: vec![sites],
        rules: Default::default(),
        analysts: vec![],
        coordinators: vec![],
        custodian: None,
        registered: vec![],
        scores: Vec::new(),
        approvers: vec![],
    };
    let offered = OfferedLeads {
        rows: leads.iter().map(|&lead| (lead, batch.to_bytes().into())).collect(),
        excerpt: source.answer(&VariantQuery { indices: leads.into(), ..VariantQuery::default() }),
    };
    offered.verify(PLAN, identities, &charter.into()).is_some()
}

#[test]
fn only_one_significant_variant_of_a_locus_is_accepted() {
    assert!(is_accepted(&[0, 2], PLAN, SITE));
    for leads in [&[0, 1][..], &[0, 3], &[0, 0], &[2, 0]] {
        assert!(!is_accepted(leads, PLAN, SITE), "{leads:?}");
    }
}

#[test]
fn an_effect_must_be_one_that_the_sites_signed_for_this_plan() {
    assert!(!is_accepted(&[0], Digest::default(), SITE));
    assert!(!is_accepted(&[0], PLAN, [3; 32]));
}
