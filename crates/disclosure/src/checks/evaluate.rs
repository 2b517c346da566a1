//! Reduces a site's columns to the few numbers that the checks need.
//!
//! A scan's values are dropped as soon as they are summarised, so memory does not grow with the
//! number of scans in a job. They go to the [`Values`] on disk first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use cofit_core::people_sets::{MIN_SET_PEOPLE, SETS_PER_COLUMN};
use cofit_core::{Analysis, Digest, SecureSum, SiteSet};
use rayon::prelude::*;

use super::column::{Column, ColumnSource, ColumnSpec, Role, ScanDefinition};
use super::digest::{ColumnDigest, Digester, Digests, Pseudonym, analysed_of};
use super::distance::{Scale, Scope};
use super::history::{History, HistoryError, Known, Values, View};
use super::leverage;
use super::messages::gather_within;
use super::outlier::Spread;
use super::people_sets::{PeopleSets, REFERENCE_SET};
use crate::Consortium;

/// What a site keeps of one column during a job. The default describes a column of zeros.
#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    /// The digests of the column, or of a registered covariate over everyone.
    pub(crate) digests: Digests,
    /// The scale of the same values.
    pub(crate) scale: Scale,
    /// The spread of the values among the analysed people.
    pub(crate) spread: Spread,
    /// Whether the digested values differ among the people who have one.
    pub(crate) varies: bool,
    /// Whether the column singles somebody out by a tiny risk set, or together with other site covariates.
    pub(crate) marks_somebody: bool,
    /// The sizes of the [sets](super::people_sets) that the column marks among the analysed people.
    pub(crate) set_sizes: [u32; SETS_PER_COLUMN],
}

impl Summary {
    /// Returns whether a tenth of this site's people have one value, so that the others could be a few in a difference.
    pub(crate) fn has_common_value(&self) -> bool {
        let (people, sizes) = (self.spread.people as u32, &self.set_sizes[..REFERENCE_SET]);
        people >= MIN_SET_PEOPLE && sizes.iter().any(|size| size + people / 10 <= people)
    }
}

/// One scan's columns, as this site sees them.
pub(crate) struct Evaluated {
    /// The columns on which the sites agree. There are none if no site could compute them.
    pub(crate) specs: Vec<ColumnSpec>,
    /// This site's summary of each column, or `None` if it could not compute them.
    pub(crate) summaries: Option<Vec<Summary>>,
    /// Its summary of who counts in `N`, if some of its people have no weight.
    pub(crate) counted: Option<Summary>,
    pub(crate) fingerprint: Digest,
    /// Why some site could not compute the columns, which is the same at every site.
    pub(crate) failure: Option<String>,
}

/// A scan's fingerprint and columns at this site, or a message that says why it has none.
type LocalScan = Result<(Digest, Vec<(ColumnSpec, Summary)>, Option<Summary>), String>;

/// Computes and summarises columns for one job.
pub(crate) struct Evaluator<'a> {
    consortium: &'a Consortium<'a>,
    pub(crate) source: &'a dyn ColumnSource,
    digester: Digester,
    /// Whether each person's withdrawal has been accepted, by a rebuild or the site's first record.
    accepted: Vec<bool>,
    /// The values on disk, unless the policy has no checks.
    pub(crate) values: Option<Values<'a>>,
    /// The registered covariates that this job has summarised, since most scans share them.
    registered: Mutex<BTreeMap<ColumnSpec, Summary>>,
    /// Their digests and spreads among each set of people, which all complete traits share.
    among_people: Mutex<BTreeMap<(ColumnSpec, ColumnDigest), (ColumnDigest, Spread)>>,
    /// The places of the site covariates that mark somebody, by the digests of a scan's people and site covariates.
    marking: Mutex<BTreeMap<Digest, Vec<usize>>>,
}

/// Returns what `cache` has for `key`, and computes it first if there is nothing. The lock is not held meanwhile.
fn cached<K: Ord, V: Clone>(
    cache: &Mutex<BTreeMap<K, V>>,
    key: K,
    compute: impl FnOnce() -> V,
) -> V {
    let lock = || cache.lock().expect("no thread panicked");
    let known = lock().get(&key).cloned();
    known.unwrap_or_else(|| {
        let value = compute();
        lock().entry(key).or_insert(value).clone()
    })
}

