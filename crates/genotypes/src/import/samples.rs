//! Aligns the samples of a site's files, which may differ in order and membership.

use std::collections::HashMap;

use crate::{Dosages, GenotypeFile, InputError, MISSING};

/// The samples that occur in any of the files, in order of first appearance.
pub(super) struct SampleUnion {
    pub ids: Vec<String>,
    /// For each file, its samples' indices in `ids`, or `None` if it has exactly `ids`.
    places: Vec<Option<Vec<u32>>>,
    /// The number of samples that at least one file lacks.
    pub in_some_files: u32,
}

impl SampleUnion {
    pub(super) fn of(files: &[GenotypeFile]) -> Result<Self, InputError> {
        let mut known: HashMap<&str, u32> = HashMap::new();
        let (mut ids, mut appearances, mut places) = (Vec::new(), Vec::new(), Vec::new());
        for file in files {
            let before = ids.len() as u32;
            let mut own = Vec::with_capacity(file.sample_ids().len());
            for id in file.sample_ids() {
                let place = *known.entry(id).or_insert(ids.len() as u32);
                if place as usize == ids.len() {
                    ids.push(id.clone());
                    appearances.push(0);
                }
                appearances[place as usize] += 1;
                own.push(place);
            }
            if before > 0 && own.iter().all(|&place| place >= before) {
                let problem = format!(
                    "has none of the samples of {}; a site's files may split the variants but not the samples, so merge them or fix the IIDs",
                    files[0].paths[0].display()
                );
                return Err(InputError::new(&file.paths[0], problem));
            }
            places.push(own);
        }
        let in_some_files = appearances.iter().filter(|&&count| count < files.len()).count() as u32;
        let differs = |own: &Vec<u32>| own.len() != ids.len() || !own.is_sorted();
        let places = places.into_iter().map(|own| Some(own).filter(differs)).collect();
        Ok(Self { ids, places, in_some_files })
    }

    /// Reorders one file's dosages to match `ids`. Samples that the file lacks become missing.
    pub(super) fn arrange(&self, file: usize, dosages: &mut Dosages) {
        let Some(places) = &self.places[file] else { return };
        match dosages {
            Dosages::Dense { codes, .. } => *codes = self.scatter(places, codes, MISSING),
            Dosages::Float(values) => *values = self.scatter(places, values, f64::NAN),
            Dosages::Sparse { .. } => unreachable!("readers give one value per sample"),
        }
    }

    fn scatter<T: Copy>(&self, places: &[u32], values: &[T], missing: T) -> Vec<T> {
        let mut arranged = vec![missing; self.ids.len()];
        for (&place, &value) in places.iter().zip(values) {
            arranged[place as usize] = value;
        }
        arranged
    }
}
