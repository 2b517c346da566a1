# A name in `exclude` that matches nothing is ignored

**Status.** Open.

**Found by.** A review of what the fixes to input files left.

**How it showed.** A site named one variant by its ID, and another as `CHROM:POS`. The second was imported, and the site's calls went into its row, with the status `OK`.
The same holds for a mistyped name, and for a place on another build.

**Cause.** The import stops only if [no name at all](quoted-exclude-list.md) is of a kind that the list can have.

**Fix.** None yet. A site may exclude variants that the consortium does not list, so a name that matches nothing is usual in a sound file.

**Cost.** None so far.

**Test.** `tests/known_issues/test_site_lists.py::test_a_variant_that_is_excluded_by_an_unmatched_name_is_not_used`, which is expected to fail.
