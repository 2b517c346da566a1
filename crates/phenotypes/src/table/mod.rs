//! Holds a site's phenotype and covariate files as one table, and parses only the columns that a
//! scan asks for.

mod cell;
mod checks;
mod copy;
mod decimal_mark;
mod dictionary;
mod error;
mod file;
mod formulas;
mod labels;
mod likely_codes;
mod numbers;
mod problem;
mod recode;
mod scores;
mod separators;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, RwLock};

use cofit_core::people::Matches;
pub(crate) use cofit_core::people::ids;

use self::cell::code_of;
pub(crate) use self::cell::{MAX_ABS_VALUE, label_of, number};
pub use self::copy::TableCopy;
pub(crate) use self::dictionary::{Dictionary, Entry};
pub use self::error::TableError;
pub(crate) use self::error::TableErrorKind;
pub(crate) use self::file::TableFile;
pub(crate) use self::labels::differ_in_decimal_mark;
pub use self::problem::ValueProblem;
pub(crate) use self::recode::{Recodings, Replacements};
pub use self::scores::{RegisteredScore, ScoreSource};
use crate::coding::TraitCoding;
use crate::text;

/// The most numeric columns that are cached in the samples' order. Tuned: it holds the covariates and
/// traits of a usual week's scans.
const MAX_ORDERED_COLUMNS: usize = 48;

/// The name of the dictionary's file.
pub(crate) const DICTIONARY_NAME: &str = "dictionary.tsv";

/// A file's path and its bytes.
pub(crate) type FileContents = (PathBuf, Vec<u8>);

/// A site's phenotypes and covariates, held in memory.
///
/// It holds participant records, so it must not leave the site.
pub struct PhenotypeTable {
    /// The phenotype file, and then the covariate file if there is one.
    files: Vec<TableFile>,
    names: Vec<String>,
    dictionary: Dictionary,
    recodings: Recodings,
    /// The file from which the replacements were read.
    recode: Option<FileContents>,
    /// The FID of each genotyped sample, or nothing if they are not known.
    families: Vec<String>,
    ids_are_sound: Result<(), TableError>,
    /// Whether each line of each file belongs to somebody who may be analysed, or nothing if that is
    /// not known.
    is_needed: Vec<Vec<bool>>,
    /// Whether it was made from the [`TableCopy`] that is kept for a scan that has begun.
    is_copy: bool,
    /// The offsets that were kept with that copy.
    kept_offsets: Option<crate::OffsetsCopy>,
    scores: RwLock<Option<Arc<dyn ScoreSource>>>,
    parsed: numbers::ParsedColumns,
    last_matches: Mutex<Option<Arc<SampleMatches>>>,
}

/// A list of samples, and their lines in each of the table's files.
pub(crate) struct SampleMatches {
    pub samples: Vec<String>,
    pub by_file: Vec<Matches>,
    /// Numeric columns in the order of `samples`, by name. Most scans share their covariates.
    numbers: Mutex<BTreeMap<String, Arc<[f64]>>>,
    /// The columns in which these samples have no [`ValueProblem`].
    sound_columns: Mutex<BTreeSet<String>>,
}

impl PhenotypeTable {
    /// Parses the contents of one phenotype file. `name` stands for its path, in errors and when
    /// offsets are looked up. [`PhenotypeFiles`](crate::PhenotypeFiles) reads a site's real files.
    ///
    /// # Errors
    ///
    /// Returns a [`TableError`] if the bytes are not text, if there is no IID column, or if a line
    /// has the wrong number of cells.
    pub fn parse(name: &str, bytes: &[u8]) -> Result<Self, TableError> {
        Self::new(vec![(name.into(), bytes.into())], None, Vec::new())
    }

    pub(crate) fn new(
        files: Vec<FileContents>,
        recode: Option<FileContents>,
        families: Vec<String>,
    ) -> Result<Self, TableError> {
        let parse = |(path, bytes): FileContents| TableFile::read(&path, bytes);
        let files = files.into_iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        let mut seen = BTreeSet::from(["FID", "IID", ""]);
        let names = files.iter().flat_map(|file| &file.names).filter(|name| seen.insert(name));
        Self {
            names: names.cloned().collect(),
            dictionary: Dictionary::default(),
            recodings: Recodings::default(),
            is_needed: Vec::new(),
            is_copy: false,
            kept_offsets: None,
            recode,
            families,
            ids_are_sound: files.iter().try_for_each(TableFile::check_ids),
            scores: RwLock::default(),
            parsed: numbers::ParsedColumns::default(),
            last_matches: Mutex::default(),
            files,
        }
        .with_recodings()
    }

