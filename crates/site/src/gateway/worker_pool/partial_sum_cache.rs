use std::collections::BTreeMap;

use cofit_core::Digest;
use cofit_regression::Partials;

const MAX_BYTES: usize = 384 << 20;

/// The plain partial sums of unfinished batches. When another site's loss ends an epoch, the
/// batches run again from their first round, and this site only has to mask them afresh.
#[derive(Default)]
pub struct Recall {
    /// Encoded: few are ever recalled, and one block is far cheaper to keep and free than hundreds.
    partials: BTreeMap<Digest, (u64, Vec<u8>)>,
    by_age: BTreeMap<u64, Digest>,
    stored: u64,
    bytes: usize,
}

impl Recall {
    pub fn get(&self, task: &Digest) -> Option<Partials> {
        self.partials.get(task).and_then(|(_, partials)| postcard::from_bytes(partials).ok())
    }

    pub fn keep(&mut self, task: Digest, partials: &Partials) {
        let room = Vec::with_capacity(partials.size_bytes());
        let partials = postcard::to_io(partials, room).expect("our own types serialise");
        self.forget(&task);
        self.stored += 1;
        self.bytes += partials.capacity();
        self.by_age.insert(self.stored, task);
        self.partials.insert(task, (self.stored, partials));
        while self.bytes > MAX_BYTES
            && let Some((_, &oldest)) = self.by_age.first_key_value()
        {
            self.forget(&oldest);
        }
    }

    pub fn forget(&mut self, task: &Digest) {
        if let Some((age, partials)) = self.partials.remove(task) {
            self.by_age.remove(&age);
            self.bytes -= partials.capacity();
        }
    }
}
