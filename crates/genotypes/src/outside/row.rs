//! What one row of an outside table says about its variant.

use crate::Variant;
use crate::alleles::complement;

/// The cells of a row that name its variant. Whatever the table lacks is `None`.
#[derive(Clone, Copy, Debug)]
pub struct OutsideRow<'a> {
    /// Its ID. One such as `1:100:A:G` also gives the position, REF and ALT.
    pub id: Option<&'a str>,
    /// A second ID, which counts only if it has that form.
    pub spelt_id: Option<&'a str>,
    /// Its chromosome and position.
    pub place: Option<(&'a str, u32)>,
    /// The allele to which its effect belongs.
    pub effect_allele: &'a str,
    /// The other allele, or the possible ones with slashes between them.
    pub other_allele: Option<&'a str>,
    /// Both alleles, in an order that means nothing.
    pub both_alleles: Option<[&'a str; 2]>,
    /// Its REF.
    pub reference: Option<&'a str>,
    /// Its ALT alleles, with commas between them.
    pub alternates: Option<&'a str>,
    /// The effect allele's frequency, or NaN.
    pub frequency: f32,
}

/// What all of a row's cells together say about its alleles.
pub(super) struct Alleles<'a> {
    pub effect: &'a str,
    pub other: Option<&'a str>,
    /// Whether the effect allele is REF, if the row states that.
    pub is_effect_ref: Option<bool>,
}

pub(super) fn is_bases(allele: &str) -> bool {
    !allele.is_empty() && allele.bytes().all(|base| b"ACGTacgt".contains(&base))
}

/// Returns a single base's complement.
pub(super) fn complement_of(allele: &str) -> Option<&'static str> {
    let &[base] = allele.as_bytes() else { return None };
    ["A", "C", "G", "T"].into_iter().find(|it| it.as_bytes() == [complement(base)])
}

/// Returns the one of two alleles that is not `effect`, if the other is.
fn partner<'a>(effect: &str, both: [&'a str; 2]) -> Option<&'a str> {
    both.iter().position(|it| it.eq_ignore_ascii_case(effect)).map(|place| both[1 - place])
}

impl<'a> OutsideRow<'a> {
    /// Returns a row that has nothing but an effect allele.
    pub fn of_allele(effect_allele: &'a str) -> Self {
        let (id, spelt_id, place, other_allele, both_alleles, reference, alternates) =
            Default::default();
        let frequency = f32::NAN;
        Self {
            id,
            spelt_id,
            place,
            effect_allele,
            other_allele,
            both_alleles,
            reference,
            alternates,
            frequency,
        }
    }

    /// Returns its chromosome and position, from their own cells or else from its ID.
    pub fn position(&self) -> Option<(&'a str, u32)> {
        self.place.or_else(|| {
            [self.id, self.spelt_id].into_iter().flatten().find_map(Variant::position_in_name)
        })
    }

    /// Returns whether it leaves its other allele unknown.
    pub fn has_lone_allele(&self) -> bool {
        self.other_allele.is_none() && self.alleles().is_some_and(|it| it.other.is_none())
    }

    /// Returns the first of its alleles that is no run of bases, such as the code `I` for an insertion.
    pub fn coded_allele(&self) -> Option<&'a str> {
        let other = self.alleles().map_or(self.other_allele, |it| it.other);
        [self.effect_allele].into_iter().chain(other).find(|it| !is_bases(it))
    }

    /// Returns `None` if the cells contradict each other, or if the effect is that of REF against several alleles.
    pub(super) fn alleles(&self) -> Option<Alleles<'a>> {
        let (effect, mut other, mut is_effect_ref) = (self.effect_allele, self.other_allele, None);
        let is_effect = |allele: &str| allele.eq_ignore_ascii_case(effect);
        if let Some(both) = self.both_alleles.filter(|_| other.is_none()) {
            other = Some(partner(effect, both)?);
        }
        if let Some(reference) = self.reference {
            let may_be_other = |it: &str| other.is_none_or(|other| other.eq_ignore_ascii_case(it));
            let is_alternate =
                self.alternates.map_or(may_be_other(reference), |it| it.split(',').any(is_effect));
            if is_effect(reference) {
                self.alternates
                    .is_none_or(|it| !it.contains(',') && may_be_other(it))
                    .then_some(())?;
                (other, is_effect_ref) = (self.alternates.or(other), Some(true));
            } else if is_alternate {
                (other, is_effect_ref) = (Some(reference), Some(false));
            } else {
                other?;
            }
        }
        if let Some(named) =
            self.named_variant().filter(|_| other.is_none_or(|it| !it.contains('/')))
        {
            let both = [named.reference, named.alternate];
            let on_other_strand = || complement_of(partner(complement_of(effect)?, both)?);
            let reference = other.or_else(|| partner(effect, both)).or_else(on_other_strand)?;
            let how = Variant { reference, alternate: effect, ..named }.match_alleles(&named)?;
            (other, is_effect_ref) = (Some(reference), is_effect_ref.or(Some(how.is_swapped)));
        }
        Some(Alleles { effect, other, is_effect_ref })
    }

    /// Returns the alleles that an ID spells out, as `1:100:A:G`, `1:100_A_G`, `1-100-A-G` and `chr1_100_A_G_b38` do.
    fn named_variant(&self) -> Option<Variant<'a>> {
        [self.id, self.spelt_id].into_iter().flatten().find_map(|id| {
            let mut parts = id.split([':', '_', '-', '/']);
            let chromosome = parts.next()?;
            let position = parts.find_map(|it| it.parse().ok())?;
            let (reference, alternate) = (parts.next()?, parts.next()?);
            let named = Variant { chromosome, position, id, reference, alternate };
            (is_bases(reference) && is_bases(alternate)).then_some(named)
        })
    }
}
