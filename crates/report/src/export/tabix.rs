//! Writes lines as BGZF with a tabix index. Segments of the variant list are formatted and
//! compressed in parallel.

use std::io::{self, Write};
use std::ops::Range;

use cofit_core::VariantIndex;
use md5::{Digest, Md5};
use noodles_bgzf::VirtualPosition;
use noodles_bgzf::io::writer::{Builder, CompressionLevel};
use noodles_core::Position;
use noodles_csi::binning_index::index::Header;
use noodles_csi::binning_index::index::reference_sequence::bin::Chunk;
use noodles_tabix::index::Indexer;
use rayon::prelude::*;

use super::layout::Layout;
use super::output::{INDEX_SUFFIX, OutputFiles};
use super::text;
use crate::Results;

const VARIANTS_PER_SEGMENT: u32 = 16_384;
const MAX_PARALLEL_SEGMENTS: usize = 32;
/// The DEFLATE level. It is low, because digits compress little better at higher levels.
const COMPRESSION_LEVEL: u8 = 2;
/// The tabix format indexes only positions below this, which is beyond the end of every human
/// chromosome.
const TABIX_POSITION_LIMIT: u32 = 1 << 29;

/// The row count, checksum and index of a BGZF file that has been written.
pub(super) struct BgzfSummary {
    pub rows: u64,
    pub md5: String,
    /// The bytes of the `.tbi`, unless a position is too large for one.
    index: Option<Vec<u8>>,
}

/// Consecutive lines as complete BGZF blocks, with the position at which each line ends.
struct CompressedSegment {
    blocks: Vec<u8>,
    line_ends: Vec<(VariantIndex, VirtualPosition)>,
}

/// Writes the main file and its index.
pub(super) fn write<L: Layout>(
    results: &Results,
    files: &mut OutputFiles,
) -> io::Result<BgzfSummary> {
    let written = files.write(|file| write_blocks::<L>(results, file))?;
    written.index.iter().try_for_each(|index| files.write_companion(INDEX_SUFFIX, index))?;
    Ok(written)
}

/// Writes the header, the rows and the end-of-file marker to `file`, and builds the index in
/// memory.
pub(super) fn write_blocks<L: Layout>(
    results: &Results,
    file: &mut impl Write,
) -> io::Result<BgzfSummary> {
    let mut header = noodles_bgzf::io::Writer::new(Vec::new());
    header.write_all(text::header::<L>(results).as_bytes())?;
    header.flush()?;
    let (mut md5, mut offset, mut rows) = (Md5::new(), 0, 0);
    let mut put = |blocks: &[u8]| {
        md5.update(blocks);
        file.write_all(blocks).map(|()| blocks.len() as u64)
    };
    offset += put(header.get_ref())?;

    let mut indexer = Some(new_indexer());
    let variants = results.list.len();
    let starts: Vec<u32> = (0..variants).step_by(VARIANTS_PER_SEGMENT as usize).collect();
    for starts in starts.chunks(MAX_PARALLEL_SEGMENTS) {
        let ranges =
            starts.par_iter().map(|&start| start..variants.min(start + VARIANTS_PER_SEGMENT));
        let segments: io::Result<Vec<_>> = ranges.map(|r| compress::<L>(results, r)).collect();
        for segment in segments? {
            indexer = indexer.and_then(|indexer| index::<L>(indexer, results, &segment, offset));
            offset += put(&segment.blocks)?;
            rows += segment.line_ends.len() as u64;
        }
    }
    put(&noodles_bgzf::io::Writer::new(Vec::new()).finish()?)?;

    let index = indexer.map(|indexer| {
        let mut writer = noodles_tabix::io::Writer::new(Vec::new());
        writer.write_index(&indexer.build())?;
        writer.into_inner().finish()
    });
    let md5 = md5.finalize().iter().map(|byte| format!("{byte:02x}")).collect();
    Ok(BgzfSummary { rows, md5, index: index.transpose()? })
}

fn compress<L: Layout>(
    results: &Results,
    variants: Range<VariantIndex>,
) -> io::Result<CompressedSegment> {
    let level = CompressionLevel::new(COMPRESSION_LEVEL).expect("a valid level");
    let mut writer = Builder::default().set_compression_level(level).build_from_writer(Vec::new());
    let mut line_ends = Vec::new();
    text::for_each_line::<L>(results, variants, |variant, line| {
        writer.write_all(line)?;
        line_ends.push((variant, writer.virtual_position()));
        Ok(())
    })?;
    writer.flush()?;
    Ok(CompressedSegment { blocks: writer.into_inner(), line_ends })
}

/// Creates an indexer with the settings of `tabix -s 1 -b 2 -e 2 -S 1`.
fn new_indexer() -> Indexer {
    let header = Header::builder()
        .set_reference_sequence_name_index(0)
        .set_start_position_index(1)
        .set_end_position_index(Some(1))
        .set_line_skip_count(1);
    let mut indexer = Indexer::default();
    indexer.set_header(header.build());
    indexer
}

/// Indexes a segment that starts at byte `offset` of the file. Returns `None` if a line cannot be
/// indexed.
fn index<L: Layout>(
    mut indexer: Indexer,
    results: &Results,
    segment: &CompressedSegment,
    offset: u64,
) -> Option<Indexer> {
    let (mut start, mut name) = (VirtualPosition::new(offset, 0)?, Vec::new());
    for &(variant, end) in &segment.line_ends {
        let variant = results.list.get(variant);
        let position = Some(variant.position.max(1)).filter(|&at| at < TABIX_POSITION_LIMIT)?;
        let position = Position::new(position as usize)?;
        let end = VirtualPosition::new(offset + end.compressed(), end.uncompressed())?;
        name.clear();
        text::print::<L>(&L::chromosome(variant.chromosome), &mut name);
        let name = str::from_utf8(&name).ok()?;
        indexer.add_record(name, position, position, Chunk::new(start, end)).ok()?;
        start = end;
    }
    Some(indexer)
}
