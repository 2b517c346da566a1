//! Recognises the people of an earlier release in a new panel, by their genotypes, whatever they are now called.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::Digest;
use cofit_genotypes::{ChromosomeKey, PhasedVariant, chromosome_key};
use serde::{Deserialize, Serialize};

/// The common variants remembered for each chromosome.
const MARKERS: usize = 256;
/// Two people are compared only if they agree on a whole band of this many markers.
const BAND: usize = 32;
/// The share of markers on which two calls of one person agree.
const SAME_PERSON: f64 = 0.95;

/// What the custodian remembers of a release.
#[derive(Serialize, Deserialize)]
pub struct Sketch {
    pub model: Digest,
    people: Vec<String>,
    chromosomes: Vec<ChromosomeSketch>,
}

#[derive(Serialize, Deserialize)]
struct ChromosomeSketch {
    name: String,
    positions: [u32; 2],
    /// Everyone's genotype at the common variants with the lowest keys.
    markers: BTreeMap<Digest, Vec<u8>>,
}

impl Sketch {
    pub fn is_whole(&self) -> bool {
        let mut markers =
            self.chromosomes.iter().flat_map(|chromosome| chromosome.markers.values());
        markers.all(|genotypes| genotypes.len() == self.people.len())
    }
}

pub struct Overlap {
    pub model: Digest,
    pub chromosome: String,
    pub people: usize,
}

pub struct Sketcher<'a> {
    people: &'a [String],
    earlier: &'a [Sketch],
    chromosomes: BTreeMap<ChromosomeKey, ChromosomeSketch>,
    /// This panel's genotypes at the earlier sketches' markers.
    revisited: BTreeMap<Digest, Option<Vec<u8>>>,
}

impl<'a> Sketcher<'a> {
    pub fn new(people: &'a [String], earlier: &'a [Sketch]) -> Self {
        let chromosomes = earlier.iter().flat_map(|sketch| &sketch.chromosomes);
        let revisited = chromosomes
            .flat_map(|chromosome| chromosome.markers.keys())
            .map(|&key| (key, None))
            .collect();
        Self { people, earlier, chromosomes: BTreeMap::new(), revisited }
    }

    pub fn observe(&mut self, PhasedVariant { variant, alleles, .. }: &PhasedVariant) {
        let chromosome = chromosome_key(variant.chromosome);
        // Neither the key nor the genotypes depend on which allele is REF.
        let mut names = [variant.reference, variant.alternate].map(str::to_ascii_uppercase);
        let counted = u8::from(names[0] < names[1]);
        names.sort();
        let key =
            Digest::of("cofit panel marker", &(format!("{chromosome:?}"), variant.position, names));
        let genotypes = || -> Vec<u8> {
            alleles
                .chunks_exact(2)
                .map(|pair| u8::from(pair[0] == counted) + u8::from(pair[1] == counted))
                .collect()
        };
        if let Some(slot) = self.revisited.get_mut(&key) {
            *slot = Some(genotypes());
        }
        let sketch = self.chromosomes.entry(chromosome).or_insert_with(|| ChromosomeSketch {
            name: variant.chromosome.into(),
            positions: [variant.position; 2],
            markers: BTreeMap::new(),
        });
        sketch.positions[1] = variant.position;
        if sketch.markers.len() == MARKERS
            && sketch.markers.last_key_value().is_some_and(|(last, _)| *last < key)
        {
            return;
        }
        let alt = alleles.iter().filter(|&&allele| allele == 1).count();
        if 10 * alt.min(alleles.len() - alt) >= alleles.len() {
            sketch.markers.insert(key, genotypes());
            if sketch.markers.len() > MARKERS {
                sketch.markers.pop_last();
            }
        }
    }

    /// The first earlier release that shares both people and a stretch of the genome with this panel.
    pub fn overlap(&self) -> Option<Overlap> {
        let mut earlier = self
            .earlier
            .iter()
            .flat_map(|sketch| sketch.chromosomes.iter().map(move |old| (sketch, old)));
        earlier.find_map(|(sketch, old)| {
            let new = self.chromosomes.get(&chromosome_key(&old.name))?;
            let shared = old
                .markers
                .iter()
                .filter_map(|(key, old)| Some([old, self.revisited.get(key)?.as_ref()?]));
            let shared: Vec<[&Vec<u8>; 2]> = shared.collect();
            let people = if shared.len() >= BAND {
                same_genotypes(&shared)
            } else if old.positions[0] <= new.positions[1] && new.positions[0] <= old.positions[1] {
                // Too few markers in common, as after a change of genome build: only the names are left to go by.
                let names: BTreeSet<&String> = sketch.people.iter().collect();
                self.people.iter().filter(|name| names.contains(name)).count()
            } else {
                0
            };
            (people > 0).then(|| Overlap {
                model: sketch.model,
                chromosome: new.name.clone(),
                people,
            })
        })
    }

    pub fn finish(self, model: Digest) -> Sketch {
        Sketch {
            model,
            people: self.people.to_vec(),
            chromosomes: self.chromosomes.into_values().collect(),
        }
    }
}

/// How many of the new people (1) match one of the old (0), given both panels' genotypes at each marker.
fn same_genotypes(markers: &[[&Vec<u8>; 2]]) -> usize {
    let mut found = BTreeSet::new();
    for band in markers.chunks_exact(BAND) {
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
                agreeing as f64 >= SAME_PERSON * markers.len() as f64
            };
            if old.get(&word(1, person)).is_some_and(|others| others.iter().any(same)) {
                found.insert(person);
            }
        }
    }
    found.len()
}