    /// Reads `recode.txt`, whose labels depend on the dictionary.
    fn with_recodings(self) -> Result<Self, TableError> {
        let Some((path, bytes)) = &self.recode else { return Ok(self) };
        let text = text::decode(bytes.clone()).map_err(|error| TableError::io(path, &error))?;
        Ok(Self { recodings: recode::parse(path, &text, |name| self.levels(name))?, ..self })
    }

    /// Gives the table the consortium's dictionary, if the site has that `file`.
    pub(crate) fn with_dictionary(
        mut self,
        file: Option<FileContents>,
    ) -> Result<Self, TableError> {
        let Some((path, bytes)) = file else { return Ok(self) };
        let dictionary = Dictionary::read(&path, bytes)?;
        let derived = dictionary.formulas.iter().filter(|(name, formula)| {
            !self.has(name) && formula.inputs().iter().all(|input| self.has(input))
        });
        let derived = Vec::from_iter(derived.map(|(name, _)| name.clone()));
        self.names.extend(derived);
        Self { dictionary, ..self }.with_recodings()
    }

    /// Returns what the dictionary says about the named column.
    pub(crate) fn entry(&self, name: &str) -> Option<&Entry> {
        self.dictionary.entry(name).filter(|_| self.has(name) && self.score(name).is_none())
    }

    /// Returns the dictionary's entry for the named column, even if the site lacks that column.
    pub(crate) fn dictionary_line(&self, name: &str) -> Option<&Entry> {
        self.dictionary.entry(name)
    }

    /// Returns whether the site has a dictionary.
    pub(crate) fn has_dictionary(&self) -> bool {
        !self.dictionary.text.is_empty()
    }

    /// Classifies the named trait, given its `values`.
    ///
    /// A pattern such as `PC*` also fits `PCOS`, so it does not make a trait quantitative that is coded
    /// as cases and controls are.
    pub(crate) fn coding(&self, name: &str, values: &[f64]) -> TraitCoding {
        match TraitCoding::of(values, None) {
            coded @ (TraitCoding::Binary | TraitCoding::OneTwo) if !self.dictionary.names(name) => {
                coded
            }
            _ => TraitCoding::of(values, self.entry(name)),
        }
    }

    /// Tells the table who may be analysed: the `samples` that are not flagged in `withdrawn`. On
    /// anybody else's line, a value that cannot be read is then missing, and no error.
    ///
    /// The values that can be read stay, because the disclosure checks compare a column with what it
    /// was before a withdrawal.
    #[must_use]
    pub fn for_people(mut self, samples: &[String], withdrawn: &[bool]) -> Self {
        let flags = |(file, matches): (&TableFile, &Matches)| {
            let mut is_needed = vec![false; file.lines.len()];
            for (sample, line) in matches.lines.iter().enumerate() {
                line.iter()
                    .for_each(|&line| is_needed[line] = withdrawn.get(sample) != Some(&true));
            }
            is_needed
        };
        self.is_needed = self.files.iter().zip(&self.matches(samples).by_file).map(flags).collect();
        self
    }

    fn is_needed(&self, file: usize, line: usize) -> bool {
        self.is_needed.get(file).is_none_or(|lines| lines[line])
    }

    /// Checks that each line names a person, and that nobody has two lines.
    ///
    /// # Errors
    ///
    /// Returns the first line at fault. Reading any column then fails with the same error.
    pub fn check_ids(&self) -> Result<(), TableError> {
        self.ids_are_sound.clone()
    }

    /// Returns the names of the columns, without FID and IID. The last are the derived columns whose
    /// inputs the files have.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Returns whether there is a column or a registered score with this name.
    pub fn has(&self, name: &str) -> bool {
        self.names.iter().any(|known| known == name) || self.score(name).is_some()
    }

    /// Returns the number of people that the phenotype file has a line for.
    pub fn sample_count(&self) -> usize {
        self.files[0].lines.len()
    }

    /// Returns how many of `samples` have a line in the phenotype file.
    pub fn matched_count(&self, samples: &[String]) -> usize {
        self.matches(samples).by_file[0].lines.iter().flatten().count()
    }

