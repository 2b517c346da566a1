//! Finds the scale of a DS on a sex chromosome when the sample's GT does not show it.
//!
//! Most tools write a male's DS on X from 0 to 1, and cofit doubles it. plink2 leaves GT as `.`
//! where the dosage is uncertain, so the sample's ploidy is then taken from its other calls. Where
//! those do not tell either, the file is only checked for signs that males are on that scale.

use super::fields::SampleFields;
use crate::formats::PloidyDoubt;

/// The share of samples or calls, in percent, above which a sign counts. Males are a far larger
/// share of nearly any cohort, and clean files show almost none. The value was not tuned.
const MAX_ODD_PERCENT: usize = 5;
/// Males count as doubled if the samples without a homozygous DS are under this share of those
/// expected. The share is near 1 or above if males are halved, and nearer one half if not.
const MAX_SHARE_OF_EXPECTED: f64 = 0.8;
/// They also do if the inbreeding coefficient is above this. Doubled males raise it to about their
/// share of the people, and a mixture of distant ancestries with halved males to about 0.1.
const MIN_INBREEDING_OF_DOUBLED: f64 = 0.2;
/// A file of females alone can be told from one with halved males if at most this share of them are
/// expected to have no homozygous DS. A fifth of halved males then add over [`MAX_ODD_PERCENT`].
const MAX_TELLING_SHARE: f64 = 0.3;
/// The number of calls of one kind from which a person counts as often having them. Not tuned.
const MIN_TELLING_CALLS: u32 = 10;

/// What a sample of records shows about one person.
#[derive(Clone, Default)]
struct PersonEvidence {
    has_haploid_call: bool,
    has_diploid_gt: bool,
    has_lone_dot: bool,
    has_ds_without_ploidy: bool,
    has_ds_above_1: bool,
    has_homozygous_ds: bool,
    has_homozygous_gt: bool,
    heterozygous_calls: u32,
    /// The calls such as `1/.` that have no dosage beside them, and so are missing.
    half_calls: u32,
}

/// Collects evidence on each sample's ploidy from records of one sex chromosome.
pub(super) struct PloidySurvey {
    people: Vec<PersonEvidence>,
    /// Whether the file writes `./.`, so that a lone `.` means a haploid sample.
    has_double_dot: bool,
    /// The calls `1/1` that have a DS, and those of them whose DS is at most 1.
    homozygous_calls: [usize; 2],
    /// The haploid calls that have a GP or HDS, and those of them that it contradicts.
    haploid_calls: [usize; 2],
    /// The number of DS values above 1.5, the number expected of diploid samples, and that of
    /// haploid ones who are doubled.
    homozygous_ds: [f64; 3],
    /// The sum and the number of the current record's DS values.
    record_ds: (f64, f64),
    /// The chance that a diploid sample is homozygous for ALT in none of the records so far, under
    /// Hardy-Weinberg equilibrium.
    chance_of_no_homozygote: f64,
}

impl PloidySurvey {
    pub(super) fn new(sample_count: usize) -> Self {
        let people = vec![PersonEvidence::default(); sample_count];
        Self {
            people,
            has_double_dot: false,
            homozygous_calls: [0; 2],
            haploid_calls: [0; 2],
            homozygous_ds: [0.0; 3],
            record_ds: (0.0, 0.0),
            chance_of_no_homozygote: 1.0,
        }
    }

    /// Ends the record whose samples have been added.
    pub(super) fn end_record(&mut self) {
        let (sum, count) = std::mem::take(&mut self.record_ds);
        let chance = (sum / (2.0 * count.max(1.0))).powi(2);
        self.chance_of_no_homozygote *= 1.0 - chance;
        self.homozygous_ds[1] += chance * count;
        self.homozygous_ds[2] += sum / 2.0;
    }

    pub(super) fn add(&mut self, sample: usize, fields: &SampleFields) {
        let (person, gt) = (&mut self.people[sample], &fields.gt);
        person.has_haploid_call |= fields.ploidy() == Some(1);
        person.has_diploid_gt |= gt.ploidy == 2 && (gt.has_missing_allele || gt.copies != 1);
        person.has_lone_dot |= gt.ploidy == 1 && gt.has_missing_allele;
        self.has_double_dot |= gt.ploidy == 2 && gt.has_missing_allele;
        if gt.ploidy == 2 && gt.is_called() {
            person.has_homozygous_gt |= gt.copies == 2;
            person.heterozygous_calls += u32::from(gt.copies == 1);
        } else if gt.ploidy == 2 && fields.ds.is_none() && fields.expected.is_none() {
            person.half_calls += gt.copies;
        }
        if let Some(is_contradicted) = fields.contradicts_haploid_call() {
            self.haploid_calls[0] += 1;
            self.haploid_calls[1] += usize::from(is_contradicted);
        }
        if let Some(ds) = fields.ds {
            person.has_ds_without_ploidy |= fields.ploidy().is_none();
            person.has_ds_above_1 |= ds > 1.0;
            person.has_homozygous_ds |= ds > 1.5;
            self.homozygous_ds[0] += f64::from(ds > 1.5);
            self.record_ds = (self.record_ds.0 + ds, self.record_ds.1 + 1.0);
            if gt.ploidy == 2 && gt.copies == 2 {
                self.homozygous_calls[0] += 1;
                self.homozygous_calls[1] += usize::from(ds <= 1.0);
            }
        }
    }

