//! Groups the linked variants that may have been reversed together.
//!
//! Two reversed variants keep the sign of their correlation, so their agreement shows only that both are
//! sound or neither is. Such variants are judged as one, by their linkage with the variants around them.

/// Each variant's neighbours, with the log odds that the pair's sign is that of the other sites.
pub(super) type Neighbours = [Vec<(usize, f64)>];

/// Returns the runs, which are sets of at least two places that agreeing pairs connect. `is_opposed` tells
/// whether the other sites have the opposite commoner allele, if they have any. A run has a variant at
/// which they do, and none at which they have this site's.
pub(super) fn find(is_opposed: &[Option<bool>], neighbours: &Neighbours) -> Vec<Vec<usize>> {
    let mut is_free = Vec::from_iter(is_opposed.iter().map(|&it| it != Some(false)));
    let mut runs = Vec::new();
    for first in (0..is_opposed.len()).filter(|&at| is_opposed[at] == Some(true)) {
        let (mut run, mut reached) = (Vec::new(), vec![first]);
        while let Some(at) = reached.pop() {
            if std::mem::take(&mut is_free[at]) {
                run.push(at);
                reached.extend(neighbours[at].iter().filter(|it| it.1 > 0.0).map(|it| it.0));
            }
        }
        runs.extend((run.len() > 1).then_some(run));
    }
    runs
}

/// Lets the first variant of each run stand for it. That one gets all the pairs that leave the run, and the
/// highest of its `log_odds`, since linked frequencies are a single observation. The others cannot be taken.
pub(super) fn merge(
    runs: &[Vec<usize>],
    mut log_odds: Vec<f64>,
    neighbours: &Neighbours,
) -> (Vec<f64>, Vec<Vec<(usize, f64)>>) {
    let mut leaders = Vec::from_iter(0..neighbours.len());
    for run in runs {
        for &at in &run[1..] {
            leaders[at] = run[0];
            log_odds[run[0]] = log_odds[run[0]].max(log_odds[at]);
            log_odds[at] = f64::NEG_INFINITY;
        }
    }
    let mut merged = vec![Vec::new(); neighbours.len()];
    for (pairs, &leader) in neighbours.iter().zip(&leaders) {
        let pairs = pairs.iter().map(|&(other, weight)| (leaders[other], weight));
        merged[leader].extend(pairs.filter(|it| it.0 != leader));
    }
    (log_odds, merged)
}
