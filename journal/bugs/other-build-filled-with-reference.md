# A sequenced file of another build becomes REF

**Status.** Fixed.

**Found by.** An outside test of the gene tests and their inputs.

**How it showed.** With the cases' batch on another build beside an array, 745 of 1,350 null variants were hits. With one chromosome not lifted over, `ALT_FREQ` fell by a fifth.

**Cause.** Any record of a chromosome, even one that matched nothing, made the file complete there.

**Fix.** Such a file shows no reach of its own, and with declared targets it fails the test `targets`. [The design](../absent-variants.md) has the rule.

**Cost.** None was measured.

**Test.** `declared_targets_that_the_records_contradict_stop_the_import` in `crates/genotypes`.