impl<'a> Evaluator<'a> {
    pub(crate) fn new(
        consortium: &'a Consortium<'a>,
        history: &'a History,
        view: &View,
        source: &'a dyn ColumnSource,
    ) -> Result<Self, HistoryError> {
        let digester = history.digester(source.people());
        let mut accepted = source.withdrawn().to_vec();
        if let Some(withdrawals) = view.withdrawals {
            let withdrawals: BTreeSet<_> = withdrawals.iter().collect();
            for (pseudonym, position) in digester.pseudonyms() {
                accepted[*position] = accepted[*position] && withdrawals.contains(pseudonym);
            }
        }
        let values = match consortium.rules.policy.has_checks() {
            true => Some(history.values.open(&digester)?),
            false => history.values.clear().map(|()| None)?,
        };
        let (registered, among_people, marking) = Default::default();
        Ok(Self {
            consortium,
            source,
            digester,
            accepted,
            values,
            registered,
            among_people,
            marking,
        })
    }

    /// Returns the people who have withdrawn.
    pub(crate) fn withdrawals(&self) -> Vec<Pseudonym> {
        let people = self.digester.pseudonyms().iter();
        people
            .filter(|(_, at)| self.source.withdrawn()[*at])
            .map(|&(pseudonym, _)| pseudonym)
            .collect()
    }

    /// Returns whether somebody has withdrawn whose withdrawal no rebuild has accepted.
    pub(crate) fn has_pending_withdrawals(&self) -> bool {
        self.accepted != self.source.withdrawn()
    }

    /// Returns the fingerprint that a scan has with `recipe`, if the files yield its columns.
    pub(crate) fn fingerprint(&self, scan_id: &str, recipe: &[u8]) -> Option<Digest> {
        let columns = self.source.scan(recipe, self.source.withdrawn()).ok()?;
        Some(self.digester.fingerprint(scan_id, &self.digester.digests(&columns)))
    }

    /// Summarises the column of everyone.
    pub(crate) fn everyone(&self) -> Summary {
        self.summarise_whole(Role::Analysed, vec![1.0; self.accepted.len()], &self.accepted)
    }

    /// Summarises each scan's columns, and agrees with the other sites on which columns those are.
    pub(crate) async fn scans(
        &self,
        scans: &[&ScanDefinition],
        sum: &mut impl SecureSum,
    ) -> Result<Vec<Evaluated>, HistoryError> {
        let local = |scan: &&ScanDefinition| {
            scan.sites.contains(self.consortium.me).then(|| self.scan(scan))
        };
        let local: Vec<Option<LocalScan>> = in_batches(scans, local);
        self.values.as_ref().map(Values::check_writes).transpose()?;
        let specs_of = |scan: &LocalScan| match scan {
            Ok((_, columns, _)) => {
                Ok(columns.iter().map(|(spec, _)| spec.clone()).collect::<Vec<_>>())
            }
            Err(message) => Err(format!("site {}: {message}", self.consortium.me)),
        };
        let mine: Vec<_> = local.iter().map(|scan| scan.as_ref().map(specs_of)).collect();
        // A recipe names most of its columns, so it tells about how long their list is.
        let usual_bytes = scans.iter().map(|scan| 64 + 2 * scan.recipe.len()).sum();
        let all = gather_within(mine, usual_bytes, sum).await?;
        let agreed = local.into_iter().enumerate().map(|(index, local)| {
            let answers = || all.iter().filter_map(|site| site.get(index)?.as_ref());
            let specs = answers().flatten().next().cloned().unwrap_or_default();
            let is_valid = specs.first().is_some_and(|spec| spec.role == Role::Analysed)
                && answers().flatten().all(|other| *other == specs);
            let failure = answers().find_map(|answer| answer.clone().err());
            let failure =
                failure.or((!is_valid).then(|| "the sites disagree on the scan's columns".into()));
            let counted = local.as_ref().and_then(|scan| scan.as_ref().ok()?.2);
            let (fingerprint, summaries) = match local {
                None => (Digest::default(), Some(vec![Summary::default(); specs.len()])),
                Some(Ok((fingerprint, columns, _))) if is_valid => {
                    (fingerprint, Some(columns.into_iter().map(|(_, summary)| summary).collect()))
                }
                Some(_) => (Digest::default(), None),
            };
            Evaluated { specs, summaries, counted, fingerprint, failure }
        });
        Ok(agreed.collect())
    }

