# `meta` and `lookup` passed over the column of effect alleles

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** With `A1 A2 EFFECT_ALLELE` or `REF ALT RISK_ALLELE`, half of the effects were reversed. With MungeSumstats' `A1 A2 FRQ`, all were.

**Cause.** Each command had its own list of names, and took the first convention that fitted.

**Fix.** [One matcher](../outside-tables.md) reads the columns for both. A named effect allele wins. Otherwise a further column of alleles stops the read, whatever
its name. `meta` also refuses a bare `A1` that is nearly always REF unless its frequencies confirm it, and a risk allele with a negative
effect beside two other columns of alleles.

**Cost.** Some sound files need a column renamed.

**Test.** `crates/genotypes/src/outside/tests.rs`, and `tests/e2e/test_meta.py`.
