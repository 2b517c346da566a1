//! Reads the pages of an untrusted Parquet file with bounded memory.
//!
//! The Parquet library allocates whatever size a page's header claims. It is therefore told that
//! the pages are uncompressed, and they are decompressed and checked here.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use parquet::basic::Compression;
use parquet::basic::Encoding::{DELTA_BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::{ColumnReader, get_column_reader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::serialized_reader::SerializedPageReader;

/// The maximum decompressed size of a page. Common writers make pages of about one megabyte.
const MAX_PAGE_BYTES: usize = 64 << 20;

/// Opens a column chunk for reading, with every page checked.
pub(super) fn column_reader(file: &Arc<File>, chunk: &ColumnChunkMetaData) -> Result<ColumnReader> {
    let pages =
        CheckedPages { pages: stored_pages(file, chunk, None)?, compression: chunk.compression() };
    Ok(get_column_reader(chunk.column_descr_ptr(), Box::new(pages)))
}

/// Opens a column chunk's pages without decompressing them, one after another or at `locations`.
fn stored_pages(
    file: &Arc<File>,
    chunk: &ColumnChunkMetaData,
    locations: Option<Vec<PageLocation>>,
) -> Result<SerializedPageReader<File>> {
    if chunk.byte_range().1 > file.metadata()?.len() {
        return Err(problem("a column claims to be longer than the file"));
    }
    let as_stored =
        chunk.clone().into_builder().set_compression(Compression::UNCOMPRESSED).build()?;
    SerializedPageReader::new(file.clone(), &as_stored, 0, locations)
}

/// Returns the rows of each data page. Returns `None` unless the `locations` in an offset index lead
/// to the same pages and rows as reading the column chunk from its start.
pub(super) fn page_rows(
    file: &Arc<File>,
    chunk: &ColumnChunkMetaData,
    locations: Vec<PageLocation>,
) -> Result<Option<Vec<Range<usize>>>> {
    let (start, length) = chunk.byte_range();
    let is_inside = |page: &PageLocation| {
        let end = page.offset.saturating_add(page.compressed_page_size.into());
        start as i64 <= page.offset && page.offset < end && end as u64 <= start + length
    };
    if !locations.iter().all(is_inside) {
        return Ok(None);
    }
    let first_rows = Vec::from_iter(locations.iter().map(|page| page.first_row_index));
    let mut located = stored_pages(file, chunk, Some(locations))?;
    let (mut rows, mut end) = (Vec::new(), 0);
    let content = |p: &Page| (p.page_type(), p.encoding(), p.num_values(), p.buffer().clone());
    for page in stored_pages(file, chunk, None)? {
        let page = page?;
        if located.get_next_page()?.as_ref().map(content) != Some(content(&page)) {
            return Ok(None);
        } else if page.is_data_page() {
            rows.push(end..end + page.num_values() as usize);
            end += page.num_values() as usize;
        }
    }
    Ok(rows.iter().map(|rows| rows.start as i64).eq(first_rows).then_some(rows))
}

fn problem(what: &str) -> ParquetError {
    ParquetError::General(what.into())
}

struct CheckedPages {
    pages: SerializedPageReader<File>,
    compression: Compression,
}

impl CheckedPages {
    fn check(&self, mut page: Page) -> Result<Page> {
        match &mut page {
            Page::DataPageV2 { is_compressed: false, .. } => {}
            Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len, .. } => {
                let levels = *def_levels_byte_len as usize + *rep_levels_byte_len as usize;
                let (levels, values) =
                    buf.split_at_checked(levels).ok_or(problem("a page is cut short"))?;
                *buf = [levels, &self.decompress(values)?].concat().into();
            }
            Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => {
                *buf = self.decompress(buf)?.into()
            }
        }
        // No value of our columns takes under four bytes.
        if page.is_dictionary_page() && page.num_values() as usize > page.buffer().len() / 4 {
            return Err(problem("a dictionary claims more values than it holds"));
        } else if [DELTA_BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY].contains(&page.encoding()) {
            return Err(problem(
                "its text has a delta encoding; write it plain or with a dictionary",
            ));
        }
        Ok(page)
    }

    fn decompress(&self, compressed: &[u8]) -> Result<Vec<u8>> {
        let (mut plain, too_large) =
            (Vec::new(), || problem("a page is too large; write smaller ones"));
        match self.compression {
            _ if compressed.is_empty() => {}
            Compression::UNCOMPRESSED => plain.extend(compressed),
            Compression::ZSTD(_) => {
                zstd::Decoder::with_buffer(compressed)?
                    .take(MAX_PAGE_BYTES as u64 + 1)
                    .read_to_end(&mut plain)?;
            }
            Compression::SNAPPY => {
                if snap::raw::decompress_len(compressed).map_err(io::Error::other)? > MAX_PAGE_BYTES
                {
                    return Err(too_large());
                }
                plain = snap::raw::Decoder::new()
                    .decompress_vec(compressed)
                    .map_err(io::Error::other)?;
            }
            _ => {
                return Err(problem(
                    "it is compressed with neither zstd nor snappy; write it with one",
                ));
            }
        }
        if plain.len() > MAX_PAGE_BYTES { Err(too_large()) } else { Ok(plain) }
    }
}

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.pages.get_next_page()?.map(|page| self.check(page)).transpose()
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}

#[cfg(test)]
mod tests {
    use parquet::column::reader::get_typed_column_reader;
    use parquet::data_type::Int64Type;
    use parquet::file::properties::{WriterProperties, WriterVersion};
    use parquet::file::writer::SerializedFileWriter;
    use parquet::schema::parser::parse_message_type;

    use super::*;

    #[test]
    fn pages_compressed_by_other_writers_are_read() {
        let schema = Arc::new(parse_message_type("message m { optional int64 N; }").unwrap());
        let values: Vec<i64> = (0..5000).map(|row| row % 7).collect();
        for compression in
            [Compression::UNCOMPRESSED, Compression::SNAPPY, Compression::ZSTD(Default::default())]
        {
            for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
                let file = Arc::new(tempfile::tempfile().unwrap());
                let how = WriterProperties::builder()
                    .set_compression(compression)
                    .set_writer_version(version);
                let mut writer =
                    SerializedFileWriter::new(&*file, schema.clone(), how.build().into()).unwrap();
                let mut group = writer.next_row_group().unwrap();
                let mut column = group.next_column().unwrap().unwrap();
                column.typed::<Int64Type>().write_batch(&values, Some(&[1; 5000]), None).unwrap();
                column.close().unwrap();
                let group = group.close().unwrap();
                writer.close().unwrap();

                let (reader, mut read) =
                    (column_reader(&file, group.column(0)).unwrap(), Vec::new());
                get_typed_column_reader::<Int64Type>(reader)
                    .read_records(9999, Some(&mut Vec::new()), None, &mut read)
                    .unwrap();
                assert_eq!(read, values);
            }
        }
    }
}