    /// Returns the digest that each entry has on today's files, or `None` if they do not yield it.
    /// The pending withdrawals are applied if `with_pending` is set.
    pub(crate) fn recompute(
        &self,
        entries: &[&Known],
        with_pending: bool,
    ) -> Vec<Option<ColumnDigest>> {
        let left_out = if with_pending { self.source.withdrawn() } else { &self.accepted };
        let mut digests = vec![Some(ColumnDigest::ZERO); entries.len()];
        // Entries with the same recipe, or of the same registered covariate, are computed together.
        let mut by_source = BTreeMap::<_, Vec<usize>>::new();
        for (index, known) in
            entries.iter().enumerate().filter(|(_, known)| self.is_covered_by(known))
        {
            let spec = &known.entry.spec;
            let recipe = known.scan().filter(|_| !spec.registered).map(|scan| &scan.recipe[..]);
            by_source.entry(recipe.ok_or(spec)).or_default().push(index);
        }
        let by_source: Vec<_> = by_source.into_iter().collect();
        let computed = in_batches(&by_source, |(source, indices)| match source {
            Ok(recipe) => {
                let columns = self.source.earlier_scan(recipe, left_out);
                let digest = |&index: &usize| {
                    let at = entries[index].entry.spec.position_in(&columns)?;
                    let (column, analysed) = (&columns[at], analysed_of(&columns)[at]);
                    let digest = self.digester.digest(column.role, &column.values, analysed);
                    self.store(digest, column.role, &column.values, analysed);
                    Some(digest)
                };
                indices.iter().map(digest).collect()
            }
            Err(spec) => {
                let values = match spec.registered {
                    true => self.source.registered(&spec.name, spec.role).ok(),
                    false => Some(vec![1.0; left_out.len()]),
                };
                let summary =
                    values.map(|values| self.summarise_whole(spec.role, values, left_out));
                vec![summary.map(|summary| summary.digests.used); indices.len()]
            }
        });
        for ((_, indices), computed) in by_source.iter().zip(computed) {
            indices.iter().zip(computed).for_each(|(&index, digest)| digests[index] = digest);
        }
        digests
    }