    /// Finds each sample's lines. The result is cached, because every scan asks for the same
    /// samples, and comparing the lists is much cheaper than matching them. Passing the
    /// result's own list saves even the comparison.
    pub(crate) fn matches(&self, samples: &[String]) -> Arc<SampleMatches> {
        let lock = || self.last_matches.lock().unwrap_or_else(PoisonError::into_inner);
        let is_current = |last: &Arc<SampleMatches>| {
            std::ptr::eq(&last.samples[..], samples) || last.samples == samples
        };
        // Other threads need not wait for the comparison.
        let seen = lock().clone();
        if let Some(current) = seen.filter(is_current) {
            return current;
        }
        let mut last = lock();
        let matches = last.take().filter(is_current).unwrap_or_else(|| {
            let matches = |file: &TableFile| Matches::new(&file.ids(), samples, &self.families);
            let by_file = self.files.iter().map(matches).collect();
            Arc::new(SampleMatches {
                samples: samples.to_vec(),
                by_file,
                numbers: Mutex::default(),
                sound_columns: Mutex::default(),
            })
        });
        last.insert(matches).clone()
    }

    /// Calls `read` with the table's own copy of `samples`, which spares each column a comparison of the lists.
    pub fn with_samples<T>(&self, samples: &[String], read: impl FnOnce(&[String]) -> T) -> T {
        read(&self.matches(samples).samples)
    }

    /// Returns the phenotype file, and then the covariate file if there is one.
    pub(crate) fn files(&self) -> &[TableFile] {
        &self.files
    }

    /// Returns the FID of each genotyped sample, or nothing if they are not known.
    pub(crate) fn families(&self) -> &[String] {
        &self.families
    }

    /// Returns what `recode.txt` declares, if there is one.
    pub(crate) fn recodings(&self) -> Option<&Recodings> {
        self.recode.as_ref().map(|_| &self.recodings)
    }

    /// Returns whether some line has `label` in the named column, before any replacement.
    pub(crate) fn has_written_label(&self, name: &str, label: &str) -> bool {
        self.written_cells(name).any(|cell| cell == label || code_of(cell.as_bytes()) == label)
    }

    /// Returns the named column's cell on every line of the files.
    fn written_cells(&self, name: &str) -> impl Iterator<Item = &str> {
        self.locations(name).into_iter().flatten().flat_map(|(file, column)| {
            let file = &self.files[file];
            file.lines.iter().map(move |line| file.cell(line, column))
        })
    }

    /// Returns one vector per name, in the order of `samples`. An entry is NaN if the value is
    /// missing, or if the table lacks the sample or the column.
    ///
    /// # Errors
    ///
    /// Fails if a column cannot be read, or holds text.
    pub fn numbers(&self, names: &[&str], samples: &[String]) -> Result<Vec<Vec<f64>>, TableError> {
        let parsed = self.numeric_columns(names)?;
        let matches = self.matches(samples);
        let cache = || matches.numbers.lock().unwrap_or_else(PoisonError::into_inner);
        let numbers = |&name: &&str| {
            if let Some(values) = self.score_values(name, &matches.samples)? {
                return Ok(values);
            }
            let cached = cache().get(name).cloned();
            if let Some(values) = cached {
                return Ok(values.to_vec());
            }
            let values = match self.derive(name, &matches.samples)? {
                Some(values) => values,
                None => self.join_numbers(name, &matches.samples, &parsed)?,
            };
            let mut cache = cache();
            if cache.len() >= MAX_ORDERED_COLUMNS {
                cache.clear();
            }
            cache.insert(name.into(), values[..].into());
            Ok(values)
        };
        names.iter().map(numbers).collect()
    }

    /// Returns each sample's `value(file, column, line)` for the named column, from the first file
    /// that gives one. [`Self::value_problem`] checks that two files agree.
    fn gather<T: Clone>(
        &self,
        name: &str,
        samples: &[String],
        value: impl Fn(usize, usize, usize) -> Option<T>,
    ) -> Result<Vec<Option<T>>, TableError> {
        let (mut values, matches) = (vec![None; samples.len()], self.matches(samples));
        for (file, column) in self.locations(name)? {
            let samples = values.iter_mut().zip(&matches.by_file[file].lines);
            for (known, line) in samples.filter(|(known, _)| known.is_none()) {
                *known = line.and_then(|line| value(file, column, line));
            }
        }
        Ok(values)
    }

    /// Returns the index of each file that has the named column, and the column's index in it.
    fn locations(&self, name: &str) -> Result<Vec<(usize, usize)>, TableError> {
        self.check_ids()?;
        let mut locations = Vec::new();
        for (index, file) in self.files.iter().enumerate() {
            locations.extend(file.column(name)?.map(|column| (index, column)));
        }
        Ok(locations)
    }

