//! Doubles the DS of a record's haploid samples where their own fields do not show the ploidy.

use super::fields::SampleFields;

/// A sample's ploidy on one chromosome, outside the pseudoautosomal regions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SamplePloidy {
    /// The sample is diploid, or its DS is on that scale.
    Diploid,
    Haploid,
    /// The sample is haploid, but a DS beside `./.` is on the diploid scale.
    HaploidUnlessDoubleDot,
}

/// Decides whether the samples that are haploid elsewhere are haploid in one record. They are not
/// in the pseudoautosomal regions.
#[derive(Default)]
pub(super) struct RecordPloidy {
    /// Their haploid calls, less their diploid ones.
    haploid_calls: i64,
    /// Their calls of `0/0` without a dosage, which `bcftools merge -0` also writes for absent samples.
    bare_calls: i64,
    /// Their DS values beside `.` or no GT, less those of them with a diploid HDS or GP.
    lone_dot_votes: i64,
    /// Those of them that have a DS beside `.`, or no GT.
    lone_dots: Vec<usize>,
    /// Those of them that have a DS of unknown scale beside `./.`.
    double_dots: Vec<usize>,
}

impl RecordPloidy {
    /// Counts a sample that is haploid elsewhere.
    pub(super) fn add(&mut self, sample: usize, ploidy: SamplePloidy, fields: &SampleFields) {
        let SampleFields { gt, ds, expected, .. } = fields;
        if fields.ploidy() == Some(1) {
            self.haploid_calls += 1;
        } else if gt.is_called() {
            match gt.copies {
                0 if ds.is_none() && expected.is_none() => self.bare_calls += 1,
                // plink2 writes `0/1` for a haploid dosage near one half, so that shows nothing.
                1 => {}
                _ => self.haploid_calls -= 1,
            }
        } else if ds.is_none() {
            // A merge writes `./.` for an absent sample, whatever its ploidy.
        } else if gt.ploidy < 2 {
            self.lone_dot_votes += if expected.is_some() { -1 } else { 1 };
            // Two values of HDS may be another sample's, and agree with DS by chance.
            self.lone_dots.extend((expected.is_none() || gt.ploidy == 1).then_some(sample));
        } else if expected.is_none() && ploidy == SamplePloidy::Haploid {
            self.double_dots.push(sample);
        }
    }

    /// Doubles the dosages of unknown scale, if the record is haploid. `may_be_diploid` says whether
    /// it may be pseudoautosomal.
    pub(super) fn rescale(&self, values: &mut [f64], may_be_diploid: bool) {
        let calls = self.haploid_calls;
        let is_haploid = if may_be_diploid {
            let calls = calls - if calls > 0 { 0 } else { self.bare_calls };
            [(calls, self.lone_dot_votes) > (0, 0), calls > 0]
        } else {
            [(calls, self.lone_dot_votes) > (0, 0), calls > 0 || calls == 0 && self.bare_calls == 0]
        };
        for (samples, is_haploid) in
            [&self.lone_dots, &self.double_dots].into_iter().zip(is_haploid)
        {
            if is_haploid && samples.iter().all(|&sample| values[sample] <= 1.0) {
                samples.iter().for_each(|&sample| values[sample] *= 2.0);
            }
        }
    }
}
