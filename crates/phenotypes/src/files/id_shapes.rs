//! Recognises a word that no sample has as its id, but that is written like the site's ids.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{DefaultHasher, Hasher};

/// The fewest characters of a shape that is recognised. Shorter ones are those of ordinary words and numbers.
const MIN_SHAPE_CHARS: usize = 4;
/// The fewest characters of a shape that is also recognised with a mistake. A year has fewer.
const MIN_MISTYPED_CHARS: usize = 6;
/// The fewest digits by which an id is recognised whatever its letters are.
const MIN_TELLING_DIGITS: usize = 4;

/// The shapes of a site's ids. An id's shape is the id in lower case, with a zero for each digit.
pub(super) struct IdShapes {
    shapes: HashSet<Vec<char>>,
    /// Every character that a shape has.
    alphabet: BTreeSet<char>,
    max_chars: usize,
    /// Whether an id reads as a date.
    has_dates: bool,
    /// The number of ids that are alike but for their letters, by a hash of the rest.
    by_digits: HashMap<u64, u32>,
}

fn shape(id: &str) -> Vec<char> {
    id.chars().map(|c| if c.is_ascii_digit() { '0' } else { c.to_ascii_lowercase() }).collect()
}

/// Returns a hash of an id's digits and of the places of its letters, if it is long enough to be known by those.
fn without_letters(id: &str) -> Option<u64> {
    let mut hasher = DefaultHasher::new();
    id.chars().for_each(|c| hasher.write_u32(if c.is_alphabetic() { 'a' } else { c }.into()));
    let digits = id.bytes().filter(u8::is_ascii_digit).count();
    (digits >= MIN_TELLING_DIGITS && id.len() >= MIN_MISTYPED_CHARS).then(|| hasher.finish())
}

/// Returns whether `word` reads as a day of this century, as `20270110` does.
fn is_date(word: &str) -> bool {
    let parts = word.parse::<u32>().map(|it| (it / 10_000, it / 100 % 100, it % 100));
    word.len() == 8 && matches!(parts, Ok((2000..2100, 1..=12, 1..=31)))
}

impl IdShapes {
    pub(super) fn new<'a>(ids: impl Iterator<Item = &'a str> + Clone) -> Self {
        let has_dates = ids.clone().any(is_date);
        let mut by_digits = HashMap::new();
        ids.clone()
            .filter_map(without_letters)
            .for_each(|it| *by_digits.entry(it).or_default() += 1);
        let shapes = HashSet::from_iter(ids.map(shape).filter(|it| it.len() >= MIN_SHAPE_CHARS));
        let alphabet = shapes.iter().flatten().copied().collect();
        let max_chars = shapes.iter().map(Vec::len).max().unwrap_or(0);
        Self { shapes, alphabet, max_chars, has_dates, by_digits }
    }

    /// Returns whether `word` has other letters in place of those of some id, unless that is only the id `beside` it.
    pub(super) fn has_digits_of_id(&self, word: &str, beside: &str) -> bool {
        let own = without_letters(word);
        let ids = own.and_then(|it| self.by_digits.get(&it));
        ids.is_some_and(|&ids| ids > u32::from(own == without_letters(beside)))
    }

    /// Returns whether `word` reads as a date, which no id does.
    pub(super) fn is_only_date(&self, word: &str) -> bool {
        is_date(word) && !self.has_dates
    }

    /// Returns whether `word` differs from an id only in its digits and in the case of its letters.
    pub(super) fn has(&self, word: &str) -> bool {
        self.shapes.contains(&shape(word))
    }

    /// Does what [`Self::has`] does, but allows one character to be added, left out, changed or exchanged with
    /// the next.
    pub(super) fn is_near(&self, word: &str) -> bool {
        let word = shape(word);
        let has_with = |at: usize, removed: usize, added: &[char]| {
            let Some(rest) = word.get(at + removed..) else { return false };
            let edited = [&word[..at], added, rest].concat();
            edited.len() >= MIN_MISTYPED_CHARS && self.shapes.contains(&edited)
        };
        let is_mistyped_at = |at: usize| {
            has_with(at, 1, &[])
                || word.get(at..at + 2).is_some_and(|two| has_with(at, 2, &[two[1], two[0]]))
                || self.alphabet.iter().any(|&c| has_with(at, 0, &[c]) || has_with(at, 1, &[c]))
        };
        self.shapes.contains(&word)
            || (MIN_MISTYPED_CHARS - 1..=self.max_chars + 1).contains(&word.len())
                && (0..=word.len()).any(is_mistyped_at)
    }
}