    pub(crate) fn folder(&self) -> &Path {
        self.files[0].path.parent().unwrap_or(Path::new(""))
    }

    pub(crate) fn error(&self, kind: TableErrorKind) -> TableError {
        self.files[0].error(kind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ages(text: &str) -> Result<String, String> {
        let samples = ["b", "absent", "a"].map(String::from);
        let table = PhenotypeTable::parse("p.tsv", text.as_bytes());
        let numbers = table.and_then(|table| table.numbers(&["age"], &samples));
        numbers.map(|numbers| format!("{:?}", numbers[0])).map_err(|error| error.to_string())
    }

    #[test]
    fn the_usual_dialects_read_alike() {
        for text in [
            "IID\tage\na\t1.5\nextra\t7\nb\tNA",
            "\u{feff}#IID\tage\r\na\t15e-1\r\n\r\nb\t\r\n",
            "#FID\tIID\tnote\tage\nb\ta\twords\t1.5\na\tb\t\tnan\n",
            "FID IID  age\r 0 a\t1.5 \r0 b .a\r",
            "\"IID\" \"note\" \"age\"\n\"1\" \"a\" \"a \\\"b\\\" c\" 1.5\n\"2\" \"b\" \"\" NA\n",
            "IID\tage\n1\ta\t1.5\n2\tb\t\\N\n",
            ",IID,note,age\n0,a,\"two\n\"\"lines\"\"\",1.5\n1,b,5\" tall,<NA>\n",
            "IID\tnote\tage\na\t\"a\ttab\"\t1.5\nb\t\"open\tNULL\n",
            "\"\";\"IID\";\"age\"\n\"1\";\"a\";1,5\n\"2\";\"b\";#NULL!\n",
            "##made by R\n\"iid\",note,age\na,\"one, two\",1.5\nb,,\n",
            "IID;age\na;1.5\n",
            "\"age\"\t\"IID\"\n 1.5\t\"a\"\n",
        ] {
            assert_eq!(ages(text).as_deref(), Ok("[NaN, NaN, 1.5]"), "{text:?}");
        }
    }

    #[test]
    fn a_covariate_file_adds_columns_and_may_not_contradict() {
        let text = |name: &str, text: &str| (PathBuf::from(name), text.as_bytes().to_vec());
        let files =
            vec![text("p", "IID y sex x\na 2 1 1\nb 1 2 2"), text("c", "IID,sex,x,z\nb,2,3,-9")];
        let recode = text("recode.txt", "# PLINK's coding\ny 1=0 2=1\nz -9=-9");
        let table = PhenotypeTable::new(files, Some(recode), Vec::new()).unwrap();
        let numbers = |names| table.numbers(names, &["a".into(), "b".into()]);
        let found = format!("{:?}", numbers(&["y", "sex", "z"]).unwrap());
        assert_eq!(found, "[[1.0, 0.0], [1.0, 2.0], [NaN, -9.0]]");
        assert!(table.value_problems(&["a".into()]).is_empty());
        let [problem] = &table.value_problems(&["a".into(), "b".into()])[..] else { panic!() };
        assert!(problem.for_operator().starts_with("c: line 2 has `3`: column x differs"));
    }

    #[test]
    fn one_table_answers_for_different_samples_in_turn() {
        let table = PhenotypeTable::parse("p.tsv", b"IID\tage\na\t1\nb\t2").unwrap();
        let ages =
            |samples: [&str; 2]| table.numbers(&["age"], &samples.map(String::from)).unwrap();
        assert_eq!(ages(["a", "b"]), [[1.0, 2.0]]);
        assert_eq!(ages(["b", "a"]), [[2.0, 1.0]]);
    }

    #[test]
    fn errors_give_the_place_and_never_the_content() {
        for (text, place) in [
            ("", "line 1 has no IID"),
            ("ID age\nsecret 1\n", "line 1 has no IID"),
            ("IID\tage\na\t1\nsecret", "line 3 has 1 columns"),
            ("IID\tage\nsecret\t1\n\nsecret\t2\n", "line 4 has a duplicate IID, that of line 2"),
            ("IID\tage\n\t1\n", "line 2 has an empty IID"),
            ("IID\tage\na\tsecret\n", "line 2, column age"),
            ("IID\tage\na\tinf\n", "line 2, column age"),
            ("IID\tage\tage\na\t1\t2\n", "two columns named age"),
        ] {
            let error = ages(text).unwrap_err();
            assert!(error.starts_with("p.tsv: ") && error.contains(place), "{error}");
            assert!(!error.contains("secret"), "{error}");
        }
    }
}
