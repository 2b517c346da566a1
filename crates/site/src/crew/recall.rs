use std::collections::BTreeMap;

use cofit_regression::Partials;
use cofit_study::Digest;

const MAX_BYTES: usize = 384 << 20;

/// The plain partial sums of unfinished batches. When another site's loss ends an epoch, the
/// batches run again from their first round, and this site only has to mask them afresh.
#[derive(Default)]
pub struct Recall {
    partials: BTreeMap<Digest, (u64, Partials)>,
    by_age: BTreeMap<u64, Digest>,
    stored: u64,
    bytes: usize,
}

impl Recall {
    pub fn get(&self, task: &Digest) -> Option<Partials> {
        self.partials.get(task).map(|(_, partials)| partials.clone())
    }

    pub fn keep(&mut self, task: Digest, partials: Partials) {
        self.forget(&task);
        self.stored += 1;
        self.bytes += partials.size_bytes();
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
            self.bytes -= partials.size_bytes();
        }
    }
}
