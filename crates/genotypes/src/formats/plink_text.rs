//! Reads the sidecar files that list the variants and samples of a `.pgen`, `.bed` or `.bgen`.

use cofit_core::unquoted;

use super::sample_columns::SampleColumns;
use super::{
    SampleIds, Sex, VariantVisitor, next_number, parse_position, text, visit_alleles,
    without_byte_order_mark,
};
use crate::error::ParseError;
use crate::input::{Compression, InputFile, InputStream};
use crate::{InputError, Variant};

/// Visits each line that is neither blank nor a `##` comment, with its number.
fn for_each_line(
    input: &InputFile,
    mut visit: impl FnMut(&str, u64) -> Result<(), ParseError>,
) -> Result<(), InputError> {
    let mut stream = InputStream::sequential(input, Compression::of(input)?);
    let mut line = Vec::new();
    for number in 1u64.. {
        let here = |problem: ParseError| problem.at(&input.path, "line", number);
        if !stream.line(&mut line).map_err(here)? {
            break;
        }
        let line = without_byte_order_mark(&line);
        if line.trim_ascii_end().contains(&b'\r') {
            let problem =
                "its lines end in a carriage return alone; convert it with `tr '\\r' '\\n'`";
            return Err(here(ParseError(problem.into())));
        } else if !line.starts_with(b"##") && !line.trim_ascii().is_empty() {
            text(line).and_then(|line| visit(line, number)).map_err(here)?;
        }
    }
    Ok(())
}

fn column_named(header: &str, name: &str) -> Result<usize, ParseError> {
    let column = header[1..].split_ascii_whitespace().position(|field| field == name);
    column.ok_or_else(|| ParseError(format!("the header has no column {name}; add it")))
}

fn field(line: &str, column: usize) -> Result<&str, ParseError> {
    line.split_ascii_whitespace().nth(column).ok_or_else(|| ParseError::damaged("too few columns"))
}

/// Returns a line's FID and IID. The FID is in the first column, unless the IID is.
fn ids<'a>(cells: &[&'a str], iid_column: usize) -> Result<[&'a str; 2], ParseError> {
    let id = cells.get(iid_column).filter(|id| !id.is_empty());
    let id = id.ok_or_else(|| ParseError::damaged("too few columns"))?;
    Ok([if iid_column == 0 { "" } else { cells[0] }, id])
}

/// Reads a `.psam` or `.fam`. It fails if the first person looks like a header without `#`.
pub(super) fn read_psam(input: &InputFile) -> Result<SampleIds, InputError> {
    let (mut samples, mut column, mut has_header) = (SampleIds::default(), 1, false);
    // The first line's sex, while that is no code and no other line has it.
    let mut odd_sex = None;
    let mut columns = SampleColumns::of_fam();
    for_each_line(input, |line, _| {
        columns.fit_fam_line(line);
        Ok(())
    })?;
    for_each_line(input, |line, number| {
        if !samples.ids.is_empty() || !line.starts_with('#') {
            let (cells, sex) = columns.split(line);
            let [family, id] = ids(&cells, column)?;
            if samples.ids.is_empty() && !has_header {
                let is_named = id.trim_matches('"').eq_ignore_ascii_case("IID");
                odd_sex = sex
                    .filter(|sex| !is_sex_code(sex))
                    .or(is_named.then_some(id))
                    .map(String::from);
            } else if odd_sex.as_deref() == sex {
                odd_sex = None;
            }
            samples.push([family, id], "line", number)?;
            samples.sexes.push(sex.and_then(Sex::parse));
        } else if line.starts_with("#FID") || line.starts_with("#IID") {
            (column, has_header) = (column_named(line, "IID")?, true);
            columns = SampleColumns::of_header(line, column, |name| name == "SEX");
        }
        Ok(())
    })?;
    if odd_sex.is_some() {
        let problem = "its first line seems to be a header, so people would get each other's \
                       genotypes; remove that line, or if it is a person, write the sex as 1, 2 or 0";
        return Err(InputError::new(&input.path, problem));
    }
    Ok(samples)
}

fn is_sex_code(field: &str) -> bool {
    let codes = ["m", "f", "u", "male", "female", "unknown", "other", "na", "nan", "n/a", ".", ""];
    let field = field.trim_matches('"');
    codes.iter().any(|code| code.eq_ignore_ascii_case(field))
        || field.parse().is_ok_and(|code: f64| code <= 3.0 || code == 9.0)
}

/// Reads the IIDs of an Oxford `.sample`, from the column ID_2 if there is one, and otherwise from
/// the first. The sexes come from its column `sex`. It fails if the second column may hold ids under
/// another name.
pub(super) fn read_sample(input: &InputFile) -> Result<SampleIds, InputError> {
    let (mut samples, mut column, mut lines) = (SampleIds::default(), 0, 0u64);
    let (mut columns, mut is_second_known) = (SampleColumns::of_fam(), false);
    for_each_line(input, |line, number| {
        lines += 1;
        let has_id_type = |column| field(line, column).is_ok_and(|it| unquoted(it) == "0");
        match lines {
            1 => {
                let names = line.split_ascii_whitespace().map(|it| unquoted(it).to_lowercase());
                let names = Vec::from_iter(names);
                let second = names.get(1).map_or("", String::as_str);
                column = usize::from(matches!(second, "id_2" | "id2" | "iid"));
                let is_sex = |name: &str| unquoted(name).eq_ignore_ascii_case("sex");
                columns = SampleColumns::of_header(line, column, is_sex);
                is_second_known = column == 1 || matches!(second, "missing" | "sex");
            }
            2 if has_id_type(0) && has_id_type(1) && !is_second_known => {
                return Err(ParseError(
                    "the second column has the type of an id, so either may hold the IIDs; name it \
                     ID_2 if it does, or else give it the type D"
                        .into(),
                ));
            }
            2 if has_id_type(0) => {}
            2 => {
                return Err(ParseError(
                    "the line of column types (`0 0 0`) is missing; add it".into(),
                ));
            }
            _ => {
                let (cells, sex) = columns.split(line);
                samples.push(ids(&cells, column)?, "line", number)?;
                samples.sexes.push(sex.and_then(Sex::parse));
            }
        }
        Ok(())
    })?;
    Ok(samples)
}

/// Visits the variants of a `.pvar` or `.bim`, and returns the number of its records.
pub(super) fn list_pvar(input: &InputFile, visit: VariantVisitor) -> Result<u32, InputError> {
    let (mut columns, mut info_column, mut records) = (None, None, 0);
    for_each_line(input, |line, _| {
        if records == 0 && line.starts_with('#') {
            if line.starts_with("#CHROM") {
                let [position, id, reference, alternate] =
                    ["POS", "ID", "REF", "ALT"].map(|name| column_named(line, name));
                columns = Some([0, position?, id?, reference?, alternate?]);
                info_column = column_named(line, "INFO").ok();
            }
            return Ok(());
        }
        // A file without a header has the columns of a .bim: CHROM ID [CM] POS ALT REF.
        let bim = || if field(line, 5).is_ok() { [0, 3, 1, 5, 4] } else { [0, 2, 1, 4, 3] };
        let [chromosome, position, id, reference, alternate] =
            columns.get_or_insert_with(bim).map(|column| field(line, column));
        let variant = Variant {
            chromosome: chromosome?,
            position: parse_position(position?)?,
            id: id?,
            reference: reference?,
            alternate: alternate?,
        };
        next_number(&mut records)?;
        let info = info_column.and_then(|column| field(line, column).ok()).unwrap_or_default();
        visit_alleles(variant, info.as_bytes(), 0, records, visit)
    })?;
    Ok(records)
}
