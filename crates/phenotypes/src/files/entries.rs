//! Parses the entries of a withdrawal list, and finds the samples that each one names.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap};

use super::GenotypedSamples;
use super::id_shapes::IdShapes;
use crate::table::ids::{as_number, split_id};

/// One line of a withdrawal list.
pub(super) struct ListEntry {
    pub line: usize,
    pub text: String,
    /// Whether a line break follows it.
    pub is_ended: bool,
}

/// Returns the lines that are not blank. Returns `None` if there are control characters, as in a
/// damaged file.
pub(super) fn entries(text: &str) -> Option<Vec<ListEntry>> {
    let lines = (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty());
    let is_text = !text.contains(|c: char| c.is_ascii_control() && !c.is_ascii_whitespace());
    let ended = text.matches('\n').count();
    let entry = |(line, text): (usize, &str)| ListEntry {
        line,
        text: text.into(),
        is_ended: line <= ended,
    };
    is_text.then(|| lines.map(entry).collect())
}

/// Returns whether a line is a comment, a header or a spreadsheet's empty row.
pub(super) fn is_remark(line: &str) -> bool {
    matches!(&fields(&line.to_uppercase())[..], [] | ["IID"] | ["FID", "IID", ..])
}

pub(super) fn fields(entry: &str) -> Vec<&str> {
    let fields = entry.split(|c: char| c.is_whitespace() || ",;\"".contains(c));
    fields.filter(|field| !field.is_empty()).take_while(|field| !field.starts_with('#')).collect()
}

fn is_between_words(c: char) -> bool {
    !c.is_alphanumeric() && !"_-.".contains(c)
}

/// Returns whether an entry that starts with `first` and `second` reads more like two people's ids
/// than like `FID IID`. The two must follow one pattern, and either differ in the case of their
/// letters or be separated as in a list. An IID that extends its FID is common, and does not count.
fn is_like_two_ids(entry: &str, first: &str, second: &str) -> bool {
    let [one, other] = [first, second].map(|id| id.replace(|c: char| c.is_ascii_digit(), ""));
    let is_alike =
        one.eq_ignore_ascii_case(&other) && (!one.is_empty() || first.len() == second.len());
    let is_plain_pair = entry.split_whitespace().take(2).eq([first, second]) && one == other;
    is_alike && !is_plain_pair && first != "0" && !second.starts_with(first)
}

/// The samples that an entry could mean.
#[derive(Default)]
pub(super) struct Named {
    pub samples: BTreeSet<usize>,
    /// Whether a part of the entry may be a mistyped id, and so mean somebody else.
    pub has_unknown_id: bool,
    /// Whether it starts with an FID that the genotypes do not confirm, and that looks like a mistyped IID.
    pub has_unchecked_family: bool,
    /// The samples whose ids may have been appended to it.
    pub mentioned: BTreeSet<usize>,
}

/// One way to read a sample's id as an FID and an IID.
struct IdReading<'a> {
    family: &'a str,
    id: &'a str,
    /// Whether both are parts of the sample's IID.
    is_joined: bool,
}

impl IdReading<'_> {
    /// Returns the FID, unless it only stands for having none.
    fn real_family(&self) -> Option<&str> {
        Some(without_zeros(self.family))
            .filter(|it| !it.is_empty() && *it != without_zeros(self.id))
    }

    /// Returns whether both can be one person. `1_1` and `2_1` cannot, as pedigrees are numbered so.
    fn may_be(&self, other: &Self) -> bool {
        without_zeros(self.id) == without_zeros(other.id)
            && match (self.real_family(), other.real_family()) {
                (Some(_), None) | (None, Some(_)) => !(self.is_joined && other.is_joined),
                (own, theirs) => own == theirs,
            }
    }
}

pub(super) fn without_zeros(id: &str) -> &str {
    as_number(id).unwrap_or(id)
}

/// Finds the samples that an entry names. Where it is in doubt, it errs towards withdrawing.
pub(super) struct SampleIndex<'a> {
    cohort: GenotypedSamples<'a>,
    by_id: HashMap<&'a str, Vec<usize>>,
    /// The samples by the other forms of their IID: as a number, and without the FID of `FID_IID`.
    by_alias: HashMap<&'a str, Vec<usize>>,
    max_id_bytes: usize,
    shapes: OnceCell<IdShapes>,
}

