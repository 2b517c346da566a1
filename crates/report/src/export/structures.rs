//! Checks that every reader parses a Parquet file's footer, indexes and page headers as we do.
//!
//! It also checks the fields that the Parquet library skips as redundant, and other readers obey. The
//! types and the fields' numbers are those of the format's `parquet.thrift`, without the parts for
//! encryption and for types that no export has.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};

use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};

use super::thrift::Kind::{self, Binary, Bool, Byte, I16, I32, I64, List, Struct};
use super::thrift::{Node, ambiguous, require};

const EMPTY: Kind = Struct(&[]);
const COUNTS: Kind = List(&I64);
const KEY_VALUES: Kind = List(&Struct(&[(1, Binary), (2, Binary)]));
const LOGICAL_TYPE: Kind = Struct(&[(1, EMPTY), (10, Struct(&[(1, Byte), (2, Bool)]))]);
#[rustfmt::skip]
const SCHEMA_ELEMENT: Kind = Struct(&[
    (1, I32), (2, I32), (3, I32), (4, Binary), (5, I32), (6, I32), (7, I32), (8, I32), (9, I32),
    (10, LOGICAL_TYPE),
]);
#[rustfmt::skip]
const STATISTICS: Kind = Struct(&[
    (1, Binary), (2, Binary), (3, I64), (4, I64), (5, Binary), (6, Binary), (7, Bool), (8, Bool),
    (9, I64),
]);
const PAGE_ENCODING_STATS: Kind = Struct(&[(1, I32), (2, I32), (3, I32)]);
const SIZE_STATISTICS: Kind = Struct(&[(1, I64), (2, COUNTS), (3, COUNTS)]);
#[rustfmt::skip]
const COLUMN_METADATA: Kind = Struct(&[
    (1, I32), (2, List(&I32)), (3, List(&Binary)), (4, I32), (5, I64), (6, I64), (7, I64),
    (8, KEY_VALUES), (9, I64), (10, I64), (11, I64), (12, STATISTICS),
    (13, List(&PAGE_ENCODING_STATS)), (14, I64), (15, I32), (16, SIZE_STATISTICS),
]);
const COLUMN_CHUNK: Kind =
    Struct(&[(1, Binary), (2, I64), (3, COLUMN_METADATA), (4, I64), (5, I32), (6, I64), (7, I32)]);
const SORTING_COLUMN: Kind = Struct(&[(1, I32), (2, Bool), (3, Bool)]);
#[rustfmt::skip]
const ROW_GROUP: Kind = Struct(&[
    (1, List(&COLUMN_CHUNK)), (2, I64), (3, I64), (4, List(&SORTING_COLUMN)), (5, I64), (6, I64),
    (7, I16),
]);
const COLUMN_ORDER: Kind = Struct(&[(1, EMPTY), (2, EMPTY)]);
#[rustfmt::skip]
const FILE_METADATA: Kind = Struct(&[
    (1, I32), (2, List(&SCHEMA_ELEMENT)), (3, I64), (4, List(&ROW_GROUP)), (5, KEY_VALUES),
    (6, Binary), (7, List(&COLUMN_ORDER)),
]);

const DATA_PAGE_HEADER: Kind = Struct(&[(1, I32), (2, I32), (3, I32), (4, I32), (5, STATISTICS)]);
const DICTIONARY_PAGE_HEADER: Kind = Struct(&[(1, I32), (2, I32), (3, Bool)]);
#[rustfmt::skip]
const DATA_PAGE_HEADER_V2: Kind = Struct(&[
    (1, I32), (2, I32), (3, I32), (4, I32), (5, I32), (6, I32), (7, Bool), (8, STATISTICS),
]);
#[rustfmt::skip]
const PAGE_HEADER: Kind = Struct(&[
    (1, I32), (2, I32), (3, I32), (4, I32), (5, DATA_PAGE_HEADER), (7, DICTIONARY_PAGE_HEADER),
    (8, DATA_PAGE_HEADER_V2),
]);

const PAGE_LOCATION: Kind = Struct(&[(1, I64), (2, I32), (3, I64)]);
const OFFSET_INDEX: Kind = Struct(&[(1, List(&PAGE_LOCATION)), (2, COUNTS)]);
#[rustfmt::skip]
const COLUMN_INDEX: Kind = Struct(&[
    (1, List(&Bool)), (2, List(&Binary)), (3, List(&Binary)), (4, I32), (5, COUNTS), (6, COUNTS),
    (7, COUNTS), (8, COUNTS),
]);
const ONLY_CHOICE: Kind = Struct(&[(1, EMPTY)]);
const BLOOM_FILTER_HEADER: Kind =
    Struct(&[(1, I32), (2, ONLY_CHOICE), (3, ONLY_CHOICE), (4, ONLY_CHOICE)]);

/// Checks a file, of which the Parquet library has read `footer`.
pub(super) fn check(file: &File, footer: &ParquetMetaData) -> io::Result<()> {
    let (mut file, mut length) = (BufReader::new(file), [0; 4]);
    let end = file.seek(SeekFrom::End(-8))?;
    file.read_exact(&mut length)?;
    let start = end.checked_sub(u32::from_le_bytes(length).into()).ok_or_else(ambiguous)?;
    let described = read_at(&mut file, start, FILE_METADATA)?;
    require(file.stream_position()? == end)?;
    for (group, parsed) in described.items(4).iter().zip(footer.row_groups()) {
        for (chunk, parsed) in group.items(1).iter().zip(parsed.columns()) {
            let metadata = chunk.field(3).ok_or_else(ambiguous)?;
            let name = parsed.column_descr().name();
            if metadata.items(3) != [Node::Bytes(name.into())]
                || metadata.number(1) != Some(parsed.column_type() as i64)
            {
                return Err(io::Error::other(format!(
                    "its footer gives the values of {name} another name or type"
                )));
            }
            check_pages_and_indexes(&mut file, parsed, metadata)?;
        }
    }
    Ok(())
}

