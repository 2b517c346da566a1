//! Remembers recent null fits, so that another scan of the same model need not repeat their rounds.
//!
//! A fit is reused only if every site still has the inputs that it had in that very fit. Nothing else
//! of the earlier scan is: the new one passes admission and all the other steps of a plan.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use cofit_core::{Digest, SecureSum};
use cofit_regression::NullModel;

/// The most bytes of fits that are remembered. A fit with a dozen covariates takes about 2 kB.
const MAX_REMEMBERED_BYTES: usize = 16 << 20;
/// The bytes of an id in one word. The sum of 32,000 sites' words is still in range.
const ID_BYTES_PER_WORD: usize = 6;

/// A scan's null models, and what they were fitted with.
#[derive(Clone)]
pub(super) struct NullFit {
    /// The same at every site, and different for each set of the sites' columns.
    pub id: Digest,
    pub conditioning_means: Vec<f64>,
    pub models: (NullModel, Vec<NullModel>),
}

/// The latest fits, oldest first, each with the digest of this site's inputs and its size.
#[derive(Default)]
pub(super) struct NullFits(Mutex<VecDeque<(Digest, NullFit, usize)>>);

impl NullFits {
    fn lock(&self) -> MutexGuard<'_, VecDeque<(Digest, NullFit, usize)>> {
        self.0.lock().expect("no holder panicked")
    }

    /// Remembers that the sites made `fit` while this one had these `inputs`.
    pub(super) fn remember(&self, inputs: Digest, fit: NullFit) {
        let bytes = postcard::to_stdvec(&fit.models).expect("our own types serialise").len();
        let mut fits = self.lock();
        fits.retain(|(others, ..)| *others != inputs);
        fits.push_back((inputs, fit, bytes));
        let mut total: usize = fits.iter().map(|(.., bytes)| bytes).sum();
        while total > MAX_REMEMBERED_BYTES
            && let Some((.., bytes)) = fits.pop_front()
        {
            total -= bytes;
        }
    }

    /// Returns the fit that every site has for its present `inputs`, if they all have the same. It
    /// takes one round.
    ///
    /// A site without a fit sends its secret `noise`, so the total does not show whose data changed.
    pub(super) async fn agreed(
        &self,
        inputs: Digest,
        noise: Digest,
        sum: &mut impl SecureSum,
    ) -> Option<NullFit> {
        let fit = self.lock().iter().find(|it| it.0 == inputs).map(|it| it.1.clone());
        let word = |bytes: &[u8]| bytes.iter().fold(0, |word, &byte| word << 8 | i64::from(byte));
        let id = fit.as_ref().map_or(noise, |fit| fit.id);
        let mine = Vec::from_iter(id.0.chunks_exact(ID_BYTES_PER_WORD).map(word));
        let if_equal = Vec::from_iter(mine.iter().map(|word| word * sum.site_count() as i64));
        let is_unanimous = sum.sum_i64(mine).await == if_equal;
        fit.filter(|_| is_unanimous)
    }
}
