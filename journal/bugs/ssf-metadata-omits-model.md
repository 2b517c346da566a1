# GWAS-SSF metadata misstated the model

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `adjusted_covariates` had only the plain numeric covariates, and nothing mentioned a stratum, a filter or an
unfinished scan. The web page had the same gap.

**Cause.** Both named one field of the provenance.

**Fix.** `adjusted_covariates` lists every kind of covariate, and the notes have the rest of the provenance. The page names the
other options; no test reads that line.

**Cost.** None.

**Test.** `test_ssf_metadata_states_the_whole_model` in `tests/e2e/test_reporting.py`.
