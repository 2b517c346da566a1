# An approval lifted checks that its hold had not named

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A scan was held by the pair check because one site lacked the trait. Once approved, it ran with a
mistyped value at another site, and its rows gave that person's genotype at 200 of 200 variants.

**Cause.** A hold named the first check that failed, and any approval lifted all of them.

**Fix.** An approval lifts the check, and the columns, that the text of its hold names
(`disclosure/src/checks/approval.rs`). A scan that fails a further check is held again, and keeps its earlier approvals.
A hold by the distance check names all its columns, and one by the size check says that it stands for every check.

**Cost.** A scan can need up to three approvals. No format changed.

**Test.** `test_an_approval_lifts_no_check_that_its_hold_did_not_name` in `tests/disclosure/test_coverage.py`, and
`an_approval_lifts_only_the_checks_that_its_hold_named` in `crates/disclosure/tests/checks/coverage.rs`.
