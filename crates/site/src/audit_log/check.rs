//! Checks the hash chain of an audit log.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::path::Path;

use super::{
    AND_CUT, ChainEnd, JOINED, NO_HASH, Note, OPENED, beside, chain, log_files, open_path,
    split_hash, unless_absent,
};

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
    /// Each opening line that does not continue the line before it, with that line's hash. It is a break
    /// unless a later line names that hash, and so protects the lines up to it.
    #[serde(skip)]
    loose_ends: Vec<(String, String)>,
}

/// Checks the hash chain of the audit log in `directory`, and of the open file beside it.
///
/// # Errors
///
/// Fails if a file cannot be read. A broken chain is reported in [`ChainReport::breaks`].
pub fn check(directory: &Path) -> io::Result<ChainReport> {
    let mut report = ChainReport::default();
    let (mut end, mut unchained) = (ChainEnd::default(), None::<Unchained>);
    // The other files lie beside the gateway's name for the directory, and either name may be a link.
    let given = std::path::absolute(directory)?;
    let has_neighbours = beside(&given, ".end").exists() || open_path(&given).exists();
    let name = if has_neighbours { given } else { directory.canonicalize()? };
    // In this order, a file that is closed meanwhile is seen twice, and is never missed.
    let (note, open) = (Note::read(&name), unless_absent(File::open(open_path(&name)))?);
    let mut closed = log_files(directory)?;
    if let (Some(open), Some(newest)) = (&open, closed.last())
        && first_line(open)? == first_line(&File::open(newest)?)?
    {
        closed.pop();
    }
    let has_noted_file =
        !note.is_from_earlier_release() && closed.contains(&directory.join(&note.file));
    let mut awaited = note.synced.or(has_noted_file.then_some(note.end.hash));
    let closed = closed.into_iter().map(|path| (File::open(&path), path));
    for (file, path) in closed.chain(open.map(|file| (Ok(file), open_path(&name)))) {
        let (mut reader, mut bytes) = (BufReader::new(file?), Vec::new());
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
    let missing = |(place, _)| format!("lines are missing before {place}");
    report.breaks.extend(report.loose_ends.drain(..).map(missing));
    let lost = |hash| format!("its newest lines are gone, up to the one with the hash {hash}");
    report.breaks.extend(awaited.map(lost));
    Ok(report)
}

fn first_line(mut file: &File) -> io::Result<Vec<u8>> {
    let mut line = Vec::new();
    BufReader::new(file).read_until(b'\n', &mut line)?;
    file.rewind().map(|()| line)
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
                self.loose_ends.push((place(), last.clone()));
            }
            _ => {}
        }
        if chain(after.or(last.as_deref()).unwrap_or_default(), text) != hash {
            self.breaks.push(format!("{} was changed, or lines before it are missing", place()));
        }
        if let Some(joined) = text.split_once("\t-\t").and_then(|it| it.1.strip_prefix(JOINED)) {
            self.loose_ends.retain(|(_, hash)| hash != joined);
        }
        self.lines += 1;
    }
}
