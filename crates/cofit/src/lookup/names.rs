//! Finds the variants that a file of names means in each of several freezes.
//!
//! A variant's ID can change from one variant list to the next. A name that one freeze does not know
//! therefore stands there for the position and alleles that it has in the others.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use cofit_client::{Analyst, FoundVariants};
use cofit_core::{Digest, names_by_line};
use cofit_genotypes::{Variant, VariantNames};

use crate::scan::selection::possible_names;

/// The variants that each name means, as `CHROM:POS:REF:ALT`.
type Meanings = BTreeMap<String, BTreeSet<String>>;

/// What the names mean in one freeze.
pub(super) struct Named {
    pub variants: FoundVariants,
    /// The names that mean nothing here, although another freeze knows them.
    pub absent: Vec<String>,
}

/// Returns each freeze's variants that `text` names, and the names that no freeze knows.
pub(super) async fn in_each_freeze(
    analyst: &mut Analyst,
    freezes: BTreeSet<Digest>,
    text: &str,
) -> Result<(BTreeMap<Digest, Named>, BTreeSet<String>)> {
    let (mut named, mut by_freeze) = (BTreeMap::new(), BTreeMap::new());
    for freeze in freezes {
        let (variants, meanings) = in_freeze(analyst, freeze, text, &[]).await?;
        named.insert(freeze, Named { variants, absent: Vec::new() });
        by_freeze.insert(freeze, meanings);
    }
    let mut anywhere = Meanings::new();
    for (name, places) in by_freeze.values().flatten() {
        anywhere.entry(name.clone()).or_default().extend(places.iter().cloned());
    }
    for (freeze, meanings) in &by_freeze {
        let lacking =
            anywhere.iter().filter(|(name, _)| meanings.get(*name).is_none_or(BTreeSet::is_empty));
        let places =
            Vec::from_iter(lacking.clone().flat_map(|(_, places)| places).map(String::as_str));
        if !places.is_empty() {
            let (variants, here) = in_freeze(analyst, *freeze, text, &places).await?;
            let is_here = |place: &String| here.get(place).is_some_and(|it| !it.is_empty());
            let absent = lacking.filter(|(_, it)| !it.is_empty() && !it.iter().any(is_here));
            let absent = absent.map(|(name, _)| name.clone()).collect();
            named.insert(*freeze, Named { variants, absent });
        }
    }
    let is_unknown = |name: &String| {
        by_freeze.values().all(|meanings| meanings.get(name).is_some_and(BTreeSet::is_empty))
    };
    Ok((named, anywhere.into_keys().filter(is_unknown).collect()))
}

/// Returns the variants of one freeze that `text` or `places` name, and what each name means there.
async fn in_freeze(
    analyst: &mut Analyst,
    freeze: Digest,
    text: &str,
    places: &[&str],
) -> Result<(FoundVariants, Meanings)> {
    let with_places = |names: Vec<&str>| VariantNames::from_iter([&names, places].concat());
    let query = with_places(possible_names(text)).query();
    let FoundVariants { list, indices } = analyst.find_variants(freeze, Some(query)).await?;
    let listed = LazyCell::new(|| BTreeSet::from_iter(list.iter().map(|variant| variant.id)));
    let names = with_places(names_by_line(text, |it| listed.contains(it)).concat());
    let (mut chosen, mut meant) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for (variant, index) in list.iter().zip(indices) {
        let Variant { chromosome, position, reference, alternate, .. } = variant;
        let note = |&name: &usize| {
            let place = format!("{chromosome}:{position}:{reference}:{alternate}");
            meant.entry(name).or_default().insert(place);
        };
        if names.naming(&variant).inspect(note).count() > 0 {
            chosen.push((variant, index));
        }
    }
    let (variants, indices): (Vec<_>, _) = chosen.into_iter().unzip();
    let meanings =
        names.iter().map(|(name, number)| (name.into(), meant.remove(&number).unwrap_or_default()));
    Ok((FoundVariants { list: variants.into_iter().collect(), indices }, meanings.collect()))
}
