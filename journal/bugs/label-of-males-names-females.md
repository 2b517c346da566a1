# `--males` with the females' label halves the women

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** All sites coded women as 1. With `--males sex=1`, 200 of 200 rows on X were off, by up to 0.1, with no notice.

**Cause.** The check of sex only compared the sites with each other.

**Fix.** Before the null fit, each site votes on whether the people with that label are heterozygous on X far more often than the others. The scan fails if more sites find that than the opposite.
A minority of reversed sites still gets a notice. A site abstains with under 30 people of either sex, or too few common variants on X.
The first fix read all of X, and an outside test passed it with a list that was mostly pseudoautosomal. Only the halved part is read now.

**Cost.** Such a plan reads up to 64 variants, and opens the difference of the votes in one more round. A dry run does not make this check.

**Test.** `test_a_scan_fails_if_its_label_for_males_names_the_females` in `tests/e2e/test_sound_sites.py`.
