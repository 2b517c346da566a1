//! Reads the offsets for each sample and chromosome that REGENIE's step 1 writes.
//!
//! The file `NAME_pred.list`, beside the phenotype file, has a line `TRAIT PATH` for each trait.
//! The file at that path has a header of `FID_IID` and one such name per sample, and then one line
//! per chromosome.

mod copy;
mod list;

use std::collections::{BTreeMap, HashSet};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use cofit_core::people::Matches;
use cofit_core::people::ids::{self, PersonId};
use cofit_core::{Analysis, Digest, Expression, lines_within};
use flate2::read::MultiGzDecoder;
use serde::{Deserialize, Serialize};

pub use self::copy::OffsetsCopy;
use self::list::PredictionList;
use crate::table::{TableErrorKind, number};
use crate::{PhenotypeTable, TableError, text};

/// The end of the name of a file that lists a run's traits.
const LIST_SUFFIX: &str = "_pred.list";

/// The share of the people with a trait, in percent, who may lack an offset without a notice. It is a
/// judgement, since step 1 leaves out those who lack a covariate.
const MAX_LACKING_PERCENT: usize = 5;

/// Offsets oppose a trait if their correlation with it is this many standard errors below zero.
const MIN_OPPOSING_Z: f64 = 4.0;
/// They must also have this standard deviation, in log odds or in the trait's own deviations. Where nothing predicts
/// a trait, cross-validation leaves tiny offsets that oppose it, and those change no test.
const MIN_OPPOSING_DEVIATION: f64 = 0.05;

/// A trait's offsets at one site.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Offsets {
    /// The offsets of each chromosome on which the analysis has a segment, in the samples' order.
    pub by_chromosome: BTreeMap<u8, Vec<f64>>,
    /// Warnings about them, each of which continues a sentence that starts with the site.
    pub notices: Vec<String>,
}

impl Offsets {
    /// Returns whether the `outcome` clearly falls as the offsets of some chromosome rise.
    pub(crate) fn oppose(&self, outcome: &[f64]) -> bool {
        self.by_chromosome.values().any(|offsets| {
            let pairs = offsets.iter().zip(outcome).filter(|&(x, y)| !(x + y).is_nan());
            let people = pairs.clone().count() as f64;
            let mean = |term: &dyn Fn(f64, f64) -> f64| {
                pairs.clone().map(|(&x, &y)| term(x, y)).sum::<f64>() / people
            };
            let (mean_x, mean_y) = (mean(&|x, _| x), mean(&|_, y| y));
            let deviation_x = mean(&|x, _| (x - mean_x).powi(2)).sqrt();
            deviation_x >= MIN_OPPOSING_DEVIATION && {
                let deviation_y = mean(&|_, y| (y - mean_y).powi(2)).sqrt();
                let covariance = mean(&|x, y| (x - mean_x) * (y - mean_y));
                covariance * people.sqrt() < -MIN_OPPOSING_Z * deviation_x * deviation_y
            }
        })
    }

    /// Returns the notices, with one more if many people who have an `outcome` lack an offset.
    pub(crate) fn notices_for(mut self, outcome: &[f64]) -> Vec<String> {
        let measured = (0..outcome.len()).filter(|&sample| !outcome[sample].is_nan());
        let lacks = |&sample: &usize| self.by_chromosome.values().any(|all| all[sample].is_nan());
        if 100 * measured.clone().filter(lacks).count() > MAX_LACKING_PERCENT * measured.count() {
            self.notices.push(
                "has no offsets for many of its people with the trait, and leaves them out. If \
                 REGENIE's step 1 had them, the site should give them their genotypes' ids there"
                    .into(),
            );
        }
        self.notices
    }
}

