# Calls that plink2 made from stale dosages are used

**Status.** Fixed. The import sees the files that keep a trace, and [the sites' vote](../reversed-alleles.md) nearly all variants of the others. The rest of this page is about the import.

**Found by.** An outside test of [the fix for stale dosages](recorded-step-leaves-stale-dosages.md).

**How it showed.** `bcftools norm -c s` exchanged an imputed record's alleles and `GT`, and left `DS`. plink2 read it with `dosage=DS`, and wrote only calls, by `erase-dosage` or `--export vcf`. With that at one site of four, a `BETA` was 0.106 for 0.284.

**Cause.** The header records the step, but not whether plink2 read the stale `DS` or the sound `GT`. In our trial, the calls from stale dosages had the same bytes, in PGEN and `.pvar`, as the `GT` of another file on which the step changed nothing.

**Fix.** minimac, Beagle and `cofit impute` call everybody, and plink2 by default leaves a dosage uncalled that is over 0.1 from a whole number. So a missing call on an autosome shows that it read the dosages, and the test `calls` then stops the import.
That does not hold after a merge or a step of bcftools that erases calls, and those files pass.

Stopping at every imputed file of calls with such a header was built twice, and undone. It covers all cases, but refuses the sound conversion of `GT`, which two tests require to pass. That is the usual way to hard calls from merged batches.

**Cost.** A sound conversion of `GT` after such a step stops if a tool that the header does not record made calls missing. It needs `accept = ["calls"]`.

**Test.** `a_missing_call_shows_that_plink_made_an_imputed_files_calls_from_stale_dosages` in `crates/genotypes`. `test_files_that_plink_left_without_a_trace_give_no_wrong_row` tests the vote.
