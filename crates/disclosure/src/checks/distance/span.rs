//! Keeps the Cholesky factors of the history's columns up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use cofit_core::Policy;

use super::factor::{Factor, Reader};
use crate::checks::column::Role;
use crate::checks::digest::ColumnDigest;
use crate::checks::evaluate::Evaluator;
use crate::checks::history::{HistoryError, Known, Values, Vector, read_file, write_file};
use crate::checks::messages::{decode, encode};

const FACTOR_FILE: &str = "factor";
/// The factor is saved again once it has grown by one part in this many. Its size is quadratic in its
/// columns, and a restart only has to compute the unsaved ones.
const UNSAVED_PARTS: usize = 16;

/// The columns that a span has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Scope {
    /// All that the sites share.
    Shared,
    /// Those that say who is analysed.
    People,
    /// The same, as they were scanned. A set that has been lost since its edit is taken as it is now.
    ScannedPeople,
}

impl Scope {
    /// Returns the columns to which the distance check applies under `policy`.
    pub(crate) fn of(policy: Policy) -> Self {
        if policy == Policy::Strict { Self::Shared } else { Self::People }
    }

    pub(crate) fn has(self, role: Role) -> bool {
        if self == Self::Shared { !role.is_local() } else { role == Role::Analysed }
    }
}

/// One bit for each person who counts, or `None` if all do.
pub(super) type Among = Option<Arc<[u8]>>;

/// The distinct columns of the history and then of a job, with their factor.
pub(crate) struct Span {
    pub(super) digests: Vec<ColumnDigest>,
    pub(super) positions: BTreeMap<ColumnDigest, usize>,
    /// How many of the columns are from the history.
    pub(super) history_length: usize,
    pub(super) factor: Arc<Factor>,
    /// The history's columns that are missing, since neither the disk nor the site's files give them.
    pub(super) lost: BTreeSet<ColumnDigest>,
    pub(super) among: Among,
    pub(super) scope: Scope,
}

impl Span {
    pub(super) fn reader(&self, values: &Values) -> impl Reader {
        |position| read_among(values, self.digests[position], &self.among)
    }
}

pub(super) fn read_among(
    values: &Values,
    digest: ColumnDigest,
    among: &Among,
) -> Result<Vector, HistoryError> {
    Ok(match (values.read(digest)?, among) {
        (Vector::Bits(set), Some(among)) => {
            Vector::Bits(set.iter().zip(&among[..]).map(|(a, b)| a & b).collect())
        }
        (Vector::Reals(mut all), Some(among)) => {
            let left_out =
                all.iter_mut().enumerate().filter(|(at, _)| among[at / 8] >> (at % 8) & 1 == 0);
            left_out.for_each(|(_, value)| *value = 0.0);
            Vector::Reals(all)
        }
        (whole, None) => whole,
    })
}

/// The last factor of each kind, between jobs.
#[derive(Default)]
pub(crate) struct KeptFactors(Mutex<BTreeMap<FactorKey, KeptFactor>>);

/// Says which columns a factor has.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FactorKey {
    /// Those of a [`Span`].
    Span(Scope, Among),
    /// The columns of this set of people: the site covariates if the flag is set, and otherwise the rest.
    Values(ColumnDigest, bool),
    /// The newest [volume](super::subtraction) of all shared columns, after the older one that has this number.
    Volumes(Among, usize),
    /// The [sets whose alleles are counted](super::cases), or only those that share some variant if the flag is set.
    Counted(bool),
    /// Those of a regression that the next job is unlikely to repeat.
    Other,
}

/// The factor of some columns, of which the first `saved` are those of the factor on disk.
#[derive(Default)]
struct KeptFactor {
    digests: Vec<ColumnDigest>,
    factor: Arc<Factor>,
    saved: usize,
}

/// Factorises those of the history's `entries` that are in `scope`, followed by `new` columns.
pub(crate) fn update_span<'a>(
    entries: impl Iterator<Item = &'a Known<'a>> + Clone,
    scope: Scope,
    among: Among,
    new: &[ColumnDigest],
    evaluator: &Evaluator,
    values: &Values,
) -> Result<Span, HistoryError> {
    let entries = entries.filter(|known| scope.has(known.entry.spec.role));
    let lost = evaluator.restore(entries.clone());
    values.check_writes()?;
    let scanned =
        |known: &Known| known.scanned.filter(|&it| scope == Scope::ScannedPeople && values.has(it));
    let history = entries
        .filter_map(|known| scanned(known).or(known.current).filter(|it| !lost.contains(it)));

    let (mut digests, mut positions) = (Vec::new(), BTreeMap::new());
    let [history_length, _] = [&Vec::from_iter(history)[..], new].map(|columns| {
        for &digest in columns {
            positions.entry(digest).or_insert_with(|| {
                digests.push(digest);
                digests.len() - 1
            });
        }
        digests.len()
    });
    let is_saved = scope == evaluator.scope() && among.is_none();
    let read = |at: usize| read_among(values, digests[at], &among);
    let factor = factor(FactorKey::Span(scope, among.clone()), is_saved, &digests, values, &read)?;
    Ok(Span { digests, positions, history_length, factor, lost, among, scope })
}

/// Returns the factor of these columns. The last one is reused as far as its columns are the same.
/// Only the factor that every job needs `is_saved` to the disk.
pub(super) fn factor(
    key: FactorKey,
    is_saved: bool,
    digests: &[ColumnDigest],
    values: &Values,
    read: &impl Reader,
) -> Result<Arc<Factor>, HistoryError> {
    let kept = || values.factors().0.lock().expect("no thread panicked");
    let path = is_saved.then(|| values.directory.join(FACTOR_FILE));
    let load = || {
        let (digests, factor): (Vec<_>, Factor) = decode(&read_file(path.as_ref()?).ok()?)?;
        Some(KeptFactor { saved: digests.len(), digests, factor: factor.into() })
    };
    let KeptFactor { digests: before, factor, mut saved } =
        kept().remove(&key).or_else(load).unwrap_or_default();
    let common = before.iter().zip(digests).take_while(|(a, b)| a == b).count();
    let mut factor = Arc::unwrap_or_clone(factor);
    factor.truncate(common);
    factor.extend(digests.len(), values.people, read)?;
    // Nothing of a column that has left the history may stay on the disk.
    if let Some(path) = path
        && (common < saved || digests.len() > saved + saved / UNSAVED_PARTS)
    {
        write_file(&path, encode(&(digests, &factor)))?;
        saved = digests.len();
    }
    let factor = Arc::new(factor);
    kept().insert(key, KeptFactor { digests: digests.into(), factor: factor.clone(), saved });
    Ok(factor)
}
