# A non-answer was taken for a sex, and -1 never was

**Status.** Fixed. No release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site of women declined its sound X, because 60 women of another ancestry had the label `declined`. Halved males passed where sex was coded 1 and -1.

**Cause.** [The comparison](sexes-compared-wrongly.md) took the two commonest labels outside a fixed list, and compared 1 only with 0 and 2.

**Fix.** A label for female or male is compared only with the other one, or with a single letter such as `H` or `W`. A column without 0 and 2 compares -1 with 1.

**Cost.** A site that has only 1 and -1 can get [the false alarm that remains](unknown-sex-taken-for-male.md). A sex that is coded `U`, and a word in another language beside
`male` or `female`, were not compared until [a later fix](sexes-in-another-language.md).

**Test.** `any_two_labels_show_halved_males` and `women_of_unknown_sex_and_another_ancestry_are_not_taken_for_males` in `crates/qc/src/halved_males.rs`.
