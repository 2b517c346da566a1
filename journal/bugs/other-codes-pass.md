# One site's other labels, or its extra code, pass the comparison of columns

**Status.** Open.

**Found by.** An outside test of the sites' files.

**How it showed.** Beside a shared `Unknown`, one site's `Y` passed for the others' `Yes`, and `--keep-if diabetes!=Yes` kept its 205 diabetics, with a notice.
One site's 2 for unknown, beside 0 and 1, moved rows by up to one `SE` as a covariate or a filter, without one.

**Cause.** `has_other_codes` in `crates/qc` lets a site have further numbers, and asks only that its labels have one in common with the usual ones.

**Fix.** None has been tried in the program. A site should be outvoted if it lacks a usual label and has one of its own, or has an extra code in a column that is used as a number. The levels of a categorical covariate [may differ](sound-columns-are-outvoted.md).

## Known issue: Wrong answers, rank 12

**A scan uses the wrong people or values if one site has an extra code, or other labels beside a shared one.** Examples are 2 for unknown beside 0 and 1, and `Y` and `Unknown` where the others have `Yes` and `Unknown`.

**Meanwhile.** List each column's levels or range in [the dictionary](../../docs/preparing-data.md#the-dictionary).

**Shown by.** `test_a_code_that_only_one_site_has_is_not_used_as_a_number`, `test_a_shared_label_does_not_hide_a_sites_other_labels`
