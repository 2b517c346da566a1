# A new `exclude` was ignored once the genotype files were gone

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A site removed its files after the import, and later excluded some variants. `cofit local up` and its gateway started, and the variants were scanned.

**Cause.** A store counts as current while an input is missing, whatever else has changed.

**Fix.** Such a store is compared with the exclusions, by the tables of the chunks concerned. If it has an excluded variant, the gateway or worker does not start,
`cofit local up` and `cofit doctor` fail, and each says what to do. The store is not edited, since it may be the only copy of those genotypes.

**Cost.** Such a site reads its variant list at each start, and is out of service until it puts the files back or undoes the exclusion. A variant that is taken off the `exclude` file stays absent
until the files are back. If the store's variant list is gone too, or has changed, the log only warns.

**Test.** `test_a_new_exclusion_is_refused_until_the_files_are_back` in `tests/e2e/test_removed_genotypes.py`.
