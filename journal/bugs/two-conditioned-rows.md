# Two conditioned rows can show one person's genotype at the conditioning variant

**Status.** Open.

**Found by.** [A review of the search for signals](../review-of-signals.md#leaks).

**How it showed.** Two variants differed in one person. Their rows, with and without `--condition`, gave that person's genotype at six of six leads. Nothing says who it is.

**Cause.** A variant's plain and conditioned rows together give its sum of products with the lead. Two such sums differ by the lead's genotypes in the people in whom the variants differ.

**Fix.** None. That sum follows from exact rows, so the only remedy is to withhold rows. Withholding the later of each close pair [would cost 22% of the rows](../closing-leaks.md#not-closed) with 6,000 people, and 9% with 30,000.

It would not close the leak either. We scanned three variants, of which one was the sum of the others in all but one of 1,500 people, as two branches of a haplotype give. Any two differed in over 500 people, so no rule on pairs would withhold one.
Their rows again gave all six genotypes. A complete rule would have to search every combination of variants for one that few people carry.

**Cost.** None so far, since nothing has changed.

**Test.** `test_two_conditioned_rows_do_not_show_one_persons_genotype_at_the_lead` in `tests/known_issues/test_conditioning.py` is expected to fail.

## Known issue: One person's data, rank 80

**Two conditioned rows can show one person's genotype at the conditioning variant,** if their variants differ only in that person. Nothing says who.

**Meanwhile.** Share no conditioned rows.

**Shown by.** `test_two_conditioned_rows_do_not_show_one_persons_genotype_at_the_lead`
