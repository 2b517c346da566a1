//! A site's Taylor model of its own log-likelihood for one variant.
//!
//! Let g be the column that a [`GenotypeCoding`](crate::GenotypeCoding) with the variant's
//! fill and no projection defines, and z the columns of the site's [`SiteBasis`](crate::SiteBasis).
//! The linear predictor differs from the null fit's by `β g + z·(base + t tangent + u)`, where t is
//! β less the expansion's own. The model of the gain in log-likelihood is
//!
//! ```text
//! φ(t) + u·Γ(t) - |u|² / 2
//! ```
//!
//! for polynomials φ and Γ. Below, h is `g + z·tangent`, w a sample's weight at the expansion's
//! point, and w' the derivative of w in the linear predictor. `docs/shared-pass.md` has the
//! steps.

use serde::{Deserialize, Serialize};

use crate::design::raw;
use crate::linalg::lanes::{Each, LANES, Lanes, from_fn};

/// The number of coefficients of φ.
pub const PHI_TERMS: usize = 6;
/// The number of coefficients of Γ, each of which is a vector.
pub const GAMMA_TERMS: usize = 4;
/// The number of vectors in an expansion: Γ's coefficients, `base` and `tangent`.
pub(super) const VECTORS: usize = GAMMA_TERMS + 2;

/// The scalar part of one variant's expansion, or of several in the lanes of `T`. Whatever does not apply
/// is zero.
///
/// A pair has one entry for the intercept z₀ and one for the other columns together, because the
/// intercept's coefficient is large and its moments are small.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Expansion<T = f64, Degree = u8> {
    /// The value of β at which t is zero.
    pub beta: T,
    /// The score at the null fit, Σ r g for the null residuals r.
    pub score: T,
    /// The coefficients of φ, from the constant up.
    pub phi: [T; PHI_TERMS],
    /// The standard deviation of each coefficient's random rounding error.
    pub phi_sd: [T; PHI_TERMS],
    /// A bound on each coefficient's other errors.
    pub phi_slack: [T; PHI_TERMS],
    /// The standard deviation of the random rounding error in each coefficient of Γ, along any unit
    /// vector.
    pub gamma_sd: [[T; GAMMA_TERMS]; 2],
    /// A bound on the length of each coefficient's other errors.
    pub gamma_slack: [T; GAMMA_TERMS],
    /// The same for what a [`GammaEstimate`](crate::GammaEstimate) adds to those, which is nothing in the intercept's entry.
    pub estimate_slack: [T; 3],
    /// A bound on the length of what the tangent of the site's own columns has lost in packing.
    pub tangent_slack: T,
    /// The degree of φ.
    pub phi_degree: Degree,
    /// The degree of Γ.
    pub gamma_degree: [Degree; 2],
    /// A bound on the first derivative of φ that its degree leaves out.
    pub phi_tail: T,
    /// A bound on the length of the first derivative of Γ that its degree leaves out.
    pub gamma_tail: [T; 2],
    /// A bound on the norm of the matrix Σ w' h z z'.
    pub weight_slope: [T; 2],
    /// A bound on the square root of the norm of the matrix Σ w h² z z'.
    pub weighted_h: [T; 2],
    /// A bound on the norm of the matrix Σ w z z' - I.
    pub weight_change: [T; 2],
    /// A bound on any linear predictor's distance from the null fit's.
    pub drift: T,
    /// A bound on |h|.
    pub largest: T,
}

/// The vectors of one expansion. Each has one entry for each column of the site's basis.
#[derive(Clone, Copy)]
pub struct ExpansionVectors<T> {
    /// The coefficients of Γ, from the constant up.
    pub gamma: [T; GAMMA_TERMS],
    /// The coefficients of z at the expansion's point.
    pub base: T,
    /// The coefficients of z in h.
    pub tangent: T,
}

/// The expansions of several variants, in flat buffers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Expansions {
    columns: usize,
    scalars: Vec<Expansion>,
    #[serde(with = "raw")]
    vectors: Vec<f64>,
}

