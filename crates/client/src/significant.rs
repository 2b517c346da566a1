//! Reads a scan's significant rows, in memory that does not grow with its other variants.

use std::sync::Arc;

use cofit_core::{Digest, Outcome, Row, VariantIndex};
use cofit_genotypes::{
    GENOME_WIDE_LOG10P, ListExcerpt, MAX_EXCERPT_VARIANTS, VariantList, VariantListBuilder,
    VariantQuery,
};
use cofit_protocol::{FreezeOutline, Heterogeneity, ScanId};
use cofit_report::{DuplicateRow, Results};

use crate::reader::{FreezeFacts, OTHER_LEADS, verify_heterogeneity};
use crate::{
    Analyst, CheckedBatch, CoordinatorApi, Error, ScanReader, freeze, snapshot, untrusted,
};

/// The variants that have a row, as a bitmap.
#[derive(Default)]
pub(crate) struct SeenVariants(Vec<u64>);

impl SeenVariants {
    /// Adds a variant, and returns whether it is new.
    pub(crate) fn insert(&mut self, variant: VariantIndex) -> bool {
        let (index, bit) = (variant as usize / 64, 1 << (variant % 64));
        self.0.resize(self.0.len().max(index + 1), 0);
        let word = &mut self.0[index];
        std::mem::replace(word, *word | bit) & bit == 0
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }
}

impl Analyst {
    /// Fetches and verifies all rows as [`Analyst::results`] does, but may keep only those of genome-wide
    /// significance, over a list of only their variants. The counts are those of the whole scan.
    ///
    /// # Errors
    ///
    /// Fails as [`Analyst::results`] does.
    pub async fn significant_results(&mut self, id: &ScanId) -> Result<Results, Error> {
        match self.read_significant(id).await? {
            Some(results) => Ok(results),
            None => self.results(id).await,
        }
    }

    /// Returns `None` if the scan or its freeze is an earlier release's, or the coordinator gives no excerpt.
    async fn read_significant(&mut self, id: &ScanId) -> Result<Option<Results>, Error> {
        let snapshot = snapshot(self, id).await?;
        let digest = snapshot.request.body.freeze;
        let outline = freeze(self, digest).await?;
        if !snapshot.request.body.variants.is_within(outline.variants) {
            return Err(untrusted("it describes another scan"));
        }
        let facts = FreezeFacts::of(&outline);
        let (mut reader, mut results) =
            ScanReader::over(self, snapshot, Arc::default(), &facts, Results::new).await?;
        let mut seen = SeenVariants::default();
        let (mut kept, mut indices) = (Vec::new(), Vec::new());
        while reader.missing_rows(&results) > indices.len() as u64 {
            for mut batch in reader.next_batches(self).await? {
                if batch.may_repeat {
                    return Ok(None);
                }
                if let Some(repeated) = batch.rows.iter().find(|row| !seen.insert(row.variant)) {
                    return Err(untrusted(DuplicateRow(repeated.variant)));
                }
                keep_significant(&mut batch, &mut results);
                indices.extend(batch.rows.iter().map(|row| row.variant));
                // The first batch gives the results their extra columns, even if it has no row left.
                if !batch.rows.is_empty() || kept.is_empty() {
                    kept.push(batch);
                }
            }
        }
        indices.sort_unstable();
        let Some(list) = self.list_of(digest, &outline, &indices).await? else { return Ok(None) };
        let variants = ListExcerpt::new(list, indices);
        results.set_excerpt(variants.clone(), (outline.list, outline.variants));
        let place = |variant| variants.place_of(variant);
        for mut batch in kept {
            for Row { variant, .. } in &mut batch.rows {
                *variant = place(*variant).expect("each kept row is listed");
            }
            batch.add_to(&mut results)?;
        }
        let tests = reader.heterogeneity.as_deref();
        let tests = tests.and_then(|it| verify_heterogeneity(it, reader.request(), self.charter()));
        if let Some(tests @ Heterogeneity { leads, .. }) = &tests {
            let leads = leads.iter().map(|&lead| place(lead)).collect::<Option<Vec<_>>>();
            let leads = leads.ok_or_else(|| untrusted(OTHER_LEADS))?;
            results.set_lead_columns(&leads, tests.cells());
            reader.tested_leads = Some(leads);
        }
        reader.conclude(&mut results)?;
        Ok(Some(results))
    }

    /// Fetches and verifies the variants at these ascending indices of a freeze.
    async fn list_of(
        &mut self,
        digest: Digest,
        outline: &FreezeOutline,
        indices: &[VariantIndex],
    ) -> Result<Option<VariantList>, Error> {
        let mut list = VariantListBuilder::default();
        for indices in indices.chunks(MAX_EXCERPT_VARIANTS) {
            let query = VariantQuery { indices: indices.into(), ..VariantQuery::default() };
            let excerpt = self.excerpt(digest, outline, query).await?;
            let Some(excerpt) = excerpt.filter(|found| found.indices == indices) else {
                return Ok(None);
            };
            excerpt.list.iter().for_each(|variant| list.push(variant));
        }
        Ok(Some(list.finish()).filter(|list| list.len() as usize == indices.len()))
    }
}

/// Takes the other rows out of `batch`, and counts them in `results`.
fn keep_significant(batch: &mut CheckedBatch, results: &mut Results) {
    let is_significant = |row: &Row| matches!(row.outcome, Outcome::Fitted(_, fit) if fit.log10p >= GENOME_WIDE_LOG10P);
    for (_, cells) in &mut batch.extra_cells {
        let of_rows = cells.iter().zip(&batch.rows).filter(|(_, row)| is_significant(row));
        *cells = of_rows.map(|(cell, _)| *cell).collect();
    }
    for row in batch.rows.extract_if(.., |row| !is_significant(row)) {
        results.count(batch.cohort, row.outcome);
    }
    batch.rows.shrink_to_fit();
    batch.certified = Default::default();
}
