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
        people: u32,
        base: u16,
        at: Vec<u32>,
        codes: Vec<u16>,
        denominator: u16,
    },
    /// Values that fit no 16-bit grid. NaN is missing.
    Real(Vec<f64>),
}

impl Default for Dosages {
    fn default() -> Self {
        Self::Dense { codes: Vec::new(), denominator: 1 }
    }
}

impl Dosages {
    pub const MISSING: u16 = MISSING;
    pub const MAX_DENOMINATOR: u16 = 32_767;

    pub fn people(&self) -> usize {
        match self {
            Self::Dense { codes, .. } => codes.len(),
            Self::Sparse { people, .. } => *people as usize,
            Self::Real(values) => values.len(),
        }
    }

    /// Replaces `values` with one dosage per person, NaN where it is missing.
    pub fn to_f64(&self, values: &mut Vec<f64>) {
        values.clear();
        match self {
            Self::Dense { codes, denominator } => {
                values.extend(codes.iter().map(|&code| value_of(code, *denominator)));
            }
            Self::Sparse { people, base, at, codes, denominator } => {
                values.resize(*people as usize, value_of(*base, *denominator));
                for (&person, &code) in at.iter().zip(codes) {
                    values[person as usize] = value_of(code, *denominator);
                }
            }
            Self::Real(real) => values.extend_from_slice(real),
        }
    }
}

fn value_of(code: u16, denominator: u16) -> f64 {
    if code == MISSING { f64::NAN } else { f64::from(code) / f64::from(denominator) }
}
