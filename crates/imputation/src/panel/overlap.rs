//! Detects whether a panel shares people with an earlier release, which would allow a differencing
//! attack.
//!
//! People are matched by their genotypes, so renaming them or their chromosomes changes nothing. Markers are sampled by
//! the lowest hashes (a bottom-k sample), and candidate pairs are found by banding, as in
//! locality-sensitive hashing.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::Digest;
use cofit_genotypes::{ChromosomeKey, PhasedVariant, chromosome_key};
use serde::{Deserialize, Serialize};

/// The number of common variants whose genotypes are recorded for each chromosome.
const MAX_MARKERS_PER_CHROMOSOME: usize = 256;
/// Two people are compared only if they agree on a whole band of this many markers. At two bits
/// each, a band fills a `u64`.
const MARKERS_PER_BAND: usize = 32;
/// The share of markers on which two samples must agree to count as one person. It allows for
/// genotyping errors.
const MIN_SAME_PERSON_CONCORDANCE: f64 = 0.95;

/// The minor allele frequency, in percent, from which a variant is also looked up under the names of
/// other chromosomes. Recorded markers had at least 10%.
const MIN_RENAMED_MARKER_PERCENT: usize = 2;

/// The number of shared markers from which two chromosomes may be one under two names. Different
/// chromosomes share fewer than one by chance, on average.
const MIN_MARKERS_OF_RENAMED_CHROMOSOME: usize = 8;

/// The release log's record of one model's panel: its sample names, and their genotypes at some
/// markers.
#[derive(Serialize, Deserialize)]
pub(super) struct PanelFingerprint {
    pub model: Digest,
    people: Vec<String>,
    chromosomes: Vec<ChromosomeFingerprint>,
}

#[derive(Serialize, Deserialize)]
struct ChromosomeFingerprint {
    name: String,
    positions: [u32; 2],
    /// Every person's genotype at the common variants with the lowest hashes.
    markers: BTreeMap<Digest, Vec<u8>>,
}

impl PanelFingerprint {
    pub(super) fn is_consistent(&self) -> bool {
        let mut markers =
            self.chromosomes.iter().flat_map(|chromosome| chromosome.markers.values());
        markers.all(|genotypes| genotypes.len() == self.people.len())
    }
}

/// The people that a new panel shares, or may share, with an earlier model, on one chromosome.
pub(super) struct Overlap {
    pub model: Digest,
    pub chromosome: String,
    /// How many they are, or `None` if the panels share too few markers to tell.
    pub people: Option<usize>,
}

/// Computes a panel's fingerprint as its variants are read, and compares it with earlier ones.
pub(super) struct FingerprintBuilder<'a> {
    people: &'a [String],
    earlier: &'a [PanelFingerprint],
    chromosomes: BTreeMap<ChromosomeKey, ChromosomeFingerprint>,
    /// The earlier fingerprints' chromosomes, each with the hashes of its markers.
    recorded: BTreeMap<ChromosomeKey, BTreeSet<Digest>>,
    /// This panel's genotypes at those markers, by its own chromosome, which may have another name.
    revisited: BTreeMap<ChromosomeKey, BTreeMap<Digest, Vec<u8>>>,
}

impl<'a> FingerprintBuilder<'a> {
    pub(super) fn new(people: &'a [String], earlier: &'a [PanelFingerprint]) -> Self {
        let mut recorded: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for old in earlier.iter().flat_map(|fingerprint| &fingerprint.chromosomes) {
            recorded.entry(chromosome_key(&old.name)).or_default().extend(old.markers.keys());
        }
        Self { people, earlier, chromosomes: BTreeMap::new(), recorded, revisited: BTreeMap::new() }
    }

