//! Describes what one job computes, and divides that.

use std::collections::BTreeSet;

use cofit_core::{CHUNK_VARIANTS, VariantIndex};
use cofit_protocol::Selection;

use super::MemberId;
use super::stage::Stage;

/// The variants of each member of a job. A scan has one part for each of the job's batches.
pub(in crate::scan::group) type Parts = Vec<(MemberId, Selection)>;

/// What a job computes.
pub(super) struct JobWork {
    pub stage: Stage,
    pub parts: Parts,
    /// The places that it takes in the window. A place holds one batch of many scans, or several of a few.
    pub places: usize,
    /// The bytes that a site is expected to upload for it.
    pub upload_bytes: usize,
    /// The bytes for which it counts in the window. They are more if a gateway has little room for its rows.
    pub bytes: usize,
}

impl JobWork {
    pub(super) fn rows(&self) -> u64 {
        count_rows(&self.parts)
    }

    /// Returns the scan of each part.
    pub(super) fn members(&self) -> impl Iterator<Item = MemberId> {
        self.parts.iter().map(|&(id, _)| id)
    }

    /// Returns the chunks of the stores that the work reads.
    pub(super) fn chunks(&self) -> BTreeSet<u32> {
        let variants = self.parts.iter().flat_map(|(_, variants)| variants.iter());
        let mut last = None;
        variants.map(chunk_of).filter(|&chunk| last.replace(chunk) != Some(chunk)).collect()
    }

    /// Divides work of two rows or more by its parts or, if it has only one, by its variants.
    pub(super) fn halves(&self) -> [Self; 2] {
        let halves = match &self.parts[..] {
            [(id, variants)] => {
                let variants = Vec::from_iter(variants.iter());
                let halves = <[_; 2]>::from(variants.split_at(variants.len() / 2));
                halves.map(|half| vec![(*id, half.iter().copied().collect())])
            }
            parts => <[_; 2]>::from(parts.split_at(parts.len() / 2)).map(<[_]>::to_vec),
        };
        halves.map(|parts| self.portion(parts))
    }

    /// Divides the work into what lies outside these `chunks`, and what lies in them. Either may have no part.
    pub(super) fn divided_at(&self, chunks: &BTreeSet<u32>) -> [Self; 2] {
        [false, true].map(|is_inside| {
            let select = |(id, variants): &(MemberId, Selection)| {
                let is_wanted = |&variant: &_| chunks.contains(&chunk_of(variant)) == is_inside;
                (*id, Selection::from_iter(variants.iter().filter(is_wanted)))
            };
            self.portion(self.parts.iter().map(select).filter(|part| part.1.count() > 0).collect())
        })
    }

    /// Returns the work of some of the rows, which counts in proportion.
    fn portion(&self, parts: Parts) -> Self {
        let (rows, all) = (count_rows(&parts) as usize, self.rows().max(1) as usize);
        let [places, upload_bytes, bytes] =
            [self.places, self.upload_bytes, self.bytes].map(|whole| (whole * rows).div_ceil(all));
        Self { stage: self.stage, parts, places, upload_bytes, bytes }
    }
}

fn count_rows(parts: &Parts) -> u64 {
    parts.iter().map(|(_, variants)| variants.count()).sum()
}

fn chunk_of(variant: VariantIndex) -> u32 {
    variant / CHUNK_VARIANTS
}
