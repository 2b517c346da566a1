//! Finds the variants that a file of names means in each of several freezes.
//!
//! A variant's ID can change from one variant list to the next. A name that one freeze does not know
//! therefore stands there for the position and alleles that it has in the others.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use cofit_client::{Analyst, FoundVariants};
use cofit_core::{Digest, names_by_line};
use cofit_genotypes::{GenomePosition, Variant, VariantNames, chromosome_key};

use crate::scan::selection::possible_names;

/// The variants that each name means, as `CHROM:POS:REF:ALT`.
pub(super) type Meanings = BTreeMap<String, BTreeSet<String>>;

/// The names to look for.
#[derive(Clone, Copy)]
pub(super) enum Names<'a> {
    /// Those in the text of a list.
    Listed(&'a str),
    /// Those of a table, each of which is a whole cell.
    Exactly(&'a [&'a str]),
}

impl<'a> Names<'a> {
    fn possible(self) -> Vec<&'a str> {
        match self {
            Self::Listed(text) => possible_names(text),
            Self::Exactly(names) => names.into(),
        }
    }

    fn given(self, is_id: impl FnMut(&'a str) -> bool) -> Vec<&'a str> {
        match self {
            Self::Listed(text) => names_by_line(text, is_id).concat(),
            Self::Exactly(names) => names.into(),
        }
    }
}

/// What the names mean in one freeze.
pub(super) struct Named {
    pub variants: FoundVariants,
    /// The names that mean nothing here, although another freeze knows them.
    pub absent: Vec<String>,
}

impl Named {
    /// Keeps the variants whose `CHROM:POS:REF:ALT` is wanted.
    pub(super) fn keep(&mut self, is_wanted: impl Fn(&String) -> bool) {
        let FoundVariants { list, indices } = &self.variants;
        let all = list.iter().zip(indices.iter().copied());
        let (kept, indices): (Vec<_>, _) =
            all.filter(|it| is_wanted(&it.0.positional_id())).unzip();
        self.variants = FoundVariants { list: kept.into_iter().collect(), indices };
    }
}

/// Returns each freeze's variants that `text` names, the names that no freeze knows, and what each name means.
pub(super) async fn in_each_freeze(
    analyst: &mut Analyst,
    freezes: BTreeSet<Digest>,
    text: Names<'_>,
) -> Result<(BTreeMap<Digest, Named>, BTreeSet<String>, Meanings)> {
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
    Ok((named, anywhere.keys().filter(|it| is_unknown(it)).cloned().collect(), anywhere))
}

/// Returns the variants of one freeze that `text` or `places` name, and what each name means there.
async fn in_freeze(
    analyst: &mut Analyst,
    freeze: Digest,
    text: Names<'_>,
    places: &[&str],
) -> Result<(FoundVariants, Meanings)> {
    let with_places = |names: Vec<&str>| VariantNames::from_iter([&names, places].concat());
    let mut query = with_places(text.possible()).query();
    query.spans.extend(text.possible().into_iter().filter_map(position).map(|at| (at.clone(), at)));
    let FoundVariants { list, indices } = analyst.find_variants(freeze, Some(query)).await?;
    let listed = LazyCell::new(|| BTreeSet::from_iter(list.iter().map(|variant| variant.id)));
    let names = with_places(text.given(|it| listed.contains(it)));
    let mut at_positions = BTreeMap::<_, Vec<_>>::new();
    for (name, number) in names.iter().filter(|(name, _)| !listed.contains(name)) {
        position(name).into_iter().for_each(|at| at_positions.entry(at).or_default().push(number));
    }
    let (mut chosen, mut meant) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for (variant, index) in list.iter().zip(indices) {
        let Variant { chromosome, position, reference, alternate, .. } = variant;
        let note = |&name: &usize| {
            let place = format!("{chromosome}:{position}:{reference}:{alternate}");
            meant.entry(name).or_default().insert(place);
        };
        let here = (!at_positions.is_empty())
            .then(|| at_positions.get(&(chromosome_key(chromosome), position)));
        let here = here.flatten().into_iter().flatten().copied();
        if names.naming(&variant).chain(here).inspect(note).count() > 0 {
            chosen.push((variant, index));
        }
    }
    let (variants, indices): (Vec<_>, _) = chosen.into_iter().unzip();
    let meanings =
        names.iter().map(|(name, number)| (name.into(), meant.remove(&number).unwrap_or_default()));
    Ok((FoundVariants { list: variants.into_iter().collect(), indices }, meanings.collect()))
}

/// Returns the place of a name of the form `CHROM:POS`, which means every variant there.
fn position(name: &str) -> Option<GenomePosition> {
    let (chromosome, position) = name.split_once(':')?;
    Some((chromosome_key(chromosome), position.parse().ok()?))
}
