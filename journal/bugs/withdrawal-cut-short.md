# A half-copied withdrawal list withdrew another person for good

**Status.** Fixed.

**Found by.** Outside tests of input files and of upkeep.

**How it showed.** A copy stalled after `a21` of `a214`. Person `a21` was left out of every later scan, with no warning.

**Cause.** A last line without a line break was remembered like any other.

**Fix.** Such a line is still obeyed and remembered, since it may be true. But if it leaves the list and a longer entry starts
with it, the site waits until the operator confirms it or has it forgotten.

**Cost.** Scans that analyse that person and run during the copy still fail.

**Test.** `tests/e2e/test_withdrawals.py` and `crates/phenotypes/tests/withdrawals.rs`.
