# A study's report seeks signals among other variants

**Status.** Fixed.

**Found by.** Reading the report's code after [a trial of a whole paper](../a-paper-from-the-manual.md).

**How it showed.** For a scan with `--region` or `--extract`, `study report --stepwise` wrote a false second signal, or leads and sets that were shifted by the number of variants that the scan had left out. It did not fail.
Its steps also took the request keys that `scan loci --stepwise` needs for that scan, which then failed.

**Cause.** The report read a scan as an export does. A scan of up to 100,000 variants then comes with a list of only its own. The search put places in that list into its requests, where they mean places in the freeze's.

**Fix.** The report reads every scan over the freeze's list, and a search asserts that it has the whole one.

**Cost.** A study of small scans fetches the whole list, once. A study of large ones used to fetch it for each scan.

**Test.** `test_a_scan_of_some_variants_has_the_signals_of_its_own_search`. The earlier tests had only scans of all variants.
