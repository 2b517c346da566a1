use cofit_core::{SecureSum, SiteSet};
use cofit_disclosure::{VariantCounts, take_census};
use cofit_genotypes::VariantSummary;
use cofit_protocol::{Freeze, FreezeRequest, Signed};
use cofit_transport::Sender;

use super::{Site, Stop, admission, gather, seal};

pub async fn take(
    site: &Site,
    request: Signed<FreezeRequest>,
    sites: SiteSet,
    link: &Sender,
    sum: &mut impl SecureSum,
) -> Result<Freeze, Stop> {
    request.analyst(site.charter()).map_err(|e| e.to_string())?;
    if sites != site.charter().site_set() {
        return Err("a freeze takes every site of the charter".into());
    }
    let catalog = site.crew.catalog().await;
    if catalog.list != request.body.list {
        return Err("its store was imported against another variant list; \
                    give it the consortium's list, and run `cofit import` there"
            .into());
    }
    let genotypes = gather(seal(site, &catalog), sum).await;
    admission::of_freeze(site, &catalog.people, &sites, &genotypes, sum).await?;
    let _held = link.reserve(catalog.variants as usize * size_of::<VariantCounts>());
    let summaries = site.crew.summaries(&catalog).await;
    if summaries.len() != catalog.variants as usize {
        return Err("its workers described too few or too many variants".into());
    }
    let people = catalog.people.len() as u32;
    let counts = |VariantSummary { present, carriers, missing }| VariantCounts {
        // A site without a single call hides no other, any more than one that lacks the variant.
        present: present && missing < people,
        carriers,
        missing,
    };
    let counts: Vec<_> = summaries.into_iter().map(counts).collect();

    let census = take_census(&site.consortium(&sites), people, &counts, sum).await;
    let (terms, model) = (site.charter().terms(), site.charter().model().map(String::from));
    Ok(Freeze { request: request.body, terms, sites, genotypes, model, census })
}
