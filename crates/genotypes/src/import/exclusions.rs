//! The variants that a site's operator has chosen not to import.

use std::collections::BTreeSet;
use std::path::Path;

use cofit_core::names_by_line;

use crate::{AlleleKind, ChromosomeKey, InputError, Variant, VariantList, chromosome_key};

/// A choice of the list's variants that the site will lack, whatever its files hold.
#[derive(Clone, Debug, Default)]
pub struct Exclusions {
    palindromic: bool,
    whole_x: bool,
    ids: BTreeSet<String>,
    /// The forms of the names that are meant to be variants: see [`form_of`].
    forms: BTreeSet<String>,
    /// The variants that were named by place, trimmed.
    places: BTreeSet<(ChromosomeKey, u32, [String; 2])>,
}

impl Exclusions {
    /// The choice that excludes nothing.
    pub const NONE: &'static Self = &Self {
        palindromic: false,
        whole_x: false,
        ids: BTreeSet::new(),
        forms: BTreeSet::new(),
        places: BTreeSet::new(),
    };

    /// Excludes the variants that `file` names, each by the list's ID or as `CHROM:POS:REF:ALT`,
    /// and all A/T and C/G SNPs if `palindromic` is set. A line with only `X` or `chrX` names all of X.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, or if its `X` may be a header.
    pub fn read(file: Option<&Path>, palindromic: bool) -> Result<Self, InputError> {
        let read =
            |path| std::fs::read_to_string(path).map_err(|e| InputError::unreadable(path, e));
        let text = file.map(read).transpose()?.unwrap_or_default();
        let mut exclusions = Self { palindromic, ..Self::default() };
        let lines = names_by_line(&text, |word| {
            // Only the list could show whether this is one ID, so it counts both whole and in parts.
            exclusions.ids.insert(word.trim_matches('"').into());
            false
        });
        // A number could be a variant's ID, so no other chromosome can be named.
        // The case matters, because R gives a vector the header `x`.
        exclusions.whole_x = lines.iter().any(|line| matches!(line[..], ["X" | "chrX"]));
        if let Some(path) = file
            && text.trim_start_matches('\u{feff}').starts_with("\"X\"")
            && lines.first().is_some_and(|line| line[..] == ["X"])
        {
            let problem = "starts with \"X\", which may be a header from R; remove that line, or \
                           write chrX to exclude the whole chromosome";
            return Err(InputError::new(path, problem));
        }
        let has_header = lines.first().is_some_and(|first| is_header(first));
        let rows = lines.iter().skip(usize::from(has_header));
        let entries = rows.filter(|line| !line[0].starts_with('#')).flatten();
        let entries = entries.filter(|name| name.contains(char::is_numeric) && **name != "V1");
        exclusions.forms = entries.map(|name| form_of(name).collect()).collect();
        for name in lines.concat() {
            if let [chromosome, position, reference, alternate] =
                name.split(':').collect::<Vec<_>>()[..]
                && let Ok(position) = position.parse()
            {
                let variant = Variant { chromosome, position, id: name, reference, alternate };
                exclusions.places.insert(place_of(variant));
            }
            exclusions.ids.insert(name.into());
        }
        Ok(exclusions)
    }

    /// Checks that the names, which were read from `file`, are of a kind that `list` can have.
    ///
    /// # Errors
    ///
    /// Fails if none is a place or looks like any of the list's IDs. It is no error that they are
    /// merely not listed, since a site may have more variants than the consortium.
    pub fn check_names(&self, file: &Path, list: &VariantList) -> Result<(), InputError> {
        let is_alike = |variant: Variant| {
            variant.id != "."
                && (self.ids.contains(variant.id)
                    || self.forms.iter().any(|form| form.chars().eq(form_of(variant.id))))
        };
        if self.forms.is_empty() || !self.places.is_empty() || list.iter().any(is_alike) {
            return Ok(());
        }
        let problem = "names no variant as the variant list does, and so would exclude none; \
                       write one on each line, by the list's ID or as CHROM:POS:REF:ALT";
        Err(InputError::new(file, problem))
    }

    /// Returns whether a variant of the list is excluded.
    pub fn contains(&self, variant: Variant) -> bool {
        (self.palindromic && variant.trimmed().kind() == AlleleKind::PalindromicSnp)
            || (self.whole_x && chromosome_key(variant.chromosome) == ChromosomeKey::X)
            || (variant.id != "." && self.ids.contains(variant.id))
            || (!self.places.is_empty() && self.places.contains(&place_of(variant)))
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.palindromic && self.ids.is_empty()
    }
}

