//! Reads REGENIE's files of annotations, sets, masks and frequencies, which name variants as `CHR:POS:REF:ALT`.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};

use crate::{InputError, TextLines, Variant, chromosome_key};

/// The most classes that the masks may name, which is REGENIE's limit.
const MAX_CLASSES: usize = 63;
/// The most definitions of masks, each of which costs a gene up to three fits. It is a choice.
const MAX_DEFINITIONS: usize = 32;

/// The four files that define a consortium's genes.
pub struct GeneFiles {
    /// Lines of a variant, a gene and a class.
    pub annotations: PathBuf,
    /// Lines of a gene, its chromosome, its position, and its variants with commas.
    pub sets: PathBuf,
    /// Lines of a mask's name, and its classes with commas.
    pub masks: PathBuf,
    /// Lines of a variant, and the frequency of its ALT in a public database.
    pub frequencies: PathBuf,
}

/// A hash of a trimmed variant, whatever the spelling of its chromosome and bases. Among a hundred million, two
/// share one with a chance of 3e-4, which puts one variant in another's class.
pub(super) fn key(variant: &Variant) -> u64 {
    let variant = variant.trimmed();
    let place = (chromosome_key(variant.chromosome), variant.position);
    BuildHasherDefault::<DefaultHasher>::new().hash_one((place, variant.alleles_key()))
}

/// Calls `take` with the words of each line that has any. It fails unless there is such a line, and each has at
/// least the `columns`.
fn for_each_line(
    path: &Path,
    columns: &[&str],
    mut take: impl FnMut(&[&str]) -> Result<(), String>,
) -> Result<(), InputError> {
    let (mut lines, mut is_empty) = (TextLines::open(path)?, true);
    let form = || format!("{}, with spaces or tabs between them and no header", columns.join(", "));
    while lines.advance()? {
        let words = lines.line().split_whitespace().map(|word| word.trim_matches('"'));
        let words = Vec::from_iter(words);
        if words.first().is_none_or(|word| word.starts_with('#')) {
            continue;
        } else if words.len() < columns.len() {
            return Err(lines.error(format!("it has too few columns; write {}", form())));
        }
        is_empty = false;
        take(&words).map_err(|problem| lines.error(problem))?;
    }
    if is_empty {
        Err(InputError::new(path, format!("it is empty; write lines of {}", form())))
    } else {
        Ok(())
    }
}

fn variant(name: &str) -> Result<Variant<'_>, String> {
    let is_allele = |it: &str| {
        it.starts_with('<')
            || !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphabetic() || it == b'*')
    };
    let named = Variant::from_name(name)
        .filter(|it| is_allele(it.reference) && is_allele(it.alternate) && !it.is_pool());
    named.ok_or_else(|| format!("{name:.60} is no variant; write CHR:POS:REF:ALT, and no header"))
}

/// Checks a name that becomes part of a variant's ID, and so of tables that spreadsheets open.
fn check_name(what: &str, name: &str) -> Result<(), String> {
    let is_plain =
        name.len() <= 100 && !name.contains(|it: char| it.is_control() || ",\"".contains(it));
    match is_plain && name.starts_with(char::is_alphanumeric) {
        true => Ok(()),
        false => Err(format!(
            "{name:.60} cannot be the name of a {what}; start with a letter or a digit, and use up to 100 \
             characters without commas or quotes"
        )),
    }
}

/// Adds a definition of masks to `definitions`, and its new classes to `classes`.
pub(super) fn define(
    (classes, definitions): (&mut Vec<String>, &mut Vec<(String, Vec<u8>)>),
    words: &[&str],
) -> Result<(), String> {
    let &[name, named] = words else {
        return Err(
            "write a mask's name, and its classes with commas but no spaces between them".into()
        );
    };
    check_name("mask", name)?;
    let mut places = Vec::new();
    for class in named.split(',').filter(|class| !class.is_empty()) {
        check_name("class", class)?;
        let place = classes.iter().position(|it| it == class).unwrap_or(classes.len());
        classes.extend((place == classes.len()).then(|| class.into()));
        places.push(place as u8);
    }
    if definitions.iter().any(|it| it.0 == name) {
        return Err(format!("the mask {name} is defined twice; remove one"));
    } else if places.is_empty()
        || classes.len() > MAX_CLASSES
        || definitions.len() == MAX_DEFINITIONS
    {
        return Err(format!(
            "use up to {MAX_DEFINITIONS} masks of 1 to {MAX_CLASSES} classes in all"
        ));
    }
    definitions.push((name.into(), places));
    Ok(())
}

