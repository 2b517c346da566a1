# Annotations that miss a site's records turn carriers into non-carriers

**Status.** Fixed.

**Found by.** An outside test of the gene tests and their inputs.

**How it showed.** Annotations on another build, or with `pLoF` for `LoF`, halved a pool's `ALT_FREQ`. Annotations that predated a batch of cases made four of six null genes significant. Nothing warned.

**Cause.** One usable line was enough for the whole file.

**Fix.** The test `annotations` stops the import if they miss a class, a gene, a batch's chromosome, or the variants that only one batch has. [The design](../absent-variants.md) has the rule.

**Cost.** A site whose own annotations lack a class or a gene must add the consortium's.

**Test.** `annotations_that_miss_records_stop_the_import` in `crates/genotypes`.
