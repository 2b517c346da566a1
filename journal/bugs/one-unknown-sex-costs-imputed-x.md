# One unknown sex costs a site all of its imputed X

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** With one of 400 sexes unknown, `cofit impute` wrote X, and the import dropped all of it. When imputing into a store, such people instead got about the panel's frequency, and counted as called.

**Cause.** The import took any warning named `array ploidy` for an earlier release's halved men. The imputation removed doubtful people's calls, and then imputed them.

**Fix.** Only a file without this release's mark of checks loses X. Doubtful people's dosages on X are missing.

**Test.** `an_imputed_file_keeps_x_if_a_few_of_its_people_lost_their_calls` in `crates/genotypes/tests/genotypes/ploidy.rs`, and `test_one_halved_male_costs_only_his_own_calls_on_x`.
