//! Reads a study's file: a table with a row for each scan, and a column for each option.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Arg;
use cofit_protocol::StudyRow;

use super::options::{ScanOptions, definitions};

/// One scan of a study's file.
pub(super) struct Row {
    /// The row's line in the file, from 1.
    pub line: usize,
    pub name: String,
    pub options: ScanOptions,
}

/// What a column holds.
enum Column {
    Name,
    Option(Box<Arg>),
    /// A column without a heading, which must be empty or hold the row numbers of R or pandas.
    Unnamed,
}

/// Parses a study's file. The header decides whether tabs, semicolons, commas or spaces part the cells.
pub(super) fn parse(text: &str) -> Result<Vec<Row>> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let has_cells = |(_, line): &(usize, &str)| {
        let first = line.split(['\t', ';', ',', ' ']).next().unwrap_or_default().trim_matches('"');
        // A spreadsheet's `#N/A` or `#REF!` starts no comment.
        let is_error = first.contains(['/', '!', '?']) && !first.contains(char::is_lowercase);
        (!first.starts_with('#') || is_error) && line.contains(char::is_alphanumeric)
    };
    let mut lines = (1..).zip(text.lines()).filter(has_cells);
    let (at, header) = lines.next().context("it is empty; start with the header `name pheno`")?;
    let separator = "\t;,".chars().find(|&it| header.contains(it)).unwrap_or(' ');
    let columns = columns(&cells(header, separator)?).with_context(|| format!("line {at}"))?;
    let (mut rows, mut names) = (Vec::new(), BTreeMap::new());
    for (line, text) in lines {
        let row = row(line, text, separator, &columns).with_context(|| format!("line {line}"))?;
        // Many file systems would take two such names for the same export.
        if let Some(earlier) = names.insert(row.name.to_lowercase(), line) {
            bail!("lines {earlier} and {line} have the same name, {}; change one", row.name);
        }
        rows.push(row);
    }
    ensure!(!rows.is_empty(), "it has a header, but no row; add one for each scan");
    Ok(rows)
}

fn cells(line: &str, separator: char) -> Result<Vec<String>> {
    ensure!(line.matches('"').count().is_multiple_of(2), "a quotation mark is not closed");
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(separator as u8).has_headers(false).trim(csv::Trim::All);
    let record = reader.from_reader(line.as_bytes()).into_records().next().transpose()?;
    let cells = record.iter().flatten().filter(|cell| separator != ' ' || !cell.is_empty());
    Ok(cells.map(String::from).collect())
}

fn columns(headings: &[String]) -> Result<Vec<Column>> {
    let options = definitions();
    let column = |heading: &String| {
        // R and pandas users write site-covar as site.covar and site_covar.
        let long = heading.trim_start_matches("--").to_lowercase().replace(['_', '.', ' '], "-");
        let is_named = |option: &&Arg| {
            let aliases = option.get_all_aliases().unwrap_or_default();
            option.get_long() == Some(&long) || aliases.contains(&long.as_str())
        };
        match (long.as_str(), options.iter().find(is_named)) {
            ("", _) => Ok(Column::Unnamed),
            ("name", _) => Ok(Column::Name),
            (_, Some(option)) => Ok(Column::Option(Box::new(option.clone()))),
            (_, None) => Err(anyhow!(
                "{heading:.60} is no column of a study. The first line must be a header with name, \
                 pheno, and any of: {}",
                Vec::from_iter(options.iter().filter_map(Arg::get_long).skip(1)).join(", ")
            )),
        }
    };
    let columns = headings.iter().map(column).collect::<Result<Vec<_>>>()?;
    let names = columns.iter().filter(|column| matches!(column, Column::Name)).count();
    ensure!(names == 1, "the header must have one column called name");
    Ok(columns)
}

fn row(line: usize, text: &str, separator: char, columns: &[Column]) -> Result<Row> {
    let cells = cells(text, separator)?;
    // Editors drop the tabs at the end of a line. With another separator, cells may have slipped.
    let is_short = cells.len() < columns.len() && separator != '\t';
    // A surplus cell may be an empty last one, pushed on by a row's number or an unquoted list.
    let may_have_slipped =
        cells.len() > columns.len() && (separator != '\t' || cells[0].parse::<u32>().is_ok());
    ensure!(
        !is_short && !may_have_slipped && cells.iter().skip(columns.len()).all(String::is_empty),
        "it has {} cells, and the header has {}; part the cells with tabs, and write no row numbers",
        cells.len(),
        columns.len()
    );
    let mut row = Row { line, name: String::new(), options: ScanOptions::default() };
    for (index, (column, cell)) in columns.iter().zip(cells).enumerate() {
        match column {
            _ if cell.is_empty() => {}
            Column::Name => row.name = cell,
            _ if cell == "NA" => {}
            Column::Option(option) => row.options.add(option, &cell)?,
            Column::Unnamed if index == 0 && cell.parse::<u32>().is_ok() => {}
            Column::Unnamed => bail!("{cell:.60} is in a column without a heading"),
        }
    }
    StudyRow::check_name(&row.name).map_err(anyhow::Error::msg)?;
    Ok(row)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_example_in_the_help_is_a_study() {
        let lines = super::super::submit::EXAMPLE.lines().filter(|line| line.starts_with(' '));
        assert_eq!(parse(&Vec::from_iter(lines).join("\n")).unwrap().len(), 2);
    }

    #[test]
    fn a_spreadsheets_error_starts_no_comment() {
        assert!(parse("name\tpheno\nfirst\tldl\n#N/A\thdl\n").is_err());
        assert_eq!(parse("name\tpheno\nfirst\tldl\n#next\thdl\n").unwrap().len(), 1);
    }

    #[test]
    fn cells_do_not_slip_into_an_empty_last_column() {
        assert!(parse("name\tpheno\tcovar\n1\tldl\tldl_adj\t\n").is_err());
        assert!(parse("name,pheno,covar,cat-covar\nfirst,ldl,old,age,\n").is_err());
        assert!(parse("name\tpheno\nfirst\tldl\t\n").is_ok());
    }
}
