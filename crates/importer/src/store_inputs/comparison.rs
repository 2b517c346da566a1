//! Compares a store with its inputs.
//!
//! This is the only such comparison. A node's start, `cofit import`, a freeze and `cofit doctor` all
//! act on its [`StoreState`].

use std::collections::BTreeSet;
use std::path::PathBuf;

use cofit_core::Digest;
use cofit_genotypes::{Import, Inventory, Shard, with_sidecar_files};

use super::{StoreInputs, StoreSettings, is_gone, sexes_in};
use crate::store_source::{self, SourceRecord, StoreSource, naming};
use crate::{BoxError, imported_files};

/// How a store compares with its inputs.
#[derive(Debug, PartialEq, Eq)]
pub enum StoreState {
    /// There is no store, or its index is damaged.
    Lost,
    /// Every input that is present is as it was at the import. A site may remove the others.
    Current,
    /// The inputs have changed, and all are present, so a new import loses nothing.
    Stale,
    /// Some inputs have changed while others are absent, so the store is out of date and may also be
    /// the only copy of some genotypes. The text says which, and what to do.
    Irreplaceable(String),
}

impl StoreInputs<'_> {
    /// Compares the store, which has the inventory `held`, with the inputs. `model` is the panel model
    /// from which it should be imputed, if any.
    ///
    /// It also returns a new source for a current store, if that would save reading the files again, or if
    /// nothing describes them yet.
    pub(crate) fn compare(
        &self,
        held: &Inventory,
        model: Option<&str>,
    ) -> Result<(StoreState, Option<StoreSource>), BoxError> {
        let StoreSettings { store, shard, .. } = self.settings;
        let source = StoreSource::read(store, held);
        let other_setting = if !shard.chunks(held.variants).eq(held.chunks.iter().map(|it| it.0)) {
            Some("`shard`")
        } else {
            // Release 0.1.0 recorded the model only in its fingerprint, which needs every input.
            let is_in_fingerprint = held.panel_models.is_empty() && self.missing().is_none();
            let is_other = |model| held.panel_models != [model] && !is_in_fingerprint;
            model.is_some_and(is_other).then_some("the panel model")
        };
        let whole = match (other_setting, self.missing_named()) {
            (None, None) => self.compare_whole(held, source.clone(), model)?,
            _ => (StoreState::Stale, None),
        };
        // Files that have only been renamed are not missed.
        let Some(missing) = self.describe_missing().filter(|_| whole.0 != StoreState::Current)
        else {
            return Ok(whole);
        };
        let described = source.filter(|it| it.inputs().is_some());
        let described = described.or_else(|| StoreSource::read_baseline(store, held));
        let changed = match other_setting {
            Some(setting) => Some(setting.into()),
            None => self.first_changed(held, described.as_ref())?,
        };
        if let Some(changed) = changed {
            let cause = format!("{changed} has changed since the import, but {missing}");
            return Ok((StoreState::Irreplaceable(cause), None));
        }
        let needs_baseline = described.is_none() && !held.is_unchecked();
        Ok((StoreState::Current, needs_baseline.then(|| self.baseline(held)).flatten()))
    }

    /// Describes the inputs that are left of an earlier release's import, so that later edits show.
    fn baseline(&self, held: &Inventory) -> Option<StoreSource> {
        let (contents, inputs) = self.record(None).ok()?;
        let source = self.source(held, contents, inputs);
        Some(StoreSource { record: SourceRecord::Baseline(source.inputs()?.clone()), ..source })
    }

    /// Judges a genotype file or its sidecar by the sizes and dates that earlier releases recorded.
    fn looks_edited(&self, path: &PathBuf) -> bool {
        match self.files.contains(path) {
            true => {
                !self.imported.is_empty() && !self.imported.iter().any(|it| it.looks_like(path))
            }
            false => imported_files::is_newer(path, &self.settings.store),
        }
    }

    /// Returns whether the genotype files that are left give what the store has of their chromosomes.
    /// That tells a copy from a correction, which a new date does not.
    fn present_files_give_store(&self, lacks_source: bool) -> Result<bool, BoxError> {
        let all = self.files.iter().cloned().zip(self.declarations_as_imported(lacks_source));
        let (files, declarations): (Vec<_>, Vec<_>) = all.filter(|it| !is_gone(&it.0)).unzip();
        let list = self.settings.list()?;
        let (exclusions, declarations) = (&self.settings.exclusions(&list)?, &declarations[..]);
        let import = Import::new(&files, &list, &self.settings.store);
        Ok(Import { declarations, exclusions, ..import }.gives_stored_chromosomes()?)
    }

    /// Does what [`Self::compare`] does, as if no file of the last import were absent.
    fn compare_whole(
        &self,
        held: &Inventory,
        source: Option<StoreSource>,
        model: Option<&str>,
    ) -> Result<(StoreState, Option<StoreSource>), BoxError> {
        let StoreSettings { store, patterns, .. } = self.settings;
        let models = [model, held.panel_models.first().map(String::as_str)];
        let mut fingerprints = models.into_iter().filter_map(|model| self.fingerprint(model));
        let Some(source) = source else {
            let noted = store_source::earlier_fingerprint(store);
            let has_wildcard = patterns.iter().any(|it| imported_files::wildcard_depth(&it.0) > 0);
            let state = if fingerprints.any(|now| Some(now.to_string()) == noted) {
                StoreState::Current
            } else if noted.is_some() && has_wildcard && self.imported.is_empty() {
                StoreState::Irreplaceable(UNRECORDED_FILES.into())
            } else {
                StoreState::Stale
            };
            return Ok((state, None));
        };
        let may_be_same = match &source.record {
            SourceRecord::Combined { fingerprint } => fingerprints.any(|it| it == *fingerprint),
            SourceRecord::Itemised(earlier) | SourceRecord::Baseline(earlier) => {
                let size = |path: PathBuf| Ok(path.metadata().map_err(naming(&path))?.len());
                let sizes = self.paths_but_list().map(size).collect::<std::io::Result<Vec<_>>>()?;
                sizes.into_iter().eq(earlier.files.iter().map(|file| file.size_bytes))
            }
        };
        if !may_be_same {
            return Ok((StoreState::Stale, None));
        }
        let (contents, now) = self.record(source.inputs())?;
        let has_same_list = match source.inputs() {
            Some(earlier) => earlier.list == now.list,
            None => self.settings.list()?.digest() == held.list,
        };
        if contents != source.contents || !has_same_list {
            return Ok((StoreState::Stale, None));
        }
        let renewed = Some(self.source(held, contents, now)).filter(|it| *it != source);
        Ok((StoreState::Current, renewed))
    }

    /// Names an input that is present and is not as it was at the import, if there is one.
    fn first_changed(
        &self,
        held: &Inventory,
        source: Option<&StoreSource>,
    ) -> Result<Option<String>, BoxError> {
        let StoreSettings { variant_list, exclude, exclude_palindromic, .. } = self.settings;
        let named = |path: &PathBuf| Ok(Some(path.display().to_string()));
        let list = (!is_gone(variant_list)).then(|| self.settings.list()).transpose()?;
        if self.imported.iter().any(|file| !self.wanted.contains(&file.path)) {
            return Ok(Some("`files`".into()));
        }
        let Some(earlier) = source.and_then(StoreSource::inputs) else {
            if list.is_some_and(|list| list.digest() != held.list) {
                return named(variant_list);
            }
            let edited = |file: &PathBuf| {
                with_sidecar_files(file)
                    .into_iter()
                    .find(|it| !is_gone(it) && self.looks_edited(it))
            };
            let mut absent = self.files.iter().chain(&self.absent).filter(|it| is_gone(it));
            // Nothing can record the outcome for an unchecked store, so every start would read the files.
            let differs = |_: &PathBuf| {
                held.is_unchecked()
                    || !self.present_files_give_store(source.is_none()).unwrap_or(false)
            };
            let edited = absent
                .find_map(edited)
                .or_else(|| self.files.iter().find_map(edited).filter(differs));
            return edited.as_ref().map_or(Ok(None), named);
        };
        let is_baseline = source.is_some_and(|it| matches!(it.record, SourceRecord::Baseline(_)));
        if earlier.declarations != self.settings.declaration_digests() {
            return Ok(Some("a declaration".into()));
        } else if earlier.exclude_palindromic != *exclude_palindromic {
            return Ok(Some("`exclude_palindromic`".into()));
        }
        if let Some(list) = list {
            if list.annotated_digest() != earlier.list {
                return named(variant_list);
            } else if exclude.as_ref().is_none_or(|file| !is_gone(file))
                && self.settings.excluded(&list)? != earlier.excluded
            {
                return exclude.as_ref().map_or(Ok(Some("`exclude`".into())), named);
            }
        }
        // Only a file that the import read can have been removed since. Another is a new setting.
        let was_read = |path: &PathBuf| earlier.files.iter().any(|it| it.role == self.role(path));
        let sex_files = self.sex_files().filter(|_| !is_baseline);
        if exclude.iter().chain(sex_files).any(|path| is_gone(path) && !was_read(path)) {
            return Ok(Some("`exclude` or `sex`".into()));
        }
        let left_behind = self.absent.iter().flat_map(|file| with_sidecar_files(file));
        let paths = BTreeSet::from_iter(self.paths_but_list().chain(left_behind)).into_iter();
        for path in paths.filter(|path| !is_gone(path) && Some(path) != exclude.as_ref()) {
            if is_baseline && !was_read(&path) && !self.looks_edited(&path) {
                continue;
            }
            let now = self.describe(&path, &earlier.files)?;
            if earlier.files.iter().any(|it| (it.role, it.contents) == (now.role, now.contents)) {
                continue;
            }
            let Some(before) = earlier.sexes.get(&now.role) else { return named(&path) };
            // Somebody whose line has been taken out keeps the sex that was imported.
            if sexes_in(&path, held)?
                .iter()
                .zip(before)
                .any(|(now, before)| now.is_some() && now != before)
            {
                return named(&path);
            }
        }
        Ok(None)
    }

    /// Returns the digest by which earlier releases knew the inputs: of their sizes and modification
    /// times, the declarations, the shard and the panel model.
    fn fingerprint(&self, model: Option<&str>) -> Option<Digest> {
        let describe = |path: PathBuf| {
            let metadata = path.metadata().ok()?;
            Some((metadata.len(), metadata.modified().ok()?))
        };
        let inputs: Vec<_> = self.paths().into_iter().map(describe).collect::<Option<_>>()?;
        let Shard { index, count } = self.settings.shard;
        let digest =
            self.with_declarations(Digest::of("cofit inputs", &(inputs, index, count, model)));
        // Without this setting the digest is that of release 0.1.0.
        Some(match self.settings.exclude_palindromic {
            true => Digest::of("cofit no palindromes", &digest),
            false => digest,
        })
    }
}

/// Says why a store of release 0.1.0 or 0.2.0 is kept, although its patterns match other files.
const UNRECORDED_FILES: &str = "the files have changed since an earlier release imported them, which \
    did not record how many there were; check that none is absent, and run `cofit import`";
