//! Finds the regions of long linkage, such as the MHC or an inversion, that make up a principal component.
//!
//! Such a component is a locus's haplotype, and adjusting for it would take away that locus's associations. Ancestry
//! spreads its loadings over the whole genome.

use std::collections::BTreeSet;

/// A window is one part in this many of the variants, which is about 30 Mb.
const WINDOWS_IN_GENOME: usize = 100;
/// A window has at least this many variants. Derived: chance then never gives it [`MAX_WINDOW_EXCESS`].
const MIN_WINDOW_VARIANTS: usize = 20;
/// A window makes up a component if its squared loadings are this many times the mean, and so a tenth of all.
const MAX_WINDOW_EXCESS: f64 = 10.0;
/// A variant of such a window is part of the region if its squared loading is above this multiple of the mean.
const MAX_VARIANT_EXCESS: f64 = 3.0;

/// Returns the places of the variants in such regions, given each component's `loadings` in the genome's order.
pub(super) fn local_variants(loadings: &[Vec<f64>]) -> BTreeSet<usize> {
    let mut local = BTreeSet::new();
    for component in loadings {
        let squares = Vec::from_iter(component.iter().map(|loading| loading * loading));
        let mean = squares.iter().sum::<f64>() / squares.len() as f64;
        let width = (squares.len() / WINDOWS_IN_GENOME).max(MIN_WINDOW_VARIANTS);
        for (start, window) in squares.windows(width).enumerate() {
            if window.iter().sum::<f64>() > MAX_WINDOW_EXCESS * mean * width as f64 {
                let places = start..start + width;
                local.extend(places.filter(|&it| squares[it] > MAX_VARIANT_EXCESS * mean));
            }
        }
    }
    local
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loadings_that_lie_together_are_a_region() {
        let with = |is_large: fn(usize) -> bool| {
            Vec::from_iter((0..5000).map(|it| if is_large(it) { -9.0 } else { 1.0 }))
        };
        let loadings = [with(|it| it % 100 == 0), with(|it| (700..750).contains(&it)), vec![]];
        assert_eq!(local_variants(&loadings), BTreeSet::from_iter(700..750));
    }
}
