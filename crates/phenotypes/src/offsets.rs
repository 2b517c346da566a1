//! Reads the offsets for each sample and chromosome that REGENIE's step 1 writes.
//!
//! The file `NAME_pred.list`, beside the phenotype file, has a line `TRAIT PATH` for each trait.
//! The file at that path has a header of `FID_IID` and one such name per sample, and then one line
//! per chromosome.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use cofit_core::{Analysis, Digest, lines_within};
use flate2::read::MultiGzDecoder;

use crate::table::{TableErrorKind, number};
use crate::{PhenotypeTable, TableError, text};

/// The end of the name of a file that lists a run's traits.
const LIST_SUFFIX: &str = "_pred.list";

/// Returns the offsets of each chromosome on which the analysis has a segment, in the order of
/// `samples`. If they are not `needed`, no file is read and all are NaN.
pub(crate) fn read(
    table: &PhenotypeTable,
    samples: &[String],
    analysis: &Analysis,
    needed: bool,
) -> Result<BTreeMap<u8, Vec<f64>>, TableError> {
    let Some(run) = &analysis.offsets else { return Ok(BTreeMap::new()) };
    let missing = analysis.segments.iter().map(|s| (s.chromosome, vec![f64::NAN; samples.len()]));
    let mut offsets = missing.collect();
    if needed {
        let path = find(&table.folder().join(format!("{run}{LIST_SUFFIX}")), &analysis.phenotype)?;
        let lines = open(&path).map_err(|error| TableErrorKind::NoOffsets(error.to_string()));
        let filled = lines.and_then(|lines| fill(lines, samples, &mut offsets));
        filled.map_err(|kind| TableError::new(&path, kind))?;
    }
    Ok(offsets)
}

/// Returns whether `run` is free of path separators and other special characters, so that it cannot
/// name a file outside the phenotype file's folder.
pub(crate) fn is_plain_name(run: &str) -> bool {
    run.chars().all(|c| c.is_ascii_alphanumeric() || "_-.".contains(c))
}

/// Returns a digest of every list in `folder`, and of the offsets that each gives for each trait. A
/// file that cannot be read yields no offsets, and counts as absent.
pub(crate) fn digest(folder: &Path) -> Result<Digest, TableError> {
    let unlisted = |error| TableError::io(folder, &error);
    let mut digests = BTreeMap::new();
    for file in std::fs::read_dir(folder).map_err(unlisted)? {
        let list = file.map_err(unlisted)?.path();
        let name = list.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let lines = name.ends_with(LIST_SUFFIX).then(|| text::read_bytes(&list).ok()).flatten();
        let lines = String::from_utf8(lines.unwrap_or_default()).unwrap_or_default();
        for phenotype in lines.lines().filter_map(|line| line.split_whitespace().next()) {
            let file = find(&list, phenotype).ok().and_then(|path| text::open(&path).ok());
            let digest = file.and_then(|file| Digest::of_reader("cofit offsets", file).ok());
            digests.insert((name.clone(), phenotype.to_owned()), digest);
        }
    }
    Ok(Digest::of("cofit files of offsets", &digests))
}

/// Returns the path that `list` gives for the trait.
fn find(list: &Path, phenotype: &str) -> Result<PathBuf, TableError> {
    let fail = |kind| TableError::new(list, kind);
    let text = std::fs::read_to_string(list)
        .map_err(|e| fail(TableErrorKind::NoOffsets(e.to_string())))?;
    let mut entries = text.lines().filter_map(|line| line.trim().split_once(char::is_whitespace));
    let entry = entries.find(|&(name, _)| name == phenotype);
    let listed =
        Path::new(entry.ok_or_else(|| fail(TableErrorKind::Unlisted(phenotype.into())))?.1.trim());
    // REGENIE writes absolute paths, which go stale when the files are copied here together.
    let as_listed = list.with_file_name("").join(listed);
    let beside = listed.file_name().map(|name| list.with_file_name(name));
    Ok(beside.filter(|_| !as_listed.exists()).unwrap_or(as_listed))
}

fn open(path: &Path) -> io::Result<Box<dyn BufRead>> {
    let mut file = BufReader::new(File::open(path)?);
    let is_gzipped = file.fill_buf()?.starts_with(&[0x1f, 0x8b]);
    Ok(if is_gzipped {
        Box::new(BufReader::new(MultiGzDecoder::new(file)))
    } else {
        Box::new(file)
    })
}

