//! Parses the header of a VCF or BCF.

use std::collections::HashMap;

use crate::error::ParseError;
use crate::formats::{RecordedSteps, SampleIds, next_number, text, without_byte_order_mark};
use crate::input::InputStream;

/// Limits the memory that a malformed length can take.
const MAX_BCF_HEADER_BYTES: u32 = 1 << 29;
/// The number of columns before the first sample's, from CHROM to FORMAT.
const FIXED_COLUMNS: usize = 9;

#[derive(Default)]
pub(super) struct VcfHeader {
    pub is_binary: bool,
    pub steps: RecordedSteps,
    pub lines: u32,
    pub sample_count: usize,
    /// The chromosomes' names, by the numbers that BCF records use.
    pub contigs: HashMap<u32, String>,
    /// The numbers that BCF records use for FILTER, INFO and FORMAT keys.
    pub keys: HashMap<String, u32>,
}

impl VcfHeader {
    /// Reads a VCF's header, and also returns the sample IDs.
    pub(super) fn read_text(stream: &mut InputStream) -> Result<(Self, SampleIds), ParseError> {
        let (mut header, mut line) = (Self::default(), Vec::new());
        while stream.line(&mut line)? {
            if let Some(ids) = header.take_line(&line)? {
                return Ok((header, ids));
            }
        }
        Err(ParseError::damaged("it has no #CHROM line"))
    }

    /// Reads a BCF's header, and also returns the sample IDs.
    pub(super) fn read_binary(stream: &mut InputStream) -> Result<(Self, SampleIds), ParseError> {
        let mut bytes = Vec::new();
        let is_bcf = stream.bytes(5, &mut bytes)?.starts_with(b"BCF\x02");
        let length = stream.u32()?;
        if !is_bcf || length > MAX_BCF_HEADER_BYTES {
            return Err(ParseError::damaged("it does not start as a VCF or a BCF 2 does"));
        }
        let mut header =
            Self { is_binary: true, keys: [("PASS".into(), 0)].into(), ..Self::default() };
        for line in
            stream.bytes(length.into(), &mut bytes)?.split(|&byte| byte == b'\n' || byte == 0)
        {
            if let Some(ids) = header.take_line(line)? {
                return Ok((header, ids));
            }
        }
        Err(ParseError::damaged("it has no #CHROM line"))
    }

    /// Parses one line. Returns the sample IDs if it is the `#CHROM` line, which ends the header.
    fn take_line(&mut self, line: &[u8]) -> Result<Option<SampleIds>, ParseError> {
        next_number(&mut self.lines)?;
        let line = without_byte_order_mark(line).trim_ascii_end();
        self.steps.take_line(line);
        if line.starts_with(b"#CHROM") {
            let mut samples = SampleIds::default();
            for (column, id) in (1..).zip(text(line)?.split('\t')).skip(FIXED_COLUMNS) {
                samples
                    .push(["", id], "column", column)
                    .map_err(|p| ParseError(format!("line {}: {}", self.lines, p.0)))?;
            }
            self.sample_count = samples.ids.len();
            return Ok(Some(samples));
        } else if line.first().is_some_and(|&first| first != b'#') {
            return Err(ParseError::damaged(format!(
                "line {} comes before any #CHROM line",
                self.lines
            )));
        } else if self.is_binary {
            self.define(&String::from_utf8_lossy(line));
        }
        Ok(None)
    }

    /// Records a contig or a key. Its number is its IDX attribute, or else its order of appearance.
    fn define(&mut self, line: &str) {
        let Some((kind, attributes)) = line.split_once("=<") else { return };
        let Some(id) = attribute(attributes, "ID=") else { return };
        let stated = attribute(attributes, "IDX=").and_then(|index| index.parse().ok());
        if kind == "##contig" {
            self.contigs.insert(stated.unwrap_or(self.contigs.len() as u32), id.into());
        } else if matches!(kind, "##FILTER" | "##INFO" | "##FORMAT") {
            let number = stated.unwrap_or(self.keys.len() as u32);
            self.keys.entry(id.into()).or_insert(number);
        }
    }
}

/// Returns the value of `name` in a list such as `ID=DS,Description="a, b",IDX=3>`.
fn attribute<'a>(attributes: &'a str, name: &str) -> Option<&'a str> {
    let (mut quoted, mut escaped) = (false, false);
    let separates = move |c: char| {
        quoted ^= c == '"' && !escaped;
        escaped = c == '\\' && !escaped;
        !quoted && (c == ',' || c == '>')
    };
    attributes.split(separates).find_map(|attribute| attribute.strip_prefix(name))
}
