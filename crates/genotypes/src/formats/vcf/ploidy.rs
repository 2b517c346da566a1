//! Finds the scale of a DS on a sex chromosome when the sample's GT does not show it.
//!
//! Most tools write a male's DS on X from 0 to 1, and cofit doubles it. plink2 leaves GT as `.`
//! where the dosage is uncertain, so the sample's ploidy is then taken from its other calls. Where
//! those do not tell either, the file is only checked for signs that males are on that scale.
//! On Y and the mitochondrion nobody is heterozygous, so the range of DS shows its scale.

use super::fields::{HETEROZYGOUS_DS, SampleFields};
use super::header::VcfHeader;
use super::record_ploidy::SamplePloidy;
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
/// The highest DS that plink2 writes by default for a haploid sample, which it then calls `0/1`.
const MAX_DS_OF_HAPLOID: f64 = 1.101;
/// The most records of a short X, on which many females may have no higher DS than that. On a longer
/// one, the survey has more records than this.
const MAX_RECORDS_OF_SHORT_X: usize = 500;
/// The DS from which a sample counts as having one whole copy.
const MIN_DS_OF_ONE_COPY: f64 = 0.9;
/// The number of such values, with none above 1, that show a haploid scale on Y or the
/// mitochondrion. Fewer could be errors or heteroplasmy. Not tuned.
const MIN_HAPLOID_CARRIERS: u32 = 3;
/// On Y or the mitochondrion, one such value in each of many people shows a second scale if those people
/// are this many times those who have higher values too. `journal/bugs/mt-batches-on-two-scales.md` has the trials.
const MIN_RATIO_OF_SECOND_SCALE: usize = 10;

/// What a sample of records shows about one person.
#[derive(Clone, Default)]
struct PersonEvidence {
    /// Whether there is a haploid call. At the end of the survey, other signs count too.
    is_haploid: bool,
    /// Whether there is a call of `0` without a dosage. `bcftools merge -0` writes that for anybody
    /// who is absent from a record of males.
    has_bare_call: bool,
    /// Whether one is in a record with a diploid call, where a merge would have written `0/0`.
    has_own_bare_call: bool,
    /// Whether there is a call of `1/1`, or of `0/0` with a DS. A merge writes neither.
    has_own_diploid_call: bool,
    /// Whether there is a call of `0/0` or `1/1`.
    has_diploid_call: bool,
    /// Whether there is a diploid GT that neither a merge nor plink2 gives to a haploid sample.
    has_diploid_dosage: bool,
    /// Whether there is a DS beside a GT of `.`.
    has_lone_dot: bool,
    /// Whether there is a DS beside a GT of `./.`.
    has_double_dot: bool,
    /// What stands beside diploid GTs in the records in which males are haploid.
    beside_diploid_gt: DiploidGtEvidence,
    has_ds_above_0: bool,
    /// The number of DS values from [`MIN_DS_OF_ONE_COPY`] to 1.
    ds_near_1: u32,
    has_ds_without_ploidy: bool,
    has_ds_above_1: bool,
    /// Whether a DS is above [`MAX_DS_OF_HAPLOID`].
    has_diploid_ds: bool,
    has_homozygous_ds: bool,
    has_homozygous_gt: bool,
    heterozygous_calls: u32,
    /// The calls such as `1/.` that have no dosage beside them, and so are missing.
    half_calls: u32,
}

/// The kinds of DS that one person has beside a diploid GT. They show its scale if he is haploid.
#[derive(Clone, Copy, Default)]
struct DiploidGtEvidence {
    /// The number of DS values beside `./.`.
    uncalled: u32,
    /// Whether one is too low for a call of `0/1`, so that it is on the haploid scale.
    has_low: bool,
    /// Whether one is above 1, so that it is on the diploid scale.
    has_high: bool,
    /// Whether a call of `0/0` has a low DS above 0, as when missing calls have been overwritten.
    has_overwritten_call: bool,
}

