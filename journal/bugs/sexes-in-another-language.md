# Halved males passed where the sexes were labelled `Man` and `Kvinna`

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A site wrote males as `0/1` on a few variants of X, and labelled the sexes `Man` and `Kvinna`, or `man` and `vrouw`. Its rows were `OK`, and wrong.

**Cause.** [An earlier fix](labels-of-sex-misjudged.md) took every word beside an English label for a non-answer, so nobody was compared.

**Fix.** The two commonest labels are always compared, both ways round. If one may be a non-answer, as `U` or a word beside `female` may, the genotypes decide. Its people
count as males only if women with their frequencies would have had ten or more homozygous calls, and they have at most a tenth of that. A word beside a label for men needs
no such evidence, since sound males are not heterozygous.

**Cost.** A column with many unknown sexes takes one more comparison. Halved males with a doubtful label are [still missed](halved-males-without-sex.md) on very few or rare variants,
or if imputation made some homozygous. A site of women that labels them `M`, beside a word for no answer, can get [the known false alarm](unknown-sex-taken-for-male.md).

**Test.** `test_halved_males_are_found_whatever_the_sexes_are_called` in `tests/e2e/test_halved_males.py`. `any_two_labels_show_halved_males` and
`many_women_who_gave_no_answer_are_cleared_by_their_homozygotes` in `crates/qc/src/halved_males.rs`.
