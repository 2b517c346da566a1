//! Finds, within one site, the few earlier columns that add up to a new one.
//!
//! Each column is folded into a fixed number of buckets, with random signs. Linear relations
//! survive that exactly, and lengths roughly, so thousands of columns can be solved for at once.
//! Sketches never leave the site.

use std::collections::BTreeSet;

use cofit_core::Digest;

use super::kernels::dot;

const BUCKETS: usize = 4608;
/// Beyond this nearly anything would be a combination. It is 2,048 unrelated scans, in 220 MB.
const MAX_RANK: usize = 4096;
/// A column counts as part of a relation if it has this much of the new column's length.
const MIN_WEIGHT: f64 = 0.01;

pub(crate) struct Sketch {
    /// Of unit length, or zero.
    buckets: Vec<f64>,
    squared_length: f64,
    /// Its coordinates along the orthonormalised sketches before it: a row of Cholesky's factor.
    coordinates: Vec<f64>,
}

impl Sketch {
    pub fn new(people: &[u32], value: impl Fn(u32) -> f64) -> Self {
        let mut buckets = vec![0.0; BUCKETS];
        for &place in people {
            let hash = (u64::from(place) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let hash = (hash ^ hash >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let sign = 1.0 - (hash >> 30 & 2) as f64;
            buckets[((hash >> 32) as usize * BUCKETS) >> 32] += sign * value(place);
        }
        let squared_length = dot(&buckets, &buckets);
        let factor = if squared_length > 0.0 { squared_length.sqrt().recip() } else { 0.0 };
        buckets.iter_mut().for_each(|bucket| *bucket *= factor);
        Self { buckets, squared_length, coordinates: Vec::new() }
    }

    fn project_on(&mut self, earlier: &Sketch) {
        let (&own, before) = earlier.coordinates.split_last().expect("it ends in its own length");
        let product = dot(&earlier.buckets, &self.buckets) - dot(before, &self.coordinates);
        self.coordinates.push(product / own);
    }

    /// The part of its squared length that the earlier sketches do not explain.
    fn unexplained(&self) -> f64 {
        f64::from(self.squared_length > 0.0) - dot(&self.coordinates, &self.coordinates)
    }
}

#[derive(Default)]
pub(crate) struct Sketches {
    independent: Vec<(Digest, Sketch)>,
    owners: BTreeSet<Digest>,
}

impl Sketches {
    pub fn has(&self, owner: &Digest) -> bool {
        self.owners.contains(owner)
    }

    pub fn rank(&self) -> usize {
        self.independent.len()
    }

    pub fn is_full(&self) -> bool {
        self.rank() >= MAX_RANK
    }

    /// Takes many at a time, so that the earlier sketches are read from memory once for all.
    pub fn absorb(&mut self, mut batch: Vec<(Digest, Sketch)>) {
        let before = self.rank();
        for (_, earlier) in &self.independent {
            batch.iter_mut().for_each(|(_, sketch)| sketch.project_on(earlier));
        }
        for (owner, mut sketch) in batch {
            self.independent[before..].iter().for_each(|(_, earlier)| sketch.project_on(earlier));
            if sketch.unexplained() > 1e-9 {
                sketch.coordinates.push(sketch.unexplained().sqrt());
                self.independent.push((owner, sketch));
            }
            self.owners.insert(owner);
        }
    }

    /// The owners of the columns that add up to this one, to within `slack` of its squared length.
    pub fn explain(&self, mut sketch: Sketch, slack: f64) -> Option<Vec<Digest>> {
        self.independent.iter().for_each(|(_, earlier)| sketch.project_on(earlier));
        if sketch.unexplained() > slack {
            return None;
        }
        let mut left = sketch.coordinates;
        let mut owners = Vec::new();
        for (i, (owner, earlier)) in self.independent.iter().enumerate().rev() {
            let weight = left[i] / earlier.coordinates[i];
            left.iter_mut().zip(&earlier.coordinates).for_each(|(x, along)| *x -= weight * along);
            if weight.abs() >= MIN_WEIGHT {
                owners.push(*owner);
            }
        }
        Some(owners)
    }
}
