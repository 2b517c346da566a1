# A trait is disguised in a sum of two

**Status.** Fixed.

**Found by.** An attack on [the rules for rows](../rules-for-rows.md).

**How it showed.** Three sites lacked the traits `w` and `y + 3 w`, and only site a of them carried the variants. The scans of those two and of `y` gave a's own scores. Release 0.4.0 withheld these rows, though it published them if the other sites also lacked a few people's values.

**Cause.** Traits are correlated in pairs, and `y` has a correlation of 0.3 with the sum. A site that lacks one of two unrelated traits is not asked, since the scans usually show only its allele counts.

**Fix.** The subtraction check already finds the sum, at the sites that have all three traits. It passed it, since what is left belongs to many people at three sites. Each site now names the traits of a close fit,
and the new scan is compared with each of them on the sample of variants, as if they correlated. That takes further rounds only if a trait is a sum of two or more. A sum with over a fifth of its variation from noise is still not compared.

**Test.** `test_a_sum_of_two_traits_does_not_disguise_one` in `tests/disclosure/test_differences.py`.
