//! Searches what the sites sent for private values, at every offset and inside compressed streams.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::Read;

use cofit_core::defence::PlaintextVector;

use crate::cohort::{SITES, measurements, people, sample_id};
use crate::tap::Sent;

/// A kind of private information that was found in a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Leak {
    SampleId,
    Measurement,
    /// A word of a site's contribution or of a total appears without its mask.
    PlainWord,
    /// A masked word appears twice. Masked words are uniformly random, so its mask was missing or
    /// reused.
    RepeatedWord,
    /// The sites' uploads for one round differ in length, which would reveal something about their
    /// cohorts.
    UploadSize,
}

/// The values to search for.
pub(crate) struct Needles {
    /// The last eight bytes of each encoding of each value, which is too many to match by chance.
    suffixes: HashMap<[u8; 8], Leak>,
    /// The words of contributions and totals that could not appear by chance.
    pub words: Vec<u64>,
    /// Every plaintext word. A word such as 0 or 12 may appear in any message except an upload.
    limbs: HashSet<u64>,
}

impl Needles {
    pub(crate) fn new(plain: &[PlaintextVector]) -> Self {
        let (mut suffixes, words) = (HashMap::new(), distinctive_words(plain));
        let mut seek =
            |leak, bytes: &[u8]| suffixes.extend(bytes.last_chunk().map(|&suffix| (suffix, leak)));
        for (site, person) in SITES.iter().flat_map(|site| people(site).map(move |p| (site, p))) {
            seek(Leak::SampleId, sample_id(site, person).as_bytes());
            let [row, next_row] = [person, person + 1].map(|person| measurements(site, person));
            for (column, text) in row.iter().enumerate() {
                let neighbours = [&next_row[column], &row[(column + 1) % row.len()]];
                encodings(text, neighbours).iter().for_each(|bytes| seek(Leak::Measurement, bytes));
            }
        }
        for bytes in words.iter().flat_map(|&word| as_integer(word)) {
            seek(Leak::PlainWord, &bytes);
        }
        Self {
            suffixes,
            words,
            limbs: plain.iter().flat_map(|vector| vector.limbs.clone()).collect(),
        }
    }
}

fn as_integer(word: u64) -> [Vec<u8>; 4] {
    let varints = [postcard::to_stdvec(&word), postcard::to_stdvec(&(word as i64))];
    let [unsigned, signed] = varints.map(Result::unwrap);
    [word.to_le_bytes().into(), word.to_be_bytes().into(), unsigned, signed]
}

/// Encodes a measurement as text, as an `f64` and in fixed point. The four bytes of an `f32` would
/// match by chance, so that form is paired with its neighbour in the column or the row.
fn encodings(text: &str, neighbours: [&String; 2]) -> Vec<Vec<u8>> {
    let value: f64 = text.parse().unwrap();
    let single = |text: &str| text.parse::<f32>().unwrap().to_le_bytes();
    let scaled = (40..=56).map(|bits| (value * 2f64.powi(bits)).round() as u64);
    // The sums of reals keep the fraction in a limb of its own.
    let integers = scaled.chain([value.to_bits(), (value.fract() * 2f64.powi(64)) as u64]);
    let mut all: Vec<_> = integers.filter(|&word| is_varied(word)).flat_map(as_integer).collect();
    all.extend(neighbours.map(|next| [single(text), single(next)].concat()));
    all.push(text.as_bytes()[..8].into());
    all
}

/// Returns whether a word has enough distinct bytes to be searched for. Packed flags such as
/// 0x0101010101010100 do not, since any table of flags contains them.
fn is_varied(word: u64) -> bool {
    let bytes = word.to_le_bytes().into_iter().filter(|byte| !matches!(byte, 0 | 255));
    bytes.collect::<BTreeSet<_>>().len() >= 6
}

/// Returns the plaintext words to search for. A word that only one site fills is left out, because
/// that is how sites gather the digests and messages that they then sign in public.
fn distinctive_words(plain: &[PlaintextVector]) -> Vec<u64> {
    let mut by_place = BTreeMap::<_, Vec<u64>>::new();
    for vector in plain {
        for (at, &limb) in vector.limbs.iter().enumerate().filter(|(_, limb)| **limb != 0) {
            by_place.entry((vector.header, at)).or_default().push(limb);
        }
    }
    let summed = by_place.into_values().filter(|words| words.iter().any(|word| *word != words[0]));
    summed.flatten().filter(|&word| is_varied(word)).collect()
}

/// Decompresses every zstd or gzip stream that starts anywhere in `bytes`, as far as it is valid.
pub(crate) fn decompressed(bytes: &[u8]) -> Vec<Vec<u8>> {
    let decompress = |at: usize| {
        let (compressed, mut plain) = (&bytes[at..], Vec::new());
        let _ = match compressed {
            [0x28, 0xb5, 0x2f, 0xfd, ..] => {
                zstd::Decoder::new(compressed).unwrap().single_frame().read_to_end(&mut plain)
            }
            [0x1f, 0x8b, 8, ..] => flate2::read::GzDecoder::new(compressed).read_to_end(&mut plain),
            _ => return None,
        };
        Some(plain).filter(|plain| !plain.is_empty())
    };
    (0..bytes.len()).filter_map(decompress).collect()
}

/// Returns the masked words of all uploads.
pub(crate) fn limbs(sent: &[Sent]) -> Vec<u64> {
    let mut limbs = Vec::new();
    for (.., masked) in sent.iter().filter_map(Sent::upload) {
        limbs.extend(masked.bytes().as_chunks().0.iter().map(|&limb| u64::from_le_bytes(limb)));
    }
    limbs
}

/// Returns the kinds of leak that the messages contain.
pub(crate) fn leaks(sent: &[Sent], needles: &Needles) -> BTreeSet<Leak> {
    let (mut leaks, mut sizes) = (BTreeSet::new(), BTreeMap::new());
    for one in sent {
        for bytes in decompressed(&one.bytes).iter().chain([&one.bytes]) {
            leaks.extend(bytes.windows(8).filter_map(|window| needles.suffixes.get(window)));
        }
        if let Some((ticket, round, _)) = one.upload()
            && *sizes.entry((ticket, round)).or_insert(one.bytes.len()) != one.bytes.len()
        {
            leaks.insert(Leak::UploadSize);
        }
    }
    let mut seen = HashSet::new();
    for limb in limbs(sent) {
        leaks.extend(needles.limbs.contains(&limb).then_some(Leak::PlainWord));
        leaks.extend((!seen.insert(limb)).then_some(Leak::RepeatedWord));
    }
    leaks
}
