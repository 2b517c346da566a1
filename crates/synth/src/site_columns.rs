//! Draws the columns that mean something different at each site, for the diverse preset: the
//! site's own principal components and its genotyping batches.

use crate::random::{RandomStream, StreamPurpose};
use crate::samples::OutputColumn;

/// The number of steps of power iteration for each component. It separates the components of
/// ancestry. The rest are noise, and any orthogonal basis of them will do.
const POWER_ITERATIONS: usize = 100;

/// Returns `sitePC1` and so on: the principal components of the `joint` components within one site.
/// As in plink2's `--pca`, each has a mean of zero, unit length and an arbitrary sign.
pub(crate) fn own_components(seed: u64, site: u32, joint: &[OutputColumn]) -> Vec<OutputColumn> {
    let mut random = RandomStream::new(seed, StreamPurpose::SiteColumns, &[site, 0]);
    let centre = |column: &OutputColumn| {
        let mean = column.values.iter().sum::<f64>() / column.values.len() as f64;
        column.values.iter().map(|value| value - mean).collect::<Vec<f64>>()
    };
    let centred: Vec<_> = joint.iter().map(centre).collect();
    let covariance: Vec<Vec<f64>> =
        centred.iter().map(|a| centred.iter().map(|b| dot(a, b)).collect()).collect();
    let mut axes: Vec<Vec<f64>> = vec![];
    while axes.len() < joint.len() {
        let mut axis: Vec<f64> = joint.iter().map(|_| random.normal()).collect();
        for _ in 0..POWER_ITERATIONS {
            axis = covariance.iter().map(|row| dot(row, &axis)).collect();
            for earlier in &axes {
                let overlap = dot(earlier, &axis);
                axis.iter_mut().zip(earlier).for_each(|(a, e)| *a -= overlap * e);
            }
            normalise(&mut axis);
        }
        axes.push(axis);
    }
    let column = |(axis, rank): (&Vec<f64>, usize)| {
        let score = |sample: usize| centred.iter().zip(axis).map(|(c, a)| c[sample] * a).sum();
        let mut values: Vec<f64> = (0..centred[0].len()).map(score).collect();
        normalise(&mut values);
        OutputColumn { name: format!("sitePC{rank}"), decimals: 7, values }
    };
    axes.iter().zip(1..).map(column).collect()
}

/// Returns `batch`, which numbers from 1 the uneven runs of samples that were genotyped together.
/// Larger sites have more batches, from 2 to 12.
pub(crate) fn batches(seed: u64, site: u32, count: u32) -> OutputColumn {
    let mut random = RandomStream::new(seed, StreamPurpose::SiteColumns, &[site, 1]);
    let batches = (2 + count / 8_000).min(12);
    let end = |batch| (f64::from(batch) + random.between(-0.3, 0.3)) / f64::from(batches);
    let ends: Vec<f64> = (1..batches).map(end).collect();
    let batch = |sample| ends.partition_point(|end| end * f64::from(count) < f64::from(sample));
    let values = (0..count).map(|sample| 1.0 + batch(sample) as f64).collect();
    OutputColumn { name: "batch".into(), decimals: 0, values }
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// Scales `values` to unit length, unless they are all zero.
fn normalise(values: &mut [f64]) {
    let length = dot(values, values).sqrt();
    if length > 0.0 {
        values.iter_mut().for_each(|value| *value /= length);
    }
}
