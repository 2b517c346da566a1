//! Checks what a Parquet file says about its own values.
//!
//! Readers act on the footer and the indexes without looking at the values: they rename and convert
//! columns, stop at a row count, and skip whatever the statistics rule out. So there is one rule:
//! every such claim must be true of the values that were read, and a claim that cannot be checked
//! is rejected. A copy that another program has written passes under the same rule.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use parquet::basic::{BoundaryOrder, ColumnOrder, ConvertedType, LogicalType, Type};
use parquet::bloom_filter::Sbbf;
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::page_index::index_reader::{decode_column_index, decode_offset_index};
use parquet::file::reader::ChunkReader;
use parquet::file::statistics::Statistics;
use parquet::schema::types::ColumnDescriptor;

use super::pages::{column_reader, page_rows};
use super::parquet::{ColumnBuffer, PROVENANCE_KEY};
use super::{other_schemas, structures};

/// A stored value, in the order that Parquet's statistics use.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Value<'a> {
    Text(&'a [u8]),
    Count(i64),
    Real(f64),
}

impl<'a> Value<'a> {
    /// Reads a value of a column's type from its plain encoding.
    fn decode(kind: Type, bytes: &'a [u8]) -> Option<Self> {
        match kind {
            Type::INT64 => bytes.try_into().ok().map(i64::from_le_bytes).map(Self::Count),
            Type::DOUBLE => bytes.try_into().ok().map(f64::from_le_bytes).map(Self::Real),
            _ => Some(Self::Text(bytes)),
        }
    }
}

/// Checks a file's footer and indexes. `group_rows` has the number of rows that were read from each
/// row group.
pub(super) fn check(
    file: &Arc<File>,
    footer: &ParquetMetaData,
    group_rows: &[usize],
) -> Result<(), String> {
    let described = footer.file_metadata();
    let columns = described.schema_descr().columns();
    if let Some(column) = columns.iter().find(|column| !has_plain_type(column)) {
        return Err(format!("{} is declared with a type that changes its values", column.name()));
    }
    let types = Vec::from_iter(columns.iter().map(|c| (c.name(), c.physical_type())));
    for pair in described.key_value_metadata().into_iter().flatten() {
        let text = pair.value.as_deref().unwrap_or_default();
        if pair.key != PROVENANCE_KEY && !other_schemas::agrees(&pair.key, text, &types) {
            return Err(format!(
                "its metadata {:.80} may make readers show other columns than it stores; write the \
                 file without that metadata",
                pair.key.escape_debug().to_string()
            ));
        }
    }
    if described.num_rows() != group_rows.iter().sum::<usize>() as i64 {
        return Err("its footer gives a false number of rows".into());
    }
    for (group, &rows) in footer.row_groups().iter().zip(group_rows) {
        if group.num_rows() != rows as i64 {
            return Err("its footer gives a false number of rows".into());
        } else if group.sorting_columns().is_some_and(|columns| !columns.is_empty()) {
            return Err("its footer declares a sort order; write the file without one".into());
        }
        for (number, chunk) in group.columns().iter().enumerate() {
            let has_order = described.column_order(number) != ColumnOrder::UNDEFINED;
            let found = false_claim(file, chunk, rows, has_order).map_err(super::unreadable)?;
            if let Some(claim) = found {
                return Err(format!("its footer has {claim} for {}", types[number].0));
            }
        }
    }
    structures::check(file, footer).map_err(super::unreadable)
}

/// Returns whether readers show a column's values as they are stored.
fn has_plain_type(column: &ColumnDescriptor) -> bool {
    let (logical, converted) = (column.logical_type_ref(), column.converted_type());
    let is_plain = match column.physical_type() {
        Type::BYTE_ARRAY => {
            logical.is_none_or(|logical| *logical == LogicalType::String)
                && converted == ConvertedType::UTF8
        }
        Type::INT64 => {
            logical.is_none_or(|logical| *logical == LogicalType::integer(64, true))
                && matches!(converted, ConvertedType::NONE | ConvertedType::INT_64)
        }
        _ => logical.is_none() && converted == ConvertedType::NONE,
    };
    is_plain && column.max_rep_level() == 0
}

