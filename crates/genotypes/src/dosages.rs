//! The in-memory form of one variant's dosages.

/// The code that stands for a missing dosage.
pub const MISSING: u16 = u16::MAX;

/// One variant's dosages of the ALT allele, one for each sample.
///
/// `Dense` and `Sparse` dosages are *quantised*: each is an integer code, and equals code /
/// denominator exactly. The denominator is at most [`Dosages::MAX_DENOMINATOR`], and a code is
/// [`MISSING`] or at most twice the denominator.
#[derive(Clone, Debug, PartialEq)]
pub enum Dosages {
    /// Quantised dosages with a code for every sample.
    Dense {
        /// Each sample's code.
        codes: Vec<u16>,
        /// The code of a dosage of 1.
        denominator: u16,
    },
    /// Quantised dosages in which all samples but those listed have the same code.
    Sparse {
        /// The number of samples, listed or not.
        sample_count: u32,
        /// The code of every sample that is not listed. In dosages decoded from a store it is the
        /// major homozygote, or [`MISSING`] if no sample has a dosage.
        base: u16,
        /// The indices of the listed samples, in ascending order.
        indices: Vec<u32>,
        /// The codes of the listed samples.
        codes: Vec<u16>,
        /// The code of a dosage of 1.
        denominator: u16,
    },
    /// Dosages that 16-bit codes cannot represent exactly. NaN stands for a missing dosage.
    Float(Vec<f64>),
}

impl Default for Dosages {
    fn default() -> Self {
        Self::Dense { codes: Vec::new(), denominator: 1 }
    }
}

impl Dosages {
    /// The same code as the crate's [`MISSING`].
    pub const MISSING: u16 = MISSING;
    /// The largest denominator for which the code of a dosage of 2 is below [`MISSING`].
    pub const MAX_DENOMINATOR: u16 = 32_767;

    /// Returns the number of samples, including those whose dosage is missing.
    pub fn sample_count(&self) -> usize {
        match self {
            Self::Dense { codes, .. } => codes.len(),
            Self::Sparse { sample_count, .. } => *sample_count as usize,
            Self::Float(values) => values.len(),
        }
    }

    /// Returns one sample's dosage, or NaN if it is missing.
    ///
    /// # Panics
    ///
    /// May panic if there is no such sample.
    #[inline]
    pub fn get(&self, sample: usize) -> f64 {
        match self {
            Self::Dense { codes, denominator } => value_of(codes[sample], *denominator),
            Self::Sparse { base, indices, codes, denominator, .. } => {
                let listed = indices.binary_search(&(sample as u32));
                value_of(listed.map_or(*base, |at| codes[at]), *denominator)
            }
            Self::Float(values) => values[sample],
        }
    }

    /// Returns a bit mask of the samples whose dosage is missing.
    ///
    /// Sample `i` has bit `i % 64` of word `i / 64`.
    pub fn missing_mask(&self) -> Vec<u64> {
        fn words<T>(values: &[T], is_missing: impl Fn(&T) -> bool) -> Vec<u64> {
            // The first test runs in vectors, and most words pass it.
            let word = |of: &[T]| match of.iter().fold(false, |any, x| any | is_missing(x)) {
                true => (0..).zip(of).fold(0, |w, (i, x)| w | u64::from(is_missing(x)) << i),
                false => 0,
            };
            values.chunks(64).map(word).collect()
        }
        match self {
            Self::Dense { codes, .. } => words(codes, |&code| code == MISSING),
            Self::Float(values) => words(values, |value| value.is_nan()),
            Self::Sparse { sample_count, base, indices, codes, .. } => {
                let mut all = vec![*base; *sample_count as usize];
                indices.iter().zip(codes).for_each(|(&sample, &code)| all[sample as usize] = code);
                words(&all, |&code| code == MISSING)
            }
        }
    }

    /// Replaces the contents of `values` with one dosage for each sample, NaN where it is missing.
    pub fn to_f64(&self, values: &mut Vec<f64>) {
        values.clear();
        match self {
            Self::Dense { codes, denominator } => {
                values.extend(codes.iter().map(|&code| value_of(code, *denominator)));
            }
            Self::Sparse { sample_count, base, indices, codes, denominator } => {
                values.resize(*sample_count as usize, value_of(*base, *denominator));
                for (&sample, &code) in indices.iter().zip(codes) {
                    values[sample as usize] = value_of(code, *denominator);
                }
            }
            Self::Float(floats) => values.extend_from_slice(floats),
        }
    }

    /// Takes the buffer of codes, with its old contents, so that its memory can be reused.
    pub(crate) fn take_codes(&mut self) -> Vec<u16> {
        match self {
            Self::Dense { codes, .. } | Self::Sparse { codes, .. } => std::mem::take(codes),
            Self::Float(_) => Vec::new(),
        }
    }

    /// Takes the buffer of floats, with its old contents, so that its memory can be reused.
    pub(crate) fn take_values(&mut self) -> Vec<f64> {
        if let Self::Float(values) = self { std::mem::take(values) } else { Vec::new() }
    }

    /// Converts floats to codes, if one of the usual denominators represents all of them exactly.
    pub(crate) fn quantise(values: &[f64]) -> Option<Self> {
        cofit_core::USUAL_DENOMINATORS.into_iter().find_map(|denominator| {
            let mut codes = Vec::with_capacity(values.len());
            for block in values.chunks(256) {
                let mut exact = true;
                codes.extend(block.iter().map(|&value| {
                    let code = (value * f64::from(denominator) + 0.5) as u16;
                    let back = f64::from(code) / f64::from(denominator);
                    exact &= value.is_nan() | ((back == value) & (value <= 2.0));
                    if value.is_nan() { MISSING } else { code }
                }));
                if !exact {
                    return None;
                }
            }
            Some(Self::Dense { codes, denominator })
        })
    }

    /// Makes the dosages count the other allele, so that each dosage d becomes 2 - d.
    pub(crate) fn swap_alleles(&mut self) {
        let swap = |code: &mut u16, denominator: u16| {
            *code = if *code == MISSING { MISSING } else { (2 * denominator).wrapping_sub(*code) };
        };
        match self {
            Self::Dense { codes, denominator } => {
                codes.iter_mut().for_each(|c| swap(c, *denominator))
            }
            Self::Sparse { base, codes, denominator, .. } => {
                codes.iter_mut().chain([base]).for_each(|code| swap(code, *denominator));
            }
            Self::Float(values) => values.iter_mut().for_each(|value| *value = 2.0 - *value),
        }
    }
}

pub(crate) fn value_of(code: u16, denominator: u16) -> f64 {
    if code == MISSING { f64::NAN } else { f64::from(code) / f64::from(denominator) }
}