impl<'a> SampleIndex<'a> {
    pub(super) fn new(cohort: GenotypedSamples<'a>) -> Self {
        let max_id_bytes = cohort.samples.iter().map(String::len).max().unwrap_or(0);
        let (by_id, by_alias, shapes) = Default::default();
        let mut index = Self { cohort, by_id, by_alias, max_id_bytes, shapes };
        for (sample, id) in cohort.samples.iter().map(|id| split_id(id, None).1).enumerate() {
            index.by_id.entry(id).or_default().push(sample);
            // A lone 0 is PLINK's FID for no family, and never the IID in `FID_IID`.
            let ends = id.match_indices('_').map(|(at, _)| &id[at + 1..]).filter(|&end| end != "0");
            let numbers = ends.clone().chain([id]).filter_map(as_number);
            for alias in BTreeSet::from_iter(ends.chain(numbers)) {
                index.by_alias.entry(alias).or_default().push(sample);
            }
        }
        index
    }

    /// Returns whom a line withdraws, and whom else it could mean.
    pub(super) fn named_by(&self, line: &str) -> Named {
        if let Some(samples) = self.by_id.get(line) {
            return Named { samples: samples.iter().copied().collect(), ..Named::default() };
        }
        if is_remark(line) {
            let (mentioned, has_unknown_id) = self.mentioned_in(line);
            return Named { mentioned, has_unknown_id, ..Named::default() };
        }
        self.read_entry(line)
    }

    /// Returns whether a sample's id occurs in `text`, or a word that may be a mistyped one.
    pub(super) fn has_id_in(&self, text: &str) -> bool {
        let (samples, has_unknown_id) = self.mentioned_in(text);
        has_unknown_id || !samples.is_empty()
    }

    fn shapes(&self) -> &IdShapes {
        self.shapes.get_or_init(|| IdShapes::new(self.by_id.keys().copied()))
    }

    /// Returns the samples whose id is a word of `text`, or the end of one. An id ends up there if it
    /// is appended to a file that lacks its last line break. Each word counts for its longest id.
    /// Nothing can have been appended between parentheses.
    ///
    /// It also returns whether a word is or ends like an id that no sample has.
    fn mentioned_in(&self, text: &str) -> (BTreeSet<usize>, bool) {
        let is_inside_word = |at: usize| {
            let rest = &text[at..];
            rest.strip_prefix(['_', '-', '.']).unwrap_or(rest).starts_with(char::is_alphanumeric)
        };
        let ends = (1..=text.len()).filter(|&at| text.is_char_boundary(at) && !is_inside_word(at));
        let is_in_parentheses = |at: usize| {
            text[..at].matches(['(', ')']).next_back() == Some("(")
                && text[at..].matches(['(', ')']).next() == Some(")")
        };
        let (mut samples, mut has_unknown_id) = (BTreeSet::new(), false);
        for end in ends.filter(|&at| !is_in_parentheses(at)) {
            let starts = end.saturating_sub(self.max_id_bytes)..end;
            let mut endings = starts.filter_map(|start| text.get(start..end));
            match endings.clone().map(|id| self.with_id(id)).find(|found| !found.is_empty()) {
                Some(found) => samples.extend(found),
                None => {
                    let word = text[..end].rsplit(is_between_words).next().unwrap_or_default();
                    let shapes = self.shapes();
                    has_unknown_id |= !shapes.is_only_date(word)
                        && (shapes.is_near(word)
                            || shapes.has_digits_of_id(word, "")
                            || endings.any(|ending| shapes.has(ending)));
                }
            }
        }
        (samples, has_unknown_id)
    }

    /// Reads an entry as `IID`, as `FID IID` with any notes after it, or else as several ids.
    fn read_entry(&self, entry: &str) -> Named {
        let (fields, mut named) = (fields(entry), Named::default());
        if let [family, id, ..] = fields[..] {
            named.samples.extend(self.with_family(family, id));
        }
        let is_pair = !named.samples.is_empty();
        let is_family_unchecked = named.samples.iter().any(|&one| self.family_of(one) != fields[0]);
        let others = &fields[if is_pair { 2 } else { 0 }..];
        let has_id = |field: &&str| {
            let mut pieces = field.split(is_between_words);
            !self.with_id(field).is_empty() || pieces.any(|piece| !self.with_id(piece).is_empty())
        };
        // A line with two people's ids is a list of ids, of which any may be mistyped.
        let is_list = !is_pair || others.iter().any(has_id);
        let mut is_in_parentheses = false;
        for field in others {
            let samples = self.with_id(field);
            is_in_parentheses |= field.starts_with('(');
            let has_more = field.split_once(')').is_some_and(|(_, rest)| !rest.is_empty());
            let is_note = is_in_parentheses && !has_more && !has_id(field);
            is_in_parentheses &= !field.contains(')');
            named.has_unknown_id |= is_list && samples.is_empty() && !is_note;
            named.samples.extend(samples);
        }
        named.has_unknown_id |= named.samples.is_empty()
            || (is_list && is_in_parentheses)
            || (is_list && is_family_unchecked);
        let mut notes = entry;
        if let (true, &[family, id, ..]) = (is_pair, &fields[..]) {
            named.has_unchecked_family = is_family_unchecked
                && (is_like_two_ids(entry, family, id) || self.may_be_other_id(family, id));
            for field in [family, id] {
                notes = notes.split_once(field).map_or(notes, |(_, rest)| rest);
            }
        }
        let (mentioned, has_unknown_id) = self.mentioned_in(notes);
        Named { mentioned, has_unknown_id: named.has_unknown_id || has_unknown_id, ..named }
    }

