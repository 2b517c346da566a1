//! Carries a request over from one variant list to a later one.
//!
//! A position means the same in both lists only if they are on one genome build. Where that is not known, whatever
//! rests on positions is refused.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use cofit_core::VariantIndex;
use cofit_genotypes::{ChromosomeKey, ListIndex, Variant, VariantList, chromosome_key};
use cofit_protocol::{ScanRequest, SelectedBy, Selection};

use crate::scan::recorded_options::selected_by;
use crate::scan::selection::select_regions;
use crate::scan::{GenomeBuild, segments};

/// The share of a chromosome's variants, in the list that has fewer, that must keep their places to show one build.
/// Between GRCh37 and GRCh38 a few percent do.
const MIN_KEPT_SHARE: f64 = 0.5;

/// The variant lists of a study's freeze and of the present one.
pub(super) struct ListChange<'a> {
    old: &'a VariantList,
    new: &'a VariantList,
    /// The genome build of each, if it is known.
    builds: [Option<String>; 2],
    index: ListIndex<'a>,
    /// The new list's variant with each ID, or `None` if several have it.
    ids: OnceCell<HashMap<&'a str, Option<VariantIndex>>>,
    /// The chromosomes whose positions mean the same in both lists.
    unmoved: OnceCell<BTreeSet<ChromosomeKey>>,
}

impl<'a> ListChange<'a> {
    pub(super) fn new([old, new]: &'a [VariantList; 2], builds: [Option<String>; 2]) -> Self {
        let (ids, unmoved) = Default::default();
        Self { old, new, builds, index: ListIndex::new(new), ids, unmoved }
    }

    /// Makes a `request` on the old list ask for the same in the new one. If its options cannot be applied again, it
    /// returns what became of its variants, in a phrase that follows the scan's name.
    pub(super) fn renumber(&self, request: &mut ScanRequest) -> Result<Option<String>> {
        let (old, mut notice) = (request.clone(), None);
        if !old.is_fit() {
            (request.variants, notice) = self.selection(&old)?;
            ensure!(request.variants.count() > 0, "the variant list has none of its variants");
        }
        for named in &mut request.analysis.conditioning {
            let lost = || format!("the variant list no longer has {}", named.name);
            named.variant = self.new_index(named.variant).with_context(lost)?;
            named.name = self.new.get(named.variant).positional_id();
        }
        let builds = self.builds_of_x(&old)?;
        let in_build = |build| segments(self.new, (&request.analysis, &request.variants), build);
        let mut all = Vec::from_iter(builds.into_iter().map(in_build));
        all.dedup();
        let Ok([only]) = <[_; 1]>::try_from(all) else {
            bail!("its request does not show in which build to find the hemizygous part of X");
        };
        request.analysis.segments = only;
        Ok(notice)
    }

    /// Returns each build that may place the hemizygous part of X in the new list, or `None` if `old` halves no males.
    fn builds_of_x(&self, old: &ScanRequest) -> Result<Vec<Option<GenomeBuild>>> {
        if !old.analysis.segments.iter().any(|it| it.hemizygous) {
            return Ok(vec![None]);
        } else if let Some(name) = &self.builds[1] {
            return Ok(vec![Some(GenomeBuild::of_list(name)?)]);
        }
        self.require_unmoved(&ChromosomeKey::X, "--build")?;
        // A request does not name its build, so each one that gives the old segments is tried.
        let gives_old = |build: &Option<GenomeBuild>| {
            segments(self.old, (&old.analysis, &old.variants), *build) == old.analysis.segments
        };
        Ok(GenomeBuild::value_variants().iter().copied().map(Some).filter(gives_old).collect())
    }

