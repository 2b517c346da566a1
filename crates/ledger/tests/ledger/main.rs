//! One conformance suite for every back end, and then the faults that are each one's own.

#[macro_use]
mod conformance;
mod sqlite;

mod memory {
    use std::sync::Arc;

    use cofit_ledger::{Ledger, MemoryLedger};

    async fn fresh() -> ((), [Arc<dyn Ledger>; 2]) {
        let ledger = MemoryLedger::new();
        ((), [Arc::new(ledger.clone()), Arc::new(ledger)])
    }

    conformance!(fresh);
}
