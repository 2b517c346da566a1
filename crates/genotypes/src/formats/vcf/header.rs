use std::collections::HashMap;

use crate::error::Problem;
use crate::formats::{People, next_number, text};
use crate::input::Stream;

const MAX_BINARY_BYTES: u32 = 1 << 29;
const FIXED_COLUMNS: usize = 9;

#[derive(Default)]
pub(super) struct Header {
    pub is_binary: bool,
    pub lines: u32,
    pub people: usize,
    /// BCF records name their chromosomes and FORMAT keys by number.
    pub contigs: HashMap<u32, String>,
    pub keys: HashMap<String, u32>,
}

impl Header {
    /// Also gives the people's ids.
    pub fn read_text(stream: &mut Stream) -> Result<(Self, Vec<String>), Problem> {
        let (mut header, mut line) = (Self::default(), Vec::new());
        while stream.line(&mut line)? {
            if let Some(ids) = header.take_line(&line)? {
                return Ok((header, ids));
            }
        }
        Err(Problem::damaged("it has no #CHROM line"))
    }

    pub fn read_binary(stream: &mut Stream) -> Result<(Self, Vec<String>), Problem> {
        let mut bytes = Vec::new();
        let is_bcf = stream.bytes(5, &mut bytes)?.starts_with(b"BCF\x02");
        let length = stream.u32()?;
        if !is_bcf || length > MAX_BINARY_BYTES {
            return Err(Problem::damaged("it does not start as a VCF or a BCF 2 does"));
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
        Err(Problem::damaged("it has no #CHROM line"))
    }

    /// Gives the people's ids at the header's last line.
    fn take_line(&mut self, line: &[u8]) -> Result<Option<Vec<String>>, Problem> {
        next_number(&mut self.lines)?;
        let line = line.trim_ascii_end();
        if line.starts_with(b"#CHROM") {
            let mut people = People::default();
            for (column, id) in (1..).zip(text(line)?.split('\t')).skip(FIXED_COLUMNS) {
                people
                    .push(id, "column", column)
                    .map_err(|p| Problem(format!("line {}: {}", self.lines, p.0)))?;
            }
            self.people = people.ids.len();
            return Ok(Some(people.ids));
        } else if line.first().is_some_and(|&first| first != b'#') {
            return Err(Problem::damaged(format!(
                "line {} comes before any #CHROM line",
                self.lines
            )));
        } else if self.is_binary {
            self.define(&String::from_utf8_lossy(line));
        }
        Ok(None)
    }

    /// Definitions are numbered by their IDX, or else in order of appearance.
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

/// The value of `name` in `ID=DS,Description="a, b",IDX=3>`.
fn attribute<'a>(attributes: &'a str, name: &str) -> Option<&'a str> {
    let (mut quoted, mut escaped) = (false, false);
    let separates = move |c: char| {
        quoted ^= c == '"' && !escaped;
        escaped = c == '\\' && !escaped;
        !quoted && (c == ',' || c == '>')
    };
    attributes.split(separates).find_map(|attribute| attribute.strip_prefix(name))
}