    /// Returns the new list's variants for a request, and says how they came about unless its options chose them.
    fn selection(&self, old: &ScanRequest) -> Result<(Selection, Option<String>)> {
        let options = selected_by(old);
        if let Some(SelectedBy { regions, has_extract: false }) = &options {
            let check = |chromosome: &ChromosomeKey| self.require_unmoved(chromosome, "--region");
            return Ok((select_regions(self.new, regions, check)?, None));
        }
        let (mut variants, mut lost) = (Vec::new(), 0);
        for (name, all) in self.old.chromosomes() {
            // Without its options, a request is taken to mean each chromosome that it has whole.
            if options.is_none() && old.variants.covers(&all) {
                variants.extend(self.index.variants_on(&chromosome_key(&name)));
                continue;
            }
            for variant in all.filter(|&it| old.variants.contains(it)) {
                match self.new_index(variant) {
                    Some(index) => variants.push(index),
                    None => {
                        self.require_unmoved(&chromosome_key(&name), "its choice of variants")?;
                        lost += 1;
                    }
                }
            }
        }
        variants.sort_unstable();
        variants.dedup();
        let gains = match options {
            Some(_) => "It gains none",
            None => "It gains only the new ones of the chromosomes that it had whole",
        };
        let notice = format!(
            "had {} variants, of which the new list lacks {lost} and it now has {}. {gains}",
            old.variants.count(),
            variants.len()
        );
        Ok((variants.into_iter().collect(), Some(notice)))
    }

    /// Returns the new list's form of an old variant. Anchoring may have exchanged its alleles.
    fn new_index(&self, variant: VariantIndex) -> Option<VariantIndex> {
        let old = (variant < self.old.len()).then(|| self.old.get(variant))?;
        let chromosome = chromosome_key(old.chromosome);
        let (is_unmoved, here) =
            (self.is_unmoved(&chromosome), self.index.variants_on(&chromosome));
        let is_name = old.id != "." && Variant::position_in_name(old.id).is_none();
        let named = (is_name || is_unmoved && old.id != ".").then(|| *self.ids().get(old.id)?);
        let is_same =
            |at: &u32| here.contains(at) && old.match_alleles(&self.new.get(*at)).is_some();
        named.flatten().filter(is_same).or_else(|| self.at_same_place(&old).filter(|_| is_unmoved))
    }

    fn at_same_place(&self, old: &Variant) -> Option<VariantIndex> {
        let here = self.index.variants_on(&chromosome_key(old.chromosome));
        let alike = self.index.at_place_of(&here, old).filter(|(_, new)| old.has_place_of(new));
        alike.min_by_key(|(_, new)| new.reference != old.trimmed().reference).map(|it| it.0)
    }

    fn ids(&self) -> &HashMap<&'a str, Option<VariantIndex>> {
        self.ids.get_or_init(|| {
            let mut ids = HashMap::new();
            for (variant, index) in self.new.iter().zip(0..) {
                ids.entry(variant.id).and_modify(|it| *it = None).or_insert(Some(index));
            }
            ids
        })
    }

    fn is_unmoved(&self, chromosome: &ChromosomeKey) -> bool {
        if let [Some(old), Some(new)] = &self.builds {
            return old == new;
        }
        let unmoved = || {
            let by_key = |(name, all): (String, _)| (chromosome_key(&name), all);
            let mut old = BTreeMap::from_iter(self.old.chromosomes().into_iter().map(by_key));
            old.retain(|key, all| {
                let kept = all.clone().filter_map(|it| self.at_same_place(&self.old.get(it)));
                let fewer = all.len().min(self.index.variants_on(key).len());
                kept.count() as f64 >= MIN_KEPT_SHARE * fewer as f64
            });
            // A chromosome that only the new list has is on the others' build.
            let mut keys = BTreeSet::from_iter(old.into_keys());
            if keys.len() == self.old.chromosomes().len() {
                keys.extend(self.new.chromosomes().iter().map(|it| chromosome_key(&it.0)));
            }
            keys
        };
        self.unmoved.get_or_init(unmoved).contains(chromosome)
    }

    fn require_unmoved(&self, chromosome: &ChromosomeKey, what: &str) -> Result<()> {
        ensure!(
            self.is_unmoved(chromosome),
            "the variants have other positions now, as on another genome build, so {what} may no \
             longer mean the same"
        );
        Ok(())
    }
}
