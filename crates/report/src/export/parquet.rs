//! cofit's own columns as Parquet, with nulls for `NA` and the provenance in the footer.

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

use super::compare::unreadable;
use super::layout::{Cell, Layout, Native, WithInfo};
use super::output::write_whole;
use super::pages::column_reader;
use crate::Results;

const PROVENANCE_KEY: &str = "cofit.provenance";
const GROUP_VARIANTS: u32 = 262_144;
const READ_ROWS: usize = 8192;

/// Some rows of one column.
struct Column {
    /// Parquet's definition levels: 1 for each row that has a value, else 0.
    present: Vec<i16>,
    values: Values,
}

enum Values {
    Texts(Vec<ByteArray>),
    Counts(Vec<i64>),
    Reals(Vec<f64>),
}

impl Column {
    fn named(name: &str) -> Self {
        let values = match name {
            "CHROM" | "ID" | "REF" | "ALT" | "METHOD" | "STATUS" | "SITES" => Values::Texts(vec![]),
            "POS" | "N" | "N_CALLED" => Values::Counts(vec![]),
            _ => Values::Reals(vec![]),
        };
        Self { present: Vec::new(), values }
    }

    fn push(&mut self, cell: &Cell) {
        self.present.push(i16::from(*cell != Cell::Missing));
        match (&mut self.values, cell) {
            (_, Cell::Missing) => {}
            (Values::Counts(counts), Cell::Count(count)) => counts.push(i64::from(*count)),
            (Values::Reals(reals), Cell::Real(real)) => reals.push(*real),
            (Values::Texts(texts), Cell::Text(text)) => {
                // Most text repeats the row above, and a clone shares its bytes.
                let above = texts.last().filter(|above| above.data() == text.as_bytes()).cloned();
                texts.push(above.unwrap_or_else(|| text.as_ref().into()));
            }
            _ => unreachable!("a column's cells are all of its type"),
        }
    }

    /// Replaces the column with the reader's next rows.
    fn read(&mut self, reader: &mut ColumnReader) -> Result<()> {
        self.present.clear();
        let present = Some(&mut self.present);
        let (rows, ..) = match (reader, &mut self.values) {
            (ColumnReader::ByteArrayColumnReader(reader), Values::Texts(texts)) => {
                texts.clear();
                reader.read_records(READ_ROWS, present, None, texts)
            }
            (ColumnReader::Int64ColumnReader(reader), Values::Counts(counts)) => {
                counts.clear();
                reader.read_records(READ_ROWS, present, None, counts)
            }
            (ColumnReader::DoubleColumnReader(reader), Values::Reals(reals)) => {
                reals.clear();
                reader.read_records(READ_ROWS, present, None, reals)
            }
            _ => Err(ParquetError::General("a column is not of the type that cofit writes".into())),
        }?;
        // A column that cannot be null has no levels.
        self.present.resize(rows, 1);
        Ok(())
    }

    fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        let mut next = 0;
        self.present.iter().map(move |&present| {
            if present == 0 {
                return Cell::Missing;
            }
            next += 1;
            match &self.values {
                Values::Texts(texts) => Cell::Text(String::from_utf8_lossy(texts[next - 1].data())),
                Values::Reals(reals) => Cell::Real(reals[next - 1]),
                Values::Counts(counts) => {
                    let count = counts[next - 1];
                    count.try_into().map_or(Cell::Real(count as f64), Cell::Count)
                }
            }
        })
    }
}

fn empty_columns<L: Layout>() -> Vec<Column> {
    L::COLUMNS.iter().map(|name| Column::named(name)).collect()
}

pub fn write_parquet(results: &Results, path: &Path) -> io::Result<()> {
    write_whole(path, |file| {
        let written = if results.has_info() {
            write::<WithInfo>(results, file)
        } else {
            write::<Native>(results, file)
        };
        written.map_err(io::Error::other)
    })
}