fn read_at(file: &mut BufReader<&File>, offset: u64, kind: Kind) -> io::Result<Node> {
    file.seek(SeekFrom::Start(offset))?;
    kind.read(file)
}

/// Calls `visit` with the offset and the claims of each data page.
fn visit_data_pages(
    file: &mut BufReader<&File>,
    chunk: &ColumnChunkMetaData,
    mut visit: impl FnMut(u64, PageClaims),
) -> io::Result<()> {
    let (start, length) = chunk.byte_range();
    let mut at = start;
    while at < start + length {
        let header = read_at(file, at, PAGE_HEADER)?;
        // A page has the one inner header that its type calls for, and only the first is a dictionary.
        match (header.number(1), [5, 7, 8].map(|inner| header.field(inner))) {
            (Some(0), [Some(inner), None, None]) => visit(at, PageClaims::new(inner, 2, 5, None)?),
            (Some(3), [None, None, Some(inner)]) => {
                require(inner.number(3) == inner.number(1))?;
                visit(at, PageClaims::new(inner, 4, 8, Some(2))?);
            }
            (Some(2), [None, Some(_), None]) if at == start => {}
            _ => return Err(ambiguous()),
        }
        let size = header.number(3).and_then(|size| u64::try_from(size).ok());
        at = file.stream_position()? + size.ok_or_else(ambiguous)?;
    }
    Ok(())
}

/// Returns whether both of a column chunk's lists of encodings have that of a data page. A reader that
/// is told that all pages use the dictionary skips the chunk if that lacks the value sought.
fn is_declared(metadata: &Node, encoding: i64) -> bool {
    // Writers use the older and the newer number of the dictionary's encoding for each other.
    let is_same = |it: i64| it == encoding || [it, encoding].iter().all(|it| [2, 8].contains(it));
    let counts_it = |count: &Node| {
        matches!(count.number(1), Some(0 | 3))
            && count.number(2).is_some_and(is_same)
            && count.number(3) > Some(0)
    };
    metadata.items(2).iter().any(|it| matches!(it, &Node::Number(it) if is_same(it)))
        && (metadata.field(13).is_none() || metadata.items(13).iter().any(counts_it))
}

fn check_pages_and_indexes(
    file: &mut BufReader<&File>,
    chunk: &ColumnChunkMetaData,
    metadata: &Node,
) -> io::Result<()> {
    let (mut data_pages, mut encodings) = (Vec::new(), BTreeSet::new());
    visit_data_pages(file, chunk, |at, page| {
        data_pages.push(Some(at.cast_signed()));
        encodings.insert(page.encoding);
    })?;
    if !encodings.into_iter().all(|encoding| is_declared(metadata, encoding)) {
        let name = chunk.column_descr().name();
        return Err(io::Error::other(format!("its footer hides an encoding of {name}")));
    }
    let mut read = |offset: Option<i64>, kind| {
        offset.map(|offset| read_at(file, offset.cast_unsigned(), kind)).transpose()
    };
    if let Some(index) = read(chunk.offset_index_offset(), OFFSET_INDEX)? {
        require(index.items(1).iter().map(|page| page.number(1)).eq(data_pages))?;
    }
    read(chunk.column_index_offset(), COLUMN_INDEX)?;
    read(chunk.bloom_filter_offset(), BLOOM_FILTER_HEADER).map(drop)
}

/// What a data page's header says about the page's values.
pub(super) struct PageClaims {
    pub rows: usize,
    encoding: i64,
    /// The older and the newer pair of least and greatest values, as they are stored.
    pub bounds: [[Option<Vec<u8>>; 2]; 2],
    /// Whether each of the newer bounds is said to be one of the values.
    pub is_exact: [bool; 2],
    /// The number of nulls by the statistics, and by a header of version 2.
    pub nulls: [Option<u64>; 2],
    pub nans: Option<u64>,
}

impl PageClaims {
    /// Reads an inner header, given the numbers of the fields that differ between its versions.
    fn new(header: &Node, encoding: u8, statistics: u8, nulls: Option<u8>) -> io::Result<Self> {
        let none = Node::Struct(Vec::new());
        let given = header.field(statistics).unwrap_or(&none);
        let bytes = |field| match given.field(field) {
            Some(Node::Bytes(bytes)) => Some(bytes.clone()),
            _ => None,
        };
        let rows = header.number(1).and_then(|rows| usize::try_from(rows).ok());
        let nulls = [given.number(3), nulls.and_then(|field| header.number(field))];
        Ok(Self {
            rows: rows.ok_or_else(ambiguous)?,
            encoding: header.number(encoding).ok_or_else(ambiguous)?,
            bounds: [[2, 1].map(bytes), [6, 5].map(bytes)],
            is_exact: [8, 7].map(|field| given.number(field) == Some(1)),
            nulls: nulls.map(|nulls| nulls.map(i64::cast_unsigned)),
            nans: given.number(9).map(i64::cast_unsigned),
        })
    }
}

/// Returns whether `holds` accepts each data page of a column chunk, in their order.
pub(super) fn all_pages(
    file: &File,
    chunk: &ColumnChunkMetaData,
    mut holds: impl FnMut(PageClaims) -> bool,
) -> io::Result<bool> {
    let mut all_hold = true;
    visit_data_pages(&mut BufReader::new(file), chunk, |_, claims| all_hold &= holds(claims))?;
    Ok(all_hold)
}