/// Returns the analysis's offsets for `samples`. If they are not `needed`, no file is read and all are
/// NaN.
pub(crate) fn read(
    table: &PhenotypeTable,
    samples: &[String],
    analysis: &Analysis,
    needed: bool,
) -> Result<Offsets, TableError> {
    let Some(run) = &analysis.offsets else { return Ok(Offsets::default()) };
    let missing = analysis.segments.iter().map(|s| (s.chromosome, vec![f64::NAN; samples.len()]));
    let mut offsets = Offsets { by_chromosome: missing.collect(), notices: Vec::new() };
    if needed {
        if let Some(copy) = table.kept_offsets() {
            return Ok(copy.for_samples(samples));
        }
        let list = PredictionList::read(&table.folder().join(format!("{run}{LIST_SUFFIX}")))?;
        let mut name = analysis.phenotype.as_str();
        if let Some(column) = ranked_column(name).filter(|_| !list.traits().any(|it| it == name)) {
            offsets.notices.push(format!(
                "uses its offsets of {column} for {name}, which suit it if REGENIE's step 1 was run \
                 with --apply-rint"
            ));
            name = column;
        }
        let path = list.find(name)?;
        let file = open(&path).map_err(unreadable);
        let filled = file.and_then(|file| fill(file, samples, table.families(), &mut offsets));
        filled.map_err(|kind| TableError::new(&path, kind))?;
    }
    Ok(offsets)
}

/// Tells a fault of the disk, which may pass, from a file that is missing, forbidden or malformed.
fn unreadable(error: io::Error) -> TableErrorKind {
    match cofit_core::durable::is_disk_fault(&error) {
        true => TableErrorKind::FailedRead(error.to_string()),
        false => TableErrorKind::NoOffsets(error.to_string()),
    }
}

/// Turns an error into `None`, unless it is a fault of the disk.
fn if_usable<T>(read: Result<T, TableError>) -> Result<Option<T>, TableError> {
    match read {
        Err(error) if error.is_failed_read() => Err(error),
        read => Ok(read.ok()),
    }
}

/// Returns a digest of a file's contents, or `None` if it is missing or forbidden.
fn file_digest(path: &Path) -> Result<Option<Digest>, TableError> {
    let digest = text::open(path).and_then(|file| Digest::of_reader("cofit offsets", file));
    if_usable(digest.map_err(|error| TableError::new(path, unreadable(error))))
}

/// Returns `y` if `phenotype` is `rint(y)`. REGENIE lists a trait that it ranked under its own name.
fn ranked_column(phenotype: &str) -> Option<&str> {
    let Ok(Expression::Rint(argument)) = Expression::parse(phenotype) else { return None };
    let Expression::Column(name) = *argument else { return None };
    Some(name)
}

/// Returns whether `run` is free of path separators and other special characters, so that it cannot
/// name a file outside the phenotype file's folder.
pub(crate) fn is_plain_name(run: &str) -> bool {
    run.chars().all(|c| c.is_ascii_alphanumeric() || "_-.".contains(c))
}

/// Returns a digest of every list in `folder`, and of the offsets that each gives for each trait. A
/// file that is forbidden or malformed yields no offsets, and counts as absent.
pub(crate) fn digest(folder: &Path) -> Result<Digest, TableError> {
    let mut digests = BTreeMap::new();
    for (key, file) in files(folder)? {
        digests.insert(key, file.as_deref().map(file_digest).transpose()?.flatten());
    }
    Ok(Digest::of("cofit files of offsets", &digests))
}

/// Returns the file of each trait in each list in `folder`, if it can be found.
pub(crate) fn files(
    folder: &Path,
) -> Result<BTreeMap<(String, String), Option<PathBuf>>, TableError> {
    let unlisted = |error| TableError::io(folder, &error);
    let mut files = BTreeMap::new();
    for file in std::fs::read_dir(folder).map_err(unlisted)? {
        let list = file.map_err(unlisted)?.path();
        let name = list.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let list = name.ends_with(LIST_SUFFIX).then(|| if_usable(PredictionList::read(&list)));
        let Some(list) = list.transpose()?.flatten() else { continue };
        for phenotype in list.traits() {
            files.insert((name.clone(), phenotype.to_owned()), if_usable(list.find(phenotype))?);
        }
    }
    Ok(files)
}

/// Opens a file of predictions. The checksum of a gzipped one shows that it is whole, so its last
/// line is ended here.
fn open(path: &Path) -> io::Result<Box<dyn BufRead>> {
    let mut file = BufReader::new(text::open(path)?);
    Ok(if text::is_gzipped(file.fill_buf()?) {
        Box::new(BufReader::new(MultiGzDecoder::new(file).chain(&b"\n"[..])))
    } else {
        Box::new(file)
    })
}

/// The longest line that is read. A line has one entry per sample, and this allows five million.
const MAX_LINE_BYTES: u64 = 256 << 20;

