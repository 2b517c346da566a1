//! Writes and reads Parquet exports, which have nulls for `NA` and the provenance in their footer.

use std::cell;
use std::fs::File;
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::sync::{Arc, Once};

use parquet::basic::{Compression, ZstdLevel};
use parquet::column::reader::ColumnReader;
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::footer::{self, Value};
use super::layout::{Cell, InfoLayout, Layout, NativeLayout};
use super::output::OutputFiles;
use super::pages::column_reader;
use super::unreadable;
use crate::Results;

pub(super) const PROVENANCE_KEY: &str = "cofit.provenance";
const VARIANTS_PER_ROW_GROUP: u32 = 262_144;
const ROWS_PER_READ: usize = 8192;

/// A buffer for consecutive rows of one column.
pub(super) struct ColumnBuffer {
    /// Parquet's definition levels: 1 for each row that has a value, else 0.
    present: Vec<i16>,
    values: ColumnValues,
}

enum ColumnValues {
    Texts(Vec<ByteArray>),
    Counts(Vec<i64>),
    Reals(Vec<f64>),
}

impl ColumnBuffer {
    pub(super) fn named(name: &str) -> Self {
        let values = match name {
            "CHROM"
            | "ID"
            | "REF"
            | "ALT"
            | "METHOD"
            | "STATUS"
            | "SITES"
            | crate::SetAside::COLUMN => ColumnValues::Texts(vec![]),
            "POS" | "N" | "N_CASES" | "N_CALLED" | "HET_Q" | "HET_DF" => {
                ColumnValues::Counts(vec![])
            }
            _ => ColumnValues::Reals(vec![]),
        };
        Self { present: Vec::new(), values }
    }

    fn push(&mut self, cell: &Cell) {
        self.present.push(i16::from(*cell != Cell::Missing));
        match (&mut self.values, cell) {
            (_, Cell::Missing) => {}
            (ColumnValues::Counts(counts), Cell::Count(count)) => counts.push(i64::from(*count)),
            (ColumnValues::Reals(reals), Cell::Real(real)) => reals.push(*real),
            (ColumnValues::Reals(reals), Cell::TinyP(log10p)) => reals.push(libm::exp10(-log10p)),
            (ColumnValues::Texts(texts), Cell::Text(text)) => {
                // Most text repeats the row above, and a clone shares its bytes.
                let above = texts.last().filter(|above| above.data() == text.as_bytes()).cloned();
                texts.push(above.unwrap_or_else(|| text.as_ref().into()));
            }
            _ => unreachable!("a column's cells are all of its type"),
        }
    }

    /// Replaces the column with the reader's next rows, up to `max_rows` of them.
    pub(super) fn read(&mut self, reader: &mut ColumnReader, max_rows: usize) -> Result<()> {
        self.present.clear();
        // pandas turns counts into doubles if any is missing.
        if let (ColumnReader::DoubleColumnReader(_), ColumnValues::Counts(_)) =
            (&reader, &self.values)
        {
            self.values = ColumnValues::Reals(Vec::new());
        }
        let present = Some(&mut self.present);
        let (rows, ..) = match (reader, &mut self.values) {
            (ColumnReader::ByteArrayColumnReader(reader), ColumnValues::Texts(texts)) => {
                texts.clear();
                reader.read_records(max_rows, present, None, texts)
            }
            (ColumnReader::Int64ColumnReader(reader), ColumnValues::Counts(counts)) => {
                counts.clear();
                reader.read_records(max_rows, present, None, counts)
            }
            (ColumnReader::DoubleColumnReader(reader), ColumnValues::Reals(reals)) => {
                reals.clear();
                reader.read_records(max_rows, present, None, reals)
            }
            _ => Err(ParquetError::General("a column is not of the type that cofit writes".into())),
        }?;
        // A column that cannot be null has no levels.
        self.present.resize(rows, 1);
        Ok(())
    }

    /// Returns each row's value as it is stored.
    pub(super) fn values(&self) -> Vec<Option<Value<'_>>> {
        let mut places = 0..;
        let value = |place: usize| match &self.values {
            ColumnValues::Texts(texts) => Value::Text(texts[place].data()),
            ColumnValues::Counts(counts) => Value::Count(counts[place]),
            ColumnValues::Reals(reals) => Value::Real(reals[place]),
        };
        self.present
            .iter()
            .map(|&present| (present != 0).then(|| places.next().map(value))?)
            .collect()
    }

    fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        let mut next = 0;
        self.present.iter().map(move |&present| {
            if present == 0 {
                return Cell::Missing;
            }
            next += 1;
            match &self.values {
                ColumnValues::Texts(texts) => {
                    Cell::Text(String::from_utf8_lossy(texts[next - 1].data()))
                }
                ColumnValues::Reals(reals) => Cell::Real(reals[next - 1]),
                ColumnValues::Counts(counts) => {
                    let count = counts[next - 1];
                    count.try_into().map_or(Cell::Real(count as f64), Cell::Count)
                }
            }
        })
    }
}

fn empty_columns(names: &[&str]) -> Vec<ColumnBuffer> {
    names.iter().map(|name| ColumnBuffer::named(name)).collect()
}

/// Writes every published or refused variant as Parquet, with the columns of the TSV export.
pub(super) fn write_table(results: &Results, files: &mut OutputFiles) -> io::Result<()> {
    files.write(|file| {
        let written = if results.has_info() {
            write::<InfoLayout>(results, file)
        } else {
            write::<NativeLayout>(results, file)
        };
        written.map_err(io::Error::other)
    })
}

