//! Submits and exports a small scan with only its own part of the variant list.

use cofit_core::{Digest, Row};
use cofit_genotypes::{Excerpt, ListExcerpt, MAX_EXCERPT_VARIANTS, VariantQuery};
use cofit_protocol::analyst::{Reply, Request, ScanState, Snapshot};
use cofit_protocol::{FreezeOutline, ScanRequest, Selection, Signed, keys};
use cofit_report::Results;

use crate::{
    Analyst, BatchSpool, CoordinatorApi, Error, Evidence, ScanReader, ask, freeze, untrusted,
};

/// Returns the requests for a freeze, and for those of its variants that `query` asks for.
fn requests_for_excerpt(freeze: Digest, query: &VariantQuery) -> Vec<Request> {
    vec![Request::Document(keys::freeze(&freeze)), Request::Variants(freeze, query.clone())]
}

/// Returns the genome build of a freeze's list, if that is known. The newest freeze of that list
/// that has one decides, since an earlier release recorded none, and a list's may have been corrected.
///
/// # Errors
///
/// Returns [`Error::Untrusted`] if one of those freezes does not verify.
pub async fn genome_build(
    source: &mut impl CoordinatorApi,
    digest: Digest,
) -> Result<Option<String>, Error> {
    let own = freeze(source, digest).await?;
    let freezes = ask!(source, Request::Freezes, Freezes);
    for later in freezes.into_iter().rev().take_while(|other| *other != digest) {
        let later = freeze(source, later).await?;
        if later.list == own.list && later.build.is_some() {
            return Ok(later.build);
        }
    }
    Ok(own.build)
}

impl Analyst {
    /// Returns the request that this analyst submitted under a request key.
    ///
    /// # Errors
    ///
    /// Fails if no coordinator answers.
    pub async fn request_with_key(
        &mut self,
        key: &str,
    ) -> Result<Option<Box<Signed<ScanRequest>>>, Error> {
        Ok(ask!(self, Request::WithKey(key.into()), WithKey))
    }

    /// Returns the last freeze that was made, even if the charter has since changed so that it takes no new scans.
    ///
    /// # Errors
    ///
    /// Fails if no coordinator answers.
    pub async fn last_freeze(&mut self) -> Result<Option<Digest>, Error> {
        Ok(ask!(self, Request::Freezes, Freezes).last().copied())
    }

    /// Returns whether new scans get this freeze. None does between a change of the sites and the next freeze.
    ///
    /// # Errors
    ///
    /// Fails if no coordinator answers.
    pub async fn is_present_freeze(&mut self, digest: Digest) -> Result<bool, Error> {
        Ok(self.overview().await?.freeze.is_some_and(|present| present.digest == digest))
    }

    /// Fetches and verifies the outline of a freeze.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Untrusted`] if the freeze does not verify.
    pub async fn freeze_outline(&mut self, digest: Digest) -> Result<FreezeOutline, Error> {
        freeze(self, digest).await
    }

    /// Fetches and verifies the variants of a freeze that `query` asks for, with some others. Without
    /// a query, or for a large one, that is the whole list.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Untrusted`] if the variants are not the freeze's, or some are left out.
    pub async fn find_variants(
        &mut self,
        digest: Digest,
        query: Option<VariantQuery>,
    ) -> Result<ListExcerpt, Error> {
        if let Some(query) = query {
            self.read_ahead(&requests_for_excerpt(digest, &query)).await;
            let outline = freeze(self, digest).await?;
            if let Some(Excerpt { list, indices, .. }) =
                self.excerpt(digest, &outline, query).await?
            {
                return Ok(ListExcerpt::new(list, indices));
            }
        }
        Ok(ListExcerpt::whole(self.variant_list(digest).await?))
    }

    pub(crate) async fn excerpt(
        &mut self,
        digest: Digest,
        outline: &FreezeOutline,
        query: VariantQuery,
    ) -> Result<Option<Excerpt>, Error> {
        let Some(identities) = outline.identities else { return Ok(None) };
        let offered = ask!(self, Request::Variants(digest, query.clone()), Variants);
        let forged = || untrusted("it sent variants that are not the freeze's, or left some out");
        offered.map(|offered| offered.verify(&query, identities).ok_or_else(forged)).transpose()
    }

    /// Reads a small, complete scan, as results over a list of only its own variants. Returns `None`
    /// for any other scan, and if rows are missing.
    pub(crate) async fn look_up_results(
        &mut self,
        snapshot: &Snapshot,
    ) -> Result<Option<(Results, Evidence)>, Error> {
        let request = &snapshot.request.body;
        let is_small = request.variants.count() <= MAX_EXCERPT_VARIANTS as u64
            && !request.tests_heterogeneity();
        if !is_small || request.dry_run || snapshot.status.state != ScanState::Complete {
            return Ok(None);
        }
        let asked = Vec::from_iter(request.variants.iter());
        let query = VariantQuery { indices: asked.clone(), ..VariantQuery::default() };
        let (scan, mut reads) =
            (snapshot.request.id(), requests_for_excerpt(request.freeze, &query));
        reads.extend(snapshot.site_sets.iter().map(|it| Request::Document(keys::plan(&scan, it))));
        reads.push(Request::Batches { scan, after: 0, upto: snapshot.upto });
        self.read_ahead(&reads).await;
        let outline = freeze(self, request.freeze).await?;
        if request.variants == Selection::all(outline.variants) {
            self.early_replies.retain(|(_, reply)| !matches!(reply, Reply::Variants(_)));
            return Ok(None);
        }
        let excerpt = self.excerpt(request.freeze, &outline, query).await?;
        let Some(Excerpt { list, proof, .. }) = excerpt.filter(|found| found.indices == asked)
        else {
            return Ok(None);
        };
        let variants = ListExcerpt::new(list, asked);
        let (mut reader, mut results) = ScanReader::over(
            self,
            snapshot.clone(),
            variants.by_place().clone(),
            &crate::reader::FreezeFacts::of(&outline),
            Results::new,
        )
        .await?;
        results.set_excerpt(variants.clone(), (outline.list, outline.variants));
        let mut batches = BatchSpool::default();
        while reader.is_behind(&results) {
            let page = match reader.next_batches(self).await {
                Err(Error::MissingRows) => return Ok(None),
                page => page?,
            };
            for mut batch in page {
                for Row { variant, .. } in &mut batch.rows {
                    *variant = variants.place_of(*variant).unwrap_or(u32::MAX);
                }
                batch.add_to(&mut results)?;
                batches.push(&batch.certified);
            }
        }
        reader.conclude(&mut results)?;
        let (indices, variants) = (request.variants.clone(), results.list.to_bytes());
        let evidence = Evidence::of(&self.charter, &reader, indices, (variants, proof), batches);
        Ok(Some((results, evidence)))
    }
}
