# Admissions waited for the PCs of a rebuild or of a study's dry run

**Status.** Fixed.

**Found by.** Reading the code.

**How it showed.** No scan was admitted while a site computed the principal components that one of those needed.

**Cause.** A rebuild awaited them while it held every site's history. A study's dry run without PCs took the site set's turn at admission, and brought along those with PCs.

**Fix.** A rebuild releases the histories until all sites have their components. Each dry run of a study waits for the others' components before it takes a turn.

**Cost.** A rebuild of a history with PCs takes a few more rounds.

**Test.** `test_an_admission_does_not_wait_for_the_components_that_a_rebuild_needs` and `test_an_admission_does_not_wait_for_the_components_of_a_studys_dry_run`.
