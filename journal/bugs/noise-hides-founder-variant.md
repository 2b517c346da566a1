# Imputation noise hides a founder variant

**Status.** Fixed.

**Found by.** A [simulation](../founder-variants.md#imputation-noise) of the rule for founder variants.

**How it showed.** Once the other sites' small dosages added up to a ninth of a site's alleles, its founder variant was published, with a correlation of up to 0.996 with its own result.

**Cause.** Sites were weighed by their minor alleles. Noise adds many alleles and hardly any variation.

**Fix.** Sites are [weighed by their information](../weighing-information.md).

**Cost.** [The rule's page](../weighing-information.md#cost) has it.

**Test.** `test_neither_imputation_noise_nor_a_batch_effect_hides_a_founder_variant` in `tests/disclosure/test_shares.py`.
