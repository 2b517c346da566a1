# The outlier check skips columns with two values

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** One scan gave one person's genotype at every variant. Under `strict`, a registered 0/1 covariate that
is rare in a stratum gave three people's.

**Cause.** Only columns that looked quantitative were tested. Also, the variance included that between sites, which site
intercepts remove.

**Fix.** The limit of a quarter applies to every trait and shared covariate, both about the pooled mean and about each
site's own. A binary column therefore needs about five people with its rarer value. Under `strict`, a registered
covariate with two values needs about 50 among the analysed, unless they lie within 12 standard deviations. The distance
check already asks more of other columns.

**Cost.** A scan with under five cases, or with a shared level of under five analysed people, needs an approval. Sites
see the rounded moments of binary columns too.

**Test.** `tests/disclosure/test_one_person.py::test_a_trait_that_is_nearly_all_one_persons_is_held`, and
`the_outlier_check_covers_columns_with_two_values` and
`a_registered_covariate_may_not_be_rare_in_a_stratum_under_strict` in `crates/disclosure/tests/checks/one_person.rs`.