    /// Recomputes the values of those `entries` that the disk lacks, and returns the digests of those
    /// that the site's files no longer give.
    pub(crate) fn restore<'k>(
        &self,
        entries: impl IntoIterator<Item = &'k Known<'k>>,
    ) -> BTreeSet<ColumnDigest> {
        let lost = self.recompute_lost(entries);
        if let Some(known) = lost.first() {
            tracing::warn!(
                "the stored values of {} are lost and the files no longer give them, which can hold \
                 new scans; consent to a `cofit history rebuild`",
                known.entry.spec.name
            );
        }
        lost.iter().filter_map(|known| known.current).collect()
    }

    /// Does the work of [`Self::restore`] without its warning, and returns the entries that stay lost.
    pub(crate) fn recompute_lost<'k>(
        &self,
        entries: impl IntoIterator<Item = &'k Known<'k>>,
    ) -> Vec<&'k Known<'k>> {
        let is_stored = |digest| self.values.as_ref().is_some_and(|values| values.has(digest));
        let is_lost = |known: &&Known| known.current.is_some_and(|digest| !is_stored(digest));
        let mut lost = Vec::from_iter(entries.into_iter().filter(is_lost));
        for with_pending in [false, true] {
            self.recompute(&lost, with_pending);
            lost.retain(is_lost);
        }
        lost
    }

    /// Returns the stored values that have this digest, unless they are lost.
    pub(crate) fn stored(&self, digest: ColumnDigest) -> Option<Vec<f64>> {
        let values = self.values.as_ref()?;
        Some(values.read(digest).ok()?.into_vec(values.people))
    }

    /// Returns whether the files still have each of the stored values with this `digest`, under the name in `spec`.
    pub(crate) fn is_in_files(&self, spec: &ColumnSpec, digest: ColumnDigest) -> bool {
        let both = self.stored(digest).zip(self.source.registered(&spec.name, spec.role).ok());
        both.is_some_and(|(stored, now)| stored.iter().zip(now).all(|(&x, y)| x == 0.0 || x == y))
    }

    /// Takes everybody who has withdrawn out of a column's stored values, stores the result, and returns
    /// its digest. Returns `None` if the values are not stored.
    pub(crate) fn without_withdrawn(
        &self,
        role: Role,
        digest: ColumnDigest,
    ) -> Option<ColumnDigest> {
        let stored = self.values.as_ref()?;
        let (values, mean) = stored.read_without(digest, self.source.withdrawn())?;
        let digest = self.digester.digest(role, &values, &vec![1.0; values.len()]);
        stored.write(digest, &values, mean);
        Some(digest)
    }

    /// Returns the columns of a recipe whose smallest or largest value, or whose rarest level, the
    /// pending withdrawals change. Returns `None` if the files do not yield the columns.
    pub(crate) fn ranges_changed_by_withdrawals(&self, recipe: &[u8]) -> Option<Vec<ColumnSpec>> {
        let ranges = |left_out| {
            let columns = self.source.scan(recipe, left_out).ok()?;
            let range = |(column, analysed): (&Column, _)| {
                let spread = Spread::of(column.role, &column.values, analysed);
                (column.spec(), spread.min, spread.max, spread.rare_level())
            };
            Some(Vec::from_iter(columns.iter().zip(analysed_of(&columns)).map(range)))
        };
        let (before, after) = (ranges(&self.accepted)?, ranges(self.source.withdrawn())?);
        let changed = before.into_iter().zip(after).filter(|(before, after)| before != after);
        Some(changed.map(|((spec, ..), _)| spec).collect())
    }

    /// Returns whether an entry's definition covers this site's people. A scan of the whole
    /// consortium also covers the sites that joined later.
    fn is_covered_by(&self, known: &Known) -> bool {
        let members: SiteSet =
            known.body.groups.iter().flat_map(|group| group.iter().cloned()).collect();
        known.sites().contains(known.my_name) || *known.sites() == members
    }

    fn scan(&self, scan: &ScanDefinition) -> LocalScan {
        let baseline = match self.has_pending_withdrawals() {
            true => Some(self.digester.digests(&self.source.scan(&scan.recipe, &self.accepted)?)),
            false => None,
        };
        let columns = self.source.scan(&scan.recipe, self.source.withdrawn())?;
        let (used, spreads): (Vec<_>, Vec<_>) = self.measure(&columns).into_iter().unzip();
        let own = columns.iter().zip(&used).enumerate();
        let own = own.filter(|(at, (column, _))| *at == 0 || column.role == Role::SiteCovariate);
        let own = Vec::from_iter(own.map(|(at, (column, digest))| (at, &column.name, digest)));
        let key = Digest::of("cofit site covariates", &own);
        let marking = cached(&self.marking, key, || leverage::marking_columns(&columns));
        let mut summaries = Vec::new();
        for (index, (column, analysed)) in columns.iter().zip(analysed_of(&columns)).enumerate() {
            let values = &column.values;
            let mut summary = if column.registered {
                self.registered(column.spec())?
            } else {
                let baseline = baseline.as_ref().and_then(|digests| digests.get(index));
                let digests =
                    Digests { used: used[index], baseline: *baseline.unwrap_or(&used[index]) };
                let scale = self.store_with(digests.used, &spreads[index], values, analysed);
                Summary { digests, scale, ..Summary::default() }
            };
            summary.spread = spreads[index];
            summary.varies |= summary.spread.min < summary.spread.max;
            summary.marks_somebody = column.marks_somebody || marking.contains(&index);
            summaries.push((column.spec(), summary));
        }
        for (index, sizes) in PeopleSets::of(&columns).sizes() {
            summaries[index].1.set_sizes = sizes;
        }
        let counted = summaries.pop_if(|it| it.0.is_counted_people()).map(|it| it.1);
        Ok((self.digester.fingerprint(&scan.id, &used), summaries, counted))
    }

    /// Returns the digest and the spread of each of a scan's columns.
    fn measure(&self, columns: &[Column]) -> Vec<(ColumnDigest, Spread)> {
        let measure = |Column { role, values, .. }: &Column, analysed: &[f64]| {
            (self.digester.digest(*role, values, analysed), Spread::of(*role, values, analysed))
        };
        let Some(people) = columns.first() else { return Vec::new() };
        let of_people = measure(people, &people.values);
        let others =
            columns.par_iter().zip(analysed_of(columns)).skip(1).map(|(column, analysed)| {
                // A registered covariate is the same column of the files in every scan.
                match column.registered && std::ptr::eq(analysed, &people.values[..]) {
                    true => cached(&self.among_people, (column.spec(), of_people.0), || {
                        measure(column, analysed)
                    }),
                    false => measure(column, analysed),
                }
            });
        rayon::iter::once(of_people).chain(others).collect()
    }

    fn registered(&self, spec: ColumnSpec) -> Result<Summary, String> {
        let summaries = || self.registered.lock().expect("no thread panicked");
        if let Some(&summary) = summaries().get(&spec) {
            return Ok(summary);
        }
        // The source may itself use the thread pool, so the lock is not held while it works.
        let values = self.source.registered(&spec.name, spec.role)?;
        let summary = self.summarise_whole(spec.role, values, &self.accepted);
        summaries().insert(spec, summary);
        Ok(summary)
    }

    /// Summarises a column over everyone who has a value and is not left out.
    fn summarise_whole(&self, role: Role, mut values: Vec<f64>, left_out: &[bool]) -> Summary {
        let has_value = |(value, &is_out): (&f64, &bool)| f64::from(!value.is_nan() && !is_out);
        let present: Vec<f64> = values.iter().zip(left_out).map(has_value).collect();
        values
            .iter_mut()
            .zip(&present)
            .filter(|(_, is)| **is == 0.0)
            .for_each(|(value, _)| *value = 0.0);
        let used = self.digester.digest(role, &values, &present);
        let scale = self.store(used, role, &values, &present);
        let Spread { min, max, .. } = Spread::of(role, &values, &present);
        let digests = Digests { used, baseline: used };
        Summary { digests, scale, varies: min < max, ..Summary::default() }
    }

    /// Returns whether each person has withdrawn.
    pub(crate) fn withdrawn(&self) -> &[bool] {
        self.source.withdrawn()
    }

    /// Returns the analysis of a scan.
    pub(crate) fn analysis(&self, scan: &ScanDefinition) -> Option<Analysis> {
        self.source.analysis(&scan.recipe)
    }

    /// Returns whether a scan has the shared covariate of this name.
    pub(crate) fn has_covariate(&self, scan: &ScanDefinition, name: &str) -> bool {
        self.source.has_covariate(&scan.recipe, name)
    }

    /// Returns everyone's values of a column, with NaN for a missing one, if it is registered and the files have it.
    pub(crate) fn registered_values(&self, spec: &ColumnSpec) -> Option<Vec<f64>> {
        spec.registered.then(|| self.source.registered(&spec.name, spec.role).ok())?
    }

    /// Returns the patterns of missing calls and the first variant after X, if the job needs them.
    pub(crate) fn missing_calls(&self) -> Option<(&crate::MissingCalls, cofit_core::VariantIndex)> {
        self.source.missing_calls()
    }

    /// Returns the columns to which the policy applies the distance check.
    pub(crate) fn scope(&self) -> Scope {
        Scope::of(self.consortium.rules.policy)
    }

    /// Keeps the values of a column, and returns their scale.
    fn store(&self, digest: ColumnDigest, role: Role, values: &[f64], analysed: &[f64]) -> Scale {
        self.store_with(digest, &Spread::of(role, values, analysed), values, analysed)
    }

    /// Does the same for a column whose `spread` is known.
    fn store_with(
        &self,
        digest: ColumnDigest,
        spread: &Spread,
        values: &[f64],
        analysed: &[f64],
    ) -> Scale {
        let Some(cache) = &self.values else {
            return Scale::default();
        };
        cache.write(digest, values, spread.mean);
        Scale::of(spread, values, analysed)
    }
}

/// The most scans whose columns are in memory at once.
pub const MAX_SCANS_AT_ONCE: usize = 8;

/// Maps `items` in parallel, a few at a time, since each holds a scan's columns in memory.
fn in_batches<T: Sync, R: Send>(items: &[T], map: impl Fn(&T) -> R + Sync) -> Vec<R> {
    items
        .chunks(MAX_SCANS_AT_ONCE)
        .flat_map(|batch| batch.par_iter().map(&map).collect::<Vec<_>>())
        .collect()
}