/// Returns the first claim about a column chunk that is not true of its values.
fn false_claim(
    file: &Arc<File>,
    chunk: &ColumnChunkMetaData,
    rows: usize,
    has_order: bool,
) -> Result<Option<&'static str>> {
    let mut column = ColumnBuffer::named(chunk.column_descr().name());
    column.read(&mut column_reader(file, chunk)?, rows)?;
    let values = column.values();
    // Readers differ in where they begin if the dictionary does not come first.
    let is_placed = chunk.file_path().is_none()
        && chunk.dictionary_page_offset().is_none_or(|at| at > 0 && at < chunk.data_page_offset());
    Ok(if chunk.num_values() != rows as i64 {
        Some("a false number of values")
    } else if rows > 0 && !is_placed {
        Some("a false location")
    } else if !chunk.statistics().is_none_or(|given| statistics_hold(given, has_order, &values)) {
        Some("false statistics")
    } else if rows > 0 && !page_headers_hold(file, chunk, &values)? {
        Some("pages with false statistics")
    } else if !page_index_holds(file, chunk, &values)? {
        Some("a false page index")
    } else if !bloom_filter_holds(file, chunk, &values)? {
        Some("a false Bloom filter")
    } else {
        None
    })
}

/// What a file says about a run of one column's values.
struct Summary<'a> {
    /// The least and the greatest value.
    bounds: [Option<Value<'a>>; 2],
    /// Whether each bound is one of the values. A bound of text may be shortened, and then is not.
    /// A page index promises only to enclose the values, and Polars gives its dictionary's bounds.
    is_exact: [bool; 2],
    nulls: Option<u64>,
    nans: Option<u64>,
}

impl Summary<'_> {
    fn holds(&self, values: &[Option<Value>]) -> bool {
        let is_nan = |value: &Value| matches!(value, Value::Real(real) if real.is_nan());
        let present = || values.iter().flatten();
        let ordered = || present().filter(|value| !is_nan(value));
        let is_attained = |(bound, is_exact): (&Option<Value>, bool)| match bound {
            None => true,
            Some(bound) if is_nan(bound) => present().any(is_nan),
            Some(_) if !is_exact => true,
            Some(bound) => ordered().any(|value| value == bound),
        };
        let is_inside = match &self.bounds {
            [Some(min), Some(max)] => ordered().all(|value| min <= value && value <= max),
            [min, max] => min.is_none() && max.is_none(),
        };
        is_inside
            && self.bounds.iter().zip(self.is_exact).all(is_attained)
            && self.nulls.is_none_or(|nulls| nulls == (values.len() - present().count()) as u64)
            && self.nans.is_none_or(|nans| nans == present().filter(|v| is_nan(v)).count() as u64)
    }
}

fn statistics_hold(given: &Statistics, has_order: bool, values: &[Option<Value>]) -> bool {
    let bounds = match given {
        Statistics::Int64(s) => [s.min_opt(), s.max_opt()].map(|b| b.copied().map(Value::Count)),
        Statistics::Double(s) => [s.min_opt(), s.max_opt()].map(|b| b.copied().map(Value::Real)),
        _ => [given.min_bytes_opt(), given.max_bytes_opt()].map(|bound| bound.map(Value::Text)),
    };
    let is_number = matches!(given, Statistics::Int64(_) | Statistics::Double(_));
    let is_exact = [given.min_is_exact(), given.max_is_exact()].map(|exact| exact || is_number);
    let (nulls, nans) = (given.null_count_opt(), given.nan_count_opt());
    // Without a declared order, readers turn to an older pair of bounds, which the library hides.
    (has_order || given.is_min_max_deprecated())
        && Summary { bounds, is_exact, nulls, nans }.holds(values)
}

