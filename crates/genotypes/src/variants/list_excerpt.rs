//! Some variants of a list, which keep their indices in it.

use std::sync::Arc;

use cofit_core::VariantIndex;

use super::{Variant, VariantList};

/// Some variants of a freeze's list, in genome order.
///
/// A variant's *index* counts in the whole list, and is what requests and rows name. Its *place* counts only in the
/// excerpt.
#[derive(Clone)]
pub struct ListExcerpt {
    variants: Arc<VariantList>,
    indices: Vec<VariantIndex>,
}

impl ListExcerpt {
    /// Pairs `variants` with their ascending `indices`.
    ///
    /// # Panics
    ///
    /// Panics unless there is an index for each variant.
    pub fn new(variants: VariantList, indices: Vec<VariantIndex>) -> Self {
        assert_eq!(variants.len() as usize, indices.len(), "each variant has an index");
        Self { variants: variants.into(), indices }
    }

    /// Returns the excerpt that has all of `list`.
    pub fn whole(list: VariantList) -> Self {
        Self { indices: (0..list.len()).collect(), variants: list.into() }
    }

    /// Returns each variant with its index.
    pub fn iter(&self) -> impl Iterator<Item = (VariantIndex, Variant<'_>)> {
        self.indices.iter().copied().zip(self.variants.iter())
    }

    /// Returns the variants' indices, in ascending order.
    pub fn indices(&self) -> &[VariantIndex] {
        &self.indices
    }

    /// Returns the variants as a list of their own. Its numbers are places, which no request may name.
    pub fn by_place(&self) -> &Arc<VariantList> {
        &self.variants
    }

    /// Returns the variant at a place, with its index.
    ///
    /// # Panics
    ///
    /// Panics if the excerpt has no such place.
    pub fn at_place(&self, place: u32) -> (VariantIndex, Variant<'_>) {
        (self.indices[place as usize], self.variants.get(place))
    }

    /// Returns the place of the variant with this index, if the excerpt has it.
    pub fn place_of(&self, index: VariantIndex) -> Option<u32> {
        self.indices.binary_search(&index).ok().map(|place| place as u32)
    }

    /// Returns the variants that are `wanted`.
    pub fn filtered(&self, mut wanted: impl FnMut(VariantIndex, &Variant) -> bool) -> Self {
        let (indices, variants): (_, Vec<_>) = self.iter().filter(|it| wanted(it.0, &it.1)).unzip();
        Self::new(variants.into_iter().collect(), indices)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_excerpt_of_an_excerpt_keeps_the_indices_of_the_list() {
        let at = |position| Variant {
            chromosome: "1",
            position,
            id: ".",
            reference: "A",
            alternate: "G",
        };
        let even =
            ListExcerpt::whole((100..110).map(at).collect()).filtered(|index, _| index % 2 == 0);
        let late = even.filtered(|_, variant| variant.position > 104);
        assert_eq!(
            Vec::from_iter(late.iter().map(|it| (it.0, it.1.position))),
            [(6, 106), (8, 108)]
        );
        assert_eq!([late.place_of(8), late.place_of(1)], [Some(1), None]);
    }
}
