# Calls that bcftools made up give false hits

**Status.** Fixed.

**Found by.** An outside test with the real tools.

**How it showed.** A site joined two arrays with `bcftools merge --missing-to-ref`. Of the 20 variants that only one array had, 18 were false hits, with no notice.

**Cause.** The filled calls look like any others. We first thought no test of values safe, since people who are sorted by ancestry look much the same.

**Fix.** The header records the step, and the test `filled-calls` stops an import or an imputation that would use such a call. It is a test of its own, so that a site of sequenced samples can waive it and keep the test `calls`. Without a header, it [looks at the values](../slices-of-people.md#calls-that-were-made-up).

The importer's revision rose to 9, so that [stores of 0.4.0 are compared with their files](../earlier-stores.md). That would read or impute every site's genotypes again, although few have such a step. So a store of revision 8 is confirmed by its files' headers alone, unless one records a step that matters.

**Test.** `calls_that_bcftools_made_up_stop_the_import` in `crates/genotypes`.
