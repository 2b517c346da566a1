//! The variants that a site's operator has chosen not to import.

use std::collections::BTreeSet;
use std::io::Read;
use std::path::Path;

use cofit_core::names_by_line;
use encoding_rs_io::DecodeReaderBytes;

use crate::{
    AlleleKind, ChromosomeKey, InputError, Variant, VariantList, VariantNames, chromosome_covers,
    chromosome_key,
};

/// The words that R, pandas and PLINK put above a column of names.
const HEADERS: [&str; 7] = ["x", "V1", "0", "ID", "SNP", "id", "rsid"];

/// A choice of the list's variants that the site will lack, whatever its files hold.
#[derive(Clone, Debug, Default)]
pub struct Exclusions {
    palindromic: bool,
    names: VariantNames,
    /// Whether the first name is one of the [`HEADERS`], and so need not be a variant's.
    has_header: bool,
    /// Those of `names` that stand for a whole chromosome, with their numbers.
    chromosomes: Vec<(String, usize)>,
}

impl Exclusions {
    /// The choice that excludes nothing.
    pub const NONE: &'static Self = &Self {
        palindromic: false,
        names: VariantNames::new(),
        has_header: false,
        chromosomes: Vec::new(),
    };

    /// Excludes what `file` names, and all A/T and C/G SNPs if `palindromic` is set. A line has the
    /// names of variants, one chromosome, or a comment after `#`.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, or if its `X` may be a header.
    pub fn read(file: Option<&Path>, palindromic: bool) -> Result<Self, InputError> {
        let Some(path) = file else { return Ok(Self { palindromic, ..Self::default() }) };
        let mut text = String::new();
        std::fs::File::open(path)
            .and_then(|file| DecodeReaderBytes::new(file).read_to_string(&mut text))
            .map_err(|error| InputError::unreadable(path, error))?;
        if text.lines().next() == Some("\"X\"") {
            let problem = "starts with \"X\", which may be a header from R; remove that line, or \
                           write chrX to exclude the whole chromosome";
            return Err(InputError::new(path, problem));
        }
        Ok(Self { palindromic, ..Self::parse(&text) })
    }

    fn parse(text: &str) -> Self {
        // An ID such as APOA5_3'UTR is not quoted.
        let has_apostrophe =
            |word: &str| !word.contains(['"', ',']) && word.matches('\'').count() == 1;
        let lines = names_by_line(text, has_apostrophe);
        let has_header =
            lines.first().is_some_and(|it| matches!(it[..], [word] if HEADERS.contains(&word)));
        let is_chromosome = |name: &str| {
            !matches!(
                chromosome_key(name),
                ChromosomeKey::Contig(_) | ChromosomeKey::Autosome(23..)
            )
        };
        // A chromosome beside other words is more likely a cell of a table.
        let whole = lines
            .iter()
            .skip(has_header.into())
            .filter(|line| line.len() == 1 && is_chromosome(line[0]));
        let whole = BTreeSet::from_iter(whole.map(|line| line[0]));
        let names = VariantNames::from_iter(lines.concat());
        let chromosomes = names.iter().filter(|(name, _)| whole.contains(name));
        let chromosomes = chromosomes.map(|(name, number)| (name.into(), number)).collect();
        Self { palindromic: false, names, has_header, chromosomes }
    }

    /// Takes a name such as `7` for a variant, and not for a chromosome, if `list` has that ID.
    #[must_use]
    pub fn for_list(mut self, list: &VariantList) -> Self {
        self.chromosomes.retain(|(name, _)| list.iter().all(|variant| variant.id != name));
        self
    }

    /// Returns the numbers of the names that mean `variant`, which is listed or is a file's record.
    pub(super) fn naming(&self, variant: Variant) -> impl Iterator<Item = usize> {
        let covers = move |(name, _): &&(String, usize)| {
            chromosome_covers(name, variant.chromosome, variant.position)
        };
        let contig = self.names.number_of(variant.chromosome);
        let contig = contig
            .filter(|_| matches!(chromosome_key(variant.chromosome), ChromosomeKey::Contig(_)));
        let whole = self.chromosomes.iter().filter(covers).map(|&(_, number)| number);
        self.names.naming(&variant).chain(whole).chain(contig)
    }

    /// Runs the test `exclude`, and returns the cause and the remedy if it fails. Each name must mean
    /// a variant of `list`, unless it is among those that were `seen` in the site's records.
    pub fn unmatched(&self, list: &VariantList, seen: &BTreeSet<usize>) -> Option<String> {
        if self.names.is_empty() {
            return None;
        }
        let mut matched = seen.clone();
        matched.extend(self.has_header.then_some(0));
        matched.extend(list.iter().flat_map(|variant| self.naming(variant)));
        let unmatched = Vec::from_iter(self.names.iter().filter(|(_, it)| !matched.contains(it)));
        Some(format!(
            "`exclude` has names that would exclude nothing, such as {} ({} in all). Write an ID, \
             CHROM:POS:REF:ALT or a chromosome on each line, and remove what the site does not have",
            unmatched.first()?.0,
            unmatched.len(),
        ))
    }

    /// Returns whether a variant of the list is excluded.
    pub fn contains(&self, variant: Variant) -> bool {
        self.contains_by_rule(variant) || self.naming(variant).next().is_some()
    }

    /// Returns whether a variant is excluded for its kind or its chromosome, and so whatever the files hold.
    pub(super) fn contains_by_rule(&self, variant: Variant) -> bool {
        let covers =
            |it: &(String, usize)| chromosome_covers(&it.0, variant.chromosome, variant.position);
        (self.palindromic && variant.trimmed().kind() == AlleleKind::PalindromicSnp)
            || self.chromosomes.iter().any(covers)
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.palindromic && self.names.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the IDs of the listed variants that `text` excludes, or `None` if the test fails.
    fn excluded(text: &str) -> Option<String> {
        let listed = [
            ("rs1", "1:5:A:C"),
            ("a_3'UTR", "1:6:A:C"),
            ("1", "2:5:A:C"),
            ("rs4", "chrX:5:A:C"),
            ("rs5", "KI1:5:A:C"),
        ];
        let list = VariantList::from_iter(
            listed.map(|(id, place)| Variant { id, ..Variant::from_name(place).unwrap() }),
        );
        let exclusions = Exclusions::parse(text).for_list(&list);
        let ids = Vec::from_iter(list.iter().filter(|&it| exclusions.contains(it)).map(|it| it.id));
        exclusions.unmatched(&list, &BTreeSet::new()).is_none().then(|| ids.join(" "))
    }

    #[test]
    fn a_line_is_a_name_a_chromosome_or_a_comment() {
        for (text, ids) in [
            ("", ""),
            ("# not rs4\nrs1 # nor rs5\n", "rs1"),
            ("chr1_5_A_C\r\na_3'UTR\r\n", "rs1 a_3'UTR"),
            ("2\nX\nKI1\n", "1 rs4 rs5"),
            ("1", "1"),
            ("chr1", "rs1 a_3'UTR"),
            ("rs1,rs5", "rs1 rs5"),
            ("x\nrs1\n", "rs1"),
            ("\"x\"\n\"1\" \"rs5\"\n\"2\" \"X\"\n", "rs4 rs5"),
            (",0\n0,rs4\n1,rs5\n", "rs4 rs5"),
        ] {
            assert_eq!(excluded(text).as_deref(), Some(ids), "{text:?}");
        }
    }

    #[test]
    fn anything_else_fails_the_test() {
        for line in ["rs7", "1:5", "1:7:A:C", "1:5:A:T", "1_5_A_C_b38", "Y", "X rs4", "X,."] {
            assert_eq!(excluded(&format!("rs1\n{line}\n")), None, "{line:?}");
        }
    }

    #[test]
    fn an_x_that_may_be_a_header_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "\"X\"\n\"rs2\"\n").unwrap();
        assert!(Exclusions::read(Some(file.path()), false).is_err());
    }
}
