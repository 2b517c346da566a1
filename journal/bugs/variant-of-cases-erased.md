# A variant that only cases carried lost its association

**Status.** Fixed. No release had it.

**Found by.** An outside test of the rule for absent variants.

**How it showed.** With cases and controls in separate genomes' files, ten variants that 4% of the cases and no control carried went from `LOG10P` 53 to 67 to a `BETA` of 0, in `OK` rows.

**Cause.** A batch without a record was left missing if the site's other files predicted 20 carriers, and the mean fill then gave the controls the cases' mean. Pools and single genes had the same rule.

**Fix.** Within known targets, other batches make no variant or gene missing. They only cause a notice or a stop. [The design](../absent-variants.md#one-absent-variant) has the options.

**Cost.** A variant under 5% that quality control removed from one batch is [a zero](removed-variant-is-zero.md), with a notice. Sound batches that differ in a common variant are stopped if the list has no frequencies, and so are batches that differ under `targets = "genes"`.

**Test.** `controls_are_homozygous_at_a_variant_that_only_cases_carry`, `controls_are_homozygous_in_a_gene_that_only_cases_carry` and `a_batch_that_lacks_a_variant_which_may_be_common_stops_the_import` in `crates/genotypes`.
