//! A form of [`SecureSum`] that can be a trait object.

use cofit_core::SecureSum;
use cofit_core::sum::Fields;
use futures::future::BoxFuture;

/// Any [`SecureSum`], with its futures boxed. That costs one allocation for each round.
pub trait BoxedSum: Send {
    /// Returns this site's index, and the number of sites.
    fn place(&self) -> (usize, usize);
    /// Calls [`SecureSum::sum_i64`].
    fn boxed_i64(&mut self, mine: Vec<i64>) -> BoxFuture<'_, Vec<i64>>;
    /// Calls [`SecureSum::sum_fields`].
    fn boxed_fields(&mut self, mine: Fields) -> BoxFuture<'_, Vec<i64>>;
    /// Calls [`SecureSum::sum_f64`].
    fn boxed_f64(&mut self, mine: Vec<f64>) -> BoxFuture<'_, Vec<f64>>;
    /// Calls [`SecureSum::wait_for_others`].
    fn boxed_wait(&mut self) -> BoxFuture<'_, ()>;
}

impl<S: SecureSum> BoxedSum for S {
    fn place(&self) -> (usize, usize) {
        (self.site_index(), self.site_count())
    }

    fn boxed_i64(&mut self, mine: Vec<i64>) -> BoxFuture<'_, Vec<i64>> {
        Box::pin(self.sum_i64(mine))
    }

    fn boxed_fields(&mut self, mine: Fields) -> BoxFuture<'_, Vec<i64>> {
        Box::pin(self.sum_fields(mine))
    }

    fn boxed_f64(&mut self, mine: Vec<f64>) -> BoxFuture<'_, Vec<f64>> {
        Box::pin(self.sum_f64(mine))
    }

    fn boxed_wait(&mut self) -> BoxFuture<'_, ()> {
        Box::pin(self.wait_for_others())
    }
}

impl SecureSum for &mut (dyn BoxedSum + '_) {
    fn site_count(&self) -> usize {
        (**self).place().1
    }

    fn site_index(&self) -> usize {
        (**self).place().0
    }

    fn sum_i64(&mut self, mine: Vec<i64>) -> impl Future<Output = Vec<i64>> + Send {
        (**self).boxed_i64(mine)
    }

    fn sum_fields(&mut self, mine: Fields) -> impl Future<Output = Vec<i64>> + Send {
        (**self).boxed_fields(mine)
    }

    fn sum_f64(&mut self, mine: Vec<f64>) -> impl Future<Output = Vec<f64>> + Send {
        (**self).boxed_f64(mine)
    }

    fn wait_for_others(&mut self) -> impl Future<Output = ()> + Send {
        (**self).boxed_wait()
    }
}
