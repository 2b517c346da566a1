# Calls that plink2 made from stale dosages are used

**Status.** Open where no missing call shows it, as with `--hard-call-threshold 0.499`, or after a merge. It is fixed for plink2's default threshold.

**Found by.** An outside test of [the fix for stale dosages](recorded-step-leaves-stale-dosages.md).

**How it showed.** `bcftools norm -c s` exchanged an imputed record's alleles and `GT`, and left `DS`. plink2 read it with `dosage=DS`, and wrote only calls, by `erase-dosage` or `--export vcf`. With that at one site of four, a `BETA` was 0.106 for 0.284.

**Cause.** The header records the step, but not whether plink2 read the stale `DS` or the sound `GT`. In our trial, the calls from stale dosages had the same bytes, in PGEN and `.pvar`, as the `GT` of another file on which the step changed nothing.

**Fix.** minimac, Beagle and `cofit impute` call everybody, and plink2 by default leaves a dosage uncalled that is over 0.1 from a whole number. So a missing call on an autosome shows that it read the dosages, and the test `calls` then stops the import.
That does not hold after a merge or a step of bcftools that erases calls, and those files pass.

Stopping at every imputed file of calls with such a header was built twice, and undone. It covers all cases, but refuses the sound conversion of `GT`, which two tests require to pass. That is the usual way to hard calls from merged batches.

**Cost.** A sound conversion of `GT` after such a step stops if a tool that the header does not record made calls missing. It needs `accept = ["calls"]`.

**Test.** `a_missing_call_shows_that_plink_made_an_imputed_files_calls_from_stale_dosages` in `crates/genotypes`. `best_guesses_that_plink_made_from_stale_dosages_are_not_used` is expected to fail.

## Known issue: Wrong answers, rank 20

**Calls that plink2 made from dosages which bcftools had left stale are used, if the dosages were erased and no missing call shows it,** as with best guesses or merged batches.

**Meanwhile.** Import imputed files as they were written, or keep the dosages.

**Shown by.** `best_guesses_that_plink_made_from_stale_dosages_are_not_used` in `crates/genotypes`
