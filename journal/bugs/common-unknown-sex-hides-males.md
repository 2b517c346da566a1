# A common word for an unknown sex hid halved males

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site had 300 people labelled `Man`, 300 `Kvinna` and 400 `Okänd`. Its males were written `0/1` on six variants of X, and those rows were `OK`, and wrong.

**Cause.** Only [the two commonest labels](sexes-in-another-language.md) were compared.

**Fix.** Unless the column has the label `1` or an English word for female, each pair of the three commonest labels is compared. The further pairs need the evidence of a doubtful label.

**Cost.** Such a column takes up to three times as long to compare. Beside `female`, a common unknown and another language's word for male can [still hide them](halved-males-without-sex.md).

**Test.** `a_common_word_for_unknown_does_not_hide_halved_males` in `crates/qc`.
