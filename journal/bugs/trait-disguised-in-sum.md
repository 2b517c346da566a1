# A trait is disguised in a sum of two

**Status.** Open.

**Found by.** An attack on [the rules for rows](../rules-for-rows.md).

**How it showed.** Three sites lacked the traits `w` and `y + 3 w`, and only site a of them carried the variants. The scans of those two and of `y` gave a's own scores. Release 0.4.0 withheld these rows, though it published them if the other sites also lacked a few people's values.

**Cause.** Traits are correlated in pairs, and `y` has a correlation of 0.3 with the sum. A site that lacks one of two unrelated traits is not asked, since the scans usually show only its allele counts.

**Fix.** None is built. The sites could correlate each trait with what the other traits of the same people leave of an earlier one.

**Test.** `test_a_sum_of_two_traits_does_not_disguise_one` in `tests/known_issues/test_differences.py`.

## Known issue: One site's data, rank 25

**Where three sites lack two traits whose sum or difference is a third, three scans give one site's scores,** at the variants that only it carries among the three.

**Meanwhile.** Do not scan a trait, its part and the rest of it if some sites have only one of them.

**Shown by.** `test_a_sum_of_two_traits_does_not_disguise_one`
