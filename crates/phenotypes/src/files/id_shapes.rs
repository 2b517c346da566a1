//! Recognises a word that no sample has as its id, but that is written like the site's ids.

use std::collections::{BTreeSet, HashSet};

/// The fewest characters of a shape that is recognised. Shorter ones are those of ordinary words and numbers.
const MIN_SHAPE_CHARS: usize = 4;
/// The fewest characters of a shape that is also recognised with a mistake. A year has fewer.
const MIN_MISTYPED_CHARS: usize = 6;

/// The shapes of a site's ids. An id's shape is the id in lower case, with a zero for each digit.
pub(super) struct IdShapes {
    shapes: HashSet<Vec<char>>,
    /// Every character that a shape has.
    alphabet: BTreeSet<char>,
    max_chars: usize,
    /// Whether an id reads as a date.
    has_dates: bool,
}

fn shape(id: &str) -> Vec<char> {
    id.chars().map(|c| if c.is_ascii_digit() { '0' } else { c.to_ascii_lowercase() }).collect()
}

/// Returns whether `word` reads as a day of this century, as `20270110` does.
fn is_date(word: &str) -> bool {
    let parts = word.parse::<u32>().map(|it| (it / 10_000, it / 100 % 100, it % 100));
    word.len() == 8 && matches!(parts, Ok((2000..2100, 1..=12, 1..=31)))
}

impl IdShapes {
    pub(super) fn new<'a>(ids: impl Iterator<Item = &'a str> + Clone) -> Self {
        let has_dates = ids.clone().any(is_date);
        let shapes = HashSet::from_iter(ids.map(shape).filter(|it| it.len() >= MIN_SHAPE_CHARS));
        let alphabet = shapes.iter().flatten().copied().collect();
        let max_chars = shapes.iter().map(Vec::len).max().unwrap_or(0);
        Self { shapes, alphabet, max_chars, has_dates }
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