fn write<L: Layout>(results: &Results, file: impl Write + Send) -> Result<()> {
    let provenance =
        KeyValue::new(PROVENANCE_KEY.into(), format!("{:#}\n", results.public_description()));
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_key_value_metadata(Some(vec![provenance]));
    let (names, mut fields) = (L::columns(results), String::new());
    for &name in &names {
        fields += &match ColumnBuffer::named(name).values {
            ColumnValues::Texts(_) => format!("optional binary {name} (STRING);"),
            ColumnValues::Counts(_) => format!("optional int64 {name};"),
            ColumnValues::Reals(_) => {
                properties = properties.set_column_dictionary_enabled(name.into(), false);
                format!("optional double {name};")
            }
        };
    }
    let schema = Arc::new(parse_message_type(&format!("message results {{ {fields} }}"))?);
    let mut writer = SerializedFileWriter::new(file, schema, Arc::new(properties.build()))?;
    let (variants, mut row) = (results.list.len(), Vec::new());
    for start in (0..variants).step_by(VARIANTS_PER_ROW_GROUP as usize) {
        let mut columns = empty_columns(&names);
        for index in start..variants.min(start + VARIANTS_PER_ROW_GROUP) {
            L::fill(results, index, results.get(index), &mut row);
            columns.iter_mut().zip(&row).for_each(|(column, cell)| column.push(cell));
        }
        if !columns[0].present.is_empty() {
            write_group(&mut writer, columns)?;
        }
    }
    writer.close().map(|_| ())
}

fn write_group(
    writer: &mut SerializedFileWriter<impl Write + Send>,
    columns: Vec<ColumnBuffer>,
) -> Result<()> {
    let mut group = writer.next_row_group()?;
    for ColumnBuffer { present, values } in columns {
        let mut column = group.next_column()?.expect("the schema was made from these columns");
        let present = Some(present.as_slice());
        match (column.untyped(), values) {
            (ColumnWriter::ByteArrayColumnWriter(column), ColumnValues::Texts(texts)) => {
                column.write_batch(&texts, present, None)
            }
            (ColumnWriter::Int64ColumnWriter(column), ColumnValues::Counts(counts)) => {
                column.write_batch(&counts, present, None)
            }
            (ColumnWriter::DoubleColumnWriter(column), ColumnValues::Reals(reals)) => {
                column.write_batch(&reals, present, None)
            }
            _ => unreachable!("the schema was made from these columns"),
        }?;
        column.close()?;
    }
    group.close().map(|_| ())
}

/// Reads the provenance JSON from the footer, if `path` is a Parquet export.
pub(super) fn provenance(path: &Path) -> Option<String> {
    // Reading from a pipe here would consume the bytes that `compare` needs.
    let file = path.is_file().then(|| File::open(path))?.ok()?;
    let reader = catch_decoder_panic(|| SerializedFileReader::new(file))?.ok()?;
    let pairs = reader.metadata().file_metadata().key_value_metadata()?;
    pairs.iter().find(|pair| pair.key == PROVENANCE_KEY)?.value.clone()
}

/// Returns the names of a Parquet file's columns.
pub(super) fn column_names(file: &File) -> Result<Vec<String>, String> {
    let file = file.try_clone().map_err(unreadable)?;
    let reader = catch_decoder_panic(|| SerializedFileReader::new(file));
    let reader = reader.ok_or_else(|| unreadable("it is damaged"))?.map_err(unreadable)?;
    let columns = reader.metadata().file_metadata().schema_descr().columns();
    Ok(columns.iter().map(|column| column.path().string()).collect())
}

/// Calls `take` with each row of a file whose [`column_names`] are `names`, and then checks
/// that the footer is true of those rows.
pub(super) fn for_each_row(
    file: File,
    names: &[&str],
    take: impl FnMut(&[Cell]) -> Result<(), String>,
) -> Result<(), String> {
    catch_decoder_panic(|| read_rows(file, names, take))
        .unwrap_or_else(|| Err(unreadable("it is damaged")))
}

/// Runs `read`, and returns `None` if it panics.
///
/// The Parquet library's decoders panic on some damaged files. The caller reports the damage, so
/// the panic's message is suppressed.
fn catch_decoder_panic<T>(read: impl FnOnce() -> T) -> Option<T> {
    thread_local!(static IS_READING: cell::Cell<bool> = const { cell::Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !IS_READING.get() {
                usual(panic);
            }
        }));
    });
    IS_READING.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(read));
    IS_READING.set(false);
    outcome.ok()
}

fn read_rows(
    file: File,
    names: &[&str],
    mut take: impl FnMut(&[Cell]) -> Result<(), String>,
) -> Result<(), String> {
    let footer = SerializedFileReader::new(file.try_clone().map_err(unreadable)?);
    let (footer, file) = (footer.map_err(unreadable)?, Arc::new(file));
    let (mut columns, mut number) = (empty_columns(names), 0usize);
    let mut group_rows = Vec::new();
    for group in footer.metadata().row_groups() {
        let rows_before = number;
        let readers = group.columns().iter().map(|chunk| column_reader(&file, chunk));
        let mut readers = readers.collect::<Result<Vec<_>>>().map_err(unreadable)?;
        loop {
            for (column, reader) in columns.iter_mut().zip(&mut readers) {
                column.read(reader, ROWS_PER_READ).map_err(unreadable)?;
            }
            let rows = columns.iter().map(|column| column.present.len()).max().unwrap_or(0);
            if rows == 0 {
                break;
            }
            let mut cells: Vec<_> = columns.iter().map(ColumnBuffer::cells).collect();
            let mut row = Vec::new();
            for _ in 0..rows {
                number += 1;
                row.clear();
                row.extend(cells.iter_mut().filter_map(Iterator::next));
                take(&row).map_err(|problem| format!("row {number}: {problem}"))?;
            }
        }
        group_rows.push(number - rows_before);
    }
    footer::check(&file, footer.metadata(), &group_rows)
}
