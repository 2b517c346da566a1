//! Keeps a thread's working memory from one call to the next, whatever vector type the kernels run with.
//!
//! A small site's worker has hundreds of calls a second, and new buffers for each would be cold in every cache.

use std::any::Any;

/// At most one value of each type.
#[derive(Default)]
pub(crate) struct Spares(Vec<Box<dyn Any + Send>>);

impl Spares {
    /// Takes the value of this type out, or makes one.
    pub(super) fn take<T: Any + Send + Default>(&mut self) -> Box<T> {
        let place = self.0.iter().position(|spare| spare.is::<T>());
        place.and_then(|place| self.0.swap_remove(place).downcast().ok()).unwrap_or_default()
    }

    /// Keeps a value that was [taken](Self::take).
    pub(super) fn put<T: Any + Send>(&mut self, spare: Box<T>) {
        self.0.push(spare);
    }
}
