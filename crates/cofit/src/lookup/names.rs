//! Finds the variants that a file of names means in each of several freezes.
//!
//! A variant's ID can change from one variant list to the next. A name that one freeze does not know
//! therefore stands there for the position and alleles that it has in the others.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use cofit_client::Analyst;
use cofit_core::{Digest, names_by_line};
use cofit_genotypes::{GenomePosition, ListExcerpt, Variant, VariantNames, chromosome_key};

use crate::scan::selection::possible_names;

/// The variants that each name means, as `CHROM:POS:REF:ALT`.
type Meanings = BTreeMap<String, BTreeSet<String>>;

/// What the names mean in one freeze.
pub(super) struct Named {
    pub variants: ListExcerpt,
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
    Ok((named, anywhere.keys().filter(|it| is_unknown(it)).cloned().collect()))
}

/// Returns the variants of one freeze that `text` or `places` name, and what each name means there.
async fn in_freeze(
    analyst: &mut Analyst,
    freeze: Digest,
    text: &str,
    places: &[&str],
) -> Result<(ListExcerpt, Meanings)> {
    let with_places = |names: Vec<&str>| VariantNames::from_iter([&names, places].concat());
    let mut query = with_places(possible_names(text)).query();
    query
        .spans
        .extend(possible_names(text).into_iter().filter_map(position).map(|at| (at.clone(), at)));
    let found = analyst.find_variants(freeze, Some(query)).await?;
    let listed = LazyCell::new(|| BTreeSet::from_iter(found.iter().map(|it| it.1.id)));
    let names = with_places(names_by_line(text, |it| listed.contains(it)).concat());
    let mut at_positions = BTreeMap::<_, Vec<_>>::new();
    for (name, number) in names.iter().filter(|(name, _)| !listed.contains(name)) {
        position(name).into_iter().for_each(|at| at_positions.entry(at).or_default().push(number));
    }
    let mut meant = BTreeMap::<_, BTreeSet<_>>::new();
    let chosen = found.filtered(|_, variant| {
        let Variant { chromosome, position, reference, alternate, .. } = *variant;
        let note = |&name: &usize| {
            let place = format!("{chromosome}:{position}:{reference}:{alternate}");
            meant.entry(name).or_default().insert(place);
        };
        let here = (!at_positions.is_empty())
            .then(|| at_positions.get(&(chromosome_key(chromosome), position)));
        let here = here.flatten().into_iter().flatten().copied();
        names.naming(variant).chain(here).inspect(note).count() > 0
    });
    let meanings =
        names.iter().map(|(name, number)| (name.into(), meant.remove(&number).unwrap_or_default()));
    Ok((chosen, meanings.collect()))
}

/// Returns the place of a name of the form `CHROM:POS`, which means every variant there.
fn position(name: &str) -> Option<GenomePosition> {
    let (chromosome, position) = name.split_once(':')?;
    Some((chromosome_key(chromosome), position.parse().ok()?))
}