impl Expansions {
    /// Returns `rows` expansions of zeros, for a basis with this many columns.
    pub fn zeros(rows: usize, columns: usize) -> Self {
        let scalars = vec![Expansion::default(); rows];
        Self { columns, scalars, vectors: vec![0.0; rows * VECTORS * columns] }
    }

    /// Returns the number of expansions.
    pub fn rows(&self) -> usize {
        self.scalars.len()
    }

    pub(super) fn columns(&self) -> usize {
        self.columns
    }

    /// Returns one expansion.
    ///
    /// # Panics
    ///
    /// Panics if there is no such row.
    #[inline(always)]
    pub fn row(&self, row: usize) -> (&Expansion, ExpansionVectors<&[f64]>) {
        let k = self.columns;
        let all = &self.vectors[row * VECTORS * k..][..VECTORS * k];
        let [gamma @ .., base, tangent]: [_; VECTORS] = std::array::from_fn(|i| &all[i * k..][..k]);
        (&self.scalars[row], ExpansionVectors { gamma, base, tangent })
    }

    /// Returns one expansion, to be filled in.
    ///
    /// # Panics
    ///
    /// Panics if there is no such row.
    #[inline]
    pub fn row_mut(&mut self, row: usize) -> (&mut Expansion, ExpansionVectors<&mut [f64]>) {
        let k = self.columns;
        let mut rest = &mut self.vectors[row * VECTORS * k..];
        let [gamma @ .., base, tangent]: [_; VECTORS] =
            std::array::from_fn(|_| rest.split_off_mut(..k).expect("the row exists"));
        (&mut self.scalars[row], ExpansionVectors { gamma, base, tangent })
    }

    /// Returns the scalars of these `rows` with one in each lane, and writes their `vectors` likewise.
    #[inline(always)]
    pub(super) fn gather(
        &self,
        rows: [usize; LANES],
        vectors: &mut [Lanes],
    ) -> Expansion<Lanes, [u8; LANES]> {
        let all = rows.each(|row| &self.vectors[row * vectors.len()..][..vectors.len()]);
        for (place, to) in vectors.iter_mut().enumerate() {
            *to = Lanes::of(&all, |row| row[place]);
        }
        let rows = rows.each(|row| &self.scalars[row]);
        macro_rules! of {
            ($($path:tt)*) => {
                Lanes::of(&rows, |row| row.$($path)*)
            };
        }
        macro_rules! each {
            ($($path:tt)*) => {
                from_fn(#[inline(always)] |entry| of!($($path)*[entry]))
            };
        }
        Expansion {
            beta: of!(beta),
            score: of!(score),
            phi: each!(phi),
            phi_sd: each!(phi_sd),
            phi_slack: each!(phi_slack),
            gamma_sd: [each!(gamma_sd[0]), each!(gamma_sd[1])],
            gamma_slack: each!(gamma_slack),
            estimate_slack: each!(estimate_slack),
            tangent_slack: of!(tangent_slack),
            phi_degree: rows.each(|row| row.phi_degree),
            gamma_degree: from_fn(|part| rows.each(|row| row.gamma_degree[part])),
            phi_tail: of!(phi_tail),
            gamma_tail: each!(gamma_tail),
            weight_slope: each!(weight_slope),
            weighted_h: each!(weighted_h),
            weight_change: each!(weight_change),
            drift: of!(drift),
            largest: of!(largest),
        }
    }

    /// Replaces one expansion by row `from` of `other`.
    ///
    /// # Panics
    ///
    /// Panics if either row is missing, or if the two have different bases.
    pub fn copy_row(&mut self, row: usize, other: &Self, from: usize) {
        let (mine, theirs) = (VECTORS * self.columns, VECTORS * other.columns);
        self.scalars[row] = other.scalars[from];
        self.vectors[row * mine..][..mine]
            .copy_from_slice(&other.vectors[from * theirs..][..theirs]);
    }

    pub(crate) fn has_shape(&self, rows: usize, columns: usize) -> bool {
        (self.rows(), self.columns, self.vectors.len()) == (rows, columns, rows * VECTORS * columns)
    }

    pub(crate) fn size_bytes(&self) -> usize {
        size_of_val(&self.scalars[..]) + size_of_val(&self.vectors[..])
    }
}
