//! Fetches a scan's rows along the chain of signatures: request, freeze, plans, batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_genotypes::VariantList;
use cofit_protocol::analyst::{Request, ScanState, Snapshot};
use cofit_protocol::{Batch, Certified, Freeze, Plan, ScanId, Statement, Verdict, keys};
use cofit_report::{CohortId, Provenance, Results};
use cofit_study::{Digest, Row, SiteSet};
use rayon::prelude::*;

use crate::{Analyst, Error, ask};

/// By the plan's digest: who signs its batches, and whose people are in them.
type Plans = BTreeMap<Digest, (SiteSet, CohortId)>;

fn untrusted(what: impl ToString) -> Error {
    Error::Untrusted(what.to_string())
}

impl Analyst {
    pub async fn variant_list(&mut self, freeze: Digest) -> Result<VariantList, Error> {
        Ok(self.frozen(freeze).await?.0)
    }

    /// A freeze's variant list, and the digest of its panel model.
    async fn frozen(&mut self, freeze: Digest) -> Result<(VariantList, Option<String>), Error> {
        let certified =
            Certified::<Freeze>::from_bytes(&self.document(keys::freeze(&freeze)).await?)?;
        let Freeze { request, model, .. } = certified.open(&self.charter)?;
        let mut bytes = Vec::new();
        for piece in &request.pieces {
            bytes.extend(self.document(keys::piece(piece)).await?);
        }
        let list = VariantList::from_bytes(&bytes).map_err(untrusted)?;
        if certified.digest() != freeze || list.digest() != request.list {
            return Err(untrusted("the variant list is not the freeze's"));
        }
        Ok((list, model))
    }

    /// What is published so far, and what a stopped scan refused.
    pub async fn results(&mut self, id: &ScanId) -> Result<Results, Error> {
        self.results_until(id, |_| false).await
    }

    /// The results as they were when `is_enough` first said so, of a batch's rows and those before.
    pub async fn results_until(
        &mut self,
        id: &ScanId,
        mut is_enough: impl FnMut(&[Row]) -> bool,
    ) -> Result<Results, Error> {
        let snapshot = ask!(self, Request::Snapshot(id.clone()), Snapshot);
        let analyst = snapshot.request.analyst(&self.charter).unwrap_or("(revoked)").to_owned();
        let request = &snapshot.request.body;
        let (list, model) = self.frozen(request.freeze).await?;
        if request.id() != *id || !request.variants.is_within(list.len()) {
            return Err(untrusted("it describes another scan"));
        }
        let mut results = Results::new(Arc::new(list), self.provenance(&snapshot, analyst));
        results.provenance.fields.extend(model.map(|model| ("panel_model".into(), model)));
        results.has_had_refusals = snapshot.has_had_refusals;
        results.limit_to(request.variants.iter());
        if request.analysis.info {
            results.keep_info();
        }
        let plans = self.plans(&snapshot, &mut results).await?;

        let mut after = 0;
        while results.published() < snapshot.status.published {
            let page = ask!(
                self,
                Request::Batches { scan: id.clone(), after, upto: snapshot.upto },
                Batches
            );
            let last = page.last().map(|&(sequence, _)| sequence).filter(|&last| last > after);
            after = last.ok_or_else(|| untrusted("it counts rows that it does not have"))?;
            let open = |(_, bytes): &(u64, _)| {
                Certified::<Batch>::from_bytes(AsRef::<[u8]>::as_ref(bytes))?.open(&self.charter)
            };
            for batch in page.par_iter().map(open).collect::<Result<Vec<_>, _>>()? {
                let plan = plans.get(&batch.plan).filter(|(sites, _)| *sites == batch.sites);
                let &(_, cohort) = plan.ok_or_else(|| untrusted("a batch is of another scan"))?;
                for &row in &batch.rows {
                    if !request.variants.contains(row.variant) {
                        return Err(untrusted("a row is of a variant that was not asked for"));
                    }
                    results.insert(cohort, row).map_err(untrusted)?;
                }
                if is_enough(&batch.rows) {
                    return Ok(results);
                }
            }
        }
        match snapshot.status.state {
            ScanState::Incomplete if !request.dry_run => {
                request.variants.iter().for_each(|variant| results.mark_refused(variant));
            }
            ScanState::Complete
                if !request.dry_run && results.published() != request.variants.count() =>
            {
                return Err(untrusted("it calls a scan complete that lacks rows"));
            }
            _ => {}
        }
        Ok(results)
    }

    async fn plans(&mut self, snapshot: &Snapshot, results: &mut Results) -> Result<Plans, Error> {
        let request = &snapshot.request.body;
        let mut plans = Plans::new();
        for sites in &snapshot.site_sets {
            let certified = Certified::<Plan>::from_bytes(
                &self.document(keys::plan(&request.id(), sites)).await?,
            )?;
            let plan = certified.open(&self.charter)?;
            if plan.scan != request.digest() || !request.may_run_on(&plan.sites) {
                return Err(untrusted("a plan is of another scan"));
            }
            self.charter.check_site_set(&plan.sites).map_err(untrusted)?;
            if let Verdict::Admitted(admitted) = plan.verdict {
                let fields = &mut results.provenance.fields;
                if plans.is_empty() {
                    fields.push((
                        "model".into(),
                        format!("{:?}", admitted.recipe.family()).to_lowercase(),
                    ));
                }
                fields
                    .extend(admitted.notices().into_iter().map(|notice| ("notice".into(), notice)));
                let cohort =
                    results.add_cohort(admitted.contributing, admitted.null_model.people());
                plans.insert(certified.digest(), (plan.sites, cohort));
            }
        }
        Ok(plans)
    }

    fn provenance(&self, snapshot: &Snapshot, analyst: String) -> Provenance {
        let request = &snapshot.request.body;
        let fields = [
            ("consortium", self.charter.name.clone()),
            ("analyst", analyst),
            ("state", snapshot.status.state.to_string()),
            ("phenotype", request.analysis.phenotype.clone()),
            ("covariates", request.analysis.covariates.join(",")),
            ("site_intercepts", request.analysis.site_intercepts.to_string()),
            ("freeze", request.freeze.to_string()),
            ("version", env!("CARGO_PKG_VERSION").to_owned()),
        ];
        let fields = fields.into_iter().chain(request.analysis.options());
        Provenance {
            scan: request.id().0,
            fields: fields.map(|(name, value)| (name.into(), value)).collect(),
        }
    }

    async fn document(&mut self, key: String) -> Result<Vec<u8>, Error> {
        Ok(ask!(self, Request::Document(key), Document).into_vec())
    }
}
