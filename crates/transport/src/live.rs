//! Shares a value that can be replaced while a node runs, such as its charter or its key.

use std::sync::Arc;

use tokio::sync::watch;

/// A handle on a replaceable value. All clones see the same value.
pub struct Live<T>(watch::Sender<Arc<T>>);

impl<T> Live<T> {
    /// Returns the value as it is now.
    pub fn get(&self) -> Arc<T> {
        self.0.borrow().clone()
    }

    /// Replaces the value.
    pub fn set(&self, value: T) {
        self.0.send_replace(Arc::new(value));
    }

    /// Replaces the value with what `change` makes of it, in one step, if that is different.
    pub fn update(&self, change: impl FnOnce(&T) -> T)
    where
        T: PartialEq,
    {
        self.0.send_if_modified(|value| {
            let old = std::mem::replace(value, Arc::new(change(value)));
            old != *value
        });
    }

    /// Waits until the value satisfies `condition`, which it may do already.
    ///
    /// # Cancel safety
    ///
    /// This is cancel safe.
    pub async fn wait_for(&self, condition: impl Fn(&T) -> bool) {
        self.wait_for_some(|value| condition(value).then_some(())).await
    }

    /// Waits until `find` returns something for the value, and returns that.
    ///
    /// # Cancel safety
    ///
    /// This is cancel safe.
    pub async fn wait_for_some<R>(&self, find: impl Fn(&T) -> Option<R>) -> R {
        let mut changes = self.0.subscribe();
        loop {
            if let Some(found) = find(&self.get()) {
                return found;
            }
            changes.changed().await.expect("this handle is a sender");
        }
    }
}

impl<T> Clone for Live<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> From<T> for Live<T> {
    fn from(value: T) -> Self {
        Self(watch::Sender::new(Arc::new(value)))
    }
}
