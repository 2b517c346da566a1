//! Lines as BGZF with a tabix index. Stretches of variants are printed and compressed in parallel.

use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;

use cofit_core::VariantIndex;
use cofit_core::durable::is_stream;
use md5::{Digest, Md5};
use noodles_bgzf::VirtualPosition;
use noodles_bgzf::io::writer::{Builder, CompressionLevel};
use noodles_core::Position;
use noodles_csi::binning_index::index::Header;
use noodles_csi::binning_index::index::reference_sequence::bin::Chunk;
use noodles_tabix::index::Indexer;
use rayon::prelude::*;

use super::layout::Layout;
use super::output::{with_suffix, write_whole};
use super::text;
use crate::Results;

const STRETCH_VARIANTS: u32 = 16_384;
const STRETCHES_AT_ONCE: usize = 32;
/// Digits gain little from more effort.
const LEVEL: u8 = 2;
/// A tabix index ends here, far beyond any human chromosome.
const INDEXABLE_POSITIONS: u32 = 1 << 29;

pub struct Written {
    pub rows: u64,
    pub md5: String,
    /// The bytes of the `.tbi`, unless a position is too large for one.
    index: Option<Vec<u8>>,
}

/// Whole BGZF blocks, and where each line ends within them.
struct Stretch {
    blocks: Vec<u8>,
    line_ends: Vec<(VariantIndex, VirtualPosition)>,
}

/// Writes `path` and its index, `path.tbi`.
pub fn write<L: Layout>(results: &Results, path: &Path) -> io::Result<Written> {
    let written = write_whole(path, |file| write_blocks::<L>(results, file))?;
    let index = with_suffix(path, ".tbi");
    match &written.index {
        _ if is_stream(path) => {}
        Some(bytes) => write_whole(&index, |file| file.write_all(bytes))?,
        None => drop(std::fs::remove_file(index)),
    }
    Ok(written)
}

pub fn write_blocks<L: Layout>(results: &Results, file: &mut impl Write) -> io::Result<Written> {
    let mut header = noodles_bgzf::io::Writer::new(Vec::new());
    header.write_all(text::header::<L>().as_bytes())?;
    header.flush()?;
    let (mut md5, mut offset, mut rows) = (Md5::new(), 0, 0);
    let mut put = |blocks: &[u8]| {
        md5.update(blocks);
        file.write_all(blocks).map(|()| blocks.len() as u64)
    };
    offset += put(header.get_ref())?;

    let mut indexer = Some(new_indexer());
    let variants = results.list.len();
    let starts: Vec<u32> = (0..variants).step_by(STRETCH_VARIANTS as usize).collect();
    for starts in starts.chunks(STRETCHES_AT_ONCE) {
        let ranges = starts.par_iter().map(|&start| start..variants.min(start + STRETCH_VARIANTS));
        let stretches: io::Result<Vec<_>> = ranges.map(|r| compress::<L>(results, r)).collect();
        for stretch in stretches? {
            indexer = indexer.and_then(|indexer| index::<L>(indexer, results, &stretch, offset));
            offset += put(&stretch.blocks)?;
            rows += stretch.line_ends.len() as u64;
        }
    }
    put(&noodles_bgzf::io::Writer::new(Vec::new()).finish()?)?;

    let index = indexer.map(|indexer| {
        let mut writer = noodles_tabix::io::Writer::new(Vec::new());
        writer.write_index(&indexer.build())?;
        writer.into_inner().finish()
    });
    let md5 = md5.finalize().iter().map(|byte| format!("{byte:02x}")).collect();
    Ok(Written { rows, md5, index: index.transpose()? })
}

fn compress<L: Layout>(results: &Results, variants: Range<VariantIndex>) -> io::Result<Stretch> {
    let level = CompressionLevel::new(LEVEL).expect("a valid level");
    let mut writer = Builder::default().set_compression_level(level).build_from_writer(Vec::new());
    let mut line_ends = Vec::new();
    text::for_each_line::<L>(results, variants, |variant, line| {
        writer.write_all(line)?;
        line_ends.push((variant, writer.virtual_position()));
        Ok(())
    })?;
    writer.flush()?;
    Ok(Stretch { blocks: writer.into_inner(), line_ends })
}

/// As `tabix -s 1 -b 2 -e 2 -S 1` would.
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

/// Adds a stretch that starts at byte `offset` of the file.
fn index<L: Layout>(
    mut indexer: Indexer,
    results: &Results,
    stretch: &Stretch,
    offset: u64,
) -> Option<Indexer> {
    let (mut start, mut name) = (VirtualPosition::new(offset, 0)?, Vec::new());
    for &(variant, end) in &stretch.line_ends {
        let variant = results.list.get(variant);
        let position = Some(variant.position.max(1)).filter(|&at| at < INDEXABLE_POSITIONS)?;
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