/// Returns whether a first line is a usual header: it has a word such as `SNP`, or only column
/// numbers, such as pandas' `0` and R's `V2`.
fn is_header(line: &[&str]) -> bool {
    let is_word = |name: &&str| name.len() > 1 && name.chars().all(char::is_alphabetic);
    let is_numbered = |name: &&str| matches!(name.as_bytes(), [b'A'..=b'Z', b'0'..=b'9']);
    let is_digit = matches!(line, [only] if only.len() == 1);
    line.iter().any(is_word) || line.iter().all(is_numbered) || line[0] == "0" || is_digit
}

/// Returns what IDs of one kind share: their first letters, such as `rs`, and their punctuation.
fn form_of(id: &str) -> impl Iterator<Item = char> {
    let (start, rest) = id.split_at(id.find(|c: char| !c.is_alphabetic()).unwrap_or(id.len()));
    start.chars().chain(rest.chars().filter(|c| !c.is_alphanumeric()))
}

fn place_of(variant: Variant) -> (ChromosomeKey, u32, [String; 2]) {
    let variant = variant.trimmed();
    let mut alleles = variant.alleles_key();
    // An indel and its mirror are different variants, so their order is kept.
    if variant.kind() != AlleleKind::Indel {
        alleles.sort();
    }
    (chromosome_key(variant.chromosome), variant.position, alleles)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_line_of_its_own_excludes_the_whole_of_x() {
        let folder = tempfile::tempdir().unwrap();
        let excluded = |text: &str| {
            std::fs::write(folder.path().join("exclude"), text).unwrap();
            let exclusions = Exclusions::read(Some(&folder.path().join("exclude")), false).unwrap();
            ["1", "chrX"].map(|chromosome| {
                let (position, id, reference, alternate) = (5_000_000, "rs1", "A", "G");
                exclusions.contains(Variant { chromosome, position, id, reference, alternate })
            })
        };
        assert_eq!(excluded("rs2\nX\r\n"), [false, true]);
        assert_eq!(excluded("x\nrs2\n"), [false, false]);
        assert_eq!(excluded("X rs2\n1\n"), [false, false]);
        assert_eq!(excluded("\"rs2\"\n\"X\"\n"), [false, true]);
        assert_eq!(excluded("\"X\"\n\"1\" \"rs2\"\n"), [false, false]);
    }

    #[test]
    fn an_x_that_may_be_a_header_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in ["\"X\"\n", "\"X\"\n\"rs2\"\n"] {
            std::fs::write(&file, text).unwrap();
            assert!(Exclusions::read(Some(file.path()), false).is_err(), "{text:?}");
        }
    }

    #[test]
    fn only_names_of_another_kind_than_the_lists_are_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        std::fs::write(&path, "1 5 rs1 A C\n1 6 . A C\n").unwrap();
        let list = VariantList::read_tsv(&path).unwrap();
        let is_accepted = |text: &str| {
            std::fs::write(&path, text).unwrap();
            Exclusions::read(Some(&path), false).unwrap().check_names(&path, &list).is_ok()
        };
        for text in ["", "X", "\"V1\"", "# none in 2026", "rs77", "2:9:A:C", "AX-1\nrs1"] {
            assert!(is_accepted(text), "{text:?}");
        }
        for header in
            [",0\n", "\"V2\"\n", "CHR SNP A1 A2\n", ",1\n", "0,1,2\n", "V1,V2\n", "SNP BP_hg38\n"]
        {
            assert!(is_accepted(header), "{header:?}");
        }
        for text in ["1:5", "1 5", "1_5_A_C", "X\nAX-1", "r\0s\x001\0"] {
            assert!(!is_accepted(text), "{text:?}");
        }
    }
}
