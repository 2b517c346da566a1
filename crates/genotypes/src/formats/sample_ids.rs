//! Collects the ids of a file's samples.

use std::collections::{HashMap, HashSet};

use cofit_core::people::Matches;

use super::Sex;
use crate::error::ParseError;

/// The number of places at which two files must have the same numeric id for that not to be chance.
const MIN_SAME_NUMBERS: usize = 4;

/// A file's IIDs and FIDs, in the order of its samples. No two samples have both in common.
///
/// Its errors give positions in the file instead of the ids, because they may be read outside the
/// site.
#[derive(Default)]
pub(super) struct SampleIds {
    pub ids: Vec<String>,
    /// Each sample's FID, which is empty if the file gives none.
    pub family_ids: Vec<String>,
    /// Each sample's sex, if a sidecar file lists the samples. It is empty otherwise.
    pub sexes: Vec<Option<Sex>>,
    places: HashMap<(String, String), u64>,
}

impl SampleIds {
    /// Limits the memory that a malformed file can take. It is far above the size of any cohort.
    const MAX_SAMPLES: usize = 1 << 26;

    /// Adds a sample. `unit` and `place` say where the file has it, such as "line" and 7.
    pub(super) fn push(
        &mut self,
        [family, id]: [&str; 2],
        unit: &str,
        place: u64,
    ) -> Result<(), ParseError> {
        if let Some(first) = self.places.insert((family.into(), id.into()), place) {
            return Err(ParseError(format!(
                "duplicate sample id at {unit} {first} and {unit} {place}; give each sample its own IID"
            )));
        } else if self.ids.len() == Self::MAX_SAMPLES {
            return Err(ParseError::damaged("there are too many samples"));
        }
        self.ids.push(id.into());
        self.family_ids.push(family.into());
        Ok(())
    }

    /// Says how a genotype file's own `names` contradict these samples, if they do. The words fit
    /// between the two files' paths.
    ///
    /// A name may be the IID, FID_IID, or the FID if no two samples share one. Names that are all
    /// unrelated, as after anonymisation, are no contradiction. Nor is a negative number, which UK
    /// Biobank gives to those who have withdrawn.
    pub(super) fn contradiction_in(&self, names: &[String]) -> Option<String> {
        let has_own_fids = HashSet::<_>::from_iter(&self.family_ids).len() == self.ids.len();
        let people = self.family_ids.iter().zip(&self.ids).map(|(family, id)| (&**family, &**id));
        let by_fid = self.family_ids.iter().filter(|_| has_own_fids).map(|family| ("", &**family));
        let found = [Vec::from_iter(people), by_fid.collect()]
            .map(|people| Matches::new(&people, names, &[]).lines);
        let is_withdrawn = |id: &String| id.parse::<i64>().is_ok_and(|number| number < 0);
        let places = (0..names.len().min(self.ids.len()))
            .filter(|&place| !is_withdrawn(&names[place]) && !is_withdrawn(&self.ids[place]));
        let (same, others): (Vec<_>, Vec<_>) = places.partition(|&place| {
            names[place] == self.ids[place] || found.iter().any(|lines| lines[place] == Some(place))
        });
        let is_known = |&&place: &&usize| found.iter().any(|lines| lines[place].is_some());
        let (first, moved) = (others.first()? + 1, others.iter().filter(is_known).count());
        if moved > 0 && 2 * (same.len() + moved) > names.len() {
            return Some("has its samples in another order than".into());
        }
        // Running numbers can be some of the real ids by chance, but other names cannot.
        let is_text = |&&place: &&usize| names[place].contains(char::is_alphabetic);
        let shares_text = same.iter().chain(&others).filter(is_known).any(|place| is_text(&place));
        (shares_text || same.len() >= MIN_SAME_NUMBERS).then(|| {
            format!("gives {} of its samples, such as sample {first}, other ids than", others.len())
        })
    }
}