/// Collects evidence on each sample's ploidy from records of one sex chromosome.
pub(super) struct PloidySurvey {
    is_x: bool,
    may_be_from_plink2: bool,
    names_plink2: bool,
    is_merged: bool,
    records: usize,
    people: Vec<PersonEvidence>,
    /// Whether the file writes `./.`, so that a lone `.` means a haploid sample.
    has_double_dot: bool,
    /// Whether it has a DS above 1 beside a lone `.`, which shows the opposite.
    has_diploid_lone_dot: bool,
    /// Whether the current record has a sample that is written as haploid.
    record_has_haploid: bool,
    /// Whether the current record has a diploid call.
    record_has_diploid_call: bool,
    /// The current record's samples with a call of `0` and no dosage.
    record_bare_calls: Vec<usize>,
    /// The current record's samples with a diploid GT, their DS, and whether that GT is called.
    record_diploid_gts: Vec<(usize, f64, bool)>,
    /// The calls `1/1` that have a DS, and those of them whose DS is at most 1.
    homozygous_calls: [usize; 2],
    /// The calls `0/0` whose DS shows a whole copy of ALT.
    carriers_without_alt: u64,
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
    pub(super) fn new(sample_count: usize, is_x: bool, header: &VcfHeader) -> Self {
        let people = vec![PersonEvidence::default(); sample_count];
        Self {
            is_x,
            may_be_from_plink2: header.may_be_from_plink2,
            names_plink2: header.names_plink2,
            is_merged: header.is_merged(),
            records: 0,
            people,
            has_double_dot: false,
            has_diploid_lone_dot: false,
            record_has_haploid: false,
            record_has_diploid_call: false,
            record_bare_calls: Vec::new(),
            record_diploid_gts: Vec::new(),
            homozygous_calls: [0; 2],
            carriers_without_alt: 0,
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
        self.records += 1;
        let has_diploid_call = std::mem::take(&mut self.record_has_diploid_call);
        for sample in self.record_bare_calls.drain(..) {
            self.people[sample].has_own_bare_call |= has_diploid_call;
        }
        let has_haploid = std::mem::take(&mut self.record_has_haploid);
        for (sample, ds, is_called) in self.record_diploid_gts.drain(..) {
            let seen = &mut self.people[sample].beside_diploid_gt;
            if is_called {
                seen.has_overwritten_call |= has_haploid;
            } else if has_haploid || !self.is_x {
                seen.uncalled += 1;
                seen.has_low |= ds < *HETEROZYGOUS_DS.start();
                seen.has_high |= ds > 1.0;
            }
        }
    }

    pub(super) fn add(&mut self, sample: usize, fields: &SampleFields) {
        let (person, gt) = (&mut self.people[sample], &fields.gt);
        if fields.ploidy() == Some(1) {
            let is_bare = gt.copies == 0 && fields.ds.is_none() && fields.expected.is_none();
            *(if is_bare { &mut person.has_bare_call } else { &mut person.is_haploid }) = true;
            self.record_bare_calls.extend(is_bare.then_some(sample));
        }
        self.record_has_haploid |= fields.ploidy() == Some(1);
        self.has_double_dot |= gt.ploidy == 2 && gt.has_missing_allele;
        if gt.ploidy == 2 && gt.is_called() {
            person.has_diploid_call |= gt.copies != 1;
            person.has_own_diploid_call |= gt.copies == 2 || gt.copies == 0 && fields.ds.is_some();
            person.has_diploid_dosage |= person.has_own_diploid_call;
            self.record_has_diploid_call = true;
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
            if gt.ploidy == 1 && gt.has_missing_allele {
                (person.has_lone_dot, self.record_has_haploid) = (true, true);
                self.has_diploid_lone_dot |= ds > 1.0;
            } else if gt.ploidy == 2 && gt.has_missing_allele {
                person.has_double_dot = true;
                person.has_diploid_dosage |= !HETEROZYGOUS_DS.contains(&ds);
            }
            let is_odd_call =
                gt.is_called() && gt.copies == 0 && ds > 0.0 && ds < *HETEROZYGOUS_DS.start();
            if gt.ploidy == 2 && (fields.ploidy().is_none() || is_odd_call) {
                self.record_diploid_gts.push((sample, ds, gt.is_called()));
            }
            person.has_ds_above_0 |= ds > 0.0;
            person.ds_near_1 += u32::from((MIN_DS_OF_ONE_COPY..=1.0).contains(&ds));
            person.has_ds_above_1 |= ds > 1.0;
            person.has_diploid_ds |= ds > MAX_DS_OF_HAPLOID;
            person.has_homozygous_ds |= ds > 1.5;
            self.homozygous_ds[0] += f64::from(ds > 1.5);
            self.record_ds = (self.record_ds.0 + ds, self.record_ds.1 + 1.0);
            self.carriers_without_alt += u64::from(
                gt.ploidy == 2 && gt.is_called() && gt.copies == 0 && ds >= MIN_DS_OF_ONE_COPY,
            );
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

    /// Returns whether any haploid call shows the order of the probabilities.
    pub(super) fn shows_order_of_probabilities(&self) -> bool {
        self.haploid_calls[0] > 0
    }

    /// Returns whether every call is `0/0`, even those of carriers, so that the calls show no ploidy.
    pub(super) fn has_void_calls(&self) -> bool {
        let has_other_call = |p: &PersonEvidence| {
            p.is_haploid || p.has_bare_call || p.has_homozygous_gt || p.heterozygous_calls > 0
        };
        self.carriers_without_alt >= MIN_HAPLOID_CARRIERS.into()
            && !self.people.iter().any(has_other_call)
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
            person.is_haploid || person.has_homozygous_gt && person.heterozygous_calls == 0
        };
        let is_never_homozygous = |person: &PersonEvidence| {
            person.heterozygous_calls >= MIN_TELLING_CALLS && !person.has_homozygous_gt
        };
        self.are_many(is_never_homozygous) && !self.are_many(is_never_heterozygous)
    }

    /// Returns each sample's ploidy, and any sign that dosages will still be on the wrong scale.
    pub(super) fn finish(mut self) -> (Vec<SamplePloidy>, Option<PloidyDoubt>) {
        for person in &mut self.people {
            // These signs are weak. A haploid sample can have `./.` where missing calls are
            // written so, `0/0` from a merge, and a high DS beside plink2's `0/1`.
            let may_be_female = self.is_x && (person.has_diploid_call || person.has_diploid_ds);
            let seems_diploid =
                person.has_diploid_dosage && (may_be_female || person.has_homozygous_ds);
            let is_diploid =
                person.has_own_diploid_call || seems_diploid && !person.has_own_bare_call;
            person.is_haploid |= person.has_bare_call && !is_diploid;
        }
        // On Y and the mitochondrion, one person's haploid call shows the ploidy of all.
        let dot_is_haploid = !self.has_diploid_lone_dot
            && (self.has_double_dot || !self.is_x && self.people.iter().any(|p| p.is_haploid));
        for person in &mut self.people {
            person.is_haploid |=
                dot_is_haploid && person.has_lone_dot && !person.has_diploid_dosage;
        }
        let unknown_scale = if self.is_x { self.doubt_on_x() } else { self.infer_from_range() };
        let has_both_scales = |person: &PersonEvidence| {
            let seen = person.beside_diploid_gt;
            person.is_haploid && (seen.has_overwritten_call || seen.has_low && seen.has_high)
        };
        let [homozygous, low] = self.homozygous_calls;
        let doubt = if low >= 3 && 100 * low > MAX_ODD_PERCENT * homozygous {
            Some(PloidyDoubt::CallsDisagree)
        } else if self.are_many(has_both_scales) {
            Some(PloidyDoubt::OverwrittenCalls)
        } else {
            unknown_scale
        };
        (self.ploidies(), doubt)
    }

    /// Returns each sample's ploidy, with the scale of a haploid one's DS beside `./.`.
    ///
    /// Some tools write `./.` for every missing call. Others keep the ploidy, and then it is a `0/1`
    /// of plink2's that has been removed. A person who shows neither goes with the majority.
    fn ploidies(&self) -> Vec<SamplePloidy> {
        let own_scale_is_haploid = |person: &PersonEvidence| match person.beside_diploid_gt {
            DiploidGtEvidence { has_high: true, .. } => Some(false),
            DiploidGtEvidence { has_low: true, .. } => Some(true),
            _ => person.has_lone_dot.then_some(false),
        };
        let haploid = || self.people.iter().filter(|person| person.is_haploid);
        let [diploid_votes, haploid_votes] = [false, true]
            .map(|scale| haploid().filter(|p| own_scale_is_haploid(p) == Some(scale)).count());
        // On the haploid scale, some of many values would be low, and none above 1.
        let uncalled: u64 = haploid().map(|p| u64::from(p.beside_diploid_gt.uncalled)).sum();
        let may_be_haploid =
            uncalled < MIN_TELLING_CALLS.into() && haploid().all(|person| !person.has_ds_above_1);
        let usual =
            haploid_votes > diploid_votes || haploid_votes == diploid_votes && may_be_haploid;
        let ploidy = |person: &PersonEvidence| match own_scale_is_haploid(person).unwrap_or(usual) {
            _ if !person.is_haploid => SamplePloidy::Diploid,
            true => SamplePloidy::Haploid,
            false => SamplePloidy::HaploidUnlessDoubleDot,
        };
        self.people.iter().map(ploidy).collect()
    }

    /// On Y or the mitochondrion, marks the people without calls as haploid if carriers have a DS
    /// of 1, and not of 2. Returns a doubt if the file shows neither scale, or both.
    fn infer_from_range(&mut self) -> Option<PloidyDoubt> {
        let is_unknown = |person: &PersonEvidence| {
            person.has_ds_without_ploidy && !person.is_haploid && !person.has_diploid_call
        };
        let unknown = || self.people.iter().filter(|person| is_unknown(person));
        let carriers: u64 = unknown().map(|person| u64::from(person.ds_near_1)).sum();
        let is_in_doubt = if self.people.iter().any(|p| p.has_homozygous_ds || p.has_homozygous_gt)
        {
            let never_above_1 = |p: &PersonEvidence, least| {
                is_unknown(p) && p.ds_near_1 >= least && !p.has_ds_above_1
            };
            let below = unknown().filter(|p| never_above_1(p, 1)).count();
            let both = unknown().filter(|p| p.ds_near_1 > 0 && p.has_ds_above_1).count();
            // On one scale, those who have higher values also have some near 1.
            let are_apart = below > MIN_RATIO_OF_SECOND_SCALE * (both + 1);
            self.are_many(|p| never_above_1(p, if are_apart { 1 } else { MIN_TELLING_CALLS }))
        } else if unknown().all(|person| !person.has_ds_above_1)
            && (carriers >= MIN_HAPLOID_CARRIERS.into() || self.people.iter().any(|p| p.is_haploid))
        {
            self.people.iter_mut().for_each(|person| person.is_haploid |= is_unknown(person));
            false
        } else {
            !self.people.iter().any(|person| person.is_haploid || person.has_diploid_call)
                && unknown().any(|person| person.has_ds_above_0)
        };
        is_in_doubt.then_some(PloidyDoubt::NoScale)
    }

    /// Returns whether males have `./.` beside a haploid DS, and somebody has no other sign of a ploidy.
    fn has_uncalled_person_of_either_sex(&self) -> bool {
        let is_of_either_sex = |p: &PersonEvidence| {
            // plink2 also calls males `0/1`.
            let is_female = p.has_diploid_call
                || p.has_diploid_ds
                || !self.may_be_from_plink2 && (p.heterozygous_calls > 0 || p.has_ds_above_1);
            p.beside_diploid_gt.uncalled > 0 && p.has_ds_above_0 && !p.is_haploid && !is_female
        };
        self.people.iter().any(|p| p.is_haploid && p.beside_diploid_gt.has_low)
            && self.people.iter().any(is_of_either_sex)
    }

    /// Returns any sign that males who are not known to be haploid are misread on X.
    fn doubt_on_x(&self) -> Option<PloidyDoubt> {
        // A `./.` shows nothing in a file that has no other GT.
        let has_other_gts =
            self.people.iter().any(|p| p.has_lone_dot || p.has_diploid_call || p.is_haploid);
        // A DS just above 1 is a heterozygous female's, unless plink2 wrote it. A header can be lost,
        // so that is believed only on a short X, where females may have nothing else to show.
        let trusts_ds_above_1 = !self.may_be_from_plink2 && self.records <= MAX_RECORDS_OF_SHORT_X;
        let looks_halved = |person: &PersonEvidence| {
            // A merge writes `./.` for everybody of a batch without GT.
            let may_lack_gt = self.is_merged
                && self.records >= MIN_TELLING_CALLS as usize
                && person.heterozygous_calls == 0;
            let is_diploid = person.has_diploid_call
                || has_other_gts && person.has_double_dot && !may_lack_gt
                || trusts_ds_above_1 && person.has_ds_above_1;
            // With a higher `--hard-call-threshold`, plink2 gives males a DS of up to 1.5.
            let has_diploid_ds = match self.names_plink2 && !has_other_gts {
                true => person.has_homozygous_ds,
                false => person.has_diploid_ds,
            };
            person.has_ds_without_ploidy && !(has_diploid_ds || is_diploid || person.is_haploid)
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
        if self.has_uncalled_person_of_either_sex() {
            Some(PloidyDoubt::DoubleDots)
        } else if self.are_many(|person| person.half_calls >= MIN_TELLING_CALLS) {
            Some(PloidyDoubt::HalfCalls)
        } else if self.has_heterozygous_males() {
            Some(PloidyDoubt::FewHomozygotes)
        } else {
            (self.are_many(looks_halved) && !has_doubled_males && !has_only_females)
                .then_some(PloidyDoubt::NoCalls)
        }
    }
}