    /// Returns whether `family`, which stands before `id`, may instead be another person's mistyped id.
    fn may_be_other_id(&self, family: &str, id: &str) -> bool {
        let is_own = self.by_id.contains_key(&*format!("{family}_{id}"))
            || without_zeros(family) == without_zeros(id)
            || id.starts_with(family);
        !is_own && (self.shapes().is_near(family) || self.shapes().has_digits_of_id(family, id))
    }

    /// Returns the samples whose id is another spelling of this one's, as a number or as `FID_IID`. Two
    /// batches can have one person under both, and either sample can get that person's phenotypes.
    pub(super) fn other_spellings_of(&self, sample: usize) -> BTreeSet<usize> {
        let own = self.readings_of(sample);
        let is_same = |other: &usize| {
            let theirs = self.readings_of(*other);
            theirs[0].id != own[0].id
                && theirs.iter().any(|reading| own.iter().any(|it| it.may_be(reading)))
        };
        let keys = own.iter().flat_map(|reading| [reading.id, without_zeros(reading.id)]);
        let candidates = keys.flat_map(|key| [self.by_id.get(key), self.by_alias.get(key)]);
        candidates.flatten().flatten().copied().filter(is_same).collect()
    }

    /// Returns a sample's id as it is, and then as `FID_IID` for each of its underscores.
    fn readings_of(&self, sample: usize) -> Vec<IdReading<'a>> {
        let (family, id) = split_id(&self.cohort.samples[sample], self.cohort.families.get(sample));
        let split = |(at, _)| IdReading { family: &id[..at], id: &id[at + 1..], is_joined: true };
        let whole = IdReading { family, id, is_joined: false };
        [whole].into_iter().chain(id.match_indices('_').map(split)).collect()
    }

    /// Returns the samples that have exactly these IIDs.
    pub(super) fn with_exact_ids(&self, ids: &BTreeSet<String>) -> Vec<usize> {
        ids.iter().filter_map(|id| self.by_id.get(&**id)).flatten().copied().collect()
    }

    /// Returns the samples with this IID, in any of its forms, or with this `FID_IID`.
    fn with_id(&self, id: &str) -> Vec<usize> {
        let joined = || {
            let pairs = id.match_indices('_').map(|(at, _)| (&id[..at], &id[at + 1..]));
            pairs.flat_map(|(family, id)| self.with_family(family, id)).collect()
        };
        self.with_iid(id).map_or_else(joined, <[_]>::to_vec)
    }

    fn with_iid(&self, id: &str) -> Option<&[usize]> {
        let alias = |id| self.by_alias.get(id);
        self.by_id.get(id).or_else(|| alias(id)).or_else(|| alias(as_number(id)?)).map(|v| &v[..])
    }

    /// Returns the samples that this FID and IID name.
    ///
    /// A sample without an FID is in any family, unless that could be another sample's id.
    fn with_family(&self, family: &str, id: &str) -> Vec<usize> {
        if let Some(samples) = self.by_id.get(&*format!("{family}_{id}")) {
            return samples.clone();
        }
        let namesakes = self.with_iid(id).unwrap_or_default();
        let is_other_id = self.with_iid(family).is_some_and(|others| others != namesakes);
        let is_member = |&sample: &usize| match self.family_of(sample) {
            own if own == family => true,
            "" | "0" => !is_other_id,
            _ => (family == "0" || family == id) && namesakes.len() == 1 && !is_other_id,
        };
        namesakes.iter().copied().filter(is_member).collect()
    }

    fn family_of(&self, sample: usize) -> &str {
        split_id(&self.cohort.samples[sample], self.cohort.families.get(sample)).0
    }
}
