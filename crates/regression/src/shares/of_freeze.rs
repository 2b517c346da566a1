//! Applies the rule on sites' shares at a freeze, to everybody's carriers within one set of sites.

use cofit_core::{Digest, SecureSum, VariantIndex};

use super::{Comparer, Term};
use crate::BatchError;

/// A scan weighs the sites otherwise than their sizes do. A sum that passes with a margin stays shared if the
/// weights of any two differ from that by this factor. It is a policy choice.
const WEIGHT_MARGIN: f64 = 3.0;

/// How one site takes part in the test of a set's carriers.
pub struct CarrierShares {
    /// The site's blur, which must be that of its scans.
    pub secret: Digest,
    /// Whether the site allows rows that are nearly its own.
    pub consents: bool,
    /// The number of people at the set's sites.
    pub people: f64,
}

impl CarrierShares {
    /// Returns whether the set shares each variant. Each comes with this site's carriers, or zero outside the set.
    ///
    /// # Errors
    ///
    /// Fails if a total is malformed.
    pub async fn are_shared(
        &self,
        carriers: &[(VariantIndex, f64)],
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        self.comparer().are_shared(carriers.len(), self.terms(carriers), sum).await
    }

    /// Does the same with a margin for other weights. A variant that few or none of the set's people carry fails.
    ///
    /// # Errors
    ///
    /// Fails if a total is malformed.
    pub async fn are_clearly_shared(
        &self,
        carriers: &[(VariantIndex, f64)],
        sum: &mut impl SecureSum,
    ) -> Result<Vec<bool>, BatchError> {
        let (rows, terms) = (carriers.len(), self.terms(carriers));
        self.comparer().are_clearly_shared(rows, &terms, WEIGHT_MARGIN, sum).await
    }

    fn comparer(&self) -> Comparer {
        Comparer { consents: self.consents, secret: self.secret, people: self.people }
    }

    fn terms(&self, carriers: &[(VariantIndex, f64)]) -> Vec<Term> {
        let term =
            |(row, &(variant, own))| Term { row, variant, value: own / self.people.max(1.0) };
        carriers.iter().enumerate().map(term).collect()
    }
}
