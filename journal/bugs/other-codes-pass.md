# One site's other labels, or its extra code, pass the comparison of columns

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** Beside a shared `Unknown`, one site's `Y` passed for the others' `Yes`, and `--keep-if diabetes!=Yes` kept its 205 diabetics, with a notice.
One site's 2 for unknown, beside 0 and 1, moved rows by up to one `SE` as a covariate or a filter, without one.

**Cause.** `has_other_codes` in `crates/qc` lets a site have further numbers, and asks only that its labels have one in common with the usual ones.

**Fix.** The vote now knows what a scan uses each column for. A site is outvoted if it abbreviates or respells a usual label, replaces two of them, or replaces one that a filter names.
Where a code would count as a value, the sites are [polled](../comparing-columns.md#polls) on whether anybody has a further one, so that a count's rare values pass and a 2 in five people does not.

**Cost.** One more round where the sites' codes differ. A site that alone has a true further code in a column that is used as a number confirms it once.

**Test.** `tests/e2e/test_misread_columns.py`, and `a_shared_label_does_not_hide_a_sites_other_labels` in `crates/qc`.