/// The mark that is read after a file. It joins the last value unless white space ends that, as REGENIE's does.
const END_MARK: &str = "\0";

fn fill(
    file: impl BufRead,
    samples: &[String],
    families: &[String],
    Offsets { by_chromosome: offsets, notices }: &mut Offsets,
) -> Result<(), TableErrorKind> {
    let mut lines = lines_within(file.chain(END_MARK.as_bytes()), MAX_LINE_BYTES)
        .map(|line| line.map_err(unreadable));
    let header = lines.next().transpose()?.unwrap_or_default();
    let (places, has_other_family) = match_samples(&header, samples, families)?;
    if has_other_family {
        notices.push(
            "has a genotyped person's IID under another FID in its offsets, and leaves that person \
             out. If it is the same person, the site should correct the FID"
                .into(),
        );
    }
    let mut lacking: Vec<u8> = offsets.keys().copied().collect();
    for (line, text) in (2..).zip(lines) {
        let text = text?;
        let last = text.strip_suffix(END_MARK);
        let mut cells = last.unwrap_or(&text).split_ascii_whitespace();
        let Some(chromosome) = cells.next().and_then(|cell| cell.parse().ok()) else { continue };
        let Some(values) = offsets.get_mut(&chromosome) else { continue };
        if last.is_some_and(|text| !text.ends_with(char::is_whitespace)) {
            return Err(TableErrorKind::OpenEnd(line));
        }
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

/// Returns the index in `samples` of each column of the header, and whether a sample has no column
/// but one with its IID in another family. `families` has each sample's FID, or is empty.
fn match_samples(
    header: &str,
    samples: &[String],
    families: &[String],
) -> Result<(Vec<Option<usize>>, bool), TableErrorKind> {
    let mut names = header.split_ascii_whitespace();
    if names.next() != Some("FID_IID") {
        return Err(TableErrorKind::NotPredictions);
    }
    let people = (0..samples.len()).map(|at| ids::split_id(&samples[at], families.get(at)));
    let people: Vec<_> = people.collect();
    let columns = split_names(names, &people);
    let Matches { lines, has_other_family, .. } = Matches::new(&columns, samples, families);
    let mut places = vec![None; columns.len()];
    for (sample, column) in lines.iter().enumerate() {
        column.iter().for_each(|&column| places[column] = Some(sample));
    }
    // Without a family, nothing says which of two columns is a sample's own.
    let own = ids::families(&people);
    let unmatched = (0..samples.len()).filter(|&at| lines[at].is_none() && own[at].is_none());
    let (unmatched, mut seen) =
        (HashSet::<_>::from_iter(unmatched.map(|at| people[at].1)), HashSet::new());
    for (column, (_, id)) in columns.iter().enumerate() {
        if places[column].is_none() && unmatched.contains(id) && !seen.insert(id) {
            return Err(TableErrorKind::DuplicateSample(column + 2));
        }
    }
    Ok((places, has_other_family.contains(&true)))
}

/// Splits each name into an FID and an IID, either of which may contain underscores.
///
/// It takes the first of these that there is: the ids of one of the `people`, two equal halves, the
/// longest IID that one of them has, and the shortest FID.
fn split_names<'a>(names: impl Iterator<Item = &'a str>, people: &[PersonId]) -> Vec<PersonId<'a>> {
    let known: HashSet<_> = people.iter().copied().collect();
    let iids: HashSet<_> = people.iter().map(|person| person.1).collect();
    let split = |name: &'a str| {
        let splits = || name.match_indices('_').map(|(at, _)| (&name[..at], &name[at + 1..]));
        (splits().find(|person| known.contains(person)))
            .or_else(|| splits().find(|(family, id)| family == id))
            .or_else(|| splits().find(|(_, id)| iids.contains(id)))
            .or_else(|| splits().next())
            .unwrap_or(("", name))
    };
    names.map(split).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second_chromosome(text: &str) -> Result<String, TableErrorKind> {
        Ok(in_families(text, &[])?.0)
    }

    fn in_families(text: &str, families: &[&str]) -> Result<(String, usize), TableErrorKind> {
        let by_chromosome = BTreeMap::from([(2, vec![f64::NAN; 3])]);
        let mut offsets = Offsets { by_chromosome, notices: Vec::new() };
        let families = Vec::from_iter(families.iter().map(|&family| family.to_owned()));
        fill(text.as_bytes(), &["1", "a_1", "b"].map(String::from), &families, &mut offsets)?;
        Ok((format!("{:?}", offsets.by_chromosome[&2]), offsets.notices.len()))
    }

    #[test]
    fn nobody_gets_the_offset_of_another_family() {
        for (header, offsets, notices) in [
            ("f_1 f_a_1 other_b x_y", "[1.0, 2.0, NaN]", 1),
            ("f_1 f_a_1 other_b g_b", "[1.0, 2.0, 4.0]", 0),
            ("1_1 0_a_1 b_b x_y", "[1.0, 2.0, 3.0]", 0),
            ("plate_1 plate_a_1 plate_b x_y", "[1.0, 2.0, 3.0]", 0),
        ] {
            let found = in_families(&format!("FID_IID {header}\n2 1 2 3 4\n"), &["f", "f", "g"]);
            assert_eq!(found, Ok((offsets.into(), notices)), "{header}");
        }
    }

    #[test]
    fn only_a_cut_in_a_needed_value_is_an_error() {
        assert_eq!(second_chromosome("FID_IID b_b\n2 -0."), Err(TableErrorKind::OpenEnd(2)));
        for text in ["FID_IID b_b\n2 -0.5 ", "FID_IID b_b\r\n2 -0.5\r\n3 1"] {
            assert_eq!(second_chromosome(text).as_deref(), Ok("[NaN, NaN, -0.5]"));
        }
    }

    #[test]
    fn samples_are_found_whatever_their_family() {
        let text = "FID_IID c_1_c_1 fam_2_a_1 0_b \n1 9 9 9 \n2 7 0.5 NA \n";
        assert_eq!(second_chromosome(text).as_deref(), Ok("[NaN, 0.5, NaN]"));
    }

    #[test]
    fn samples_are_found_under_the_names_that_match_their_phenotypes() {
        let samples = ["a_a", "0_b", "f_c", "007", "d_d"].map(String::from);
        let (places, _) = match_samples("FID_IID f_d 7_7 f_c b_b 0_a", &samples, &[]).unwrap();
        assert_eq!(places, [4, 3, 2, 1, 0].map(Some));
    }

    #[test]
    fn people_who_have_the_trait_and_no_offset_get_a_notice() {
        for (outcome, notices) in [([1.0, 2.0], 1), ([1.0, f64::NAN], 0)] {
            let by_chromosome = BTreeMap::from([(2, vec![0.5, f64::NAN])]);
            let offsets = Offsets { by_chromosome, notices: Vec::new() };
            assert_eq!(offsets.notices_for(&outcome).len(), notices);
        }
    }

    #[test]
    fn only_sizeable_offsets_that_fall_with_the_trait_oppose_it() {
        let outcome = Vec::from_iter((0..400).map(|it| f64::from(it % 2)).chain([f64::NAN]));
        for (slope, noise, opposes) in
            [(-0.3, 1.0, true), (0.3, 1.0, false), (0.0, 1.0, false), (-0.01, 0.0, false)]
        {
            let offset = |it: u32| slope * f64::from(it % 2) + noise * f64::from(it / 2 % 2);
            let by_chromosome = BTreeMap::from([(2, Vec::from_iter((0..401).map(offset)))]);
            let offsets = Offsets { by_chromosome, notices: Vec::new() };
            assert_eq!(offsets.oppose(&outcome), opposes, "{slope}");
        }
    }

    #[test]
    fn damage_is_named() {
        for (text, kind) in [
            ("IID b\n2 1\n", TableErrorKind::NotPredictions),
            ("FID_IID b_b 0_b\n2 1 1\n", TableErrorKind::DuplicateSample(3)),
            ("FID_IID b_b\n1 1\n", TableErrorKind::NoChromosome(2)),
            ("FID_IID b_b 1_1\n2 1\n", TableErrorKind::Ragged { line: 2, found: 2, expected: 3 }),
            ("FID_IID b_b\n2 x\n", TableErrorKind::NotANumber { line: 2, column: "2".into() }),
        ] {
            assert_eq!(second_chromosome(text), Err(kind));
        }
    }
}