fn write<L: Layout>(results: &Results, file: impl Write + Send) -> Result<()> {
    let provenance = KeyValue::new(PROVENANCE_KEY.into(), results.provenance_json());
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_key_value_metadata(Some(vec![provenance]));
    let mut fields = String::new();
    for &name in L::COLUMNS {
        fields += &match Column::named(name).values {
            Values::Texts(_) => format!("optional binary {name} (STRING);"),
            Values::Counts(_) => format!("optional int64 {name};"),
            Values::Reals(_) => {
                properties = properties.set_column_dictionary_enabled(name.into(), false);
                format!("optional double {name};")
            }
        };
    }
    let schema = Arc::new(parse_message_type(&format!("message results {{ {fields} }}"))?);
    let mut writer = SerializedFileWriter::new(file, schema, Arc::new(properties.build()))?;
    let (variants, mut row) = (results.list.len(), Vec::new());
    for start in (0..variants).step_by(GROUP_VARIANTS as usize) {
        let mut columns = empty_columns::<L>();
        for index in start..variants.min(start + GROUP_VARIANTS) {
            L::fill(results.list.get(index), results.get(index), &mut row);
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
    columns: Vec<Column>,
) -> Result<()> {
    let mut group = writer.next_row_group()?;
    for Column { present, values } in columns {
        let mut column = group.next_column()?.expect("the schema was made from these columns");
        let present = Some(present.as_slice());
        match (column.untyped(), values) {
            (ColumnWriter::ByteArrayColumnWriter(column), Values::Texts(texts)) => {
                column.write_batch(&texts, present, None)
            }
            (ColumnWriter::Int64ColumnWriter(column), Values::Counts(counts)) => {
                column.write_batch(&counts, present, None)
            }
            (ColumnWriter::DoubleColumnWriter(column), Values::Reals(reals)) => {
                column.write_batch(&reals, present, None)
            }
            _ => unreachable!("the schema was made from these columns"),
        }?;
        column.close()?;
    }
    group.close().map(|_| ())
}

pub fn provenance(path: &Path) -> Option<String> {
    // Opening a pipe here would eat what `compare` is about to read.
    let file = path.is_file().then(|| File::open(path))?.ok()?;
    let reader = unless_damaged(|| SerializedFileReader::new(file))?.ok()?;
    let pairs = reader.metadata().file_metadata().key_value_metadata()?;
    pairs.iter().find(|pair| pair.key == PROVENANCE_KEY)?.value.clone()
}

pub fn for_each_row<L: Layout>(
    file: File,
    take: impl FnMut(&[Cell]) -> Result<(), String>,
) -> Result<(), String> {
    unless_damaged(|| read_rows::<L>(file, take))
        .unwrap_or_else(|| Err(unreadable("it is damaged")))
}

/// The library's decoders panic on some damaged files. That is the file's fault, so it is caught,
/// and kept off standard error.
fn unless_damaged<T>(read: impl FnOnce() -> T) -> Option<T> {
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

fn read_rows<L: Layout>(
    file: File,
    mut take: impl FnMut(&[Cell]) -> Result<(), String>,
) -> Result<(), String> {
    let footer = SerializedFileReader::new(file.try_clone().map_err(unreadable)?);
    let (footer, file) = (footer.map_err(unreadable)?, Arc::new(file));
    let found = footer.metadata().file_metadata().schema_descr().columns();
    if !found.iter().map(|column| column.path().string()).eq(L::COLUMNS.iter().copied()) {
        return Err("its columns are not those of a cofit export; export the scan again".into());
    }
    let (mut columns, mut number) = (empty_columns::<L>(), 0u64);
    for group in footer.metadata().row_groups() {
        let readers = group.columns().iter().map(|chunk| column_reader(&file, chunk));
        let mut readers = readers.collect::<Result<Vec<_>>>().map_err(unreadable)?;
        loop {
            for (column, reader) in columns.iter_mut().zip(&mut readers) {
                column.read(reader).map_err(unreadable)?;
            }
            let rows = columns.iter().map(|column| column.present.len()).max().unwrap_or(0);
            if rows == 0 {
                break;
            }
            let mut cells: Vec<_> = columns.iter().map(Column::cells).collect();
            let mut row = Vec::new();
            for _ in 0..rows {
                number += 1;
                row.clear();
                row.extend(cells.iter_mut().filter_map(Iterator::next));
                take(&row).map_err(|problem| format!("row {number}: {problem}"))?;
            }
        }
    }
    Ok(())
}