    /// Returns whether most haploid samples' probabilities are in the opposite order to their calls.
    pub(super) fn has_reversed_probabilities(&self) -> bool {
        2 * self.haploid_calls[1] > self.haploid_calls[0]
    }

    fn are_many(&self, has_sign: impl Fn(&PersonEvidence) -> bool) -> bool {
        let count = self.people.iter().filter(|person| has_sign(person)).count();
        100 * count > MAX_ODD_PERCENT * self.people.len()
    }

    /// Returns whether males seem to be written as heterozygous where they have ALT.
    ///
    /// On a short stretch, many females are never homozygous for ALT either. But others are then never
    /// heterozygous, as are males who are written correctly.
    fn has_heterozygous_males(&self) -> bool {
        let is_never_heterozygous = |person: &PersonEvidence| {
            person.has_haploid_call || person.has_homozygous_gt && person.heterozygous_calls == 0
        };
        let is_never_homozygous = |person: &PersonEvidence| {
            person.heterozygous_calls >= MIN_TELLING_CALLS && !person.has_homozygous_gt
        };
        self.are_many(is_never_homozygous) && !self.are_many(is_never_heterozygous)
    }

    /// Returns whether each sample is haploid, and any sign that dosages will still be halved.
    pub(super) fn finish(self, is_x: bool) -> (Vec<bool>, Option<PloidyDoubt>) {
        // On Y and the mitochondrion, one person's haploid call shows the ploidy of all.
        let dot_is_haploid = self.has_double_dot
            || (!is_x && self.people.iter().any(|person| person.has_haploid_call));
        let is_haploid = |person: &PersonEvidence| {
            person.has_haploid_call
                || (dot_is_haploid && person.has_lone_dot && !person.has_diploid_gt)
        };
        let looks_halved = |person: &PersonEvidence| {
            person.has_ds_without_ploidy
                && !(person.has_ds_above_1 || person.has_diploid_gt || is_haploid(person))
        };
        // With few records, many females never exceed 1 either. Males who are coded 0 or 2 then
        // show as more people with a homozygous DS than diploid samples would give.
        let never_homozygous = self.people.iter().filter(|p| !p.has_homozygous_ds).count() as f64;
        let expected = self.chance_of_no_homozygote * self.people.len() as f64;
        // With very few or rare variants, they show only as more homozygous values.
        let [found, if_diploid, if_doubled] = self.homozygous_ds;
        let needed = MIN_INBREEDING_OF_DOUBLED * (if_doubled - if_diploid);
        let has_doubled_males = never_homozygous < MAX_SHARE_OF_EXPECTED * expected
            || found - if_diploid > needed.max(3.0 * (if_diploid + 1.0).sqrt());
        let people = self.people.len() as f64;
        let has_only_females = expected <= MAX_TELLING_SHARE * people
            && 100.0 * (never_homozygous - expected) <= MAX_ODD_PERCENT as f64 * people;
        let [homozygous, low] = self.homozygous_calls;
        let doubt = if low >= 3 && 100 * low > MAX_ODD_PERCENT * homozygous {
            Some(PloidyDoubt::CallsDisagree)
        } else if self.are_many(|person| person.half_calls >= MIN_TELLING_CALLS) {
            Some(PloidyDoubt::HalfCalls)
        } else if self.has_heterozygous_males() {
            Some(PloidyDoubt::FewHomozygotes)
        } else {
            (self.are_many(looks_halved) && !has_doubled_males && !has_only_females)
                .then_some(PloidyDoubt::NoCalls)
        };
        (self.people.iter().map(is_haploid).collect(), doubt)
    }
}

/// Decides whether the samples that are haploid elsewhere are haploid in one record. They are not
/// in the pseudoautosomal regions.
#[derive(Default)]
pub(super) struct RecordPloidy {
    /// Their haploid calls, less their diploid ones.
    haploid_calls: i64,
    /// Their GTs of `.`, less those of `./.`.
    lone_dots: i64,
    /// Those of them that have a DS of unknown scale.
    unscaled: Vec<usize>,
}

impl RecordPloidy {
    /// Counts a sample that is haploid elsewhere.
    pub(super) fn add(&mut self, sample: usize, fields: &SampleFields) {
        match fields.ploidy() {
            Some(1) => self.haploid_calls += 1,
            // plink2 writes `0/1` for a haploid dosage near one half, so that shows nothing.
            Some(_) => self.haploid_calls -= i64::from(fields.gt.copies != 1),
            None => {
                self.lone_dots += if fields.gt.ploidy == 2 { -1 } else { 1 };
                self.unscaled.extend(fields.ds.map(|_| sample));
            }
        }
    }

    /// Doubles the dosages of unknown scale, if the record is haploid.
    pub(super) fn rescale(&self, values: &mut [f64]) {
        let is_haploid = (self.haploid_calls, self.lone_dots) > (0, 0);
        if is_haploid && self.unscaled.iter().all(|&sample| values[sample] <= 1.0) {
            self.unscaled.iter().for_each(|&sample| values[sample] *= 2.0);
        }
    }
}
