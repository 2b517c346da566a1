//! Checks the hash chain of an audit log.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use super::{AND_CUT, ChainEnd, NO_HASH, OPENED, chain, log_files, split_hash, synced_hash};

/// Began the opening line of release 0.2.0, which said nothing about cut lines.
const OPENED_EARLIER: &str = "opened the log (format 2) after ";

/// What the line that opens a file says about the lines before it.
struct Opening<'a> {
    after: &'a str,
    /// The digest of the cut lines, unless release 0.2.0 wrote this line.
    cut: Option<&'a str>,
}

impl<'a> Opening<'a> {
    fn of(text: &'a str) -> Option<Self> {
        let (_, event) = text.split_once("\t-\t")?;
        if let Some(after) = event.strip_prefix(OPENED_EARLIER) {
            return Some(Self { after, cut: None });
        }
        let rest = event.strip_prefix(OPENED)?;
        let (after, cut) = rest.split_once(AND_CUT).unwrap_or((rest, NO_HASH));
        Some(Self { after, cut: Some(cut) })
    }
}

/// Consecutive lines without a hash.
struct Unchained {
    place: String,
    /// Whether a fault could have left them: it cuts one line, and then only lines that open the log.
    is_plausible: bool,
    /// Whether they are a single line that has its line break, and so was not cut by the last write.
    is_finished_line: bool,
}

/// Returns whether `line` is the beginning of one that opens the log.
fn is_cut_opening(line: &str) -> bool {
    let line = line.trim_end_matches('\0');
    let after_time = line.trim_start_matches(|c: char| c.is_ascii_digit() || "-T:.Z".contains(c));
    let is_start =
        |opening: String| opening.starts_with(after_time) || after_time.starts_with(&opening);
    [OPENED, OPENED_EARLIER].iter().any(|event| is_start(format!("\t-\t{event}")))
}

/// What [`check`] found in an audit log.
#[derive(Default, serde::Serialize)]
pub struct ChainReport {
    /// The number of lines that the chain covers.
    pub lines: u64,
    /// The number of lines without a hash that were left by a crash or written by release 0.1.0.
    pub unchained_lines: u64,
    /// The hash that the oldest line continues from, if earlier lines are not in the directory.
    pub continues_from: Option<String>,
    /// The hash of the newest line.
    pub newest_hash: Option<String>,
    /// The places at which lines were changed, added or removed.
    pub breaks: Vec<String>,
}

/// Checks the hash chain of the audit log in `directory`.
///
/// # Errors
///
/// Fails if a file cannot be read. A broken chain is reported in [`ChainReport::breaks`].
pub fn check(directory: &Path) -> io::Result<ChainReport> {
    let mut report = ChainReport::default();
    let (mut end, mut unchained) = (ChainEnd::default(), None::<Unchained>);
    // The note lies beside the gateway's name for the directory, and either name may be a link.
    let names = [std::path::absolute(directory)?, directory.canonicalize()?];
    let mut awaited = names.iter().find_map(|name| synced_hash(name));
    for path in log_files(directory)? {
        let (mut reader, mut bytes) = (BufReader::new(File::open(&path)?), Vec::new());
        for number in 1_u64.. {
            bytes.clear();
            if reader.read_until(b'\n', &mut bytes)? == 0 {
                break;
            }
            let place = || format!("{}, line {number}", path.display());
            let is_finished_line = bytes.pop_if(|byte| *byte == b'\n').is_some();
            let line = String::from_utf8_lossy(&bytes);
            if let Some((text, hash)) = split_hash(&line) {
                report.check_line(text, hash, &end, unchained.take(), place);
                // An opening line shows by itself whether the line before it is gone.
                let after = Opening::of(text).map(|opening| opening.after);
                awaited.take_if(|awaited| awaited == hash || after == Some(awaited));
            } else {
                report.unchained_lines += 1;
                unchained = Some(match unchained {
                    None => Unchained { place: place(), is_plausible: true, is_finished_line },
                    Some(earlier) => Unchained {
                        is_plausible: earlier.is_plausible && is_cut_opening(&line),
                        is_finished_line: false,
                        ..earlier
                    },
                });
            }
            end.pass(&line);
        }
    }
    if let Some(last) = unchained.filter(|last| !last.is_plausible || last.is_finished_line) {
        report.breaks.push(format!("{} has no hash", last.place));
    }
    let lost = |hash| format!("its newest lines are gone, up to the one with the hash {hash}");
    report.breaks.extend(awaited.map(lost));
    Ok(report)
}

impl ChainReport {
    /// Checks a line that has a hash, and the lines without one that came just before it.
    fn check_line(
        &mut self,
        text: &str,
        hash: &str,
        end: &ChainEnd,
        unchained: Option<Unchained>,
        place: impl Fn() -> String,
    ) {
        let (opening, last) = (Opening::of(text), self.newest_hash.replace(hash.to_owned()));
        if let Some(unchained) = unchained {
            let is_excused = opening.as_ref().is_some_and(|Opening { after, cut }| {
                if last.is_none() && *after == NO_HASH {
                    // These are from release 0.1.0, and some may have been moved away.
                    *cut != Some(NO_HASH)
                } else {
                    unchained.is_plausible && cut.is_none_or(|cut| cut == end.cut)
                }
            });
            if !is_excused {
                self.breaks.push(format!("{} has no hash", unchained.place));
            }
        }
        let after = opening.map(|opening| opening.after);
        match (after, &last) {
            (Some(after), None) if after != NO_HASH => self.continues_from = Some(after.into()),
            (Some(after), Some(last)) if after != last => {
                self.breaks.push(format!("lines are missing before {}", place()));
            }
            _ => {}
        }
        if chain(after.or(last.as_deref()).unwrap_or_default(), text) != hash {
            self.breaks.push(format!("{} was changed, or lines before it are missing", place()));
        }
        self.lines += 1;
    }
}
