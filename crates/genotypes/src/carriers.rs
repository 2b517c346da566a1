//! A rare variant's dosages as a list of the samples that are not homozygous REF.

use serde::{Deserialize, Serialize};

use crate::{Dosages, MISSING};

/// The samples whose dosage of one variant is not zero.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Carriers {
    /// Whether no sample has a dosage. Nobody is then listed.
    pub is_absent: bool,
    /// Each such sample's index, in ascending order, and its dosage, which is NaN if it is missing.
    pub listed: Vec<(u32, f64)>,
}

impl Carriers {
    /// Lists the `dosages` that are not zero.
    pub fn of(dosages: &Dosages) -> Self {
        let listed = match dosages {
            Dosages::Sparse { base: MISSING, indices, .. } if indices.is_empty() => {
                return Self { is_absent: true, listed: Vec::new() };
            }
            Dosages::Sparse { base: 0, indices, codes, denominator, .. } => {
                let listed = indices.iter().zip(codes).filter(|it| *it.1 != 0);
                listed
                    .map(|(&at, &code)| (at, crate::dosages::value_of(code, *denominator)))
                    .collect()
            }
            _ => {
                let mut values = Vec::new();
                dosages.to_f64(&mut values);
                (0..).zip(values).filter(|it| it.1 != 0.0).collect()
            }
        };
        Self { is_absent: false, listed }
    }

    /// Returns whether these can be the dosages of a store with this many `samples`.
    pub fn is_possible(&self, samples: usize) -> bool {
        self.listed.is_sorted_by(|a, b| a.0 < b.0)
            && self.listed.last().is_none_or(|it| (it.0 as usize) < samples && !self.is_absent)
            && self.listed.iter().all(|it| it.1.is_nan() || (0.0..=2.0).contains(&it.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_lists_the_same_samples() {
        let sparse = |base, indices, codes| Dosages::Sparse {
            sample_count: 4,
            base,
            indices,
            codes,
            denominator: 2,
        };
        for dosages in [
            Dosages::Float(vec![0.0, 0.5, f64::NAN, 2.0]),
            Dosages::Dense { codes: vec![0, 1, MISSING, 4], denominator: 2 },
            sparse(0, vec![1, 2, 3], vec![1, MISSING, 4]),
            sparse(4, vec![0, 1, 2], vec![0, 1, MISSING]),
        ] {
            let carriers = Carriers::of(&dosages);
            assert_eq!(format!("{:?}", carriers.listed), "[(1, 0.5), (2, NaN), (3, 2.0)]");
            assert!(carriers.is_possible(4) && !carriers.is_possible(3) && !carriers.is_absent);
        }
        assert!(Carriers::of(&sparse(MISSING, vec![], vec![])).is_absent);
    }
}
