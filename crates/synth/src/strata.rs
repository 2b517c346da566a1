//! Draws a trait whose effects differ between strata, and an outside cohort's results for it.

use std::io::Write;
use std::path::Path;

use crate::SynthError;
use crate::consortium::SyntheticConsortium;
use crate::dosages::{DosageSampler, ONE};
use crate::genome::{CarrierPattern, SyntheticVariant, variant_id};
use crate::random::{RandomStream, StreamPurpose};
use crate::samples::{OutputColumn, SiteSamples};
use crate::write::create;

/// The trait's name.
pub(crate) const TRAIT: &str = "ldl";
/// The column that is 0 for people who never smoked, 1 for those who have stopped, and 2 for the rest.
pub(crate) const SMOKING: &str = "smoking";
/// The number that keys this module's random streams among the sites' columns.
const STREAM: u32 = 100;

/// Returns the four causal variants. Their effects are constant, and depend on sex, on age and on smoking.
fn causal_variants(consortium: &SyntheticConsortium) -> Vec<SyntheticVariant> {
    let (genome, is_common) = (&consortium.genome, |it: &SyntheticVariant| {
        it.carriers == CarrierPattern::Anyone && it.frequency[0] > 0.15 && !it.locus.is_indel()
    });
    let quarter =
        |number: u32| number * (genome.variants() / 4)..(number + 1) * (genome.variants() / 4);
    (0..4)
        .filter_map(|number| quarter(number).map(|it| genome.variant(it)).find(is_common))
        .collect()
}

/// Returns each sample's true number of minor alleles.
fn alleles(seed: u64, site: u32, variant: &SyntheticVariant, samples: &SiteSamples) -> Vec<f64> {
    let mut codes = Vec::new();
    DosageSampler::new(seed, site, variant).without_errors().fill(samples, &mut codes);
    codes.into_iter().map(|code| f64::from(code / ONE)).collect()
}

/// Returns the trait and the column of smoking at the site with index `site`.
pub(crate) fn columns(
    consortium: &SyntheticConsortium,
    site: u32,
    samples: &SiteSamples,
) -> [OutputColumn; 2] {
    let mut random =
        RandomStream::new(consortium.seed, StreamPurpose::SiteColumns, &[site, STREAM]);
    let (age, sex) = (&samples.covariates[0].values, &samples.covariates[1].values);
    let smoking = Vec::from_iter(age.iter().map(|_| f64::from(random.below(5) / 2)));
    let mut values = Vec::from_iter(age.iter().map(|_| 3.4 + 0.9 * random.normal()));
    for (number, variant) in causal_variants(consortium).iter().enumerate() {
        for (at, count) in alleles(consortium.seed, site, variant, samples).into_iter().enumerate()
        {
            let effects = [0.15, 0.25 * sex[at], 0.015 * (age[at] - 50.0), 0.15 * smoking[at]];
            values[at] += effects[number] * count;
        }
    }
    [
        OutputColumn { name: TRAIT.into(), decimals: 3, values },
        OutputColumn { name: SMOKING.into(), decimals: 0, values: smoking },
    ]
}

/// Writes into `folder` the results of one more cohort, of half the consortium's size, and a table of its causal
/// variants. As REGENIE does for a PLINK 1 file, both give the effect of the minor allele.
pub(crate) fn write_outside_cohort(
    consortium: &SyntheticConsortium,
    variants: &[u32],
    folder: &Path,
) -> Result<(), SynthError> {
    let (seed, site) = (consortium.seed, consortium.sizes.len() as u32);
    let count = (consortium.sizes.iter().sum::<u32>() / 2).max(3);
    let samples = SiteSamples::draw(seed, site, count, consortium.genome.is_diverse());
    let [outcome, _] = columns(consortium, site, &samples);
    let fit = |variant: &SyntheticVariant| {
        regress(&alleles(seed, site, variant, &samples), &outcome.values)
    };
    let minor_last = |it: &SyntheticVariant| match it.alternate_is_major {
        true => [it.locus.alternate, it.locus.reference],
        false => [it.locus.reference, it.locus.alternate],
    };
    create(&folder.join("biobank_ldl.regenie"), |out| {
        writeln!(out, "CHROM GENPOS ID ALLELE0 ALLELE1 A1FREQ N TEST BETA SE CHISQ LOG10P EXTRA")?;
        crate::write::tables::lines(out, variants, |line, &index| {
            let variant = consortium.genome.variant(index);
            let Some([frequency, beta, se]) = fit(&variant) else { return Ok(()) };
            let ([major, minor], at) = (minor_last(&variant), &variant.locus);
            let (chromosome, position, z) = (at.chromosome, at.position, beta / se);
            let log10p =
                -libm::log10(libm::erfc(z.abs() / std::f64::consts::SQRT_2).max(f64::MIN_POSITIVE));
            write!(
                line,
                "{chromosome} {position} {chromosome}:{position} {major} {minor} {frequency:.6} "
            )?;
            writeln!(line, "{count} ADD {beta:.6} {se:.6} {:.5} {:.5} NA", z * z, log10p.abs())
        })
    })?;
    create(&folder.join("published_ldl.tsv"), |out| {
        writeln!(out, "ID\tEFFECT_ALLELE\tOTHER_ALLELE\tBETA")?;
        causal_variants(consortium).iter().try_for_each(|variant| {
            let ([major, minor], beta) =
                (minor_last(variant), fit(variant).map_or(f64::NAN, |it| it[1]));
            writeln!(out, "{}\t{minor}\t{major}\t{beta:.3}", variant_id(variant.index))
        })
    })
}

/// Returns the allele's frequency, its slope and that slope's standard error, unless it has under five copies.
fn regress(alleles: &[f64], outcome: &[f64]) -> Option<[f64; 3]> {
    let count = alleles.len() as f64;
    let [x, y] = [alleles, outcome].map(|it| it.iter().sum::<f64>() / count);
    let add = |[xx, xy, yy]: [f64; 3], (a, b): (&f64, &f64)| {
        [xx + (a - x) * (a - x), xy + (a - x) * (b - y), yy + (b - y) * (b - y)]
    };
    let [xx, xy, yy] = alleles.iter().zip(outcome).fold([0.0; 3], add);
    (x * count >= 5.0 && xx > 0.0)
        .then(|| [x / 2.0, xy / xx, ((yy - xy * xy / xx) / (count - 2.0) / xx).sqrt()])
}