fn page_headers_hold(
    file: &File,
    chunk: &ColumnChunkMetaData,
    mut values: &[Option<Value>],
) -> Result<bool> {
    let kind = chunk.column_type();
    Ok(structures::all_pages(file, chunk, |page| {
        let Some(values) = values.split_off(..page.rows) else { return false };
        let mut claims = page.bounds.iter().zip([[false; 2], page.is_exact]).zip(page.nulls);
        claims.all(|((stored, is_exact), nulls)| {
            let stored = stored.each_ref().map(Option::as_deref);
            let bounds = stored.map(|bytes| Value::decode(kind, bytes?));
            bounds.map(|bound| bound.is_some()) == stored.map(|bytes| bytes.is_some())
                && Summary { bounds, is_exact, nulls, nans: page.nans }.holds(values)
        })
    })?)
}

fn page_index_holds(
    file: &Arc<File>,
    chunk: &ColumnChunkMetaData,
    values: &[Option<Value>],
) -> Result<bool> {
    // A range that passes the end of the file fails as a short read, and reserves no more than this.
    let length = file.metadata()?.len();
    let read = |at: Range<u64>| file.get_bytes(at.start, (at.end - at.start).min(length) as usize);
    let Some(offsets) = chunk.offset_index_range() else {
        return Ok(chunk.offset_index_offset().is_none() && chunk.column_index_offset().is_none());
    };
    let locations = decode_offset_index(&read(offsets)?)?.page_locations().clone();
    let Some(pages) = page_rows(file, chunk, locations)? else { return Ok(false) };
    let Some(index) = chunk.column_index_range() else {
        return Ok(chunk.column_index_offset().is_none());
    };
    let index = decode_column_index(&read(index)?, chunk.column_type())?;
    if index.num_pages() != pages.len() as u64 {
        return Ok(false);
    }
    let mut all_bounds = Vec::new();
    for (page, rows) in pages.into_iter().enumerate() {
        let bounds = match &index {
            ColumnIndexMetaData::INT64(i) => {
                [i.min_value(page), i.max_value(page)].map(|b| b.copied().map(Value::Count))
            }
            ColumnIndexMetaData::DOUBLE(i) => {
                [i.min_value(page), i.max_value(page)].map(|b| b.copied().map(Value::Real))
            }
            ColumnIndexMetaData::BYTE_ARRAY(i) => {
                [i.min_value(page), i.max_value(page)].map(|bound| bound.map(Value::Text))
            }
            _ => return Ok(false),
        };
        let [nulls, nans] =
            [index.null_count(page), index.nan_count(page)].map(|n| n.map(i64::cast_unsigned));
        let summary = Summary { bounds, is_exact: [false; 2], nulls, nans };
        let holds = |values: &[Option<Value>]| {
            summary.holds(values)
                && (!index.is_null_page(page) || values.iter().all(Option::is_none))
        };
        if !values.get(rows).is_some_and(holds) {
            return Ok(false);
        }
        all_bounds.extend(bounds[0].zip(bounds[1]));
    }
    Ok(match index.get_boundary_order() {
        Some(BoundaryOrder::ASCENDING) => all_bounds.is_sorted_by(|a, b| a.0 <= b.0 && a.1 <= b.1),
        Some(BoundaryOrder::DESCENDING) => all_bounds.is_sorted_by(|a, b| a.0 >= b.0 && a.1 >= b.1),
        _ => true,
    })
}

fn bloom_filter_holds(
    file: &File,
    chunk: &ColumnChunkMetaData,
    values: &[Option<Value>],
) -> Result<bool> {
    let Some(filter) = Sbbf::read_from_column_chunk(chunk, file)? else { return Ok(true) };
    Ok(values.iter().flatten().all(|value| match value {
        Value::Text(text) => filter.check(*text),
        Value::Count(count) => filter.check(count),
        Value::Real(real) => filter.check(real),
    }))
}