    pub(super) fn observe(&mut self, PhasedVariant { variant, alleles, .. }: &PhasedVariant) {
        let chromosome = chromosome_key(variant.chromosome);
        // Neither the key nor the genotypes depend on which allele is REF.
        let mut names = [variant.reference, variant.alternate].map(str::to_ascii_uppercase);
        let counted = u8::from(names[0] < names[1]);
        names.sort();
        let key_on = |chromosome: &ChromosomeKey| {
            Digest::of("cofit panel marker", &(format!("{chromosome:?}"), variant.position, &names))
        };
        let key = key_on(&chromosome);
        let alt = alleles.iter().filter(|&&allele| allele == 1).count();
        let minor = alt.min(alleles.len() - alt);
        let genotypes = || -> Vec<u8> {
            alleles
                .chunks_exact(2)
                .map(|pair| u8::from(pair[0] == counted) + u8::from(pair[1] == counted))
                .collect()
        };
        // A marker's hash includes its chromosome's name, so each earlier name is tried. Under
        // another name that is done only for variants that are still common, to save time.
        let is_common = 100 * minor >= MIN_RENAMED_MARKER_PERCENT * alleles.len();
        for (old, markers) in
            self.recorded.iter().filter(|(old, _)| is_common || **old == chromosome)
        {
            if let Some(&marker) = markers.get(&key_on(old)) {
                self.revisited.entry(chromosome.clone()).or_default().insert(marker, genotypes());
            }
        }
        let fingerprint =
            self.chromosomes.entry(chromosome).or_insert_with(|| ChromosomeFingerprint {
                name: variant.chromosome.into(),
                positions: [variant.position; 2],
                markers: BTreeMap::new(),
            });
        fingerprint.positions[1] = variant.position;
        if fingerprint.markers.len() == MAX_MARKERS_PER_CHROMOSOME
            && fingerprint.markers.last_key_value().is_some_and(|(last, _)| *last < key)
        {
            return;
        }
        if 10 * minor >= alleles.len() {
            fingerprint.markers.insert(key, genotypes());
            if fingerprint.markers.len() > MAX_MARKERS_PER_CHROMOSOME {
                fingerprint.markers.pop_last();
            }
        }
    }

    /// Finds the first earlier release that shares both people and a region of the genome with this
    /// panel, or for which that cannot be ruled out.
    pub(super) fn overlap(&self) -> Option<Overlap> {
        let earlier = self.earlier.iter().flat_map(|fingerprint| {
            fingerprint.chromosomes.iter().map(move |old| (fingerprint, old))
        });
        let mut pairs = earlier.flat_map(|old| self.chromosomes.iter().map(move |new| (old, new)));
        pairs.find_map(|((fingerprint, old), (chromosome, new))| {
            let revisited = self.revisited.get(chromosome);
            let shared =
                old.markers.iter().filter_map(|(key, old)| Some([old, revisited?.get(key)?]));
            let shared: Vec<[&Vec<u8>; 2]> = shared.collect();
            let people = (shared.len() >= MARKERS_PER_BAND).then(|| same_genotypes(&shared));
            // Other sample names and other positions rule nothing out, since both can be changed.
            let may_be_same = *chromosome == chromosome_key(&old.name)
                || shared.len() >= MIN_MARKERS_OF_RENAMED_CHROMOSOME;
            people.map_or(may_be_same, |people| people > 0).then(|| Overlap {
                model: fingerprint.model,
                chromosome: new.name.clone(),
                people,
            })
        })
    }

    pub(super) fn finish(self, model: Digest) -> PanelFingerprint {
        PanelFingerprint {
            model,
            people: self.people.to_vec(),
            chromosomes: self.chromosomes.into_values().collect(),
        }
    }
}

/// Counts the new panel's people who match someone in the old one. Each marker is `[old, new]`
/// genotypes.
fn same_genotypes(markers: &[[&Vec<u8>; 2]]) -> usize {
    let mut found = BTreeSet::new();
    for band in markers.chunks_exact(MARKERS_PER_BAND) {
        let word = |side: usize, person: usize| {
            band.iter().fold(0, |word, m| word << 2 | u64::from(m[side][person]))
        };
        let mut old: BTreeMap<u64, Vec<usize>> = BTreeMap::new();
        for person in 0..band[0][0].len() {
            old.entry(word(0, person)).or_default().push(person);
        }
        for person in 0..band[0][1].len() {
            let same = |&other: &usize| {
                let agreeing =
                    markers.iter().filter(|[old, new]| old[other] == new[person]).count();
                agreeing as f64 >= MIN_SAME_PERSON_CONCORDANCE * markers.len() as f64
            };
            if old.get(&word(1, person)).is_some_and(|others| others.iter().any(same)) {
                found.insert(person);
            }
        }
    }
    found.len()
}