/// Reads the classes, and the definitions of masks.
pub(super) fn read_masks(path: &Path) -> Result<super::GeneTable, InputError> {
    let mut table = super::GeneTable::default();
    for_each_line(path, &["a mask", "its classes"], |words| {
        define((&mut table.classes, &mut table.definitions), words)
    })?;
    Ok(table)
}

/// The lines of a list of sets.
#[derive(Default)]
pub(super) struct Sets {
    /// Each gene's name, chromosome and position.
    pub genes: Vec<(String, String, u32)>,
    numbers: HashMap<String, u32>,
    /// The [`key`] of each variant, plus the number of a gene that has it.
    members: HashSet<u64>,
}

impl Sets {
    pub(super) fn read(path: &Path) -> Result<Self, InputError> {
        let mut sets = Self::default();
        for_each_line(
            path,
            &["a gene", "its chromosome", "its position", "its variants"],
            |words| {
                let &[gene, chromosome, position, variants] = words else {
                    return Err("put commas but no spaces between a gene's variants".into());
                };
                check_name("gene", gene)?;
                let whole = position.parse().ok().filter(|&position| position > 0);
                let position = whole.ok_or_else(|| {
                    format!("{position:.60} is no position; write a whole number, and no header")
                })?;
                let number = sets.genes.len() as u32;
                if sets.numbers.insert(gene.into(), number).is_some() {
                    return Err(format!("the gene {gene} has two lines; join them, or rename one"));
                }
                for name in variants.split(',').filter(|name| !name.is_empty()) {
                    let variant = variant(name)?;
                    if chromosome_key(variant.chromosome) != chromosome_key(chromosome) {
                        return Err(format!(
                            "{variant} is not on the chromosome of {gene}; correct one of them"
                        ));
                    }
                    sets.members.insert(key(&variant).wrapping_add(number.into()));
                }
                sets.genes.push((gene.into(), chromosome.into(), position));
                Ok(())
            },
        )?;
        Ok(sets)
    }

    /// Returns the number of `gene`, if its set has the variant with this [`key`].
    pub(super) fn gene_of(&self, key: u64, gene: &str) -> Option<u32> {
        self.numbers
            .get(gene)
            .copied()
            .filter(|&it| self.members.contains(&key.wrapping_add(it.into())))
    }
}

/// Calls `take` with each line's variant, gene and class. A fourth column that is no number makes the third a domain,
/// and further numbers are weights. Neither is used.
pub(super) fn for_each_annotation(
    path: &Path,
    mut take: impl FnMut(Variant, &str, &str),
) -> Result<(), InputError> {
    for_each_line(path, &["a variant", "its gene", "its class"], |words| {
        let class = words.get(3).filter(|word| word.parse::<f64>().is_err() && **word != "NA");
        variant(words[0]).map(|variant| take(variant, words[1], class.unwrap_or(&words[2])))
    })
}

/// Calls `take` with each line's variant and frequency.
pub(super) fn for_each_frequency(
    path: &Path,
    mut take: impl FnMut(Variant, f64),
) -> Result<(), InputError> {
    for_each_line(path, &["a variant", "its frequency"], |words| {
        let (variant, text) = (variant(words[0])?, words[1]);
        let frequency = text.parse::<f64>().ok().filter(|it| (0.0..=1.0).contains(it));
        let frequency = frequency
            .ok_or_else(|| format!("{text:.60} is no frequency; write a number from 0 to 1"))?;
        take(variant, frequency);
        Ok(())
    })
}
