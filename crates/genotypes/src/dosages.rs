/// The code of a person without a dosage.
pub const MISSING: u16 = u16::MAX;

/// One variant's dosages of ALT, one per person. On a grid, dosage = code / denominator.
///
/// The denominator is at most [`Dosages::MAX_DENOMINATOR`], and a code at most twice that.
#[derive(Clone, Debug, PartialEq)]
pub enum Dosages {
    Dense {
        codes: Vec<u16>,
        denominator: u16,
    },
    /// Everyone has the code `base`, but for the people `at` (ascending), who have `codes`.
    ///
    /// Out of a store, `base` is the commoner homozygote, or `MISSING` if nobody has a dosage.
    Sparse {
        sample_count: u32,
        base: u16,
        indices: Vec<u32>,
        codes: Vec<u16>,
        denominator: u16,
    },
    /// Values that fit no 16-bit grid. NaN is missing.
    Float(Vec<f64>),
}

impl Default for Dosages {
    fn default() -> Self {
        Self::Dense { codes: Vec::new(), denominator: 1 }
    }
}

impl Dosages {
    pub const MISSING: u16 = MISSING;
    pub const MAX_DENOMINATOR: u16 = 32_767;

    pub fn sample_count(&self) -> usize {
        match self {
            Self::Dense { codes, .. } => codes.len(),
            Self::Sparse { sample_count: people, .. } => *people as usize,
            Self::Float(values) => values.len(),
        }
    }

    /// Who has no dosage: bit `i % 64` of word `i / 64` for person `i`.
    pub fn missing_mask(&self) -> Vec<u64> {
        fn words<T>(values: &[T], is_missing: impl Fn(&T) -> bool) -> Vec<u64> {
            let word =
                |of: &[T]| (0..).zip(of).fold(0, |w, (i, x)| w | u64::from(is_missing(x)) << i);
            values.chunks(64).map(word).collect()
        }
        match self {
            Self::Dense { codes, .. } => words(codes, |&code| code == MISSING),
            Self::Float(values) => words(values, |value| value.is_nan()),
            Self::Sparse { sample_count: people, base, indices: at, codes, .. } => {
                let mut all = vec![*base; *people as usize];
                at.iter().zip(codes).for_each(|(&person, &code)| all[person as usize] = code);
                words(&all, |&code| code == MISSING)
            }
        }
    }

    /// Replaces `values` with one dosage per person, NaN where it is missing.
    pub fn to_f64(&self, values: &mut Vec<f64>) {
        values.clear();
        match self {
            Self::Dense { codes, denominator } => {
                values.extend(codes.iter().map(|&code| value_of(code, *denominator)));
            }
            Self::Sparse { sample_count: people, base, indices: at, codes, denominator } => {
                values.resize(*people as usize, value_of(*base, *denominator));
                for (&person, &code) in at.iter().zip(codes) {
                    values[person as usize] = value_of(code, *denominator);
                }
            }
            Self::Float(real) => values.extend_from_slice(real),
        }
    }

    /// The buffer of codes, for reuse, with whatever it held.
    pub(crate) fn take_codes(&mut self) -> Vec<u16> {
        match self {
            Self::Dense { codes, .. } | Self::Sparse { codes, .. } => std::mem::take(codes),
            Self::Float(_) => Vec::new(),
        }
    }

    pub(crate) fn take_values(&mut self) -> Vec<f64> {
        if let Self::Float(values) = self { std::mem::take(values) } else { Vec::new() }
    }

    /// Reals as codes, if one of the grids that files use gives back every one of them exactly.
    pub(crate) fn on_grid(values: &[f64]) -> Option<Self> {
        /// Four decimals, PGEN and 8-bit BGEN.
        const GRIDS: [u16; 3] = [10_000, 16_384, 255];
        GRIDS.into_iter().find_map(|denominator| {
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

    /// Counts the other allele: d becomes 2 - d.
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

fn value_of(code: u16, denominator: u16) -> f64 {
    if code == MISSING { f64::NAN } else { f64::from(code) / f64::from(denominator) }
}
