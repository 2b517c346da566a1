//! Reports the variants and pools that a batch lacks although many of the site's other people carry them.
//!
//! That has two readings. The batch may truly have no carrier, as controls do of a disease's variant. Or quality
//! control removed the record, or a capture kit missed it. Either wrong reading gives a wrong row.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{SiteWarning, VariantIndex};

use super::MIN_EXPECTED;
use super::batch::{Batch, MIN_COMMON_FREQUENCY, Reach, share_of_carriers};
use crate::import::TestFailure;
use crate::import::site_files::SiteFiles;
use crate::{Dosages, Import, ImportTest, VariantList};

/// The number of variants that the warning names.
const MAX_EXAMPLES: usize = 20;

/// A file lacks a variant of which its people should have many carriers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::import) struct Doubt {
    /// Whether nothing decides between the two readings, so that the file fails the test `targets`.
    is_undecided: bool,
    file: u32,
}

impl Doubt {
    /// Returns the gravest doubt about the batches that are `lacking` a variant or pool, each with one of its files.
    /// The site's other people have the dosages `read` from this many `files`.
    pub(super) fn find<'a>(
        site: &SiteFiles,
        variant: VariantIndex,
        lacking: impl Iterator<Item = (&'a Batch, u32)>,
        (read, files): (&Dosages, usize),
    ) -> Option<Self> {
        let share = std::cell::LazyCell::new(|| share_of_carriers(read, files));
        let is_doubted = |&(batch, file): &(&Batch, u32)| {
            let is_telling = |people: usize| people as f64 * *share >= MIN_EXPECTED;
            let places = site.samples.places_of(file as usize);
            is_telling(batch.people)
                && is_telling(places.filter(|&it| read.get(it).is_nan()).count())
        };
        let doubt = |(batch, file): (&Batch, u32)| {
            let may_be_common = site.import.list.alt_frequency(variant).is_none()
                && *share >= 2.0 * MIN_COMMON_FREQUENCY;
            let is_undecided = (may_be_common || matches!(batch.reach, Reach::Genes))
                && !batch.must_carry(site, variant)
                && !site.import.declared(file as usize).accepts(ImportTest::Targets);
            Self { is_undecided, file }
        };
        lacking.filter(is_doubted).map(doubt).max()
    }
}

/// The doubts of an import, by their variants.
#[derive(Default)]
pub(in crate::import) struct Doubts(pub BTreeMap<VariantIndex, Doubt>);

impl Doubts {
    /// Returns the variants at which a file fails the test `targets`.
    pub(in crate::import) fn undecided(&self) -> impl Iterator<Item = VariantIndex> {
        self.0.iter().filter(|it| it.1.is_undecided).map(|it| *it.0)
    }

    /// Returns the failure of each of those files.
    pub(in crate::import) fn failures(&self, import: &Import) -> impl Iterator<Item = TestFailure> {
        let problem = "it lacks variants or pools that many of the site's other people carry, and nothing shows \
            whether its own people were sequenced there. `cofit site check` lists them. If it is an exome or a \
            panel, declare its capture kit's BED file as `targets = \"FILE\"`. If quality control removed them, \
            `exclude` them, or give the list frequencies with `cofit variants anchor --frequencies`. If its people \
            truly have no carrier, add records of their calls, or waive this test";
        let files =
            BTreeSet::from_iter(self.0.values().filter(|it| it.is_undecided).map(|it| it.file));
        files
            .into_iter()
            .filter_map(|it| import.failure(it as usize, ImportTest::Targets, problem.into()))
    }

    /// Returns the warning about the doubted variants, if there are any. Only the site sees which they are.
    pub(in crate::import) fn warning(&self, list: &VariantList) -> Option<SiteWarning> {
        let verdict = "some of its sequenced files lack variants or pools that many of its other people carry. Their \
            people are missing at those that the list calls common, and homozygous REF at the others; the site \
            should `exclude` any that quality control removed from those files, and import again";
        let examples =
            Vec::from_iter(self.0.keys().take(MAX_EXAMPLES).map(|&it| list.get(it).to_string()));
        let detail = format!("{} variants, such as {}", self.0.len(), examples.join(" "));
        (!self.0.is_empty()).then(|| SiteWarning::new("variants of some batches", verdict, detail))
    }
}
