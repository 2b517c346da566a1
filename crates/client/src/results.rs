use std::sync::Arc;

use cofit_core::{Digest, Row};
use cofit_genotypes::VariantList;
use cofit_protocol::ScanId;
use cofit_report::Results;

use crate::{Analyst, Error, ScanReader, frozen, snapshot};

impl Analyst {
    pub async fn variant_list(&mut self, freeze: Digest) -> Result<VariantList, Error> {
        Ok(Arc::unwrap_or_clone(frozen(self, freeze).await?.list))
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
        let snapshot = snapshot(self, id).await?;
        let frozen = frozen(self, snapshot.request.body.freeze).await?;
        let (mut reader, mut results) = ScanReader::open(self, snapshot, &frozen).await?;
        while reader.is_behind(&results) {
            for batch in reader.next_batches(self).await? {
                batch.add_to(&mut results)?;
                if is_enough(&batch.rows) {
                    return Ok(results);
                }
            }
        }
        reader.conclude(&mut results)?;
        Ok(results)
    }
}
