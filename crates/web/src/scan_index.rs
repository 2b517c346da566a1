//! The file that holds what the page draws of one ended scan, so that opening it reads no rows.
//!
//! The file has a head, the thinned plot, the batches' spans, and a page of points for every [`PAGE_VARIANTS`] variants
//! that has any. Each part carries a checksum that is keyed with the [`IndexKey`]. So a damaged part
//! and a part of an outdated file fail alike, and the index is made again from the ledger.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use cofit_client::CheckedBatch;
use cofit_core::VariantIndex;
use cofit_protocol::Selection;
use cofit_protocol::analyst::ScanStatus;
use cofit_report::summary::PlotPoint;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::coverage::Coverage;
use crate::plot_index::PlotIndex;
use crate::replica::ReplicaContents;

/// Raise this when the layout or the description changes. Files are never migrated.
const LAYOUT_VERSION: u32 = 4;
const PAGE_VARIANTS: u32 = 512;
/// A variant's position and -log10 p, as a little-endian `u32` and `f32`. NaN means no point.
const POINT_BYTES: usize = 8;
const PAGE_BYTES: u64 = PAGE_VARIANTS as u64 * POINT_BYTES as u64;
/// The lengths of the three parts before the pages, which start the file.
const LENGTHS_BYTES: u64 = 24;
const CHECKSUM_BYTES: u64 = blake3::OUT_LEN as u64;

/// A digest of everything on which a scan's index depends. Published rows are final, so their number
/// identifies them until the ledger records a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IndexKey([u8; 32]);

impl IndexKey {
    /// Returns `None` for a scan that is still running, or has no rows.
    pub(crate) fn of(status: &ScanStatus, losses: &[String]) -> Option<Self> {
        let ScanStatus { id, state, published, approvals, .. } = status;
        let program = (env!("CARGO_PKG_VERSION"), LAYOUT_VERSION);
        let basis = serde_json::json!([program, id, state, published, approvals, losses]);
        let key = Self(blake3::hash(basis.to_string().as_bytes()).into());
        (state.has_ended() && *published > 0).then_some(key)
    }

    fn checksum(&self, place: u64, bytes: &[u8]) -> blake3::Hash {
        blake3::Hasher::new_keyed(&self.0).update(&place.to_le_bytes()).update(bytes).finalize()
    }

    fn append(&self, file: &mut Vec<u8>, bytes: &[u8]) {
        let checksum = self.checksum(file.len() as u64, bytes);
        file.extend(bytes);
        file.extend(checksum.as_bytes());
    }

    fn read(&self, file: &File, place: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (length + CHECKSUM_BYTES) as usize];
        file.read_exact_at(&mut bytes, place)?;
        let checksum = bytes.split_off(length as usize);
        let is_sound = self.checksum(place, &bytes) == checksum[..];
        is_sound.then_some(bytes).ok_or_else(|| io::Error::other("it is damaged or outdated"))
    }

    fn decode<T: DeserializeOwned>(&self, file: &File, part: &Range<u64>) -> io::Result<T> {
        let bytes = self.read(file, part.start, part.end - part.start)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}

/// The variants among which a batch's rows lie. Two batches' spans may overlap.
#[derive(Serialize, Deserialize)]
pub(crate) struct BatchSpan {
    variants: Range<VariantIndex>,
    sequence: u64,
}

impl BatchSpan {
    pub(crate) fn of(batch: &CheckedBatch) -> Option<Self> {
        let variants = || batch.rows.iter().map(|row| row.variant);
        Some(Self { variants: variants().min()?..variants().max()? + 1, sequence: batch.sequence })
    }
}

/// The part of an index that stays in memory.
#[derive(Serialize, Deserialize)]
pub(crate) struct IndexHead {
    /// The JSON of [`ReplicaContents::description`].
    pub description: String,
    /// The JSON of [`ReplicaContents::headline`].
    pub headline: String,
    /// The variants that the scan asked for.
    pub asked: Selection,
    pub coverage: Coverage,
    /// The numbers of the pages that the file has, in ascending order.
    pages: Vec<u32>,
}

/// A scan's index on disk. Its methods block.
pub(crate) struct ScanIndex {
    pub key: IndexKey,
    pub path: PathBuf,
    pub head: IndexHead,
    /// Where the thinned plot lies in the file.
    plot: Range<u64>,
    /// Where the batches' spans lie. The pages follow their checksum.
    spans: Range<u64>,
}

