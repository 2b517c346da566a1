//! Holds an ancestry's members and its rounded columns, once for all scans that share it.
//!
//! A record's sums over the members depend on no scan. They give its regression on the ancestry columns.
//! They also give each scan's counts, once the members whom that scan leaves out are subtracted.

use std::array::from_fn;
use std::ops::Sub;
use std::sync::{Arc, Mutex, Weak};

use cofit_core::Digest;
use cofit_regression::Ancestry;
use cofit_regression::linalg::total;

use super::columns::{BLOCK, Columns, Dither, Precision};
use super::records::{MAX_DENOMINATOR, SPAN};
use super::sample_list::{LIST_COLUMNS, SampleList};

/// The members of an ancestry.
pub(super) struct Members {
    pub key: Digest,
    /// Says for each sample in the store whether it is a member.
    pub flags: Vec<bool>,
    pub count: usize,
    /// The ancestry columns, rounded to words. They are halved where the dosages are.
    pub columns: Columns,
    /// The sum of each of the `columns`, before and after its rounding.
    pub totals: Vec<[f64; 2]>,
    /// The members, with the `columns`.
    pub list: SampleList,
    /// Each sample's values in the first of the `columns`. It is empty if there is none.
    pub rows: Vec<[f32; LIST_COLUMNS]>,
}

impl Members {
    /// Prepares the members, unless some design in this process already has. The ancestry's vectors must have
    /// one entry for each sample.
    pub(super) fn shared(ancestry: &Ancestry) -> Arc<Self> {
        static IN_USE: Mutex<Vec<Weak<Members>>> = Mutex::new(Vec::new());
        crate::find_or_add(&IN_USE, |one| one.key == ancestry.key, || Self::new(ancestry))
    }

    fn new(Ancestry { key, members, columns: exact, halved }: &Ancestry) -> Self {
        let samples = members.len();
        let is_halved = |at: usize| halved.as_ref().and_then(|all| all.get(at)) == Some(&true);
        let precisions = exact.iter().map(|_| Precision::Word);
        let (mut columns, mut totals) =
            (Columns::zeros(precisions, samples), vec![[0.0; 2]; exact.len()]);
        let mut rows = vec![[0.0; LIST_COLUMNS]; if exact.is_empty() { 0 } else { samples }];
        let dither = &mut Dither::new(key, "regressors");
        for start in (0..samples).step_by(SPAN) {
            for (number, (exact, totals)) in exact.iter().zip(&mut totals).enumerate() {
                let factor = |at: usize| if is_halved(at) { 0.5 } else { 1.0 };
                let mut values: [_; SPAN] =
                    from_fn(|i| factor(start + i) * exact.get(start + i).unwrap_or(&0.0));
                totals[0] += total(&values);
                let blocks =
                    &mut values.as_chunks_mut().0[..SPAN.min(samples - start).div_ceil(BLOCK)];
                columns.set_span((start / BLOCK, number), blocks, MAX_DENOMINATOR.into(), dither);
                totals[1] += total(&values);
                let rows = rows[start..].iter_mut().filter_map(|row| row.get_mut(number));
                rows.zip(values).for_each(|(slot, value)| *slot = value as f32);
            }
        }
        let list = SampleList::new(samples, |sample| members[sample], [&columns]);
        let count = members.iter().filter(|&&is| is).count();
        Self { key: *key, flags: members.clone(), count, columns, totals, list, rows }
    }
}

/// Some of the members, whose sums are those over all of them less those over the others. Under half of them are
/// summed directly. Which it is depends on the subset alone, and so do its sums.
pub(super) struct Subset {
    pub members: Arc<Members>,
    pub count: usize,
    pub subtracts: bool,
    /// The other members if it `subtracts`, and otherwise its own.
    pub list: SampleList,
    /// Whether the list's first columns are the members'.
    pub has_member_columns: bool,
}

impl Subset {
    /// Lists what the sums of some `columns` over the `chosen` members need.
    pub(super) fn new<'a>(
        members: Arc<Members>,
        chosen: &[bool],
        columns: impl IntoIterator<Item = &'a Columns>,
    ) -> Arc<Self> {
        let mut columns = columns.into_iter().peekable();
        let has_member_columns =
            columns.peek().is_some_and(|&it| std::ptr::eq(it, &members.columns));
        let count = chosen.iter().filter(|&&is_chosen| is_chosen).count();
        let subtracts = 2 * count >= members.count;
        let is_listed = |sample: usize| members.flags[sample] && chosen[sample] != subtracts;
        let list = SampleList::new(chosen.len(), is_listed, columns);
        Arc::new(Self { members, count, subtracts, list, has_member_columns })
    }

    /// Returns a sum over the subset, given that over its list and a way to get that over all members.
    #[inline(always)]
    pub(super) fn sum<T: Sub<Output = T>>(&self, listed: T, all: impl FnOnce() -> T) -> T {
        if self.subtracts { all() - listed } else { listed }
    }
}
