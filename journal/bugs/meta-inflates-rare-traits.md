# `meta` gave false positives for a rare trait

**Status.** Fixed.

**Found by.** Outside tests of `meta`, before and after its first fix.

**How it showed.** With 200 cases in two strata, it had 7.5 times the nominal false positives at 1e-4. Once it added up likelihoods, twelve strata with `--firth fallback` gave
p < 1e-3 to 999 of 1,000 null variants, and six files in REGENIE's form gave 50 false positives at 1e-4 where 2 were due.

**Cause.** Weights of 1 / `SE`² follow the outcome. The first fix then took a penalised row for a likelihood, so that each of Firth's rows added half a case, and took
a score test's or a Wald test's row for a parabola.

**Fix.** Each row gives [its unpenalised, skewed curve](../meta-of-rare-traits.md), and the sum gets at most one penalty.

**Cost.** A row takes 64 bytes of temporary space in place of 48. A file that lacks the variants that no case carries loses its rare alleles.

**Test.** `tests/e2e/test_meta_models.py`, and those in `crates/report/src/combine/likelihood.rs`.
