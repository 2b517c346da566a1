# A gateway whose import fails or waits does not serve the ledger

**Status.** Fixed.

**Found by.** An outside test.

**How it showed.** After the sites restarted, a bad genotype file or an imputation without workers kept a gateway
away, which could block all results.

**Cause.** A gateway imported before it connected to any coordinator, and exited if that failed.

**Fix.** Only the pool of workers waits for the import, which is repeated until it succeeds. The site is connected but
not ready meanwhile. `cofit doctor` and `cofit local up` read the error from `import-failure` in `state_dir`.

**Cost.** A gateway's exit no longer shows a failed import. `test_a_new_exclusion_is_refused_until_the_files_are_back`
expected that exit, and now requires that the site takes part in no scan.

**Test.** `test_gateways_whose_imports_fail_or_wait_still_serve_the_ledger` in `tests/operating/test_changing_site.py`.