/// The longest line that is read. A line has one entry per sample, and this allows five million.
const MAX_LINE_BYTES: u64 = 256 << 20;

fn fill(
    lines: impl BufRead,
    samples: &[String],
    offsets: &mut BTreeMap<u8, Vec<f64>>,
) -> Result<(), TableErrorKind> {
    let mut lines = lines_within(lines, MAX_LINE_BYTES)
        .map(|line| line.map_err(|e| TableErrorKind::NoOffsets(e.to_string())));
    let places = match_samples(&lines.next().transpose()?.unwrap_or_default(), samples)?;
    let mut lacking: Vec<u8> = offsets.keys().copied().collect();
    for (line, text) in (2..).zip(lines) {
        let text = text?;
        let mut cells = text.split_ascii_whitespace();
        let Some(chromosome) = cells.next().and_then(|cell| cell.parse().ok()) else { continue };
        let Some(values) = offsets.get_mut(&chromosome) else { continue };
        lacking.retain(|&other| other != chromosome);
        let mut found = 0;
        for (column, cell) in cells.enumerate() {
            let not_a_number =
                || TableErrorKind::NotANumber { line, column: (column + 2).to_string() };
            let value = number(cell.as_bytes()).ok_or_else(not_a_number)?;
            places.get(column).into_iter().flatten().for_each(|&place| values[place] = value);
            found += 1;
        }
        if found != places.len() {
            return Err(TableErrorKind::Ragged {
                line,
                found: found + 1,
                expected: places.len() + 1,
            });
        }
    }
    lacking.first().map_or(Ok(()), |&chromosome| Err(TableErrorKind::NoChromosome(chromosome)))
}

/// Returns the index in `samples` of each column of the header.
///
/// Ids may contain underscores. So a name is split in the middle if it has the form IID_IID, and
/// otherwise where that leaves the longest known IID.
fn match_samples(header: &str, samples: &[String]) -> Result<Vec<Option<usize>>, TableErrorKind> {
    let mut names = header.split_ascii_whitespace();
    if names.next() != Some("FID_IID") {
        return Err(TableErrorKind::NotPredictions);
    }
    let known: HashMap<&str, usize> = samples.iter().map(String::as_str).zip(0..).collect();
    let with_family = samples.iter().zip(0..).filter(|(id, _)| id.contains('\t'));
    let joined: HashMap<_, usize> =
        with_family.map(|(id, at)| (id.replace('\t', "_"), at)).collect();
    let mut taken = vec![false; samples.len()];
    let place = |(name, column): (&str, usize)| {
        let splits = || name.match_indices('_').map(|(at, _)| (&name[..at], &name[at + 1..]));
        let place = match splits().find(|(family, id)| family == id) {
            Some((_, id)) => known.get(id),
            None => splits().find_map(|(_, id)| known.get(id)),
        };
        match joined.get(name).or(place).or_else(|| known.get(name)) {
            Some(&place) if std::mem::replace(&mut taken[place], true) => {
                Err(TableErrorKind::DuplicateSample(column))
            }
            place => Ok(place.copied()),
        }
    };
    names.zip(2..).map(place).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second_chromosome(text: &str) -> Result<String, TableErrorKind> {
        let mut offsets = BTreeMap::from([(2, vec![f64::NAN; 3])]);
        fill(text.as_bytes(), &["1", "a_1", "b"].map(String::from), &mut offsets)?;
        Ok(format!("{:?}", offsets[&2]))
    }

    #[test]
    fn samples_are_found_whatever_their_family() {
        let text = "FID_IID c_1_c_1 fam_2_a_1 0_b \n1 9 9 9 \n2 7 0.5 NA \n";
        assert_eq!(second_chromosome(text).as_deref(), Ok("[NaN, 0.5, NaN]"));
    }

    #[test]
    fn damage_is_named() {
        for (text, kind) in [
            ("IID b\n2 1\n", TableErrorKind::NotPredictions),
            ("FID_IID b_b 0_b\n2 1 1\n", TableErrorKind::DuplicateSample(3)),
            ("FID_IID b_b\n1 1\n", TableErrorKind::NoChromosome(2)),
            ("FID_IID b_b 1_1\n2 1", TableErrorKind::Ragged { line: 2, found: 2, expected: 3 }),
            ("FID_IID b_b\n2 x\n", TableErrorKind::NotANumber { line: 2, column: "2".into() }),
        ] {
            assert_eq!(second_chromosome(text), Err(kind));
        }
    }
}