impl ScanIndex {
    /// Returns the file's bytes for a scan whose rows have all been read and verified.
    pub(crate) fn encode(key: IndexKey, contents: &ReplicaContents, asked: Selection) -> Vec<u8> {
        let results = &contents.results;
        let variants_of = |page: u32| page * PAGE_VARIANTS..(page + 1) * PAGE_VARIANTS;
        let point = |at| (at < results.list.len()).then(|| PlotPoint::of(results, at)).flatten();
        let pages = (0..results.list.len().div_ceil(PAGE_VARIANTS))
            .filter(|&page| variants_of(page).any(|variant| point(variant).is_some()));
        let head = IndexHead {
            description: contents.description().to_string(),
            headline: contents.headline().to_string(),
            asked,
            coverage: Coverage::of(results),
            pages: pages.collect(),
        };
        let parts = [
            postcard::to_stdvec(&head),
            postcard::to_stdvec(&contents.plot_index),
            postcard::to_stdvec(&contents.batches),
        ];
        let parts = parts.map(|part| part.expect("plain data can be encoded"));
        let mut file = Vec::new();
        let lengths = parts.each_ref().map(|part| (part.len() as u64).to_le_bytes());
        key.append(&mut file, lengths.as_flattened());
        parts.iter().for_each(|part| key.append(&mut file, part));
        file.reserve(head.pages.len() * (PAGE_BYTES + CHECKSUM_BYTES) as usize);
        for &page in &head.pages {
            let words = variants_of(page).flat_map(|variant| match point(variant) {
                Some(point) => [point.position, (point.log10p as f32).to_bits()],
                None => [0, f32::NAN.to_bits()],
            });
            key.append(&mut file, &Vec::from_iter(words.flat_map(u32::to_le_bytes)));
        }
        file
    }

    /// Reads the head. It fails unless the file was made with this key.
    pub(crate) fn open(path: PathBuf, key: IndexKey) -> io::Result<Self> {
        let file = File::open(&path)?;
        let lengths = key.read(&file, 0, LENGTHS_BYTES)?;
        let mut start = LENGTHS_BYTES + CHECKSUM_BYTES;
        let [head, plot, spans] = [0, 1, 2].map(|number| {
            let part = start..start + u64::from_le_bytes(lengths.as_chunks().0[number]);
            start = part.end + CHECKSUM_BYTES;
            part
        });
        Ok(Self { key, head: key.decode(&file, &head)?, plot, spans, path })
    }

    pub(crate) fn read_plot(&self) -> io::Result<PlotIndex> {
        self.key.decode(&File::open(&self.path)?, &self.plot)
    }

    /// Returns the sequence numbers of the ledger's batches that may have a variant's row.
    pub(crate) fn batches_around(&self, variant: VariantIndex) -> io::Result<Vec<u64>> {
        let spans: Vec<BatchSpan> = self.key.decode(&File::open(&self.path)?, &self.spans)?;
        let around = spans.iter().filter(|span| span.variants.contains(&variant));
        Ok(around.map(|span| span.sequence).collect())
    }

    /// Returns the points of the fitted variants in a range, in genome order.
    pub(crate) fn read_points(&self, variants: Range<VariantIndex>) -> io::Result<Vec<PlotPoint>> {
        let (file, pages, mut points) = (File::open(&self.path)?, &self.head.pages, Vec::new());
        let first = pages.partition_point(|&page| page < variants.start / PAGE_VARIANTS);
        let wanted = (first as u64..).zip(&pages[first..]);
        for (number, page) in wanted.take_while(|&(_, page)| page * PAGE_VARIANTS < variants.end) {
            let place = self.spans.end + CHECKSUM_BYTES + number * (PAGE_BYTES + CHECKSUM_BYTES);
            let bytes = self.key.read(&file, place, PAGE_BYTES)?;
            let pairs = bytes.as_chunks::<4>().0.as_chunks::<2>().0;
            for (variant, &[position, log10p]) in (page * PAGE_VARIANTS..).zip(pairs) {
                let (position, log10p) = (u32::from_le_bytes(position), f32::from_le_bytes(log10p));
                if variants.contains(&variant) && !log10p.is_nan() {
                    points.push(PlotPoint { variant, position, log10p: log10p.into() });
                }
            }
        }
        Ok(points)
    }
}
